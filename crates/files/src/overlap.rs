//! Whether the rows that a file shares with an earlier load are that load's, or alike by chance.
//!
//! Both have a large sample: all their hashes up to some limit. Below the lower limit nothing is
//! hidden, so they are compared there, however much their sizes differ.

/// The shared rows are the load's if they are this much of the shorter of the two.
const LEAST_SHARE: f64 = 0.1;
/// Or if so many sampled rows in a row are shared, as when two exports meet. Chance scatters them.
const LEAST_RUN: usize = 32;
/// Either must be so many times more than chance gives on average.
pub const BEYOND_CHANCE: f64 = 2.0;
/// And chance must give it less often than this, as a file is compared with many loads.
const UNLIKELY: f64 = 1e-6;

pub struct Overlap {
    /// The file's rows in that range, in its order: where each first is, and whether it is shared.
    pub rows: Vec<(i64, bool)>,
    /// How many different rows the load has in that range.
    pub theirs: usize,
    /// How often a new row from the same source is among those of the longer one.
    pub chance: f64,
}

impl Overlap {
    /// Whether the file has the load's rows behind its first `rows`.
    pub fn is_shown_behind(&self, rows: i64) -> bool {
        let rest = &self.rows[self.rows.partition_point(|(row, _)| *row <= rows)..];
        let (shared, share) = self.share_of(rest);
        let runs = rest.split(|(_, is_shared)| !is_shared);
        let run = runs.map(<[_]>::len).max().unwrap_or(0);
        let runs_by_chance = self.chance.powf(run as f64) * rest.len() as f64;
        shared > 1
            && share >= LEAST_SHARE.max(BEYOND_CHANCE * self.chance)
            && self.likelihood(share, self.theirs.min(rest.len())) < UNLIKELY
            || run >= LEAST_RUN && runs_by_chance < UNLIKELY
    }

    /// Whether rows are shared, but no more than chance gives.
    pub fn is_chance(&self) -> bool {
        let (shared, share) = self.share_of(&self.rows);
        shared > 0 && share <= (BEYOND_CHANCE * self.chance).min(0.5)
    }

    /// How many of some rows are shared, also as a share of the shorter side.
    fn share_of(&self, rows: &[(i64, bool)]) -> (usize, f64) {
        let shared = rows.iter().filter(|(_, is_shared)| *is_shared).count();
        (shared, shared as f64 / self.theirs.min(rows.len()).max(1) as f64)
    }

    /// Chernoff's bound on how often chance shares at least this much of so many rows.
    fn likelihood(&self, share: f64, rows: usize) -> f64 {
        let term =
            |seen: f64, expected: f64| if seen > 0.0 { seen * (seen / expected).ln() } else { 0.0 };
        (-(rows as f64) * (term(share, self.chance) + term(1.0 - share, 1.0 - self.chance))).exp()
    }
}
