//! Which regions may hold rows of a stream away from the home of their `shard_by` value.
//!
//! Readers see every row, so they report a region in the epoch that first takes in such a row. A
//! lookup then needs only its key's home and these regions.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_base::{Epoch, RegionId, RelationId};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Strays {
    tables: BTreeMap<RelationId, Bits>,
    /// The last epoch that took in a stray of each stream.
    newest: BTreeMap<RelationId, Epoch>,
    /// Regions with rows that no reader has seen, after a loss of data.
    unread: Bits,
}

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

    pub(crate) fn add(&mut self, table: RelationId, region: RegionId, epoch: Epoch) {
        self.tables.entry(table).or_default().set(region);
        self.newest.insert(table, epoch);
    }

    /// Notes that all strays which a region had at `epoch` are gone. It may have later ones.
    pub(crate) fn clear(&mut self, table: RelationId, region: RegionId, epoch: Epoch) {
        if self.newest(table) <= epoch && self.has(table, region) {
            self.tables.entry(table).or_default().0[region.index() / 8] &= !(1 << (region.0 % 8));
        }
    }

    pub(crate) fn add_unread(&mut self, region: RegionId) {
        self.unread.set(region);
    }

    pub(crate) fn retain(&mut self, exists: impl Fn(RelationId) -> bool) {
        self.tables.retain(|table, _| exists(*table));
        self.newest.retain(|table, _| exists(*table));
    }
}
