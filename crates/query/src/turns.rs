//! Admission: how many queries or tasks of a class run at once.
//!
//! Turns are given in order of arrival. One that has lasted long goes into *overtime*, which frees
//! its slot for the next, so that a few long scans do not hold up all the others. Overtime has slots
//! of its own. While those are full a turn lasts longer, and then goes on without one. Either happens
//! only while memory is ample.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::Budget;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

const TURN: Duration = Duration::from_secs(2);
/// How long a turn waits for a slot in overtime.
const EXTENSION: Duration = Duration::from_secs(5);
const MIN_OVERTIME_SLOTS: usize = 4;
/// Memory is ample while less than one part in this many is in use.
const MEMORY_DIVISOR: usize = 3;

pub(crate) struct Turns {
    slots: Arc<Semaphore>,
    overtime: Arc<Semaphore>,
    memory: Budget,
    /// Threads that no scan keeps busy.
    timers: Handle,
}

/// It lasts until it is dropped.
pub(crate) struct Turn {
    _slot: Arc<Mutex<Option<OwnedSemaphorePermit>>>,
    _timer: AbortOnDropHandle<()>,
}

impl Turns {
    pub(crate) fn new(slots: usize, memory: &Budget, timers: &Handle) -> Self {
        let [slots, overtime] =
            [slots, slots.max(MIN_OVERTIME_SLOTS)].map(|count| Arc::new(Semaphore::new(count)));
        Self { slots, overtime, memory: memory.clone(), timers: timers.clone() }
    }

    pub(crate) async fn wait(&self) -> Option<Turn> {
        self.slots.clone().acquire_owned().await.ok().map(|slot| self.begin(slot))
    }

    /// A turn, if nobody is waiting for one.
    pub(crate) fn take_now(&self) -> Option<Turn> {
        self.slots.clone().try_acquire_owned().ok().map(|slot| self.begin(slot))
    }

    fn begin(&self, slot: OwnedSemaphorePermit) -> Turn {
        let slot = Arc::new(Mutex::new(Some(slot)));
        let (held, overtime, memory) =
            (Arc::downgrade(&slot), self.overtime.clone(), self.memory.clone());
        let timer = self.timers.spawn(async move {
            loop {
                tokio::time::sleep(TURN).await;
                let spare = timeout(EXTENSION, overtime.clone().acquire_owned()).await;
                let Some(held) = held.upgrade() else { return };
                if memory.used_bytes() < memory.limit_bytes() / MEMORY_DIVISOR {
                    return *held.lock() = spare.ok().and_then(Result::ok);
                }
            }
        });
        Turn { _slot: slot, _timer: AbortOnDropHandle::new(timer) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn long_turns_make_way_while_there_is_memory() {
        let memory = Budget::new("tests", 90);
        let turns = Turns::new(1, &memory, &Handle::current());
        let next = async || timeout(TURN * 10, turns.wait()).await.ok().flatten();
        let (mut long, used) = (vec![turns.take_now().unwrap()], memory.charge(30));
        assert!(next().await.is_none());
        drop(used);
        for _ in 0..MIN_OVERTIME_SLOTS {
            long.push(next().await.unwrap());
        }
        // With overtime full, the next waits longer, unless one of those ends.
        assert!(timeout(TURN * 2, turns.wait()).await.is_err());
        long.remove(0);
        long.push(timeout(TURN / 2, turns.wait()).await.unwrap().unwrap());
        for _ in 0..10 {
            long.push(next().await.expect("endless turns keep nobody waiting for good"));
        }
        let _used = memory.charge(30);
        assert!(next().await.is_none());
    }
}
