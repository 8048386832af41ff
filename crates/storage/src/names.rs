//! A set of write names, each with the tables that its write was for.
//!
//! A producer that numbers its writes costs one range, however many it has saved. Names with
//! a count of rows would seldom share a range, so each is kept whole, like one without a number.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::{Map, Set};

use crate::name_tables::Tables;

/// The first and last number of each range.
type Ranges = BTreeMap<u64, u64>;

/// About what each takes beside its text, with the room that its map has to spare.
const NAME_BYTES: usize = 144;
const PRODUCER_BYTES: usize = 800;
const RANGE_BYTES: usize = 40;

/// One name, or a producer's names for a range of numbers, as a backup has them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedNames {
    /// The whole name, or with `numbers` what stands before the last `:`.
    pub stem: String,
    pub numbers: Option<(u64, u64)>,
    pub tables: Tables,
    /// How much longer they are kept.
    pub retention: Duration,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Names {
    /// These two are format 1's, which has no tables. Nothing is added to them.
    bare_numbered: Map<String, Ranges>,
    bare_others: Set<String>,
    #[serde(default, deserialize_with = "tidemark_base::codec::since_2")]
    numbered: Map<String, BTreeMap<Tables, Ranges>>,
    #[serde(default, deserialize_with = "tidemark_base::codec::since_2")]
    others: Map<String, Tables>,
    /// The further tables of those that were used again after a `DROP`.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_2")]
    reused: Map<String, Vec<Tables>>,
    /// An estimate, which [`Self::measure`] brings back after decoding.
    #[serde(skip)]
    memory_bytes: usize,
}

impl SavedNames {
    pub(crate) fn of(name: &str, tables: Tables, retention: Duration) -> Self {
        let (stem, number) = split(name);
        Self { stem: stem.into(), numbers: number.map(|it| (it, it)), tables, retention }
    }

    /// As [`producer_of`](crate::producer_of) gives it for each of the names.
    pub fn producer(&self) -> &str {
        match self.numbers {
            Some(_) => crate::entry::unscoped(&self.stem),
            None => crate::producer_of(&self.stem),
        }
    }
}

/// Splits off a number in its only spelling: `p:007` and `p:+7` are not `p:7`.
pub(crate) fn split(name: &str) -> (&str, Option<u64>) {
    let numbered = || {
        let (stem, digits) = name.rsplit_once(':')?;
        let is_canonical = digits == "0" || digits.starts_with(|c| matches!(c, '1'..='9'));
        Some((stem, Some(digits.parse().ok().filter(|_| is_canonical)?)))
    };
    numbered().unwrap_or((name, None))
}

fn range_of(ranges: &Ranges, number: u64) -> Option<(u64, u64)> {
    let (&first, &last) = ranges.range(..=number).next_back()?;
    (number <= last).then_some((first, last))
}

fn add_range(ranges: &mut Ranges, (mut first, mut last): (u64, u64)) {
    while let Some((&start, &end)) = ranges.range(..=last.saturating_add(1)).next_back()
        && end.saturating_add(1) >= first
    {
        (first, last) = (first.min(start), last.max(end));
        if start == first {
            break;
        }
        ranges.remove(&start);
    }
    ranges.insert(first, last);
}

impl Names {
    /// The tables of each write that has saved the name.
    pub fn find<'a>(&'a self, name: &'a str) -> impl Iterator<Item = Tables> {
        let (stem, number) = split(name);
        let has = move |ranges: &Ranges| number.and_then(|it| range_of(ranges, it)).is_some();
        let is_bare = match number {
            Some(_) => self.bare_numbered.get(stem).is_some_and(has),
            None => self.bare_others.contains(name),
        };
        let other = self.others.get(name);
        let numbered = self.numbered.get(stem).into_iter().flatten();
        let numbered = numbered.filter(move |(_, ranges)| has(ranges)).map(|(tables, _)| tables);
        let reused = other.and_then(|_| self.reused.get(name)).into_iter().flatten();
        numbered.chain(other).chain(reused).cloned().chain(is_bare.then(Tables::default))
    }

    pub fn insert(&mut self, SavedNames { stem, numbers, tables, .. }: SavedNames) {
        let (stem, numbers) = match numbers {
            Some((only, last)) if only == last && tables.rows().is_some() => {
                (format!("{stem}:{only}"), None)
            }
            _ => (stem, numbers),
        };
        let Some(numbers) = numbers else {
            self.memory_bytes += NAME_BYTES + stem.len();
            match self.others.get(&stem) {
                Some(known) if *known != tables => {
                    self.reused.entry(stem).or_default().push(tables)
                }
                _ => drop(self.others.insert(stem, tables)),
            }
            return;
        };
        let producer_bytes = PRODUCER_BYTES + stem.len();
        let ranges = self.numbered.entry(stem).or_default().entry(tables).or_default();
        let bytes = |ranges: &Ranges| match ranges.len() {
            0 => 0,
            count => producer_bytes + count * RANGE_BYTES,
        };
        let before = bytes(ranges);
        add_range(ranges, numbers);
        self.memory_bytes = (self.memory_bytes + bytes(ranges)).saturating_sub(before);
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn measure(&mut self) {
        let numbered = self
            .numbered
            .iter()
            .flat_map(|(stem, by_tables)| by_tables.values().map(move |ranges| (stem, ranges)));
        let numbered = numbered.chain(&self.bare_numbered);
        let numbered =
            numbered.map(|(stem, it)| PRODUCER_BYTES + stem.len() + it.len() * RANGE_BYTES);
        let others = self.unnumbered().map(|(name, _)| name).chain(&self.bare_others);
        self.memory_bytes = numbered.chain(others.map(|name| NAME_BYTES + name.len())).sum();
    }

    fn unnumbered(&self) -> impl Iterator<Item = (&String, &Tables)> {
        let reused =
            self.reused.iter().flat_map(|(name, all)| all.iter().map(move |it| (name, it)));
        self.others.iter().chain(reused)
    }

    pub fn list(&self, retention: Duration) -> impl Iterator<Item = SavedNames> {
        let saved = move |stem: &String, numbers, tables: Option<&Tables>| {
            let tables = tables.cloned().unwrap_or_default();
            SavedNames { stem: stem.clone(), numbers, tables, retention }
        };
        let bare = self.bare_numbered.iter().map(|(stem, ranges)| (stem, None, ranges));
        let numbered = self.numbered.iter().flat_map(|(stem, by_tables)| {
            by_tables.iter().map(move |(tables, ranges)| (stem, Some(tables), ranges))
        });
        let ranges = bare.chain(numbered).flat_map(move |(stem, tables, ranges)| {
            ranges.iter().map(move |(first, last)| saved(stem, Some((*first, *last)), tables))
        });
        let others = self
            .unnumbered()
            .map(move |(name, tables)| SavedNames::of(name, tables.clone(), retention));
        ranges.chain(others).chain(self.bare_others.iter().map(move |name| saved(name, None, None)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn one(name: &str) -> SavedNames {
        SavedNames::of(name, Tables::default(), Duration::ZERO)
    }

    #[test]
    fn other_spellings_of_a_number_are_other_names() {
        let mut names = Names::default();
        names.insert(one("p:7"));
        names.insert(one(&format!("p:{}", u64::MAX)));
        let has = |names: &Names, name| names.find(name).next().is_some();
        for other in ["p:007", "p:+7", "p:7 ", "P:7", "p::7", "7", "p:0", "p:18446744073709551616"]
        {
            assert!(!has(&names, other), "{other}");
        }
        names.insert(one("p:007"));
        assert!(has(&names, "p:007") && has(&names, "p:7") && !has(&names, "p:07"));
    }

    proptest! {
        #[test]
        fn ranges_hold_exactly_the_numbers_saved(
            steps in prop::collection::vec((0..40u64, 0..4u64), 1..20),
        ) {
            let (mut names, mut model) = (Names::default(), BTreeSet::new());
            for (first, more) in steps {
                names.insert(SavedNames { numbers: Some((first, first + more)), ..one("p") });
                model.extend(first..=first + more);
            }
            let counted_bytes = names.memory_bytes();
            names.measure();
            prop_assert_eq!(counted_bytes, names.memory_bytes());
            for number in 0..45 {
                let found = names.find(&format!("p:{number}")).count();
                prop_assert_eq!(found, usize::from(model.contains(&number)));
            }
            let ends = model.iter().filter(|number| !model.contains(&(*number + 1)));
            prop_assert_eq!(names.list(Duration::ZERO).count(), ends.count());
        }
    }
}
