//! Functions of text that follow the `C` collation, or whose results can be wider than their arguments.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringArray};
use datafusion::logical_expr::ColumnarValue;
use md5::{Digest, Md5};
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Result};

use super::Args;
use crate::memory::TextColumn;

impl Args {
    /// One row of an argument that is text. A constant is not repeated for each row.
    #[inline]
    pub(super) fn text(&self, index: usize, row: usize) -> Option<&str> {
        match &self.values[index] {
            ColumnarValue::Scalar(constant) => constant.try_as_str()?,
            ColumnarValue::Array(texts) => {
                let texts = texts.as_string_opt::<i32>()?;
                texts.is_valid(row).then(|| texts.value(row))
            }
        }
    }

    pub(super) fn build_texts(
        &self,
        write: impl FnMut(usize, &mut TextColumn) -> Result<Option<()>>,
    ) -> Result<ArrayRef> {
        TextColumn::build(self.rows, self.is_for_view, write)
    }

    /// The text and the integer that are a row's first two arguments.
    fn texts_and_counts<'a>(&'a self) -> Result<impl Fn(usize) -> Option<(&'a str, usize)>> {
        let (counts, nulls) = self.values::<i32>(1)?;
        Ok(move |row| {
            let is_valid = nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
            self.text(0, row).zip(is_valid.then(|| counts[row].max(0) as usize))
        })
    }
}

/// Changes ASCII letters only.
pub(super) fn change_case(array: &ArrayRef, change: fn(&mut [u8])) -> ArrayRef {
    let (offsets, bytes, nulls) = array.as_string::<i32>().clone().into_parts();
    let mut bytes = bytes.to_vec();
    change(&mut bytes);
    Arc::new(StringArray::new(offsets, bytes.into(), nulls))
}

/// Has `write` append what each row's first argument becomes.
pub(super) fn map(
    args: &Args,
    write: impl Fn(&str, &mut TextColumn) -> Result<()>,
) -> Result<ArrayRef> {
    args.build_texts(|row, out| args.text(0, row).map(|text| write(text, out)).transpose())
}

pub(super) fn initcap(text: &str, out: &mut TextColumn) -> Result<()> {
    let cased = text.chars().scan(false, |is_in_word, c| {
        let continues = std::mem::replace(is_in_word, c.is_ascii_alphanumeric());
        Some(if continues { c.to_ascii_lowercase() } else { c.to_ascii_uppercase() })
    });
    out.push(&cased.collect::<String>())
}

pub(super) fn md5(text: &str, out: &mut TextColumn) -> Result<()> {
    out.push(&format!("{:032x}", u128::from_be_bytes(Md5::digest(text).into())))
}

pub(super) fn chr(args: &Args) -> Result<ArrayRef> {
    let (codes, nulls) = args.values::<i32>(0)?;
    args.build_texts(|row, out| {
        if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
            return Ok(None);
        }
        let code = codes[row];
        let class = if code < 0 { Code::INVALID_PARAMETER } else { Code::LIMIT_EXCEEDED };
        let wrong = || class.error(format!("no character has the code {code}"));
        let character = char::from_u32(code as u32).filter(|_| code != 0).ok_or_else(wrong)?;
        out.push(character.encode_utf8(&mut [0; 4])).map(Some)
    })
}

pub(super) fn repeat(args: &Args) -> Result<ArrayRef> {
    let operands = args.texts_and_counts()?;
    args.build_texts(|row, out| {
        operands(row).map(|(text, count)| out.push_times(text, count)).transpose()
    })
}

pub(super) fn pad(args: &Args, left: bool) -> Result<ArrayRef> {
    fn first(text: &str, chars: usize) -> &str {
        text.char_indices().nth(chars).map_or(text, |(end, _)| &text[..end])
    }
    let operands = args.texts_and_counts()?;
    args.build_texts(|row, out| {
        let Some(((text, length), fill)) = operands(row).zip(args.text(2, row)) else {
            return Ok(None);
        };
        let (text, period) = (first(text, length), fill.chars().count().max(1));
        let missing = length - text.chars().count();
        out.push(if left { "" } else { text })?;
        out.push_times(fill, missing / period)?;
        out.push(first(fill, missing % period))?;
        out.push(if left { text } else { "" }).map(Some)
    })
}

pub(super) fn trim(args: &Args, start: bool, end: bool) -> Result<ArrayRef> {
    args.build_texts(|row, out| {
        let Some((mut text, set)) = args.text(0, row).zip(args.text(1, row)) else {
            return Ok(None);
        };
        let set: BTreeSet<_> = set.chars().collect();
        if start {
            text = text.trim_start_matches(|c| set.contains(&c));
        }
        if end {
            text = text.trim_end_matches(|c| set.contains(&c));
        }
        out.push(text).map(Some)
    })
}

pub(super) fn replace(args: &Args) -> Result<ArrayRef> {
    args.build_texts(|row, out| {
        let [Some(text), Some(old), Some(new)] = [0, 1, 2].map(|index| args.text(index, row))
        else {
            return Ok(None);
        };
        match old.is_empty() {
            true => out.push(text).map(Some),
            false => join(text.split(old), new, out).map(Some),
        }
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Concat {
    /// `||`, which is NULL if an operand is.
    Operator,
    /// These leave NULLs out.
    Plain,
    WithSeparator,
}

pub(super) fn concat(args: &Args, kind: Concat) -> Result<ArrayRef> {
    args.build_texts(|row, out| {
        let mut texts = (0..args.values.len()).map(|index| args.text(index, row));
        match kind {
            Concat::Operator => {
                let both = args.text(0, row).zip(args.text(1, row));
                both.map(|(left, right)| out.push(left).and_then(|()| out.push(right)))
            }
            Concat::Plain => Some(texts.flatten().try_for_each(|text| out.push(text))),
            Concat::WithSeparator => {
                texts.next().flatten().map(|separator| join(texts.flatten(), separator, out))
            }
        }
        .transpose()
    })
}

fn join<'a>(
    mut texts: impl Iterator<Item = &'a str>,
    separator: &str,
    out: &mut TextColumn,
) -> Result<()> {
    out.push(texts.next().unwrap_or_default())?;
    texts.try_for_each(|text| out.push(separator).and_then(|()| out.push(text)))
}
