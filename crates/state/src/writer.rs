//! Writes a run of any size in bounded memory.
//!
//! A small run stays in memory. A large one's blocks go to a file of its own as they are made. Its
//! filters and index belong after the last of them, so they wait in files too once they are large.

use std::sync::Arc;

use tidemark_base::codec::{self, Seal};
use tidemark_base::{Budget, Code, Result};

use crate::RunBuilder;
use crate::files::{DataFile, Extent, Files};
use crate::layer::{Layer, Origin};

const MAX_BUFFERED_BYTES: usize = if cfg!(test) { 600 } else { 4 << 20 };
const MAX_DEFERRED_BYTES: usize = MAX_BUFFERED_BYTES / 4;

type Slot = Option<Arc<DataFile>>;

#[derive(Default)]
pub struct RunWriter {
    pub builder: RunBuilder,
    file: Slot,
    filters: Deferred,
    index: Deferred,
    blocks: usize,
}

/// A payload that follows the blocks: what is in its file, and then its buffer.
#[derive(Default)]
struct Deferred {
    file: Slot,
    buffer: Vec<u8>,
    seal: Seal,
}

impl RunWriter {
    pub fn new(builder: RunBuilder) -> Self {
        Self { builder, ..Self::default() }
    }

    /// Writes what the builder has closed, if that is enough.
    #[inline]
    pub fn write_if_due(&mut self, files: &mut Files) -> Result<()> {
        if self.builder.closed_bytes() > MAX_BUFFERED_BYTES { self.write(files) } else { Ok(()) }
    }

    fn write(&mut self, files: &mut Files) -> Result<()> {
        files.room().check(self.builder.closed_bytes() as u64)?;
        files.append(&mut self.file, self.builder.closed())?;
        self.builder.drain();
        let (filters, index) = self.builder.take_summaries();
        self.blocks = index.totals.blocks;
        self.filters.push(files, &filters)?;
        self.index.push(files, &index.rows())
    }

    /// The merged layer, unless it is empty.
    pub fn finish(mut self, files: &mut Files, budget: &Budget) -> Result<Option<Arc<Layer>>> {
        if self.builder.is_empty() {
            return Ok(None);
        }
        if self.file.is_none() {
            let run = self.builder.finish().trimmed();
            return Ok(Some(Layer::in_memory(&run, Origin::Merge, None, budget)));
        }
        self.builder.close_block();
        self.write(files)?;
        self.filters.copy_to(files, &mut self.file, &[])?;
        let bytes = self.index.copy_to(files, &mut self.file, &codec::to_vec(&self.blocks))?;
        let too_large = |_| Code::LIMIT_EXCEEDED.error("a run of view state is too large");
        let length = u32::try_from(bytes).map_err(too_large)?.to_le_bytes();
        let Extent { file, .. } = files.append(&mut self.file, &length)?;
        let layer = Layer::unopened(Extent::whole(file), None, Origin::Merge, budget);
        layer.open().map(|()| Some(layer))
    }
}

impl Deferred {
    fn push(&mut self, files: &mut Files, bytes: &[u8]) -> Result<()> {
        self.seal.update(bytes);
        self.buffer.extend_from_slice(bytes);
        if self.buffer.len() > MAX_DEFERRED_BYTES {
            files.append(&mut self.file, &std::mem::take(&mut self.buffer))?;
        }
        Ok(())
    }

    /// Appends `head` and the payload under one seal, and returns the size of that.
    fn copy_to(mut self, files: &mut Files, slot: &mut Slot, head: &[u8]) -> Result<u64> {
        let (mut seal, start) = (Seal::of(head), files.append(slot, head)?.offset);
        if let Some(written) = self.file.map(Extent::whole) {
            written.read_pieces(0..written.bytes, |piece| files.append(slot, piece).map(drop))?;
        }
        seal.append(&self.seal);
        self.buffer.extend(seal.trailer());
        Ok(files.append(slot, &self.buffer)?.file.bytes() - start)
    }
}
