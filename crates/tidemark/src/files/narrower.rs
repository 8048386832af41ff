//! Which earlier loads a file begins with, but for the columns that their table has gained since.
//! A file that is written anew in order to grow, as Parquet is, has no bytes to show that.

use std::collections::{BTreeMap, HashSet};

use xxhash_rust::xxh3::Xxh3;

use super::fingerprint::{digest_of_values, without_last_nulls};
use super::ledger::Record;

/// Before the word of a sample that says how many columns the table had.
const WIDTH: char = '|';

#[derive(Default)]
pub struct Narrower {
    columns: usize,
    rows: i64,
    /// By width, the digests of the rows so far and of their values, and the lengths of the loads that
    /// are still longer.
    cuts: BTreeMap<usize, ([Xxh3; 2], HashSet<i64>)>,
    /// The loads' widths and digests.
    sought: HashSet<(usize, String)>,
    found: HashSet<String>,
}

impl Narrower {
    pub fn new(columns: usize, earlier: &[Record]) -> Self {
        let mut own = Self { columns, ..Self::default() };
        for load in earlier {
            if let Some(width) = own.smaller_width_of(load) {
                own.cuts.entry(width).or_default().1.insert(load.rows_in_file);
                own.sought.extend(digests_of(load).map(|digest| (width, digest.to_owned())));
            }
        }
        own
    }

    /// Takes a line of COPY's text, and the same with one spelling for each value.
    pub fn add(&mut self, line: &[u8], values: &[u8]) {
        self.rows += 1;
        self.cuts.retain(|width, (digests, lengths)| {
            let ends_a_load = lengths.remove(&self.rows);
            for (digest, line) in digests.iter_mut().zip([line, values]) {
                let cells = line.split_inclusive(|byte| *byte == b'\t').take(*width);
                let end = cells.map(<[u8]>::len).sum::<usize>() - 1;
                digest.update(without_last_nulls(&line[..end]));
                digest.update(b"\n");
                if ends_a_load {
                    let load = self.sought.take(&(*width, format!("{:032x}", digest.digest128())));
                    self.found.extend(load.map(|(_, digest)| digest));
                }
            }
            !lengths.is_empty()
        });
    }

    pub fn has(&self, earlier: &Record) -> bool {
        digests_of(earlier).any(|digest| self.found.contains(digest))
    }

    /// How many columns the table had at a load, if it has gained some since.
    pub fn smaller_width_of(&self, load: &Record) -> Option<usize> {
        load.words(WIDTH).next()?.parse().ok().filter(|width| (1..self.columns).contains(width))
    }

    pub fn word(&self) -> String {
        format!("{WIDTH}{}", self.columns)
    }
}

fn digests_of(load: &Record) -> impl Iterator<Item = &str> {
    digest_of_values(load).into_iter().chain([load.digest.as_str()])
}
