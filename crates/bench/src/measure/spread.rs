//! Lengths of time, counted by value, so that those of many seconds and many shares add up.

use std::collections::BTreeMap;
use std::num::ParseIntError;

use serde::{Deserialize, Serialize};

use crate::clock::{self, Micros};

/// Rounding to this many leading bits adds under 1/32.
const COARSE_BITS: u32 = 6;

/// Its text is `microseconds:count` for each length, with spaces between.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Spread(BTreeMap<Micros, u64>);

impl Spread {
    pub fn add(&mut self, length: Micros) {
        *self.0.entry(length).or_default() += 1;
    }

    /// Rounds the length up first, so that any number of them take little room.
    pub fn add_coarse(&mut self, length: Micros) {
        let length = length.max(1) as u64;
        let step = 1 << (length.ilog2() + 1).saturating_sub(COARSE_BITS);
        self.add(length.next_multiple_of(step) as Micros);
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(length, count)| *self.0.entry(*length).or_default() += count);
    }

    pub fn count(&self) -> u64 {
        self.0.values().sum()
    }

    /// The least length, in seconds, that `percent` of all do not exceed. `None` if there are none.
    pub fn percentile(&self, percent: u64) -> Option<f64> {
        let (rank, mut seen) = ((self.count() * percent).div_ceil(100), 0);
        let found = self.0.iter().find(|(_, count)| {
            seen += *count;
            seen >= rank
        });
        found.map(|(length, _)| clock::seconds(*length))
    }
}

impl FromIterator<Micros> for Spread {
    fn from_iter<I: IntoIterator<Item = Micros>>(lengths: I) -> Self {
        let mut spread = Self::default();
        lengths.into_iter().for_each(|length| spread.add(length));
        spread
    }
}

impl<'a> std::iter::Sum<&'a Self> for Spread {
    fn sum<I: Iterator<Item = &'a Self>>(spreads: I) -> Self {
        let mut all = Self::default();
        spreads.for_each(|spread| all.merge(spread));
        all
    }
}

impl From<Spread> for String {
    fn from(spread: Spread) -> Self {
        let pairs: Vec<_> = spread.0.iter().map(|(length, n)| format!("{length}:{n}")).collect();
        pairs.join(" ")
    }
}

impl TryFrom<String> for Spread {
    type Error = ParseIntError;

    fn try_from(text: String) -> Result<Self, ParseIntError> {
        let pair = |pair: &str| {
            let (length, count) = pair.split_once(':').unwrap_or((pair, ""));
            Ok((length.parse()?, count.parse::<u32>()?.into()))
        };
        text.split_whitespace().map(pair).collect::<Result<_, _>>().map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_survive_merging_and_text() {
        let halves: [Spread; 2] = [(1..=50).collect(), (51..=100).collect()];
        let all = Spread::try_from(String::from(halves.iter().sum::<Spread>())).unwrap();
        assert_eq!([50, 99, 100].map(|p| all.percentile(p)), [50e-6, 99e-6, 100e-6].map(Some));
        assert_eq!(Spread::default().percentile(50), None);
    }

    #[test]
    fn a_coarse_length_is_never_shorter() {
        for length in [1, 63, 64, 65, 99_999, 100_001, 3_000_000_001] {
            let mut spread = Spread::default();
            spread.add_coarse(length);
            let rounded = *spread.0.keys().next().unwrap();
            assert!((length..=length + length / 32).contains(&rounded), "{length}: {rounded}");
        }
    }
}
