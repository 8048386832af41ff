//! The figures of one named part of a run, such as the time around a fault.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use serde::Serialize;

use super::Spread;
use super::report::{classes, duration};
use super::resources::{Across, Figures};
use super::timeline::Second;

/// Smaller numbers count from the start of the load.
const FIRST_UNIX_S: f64 = 1e9;

/// `NAME=FROM..TO`
#[derive(Clone, Debug)]
pub struct Named {
    name: String,
    times: Range<f64>,
}

impl FromStr for Named {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (name, times) = text.rsplit_once('=')?;
            let (from, to) = times.split_once("..")?;
            let time = |text: &str| text.parse().ok().filter(|time: &f64| time.is_finite());
            Some(Self { name: name.into(), times: time(from)?..time(to)? })
        };
        parse().ok_or("a window is NAME=FROM..TO, in seconds of the load or in Unix time")
    }
}

#[derive(Serialize)]
pub struct Window {
    pub name: String,
    pub from_s: usize,
    pub to_s: usize,
    rows_per_s: f64,
    freshness_p50_s: Option<f64>,
    freshness_p99_s: Option<f64>,
    freshness_max_s: Option<f64>,
    ack_p50_s: Option<f64>,
    ack_p99_s: Option<f64>,
    retried_writes: u64,
    unsaved_writes: u64,
    failed_reads: u64,
    epochs: u64,
    epoch_retries: u64,
    epoch_p50_s: Option<f64>,
    epoch_p99_s: Option<f64>,
    lagging_regions_max: u64,
    leader_moves_per_minute: f64,
    under_replicated_regions_max: u64,
    /// The seconds in which there were any.
    under_replicated_s: u64,
    analyst_queries: u64,
    analyst_errors: u64,
    analyst_p95_s: BTreeMap<String, Option<f64>>,
    /// The means of the seconds' figures.
    per_node: Figures,
}

impl Named {
    /// Takes in each second that the window touches. `None` if there is none.
    pub fn of(&self, series: &[Second]) -> Option<Window> {
        let start = series.first()?.unix_s;
        let offset = |time: f64| if time < FIRST_UNIX_S { time } else { time - start };
        let from_s = offset(self.times.start) as usize;
        let to_s = (offset(self.times.end).ceil() as usize).min(series.len());
        let seconds = series.get(from_s..to_s).filter(|seconds| !seconds.is_empty())?;
        let sum = |of: fn(&Second) -> u64| seconds.iter().map(of).sum::<u64>();
        let max = |of: fn(&Second) -> u64| seconds.iter().map(of).fold(0, u64::max);
        let all = |of: fn(&Second) -> &Spread| seconds.iter().map(of).sum::<Spread>();
        let (freshness, acks) = (all(|s| &s.samples.freshness), all(|s| &s.samples.acks));
        let epochs = all(|s| &s.samples.epochs);
        let mut analysts = BTreeMap::<_, Spread>::new();
        for (class, times) in seconds.iter().flat_map(|second| &second.samples.analysts) {
            analysts.entry(class.clone()).or_default().merge(times);
        }
        let analyst_errors = sum(|s| s.analyst_errors);
        Some(Window {
            name: self.name.clone(),
            from_s,
            to_s,
            rows_per_s: sum(|s| s.rows_saved) as f64 / seconds.len() as f64,
            freshness_p50_s: freshness.percentile(50),
            freshness_p99_s: freshness.percentile(99),
            freshness_max_s: freshness.percentile(100),
            ack_p50_s: acks.percentile(50),
            ack_p99_s: acks.percentile(99),
            retried_writes: sum(|s| s.retried_writes),
            unsaved_writes: sum(|s| s.unsaved_writes),
            failed_reads: sum(|s| s.failed_reads),
            epochs: epochs.count(),
            epoch_retries: sum(|s| s.epoch_attempts).saturating_sub(epochs.count()),
            epoch_p50_s: epochs.percentile(50),
            epoch_p99_s: epochs.percentile(99),
            lagging_regions_max: max(|s| s.lagging_regions),
            leader_moves_per_minute: 60.0 * sum(|s| s.leader_moves) as f64 / seconds.len() as f64,
            under_replicated_regions_max: max(|s| s.under_replicated_regions),
            under_replicated_s: sum(|s| s.under_replicated_regions.min(1)),
            analyst_queries: analysts.values().map(Spread::count).sum::<u64>() + analyst_errors,
            analyst_errors,
            analyst_p95_s: analysts.into_iter().map(|(of, all)| (of, all.percentile(95))).collect(),
            per_node: means(seconds),
        })
    }
}

fn means(seconds: &[Second]) -> Figures {
    let mut by_name = BTreeMap::<_, Vec<_>>::new();
    for (name, across) in seconds.iter().flat_map(|second| &second.per_node) {
        by_name.entry(name.clone()).or_default().push(across);
    }
    let mean_of = |all: Vec<&Across>| {
        let mean = |of: fn(&Across) -> Option<f64>| {
            let values: Vec<_> = all.iter().filter_map(|across| of(across)).collect();
            (!values.is_empty()).then(|| values.iter().sum::<f64>() / values.len() as f64)
        };
        Some(Across {
            total: mean(|across| Some(across.total))?,
            median: mean(|across| Some(across.median))?,
            busiest: mean(|across| Some(across.busiest))?,
            coordinator: mean(|across| across.coordinator),
        })
    };
    by_name.into_iter().filter_map(|(name, all)| Some((name, mean_of(all)?))).collect()
}

impl fmt::Display for Window {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, from_s, to_s, rows_per_s, retried_writes, unsaved_writes, .. } = self;
        let [p50, p99, max] =
            [self.freshness_p50_s, self.freshness_p99_s, self.freshness_max_s].map(duration);
        let [ack, epoch_p50, epoch_p99] =
            [self.ack_p99_s, self.epoch_p50_s, self.epoch_p99_s].map(duration);
        writeln!(f, "{name}, from {from_s} s to {to_s} s: {rows_per_s:.0} rows a second")?;
        writeln!(
            f,
            "  freshness p50 {p50}, p99 {p99}, max {max}; {} failed reads",
            self.failed_reads
        )?;
        writeln!(
            f,
            "  writes    p99 {ack}; {retried_writes} retried, {unsaved_writes} never saved"
        )?;
        let Self { epochs, epoch_retries, analyst_queries, analyst_errors, .. } = self;
        writeln!(
            f,
            "  epochs    {epochs} with {epoch_retries} retries; p50 {epoch_p50}, p99 {epoch_p99}"
        )?;
        let Self { leader_moves_per_minute: moves, under_replicated_regions_max: short, .. } = self;
        writeln!(
            f,
            "  regions   {moves:.0} leader moves a minute; up to {} lagging; up to {short} short of \
             a replica, for {} s",
            self.lagging_regions_max, self.under_replicated_s
        )?;
        let classes = classes(&self.analyst_p95_s);
        write!(f, "  analysts  {analyst_queries} queries, {analyst_errors} failed{classes}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::SECOND;

    #[test]
    fn a_window_takes_the_seconds_that_it_touches() {
        let second = |second: usize| {
            let mut own = Second { second, unix_s: 2e9 + second as f64, ..Second::default() };
            own.samples.freshness.add(second as i64 * SECOND);
            own
        };
        let series: Vec<_> = (0..10).map(second).collect();
        let figures = |text: &str| {
            let window = text.parse::<Named>().unwrap().of(&series)?;
            Some((window.from_s, window.to_s, window.freshness_max_s?))
        };
        assert_eq!(figures("early=2..5"), Some((2, 5, 4.0)));
        assert_eq!(figures("a kill=2000000007.5..2000000099"), Some((7, 10, 9.0)));
        assert_eq!((figures("late=10..20"), figures("backwards=5..2")), (None, None));
        assert!("no times".parse::<Named>().is_err() && "x=nan..1".parse::<Named>().is_err());
    }
}
