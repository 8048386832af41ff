//! A block's keys, in a form that is small and yet is searched without being unpacked.
//!
//! ```text
//! keys    = entry* | restart*
//! entry   = patch header | the value's length plus one, or zero for a delete | patch bytes
//! restart = where an entry starts (4) | where its value starts (4)
//! ```
//! Each key is a *patch* to the one before it: the bytes from the first that differs to the last.
//! Neighbours mostly differ in an id and agree in the time after it, so that is a byte or two. A
//! header is `start << 3 | length`, or zero followed by the start, the length and the size of the
//! whole key. Every sixteenth entry is a *restart*, whose patch is all of its key.

use std::cmp::Ordering;

use bytes::Bytes;

use crate::order::{append, compare, copy, shared_back, shared_front, word_from};
use crate::prefetch::{prefetch, prefetch_line};

const RESTART_ENTRIES: usize = if cfg!(test) { 3 } else { 16 };
const RESTART_BYTES: usize = 8;
/// A short patch is applied as one word, which may reach this far past the key.
const WORD_BYTES: usize = 8;
const HEAD_BYTES: usize = size_of::<u128>();
/// A search touches about ten lines, each after the last. So many more can be had at once in that time.
const PREFETCHED_BYTES: usize = if cfg!(test) { 64 } else { 4 << 10 };
/// Long entries are asked for this far ahead. A merge reads too many blocks in turn for the processor to see that.
const AHEAD_BYTES: usize = 384;

/// By a key's length, the bits of its [head](Key::head) that its bytes take.
static HEAD_MASKS: [u128; HEAD_BYTES + 1] = {
    let (mut masks, mut len) = ([!0xff; HEAD_BYTES + 1], 0);
    while len < HEAD_BYTES {
        masks[len] = !(u128::MAX >> (8 * len));
        len += 1;
    }
    masks
};

/// Whether only one key has this [head](Key::head).
#[inline(always)]
pub fn is_exact(head: u128) -> bool {
    usize::from(head as u8) < HEAD_BYTES
}

/// As [`Key::head`].
#[inline]
pub fn head_of(key: &[u8]) -> u128 {
    let [high, low] = [0, 8].map(|at| u128::from(word_from(key, at).swap_bytes()));
    (high << 64 | low) & !0xff | key.len().min(HEAD_BYTES) as u128
}

/// One key, with room to patch it a word at a time.
#[derive(Default)]
pub struct Key {
    padded: Vec<u8>,
    len: usize,
}

impl Key {
    #[inline(always)]
    pub fn get(&self) -> &[u8] {
        &self.padded[..self.len]
    }

    /// Its first 15 bytes or zeros, and then its length up to 16. Of two keys, one with a lesser head
    /// is the lesser.
    #[inline(always)]
    pub fn head(&self) -> u128 {
        let head = self.padded.first_chunk().map_or(0, |head| u128::from_be_bytes(*head));
        let len = self.len.min(HEAD_BYTES);
        head & HEAD_MASKS[len] | len as u128
    }

    #[inline]
    pub fn set(&mut self, key: &[u8]) {
        self.resize(key.len());
        copy(&mut self.padded[..key.len()], key);
    }

    #[inline]
    fn resize(&mut self, len: usize) {
        if self.padded.len() < len + HEAD_BYTES {
            self.padded.resize(len + HEAD_BYTES, 0);
        }
        self.len = len;
    }

    /// Replaces `len` bytes at `start` with the first of `word`.
    #[inline(always)]
    fn patch(&mut self, start: usize, len: usize, word: [u8; WORD_BYTES]) -> Option<()> {
        let kept = u64::MAX << (8 * len);
        // The head is read next, which would wait for a store that covered only a part of its words.
        if start + len <= HEAD_BYTES {
            let old = self.padded.first_chunk_mut()?;
            let [mask, word] = [!kept, u64::from_le_bytes(word) & !kept]
                .map(|bits| u128::from(bits).wrapping_shl(8 * start as u32));
            *old = (u128::from_le_bytes(*old) & !mask | word).to_le_bytes();
            return Some(());
        }
        let old = self.padded.get_mut(start..)?.first_chunk_mut()?;
        *old = (u64::from_le_bytes(*old) & kept | u64::from_le_bytes(word) & !kept).to_le_bytes();
        Some(())
    }
}

/// Encodes the keys of one block after another.
#[derive(Default)]
pub struct KeyWriter {
    bytes: Vec<u8>,
    restarts: Vec<u8>,
    pub entries: usize,
    /// It outlasts its block.
    pub last: Key,
}

impl KeyWriter {
    pub fn size_bytes(&self) -> usize {
        self.bytes.len() + self.restarts.len()
    }

    /// Adds a key whose value is at `value_start`. Returns whether it is after the last.
    #[inline]
    pub fn push(&mut self, key: &[u8], value_start: usize, value_bytes: Option<usize>) -> bool {
        let last = self.last.get();
        let mut start = shared_front(last, key);
        let ascends = last.get(start) < key.get(start);
        let mut end = key.len();
        let is_restart = self.entries.is_multiple_of(RESTART_ENTRIES);
        let is_alike = !is_restart && last.len() == key.len();
        if is_restart {
            start = 0;
            self.restarts.extend_from_slice(&(self.bytes.len() as u32).to_le_bytes());
            self.restarts.extend_from_slice(&(value_start as u32).to_le_bytes());
        } else if is_alike {
            end = start.max(end - shared_back(last, key));
        }
        let (patch, tag) = (&key[start..end], value_bytes.map_or(0, |bytes| bytes + 1));
        self.entries += 1;
        if is_alike && start < 32 && (1..WORD_BYTES).contains(&patch.len()) {
            let word = word_from(key, start);
            self.bytes.push((start << 3 | patch.len()) as u8);
            push_number(&mut self.bytes, tag);
            self.bytes.extend_from_slice(&word.to_le_bytes());
            self.bytes.truncate(self.bytes.len() - WORD_BYTES + patch.len());
        } else {
            let header = [0, start, patch.len(), key.len(), tag];
            match key.len() | tag < 0x80 {
                true => self.bytes.extend_from_slice(&header.map(|number| number as u8)),
                false => header.into_iter().for_each(|it| push_number(&mut self.bytes, it)),
            }
            append(&mut self.bytes, patch);
        }
        self.last.set(key);
        ascends
    }

    /// Appends the block's keys to `out`, and starts the next block.
    pub fn finish(&mut self, out: &mut Vec<u8>) {
        out.append(&mut self.bytes);
        out.append(&mut self.restarts);
        self.entries = 0;
    }
}

/// A position among one block's keys. Its methods give `None` if they are malformed.
pub struct KeyReader {
    bytes: Bytes,
    restarts_start: usize,
    entries: usize,
    /// How many entries have been read. The last of them is the current one.
    read: usize,
    next_start: usize,
    value_start: usize,
    /// The value's length plus one, or zero for a delete.
    value_tag: usize,
    /// Whether the keys of the restarts that lie ahead have been prefetched.
    is_warm: bool,
}

impl KeyReader {
    /// Starts at the first entry.
    pub fn new(bytes: Bytes, entries: usize, key: &mut Key) -> Option<Self> {
        let restarts_start =
            bytes.len().checked_sub(entries.div_ceil(RESTART_ENTRIES) * RESTART_BYTES)?;
        let is_warm = bytes.len() <= PREFETCHED_BYTES;
        prefetch(
            &bytes[..restarts_start.min(if is_warm { PREFETCHED_BYTES } else { AHEAD_BYTES })],
        );
        prefetch(&bytes[restarts_start..]);
        let (read, next_start, value_start, value_tag) = Default::default();
        let mut reader = Self {
            bytes,
            restarts_start,
            entries,
            read,
            next_start,
            value_start,
            value_tag,
            is_warm,
        };
        reader.step(key)?;
        Some(reader)
    }

    #[inline]
    pub fn is_at_first(&self) -> bool {
        self.read == 1
    }

    #[inline]
    pub fn is_at_last(&self) -> bool {
        self.read >= self.entries
    }

    /// How many entries follow the current one.
    #[inline]
    pub fn left(&self) -> usize {
        self.entries - self.read
    }

    /// Moves forwards by `count` entries, which this block has.
    #[inline]
    pub fn pass(&mut self, key: &mut Key, count: usize) -> Option<()> {
        let read = self.read + count;
        let restart = (read - 1) / RESTART_ENTRIES;
        if restart * RESTART_ENTRIES > self.read {
            [self.next_start, self.value_start] = self.restart(restart)?;
            (self.read, self.value_tag) = (restart * RESTART_ENTRIES, 0);
        }
        while self.read < read {
            self.step(key)?;
        }
        Some(())
    }

    /// Where the current value is among the block's, unless this is a delete.
    #[inline]
    pub fn value(&self) -> Option<std::ops::Range<usize>> {
        Some(self.value_start..self.value_start + self.value_tag.checked_sub(1)?)
    }

    /// Moves to the next entry, which must be in this block.
    #[inline(always)]
    pub fn step(&mut self, key: &mut Key) -> Option<()> {
        self.value_start += self.value_tag.saturating_sub(1);
        self.read += 1;
        let (bytes, mut at) = (&self.bytes[..], self.next_start + 1);
        let header = usize::from(*bytes.get(self.next_start)?);
        if header == 0 {
            return self.step_long(key);
        }
        self.value_tag = read_number(bytes, &mut at)?;
        self.next_start = at + (header & 7);
        // The restarts follow the entries, so there is always a whole word to read.
        key.patch(header >> 3, header & 7, *bytes.get(at..)?.first_chunk()?)
    }

    fn step_long(&mut self, key: &mut Key) -> Option<()> {
        let mut at = self.next_start;
        prefetch_line(&self.bytes, at + AHEAD_BYTES);
        let (start, patch, len, tag) = self.long_entry(&mut at)?;
        let end = start + patch.len();
        if start > key.len || (len != end && len != key.len) {
            return None;
        }
        key.resize(len);
        copy(key.padded.get_mut(start..end)?, patch);
        (self.next_start, self.value_tag) = (at, tag);
        Some(())
    }

    /// A long entry's start, patch, key length and value tag.
    #[inline(always)]
    fn long_entry(&self, at: &mut usize) -> Option<(usize, &[u8], usize, usize)> {
        *at += 1;
        let [start, patch_bytes, len] = match *self.bytes.get(*at..)?.first_chunk()? {
            [start, patch_bytes, len] if start | patch_bytes | len < 0x80 => {
                *at += 3;
                [start.into(), patch_bytes.into(), len.into()]
            }
            _ => {
                let mut number = || read_number(&self.bytes, at);
                [number()?, number()?, number()?]
            }
        };
        let tag = read_number(&self.bytes, at)?;
        *at += patch_bytes;
        Some((start, self.bytes.get(*at - patch_bytes..*at)?, len, tag))
    }

    /// Where a restart's entry and value start.
    #[inline]
    fn restart(&self, number: usize) -> Option<[usize; 2]> {
        let both = self.bytes.get(self.restarts_start + number * RESTART_BYTES..)?.first_chunk()?;
        let both = u64::from_le_bytes(*both);
        Some([both as u32 as usize, (both >> 32) as usize])
    }

    /// Moves forwards to the first entry at or after `target`, or else to the last.
    pub fn catch_up(&mut self, key: &mut Key, target: &[u8]) -> Option<()> {
        // Gallops to the last restart that is not after the target.
        let current = (self.read - 1) / RESTART_ENTRIES;
        let (mut low, mut high, mut stride) = (current, self.entries.div_ceil(RESTART_ENTRIES), 1);
        if !std::mem::replace(&mut self.is_warm, true) {
            for restart in low + 1..high {
                prefetch_line(&self.bytes, self.restart(restart)?[0]);
            }
        }
        while low + 1 < high {
            let probe = (low + stride).min(low.midpoint(high));
            let (_, whole, ..) = self.long_entry(&mut self.restart(probe)?[0])?;
            match compare(whole, target).is_le() {
                true => (low, stride) = (probe, (4 * stride).min(high)),
                false => high = probe,
            }
        }
        if low > current {
            [self.next_start, self.value_start] = self.restart(low)?;
            (self.read, self.value_tag) = (low * RESTART_ENTRIES, 0);
            if self.bytes.len() > PREFETCHED_BYTES {
                let rest = self.bytes.get(self.next_start..)?;
                prefetch(&rest[..rest.len().min(AHEAD_BYTES)]);
            }
            self.step(key)?;
        }
        let head = head_of(target);
        let is_before = |key: &Key| match key.head().cmp(&head) {
            Ordering::Equal if !is_exact(head) => compare(key.get(), target).is_lt(),
            order => order.is_lt(),
        };
        while !self.is_at_last() && is_before(key) {
            self.step(key)?;
        }
        Some(())
    }
}

#[inline]
fn push_number(out: &mut Vec<u8>, mut number: usize) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

/// Reads what `push_number` wrote at `*at`, and moves past it.
#[inline(always)]
fn read_number(bytes: &[u8], at: &mut usize) -> Option<usize> {
    let mut number = 0;
    for shift in [0, 7, 14, 21, 28] {
        let byte = *bytes.get(*at)?;
        *at += 1;
        number |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}
