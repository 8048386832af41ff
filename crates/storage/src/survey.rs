//! What a list of segments comes to, so that neither a scan nor a round of upkeep visits them all.
//!
//! It is worked out when it is first needed after the list has changed, which a flush does at most
//! every few seconds. Each table's segments are summed up in *shelves* of neighbours in the log,
//! which are mostly neighbours in time too.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use tidemark_base::{Budget, RelationId};
use tidemark_catalog::Relation;

use crate::checkpoint::Segments;
use crate::filter::{Bounds, Condition, Filter, Value};
use crate::guests::host_of;
use crate::policy::Capacity;
use crate::region::Region;
use crate::segment::{ColumnInfo, Segment};

const SHELF_SEGMENTS: usize = 64;
/// About what a segment's path takes, and the bounds of a column of text.
const SEGMENT_HEAP_BYTES: usize = 160;
const TEXT_HEAP_BYTES: usize = 64;

/// A list is copied in order to be changed, so a copy of this is empty.
#[derive(Debug, Default)]
pub(crate) struct LazySurvey(OnceLock<Survey>);

impl Clone for LazySurvey {
    fn clone(&self) -> Self {
        Self::default()
    }
}

#[derive(Debug)]
pub(crate) struct Survey {
    shelves: BTreeMap<RelationId, Vec<Shelf>>,
    /// By stream, with its guests.
    list_bytes: BTreeMap<RelationId, usize>,
    /// Set once upkeep has found no segments to merge.
    pub is_merged: AtomicBool,
}

/// It has the columns that all its segments have.
#[derive(Debug)]
pub(crate) struct Shelf(Vec<ShelfColumn>);

#[derive(Debug)]
struct ShelfColumn {
    bounds: Bounds,
    /// The least of the segments' greatest integers, leaving out those with a NULL.
    earliest_end: Option<i64>,
}

impl Shelf {
    fn of(segments: &[Arc<Segment>]) -> Self {
        let width = segments.iter().map(|segment| segment.info.columns.len()).min().unwrap_or(0);
        let column = |index: usize| {
            let all = segments.iter().map(|segment| &segment.info.columns[index]);
            let end = |column: &ColumnInfo| match column.bounds {
                Bounds::Between(_, Value::Int(end)) if !column.has_nulls => Some(end),
                _ => None,
            };
            let earliest_end = all.clone().filter_map(end).min();
            ShelfColumn { bounds: Bounds::around(all.map(|column| &column.bounds)), earliest_end }
        };
        Self((0..width).map(column).collect())
    }

    /// As [`Segment::may_match`].
    pub fn may_match(&self, filter: &Filter, width: usize) -> bool {
        filter.conditions.iter().all(|Condition { column, test }| {
            let own = self.0.get(*column).filter(|_| *column < width);
            own.is_none_or(|own| test.may_match(&own.bounds))
        })
    }

    /// Whether some segment may have no NULL in a column, and a greatest value that is early enough.
    pub fn may_end(&self, column: usize, is_early: impl Fn(i64) -> bool) -> bool {
        self.0.get(column).is_none_or(|own| own.earliest_end.is_some_and(is_early))
    }
}

/// What a segment takes in a list, given for each column whether it has text.
fn entry_bytes(has_text: impl Iterator<Item = bool>) -> usize {
    let columns = has_text.map(|it| size_of::<ColumnInfo>() + usize::from(it) * TEXT_HEAP_BYTES);
    size_of::<Segment>() + SEGMENT_HEAP_BYTES + columns.sum::<usize>()
}

/// About what a stream's rows of so many decoded bytes add to the lists, if all their segments are full.
pub fn list_bytes_for(stream: &Relation, rows_bytes: usize, tails: &Budget) -> usize {
    let has_text = stream.columns.iter().map(|it| it.data_type.arrow().primitive_width().is_none());
    rows_bytes / Capacity::new(tails).working_bytes * entry_bytes(has_text)
}

impl Segments {
    pub(crate) fn survey(&self) -> &Survey {
        self.survey.0.get_or_init(|| {
            let shelves =
                |own: &[Arc<Segment>]| own.chunks(SHELF_SEGMENTS).map(Shelf::of).collect();
            let has_text =
                |it: &ColumnInfo| matches!(it.bounds, Bounds::Between(Value::Text(_), _));
            let bytes = |it: &Arc<Segment>| entry_bytes(it.info.columns.iter().map(has_text));
            let mut list_bytes = BTreeMap::new();
            for (&id, own) in &self.tables {
                *list_bytes.entry(host_of(id).unwrap_or(id)).or_default() +=
                    own.iter().map(bytes).sum::<usize>();
            }
            Survey {
                shelves: self.tables.iter().map(|(id, own)| (*id, shelves(own))).collect(),
                list_bytes,
                is_merged: false.into(),
            }
        })
    }

    /// A table's segments on the wanted shelves, in log order.
    pub(crate) fn on_shelves(
        &self,
        table: RelationId,
        is_wanted: impl Fn(&Shelf) -> bool,
    ) -> impl Iterator<Item = &Arc<Segment>> {
        let own = self.tables.get(&table).map_or(&[][..], Vec::as_slice);
        let shelves = self.survey().shelves.get(&table).into_iter().flatten();
        let wanted = shelves.zip(own.chunks(SHELF_SEGMENTS)).filter(move |it| is_wanted(it.0));
        wanted.flat_map(|(_, segments)| segments)
    }
}

impl Region {
    /// About how much memory its list of segments takes. A checkpoint takes as much again while it is saved.
    pub fn list_bytes(&self) -> usize {
        self.segments().survey().list_bytes.values().sum()
    }

    /// The same for each stream.
    pub fn list_bytes_by_stream(&self) -> BTreeMap<RelationId, usize> {
        self.segments().survey().list_bytes.clone()
    }
}

#[cfg(test)]
pub(crate) mod tests;
