//! Adds up joined facts once, for all the rollups that read the same columns of them.
//!
//! Pairs of a fact and a dimension row that agree on those columns form a *cell*. There are usually
//! far fewer cells than pairs, and a rollup's keys and filters are worked out only for each cell.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int32Array, NullArray};
use itertools::Itertools;

use super::layout::{Layout, Mapping, Slot};
use super::rollup::Member;
use super::states::States;
use crate::frame::Program;
use crate::grouper::Grouper;
use crate::{Batch, codec, take_rows};

/// Facts paired with dimension rows.
pub(super) struct Joined<'a> {
    pub keys: Vec<ArrayRef>,
    pub states: &'a States,
    /// From the layout of `states` to the facts', unless they are the same.
    pub mapping: Option<&'a Mapping>,
    pub dimension: Batch,
    pub pairs: Vec<Pair>,
}

/// Rows of [`Joined`]'s keys, states and dimension.
#[derive(Clone, Copy)]
pub(super) struct Pair {
    pub fact: u32,
    pub state: u32,
    pub partner: u32,
}

#[derive(Debug)]
pub(super) struct Blend {
    pub members: Vec<usize>,
    /// Among the facts' keys and then the dimension's columns.
    reads: Vec<usize>,
    /// The facts' accumulators that some member takes.
    slots: Vec<Slot>,
}

impl Blend {
    pub fn of(index: usize, member: &Member, program: &Program) -> Self {
        let filters = member.routes.iter().flat_map(|route| &route.0);
        let reads = program.reads(&filters.chain(&member.keys).copied().collect_vec());
        let slots = member.routes.iter().flat_map(|route| &route.1.slots).map(|pair| pair.0);
        Self { members: vec![index], reads, slots: slots.sorted().dedup().collect() }
    }

    pub fn all(members: &[Member], program: &Program) -> Vec<Self> {
        let mut blends: Vec<Self> = Vec::new();
        for (index, member) in members.iter().enumerate() {
            let alone = Self::of(index, member, program);
            let Some(blend) = blends.iter_mut().find(|blend| blend.reads == alone.reads) else {
                blends.push(alone);
                continue;
            };
            blend.members.push(index);
            blend.slots = blend.slots.iter().copied().merge(alone.slots).dedup().collect();
        }
        blends
    }

    /// The cells' columns, with placeholders for those that are not read, and their accumulators.
    pub fn cells(&self, joined: &Joined, layout: &Arc<Layout>) -> (Vec<ArrayRef>, States) {
        let Joined { keys, dimension, pairs, .. } = joined;
        let (of_facts, of_dimension) =
            self.reads.split_at(self.reads.partition_point(|&read| read < keys.len()));
        let of_facts = of_facts.iter().map(|&read| Arc::clone(&keys[read])).collect_vec();
        let of_dimension = of_dimension.iter().map(|read| read - keys.len()).collect_vec();
        let of_dimension = dimension.select(&of_dimension);

        let kinds = number_alike(&of_dimension, dimension.len());
        let kinds = pairs.iter().map(|pair| kinds[pair.partner as usize] as i32);
        let mut columns = take_rows(&of_facts, &pairs.iter().map(|pair| pair.fact).collect_vec());
        columns.push(Arc::new(Int32Array::from_iter_values(kinds)));
        let cells = number(&columns, pairs.len());

        let mapping: Mapping = match joined.mapping {
            Some(all) => {
                all.slots.iter().copied().filter(|to| self.slots.contains(&to.1)).collect()
            }
            None => self.slots.iter().map(|&slot| (slot, slot)).collect(),
        };
        let count = cells.iter().max().map_or(0, |&last| last as usize + 1);
        let (mut states, mut facts, mut partners) =
            (States::new(layout, count), vec![0; count], vec![0; count]);
        for (pair, cell) in pairs.iter().zip(cells.into_iter().map(|cell| cell as usize)) {
            let copies = dimension.weights[pair.partner as usize].abs();
            states.merge(cell, joined.states, pair.state as usize, &mapping, copies);
            (facts[cell], partners[cell]) = (pair.fact, pair.partner);
        }

        let placeholder: ArrayRef = Arc::new(NullArray::new(0));
        let mut columns = vec![placeholder; keys.len() + dimension.columns.len()];
        let read =
            take_rows(&of_facts, &facts).into_iter().chain(take_rows(&of_dimension, &partners));
        self.reads.iter().zip(read).for_each(|(&at, column)| columns[at] = column);
        (columns, states)
    }
}

fn number(columns: &[ArrayRef], rows: usize) -> Vec<u32> {
    let types = columns.iter().map(|column| column.data_type().clone()).collect_vec();
    Grouper::new(&types).assign(columns, rows)
}

/// Gives rows the same number only if no expression can tell them apart, as one can 0 and -0.
fn number_alike(columns: &[ArrayRef], rows: usize) -> Vec<u32> {
    match columns.iter().all(|column| codec::key_is_lossless(column.data_type())) {
        true => number(columns, rows),
        false => codec::encode_values(columns, rows).distinct().1,
    }
}
