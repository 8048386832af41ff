//! The forms in which minima and maxima are compared.
//!
//! A value's *bytes* are its key, descending for a maximum, so the best value is always the least.
//! If they fit, its *word* is those bytes inverted, so the best is the greatest and zero loses to
//! all.

use arrow::array::{Array, ArrayRef};
use arrow::buffer::NullBuffer;
use arrow::compute::{SortOptions, cast};
use arrow::datatypes::DataType;
use multiversion::multiversion;
use tidemark_base::Result;

use crate::ByteRows;
use crate::row::codec::{self, Class, float_order, natives};

pub(crate) fn fits_word(data_type: &DataType) -> bool {
    use Class::*;
    matches!(Class::of(data_type), Some(Boolean | Signed(..=8) | Unsigned(_) | Float(_)))
}

/// Whether zero is the word of some value: the type's worst.
pub(crate) fn fills_word(data_type: &DataType) -> bool {
    data_type.primitive_width() == Some(8) && !matches!(data_type, DataType::Time64(_))
}

fn order(is_max: bool) -> [SortOptions; 1] {
    [SortOptions { descending: is_max, nulls_first: false }]
}

/// Equal intervals can be written differently, so theirs are followed by the value as it was.
fn keeps_original(data_type: &DataType) -> bool {
    Class::of(data_type) == Some(Class::Interval)
}

pub(crate) fn bytes(values: &ArrayRef, is_max: bool) -> ByteRows {
    // A numeric keeps its padding, which decides among equal ones as it does in a query.
    if *values.data_type() == DataType::Binary {
        return bytes(&cast(values, &DataType::Utf8).expect("a numeric is text"), is_max);
    }
    let column = std::slice::from_ref(values);
    let keys = codec::encode_ordered(column, &order(is_max), values.len());
    match keeps_original(values.data_type()) {
        true => keys.joined_with(&codec::encode_values(column, values.len())),
        false => keys,
    }
}

#[inline]
pub(crate) fn word_of(bytes: &[u8]) -> u64 {
    if let [_, whole @ ..] = bytes
        && let Ok(whole) = whole.try_into()
    {
        return !u64::from_be_bytes(whole);
    }
    let mut word = [0; 8];
    word.iter_mut().zip(bytes.iter().skip(1)).for_each(|(out, byte)| *out = *byte);
    !u64::from_be_bytes(word)
}

/// Each value's word. Those of NULLs mean nothing.
pub(crate) fn words(values: &ArrayRef, is_max: bool) -> Vec<u64> {
    let invert = if is_max { 0 } else { u64::MAX };
    match Class::of(values.data_type()) {
        Some(Class::Float(8)) => double_words(&natives(values), invert),
        Some(Class::Signed(8)) => {
            natives::<u64>(values).iter().map(|v| v ^ (1 << 63) ^ invert).collect()
        }
        Some(Class::Signed(4)) => {
            let word = |v: &u32| u64::from(v ^ (1 << 31) ^ invert as u32) << 32 | u64::MAX >> 32;
            natives(values).iter().map(word).collect()
        }
        _ => bytes(values, is_max).iter().map(word_of).collect(),
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn double_words(values: &[f64], invert: u64) -> Vec<u64> {
    let mut words = Vec::new();
    words.extend(values.iter().map(|value| float_order(value + 0.0) ^ invert));
    words
}

/// Turns words back into values.
pub(crate) fn decode_words(
    data_type: &DataType,
    is_max: bool,
    words: Vec<u64>,
    nulls: NullBuffer,
) -> Result<ArrayRef> {
    let invert = if is_max { 0 } else { u64::MAX };
    let values: Vec<u64> = match Class::of(data_type) {
        Some(Class::Float(8)) => {
            words.into_iter().map(|word| codec::unflip_float(word ^ invert, 8)).collect()
        }
        Some(Class::Signed(8)) => words.into_iter().map(|word| word ^ (1 << 63) ^ invert).collect(),
        _ => {
            let padded = |word: u64| {
                let mut bytes = [codec::PRESENT; 9];
                bytes[1..].copy_from_slice(&(!word).to_be_bytes());
                bytes
            };
            let rows: Vec<[u8; 9]> = words.into_iter().map(padded).collect();
            let rows = rows.iter().zip(&nulls).map(|(row, is_valid)| is_valid.then_some(&row[..]));
            return decode(data_type, is_max, rows);
        }
    };
    Ok(codec::primitive(data_type, values, Some(nulls)))
}

/// Turns bytes back into values.
pub(crate) fn decode<'a>(
    data_type: &DataType,
    is_max: bool,
    rows: impl Iterator<Item = Option<&'a [u8]>>,
) -> Result<ArrayRef> {
    let null = bytes(&arrow::array::new_null_array(data_type, 1), is_max);
    let mut rows: Vec<&[u8]> = rows.map(|row| row.unwrap_or(null.get(0))).collect();
    let types = std::slice::from_ref(data_type);
    let mut columns = codec::decode_ordered(types, &order(is_max), &mut rows)?;
    if keeps_original(data_type) {
        columns = codec::decode_values(types, &mut rows)?;
    }
    Ok(columns.remove(0))
}
