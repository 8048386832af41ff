//! Sharing what an operator works out from `now()` alone.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_base::{Result, Timestamp};

/// An epoch's two times, the last epoch's, and one for a backlog's.
const KEPT: usize = 5;

/// A value for each of the last few times. Compiling an expression costs more than a short epoch's
/// rows do, and all of a node's partitions ask for the same times, in two epochs.
#[derive(Debug)]
pub(crate) struct Moments<T>(Mutex<Vec<(Timestamp, Arc<T>)>>);

impl<T> Default for Moments<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Moments<T> {
    pub fn at(&self, time: Timestamp, make: impl FnOnce() -> Result<T>) -> Result<Arc<T>> {
        let mut kept = self.0.lock();
        let value = match kept.iter().position(|(at, _)| *at == time) {
            Some(place) => kept.remove(place).1,
            None => Arc::new(make()?),
        };
        kept.truncate(KEPT - 1);
        kept.insert(0, (time, Arc::clone(&value)));
        Ok(value)
    }
}
