//! How many bytes one copy of each table and view takes.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_base::{Epoch, GroupId, PartitionId, RegionId, RelationId, Result};
use tidemark_catalog::Kind;
use tidemark_cluster::requests;
use tidemark_dataflow::rows_of_table;
use tidemark_storage::Piece;

use crate::Node;

type Sizes = BTreeMap<RelationId, u64>;

/// Asks what the tables take in a node's replicas of some groups.
#[derive(Serialize, Deserialize)]
struct AskSizes {
    epoch: Epoch,
    groups: Vec<GroupId>,
}

requests! {
    AskSizes => Sizes, 551, Bulk;
}

impl Node {
    /// Asks one replica of each group. Views split the state that they share, as in `system.views`.
    pub async fn relation_sizes(&self) -> Result<Sizes> {
        let snapshot = self.snapshot(&[]).await?;
        let regions = (0..snapshot.record().ends.len() as u32).map(RegionId).map(GroupId::Region);
        let partitions = (0..snapshot.partitions()).map(PartitionId).map(GroupId::State);
        let (epoch, groups) = (snapshot.epoch, Vec::from_iter(regions.chain(partitions)));
        let shares = self.ask_replicas(groups, |it| *it, |groups| AskSizes { epoch, groups });
        let (shares, stats) = tokio::try_join!(shares, self.cluster()?.relation_stats())?;
        let size = |id: RelationId| {
            let of_table: u64 = shares.iter().filter_map(|share| share.get(&id)).sum();
            (id, of_table + stats.get(&id).map_or(0, |view| view.state_bytes))
        };
        Ok(snapshot.catalog.live().map(|relation| size(relation.id)).collect())
    }

    pub(crate) fn serve_sizes(self: &Arc<Self>) {
        self.net.serve_with(self, |node: Arc<Self>, _, request| node.measure(request));
    }

    async fn measure(self: Arc<Self>, AskSizes { epoch, groups }: AskSizes) -> Result<Sizes> {
        let (snapshot, mut sizes) = (self.snapshot_held(epoch).await?, Sizes::new());
        for group in groups {
            for table in snapshot.catalog.live() {
                *sizes.entry(table.id).or_default() += match (group, &table.kind) {
                    (GroupId::Region(region), Kind::Stream { .. }) => {
                        let pieces = self.scan_region(&snapshot, region, table).await?;
                        pieces.iter().map(Piece::stored_bytes).sum()
                    }
                    (GroupId::State(partition), Kind::Keyed { .. }) => {
                        let own = rows_of_table(table.id)..rows_of_table(table.id.next());
                        self.read_partition(&snapshot, partition).await?.stored_bytes(own)
                    }
                    _ => continue,
                };
            }
            tokio::task::yield_now().await;
        }
        Ok(sizes)
    }
}
