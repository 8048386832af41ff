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

    /// A node that has no part in the epochs any more still has what earlier attempts left.
    fn deferred_rows(&self, committed: Attempt) -> u64 {
        self.0.lock().values().filter(|it| it.by >= committed).map(|it| it.deferred_rows).sum()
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
        self.known_record().map_or(0, |record| self.residents.deferred_rows(record.attempt))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_counts_only_until_an_epoch_is_committed_by_another_owner() {
        let left = Left { by: Attempt(5), resident: Resident::default(), deferred_rows: 9 };
        let residents = Residents(Mutex::new([(PartitionId(0), left)].into()));
        assert_eq!([4, 5, 6].map(|it| residents.deferred_rows(Attempt(it))), [9, 9, 0]);
    }
}
