//! Texts that sort as values do, and that are equal exactly when the values are.
//!
//! The bytes of an array or a `jsonb` do neither: `[1.0]` equals `[1]`. So the binder compares, sorts and
//! groups them by these keys. No key is the start of another. Views store them, so they must not change.

use std::fmt::Write;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringArray};
use arrow::datatypes::{Float64Type, Int64Type, IntervalMonthDayNanoType};
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType::{self, *};

use super::{Args, text};
use crate::Zone;
use crate::memory::TextColumn;
use crate::number::without_padding;
use crate::value::json;
use crate::value::{MICROS_PER_DAY, array, read_numeric, utf8};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Sorting {
    Key,
    /// The key, the value's text and the key's length. From this the value can be had back.
    Rank,
    OfRank,
}

impl Sorting {
    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Key => "sort_key",
            Self::Rank => "sort_rank",
            Self::OfRank => "of_sort_rank",
        }
    }

    pub(super) fn evaluate(self, args: &Args, returns: ColumnType) -> Result<ArrayRef> {
        let values = args.array(0)?;
        if self == Self::OfRank {
            let value = |rank| Some(parts_of_rank(rank)?.1);
            let texts = values.as_string::<i32>().iter().map(|rank| value(rank?));
            return text::parse_array(
                &(Arc::new(StringArray::from_iter(texts)) as _),
                returns,
                Zone::UTC,
            );
        }
        let keys = keys(&values, args.is_for_view)?;
        if self == Self::Key {
            return Ok(Arc::new(keys));
        }
        let texts = text::format_array(&values, Zone::UTC)?;
        args.build_texts(|row, out| {
            let (key, text) = (keys.value(row), texts.as_string::<i32>().value(row));
            keys.is_valid(row).then(|| out.push(&format!("{key}{text}:{}", key.len()))).transpose()
        })
    }
}

/// The key and the value's text in a [rank](Sorting::Rank).
pub(super) fn parts_of_rank(rank: &str) -> Option<(&str, &str)> {
    let (both, key_bytes) = rank.rsplit_once(':')?;
    both.split_at_checked(key_bytes.parse().ok()?)
}

/// The key of each value, of any type that an array can hold, or of arrays.
pub(super) fn keys(values: &ArrayRef, is_for_view: bool) -> Result<StringArray> {
    let of = ColumnType::holding(values.data_type());
    let of = of.ok_or_else(|| Error::internal(format!("a key of {}", values.data_type())))?;
    let each = |put: &dyn Fn(usize, &mut String) -> Result<()>| {
        let mut key = String::new();
        let keys = TextColumn::build(values.len(), is_for_view, |row, out| {
            key.clear();
            values
                .is_valid(row)
                .then(|| put(row, &mut key).and_then(|()| out.push(&key)))
                .transpose()
        });
        Ok(keys?.as_string().clone())
    };
    let number = |digits: usize, word: &dyn Fn(usize) -> u128| {
        each(&|row, key| {
            put_hex(word(row), digits, key);
            Ok(())
        })
    };
    let cast = |to: ColumnType| arrow::compute::cast(values, &to.arrow()).map_err(Error::internal);
    match of {
        Real | Double => {
            let doubles = cast(Double)?;
            number(16, &|row| float_order(doubles.as_primitive::<Float64Type>().value(row)).into())
        }
        Interval => number(32, &|row| {
            let it = values.as_primitive::<IntervalMonthDayNanoType>().value(row);
            let days = i128::from(it.months) * 30 + i128::from(it.days);
            ((days * i128::from(MICROS_PER_DAY) + i128::from(it.nanoseconds / 1000)) ^ i128::MIN)
                as u128
        }),
        Uuid => number(32, &|row| {
            let bytes = values.as_fixed_size_binary().value(row);
            bytes.iter().fold(0, |high, &byte| high << 8 | u128::from(byte))
        }),
        AnyNumeric => each(&|row, key| put_numeric(values.as_binary::<i32>().value(row), key)),
        Text => each(&|row, key| put_text(values.as_string::<i32>().value(row), key)),
        Json => each(&|_, _| Err(no_equality())),
        Jsonb => {
            let documents = json::texts(values);
            each(&|row, key| match documents.value(row) {
                // PostgreSQL holds a lone scalar as an array of one item, which this comes before.
                "[]" => key.write_char('0').map_err(Error::internal),
                document => put_document(document, key),
            })
        }
        Array(_) => {
            let arrays = array::trimmed(values);
            let elements = keys(arrays.values(), is_for_view)?;
            each(&|row, key| {
                for at in array::places(&arrays, row) {
                    key.extend(if elements.is_null(at) {
                        ["2", ""]
                    } else {
                        ["1", elements.value(at)]
                    });
                }
                key.write_char('0').map_err(Error::internal)
            })
        }
        _ => {
            let counts = cast(BigInt)?;
            number(16, &|row| {
                ((counts.as_primitive::<Int64Type>().value(row) ^ i64::MIN) as u64).into()
            })
        }
    }
}

pub(crate) fn no_equality() -> Error {
    Code::UNDEFINED_FUNCTION
        .error("could not identify an equality operator for type json; use jsonb")
}

/// Both zeros are one value, and so are all NaNs, which come last.
fn float_order(value: f64) -> u64 {
    match (value + 0.0).to_bits() {
        _ if value.is_nan() => u64::MAX,
        bits if value < 0.0 => !bits,
        bits => bits | 1 << 63,
    }
}

fn put_hex(word: u128, digits: usize, key: &mut String) {
    let digit = |place| char::from(b"0123456789abcdef"[(word >> (4 * place)) as usize & 15]);
    key.extend((0..digits).rev().map(digit));
}

fn put_numeric(bytes: &[u8], key: &mut String) -> Result<()> {
    key.push_str(utf8(without_padding(bytes))?);
    Ok(())
}

/// The least character ends a text, and the next escapes both.
fn put_text(text: &str, key: &mut String) -> Result<()> {
    let mut start = 0;
    for (at, _) in text.bytes().enumerate().filter(|(_, byte)| *byte <= 2) {
        key.extend([&text[start..at], "\x02"]);
        start = at;
    }
    key.push_str(&text[start..]);
    key.push('\x01');
    Ok(())
}

#[recursive::recursive]
fn put_document(document: &str, key: &mut String) -> Result<()> {
    match json::kind(document) {
        "null" => key.push('1'),
        "string" => {
            key.push('2');
            put_text(&json::string(document)?, key)?;
        }
        "number" => {
            key.push('3');
            put_numeric(&read_numeric(document)?.to_bytes()?, key)?;
        }
        "boolean" => key.push(if document == "true" { '5' } else { '4' }),
        "array" => {
            let items = Vec::from_iter(json::parts(document));
            key.push('6');
            put_hex(items.len() as u128, 8, key);
            items.into_iter().try_for_each(|item| put_document(item, key))?;
        }
        _ => {
            let members = Vec::from_iter(json::pairs(document));
            key.push('7');
            put_hex(members.len() as u128, 8, key);
            for (name, value) in members {
                put_text(&json::string(name)?, key)?;
                put_document(value, key)?;
            }
        }
    }
    Ok(())
}
