//! Parquet's standard encodings of a page's integers, and of which rows are NULL.

use arrow::buffer::BooleanBuffer;
use arrow::datatypes::ArrowNativeTypeOp;
use multiversion::multiversion;

use super::squeeze::Body;
use crate::bits::{self, GROUP};

/// A block shares one least delta, and each of its groups has its own width.
pub const BLOCK_GROUPS: usize = 4;
pub const BLOCK: usize = BLOCK_GROUPS * GROUP;

/// Parquet's `INT32` or `INT64`.
pub trait Integer: ArrowNativeTypeOp + Ord + Into<i64> {
    /// The low bits of a number.
    fn wrapping(value: i64) -> Self;

    /// How far this is above `least`. It wraps at the type's own width, as Parquet's deltas do.
    #[inline(always)]
    fn above(self, least: Self) -> u64 {
        self.sub_wrapping(least).into() as u64 & u64::MAX >> (64 - 8 * size_of::<Self>())
    }
}

impl Integer for i32 {
    #[inline(always)]
    fn wrapping(value: i64) -> Self {
        value as Self
    }
}

impl Integer for i64 {
    #[inline(always)]
    fn wrapping(value: i64) -> Self {
        value
    }
}

/// Definition levels: one run if no row is NULL, and otherwise the validity bits as they are.
pub fn put_levels(validity: Option<&BooleanBuffer>, rows: usize, out: &mut Vec<u8>) {
    let mut levels = Vec::new();
    if let Some(validity) = validity {
        put_unsigned((rows.div_ceil(8) as u64) << 1 | 1, &mut levels);
        levels.extend_from_slice(&validity.sliced()[..rows.div_ceil(8)]);
    } else {
        put_unsigned((rows as u64) << 1, &mut levels);
        levels.push(1);
    }
    out.extend((levels.len() as u32).to_le_bytes());
    out.extend(levels);
}

/// `DELTA_BINARY_PACKED`.
#[multiversion(targets("x86_64+avx2+bmi2"))]
pub fn put_deltas<P: Integer>(values: &[P], out: &mut Vec<u8>) {
    [BLOCK, BLOCK_GROUPS, values.len()].into_iter().for_each(|n| put_unsigned(n as u64, out));
    put_signed(values.first().map_or(0, |&first| first.into()), out);
    let later = values.get(1..).unwrap_or_default();
    for (block, before) in later.chunks(BLOCK).zip(values.chunks(BLOCK)) {
        let mut deltas = [block[0].sub_wrapping(before[0]); BLOCK];
        for ((delta, value), before) in deltas.iter_mut().zip(block).zip(before) {
            *delta = value.sub_wrapping(*before);
        }
        let least = deltas.iter().fold(deltas[0], |least, &delta| least.min(delta));
        put_signed(least.into(), out);
        let widths = out.len();
        out.extend([0; BLOCK_GROUPS]);
        let groups = deltas.as_chunks::<GROUP>().0.iter().take(block.len().div_ceil(GROUP));
        for (index, group) in groups.enumerate() {
            let width = bits::width_of(group.iter().fold(0, |all, delta| all | delta.above(least)));
            out[widths + index] = width;
            bits::pack(group, |delta| delta.above(least), width, out);
        }
    }
}

/// `RLE_DICTIONARY`, for a dictionary that counts up from `least`: all runs, or all packed.
#[multiversion(targets("x86_64+avx2+bmi2"))]
pub fn put_indexes<P: Integer>(values: &[P], least: P, greatest: P, out: &mut Vec<u8>) {
    let width = bits::width_of(greatest.above(least)).max(1);
    let index_bytes = usize::from(width.div_ceil(8));
    out.push(width);
    let later = values.get(1..).unwrap_or_default();
    let changes: u32 = values.iter().zip(later).map(|(a, b)| u32::from(a != b)).sum();
    let packed_bytes = bits::packed_bytes(values.len().next_multiple_of(8), width);
    if changes as usize * (1 + index_bytes) < packed_bytes || values.is_empty() {
        for run in values.chunk_by(|a, b| a == b) {
            put_unsigned((run.len() as u64) << 1, out);
            let end = out.len() + index_bytes;
            out.extend(run[0].above(least).to_le_bytes());
            out.truncate(end);
        }
    } else {
        put_unsigned((values.len().div_ceil(8) as u64) << 1 | 1, out);
        let end = out.len() + packed_bytes;
        bits::pack_all(values, least, |value| value.above(least), width, out);
        out.resize(end, 0);
    }
}

/// `BYTE_STREAM_SPLIT`: the first byte of every value, then the second, and so on.
#[multiversion(targets("x86_64+avx2+bmi2"))]
pub fn put_split<P: Integer>(values: &[P], body: &mut Body) {
    for byte in 0..size_of::<P>() {
        let start = body.bytes.len();
        body.cuts.push(start);
        body.bytes.resize(start + values.len(), 0);
        for (out, &value) in body.bytes[start..].iter_mut().zip(values) {
            *out = (value.into() >> (8 * byte)) as u8;
        }
    }
}

#[inline]
fn put_unsigned(mut value: u64, out: &mut Vec<u8>) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

fn put_signed(value: i64, out: &mut Vec<u8>) {
    put_unsigned((value << 1 ^ value >> 63) as u64, out);
}
