//! Which of a table's loads a file need be compared with, so that it costs the same however many there are.
//!
//! Every comparison rests on the file's path, or on a hash that the load has recorded of its bytes, of a
//! row, of a run of rows or of its first lines. The index has those, and a first reading of the file looks
//! its own up. It only ever grows, and gives digests: the records themselves are read when they are needed.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};
use xxhash_rust::xxh3::xxh3_64;

use super::fingerprint::keys_of;
use super::ledger::Record;
use super::shape::Shape;

/// So many large samples are read at a time.
pub const MAX_DOUBTS: usize = 100;

#[derive(Default)]
pub struct Index {
    /// Each version of a record has a number, which is its place here.
    digests: Vec<String>,
    versions: HashSet<u64>,
    by_key: HashMap<u64, Vec<usize>>,
    by_length: BTreeSet<(Reverse<i64>, usize)>,
    /// For each shape, the first load that has had it, and the first that has saved rows.
    shapes: HashMap<Shape, [Option<usize>; 2]>,
    /// Those of earlier releases, which only a comparison can rule out.
    unindexed: Vec<usize>,
}

/// The numbers of the records that a file may have to do with.
pub type Hits = HashSet<usize>;

impl Index {
    pub fn len(&self) -> usize {
        self.digests.len()
    }

    /// Says whether it is news.
    pub fn add(&mut self, load: &Record) -> bool {
        let Record { digest, file, sample, .. } = load;
        let number = self.len();
        if !self.versions.insert(xxh3_64(format!("{digest} {file} {sample}").as_bytes())) {
            return false;
        }
        self.digests.push(digest.clone());
        self.by_length.insert((Reverse(load.rows_in_file), number));
        for key in keys_of(load).chain([xxh3_64(file.as_bytes())]) {
            self.by_key.entry(key).or_default().push(number);
        }
        match Shape::recorded_by(load) {
            Some(Ok(shape)) => {
                let [first, saved] = self.shapes.entry(shape).or_default();
                first.get_or_insert(number);
                *saved = saved.or((load.rows_saved > 0).then_some(number));
            }
            _ => self.unindexed.push(number),
        }
        true
    }

    pub fn shapes(&self) -> impl Iterator<Item = &Shape> {
        self.shapes.keys()
    }

    pub fn look_up(&self, key: u64, hits: &mut Hits) {
        hits.extend(self.by_key.get(&key).into_iter().flatten());
    }

    /// The digests of the hits for a file of so many different rows, and of the loads that can have none.
    pub fn digests_for(&self, (file, rows): (&str, usize), mut hits: Hits) -> BTreeSet<String> {
        self.look_up(xxh3_64(file.as_bytes()), &mut hits);
        // The small sample of a much longer load may have none of the rows that it shares.
        let longer = self.by_length.iter().take_while(|it| it.0.0 as usize > rows + rows / 4);
        hits.extend(longer.take(MAX_DOUBTS).map(|it| it.1));
        hits.extend(self.shapes.values().flatten().flatten().chain(&self.unindexed));
        hits.into_iter().map(|it| self.digests[it].clone()).collect()
    }

    pub fn all_digests(&self) -> BTreeSet<String> {
        self.digests.iter().cloned().collect()
    }
}
