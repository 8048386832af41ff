//! The pieces of a [spool](tidemark_catalog::Spool), as a region keeps them.
//!
//! Each is one row of a stream that the catalog does not list, and holds a write's encoded parts, in
//! Base64 as no column takes any bytes. So it is logged, flushed and copied like any row, and becomes a
//! write again without its rows being decoded.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, StringArray};
use arrow::datatypes::Int64Type;
use base64::prelude::{BASE64_STANDARD, Engine};
use tidemark_base::{Cut, Error, RelationId, Result};
use tidemark_catalog::{Column, ColumnType, Kind, Op, Relation};

use crate::filter::{Condition, Filter, Test, Value};
use crate::region::Region;
use crate::write::{Write, WriteBuilder};

const SPOOL_BIT: u32 = 1 << 30;

/// The spool whose pieces are stored under this id, if it is such an id.
pub(crate) fn spool_of(id: RelationId) -> Option<RelationId> {
    (id.0 & SPOOL_BIT != 0).then_some(RelationId(id.0 & !SPOOL_BIT))
}

pub(crate) fn table(spool: RelationId) -> Relation {
    use ColumnType::{BigInt, Text};
    let columns = [("number", BigInt), ("label", BigInt), ("parts", Text)];
    let columns = columns.map(|(name, data_type)| Column::new(name, data_type, false));
    let table = Relation::new("spool", columns.into(), Kind::Stream { shard_by: None });
    Relation { id: RelationId(spool.0 | SPOOL_BIT), ..table }
}

/// Some rows of one table.
pub struct SpoolPiece {
    /// Its place among those of its region.
    pub number: u64,
    /// Stands for its table, whose id may not be known before the commit.
    pub label: u32,
    pub parts: Vec<u8>,
}

impl SpoolPiece {
    /// The write that adds it to a spool.
    pub fn to_spool(self, spool: RelationId) -> Result<Write> {
        let one = |number| -> ArrayRef { Arc::new(Int64Array::from(vec![number])) };
        let parts = Arc::new(StringArray::from_iter_values([BASE64_STANDARD.encode(self.parts)]));
        let (table, mut builder) = (table(spool), WriteBuilder::new());
        let row = vec![one(self.number as i64), one(self.label.into()), parts];
        let row = RecordBatch::try_new(table.schema(), row).map_err(Error::internal)?;
        builder.push(&table, Op::Insert, &row).map(|()| builder.finish())
    }

    fn all_of(rows: &RecordBatch) -> Vec<Result<Self>> {
        let [numbers, labels] = [0, 1].map(|at| rows.column(at).as_primitive::<Int64Type>());
        let parts = rows.column(2).as_string::<i32>();
        let piece = |row| {
            Ok(Self {
                number: numbers.value(row) as u64,
                label: labels.value(row) as u32,
                parts: BASE64_STANDARD.decode(parts.value(row)).map_err(Error::internal)?,
            })
        };
        (0..rows.num_rows()).map(piece).collect()
    }
}

impl Region {
    /// A spool's pieces as they were logged. Those before `first` may be left out, and one that was
    /// sent again may come twice. The iterator blocks.
    pub fn spooled(
        &self,
        spool: RelationId,
        first: u64,
    ) -> Result<impl Iterator<Item = Result<SpoolPiece>> + Send + use<>> {
        let (table, test) =
            (table(spool), Test::Between { low: Some(Value::Int(first as i64)), high: None });
        let filter = Filter { conditions: vec![Condition { column: 0, test }] };
        let stored = self.scan_where(&table, &Cut::through(self.applied()), &filter)?.into_iter();
        let batches = stored.flat_map(move |it| it.read(&table, &[0, 1, 2], &filter));
        Ok(batches
            .flat_map(|it| it.map_or_else(|error| vec![Err(error)], |it| SpoolPiece::all_of(&it))))
    }
}
