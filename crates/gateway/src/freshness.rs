//! How old the newest epoch has been, as a histogram.
//!
//! A gauge shows only the moments of the scrapes, and misses a stall between two. So the node looks
//! by itself, at even times, as a dashboard would.

use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{MissedTickBehavior, interval};

use crate::Shared;

const NAME: &str = "tidemark_freshness_seconds";
/// It divides no usual `epoch_interval`, so that looks fall on all parts of an epoch.
const LOOK_EVERY: Duration = Duration::from_millis(470);
const BOUNDS_S: [f64; 12] = [0.25, 0.5, 1.0, 1.5, 2.0, 2.5, 3.0, 5.0, 10.0, 30.0, 60.0, 300.0];

#[derive(Default)]
pub struct Freshness(Mutex<Looks>);

#[derive(Clone, Copy, Default)]
struct Looks {
    within: [u64; BOUNDS_S.len()],
    count: u64,
    sum_s: f64,
}

/// Looks until the gateway closes.
pub async fn watch(shared: Arc<Shared>) {
    let mut ticks = interval(LOOK_EVERY);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    while shared.sessions.closing.run_until_cancelled(ticks.tick()).await.is_some() {
        if let Some(age) = shared.sessions.node.epoch_age() {
            shared.metrics.freshness.add(age.as_secs_f64());
        }
    }
}

impl Freshness {
    fn add(&self, age_s: f64) {
        let looks = &mut *self.0.lock();
        for (count, bound) in looks.within.iter_mut().zip(BOUNDS_S) {
            *count += u64::from(age_s <= bound);
        }
        looks.count += 1;
        looks.sum_s += age_s;
    }

    pub fn render(&self, page: &mut String) -> std::fmt::Result {
        let Looks { within, count, sum_s } = *self.0.lock();
        writeln!(page, "# HELP {NAME} The age of the newest epoch, taken twice a second.")?;
        writeln!(page, "# TYPE {NAME} histogram")?;
        for (count, bound) in within.iter().zip(BOUNDS_S) {
            writeln!(page, "{NAME}_bucket{{le=\"{bound}\"}} {count}")?;
        }
        writeln!(page, "{NAME}_bucket{{le=\"+Inf\"}} {count}")?;
        writeln!(page, "{NAME}_sum {sum_s}\n{NAME}_count {count}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buckets_count_all_ages_up_to_their_bound() {
        let (freshness, mut page) = (Freshness::default(), String::new());
        [0.5, 1.75, 1000.0].into_iter().for_each(|age_s| freshness.add(age_s));
        freshness.render(&mut page).unwrap();
        for line in ["\"0.25\"} 0", "\"0.5\"} 1", "\"2\"} 2", "\"+Inf\"} 3", "_sum 1002.25"] {
            assert!(page.contains(&format!("{line}\n")), "no {line} in {page}");
        }
    }
}
