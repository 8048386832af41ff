//! A group's accumulators as bytes, for letters and for state.
//!
//! ```text
//! group = 2 bits for each word | a byte for each sum | words | sums | 0, or 1 and the rare parts
//! ```
//! Each byte is written to three logs, so a few cycles to save one are well spent. The sizes come
//! first, so that reading one number never waits for the one before. They cannot be predicted, so
//! they are looked up in tables and never branched on.

use std::collections::BTreeMap;
use std::hint::select_unpredictable as select;

use tidemark_base::{Result, codec as stored};

use super::layout::{Layout, Slot};
use super::states::{Rare, States};
use crate::codec::malformed;

/// The size of a count and of an extreme, for each code. Zero takes no bytes.
const COUNT_BYTES: [usize; 4] = [0, 1, 3, 8];
const EXTREME_BYTES: [usize; 4] = [0, 2, 3, 8];
const WHOLE: usize = 3;
/// Most measurements are decimals, which fill a double's mantissa. So an extreme is kept as a count
/// of thousandths, where that is small and gives back every bit.
const SCALE: f64 = 1000.0;
/// Adding this rounds a double to a whole number, and leaves that in its low bits.
const ROUNDER: f64 = (3u64 << 51) as f64;
/// A sum's code is `first << 4 | last`, the bytes that are kept. This one keeps none.
const ZERO_SUM: u8 = 0x10;
/// Numbers are read and written in windows of up to this size, whatever part of one they fill.
const WINDOW_BYTES: usize = 16;

/// For each code of a sum: the bits that are kept, and the one that is the sign.
static SUM_BITS: [(u128, u128); 256] = {
    let (mut table, mut code) = ([(0, 0); 256], 0);
    while code < 256 {
        let (first, last) = (code >> 4, code & 15);
        if first <= last {
            table[code] = (!0 << (8 * first) & !0 >> (120 - 8 * last), 1 << (8 * last + 7));
        }
        code += 1;
    }
    table
};

/// The double whose order a word stands for. For an extreme of another type it is just some double.
#[inline(always)]
fn float_of(word: u64) -> f64 {
    f64::from_bits(word ^ (!(word as i64 >> 63) as u64 | 1 << 63))
}

#[inline(always)]
fn word_of_thousandths(thousandths: i64) -> u64 {
    let bits = (thousandths as f64 / SCALE).to_bits();
    bits ^ ((bits as i64 >> 63) as u64 | 1 << 63)
}

#[inline(always)]
fn pack_count(count: u64) -> usize {
    usize::from(count != 0) + usize::from(count >> 8 != 0) + usize::from(count >> 24 != 0)
}

/// An extreme's code, and the word whose low bytes are kept.
#[inline(always)]
fn pack_extreme(word: u64) -> (usize, u64) {
    let small = (float_of(word) * SCALE + ROUNDER).to_bits().wrapping_sub(ROUNDER.to_bits());
    let exceeds = |bits: u32| small.wrapping_add(1 << (bits - 1)) >> bits != 0;
    let is_small = !exceeds(24) & (word_of_thousandths(small as i64) == word);
    let code = select(is_small, 1 + usize::from(exceeds(16)), select(word == 0, 0, WHOLE));
    (code, select(is_small, small, word))
}

#[inline(always)]
fn unpack_extreme(code: usize, raw: u64) -> u64 {
    let unused_bits = 56 - 8 * code;
    let small = word_of_thousandths((raw as i64) << unused_bits >> unused_bits);
    select(code == WHOLE, raw, select(code == 0, 0, small))
}

/// A sum's code, and the number whose low bytes are kept.
#[inline(always)]
fn pack_sum(sum: i128) -> (u8, i128) {
    let first = sum.trailing_zeros() / 8 % 16;
    let last = (128 - (sum ^ (sum >> 127)).leading_zeros()) / 8;
    (select(sum == 0, ZERO_SUM, (first << 4 | last) as u8), sum >> (8 * first))
}

#[inline(always)]
fn sum_bytes(code: u8) -> usize {
    usize::from((code & 15) + 1).saturating_sub(usize::from(code >> 4))
}

/// Where a group's words start, after the codes, and room for all of it and a window more.
#[inline(always)]
fn extent(layout: &Layout) -> (usize, usize) {
    let words = layout.is_count.len();
    let codes_bytes = words.div_ceil(4) + layout.sums;
    (codes_bytes, codes_bytes + 8 * words + WINDOW_BYTES * (layout.sums + 1))
}

#[inline(always)]
fn window<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    *bytes[at..].first_chunk().expect("there is room")
}

impl States {
    /// Appends a group.
    #[inline]
    pub fn encode(&self, group: usize, out: &mut Vec<u8>) {
        self.encode_as(self.layout(), group, out);
    }

    /// Appends a group's first parts, which are those of `layout`.
    pub fn encode_as(&self, layout: &Layout, group: usize, out: &mut Vec<u8>) {
        let ((codes_bytes, room_bytes), start) = (extent(layout), out.len());
        out.resize(start + room_bytes, 0);
        let (codes, numbers) = out[start..].split_at_mut(codes_bytes);
        let (word_codes, sum_codes) = codes.split_at_mut(codes_bytes - layout.sums);
        let mut at = 0;
        let words = self.words_of(group).iter().zip(&layout.is_count);
        for (index, (&word, &is_count)) in words.enumerate() {
            let (code, raw) = if is_count { (pack_count(word), word) } else { pack_extreme(word) };
            word_codes[index / 4] |= (code << (index % 4 * 2)) as u8;
            numbers[at..at + 8].copy_from_slice(&raw.to_le_bytes());
            at += if is_count { COUNT_BYTES[code] } else { EXTREME_BYTES[code] };
        }
        for (&sum, code) in self.sums_of(group).iter().zip(sum_codes) {
            let raw;
            (*code, raw) = pack_sum(sum);
            numbers[at..at + 16].copy_from_slice(&raw.to_le_bytes());
            at += sum_bytes(*code);
        }
        let rare = self.rare_of(group);
        numbers[at] = rare.is_some().into();
        out.truncate(start + codes_bytes + at + 1);
        if let Some(rare) = rare {
            let slots = layout.parts.iter().filter_map(|(_, slot)| rare.get_key_value(slot));
            out.extend(stored::to_vec(&slots.collect::<BTreeMap<_, _>>()));
        }
    }

    /// Adds the group that [`Self::encode`] wrote at the front of `bytes`.
    pub fn add_encoded(&mut self, group: usize, bytes: &mut &[u8]) -> Result<()> {
        // Windows reach past both ends of the numbers, so they are laid over a copy.
        let ((codes_bytes, room_bytes), all) = (extent(self.layout()), *bytes);
        let codes = all.get(..codes_bytes).ok_or_else(malformed)?;
        let (word_codes, sum_codes) = codes.split_at(codes_bytes - self.sums_each);
        let (mut scratch, copied) = (std::mem::take(&mut self.scratch), all.len().min(room_bytes));
        scratch.resize(WINDOW_BYTES + room_bytes, 0);
        scratch[WINDOW_BYTES..][..copied].copy_from_slice(&all[..copied]);
        let (padded, mut at) = (&scratch[..], WINDOW_BYTES + codes_bytes);
        let (words, is_count) = self.words_mut(group);
        for (index, (word, &is_count)) in words.iter_mut().zip(is_count).enumerate() {
            let code = usize::from(word_codes[index / 4] >> (index % 4 * 2) & 3);
            let raw = u64::from_le_bytes(window(padded, at));
            if is_count {
                *word = word.wrapping_add(raw & [0, 0xff, 0xff_ffff, u64::MAX][code]);
                at += COUNT_BYTES[code];
            } else {
                *word = unpack_extreme(code, raw).max(*word);
                at += EXTREME_BYTES[code];
            }
        }
        self.add_sums(
            group,
            sum_codes.iter().map(|&code| {
                let (kept, sign) = SUM_BITS[usize::from(code)];
                let raw = u128::from_le_bytes(window(padded, at - usize::from(code >> 4)));
                at += sum_bytes(code);
                (raw & kept ^ sign).wrapping_sub(sign) as i128
            }),
        );
        self.scratch = scratch;
        let Some([has_rare, rest @ ..]) = all.get(at - WINDOW_BYTES..) else {
            return Err(malformed());
        };
        *bytes = rest;
        if *has_rare != 0 {
            let rare: BTreeMap<Slot, Rare>;
            (rare, *bytes) = stored::split(rest)?;
            rare.iter().for_each(|(&slot, rare)| self.add_rare(group, slot, rare, 1));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use proptest::prelude::*;

    use super::*;
    use crate::codec::float_order;

    fn word() -> impl Strategy<Value = u64> {
        let decimal = (any::<i32>(), 0..32).prop_map(|(n, shift)| f64::from(n >> shift) / SCALE);
        let short = (any::<i64>(), 0..64).prop_map(|(n, shift)| (n >> shift) as u64);
        prop_oneof![Just(0), short, prop_oneof![decimal, any::<f64>()].prop_map(float_order)]
    }

    fn sum() -> impl Strategy<Value = i128> {
        (any::<i128>(), 0..128u32, 0..128u32).prop_map(|(n, down, up)| n >> down << up)
    }

    proptest! {
        #[test]
        fn every_bit_comes_back_and_no_cut_does(
            words in prop::collection::vec((word(), any::<bool>()), 0..12),
            sums in prop::collection::vec(sum(), 0..5),
            noise in prop::collection::vec(any::<u8>(), 0..80),
        ) {
            let (words, is_count): (Vec<u64>, Vec<bool>) = words.into_iter().unzip();
            let layout = Arc::new(Layout { is_count, sums: sums.len(), ..Layout::default() });
            let (mut states, mut bytes) = (States::new(&layout, 3), Vec::new());
            states.words[..words.len()].copy_from_slice(&words);
            states.sums[..sums.len()].copy_from_slice(&sums);
            states.encode(0, &mut bytes);
            for cut in 0..bytes.len() {
                prop_assert!(states.add_encoded(2, &mut &bytes[..cut]).is_err());
            }
            let _ = states.add_encoded(2, &mut &noise[..]);
            bytes.extend(&noise);
            let mut rest = &bytes[..];
            states.add_encoded(1, &mut rest).unwrap();
            prop_assert!(states.are_equal(0, 1) && rest == noise);
        }
    }
}
