//! How a query that has sent rows waits for memory.
//!
//! Any other query gives back what it holds, and starts again. This one cannot, so its operator waits
//! where it is. It may do so only if all who wait on the node would fit together once the others have
//! ended. So no two wait there for each other.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_base::{Budget, Reservation, stop};
use tokio::runtime::{Handle, RuntimeFlavor};

/// For this long a query waits while others have the memory that it needs.
pub(crate) const MEMORY_PATIENCE: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);

/// How long to pause before a query or task runs again, unless it has waited long enough.
pub(crate) fn pause_after(waited: Duration) -> Option<Duration> {
    let left = MEMORY_PATIENCE.checked_sub(waited)?;
    Some((PAUSE + waited / 2).min(left).min(LONGEST_PAUSE))
}

/// One query's on one node.
#[derive(Debug)]
pub(crate) struct Patience(Mutex<State>);

#[derive(Debug)]
struct State {
    /// What it needs in all, out of the budget of those who wait.
    claim: Reservation,
    threads: usize,
    since: Instant,
    /// Before `since`.
    waited: Duration,
}

impl Patience {
    pub(crate) fn new(waiters: &Budget) -> Self {
        let (claim, since) = (waiters.charge(0), Instant::now());
        Self(Mutex::new(State { claim, threads: 0, since, waited: Duration::ZERO }))
    }

    /// Blocks until `is_over` holds, if the query may wait for so much memory in all.
    pub(crate) fn wait(&self, all_bytes: usize, mut is_over: impl FnMut() -> bool) {
        let can_block =
            Handle::try_current().is_ok_and(|it| it.runtime_flavor() == RuntimeFlavor::MultiThread);
        let Some(deadline) = can_block.then(|| self.enter(all_bytes)).flatten() else { return };
        tokio::task::block_in_place(|| {
            while Instant::now() < deadline && stop::check().is_ok() && !is_over() {
                std::thread::sleep(PAUSE);
            }
        });
        self.leave();
    }

    fn enter(&self, all_bytes: usize) -> Option<Instant> {
        let mut state = self.0.lock();
        let lacking = all_bytes.saturating_sub(state.claim.bytes());
        state.claim.try_grow(lacking).ok()?;
        if state.threads == 0 {
            state.since = Instant::now();
        }
        state.threads += 1;
        Some(state.since + MEMORY_PATIENCE.saturating_sub(state.waited))
    }

    fn leave(&self) {
        let state = &mut *self.0.lock();
        state.threads -= 1;
        if state.threads == 0 {
            state.waited += state.since.elapsed();
            state.claim.resize(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queries_wait_together_only_if_they_would_fit_together() {
        let waiters = Budget::new("tests", 100);
        let [first, second] = [(); 2].map(|()| Patience::new(&waiters));
        assert!(first.enter(60).is_some() && first.enter(70).is_some());
        assert!(second.enter(31).is_none());
        first.leave();
        assert!(second.enter(31).is_none());
        first.leave();
        assert!(second.enter(100).is_some());
    }
}
