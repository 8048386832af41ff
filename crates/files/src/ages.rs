//! Up to what time a file has just the rows of an earlier load, in any order.
//!
//! A keyed table refuses expired rows, so a file may do without only those that were saved before.
//! Its later rows may have been corrected since.

use std::collections::BTreeMap;

use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use super::expiry::Expiry;
use super::fingerprint::without_last_nulls;
use super::ledger::Record;

/// Before the word of a sample that has its `shift`, and each span with its sum.
const MARK: char = '[';
const RECORDED_SPANS: usize = 64;
/// A file keeps shorter spans than it records, so that it can be compared with a smaller load.
const KEPT_SPANS: usize = 1 << 14;

/// The sums of rows' hashes, by spans of `1 << shift` microseconds.
#[derive(Clone, Default)]
struct Sums {
    shift: u32,
    spans: BTreeMap<i64, u64>,
}

impl Sums {
    fn add(&mut self, span: i64, hash: u64) {
        let sum = self.spans.entry(span).or_default();
        *sum = sum.wrapping_add(hash);
    }

    fn widen_while(&mut self, is_too_fine: impl Fn(&Self) -> bool) {
        while is_too_fine(self) {
            self.shift += 1;
            std::mem::take(&mut self.spans).into_iter().for_each(|it| self.add(it.0 >> 1, it.1));
        }
    }

    fn of_load(load: &Record) -> Option<Self> {
        let mut parts = load.words(MARK).next()?.split(',');
        let shift = parts.next()?.parse().ok().filter(|it| *it < i64::BITS)?;
        let span =
            |(at, sum): (&str, &str)| Some((at.parse().ok()?, u64::from_str_radix(sum, 16).ok()?));
        Some(Self { shift, spans: parts.tuples().map(span).collect::<Option<_>>()? })
    }
}

pub struct Ages {
    pub expiry: Expiry,
    sums: Sums,
}

impl Ages {
    pub fn new(expiry: Expiry) -> Self {
        Self { expiry, sums: Sums::default() }
    }

    /// Takes a line of COPY's text, and the same with one spelling for each value.
    pub fn add(&mut self, line: &[u8], values: &[u8]) {
        let Some(time) = self.expiry.time_of(line) else { return };
        self.sums.add(time >> self.sums.shift, xxh3_64(without_last_nulls(values)));
        self.sums.widen_while(|it| it.spans.len() > KEPT_SPANS);
    }

    pub fn word(&self) -> String {
        let mut sums = self.sums.clone();
        sums.widen_while(|it| it.spans.len() > RECORDED_SPANS);
        let spans = sums.spans.iter().map(|(at, sum)| format!(",{at},{sum:x}")).join("");
        format!("{MARK}{}{spans}", sums.shift)
    }

    /// The last time up to which one of these loads has saved the file's rows.
    pub fn saved_until(&self, loads: &[Record]) -> Option<i64> {
        let until = |mut theirs: Sums| {
            let mut own = self.sums.clone();
            own.widen_while(|it| it.shift < theirs.shift);
            theirs.widen_while(|it| it.shift < own.shift);
            let same = own.spans.iter().take_while(|it| theirs.spans.get(it.0) == Some(it.1));
            Some(same.last()?.0 << own.shift | !(-1 << own.shift))
        };
        let finished = loads.iter().filter(|it| it.rows_saved == it.rows_in_file);
        finished.filter_map(Sums::of_load).filter_map(until).max()
    }
}
