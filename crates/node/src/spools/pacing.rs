//! Keeping a long run of writes close to the epochs, since live rows wait behind them in their logs.

use std::collections::BTreeMap;

use tidemark_base::{Budget, RegionId, Result, WriteAt};

use crate::Node;

/// Two nodes' epochs take in about this share of the memory that one has for writes.
const WINDOWS_PER_BUDGET: usize = 8;

pub(super) struct Pacer {
    window_bytes: usize,
    bytes: usize,
    /// The last writes of this window, and of the one before.
    lasts: [BTreeMap<RegionId, WriteAt>; 2],
}

impl Pacer {
    /// For one of so many writers of a spool.
    pub fn new(budget: &Budget, writers: usize) -> Self {
        let window_bytes = budget.limit_bytes() / WINDOWS_PER_BUDGET / writers;
        Self { window_bytes, bytes: 0, lasts: Default::default() }
    }

    /// Writes that no epoch is known to have, after which there are no others.
    pub fn into_lasts(self) -> impl Iterator<Item = WriteAt> {
        Vec::from_iter(self.lasts.into_iter().flat_map(BTreeMap::into_values)).into_iter()
    }

    /// At the end of a window, it waits for an epoch that has the one before.
    pub async fn note(&mut self, node: &Node, at: WriteAt, bytes: usize) -> Result<()> {
        self.lasts[0].insert(at.region, at);
        self.bytes += bytes;
        if self.bytes >= self.window_bytes {
            self.bytes = 0;
            self.lasts.reverse();
            node.snapshot(&Vec::from_iter(std::mem::take(&mut self.lasts[0]).into_values()))
                .await?;
        }
        Ok(())
    }
}
