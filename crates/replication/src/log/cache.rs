//! Keeps the log's older files out of the page cache.
//!
//! Small syncs go through it, and all do where there is no direct I/O. Only a follower that is far
//! behind reads those pages, and left there, they would push out the segments that queries read.

use std::fs::File;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::disk::file_path;
use super::os;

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
            // It is only advice, so a failure costs nothing.
            _ = File::open(file_path(dir, file)).map(|file| os::drop_cached_pages(&file));
        }
    }
}
