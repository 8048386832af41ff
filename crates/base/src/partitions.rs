//! How far a rise in the number of partitions has come.

use serde::{Deserialize, Serialize};

/// Each of `parents` partitions is being copied into its share of `children`, a multiple of that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionSplit {
    pub parents: u32,
    pub children: u32,
    pub phase: SplitPhase,
}

/// Each owner reports one, and the next epoch has the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SplitPhase {
    /// The children may still have what an earlier split left.
    Starting,
    Copying,
    /// Some state cannot be divided for now, as while a view fails or is behind.
    Held,
    /// The children lack only the rows that are deferred.
    Copied,
    /// The coordinator's word in place of `Copied`, that the epoch is to leave no row deferred.
    Closing,
    /// The children have everything, so the epoch runs in them.
    Ready,
}

impl PartitionSplit {
    /// How many partitions compute the views in an epoch of this phase.
    pub fn computing(self) -> u32 {
        if self.phase == SplitPhase::Ready { self.children } else { self.parents }
    }
}
