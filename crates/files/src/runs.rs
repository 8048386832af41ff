//! Runs of 32 rows in their order. Two files share one by chance far more seldom than a row, so they
//! show an overlap that is too short for a sample of rows, or whose rows often repeat.

use std::collections::{BTreeMap, VecDeque};

use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::ledger::Record;
use super::source::cells;

const ROWS: usize = 32;
/// Before the word of a sample that has the hashes of the first run, the last, and some others.
const MARK: char = '/';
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
}

impl Runs {
    pub fn new(earlier: &[Record]) -> Self {
        let sought = earlier.iter().flat_map(runs_of).map(|hash| (hash, None)).collect();
        Self { sought, ..Self::default() }
    }

    /// That of the last run.
    pub fn hash(&self) -> u64 {
        self.hash
    }

    /// Takes a row's values and its number, counted from 1.
    pub fn add(&mut self, values: &[u8], number: i64) {
        let hash = |(cell, at)| if cell == br"\N" { 0 } else { xxh3_64_with_seed(cell, at) };
        let row = cells(values).zip(0..).map(hash).fold(0, |all, cell| all ^ cell);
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
        let is_shared = matches!(found[..], [0 | 1, ..]) || found.len() >= LEAST_SHARED;
        is_shared && self.is_telling()
    }
}

pub fn runs_of(load: &Record) -> impl Iterator<Item = u64> {
    load.words(MARK).flat_map(|it| it.split(',')).filter_map(|it| u64::from_str_radix(it, 16).ok())
}
