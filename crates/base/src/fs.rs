//! Files that survive a power cut, and files whose unwritten pages are kept few.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use parking_lot::Mutex;

use crate::{Budget, Code, Error, Reservation};

/// A file that is still being written is not synced for less.
const MIN_SYNCED_BYTES: usize = 1 << 20;

/// Replaces a file so that a crash leaves either the old contents or the new.
pub fn write_atomically(path: &Path, contents: &[u8]) -> io::Result<()> {
    let draft = path.with_added_extension("draft");
    let mut file = File::create(&draft)?;
    file.write_all(contents)?;
    file.sync_all()?;
    fs::rename(&draft, path)?;
    sync_parent(path)
}

/// Reads a file, or returns `None` if there is none. A process that was killed may have replaced it
/// without the last sync, so that is made up for before anything rests on the contents.
pub fn read_if_present(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => read.and_then(|contents| sync_parent(path).map(|()| Some(contents))),
    }
}

/// Whether a failed read of a stored file shows damage: the file is missing or short, or the device
/// or the file system cannot give its bytes. Other failures, such as too many open files, may pass.
pub fn is_damage(error: &io::Error) -> bool {
    // File systems give the last two for a bad checksum or a broken structure of their own.
    #[cfg(target_os = "linux")]
    const UNREADABLE: [i32; 3] = [libc::EIO, libc::EBADMSG, libc::EUCLEAN];
    #[cfg(not(target_os = "linux"))]
    const UNREADABLE: [i32; 1] = [libc::EIO];
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof)
        || error.raw_os_error().is_some_and(|code| UNREADABLE.contains(&code))
}

/// The error for a failed read of a stored file, which is `XX001` if that [is damage](is_damage).
pub fn read_error(path: &Path, error: io::Error) -> Error {
    match is_damage(&error) {
        true => Code::CORRUPTED.error(format!("{} is damaged: {error}", path.display())),
        false => Code::IO_ERROR.error(format!("cannot read {}: {error}", path.display())),
    }
}

/// Creates a folder and its missing parents, and makes their names durable.
pub fn create_dir(path: &Path) -> io::Result<()> {
    let missing: Vec<_> = path.ancestors().take_while(|dir| !dir.exists()).collect();
    fs::create_dir_all(path)?;
    missing.into_iter().try_for_each(sync_parent)
}

/// Makes the creation, renaming or removal of `path` durable.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
    File::open(parent.unwrap_or(Path::new(".")))?.sync_all()
}

/// A file whose bytes count against a budget until they are synced, or it is dropped.
///
/// Unwritten pages count against a container's memory, and the kernel cannot take them back. Under
/// cgroup v1 it does not slow their writer either, so a large spill would get the node killed.
#[derive(Debug)]
pub struct PacedFile {
    pub file: File,
    budget: Budget,
    unsynced: Mutex<Reservation>,
}

impl PacedFile {
    pub fn new(file: File, budget: &Budget) -> Self {
        Self { file, budget: budget.clone(), unsynced: Mutex::new(budget.charge(0)) }
    }

    /// Counts bytes that have been written, and syncs the file if the budget is spent.
    pub fn wrote(&self, bytes: usize, is_last: bool) -> io::Result<()> {
        let mut unsynced = self.unsynced.lock();
        let total = unsynced.bytes() + bytes;
        unsynced.resize(total);
        drop(unsynced);
        let is_due = self.budget.is_exceeded() && (is_last || total >= MIN_SYNCED_BYTES);
        if is_due { self.sync() } else { Ok(()) }
    }

    pub fn unsynced_bytes(&self) -> usize {
        self.unsynced.lock().bytes()
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data().map(|()| self.unsynced.lock().resize(0))
    }
}
