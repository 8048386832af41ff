//! A run, second by second. It holds enough to work out any window's figures later.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Spread;
use super::freshness::Age;
use super::resources::{Figures, Usage};
use crate::clock::{self, Micros, SECOND};
use crate::load::{Load, Record, Writes};

const MILLISECOND: u64 = 1000;

#[derive(Default, Serialize, Deserialize)]
pub struct Second {
    pub second: usize,
    pub unix_s: f64,
    pub freshness_p50_s: Option<f64>,
    pub freshness_max_s: Option<f64>,
    pub ack_p99_s: Option<f64>,
    pub rows_saved: u64,
    /// Due and not saved, at the second's end.
    pub backlog_rows: u64,
    /// Of the writes that were due in this second.
    pub retried_writes: u64,
    pub unsaved_writes: u64,
    /// The longest that one of them was held up by its own share.
    #[serde(default)]
    pub send_delay_max_s: f64,
    pub failed_reads: u64,
    pub analyst_errors: u64,
    /// Of the epochs that committed in this second.
    pub epoch_max_s: Option<f64>,
    pub epoch_attempts: u64,
    pub lagging_regions: u64,
    pub leader_moves: u64,
    /// As last seen.
    pub leaderless_regions: u64,
    pub under_replicated_regions: u64,
    pub per_node: Figures,
    pub samples: Samples,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Samples {
    pub freshness: Spread,
    pub acks: Spread,
    pub epochs: Spread,
    /// By class.
    pub analysts: BTreeMap<String, Spread>,
}

struct Timeline {
    start: Micros,
    seconds: Vec<Second>,
}

pub fn series(load: &Load, record: &Record, ages: &[Age], usage: &Usage) -> Vec<Second> {
    let mut backlog_rows = 0;
    let second = |(second, writes): (usize, &Writes)| {
        let began = load.start + second as Micros * SECOND;
        backlog_rows = (backlog_rows + writes.rows_due).saturating_sub(writes.rows_saved);
        Second {
            second,
            unix_s: clock::seconds(began),
            ack_p99_s: writes.acks.percentile(99),
            rows_saved: writes.rows_saved,
            backlog_rows,
            retried_writes: writes.retried,
            unsaved_writes: writes.unsaved,
            send_delay_max_s: clock::seconds(writes.send_delay),
            per_node: usage.figures(began..began + SECOND),
            samples: Samples { acks: writes.acks.clone(), ..Samples::default() },
            ..Second::default()
        }
    };
    let seconds = record.writes.iter().enumerate().map(second).collect();
    let mut timeline = Timeline { start: load.start, seconds };
    timeline.add_reads(load, record, ages);
    timeline.add_cluster(load);
    for second in &mut timeline.seconds {
        second.freshness_p50_s = second.samples.freshness.percentile(50);
        second.freshness_max_s = second.samples.freshness.percentile(100);
        second.epoch_max_s = second.samples.epochs.percentile(100);
    }
    timeline.seconds
}

impl Timeline {
    /// The seconds from the one that holds `time` on.
    fn from(&mut self, time: Micros) -> &mut [Second] {
        let index = usize::try_from((time - self.start).div_euclid(SECOND));
        index.ok().and_then(|index| self.seconds.get_mut(index..)).unwrap_or_default()
    }

    fn at(&mut self, time: Micros, change: impl FnOnce(&mut Second)) {
        self.from(time).first_mut().map(change);
    }

    fn add_reads(&mut self, load: &Load, record: &Record, ages: &[Age]) {
        for Age { at, age } in ages {
            let age = (*age as u64).next_multiple_of(MILLISECOND) as Micros;
            self.at(*at, |second| second.samples.freshness.add(age));
        }
        let glances = record.watched.iter().flat_map(|watched| &watched.glances);
        for failed in glances.filter(|glance| glance.epoch.is_none()) {
            self.at(failed.finished, |second| second.failed_reads += 1);
        }
        for asked in &record.asked {
            let class = load.bench.workload.queries()[asked.question.query].class;
            let took = asked.finished - asked.began;
            self.at(asked.began, |second| match asked.answer {
                Ok(_) => second.samples.analysts.entry(class.into()).or_default().add(took),
                Err(_) => second.analyst_errors += 1,
            });
        }
    }

    fn add_cluster(&mut self, load: &Load) {
        for epoch in load.epochs.lock().records.values() {
            self.at(epoch.committed_at, |second| {
                second.samples.epochs.add(epoch.committed_at - epoch.pinned_at);
                second.epoch_attempts += epoch.attempts;
                second.lagging_regions = second.lagging_regions.max(epoch.lagging_regions);
            });
        }
        for census in load.censuses.lock().iter() {
            self.at(census.at, |second| second.leader_moves += census.leader_moves);
            for later in self.from(census.at) {
                later.leaderless_regions = census.leaderless;
                later.under_replicated_regions = census.under_replicated;
            }
        }
    }
}
