//! The rows, among those that a reader has seen, that could be among their key's first.
//!
//! A row's *rank* is a number made from its first two ordering columns. A row with a greater one is
//! certainly earlier; equal ones say nothing. Ranks weed out most rows of each batch, and only those
//! that are left at the end are encoded and compared in full.

use std::rc::Rc;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::compute::SortOptions;

use crate::aggregate::{Feeds, extreme, route_groups};
use crate::frame::{ExprId, Program};
use crate::grouper::{KeyId, Numbering};
use crate::mail::{Address, Outbox};
use crate::top::{Chains, Ranking};
use crate::{Batch, codec, take_rows};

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
    key: KeyId,
    /// Each group's `limit` greatest ranks, descending.
    ranks: Vec<u128>,
    /// The ordering columns of the listed rows, then the rest.
    batches: Vec<Batch>,
    /// The group and rank of each row of `batches`.
    groups: Vec<u32>,
    listed_ranks: Vec<u128>,
    listed_bytes: usize,
}

impl Shortlist {
    pub fn new(top: &FilteredTop, program: &Program, numbering: &mut Numbering) -> Self {
        let key = numbering.key(&top.keys(), &program.types_of(&top.keys()));
        let (ranks, batches, groups, listed_ranks) = Default::default();
        Self { top: top.clone(), key, ranks, batches, groups, listed_ranks, listed_bytes: 0 }
    }

    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.ranks[..]) + self.listed_bytes
    }

    pub fn push(&mut self, feeds: &mut Feeds) {
        let passed = feeds.feed(&self.top.filter, None).rows;
        let passed = feeds.without_retractions(passed);
        if passed.count() == 0 {
            return;
        }
        let (ranking, grouped) = (&*self.top.ranking, feeds.group(self.key, &passed));
        let column = |&column: &usize| {
            feeds.frame.whole(self.top.columns[column]).expect("it cannot fail").clone()
        };
        let columns: Vec<ArrayRef> =
            ranking.order.iter().chain(&ranking.rest).map(column).collect();
        let [firsts, seconds] = rank_words(feeds, &columns, &ranking.options);
        let groups = &grouped.groups[..];
        let (firsts, seconds) = (&firsts[..groups.len()], &seconds[..groups.len()]);
        // NULL shares its word with a real value, and the second column must not order those two.
        let rank = |row: u32| {
            let (first, second) = (firsts[row as usize], seconds[row as usize]);
            u128::from(first) << 64
                | u128::from(if first.wrapping_add(1) <= 1 { 0 } else { second })
        };
        let limit = ranking.limit;
        self.ranks.resize(grouped.count * limit, 0);
        raise(&mut self.ranks, limit, passed.rows().iter().map(|&r| (groups[r as usize], rank(r))));
        let rows = keep(passed.rows().iter().copied(), |row| {
            is_contender(&self.ranks, limit, groups[row as usize], rank(row))
        });
        self.groups.extend(rows.iter().map(|&row| groups[row as usize]));
        self.listed_ranks.extend(rows.iter().map(|&row| rank(row)));
        let weights = rows.iter().map(|&row| feeds.weight(row as usize)).collect();
        let listed = Batch::new(take_rows(&columns, &rows), weights);
        let bytes = listed.columns.iter().map(|column| column.get_buffer_memory_size());
        self.listed_bytes += bytes.sum::<usize>() + 32 * rows.len();
        self.batches.push(listed);
    }

    pub fn send(self, numbering: &mut Numbering, from: Address, outbox: &mut Outbox) {
        let ranking = &*self.top.ranking;
        let (mut groups, mut batches, mut first) = (Vec::new(), Vec::new(), 0);
        for batch in self.batches {
            let (listed, ranks) = (&self.groups[first..], &self.listed_ranks[first..]);
            let rows = keep(0..batch.len() as u32, |row| {
                is_contender(&self.ranks, ranking.limit, listed[row as usize], ranks[row as usize])
            });
            groups.extend(rows.iter().map(|&row| listed[row as usize]));
            batches.push(batch.take(&rows));
            first += batch.len();
        }
        let Some(types) = batches.first().map(Batch::types) else { return };
        let rows = Batch::concat(&types, batches);
        let (order, rest) = rows.columns.split_at(ranking.order.len());
        let order = codec::encode_ordered(order, &ranking.options, rows.len());
        let rest = ranking.encode_rest(rest, rows.len());
        let (keys, count) = (numbering.columns(self.key), numbering.len(self.key));
        let (chains, mut members) = (Chains::new(&groups, count), Vec::new());
        let partitions = outbox.partitions();
        route_groups(&keys, ranking.partition_keys, count, partitions, |group, key, owner| {
            members.clear();
            members.extend(chains.of(group));
            members.sort_unstable_by_key(|&row| (order.get(row), rest.get(row)));
            let copies = |&row: &usize| std::iter::repeat_n(row, rows.weights[row] as usize);
            for row in members.iter().flat_map(copies).take(ranking.limit) {
                outbox.post(from, owner, key, |value| {
                    value.extend_from_slice(order.get(row));
                    value.extend_from_slice(rest.get(row));
                });
            }
        });
    }
}

/// The first two ordering columns as words, or zeros from the first that has none.
fn rank_words(
    feeds: &mut Feeds,
    columns: &[ArrayRef],
    options: &[SortOptions],
) -> [Rc<Vec<u64>>; 2] {
    let rows = feeds.frame.rows;
    let columns = columns.iter().zip(options);
    let mut words = columns.take_while(|(values, _)| extreme::fits_word(values.data_type())).map(
        |(values, order)| {
            let mut words = feeds.words(values, order.descending);
            if let Some(nulls) = values.nulls().filter(|nulls| nulls.null_count() > 0) {
                let null = if order.nulls_first { u64::MAX } else { 0 };
                let words = Rc::make_mut(&mut words);
                (!nulls.inner()).set_indices().for_each(|row| words[row] = null);
            }
            words
        },
    );
    std::array::from_fn(|_| words.next().unwrap_or_else(|| Rc::new(vec![0; rows])))
}

/// Offers ranks to their groups.
fn raise(ranks: &mut [u128], limit: usize, offers: impl Iterator<Item = (u32, u128)>) {
    if limit == 1 {
        return offers.for_each(|(group, rank)| {
            let best = &mut ranks[group as usize];
            *best = std::hint::select_unpredictable(rank > *best, rank, *best);
        });
    }
    for (group, rank) in offers {
        let best = &mut ranks[group as usize * limit..][..limit];
        if rank > best[limit - 1] {
            let place = best.partition_point(|&better| better >= rank);
            best.copy_within(place..limit - 1, place + 1);
            best[place] = rank;
        }
    }
}

#[inline]
fn is_contender(ranks: &[u128], limit: usize, group: u32, rank: u128) -> bool {
    rank >= ranks[(group as usize + 1) * limit - 1]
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
