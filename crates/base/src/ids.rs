//! One type for each kind of number.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! numbers {
    ($($(#[$doc:meta])* $name:ident($int:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $int);

        impl $name {
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }

            /// This number as an index into a list that starts at zero.
            pub fn index(self) -> usize {
                self.0 as usize
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    )*};
}

numbers! {
    /// Drawn at random when a cluster is founded.
    ClusterId(u64);
    /// Drawn at random when a backup begins.
    BackupId(u64);
    /// A node, from 1. It outlives the node's disk.
    NodeId(u32);
    /// A region, from 0.
    RegionId(u32);
    /// A partition of view state, from 0.
    PartitionId(u32);
    /// A place in a group's log. The first entry is at 1.
    Position(u64);
    /// A committed epoch. Epoch 0 is the empty cluster.
    Epoch(u64);
    /// One try at an epoch. Attempts rise over the cluster's life, so they also version state.
    Attempt(u64);
    /// A table or a view. Never reused.
    RelationId(u32);
    /// Views that were planned together and share state. Never reused.
    CohortId(u32);
    /// Rises with every change to the catalog.
    CatalogVersion(u64);
    /// One sorted collection of view state.
    ArrangementId(u64);
}

/// No cluster counts this far between two recoveries.
const ERA: u64 = 1_000_000_000_000;

/// Each recovery from a loss of data begins an *era*, so that no number that was lost is used again.
macro_rules! eras {
    ($($name:ident),*) => {$(
        impl $name {
            pub fn era(self) -> u64 {
                self.0 / ERA
            }

            #[must_use]
            pub fn next_era(self) -> Self {
                Self((self.era() + 1) * ERA)
            }
        }
    )*};
}

eras!(Epoch, Attempt, CatalogVersion);

impl Epoch {
    /// Where a cluster that has gone back counts on, within this epoch's era: at the milliseconds
    /// since 2026. Epochs are slower than those, so no history that it has left has come so far.
    #[must_use]
    pub fn leap(self, now: crate::Timestamp) -> Self {
        const START_MS: i64 = 1_767_225_600_000;
        let passed = u64::try_from(now.0 / 1000 - START_MS).unwrap_or(0).min(ERA / 10 * 9);
        self.next().max(Self(self.era() * ERA + passed))
    }
}

/// A Raft group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum GroupId {
    Meta,
    Region(RegionId),
    State(PartitionId),
}

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Meta => f.write_str("meta"),
            Self::Region(id) => write!(f, "region-{id}"),
            Self::State(id) => write!(f, "state-{id}"),
        }
    }
}

/// Where a write stands. Within an epoch, writes take effect in this type's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WriteAt {
    pub region: RegionId,
    pub position: Position,
}

/// The range `(start, end]` of a region's log that an epoch takes in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pin {
    pub region: RegionId,
    pub start: Position,
    pub end: Position,
}

/// Producers and `shard_by` values hash to this many slots, which bounds the number of regions.
pub const SLOTS: u32 = 1 << 20;

impl RegionId {
    /// The home of a producer or of a `shard_by` value, given as its text, before any split.
    pub fn home_of(text: &str, regions: u32) -> Self {
        crate::Homes::from(regions).of(crate::HomeKey::of(text))
    }
}
