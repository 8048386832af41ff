//! Making and measuring Arrow's batches.

use std::collections::HashMap;
use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions, new_null_array};
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::ScalarValue;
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

/// Whether one value of a type can take megabytes, as a text, a document and an array can. Any type
/// can that is not known to be short.
pub fn can_be_long(of: &DataType) -> bool {
    use DataType::{Binary, Boolean, FixedSizeBinary, Null};
    // `Binary` is a numeric, whose digits are limited.
    !of.is_primitive() && !matches!(of, Null | Boolean | FixedSizeBinary(_) | Binary)
}

/// The size of one value.
pub fn value_bytes(column: &dyn Array, row: usize) -> usize {
    values_bytes(column, row..row + 1)
}

/// The size of some rows' values, without what it takes to find them.
pub fn values_bytes(column: &dyn Array, rows: Range<usize>) -> usize {
    let parts = |offsets: &[i32]| offsets[rows.start] as usize..offsets[rows.end] as usize;
    match column.data_type() {
        DataType::Utf8 => parts(column.as_string::<i32>().offsets()).len(),
        DataType::Binary => parts(column.as_binary::<i32>().offsets()).len(),
        DataType::Struct(_) => {
            column.as_struct().columns().iter().map(|it| values_bytes(it, rows.clone())).sum()
        }
        DataType::List(item) => {
            let lists = column.as_list::<i32>();
            let elements = parts(lists.offsets());
            let offset_bytes = if item.data_type().is_primitive() { 0 } else { size_of::<i32>() };
            offset_bytes * elements.len() + values_bytes(lists.values(), elements)
        }
        of if let Some(width) = of.primitive_width() => width * rows.len(),
        _ => columns_bytes(&[column.slice(rows.start, rows.len())]),
    }
}

/// At least the size of a column's longest value.
pub fn longest_bytes(column: &dyn Array) -> usize {
    match column.data_type() {
        DataType::Utf8 => column.as_string::<i32>().offsets().lengths().fold(0, usize::max),
        DataType::Binary => column.as_binary::<i32>().offsets().lengths().fold(0, usize::max),
        DataType::Struct(_) => {
            column.as_struct().columns().iter().map(|it| longest_bytes(it)).sum()
        }
        _ => (0..column.len()).map(|row| value_bytes(column, row)).fold(0, usize::max),
    }
}

/// A constant's size if its type [can be long](can_be_long), and otherwise zero.
pub fn constant_bytes(value: &ScalarValue) -> usize {
    match value.try_as_str() {
        Some(text) => text.map_or(0, str::len),
        None if value.is_null() || !can_be_long(&value.data_type()) => 0,
        None => value.to_array().map_or(0, |one| value_bytes(&one, 0)),
    }
}
