//! Queries' spill files, whose unwritten pages are kept few, and which leave the log its room.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::error::Result;
use datafusion::execution::disk_manager::{DiskManager, DiskManagerMode};
use datafusion::execution::spill_file::{SpillFile, SpillWriter, TempFileFactory};
use futures::Stream;
use parking_lot::Mutex;
use tidemark_base::Budget;
use tidemark_base::fs::PacedFile;
use tidemark_base::room::Room;

/// Makes DataFusion's own files, and paces their writers.
pub(crate) struct Factory {
    dir: PathBuf,
    /// It makes a folder, so it waits for the first spill: a node must start on a full disk.
    manager: Mutex<Option<Arc<DiskManager>>>,
    budget: Budget,
}

struct Spill(Arc<dyn SpillFile>, Arc<PacedFile>);
struct Writer(Box<dyn SpillWriter>, Arc<PacedFile>, PathBuf);

impl Factory {
    pub fn new(dir: &Path, budget: &Budget) -> Self {
        Self { dir: dir.to_owned(), manager: Mutex::default(), budget: budget.clone() }
    }

    fn manager(&self) -> Result<Arc<DiskManager>> {
        let mut manager = self.manager.lock();
        if let Some(manager) = &*manager {
            return Ok(manager.clone());
        }
        // DataFusion fails if another factory makes it at the same time.
        std::fs::create_dir_all(&self.dir)?;
        let mode = DiskManagerMode::Directories(vec![self.dir.clone()]);
        Ok(manager.insert(DiskManager::builder().with_mode(mode).build()?.into()).clone())
    }
}

impl TempFileFactory for Factory {
    fn create_temp_file(&self, description: &str) -> Result<Arc<dyn SpillFile>> {
        let spill = self.manager()?.create_tmp_file(description)?;
        let file = File::open(spill.path().ok_or(io::Error::from(io::ErrorKind::NotFound))?)?;
        Ok(Arc::new(Spill(spill, Arc::new(PacedFile::new(file, &self.budget)))))
    }
}

impl SpillFile for Spill {
    fn path(&self) -> Option<&Path> {
        self.0.path()
    }

    fn size(&self) -> Option<u64> {
        self.0.size()
    }

    fn read_stream(&self) -> Result<Pin<Box<dyn Stream<Item = Result<Bytes>> + Send>>> {
        self.0.read_stream()
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        let path = self.path().map(Path::to_owned).unwrap_or_default();
        Ok(Box::new(Writer(self.0.open_writer()?, self.1.clone(), path)))
    }
}

impl Write for Writer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Room::at(&self.2).check(bytes.len() as u64)?;
        let written = self.0.write(bytes)?;
        self.1.wrote(written, false).map(|()| written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl SpillWriter for Writer {
    fn finish(&mut self) -> Result<()> {
        self.0.finish()?;
        Ok(self.1.wrote(0, true)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_spill_leaves_no_more_unsynced_than_its_budget() {
        let (dir, budget) = (tempfile::tempdir().unwrap(), Budget::new("tests", 2 << 20));
        let spill = Factory::new(dir.path(), &budget).create_temp_file("").unwrap();
        let mut writer = spill.open_writer().unwrap();
        for _ in 0..50 {
            writer.write_all(&[7; 100_000]).unwrap();
            assert!(!budget.is_exceeded());
        }
        assert_eq!((spill.size(), budget.used_bytes()), (Some(5_000_000), 800_000));
        drop((writer, spill));
        assert_eq!(budget.used_bytes(), 0);
    }
}
