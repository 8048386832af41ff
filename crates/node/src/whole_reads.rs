//! Noticing the views that are read whole too often for their rows to be deferred.
//!
//! Such a read combines every row that waits, which costs about what a few seconds of merging them
//! in each epoch would. Whoever reads tells the partition's replicas, one of which is its owner.
//! Nothing but speed rests on this.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_base::{ArrangementId, GroupId, PartitionId};
use tidemark_cluster::requests;
use tidemark_dataflow::Read;
use tokio::time::Instant;

use crate::{Node, Snapshot};

/// So many reads within this time are too often.
const READS: u32 = 5;
const WITHIN: Duration = Duration::from_secs(10);
/// Each change drains a whole queue, so the verdict stands for this long.
const STANDS_FOR: Duration = Duration::from_secs(300);

/// A stored vertex has been read whole in these partitions.
#[derive(Serialize, Deserialize)]
struct WholeRead(ArrangementId, Vec<PartitionId>);

requests! {
    WholeRead => (), 550, Control;
}

#[derive(Default)]
pub(crate) struct WholeReads(Mutex<Counts>);

#[derive(Default)]
struct Counts {
    /// When the first of the recent reads was, and their number.
    recent: BTreeMap<(ArrangementId, PartitionId), (Instant, u32)>,
    frequent_until: BTreeMap<ArrangementId, Instant>,
}

impl WholeReads {
    fn note(&self, WholeRead(state, partitions): WholeRead, now: Instant) {
        let Counts { recent, frequent_until } = &mut *self.0.lock();
        recent.retain(|_, (first, _)| now < *first + WITHIN);
        for partition in partitions {
            let (_, reads) = recent.entry((state, partition)).or_insert((now, 0));
            *reads += 1;
            if *reads >= READS {
                frequent_until.insert(state, now + STANDS_FOR);
            }
        }
    }

    pub fn frequent(&self, now: Instant) -> BTreeSet<ArrangementId> {
        let frequent_until = &mut self.0.lock().frequent_until;
        frequent_until.retain(|_, until| now < *until);
        frequent_until.keys().copied().collect()
    }
}

impl Node {
    pub(crate) fn serve_whole_reads(&self) {
        self.net.serve_with(&self.whole_reads, |reads: Arc<WholeReads>, _, read| {
            reads.note(read, Instant::now());
            async { Ok(()) }
        });
    }

    /// Called for each read of these partitions' local replicas.
    pub fn note_read(
        &self,
        snapshot: &Snapshot,
        read: &Read,
        partitions: impl Iterator<Item = PartitionId>,
    ) {
        if let Some(state) = read.whole_deferred(&snapshot.record().queues) {
            self.note_whole_read(state, partitions);
        }
    }

    pub(crate) fn note_whole_read(
        &self,
        state: ArrangementId,
        partitions: impl Iterator<Item = PartitionId>,
    ) {
        let Ok(cluster) = self.cluster() else { return };
        let (topology, mut by_node) = (cluster.topology(), BTreeMap::<_, Vec<_>>::new());
        for partition in partitions {
            for &node in topology.replicas(GroupId::State(partition)) {
                by_node.entry(node).or_default().push(partition);
            }
        }
        for (node, partitions) in by_node {
            let net = self.net.clone();
            tokio::spawn(async move { net.call(node, WholeRead(state, partitions)).await });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_reads_that_come_close_together_count_and_only_for_a_while() {
        let (reads, start, state) = (WholeReads::default(), Instant::now(), ArrangementId(8));
        let read = |seconds| {
            let now = start + Duration::from_secs(seconds);
            reads.note(WholeRead(state, vec![PartitionId(0), PartitionId(1)]), now);
            reads.frequent(now).contains(&state)
        };
        assert!((0..20).all(|turn| !read(3 * turn)));
        assert_eq!([100, 101, 102, 103, 104].map(read), [false, false, false, false, true]);
        assert!(read(200) && !read(104 + STANDS_FOR.as_secs()));
    }
}
