//! A page of each group's rows, over input that can lose rows: ORDER BY with LIMIT, DISTINCT ON,
//! and `row_number() <= n`.
//!
//! Every row is kept, in order, because any may move up. A changed group's head is read before and
//! after its changes, so the work is that of the changes and the page, whatever the group's size.

use std::sync::Arc;

use arrow::compute::SortOptions;
use tidemark_base::Result;
use tidemark_state::KeyRange;

use super::sorted::Sorted;
use super::{Describe, reweighted};
use crate::{Arrangement, Batch, Context, Edits, Need, Operator, Placement, Rows, Shape, codec};

/// Where a page of one partition's share ended before a split, as `copies | key`. Each child then
/// passes on the rest of its own.
const PAGE_END: u8 = 1;

/// The rows of each group after the first `skip`, and at most `limit` of them.
#[derive(Clone, Debug, PartialEq)]
pub struct TopN {
    pub group: Vec<usize>,
    pub order: Vec<(usize, SortOptions)>,
    pub skip: usize,
    pub limit: Option<usize>,
    /// The columns that choose a row's partition. Unless they are among `group`, each partition
    /// gives a page of its own share.
    pub placed_by: Vec<usize>,
    /// Whether the input never has the same row twice.
    pub is_set: bool,
}

#[derive(Debug)]
struct Pager {
    spec: TopN,
    rows: Sorted,
}

impl Describe for TopN {
    fn build(&self, inputs: &[Rows]) -> Result<Arc<dyn Operator>> {
        let rows = Sorted::new(&inputs[0].types, &self.group, &self.order, self.is_set);
        Ok(Arc::new(Pager { spec: self.clone(), rows }))
    }
}

impl Operator for Pager {
    fn rests(&self) -> bool {
        !self.is_share()
    }

    fn grouped_by(&self) -> &[usize] {
        &self.spec.group
    }

    fn shape(&self, inputs: &[Rows]) -> Result<Shape> {
        let rows = Rows { types: inputs[0].types.clone(), append_only: false };
        let placed_by = self.spec.placed_by.clone();
        Ok(Shape { rows, needs: vec![Need::By(placed_by.clone())], placed_by: Some(placed_by) })
    }

    fn run(&self, context: &mut Context, mut inputs: Vec<Batch>) -> Result<Batch> {
        let changes = inputs.remove(0);
        let mut parents_end = None;
        if self.is_share() {
            context
                .arrangement(PAGE_END)
                .get_many(&[&[]], |_, it| parents_end = Some(it.to_vec()))?;
        }
        let leaves_note = context.is_closing && self.is_share();
        if changes.is_empty() && parents_end.is_none() && !leaves_note {
            return Ok(changes);
        }
        let mut arrangement = context.arrangement(0);
        let groups = self.rows.groups_of(&changes);
        let rows = |count: usize| i64::try_from(count).unwrap_or(i64::MAX);
        // A page with no end is everything but the rows that it skips.
        let (start, end) = match self.spec.limit {
            Some(limit) => (rows(self.spec.skip), rows(self.spec.skip.saturating_add(limit))),
            None => (0, rows(self.spec.skip)),
        };
        let mut before = self.pages(&arrangement, &groups, start, end)?;
        self.rows.update(&mut arrangement, &changes)?;
        let after = self.pages(&arrangement, &groups, start, end)?;
        let mut note = Edits::default();
        if let Some(end) = &parents_end {
            before = self.up_to(&before, end)?;
        }
        if leaves_note {
            note.put(&[], &self.end_of(&after));
        } else if parents_end.is_some() {
            note.delete(&[]);
        }
        context.arrangement(PAGE_END).write(note);
        let parts = match self.spec.limit {
            Some(_) => vec![before.negated(), after],
            None => vec![changes, before, after.negated()],
        };
        Ok(Batch::concat(self.rows.types(), parts).consolidated())
    }

    fn placements(&self) -> Vec<Placement<'_>> {
        let TopN { group, placed_by, .. } = &self.spec;
        match placed_by.iter().all(|column| group.contains(column)) {
            true => vec![self.rows.placement(Some(placed_by))],
            false if self.is_share() => vec![self.rows.placement(Some(placed_by)), Placement::Note],
            false => Vec::new(),
        }
    }
}

impl Pager {
    /// Whether it gives the first rows of each partition.
    fn is_share(&self) -> bool {
        let TopN { group, skip, limit, placed_by, .. } = &self.spec;
        group.is_empty() && !placed_by.is_empty() && *skip == 0 && limit.is_some()
    }

    fn end_of(&self, page: &Batch) -> Vec<u8> {
        let mut end = Vec::new();
        codec::put_varint(&mut end, page.weights.last().copied().unwrap_or(0));
        end.extend(self.rows.encode(page).iter().next_back().unwrap_or_default());
        end
    }

    /// The rows of a child's page that its parent's had too.
    fn up_to(&self, page: &Batch, mut end: &[u8]) -> Result<Batch> {
        let (last_copies, keys) = (codec::take_varint(&mut end)?, self.rows.encode(page));
        let shown = keys.iter().zip(&page.weights).take_while(|(key, _)| *key <= end);
        let copies = shown.map(|(key, &weight)| if key == end { last_copies } else { weight });
        Ok(reweighted(page, (0..).zip(copies)))
    }

    /// The rows of each group from place `start` up to `end`.
    fn pages(
        &self,
        arrangement: &Arrangement,
        groups: &[KeyRange],
        start: i64,
        end: i64,
    ) -> Result<Batch> {
        let (heads, groups) = self.rows.scan(arrangement, groups, Some(end))?;
        let mut place = 0;
        let copies = heads.weights.iter().enumerate().map(|(row, weight)| {
            let first = if row > 0 && groups[row - 1] == groups[row] { place } else { 0 };
            place = first + weight;
            (row as u32, (place.min(end) - first.max(start)).max(0))
        });
        Ok(reweighted(&heads, copies))
    }
}
