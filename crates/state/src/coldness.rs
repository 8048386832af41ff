//! Whether reads of a file wait for the disk, or find their bytes in the kernel's cache.
//!
//! Announcing a read costs half as much as one that finds them, so it is done only while they wait.
//! Races between readers only blur the counts.

use std::fs::File;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

/// A read that takes this much longer than copying its bytes has waited, or its thread has.
const WAIT: Duration = if cfg!(test) { Duration::ZERO } else { Duration::from_micros(30) };
const COPY_TIME_PER_BYTE: Duration = Duration::from_nanos(1);
/// Two waits within this many reads are the disk's.
const NEAR_READS: u32 = 8;
/// So many reads are then announced, since those that were do not show whether it is still needed.
const ANNOUNCED_READS: u32 = if cfg!(test) { 20 } else { 4096 };

#[derive(Default)]
pub struct Coldness {
    /// For how many more reads the last wait is near.
    near: AtomicU32,
    to_announce: AtomicU32,
}

impl Coldness {
    pub fn note(&self, bytes: usize, took: Duration) {
        if took < WAIT + COPY_TIME_PER_BYTE * bytes as u32 {
            count_down(&self.near);
        } else if self.near.swap(NEAR_READS, Relaxed) > 0 {
            self.to_announce.store(ANNOUNCED_READS, Relaxed);
        }
    }

    pub fn is_cold(&self) -> bool {
        self.to_announce.load(Relaxed) > 0
    }

    /// It is only advice, so a failure is left to the read.
    pub fn announce(&self, _file: &File, _offset: u64, _bytes: usize) {
        count_down(&self.to_announce);
        #[cfg(target_os = "linux")]
        {
            use nix::fcntl::{PosixFadviseAdvice::POSIX_FADV_WILLNEED, posix_fadvise};
            _ = posix_fadvise(_file, _offset as _, _bytes as _, POSIX_FADV_WILLNEED);
        }
    }
}

fn count_down(count: &AtomicU32) {
    if let Some(less) = count.load(Relaxed).checked_sub(1) {
        count.store(less, Relaxed);
    }
}
