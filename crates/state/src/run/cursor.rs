//! A position in a run that reads as little as it can: at a block's first entry the index gives the
//! key, the keys are read on moving into the block, and the values when one is asked for. A key that
//! is too long for the index is read at once.

use std::cmp::Ordering;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::{Error, Result};

use super::index::{Block, Index, bound_of, is_whole};
use super::keys::{Key, KeyReader};
use super::malformed;
use super::section::Section;
use crate::order::compare;

/// An encoded run, wherever it is kept.
pub trait Source {
    fn index(&self) -> &Arc<Index>;

    /// Reads a section that the index names. It is checked if it comes from a disk.
    fn read(&self, offset: u64, section: Section) -> Result<Bytes>;
}

pub struct Cursor<S> {
    source: S,
    index: Arc<Index>,
    block: usize,
    is_at_end: bool,
    key: Key,
    /// The block's, once they are read.
    keys: Option<KeyReader>,
    values: Option<Bytes>,
}

#[cold]
fn bad_block() -> Error {
    malformed("a block does not match its index")
}

impl<S: Source> Cursor<S> {
    pub fn new(source: S) -> Result<Self> {
        let (index, key) = (source.index().clone(), Key::default());
        let mut cursor =
            Self { source, index, block: 0, is_at_end: true, key, keys: None, values: None };
        cursor.enter(0).map(|()| cursor)
    }

    pub fn source(&self) -> &S {
        &self.source
    }

    /// The current key, or `None` at the end.
    #[inline(always)]
    pub fn key(&self) -> Option<&[u8]> {
        (!self.is_at_end).then(|| self.key.get())
    }

    /// The current key and its value, or `None` for a delete. The cursor is not at the end.
    #[inline]
    pub fn entry(&mut self) -> Result<(&[u8], Option<&[u8]>)> {
        if self.keys.is_none() {
            self.read_keys()?;
        }
        let Some(range) = self.keys.as_ref().and_then(KeyReader::value) else {
            return Ok((self.key.get(), None));
        };
        if self.values.is_none() {
            self.read_values()?;
        }
        let value = self.values.as_ref().and_then(|values| values.get(range));
        Ok((self.key.get(), Some(value.ok_or_else(bad_block)?)))
    }

    /// Moves to the next entry. The cursor is not at the end.
    #[inline(always)]
    pub fn advance(&mut self) -> Result<()> {
        match &mut self.keys {
            Some(keys) if !keys.is_at_last() => keys.step(&mut self.key).ok_or_else(bad_block),
            _ => self.advance_at_edge(),
        }
    }

    #[cold]
    fn advance_at_edge(&mut self) -> Result<()> {
        if self.keys.is_none() {
            self.read_keys()?;
            return self.advance();
        }
        self.skip_block()
    }

    /// Moves back to the first entry.
    pub fn rewind(&mut self) -> Result<()> {
        self.enter(0)
    }

    #[inline(always)]
    pub fn is_before(&self, key: &[u8]) -> bool {
        !self.is_at_end && compare(self.key.get(), key).is_lt()
    }

    /// Takes at most `steps` entries towards `key`, and says how the current one then compares with
    /// it. It does not start to read a block for that. The end is after every key.
    #[inline(always)]
    pub fn approach(&mut self, key: &[u8], mut steps: usize) -> Result<Ordering> {
        while !self.is_at_end {
            let order = compare(self.key.get(), key);
            if order.is_ge() || steps == 0 || self.keys.is_none() {
                return Ok(order);
            }
            self.advance()?;
            steps -= 1;
        }
        Ok(Ordering::Greater)
    }

    /// Moves forwards, if need be, to the first entry at or after `key`, and returns its key. It
    /// is quickest when that is the current entry or the next.
    #[inline(always)]
    pub fn catch_up(&mut self, key: &[u8]) -> Result<Option<&[u8]>> {
        if self.approach(key, 1)?.is_lt() {
            self.leap(key)?;
        }
        Ok(self.key())
    }

    /// As [`Self::catch_up`], for a key that is some way ahead.
    pub fn leap(&mut self, key: &[u8]) -> Result<()> {
        self.skip_blocks_before(key)?;
        if self.is_before(key) {
            if self.keys.is_none() {
                self.read_keys()?;
            }
            let keys = self.keys.as_mut();
            keys.and_then(|keys| keys.catch_up(&mut self.key, key)).ok_or_else(bad_block)?;
        }
        Ok(())
    }

    /// Moves forwards to the first block that reaches `key`, without reading it. Returns its number.
    #[inline]
    pub fn skip_blocks_before(&mut self, key: &[u8]) -> Result<usize> {
        let mut block = self.index.find(key, self.block);
        if !is_whole(key) {
            block = self.find_by_reading(key, block)?;
        }
        if block != self.block {
            self.enter(block)?;
        }
        Ok(block)
    }

    /// As [`Index::find`], among the blocks whose last keys the index cannot tell from `key`.
    #[cold]
    fn find_by_reading(&self, key: &[u8], mut low: usize) -> Result<usize> {
        let is_alike = |block: &Block| self.index.last_key(block) == bound_of(key);
        let (mut high, mut stride) = (low + self.index.blocks[low..].partition_point(is_alike), 1);
        while low < high {
            // Most keys are near the last one that was looked for.
            let (probe, mut last) =
                ((low + stride - 1).min(low + (high - low) / 2), Key::default());
            let mut keys = self.keys_of(&self.index.blocks[probe], &mut last)?;
            while !keys.is_at_last() {
                keys.step(&mut last).ok_or_else(bad_block)?;
            }
            match compare(last.get(), key).is_lt() {
                true => (low, stride) = (probe + 1, (stride * 2).min(high)),
                false => high = probe,
            }
        }
        Ok(low)
    }

    /// The current block's number and last key, if the cursor is at its first entry and the index
    /// has both of its bounds.
    #[inline]
    pub fn whole_block(&self) -> Option<(usize, &[u8])> {
        let is_at_first = self.keys.as_ref().is_none_or(KeyReader::is_at_first);
        let block = self.index.blocks.get(self.block).filter(|_| is_at_first)?;
        let last = self.index.last_key(block);
        (is_whole(self.key.get()) && is_whole(last)).then_some((self.block, last))
    }

    pub fn skip_block(&mut self) -> Result<()> {
        self.enter(self.block + 1)
    }

    fn enter(&mut self, number: usize) -> Result<()> {
        let block = self.index.blocks.get(number);
        (self.block, self.is_at_end, self.keys, self.values) =
            (number, block.is_none(), None, None);
        self.key.set(block.map_or(&[], |block| self.index.first_key(block)));
        if is_whole(self.key.get()) { Ok(()) } else { self.read_keys() }
    }

    fn read_keys(&mut self) -> Result<()> {
        let mut key = std::mem::take(&mut self.key);
        let keys = self.keys_of(&self.index.blocks[self.block], &mut key);
        self.key = key;
        keys.map(|keys| self.keys = Some(keys))
    }

    /// Reads a block's keys, and puts the first in `key`.
    fn keys_of(&self, block: &Block, key: &mut Key) -> Result<KeyReader> {
        let offset = block.offset + u64::from(block.shape.values.stored_bytes);
        let bytes = block.shape.keys.unpack(self.source.read(offset, block.shape.keys)?)?;
        let keys = KeyReader::new(bytes, block.shape.entries as usize, key);
        keys.filter(|_| bound_of(key.get()) == self.index.first_key(block)).ok_or_else(bad_block)
    }

    fn read_values(&mut self) -> Result<()> {
        let block = &self.index.blocks[self.block];
        let stored = self.source.read(block.offset, block.shape.values)?;
        self.values = Some(block.shape.values.unpack(stored)?);
        Ok(())
    }
}
