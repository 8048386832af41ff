//! Keeps the log's older files out of the page cache.
//!
//! Only a follower that is far behind reads them. Left there, they would push out the segments that
//! queries read, and each write would need fresh pages, which a virtual machine's host is slow to supply.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::disk::file_path;

/// This many of the newest files stay, for a follower that is a few seconds behind.
const CACHED_FILES: u64 = 8;

#[derive(Default)]
pub struct PageCache {
    first_cached: AtomicU64,
}

impl PageCache {
    /// `first` and `active` are the numbers of the log's oldest and newest files.
    pub fn trim(&self, dir: &Path, (first, active): (u64, u64)) {
        let end = active.saturating_sub(CACHED_FILES);
        for file in self.first_cached.fetch_max(end, Relaxed).max(first)..end {
            forget(&file_path(dir, file));
        }
    }
}

/// It is only advice, so a failure costs nothing.
#[cfg(target_os = "linux")]
fn forget(path: &Path) {
    use nix::fcntl::{PosixFadviseAdvice::POSIX_FADV_DONTNEED, posix_fadvise};
    if let Ok(file) = std::fs::File::open(path) {
        _ = posix_fadvise(&file, 0, 0, POSIX_FADV_DONTNEED);
    }
}

#[cfg(not(target_os = "linux"))]
fn forget(_: &Path) {}
