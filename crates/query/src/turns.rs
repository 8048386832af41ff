//! Admission: how many queries or tasks of a class run at once.
//!
//! Turns are given in order of arrival, but a costly query counts as arriving later. One that has lasted long goes into *overtime*, which frees
//! its slot for the next, so that a few long scans do not hold up all the others. Overtime has slots
//! of its own. While those are full a turn lasts longer, and then goes on without one. Either happens
//! only while memory is ample.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::Budget;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

const TURN: Duration = Duration::from_secs(2);
/// How long a turn waits for a slot in overtime.
const EXTENSION: Duration = Duration::from_secs(5);
/// No query lets later ones go first for longer.
const LONGEST_HANDICAP: Duration = Duration::from_secs(600);
const MIN_OVERTIME_SLOTS: usize = 4;
/// Memory is ample while less than one part in this many is in use.
const MEMORY_DIVISOR: usize = 3;

pub(crate) struct Turns {
    slots: Arc<Semaphore>,
    overtime: Arc<Semaphore>,
    /// Whoever gets a slot hands it to the first of these.
    waiting: Mutex<BTreeMap<(Instant, u64), oneshot::Sender<OwnedSemaphorePermit>>>,
    arrivals: AtomicU64,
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
        let (waiting, arrivals) = Default::default();
        Self { slots, overtime, waiting, arrivals, memory: memory.clone(), timers: timers.clone() }
    }

    pub(crate) async fn wait(&self) -> Option<Turn> {
        self.wait_behind(Duration::ZERO).await
    }

    /// Waits as if it arrived so much later.
    pub(crate) async fn wait_behind(&self, handicap: Duration) -> Option<Turn> {
        let (sender, mut own) = oneshot::channel();
        let place =
            (Instant::now() + handicap.min(LONGEST_HANDICAP), self.arrivals.fetch_add(1, Relaxed));
        self.waiting.lock().insert(place, sender);
        loop {
            let mut slot = tokio::select! {
                biased;
                slot = &mut own => return slot.ok().map(|slot| self.begin(slot)),
                slot = self.slots.clone().acquire_owned() => slot.ok()?,
            };
            let mut waiting = self.waiting.lock();
            // Some may have stopped waiting.
            while let Some(Err(unwanted)) = waiting.pop_first().map(|(_, first)| first.send(slot)) {
                slot = unwanted;
            }
        }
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
    async fn a_cheaper_query_goes_first_until_the_other_has_waited_long() {
        let memory = Budget::new("tests", 90);
        let (turns, _used) = (Turns::new(1, &memory, &Handle::current()), memory.charge(90));
        let (first, order) = (turns.take_now().unwrap(), Mutex::new(Vec::new()));
        let run = async |name, arrives_s, handicap_s| {
            tokio::time::sleep(Duration::from_secs(arrives_s)).await;
            let _turn = turns.wait_behind(Duration::from_secs(handicap_s)).await.unwrap();
            order.lock().push(name);
        };
        let release = async {
            let _gave_up = timeout(Duration::from_secs(50), turns.wait()).await;
            drop(first);
        };
        tokio::join!(run("long", 0, 30), run("short", 10, 1), run("late", 40, 1), release);
        assert_eq!(*order.lock(), ["short", "long", "late"]);
    }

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
