//! The text and binary forms of numerics. A `numeric(p,s)` is held as an integer, to which extra
//! digits round away from zero. Without a scale, every digit is kept.

use bytes::{BufMut, BytesMut};
use tidemark_base::{Code, Error, Result};

use super::{Format, invalid_syntax, utf8};
use crate::number;

pub const MAX_DIGITS: u8 = 38;
/// The binary form has groups of four decimal digits.
const GROUP: u128 = 10_000;
pub const NEGATIVE: u16 = 0x4000;

/// A number as it was sent, in either form.
pub struct Decimal<'a> {
    negative: bool,
    digits: Digits<'a>,
    /// How many of the digits stand before the point. It may be negative, or exceed their number.
    point: i64,
    /// How many digits the client shows after the point.
    pub scale: i64,
}

enum Digits<'a> {
    Ascii { whole: &'a str, fraction: &'a str },
    Groups(&'a [[u8; 2]]),
}

impl<'a> Decimal<'a> {
    pub fn read(bytes: &'a [u8], format: Format) -> Result<Self> {
        match format {
            Format::Text => Self::from_text(utf8(bytes)?.trim_ascii()),
            Format::Binary => Self::from_binary(bytes),
        }
    }

    fn from_text(text: &'a str) -> Result<Self> {
        let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
        let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let all_digits = whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit());
        match exponent.parse::<i32>().map(i64::from) {
            Ok(exponent) if all_digits && whole.len() + fraction.len() > 0 => Ok(Self {
                negative: text.starts_with('-'),
                digits: Digits::Ascii { whole, fraction },
                point: whole.len() as i64 + exponent,
                scale: fraction.len() as i64 - exponent,
            }),
            _ if ["nan", "inf", "infinity"].iter().any(|s| s.eq_ignore_ascii_case(unsigned)) => {
                Err(not_finite())
            }
            _ => Err(invalid_syntax(Code::INVALID_TEXT, "numeric", text)),
        }
    }

    fn from_binary(bytes: &'a [u8]) -> Result<Self> {
        let malformed = || Code::INVALID_BINARY.error("incorrect binary data format for numeric");
        let ([count, weight, sign, scale, groups @ ..], []) = bytes.as_chunks() else {
            return Err(malformed());
        };
        let in_range = groups.iter().all(|&group| u128::from(u16::from_be_bytes(group)) < GROUP);
        if !in_range || usize::from(u16::from_be_bytes(*count)) != groups.len() {
            return Err(malformed());
        }
        match u16::from_be_bytes(*sign) {
            sign @ (0 | NEGATIVE) => Ok(Self {
                negative: sign == NEGATIVE,
                digits: Digits::Groups(groups),
                point: (i64::from(i16::from_be_bytes(*weight)) + 1) * 4,
                scale: u16::from_be_bytes(*scale).into(),
            }),
            0xC000 | 0xD000 | 0xF000 => Err(not_finite()),
            _ => Err(malformed()),
        }
    }

    /// Every digit that the client shows.
    pub fn exact(&self) -> number::Digits<'static> {
        let digits = match self.digits {
            Digits::Ascii { whole, fraction } => [whole, fraction].concat().into_bytes(),
            Digits::Groups(groups) => digits_of(groups).map(|digit| b'0' + digit).collect(),
        };
        number::Digits::new(self.negative, digits, self.point, self.scale.max(0))
    }

    /// The number times ten to the `scale`, or `22003` if that has more than `precision` digits.
    pub fn fit(&self, precision: u8, scale: i8) -> Result<i128> {
        let wanted = self.point + i64::from(scale);
        let magnitude = match self.digits {
            Digits::Ascii { whole, fraction } => {
                round(whole.bytes().chain(fraction.bytes()).map(|digit| digit - b'0'), wanted)
            }
            Digits::Groups(groups) => round(digits_of(groups), wanted),
        };
        match magnitude.filter(|&magnitude| magnitude < 10i128.pow(precision.into())) {
            Some(magnitude) => Ok(if self.negative { -magnitude } else { magnitude }),
            None => Err(Code::OUT_OF_RANGE.error(format!(
                "numeric field overflow: numeric({precision},{scale}) holds values below 10^{}",
                i16::from(precision) - i16::from(scale)
            ))),
        }
    }
}

pub fn read_numeric(text: &str) -> Result<number::Digits<'static>> {
    Decimal::from_text(text).map(|decimal| decimal.exact())
}

fn digits_of(groups: &[[u8; 2]]) -> impl Iterator<Item = u8> {
    let split = |group: u16| [1000, 100, 10, 1].map(|unit| (group / unit % 10) as u8);
    groups.iter().flat_map(move |&group| split(u16::from_be_bytes(group)))
}

/// The integer that the first `wanted` digits make, rounded by the next and padded with zeros.
fn round(digits: impl Iterator<Item = u8>, mut wanted: i64) -> Option<i128> {
    let mut value = 0i128;
    for digit in digits {
        if wanted <= 0 {
            return value.checked_add((wanted == 0 && digit >= 5).into());
        }
        value = value.checked_mul(10)?.checked_add(digit.into())?;
        wanted -= 1;
    }
    if value == 0 {
        return Some(0);
    }
    value.checked_mul(10i128.checked_pow(wanted.try_into().ok()?)?)
}

fn not_finite() -> Error {
    Error::unsupported("a numeric that is NaN or infinite")
}

pub fn put_text(out: &mut BytesMut, value: i128, scale: i8) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(value.unsigned_abs()).as_bytes();
    let places = usize::from(scale.unsigned_abs());
    out.put_slice(if value < 0 { b"-" } else { b"" });
    if scale <= 0 {
        out.put_slice(digits);
        return out.put_bytes(b'0', if value == 0 { 0 } else { places });
    }
    let (whole, fraction) = digits.split_at(digits.len().saturating_sub(places));
    out.put_slice(if whole.is_empty() { b"0" } else { whole });
    out.put_u8(b'.');
    out.put_bytes(b'0', places - fraction.len());
    out.put_slice(fraction);
}

pub fn put_binary(out: &mut BytesMut, value: i128, scale: i8) {
    // Groups are aligned on the point, so the last one is padded with zeros.
    let padding = (-i32::from(scale)).rem_euclid(4);
    let padded_by = 10u128.pow(padding as u32);
    let (mut rest, mut groups, mut count) = (value.unsigned_abs(), [0u16; 11], 0);
    while rest > 0 {
        let factor = if count == 0 { padded_by } else { 1 };
        groups[count] = (rest % (GROUP / factor) * factor) as u16;
        (rest, count) = (rest / (GROUP / factor), count + 1);
    }
    let weight = if count == 0 { 0 } else { count as i32 - 1 - (i32::from(scale) + padding) / 4 };
    let groups = &groups[groups.iter().position(|&group| group != 0).unwrap_or(0)..count];
    out.put_u16(groups.len() as u16);
    out.put_i16(weight as i16);
    out.put_u16(if value < 0 { NEGATIVE } else { 0 });
    out.put_u16(scale.max(0) as u16);
    groups.iter().rev().for_each(|&group| out.put_u16(group));
}
