//! How much room a disk has left, and who may use the last of it.
//!
//! Only an epoch makes room, and an epoch needs the log. So flushes, merges and copies stop before
//! the disk is full, and what they leave is the log's.

use std::io;
use std::path::Path;

pub const MAX_SLACK_BYTES: u64 = 1 << 30;
/// One part in this many of the slack is left for the log.
const SLACK_PER_LOG_BYTE: u64 = 8;

#[derive(Clone, Copy, Debug)]
pub struct Room {
    pub free_bytes: u64,
    /// Space is low below this: 1 GiB, or a tenth of a smaller disk.
    pub slack_bytes: u64,
}

impl Room {
    /// Of the disk that holds `path`. One that does not say has no end.
    #[allow(clippy::unnecessary_cast, reason = "the types differ between systems")]
    pub fn at(path: &Path) -> Self {
        let (free_bytes, disk_bytes) =
            nix::sys::statvfs::statvfs(path).map_or((u64::MAX, u64::MAX), |disk| {
                let block_bytes = disk.fragment_size() as u64;
                (disk.blocks_available() as u64 * block_bytes, disk.blocks() as u64 * block_bytes)
            });
        Self { free_bytes, slack_bytes: MAX_SLACK_BYTES.min(disk_bytes / 10) }
    }

    /// Fails as a full disk does, if so many more bytes would take room that is left for the log.
    pub fn check(self, bytes: u64) -> io::Result<()> {
        match bytes <= self.free_bytes.saturating_sub(self.slack_bytes / SLACK_PER_LOG_BYTE) {
            true => Ok(()),
            false => Err(io::Error::new(io::ErrorKind::StorageFull, "the last room is the log's")),
        }
    }
}
