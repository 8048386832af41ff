//! How long the log's syncs take, which tells a node that its disk is slow.
//!
//! A group commits without its slowest disk, but a replica applies only what its own has synced. So
//! a slow disk costs nothing while its node only follows, and a sync for every step while it leads.
//! Each node says how long its syncs take, and one that stays far behind its peers gives up its
//! leads unasked. When most disks are slow, moving leaders would not help, and none moves.

use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// A disk lags while its syncs take this many times as long as most peers', and this much more.
const FACTOR: u32 = 4;
const MARGIN_MS: u32 = 80;
/// It is slow once it has spent this long in such syncs.
const LAGGING_TICKS: u32 = 8;
/// Leads return to it after this long, so that a disk which falters again and again moves none.
const RECOVERY_TICKS: u32 = 200;

/// Times the writer's syncs, for the driver to read.
#[derive(Default)]
pub(crate) struct SyncTimer(Mutex<(Duration, Option<Instant>)>);

#[derive(Clone, Copy, Default)]
pub(crate) struct SyncTime {
    /// That of the last sync, or of the running one if that is longer already.
    pub ms: u32,
    pub is_running: bool,
}

impl SyncTimer {
    pub fn start(&self) {
        self.0.lock().1 = Some(Instant::now());
    }

    pub fn stop(&self) -> Duration {
        let (last, started) = &mut *self.0.lock();
        *last = started.take().map_or(Duration::ZERO, |at| at.elapsed());
        *last
    }

    pub fn read(&self) -> SyncTime {
        let (last, started) = *self.0.lock();
        let longer = started.map_or(last, |at| at.elapsed().max(last));
        SyncTime { ms: longer.as_millis() as u32, is_running: started.is_some() }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum DiskSpeed {
    #[default]
    Normal,
    /// It was slow a moment ago. Its node takes a lead only from one that must give it up.
    Recovering,
    /// Its node leads only if no other will.
    Slow,
}

/// What a peer has said of its disk.
#[derive(Clone, Copy)]
pub(crate) struct PeerDisk {
    pub sync_ms: u32,
    /// Its last sync ended at most this long ago.
    pub unsynced_ticks: u32,
}

#[derive(Default)]
pub(crate) struct DiskJudge {
    lagging_ticks: u32,
    recovery_ticks: u32,
}

impl DiskJudge {
    pub fn tick(
        &mut self,
        own: SyncTime,
        peers: impl Iterator<Item = PeerDisk> + Clone,
    ) -> DiskSpeed {
        let most = |are: &dyn Fn(&PeerDisk) -> bool| {
            2 * peers.clone().filter(are).count() > peers.clone().count()
        };
        let lags = most(&|peer| own.ms.saturating_sub(MARGIN_MS) / FACTOR > peer.sync_ms);
        self.lagging_ticks = if lags { self.lagging_ticks + u32::from(own.is_running) } else { 0 };
        // Idle peers may not have tried their disks since a stall that they all share began.
        if self.lagging_ticks >= LAGGING_TICKS && most(&|it| it.unsynced_ticks < self.lagging_ticks)
        {
            self.recovery_ticks = RECOVERY_TICKS;
            return DiskSpeed::Slow;
        }
        self.recovery_ticks = self.recovery_ticks.saturating_sub(1);
        if self.recovery_ticks > 0 { DiskSpeed::Recovering } else { DiskSpeed::Normal }
    }
}
