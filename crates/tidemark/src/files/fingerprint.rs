//! What tells a file's rows from those of earlier loads: the same, more of them, or some of them.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::ledger::Record;

/// How many rows stand for a file. A file that keeps a fifth of them is noticed 999 times in 1,000.
const SAMPLE_ROWS: usize = 32;

#[derive(Default)]
pub struct Fingerprint {
    pub rows: i64,
    digest: Xxh3,
    /// The smallest hashes of its rows, which are the same whatever the rows' order.
    sample: BTreeSet<u64>,
    /// For the length of each earlier load, the digest of as many of these rows.
    beginnings: BTreeMap<i64, Option<String>>,
    /// Whether each row in the earlier loads' samples is among these.
    sampled: HashMap<u64, bool>,
}

impl Fingerprint {
    pub fn comparing_with(earlier: &[Record]) -> Self {
        let beginnings = earlier.iter().map(|record| (record.rows_in_file, None)).collect();
        let sampled = earlier.iter().flat_map(sample_of).map(|hash| (hash, false)).collect();
        Self { beginnings, sampled, ..Self::default() }
    }

    /// Takes a line of COPY's text. Its last NULLs do not count, as a table can gain columns.
    pub fn add(&mut self, line: &[u8]) {
        let mut row = line.strip_suffix(b"\n").unwrap_or(line);
        while let Some(shorter) = row.strip_suffix(b"\t\\N") {
            row = shorter;
        }
        self.rows += 1;
        self.digest.update(row);
        self.digest.update(b"\n");
        if self.beginnings.contains_key(&self.rows) {
            self.beginnings.insert(self.rows, Some(self.digest()));
        }
        let hash = xxh3_64(row);
        if let Some(is_here) = self.sampled.get_mut(&hash) {
            *is_here = true;
        }
        if self.sample.len() < SAMPLE_ROWS || Some(&hash) < self.sample.last() {
            self.sample.insert(hash);
            if self.sample.len() > SAMPLE_ROWS {
                self.sample.pop_last();
            }
        }
    }

    pub fn digest(&self) -> String {
        format!("{:032x}", self.digest.digest128())
    }

    pub fn sample(&self) -> String {
        self.sample.iter().map(|hash| format!("{hash:x}")).collect::<Vec<_>>().join(" ")
    }

    pub fn begins_with(&self, earlier: &Record) -> bool {
        self.beginnings
            .get(&earlier.rows_in_file)
            .is_some_and(|it| *it == Some(earlier.digest.clone()))
    }

    /// Whether these are mostly an earlier load's rows, and equal rows are too rare for that to be
    /// chance.
    pub fn is_edition_of(&self, earlier: &Record) -> bool {
        let distinct_rows = match self.sample.last() {
            Some(&largest) if self.sample.len() == SAMPLE_ROWS => {
                SAMPLE_ROWS as f64 * u64::MAX as f64 / largest as f64
            }
            _ => return false,
        };
        let shared = sample_of(earlier).filter(|hash| self.has(*hash)).count();
        shared > SAMPLE_ROWS / 2 && distinct_rows > self.rows as f64 / 2.0
    }

    pub fn shares_rows_with(&self, earlier: &Record) -> bool {
        sample_of(earlier).any(|hash| self.has(hash))
    }

    /// Of a load that began after these rows were read, only the two samples can be compared.
    fn has(&self, hash: u64) -> bool {
        self.sampled.get(&hash) == Some(&true) || self.sample.contains(&hash)
    }
}

fn sample_of(record: &Record) -> impl Iterator<Item = u64> {
    record.sample.split(' ').filter_map(|hash| u64::from_str_radix(hash, 16).ok())
}
