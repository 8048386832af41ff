//! A run's table of contents: each block's sizes, checksums and first and last key.
//!
//! It has only the start of a long key, and the rest is in the block. One that does not fit in
//! memory is read [in pages](super::pages).

use std::ops::Range;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use tidemark_base::{Result, codec};

use super::filter::{FilterKind, Probe};
use super::section::Section;
use super::{filter, malformed};
use crate::order::compare;

/// A first or last key of this length may have been cut.
const BOUND_BYTES: usize = if cfg!(test) { 12 } else { 256 };
const LENGTH_BYTES: u64 = 4;

/// What is stored about a block.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shape {
    pub keys: Section,
    pub values: Section,
    pub entries: u32,
    pub deletes: u32,
    pub filter: FilterKind,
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

    /// Asks whether a key with this hash passes its filter, among the run's `filters`.
    #[inline]
    pub fn probe<'a>(&self, filters: &'a [u8], hash: u64) -> Probe<'a> {
        let hash = match self.shape.filter {
            FilterKind::Absent => return Probe::PASSING,
            FilterKind::Unmixed => filter::unmixed(hash),
            FilterKind::Mixed => hash,
        };
        Probe::start(&filters[self.filter()], hash)
    }

    /// Its place among the run's filters.
    #[inline]
    pub fn filter(&self) -> Range<usize> {
        let keys =
            if self.shape.filter != FilterKind::Absent { self.shape.entries as usize } else { 0 };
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

/// The sums over a run's first blocks.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub blocks: usize,
    pub entries: u64,
    pub deletes: u64,
    /// The most that one block's keys take once they are read.
    pub widest_keys_bytes: usize,
    blocks_bytes: u64,
    filters_bytes: usize,
}

impl Totals {
    /// The offset and length of the sealed filters, if these are of all blocks.
    pub fn filters_extent(&self) -> (u64, usize) {
        (self.blocks_bytes, self.filters_bytes + codec::TRAILER_BYTES)
    }

    /// Checks that these are of so many blocks, and of all that precedes an index at `offset`.
    pub(super) fn check(&self, blocks: usize, offset: u64) -> Result<()> {
        let (start, bytes) = self.filters_extent();
        match self.blocks == blocks && start + bytes as u64 == offset {
            true => Ok(()),
            false => Err(malformed("an index does not match its run")),
        }
    }
}

/// A stretch of a run's blocks, usually all.
#[derive(Default)]
pub struct Index {
    pub blocks: Vec<Block>,
    bounds: Vec<u8>,
    /// Up to the end of the stretch.
    pub totals: Totals,
}

impl Index {
    /// For the blocks that come after these.
    pub fn after(totals: Totals) -> Self {
        Self { totals, ..Self::default() }
    }

    pub fn push(&mut self, shape: Shape, first: &[u8], last: &[u8]) {
        let (start, first, last) = (self.bounds.len(), bound_of(first), bound_of(last));
        self.bounds.extend_from_slice(first);
        self.bounds.extend_from_slice(last);
        let (bounds, totals) = ([start, start + first.len(), self.bounds.len()], &mut self.totals);
        let block = Block {
            shape,
            offset: totals.blocks_bytes,
            filter_offset: totals.filters_bytes,
            bounds,
        };
        totals.blocks += 1;
        totals.widest_keys_bytes = totals.widest_keys_bytes.max(shape.keys.raw_bytes as usize);
        totals.blocks_bytes += block.stored_bytes() as u64;
        totals.filters_bytes = block.filter().end;
        totals.entries += u64::from(shape.entries);
        totals.deletes += u64::from(shape.deletes);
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
            rest => {
                let mut end = 2;
                while rest.get(end - 1).is_some_and(is_before) {
                    end *= 4;
                }
                let start = end / 4;
                from + start + rest[start..end.min(rest.len())].partition_point(is_before)
            }
        }
    }

    pub fn heap_bytes(&self) -> usize {
        self.bounds.capacity() + self.blocks.capacity() * size_of::<Block>()
    }

    /// A row for each block. A stored index is their number and then all rows, sealed.
    pub fn rows(&self) -> Vec<u8> {
        let row = |block: &Block| (block.shape, self.first_key(block), self.last_key(block));
        self.blocks.iter().map(row).fold(Vec::new(), |rows, row| codec::append(rows, &row))
    }

    /// Adds the block of the first of some stored rows, and returns the others. `before` is the
    /// last key that precedes this stretch, if that is to be checked.
    pub(super) fn push_row<'a>(
        &mut self,
        rows: &'a [u8],
        before: Option<&[u8]>,
    ) -> Result<&'a [u8]> {
        let (shape, rest) = codec::split::<Shape>(rows)?;
        let (first, rest) = split_key(rest)?;
        let (last, rest) = split_key(rest)?;
        let precedes = |last: &[u8]| last < first || last == first && !is_whole(first);
        let before = self.blocks.last().map(|block| self.last_key(block)).or(before);
        let sizes_agree = shape.keys.is_plausible()
            && shape.values.is_plausible()
            && (1..=shape.keys.raw_bytes / 2).contains(&shape.entries);
        if !(before.is_none_or(precedes) && first <= last && sizes_agree) {
            return Err(malformed("an index is inconsistent"));
        }
        self.push(shape, first, last);
        Ok(rest)
    }

    /// Adds the blocks of all of some stored rows.
    pub(super) fn push_rows(mut self, blocks: usize, mut rows: &[u8]) -> Result<Self> {
        self.blocks.reserve_exact(blocks.min(rows.len() / 8));
        while !rows.is_empty() {
            rows = self.push_row(rows, None)?;
        }
        Ok(self)
    }

    /// Where in a run its sealed index is.
    pub fn locate(
        run_bytes: u64,
        read: impl Fn(u64, usize) -> Result<Bytes>,
    ) -> Result<Range<u64>> {
        let too_short = || malformed("a run is too short");
        let end = run_bytes.checked_sub(LENGTH_BYTES).ok_or_else(too_short)?;
        let bytes = read(end, LENGTH_BYTES as usize)?.get_u32_le();
        Ok(end.checked_sub(bytes.into()).ok_or_else(too_short)?..end)
    }

    /// Reads the index of a run. Every extent that the result names lies within the run.
    pub fn read(at: Range<u64>, read: impl Fn(u64, usize) -> Result<Bytes>) -> Result<Self> {
        let sealed = read(at.start, (at.end - at.start) as usize)?;
        let (blocks, rows) = codec::split::<usize>(codec::unseal(&sealed)?)?;
        let index = Self::default().push_rows(blocks, rows)?;
        index.totals.check(blocks, at.start).map(|()| index)
    }
}

fn split_key(bytes: &[u8]) -> Result<(&[u8], &[u8])> {
    let (length, rest) = codec::split::<usize>(bytes)?;
    rest.split_at_checked(length).ok_or_else(|| malformed("an index ends early"))
}
