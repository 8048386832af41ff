//! A run: puts and deletes in key order, in the one form that serves the log, memory and disk.
//!
//! ```text
//! run   = block* | filters (sealed) | index (sealed) | index length (4)
//! block = values section | keys section
//! ```
//! Each section is checksummed by itself, so finding out that an entry is shadowed never touches its
//! value. Most are not compressed, and in memory they are read in place. Blocks and their filters
//! stand alone, so a merge can copy them whole.

mod builder;
mod cursor;
pub(crate) mod filter;
mod index;
mod keys;
mod pages;
mod section;

use std::sync::Arc;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Error, Result};

pub(crate) use builder::BLOCK_BYTES;
pub use builder::RunBuilder;
pub(crate) use cursor::{Contents, Cursor, Source};
pub(crate) use index::{Index, Totals, is_whole};
pub(crate) use keys::is_exact;
pub(crate) use pages::{MIN_PAGE_BYTES, Pages};
pub(crate) use section::Section;

/// Puts and deletes with distinct keys, in key order. Cheap to clone.
#[derive(Clone)]
pub struct Run {
    encoded: Bytes,
    index: Arc<Index>,
    /// See [`RunBuilder::transient`]. It is stored beside the run.
    pub(crate) is_transient: bool,
}

/// The checksum of a run's index, which has those of all its blocks.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Fingerprint([u8; 4]);

impl Fingerprint {
    /// It is followed by the index's length.
    const FROM_END_BYTES: u64 = 8;

    pub fn read(run_bytes: u64, read: impl Fn(u64, usize) -> Result<Bytes>) -> Result<Self> {
        let offset = run_bytes.checked_sub(Self::FROM_END_BYTES);
        let mut stored = read(offset.ok_or_else(|| malformed("a run is too short"))?, 4)?;
        Ok(Self(stored.get_u32().to_be_bytes()))
    }

    pub fn check(self, run_bytes: u64, read: impl Fn(u64, usize) -> Result<Bytes>) -> Result<()> {
        match Self::read(run_bytes, read)? == self {
            true => Ok(()),
            false => Err(malformed("a run is not the one that was saved")),
        }
    }
}

impl Run {
    /// Reads the index of a run that has come under a checksum.
    pub(crate) fn decode(encoded: Bytes, is_transient: bool) -> Result<Self> {
        let read = |offset, bytes| Ok(encoded.slice(offset as usize..offset as usize + bytes));
        let index = Arc::new(Index::read(Index::locate(encoded.len() as u64, read)?, read)?);
        Ok(Self { encoded, index, is_transient })
    }

    /// The number of puts and deletes.
    pub fn len(&self) -> usize {
        self.index.totals.entries as usize
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn encoded_bytes(&self) -> usize {
        self.encoded.len()
    }

    /// The same run, without the room that its builder had to spare.
    pub(crate) fn trimmed(self) -> Self {
        Self { encoded: Bytes::copy_from_slice(&self.encoded), ..self }
    }

    pub(crate) fn encoded(&self) -> &Bytes {
        &self.encoded
    }

    pub(crate) fn index(&self) -> &Arc<Index> {
        &self.index
    }

    /// Visits every key with its value, or with `None` for a delete.
    pub fn for_each(&self, mut visit: impl FnMut(&[u8], Option<&[u8]>)) -> Result<()> {
        let mut cursor = Cursor::new(self.clone())?;
        while cursor.key().is_some() {
            let (key, value) = cursor.entry()?;
            visit(key, value);
            cursor.advance()?;
        }
        Ok(())
    }
}

impl Source for Run {
    fn contents(&self) -> Contents {
        Contents::Whole(self.index.clone())
    }

    fn read_bytes(&self, offset: u64, bytes: usize) -> Result<Bytes> {
        Ok(self.encoded.slice(offset as usize..offset as usize + bytes))
    }

    fn read(&self, offset: u64, section: Section) -> Result<Bytes> {
        self.read_bytes(offset, section.stored_bytes as usize)
    }
}

impl std::fmt::Debug for Run {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Run({} entries, {} bytes)", self.len(), self.encoded_bytes())
    }
}

pub(crate) fn malformed(what: &str) -> Error {
    Code::CORRUPTED.error(format!("view state is damaged: {what}"))
}
