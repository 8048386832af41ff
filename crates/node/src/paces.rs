//! Which writes may wait for company.
//!
//! A producer that writes by its own clock loses nothing by a few milliseconds more. One that sends
//! its next write as soon as the last is answered would be slowed many times over. So a producer
//! earns a share of each pause that it takes, and pays for patient writes out of that.
//!
//! A node with many such writes holds each back until the next *batch period* starts. Periods go by the
//! wall clock, so all gateways send at once, and each leader and each log gets its share in one burst.
//! A write then waits once, and not at every step. Clocks that disagree only cost more syncs.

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

pub const BATCH_PERIOD: Duration = Duration::from_millis(16);
/// With fewer patient writes than this in a period, they share more by waiting at each step.
const MIN_BATCH_WRITES: f64 = 3.0;
/// Patient writes are counted over this long.
const COUNTED_FOR: Duration = Duration::from_millis(250);

/// How long it is until the next batch period starts.
pub fn until_next_batch() -> Duration {
    let period = BATCH_PERIOD.as_micros() as i64;
    Duration::from_micros((period - Timestamp::now().0.rem_euclid(period)) as u64)
}

#[derive(Default)]
pub(crate) struct Paces(Mutex<State>);

#[derive(Default)]
struct State {
    /// By the hash of each producer: when it last wrote, and its credit.
    producers: Map<u64, (Instant, Duration)>,
    /// Since when patient writes are being counted, and their number.
    counted: Option<(Instant, u32)>,
    is_busy: bool,
}

impl Paces {
    pub fn begin(&self, producer: &str) -> Pace {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let State { producers, counted, is_busy } = &mut *state;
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
            let periods = (now - *since).div_duration_f64(BATCH_PERIOD);
            (*is_busy, *counted) =
                (f64::from(*writes) >= MIN_BATCH_WRITES * periods, Some((now, 0)));
        }
        if *is_busy { Pace::Batched } else { Pace::Patient }
    }

    /// The time that a write itself took is no pause.
    pub fn end(&self, producer: &str) {
        if let Some((last, _)) = self.0.lock().producers.get_mut(&stable_hash(producer.as_bytes()))
        {
            *last = Instant::now();
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_producer_that_pauses_is_patient() {
        let paces = Paces::default();
        let patient_of_100 = async |producer, pause_ms| {
            let mut patient = 0;
            for _ in 0..100 {
                advance(Duration::from_millis(pause_ms)).await;
                patient += usize::from(paces.begin(producer) == Pace::Patient);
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
    async fn only_a_busy_node_batches() {
        let paces = Paces::default();
        let last_of_1000 = async |apart_ms| {
            let mut pace = Pace::Prompt;
            for write in 0..1000 {
                advance(Duration::from_millis(apart_ms)).await;
                pace = paces.begin(&(write % 100).to_string());
            }
            pace
        };
        assert_eq!(last_of_1000(2).await, Pace::Batched);
        assert_eq!(last_of_1000(10).await, Pace::Patient);
    }
}
