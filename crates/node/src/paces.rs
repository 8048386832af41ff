//! Which writes may wait for company.
//!
//! A producer that writes by its own clock loses nothing by a few milliseconds more. One that sends
//! its next write as soon as the last is answered would be slowed many times over. So a producer
//! earns a share of each pause that it takes, and pays for patient writes out of that.

use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::{Map, stable_hash};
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

/// By the hash of each producer: when it last wrote, and its credit.
#[derive(Default)]
pub(crate) struct Paces(Mutex<Map<u64, (Instant, Duration)>>);

impl Paces {
    pub fn begin(&self, producer: &str) -> Pace {
        let (mut producers, now) = (self.0.lock(), Instant::now());
        if producers.len() >= MAX_PRODUCERS {
            producers.clear();
        }
        let (last, credit) =
            producers.entry(stable_hash(producer.as_bytes())).or_insert((now, Duration::ZERO));
        *credit = MAX_CREDIT.min(*credit + (now - std::mem::replace(last, now)) / PAUSE_SHARE);
        let Some(left) = credit.checked_sub(PRICE) else { return Pace::Prompt };
        *credit = left;
        Pace::Patient
    }

    /// The time that a write itself took is no pause.
    pub fn end(&self, producer: &str) {
        if let Some((last, _)) = self.0.lock().get_mut(&stable_hash(producer.as_bytes())) {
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
}
