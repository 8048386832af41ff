//! The settings of the cold tier.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

const DEFAULT_CACHE_BYTES: u64 = 10 << 30;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ColdSettings {
    /// Where streams' old rows go, without a closing slash.
    pub store: Option<String>,
    /// The stores from which this cluster may delete its objects.
    pub owned: BTreeSet<String>,
    cache_bytes: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ColdChange {
    Store(Option<String>),
    CacheBytes(Option<u64>),
    /// The cluster has started from copied folders, and the original may still need its objects.
    Disown,
}

impl ColdSettings {
    /// The most that each node keeps of objects on its disk.
    pub fn cache_bytes(&self) -> u64 {
        self.cache_bytes.unwrap_or(DEFAULT_CACHE_BYTES)
    }

    pub(crate) fn change(&mut self, change: ColdChange) {
        match change {
            ColdChange::Store(store) => {
                self.owned.extend(store.clone());
                self.store = store;
            }
            ColdChange::CacheBytes(bytes) => self.cache_bytes = bytes,
            ColdChange::Disown => self.owned.clear(),
        }
    }
}
