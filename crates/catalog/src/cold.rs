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
    /// Those that it has given up. An operator who hands one back says that the original is gone.
    #[serde(default, with = "tidemark_base::release::Added::<5>")]
    disowned: BTreeSet<String>,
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
                if store.as_ref().is_some_and(|it| self.disowned.contains(it)) {
                    self.owned.append(&mut self.disowned);
                }
                self.owned.extend(store.clone());
                self.store = store;
            }
            ColdChange::CacheBytes(bytes) => self.cache_bytes = bytes,
            ColdChange::Disown if tidemark_base::release::replays_before(5) => self.owned.clear(),
            ColdChange::Disown if self.owned.is_empty() => {}
            // What an earlier copy gave up is not this one's original's to hand on.
            ColdChange::Disown => self.disowned = std::mem::take(&mut self.owned),
        }
    }
}
