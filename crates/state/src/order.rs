//! Comparing and copying keys. They are so short that a call to the C library costs more than the work.

use std::cmp::Ordering;

#[inline(always)]
fn word<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    *bytes[at..].first_chunk().expect("the caller checked the length")
}

/// Compares as slices do. The last word overlaps the one before it, so no byte is taken alone.
#[inline(always)]
pub fn compare(a: &[u8], b: &[u8]) -> Ordering {
    let shared = a.len().min(b.len());
    let (a_head, b_head) = (&a[..shared], &b[..shared]);
    let (a_end, b_end) = if shared >= 8 {
        let at = |key, at| u64::from_be_bytes(word(key, at));
        let mut start = 0;
        while start + 8 < shared {
            let (a, b) = (at(a_head, start), at(b_head, start));
            if a != b {
                return a.cmp(&b);
            }
            start += 8;
        }
        (at(a_head, shared - 8), at(b_head, shared - 8))
    } else {
        (short_word(a_head), short_word(b_head))
    };
    a_end.cmp(&b_end).then(a.len().cmp(&b.len()))
}

/// A number that orders keys of one length, under eight bytes.
#[inline(always)]
fn short_word(key: &[u8]) -> u64 {
    let half = |at| u64::from(u32::from_be_bytes(word(key, at)));
    match key.len().checked_sub(4) {
        Some(last) => half(0) << 32 | half(last),
        None => key.iter().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

#[inline(always)]
pub fn same(a: &[u8], b: &[u8]) -> bool {
    a.len() == b.len() && compare(a, b).is_eq()
}

/// Up to eight bytes from `at` on, the first lowest, and zeros past the end.
#[inline(always)]
pub(crate) fn word_from(key: &[u8], at: usize) -> u64 {
    let (start, word) = match (key.len().checked_sub(8), key.len().checked_sub(4)) {
        (Some(last), _) => (at.min(last), u64::from_le_bytes(word(key, at.min(last)))),
        (_, Some(last)) => {
            let half = |at| u64::from(u32::from_le_bytes(word(key, at)));
            (0, half(0) | half(last) << (8 * last))
        }
        _ => (0, key.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte))),
    };
    word.unbounded_shr(8 * (at - start) as u32)
}

/// How many bytes two keys share at the front. Where they differ cannot be predicted, so it takes
/// no byte alone.
#[inline]
pub(crate) fn shared_front(a: &[u8], b: &[u8]) -> usize {
    let (shared, mut at) = (a.len().min(b.len()), 0);
    loop {
        let differs = word_from(&a[..shared], at) ^ word_from(&b[..shared], at);
        if differs != 0 || at + 8 >= shared {
            return shared.min(at + differs.trailing_zeros() as usize / 8);
        }
        at += 8;
    }
}

/// How many bytes two keys of one length share at the back.
#[inline]
pub(crate) fn shared_back(a: &[u8], b: &[u8]) -> usize {
    let mut at = a.len();
    loop {
        at = at.saturating_sub(8);
        let differs = word_from(a, at) ^ word_from(b, at);
        if differs != 0 || at == 0 {
            return a.len() - (at + 8 - differs.leading_zeros() as usize / 8);
        }
    }
}

/// Appends a few bytes as two words that overlap, which is quicker than a call to `memcpy`.
#[inline(always)]
pub fn append(out: &mut Vec<u8>, bytes: &[u8]) {
    #[inline(always)]
    fn overlapping<const N: usize>(out: &mut Vec<u8>, bytes: &[u8]) {
        let (Some(first), Some(last)) = (bytes.first_chunk::<N>(), bytes.last_chunk::<N>()) else {
            unreachable!("the caller checked the length")
        };
        let last_start = out.len() + bytes.len() - N;
        out.extend_from_slice(first);
        out.truncate(last_start);
        out.extend_from_slice(last);
    }
    match bytes.len() {
        1 => out.push(bytes[0]),
        2..4 => overlapping::<2>(out, bytes),
        4..8 => overlapping::<4>(out, bytes),
        8..16 => overlapping::<8>(out, bytes),
        16..=32 => overlapping::<16>(out, bytes),
        33..=64 => overlapping::<32>(out, bytes),
        _ => out.extend_from_slice(bytes),
    }
}

/// The same for a copy between slices of one length.
#[inline(always)]
pub(crate) fn copy(to: &mut [u8], from: &[u8]) {
    #[inline(always)]
    fn overlapping<const N: usize>(to: &mut [u8], from: &[u8]) {
        let last = from.len() - N;
        to[last..][..N].copy_from_slice(&word::<N>(from, last));
        to[..N].copy_from_slice(&word::<N>(from, 0));
    }
    match from.len() {
        4..8 => overlapping::<4>(to, from),
        8..16 => overlapping::<8>(to, from),
        16..=32 => overlapping::<16>(to, from),
        33..=64 => overlapping::<32>(to, from),
        _ => to.copy_from_slice(from),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn keys_compare_as_slices_do(
            a in prop::collection::vec(0u8..3, 0..30),
            (at, byte, length) in (0..30usize, 0u8..3, prop::option::of(0..30usize)),
        ) {
            let mut b = a.clone();
            b.resize(length.unwrap_or(a.len()), 0);
            b.get_mut(at).into_iter().for_each(|old| *old = byte);
            prop_assert_eq!(compare(&a, &b), a.cmp(&b));
            let is_shared = |(a, b): &(&u8, &u8)| a == b;
            prop_assert_eq!(shared_front(&a, &b), a.iter().zip(&b).take_while(is_shared).count());
            if a.len() == b.len() {
                let back = a.iter().zip(&b).rev().take_while(is_shared).count();
                prop_assert_eq!(shared_back(&a, &b), back);
            }
        }
    }
}
