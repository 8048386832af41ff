//! What a node knows of whether a peer is there. It outlives connections, so that a peer's absence
//! is found out once, and not again by each call. It only ever decides how long to wait.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Liveness {
    /// Nothing speaks against it. Any byte from a peer makes it so.
    Presumed,
    /// Its host has refused a connection, or something outside this crate has found it gone.
    Suspected,
    /// It has left this node's own pings unanswered for as long as fails a call.
    Silent,
}

#[derive(Default)]
pub struct LivenessCell(AtomicU8);

impl LivenessCell {
    pub fn get(&self) -> Liveness {
        [Liveness::Presumed, Liveness::Suspected, Liveness::Silent][self.0.load(Relaxed) as usize]
    }

    pub fn set(&self, liveness: Liveness) {
        // Every read of a socket comes here, and should leave the cache line shared.
        if self.get() != liveness {
            self.0.store(liveness as u8, Relaxed);
        }
    }

    pub fn worsen(&self, liveness: Liveness) {
        self.0.fetch_max(liveness as u8, Relaxed);
    }
}
