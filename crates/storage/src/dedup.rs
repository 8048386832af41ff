//! What a region remembers in order to drop repeats: clients' names and gateways' tokens.
//!
//! Both are kept in *generations*, each of which expires whole. A checkpoint shares the generations
//! instead of copying them, and expiry costs nothing per name. Time comes only from the log, so
//! every replica forgets the same things at the same entry.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::{Map, Position, Set, Timestamp};

use crate::entry::Token;

/// How long a token is remembered. A gateway must stop retrying a write well before that.
pub const TOKEN_RETENTION: Duration = Duration::from_secs(300);
/// A retention is spread over this many generations, and outlived by at most two of them.
const GENERATIONS: u64 = 8;
/// The most that one entry moves the clock, and so the most that a jump of a clock can take.
const MAX_STEP: Duration = Duration::from_secs(60);
/// After this long with every entry behind the latest time seen, that time is taken to be wrong.
const MAX_STALL: Duration = Duration::from_secs(600);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Dedup {
    clock: Clock,
    names: Generations<Names>,
    tokens: Generations<Map<u64, Map<u64, Position>>>,
}

impl Dedup {
    /// Moves the clock by a write's time, and forgets what has expired.
    pub fn advance(&mut self, logged_at: Timestamp) {
        self.clock.advance(logged_at);
        self.names.expire(self.clock.elapsed_us);
        self.tokens.expire(self.clock.elapsed_us);
    }

    pub fn has_name(&self, name: &str) -> bool {
        self.names.iter().any(|names| names.contains(name))
    }

    pub fn save_name(&mut self, name: &str, retention: Duration) {
        self.names.lasting(self.clock.elapsed_us, retention).insert(name);
    }

    pub fn position_of(&self, token: Token) -> Option<Position> {
        self.tokens
            .iter()
            .find_map(|tokens| tokens.get(&token.source)?.get(&token.sequence))
            .copied()
    }

    pub fn save_token(&mut self, token: Token, position: Position) {
        let tokens = self.tokens.lasting(self.clock.elapsed_us, TOKEN_RETENTION);
        tokens.entry(token.source).or_default().insert(token.sequence, position);
    }
}

/// Time that has surely passed, from many gateways' readings of the cluster's clock.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Clock {
    elapsed_us: u64,
    latest: Timestamp,
    behind_since: Option<Timestamp>,
}

impl Clock {
    fn advance(&mut self, reading: Timestamp) {
        if reading > self.latest {
            self.elapsed_us += reading.since(self.latest).min(MAX_STEP).as_micros() as u64;
        } else if reading.since(*self.behind_since.get_or_insert(reading)) < MAX_STALL {
            return;
        }
        (self.latest, self.behind_since) = (reading, None);
    }
}

/// Collections by the time at which they expire.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Generations<T>(BTreeMap<u64, Arc<T>>);

impl<T: Clone + Default> Generations<T> {
    /// The generation for something that must outlive `retention`.
    fn lasting(&mut self, now_us: u64, retention: Duration) -> &mut T {
        let retention_us = retention.as_micros().min(1 << 60) as u64;
        let span_us = (retention_us / GENERATIONS).max(1);
        // One whole span of slack covers clocks that differ or jump.
        let expires_us = (now_us + retention_us + span_us).next_multiple_of(span_us);
        Arc::make_mut(self.0.entry(expires_us).or_default())
    }

    fn expire(&mut self, now_us: u64) {
        while let Some(oldest) = self.0.first_entry().filter(|oldest| *oldest.key() < now_us) {
            oldest.remove();
        }
    }

    fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.values().rev().map(Arc::as_ref)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Names {
    /// For each producer, the first and last number of each run.
    numbered: Map<String, BTreeMap<u64, u64>>,
    others: Set<String>,
}

/// Splits a name whose end is a number in its only spelling: `p:007` and `p:+7` are not `p:7`.
fn split_numbered(name: &str) -> Option<(&str, u64)> {
    let (producer, digits) = name.rsplit_once(':')?;
    let is_canonical = digits == "0" || digits.starts_with(|c| matches!(c, '1'..='9'));
    Some((producer, digits.parse().ok().filter(|_| is_canonical)?))
}

impl Names {
    fn contains(&self, name: &str) -> bool {
        let Some((producer, number)) = split_numbered(name) else {
            return self.others.contains(name);
        };
        let run = self.numbered.get(producer).and_then(|runs| runs.range(..=number).next_back());
        run.is_some_and(|(_, &last)| number <= last)
    }

    fn insert(&mut self, name: &str) {
        let Some((producer, number)) = split_numbered(name) else {
            self.others.insert(name.to_owned());
            return;
        };
        let runs = self.numbered.entry(producer.to_owned()).or_default();
        let last = number.checked_add(1).and_then(|next| runs.remove(&next)).unwrap_or(number);
        match runs.range_mut(..=number).next_back() {
            Some((_, end)) if end.saturating_add(1) >= number => *end = last.max(*end),
            _ => drop(runs.insert(number, last)),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    fn at(seconds: i64) -> Timestamp {
        Timestamp((1_800_000_000 + seconds) * 1_000_000)
    }

    /// Writes every ten seconds from `from` on, and returns how long the name lasts.
    fn lifetime(dedup: &mut Dedup, name: &str, from: i64) -> i64 {
        let mut seconds = (0..100_000).step_by(10);
        let is_gone = |&second: &i64| {
            dedup.advance(at(from + second));
            !dedup.has_name(name)
        };
        seconds.find(is_gone).expect("the name expires")
    }

    #[test]
    fn other_spellings_of_a_number_are_other_names() {
        let mut names = Names::default();
        names.insert("p:7");
        names.insert(&format!("p:{}", u64::MAX));
        for other in ["p:007", "p:+7", "p:7 ", "P:7", "p::7", "7", "p:0", "p:18446744073709551616"]
        {
            assert!(!names.contains(other), "{other}");
        }
        names.insert("p:007");
        assert!(names.contains("p:007") && names.contains("p:7") && !names.contains("p:07"));
    }

    #[test]
    fn a_name_outlives_its_retention_and_then_goes() {
        let mut dedup = Dedup::default();
        dedup.advance(at(0));
        dedup.save_name("p:1", HOUR);
        assert!((3600..=4510).contains(&lifetime(&mut dedup, "p:1", 0)));
    }

    #[test]
    fn a_clock_that_jumps_neither_expires_names_nor_keeps_them_for_ever() {
        let mut dedup = Dedup::default();
        dedup.advance(at(0));
        dedup.save_name("p:1", HOUR);
        dedup.advance(at(1_000_000_000));
        assert!((3600..=5200).contains(&lifetime(&mut dedup, "p:1", 0)));
    }

    proptest! {
        #[test]
        fn runs_hold_exactly_the_numbers_saved(numbers in prop::collection::vec(0..40u64, 1..80)) {
            let mut names = Names::default();
            numbers.iter().for_each(|number| names.insert(&format!("p:{number}")));
            for number in 0..42 {
                prop_assert_eq!(names.contains(&format!("p:{number}")), numbers.contains(&number));
            }
            let ends = (0..40).filter(|n| numbers.contains(n) && !numbers.contains(&(n + 1)));
            prop_assert_eq!(names.numbered["p"].len(), ends.count());
        }
    }
}
