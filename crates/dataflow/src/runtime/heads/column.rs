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
/// It is of use if it answers one look-up in so many, and half of those that find an entry.
const USEFUL_ONE_IN: usize = 8;

type Found<'a> = dyn FnMut(usize, &[u8]) + 'a;

pub(super) struct Column {
    /// The start of its keys that is the partition key.
    pub stem: Stem,
    pub directory: Arc<RwLock<Directory>>,
    /// `length of the key after its stem | that rest | value`.
    cells: Cells,
    /// A committed run that it has yet to take in.
    pub pending: Option<Run>,
    score: Score,
}

/// Since a column was last judged.
#[derive(Default)]
struct Score {
    lookups: usize,
    hits: usize,
    /// The entries that only the stored state had.
    misses: usize,
}

/// Some puts and deletes, copied so that their slots can be sought together.
#[derive(Default)]
struct Entries {
    keys: ByteRows,
    values: ByteRows,
    are_deleted: Vec<bool>,
}

impl Column {
    pub fn new(stem: Stem, directory: Arc<RwLock<Directory>>, policy: &HeadPolicy) -> Self {
        Self { stem, directory, cells: Cells::new(policy), pending: None, score: Score::default() }
    }

    /// Looks keys up, those that it lacks in the `stored` state, and learns what that finds.
    pub fn get_many(
        &mut self,
        keys: &[&[u8]],
        stored: impl FnOnce(&[&[u8]], &mut Found) -> Result<()>,
        found: &mut Found,
    ) -> Result<()> {
        self.catch_up()?;
        let (missing, mut learnt) = (self.get_own(keys, found), Entries::default());
        let (wanted, can_grow) =
            (Vec::from_iter(missing.iter().map(|it| keys[it.0])), self.cells.room.is_left());
        stored(&wanted, &mut |at, value| {
            let (index, has_slot) = missing[at];
            self.score.misses += 1;
            if has_slot || can_grow {
                self.note(&mut learnt, keys[index], Some(value));
            }
            found(index, value);
        })?;
        self.take(&mut learnt);
        self.score.lookups += keys.len();
        self.score.hits += keys.len() - missing.len();
        Ok(())
    }

    /// Returns the index of each key that it lacks, and whether that has a slot.
    fn get_own(&self, keys: &[&[u8]], found: &mut Found) -> Vec<(usize, bool)> {
        let (directory, mut missing) = (self.directory.read(), Vec::new());
        for (keys, first) in keys.chunks(AT_ONCE).zip((0..).step_by(AT_ONCE)) {
            let (stems, slots) = self.locate(&directory, keys.iter().copied());
            for (at, key) in keys.iter().enumerate() {
                match self.entry(slots[at]) {
                    Some((rest, value)) if same(rest, &key[stems[at].len()..]) => {
                        found(first + at, value)
                    }
                    _ => missing.push((first + at, slots[at] != NONE)),
                }
            }
        }
        missing
    }

    /// Whether it has lately been asked mostly for what it did not have.
    pub fn is_useless(&mut self) -> bool {
        let enough = MIN_JUDGED_LOOKUPS.max(JUDGED_AFTER_ROUNDS * self.directory.read().len());
        if self.score.lookups < enough {
            return false;
        }
        let Score { lookups, hits, misses } = std::mem::take(&mut self.score);
        hits < misses || hits * USEFUL_ONE_IN < lookups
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
    fn note(&mut self, entries: &mut Entries, key: &[u8], value: Option<&[u8]>) {
        entries.keys.push(key);
        entries.values.push(value.unwrap_or_default());
        entries.are_deleted.push(value.is_none());
        if entries.keys.len() == AT_ONCE {
            self.take(entries);
        }
    }

    fn take(&mut self, entries: &mut Entries) {
        let Entries { keys, values, are_deleted } = entries;
        let (stems, mut slots) = self.locate(&self.directory.read(), keys.iter());
        if slots[..keys.len()].contains(&NONE) && self.cells.room.is_left() {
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
        for (seed, room_bytes) in [(1, 1 << 30), (2, 600 << 10), (3, 300 << 10)] {
            let (mut random, memory) =
                (fastrand::Rng::with_seed(seed), Budget::new("", room_bytes));
            let policy = HeadPolicy::within(&memory);
            let directory = Arc::new(RwLock::new(Directory::new(&policy)));
            let column = || Column::new(Stem(vec![Field::Terminated]), directory.clone(), &policy);
            let mut all = [
                (column(), BTreeMap::<Vec<u8>, Option<Vec<u8>>>::new()),
                (column(), BTreeMap::new()),
            ];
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
                let get = |key: &[u8]| stored.get(key).cloned().flatten();
                let look_up = |missing: &[&[u8]], found: &mut Found| {
                    hits += keys.len() - missing.len();
                    let values = missing.iter().enumerate().map(|(at, key)| (at, get(key)));
                    values.for_each(|(at, value)| value.iter().for_each(|it| found(at, it)));
                    Ok(())
                };
                let mut found = vec![None; keys.len()];
                column
                    .get_many(&keys, look_up, &mut |at, it| found[at] = Some(it.to_vec()))
                    .unwrap();
                assert_eq!(found, Vec::from_iter(keys.iter().map(|key| get(key))));
                let mut run = RunBuilder::new();
                edits.iter().for_each(|(key, value)| run.push(key, value.as_deref()));
                column.pending = Some(run.finish());
                stored.extend(edits);
            }
            assert!(hits > if seed == 1 { 5000 } else { 0 }, "{hits}");
            assert!(memory.used_bytes() <= room_bytes / 2);
            drop((all, directory));
            assert_eq!(memory.used_bytes(), 0);
        }
    }
}
