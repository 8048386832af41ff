//! Lets the log go first while the disk cannot keep up.
//!
//! Every write and epoch waits for the log's syncs, and nothing waits for a flush or a checkpoint.
//! So while large syncs are slow, those let more pile up before they start. Their limits on memory
//! and age hold as ever, and a disk that is always slow only gets fewer and larger ones.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A smaller sync is slow for the disk's latency, which other writes hardly change.
const LARGE_SYNC_BYTES: usize = 512 << 10;
const SLOW_SYNC: Duration = Duration::from_millis(25);
/// Patience grows while slow syncs take more than one part in this many of the time.
const WEIGHT: u32 = 8;
/// It falls by one each second, so that the work that has waited does not all start at once.
const MAX_FADE: Duration = Duration::from_secs(3);

/// That of this process's log. A simulated log never tells it anything.
pub static CONGESTION: Congestion = Congestion::new();

pub struct Congestion {
    faded_at: Mutex<Option<Instant>>,
}

impl Congestion {
    const fn new() -> Self {
        Self { faded_at: Mutex::new(None) }
    }

    pub fn note_sync(&self, bytes: usize, took: Duration, now: Instant) {
        if bytes >= LARGE_SYNC_BYTES && took >= SLOW_SYNC {
            let mut faded_at = self.faded_at.lock();
            let from = faded_at.map_or(now, |at| at.max(now));
            *faded_at = Some((from + took * WEIGHT).min(now + MAX_FADE));
        }
    }

    /// How many times its usual size a write that can wait should reach first, from 1 to 4.
    pub fn patience(&self, now: Instant) -> f64 {
        1.0 + self.faded_at.lock().map_or(0.0, |at| at.saturating_duration_since(now).as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patience_grows_with_slow_large_syncs_and_fades() {
        let (disk, start) = (Congestion::new(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        disk.note_sync(100, Duration::from_secs(1), start);
        disk.note_sync(4 << 20, Duration::from_millis(5), start);
        assert_eq!(disk.patience(start), 1.0);
        disk.note_sync(4 << 20, SLOW_SYNC, start);
        assert!((1.1..1.3).contains(&disk.patience(start)));
        (1..=10).for_each(|n| disk.note_sync(4 << 20, 2 * SLOW_SYNC, at(n * 100)));
        assert_eq!([1000, 2000, 4000].map(|ms| disk.patience(at(ms))), [4.0, 3.0, 1.0]);
    }
}
