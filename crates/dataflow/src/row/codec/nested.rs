//! Documents and arrays are encoded as texts, which keep every bit and are in no useful order. The binder
//! sorts and groups them by keys of their own.
//!
//! The text of an array has one character for each byte of its encoded elements.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::DataType;
use tidemark_base::Result;
use tidemark_catalog::ColumnType;
use tidemark_sql::value::{array, json};

use super::{Class, decode_values, encode_values, malformed};

pub(super) fn is_ours(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(item) => item.is_nullable() && Class::of(item.data_type()).is_some(),
        other => ColumnType::holding(other).is_some(),
    }
}

pub(super) fn to_texts(column: &ArrayRef) -> ArrayRef {
    if column.as_struct_opt().is_some() {
        return Arc::new(json::texts(column));
    }
    let (_, offsets, elements, _) = array::trimmed(column).into_parts();
    let elements = encode_values(std::slice::from_ref(&elements), elements.len());
    let text = |row: usize| -> String {
        let bytes = (offsets[row]..offsets[row + 1]).flat_map(|at| elements.get(at as usize));
        bytes.copied().map(char::from).collect()
    };
    Arc::new(StringArray::from_iter(
        (0..column.len()).map(|row| column.is_valid(row).then(|| text(row))),
    ))
}

pub(super) fn of_texts(texts: ArrayRef, data_type: &DataType) -> Result<ArrayRef> {
    let DataType::List(item) = data_type else { return Ok(json::column(texts, data_type)) };
    let bytes_of =
        |text: Option<&str>| text.unwrap_or_default().chars().map(|it| it as u8).collect();
    let arrays: Vec<Vec<u8>> = texts.as_string::<i32>().iter().map(bytes_of).collect();
    let (width, mut lengths, mut elements) =
        (super::fixed_bytes(item.data_type()), Vec::new(), Vec::new());
    for mut rest in arrays.iter().map(Vec::as_slice) {
        let first = elements.len();
        while !rest.is_empty() {
            // A text's marker is not zero, and its end is.
            let length = width.or_else(|| Some(rest.iter().position(|&byte| byte == 0)? + 1));
            elements.push(length.and_then(|it| rest.split_off(..it)).ok_or_else(malformed)?);
        }
        lengths.push(elements.len() - first);
    }
    let elements = decode_values(std::slice::from_ref(item.data_type()), &mut elements)?.remove(0);
    Ok(array::column(OffsetBuffer::from_lengths(lengths), elements, texts.nulls().cloned()))
}
