//! The rows, among those that a reader has seen, that could be among their key's first.
//!
//! A row's *rank* is a number made from its first two ordering columns. A row with a greater one is
//! certainly earlier; equal ones say nothing. Ranks weed out most rows of each batch, and only those
//! that are left at the end are encoded and compared in full.

use std::rc::Rc;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::compute::SortOptions;

use crate::operators::aggregate::{Feeds, Grouped, extreme, route_groups};
use crate::operators::top::{Chains, Offers, Ranking};
use crate::row::frame::{ExprId, Program, Selection};
use crate::row::grouper::{KeyId, Numbering};
use crate::row::mail::{Address, Outbox};
use crate::{Batch, ByteRows, codec, take_rows};

/// A top over the rows that pass `filter`. None of its expressions can fail.
#[derive(Clone, Debug)]
pub(crate) struct FilteredTop {
    pub ranking: Arc<Ranking>,
    pub filter: Vec<ExprId>,
    pub columns: Vec<ExprId>,
}

impl FilteredTop {
    pub fn keys(&self) -> Vec<ExprId> {
        self.ranking.keys.iter().map(|&key| self.columns[key]).collect()
    }
}

pub(crate) struct Shortlist {
    top: FilteredTop,
    pub key: KeyId,
    /// The first words of ranks, which weed out most rows for less.
    firsts: Leaders<u64>,
    ranks: Leaders<u128>,
    /// The ordering columns of the listed rows, then the rest.
    batches: Vec<Batch>,
    /// The group and rank of each row of `batches`.
    listed: Vec<(u32, u128)>,
    listed_bytes: usize,
}

impl Shortlist {
    pub fn new(top: &FilteredTop, program: &Program, numbering: &mut Numbering) -> Self {
        let key = numbering.key(&top.keys(), &program.types_of(&top.keys()));
        let (firsts, ranks) = (Leaders::new(top.ranking.limit), Leaders::new(top.ranking.limit));
        let (batches, listed) = Default::default();
        Self { top: top.clone(), key, firsts, ranks, batches, listed, listed_bytes: 0 }
    }

    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.firsts.best[..]) + size_of_val(&self.ranks.best[..]) + self.listed_bytes
    }

    pub fn push(&mut self, feeds: &mut Feeds) {
        let passed = feeds.feed(&self.top.filter, None).rows;
        let passed = feeds.without_retractions(passed);
        if passed.count() == 0 {
            return;
        }
        let (ranking, grouped) = (&self.top.ranking, feeds.group(self.key, &passed));
        let column = |&column: &usize| {
            feeds.frame.whole(self.top.columns[column]).expect("it cannot fail").clone()
        };
        let columns: Vec<ArrayRef> =
            ranking.order.iter().chain(&ranking.rest).map(column).collect();
        let rows = self.weed(feeds, &grouped, &passed, &columns);
        let weights = rows.iter().map(|&row| feeds.weight(row as usize)).collect();
        let listed = Batch::new(take_rows(&columns, &rows), weights);
        let bytes = listed.columns.iter().map(|column| column.get_buffer_memory_size());
        self.listed_bytes += bytes.sum::<usize>() + 40 * rows.len();
        self.batches.push(listed);
    }

    /// Ranks the rows that passed, and lists and returns those that are still contenders.
    fn weed(
        &mut self,
        feeds: &mut Feeds,
        grouped: &Grouped,
        passed: &Selection,
        columns: &[ArrayRef],
    ) -> Vec<u32> {
        let groups = &grouped.groups[..];
        let order = columns.iter().zip(&self.top.ranking.options);
        let mut order = order.take_while(|it| extreme::fits_word(it.0.data_type())).fuse();
        let firsts = match order.next() {
            Some((values, order)) => {
                with_nulls(feeds.words(values, order.descending), values, order)
            }
            None => Rc::new(vec![0; groups.len()]),
        };
        let rows = self.firsts.sift(grouped, passed, &firsts);
        let seconds = match order.next() {
            Some((values, order)) => {
                let values = take_rows(std::slice::from_ref(values), &rows).remove(0);
                with_nulls(Rc::new(extreme::words(&values, order.descending)), &values, order)
            }
            None => Rc::new(vec![0; rows.len()]),
        };
        // NULL shares its word with a real value, and the second column must not order those two.
        let rank = |(&row, &second): (&u32, &u64)| {
            let (group, first) = (groups[row as usize], firsts[row as usize]);
            let second = if first.wrapping_add(1) <= 1 { 0 } else { second };
            (group, u128::from(first) << 64 | u128::from(second))
        };
        let offers: Vec<_> = rows.iter().zip(seconds.iter()).map(rank).collect();
        self.ranks.offer(grouped.count, offers.iter().copied());
        let kept = keep(0..rows.len() as u32, |at| self.ranks.admits(offers[at as usize]));
        self.listed.extend(kept.iter().map(|&at| offers[at as usize]));
        kept.into_iter().map(|at| rows[at as usize]).collect()
    }

    /// The rows that are still contenders: their groups, their weights, and the halves of their entries.
    fn finalists(&self) -> Option<(Vec<u32>, Vec<i64>, [ByteRows; 2])> {
        let ranking = &*self.top.ranking;
        let (mut groups, mut batches, mut first) = (Vec::new(), Vec::new(), 0);
        for batch in &self.batches {
            let listed = &self.listed[first..];
            let rows = keep(0..batch.len() as u32, |row| self.ranks.admits(listed[row as usize]));
            groups.extend(rows.iter().map(|&row| listed[row as usize].0));
            batches.push(batch.take(&rows));
            first += batch.len();
        }
        let rows = Batch::concat(&batches.first()?.types(), batches);
        let (order, rest) = rows.columns.split_at(ranking.order.len());
        let order = codec::encode_ordered(order, &ranking.options, rows.len());
        let rest = ranking.encode_rest(rest, rows.len());
        Some((groups, rows.weights, [order, rest]))
    }

    /// For a top in this partition. All of its rows must have a weight of one.
    pub fn offers(&self, numbering: &mut Numbering) -> Option<Offers> {
        let (groups, weights, [order, rest]) = self.finalists()?;
        debug_assert!(weights.iter().all(|weight| *weight == 1));
        let mut keys = take_rows(&numbering.columns(self.key), &groups);
        for key in keys.iter_mut().filter(|it| !codec::key_is_lossless(it.data_type())) {
            let bytes = codec::encode_keys(std::slice::from_ref(key), key.len());
            let decoded = codec::decode_keys(&[key.data_type().clone()], &mut bytes.slices());
            *key = decoded.expect("they were just encoded").remove(0);
        }
        let entries = if rest.size_bytes() == 0 { order } else { order.joined_with(&rest) };
        Some(Offers { keys, entries })
    }

    pub fn send(&self, numbering: &mut Numbering, from: Address, outbox: &mut Outbox) {
        let Some((groups, weights, [order, rest])) = self.finalists() else { return };
        let ranking = &*self.top.ranking;
        let (keys, count) = (numbering.columns(self.key), numbering.len(self.key));
        let (chains, mut members) = (Chains::new(&groups, count), Vec::new());
        let partitions = outbox.partitions();
        route_groups(&keys, ranking.partition_keys, count, partitions, |group, key, owner| {
            members.clear();
            members.extend(chains.of(group));
            members.sort_unstable_by_key(|&row| (order.get(row), rest.get(row)));
            let copies = |&row: &usize| std::iter::repeat_n(row, weights[row] as usize);
            for row in members.iter().flat_map(copies).take(ranking.limit) {
                outbox.post(from, owner, key, |value| {
                    value.extend_from_slice(order.get(row));
                    value.extend_from_slice(rest.get(row));
                });
            }
        });
    }
}

/// Gives the NULLs among `values` their words.
fn with_nulls(mut words: Rc<Vec<u64>>, values: &ArrayRef, order: &SortOptions) -> Rc<Vec<u64>> {
    if let Some(nulls) = values.nulls().filter(|nulls| nulls.null_count() > 0) {
        let (words, null) =
            (Rc::make_mut(&mut words), if order.nulls_first { u64::MAX } else { 0 });
        (!nulls.inner()).set_indices().for_each(|row| words[row] = null);
    }
    words
}

/// Each group's `limit` greatest numbers, descending.
struct Leaders<T> {
    limit: usize,
    best: Vec<T>,
}

impl<T: Copy + Default + Ord> Leaders<T> {
    fn new(limit: usize) -> Self {
        Self { limit, best: Vec::new() }
    }

    fn offer(&mut self, groups: usize, offers: impl Iterator<Item = (u32, T)>) {
        self.best.resize(groups * self.limit, T::default());
        let (all, limit) = (&mut self.best[..], self.limit);
        if limit == 1 {
            for (group, number) in offers {
                let best = &mut all[group as usize];
                *best = std::hint::select_unpredictable(number > *best, number, *best);
            }
            return;
        }
        for (group, number) in offers {
            let best = &mut all[group as usize * limit..][..limit];
            if number > best[limit - 1] {
                let place = best.partition_point(|&better| better >= number);
                best.copy_within(place..limit - 1, place + 1);
                best[place] = number;
            }
        }
    }

    #[inline]
    fn admits(&self, (group, number): (u32, T)) -> bool {
        number >= self.best[(group as usize + 1) * self.limit - 1]
    }
}

impl Leaders<u64> {
    /// Offers the words of the rows that passed, and returns those rows that are then admitted.
    fn sift(&mut self, grouped: &Grouped, passed: &Selection, words: &Rc<Vec<u64>>) -> Vec<u32> {
        let groups = &grouped.groups[..];
        if !passed.is_dense() {
            let offer = |row: u32| (groups[row as usize], words[row as usize]);
            self.offer(grouped.count, passed.rows().iter().copied().map(offer));
            return keep(passed.rows().iter().copied(), |row| self.admits(offer(row)));
        }
        // It is cheaper to have the few other rows offer nothing than to list these.
        let mut words = Rc::clone(words);
        (!passed.mask()).set_indices().for_each(|row| Rc::make_mut(&mut words)[row] = 0);
        let words = &words[..groups.len()];
        self.offer(grouped.count, groups.iter().copied().zip(words.iter().copied()));
        let is_admitted = |row: u32| self.admits((groups[row as usize], words[row as usize]));
        let mut rows = keep(0..groups.len() as u32, is_admitted);
        rows.retain(|&row| passed.mask().value(row as usize));
        rows
    }
}

/// Filters without a branch, since which rows pass cannot be predicted.
fn keep(rows: impl ExactSizeIterator<Item = u32>, passes: impl Fn(u32) -> bool) -> Vec<u32> {
    let (mut kept, mut count) = (vec![0; rows.len()], 0);
    for row in rows {
        kept[count] = row;
        count += usize::from(passes(row));
    }
    kept.truncate(count);
    kept
}
