//! What this node remembers of the partitions that it owns, from one epoch to the next.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidemark_base::{Attempt, PartitionId};
use tidemark_dataflow::Resident;

use crate::Node;

#[derive(Default)]
pub(crate) struct Residents(Mutex<BTreeMap<PartitionId, Left>>);

/// What an attempt left, which holds only if that very attempt is committed.
struct Left {
    by: Attempt,
    resident: Resident,
    deferred_rows: u64,
}

impl Residents {
    pub fn put(&self, partition: PartitionId, by: Attempt, resident: Resident) {
        let deferred_rows = resident.deferred_rows();
        self.0.lock().insert(partition, Left { by, resident, deferred_rows });
    }

    /// Forgets what any other attempt than the last committed one left.
    pub fn keep_only(&self, committed: Attempt) {
        self.0.lock().retain(|_, left| left.by == committed);
    }

    pub fn take(&self, partition: PartitionId, committed: Attempt) -> Resident {
        let mut all = self.0.lock();
        let left = all.get_mut(&partition).filter(|left| left.by == committed);
        left.map(|left| std::mem::take(&mut left.resident)).unwrap_or_default()
    }
}

impl Node {
    /// How many rows wait in the partitions that this node owns.
    pub fn deferred_rows(&self) -> u64 {
        self.residents.0.lock().values().map(|left| left.deferred_rows).sum()
    }
}
