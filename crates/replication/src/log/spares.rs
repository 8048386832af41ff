//! Purged files, kept to become the log's next ones.
//!
//! A purge frees gigabytes at once. Deleting them has the file system discard their blocks, which
//! competes with the log's syncs for seconds. So they are kept while there is room, and those that
//! the log turns out not to need are deleted a few at a time.
//!
//! Invariant: a file takes a log file's name only when all after its header durably reads as zeros.
//! So recovery never meets stale bytes, and a crash just after the renaming leaves an empty log file.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::disk::FILE_BYTES;
use super::os;
use super::tail::FILE_HEADER_BYTES;

const EXTENSION: &str = "spare";
/// Purges follow checkpoints, which are at most about a minute apart.
const KEPT_FOR: Duration = Duration::from_secs(90);
/// More than the log fills between two turns of upkeep.
const BLANK_FILES: usize = 16;
const DELETIONS_PER_TURN: usize = 2;

struct Spare {
    path: PathBuf,
    purged_at: Instant,
}

/// Each queue has its oldest first. No lock is held over a call to the file system.
#[derive(Default)]
pub struct Spares {
    blank: Mutex<VecDeque<Spare>>,
    used: Mutex<VecDeque<Spare>>,
}

impl Spares {
    /// Takes over those of an earlier run, of which none is trusted to be blank.
    pub fn find(dir: &Path) -> io::Result<Self> {
        let spares = Self::default();
        for entry in dir.read_dir()? {
            let path = entry?.path();
            if path.extension().is_some_and(|it| it == EXTENSION) {
                spares.used.lock().push_back(Spare { path, purged_at: Instant::now() });
            }
        }
        Ok(spares)
    }

    /// Takes a file out of the log.
    pub fn keep(&self, purged: &Path) -> io::Result<()> {
        let path = purged.with_added_extension(EXTENSION);
        // A full disk may have no room for the longer name.
        if fs::rename(purged, &path).is_err() {
            return fs::remove_file(purged);
        }
        self.used.lock().push_back(Spare { path, purged_at: Instant::now() });
        Ok(())
    }

    /// Puts a blank file at `path`, if there is one.
    pub fn reuse_as(&self, path: &Path) {
        let spare = self.blank.lock().pop_front();
        if let Some(spare) = spare.filter(|spare| fs::rename(&spare.path, path).is_err()) {
            _ = fs::remove_file(spare.path);
        }
    }

    pub fn bytes(&self) -> u64 {
        let blank = self.blank.lock().len();
        (blank + self.used.lock().len()) as u64 * FILE_BYTES
    }

    /// Deletes the oldest, if it was purged by then. Returns whether it did.
    fn delete_one(&self, purged_by: Instant) -> bool {
        let pop = |queue: &Mutex<VecDeque<Spare>>| {
            queue.lock().pop_front_if(|spare| spare.purged_at <= purged_by)
        };
        let spare = pop(&self.used).or_else(|| pop(&self.blank));
        spare.map(|spare| fs::remove_file(spare.path)).is_some()
    }

    /// Deletes files until they take no more than `bytes`. Returns whether there were any to delete.
    pub fn shrink_to(&self, bytes: u64) -> bool {
        let mut has_deleted = false;
        while self.bytes() > bytes && self.delete_one(Instant::now()) {
            has_deleted = true;
        }
        has_deleted
    }

    /// One turn of upkeep.
    pub fn tend(&self, now: Instant) {
        if let Some(purged_by) = now.checked_sub(KEPT_FOR) {
            (0..DELETIONS_PER_TURN).for_each(|_| _ = self.delete_one(purged_by));
        }
        while self.blank.lock().len() < BLANK_FILES {
            let Some(spare) = self.used.lock().pop_front() else { break };
            match blank(&spare.path) {
                Ok(()) => self.blank.lock().push_back(spare),
                Err(_) => _ = fs::remove_file(spare.path),
            }
        }
    }
}

/// Fails where the file system cannot do it without writing, as on tmpfs.
fn blank(path: &Path) -> io::Result<()> {
    // Otherwise a power cut could bring the file back into the log, emptied.
    tidemark_base::fs::sync_parent(path)?;
    let file = File::options().write(true).open(path)?;
    let metadata = file.metadata()?;
    if metadata.nlink() != 1 || metadata.len() < FILE_HEADER_BYTES as u64 {
        return Err(io::Error::other("the file has another name too, or no header"));
    }
    file.set_len(FILE_BYTES)?;
    os::zero(&file, FILE_HEADER_BYTES, FILE_BYTES as usize - FILE_HEADER_BYTES)?;
    file.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn purged(dir: &Path, count: usize) -> Spares {
        let spares = Spares::default();
        for number in 0..count {
            let path = dir.join(number.to_string());
            fs::write(&path, [7; 5000]).unwrap();
            spares.keep(&path).unwrap();
        }
        spares
    }

    #[test]
    fn files_that_are_not_needed_go_a_few_at_a_time_or_at_once_for_room() {
        let dir = tempfile::tempdir().unwrap();
        let count = || dir.path().read_dir().unwrap().count();
        let spares = purged(dir.path(), 7);
        assert!(!spares.delete_one(Instant::now() - Duration::from_secs(30)));
        assert!(spares.shrink_to(5 * FILE_BYTES) && count() == 5);
        let spares = Spares::find(dir.path()).unwrap();
        spares.tend(Instant::now() + KEPT_FOR);
        let can_blank = spares.bytes() > 0;
        assert_eq!(count(), if can_blank { 5 - DELETIONS_PER_TURN } else { 0 });
        assert_eq!((spares.shrink_to(0), count()), (can_blank, 0));
    }

    #[test]
    fn a_file_is_not_used_before_it_is_blank_nor_blanked_under_another_name() {
        let dir = tempfile::tempdir().unwrap();
        let (spares, next, copy) =
            (purged(dir.path(), 1), dir.path().join("next"), dir.path().join("copy"));
        spares.reuse_as(&next);
        fs::hard_link(dir.path().join("0.spare"), &copy).unwrap();
        spares.tend(Instant::now());
        spares.reuse_as(&next);
        assert!(!next.exists() && fs::read(copy).unwrap() == [7; 5000]);
    }
}
