//! Which earlier loads' texts a file begins with. Other flags or columns make other rows of the
//! same text, so the rows alone do not show that such a file has only grown.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io::{self, BufRead};

use xxhash_rust::xxh3::Xxh3;

use super::ledger::Record;

/// Before the word of a sample that has the length and the hash of the load's text.
const TEXT: char = '#';

#[derive(Default)]
pub struct Beginnings {
    /// The word for the text, without the blank lines at its end. Parquet has none.
    pub word: Option<String>,
    /// The lengths at which it has been compared.
    lengths: BTreeSet<u64>,
    /// The hashes that were found, and whether a line ends there.
    found: HashMap<u128, bool>,
}

impl Beginnings {
    /// Reads the text of `file`. A load from before format 3 has recorded no length, so if the
    /// path has had no other, its hash is sought at the end of every line.
    pub fn of(mut text: impl BufRead, file: &str, earlier: &[Record]) -> io::Result<Self> {
        let of_path = || earlier.iter().filter(|it| it.file == file);
        let tries_lines = of_path().next().is_some() && of_path().all(|it| text_of(it).is_none());
        let lengths: BTreeSet<_> = earlier.iter().flat_map(texts_of).map(|it| it.0).collect();
        let sought: HashSet<_> = earlier.iter().flat_map(hashes_of).collect();
        let (mut hash, mut at, mut follows_break) = (Xxh3::new(), 0, false);
        let (mut found, mut last_line_end) = (HashMap::new(), None);
        loop {
            let piece = text.fill_buf()?;
            let ends_line = follows_break || piece.first().is_none_or(is_break);
            if (lengths.contains(&at) || tries_lines && ends_line)
                && sought.contains(&hash.digest128())
            {
                found.insert(hash.digest128(), ends_line);
            }
            if piece.is_empty() {
                let (length, hash) = last_line_end.unwrap_or((at, hash.digest128()));
                let word = Some(format!("{TEXT}{length}:{hash:032x}"));
                return Ok(Self { word, lengths, found });
            }
            let to_length = lengths.range(at + 1..).next().map(|next| (next - at) as usize);
            let to_break = tries_lines.then(|| piece.iter().position(is_break)).flatten();
            let step = to_length.into_iter().chain(to_break).fold(piece.len(), usize::min).max(1);
            let filled = piece[..step].iter().rposition(|it| !is_break(it)).map_or(0, |it| it + 1);
            last_line_end = last_line_end.filter(|_| filled == 0);
            let end = (filled..step).find(|it| last_line_end.is_none() && piece[*it] != 0);
            let (line, rest) = piece[..step].split_at(end.map_or(step, |it| it + 1));
            hash.update(line);
            if end.is_some() {
                last_line_end = Some((at + line.len() as u64, hash.digest128()));
            }
            hash.update(rest);
            (at, follows_break) = (at + step as u64, is_break(&piece[step - 1]));
            text.consume(step);
        }
    }

    /// A load's only row is another if its line goes on.
    pub fn has(&self, earlier: &Record) -> bool {
        let mut found = hashes_of(earlier).filter_map(|hash| self.found.get(&hash));
        found.any(|ends_line| *ends_line || earlier.rows_in_file > 1)
    }

    /// Whether a load began too late to be compared.
    pub fn has_missed(&self, earlier: &Record) -> bool {
        self.word.is_some() && text_of(earlier).is_some_and(|it| !self.lengths.contains(&it.0))
    }
}

/// In UTF-16 a line's end has a zero too.
fn is_break(byte: &u8) -> bool {
    matches!(byte, b'\n' | b'\r' | 0)
}

fn text_of(record: &Record) -> Option<(u64, u128)> {
    record.sample.split(' ').find_map(parse)
}

/// A load's text, and those of the files that were skipped as its copies.
fn texts_of(record: &Record) -> impl Iterator<Item = (u64, u128)> {
    text_of(record).into_iter().chain(record.words_of_copies().filter_map(parse))
}

fn parse(word: &str) -> Option<(u64, u128)> {
    let (length, hash) = word.strip_prefix(TEXT)?.split_once(':')?;
    Some((length.parse().ok()?, u128::from_str_radix(hash, 16).ok()?))
}

/// The hashes of those texts. If a load has none, that of its file is the same unless it was compressed.
fn hashes_of(record: &Record) -> impl Iterator<Item = u128> {
    let of_file = || u128::from_str_radix(record.sample.rsplit_once('=')?.1, 16).ok();
    texts_of(record).map(|it| it.1).chain(text_of(record).is_none().then(of_file).flatten())
}
