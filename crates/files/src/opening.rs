//! A load's rows without some of their columns: some runs of them in their order, and all in any
//! order. A file that lacks a dropped column has none of the load's other hashes.

use std::collections::VecDeque;

use itertools::Itertools;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::ledger::Record;
use super::runs::{ROWS, narrowed_word};
use super::source::cells;

/// Before each word of a sample that has two hashes for a set of columns that may go.
const MARK: char = '_';
/// Each column is left out alone, and larger sets until there are so many.
const SETS: usize = 64;
/// The recorded runs cut a load into so many stretches, so that any fifth of it has one.
const STRETCHES: usize = 7;
/// They are chosen at the end, from at most so many.
const KEPT_RUNS: usize = 64;

#[derive(Default)]
pub struct Opening {
    /// For each of the first rows, the hash of each cell with its place. NULL has 0.
    first: Vec<Vec<u64>>,
    /// The sum of the other rows' hashes, and the same without each set of columns.
    rest: u64,
    rests: Vec<(Vec<usize>, u64)>,
    /// The last run.
    last: VecDeque<Vec<u64>>,
    count: usize,
    /// Runs at even steps, and how often that step has doubled.
    runs: Vec<VecDeque<Vec<u64>>>,
    doublings: u32,
}

impl Opening {
    /// Returns the row's hash.
    pub fn add(&mut self, line: &[u8]) -> u64 {
        let hash = |(cell, at)| if cell == br"\N" { 0 } else { xxh3_64_with_seed(cell, at) };
        let left = if self.last.len() == ROWS { self.last.pop_front() } else { None };
        let mut row = left.unwrap_or_default();
        row.clear();
        row.extend(cells(line).zip(0..).map(hash));
        let whole = without(&row, &[]);
        if self.first.len() < ROWS {
            self.first.push(row.clone());
            if self.first.len() == ROWS {
                self.rests = self.sets().into_iter().map(|set| (set, 0)).collect();
            }
        } else {
            self.rest = plus(self.rest, whole);
            for (set, sum) in &mut self.rests {
                *sum = plus(*sum, set.iter().fold(whole, |rest, at| rest ^ row[*at]));
            }
        }
        self.last.push_back(row);
        self.count += 1;
        if self.count == ROWS + (self.runs.len() << self.doublings) {
            self.runs.push(self.last.clone());
            if self.runs.len() > KEPT_RUNS {
                self.runs = self.runs.drain(..).step_by(2).collect();
                self.doublings += 1;
            }
        }
        whole
    }

    fn rows(&self, set: &[usize]) -> Vec<u64> {
        self.first.iter().map(|row| without(row, set)).collect()
    }

    /// A hash of few values would give them away, and rows that repeat may be alike by chance.
    fn sets(&self) -> Vec<Vec<usize>> {
        let filled = self.first.iter().flat_map(|row| row.iter().positions(|it| *it != 0));
        let (filled, rows) = (filled.unique().collect_vec(), self.first.len());
        let most = if rows == ROWS { filled.len() } else { filled.len() / 2 };
        let sets = (1..=most).flat_map(|count| filled.iter().copied().combinations(count));
        let varies = |set: &Vec<usize>| self.rows(set).iter().unique().count() > (rows / 2).max(1);
        sets.take(SETS.max(filled.len())).filter(varies).collect()
    }

    fn in_any_order(&self, set: &[usize], rest: u64) -> String {
        hash_of(&[self.rows(set).into_iter().fold(rest, plus)])
    }

    pub fn words(&self) -> impl Iterator<Item = String> {
        let rests = self.rests.iter().map(|it| it.1).chain(std::iter::repeat(0));
        self.sets().into_iter().zip(rests).flat_map(|(set, rest)| {
            let hashes = [hash_of(&self.rows(&set)), self.in_any_order(&set, rest)].join(",");
            let inner =
                (0..STRETCHES).filter_map(|at| self.runs.get(at * self.runs.len() / STRETCHES));
            let runs = inner
                .chain([&self.last])
                .map(|run| run.iter().map(|row| without(row, &set)).collect());
            narrowed_word(&set, runs).into_iter().chain([word_without(MARK, &set, &hashes)])
        })
    }

    /// `dropped` has the places of the load's columns that are gone.
    pub fn is_part_of(&self, load: &Record, dropped: &[usize]) -> bool {
        let first = self.rows(&[]).get(..ROWS.min(load.rows_in_file as usize)).map(hash_of);
        let all = self.in_any_order(&[], self.rest);
        let mut recorded = words_without(load, MARK, dropped).flat_map(|it| it.split(','));
        recorded.any(|it| it == all || Some(it) == first.as_deref())
    }
}

/// A word of a sample about its rows without a set of columns.
pub fn word_without(mark: char, set: &[usize], text: &str) -> String {
    format!("{mark}{}:{text}", set.iter().format("."))
}

/// The texts of those whose columns are all gone. A new row may well be blank in any other.
pub fn words_without<'a>(
    load: &'a Record,
    mark: char,
    dropped: &'a [usize],
) -> impl Iterator<Item = &'a str> {
    let is_gone = |at: &str| at.parse().is_ok_and(|at| dropped.contains(&at));
    let words = load.words(mark).filter_map(|it| it.split_once(':'));
    words.filter(move |(set, _)| set.split('.').all(is_gone)).map(|it| it.1)
}

/// A row's hash without some of its cells.
fn without(row: &[u64], set: &[usize]) -> u64 {
    row.iter().chain(set.iter().filter_map(|at| row.get(*at))).fold(0, |all, cell| all ^ cell)
}

/// Rows are hashed again, so that the sum tells which cells belong together.
fn plus(sum: u64, row: u64) -> u64 {
    sum.wrapping_add(xxh3_64(&row.to_le_bytes()))
}

fn hash_of(rows: &[u64]) -> String {
    format!("{:x}", xxh3_64(&rows.iter().flat_map(|it| it.to_le_bytes()).collect_vec()) >> 16)
}
