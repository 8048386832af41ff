//! Chunks of a stream's rows whose columns are packed as in a region's log.
//!
//! A write may decode to a thousand times its size. In this form it waits in about the memory and
//! disk that it came in.
//!
//! ```text
//! rows (varint) | weights | each column, with its length
//! ```

use arrow::array::{Array, AsArray, Int64Array, new_null_array};
use arrow::datatypes::Int64Type;
use tidemark_base::Result;
use tidemark_catalog::ColumnType;
use tidemark_storage::column;

use crate::{Batch, codec};

pub(super) fn pack(types: &[ColumnType], rows: &Batch) -> Vec<u8> {
    let (mut chunk, mut packed) = (Vec::new(), Vec::new());
    codec::put_varint(&mut chunk, rows.len() as i64);
    let mut put = |array: &dyn Array, data_type| {
        packed.clear();
        column::encode(array, data_type, &mut packed);
        codec::put_bytes(&mut chunk, &packed);
    };
    put(&Int64Array::from(rows.weights.clone()), ColumnType::BigInt);
    rows.columns.iter().zip(types).for_each(|(array, &data_type)| put(array, data_type));
    chunk
}

/// The rows of so many copies of a chunk. Columns that the stream has been given since are NULL.
pub(super) fn unpack(types: &[ColumnType], mut chunk: &[u8], copies: i64) -> Result<Batch> {
    let rows = usize::try_from(codec::take_varint(&mut chunk)?).map_err(|_| codec::malformed())?;
    let mut take = |data_type: ColumnType| match chunk.is_empty() {
        true => Ok(new_null_array(&data_type.arrow(), rows)),
        false => {
            let packed = column::Encoded::parse(codec::take_bytes(&mut chunk)?, rows)?;
            column::decode(&[packed], data_type)
        }
    };
    let weights = take(ColumnType::BigInt)?;
    let weights = weights.as_primitive::<Int64Type>().values().iter().map(|it| it * copies);
    Ok(Batch::new(types.iter().copied().map(take).collect::<Result<_>>()?, weights.collect()))
}
