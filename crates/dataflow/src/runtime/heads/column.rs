//! One arrangement's part of the heads: for each slot, the greatest entry that it was seen to have.

use std::sync::Arc;

use parking_lot::RwLock;
use tidemark_base::Result;
use tidemark_state::{Run, Stem, compare, same};

use super::cells::Cells;
use super::directory::{AT_ONCE, Directory};
use crate::ByteRows;
use crate::row::dictionary::NONE;
use crate::row::limits::HeadPolicy;

/// A column is judged once it has been asked for each key this many times. The first time it has none.
const JUDGED_AFTER_ROUNDS: usize = 4;
const MIN_JUDGED_LOOKUPS: usize = 1 << 16;
/// It is of use if it answers one look-up in so many.
const USEFUL_ONE_IN: usize = 4;

pub(super) struct Column {
    /// The start of its keys that is the partition key.
    pub stem: Stem,
    pub directory: Arc<RwLock<Directory>>,
    /// `length of the key after its stem | that rest | value`.
    cells: Cells,
    /// A committed run that it has yet to take in.
    pub pending: Option<Run>,
    lookups: usize,
    hits: usize,
}

/// Some puts and deletes, copied so that their slots can be sought together.
#[derive(Default)]
pub(super) struct Entries {
    keys: ByteRows,
    values: ByteRows,
    are_deleted: Vec<bool>,
}

impl Column {
    pub fn new(stem: Stem, directory: Arc<RwLock<Directory>>, policy: &HeadPolicy) -> Self {
        Self { stem, directory, cells: Cells::new(policy), pending: None, lookups: 0, hits: 0 }
    }

    /// Gives `found` those of the keys that it has, and returns the indexes of the others.
    pub fn get_many(&mut self, keys: &[&[u8]], found: &mut dyn FnMut(usize, &[u8])) -> Vec<usize> {
        let (directory, mut missing) = (self.directory.read(), Vec::new());
        for (keys, first) in keys.chunks(AT_ONCE).zip((0..).step_by(AT_ONCE)) {
            let (stems, slots) = self.locate(&directory, keys.iter().copied());
            for (at, key) in keys.iter().enumerate() {
                match self.entry(slots[at]) {
                    Some((rest, value)) if same(rest, &key[stems[at].len()..]) => {
                        found(first + at, value)
                    }
                    _ => missing.push(first + at),
                }
            }
        }
        self.lookups += keys.len();
        self.hits += keys.len() - missing.len();
        missing
    }

    /// Whether it has lately been asked mostly for what it did not have.
    pub fn is_useless(&mut self) -> bool {
        let enough = MIN_JUDGED_LOOKUPS.max(JUDGED_AFTER_ROUNDS * self.directory.read().len());
        self.lookups >= enough
            && std::mem::take(&mut self.hits) * USEFUL_ONE_IN < std::mem::take(&mut self.lookups)
    }

    pub fn catch_up(&mut self) -> Result<()> {
        let (Some(run), mut entries) = (self.pending.take(), Entries::default()) else {
            return Ok(());
        };
        let outcome = run.for_each(|key, value| self.note(&mut entries, key, value));
        self.take(&mut entries);
        outcome
    }

    /// Notes that the arrangement has an entry, or no longer has it. It counts once all are [taken](Self::take).
    #[inline]
    pub fn note(&mut self, entries: &mut Entries, key: &[u8], value: Option<&[u8]>) {
        entries.keys.push(key);
        entries.values.push(value.unwrap_or_default());
        entries.are_deleted.push(value.is_none());
        if entries.keys.len() == AT_ONCE {
            self.take(entries);
        }
    }

    pub fn take(&mut self, entries: &mut Entries) {
        let Entries { keys, values, are_deleted } = entries;
        let (stems, mut slots) = self.locate(&self.directory.read(), keys.iter());
        if slots[..keys.len()].contains(&NONE) {
            let mut directory = self.directory.write();
            // One that is deleted may have been added just before.
            for at in 0..keys.len() {
                if slots[at] == NONE {
                    slots[at] = directory.add(stems[at]).unwrap_or(NONE);
                }
            }
        }
        for at in (0..keys.len()).filter(|&at| slots[at] != NONE) {
            let rest = &keys.get(at)[stems[at].len()..];
            let order = self.entry(slots[at]).map(|(known, _)| compare(rest, known));
            match (are_deleted[at], u8::try_from(rest.len())) {
                (false, Ok(length)) if order.is_none_or(|it| it.is_ge()) => {
                    self.cells.set(slots[at], &[&[length], rest, values.get(at)]);
                }
                (true, _) if order.is_some_and(|it| it.is_eq()) => self.cells.clear(slots[at]),
                _ => {}
            }
        }
        [keys, values].into_iter().for_each(|it| it.truncate(0));
        are_deleted.clear();
    }

    /// Some keys' stems and slots. Their cells are then on their way into the cache.
    #[inline]
    fn locate<'k>(
        &self,
        directory: &Directory,
        keys: impl ExactSizeIterator<Item = &'k [u8]>,
    ) -> ([&'k [u8]; AT_ONCE], [u32; AT_ONCE]) {
        let (mut stems, count) = ([&[][..]; AT_ONCE], keys.len());
        stems.iter_mut().zip(keys).for_each(|(stem, key)| *stem = stem_in(&self.stem, key));
        let slots = directory.find(&stems[..count]);
        slots[..count].iter().for_each(|&slot| self.cells.prefetch(slot));
        (stems, slots)
    }

    #[inline]
    fn entry(&self, slot: u32) -> Option<(&[u8], &[u8])> {
        let (length, rest) = self.cells.get(slot)?.split_first()?;
        Some(rest.split_at(usize::from(*length)))
    }
}

/// All of a key that ends too early.
#[inline]
fn stem_in<'k>(stem: &Stem, key: &'k [u8]) -> &'k [u8] {
    stem.of(key).unwrap_or(key)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tidemark_base::Budget;
    use tidemark_state::{Field, RunBuilder};

    use super::*;

    #[test]
    fn columns_that_share_a_directory_give_only_what_is_stored_and_keep_to_their_memory() {
        for (seed, room_bytes) in [(1, 1 << 30), (2, 400 << 10), (3, 40 << 10)] {
            let (mut random, memory) =
                (fastrand::Rng::with_seed(seed), Budget::new("", room_bytes));
            let policy = HeadPolicy::within(&memory);
            let directory = Arc::new(RwLock::new(Directory::new(&policy)));
            let column = || Column::new(Stem(vec![Field::Terminated]), directory.clone(), &policy);
            let mut all = [(column(), BTreeMap::new()), (column(), BTreeMap::new())];
            let mut hits = 0;
            for round in 0..40 {
                let (column, stored) = &mut all[round % 2];
                let mut edits = BTreeMap::new();
                for _ in 0..1000 {
                    let key = format!("{}\0{}", random.u32(..3000), round / 16 + random.usize(..2));
                    let bytes = if random.u8(..50) == 0 { 120 } else { 12 };
                    let value = vec![random.u8(..); random.usize(..bytes)];
                    edits.insert(key.into_bytes(), Some(value).filter(|_| random.u8(..8) > 0));
                }
                let keys = Vec::from_iter(edits.keys().map(Vec::as_slice));
                let mut check = |at: usize, value: &[u8]| {
                    assert_eq!(stored.get(keys[at]), Some(&Some(value.to_vec())));
                };
                hits += keys.len() - column.get_many(&keys, &mut check).len();
                let mut run = RunBuilder::new();
                edits.iter().for_each(|(key, value)| run.push(key, value.as_deref()));
                column.pending = Some(run.finish());
                column.catch_up().unwrap();
                stored.extend(edits);
            }
            assert!(hits > if seed == 1 { 5000 } else { 0 }, "{hits}");
            assert!(memory.used_bytes() <= room_bytes / 2);
            drop((all, directory));
            assert_eq!(memory.used_bytes(), 0);
        }
    }
}
