//! Whether a backlog grew over a run.
//!
//! A backlog is measured by its age and not its rows, so that one producer who falls behind shows.
//! It has grown if all through the last quarter it stays above its least in the first, which a
//! stall that passes does not cause, or if the run ends in a long stall.

use std::ops::RangeInclusive;

/// A backlog may grow by this much of the run's length, which is a cluster that keeps 99% of the pace.
const MAX_GROWTH_SHARE: f64 = 0.01;
/// In a shorter run one stall can fill a quarter, so it gets the most that any run does.
const MIN_STEADY_SECONDS: usize = 20;
/// No single fault leaves a backlog this old.
const MAX_FINAL_AGE_S: f64 = 30.0;

/// The bounds of how many seconds a kind of backlog may grow by.
pub struct Allowance(RangeInclusive<f64>);

pub const OF_WRITES: Allowance = Allowance(0.2..=1.0);
/// The age of views also holds the length of an epoch, which grows a little with their state.
pub const OF_VIEWS: Allowance = Allowance(1.0..=5.0);

impl Allowance {
    /// `ages_s` are the backlog's ages, in order, over a run of `seconds`.
    pub fn is_exceeded(&self, ages_s: &[f64], seconds: usize) -> bool {
        let (least, most) = (*self.0.start(), *self.0.end());
        let allowed_s = match seconds < MIN_STEADY_SECONDS {
            true => most,
            false => (seconds as f64 * MAX_GROWTH_SHARE).clamp(least, most),
        };
        growth(ages_s) > allowed_s || ages_s.last().is_some_and(|age_s| *age_s > MAX_FINAL_AGE_S)
    }
}

/// How far the least of the last quarter is above the least of the first.
fn growth(series: &[f64]) -> f64 {
    let quarter = series.len().div_ceil(4);
    let least = |part: &[f64]| part.iter().copied().reduce(f64::min).unwrap_or(0.0);
    least(&series[series.len() - quarter..]) - least(&series[..quarter])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_grows_only_if_it_does_not_come_back() {
        assert_eq!(growth(&[0.0, 1.0, 2.0, 3.0, 4.0, 5.0, 6.0, 7.0]), 6.0);
        assert_eq!(growth(&[0.5, 0.5, 9.0, 9.0, 9.0, 9.0, 0.5, 3.0]), 0.0);
        assert_eq!(growth(&[]), 0.0);
    }

    #[test]
    fn a_stall_that_lasts_to_the_end_shows() {
        let stalled_from =
            |at: f64| Vec::from_iter((0..1000).map(|s| (f64::from(s) - at).max(1.0)));
        assert!(OF_VIEWS.is_exceeded(&stalled_from(820.0), 1000));
        assert!(!OF_VIEWS.is_exceeded(&stalled_from(990.0), 1000));
    }

    #[test]
    fn a_short_overload_of_a_few_percent_shows() {
        let behind_by = |share: f64| Vec::from_iter((0..30).map(|at| 0.05 + f64::from(at) * share));
        assert!(OF_WRITES.is_exceeded(&behind_by(0.02), 30));
        assert!(!OF_WRITES.is_exceeded(&behind_by(0.002), 30));
        assert!(OF_VIEWS.is_exceeded(&behind_by(0.1), 30));
    }
}
