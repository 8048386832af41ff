//! What a partition's owner has seen of the writes to one arrangement.
//!
//! It is only in memory. A new owner starts again, which can delay a pass and nothing else.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::Policy;
use crate::directory::{Directory, PeriodId};

/// Times before all but one in so many of the recent writes have gone quiet.
const WRITES_PER_LATE: usize = 16;
/// Writes are recent for this fraction of a unit, or until there are enough to judge by.
const WINDOWS_PER_UNIT: i64 = 1800;
/// A period that is mostly changes, as when older history is loaded, is cut into at most so many.
pub(crate) const MAX_PARTS: usize = 32;

/// An arrangement has at most one pass of each kind, so that a long merge never holds up sealing.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Kind {
    Sealing,
    Rewriting,
}

pub(crate) struct Watch {
    /// Times of recent writes, each with the number that it stands for.
    samples: Vec<(i64, usize)>,
    window_start: i64,
    last_write: i64,
    /// What the last window showed to be quiet ends here.
    quiet_until: i64,
    written_since_sealing: usize,
    /// How many entries the last sealing left hot. Another is not worth it before half as many are written.
    pub left_rows: usize,
    /// Where the times of that sealing ended.
    tried_until: i64,
    /// For each period that is changed: about how many changes it has, and since when.
    changes: BTreeMap<PeriodId, (u64, i64)>,
    /// How many entries each [kind](Kind) of pass may take.
    pub credits: [usize; 2],
}

impl Watch {
    pub fn new(now: i64) -> Self {
        let (samples, written_since_sealing, left_rows, changes, credits) = Default::default();
        let (window_start, last_write, quiet_until, tried_until) = (now, now, i64::MIN, i64::MIN);
        Self {
            samples,
            window_start,
            last_write,
            quiet_until,
            written_since_sealing,
            left_rows,
            tried_until,
            changes,
            credits,
        }
    }

    /// Takes the times of some of an epoch's `written` entries.
    pub fn note_writes(&mut self, (times, written): (&[i64], usize), policy: &Policy, now: i64) {
        self.samples.extend(times.iter().map(|&time| (time, written / times.len())));
        (self.last_write, self.written_since_sealing) = (now, self.written_since_sealing + written);
        let total: usize = self.samples.iter().map(|it| it.1).sum();
        let has_lasted =
            now.abs_diff(self.window_start) >= (policy.unit_micros() / WINDOWS_PER_UNIT) as u64;
        if total >= 2 * policy.tile_rows && has_lasted {
            self.samples.sort_unstable();
            let mut seen = 0;
            let is_past_late =
                |it: &&(i64, usize)| (seen += it.1, seen > total / WRITES_PER_LATE).1;
            self.quiet_until = self.samples.iter().find(is_past_late).map_or(i64::MIN, |it| it.0);
            self.samples.clear();
            self.window_start = now;
        }
    }

    pub fn note_change(&mut self, period: PeriodId, now: i64) {
        self.changes.entry(period).or_insert((0, now)).0 += 1;
    }

    pub fn note_sealing(&mut self, until: i64) {
        (self.written_since_sealing, self.left_rows, self.tried_until) = (0, 0, until);
    }

    /// The times that should be sealed now.
    pub fn next_sealing(
        &self,
        directory: &Directory,
        policy: &Policy,
        now: i64,
    ) -> Option<Range<i64>> {
        let idle_until = policy.floor(now.saturating_sub(policy.unit_micros()));
        let (end, is_worth_it) = if self.last_write < idle_until {
            (idle_until, self.tried_until <= self.last_write)
        } else {
            let quiet_until = self.quiet_until.min(now);
            let is_crowded = self.written_since_sealing > policy.most_hot_rows;
            let end = if is_crowded { quiet_until } else { policy.floor(quiet_until) };
            (end, self.written_since_sealing > self.left_rows / 2)
        };
        Some(directory.horizon()..end).filter(|times| is_worth_it && !times.is_empty())
    }

    /// The times whose periods should be written again now, and into how many at most.
    pub fn next_rewrite(
        &mut self,
        directory: &Directory,
        policy: &Policy,
        now: i64,
    ) -> Option<(Range<i64>, usize)> {
        let mut known = std::mem::take(&mut self.changes);
        let changed = || directory.periods.iter().filter(|it| it.is_changed);
        self.changes =
            changed().map(|it| (it.id, known.remove(&it.id).unwrap_or((0, now)))).collect();
        let fold = changed().filter(|it| !directory.is_in_pass(it)).find_map(|period| {
            let (changes, since) = self.changes[&period.id];
            let parts = (changes / period.rows.max(1)).clamp(1, MAX_PARTS as u64) as usize;
            let is_due = policy.should_fold(period, changes, now.saturating_sub(since));
            is_due.then(|| (period.times.clone(), parts))
        });
        let merge = policy.next_merge(directory).map(|places| {
            let periods = &directory.periods[places];
            (periods[0].times.start..periods[periods.len() - 1].times.end, 1)
        });
        merge.or(fold)
    }
}
