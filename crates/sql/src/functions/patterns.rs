//! LIKE, SIMILAR TO and regular expressions, with a pattern for each row.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Error, Result, stop};

use super::Args;
use crate::memory::TextColumn;
use crate::regex::{Options, Regex};

/// The arguments are a text, a pattern and its flags, and then any replacement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Search {
    Match,
    /// What the first group matches, or the whole pattern if it has none.
    Substring,
    Replace,
}

/// The pattern of the last row, which is usually that of the next.
struct Patterns<'a> {
    last: Option<((&'a str, &'a str), Regex, Options)>,
    is_for_view: bool,
}

impl<'a> Patterns<'a> {
    fn get(&mut self, pattern: &'a str, flags: &'a str) -> Result<(&mut Regex, Options)> {
        self.last.take_if(|(known, ..)| {
            !std::ptr::eq(known.0, pattern) && known.0 != pattern || known.1 != flags
        });
        if self.last.is_none() {
            let options = Options::parse(flags)?;
            let regex = Regex::new(pattern, options, self.is_for_view)?;
            self.last = Some(((pattern, flags), regex, options));
        }
        let last = self.last.as_mut().map(|(_, regex, options)| (regex, *options));
        last.ok_or_else(|| Error::internal("no pattern"))
    }
}

pub(super) fn search(args: &Args, search: Search) -> Result<ArrayRef> {
    let mut patterns = Patterns { last: None, is_for_view: args.is_for_view };
    let operands = |row| Some((args.text(0, row)?, args.text(1, row)?, args.text(2, row)?));
    match search {
        Search::Match => truths(args, |row| {
            let Some((text, pattern, flags)) = operands(row) else { return Ok(None) };
            match patterns.get(pattern, flags)? {
                (regex, options) if !options.is_global => regex.is_match(text).map(Some),
                _ => Err(Code::INVALID_PARAMETER.error("regexp_like has no flag g")),
            }
        }),
        Search::Substring => args.build_texts(|row, out| {
            let Some((text, pattern, flags)) = operands(row) else { return Ok(None) };
            let regex = patterns.get(pattern, flags)?.0;
            let Some(start) = regex.starts(text)?.first_from(0) else { return Ok(None) };
            let (found, group) = (regex.match_at(text, start)?, usize::from(regex.has_groups()));
            let part = regex.groups(text, found)?[group].clone();
            part.map(|part| out.push(&text[part])).transpose()
        }),
        Search::Replace => args.build_texts(|row, out| {
            let Some(((text, pattern, flags), template)) = operands(row).zip(args.text(3, row))
            else {
                return Ok(None);
            };
            let (regex, options) = patterns.get(pattern, flags)?;
            replace(regex, text, template, options.is_global, out).map(Some)
        }),
    }
}

fn truths(args: &Args, test: impl FnMut(usize) -> Result<Option<bool>>) -> Result<ArrayRef> {
    Ok(Arc::new((0..args.rows).map(test).collect::<Result<BooleanArray>>()?))
}

fn replace(
    regex: &mut Regex,
    text: &str,
    template: &str,
    all: bool,
    out: &mut TextColumn,
) -> Result<()> {
    let (starts, mut copied, mut from) = (regex.starts(text)?, 0, Some(0));
    while let Some(start) = from.and_then(|from| starts.first_from(from)) {
        let found = regex.match_at(text, start)?;
        out.push(&text[copied..start])?;
        match template.contains('\\') {
            true => expand(template, text, regex.groups(text, found.clone())?, out)?,
            false => out.push(template)?,
        }
        // After an empty match, the next one begins at least a character later.
        (copied, from) = (found.end, all.then_some(found.end + usize::from(found.is_empty())));
    }
    out.push(&text[copied..])
}

/// Appends a template in which `\1` to `\9` are groups and `\&` is the whole match.
pub(super) fn expand(
    template: &str,
    text: &str,
    groups: &[Option<Range<usize>>],
    out: &mut TextColumn,
) -> Result<()> {
    let group = |index: usize| groups.get(index).cloned().flatten().map_or("", |it| &text[it]);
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
        out.push(piece)?;
        rest = &rest[length..];
    }
    Ok(())
}

pub(super) fn like(args: &Args) -> Result<ArrayRef> {
    truths(args, |row| {
        let operands = args.text(0, row).zip(args.text(1, row));
        operands.map(|(text, pattern)| is_like(text, pattern)).transpose()
    })
}

/// After a mismatch only the last `%` needs to take more, since it can take whatever an earlier
/// one could.
fn is_like(text: &str, pattern: &str) -> Result<bool> {
    let (mut text, mut pattern) = (text.chars(), pattern.chars());
    let mut after_percent = None;
    stop::check()?;
    loop {
        let agrees = match (pattern.next(), text.clone().next()) {
            (Some('%'), _) => {
                after_percent = Some((text.clone(), pattern.clone()));
                continue;
            }
            (wanted, None) => return Ok(wanted.is_none()),
            (Some('\\'), found) => {
                let message = "LIKE pattern must not end with escape character";
                found == Some(pattern.next().ok_or_else(|| INVALID_ESCAPE.error(message))?)
            }
            (wanted, found) => wanted == found || wanted == Some('_'),
        };
        match &mut after_percent {
            _ if agrees => drop(text.next()),
            None => return Ok(false),
            Some((later_text, rest)) => {
                stop::check()?;
                later_text.next();
                (text, pattern) = (later_text.clone(), rest.clone());
            }
        }
    }
}

const INVALID_ESCAPE: Code = Code(*b"22025");

/// Rewrites each row's pattern, given its escape character if it has one.
pub(super) fn with_escapes(
    args: &Args,
    rewrite: fn(&str, Option<char>, &mut TextColumn) -> Result<()>,
) -> Result<ArrayRef> {
    args.build_texts(|row, out| match args.text(0, row).zip(args.text(1, row)) {
        None => Ok(None),
        Some((pattern, "")) => rewrite(pattern, None, out).map(Some),
        Some((pattern, escape)) => {
            let escape =
                escape.parse().map_err(|_| INVALID_ESCAPE.error("invalid escape string"))?;
            rewrite(pattern, Some(escape), out).map(Some)
        }
    })
}

/// The same pattern of LIKE, with a backslash as its escape character.
pub(super) fn like_escape(pattern: &str, escape: Option<char>, out: &mut TextColumn) -> Result<()> {
    let mut is_escaped = false;
    for c in pattern.chars() {
        let (is_escape, mut buffer) = (!is_escaped && escape == Some(c), [0; 4]);
        out.push(match c {
            _ if is_escape => "\\",
            '\\' if !is_escaped => "\\\\",
            _ => c.encode_utf8(&mut buffer),
        })?;
        is_escaped = is_escape;
    }
    Ok(())
}

/// A pattern of SIMILAR TO as a regular expression. What lies between two escaped double quotes is
/// its one group, and the part before that is as short as it can be.
pub(super) fn similar_escape(
    pattern: &str,
    escape: Option<char>,
    out: &mut TextColumn,
) -> Result<()> {
    let mut separators = ["){1,1}?(", "){1,1}(?:"].into_iter();
    // How many brackets are open, and how many characters the outermost has so far.
    let (mut chars, mut depth, mut members) = (pattern.chars(), 0, 0);
    out.push("^(?:")?;
    while let Some(c) = chars.next() {
        let mut buffer = [0; 4];
        let itself = c.encode_utf8(&mut buffer);
        match c {
            _ if Some(c) == escape => match chars.next() {
                Some('"') if depth == 0 => out.push(separators.next().ok_or_else(|| {
                    Code(*b"2200C").error("a pattern may have at most two escaped double quotes")
                })?)?,
                Some(next) => out.push(&format!("\\{next}"))?,
                None => {}
            },
            '\\' => out.push("\\\\")?,
            '%' if depth == 0 => out.push(".*")?,
            '_' if depth == 0 => out.push(".")?,
            '(' if depth == 0 => out.push("(?:")?,
            '.' | '^' | '$' if depth == 0 => out.push(&format!("\\{c}"))?,
            _ => out.push(itself)?,
        }
        (depth, members) = match c {
            _ if Some(c) == escape => (depth, 2),
            '[' => (depth + 1, if depth == 0 { 0 } else { 2 }),
            '^' if members == 0 => (depth, 1),
            ']' if depth > 0 && members == 2 => (depth - 1, 2),
            _ => (depth, 2),
        };
    }
    out.push(")$")
}

#[cfg(test)]
mod tests {
    use tidemark_base::stop::Stop;

    use super::*;

    /// Unless it is stopped, each search takes some 10^11 steps for its one row.
    #[test]
    fn a_search_is_stopped_within_one_row() {
        let text = "a".repeat(1 << 20);
        let like = || is_like(&text, &format!("%{}b", "a_".repeat(100_000))).map(drop);
        let regex = || {
            let mut regex = Regex::new("a|a*b", Options::default(), false)?;
            let row = |_, out: &mut _| replace(&mut regex, &text, "x", true, out).map(Some);
            TextColumn::build(1, false, row).map(drop)
        };
        for search in [&like as &dyn Fn() -> Result<()>, &regex] {
            let stop = Stop::new();
            let outcome = std::thread::scope(|scope| {
                scope.spawn(|| stop.raise());
                stop.during(search)
            });
            assert_eq!(outcome.unwrap_err().message, stop.during(stop::check).unwrap_err().message);
        }
    }
}
