//! What a node counts of its clients' work.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

#[derive(Default)]
pub struct Counter(AtomicU64);

#[derive(Default)]
pub struct Counters {
    pub statements: Counter,
    pub errors: Counter,
    pub failed_logins: Counter,
    pub writes: Counter,
    pub rows_written: Counter,
    pub rows_returned: Counter,
    pub conflict_retries: Counter,
}

impl Counter {
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}
