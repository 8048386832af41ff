//! Which writes may wait for company.
//!
//! A producer that writes by its own clock loses nothing by a few milliseconds more. One that sends
//! its next write as soon as the last is answered would be slowed many times over. So a producer
//! earns a share of each pause that it takes, and pays for patient writes out of that.
//!
//! A node with many such writes holds each back until the next *batch period* starts. Periods go by the
//! coordinator's clock, so all gateways send at once, and each leader and each log gets its share in one
//! burst. A write then waits once, and not at every step. Clocks that disagree only cost more syncs.
//!
//! A large cluster has many writes even where each node has few, and then spends most of its time on
//! waking up for each. So such a node has a longer period. `journal/small-writes.md` has the figures.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::{Map, Timestamp, stable_hash};
use tidemark_net::Pace;
use tokio::time::Instant;

/// One part in this many of a pause is earned.
const PAUSE_SHARE: u32 = 4;
/// About how much longer a patient write takes on a busy node.
const PRICE: Duration = Duration::from_millis(20);
/// Enough for a producer that has fallen a little behind to catch up and stay patient.
const MAX_CREDIT: Duration = Duration::from_millis(200);
/// Past this all are forgotten, which only makes their next writes prompt.
const MAX_PRODUCERS: usize = 1 << 16;

const BATCH_PERIOD: Duration = Duration::from_millis(16);
/// With fewer patient writes than this in a period, they share more by waiting at each step.
const MIN_BATCH_WRITES: f64 = 3.0;
/// Every such period starts with a short one.
const LONG_PERIOD: Duration = BATCH_PERIOD.saturating_mul(4);
/// From this many nodes on it is used, by those that have this many patient writes in it.
const MANY_NODES: usize = 12;
const MIN_LONG_PERIOD_WRITES: f64 = 2.0;
/// With more, short periods share enough. A leader whose clients come straight to it has about 15.
const MAX_LONG_PERIOD_WRITES: f64 = 24.0;
/// A write of this size costs more than a wake-up and a sync of its own.
const LARGE_WRITE_BYTES: usize = 64 << 10;
/// Patient writes are counted over this long.
const COUNTED_FOR: Duration = Duration::from_millis(250);

/// When a node's batch periods start.
#[derive(Default)]
pub struct Periods {
    is_long: AtomicBool,
    clock_offset_us: AtomicI64,
}

impl Periods {
    pub fn length(&self) -> Duration {
        if self.is_long.load(Relaxed) { LONG_PERIOD } else { BATCH_PERIOD }
    }

    pub fn until_next(&self) -> Duration {
        let now_us = Timestamp::now().0.wrapping_add(self.clock_offset_us.load(Relaxed));
        let period = self.length().as_micros() as i64;
        Duration::from_micros((period - now_us.rem_euclid(period)) as u64)
    }
}

/// What the pace of a node's writes depends on.
pub(crate) struct Surroundings {
    pub nodes: usize,
    pub clock_offset_us: i64,
}

#[derive(Default)]
pub(crate) struct Paces {
    state: Mutex<State>,
    pub periods: Arc<Periods>,
}

#[derive(Default)]
struct State {
    /// By the hash of each producer: when it last wrote, and its credit.
    producers: Map<u64, (Instant, Duration)>,
    /// Since when patient writes are being counted, and their number.
    counted: Option<(Instant, u32)>,
    /// What the last count gave, if it called for periods.
    in_periods: Option<Pace>,
}

impl Paces {
    pub fn begin(&self, producer: &str, look: impl FnOnce() -> Surroundings) -> Pace {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let State { producers, counted, in_periods } = &mut *state;
        if producers.len() >= MAX_PRODUCERS {
            producers.clear();
        }
        let (last, credit) =
            producers.entry(stable_hash(producer.as_bytes())).or_insert((now, Duration::ZERO));
        *credit = MAX_CREDIT.min(*credit + (now - std::mem::replace(last, now)) / PAUSE_SHARE);
        let Some(left) = credit.checked_sub(PRICE) else { return Pace::Prompt };
        *credit = left;
        let (since, writes) = counted.get_or_insert((now, 0));
        *writes += 1;
        if now - *since >= COUNTED_FOR {
            let writes_in =
                |period: Duration| f64::from(*writes) * period.div_duration_f64(now - *since);
            let Surroundings { nodes, clock_offset_us } = look();
            let is_long = nodes >= MANY_NODES
                && (MIN_LONG_PERIOD_WRITES..MAX_LONG_PERIOD_WRITES)
                    .contains(&writes_in(LONG_PERIOD));
            let is_busy = !is_long && writes_in(BATCH_PERIOD) >= MIN_BATCH_WRITES;
            *in_periods = is_busy.then_some(Pace::Batched).or(is_long.then_some(Pace::Scattered));
            *counted = Some((now, 0));
            self.periods.is_long.store(is_long, Relaxed);
            self.periods.clock_offset_us.store(clock_offset_us, Relaxed);
        }
        if *in_periods == Some(Pace::Scattered) {
            // That is a longer wait, and so costs more.
            let Some(left) = credit.checked_sub(LONG_PERIOD - PRICE) else { return Pace::Patient };
            *credit = left;
        }
        in_periods.unwrap_or(Pace::Patient)
    }

    /// The time that a write itself took is no pause.
    pub fn end(&self, producer: &str) {
        if let Some((last, _)) =
            self.state.lock().producers.get_mut(&stable_hash(producer.as_bytes()))
        {
            *last = Instant::now();
        }
    }
}

/// A large write takes longest anyway, and every dashboard waits for the slowest. So it does not
/// also wait for a long period.
pub(crate) fn for_size(pace: Pace, bytes: usize) -> Pace {
    if pace == Pace::Scattered && bytes >= LARGE_WRITE_BYTES { Pace::Prompt } else { pace }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    fn among(nodes: usize) -> impl Fn() -> Surroundings {
        move || Surroundings { nodes, clock_offset_us: 0 }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_producer_that_pauses_is_patient() {
        let paces = Paces::default();
        let patient_of_100 = async |producer, pause_ms| {
            let mut patient = 0;
            for _ in 0..100 {
                advance(Duration::from_millis(pause_ms)).await;
                patient += usize::from(paces.begin(producer, among(3)) == Pace::Patient);
                advance(Duration::from_millis(500)).await;
                paces.end(producer);
            }
            patient
        };
        assert_eq!(patient_of_100("eager", 0).await, 0);
        assert_eq!(patient_of_100("paced", 200).await, 99);
        assert_eq!(patient_of_100("paced", 0).await, 9);
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_period_takes_long_pauses() {
        let scattered_of_100 = async |producers: u32| {
            let (paces, mut all) = (Paces::default(), Vec::new());
            for write in 0..1000 {
                advance(Duration::from_millis(10)).await;
                all.push(paces.begin(&(write % producers).to_string(), among(600)));
            }
            assert!(!all[900..].contains(&Pace::Prompt));
            all[900..].iter().filter(|pace| **pace == Pace::Scattered).count()
        };
        assert_eq!(scattered_of_100(40).await, 100);
        assert_eq!(scattered_of_100(8).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_busy_node_or_one_of_many_batches() {
        let paces = Paces::default();
        let last_of_1000 = async |apart_ms, nodes| {
            let mut pace = Pace::Prompt;
            for write in 0..1000 {
                advance(Duration::from_millis(apart_ms)).await;
                pace = paces.begin(&(write % 100).to_string(), among(nodes));
            }
            (pace, paces.periods.length())
        };
        assert_eq!(last_of_1000(2, 3).await, (Pace::Batched, BATCH_PERIOD));
        assert_eq!(last_of_1000(10, 3).await, (Pace::Patient, BATCH_PERIOD));
        assert_eq!(last_of_1000(10, 600).await, (Pace::Scattered, LONG_PERIOD));
        assert_eq!(last_of_1000(4, 600).await, (Pace::Scattered, LONG_PERIOD));
        assert_eq!(last_of_1000(2, 600).await, (Pace::Batched, BATCH_PERIOD));
        assert_eq!(last_of_1000(100, 600).await, (Pace::Patient, BATCH_PERIOD));
    }
}
