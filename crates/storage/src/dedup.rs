//! What a region remembers in order to drop repeats: clients' names and gateways' tokens.
//!
//! Both are kept in *generations*, each of which expires whole. A checkpoint shares the generations
//! instead of copying them, and expiry costs nothing per name. Time comes only from the log, so
//! every replica forgets the same things at the same entry.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::{Map, Position, RelationId, Timestamp};

use crate::entry::Token;
use crate::names::{Names, SavedNames, Tables};

/// How long a token is remembered. A gateway must stop retrying a write well before that.
pub const TOKEN_RETENTION: Duration = Duration::from_secs(300);
/// A retention is spread over this many generations, and outlived by at most two of them.
const GENERATIONS: u64 = 8;
/// The most that one entry moves the clock, and so the most that a jump of a clock can take.
const MAX_STEP: Duration = Duration::from_secs(60);
/// After this long with every entry behind the latest time seen, that time is taken to be wrong.
const MAX_STALL: Duration = Duration::from_secs(600);
/// Longer than a backup may take to find its epoch.
const WATCH_FOR: Duration = Duration::from_secs(180);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Dedup {
    clock: Clock,
    names: Generations<Names>,
    tokens: Generations<Map<u64, Map<u64, Position>>>,
    #[serde(default, deserialize_with = "tidemark_base::codec::since_2")]
    watch: Option<Watch>,
}

/// The positions of the newest names. A backup must have none whose write is after its epoch, as
/// that write would be dropped when it is sent again.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Watch {
    since: Position,
    until_us: u64,
    names: Vec<(Position, String, Tables)>,
}

/// A region's names as of an epoch. It shares their memory with the region.
#[derive(Clone)]
pub struct NamesThrough {
    all: Generations<Names>,
    later: Vec<(Position, String, Tables)>,
    now_us: u64,
    /// Those of the writes that the epoch has accepted, and the region has not settled.
    pub(crate) unsettled: Vec<SavedNames>,
}

impl NamesThrough {
    pub fn is_empty(&self) -> bool {
        self.all.0.is_empty() && self.unsettled.is_empty()
    }

    pub fn visit<E>(&self, mut visit: impl FnMut(SavedNames) -> Result<(), E>) -> Result<(), E> {
        for (expires_us, names) in &self.all.0 {
            let mut names = names.clone();
            for (_, name, tables) in &self.later {
                if names.find(name).any(|own| *own == **tables) {
                    Arc::make_mut(&mut names).remove(name, tables);
                }
            }
            let left = Duration::from_micros(expires_us.saturating_sub(self.now_us));
            names.list(left).try_for_each(&mut visit)?;
        }
        self.unsettled.iter().cloned().try_for_each(visit)
    }
}

impl Dedup {
    /// Moves the clock by a write's time, and forgets what has expired.
    pub fn advance(&mut self, logged_at: Timestamp) {
        self.clock.advance(logged_at);
        self.names.expire(self.clock.elapsed_us);
        self.tokens.expire(self.clock.elapsed_us);
        self.watch.take_if(|watch| watch.until_us < self.clock.elapsed_us);
    }

    /// The tables of each write that has saved the name.
    pub fn find_name<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a [RelationId]> {
        self.names.iter().flat_map(move |names| names.find(name))
    }

    /// Saves the name of the write at a position.
    pub fn save_name(&mut self, at: Position, name: String, tables: Tables, retention: Duration) {
        self.insert(SavedNames::of(&name, tables.clone(), retention));
        if let Some(watch) = &mut self.watch {
            watch.names.push((at, name, tables));
        }
    }

    /// Takes in names from a backup. Rounding their times up keeps the generations few.
    pub fn adopt(&mut self, names: SavedNames) {
        let seconds = (names.retention.as_secs().min(1 << 40) + 1).next_power_of_two();
        self.insert(SavedNames { retention: Duration::from_secs(seconds), ..names });
    }

    fn insert(&mut self, names: SavedNames) {
        self.names.lasting(self.clock.elapsed_us, names.retention).insert(names);
    }

    /// Lets [`Self::names_through`] answer for this position and later ones, for a while.
    pub fn watch(&mut self, since: Position) {
        let until_us = self.clock.elapsed_us + WATCH_FOR.as_micros() as u64;
        self.watch.get_or_insert(Watch { since, until_us, names: Vec::new() }).until_us = until_us;
    }

    /// The names that the writes up to `end` have saved, if the later ones can be told from them.
    pub fn names_through(&self, end: Position) -> Option<NamesThrough> {
        let watch = self.watch.as_ref().filter(|watch| watch.since <= end)?;
        let later = watch.names.iter().filter(|(at, ..)| *at > end).cloned().collect();
        let (all, now_us) = (self.names.clone(), self.clock.elapsed_us);
        Some(NamesThrough { all, later, now_us, unsettled: Vec::new() })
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

#[cfg(test)]
mod tests {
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
            dedup.find_name(name).next().is_none()
        };
        seconds.find(is_gone).expect("the name expires")
    }

    #[test]
    fn a_name_outlives_its_retention_and_then_goes() {
        let mut dedup = Dedup::default();
        dedup.advance(at(0));
        dedup.save_name(Position(1), "p:1".into(), Tables::default(), HOUR);
        assert!((3600..=4510).contains(&lifetime(&mut dedup, "p:1", 0)));
    }

    #[test]
    fn a_clock_that_jumps_neither_expires_names_nor_keeps_them_for_ever() {
        let mut dedup = Dedup::default();
        dedup.advance(at(0));
        dedup.save_name(Position(1), "p:1".into(), Tables::default(), HOUR);
        dedup.advance(at(1_000_000_000));
        assert!((3600..=5200).contains(&lifetime(&mut dedup, "p:1", 0)));
    }
}
