//! Where a node keeps the logs of all its replicas.
//!
//! For each group there is a run of entries and one small record that describes it. They are
//! written together, and every write is synced.

mod batch;
mod cache;
mod disk;
mod files;
mod memory;
mod reserve;
mod tail;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
pub use disk::DiskLog;
use futures::future::BoxFuture;
pub use memory::MemoryLog;
use raft::eraftpb::Entry;
pub use reserve::Reserve;
use serde::{Deserialize, Serialize};
use tidemark_base::machine::Logged;
use tidemark_base::room::Room;
use tidemark_base::{ClusterId, Error, GroupId, Result};

pub trait Log: Send + Sync + 'static {
    /// The sizes that suit this log.
    fn limits(&self) -> Limits;

    /// What is stored for each group. It does not touch the disk.
    fn stored(&self) -> Vec<Stored>;

    /// The cluster whose replicas these are, if that has been saved. It does not touch the disk.
    fn cluster(&self) -> Option<ClusterId>;

    fn set_cluster(&self, cluster: ClusterId) -> BoxFuture<'static, Result<()>>;

    /// Saves the writes in order, all or none, with one sync. It syncs even if there are none.
    /// Only one runs at a time. After `DISK_FULL` it may be tried again.
    fn write(&self, writes: Arc<Vec<Write>>) -> BoxFuture<'static, Result<Vec<Placed>>>;

    /// Reads entries from the start of `positions`: about `max_bytes` of them, and at least one.
    fn read(
        &self,
        group: GroupId,
        positions: Range<u64>,
        max_bytes: usize,
    ) -> BoxFuture<'static, Result<Vec<Entry>>>;

    /// Gives back the room of truncated entries, and tells how much is left.
    fn reclaim(&self) -> BoxFuture<'static, Room>;

    /// The damaged entries that have kept room from being given back since the last call, at most
    /// one of each group. Their replicas must drop them.
    fn take_unreadable(&self) -> Vec<(GroupId, u64, Error)> {
        Vec::new()
    }

    /// Resolves when no work is under way, not even work whose future was dropped.
    fn idle(&self) -> BoxFuture<'_, ()> {
        Box::pin(std::future::ready(()))
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Stored {
    pub group: GroupId,
    pub record: Bytes,
    /// The positions of its entries. Any beside those that the record describes are left over from
    /// a write that was cut short, or were dropped and have come back with the restart.
    pub positions: Range<u64>,
}

/// One group's part of a sync. Its fields take effect in this order.
#[derive(Clone, Debug)]
pub struct Write {
    pub group: GroupId,
    /// Drops all entries.
    pub wipes: bool,
    /// These replace the entry at their first position, and all after it. If the log has any
    /// entries, even left over, that position must be one of theirs or the next.
    pub entries: Vec<Entry>,
    /// Drops the entries up to and including this position.
    pub truncates_through: Option<u64>,
    pub record: Bytes,
    /// No other voter will have these entries, so damage to them must never pass for a torn write.
    pub is_only_copy: bool,
}

/// Where the payload of an entry has been saved. A log need not tell.
#[derive(Clone, Debug)]
pub struct Placed {
    /// Which of the writes had the entry.
    pub write: usize,
    pub position: u64,
    pub term: u64,
    pub at: Logged,
}

impl Write {
    pub(crate) fn bytes(&self) -> usize {
        self.entries.iter().map(crate::store::weight).sum()
    }
}

/// How much room a disk has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Space {
    #[default]
    Plenty,
    /// Regions refuse new data. Epochs go on, so that logs are flushed and tables can be dropped.
    Low,
    /// Only elections, changes of membership and the smallest entries are written.
    Exhausted,
}

impl Space {
    pub(crate) fn of(room: Room) -> Self {
        match spare_bytes(room) {
            _ if room.free_bytes >= room.slack_bytes => Self::Plenty,
            1.. => Self::Low,
            0 => Self::Exhausted,
        }
    }
}

/// How much can be written before space is exhausted.
pub(crate) fn spare_bytes(room: Room) -> u64 {
    room.free_bytes.saturating_sub(room.slack_bytes / 4)
}

/// Bounds on memory and on the log.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Applied entries kept in memory for followers that are a little behind, over all groups.
    pub cache_bytes: usize,
    /// Proposals not yet applied, in one group. All groups but meta share twice this.
    pub proposed_bytes: usize,
    /// Entries waiting for the disk. Beyond this, followers drop appends, which are sent again.
    /// As much again may wait to be looked at.
    pub unsynced_bytes: usize,
    /// A group's log that is kept for a dead member. A live one is given eight times this.
    pub retained_bytes: usize,
    /// One append, unless it is a single entry.
    pub append_bytes: usize,
    /// One read of old entries, unless it is a single entry.
    pub read_bytes: usize,
}

impl Limits {
    /// For a node that has this much memory to share out. Proposals are their senders' memory.
    pub fn for_memory(bytes: usize) -> Self {
        let most = Self::default();
        Self {
            cache_bytes: most.cache_bytes.min(bytes / 64),
            unsynced_bytes: most.unsynced_bytes.min(bytes / 16),
            // A group may have many appends on their way to each follower.
            append_bytes: most.append_bytes.min(bytes / 4096),
            read_bytes: most.read_bytes.min(bytes / 256),
            ..most
        }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            cache_bytes: 128 << 20,
            proposed_bytes: 256 << 20,
            unsynced_bytes: 768 << 20,
            retained_bytes: 128 << 20,
            append_bytes: 1 << 20,
            read_bytes: 4 << 20,
        }
    }
}
