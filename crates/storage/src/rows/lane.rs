//! A lane: integers stored as their distance from the least, in as few bits as the greatest needs.
//!
//! The layout is `least (varint) | width (1) | values`, with values packed from the low bit up.

use tidemark_base::{Result, codec};

use super::malformed;
use crate::bits;

pub fn encode<T: Copy + Ord + Default + Into<i64>>(values: &[T], out: &mut Vec<u8>) {
    let (filler, greatest) = bits::bounds(values).unwrap_or_default();
    let least: i64 = filler.into();
    let width = bits::width_of(greatest.into().abs_diff(least));
    super::append(&(least, width), out);
    bits::pack_all(values, filler, |value| value.into().wrapping_sub(least) as u64, width, out);
}

/// Appends `count` converted values to `out`, and returns the bytes that follow the lane.
#[inline]
pub fn decode<'a, T>(
    bytes: &'a [u8],
    count: usize,
    out: &mut Vec<T>,
    convert: impl Fn(i64) -> T,
) -> Result<&'a [u8]> {
    let ((least, width), bytes) = codec::split::<(i64, u8)>(bytes)?;
    let (packed, rest) = bytes
        .split_at_checked(bits::packed_bytes(count, width))
        .filter(|_| width <= 64)
        .ok_or_else(|| malformed("a lane does not match its width"))?;
    bits::unpack(packed, count, width, out, |distance| {
        convert(least.wrapping_add(distance as i64))
    });
    Ok(rest)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_width_and_length_round_trips() {
        for width in 0..=64 {
            for count in [0, 1, 2, 7, 31, 32, 33, 65] {
                let mask = u64::MAX.checked_shr(64 - width).unwrap_or(0);
                let spread = |n: u64| n.wrapping_mul(0x9e37_79b9_7f4a_7c15) & mask;
                let values: Vec<_> = (0..count).map(|n| (spread(n) as i64) ^ -1).collect();
                let (mut bytes, mut decoded) = (Vec::new(), Vec::new());
                encode(&values, &mut bytes);
                bytes.push(42);
                let rest = decode(&bytes, values.len(), &mut decoded, |v| v).unwrap();
                assert_eq!((decoded, rest), (values, &[42][..]), "width {width}");
            }
        }
    }
}
