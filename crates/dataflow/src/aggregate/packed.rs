//! A group's accumulators as bytes, for letters and for state.
//!
//! ```text
//! group = (count | extreme)* | sum* | 0, or 1 and the rare parts
//! ```
//! Each byte is written to three logs, so a few cycles to save one are well spent. Whether a number
//! is there, and how long it is, cannot be predicted, so neither is a branch.

use std::collections::BTreeMap;

use tidemark_base::{Result, codec as stored};

use super::layout::{Layout, Slot};
use super::states::{Rare, States};
use crate::codec::malformed;

/// A word's low two bits give its size, and the rest its value. The longest is a byte and then all
/// of the word.
const WORD_BYTES: [usize; 4] = [1, 2, 3, 9];
const WHOLE: usize = 3;
/// Most measurements are decimals, which fill a double's mantissa. So an extreme is kept as a count
/// of thousandths, where that gives back every bit.
const SCALE: f64 = 1000.0;
/// Adding this rounds a double to a whole number, and leaves that in its low bits.
const ROUNDER: f64 = (3u64 << 51) as f64;
/// Encodes a sum of zero. Any other header is `bytes skipped << 4 | bytes kept - 1`.
const ZERO_SUM: u8 = 0xff;
/// Numbers are read and written in windows of this size, whatever part of it they fill.
const WINDOW_BYTES: usize = 17;

type Window = [u8; WINDOW_BYTES];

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

/// Writes `number` if that stands for `word` and is small, and else the word. Returns the size.
#[inline(always)]
fn put_word(window: &mut Window, word: u64, number: i64, is_exact: bool, least: usize) -> usize {
    let exceeds = |bits: u32| usize::from((number ^ (number >> 63)) >> (bits - 1) != 0);
    let size = (exceeds(6) + exceeds(14) + exceeds(22)).max(least);
    let size = if is_exact { size } else { WHOLE };
    let (head, tail) = match size {
        WHOLE => (word << 8 | WHOLE as u64, (word >> 56) as u8),
        _ => ((number << 2) as u64 | size as u64, 0),
    };
    window[..8].copy_from_slice(&head.to_le_bytes());
    window[8] = tail;
    WORD_BYTES[size]
}

#[inline(always)]
fn put_extreme(window: &mut Window, word: u64) -> usize {
    let rounded = (float_of(word) * SCALE + ROUNDER).to_bits().wrapping_sub(ROUNDER.to_bits());
    let (is_absent, number) = (word == 0, rounded as i64);
    let is_exact = is_absent | (word_of_thousandths(number) == word);
    put_word(window, word, if is_absent { 0 } else { number }, is_exact, usize::from(!is_absent))
}

/// The size that [`put_word`] chose, the small number, and the whole word.
#[inline(always)]
fn take_word(window: &Window) -> (usize, i64, u64) {
    let word = |at: usize| u64::from_le_bytes(*window[at..].first_chunk().expect("it is longer"));
    let size = usize::from(window[0] & 3);
    let unused_bits = 56 - 8 * size;
    (size, (word(0) as i64) << unused_bits >> (unused_bits + 2), word(1))
}

#[inline(always)]
fn put_sum(window: &mut Window, sum: i128) -> usize {
    let skipped = (sum.trailing_zeros() / 8).min(14);
    let rest = sum >> (8 * skipped);
    let kept = (128 - (rest ^ (rest >> 127)).leading_zeros()) / 8 + 1;
    window[0] = if sum == 0 { ZERO_SUM } else { (skipped << 4 | (kept - 1)) as u8 };
    window[1..].copy_from_slice(&rest.to_le_bytes());
    1 + if sum == 0 { 0 } else { kept as usize }
}

#[inline(always)]
fn take_sum(window: &Window) -> (i128, usize) {
    let [header, raw @ ..] = *window;
    let (skipped, kept) = (usize::from(header >> 4), usize::from(header & 15) + 1);
    let unused_bits = 128 - 8 * kept;
    let sum = i128::from_le_bytes(raw) << unused_bits >> unused_bits << (8 * skipped);
    if header == ZERO_SUM { (0, 1) } else { (sum, 1 + kept) }
}

/// Room for a group's numbers at their longest, and a window after them.
fn room_bytes(layout: &Layout) -> usize {
    WORD_BYTES[WHOLE] * layout.is_count.len() + WINDOW_BYTES * (layout.sums + 1)
}

impl States {
    /// Appends a group.
    #[inline]
    pub fn encode(&self, group: usize, out: &mut Vec<u8>) {
        self.encode_as(self.layout(), group, out);
    }

    /// Appends a group's first parts, which are those of `layout`.
    pub fn encode_as(&self, layout: &Layout, group: usize, out: &mut Vec<u8>) {
        let mut at = out.len();
        out.resize(at + room_bytes(layout), 0);
        let bytes = &mut out[..];
        for (&word, &is_count) in self.words_of(group).iter().zip(&layout.is_count) {
            let window = bytes[at..].first_chunk_mut().expect("there is room");
            at += match is_count {
                true => put_word(window, word, word as i64, true, 0),
                false => put_extreme(window, word),
            };
        }
        for &sum in &self.sums_of(group)[..layout.sums] {
            at += put_sum(bytes[at..].first_chunk_mut().expect("there is room"), sum);
        }
        let rare = self.rare_of(group);
        bytes[at] = rare.is_some().into();
        out.truncate(at + 1);
        if let Some(rare) = rare {
            let slots = layout.parts.iter().filter_map(|(_, slot)| rare.get_key_value(slot));
            out.extend(stored::to_vec(&slots.collect::<BTreeMap<_, _>>()));
        }
    }

    /// Adds the group that [`Self::encode`] wrote at the front of `bytes`.
    pub fn add_encoded(&mut self, group: usize, bytes: &mut &[u8]) -> Result<()> {
        // Windows reach past the group's end, so they are laid over a copy.
        let (all, mut padded, mut at) = (*bytes, std::mem::take(&mut self.scratch), 0);
        padded.resize(room_bytes(self.layout()), 0);
        let copied = all.len().min(padded.len());
        padded[..copied].copy_from_slice(&all[..copied]);
        let window = |at: usize| padded[at..].first_chunk().expect("there is room");
        let (words, is_count) = self.words_mut(group);
        for (word, &is_count) in words.iter_mut().zip(is_count) {
            let (size, number, whole) = take_word(window(at));
            at += WORD_BYTES[size];
            *word = if is_count {
                word.wrapping_add(if size == WHOLE { whole } else { number as u64 })
            } else {
                let decimal = if size == 0 { 0 } else { word_of_thousandths(number) };
                (*word).max(if size == WHOLE { whole } else { decimal })
            };
        }
        for index in 0..self.sums_each {
            let (sum, size) = take_sum(window(at));
            at += size;
            self.add_fixed(group, index, sum, 1);
        }
        self.scratch = padded;
        let Some([has_rare, rest @ ..]) = all.get(at..) else { return Err(malformed()) };
        *bytes = rest;
        if *has_rare != 0 {
            let rare: BTreeMap<Slot, Rare>;
            (rare, *bytes) = stored::split(rest)?;
            rare.iter().for_each(|(&slot, rare)| self.add_rare(group, slot, rare, 1));
        }
        Ok(())
    }
}
