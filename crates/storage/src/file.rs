//! A region's immutable files, which live as long as a checkpoint, a scan or a transfer needs them.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use tidemark_base::{Code, Error, Result, direct, env};

/// A large file is written and synced in pieces, so that a log's sync never queues behind much of it.
const PIECE_BYTES: usize = 1 << 20;
const PIECES_PER_SYNC: usize = 2;
/// A smaller segment is likely to be read for a merge.
const MIN_UNCACHED_BYTES: usize = 4 << 20;

/// Whether a new file is likely to be read soon. If not, a large one goes around the page cache.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Caching {
    Keep,
    Bypass,
}

/// A file that is deleted with its last handle, unless the manifest on disk may name it.
#[derive(Debug)]
pub struct OwnedFile {
    path: PathBuf,
    is_listed: AtomicBool,
    written_at: OnceLock<Option<SystemTime>>,
}

impl OwnedFile {
    /// Writes and syncs a new file. Its name is durable once the folder is synced.
    pub fn create(dir: &Path, extension: &str, contents: &[u8], caching: Caching) -> Result<Self> {
        let owned = Self::unused(dir, extension);
        let file = File::create_new(&owned.path)?;
        let bypasses = caching == Caching::Bypass && contents.len() >= MIN_UNCACHED_BYTES;
        let around = bypasses.then(|| direct::open(&owned.path, File::options().write(true)));
        let (around, (blocks, rest)) =
            (around.flatten(), contents.split_at(direct::block_start(contents.len())));
        for (index, piece) in blocks.chunks(PIECE_BYTES).enumerate() {
            if around.is_none() && index > 0 && index.is_multiple_of(PIECES_PER_SYNC) {
                file.sync_data()?;
            }
            direct::write_at(around.as_ref(), &file, piece, index * PIECE_BYTES)?;
        }
        direct::write_at(None, &file, rest, blocks.len())?;
        file.sync_all()?;
        Ok(owned)
    }

    pub fn create_with(
        dir: &Path,
        extension: &str,
        write: impl FnOnce(&mut File) -> Result<()>,
    ) -> Result<Self> {
        let owned = Self::unused(dir, extension);
        let mut file = File::create_new(&owned.path)?;
        write(&mut file)?;
        file.sync_all()?;
        Ok(owned)
    }

    /// Moves in a synced file, under a new name because a handle to an old copy may still be open.
    pub fn adopt(dir: &Path, extension: &str, source: &Path) -> Result<Self> {
        let owned = Self::unused(dir, extension);
        fs::rename(source, &owned.path)?;
        Ok(owned)
    }

    /// A file that the manifest on disk names.
    pub fn listed(dir: &Path, name: &str) -> Self {
        Self { path: dir.join(name), is_listed: true.into(), written_at: OnceLock::new() }
    }

    /// Names are random, so that no replica and no earlier life of this one has used them.
    fn unused(dir: &Path, extension: &str) -> Self {
        let path = dir.join(format!("{:016x}.{extension}", env::random()));
        Self { path, is_listed: false.into(), written_at: OnceLock::new() }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The same for all links to it.
    pub fn inode(&self) -> Option<u64> {
        self.path.metadata().ok().map(|metadata| metadata.ino())
    }

    /// How long ago it was written, by this machine's clock.
    pub fn age(&self) -> Duration {
        let written = self.written_at.get_or_init(|| self.path.metadata().ok()?.modified().ok());
        written.and_then(|at| at.elapsed().ok()).unwrap_or_default()
    }

    /// For a new file with the same rows. If this fails, they only go cold later.
    pub fn take_age_of(&self, older: &Self) {
        let written = SystemTime::now() - older.age();
        _ = std::fs::File::open(&self.path).and_then(|file| file.set_modified(written));
    }

    pub fn name(&self) -> String {
        self.path.file_name().unwrap_or_default().to_string_lossy().into_owned()
    }

    pub fn set_listed(&self, is_listed: bool) {
        self.is_listed.store(is_listed, SeqCst);
    }

    pub fn corrupted(&self, what: impl std::fmt::Display) -> Error {
        Code::CORRUPTED.error(format!("{} is damaged: {what}", self.path.display()))
    }

    pub fn read_error(&self, error: std::io::Error) -> Error {
        tidemark_base::fs::read_error(&self.path, error)
    }

    pub fn on_disk(&self) -> Result<direct::OnDisk> {
        direct::OnDisk::open(&self.path).map_err(|error| self.read_error(error))
    }
}

impl Drop for OwnedFile {
    fn drop(&mut self) {
        if !self.is_listed.load(SeqCst) {
            // Whatever stays behind is removed when the region next opens.
            let _ = fs::remove_file(&self.path);
        }
    }
}
