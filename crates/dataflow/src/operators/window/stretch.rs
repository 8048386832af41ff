//! Adjacent blocks of one window partition in memory, and which of them a change can affect.

use std::ops::Range;

use tidemark_base::Result;

use super::blocks::{Block, rows_of};
use super::piecewise::{Ordered, Piecewise};
use super::results::Copies;
use crate::operators::sorted::{Revision, first_where, span_of};

/// One side of a revision, for some rows of one window partition, or all of several.
pub(super) struct Side<'a> {
    copies: &'a Copies,
    /// Its part of the copies. Positions here count from the start of that.
    span: Range<usize>,
    pub rows: Ordered,
}

impl<'a> Side<'a> {
    pub fn new(calls: &Piecewise, copies: &'a Copies, entries: &Range<usize>) -> Result<Self> {
        Self::of_partitions(calls, copies, std::slice::from_ref(entries))
    }

    /// For the rows of at least one partition. They are neighbours.
    pub fn of_partitions(
        calls: &Piecewise,
        copies: &'a Copies,
        all: &[Range<usize>],
    ) -> Result<Self> {
        let span = copies.span(&(all[0].start..all[all.len() - 1].end));
        let partitions = all.iter().map(|entries| copies.span(entries));
        let partitions = partitions.map(|it| it.start - span.start..it.end - span.start).collect();
        let rows = calls.prepare(copies.rows.slice(span.start, span.len()), partitions);
        Ok(Self { copies, span, rows: rows.map_err(tidemark_sql::error)? })
    }

    /// The positions of some of the revision's rows.
    pub fn piece(&self, entries: &Range<usize>) -> Range<usize> {
        let copies = self.copies.span(entries);
        copies.start - self.span.start..copies.end - self.span.start
    }

    /// The revision's row at each position.
    pub fn places(&self) -> &[u32] {
        &self.copies.places[self.span.clone()]
    }
}

pub(super) struct Stretch<'a> {
    pub calls: &'a Piecewise,
    pub blocks: &'a [Block],
    /// Where each block starts among the revision's rows, and then where the last one ends.
    starts: Vec<usize>,
}

impl<'a> Stretch<'a> {
    pub fn new(
        calls: &'a Piecewise,
        partition: &[u8],
        blocks: &'a [Block],
        rows: &Revision,
    ) -> Self {
        let spans = blocks.iter().map(|it| span_of(&rows.keys, &rows_of(partition, it, it)));
        let starts = spans.map(|span| span.start).chain([rows.keys.len()]).collect();
        Self { calls, blocks, starts }
    }

    /// The revision's rows in some of the blocks.
    pub fn entries(&self, blocks: &Range<usize>) -> Range<usize> {
        self.starts[blocks.start]..self.starts[blocks.end]
    }

    pub fn block_of(&self, entry: usize) -> usize {
        self.starts.partition_point(|&start| start <= entry) - 1
    }

    /// Whether the partition goes on before the stretch, and after it.
    pub fn is_open(&self) -> (bool, bool) {
        (!self.blocks[0].start.is_empty(), self.blocks[self.blocks.len() - 1].end.is_some())
    }

    /// Widens `blocks` to all that have a row whose neighbours reach the `changed` entries. Fails if
    /// there may be more, other than before a `floor` that was dealt with already.
    pub fn widen(
        &self,
        blocks: &mut Range<usize>,
        (side, changed): (&Side, &Range<usize>),
        has_floor: bool,
    ) -> Option<()> {
        let (changed, count, is_open) = (side.piece(changed), side.places().len(), self.is_open());
        let reach = |row| self.calls.reach(&side.rows, row);
        let block = |row: usize| self.block_of(side.places()[row] as usize);
        if self.calls.looks_ahead {
            let first = first_where(0..count, |row| reach(row).end >= changed.start);
            (first > 0 || !is_open.0 || has_floor).then_some(())?;
            blocks.start =
                if first < count { blocks.start.min(block(first)) } else { blocks.start };
        }
        if self.calls.looks_back {
            let end = first_where(0..count, |row| reach(row).start > changed.end);
            (end < count || !is_open.1).then_some(())?;
            blocks.end = if end > 0 { blocks.end.max(block(end - 1) + 1) } else { blocks.end };
        }
        Some(())
    }

    /// Whether the neighbours of these blocks' rows are all here.
    pub fn has_neighbours(&self, blocks: &Range<usize>, side: &Side) -> bool {
        let (rows, is_open) = (side.piece(&self.entries(blocks)), self.is_open());
        let reach = |row| self.calls.reach(&side.rows, row);
        rows.is_empty()
            || !(self.calls.looks_back && is_open.0 && reach(rows.start).start == 0
                || self.calls.looks_ahead
                    && is_open.1
                    && reach(rows.end - 1).end == side.places().len())
    }
}
