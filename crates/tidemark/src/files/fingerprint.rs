//! What tells a file's rows from those of earlier loads: the same, more of them, or some of them.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::Path;

use itertools::Itertools;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::ledger::Record;

/// How many rows stand for any load. A file that keeps a fifth of them is noticed 999 times in 1,000.
const SAMPLE_ROWS: usize = 32;
/// How many stand for the last load from a path. The same goes for a file that keeps one in 9,000.
const LARGE_SAMPLE_ROWS: usize = 1 << 16;
/// Files that open with so many of the same rows are editions of one another, whatever their sizes.
const FIRST_ROWS: i64 = 32;
/// Rows that seldom repeat may show no repeat at all in one file, so this many are added.
const UNSEEN_REPEATS: f64 = 4.0;
/// A file is an edition of another if it has this many times more of its rows than chance gives.
const BEYOND_CHANCE: f64 = 2.0;

#[derive(Default)]
pub struct Fingerprint {
    pub rows: i64,
    digest: Xxh3,
    /// The smallest hashes of its rows, which are the same whatever the rows' order, and how many
    /// rows have each.
    sample: BTreeMap<u64, u64>,
    /// For the length of each earlier load, and any up to [`FIRST_ROWS`], the digest of as many of these rows.
    beginnings: BTreeMap<i64, Option<String>>,
    /// Whether the first rows all differ. Rows that repeat may be alike by chance.
    opens_distinctly: bool,
    /// Whether each row in the earlier loads' samples is among these.
    sampled: HashMap<u64, bool>,
    /// The last load from the same path, with its large sample.
    last: Option<Record>,
    /// The hash of the file itself, as a word of a sample that is no row's.
    of_bytes: String,
}

impl Fingerprint {
    pub fn of(path: &Path, earlier: &[Record], last: Option<Record>) -> io::Result<Self> {
        let (mut file, mut bytes) =
            (BufReader::with_capacity(1 << 20, File::open(path)?), Xxh3::new());
        while let piece @ [_, ..] = file.fill_buf()? {
            bytes.update(piece);
            let length = piece.len();
            file.consume(length);
        }
        let of_bytes = format!("={:032x}", bytes.digest128());
        Ok(Self { of_bytes, ..Self::default() }.anew(earlier, last))
    }

    /// One of the same file that has no rows yet, and compares them with these loads.
    pub fn anew(self, earlier: &[Record], last: Option<Record>) -> Self {
        let lengths = earlier.iter().map(|record| record.rows_in_file).chain(1..=FIRST_ROWS);
        let beginnings = lengths.map(|rows| (rows, None)).collect();
        let sampled = earlier.iter().chain(&last).flat_map(sample_of).map(|hash| (hash, false));
        let (sampled, of_bytes) = (sampled.collect(), self.of_bytes);
        Self { beginnings, sampled, last, of_bytes, ..Self::default() }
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
        let largest = || self.sample.last_key_value().map(|(largest, _)| *largest);
        if self.sample.len() < LARGE_SAMPLE_ROWS || Some(hash) <= largest() {
            *self.sample.entry(hash).or_default() += 1;
            if self.sample.len() > LARGE_SAMPLE_ROWS {
                self.sample.pop_last();
            }
        }
        self.opens_distinctly |= self.rows == FIRST_ROWS && self.sample.len() as i64 == FIRST_ROWS;
    }

    pub fn digest(&self) -> String {
        format!("{:032x}", self.digest.digest128())
    }

    pub fn sample(&self) -> String {
        let (hashes, opening) = (self.hashes(SAMPLE_ROWS), self.opening());
        [&hashes].into_iter().chain(&opening).chain([&self.of_bytes]).join(" ")
    }

    /// The digest of the first rows, as a word of a sample that is no row's.
    fn opening(&self) -> Option<String> {
        self.beginnings.get(&FIRST_ROWS)?.as_ref().map(|digest| format!("^{digest}"))
    }

    /// Whether a load's first rows are these, if both say.
    fn opens_as(&self, earlier: &Record) -> Option<bool> {
        let word = earlier.sample.split(' ').find(|word| word.starts_with('^'))?;
        Some(word == self.opening()?)
    }

    /// Whether these rows may begin with those of a load that they were not compared with.
    pub fn has_missed(&self, earlier: &Record) -> bool {
        earlier.rows_in_file < self.rows
            && !self.beginnings.contains_key(&earlier.rows_in_file)
            && self.opens_as(earlier) != Some(false)
    }

    /// Release 0.1.0 read some values in another way, and kept no hash of the file to show that.
    pub fn is_comparable(earlier: &Record) -> bool {
        earlier.sample.contains('=')
    }

    /// Whether an earlier load was of this very file. Other flags or columns give it other rows.
    pub fn has_bytes_of(&self, earlier: &Record) -> bool {
        earlier.sample.ends_with(&self.of_bytes)
    }

    /// Absent if the usual one has every row.
    pub fn large_sample(&self) -> Option<String> {
        (self.sample.len() > SAMPLE_ROWS).then(|| self.hashes(LARGE_SAMPLE_ROWS))
    }

    fn hashes(&self, count: usize) -> String {
        self.sample.keys().take(count).map(|hash| format!("{hash:x}")).join(" ")
    }

    pub fn begins_with(&self, earlier: &Record) -> bool {
        self.beginnings
            .get(&earlier.rows_in_file)
            .is_some_and(|it| *it == Some(earlier.digest.clone()))
    }

    /// Whether these have too many of an earlier load's rows for that to be chance.
    ///
    /// Any row of the same source is among these about as often as one of these has a twin.
    pub fn is_edition_of(&self, earlier: &Record) -> bool {
        let (distinct, rows) = (self.sample.len() as f64, self.sample.values().sum::<u64>() as f64);
        let chance = 2.0 * (rows - distinct + UNSEEN_REPEATS) / rows;
        let found = sample_of(earlier).filter(|hash| self.has(*hash)).count();
        // A full sample has all the load's hashes up to its largest. Any other has them all.
        let largest = sample_of(earlier).nth(SAMPLE_ROWS - 1).unwrap_or(u64::MAX);
        let own = self.sample.range(..=largest).take(SAMPLE_ROWS).count();
        // As a share of the smaller of the two.
        let shared = found as f64 / sample_of(earlier).count().min(own).max(found) as f64;
        found > 1 && (shared > BEYOND_CHANCE * chance || shared > 0.5 && distinct > rows / 2.0)
            || self.has_opening_of(earlier)
    }

    fn has_opening_of(&self, earlier: &Record) -> bool {
        self.opens_distinctly && self.opens_as(earlier) == Some(true)
    }

    pub fn shares_rows_with(&self, earlier: &Record) -> bool {
        let last = self.last.as_ref().filter(|last| last.digest == earlier.digest);
        sample_of(last.unwrap_or(earlier)).any(|hash| self.has(hash))
            || self.has_opening_of(earlier)
    }

    /// Of a load that began after these rows were read, only the two samples can be compared.
    fn has(&self, hash: u64) -> bool {
        self.sampled.get(&hash) == Some(&true) || self.sample.contains_key(&hash)
    }
}

fn sample_of(record: &Record) -> impl Iterator<Item = u64> {
    record.sample.split(' ').filter_map(|hash| u64::from_str_radix(hash, 16).ok())
}
