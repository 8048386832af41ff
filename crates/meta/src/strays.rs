//! Which regions may hold rows of a stream away from the home of their `shard_by` value.
//!
//! Readers see every row, so they report a region in the epoch that first takes in such a row. A
//! lookup then needs only its key's home and these regions.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_base::{Epoch, RegionId, RelationId};

/// A move that takes more epochs than this may have to be followed by an empty one.
const PERIOD_EPOCHS: u64 = 32;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Strays {
    tables: BTreeMap<RelationId, Bits>,
    /// The last epoch that took in a stray of each stream.
    newest: BTreeMap<RelationId, Epoch>,
    /// Regions with rows that no reader has seen, after a loss of data.
    unread: Bits,
    /// So that a stream's new strays in one region do not keep all its others listed.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_2")]
    recent: BTreeMap<RelationId, Recent>,
}

/// The regions that took in a stray in each of the last two periods, and the periods' first epochs.
/// An epoch for each region would make the record of a large cluster several times as large.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Recent([(Epoch, Bits); 2]);

/// One bit for each region, up to the last that is set.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Bits(Vec<u8>);

impl Bits {
    fn set(&mut self, region: RegionId) {
        self.0.resize(self.0.len().max(region.index() / 8 + 1), 0);
        self.0[region.index() / 8] |= 1 << (region.0 % 8);
    }

    fn has(&self, region: RegionId) -> bool {
        self.0.get(region.index() / 8).is_some_and(|byte| byte >> (region.0 % 8) & 1 == 1)
    }
}

impl Strays {
    /// The regions that may hold strays of a stream, ascending.
    pub fn regions(&self, table: RelationId) -> impl Iterator<Item = RegionId> {
        let own = self.tables.get(&table);
        let bytes = self.unread.0.len().max(own.map_or(0, |own| own.0.len()));
        (0..bytes as u32 * 8)
            .map(RegionId)
            .filter(move |&region| self.unread.has(region) || own.is_some_and(|it| it.has(region)))
    }

    /// Whether a reader has seen a stray in the region, and no move has cleared it since.
    pub fn has(&self, table: RelationId, region: RegionId) -> bool {
        self.tables.get(&table).is_some_and(|own| own.has(region))
    }

    pub fn newest(&self, table: RelationId) -> Epoch {
        self.newest.get(&table).copied().unwrap_or_default()
    }

    /// Whether a region is known to have taken in no stray of a stream after an epoch.
    pub fn has_none_after(&self, table: RelationId, region: RegionId, epoch: Epoch) -> bool {
        let is_spared = |Recent(periods): &Recent| {
            periods[0].0 <= epoch && periods.iter().all(|(_, regions)| !regions.has(region))
        };
        self.newest(table) <= epoch || self.recent.get(&table).is_some_and(is_spared)
    }

    pub(crate) fn add(&mut self, table: RelationId, region: RegionId, epoch: Epoch) {
        self.tables.entry(table).or_default().set(region);
        self.newest.insert(table, epoch);
        let period = || (epoch, Bits::default());
        let Recent([older, newer]) =
            self.recent.entry(table).or_insert_with(|| Recent([period(), period()]));
        if epoch.0 >= newer.0.0 + PERIOD_EPOCHS {
            *older = std::mem::replace(newer, period());
        }
        newer.1.set(region);
    }

    /// Notes that all strays which a region had at `epoch` are gone. It may have later ones.
    pub(crate) fn clear(&mut self, table: RelationId, region: RegionId, epoch: Epoch) {
        if self.has_none_after(table, region, epoch) && self.has(table, region) {
            self.tables.entry(table).or_default().0[region.index() / 8] &= !(1 << (region.0 % 8));
        }
        if self.newest(table) <= epoch {
            self.recent.remove(&table);
        }
    }

    pub(crate) fn add_unread(&mut self, region: RegionId) {
        self.unread.set(region);
    }

    pub(crate) fn retain(&mut self, exists: impl Fn(RelationId) -> bool) {
        self.tables.retain(|table, _| exists(*table));
        self.newest.retain(|table, _| exists(*table));
        self.recent.retain(|table, _| exists(*table));
    }

    /// Format 1 kept none, and a replica that replays its epochs must agree with one that does not.
    pub(crate) fn forget_recent(&mut self) {
        self.recent.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_steady_writer_keeps_only_its_own_region_listed() {
        let (table, mut strays) = (RelationId(1), Strays::default());
        let mut last = BTreeMap::new();
        for epoch in 1..300 {
            let takes = [(0, true), (9, epoch <= 40), (20, epoch % 150 == 3)];
            for (region, _) in takes.into_iter().filter(|it| it.1) {
                strays.add(table, RegionId(region), Epoch(epoch));
                last.insert(RegionId(region), epoch);
            }
            for (&region, &last) in &last {
                for read_at in epoch.saturating_sub(80)..epoch {
                    let mut after = strays.clone();
                    after.clear(table, region, Epoch(read_at));
                    let is_due =
                        last + 2 * PERIOD_EPOCHS <= read_at && read_at + PERIOD_EPOCHS >= epoch;
                    assert!(if after.has(table, region) { !is_due } else { last <= read_at });
                }
            }
        }
    }
}
