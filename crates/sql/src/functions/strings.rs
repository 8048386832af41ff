//! Functions of text that follow the `C` collation, or whose results need a limit.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::datatypes::Int32Type;
use md5::{Digest, Md5};
use tidemark_base::{Code, Result};

use super::Args;

/// The most text that a function such as `repeat` makes for one batch of rows.
pub(super) const MAX_BATCH_BYTES: usize = 64 << 20;

/// Changes ASCII letters only.
pub(super) fn change_case(array: &ArrayRef, change: fn(&mut [u8])) -> ArrayRef {
    let (offsets, bytes, nulls) = array.as_string::<i32>().clone().into_parts();
    let mut bytes = bytes.to_vec();
    change(&mut bytes);
    Arc::new(StringArray::new(offsets, bytes.into(), nulls))
}

fn map(texts: &ArrayRef, change: impl Fn(&str) -> String) -> ArrayRef {
    Arc::new(texts.as_string::<i32>().iter().map(|it| it.map(&change)).collect::<StringArray>())
}

pub(super) fn initcap(texts: &ArrayRef) -> ArrayRef {
    map(texts, |text| {
        let cased = text.chars().scan(false, |is_in_word, c| {
            let continues = std::mem::replace(is_in_word, c.is_ascii_alphanumeric());
            Some(if continues { c.to_ascii_lowercase() } else { c.to_ascii_uppercase() })
        });
        cased.collect()
    })
}

pub(super) fn md5(texts: &ArrayRef) -> ArrayRef {
    map(texts, |text| format!("{:032x}", u128::from_be_bytes(Md5::digest(text).into())))
}

pub(super) fn with_backslash_escapes(patterns: &ArrayRef, escape: Option<char>) -> ArrayRef {
    let rewrite = |pattern: &str| {
        let (mut rewritten, mut escaped) = (String::new(), false);
        for c in pattern.chars() {
            let is_escape = !escaped && escape == Some(c);
            match c {
                _ if is_escape => rewritten.push('\\'),
                '\\' if !escaped => rewritten.push_str("\\\\"),
                _ => rewritten.push(c),
            }
            escaped = is_escape;
        }
        rewritten
    };
    map(patterns, rewrite)
}

pub(super) fn spend(left_bytes: &mut usize, bytes: usize) -> Result<()> {
    let rest = left_bytes.checked_sub(bytes);
    *left_bytes = rest.ok_or_else(|| Code::LIMIT_EXCEEDED.error("requested length too large"))?;
    Ok(())
}

pub(super) fn repeat(args: &Args) -> Result<ArrayRef> {
    let (texts, counts, mut left_bytes) = (args.array(0)?, args.array(1)?, MAX_BATCH_BYTES);
    let rows = texts.as_string::<i32>().iter().zip(counts.as_primitive::<Int32Type>());
    let repeated = rows.map(|row| {
        let (Some(text), Some(count)) = row else { return Ok(None) };
        spend(&mut left_bytes, text.len() * count.max(0) as usize)?;
        Ok(Some(text.repeat(count.max(0) as usize)))
    });
    Ok(Arc::new(repeated.collect::<Result<StringArray>>()?))
}

pub(super) fn pad(args: &Args, left: bool) -> Result<ArrayRef> {
    let (texts, lengths, fills) = (args.array(0)?, args.array(1)?, args.array(2)?);
    let rows = texts.as_string::<i32>().iter().zip(lengths.as_primitive::<Int32Type>());
    let mut left_bytes = MAX_BATCH_BYTES;
    let padded = rows.zip(fills.as_string::<i32>()).map(|row| {
        let ((Some(text), Some(length)), Some(fill)) = row else { return Ok(None) };
        let length = length.max(0) as usize;
        spend(&mut left_bytes, length)?;
        let fill = fill.chars().cycle().take(length.saturating_sub(text.chars().count()));
        let text = text.chars().take(length);
        Ok(Some(if left {
            fill.chain(text).collect::<String>()
        } else {
            text.chain(fill).collect()
        }))
    });
    Ok(Arc::new(padded.collect::<Result<StringArray>>()?))
}
