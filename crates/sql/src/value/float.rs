//! Floats as text: the shortest digits that read back exactly, however a reader rounds a tie.

use std::fmt::{LowerExp, Write};
use std::str::FromStr;

use bytes::{BufMut, BytesMut};

use super::put_padded;

pub(super) trait Float: ryu::Float + Into<f64> + LowerExp + FromStr + PartialEq {
    const BITS: u32;
    /// From here on PostgreSQL writes an exponent.
    const PLAIN_BELOW: f64;
}

impl Float for f32 {
    const BITS: u32 = f32::MANTISSA_DIGITS;
    const PLAIN_BELOW: f64 = 1e6;
}

impl Float for f64 {
    const BITS: u32 = f64::MANTISSA_DIGITS;
    const PLAIN_BELOW: f64 = 1e15;
}

/// The shortest digits of a double like a measurement, with at most four places and no needless point.
/// No two numbers of fifteen digits are the same double, so nothing shorter needs to be sought.
pub fn short_decimal(value: f64, buffer: &mut [u8; 20]) -> Option<&[u8]> {
    let magnitude = value.abs();
    let (mut rest, mut places, mut start) = ((magnitude * 1e4 + 0.5) as i64, 4, buffer.len());
    if !(1..10i64.pow(15)).contains(&rest) || rest as f64 / 1e4 != magnitude {
        return None;
    }
    while places > 0 && rest % 10 == 0 {
        (rest, places) = (rest / 10, places - 1);
    }
    let mut put = |byte| {
        start -= 1;
        buffer[start] = byte;
    };
    while rest > 0 || places >= 0 {
        put(b'0' + (rest % 10) as u8);
        (rest, places) = (rest / 10, places - 1);
        if places == 0 {
            put(b'.');
        }
    }
    if value < 0.0 {
        put(b'-');
    }
    Some(&buffer[start..])
}

pub fn put_real(out: &mut BytesMut, value: f32) {
    put_text(out, value, false)
}

pub fn put_double(out: &mut BytesMut, value: f64) {
    put_text(out, value, false)
}

pub(super) fn put_text<T: Float>(out: &mut BytesMut, value: T, format_1: bool) {
    if T::BITS == f64::MANTISSA_DIGITS
        && let Some(digits) = short_decimal(value.into(), &mut [0; _])
    {
        return out.put_slice(digits);
    }
    let magnitude = value.into().abs();
    if magnitude == 0.0 || (1e-4..T::PLAIN_BELOW).contains(&magnitude) {
        let mut buffer = ryu::Buffer::new();
        let digits = buffer.format_finite(value);
        return out.put_slice(digits.strip_suffix(".0").unwrap_or(digits).as_bytes());
    }
    if magnitude.is_nan() {
        return out.put_slice(b"NaN");
    }
    if magnitude.is_infinite() {
        return out.put_slice(if value.into() < 0.0 { b"-Infinity" } else { b"Infinity" });
    }
    let text = if format_1 { format!("{value:e}") } else { with_exponent(value) };
    let (digits, exponent) = parts(&text);
    if exponent == -4 {
        // The nearest `real` to 0.0001 is just below it.
        return out.put_slice(ryu::Buffer::new().format_finite(value).as_bytes());
    }
    write!(out, "{digits}e{}", if exponent < 0 { '-' } else { '+' }).expect("a buffer grows");
    put_padded(out, exponent.unsigned_abs().into(), 2);
}

/// Rust's shortest digits round a tie up, where PostgreSQL's round it to even, and may lie midway
/// between two floats, as `1e23` does.
fn with_exponent<T: Float>(value: T) -> String {
    let shortest = format!("{value:e}");
    let places = decimal(&shortest).0.ilog10() as usize;
    let is_kept = !is_midway::<T>(&shortest);
    let fits = |text: &String| !is_midway::<T>(text) && text.parse().ok() == Some(value);
    let most = if is_kept { places } else { f64::DIGITS as usize + 1 };
    (places..=most).map(|places| format!("{value:.places$e}")).find(fits).unwrap_or(shortest)
}

fn parts(text: &str) -> (&str, i32) {
    let (digits, exponent) = text.split_once('e').expect("the format has an exponent");
    (digits, exponent.parse().unwrap_or(0))
}

/// The magnitude, as a whole number and a power of ten.
fn decimal(text: &str) -> (u64, i32) {
    let (digits, exponent) = parts(text);
    let digits = digits.bytes().filter(u8::is_ascii_digit);
    digits.fold((0, exponent + 1), |(whole, power), it| {
        (whole * 10 + u64::from(it - b'0'), power - 1)
    })
}

/// Such a number has one bit more than a float. With a fraction it has more digits than its neighbours.
fn is_midway<T: Float>(text: &str) -> bool {
    let (whole, power) = decimal(text);
    let fives = u32::try_from(power).ok().and_then(|power| 5u128.checked_pow(power));
    let product = fives.and_then(|fives| fives.checked_mul(whole.into()));
    product.is_some_and(|it| it.ilog2() - it.trailing_zeros() == T::BITS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_decimals_have_the_shortest_digits() {
        let mut found = 0;
        for seed in 0..100_000u64 {
            let hash = tidemark_base::stable_hash(&seed.to_le_bytes()) as i64;
            let value = (hash >> (seed % 64)) as f64 / 10f64.powi((seed % 7) as i32);
            if let Some(digits) = short_decimal(value, &mut [0; _]) {
                let text = ryu::Buffer::new().format(value).to_owned();
                assert_eq!(digits, text.strip_suffix(".0").unwrap_or(&text).as_bytes());
                found += 1;
            }
        }
        assert!(found > 50_000);
        for value in [-0.0, f64::NAN, f64::INFINITY, 0.1 + 0.2] {
            assert_eq!(short_decimal(value, &mut [0; _]), None);
        }
    }
}
