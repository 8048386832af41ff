//! A load's first rows without some of their columns. A file that lacks a dropped column has none of
//! the load's other hashes.

use itertools::Itertools;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::ledger::Record;
use super::source::cells;

const ROWS: usize = 32;
/// Before the word of a sample that has a hash for each set of columns that may go.
const MARK: char = '_';
/// Each column is left out alone, and larger sets until there are so many.
const SETS: usize = 64;

/// For each row, the hash of each cell with its place. NULL has 0.
#[derive(Default)]
pub struct Opening(Vec<Vec<u64>>);

impl Opening {
    pub fn add(&mut self, row: &[u8]) {
        if self.0.len() < ROWS {
            let hash = |(cell, at)| if cell == br"\N" { 0 } else { xxh3_64_with_seed(cell, at) };
            self.0.push(cells(row).zip(0..).map(hash).collect());
        }
    }

    fn rows(&self) -> Vec<u64> {
        self.0.iter().map(|row| row.iter().fold(0, |all, cell| all ^ cell)).collect()
    }

    /// A hash of few values would give them away, and rows that repeat may be alike by chance.
    pub fn word(&self) -> Option<String> {
        let filled = self.0.iter().flat_map(|row| row.iter().positions(|it| *it != 0));
        let (filled, whole) = (filled.unique().collect_vec(), self.rows());
        let most = if whole.len() == ROWS { filled.len() } else { filled.len() / 2 };
        let sets = (1..=most).flat_map(|count| filled.iter().combinations(count));
        let hashes = sets.take(SETS.max(filled.len())).filter_map(|set| {
            let rest = |(row, all): (&Vec<u64>, &u64)| {
                set.iter().filter_map(|at| row.get(**at)).fold(*all, |rest, cell| rest ^ cell)
            };
            let rows = self.0.iter().zip(&whole).map(rest).collect_vec();
            (rows.iter().unique().count() > (rows.len() / 2).max(1)).then(|| hash_of(&rows))
        });
        Some(hashes.format(",").to_string())
            .filter(|it| !it.is_empty())
            .map(|it| format!("{MARK}{it}"))
    }

    pub fn is_part_of(&self, load: &Record) -> bool {
        self.rows()
            .get(..ROWS.min(load.rows_in_file as usize))
            .map(hash_of)
            .is_some_and(|own| load.words(MARK).flat_map(|it| it.split(',')).any(|it| it == own))
    }
}

fn hash_of(rows: &[u64]) -> String {
    format!("{:x}", xxh3_64(&rows.iter().flat_map(|it| it.to_le_bytes()).collect_vec()) >> 16)
}
