//! `json`, which keeps the text that it was given, and `jsonb`, which keeps PostgreSQL's normal text.
//!
//! Arrow holds either as a struct of that one text, by whose name the types are told apart. Each part
//! of a normal text is normal too.

mod members;
mod parts;

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringArray, StructArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType;
use bytes::{BufMut, BytesMut};
use serde_json::value::RawValue;
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::{ColumnType, Element};

pub use self::members::{Members, unquote};
pub(crate) use self::parts::{pairs, parts};
use super::array::Elements;
use super::{read_numeric, utf8};

/// The functions of a document call themselves for each level.
const MAX_DEPTH: usize = 256;
/// A number with an exponent is far longer once it is normal.
const MAX_BYTES: usize = 64 << 20;
/// A number of fewer digits is within the limits of `numeric`.
const PLAIN_DIGITS: usize = 100;
/// The first byte of a binary `jsonb`.
pub(super) const VERSION: u8 = 1;

pub(crate) type Member<'a> = (Cow<'a, str>, &'a str);

/// The outermost level of a document. What is within stays text.
pub(crate) enum Node<'a> {
    Null,
    Boolean,
    Number(&'a str),
    String(Cow<'a, str>),
    Array(Vec<&'a str>),
    Object(Vec<Member<'a>>),
}

impl<'a> Node<'a> {
    /// Takes a valid document apart.
    pub(crate) fn of(document: &'a str) -> Result<Self> {
        let text = document.trim_ascii();
        Ok(match text.as_bytes().first() {
            Some(b'{') => {
                let members = pairs(text).map(|(key, value)| Ok((string(key)?, value)));
                Self::Object(members.collect::<Result<_>>()?)
            }
            Some(b'[') => Self::Array(parts(text).collect()),
            Some(b'"') => Self::String(string(text)?),
            Some(b'n') => Self::Null,
            Some(b't' | b'f') => Self::Boolean,
            _ => Self::Number(text),
        })
    }
}

pub(crate) fn kind(document: &str) -> &'static str {
    match document.trim_ascii_start().as_bytes().first() {
        Some(b'{') => "object",
        Some(b'[') => "array",
        Some(b'"') => "string",
        Some(b'n') => "null",
        Some(b't' | b'f') => "boolean",
        _ => "number",
    }
}

fn invalid(error: serde_json::Error) -> Error {
    Code::INVALID_TEXT.error(format!("invalid input syntax for type json: {error}"))
}

/// The text of a valid string.
pub(crate) fn string(quoted: &str) -> Result<Cow<'_, str>> {
    if quoted.bytes().all(|byte| byte != b'\\') {
        return Ok(quoted[1..quoted.len() - 1].into());
    }
    let text = unquote(quoted).map_err(invalid)?;
    match text.contains('\0') {
        true => {
            Err(Code(*b"22P05")
                .error(r"unsupported Unicode escape sequence: text cannot hold \u0000"))
        }
        false => Ok(text),
    }
}

/// A document as `->>` gives it: a string without its quotes, and nothing for `null`.
pub(crate) fn as_text(document: &str) -> Result<Option<Cow<'_, str>>> {
    let text = document.trim_ascii();
    Ok(match text.starts_with(['"', 'n']).then(|| Node::of(text)).transpose()? {
        Some(Node::String(text)) => Some(text),
        Some(_) => None,
        None => Some(text.into()),
    })
}

pub(crate) fn quoted(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

/// A text as it stands between the quotes of a string.
pub(crate) fn escaped(text: &str) -> Cow<'_, str> {
    if !text.bytes().any(|byte| matches!(byte, 0..b' ' | b'"' | b'\\')) {
        return text.into();
    }
    let quoted = quoted(text);
    quoted[1..quoted.len() - 1].to_owned().into()
}

/// Shorter keys come first, and the last of equal ones counts.
pub(crate) fn in_normal_order<T>(mut members: Vec<(Cow<'_, str>, T)>) -> Vec<(Cow<'_, str>, T)> {
    members.reverse();
    members.sort_by(|(a, _), (b, _)| (a.len(), a).cmp(&(b.len(), b)));
    members.dedup_by(|(a, _), (b, _)| a == b);
    members
}

/// Checks a text, and appends it as a value of the type.
pub(crate) fn read(text: &str, of: ColumnType, out: &mut BytesMut) -> Result<()> {
    serde_json::from_str::<&RawValue>(text).map_err(invalid)?;
    check_depth(text)?;
    if of == ColumnType::Json {
        out.put_slice(text.as_bytes());
        return Ok(());
    }
    put_normal(text, out.len() + MAX_BYTES, out)
}

/// For a `jsonb` that is put together from normal parts.
pub(crate) fn check_limits(document: &str) -> Result<()> {
    check_depth(document)?;
    check_length(document.len())
}

pub(super) fn check_length(bytes: usize) -> Result<()> {
    if bytes > MAX_BYTES { Err(too_long()) } else { Ok(()) }
}

fn check_depth(document: &str) -> Result<()> {
    if document.len() <= 2 * MAX_DEPTH {
        return Ok(());
    }
    let (mut bytes, mut depth, mut is_quoted) = (document.bytes(), 0, false);
    while let Some(byte) = bytes.next() {
        match byte {
            b'\\' => _ = bytes.next(),
            b'"' => is_quoted = !is_quoted,
            b'[' | b'{' if !is_quoted => depth += 1,
            b']' | b'}' if !is_quoted => depth -= 1,
            _ => {}
        }
        if depth > MAX_DEPTH {
            return Err(
                Code::TOO_COMPLEX.error(format!("JSON can have at most {MAX_DEPTH} levels"))
            );
        }
    }
    Ok(())
}

#[recursive::recursive]
fn put_normal(document: &str, most_bytes: usize, out: &mut BytesMut) -> Result<()> {
    match Node::of(document)? {
        _ if is_normal_scalar(document) => out.put_slice(document.as_bytes()),
        Node::Null | Node::Boolean => out.put_slice(document.trim_ascii().as_bytes()),
        Node::Number(text) => {
            let number = read_numeric(text)?;
            number.check_size()?;
            number.put_text(out);
        }
        Node::String(text) => out.put_slice(quoted(&text).as_bytes()),
        Node::Array(items) => {
            out.put_u8(b'[');
            for (index, item) in items.into_iter().enumerate() {
                out.put_slice(if index > 0 { b", " } else { b"" });
                put_normal(item, most_bytes, out)?;
            }
            out.put_u8(b']');
        }
        Node::Object(members) => {
            out.put_u8(b'{');
            for (index, (key, value)) in in_normal_order(members).into_iter().enumerate() {
                out.put_slice(if index > 0 { b", \"" } else { b"\"" });
                out.put_slice(escaped(&key).as_bytes());
                out.put_slice(b"\": ");
                put_normal(value, most_bytes, out)?;
            }
            out.put_u8(b'}');
        }
    }
    if out.len() > most_bytes { Err(too_long()) } else { Ok(()) }
}

fn too_long() -> Error {
    Code::LIMIT_EXCEEDED.error(format!("a jsonb can have at most {MAX_BYTES} bytes"))
}

/// Whether a valid scalar is plainly written as `jsonb` would write it.
fn is_normal_scalar(text: &str) -> bool {
    match text.as_bytes() {
        [b'"', within @ .., b'"'] => !within.contains(&b'\\'),
        [b'0'..=b'9', rest @ ..] | [b'-', b'1'..=b'9', rest @ ..] => {
            rest.len() < PLAIN_DIGITS && rest.iter().all(|it| matches!(it, b'0'..=b'9' | b'.'))
        }
        _ => false,
    }
}

/// The text within the binary form.
pub(super) fn of_binary(bytes: &[u8], of: ColumnType) -> Result<&[u8]> {
    match bytes {
        _ if of == ColumnType::Json => Ok(bytes),
        [VERSION, text @ ..] => Ok(text),
        _ => Err(Code::INVALID_BINARY.error("unsupported jsonb version number")),
    }
}

/// The texts of a JSON array's items, as the elements of an SQL array.
pub(super) fn elements(array: &[u8], of: Element) -> Result<Elements> {
    let items: Vec<&RawValue> = serde_json::from_str(utf8(array)?).map_err(invalid)?;
    let element = |item: &RawValue| {
        Ok(match item.get() {
            text if of.column_type().is_json() && text != "null" => Some(text.into()),
            text => as_text(text)?.map(|text| text.as_bytes().to_vec()),
        })
    };
    items.into_iter().map(element).collect()
}

/// A timestamp's text in the form of ISO 8601.
pub(super) fn iso_time(text: &str, has_zone: bool) -> String {
    let (time, era) = text.strip_suffix(" BC").map_or((text, ""), |time| (time, " BC"));
    let lacks_minutes = has_zone && time.rfind(['+', '-']).is_some_and(|at| at + 3 == time.len());
    format!("{}{}{era}", time.replacen(' ', "T", 1), if lacks_minutes { ":00" } else { "" })
}

/// The texts of a column.
pub fn texts(documents: &dyn Array) -> StringArray {
    let (offsets, bytes, own) =
        documents.as_struct().column(0).as_string::<i32>().clone().into_parts();
    StringArray::new(offsets, bytes, NullBuffer::union(own.as_ref(), documents.nulls()))
}

/// A column of texts that are values of the type already.
pub fn column(texts: ArrayRef, of: &DataType) -> ArrayRef {
    let DataType::Struct(fields) = of else { return texts };
    let nulls = texts.nulls().cloned();
    Arc::new(StructArray::new(fields.clone(), vec![texts], nulls))
}
