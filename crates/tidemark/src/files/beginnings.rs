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
    /// The word for the whole text. Parquet has none.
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
        let lengths: BTreeSet<_> = earlier.iter().filter_map(text_of).map(|it| it.0).collect();
        let sought: HashSet<_> = earlier.iter().filter_map(hash_of).collect();
        let (mut hash, mut at, mut follows_break) = (Xxh3::new(), 0, false);
        let mut found = HashMap::new();
        loop {
            let piece = text.fill_buf()?;
            let ends_line = follows_break || piece.first().is_none_or(is_break);
            if (lengths.contains(&at) || tries_lines && ends_line)
                && sought.contains(&hash.digest128())
            {
                found.insert(hash.digest128(), ends_line);
            }
            if piece.is_empty() {
                let word = Some(format!("{TEXT}{at}:{:032x}", hash.digest128()));
                return Ok(Self { word, lengths, found });
            }
            let to_length = lengths.range(at + 1..).next().map(|next| (next - at) as usize);
            let to_break = tries_lines.then(|| piece.iter().position(is_break)).flatten();
            let step = to_length.into_iter().chain(to_break).fold(piece.len(), usize::min).max(1);
            hash.update(&piece[..step]);
            (at, follows_break) = (at + step as u64, is_break(&piece[step - 1]));
            text.consume(step);
        }
    }

    /// A load's only row is another if its line goes on.
    pub fn has(&self, earlier: &Record) -> bool {
        let found = hash_of(earlier).and_then(|hash| self.found.get(&hash));
        found.is_some_and(|ends_line| *ends_line || earlier.rows_in_file > 1)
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
    let word = record.sample.split(' ').find_map(|it| it.strip_prefix(TEXT))?;
    let (length, hash) = word.split_once(':')?;
    Some((length.parse().ok()?, u128::from_str_radix(hash, 16).ok()?))
}

/// The hash of a load's text, or else of its file, which is the same unless it was compressed.
fn hash_of(record: &Record) -> Option<u128> {
    let of_file = || u128::from_str_radix(record.sample.rsplit_once('=')?.1, 16).ok();
    text_of(record).map(|it| it.1).or_else(of_file)
}
