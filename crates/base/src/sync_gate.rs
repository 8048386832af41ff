//! Keeps a machine's checkpoints behind its own log.
//!
//! A leader may apply entries that a majority has synced while its own disk has not. A checkpoint
//! that held those would not meet the log after a power cut, so it waits at this gate.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

use crate::{Code, Position, Result, env};

/// A checkpoint that has waited this long is left for later.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct SyncGate {
    /// The first position of each run of entries that are applied, and not yet synced here.
    unsynced: Mutex<BTreeSet<Position>>,
    opened: Condvar,
}

/// Holds up checkpoints from one position on. One that is merely dropped does so for good, as the
/// log has then stopped without syncing.
#[must_use]
pub struct SyncHold(Arc<SyncGate>, Position);

impl SyncGate {
    /// Is called before the entry at `first` is applied.
    pub fn hold(self: &Arc<Self>, first: Position) -> SyncHold {
        self.unsynced.lock().insert(first);
        SyncHold(self.clone(), first)
    }

    /// Blocks until the log has synced all that is applied up to `position`. Fails with `40001` if
    /// that takes long, or at once in the simulator, whose one thread cannot wait.
    pub fn pass(&self, position: Position) -> Result<()> {
        let is_held = |all: &mut BTreeSet<_>| all.first().is_some_and(|first| *first <= position);
        let mut unsynced = self.unsynced.lock();
        if !env::is_simulated() {
            self.opened.wait_while_for(&mut unsynced, is_held, LONGEST_WAIT);
        }
        match is_held(&mut unsynced) {
            true => Err(Code::RETRY.error(format!("the log has yet to sync position {position}"))),
            false => Ok(()),
        }
    }
}

impl SyncHold {
    /// The log has synced its entries.
    pub fn release(self) {
        self.0.unsynced.lock().remove(&self.1);
        self.0.opened.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpoint_waits_only_for_the_entries_that_it_holds() {
        let gate = Arc::<SyncGate>::default();
        let [first, _later] = [5, 9].map(|position| gate.hold(Position(position)));
        gate.pass(Position(4)).unwrap();
        std::thread::scope(|scope| {
            let waiting = scope.spawn(|| gate.pass(Position(8)));
            first.release();
            waiting.join().unwrap().unwrap();
        });
        env::simulate(<_>::default());
        assert!(gate.pass(Position(9)).is_err());
    }
}
