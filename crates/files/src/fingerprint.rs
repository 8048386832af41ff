//! What tells a file's rows from those of earlier loads: the same, more of them, or some of them.
//!
//! Rows are hashed twice: as they are spelled, which every load has recorded, and by their values,
//! which are the same in any format. A load is recognised by either.
//!
//! Only those digests ever skip a row. Samples of the rows can make a file suspect, and so refuse it.
//! A load's record has a small one, which every later load reads. Its large sample is read where the
//! small one leaves a doubt.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::File;
use std::io::{self, BufRead, BufReader};

use itertools::Itertools;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::ages::Ages;
use super::beginnings::Beginnings;
use super::ledger::Record;
use super::literal::Literal;
use super::overlap::{BEYOND_CHANCE, Overlap};
use super::runs::{Runs, runs_of};
use super::shape::Shape;
use super::source::Chunk;
use super::table::Table;
use super::unended::Unended;
use super::values::Export;

/// How many rows stand for any load. A file that keeps a fifth of them is noticed 999 times in 1,000.
const SAMPLE_ROWS: usize = 32;
/// How many are in its large sample. The same goes for a file that keeps one in 9,000.
const LARGE_SAMPLE_ROWS: usize = 1 << 16;
/// Files that open with so many of the same rows are editions of one another, whatever their sizes.
const FIRST_ROWS: i64 = 32;
/// Rows that seldom repeat may show no repeat at all in one file, so this many are added.
const UNSEEN_REPEATS: f64 = 4.0;
/// Shared rows are put down to chance if it would give them more often than this.
const UNLIKELY: f64 = 0.001;
/// Before the word of a sample that is the share of the rows that have a twin.
const TWINS: char = '*';
/// Before the hashes of a load's first and last rows, where another export would meet it.
const END: char = '$';
/// Before the hashes of a load's first row, however it is read, and of the head of its text.
const FIRST: char = '<';
/// Before the word of a sample that is the digest of the rows' values.
const VALUES_DIGEST: char = '~';
/// Before each word of the sample of their values.
const VALUES_WORD: char = '%';

#[derive(Default)]
pub struct Fingerprint {
    pub rows: i64,
    digest: Xxh3,
    /// The same without the last row.
    pub digest_above_last: String,
    /// The smallest hashes of its rows, which are the same whatever the rows' order.
    sample: BTreeMap<u64, Seen>,
    /// The smallest hash for which that has had no room.
    last_dropped: Option<u64>,
    /// For the length of each earlier load, one less, and [`FIRST_ROWS`], the digest of as many of these rows.
    beginnings: BTreeMap<i64, Option<String>>,
    /// Whether the first rows all differ. Rows that repeat may be alike by chance.
    opens_distinctly: bool,
    /// Where each row in the earlier loads' samples first is among these, counted from 1.
    sampled: foldhash::HashMap<u64, Option<i64>>,
    /// The hashes of its first and last rows.
    ends: Option<[u64; 2]>,
    /// The digests of the loads that the rows are compared with.
    compared: HashSet<String>,
    /// For the length of each load whose last line had no end, the row that stands there now.
    pub in_place_of_unended: foldhash::HashMap<i64, Vec<u8>>,
    /// What the large samples of earlier loads have shown, by their digests.
    overlaps: HashMap<String, Overlap>,
    /// The hash of the file itself, as a word of a sample that is no row's.
    of_bytes: String,
    pub text: Beginnings,
    /// For each column, the first row that has a value, counted from 0.
    pub first_values: Vec<Option<i64>>,
    pub literal: Literal,
    pub runs: Runs,
    /// Present for a keyed table with a retention.
    pub ages: Option<Ages>,
    /// The same for the rows' values. That one has none.
    of_values: Option<Box<Self>>,
    /// The same as each format of `export` spells them, if some earlier load has recorded no values.
    respelled: Vec<Self>,
    /// The same as release 0.1.0 read them, if that has made a load.
    as_first_read: Option<Box<Self>>,
    /// The same with a padded word of `--null` as a value, if an earlier release has made a load.
    with_padded_words: Option<Box<Self>>,
}

/// The rows that have one hash.
struct Seen {
    first_row: i64,
    count: u64,
}

impl Fingerprint {
    /// Of the file itself. [`Self::anew`] readies it for rows.
    pub fn of(file: File) -> io::Result<Self> {
        let (mut file, mut bytes) = (BufReader::with_capacity(1 << 20, file), Xxh3::new());
        while let piece @ [_, ..] = file.fill_buf()? {
            bytes.update(piece);
            let length = piece.len();
            file.consume(length);
        }
        let of_bytes = format!("={:032x}", bytes.digest128());
        Ok(Self { of_bytes, ..Self::default() })
    }

    /// One of the same file that has no rows yet, and compares them with these loads.
    pub fn anew(&self, earlier: &[Record]) -> Self {
        let values: Vec<_> = earlier.iter().filter_map(by_values).collect();
        let of_values = Some(Box::new(Self::against(&values)));
        let spelled: Vec<_> =
            earlier.iter().filter(|it| by_values(it).is_none()).cloned().collect();
        let exports = Export::ALL.iter().filter(|_| !spelled.is_empty());
        let respelled = exports.map(|_| Self::against(&spelled)).collect();
        let has_first = spelled.iter().any(is_of_first_release);
        let as_first_read = has_first.then(|| Box::new(Self::against(&spelled)));
        let with_padded_words = (!spelled.is_empty()).then(|| Box::new(Self::against(&spelled)));
        let unended = earlier.iter().filter(|it| Unended::of(it).is_some());
        let (of_bytes, literal) = (self.of_bytes.clone(), Literal::new(earlier));
        Self {
            of_bytes,
            literal,
            runs: Runs::new(earlier),
            of_values,
            respelled,
            as_first_read,
            with_padded_words,
            compared: earlier.iter().map(|it| it.digest.clone()).collect(),
            in_place_of_unended: unended.map(|it| (it.rows_in_file, Vec::new())).collect(),
            ..Self::against(earlier)
        }
    }

    fn against(earlier: &[Record]) -> Self {
        let lengths = earlier.iter().flat_map(|it| [it.rows_in_file - 1, it.rows_in_file]);
        let beginnings = lengths.chain([FIRST_ROWS]).map(|rows| (rows, None)).collect();
        let sampled = earlier.iter().flat_map(|it| sample_of(it).chain(ends_of(it)));
        let sampled = sampled.map(|hash| (hash, None)).collect();
        Self { beginnings, sampled, ..Self::default() }
    }

    /// Takes a line of COPY's text, and the same with one spelling for each value.
    pub fn add(&mut self, line: &[u8], values: &[u8]) {
        self.add_line(line);
        self.ages.iter_mut().for_each(|it| it.add(line, values));
        if let Some(of_values) = &mut self.of_values {
            of_values.add_line(values);
            self.runs.add(values, self.rows);
        }
    }

    /// Says of each column whether any of the first rows has a value.
    pub fn has_values(&self, rows: i64) -> Vec<bool> {
        self.first_values.iter().map(|first| first.is_some_and(|row| row < rows)).collect()
    }

    pub fn respellings(&self) -> usize {
        self.respelled.len()
    }

    /// Takes a line as one of [`Export::ALL`] spells it.
    pub fn add_respelled(&mut self, export: usize, line: &[u8]) {
        self.respelled[export].add_line(line);
    }

    /// Takes a line as release 0.1.0 would have read it.
    pub fn add_as_first_read(&mut self, line: impl FnOnce() -> Vec<u8>) {
        if let Some(own) = &mut self.as_first_read {
            own.add_line(&line());
        }
    }

    /// Takes a chunk as the releases read it that missed the word of `--null` between blanks.
    pub fn add_with_padded_words(&mut self, chunk: &Chunk) {
        if let Some(own) = &mut self.with_padded_words {
            let other = chunk.with_padded_words();
            other.as_ref().unwrap_or(chunk).rows().for_each(|line| own.add_line(line));
        }
    }

    /// Whether these have a load's rows in that reading.
    pub fn was_misread_by(&self, load: &Record) -> bool {
        let old = self.with_padded_words.as_ref().filter(|it| it.digest() != self.digest());
        digest_of_values(load).is_none()
            && old.is_some_and(|it| it.begins_with(load) || it.is_edition_of(load))
    }

    fn add_line(&mut self, line: &[u8]) {
        let row = without_last_nulls(line.strip_suffix(b"\n").unwrap_or(line));
        self.rows += 1;
        self.digest.update(row);
        self.digest.update(b"\n");
        if self.beginnings.contains_key(&self.rows) {
            self.beginnings.insert(self.rows, Some(self.digest()));
        }
        let hash = xxh3_64(row);
        self.ends.get_or_insert([hash; 2])[1] = hash;
        if let Some(first_row) = self.sampled.get_mut(&hash) {
            first_row.get_or_insert(self.rows);
        }
        if self.last_dropped.is_none_or(|dropped| hash < dropped) {
            self.sample.entry(hash).or_insert(Seen { first_row: self.rows, count: 0 }).count += 1;
            if self.sample.len() > LARGE_SAMPLE_ROWS {
                self.last_dropped = self.sample.pop_last().map(|(hash, _)| hash);
            }
        }
        self.opens_distinctly |= self.rows == FIRST_ROWS && self.sample.len() as i64 == FIRST_ROWS;
    }

    pub fn digest(&self) -> String {
        format!("{:032x}", self.digest.digest128())
    }

    /// `unended` is its last line, if that has no end.
    pub fn sample(&self, table: &Table, unended: Option<&Unended>) -> String {
        let mut words: Vec<_> = self.words().collect();
        if let Some(of_values) = &self.of_values {
            words.push(format!("{VALUES_DIGEST}{}", of_values.digest()));
            let ends = of_values.ends.iter().flatten().map(|hash| format!("{END}{hash:x}"));
            words.extend(of_values.words().chain(ends).map(|word| format!("{VALUES_WORD}{word}")));
        }
        words.extend(Shape::of(table, &self.has_values(self.rows)).words());
        words.extend(self.literal.words());
        if !table.is_keyed {
            words.extend(self.runs.word());
        }
        words.extend(self.ages.as_ref().map(Ages::word));
        words.extend(unended.map(|it| it.word()));
        words.extend(self.first_words());
        words.iter().chain(&self.text.words).chain([&self.of_bytes]).join(" ")
    }

    fn first_words(&self) -> impl Iterator<Item = String> {
        let heads = self.text.heads.iter().flat_map(|it| it.last().copied());
        self.first_row_hashes().chain(heads).unique().map(|hash| format!("{FIRST}{hash:x}"))
    }

    /// Those of the file as a whole that may be among a load's [keys](keys_of).
    pub fn keys(&self) -> impl Iterator<Item = u64> {
        let heads = self.text.heads.iter().flatten().copied();
        self.first_row_hashes().chain(heads).chain([xxh3_64(self.hash_of_bytes().as_bytes())])
    }

    /// How many different rows it has, if they are few.
    pub fn distinct_rows(&self) -> usize {
        if self.last_dropped.is_some() { self.rows as usize } else { self.sample.len() }
    }

    fn words(&self) -> impl Iterator<Item = String> {
        let (rows, distinct) = self.sampled_rows();
        let twins = format!("{TWINS}{:.4}", (2.0 * (rows - distinct) / rows).min(1.0));
        self.hashes(SAMPLE_ROWS).chain(self.opening()).chain([twins])
    }

    /// How many rows the sample stands for, and how many different ones.
    fn sampled_rows(&self) -> (f64, f64) {
        (self.sample.values().map(|it| it.count).sum::<u64>() as f64, self.sample.len() as f64)
    }

    /// Whether a test holds for the values of these rows and of a load's. One that has recorded
    /// no values is compared with their usual spellings.
    fn values_pass(&self, earlier: &Record, test: impl Fn(&Self, &Record) -> bool) -> bool {
        let Some(of_values) = &self.of_values else { return false };
        match by_values(earlier) {
            Some(earlier) => test(of_values, &earlier),
            None => {
                let first = self.as_first_read.as_deref().filter(|_| is_of_first_release(earlier));
                self.respelled.iter().chain(first).any(|own| test(own, earlier))
            }
        }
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

    pub fn may_open_as(&self, earlier: &Record) -> bool {
        self.opens_as(earlier) != Some(false) || self.values_pass(earlier, Self::may_open_as)
    }

    fn first_row_hashes(&self) -> impl Iterator<Item = u64> {
        let prints = [self].into_iter().chain(self.of_values.as_deref());
        prints.filter_map(|it| Some(it.ends?[0])).chain(self.literal.first_row_hashes())
    }

    /// Whether a load began too late to be compared, and the file may begin with it in some reading.
    /// If any late load counted, unrelated ones would have each other read their files over and over.
    pub fn has_missed(&self, load: &Record) -> bool {
        let is_own = |word: &str| {
            let mut own = self.first_row_hashes().chain(self.text.heads.iter().flatten().copied());
            own.any(|hash| u64::from_str_radix(word, 16) == Ok(hash))
        };
        !self.compared.contains(&load.digest) && load.words(FIRST).map(is_own).max() != Some(false)
    }

    /// Whether an earlier load was of this very file. Other flags or columns give it other rows.
    pub fn has_bytes_of(&self, earlier: &Record) -> bool {
        earlier.sample.ends_with(&self.of_bytes)
            || earlier.words_of_copies().any(|word| word == self.hash_of_bytes())
    }

    fn hash_of_bytes(&self) -> &str {
        self.of_bytes.trim_start_matches('=')
    }

    /// What the record of a load with the same rows keeps of this file.
    pub fn words_as_copy(&self) -> impl Iterator<Item = String> {
        let words = self.text.words.iter().cloned().chain(self.literal.words());
        words.chain(self.first_words()).chain([self.hash_of_bytes().into()])
    }

    /// Absent if the usual one has every row.
    pub fn large_sample(&self) -> Option<String> {
        let own = self.of_values.as_ref().filter(|it| it.sample.len() > SAMPLE_ROWS)?;
        let mut words = own.hashes(LARGE_SAMPLE_ROWS).map(|word| format!("{VALUES_WORD}{word}"));
        Some(format!("{VALUES_DIGEST}{} {}", own.digest(), words.join(" ")))
    }

    /// If a load's large sample should be read, how many rows of its small one this file has. It
    /// should if there are any, or if the small one is too thin to have one.
    pub fn doubt(&self, load: &Record) -> Option<usize> {
        let (own, theirs) = (self.of_values.as_ref()?, by_values(load)?);
        let largest = sample_of(&theirs).nth(SAMPLE_ROWS - 1)?;
        let found = own.count_sampled(&theirs);
        let is_thin = own.sample.range(..=largest).nth(SAMPLE_ROWS / 2).is_none();
        // Its ends have not been sought among all these rows.
        let is_late = !self.compared.contains(&load.digest);
        let is_open = !self.begins_with(load) && BEYOND_CHANCE * own.chance(&theirs) < 1.0;
        (is_open && (found > 0 || is_thin || is_late)).then_some(found)
    }

    /// How many rows of a load's small sample these have, by their values.
    pub fn values_shared(&self, load: &Record) -> usize {
        let both = self.of_values.as_ref().zip(by_values(load));
        both.map_or(0, |(own, theirs)| own.count_sampled(&theirs))
    }

    fn count_sampled(&self, load: &Record) -> usize {
        sample_of(load).chain(ends_of(load)).filter_map(|hash| self.first_row(hash)).count()
    }

    /// Takes the large sample of a load's values.
    pub fn compare(&mut self, earlier: &Record, sample: String) -> Option<()> {
        let large = by_values(&Record { sample, ..earlier.clone() })?;
        let (own, hashes) = (self.of_values.as_ref()?, sample_of(&large).collect_vec());
        let limits =
            [hashes.get(LARGE_SAMPLE_ROWS - 1), own.sample.keys().nth(LARGE_SAMPLE_ROWS - 1)];
        let limit = *limits.into_iter().flatten().min().unwrap_or(&u64::MAX);
        let theirs: HashSet<_> = hashes.into_iter().filter(|hash| *hash <= limit).collect();
        let rows =
            own.sample.range(..=limit).map(|(hash, it)| (it.first_row, theirs.contains(hash)));
        let (rows, chance) = (rows.sorted().collect(), own.chance(&by_values(earlier)?));
        self.overlaps
            .insert(earlier.digest.clone(), Overlap { rows, theirs: theirs.len(), chance });
        Some(())
    }

    /// A new row is among a file's about as often as one of those has a twin.
    fn chance(&self, earlier: &Record) -> f64 {
        let (rows, distinct) = self.sampled_rows();
        let sampled = rows.max(earlier.rows_in_file.min(LARGE_SAMPLE_ROWS as i64) as f64);
        twins_of(earlier).max(2.0 * (rows - distinct) / rows) + 2.0 * UNSEEN_REPEATS / sampled
    }

    /// Whether a load's large sample has shown its rows among these, behind the first `rows`.
    pub fn repeats(&self, earlier: &Record, rows: i64) -> bool {
        self.overlaps.get(&earlier.digest).is_some_and(|it| it.is_shown_behind(rows))
            || self.runs.repeat(earlier, rows)
    }

    fn hashes(&self, count: usize) -> impl Iterator<Item = String> {
        self.sample.keys().take(count).map(|hash| format!("{hash:x}"))
    }

    pub fn is_same_as(&self, earlier: &Record) -> bool {
        earlier.rows_in_file == self.rows
            && (earlier.digest == self.digest() || self.values_pass(earlier, Self::is_same_as))
    }

    /// Whether a load's rows were spelled as these begin, and meant other values, as in another zone.
    pub fn rereads(&self, earlier: &Record) -> bool {
        let has_rows = |own: &Self, load: &Record| own.is_same_as(load) || own.begins_with(load);
        has_rows(self, earlier)
            && by_values(earlier).is_some()
            && !self.values_pass(earlier, has_rows)
    }

    pub fn begins_with(&self, earlier: &Record) -> bool {
        self.is_spelled_as(earlier) || self.values_pass(earlier, Self::begins_with)
    }

    /// Whether these rows begin with a load's, in the same spelling.
    pub fn is_spelled_as(&self, earlier: &Record) -> bool {
        self.beginnings.get(&earlier.rows_in_file).and_then(Option::as_ref) == Some(&earlier.digest)
    }

    /// Whether these rows begin with all of a load's but the last, which they have in another form.
    pub fn may_finish(&self, load: &Record, line: &Unended) -> bool {
        let above = self.beginnings.get(&(load.rows_in_file - 1)).and_then(Option::as_ref);
        (load.rows_in_file == 1 || above == Some(&line.digest_above))
            && load.rows_in_file <= self.rows
            && !self.begins_with(load)
    }

    /// Whether these have too many of an earlier load's rows for that to be chance.
    ///
    /// Any row of the same source is among these about as often as one of these has a twin.
    pub fn is_edition_of(&self, earlier: &Record) -> bool {
        if self.overlaps.get(&earlier.digest).is_some_and(Overlap::is_chance) {
            return self.has_opening_of(earlier) || self.values_pass(earlier, Self::has_opening_of);
        }
        let (rows, distinct) = self.sampled_rows();
        let chance = 2.0 * (rows - distinct + UNSEEN_REPEATS) / rows;
        let found = sample_of(earlier).filter_map(|hash| self.first_row(hash)).count();
        // A full sample has all the load's hashes up to its largest. Any other has them all.
        let largest = sample_of(earlier).nth(SAMPLE_ROWS - 1).unwrap_or(u64::MAX);
        let own = self.sample.range(..=largest).take(SAMPLE_ROWS).count();
        // As a share of the smaller of the two, unless the load's rows repeat so much that it would
        // have those of any shorter file.
        let (theirs, twins) = (sample_of(earlier).count(), twins_of(earlier));
        let is_telling = twins.powi(found as i32) < UNLIKELY
            && found as f64 > BEYOND_CHANCE * twins * own as f64;
        let shared =
            found as f64 / if is_telling { theirs.min(own).max(found) } else { theirs } as f64;
        found > 1 && (shared > BEYOND_CHANCE * chance || shared > 0.5 && distinct > rows / 2.0)
            || self.has_opening_of(earlier)
            || self.values_pass(earlier, Self::is_edition_of)
    }

    fn has_opening_of(&self, earlier: &Record) -> bool {
        self.opens_distinctly && self.opens_as(earlier) == Some(true)
    }

    pub fn shares_rows_with(&self, earlier: &Record) -> bool {
        self.adds_rows_of(earlier, 0)
            || self.has_opening_of(earlier)
            || self.values_pass(earlier, Self::has_opening_of)
    }

    /// Whether any of a load's rows is among these, but not among the first `rows`.
    pub fn adds_rows_of(&self, earlier: &Record, rows: i64) -> bool {
        sample_of(earlier).any(|hash| self.first_row(hash) > Some(rows))
            || self.values_pass(earlier, |own, earlier| own.adds_rows_of(earlier, rows))
    }

    /// Of a load that began after these rows were read, only the two samples can be compared.
    fn first_row(&self, hash: u64) -> Option<i64> {
        let own = || self.sample.get(&hash).map(|it| it.first_row);
        self.sampled.get(&hash).copied().flatten().or_else(own)
    }
}

/// A row's last NULLs do not count, as a table can gain columns.
pub fn without_last_nulls(mut row: &[u8]) -> &[u8] {
    while let Some(shorter) = row.strip_suffix(b"\t\\N") {
        row = shorter;
    }
    row
}

/// Release 0.1.0 kept no hash of the file.
pub fn is_of_first_release(load: &Record) -> bool {
    !load.sample.contains('=')
}

pub fn digest_of_values(record: &Record) -> Option<&str> {
    record.sample.split(' ').find_map(|word| word.strip_prefix(VALUES_DIGEST))
}

/// A load as the fingerprint of its values sees it.
fn by_values(record: &Record) -> Option<Record> {
    let marked = |mark: char| record.sample.split(' ').filter_map(move |it| it.strip_prefix(mark));
    let digest = digest_of_values(record)?.into();
    Some(Record { digest, sample: marked(VALUES_WORD).join(" "), file: String::new(), ..*record })
}

/// Any row of a load that does not say may have a twin.
fn twins_of(record: &Record) -> f64 {
    record.sample.split(' ').find_map(|it| it.strip_prefix(TWINS)?.parse().ok()).unwrap_or(1.0)
}

fn ends_of(record: &Record) -> impl Iterator<Item = u64> {
    record.sample.split(' ').filter_map(|it| u64::from_str_radix(it.strip_prefix(END)?, 16).ok())
}

/// The hashes by which an [index](super::index) finds a load.
pub fn keys_of(load: &Record) -> impl Iterator<Item = u64> {
    let marks = [VALUES_WORD, END, FIRST];
    let words = load.sample.split(' ').chain(load.words_of_copies());
    let of_rows =
        words.filter_map(move |it| u64::from_str_radix(it.trim_start_matches(marks), 16).ok());
    let of_bytes = load.words('=').chain(load.words_of_copies()).map(|it| xxh3_64(it.as_bytes()));
    of_rows.chain(runs_of(load)).chain(of_bytes)
}

fn sample_of(record: &Record) -> impl Iterator<Item = u64> {
    record.sample.split(' ').filter_map(|hash| u64::from_str_radix(hash, 16).ok())
}
