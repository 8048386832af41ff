//! A number as its decimal digits, and as the bytes that a column holds.
//!
//! ```text
//! value = sign | place of the point | significant digits | end | count of zeros that pad them
//! 12.50 = ">"    "5002"               "125"                "."   "1"
//! ```
//! The bytes are ASCII, and sort as the numbers do: the place is raised by 5,000, and a negative
//! number has each digit taken from nine and ends with a byte that is above all digits. Equal
//! numbers differ only after the end, so a value [`without_padding`] serves as a key.

use std::borrow::Cow;
use std::str::FromStr;

use bytes::{BufMut, BytesMut};
use num_bigint::BigInt;
use tidemark_base::{Code, Error, Result};

use super::{Number, times_power_of_ten};

/// The most digits that a value has before its point, and after it.
pub(super) const MAX_PLACES: i64 = 4096;
const POINT_BIAS: i64 = 5000;
const NEGATIVE: u8 = b'-';
const ZERO: u8 = b'0';
const POSITIVE: u8 = b'>';
const END: u8 = b'.';
const END_OF_NEGATIVE: u8 = b':';

/// The least value that is equal to a value of `numeric` without a scale: 1.5 for 1.50.
pub fn without_padding(value: &[u8]) -> &[u8] {
    let end = value.iter().position(|byte| matches!(*byte, END | END_OF_NEGATIVE));
    end.map_or(value, |end| &value[..=end])
}

pub(crate) struct Digits<'a> {
    pub is_negative: bool,
    /// In ASCII, with no zero at either end. Zero has none.
    digits: Cow<'a, [u8]>,
    /// How many stand before the point. It may be negative, or exceed their number.
    point: i64,
    /// How many places are shown after the point. All the digits are among them.
    pub scale: i64,
}

impl Digits<'_> {
    /// Takes any ASCII digits, and drops those beyond the scale.
    pub fn new(is_negative: bool, mut digits: Vec<u8>, point: i64, scale: i64) -> Self {
        digits.truncate((point + scale).max(0) as usize);
        digits.truncate(digits.iter().rposition(|&digit| digit != b'0').map_or(0, |last| last + 1));
        let zeros = digits.iter().take_while(|&&digit| digit == b'0').count();
        digits.drain(..zeros);
        let point = if digits.is_empty() { 0 } else { point - zeros as i64 };
        Self { is_negative: is_negative && !digits.is_empty(), digits: digits.into(), point, scale }
    }

    pub fn of_units(units: i128, scale: i64) -> Self {
        let digits = itoa::Buffer::new().format(units.unsigned_abs()).as_bytes().to_vec();
        let point = digits.len() as i64 - scale;
        Self::new(units < 0, digits, point, scale)
    }

    /// The least scale that shows every digit.
    pub fn min_scale(&self) -> i64 {
        (self.digits.len() as i64 - self.point).max(0)
    }

    pub fn check_size(&self) -> Result<()> {
        if self.point > MAX_PLACES || self.scale > MAX_PLACES { Err(overflow()) } else { Ok(()) }
    }

    pub fn encode(&self, out: &mut Vec<u8>) -> Result<()> {
        self.check_size()?;
        self.encode_past_limit(out);
        Ok(())
    }

    /// The bytes have room for 900 more places before the point, which no sum can use up.
    pub(super) fn encode_past_limit(&self, out: &mut Vec<u8>) {
        if self.digits.is_empty() {
            out.extend([ZERO, END]);
        } else {
            out.push(if self.is_negative { NEGATIVE } else { POSITIVE });
            let start = out.len();
            out.extend(four_digits(self.point + POINT_BIAS));
            out.extend_from_slice(&self.digits);
            if self.is_negative {
                complement(&mut out[start..]);
            }
            out.push(if self.is_negative { END_OF_NEGATIVE } else { END });
        }
        if let padding @ 1.. = self.scale - self.min_scale() {
            out.extend(itoa::Buffer::new().format(padding).bytes());
        }
    }

    pub fn to_bytes(&self) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.encode(&mut bytes).map(|()| bytes)
    }

    pub fn decode(value: &[u8]) -> Result<Digits<'_>> {
        let (key, padding) = value.split_at(without_padding(value).len());
        let (is_negative, place, digits) = match key {
            [ZERO, END] => (false, POINT_BIAS, Cow::Borrowed(&[][..])),
            [POSITIVE, a, b, c, d, digits @ .., END] => {
                (false, integer(&[*a, *b, *c, *d]) as i64, digits.into())
            }
            [NEGATIVE, a, b, c, d, digits @ .., END_OF_NEGATIVE] => {
                let mut digits = digits.to_vec();
                complement(&mut digits);
                (true, 9999 - integer(&[*a, *b, *c, *d]) as i64, digits.into())
            }
            _ => return Err(Error::internal("a numeric is malformed")),
        };
        let number = Digits { is_negative, digits, point: place - POINT_BIAS, scale: 0 };
        Ok(Digits { scale: number.min_scale() + integer(padding) as i64, ..number })
    }

    pub fn number(&self) -> Number {
        let magnitude = self.digits.chunks(38).fold(BigInt::ZERO, |high, low| {
            times_power_of_ten(&high, low.len() as i64) + integer(low)
        });
        let zeros = self.point + self.scale - self.digits.len() as i64;
        let magnitude = times_power_of_ten(&magnitude, zeros);
        Number::new(if self.is_negative { -magnitude } else { magnitude }, self.scale)
    }

    /// The nearest float, which is infinite or zero if the number is beyond the type's range.
    pub fn to_float<T: FromStr<Err: std::fmt::Debug>>(&self) -> T {
        let sign = if self.is_negative { "-" } else { "" };
        let digits = String::from_utf8_lossy(&self.digits);
        format!("{sign}0.{digits}e{}", self.point).parse().expect("it is a number")
    }

    pub fn is_zero(&self) -> bool {
        self.digits.is_empty()
    }

    /// The power of ten that the first digit counts.
    pub(super) fn magnitude(&self) -> i64 {
        if self.is_zero() { 0 } else { self.point - 1 }
    }

    /// The digit that counts this power of ten.
    fn digit(&self, power: i64) -> u8 {
        let index = usize::try_from(self.point - 1 - power).ok();
        index.and_then(|index| self.digits.get(index)).copied().unwrap_or(b'0')
    }

    /// The four digits that count this power of 10,000.
    pub(super) fn group(&self, weight: i64) -> u16 {
        integer(&[3, 2, 1, 0].map(|place| self.digit(4 * weight + place))) as u16
    }

    /// The first group's weight and value.
    pub(super) fn leading_group(&self) -> (i64, u16) {
        let weight = self.magnitude().div_euclid(4);
        (weight, self.group(weight))
    }

    pub fn put_text(&self, out: &mut BytesMut) {
        out.extend(self.is_negative.then_some(b'-'));
        out.extend((0..self.point.max(1)).rev().map(|power| self.digit(power)));
        out.extend((self.scale > 0).then_some(b'.'));
        out.extend((1..=self.scale).map(|place| self.digit(-place)));
    }

    /// The binary form of PostgreSQL's protocol.
    pub fn put_binary(&self, out: &mut BytesMut) {
        let first = self.leading_group().0;
        let last = (self.point - self.digits.len() as i64).div_euclid(4);
        let count = if self.is_zero() { 0 } else { first - last + 1 };
        out.put_u16(count as u16);
        out.put_i16(first as i16);
        out.put_u16(if self.is_negative { crate::value::NUMERIC_NEGATIVE } else { 0 });
        out.put_u16(self.scale as u16);
        (0..count).for_each(|index| out.put_u16(self.group(first - index)));
    }
}

pub(super) fn overflow() -> Error {
    Code::OUT_OF_RANGE.error(format!(
        "value overflows numeric format: it holds {MAX_PLACES} digits on either side of the point"
    ))
}

fn four_digits(number: i64) -> [u8; 4] {
    [1000, 100, 10, 1].map(|unit| b'0' + (number / unit % 10) as u8)
}

fn integer(digits: &[u8]) -> u128 {
    digits.iter().fold(0, |high, digit| high * 10 + u128::from(digit & 0xf))
}

fn complement(digits: &mut [u8]) {
    digits.iter_mut().for_each(|digit| *digit = b'9' - (*digit & 0xf));
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn number() -> impl Strategy<Value = Number> {
        (any::<i128>(), 0..128u32, 0..45i64, 0..90i64).prop_map(|(units, bits, zeros, scale)| {
            Number::new(times_power_of_ten(&BigInt::from(units >> bits), zeros), scale)
        })
    }

    proptest! {
        #[test]
        fn bytes_come_back_and_sort_as_numbers(a in number(), b in number(), zeros in 0..12i64) {
            let padded = Number::new(times_power_of_ten(&a.units, zeros), a.scale + zeros);
            let [x, y, z] = [&a, &b, &padded].map(|it| it.digits().to_bytes().unwrap());
            let back = Number::decode(&x).unwrap();
            prop_assert_eq!((&back.units, back.scale), (&a.units, a.scale));
            prop_assert_eq!(Some(without_padding(&x).cmp(without_padding(&y))), a.partial_cmp(&b));
            prop_assert!(a == b || Some(x.cmp(&y)) == a.partial_cmp(&b));
            prop_assert_eq!(without_padding(&x), without_padding(&z));
        }
    }

    /// Stored rows have these bytes.
    #[test]
    fn the_bytes_are_those_of_format_2() {
        for (units, scale, bytes) in [(1250, 2, ">5002125.1"), (-7, 3, "-50012:"), (0, 2, "0.2")] {
            assert_eq!(Digits::of_units(units, scale).to_bytes().unwrap(), bytes.as_bytes());
        }
    }
}
