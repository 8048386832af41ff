//! Bit packing, from the low bit up, as both the log's lanes and Parquet's pages have it.
//!
//! Loops that are also compiled for AVX2 are written with `for`. An iterator's `fold` is compiled
//! without it, and then cannot inline the closure.

use bitpacking::{BitPacker, BitPacker1x};
use multiversion::multiversion;

/// Values are packed in groups of this many, so that a group fills whole bytes.
pub const GROUP: usize = BitPacker1x::BLOCK_LEN;
/// Groups are unpacked this many at a time, so that converting them is one long loop.
const BATCH_GROUPS: usize = 8;

pub fn width_of(value: u64) -> u8 {
    (u64::BITS - value.leading_zeros()) as u8
}

pub fn packed_bytes(count: usize, width: u8) -> usize {
    (count * usize::from(width)).div_ceil(8)
}

/// The least and the greatest value.
#[multiversion(targets("x86_64+avx2+bmi2"))]
pub fn bounds<T: Copy + Ord>(values: &[T]) -> Option<(T, T)> {
    let (mut least, mut greatest) = (*values.first()?, *values.first()?);
    for &value in values {
        (least, greatest) = (least.min(value), greatest.max(value));
    }
    Some((least, greatest))
}

/// Appends values, of any number, that all fit in `width` bits once converted. So does `filler`.
#[multiversion(targets("x86_64+avx2+bmi2"))]
pub fn pack_all<T: Copy, F: Fn(T) -> u64>(
    values: &[T],
    filler: T,
    convert: F,
    width: u8,
    out: &mut Vec<u8>,
) {
    let end = out.len() + packed_bytes(values.len(), width);
    let (groups, rest) = values.as_chunks();
    let mut last = [filler; GROUP];
    last[..rest.len()].copy_from_slice(rest);
    for group in groups.iter().chain([&last]) {
        pack(group, &convert, width, out);
    }
    out.truncate(end);
}

/// Appends a group whose converted values all fit in `width` bits.
#[inline(always)]
pub fn pack<T: Copy>(group: &[T; GROUP], convert: impl Fn(T) -> u64, width: u8, out: &mut Vec<u8>) {
    if width > 32 {
        return pack_wide(&group.map(convert), width, out);
    }
    let mut narrow = [0; GROUP];
    narrow.iter_mut().zip(group).for_each(|(narrow, &value)| *narrow = convert(value) as u32);
    let start = out.len();
    out.extend_from_slice(&[0; 4 * GROUP]);
    let bytes = BitPacker1x::new().compress(&narrow, &mut out[start..], width);
    out.truncate(start + bytes);
}

fn pack_wide(group: &[u64; GROUP], width: u8, out: &mut Vec<u8>) {
    let (mut pending, mut filled) = (0u128, 0);
    for &value in group {
        pending |= u128::from(value) << filled;
        filled += width;
        if filled >= 64 {
            out.extend((pending as u64).to_le_bytes());
            (pending, filled) = (pending >> 64, filled - 64);
        }
    }
    out.extend_from_slice(&pending.to_le_bytes()[..usize::from(filled / 8)]);
}

/// Appends `count` converted values of up to 64 bits from `packed`, whose last group may be cut.
#[multiversion(targets("x86_64+avx2+bmi2"))]
pub fn unpack<T, F: Fn(u64) -> T>(
    packed: &[u8],
    count: usize,
    width: u8,
    out: &mut Vec<T>,
    convert: F,
) {
    if width > 32 {
        return out.extend((0..count).map(|index| convert(unpack_wide(packed, index, width))));
    }
    let group_bytes = packed_bytes(GROUP, width);
    let mut groups = [[0; GROUP]; BATCH_GROUPS];
    for first in (0..count).step_by(BATCH_GROUPS * GROUP) {
        let values = (count - first).min(BATCH_GROUPS * GROUP);
        for (index, group) in (first / GROUP..).zip(&mut groups[..values.div_ceil(GROUP)]) {
            unpack_group(&packed[index * group_bytes..], width, group);
        }
        out.extend(groups.as_flattened()[..values].iter().map(|&value| convert(value.into())));
    }
}

#[inline]
pub fn unpack_group(packed: &[u8], width: u8, group: &mut [u32; GROUP]) {
    if packed.len() >= packed_bytes(GROUP, width) {
        BitPacker1x::new().decompress(packed, group, width);
    } else {
        let mut padded = [0; 4 * GROUP];
        padded[..packed.len()].copy_from_slice(packed);
        BitPacker1x::new().decompress(&padded, group, width);
    }
}

#[inline]
pub fn unpack_wide(packed: &[u8], index: usize, width: u8) -> u64 {
    let bit = index * usize::from(width);
    let rest = &packed[bit / 8..];
    let window = match rest.first_chunk() {
        Some(window) => u128::from_le_bytes(*window),
        None => rest.iter().rev().fold(0, |window, &byte| window << 8 | u128::from(byte)),
    };
    (window >> (bit % 8)) as u64 & u64::MAX >> (64 - width)
}
