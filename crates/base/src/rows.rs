//! Sets of a stream's rows, by identity.
//!
//! A row's identity is the place of its write, and its ordinal among that write's rows of the
//! table. It never changes, wherever the row is stored.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::WriteAt;

/// Some rows of one write, as ascending runs with gaps between them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ordinals(Vec<Range<u32>>);

/// Some rows of one stream.
pub type RowSet = BTreeMap<WriteAt, Ordinals>;

impl Ordinals {
    /// Every row that a write can have.
    pub fn all() -> Self {
        Self::of_runs(std::iter::once(0..u32::MAX))
    }

    /// The union of runs in any order.
    pub fn of_runs(runs: impl IntoIterator<Item = Range<u32>>) -> Self {
        let mut runs: Vec<_> = runs.into_iter().filter(|run| !run.is_empty()).collect();
        runs.sort_unstable_by_key(|run| run.start);
        runs.dedup_by(|next, run| {
            let touches = next.start <= run.end;
            if touches {
                run.end = run.end.max(next.end);
            }
            touches
        });
        runs.shrink_to_fit();
        Self(runs)
    }

    pub fn runs(&self) -> &[Range<u32>] {
        &self.0
    }

    pub fn count(&self) -> u64 {
        self.0.iter().map(|run| run.len() as u64).sum()
    }

    /// The parts of the runs that lie inside `range`.
    pub fn within(&self, range: Range<u32>) -> impl Iterator<Item = Range<u32>> {
        let first = self.0.partition_point(|run| run.end <= range.start);
        let runs = self.0[first..].iter().take_while(move |run| run.start < range.end);
        runs.map(move |run| run.start.max(range.start)..run.end.min(range.end))
    }

    pub fn contains(&self, ordinal: u32) -> bool {
        self.within(ordinal..ordinal.saturating_add(1)).next().is_some()
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.0.iter().any(|run| other.within(run.clone()).next().is_some())
    }

    #[must_use]
    pub fn union(&self, other: &Self) -> Self {
        Self::of_runs(self.0.iter().chain(&other.0).cloned())
    }
}

impl FromIterator<u32> for Ordinals {
    fn from_iter<I: IntoIterator<Item = u32>>(ordinals: I) -> Self {
        Self::of_runs(ordinals.into_iter().map(|ordinal| ordinal..ordinal.saturating_add(1)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ordinals_are_kept_as_runs() {
        let some: Ordinals = [9, 3, 4, 3, 5, 7].into_iter().collect();
        assert_eq!((some.runs(), some.count()), (&[3..6, 7..8, 9..10][..], 5));
        assert_eq!(some.within(4..9).collect::<Vec<_>>(), [4..6, 7..8]);
        assert!(some.contains(7) && !some.contains(6) && !some.contains(10));
        let others: Ordinals = [6, 8].into_iter().collect();
        assert!(!some.overlaps(&others) && some.overlaps(&Ordinals::all()));
        assert_eq!(some.union(&others), (3..10).collect());
    }
}
