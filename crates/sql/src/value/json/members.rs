//! Splitting a JSON object. Its values stay text, so that numbers keep their digits.

use std::borrow::Cow;
use std::fmt;

use serde::Deserialize;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

/// An object's keys and values. A map would keep only one value of a key that is given twice.
#[derive(Default)]
pub struct Members<'a>(pub Vec<(Cow<'a, str>, &'a str)>);

#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'a> Members<'a> {
    /// Replaces them with those of a text that is exactly one object.
    pub fn read(&mut self, object: &'a str) -> serde_json::Result<()> {
        self.read_flat(object).map_or_else(|| self.read_any(object), Ok)
    }

    /// A shortcut for an object on one line without nesting or escapes, as most records are.
    fn read_flat(&mut self, object: &'a str) -> Option<()> {
        self.0.clear();
        let mut rest = object.strip_prefix('{')?;
        loop {
            let (key, after) = rest.split_at(plain_string_length(rest.as_bytes())?);
            let after = behind(':', after)?;
            let (value, after) = after.split_at(scalar_length(after.as_bytes())?);
            self.0.push((key[1..key.len() - 1].into(), value));
            match behind(',', after) {
                Some(next) => rest = next,
                None => return matches!(after, "}" | "}\n").then_some(()),
            }
        }
    }

    fn read_any(&mut self, object: &'a str) -> serde_json::Result<()> {
        self.0.clear();
        let mut input = serde_json::Deserializer::from_str(object);
        input.deserialize_map(self)?;
        input.end()
    }

    pub fn get(&self, key: &str) -> Option<&'a str> {
        self.0.iter().find(|(own, _)| own == key).map(|(_, value)| *value)
    }
}

impl<'a> Visitor<'a> for &mut Members<'a> {
    type Value = ();

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(self, mut object: M) -> Result<(), M::Error> {
        while let Some((Text(key), value)) = object.next_entry::<_, &RawValue>()? {
            self.0.push((key, value.get()));
        }
        Ok(())
    }
}

/// The text of a member's value that is a string.
pub fn unquote(quoted: &str) -> serde_json::Result<Cow<'_, str>> {
    if plain_string_length(quoted.as_bytes()) == Some(quoted.len()) {
        return Ok(quoted[1..quoted.len() - 1].into());
    }
    serde_json::from_str(quoted).map(|Text(text)| text)
}

/// What follows a mark, and the space that some writers put there.
#[inline]
fn behind(mark: char, text: &str) -> Option<&str> {
    text.strip_prefix(mark).map(|rest| rest.strip_prefix(' ').unwrap_or(rest))
}

/// The length with its quotes of the string that begins a text, unless it has an escape.
#[inline]
fn plain_string_length(text: &[u8]) -> Option<usize> {
    let rest = text.strip_prefix(b"\"")?;
    let end = rest.iter().position(|byte| matches!(byte, b'"' | b'\\' | ..b' '))?;
    (rest[end] == b'"').then_some(end + 2)
}

/// The same for such a string, a word, or a number.
#[inline]
fn scalar_length(text: &[u8]) -> Option<usize> {
    let digits_end = |start: usize| {
        let count = text[start..].iter().take_while(|byte| byte.is_ascii_digit()).count();
        (count > 0).then_some(start + count)
    };
    let mut end = match text {
        [b'"', ..] => return plain_string_length(text),
        [b'n', b'u', b'l', b'l', ..] | [b't', b'r', b'u', b'e', ..] => return Some(4),
        [b'f', b'a', b'l', b's', b'e', ..] => return Some(5),
        [b'0', ..] => 1,
        [b'-', b'0', ..] => 2,
        [b'-', ..] => digits_end(1)?,
        _ => digits_end(0)?,
    };
    if text.get(end) == Some(&b'.') {
        end = digits_end(end + 1)?;
    }
    match text[end..] {
        [b'e' | b'E', b'+' | b'-', ..] => digits_end(end + 2),
        [b'e' | b'E', ..] => digits_end(end + 1),
        _ => Some(end),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::value::tests::edits_of;

    #[test]
    fn shortcuts_agree_with_the_parser() {
        let object = r#"{"a":-10.5e+3, "é": "x y","":null,"a":0,"t":true,"f":false,"z":-0.0}"#;
        assert!(Members::default().read_flat(object).is_some());
        for text in edits_of(object, "01-+.eE\"\\{}[]:, \t\nné") {
            let (mut flat, mut any) = <(Members, Members)>::default();
            if flat.read_flat(&text).is_some() {
                any.read_any(&text).expect(&text);
                assert_eq!(flat.0, any.0, "{text}");
            }
        }
        for text in edits_of(r#""né""#, "\"\\\n \u{7f}") {
            let parsed = serde_json::from_str(&text).map(|Text(text)| text);
            assert_eq!(unquote(&text).ok(), parsed.ok(), "{text}");
        }
    }
}
