//! `uuid`: 16 bytes, which are also its binary form and sort as it does.

use std::sync::Arc;

use arrow::array::{ArrayRef, FixedSizeBinaryArray};
use arrow::buffer::NullBuffer;
use bytes::{BufMut, BytesMut};
use tidemark_base::{Code, Result};

use super::invalid_syntax;

pub(super) fn parse(text: &str) -> Result<[u8; 16]> {
    bytes_of(text).ok_or_else(|| invalid_syntax(Code::INVALID_TEXT, "uuid", text))
}

/// 32 digits, perhaps in braces. A hyphen may stand between any two groups of four.
fn bytes_of(text: &str) -> Option<[u8; 16]> {
    let mut rest = text.strip_prefix('{').map_or(Some(text), |it| it.strip_suffix('}'))?.chars();
    let mut number = 0u128;
    for place in 0..32 {
        let mut digit = rest.next()?;
        if digit == '-' && place > 0 && place % 4 == 0 {
            digit = rest.next()?;
        }
        number = number << 4 | u128::from(digit.to_digit(16)?);
    }
    rest.next().is_none().then(|| number.to_be_bytes())
}

pub(super) fn put_text(out: &mut BytesMut, bytes: &[u8]) {
    for (place, byte) in bytes.iter().enumerate() {
        if matches!(place, 4 | 6 | 8 | 10) {
            out.put_u8(b'-');
        }
        out.put_slice(&[byte >> 4, byte & 15].map(|digit| b"0123456789abcdef"[usize::from(digit)]));
    }
}

pub(super) fn column(rows: Vec<[u8; 16]>, nulls: Option<NullBuffer>) -> ArrayRef {
    Arc::new(FixedSizeBinaryArray::new(16, rows.into_flattened().into(), nulls))
}
