//! A run's table of contents: each block's sizes, checksums and first and last key.
//!
//! It is always in memory, so it has only the start of a long key. The rest is in the block.

use std::ops::Range;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use tidemark_base::{Result, codec};

use super::section::Section;
use super::{filter, malformed};
use crate::order::compare;

/// A first or last key of this length may have been cut.
const BOUND_BYTES: usize = if cfg!(test) { 12 } else { 256 };
const LENGTH_BYTES: u64 = 4;
/// What sealing adds to the filters.
const SEAL_BYTES: u64 = 5;

/// What is stored about a block.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shape {
    pub keys: Section,
    pub values: Section,
    pub entries: u32,
    pub deletes: u32,
    pub has_filter: bool,
}

impl Shape {
    /// Checks a whole block, as it is stored.
    pub fn check(&self, stored: &[u8]) -> Result<()> {
        let (values, keys) = stored.split_at(self.values.stored_bytes as usize);
        self.keys.check(keys).and(self.values.check(values))
    }
}

#[derive(Clone, Copy)]
pub struct Block {
    pub shape: Shape,
    pub offset: u64,
    filter_offset: usize,
    /// Where its first key starts, its last key starts, and its last key ends, in `Index::bounds`.
    bounds: [usize; 3],
}

impl Block {
    pub fn stored_bytes(&self) -> usize {
        self.shape.keys.stored_bytes as usize + self.shape.values.stored_bytes as usize
    }

    pub fn raw_bytes(&self) -> usize {
        self.shape.keys.raw_bytes as usize + self.shape.values.raw_bytes as usize
    }

    /// Its place among the run's filters.
    pub fn filter(&self) -> Range<usize> {
        let keys = if self.shape.has_filter { self.shape.entries as usize } else { 0 };
        self.filter_offset..self.filter_offset + filter::size_bytes(keys)
    }
}

/// A block's first or last key as the index has it.
pub fn bound_of(key: &[u8]) -> &[u8] {
    &key[..key.len().min(BOUND_BYTES)]
}

#[inline]
pub fn is_whole(bound: &[u8]) -> bool {
    bound.len() < BOUND_BYTES
}

#[derive(Default)]
pub struct Index {
    pub blocks: Vec<Block>,
    bounds: Vec<u8>,
    pub entries: u64,
    pub deletes: u64,
    blocks_bytes: u64,
    filters_bytes: usize,
}

impl Index {
    pub fn push(&mut self, shape: Shape, first: &[u8], last: &[u8]) {
        let (start, first, last) = (self.bounds.len(), bound_of(first), bound_of(last));
        self.bounds.extend_from_slice(first);
        self.bounds.extend_from_slice(last);
        let bounds = [start, start + first.len(), self.bounds.len()];
        let block =
            Block { shape, offset: self.blocks_bytes, filter_offset: self.filters_bytes, bounds };
        self.blocks_bytes += block.stored_bytes() as u64;
        self.filters_bytes = block.filter().end;
        self.entries += u64::from(shape.entries);
        self.deletes += u64::from(shape.deletes);
        self.blocks.push(block);
    }

    pub fn first_key(&self, block: &Block) -> &[u8] {
        &self.bounds[block.bounds[0]..block.bounds[1]]
    }

    pub fn last_key(&self, block: &Block) -> &[u8] {
        &self.bounds[block.bounds[1]..block.bounds[2]]
    }

    /// The first block, from the block `from` on, that reaches `key`, or that may if that is long.
    #[inline]
    pub fn find(&self, key: &[u8], from: usize) -> usize {
        let key = bound_of(key);
        let is_before = |block: &Block| compare(self.last_key(block), key).is_lt();
        match self.blocks.get(from..).unwrap_or_default() {
            [first, ..] if !is_before(first) => from,
            [_, second, ..] if !is_before(second) => from + 1,
            rest => from + rest.partition_point(is_before),
        }
    }

    /// The offset and length of the sealed filters.
    pub fn filters_extent(&self) -> (u64, usize) {
        (self.blocks_bytes, self.filters_bytes + SEAL_BYTES as usize)
    }

    pub fn heap_bytes(&self) -> usize {
        self.bounds.capacity() + self.blocks.capacity() * size_of::<Block>()
    }

    /// Appends the index and its length, which end a run.
    pub fn write(&self, out: &mut Vec<u8>) {
        let row = |block: &Block| (block.shape, self.first_key(block), self.last_key(block));
        let sealed = codec::encode(&self.blocks.iter().map(row).collect::<Vec<_>>());
        out.extend_from_slice(&sealed);
        out.extend_from_slice(&(sealed.len() as u32).to_le_bytes());
    }

    /// Reads the index of a run. Every extent that the result names lies within the run.
    pub fn read(run_bytes: u64, read: impl Fn(u64, usize) -> Result<Bytes>) -> Result<Self> {
        let too_short = || malformed("a run is too short");
        let end = run_bytes.checked_sub(LENGTH_BYTES).ok_or_else(too_short)?;
        let bytes = read(end, LENGTH_BYTES as usize)?.get_u32_le();
        let start = end.checked_sub(bytes.into()).ok_or_else(too_short)?;
        let sealed = read(start, bytes as usize)?;
        let (blocks, mut rest) = codec::split::<usize>(codec::unseal(&sealed)?)?;
        let mut index = Self::default();
        index.blocks.reserve_exact(blocks.min(rest.len() / 8));
        for _ in 0..blocks {
            let (shape, after) = codec::split::<Shape>(rest)?;
            let (first, after) = split_key(after)?;
            let (last, after) = split_key(after)?;
            let precedes = |last: &[u8]| last < first || last == first && !is_whole(first);
            let follows = index.blocks.last().is_none_or(|block| precedes(index.last_key(block)));
            let sizes_agree = shape.keys.is_plausible()
                && shape.values.is_plausible()
                && (1..=shape.keys.raw_bytes / 2).contains(&shape.entries);
            if !(follows && first <= last && sizes_agree) {
                return Err(malformed("an index is inconsistent"));
            }
            index.push(shape, first, last);
            rest = after;
        }
        let (offset, bytes) = index.filters_extent();
        match offset + bytes as u64 == start {
            true => Ok(index),
            false => Err(malformed("an index does not match its run")),
        }
    }
}

fn split_key(bytes: &[u8]) -> Result<(&[u8], &[u8])> {
    let (length, rest) = codec::split::<usize>(bytes)?;
    rest.split_at_checked(length).ok_or_else(|| malformed("an index ends early"))
}
