//! The records of recent epochs.
//!
//! A record has an end for every region, and ten epochs a second are listed for minutes. So most
//! records give theirs up, and keep how far each region had advanced by the next epoch: a few bits.
//!
//! Invariant: a record has an entry in `advances` exactly if it lacks its ends. The newest has them.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::{Epoch, Position, WriteAt};

use crate::EpochRecord;

/// The newest records are those that nodes ask for, and stay whole.
const WHOLE_RECORDS: usize = if cfg!(test) { 2 } else { 16 };
/// So does one in this many, which bounds the work of making any other whole again, and the
/// last before regions are added.
const WHOLE_ONE_IN: u64 = if cfg!(test) { 5 } else { 128 };

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Listing {
    /// Never empty, and without gaps.
    records: VecDeque<Arc<EpochRecord>>,
    #[serde(default, deserialize_with = "tidemark_base::codec::since_2")]
    advances: BTreeMap<Epoch, Advances>,
}

/// A number for each region, all of one width.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Advances {
    width_bits: u8,
    packed: Bytes,
}

impl Advances {
    fn between(old: &[Position], new: &[Position]) -> Self {
        let advances = || old.iter().zip(new).map(|(old, new)| new.0 - old.0);
        let width = (u64::BITS - advances().fold(0, |all, it| all | it).leading_zeros()) as usize;
        let mut packed = Vec::with_capacity((old.len() * width).div_ceil(8));
        let (mut waiting, mut bits) = (0u128, 0);
        for advance in advances() {
            (waiting, bits) = (waiting | u128::from(advance) << bits, bits + width);
            while bits >= 8 {
                packed.push(waiting as u8);
                (waiting, bits) = (waiting >> 8, bits - 8);
            }
        }
        packed.extend((bits > 0).then_some(waiting as u8));
        Self { width_bits: width as u8, packed: packed.into() }
    }

    fn of(&self, region: usize) -> u64 {
        let width = usize::from(self.width_bits);
        let start = region * width;
        let bytes = &self.packed[start / 8..(start + width).div_ceil(8)];
        let word = bytes.iter().rev().fold(0u128, |word, &byte| word << 8 | u128::from(byte));
        (word >> (start % 8) & ((1 << width) - 1)) as u64
    }

    /// Turns the next epoch's ends into this one's.
    fn take_from(&self, ends: &mut [Position]) {
        ends.iter_mut().enumerate().for_each(|(region, end)| end.0 -= self.of(region));
    }
}

impl Listing {
    pub fn new(first: EpochRecord) -> Self {
        Self { records: [Arc::new(first)].into(), advances: BTreeMap::new() }
    }

    pub fn current(&self) -> &Arc<EpochRecord> {
        self.records.back().expect("there is always a record")
    }

    pub fn current_mut(&mut self) -> &mut EpochRecord {
        Arc::make_mut(self.records.back_mut().expect("there is always a record"))
    }

    pub fn push(&mut self, record: EpochRecord) {
        self.records.push_back(Arc::new(record));
        let Some(place) = self.records.len().checked_sub(WHOLE_RECORDS + 1) else { return };
        let (old, next) = (&self.records[place], &self.records[place + 1]);
        if !old.epoch.0.is_multiple_of(WHOLE_ONE_IN) && old.ends.len() == next.ends.len() {
            self.advances.insert(old.epoch, Advances::between(&old.ends, &next.ends));
            Arc::make_mut(&mut self.records[place]).ends = Vec::new();
        }
    }

    /// This and the next three give records that may lack their ends.
    pub fn oldest(&self) -> &Arc<EpochRecord> {
        &self.records[0]
    }

    pub fn peek(&self, epoch: Epoch) -> Option<&Arc<EpochRecord>> {
        self.records.get(epoch.0.checked_sub(self.oldest().epoch.0)? as usize)
    }

    pub fn peek_all(
        &self,
        epochs: &RangeInclusive<Epoch>,
    ) -> impl DoubleEndedIterator<Item = &Arc<EpochRecord>> + ExactSizeIterator {
        let start = self.records.partition_point(|record| record.epoch < *epochs.start());
        let end = self.records.partition_point(|record| record.epoch <= *epochs.end());
        self.records.range(start..end.max(start))
    }

    pub fn current_within(&self, period: Duration) -> &Arc<EpochRecord> {
        let since = self.current().clock.saturating_sub(period);
        &self.records[self.records.partition_point(|record| record.clock < since).saturating_sub(1)]
    }

    /// The first record from a listed epoch on that has its ends, and the advances that lead to it.
    fn way_to_whole(&self, from: Epoch) -> (&EpochRecord, impl Iterator<Item = &Advances>) {
        let mut epochs = (from.0..).map(Epoch);
        let whole = epochs.find(|epoch| !self.advances.contains_key(epoch)).unwrap_or(from);
        let record = self.peek(whole).expect("the newest record is whole");
        (record, self.advances.range(from..whole).map(|(_, advances)| advances))
    }

    /// The first `most` of the listed records in a range, with their ends.
    pub fn whole(&self, epochs: &RangeInclusive<Epoch>, most: usize) -> Vec<Arc<EpochRecord>> {
        let mut whole = Vec::<Arc<EpochRecord>>::new();
        for record in self.peek_all(epochs).take(most).rev() {
            let Some(advances) = self.advances.get(&record.epoch) else {
                whole.push(record.clone());
                continue;
            };
            let mut ends = whole.last().map(|next| next.ends.clone()).unwrap_or_else(|| {
                let (later, between) = self.way_to_whole(record.epoch.next());
                let mut ends = later.ends.clone();
                between.for_each(|advances| advances.take_from(&mut ends));
                ends
            });
            advances.take_from(&mut ends);
            whole.push(Arc::new(EpochRecord { ends, ..EpochRecord::clone(record) }));
        }
        whole.reverse();
        whole
    }

    /// The record of the epoch that took in a write, unless that is the oldest or none.
    pub fn first_covering(&self, write: WriteAt) -> Option<&Arc<EpochRecord>> {
        let region = write.region.index();
        let first = self.records.partition_point(|record| {
            let (later, between) = self.way_to_whole(record.epoch);
            let Some(end) = later.ends.get(region) else { return true };
            end.0 - between.map(|advances| advances.of(region)).sum::<u64>() < write.position.0
        });
        self.records.get(first).filter(|_| first > 0)
    }

    /// Forgets the records that have not been current for `period`.
    pub fn trim(&mut self, period: Duration) {
        let first_kept = self.current_within(period).epoch;
        while let Some(old) = self.records.pop_front_if(|record| record.epoch < first_kept) {
            self.advances.remove(&old.epoch);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_base::RegionId;

    use super::*;

    #[test]
    fn records_come_back_whole_whatever_their_regions_advance_by() {
        let advances = [[0, 0, 0], [1, 0, 1], [5, 300, 0], [0, 0, 0], [1 << 59, 7, 1 << 33]];
        let mut all = vec![EpochRecord { ends: vec![Position(0); 3], ..EpochRecord::default() }];
        let mut listing = Listing::new(all[0].clone());
        for (epoch, advances) in (1..24).zip(advances.iter().cycle()) {
            let last = all[all.len() - 1].ends.iter().zip(advances);
            let ends = last.map(|(end, advance)| Position(end.0 + advance)).collect();
            let (epoch, clock) = (Epoch(epoch), Duration::from_secs(epoch));
            all.push(EpochRecord { epoch, clock, ends, ..EpochRecord::default() });
            listing.push(all[all.len() - 1].clone());
            listing.trim(Duration::from_secs(20));
        }
        let listed = &all[2..];
        assert_eq!((listing.records.len(), listing.advances.len()), (listed.len(), 16));
        for (first, most) in (0..26).flat_map(|first| [1, 4, 99].map(|most| (first, most))) {
            let whole = listing.whole(&(Epoch(first)..=Epoch(22)), most);
            let expected = listed.iter().filter(|it| (first..=22).contains(&it.epoch.0)).take(most);
            assert!(whole.iter().map(|it| &**it).eq(expected), "{most} from {first}");
        }
        for (region, end) in listed.iter().flat_map(|record| (0..).zip(&record.ends)) {
            for position in [*end, end.next()] {
                let write = WriteAt { region: RegionId(region), position };
                let first = listed.iter().find(|it| it.covers(write)).filter(|it| it.epoch.0 > 2);
                assert_eq!(
                    listing.first_covering(write).map(|it| it.epoch),
                    first.map(|it| it.epoch)
                );
            }
        }
    }
}
