//! A log in memory that behaves like a disk, for tests and simulation.
//!
//! A write takes time and lands in the middle of it. Dropping the runtime is therefore a power
//! cut: the write under way is either lost or saved without its writer knowing.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use raft::eraftpb::Entry;
use tidemark_base::room::{MAX_SLACK_BYTES, Room};
use tidemark_base::{ClusterId, Code, GroupId, Result, env};

use super::{Limits, Log, Placed, Space, Stored, Write};

/// How often a hung write looks whether it may go on.
const HUNG_POLL: Duration = Duration::from_millis(50);

/// Clones share their contents. [`MemoryLog::copy`] does not.
#[derive(Clone, Default)]
pub struct MemoryLog(Arc<Mutex<Disk>>);

#[derive(Clone, Default)]
struct Disk {
    groups: BTreeMap<GroupId, Group>,
    cluster: Option<ClusterId>,
    limits: Limits,
    max_latency: Duration,
    sync_delay: Duration,
    is_hung: bool,
    /// None if it has no end.
    free_bytes: Option<u64>,
}

#[derive(Clone, Default)]
struct Group {
    record: Bytes,
    entries: VecDeque<Entry>,
    is_damaged: bool,
}

impl MemoryLog {
    /// Each read and write takes a random time of up to `max_latency`.
    pub fn new(limits: Limits, max_latency: Duration) -> Self {
        Self(Arc::new(Mutex::new(Disk { limits, max_latency, ..Disk::default() })))
    }

    /// A backup of everything that is saved.
    pub fn copy(&self) -> Self {
        let disk = Disk { is_hung: false, free_bytes: None, ..self.0.lock().clone() };
        Self(Arc::new(Mutex::new(disk)))
    }

    /// While the disk hangs, no write completes.
    pub fn set_hung(&self, is_hung: bool) {
        self.0.lock().is_hung = is_hung;
    }

    /// Adds to the time of each write.
    pub fn set_sync_delay(&self, delay: Duration) {
        self.0.lock().sync_delay = delay;
    }

    pub fn set_space(&self, space: Space) {
        self.0.lock().free_bytes = match space {
            Space::Plenty => None,
            Space::Low => Some(MAX_SLACK_BYTES / 2),
            Space::Exhausted => Some(0),
        };
    }

    /// Has it report that so much more can be written before space is exhausted.
    pub fn set_spare_bytes(&self, bytes: u64) {
        self.0.lock().free_bytes = Some(MAX_SLACK_BYTES / 4 + bytes);
    }

    /// Makes reads of a group's entries fail their checksum, until they are wiped.
    pub fn damage(&self, group: GroupId) {
        self.0.lock().groups.entry(group).and_modify(|group| group.is_damaged = true);
    }

    /// Undoes damage that has not been found, and returns whether there was any.
    pub fn mend(&self) -> bool {
        let mend = |group: &mut Group| usize::from(std::mem::take(&mut group.is_damaged));
        self.0.lock().groups.values_mut().map(mend).sum::<usize>() > 0
    }

    async fn half_latency(&self) {
        let max_micros = self.0.lock().max_latency.as_micros() as u64 / 2;
        if max_micros > 0 {
            tokio::time::sleep(Duration::from_micros(env::random() % max_micros)).await;
        }
    }
}

impl Group {
    fn positions(&self) -> Range<u64> {
        let first = self.entries.front().map_or(0, |entry| entry.index);
        first..first + self.entries.len() as u64
    }

    fn apply(&mut self, write: &Write) {
        if write.wipes {
            *self = Self::default();
        }
        if let Some(first) = write.entries.first().filter(|_| !self.entries.is_empty()) {
            let held = self.positions();
            assert!((held.start..=held.end).contains(&first.index), "an append leaves a gap");
            self.entries.truncate((first.index - held.start) as usize);
        }
        self.entries.extend(write.entries.iter().cloned());
        if let Some(through) = write.truncates_through {
            self.entries.retain(|entry| entry.index > through);
        }
        self.record = write.record.clone();
    }
}

impl Log for MemoryLog {
    fn limits(&self) -> Limits {
        self.0.lock().limits
    }

    fn stored(&self) -> Vec<Stored> {
        let describe = |(&group, held): (&GroupId, &Group)| Stored {
            group,
            record: held.record.clone(),
            positions: held.positions(),
        };
        self.0.lock().groups.iter().map(describe).collect()
    }

    fn cluster(&self) -> Option<ClusterId> {
        self.0.lock().cluster
    }

    fn set_cluster(&self, cluster: ClusterId) -> BoxFuture<'static, Result<()>> {
        self.0.lock().cluster = Some(cluster);
        Box::pin(std::future::ready(Ok(())))
    }

    fn write(&self, writes: Arc<Vec<Write>>) -> BoxFuture<'static, Result<Vec<Placed>>> {
        let log = self.clone();
        Box::pin(async move {
            log.half_latency().await;
            let delay = log.0.lock().sync_delay;
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            while log.0.lock().is_hung {
                tokio::time::sleep(HUNG_POLL).await;
            }
            for write in writes.iter() {
                log.0.lock().groups.entry(write.group).or_default().apply(write);
            }
            log.half_latency().await;
            Ok(Vec::new())
        })
    }

    fn read(
        &self,
        group: GroupId,
        positions: Range<u64>,
        max_bytes: usize,
    ) -> BoxFuture<'static, Result<Vec<Entry>>> {
        let log = self.clone();
        Box::pin(async move {
            log.half_latency().await;
            let disk = log.0.lock();
            let is_whole =
                |it: &&Group| !it.is_damaged && it.positions().contains(&positions.start);
            let held = disk.groups.get(&group).filter(is_whole);
            let held = held.ok_or_else(|| Code::CORRUPTED.error("the entries cannot be read"))?;
            let wanted = held.entries.iter().filter(|entry| positions.contains(&entry.index));
            Ok(crate::store::take_bytes(wanted, max_bytes))
        })
    }

    fn reclaim(&self) -> BoxFuture<'static, Room> {
        let free_bytes = self.0.lock().free_bytes.unwrap_or(u64::MAX);
        Box::pin(std::future::ready(Room { free_bytes, slack_bytes: MAX_SLACK_BYTES }))
    }
}
