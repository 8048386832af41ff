//! How far each filling cohort has come, and which takes a slice of its history in the next epoch.
//!
//! A cohort takes every change from its first epoch on. What came before is its *history*, which
//! readers feed it in slices, from the newest position of each region back to the first. Changes
//! commute, so once the history is used up the cohort holds what it would have held had it been
//! there from the start.
//!
//! Invariant: a filling cohort has been given exactly the rows of its streams that lie above
//! `unread`, in each region, and up to the last epoch's end.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::{CohortId, Error, Pin, Position, RegionId, RelationId, Timestamp};
use tidemark_catalog::Slice;

/// A history of this many rows is cheap to read again, and is taken in one slice.
pub(crate) const CHEAP_ROWS: u64 = 250_000;
/// A longer one starts with this many, over all readers, since what they cost is not known yet.
const FIRST_SLICE_ROWS: u64 = 100_000;
/// The least that a reader is asked for, so that a fill ends however loaded the cluster is.
const MIN_SLICE_ROWS: u64 = 4096;
/// Up to format 3, an epoch went without a slice after this many, to show what the live work took.
const SLICES_PER_PAUSE: u32 = 15;
/// While new rows have a backlog they come first: this many epochs go without a slice, then one has.
const YIELDED_EPOCHS: u32 = 3;

/// The history that an epoch's readers took.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fed {
    /// Each ends where its region's unread history did.
    pub ranges: Vec<Pin>,
    pub rows: u64,
    /// The rows of the reader that took the most.
    pub most_rows: u64,
    /// The time of the slowest reader.
    pub took: Duration,
    /// The least times among the rows that were passed on, for the streams with a retention.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_2")]
    pub oldest: Vec<(RelationId, Timestamp)>,
    /// Why a reader took nothing.
    pub error: Option<Box<Error>>,
}

impl Fed {
    pub fn merge(&mut self, more: Self) {
        self.ranges.extend(more.ranges);
        self.oldest.extend(more.oldest);
        self.rows += more.rows;
        self.most_rows = self.most_rows.max(more.most_rows);
        self.took = self.took.max(more.took);
        self.error = self.error.take().or(more.error);
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Fill {
    /// By region. Empty if the cohort needs the history of no stream.
    pub unread: Vec<Position>,
    pub progress: Progress,
    /// The rows of its views so far.
    pub view_rows: BTreeMap<RelationId, i64>,
    /// The rows that each stream that it truncates had at its start.
    pub truncated_rows: BTreeMap<RelationId, u64>,
    /// Whether an epoch has committed with the cohort in its plan.
    pub has_run: bool,
    /// How many of its slices in a row have failed, or been in an attempt that did.
    pub failed_slices: u32,
    /// What a coordinator starts with.
    pub slice_rows: u64,
    /// Its views have yet to work off what they were given.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_2")]
    pub is_busy: bool,
}

/// In rows of streams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub fed: u64,
    /// Counts the rows that have since expired or been deleted, too.
    pub total: u64,
}

impl Fill {
    pub fn new(unread: Vec<Position>, total: u64, readers: usize) -> Self {
        let slice_rows = match total {
            ..=CHEAP_ROWS => CHEAP_ROWS,
            _ => (FIRST_SLICE_ROWS / readers.max(1) as u64).max(MIN_SLICE_ROWS),
        };
        Self { unread, progress: Progress { fed: 0, total }, slice_rows, ..Self::default() }
    }

    /// The last position of a region that the cohort has not been given.
    pub fn unread(&self, region: RegionId) -> Position {
        self.unread.get(region.index()).copied().unwrap_or_default()
    }

    pub fn has_read_all(&self) -> bool {
        self.unread.iter().all(|position| *position == Position(0))
    }

    /// Whether the ranges take up where the last slices left off, each region at most once.
    pub fn continues_with(&self, fed: &Fed) -> bool {
        let mut regions: Vec<_> = fed.ranges.iter().map(|range| range.region).collect();
        regions.sort();
        regions.windows(2).all(|pair| pair[0] != pair[1])
            && fed.ranges.iter().all(|it| it.start < it.end && it.end == self.unread(it.region))
    }

    pub fn advance(&mut self, fed: &Fed) {
        fed.ranges.iter().for_each(|range| self.unread[range.region.index()] = range.start);
        self.progress.fed += fed.rows;
        if !fed.ranges.is_empty() {
            self.failed_slices = 0;
        }
    }

    pub fn halve(&mut self) {
        self.slice_rows = (self.slice_rows / 2).max(MIN_SLICE_ROWS);
    }
}

/// Which epochs take a slice. The coordinator sizes them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Pace {
    /// Only entries of formats 1 to 3 count these: what the last epoch without a slice took, and the slices since.
    calm: Duration,
    slices_in_a_row: u32,
    /// How many epochs in a row have left a backlog.
    backlogs: u32,
}

impl Pace {
    /// Gives the next slice to the fill that has the least left, so that a small one never waits.
    pub fn next_slice(
        &self,
        fills: &BTreeMap<CohortId, Fill>,
        skip: Option<CohortId>,
    ) -> Option<Slice> {
        let left = |Progress { fed, total }| total.saturating_sub(fed);
        let is_due = self.slices_in_a_row < SLICES_PER_PAUSE
            && self.backlogs.is_multiple_of(YIELDED_EPOCHS + 1);
        let turns = fills.iter().filter(|(_, fill)| is_due && !fill.is_busy);
        let next = turns.min_by_key(|(id, fill)| (Some(**id) == skip, left(fill.progress)));
        next.map(|(&cohort, fill)| Slice {
            cohort,
            rows: fill.slice_rows,
            has_read_all: fill.has_read_all(),
        })
    }

    pub fn note_backlog(&mut self, has_backlog: bool) {
        self.backlogs = if has_backlog { self.backlogs.wrapping_add(1) } else { 0 };
    }

    /// A fill has finished, and the next one's first slice need not wait for a pause.
    pub fn end_run(&mut self) {
        self.slices_in_a_row = 0;
    }

    pub fn note_calm(&mut self, took: Duration) {
        (self.calm, self.slices_in_a_row) = (took, 0);
    }

    /// `measured` is the time that readers and owners spent on the slice's cohort.
    pub fn note_slice_before_format_4(
        &mut self,
        took: Duration,
        measured: Duration,
        interval: Duration,
    ) {
        let [shortest, longest] = [200, 700].map(Duration::from_millis);
        let noisiest = self.calm.max((interval * 70 / 100).clamp(shortest, longest)) * 130 / 100;
        self.slices_in_a_row += if took.saturating_sub(measured * 3) > noisiest { 5 } else { 1 };
    }
}
