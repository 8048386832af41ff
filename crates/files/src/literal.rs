//! Which earlier loads a file begins with, if neither is read with `--null`, and both with the same
//! `--date-order` and `--decimal`, or both in UTC. A file that was saved anew, with another delimiter or in another
//! format, has no text to show that.
//!
//! A reading is compared only with the same reading of a load. So the files of `01/02` and of `02/01`
//! stay apart, even if the rest of their rows is alike.

use foldhash::{HashMap, HashSet};
use itertools::izip;
use tidemark_sql::Zone;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::fingerprint::{digest_of_values, without_last_nulls};
use super::ledger::Record;
use super::shape::Shape;
use super::source::Chunk;
use super::spelling::DateOrder::{Dmy, Mdy};
use super::spelling::DecimalMark::{Comma, Point};
use super::spelling::Reading;
use super::table::{Column, Table};
use super::values;

/// Each with what stands before the word of a sample that is the digest of its values, if those
/// are not the load's own. The first differs from that only by `--null`.
const READINGS: [(&str, Option<Reading>); 6] = [
    ("@", None),
    ("?z:", None),
    ("?dp:", Some((Dmy, Point))),
    ("?dc:", Some((Dmy, Comma))),
    ("?mp:", Some((Mdy, Point))),
    ("?mc:", Some((Mdy, Comma))),
];
/// The one of those that is without `--time-zone` too.
const IN_UTC: usize = 1;

#[derive(Default)]
pub struct Literal {
    /// The lengths of the earlier loads.
    lengths: HashSet<i64>,
    readings: [Values; READINGS.len()],
    /// The rows as they are loaded. It stands for the readings that have not differed yet.
    loaded: Values,
}

/// The rows in one reading.
#[derive(Clone, Default)]
struct Values {
    rows: i64,
    digest: Xxh3,
    first_row_hash: Option<u64>,
    /// For the length of each earlier load, the digest of as many of these rows.
    beginnings: HashMap<i64, String>,
    /// Whether the latest chunk has other rows in this reading than those that are loaded.
    differs: bool,
    has_differed: bool,
}

impl Values {
    fn add(&mut self, values: &[u8], lengths: &HashSet<i64>) {
        self.rows += 1;
        self.first_row_hash.get_or_insert_with(|| xxh3_64(without_last_nulls(values)));
        self.digest.update(without_last_nulls(values));
        self.digest.update(b"\n");
        if lengths.contains(&self.rows) {
            self.beginnings.insert(self.rows, self.digest());
        }
    }

    fn digest(&self) -> String {
        format!("{:032x}", self.digest.digest128())
    }

    fn digest_of_first(&self, rows: i64) -> Option<String> {
        if rows == self.rows { Some(self.digest()) } else { self.beginnings.get(&rows).cloned() }
    }
}

impl Literal {
    pub fn new(earlier: &[Record]) -> Self {
        Self { lengths: earlier.iter().map(|it| it.rows_in_file).collect(), ..Self::default() }
    }

    /// Takes a chunk in the readings that change it. The others get its rows from [`Self::add`].
    pub fn begin_chunk(&mut self, chunk: &Chunk, table: &Table, zone: Zone) -> anyhow::Result<()> {
        let mut texts = READINGS.map(|(_, reading)| chunk.read_as(reading).map(|it| (it, zone)));
        let is_zoned = |it: &Column| it.sql_type.contains("with time zone");
        if zone != Zone::UTC && table.columns.iter().any(is_zoned) {
            texts[IN_UTC].get_or_insert_with(|| (chunk.data.clone(), zone)).1 = Zone::UTC;
        }
        for (own, text) in self.readings.iter_mut().zip(&texts) {
            if text.is_some() && !own.has_differed {
                own.clone_from(&self.loaded);
            }
            own.differs = text.is_some();
            own.has_differed |= own.differs;
        }
        while let Some(first) = texts.iter().flatten().next() {
            let is_alike = texts.each_ref().map(|text| text.as_ref() == Some(first));
            let (mut data, mut alike, zone) = (Vec::new(), Vec::new(), first.1);
            for (own, text, _) in izip!(&mut self.readings, &mut texts, is_alike).filter(|it| it.2)
            {
                data = text.take().map(|it| it.0).unwrap_or_default();
                alike.push(own);
            }
            values::for_each_row(&Chunk::of(data), table, zone, None, |_, values| {
                for own in &mut alike {
                    own.add(values, &self.lengths);
                }
            })?;
        }
        Ok(())
    }

    /// Takes a line as it is loaded, with one spelling for each value.
    pub fn add(&mut self, values: &[u8]) {
        self.loaded.add(values, &self.lengths);
        for own in self.readings.iter_mut().filter(|it| it.has_differed && !it.differs) {
            own.add(values, &self.lengths);
        }
    }

    fn readings(&self) -> impl Iterator<Item = &Values> {
        self.readings.iter().map(|own| if own.has_differed { own } else { &self.loaded })
    }

    pub fn has(&self, earlier: &Record) -> bool {
        READINGS.iter().zip(self.readings()).any(|(&(mark, _), own)| {
            let Some(own) = own.digest_of_first(earlier.rows_in_file) else { return false };
            let theirs = earlier.sample.split(' ').find_map(|word| word.strip_prefix(mark));
            let loaded =
                digest_of_values(earlier).filter(|_| theirs.is_none() || mark == READINGS[0].0);
            // An earlier release recorded no reading in UTC, whatever its zone was.
            let loaded =
                loaded.filter(|_| mark != READINGS[IN_UTC].0 || Shape::is_recorded_by(earlier));
            let copies = earlier.words_of_copies().filter_map(|word| word.strip_prefix(mark));
            copies.chain(theirs).chain(loaded).any(|digest| digest == own)
        })
    }

    pub fn first_row_hashes(&self) -> impl Iterator<Item = u64> {
        self.readings().filter_map(|it| it.first_row_hash)
    }

    pub fn words(&self) -> impl Iterator<Item = String> {
        let differing = READINGS.iter().zip(&self.readings).filter(|(_, own)| own.has_differed);
        differing.map(|((mark, _), own)| format!("{mark}{}", own.digest()))
    }
}
