//! What this process has sent to and received from its peers, for its metrics.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::frame::{Frame, HEADER_BYTES};

static SENT_BYTES: AtomicU64 = AtomicU64::new(0);
static RECEIVED_BYTES: AtomicU64 = AtomicU64::new(0);
static CONNECTIONS: AtomicU64 = AtomicU64::new(0);

/// Bytes are those of whole frames, without TCP's own.
pub struct Traffic {
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub connections: u64,
}

impl Traffic {
    pub fn of_process() -> Self {
        let [sent_bytes, received_bytes, connections] =
            [&SENT_BYTES, &RECEIVED_BYTES, &CONNECTIONS].map(|count| count.load(Relaxed));
        Self { sent_bytes, received_bytes, connections }
    }
}

fn size(frame: &Frame) -> u64 {
    (HEADER_BYTES + frame.payload_bytes()) as u64
}

pub(crate) fn count_sent(frames: &[&Frame]) {
    SENT_BYTES.fetch_add(frames.iter().copied().map(size).sum(), Relaxed);
}

pub(crate) fn count_received(frame: &Frame) {
    RECEIVED_BYTES.fetch_add(size(frame), Relaxed);
}

/// Counts as an open connection while it lives.
pub(crate) struct Open(());

impl Open {
    pub fn new() -> Self {
        CONNECTIONS.fetch_add(1, Relaxed);
        Self(())
    }
}

impl Drop for Open {
    fn drop(&mut self) {
        CONNECTIONS.fetch_sub(1, Relaxed);
    }
}
