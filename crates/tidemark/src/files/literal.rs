//! Which earlier loads a file begins with, if neither is read with `--null`. A file that was saved
//! anew, in another format, has no text to show that.

use std::collections::{HashMap, HashSet};

use xxhash_rust::xxh3::Xxh3;

use super::fingerprint::{digest_of_values, without_last_nulls};
use super::ledger::Record;

/// Before the word of a sample that is the digest of those values, if `--null` has changed any.
const LITERAL: char = '@';

#[derive(Default)]
pub struct Literal {
    rows: i64,
    digest: Xxh3,
    /// The lengths of the earlier loads.
    lengths: HashSet<i64>,
    /// For each of those, the digest of as many of these rows.
    beginnings: HashMap<i64, String>,
    pub has_null_word: bool,
}

impl Literal {
    pub fn new(earlier: &[Record]) -> Self {
        Self { lengths: earlier.iter().map(|it| it.rows_in_file).collect(), ..Self::default() }
    }

    /// Takes a line with one spelling for each value.
    pub fn add(&mut self, values: &[u8]) {
        self.rows += 1;
        self.digest.update(without_last_nulls(values));
        self.digest.update(b"\n");
        if self.lengths.contains(&self.rows) {
            self.beginnings.insert(self.rows, self.digest());
        }
    }

    fn digest(&self) -> String {
        format!("{:032x}", self.digest.digest128())
    }

    pub fn has(&self, earlier: &Record) -> bool {
        let whole = (earlier.rows_in_file == self.rows).then(|| self.digest());
        let Some(own) = whole.as_ref().or(self.beginnings.get(&earlier.rows_in_file)) else {
            return false;
        };
        let words = earlier.sample.split(' ').chain(earlier.words_of_copies());
        let digests = words.filter_map(|word| word.strip_prefix(LITERAL));
        digests.chain(digest_of_values(earlier)).any(|digest| digest == own)
    }

    pub fn word(&self) -> Option<String> {
        self.has_null_word.then(|| format!("{LITERAL}{}", self.digest()))
    }
}
