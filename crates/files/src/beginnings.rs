//! Which earlier loads' texts a file begins with. Other flags or columns make other rows of the
//! same text, so the rows alone do not show that such a file has only grown.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io::{self, BufRead};

use xxhash_rust::xxh3::Xxh3;

use super::ledger::Record;

/// Before the word of a sample that has the length and the hash of the load's text.
const TEXT: char = '#';
/// How a file of format 2 may have ended, whatever follows that line now.
const ENDINGS: [&str; 6] = ["\n", "\r\n", "\r", "\n\n", "\r\n\r\n", "\r\r\n"];
/// A text's head has so many lines, which reach past any titles and header.
const HEAD_LINES: i64 = 32;

#[derive(Clone, Default)]
pub struct Beginnings {
    /// The words for the text as it is saved and, if that differs, as UTF-8. Parquet has none.
    pub words: Vec<String>,
    /// For each of the two, its hash up to the end of each line of its head.
    pub heads: Vec<Vec<u64>>,
    /// The hashes that were found, and whether a line ends there.
    found: HashMap<u128, bool>,
}

impl Beginnings {
    /// A text counts as its lines that are not empty, each behind a line feed, however they end in
    /// the file. A load of format 2 has recorded only the hash of its bytes, which is sought at the
    /// end of every line.
    pub fn of(mut text: impl BufRead, earlier: &[Record]) -> io::Result<Self> {
        let lengths: BTreeSet<_> = earlier.iter().flat_map(texts_of).map(|it| it.0).collect();
        let unmeasured = earlier.iter().filter(|it| hash_of_file(it).is_some());
        let old_rows: BTreeSet<_> = unmeasured.map(|it| it.rows_in_file).collect();
        let sought: HashSet<_> = earlier.iter().flat_map(hashes_of).collect();
        let mut found = HashMap::new();
        let mut note = |hash: &Xxh3, ends_line: bool| {
            if let Some(hash) = sought.get(&hash.digest128()) {
                *found.entry(*hash).or_default() |= ends_line;
            }
        };
        let (mut of_lines, mut of_bytes) = (Xxh3::new(), (!old_rows.is_empty()).then(Xxh3::new));
        let (mut at, mut lines, mut is_in_line, mut head) = (0, 0, false, Vec::new());
        loop {
            let piece = text.fill_buf()?;
            // In UTF-16 a line's end has a zero too.
            let run = memchr::memchr3(b'\n', b'\r', 0, piece).unwrap_or(piece.len());
            if let Some(of_bytes) = of_bytes.as_ref().filter(|_| run == 0 || !is_in_line) {
                note(of_bytes, true);
            }
            if is_in_line && piece.first() != Some(&0) {
                is_in_line = run > 0;
                if lengths.contains(&at) {
                    note(&of_lines, !is_in_line);
                }
                if let Some(of_bytes) = of_bytes.as_ref().filter(|_| !is_in_line)
                    && old_rows.range(lines - HEAD_LINES..=lines).next().is_some()
                {
                    for ending in ENDINGS {
                        let mut ended = of_bytes.clone();
                        ended.update(ending.as_bytes());
                        note(&ended, true);
                    }
                }
                if !is_in_line && lines <= HEAD_LINES {
                    head.push(of_lines.digest());
                }
            }
            if piece.is_empty() {
                let words = vec![word((at, of_lines.digest128()))];
                return Ok(Self { words, heads: vec![head], found });
            }
            if run > 0 && !is_in_line {
                of_lines.update(b"\n");
                (at, lines, is_in_line) = (at + 1, lines + 1, true);
            }
            let to_length = lengths.range(at + 1..).next().map(|next| (next - at) as usize);
            let run = to_length.map_or(run, |length| run.min(length));
            of_lines.update(&piece[..run]);
            at += run as u64;
            of_bytes.iter_mut().for_each(|hash| hash.update(&piece[..run.max(1)]));
            text.consume(run.max(1));
        }
    }

    /// Adds what the same text has shown as UTF-8.
    pub fn and(mut self, other: Self) -> Self {
        self.words.extend(other.words);
        self.words.dedup();
        self.heads.extend(other.heads);
        for (hash, ends_line) in other.found {
            *self.found.entry(hash).or_default() |= ends_line;
        }
        self
    }

    /// A load's only row is another if its line goes on.
    pub fn has(&self, earlier: &Record) -> bool {
        let mut found = hashes_of(earlier).filter_map(|hash| self.found.get(&hash));
        found.any(|ends_line| *ends_line || earlier.rows_in_file > 1)
    }
}

fn text_of(record: &Record) -> Option<(u64, u128)> {
    record.sample.split(' ').find_map(parse)
}

/// A load's texts, and those of the files that were skipped as its copies.
fn texts_of(record: &Record) -> impl Iterator<Item = (u64, u128)> {
    record.sample.split(' ').chain(record.words_of_copies()).filter_map(parse)
}

pub fn words_of(record: &Record) -> impl Iterator<Item = String> {
    texts_of(record).map(word)
}

fn word((length, hash): (u64, u128)) -> String {
    format!("{TEXT}{length}:{hash:032x}")
}

fn parse(word: &str) -> Option<(u64, u128)> {
    let (length, hash) = word.strip_prefix(TEXT)?.split_once(':')?;
    Some((length.parse().ok()?, u128::from_str_radix(hash, 16).ok()?))
}

fn hashes_of(record: &Record) -> impl Iterator<Item = u128> {
    texts_of(record).map(|it| it.1).chain(hash_of_file(record))
}

/// What stands for the text of a load that has recorded none. It is of no use if that was compressed.
fn hash_of_file(record: &Record) -> Option<u128> {
    let (_, hash) = record.sample.rsplit_once('=').filter(|_| text_of(record).is_none())?;
    u128::from_str_radix(hash, 16).ok()
}
