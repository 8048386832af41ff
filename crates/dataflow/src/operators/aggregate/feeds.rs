//! What is derived from one batch: each distinct filter, argument, conversion and key is worked
//! out once, whatever number of accumulators and shortlists use it.

use std::rc::Rc;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::buffer::BooleanBuffer;
use smallvec::SmallVec;
use tidemark_base::{Error, Map};

use super::accumulate::number_wanted;
use super::extreme;
use super::lanes::Terms;
use super::layout::Term;
use crate::row::frame::{ExprId, Frame, Selection};
use crate::row::grouper::{KeyId, Numbered, Numbering, Numbers};

/// Keys are numbered for all rows, so that others can share them, once one in this many is wanted.
const WORTH_SHARING: usize = 4;

type Filter = SmallVec<[ExprId; 4]>;

/// The rows that pass a filter and have a value, and every row's value.
#[derive(Clone)]
pub(crate) struct Feed {
    pub rows: Rc<Selection>,
    pub values: Option<ArrayRef>,
}

/// The group of each wanted row.
pub(crate) struct Grouped {
    pub groups: Numbers,
    /// How many groups there are so far.
    pub count: usize,
    /// The rows whose keys fail. Those keys count as NULL.
    pub errors: Vec<(u32, Error)>,
}

/// What a combiner remembers from one batch to the next, besides accumulators.
#[derive(Default)]
pub(crate) struct Memory {
    pub numbering: Numbering,
    last_terms: Map<(ExprId, Term), Arc<Terms>>,
}

/// One batch, and everything that has been derived from it.
pub(crate) struct Feeds<'a> {
    pub frame: &'a Frame<'a>,
    /// Absent if every weight is one.
    pub weights: Option<&'a [i64]>,
    /// The sum of the weights' magnitudes.
    pub load: u64,
    memory: &'a mut Memory,
    numbered: Numbered,
    feeds: Map<(Filter, Option<ExprId>), Feed>,
    /// By the address of the values, which the frame or `feeds` keeps alive.
    terms: Map<(*const (), Term), Arc<Terms>>,
    words: Map<(*const (), bool), Rc<Vec<u64>>>,
}

impl<'a> Feeds<'a> {
    pub fn new(frame: &'a Frame<'a>, weights: &'a [i64], memory: &'a mut Memory) -> Self {
        let is_weighted = weights.iter().fold(0, |found, &weight| found | (weight ^ 1)) != 0;
        let load = match is_weighted {
            true => weights.iter().map(|weight| weight.unsigned_abs()).fold(0, u64::saturating_add),
            false => weights.len() as u64,
        };
        let weights = is_weighted.then_some(weights);
        let (numbered, feeds, terms, words) = Default::default();
        Self { frame, weights, load, memory, numbered, feeds, terms, words }
    }

    #[inline]
    pub fn weight(&self, row: usize) -> i64 {
        self.weights.map_or(1, |weights| weights[row])
    }

    pub fn feed(&mut self, filter: &[ExprId], argument: Option<ExprId>) -> Feed {
        let key = (Filter::from_slice(filter), argument);
        if let Some(feed) = self.feeds.get(&key) {
            return feed.clone();
        }
        let feed = match argument {
            None => Feed { rows: Rc::new(self.frame.select(filter)), values: None },
            Some(argument) => {
                let mut rows = self.feed(filter, None).rows;
                let evaluated = self.frame.values(argument, &rows);
                let nulls = evaluated.values.logical_nulls().filter(|nulls| nulls.null_count() > 0);
                if nulls.is_some() || !rows.errors.is_empty() {
                    let mask =
                        nulls.map_or_else(|| rows.mask().clone(), |n| n.inner() & rows.mask());
                    rows = Rc::new(Selection::new(mask, evaluated.errors));
                }
                Feed { rows, values: Some(evaluated.values) }
            }
        };
        self.feeds.entry(key).or_insert(feed).clone()
    }

    /// A retraction offers nothing to an extreme or a top that keeps only the best.
    pub fn without_retractions(&self, rows: Rc<Selection>) -> Rc<Selection> {
        let Some(weights) = self.weights else { return rows };
        let added = BooleanBuffer::collect_bool(weights.len(), |row| weights[row] > 0);
        Rc::new(Selection::new(&added & rows.mask(), Vec::new()))
    }

    /// `key` is made of the frame's expressions.
    pub fn group(&mut self, key: KeyId, wanted: &Selection) -> Grouped {
        let (frame, numbering) = (self.frame, &mut self.memory.numbering);
        let names = numbering.names(key).to_vec();
        let is_shared =
            wanted.count() * WORTH_SHARING >= frame.rows || self.numbered.contains_key(&key);
        let whole = || names.iter().map(|&name| frame.whole(name).cloned()).collect();
        let whole: Option<Vec<ArrayRef>> = is_shared.then(whole).flatten();
        let (groups, errors) = match whole {
            Some(keys) => {
                (numbering.assign(key, &keys, frame.rows, &mut self.numbered), Vec::new())
            }
            None => {
                let (groups, errors) = number_wanted(frame, &names, wanted, |keys, rows| {
                    numbering.assign(key, keys, rows, &mut Numbered::default()).to_vec()
                });
                (Rc::new(groups), errors)
            }
        };
        Grouped { groups, count: numbering.len(key), errors }
    }

    /// `values` are a feed's, of the expression `argument`.
    pub(super) fn terms(&mut self, argument: ExprId, values: &ArrayRef, term: Term) -> Arc<Terms> {
        let new = || {
            let last = self.memory.last_terms.entry((argument, term)).or_default();
            let recycled = Arc::try_unwrap(std::mem::take(last));
            let recycled =
                recycled.unwrap_or_else(|used| Terms { scale: used.scale, ..Terms::default() });
            *last = Arc::new(Terms::new(values, term, recycled));
            Arc::clone(last)
        };
        Arc::clone(self.terms.entry((Arc::as_ptr(values).cast(), term)).or_insert_with(new))
    }

    /// [`extreme::words`] of a feed's or the frame's values.
    pub fn words(&mut self, values: &ArrayRef, is_max: bool) -> Rc<Vec<u64>> {
        let entry = self.words.entry((Arc::as_ptr(values).cast(), is_max));
        Rc::clone(entry.or_insert_with(|| Rc::new(extreme::words(values, is_max))))
    }
}
