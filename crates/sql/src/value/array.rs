//! Arrays, of one dimension that counts from 1. An Arrow list holds them.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::Field;
use bytes::{Buf, BufMut, BytesMut};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::Element;

use super::{ColumnWriter, excerpt};

pub type Elements = Vec<Option<Vec<u8>>>;

const VARCHAR_OID: u32 = 1043;

/// The OID of an element's type, and that of its arrays.
pub fn oids(element: Element) -> (u32, u32) {
    match element {
        Element::Boolean => (16, 1000),
        Element::SmallInt => (21, 1005),
        Element::Int => (23, 1007),
        Element::BigInt => (20, 1016),
        Element::Real => (700, 1021),
        Element::Double => (701, 1022),
        Element::Numeric => (1700, 1231),
        Element::Text => (25, 1009),
        Element::Date => (1082, 1182),
        Element::Timestamp => (1114, 1115),
        Element::TimestampTz => (1184, 1185),
        Element::Interval => (1186, 1187),
        Element::Uuid => (2950, 2951),
        Element::Time => (1083, 1183),
        Element::Json => (114, 199),
        Element::Jsonb => (3802, 3807),
    }
}

/// A column of arrays, from where each begins among the elements, and where the last ends.
pub fn column(
    offsets: OffsetBuffer<i32>,
    elements: ArrayRef,
    nulls: Option<NullBuffer>,
) -> ArrayRef {
    let item = Field::new_list_field(elements.data_type().clone(), true);
    Arc::new(ListArray::new(item.into(), offsets, elements, nulls))
}

/// The same arrays without the elements of other rows, which a slice keeps.
pub fn trimmed(arrays: &dyn Array) -> ListArray {
    let (item, offsets, elements, nulls) = arrays.as_list::<i32>().clone().into_parts();
    let (first, last) = (offsets[0] as usize, offsets[offsets.len() - 1] as usize);
    let offsets = OffsetBuffer::from_lengths(offsets.lengths());
    ListArray::new(item, offsets, elements.slice(first, last - first), nulls)
}

/// The same arrays with each element changed.
pub fn map_elements(
    arrays: &dyn Array,
    change: impl FnOnce(&ArrayRef) -> Result<ArrayRef>,
) -> Result<ArrayRef> {
    let (_, offsets, elements, nulls) = trimmed(arrays).into_parts();
    Ok(column(offsets, change(&elements)?, nulls))
}

/// Where a row's elements are.
pub(crate) fn places(arrays: &ListArray, row: usize) -> Range<usize> {
    arrays.offsets()[row] as usize..arrays.offsets()[row + 1] as usize
}

/// The limit of a list that is written out in a plan.
pub fn check_length(length: usize) -> Result<()> {
    match length > usize::from(u16::MAX) {
        true => Err(Error::unsupported(format!("an array of over {} values", u16::MAX))),
        false => Ok(()),
    }
}

pub(crate) fn several_dimensions() -> Error {
    Error::unsupported("an array with several dimensions or its own bounds")
}

fn is_space(letter: char) -> bool {
    letter.is_ascii_whitespace() || letter == '\x0b'
}

/// Is given each element of an array in turn. Some may come before the array proves malformed.
pub(super) type Visit<'a> = &'a mut dyn FnMut(Option<&[u8]>);

fn collected(each: impl FnOnce(Visit) -> Result<()>) -> Result<Elements> {
    let mut elements = Vec::new();
    each(&mut |element| elements.push(element.map(Vec::from)))?;
    Ok(elements)
}

pub fn split_text(text: &str) -> Result<Elements> {
    collected(|visit| each_of_text(text, visit))
}

pub(super) fn each_of_text(text: &str, visit: Visit) -> Result<()> {
    let start = text.trim_start_matches(is_space);
    let inner = start.strip_prefix('{').map(|it| it.trim_start_matches(is_space));
    if inner.map_or(start.starts_with('[') && start.contains("]="), |it| it.starts_with('{')) {
        return Err(several_dimensions());
    }
    let malformed =
        || Code::INVALID_TEXT.error(format!("malformed array literal: {}", excerpt(text)));
    split_braces(text, visit).ok_or_else(malformed)
}

/// Splits `{1,"a \"b\"",NULL}`.
fn split_braces(text: &str, visit: Visit) -> Option<()> {
    let inner = text.trim_matches(is_space).strip_prefix('{')?.strip_suffix('}')?;
    let mut rest = inner.trim_start_matches(is_space);
    while !rest.is_empty() {
        let (element, after) = match rest.strip_prefix('"') {
            Some(quoted) => unquote(quoted).map(|(element, after)| (Some(element), after))?,
            None => unquoted(rest)?,
        };
        visit(element.as_deref());
        rest = match after.trim_start_matches(is_space) {
            "" => "",
            more => Some(more.strip_prefix(',')?.trim_start_matches(is_space))
                .filter(|it| !it.is_empty())?,
        };
    }
    Some(())
}

/// An element without quotes, and what follows it. Spaces at its end count only after a backslash.
fn unquoted(text: &str) -> Option<(Option<Vec<u8>>, &str)> {
    let (mut element, mut length, mut bytes) = (Vec::new(), 0, text.bytes().enumerate());
    let (word, after) = loop {
        match bytes.next() {
            None => break (text, ""),
            Some((at, b',')) => break text.split_at(at),
            Some((_, b'{' | b'}' | b'"')) => return None,
            Some((_, byte)) if is_space(byte.into()) => element.push(byte),
            Some((_, byte)) => {
                element.push(if byte == b'\\' { bytes.next()?.1 } else { byte });
                length = element.len();
            }
        }
    };
    element.truncate(length);
    let is_null = word.trim_end_matches(is_space).eq_ignore_ascii_case("null");
    (length > 0).then(|| ((!is_null).then_some(element), after))
}

/// The text up to the closing quote, and what follows that.
fn unquote(text: &str) -> Option<(Vec<u8>, &str)> {
    let (mut element, mut bytes) = (Vec::new(), text.bytes().enumerate());
    loop {
        match bytes.next()? {
            (at, b'"') => return Some((element, &text[at + 1..])),
            (_, b'\\') => element.push(bytes.next()?.1),
            (_, byte) => element.push(byte),
        }
    }
}

/// The elements of the binary form, which must name their type if that is given.
pub fn split_binary(bytes: &[u8], of: Option<Element>) -> Result<Elements> {
    collected(|visit| each_of_binary(bytes, of, visit))
}

pub(super) fn each_of_binary(mut bytes: &[u8], of: Option<Element>, visit: Visit) -> Result<()> {
    let malformed =
        || Code::INVALID_BINARY.error("a binary array is malformed, or has several dimensions");
    let mut int = || bytes.try_get_i32().map_err(|_| malformed());
    let (dimensions, _has_nulls, oid) = (int()?, int()?, int()?.cast_unsigned());
    let (count, first) = match dimensions {
        0 => (0, 1),
        1 => (int()?, int()?),
        _ => return Err(malformed()),
    };
    match of {
        Some(of) if oid != oids(of).0 && (of, oid) != (Element::Text, VARCHAR_OID) => {
            let message = format!(
                "binary data has array element type {oid} instead of expected {}",
                oids(of).0
            );
            return Err(Code::DATATYPE_MISMATCH.error(message));
        }
        Some(_) if first != 1 && count != 0 => return Err(several_dimensions()),
        _ => {}
    }
    let mut element = || match bytes.try_get_i32().ok()? {
        -1 => Some(None),
        length => bytes.split_off(..usize::try_from(length).ok()?).map(Some),
    };
    let visited = (0..count).try_for_each(|_| element().map(&mut *visit));
    visited.filter(|()| bytes.is_empty() && count >= 0).ok_or_else(malformed)
}

/// Writes one element as the text of an array has it.
pub(crate) fn put_element(elements: &ColumnWriter, at: usize, out: &mut BytesMut) -> Result<()> {
    if elements.is_null(at) {
        out.put_slice(b"NULL");
        return Ok(());
    }
    let start = out.len();
    elements.put(at, out)?;
    let is_special = |byte: &u8| b"{},\"\\".contains(byte) || is_space(char::from(*byte));
    let text = &out[start..];
    if text.is_empty() || text.eq_ignore_ascii_case(b"null") || text.iter().any(is_special) {
        let text = text.to_vec();
        out.truncate(start);
        out.put_u8(b'"');
        for byte in text {
            out.extend(matches!(byte, b'"' | b'\\').then_some(b'\\').into_iter().chain([byte]));
        }
        out.put_u8(b'"');
    }
    Ok(())
}

/// Writes items between brackets, with commas.
pub(super) fn put_listed(
    [open, close]: &[u8; 2],
    places: Range<usize>,
    out: &mut BytesMut,
    put: impl Fn(usize, &mut BytesMut) -> Result<()>,
) -> Result<()> {
    out.put_u8(*open);
    for at in places.clone() {
        out.extend((at > places.start).then_some(b','));
        put(at, out)?;
    }
    out.put_u8(*close);
    Ok(())
}

pub(super) fn put_binary(
    (elements, of): (&ColumnWriter, Element),
    places: Range<usize>,
    out: &mut BytesMut,
) -> Result<()> {
    out.put_i32((!places.is_empty()).into());
    out.put_i32(places.clone().any(|at| elements.is_null(at)).into());
    out.put_u32(oids(of).0);
    if !places.is_empty() {
        out.put_i32(places.len() as i32);
        out.put_i32(1);
    }
    places.into_iter().try_for_each(|at| elements.put_with_length(at, out))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn texts_are_split_as_postgres_splits_them() {
        let some = |text: &str| Some(text.as_bytes().to_vec());
        let split = split_text(r#" { a b ,"c,\"\\}", NULL,"null","" } "#).ok();
        assert_eq!(split, Some(vec![some("a b"), some("c,\"\\}"), None, some("null"), some("")]));
        assert_eq!(split_text("{}").ok(), Some(Vec::new()));
        for wrong in ["", "1", "{1,}", "{,1}", "{{1}}", "{\"a}", "{\"a\"b}"] {
            assert_eq!(split_text(wrong).ok(), None, "{wrong}");
        }
    }
}
