//! Making and measuring Arrow's batches.

use std::collections::HashMap;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions, new_null_array};
use arrow::datatypes::{DataType, SchemaRef};
use tidemark_base::{Error, Result};

/// A batch that keeps its row count even without columns.
pub fn batch_of(schema: &SchemaRef, columns: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(schema.clone(), columns, &options).map_err(Error::internal)
}

pub fn columns_in(rows: &RecordBatch, range: std::ops::Range<usize>) -> Result<RecordBatch> {
    rows.project(&Vec::from_iter(range)).map_err(Error::internal)
}

/// Gives columns of so many NULLs. Those of one type share their memory.
pub fn nulls(rows: usize) -> impl FnMut(DataType) -> ArrayRef {
    let mut made = HashMap::new();
    move |of| ArrayRef::clone(made.entry(of).or_insert_with_key(|of| new_null_array(of, rows)))
}

/// The size of a batch's own rows, even if it is a slice of a larger one.
pub fn size_bytes(batch: &RecordBatch) -> usize {
    columns_bytes(batch.columns())
}

/// As [`size_bytes`], for bare columns.
pub fn columns_bytes(columns: &[ArrayRef]) -> usize {
    let bytes = |array: &ArrayRef| match array.data_type().primitive_width() {
        // Arrow's own way gives the same, but allocates.
        Some(width) => width * array.len() + array.nulls().map_or(0, |it| it.len().div_ceil(8)),
        // Arrow's would count the elements of a slice's other rows.
        None if let Some(lists) = array.as_list_opt::<i32>() => {
            let (first, last) =
                (lists.offsets()[0] as usize, lists.offsets()[lists.len()] as usize);
            4 * lists.len() + columns_bytes(&[lists.values().slice(first, last - first)])
        }
        None => array.to_data().get_slice_memory_size().unwrap_or(0),
    };
    columns.iter().map(bytes).sum()
}
