//! A stream's rows with their weights, as a [packed](crate::row::packed) chunk whose first column those are.
//!
//! A write may decode to a thousand times its size. In this form it waits in about the memory and
//! disk that it came in.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::datatypes::Int64Type;
use tidemark_base::Result;
use tidemark_catalog::ColumnType;

use crate::Batch;
use crate::row::packed::Packed;

pub(super) fn pack(types: &[ColumnType], rows: &Batch) -> Vec<u8> {
    let (weights, mut chunk): (ArrayRef, _) =
        (Arc::new(Int64Array::from(rows.weights.clone())), Vec::new());
    let columns = rows.columns.iter().cloned().zip(types.iter().copied());
    crate::row::packed::pack(
        rows.len(),
        [(weights, ColumnType::BigInt)].into_iter().chain(columns),
        &mut chunk,
    );
    chunk
}

/// The rows of so many copies of a chunk. Columns that the stream has been given since are NULL.
pub(super) fn unpack(types: &[ColumnType], chunk: &[u8], copies: i64) -> Result<Batch> {
    let mut packed = Packed::default();
    packed.push(chunk)?;
    let weights = packed.column(0, ColumnType::BigInt)?;
    let weights = weights.as_primitive::<Int64Type>().values().iter().map(|it| it * copies);
    let columns = (1..).zip(types).map(|(place, &data_type)| packed.column(place, data_type));
    Ok(Batch::new(columns.collect::<Result<_>>()?, weights.collect()))
}
