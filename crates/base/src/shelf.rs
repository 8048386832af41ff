//! A place for one small value that is replaced whole: a file, or memory in the simulator.

use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::{Result, fs};

#[derive(Clone)]
pub enum Shelf {
    File(PathBuf),
    Memory(Arc<Mutex<Option<Bytes>>>),
}

impl Shelf {
    pub fn in_memory(contents: Option<Bytes>) -> Self {
        Self::Memory(Arc::new(Mutex::new(contents)))
    }

    pub fn get(&self) -> Result<Option<Bytes>> {
        match self {
            Self::File(path) => Ok(fs::read_if_present(path)
                .map_err(|error| fs::read_error(path, error))?
                .map(Bytes::from)),
            Self::Memory(slot) => Ok(slot.lock().clone()),
        }
    }

    /// Durably replaces the contents. Blocks.
    pub fn put(&self, contents: Bytes) -> Result<()> {
        match self {
            Self::File(path) => fs::write_atomically(path, &contents)?,
            Self::Memory(slot) => *slot.lock() = Some(contents),
        }
        Ok(())
    }

    /// As [`Self::clear`], but a file stays beside its place with the extension `damaged`.
    pub fn set_aside(&self) -> Result<()> {
        match self {
            Self::File(path) if path.exists() => {
                std::fs::rename(path, path.with_added_extension("damaged"))?;
                Ok(fs::sync_parent(path)?)
            }
            _ => self.clear(),
        }
    }

    pub fn clear(&self) -> Result<()> {
        match self {
            Self::File(path) if path.exists() => {
                std::fs::remove_file(path)?;
                fs::sync_parent(path)?;
            }
            Self::File(_) => {}
            Self::Memory(slot) => *slot.lock() = None,
        }
        Ok(())
    }
}
