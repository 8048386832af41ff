//! A group's accumulators as bytes, for letters and for state.
//!
//! ```text
//! group = 2 bits for each word, and a flag | a byte for each sum | words | sums | rare parts, if flagged
//! ```
//! Each byte is written to three logs, so a few cycles to save one are well spent. The sizes come
//! first, so that reading one number never waits for the one before. They cannot be predicted, so
//! they are looked up in tables and never branched on.

use std::collections::BTreeMap;
use std::hint::select_unpredictable as select;

use multiversion::multiversion;
use tidemark_base::{Result, codec as stored};

use super::exact::FRACTION_BITS;
use super::layout::{Layout, Slot};
use super::states::{Rare, States};
use crate::row::codec::malformed;

/// The size of a count and of an extreme, for each code. Zero takes no bytes.
const COUNT_BYTES: [usize; 4] = [0, 1, 3, 8];
const EXTREME_BYTES: [usize; 4] = [0, 2, 3, 8];
const WHOLE: usize = 3;
/// In the last byte of the words' codes.
const HAS_RARE: u8 = 0x80;
/// Most measurements are decimals, which fill a double's mantissa. So an extreme is kept as a count
/// of thousandths, where that is small and gives back every bit.
const SCALE: f64 = 1000.0;
/// Adding this rounds a double to a whole number, and leaves that in its low bits.
const ROUNDER: f64 = (3u64 << 51) as f64;
/// A plain sum's code is `first << 4 | last`, the bytes that are kept. This one keeps none.
const ZERO_SUM: u8 = 0x10;
/// The exact sum of such doubles misses a count of thousandths by a few of their last places. Its
/// code is this, `form << 5` and that place, and it is kept as `thousandths << bits | miss`.
const DECIMAL_SUM: u8 = 0x80;
/// For each form, its bytes and the bits of its miss.
const DECIMAL_FORMS: [(usize, u32); 4] = [(3, 4), (5, 12), (6, 14), (7, 16)];
const LEAST_PLACE: u32 = 16;
/// A sum with this many low zeros is zero or nearly whole, and is short as it is.
const ROUND_PLACE: u32 = 56;
/// By a number's bits: the first form that holds it as the miss, and as the thousandths.
static LEAST_FORMS: [[u8; 2]; 65] = {
    let (mut table, mut bits) = ([[0; 2]; 65], 0);
    while bits < table.len() {
        let mut form = 0;
        while form < DECIMAL_FORMS.len() {
            let (bytes, miss_bits) = DECIMAL_FORMS[form];
            table[bits][0] += (bits > miss_bits as usize) as u8;
            table[bits][1] += (bits > 8 * bytes - miss_bits as usize) as u8;
            form += 1;
        }
        bits += 1;
    }
    table
};
/// Numbers are read and written in windows of up to this size, whatever part of one they fill.
const WINDOW_BYTES: usize = 16;

/// For each code of a plain sum: the bits that are kept, and the one that is the sign.
static SUM_BITS: [(u128, u128); 128] = {
    let (mut table, mut code) = ([(0, 0); 128], 0);
    while code < 128 {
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

/// Writes a sum at the front of `out`. Returns its code and size.
#[inline(always)]
fn put_sum(sum: i128, out: &mut [u8]) -> (u8, usize) {
    let zeros = sum.trailing_zeros();
    if (LEAST_PLACE..ROUND_PLACE).contains(&zeros)
        && let Some((code, bytes, number)) = decimal(sum, zeros)
    {
        out[..8].copy_from_slice(&number.to_le_bytes());
        return (code, bytes);
    }
    let (first, last) = ((zeros / 8).min(7), (128 - (sum ^ (sum >> 127)).leading_zeros()) / 8);
    let code = select(sum == 0, ZERO_SUM, (first << 4 | last) as u8);
    out[..16].copy_from_slice(&(sum >> (8 * first)).to_le_bytes());
    (code, plain_bytes(code))
}

/// Reads the sum at `*at`, and moves past it.
#[inline(always)]
fn take_sum(code: u8, bytes: &[u8], at: &mut usize) -> i128 {
    if code < DECIMAL_SUM {
        let (kept, sign) = SUM_BITS[usize::from(code)];
        let raw = u128::from_le_bytes(window(bytes, *at - usize::from(code >> 4)));
        *at += plain_bytes(code);
        return (raw & kept ^ sign).wrapping_sub(sign) as i128;
    }
    let ((size, miss_bits), raw) =
        (DECIMAL_FORMS[usize::from(code >> 5 & 3)], i64::from_le_bytes(window(bytes, *at)));
    *at += size;
    let (place, unused_bits) = (LEAST_PLACE + u32::from(code & 31), 64 - 8 * size as u32);
    let miss = raw << (64 - miss_bits) >> (64 - miss_bits);
    let near = units_of(raw << unused_bits >> (unused_bits + miss_bits));
    (near + i128::from((miss << place) + (1 << (place - 1)) - 1)) & i128::from(-1i64 << place)
}

#[inline(always)]
fn plain_bytes(code: u8) -> usize {
    usize::from((code & 15) + 1).saturating_sub(usize::from(code >> 4))
}

/// About this many thousandths, in a sum's units.
#[inline(always)]
fn units_of(thousandths: i64) -> i128 {
    i128::from(thousandths).wrapping_mul((1 << (FRACTION_BITS + 20)) / 1000) >> 20
}

/// The code, size and number of a sum that is near enough to a count of thousandths.
#[inline(always)]
fn decimal(sum: i128, zeros: u32) -> Option<(u8, usize, i64)> {
    let place = zeros.min(LEAST_PLACE + 31);
    let coarse = i64::try_from(sum >> (FRACTION_BITS - 20)).ok()?.checked_mul(1000)?;
    let thousandths = ((coarse >> 19) + 1) >> 1;
    let distance = i64::try_from(sum - units_of(thousandths)).ok()?;
    let miss = ((distance >> (place - 1)) + 1) >> 1;
    let forms = |number: i64| LEAST_FORMS[65 - (number ^ (number >> 63)).leading_zeros() as usize];
    let form = usize::from(forms(miss)[0].max(forms(thousandths)[1]));
    let &(bytes, miss_bits) = DECIMAL_FORMS.get(form)?;
    let code = DECIMAL_SUM | (form << 5) as u8 | (place - LEAST_PLACE) as u8;
    Some((code, bytes, thousandths << miss_bits | miss & ((1 << miss_bits) - 1)))
}

/// Where a group's words start, after the codes, and room for all of it and a window more.
#[inline(always)]
fn extent(layout: &Layout) -> (usize, usize) {
    let words = layout.is_count.len();
    let codes_bytes = words / 4 + 1 + layout.sums;
    (codes_bytes, codes_bytes + 8 * words + WINDOW_BYTES * (layout.sums + 1))
}

#[inline(always)]
fn window<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    *bytes[at..].first_chunk().expect("there is room")
}

impl Layout {
    /// Whether an encoded group has no rare parts.
    #[inline]
    pub fn has_only_numbers(&self, group: &[u8]) -> bool {
        group.get(self.is_count.len() / 4).is_some_and(|it| it & HAS_RARE == 0)
    }

    /// Whether an encoded group has no errors, and zero in the count that is this one of its words.
    #[inline]
    pub fn counts_nothing(&self, group: &[u8], word: usize) -> bool {
        self.has_only_numbers(group) && group[word / 4] >> (word % 4 * 2) & 3 == 0
    }
}

impl States {
    /// Appends a group.
    #[inline]
    pub fn encode(&self, group: usize, out: &mut Vec<u8>) {
        self.encode_as(self.layout(), group, out);
    }

    /// Appends a group's first parts, which are those of `layout`.
    #[inline]
    pub fn encode_as(&self, layout: &Layout, group: usize, out: &mut Vec<u8>) {
        encode(self, layout, group, out);
    }

    /// Adds the group that [`Self::encode`] wrote at the front of `bytes`.
    #[inline]
    pub fn add_encoded(&mut self, group: usize, bytes: &mut &[u8]) -> Result<()> {
        add_encoded(self, group, bytes)
    }
}

// Counting a number's zeros and shifting by a variable are slow without these instructions.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt"))]
fn encode(states: &States, layout: &Layout, group: usize, out: &mut Vec<u8>) {
    let ((codes_bytes, room_bytes), start) = (extent(layout), out.len());
    out.resize(start + room_bytes, 0);
    let (codes, numbers) = out[start..].split_at_mut(codes_bytes);
    let (word_codes, sum_codes) = codes.split_at_mut(codes_bytes - layout.sums);
    let mut at = 0;
    let words = states.words_of(group).iter().zip(&layout.is_count);
    for (index, (&word, &is_count)) in words.enumerate() {
        let (code, raw) = if is_count { (pack_count(word), word) } else { pack_extreme(word) };
        word_codes[index / 4] |= (code << (index % 4 * 2)) as u8;
        numbers[at..at + 8].copy_from_slice(&raw.to_le_bytes());
        at += if is_count { COUNT_BYTES[code] } else { EXTREME_BYTES[code] };
    }
    for (&sum, code) in states.sums_of(group).iter().zip(sum_codes) {
        let bytes;
        (*code, bytes) = put_sum(sum, &mut numbers[at..]);
        at += bytes;
    }
    let rare = states.rare_of(group);
    word_codes[layout.is_count.len() / 4] |= if rare.is_some() { HAS_RARE } else { 0 };
    out.truncate(start + codes_bytes + at);
    if let Some(rare) = rare {
        let slots = layout.parts.iter().filter_map(|(_, slot)| rare.get_key_value(slot));
        out.extend(stored::to_vec(&slots.collect::<BTreeMap<_, _>>()));
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt"))]
fn add_encoded(states: &mut States, group: usize, bytes: &mut &[u8]) -> Result<()> {
    // Windows reach past both ends of the numbers, so they are laid over a copy.
    let ((codes_bytes, room_bytes), all) = (extent(states.layout()), *bytes);
    let codes = all.get(..codes_bytes).ok_or_else(malformed)?;
    let (word_codes, sum_codes) = codes.split_at(codes_bytes - states.sums_each);
    let (mut scratch, copied) = (std::mem::take(&mut states.scratch), all.len().min(room_bytes));
    scratch.resize(WINDOW_BYTES + room_bytes, 0);
    scratch[WINDOW_BYTES..][..copied].copy_from_slice(&all[..copied]);
    let (padded, mut at) = (&scratch[..], WINDOW_BYTES + codes_bytes);
    let (words, is_count) = states.words_mut(group);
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
    states.add_sums(group, sum_codes.iter().map(|&code| take_sum(code, padded, &mut at)));
    states.scratch = scratch;
    *bytes = all.get(at - WINDOW_BYTES..).ok_or_else(malformed)?;
    if word_codes[states.words_each / 4] & HAS_RARE != 0 {
        let rare: BTreeMap<Slot, Rare>;
        (rare, *bytes) = stored::split(bytes)?;
        rare.iter().for_each(|(&slot, rare)| states.add_rare(group, slot, rare, 1));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use proptest::prelude::*;

    use super::*;
    use crate::operators::aggregate::exact;
    use crate::row::codec::float_order;

    fn word() -> impl Strategy<Value = u64> {
        let decimal = (any::<i32>(), 0..32).prop_map(|(n, shift)| f64::from(n >> shift) / SCALE);
        let short = (any::<i64>(), 0..64).prop_map(|(n, shift)| (n >> shift) as u64);
        prop_oneof![Just(0), short, prop_oneof![decimal, any::<f64>()].prop_map(float_order)]
    }

    fn sum_of(thousandths: &[i32]) -> i128 {
        thousandths.iter().filter_map(|&n| exact::to_fixed(f64::from(n) / SCALE)).sum()
    }

    #[test]
    fn a_sum_of_decimals_is_short() {
        let volts: Vec<i32> = (0..300).map(|row| 225_000 + 100 * (row * 37 % 100)).collect();
        assert_eq!(put_sum(sum_of(&volts), &mut [0; WINDOW_BYTES]).1, 5);
    }

    fn sum() -> impl Strategy<Value = i128> {
        let terms =
            prop::collection::vec((any::<i32>(), 0..24).prop_map(|(n, by)| n >> by), 0..300);
        let near = (terms, -70_000..70_000i128, 10..60u32, any::<bool>());
        let near = near.prop_map(|(terms, miss, place, is_off)| match is_off {
            true => ((sum_of(&terms) >> place) + (miss >> (miss & 15))) << place,
            false => sum_of(&terms[..terms.len() / 100]),
        });
        prop_oneof![near, plain_sum()]
    }

    fn plain_sum() -> impl Strategy<Value = i128> {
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
