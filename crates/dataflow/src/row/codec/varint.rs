//! Numbers of varying length, and byte strings that begin with one.

use tidemark_base::Result;

use super::malformed;
use crate::row::byte_rows::append;

/// Appends a signed number, in fewer bytes the nearer it is to zero.
#[inline]
pub fn put_varint(bytes: &mut Vec<u8>, value: i64) {
    let mut rest = ((value << 1) ^ (value >> 63)) as u64;
    while rest >= 0x80 {
        bytes.push(rest as u8 | 0x80);
        rest >>= 7;
    }
    bytes.push(rest as u8);
}

/// Reads what [`put_varint`] wrote from the front of `bytes`.
#[inline]
pub fn take_varint(bytes: &mut &[u8]) -> Result<i64> {
    match **bytes {
        [byte @ ..0x80, ref rest @ ..] => {
            *bytes = rest;
            Ok(i64::from(byte >> 1) ^ -i64::from(byte & 1))
        }
        _ => take_long_varint(bytes),
    }
}

fn take_long_varint(bytes: &mut &[u8]) -> Result<i64> {
    let mut value = 0u64;
    for (index, &byte) in bytes.iter().enumerate().take(10) {
        value |= u64::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            *bytes = &bytes[index + 1..];
            return Ok((value >> 1) as i64 ^ -((value & 1) as i64));
        }
    }
    Err(malformed())
}

/// Appends a byte string with its length.
#[inline]
pub fn put_bytes(bytes: &mut Vec<u8>, string: &[u8]) {
    put_varint(bytes, string.len() as i64);
    append(bytes, string);
}

/// Reads what [`put_bytes`] wrote from the front of `bytes`.
#[inline]
pub fn take_bytes<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8]> {
    let length = take_varint(bytes)? as usize;
    bytes.split_off(..length).ok_or_else(malformed)
}
