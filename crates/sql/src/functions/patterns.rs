//! Taking text apart with a regular expression, which is a constant in the `regex` crate's spelling.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringArray};
use datafusion::common::ScalarValue;
use regex::{Captures, Regex};
use tidemark_base::{Code, Error, Result};

use super::Args;
use super::strings::{MAX_BATCH_BYTES, spend};

pub(crate) fn compile(pattern: &str) -> Result<Regex> {
    Regex::new(pattern).map_err(|error| {
        let why = error.to_string();
        let why = why.lines().last().unwrap_or_default().trim_start_matches("error: ");
        Code(*b"2201B").error(format!("invalid regular expression: {why}"))
    })
}

fn pattern_of(args: &Args) -> Result<Regex> {
    let pattern = args.constant(1).and_then(ScalarValue::try_as_str).flatten();
    compile(pattern.ok_or_else(|| Error::internal("a pattern is a constant"))?)
}

/// What the first group matches, or the whole pattern if it has none.
pub(super) fn substring(args: &Args) -> Result<ArrayRef> {
    let (texts, pattern) = (args.array(0)?, pattern_of(args)?);
    let group = usize::from(pattern.captures_len() > 1);
    let rows = texts.as_string::<i32>().iter();
    let parts = rows.map(|text| Some(pattern.captures(text?)?.get(group)?.as_str()));
    Ok(Arc::new(parts.collect::<StringArray>()))
}

pub(super) fn replace(args: &Args, all: bool) -> Result<ArrayRef> {
    let (texts, pattern, templates) = (args.array(0)?, pattern_of(args)?, args.array(2)?);
    let mut left_bytes = MAX_BATCH_BYTES + texts.get_buffer_memory_size();
    let rows = texts.as_string::<i32>().iter().zip(templates.as_string::<i32>());
    let replaced = rows.map(|row| {
        let (Some(text), Some(template)) = row else { return Ok(None) };
        let (mut result, mut copied, mut from) = (String::new(), 0, Some(0));
        while let Some(groups) = from.and_then(|from| pattern.captures_at(text, from)) {
            let found = groups.get_match();
            result.push_str(&text[copied..found.start()]);
            expand(template, &groups, &mut result, &mut left_bytes)?;
            copied = found.end();
            // After an empty match, the next one begins at least a character later.
            let skipped = text[copied..].chars().next().map(char::len_utf8);
            let step = if found.is_empty() { skipped } else { Some(0) };
            from = step.filter(|_| all).map(|step| copied + step);
        }
        Ok(Some(result + &text[copied..]))
    });
    Ok(Arc::new(replaced.collect::<Result<StringArray>>()?))
}

/// Appends a template in which `\1` to `\9` are groups and `\&` is the whole match.
fn expand(
    template: &str,
    groups: &Captures,
    out: &mut String,
    left_bytes: &mut usize,
) -> Result<()> {
    let group = |index| groups.get(index).map_or("", |it| it.as_str());
    let mut rest = template;
    while !rest.is_empty() {
        let (piece, length) = match rest.as_bytes() {
            [b'\\', digit @ b'1'..=b'9', ..] => (group(usize::from(digit - b'0')), 2),
            [b'\\', b'&', ..] => (group(0), 2),
            [b'\\', b'\\', ..] => ("\\", 2),
            _ => {
                let plain = rest.find('\\').unwrap_or(rest.len()).max(1);
                (&rest[..plain], plain)
            }
        };
        spend(left_bytes, piece.len())?;
        out.push_str(piece);
        rest = &rest[length..];
    }
    Ok(())
}
