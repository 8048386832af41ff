//! The disk space that a spool draws before it commits, since it cannot be refused afterwards.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_base::release::Since;
use tidemark_base::{Code, GroupId, NodeId, RelationId, Result};
use tidemark_cluster::requests;
use tokio::time::timeout;

use super::SpoolWriter;
use crate::Node;

/// A row is written to a log, and from there to a file.
const COPIES: u64 = 2;
/// A node that has not answered by then is taken to have room.
const PATIENCE: Duration = Duration::from_secs(2);

/// Asks whether a node has room for so much of a spool, beside what it has promised to others.
#[derive(Serialize, Deserialize)]
struct DrawRoom {
    spool: RelationId,
    bytes: u64,
    since: Since<5>,
}

requests! {
    DrawRoom => bool, 597, Control;
}

impl Node {
    pub(crate) fn serve_room(self: &Arc<Self>) {
        let promised = Mutex::new(BTreeMap::<RelationId, u64>::new());
        self.net.serve_with(self, move |node, _, DrawRoom { spool, bytes, .. }| {
            let (catalog, mut promised) = (node.known_catalog(), promised.lock());
            promised.retain(|id, _| *id != spool && catalog.keeps_spool(*id));
            let all = bytes + promised.values().sum::<u64>();
            let fits = node.cluster().map(|cluster| cluster.host().has_room_for(all));
            promised.extend(matches!(fits, Ok(true)).then_some((spool, bytes)));
            std::future::ready(fits)
        });
    }
}

impl SpoolWriter {
    /// Fails with `53100` unless most replicas of each group have room for the rows.
    pub(super) async fn draw_room(&self, node: &Node) -> Result<()> {
        let (Some(holder), Ok(since)) = (&self.holder, Since::require("drawing room")) else {
            return Ok(());
        };
        let topology = node.cluster()?.topology();
        let keyed = self.contents.keyed_bytes.div_ceil(topology.partitions.into());
        let of_regions = self.contents.bytes.iter().map(|(id, it)| (GroupId::Region(*id), *it));
        let of_partitions = topology.partition_ids().map(|id| (GroupId::State(id), keyed));
        let groups = Vec::from_iter(of_regions.chain(of_partitions.filter(|_| keyed > 0)));
        let mut shares = BTreeMap::<NodeId, u64>::new();
        for (group, bytes) in &groups {
            for replica in topology.replicas(*group) {
                *shares.entry(*replica).or_default() += bytes * COPIES;
            }
        }
        let ask = |(id, bytes)| async move {
            let asked = node.net.call(id, DrawRoom { spool: holder.first_id, bytes, since });
            matches!(timeout(PATIENCE, asked).await, Ok(Ok(false))).then_some(id)
        };
        let answers = join_all(Vec::from_iter(shares.into_iter().map(ask))).await;
        let full = BTreeSet::from_iter(answers.into_iter().flatten());
        let lacks_room = |replicas: &[NodeId]| {
            2 * replicas.iter().filter(|it| full.contains(it)).count() >= replicas.len().max(1)
        };
        match groups.iter().find(|(group, _)| lacks_room(topology.replicas(*group))) {
            Some((group, _)) => Err(Code::DISK_FULL.error(format!(
                "the disks that hold {group} have no room for the transaction's rows"
            ))),
            None => Ok(()),
        }
    }
}
