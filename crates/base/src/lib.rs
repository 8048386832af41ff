//! What every crate shares: ids, coded errors, memory budgets, the stored envelope, and the few
//! facts of the outside world that the simulator replaces.

pub mod budget;
pub mod codec;
pub mod congestion;
pub mod direct;
pub mod env;
pub mod error;
pub mod fs;
mod homes;
pub mod ids;
pub mod intents;
mod lineage;
pub mod machine;
pub mod parcel;
mod partitions;
pub mod release;
pub mod room;
pub mod rows;
pub mod shelf;
pub mod stop;
pub mod sync_gate;
pub mod usage;
pub mod waits;

pub use budget::{Budget, Reservation};
pub use env::Timestamp;
pub use error::{Code, Error, Result};
pub use homes::{HomeKey, Homes, Split};
pub use ids::*;
pub use intents::{Cut, Decision, Fate};
pub use lineage::Lineage;
pub use parcel::Parcel;
pub use partitions::{PartitionSplit, SplitPhase};
pub use rows::{Ordinals, RowSet};
pub use shelf::Shelf;
pub use stop::Stop;

/// A hash map whose iteration order depends only on its contents' history, so that seeds replay.
pub type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
/// The set that goes with [`Map`].
pub type Set<K> = std::collections::HashSet<K, foldhash::fast::FixedState>;

/// A hash that is the same on every node and in every release. Placement depends on it.
#[inline]
pub fn stable_hash(bytes: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(bytes)
}

/// A hash that is long enough to stand for its bytes.
pub fn wide_hash(bytes: &[u8]) -> u128 {
    xxhash_rust::xxh3::xxh3_128(bytes)
}
