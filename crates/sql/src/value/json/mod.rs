//! `json`, which keeps the text that it was given, and `jsonb`, which keeps PostgreSQL's normal text.
//!
//! Arrow holds either as a struct of that one text, by whose name the types are told apart. Each part
//! of a normal text is normal too.

mod members;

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
use super::array::Elements;
use super::{read_numeric, utf8};

/// The functions of a document call themselves for each level.
const MAX_DEPTH: usize = 256;
/// A number with an exponent is far longer once it is normal.
const MAX_BYTES: usize = 64 << 20;
/// The first byte of a binary `jsonb`.
pub(super) const VERSION: u8 = 1;

pub(crate) type Member<'a> = (Cow<'a, str>, &'a str);

/// The outermost level of a document. What is within stays text.
pub(crate) enum Node<'a> {
    Null,
    Boolean(bool),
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
                let mut members = Members::default();
                members.read(text).map_err(invalid)?;
                members.0.iter().try_for_each(|(key, _)| check_no_zero(key))?;
                Self::Object(members.0)
            }
            Some(b'[') => {
                let items: Vec<&RawValue> = serde_json::from_str(text).map_err(invalid)?;
                Self::Array(items.into_iter().map(RawValue::get).collect())
            }
            Some(b'"') => {
                let text = unquote(text).map_err(invalid)?;
                check_no_zero(&text)?;
                Self::String(text)
            }
            Some(b'n') => Self::Null,
            Some(b't' | b'f') => Self::Boolean(text == "true"),
            _ => Self::Number(text),
        })
    }

    pub(crate) fn kind(&self) -> &'static str {
        match self {
            Self::Null => "null",
            Self::Boolean(_) => "boolean",
            Self::Number(_) => "number",
            Self::String(_) => "string",
            Self::Array(_) => "array",
            Self::Object(_) => "object",
        }
    }
}

fn invalid(error: serde_json::Error) -> Error {
    Code::INVALID_TEXT.error(format!("invalid input syntax for type json: {error}"))
}

fn check_no_zero(text: &str) -> Result<()> {
    match text.contains('\0') {
        true => {
            Err(Code(*b"22P05")
                .error(r"unsupported Unicode escape sequence: text cannot hold \u0000"))
        }
        false => Ok(()),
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

fn check_depth(document: &str) -> Result<()> {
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
        Node::Null | Node::Boolean(_) => out.put_slice(document.trim_ascii().as_bytes()),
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
        Node::Object(mut members) => {
            // Shorter keys come first, and the last of equal ones counts.
            members.reverse();
            members.sort_by(|(a, _), (b, _)| (a.len(), a).cmp(&(b.len(), b)));
            members.dedup_by(|(a, _), (b, _)| a == b);
            out.put_u8(b'{');
            for (index, (key, value)) in members.into_iter().enumerate() {
                out.put_slice(if index > 0 { b", " } else { b"" });
                out.put_slice(quoted(&key).as_bytes());
                out.put_slice(b": ");
                put_normal(value, most_bytes, out)?;
            }
            out.put_u8(b'}');
        }
    }
    match out.len() > most_bytes {
        true => {
            Err(Code::LIMIT_EXCEEDED.error(format!("a jsonb can have at most {MAX_BYTES} bytes")))
        }
        false => Ok(()),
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
