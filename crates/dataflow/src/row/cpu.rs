//! Measuring work by its thread's CPU time, so that a paused or starved node blames no view.
//!
//! Reading that clock is a system call, and most pieces of work take microseconds. So a short piece
//! counts by the wall clock, and each thread reads its CPU clock at most once in that short time.

use std::cell::Cell;
use std::time::{Duration, Instant};

use nix::time::ClockId;

/// A measurement is too high by at most this.
const PRECISION: Duration = Duration::from_millis(2);

thread_local! {
    /// When this thread last read its CPU clock, and what it read.
    static SAMPLE: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
}

/// It is read by the thread that started it.
#[derive(Clone, Copy)]
pub(crate) struct Stopwatch {
    started: Instant,
    cpu: Duration,
}

impl Stopwatch {
    pub fn start() -> Self {
        let started = Instant::now();
        Self { started, cpu: recent_cpu(started) }
    }

    pub fn elapsed(self) -> Duration {
        let now = Instant::now();
        match now - self.started {
            wall if wall < PRECISION => wall,
            wall => wall.min(read_cpu(now).saturating_sub(self.cpu)),
        }
    }

    /// As [`Self::elapsed`] but a little behind, for a loop that asks very often.
    pub fn roughly_elapsed(self) -> Duration {
        recent_cpu(Instant::now()).saturating_sub(self.cpu)
    }
}

fn recent_cpu(now: Instant) -> Duration {
    let recent = SAMPLE.get().filter(|(at, _)| now - *at < PRECISION);
    recent.map_or_else(|| read_cpu(now), |(_, cpu)| cpu)
}

fn read_cpu(now: Instant) -> Duration {
    let cpu = ClockId::CLOCK_THREAD_CPUTIME_ID.now().map(Duration::from).unwrap_or_default();
    SAMPLE.set(Some((now, cpu)));
    cpu
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_in_which_the_thread_does_not_run_is_not_counted() {
        let (stopwatch, pause) = (Stopwatch::start(), 25 * PRECISION);
        std::thread::sleep(pause);
        assert!(stopwatch.elapsed() < pause / 2);
    }
}
