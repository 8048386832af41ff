//! Entries that have been copied out of an arrangement, a bounded number at a time.

use std::ops::Range;

use tidemark_base::Result;
use tidemark_state::{Next, Visit};

use crate::row::byte_rows::{ByteRows, append};

const CHUNK_ENTRIES: usize = 4096;
const FIRST_CHUNK_KEYS: usize = 64;
pub(crate) const CHUNK_BYTES: usize = 4 << 20;

/// What is stored under each of some keys.
#[derive(Default)]
pub(crate) struct Values {
    bytes: Vec<u8>,
    places: Vec<Option<Range<usize>>>,
}

impl Values {
    /// With room for as many keys and bytes as `other` has.
    pub fn like(other: &Self) -> Self {
        let bytes = Vec::with_capacity(other.bytes.len() + other.bytes.len() / 8);
        Self { bytes, ..Self::of(other.places.len()) }
    }

    pub fn of(keys: usize) -> Self {
        Self { bytes: Vec::new(), places: vec![None; keys] }
    }

    /// Sets the value that `write` appends.
    #[inline]
    pub fn set_with(&mut self, index: usize, write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        write(&mut self.bytes);
        self.places[index] = Some(start..self.bytes.len());
    }

    #[inline]
    pub fn set(&mut self, index: usize, value: &[u8]) {
        if self.bytes.is_empty() {
            self.bytes.reserve((self.places.len() * (value.len() + 8)).min(CHUNK_BYTES));
        }
        self.set_with(index, |bytes| append(bytes, value));
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<&[u8]> {
        Some(&self.bytes[self.places.get(index)?.clone()?])
    }
}

/// Entries of a scan, each with its range's index.
#[derive(Clone, Default)]
pub(crate) struct Chunk {
    pub keys: ByteRows,
    pub values: ByteRows,
    pub ranges: Vec<u32>,
}

/// Gives `take` the entries that `get_many` finds for ascending keys, in order and in chunks without
/// ranges, for as long as it returns true. A chunk is sized by the entries of the one before.
pub(crate) fn get_chunks(
    mut keys: &[&[u8]],
    get_many: impl Fn(&[&[u8]], &mut dyn FnMut(usize, &[u8])) -> Result<()>,
    mut take: impl FnMut(Chunk) -> Result<bool>,
) -> Result<bool> {
    let mut stride = FIRST_CHUNK_KEYS;
    while let Some(own) = keys.split_off(..stride.min(keys.len())).filter(|own| !own.is_empty()) {
        let (mut values, mut chunk) = (Values::of(own.len()), Chunk::default());
        get_many(own, &mut |index, value| values.set(index, value))?;
        for (index, key) in own.iter().enumerate() {
            if let Some(value) = values.get(index) {
                chunk.keys.push(key);
                chunk.values.push(value);
            }
        }
        stride = (CHUNK_BYTES * chunk.keys.len().max(1) / values.bytes.len().max(1))
            .clamp(1, CHUNK_ENTRIES);
        if !take(chunk)? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Gives the entries of a scan to `take` in chunks, until it returns false.
pub(crate) fn scan_chunks(
    scan: impl FnOnce(&mut Visit) -> Result<()>,
    mut take: impl FnMut(Chunk) -> Result<bool>,
) -> Result<()> {
    let (mut chunk, mut wants_more) = (Chunk::default(), Ok(true));
    scan(&mut |range, key, value| {
        chunk.keys.push(key);
        chunk.values.push(value);
        chunk.ranges.push(range as u32);
        let bytes = chunk.keys.size_bytes() + chunk.values.size_bytes();
        if chunk.ranges.len() == CHUNK_ENTRIES || bytes >= CHUNK_BYTES {
            wants_more = take(std::mem::take(&mut chunk));
        }
        if wants_more == Ok(true) { Next::Continue } else { Next::Stop }
    })?;
    if wants_more? && !chunk.ranges.is_empty() {
        take(chunk)?;
    }
    Ok(())
}
