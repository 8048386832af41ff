//! Chunks of a stream's rows whose columns are packed as in a region's log.
//!
//! ```text
//! chunk = rows (varint) | each column, with its length
//! ```
//! Rows travel and wait in this form, in about a quarter of the bytes that their columns take.

use arrow::array::{ArrayRef, new_null_array};
use tidemark_base::Result;
use tidemark_catalog::ColumnType;
use tidemark_storage::column;

use crate::row::codec;

/// Appends a chunk of so many rows.
pub(crate) fn pack(
    rows: usize,
    columns: impl Iterator<Item = (ArrayRef, ColumnType)>,
    out: &mut Vec<u8>,
) {
    let mut packed = Vec::with_capacity(8 * rows);
    codec::put_varint(out, rows as i64);
    for (array, data_type) in columns {
        packed.clear();
        column::encode(&array, data_type, &mut packed);
        codec::put_bytes(out, &packed);
    }
}

/// Chunks that have the same columns. Each column is decoded from all of them at once.
#[derive(Default)]
pub(crate) struct Packed<'a> {
    pub rows: usize,
    /// For each column, its bytes and rows in each chunk.
    columns: Vec<Vec<(&'a [u8], usize)>>,
}

impl<'a> Packed<'a> {
    pub fn push(&mut self, mut chunk: &'a [u8]) -> Result<()> {
        let rows =
            usize::try_from(codec::take_varint(&mut chunk)?).map_err(|_| codec::malformed())?;
        for place in 0.. {
            if chunk.is_empty() {
                break;
            }
            self.columns.resize_with(self.columns.len().max(place + 1), Vec::new);
            self.columns[place].push((codec::take_bytes(&mut chunk)?, rows));
        }
        self.rows += rows;
        Ok(())
    }

    pub fn clear(&mut self) {
        self.rows = 0;
        self.columns.iter_mut().for_each(Vec::clear);
    }

    /// A column past those that the chunks have is NULL, as one that their stream was given later is.
    pub fn column(&self, place: usize, data_type: ColumnType) -> Result<ArrayRef> {
        let Some(parts) = self.columns.get(place) else {
            return Ok(new_null_array(&data_type.arrow(), self.rows));
        };
        let parts = parts.iter().map(|&(bytes, rows)| column::Encoded::parse(bytes, rows));
        let values = column::decode(&parts.collect::<Result<Vec<_>>>()?, data_type)?;
        Some(values).filter(|values| values.len() == self.rows).ok_or_else(codec::malformed)
    }
}
