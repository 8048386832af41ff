//! The columns whose values have parts. A document is a struct of its one text, and an array is a list.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, StringArray, StructArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::Fields;

/// The texts of a column, if it holds documents.
pub fn texts(array: &dyn Array) -> Option<StringArray> {
    let (offsets, bytes, nulls) = array.as_struct_opt()?.column(0).as_string().clone().into_parts();
    Some(StringArray::new(offsets, bytes, NullBuffer::union(nulls.as_ref(), array.nulls())))
}

pub fn documents(texts: ArrayRef, fields: &Fields) -> ArrayRef {
    let nulls = texts.nulls().cloned();
    Arc::new(StructArray::new(fields.clone(), vec![texts], nulls))
}

/// The elements of these rows alone. A slice keeps those of others.
pub fn elements(arrays: &ListArray) -> ArrayRef {
    let (first, last) = (arrays.offsets()[0] as usize, arrays.offsets()[arrays.len()] as usize);
    arrays.values().slice(first, last - first)
}
