//! How many rows a write appends to streams, and from about when they are.

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::{Date32Type, TimestampMicrosecondType};
use tidemark_base::{RelationId, Timestamp};
use tidemark_catalog::Relation;

/// A batch's time is the median of this many rows.
const SAMPLES: usize = 9;
const DAY_US: i64 = 86_400_000_000;

#[derive(Clone, Copy, Debug)]
pub struct Appended {
    pub rows: u64,
    /// These are of the write's largest batch.
    pub stream: RelationId,
    pub time: Option<Timestamp>,
    batch_rows: u64,
}

impl Appended {
    /// Adds a batch that is not empty.
    pub(crate) fn with(earlier: Option<Self>, stream: &Relation, batch: &RecordBatch) -> Self {
        let batch_rows = batch.num_rows() as u64;
        let rows = earlier.map_or(0, |it| it.rows) + batch_rows;
        if let Some(earlier) = earlier.filter(|it| it.batch_rows >= batch_rows) {
            return Self { rows, ..earlier };
        }
        let time = stream.time_column.and_then(|column| median(batch.column(column)));
        Self { rows, stream: stream.id, time, batch_rows }
    }
}

fn median(times: &dyn Array) -> Option<Timestamp> {
    let time = |row| match times.as_primitive_opt::<Date32Type>() {
        _ if times.is_null(row) => None,
        // A day's rows may be from its end.
        Some(days) => Some((i64::from(days.value(row)) + 1).saturating_mul(DAY_US)),
        None => Some(times.as_primitive_opt::<TimestampMicrosecondType>()?.value(row)),
    };
    let mut samples: [_; SAMPLES] = std::array::from_fn(|at| time(at * times.len() / SAMPLES));
    samples.sort_unstable();
    samples[SAMPLES / 2].map(Timestamp)
}
