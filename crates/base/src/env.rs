//! The wall clock, randomness and blocking work: the doors through which a run could differ from
//! its replay. Code that the simulator runs uses these, and Tokio's timers, and nothing else.

use std::cell::Cell;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// The stack of every thread that plans or evaluates expressions, which is done by recursion. Only
/// what is used takes memory. It is four times what the releases had that put no limit on a view's
/// depth, so that any view that they could plan still fits.
pub const STACK_BYTES: usize = 64 << 20;

thread_local! {
    static SIMULATED_CLOCK: Cell<Option<Timestamp>> = const { Cell::new(None) };
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Microseconds since 1970, UTC. It may jump, so no timeout or safety rule rests on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timestamp(pub i64);

impl Timestamp {
    pub fn now() -> Self {
        SIMULATED_CLOCK.get().unwrap_or_else(|| {
            let since = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
            Self(since.as_micros() as i64)
        })
    }

    /// How long after `earlier` this is, or zero if it is not after it.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0).max(0) as u64)
    }
}

impl std::ops::Add<Duration> for Timestamp {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(span.as_micros().try_into().unwrap_or(i64::MAX)))
    }
}

/// Makes this thread a simulation's, and sets its wall clock. Seed it with [`seed_random`].
pub fn simulate(clock: Timestamp) {
    SIMULATED_CLOCK.set(Some(clock));
}

pub fn is_simulated() -> bool {
    SIMULATED_CLOCK.get().is_some()
}

pub fn seed_random(seed: u64) {
    fastrand::seed(seed);
}

/// A random number, for ids and jitter but not for secrets.
pub fn random() -> u64 {
    if is_simulated() {
        return fastrand::u64(..);
    }
    // The standard hasher's keys come from the system, so processes never share a sequence.
    std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), fastrand::u64(..))
}

/// Runs work that blocks or computes for long, off the asynchronous threads.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    if is_simulated() {
        return work();
    }
    match tokio::task::spawn_blocking(work).await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop the caller.
        Err(_) => std::future::pending().await,
    }
}

/// Runs work that changes nothing durable, so that a panic in it is an error and not the node's end.
pub fn contain<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    let was_contained = IS_CONTAINED.replace(true);
    let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
    IS_CONTAINED.set(was_contained);
    outcome.unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        Err(Error::internal(text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic")))
    })
}

/// Whether this thread is inside [`contain`].
pub fn is_contained() -> bool {
    IS_CONTAINED.get()
}

/// Stops the node, for a broken durable invariant or a failed sync.
pub fn halt(reason: impl std::fmt::Display) -> ! {
    assert!(!is_simulated() && !cfg!(test), "node halted: {reason}");
    eprintln!("tidemark: stopping this node: {reason}");
    std::process::abort()
}
