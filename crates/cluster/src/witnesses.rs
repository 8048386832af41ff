//! Choosing who votes in place of a node that is down.
//!
//! Replicas are rebuilt only after `replace_after`, and that takes as long as their state is large.
//! Meanwhile another node of the same zone is a witness of each of its groups, which then survive
//! the loss of any zone. No vote leaves its zone, so a split between zones can still move freely.
//!
//! Nothing is logged. Each node works the choice out from the news, and a group's leader acts on it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_base::{GroupId, NodeId, codec, stable_hash};
use tidemark_meta::{NodeRecord, Topology};
use tidemark_replication::{Host, StandIn};
use tokio::time::Instant;

/// A node that restarts at once is back before it has been down for this long.
const STAND_IN_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Witnesses {
    down_since: BTreeMap<NodeId, Instant>,
    /// The topology's version, the nodes that were down, and those of them that were due.
    chosen_for: (u64, BTreeSet<NodeId>, Vec<NodeId>),
    chosen: BTreeMap<GroupId, StandIn>,
}

impl Witnesses {
    pub fn revise(
        &mut self,
        me: NodeId,
        host: &Host,
        topology: &Topology,
        down: &BTreeSet<NodeId>,
    ) {
        self.down_since.retain(|node, _| down.contains(node));
        let is_due = |node: &NodeId| {
            self.down_since.entry(*node).or_insert_with(Instant::now).elapsed() >= STAND_IN_AFTER
        };
        let due = Vec::from_iter(down.iter().copied().filter(is_due));
        let grounds = (topology.version, down.clone(), due);
        if grounds == self.chosen_for {
            return;
        }
        let chosen = choose(me, topology, down, &grounds.2);
        for group in self.chosen.keys().chain(chosen.keys()) {
            host.set_stand_in(*group, chosen.get(group).copied());
        }
        (self.chosen_for, self.chosen) = (grounds, chosen);
    }
}

/// The stand-ins in the groups that are placed on `me`.
fn choose(
    me: NodeId,
    topology: &Topology,
    down: &BTreeSet<NodeId>,
    due: &[NodeId],
) -> BTreeMap<GroupId, StandIn> {
    let zone = |node: &NodeId| topology.nodes.get(node).map(|record| &record.zone);
    let stand_in = |replicas: &[NodeId]| {
        let has_own_zone = |node| replicas.iter().filter(|it| zone(it) == zone(node)).count() == 1;
        let mut absent = replicas.iter().filter(|node| due.contains(node) && has_own_zone(node));
        absent.find_map(|&absent| {
            Some(StandIn { absent, witness: witness_for(absent, topology, down)? })
        })
    };
    let mine = topology
        .placement
        .iter()
        .filter(|(group, replicas)| replicas.contains(&me) && !topology.is_unused(**group));
    mine.filter_map(|(group, replicas)| Some((*group, stand_in(replicas)?))).collect()
}

/// One node takes all the groups of another, so that their writes still share messages and syncs.
fn witness_for(absent: NodeId, topology: &Topology, down: &BTreeSet<NodeId>) -> Option<NodeId> {
    let zone = &topology.nodes.get(&absent)?.zone;
    let is_fit = |(node, record): &(&NodeId, &NodeRecord)| {
        record.zone == *zone && !record.leaving && !down.contains(node)
    };
    let fit = topology.nodes.iter().filter(is_fit).map(|(node, _)| *node);
    fit.min_by_key(|node| stable_hash(&codec::to_vec(&(absent, node))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vote_moves_only_within_a_zone_that_has_no_other() {
        let witness = |zones: u32, down: &[u32]| {
            let record = |n| NodeRecord::new(format!("host{n}:1"), format!("zone{}", n % zones));
            let topology = Topology::found((0..6).map(record).collect(), 1, 1);
            assert_eq!(topology.replicas(GroupId::Meta), [1, 2, 3].map(NodeId));
            let due = Vec::from_iter(down.iter().copied().map(NodeId));
            let chosen = choose(NodeId(1), &topology, &due.iter().copied().collect(), &due);
            chosen.get(&GroupId::Meta).map(|it| (it.absent.0, it.witness.0))
        };
        assert_eq!(witness(3, &[2]), Some((2, 5)));
        assert_eq!(witness(3, &[2, 5]), None);
        assert_eq!(witness(3, &[2, 5, 3]), Some((3, 6)));
        assert_eq!(witness(1, &[2]), None);
    }
}
