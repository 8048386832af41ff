//! Encodes a run. Values are written straight into it, and each block's keys follow them.

use std::sync::Arc;

use tidemark_base::{Result, codec};

use super::index::{Block, Index, Shape};
use super::keys::KeyWriter;
use super::section::Packer;
use super::{Run, filter, malformed};
use crate::order::append;

/// The size at which a block is closed, before compression.
pub const BLOCK_BYTES: usize = if cfg!(test) { 128 } else { 16 << 10 };
/// A run that is [sought in](RunBuilder::with_small_blocks) closes them at this size or number of entries.
const SMALL_BLOCK_BYTES: usize = if cfg!(test) { 80 } else { 4 << 10 };
const SMALL_BLOCK_ENTRIES: usize = if cfg!(test) { 8 } else { 96 };
/// An index is copied twice more on its way to a file.
const INDEX_WEIGHT: usize = if cfg!(test) { 0 } else { 3 };

/// Takes puts and deletes in strictly ascending key order, and panics on any other.
#[derive(Default)]
pub struct RunBuilder {
    /// The closed blocks, then the open one's values.
    encoded: Vec<u8>,
    filters: Vec<u8>,
    index: Index,
    keys: KeyWriter,
    open: OpenBlock,
    key_packer: Packer,
    value_packer: Packer,
    is_transient: bool,
    has_small_blocks: bool,
}

#[derive(Default)]
struct OpenBlock {
    value_bytes: usize,
    deletes: u32,
    first_key: Vec<u8>,
    hashes: Vec<u64>,
}

impl RunBuilder {
    pub fn new() -> Self {
        Self::default()
    }

    /// With room for a run of about this size.
    pub fn with_capacity(bytes: usize) -> Self {
        Self { encoded: Vec::with_capacity(bytes), ..Self::default() }
    }

    /// For values that will be deleted within a few hundred attempts, as a queue's are. They are
    /// not compressed, and unless they are small no merge copies them while they wait.
    pub fn transient(bytes: usize) -> Self {
        let mut builder = Self { is_transient: true, ..Self::with_capacity(bytes) };
        builder.value_packer.stop_compressing();
        builder
    }

    /// For a run so large that most look-ups read a block for one key.
    pub(crate) fn with_small_blocks(self) -> Self {
        Self { has_small_blocks: true, ..self }
    }

    /// The size and the number of entries at which it closes a block.
    #[inline]
    fn block_limits(&self) -> (usize, usize) {
        match self.has_small_blocks {
            true => (SMALL_BLOCK_BYTES, SMALL_BLOCK_ENTRIES),
            false => (BLOCK_BYTES, usize::MAX),
        }
    }

    /// Whether a block of another run is about as full as one of its own.
    pub(crate) fn suits(&self, block: &Block) -> bool {
        let ((bytes, entries), own) = (self.block_limits(), block.shape.entries as usize);
        let is_half_full = block.raw_bytes() >= bytes / 2 || own >= entries / 2;
        // One with a long value could not be much smaller.
        is_half_full && (block.raw_bytes() <= 2 * bytes || own <= 2 || !self.has_small_blocks)
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.push(key, None);
    }

    pub fn is_empty(&self) -> bool {
        self.keys.entries == 0 && self.index.totals.blocks == 0
    }

    pub fn finish(mut self) -> Run {
        self.close_block();
        self.encoded.extend_from_slice(&codec::seal(self.filters));
        let count = codec::to_vec(&self.index.blocks.len());
        let index = codec::seal([count, self.index.rows()].concat());
        self.encoded.extend_from_slice(&index);
        self.encoded.extend_from_slice(&(index.len() as u32).to_le_bytes());
        if self.has_small_blocks {
            self.index.shrink_to_fit();
        }
        let is_transient = self.is_transient;
        Run { encoded: self.encoded.into(), index: Arc::new(self.index), is_transient }
    }

    /// Adds a put, or a delete for `None`.
    #[inline]
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.try_push(key, value).expect("a run's keys must ascend");
    }

    /// Puts the value that `write` appends.
    #[inline]
    pub fn put_with(&mut self, key: &[u8], write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.encoded.len();
        write(&mut self.encoded);
        self.push_key(key, Some(self.encoded.len() - start)).expect("a run's keys must ascend");
    }

    #[inline]
    pub(crate) fn try_push(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        append(&mut self.encoded, value.unwrap_or_default());
        self.push_key(key, value.map(<[u8]>::len))
    }

    #[inline]
    fn push_key(&mut self, key: &[u8], value_bytes: Option<usize>) -> Result<()> {
        let (is_first, open) = (self.is_empty(), &mut self.open);
        if self.keys.entries == 0 {
            key.clone_into(&mut open.first_key);
        }
        if !self.keys.push(key, open.value_bytes, value_bytes) && !is_first {
            return Err(malformed("a run's keys are out of order"));
        }
        open.hashes.push(filter::hash(key));
        open.value_bytes += value_bytes.unwrap_or(0);
        open.deletes += u32::from(value_bytes.is_none());
        let (bytes, entries) = self.block_limits();
        if self.open.value_bytes + self.keys.size_bytes() >= bytes || self.keys.entries >= entries {
            self.close_block();
        }
        Ok(())
    }

    /// Adds a block of another run as it is.
    pub(crate) fn push_block(
        &mut self,
        (shape, [first, last]): (Shape, [&[u8]; 2]),
        stored: &[u8],
        filter: &[u8],
    ) {
        self.close_block();
        self.encoded.extend_from_slice(stored);
        self.filters.extend_from_slice(filter);
        self.index.push(shape, first, last);
        self.keys.last.set(last);
    }

    /// The closed blocks that have not been drained.
    pub(crate) fn closed(&self) -> &[u8] {
        &self.encoded[..self.encoded.len() - self.open.value_bytes]
    }

    /// What the closed blocks take with their index, which is most of it if long keys compress well.
    pub(crate) fn closed_bytes(&self) -> usize {
        self.closed().len() + self.index.heap_bytes() * INDEX_WEIGHT
    }

    /// Forgets the closed blocks, which the caller has written to a file.
    pub(crate) fn drain(&mut self, frees_room: bool) {
        self.encoded.drain(..self.closed().len());
        if frees_room {
            self.encoded.shrink_to_fit();
        }
    }

    /// Takes the filters and the index of the blocks that were closed since the last call.
    pub(crate) fn take_summaries(&mut self) -> (Vec<u8>, Index) {
        let rest = Index::after(self.index.totals);
        (std::mem::take(&mut self.filters), std::mem::replace(&mut self.index, rest))
    }

    pub(crate) fn close_block(&mut self) {
        let (open, entries) = (&mut self.open, self.keys.entries);
        if entries == 0 {
            return;
        }
        let start = self.encoded.len() - std::mem::take(&mut open.value_bytes);
        let values = self.value_packer.pack(&mut self.encoded, start, entries);
        let start = self.encoded.len();
        self.keys.finish(&mut self.encoded);
        let shape = Shape {
            values,
            keys: self.key_packer.pack(&mut self.encoded, start, entries),
            entries: entries as u32,
            deletes: std::mem::take(&mut open.deletes),
            filter: filter::FilterKind::Mixed,
        };
        self.index.push(shape, &open.first_key, self.keys.last.get());
        filter::append(&mut self.filters, &open.hashes);
        open.hashes.clear();
    }
}
