//! Turns the record of a load into figures and a verdict.

pub mod freshness;
mod lag;
mod recovery;
mod report;
mod resources;

pub use report::Report;
pub use resources::{Meter, Source, Usage, stored_bytes_per_row};

use crate::clock::{self, Micros};

/// Lengths of time, sorted.
pub struct Spread(Vec<Micros>);

impl FromIterator<Micros> for Spread {
    fn from_iter<I: IntoIterator<Item = Micros>>(lengths: I) -> Self {
        let mut lengths = Vec::from_iter(lengths);
        lengths.sort_unstable();
        Self(lengths)
    }
}

impl Spread {
    /// The least length, in seconds, that `percent` of all do not exceed. `None` if there are none.
    pub fn percentile(&self, percent: usize) -> Option<f64> {
        let rank = (self.0.len() * percent).div_ceil(100).max(1);
        self.0.get(rank - 1).copied().map(clock::seconds)
    }
}
