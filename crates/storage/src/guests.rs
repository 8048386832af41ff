//! Rows that were moved here from the region of their write, because this is their key's home.
//!
//! They are kept as the rows of a stream of their own, whose first columns hold the identity that
//! each row keeps for good. So they are logged, flushed, merged and expired like any others, at the
//! position of their arrival. A scan of the stream takes them in, and puts the columns back.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::filter_record_batch;
use arrow::datatypes::{Int32Type, Int64Type};
use tidemark_base::{Error, Ordinals, Position, RegionId, RelationId, WriteAt};
use tidemark_catalog::{Column, ColumnType, Kind, Relation};

use crate::filter::{Condition, Filter, Test, Value};
use crate::intents::Deleted;
use crate::scan::{Batches, Piece};

/// `_region`, `_position` and `_ordinal`.
pub const IDENTITY_COLUMNS: usize = 3;
const GUEST_BIT: u32 = 1 << 31;

/// The id that a stream's guests have.
pub fn guests_of(stream: RelationId) -> RelationId {
    RelationId(stream.0 | GUEST_BIT)
}

/// The stream whose guests have this id, if it is such an id.
pub(crate) fn host_of(id: RelationId) -> Option<RelationId> {
    (id.0 & GUEST_BIT != 0).then_some(RelationId(id.0 & !GUEST_BIT))
}

pub(crate) fn table(stream: &Relation) -> Relation {
    use ColumnType::{BigInt, Int};
    let identity = [("_region", Int), ("_position", BigInt), ("_ordinal", Int)];
    let identity = identity.map(|(name, data_type)| Column::new(name, data_type, false));
    let shard_by = stream.shard_by().map(|column| column + IDENTITY_COLUMNS);
    Relation {
        id: guests_of(stream.id),
        columns: identity.into_iter().chain(stream.columns.iter().cloned()).collect(),
        kind: Kind::Stream { shard_by },
        time_column: stream.time_column.map(|column| column + IDENTITY_COLUMNS),
        ..stream.clone()
    }
}

/// Where the guests have a column of their stream, which may be a hidden one.
pub(crate) fn column(stream: &Relation, index: usize) -> usize {
    index.checked_sub(stream.columns.len()).unwrap_or(index + IDENTITY_COLUMNS)
}

pub(crate) fn filter(stream: &Relation, filter: &Filter) -> Filter {
    let moved = |it: &Condition| Condition { column: column(stream, it.column), ..it.clone() };
    Filter { conditions: filter.conditions.iter().map(moved).collect() }
}

/// What the guests from one write pass.
pub(crate) fn filter_of_write(at: WriteAt) -> Filter {
    let is = |column, value| Condition { column, test: Test::OneOf(vec![Value::Int(value)]) };
    Filter { conditions: vec![is(0, at.region.0.into()), is(1, at.position.0 as i64)] }
}

/// Each row's write and ordinal, from the columns of its identity.
pub fn identities(columns: &[ArrayRef]) -> impl Iterator<Item = (WriteAt, u32)> {
    let [regions, ordinals] =
        [0, 2].map(|index| columns[index].as_primitive::<Int32Type>().values());
    let positions = columns[1].as_primitive::<Int64Type>().values();
    regions.iter().zip(positions).zip(ordinals).map(|((&region, &position), &ordinal)| {
        let (region, position) = (RegionId(region as u32), Position(position as u64));
        (WriteAt { region, position }, ordinal as u32)
    })
}

/// Whether each guest is left, given the columns of their identities.
pub(crate) fn survivors(deleted: &Deleted, columns: &[ArrayRef]) -> BooleanBuffer {
    // Neighbours often come from the same write.
    let mut last: Option<(WriteAt, Vec<&Ordinals>)> = None;
    let is_left = |(at, ordinal)| {
        last.take_if(|last| last.0 != at);
        let (_, dead) = last.get_or_insert_with(|| (at, deleted.between(at, at).collect()));
        !dead.iter().any(|ordinals| ordinals.contains(ordinal))
    };
    identities(columns).map(is_left).collect()
}

/// Reads a piece of guests as rows of their stream.
pub(crate) fn read(
    piece: &Piece,
    stream: &Relation,
    projection: &[usize],
    wanted: &Filter,
) -> Batches {
    let (table, wanted) = (table(stream), filter(stream, wanted));
    let mut columns: Vec<usize> = projection.iter().map(|&index| column(stream, index)).collect();
    if !piece.deleted.has_foreign(piece.region) {
        return piece.read_stored(&table, &columns, &wanted);
    }
    let (deleted, own): (_, Arc<[usize]>) = (piece.deleted.clone(), (0..columns.len()).collect());
    columns.extend(0..IDENTITY_COLUMNS);
    let keep = move |batch: RecordBatch| {
        let left = BooleanArray::from(survivors(&deleted, &batch.columns()[own.len()..]));
        filter_record_batch(&batch.project(&own)?, &left)
    };
    let batches = piece.read_stored(&table, &columns, &wanted);
    Box::new(batches.map(move |batch| keep(batch?).map_err(Error::internal)))
}
