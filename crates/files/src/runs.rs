//! Runs of 32 rows in their order. Two files share one by chance far more seldom than a row, so they
//! show an overlap that is too short for a sample of rows, or whose rows often repeat.

use std::collections::{BTreeMap, VecDeque};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use itertools::Itertools;

use super::ledger::Record;
use super::opening::{word_without, words_without};

pub const ROWS: usize = 32;
/// Before the word of a sample that has the hashes of the first run, the last, and some others.
const MARK: char = '/';
/// Before each word that has some of them without a set of columns that may be dropped.
const NARROWED: char = ')';
const RECORDED: usize = 32;
/// A file with a fifth of a load has so many of those others 97 times in 100.
const LEAST_SHARED: usize = 3;
/// So many are watched for one that comes twice.
const WATCHED: usize = 1024;
const FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Default)]
pub struct Runs {
    /// The hashes of the last rows, and of them together.
    window: VecDeque<u64>,
    hash: u64,
    /// The first run's, if its rows vary.
    first: Option<u64>,
    /// The smallest hashes, and whether each has come twice.
    watched: BTreeMap<u64, bool>,
    last_dropped: Option<u64>,
    /// For the runs of earlier loads, how many of these rows come before each.
    sought: foldhash::HashMap<u64, Option<i64>>,
    /// The places of the loads' columns that are gone.
    dropped: Vec<usize>,
}

impl Runs {
    pub fn new(earlier: &[Record]) -> Self {
        let sought = earlier.iter().flat_map(runs_of).map(|hash| (hash, None)).collect();
        Self { sought, ..Self::default() }
    }

    /// Also seeks the loads' runs as they are without those columns.
    pub fn seek_narrowed(&mut self, earlier: &[Record], dropped: Vec<usize>) {
        self.sought.extend(
            earlier.iter().flat_map(|it| narrowed_of(it, &dropped)).map(|hash| (hash, None)),
        );
        self.dropped = dropped;
    }

    /// Takes a row's hash and its number, counted from 1.
    pub fn add(&mut self, row: u64, number: i64) {
        let left = if self.window.len() == ROWS { self.window.pop_front() } else { None };
        let left = left.unwrap_or(0).wrapping_mul(const { FACTOR.wrapping_pow(ROWS as u32) });
        self.hash = self.hash.wrapping_mul(FACTOR).wrapping_add(row).wrapping_sub(left);
        self.window.push_back(row);
        match number - ROWS as i64 {
            ..0 => return,
            0 => self.first = self.varied(),
            _ => {}
        }
        if let Some(place) = self.sought.get_mut(&self.hash) {
            place.get_or_insert(number - ROWS as i64);
        }
        if self.last_dropped.is_none_or(|dropped| self.hash < dropped) {
            self.watched.entry(self.hash).and_modify(|it| *it = true).or_default();
            if self.watched.len() > WATCHED {
                self.last_dropped = self.watched.pop_last().map(|(hash, _)| hash);
            }
        }
    }

    fn varied(&self) -> Option<u64> {
        (self.window.iter().unique().count() >= ROWS / 4).then_some(self.hash)
    }

    /// A run that comes twice in one file may come in any.
    fn is_telling(&self) -> bool {
        !self.watched.values().contains(&true)
    }

    pub fn word(&self) -> Option<String> {
        let ends = [self.first?, self.varied()?];
        let all = ends.iter().chain(self.watched.keys().take(RECORDED));
        self.is_telling().then(|| format!("{MARK}{:x}", all.format(",")))
    }

    /// Whether these rows have a part of a load behind their first `rows`.
    pub fn repeat(&self, load: &Record, rows: i64) -> bool {
        let is_here = |hash| self.sought.get(&hash).is_some_and(|place| *place >= Some(rows));
        let found = runs_of(load).positions(is_here).collect_vec();
        let is_shared = matches!(found[..], [0 | 1, ..])
            || found.len() >= LEAST_SHARED
            || narrowed_of(load, &self.dropped).into_iter().any(is_here);
        is_shared && self.is_telling()
    }
}

/// Takes the hashes of the rows of some runs, without a set of columns.
pub fn narrowed_word(set: &[usize], runs: impl Iterator<Item = Vec<u64>>) -> Option<String> {
    let hash = |rows: Vec<u64>| {
        let mut run = Runs::default();
        rows.into_iter().zip(1..).for_each(|(row, number)| run.add(row, number));
        run.first
    };
    let bytes = runs.filter_map(hash).unique().flat_map(u64::to_le_bytes).collect_vec();
    (!bytes.is_empty()).then(|| word_without(NARROWED, set, &BASE64_URL_SAFE_NO_PAD.encode(bytes)))
}

fn narrowed_of(load: &Record, dropped: &[usize]) -> Vec<u64> {
    let words = words_without(load, NARROWED, dropped);
    let bytes = words.flat_map(|it| BASE64_URL_SAFE_NO_PAD.decode(it)).concat();
    bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect()
}

fn runs_of(load: &Record) -> impl Iterator<Item = u64> {
    load.words(MARK).flat_map(|it| it.split(',')).filter_map(|it| u64::from_str_radix(it, 16).ok())
}
