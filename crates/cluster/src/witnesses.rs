//! Choosing who votes in place of a node that is down.
//!
//! Replicas are rebuilt only after `replace_after`, and that takes as long as their state is large.
//! Meanwhile another node of the same zone is a witness of each of its groups, which then survive
//! the loss of any zone. No vote leaves its zone, so a split between zones can still move freely.
//!
//! A node that is about to stop has a witness at once, in another zone if need be. Its vote is then
//! certain to be missing, so any other is better.
//!
//! Nothing is logged. Each node works the choice out from the news, and a group's leader acts on it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_base::{GroupId, NodeId, codec, stable_hash};
use tidemark_meta::{NodeRecord, Topology};
use tidemark_replication::{Host, StandIn};
use tokio::time::Instant;

use crate::News;

/// A node that restarts at once is back before it has been down for this long.
const STAND_IN_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Witnesses {
    down_since: BTreeMap<NodeId, Instant>,
    /// With the topology's version.
    chosen_for: (u64, Away),
    chosen: BTreeMap<GroupId, StandIn>,
}

#[derive(Default, PartialEq)]
struct Away {
    down: BTreeSet<NodeId>,
    /// Those of them that have been down for long enough.
    due: Vec<NodeId>,
    stopping: BTreeSet<NodeId>,
}

impl Witnesses {
    pub fn revise(
        &mut self,
        me: NodeId,
        host: &Host,
        topology: &Topology,
        News { down, stopping, .. }: &News,
    ) {
        self.down_since.retain(|node, _| down.contains(node));
        let is_due = |node: &NodeId| {
            self.down_since.entry(*node).or_insert_with(Instant::now).elapsed() >= STAND_IN_AFTER
        };
        let due = Vec::from_iter(down.iter().copied().filter(is_due));
        let grounds =
            (topology.version, Away { down: down.clone(), due, stopping: stopping.clone() });
        if grounds == self.chosen_for {
            return;
        }
        let chosen = choose(me, topology, &grounds.1);
        for group in self.chosen.keys().chain(chosen.keys()) {
            host.set_stand_in(*group, chosen.get(group).copied());
        }
        (self.chosen_for, self.chosen) = (grounds, chosen);
    }
}

/// The stand-ins in the groups that are placed on `me`.
fn choose(me: NodeId, topology: &Topology, away: &Away) -> BTreeMap<GroupId, StandIn> {
    let zone = |node: &NodeId| topology.nodes.get(node).map(|record| &record.zone);
    let stand_in = |replicas: &[NodeId]| {
        let has_own_zone = |node| replicas.iter().filter(|it| zone(it) == zone(node)).count() == 1;
        let mut absent =
            replicas.iter().filter(|node| away.due.contains(node) && has_own_zone(node));
        let for_down = absent.find_map(|&absent| {
            let witness = witness_for(absent, replicas, topology, away)?;
            (zone(&witness) == zone(&absent)).then_some(StandIn { absent, witness })
        });
        for_down.or_else(|| {
            let &absent = replicas.iter().find(|node| away.stopping.contains(node))?;
            Some(StandIn { absent, witness: witness_for(absent, replicas, topology, away)? })
        })
    };
    let mine = topology
        .placement
        .iter()
        .filter(|(group, replicas)| replicas.contains(&me) && !topology.is_unused(**group));
    mine.filter_map(|(group, replicas)| Some((*group, stand_in(replicas)?))).collect()
}

/// One node takes all the groups of another, so that their writes still share messages and syncs.
fn witness_for(
    absent: NodeId,
    replicas: &[NodeId],
    topology: &Topology,
    away: &Away,
) -> Option<NodeId> {
    let zone = &topology.nodes.get(&absent)?.zone;
    let is_fit = |(node, record): &(&NodeId, &NodeRecord)| {
        let is_away = away.down.contains(node) || away.stopping.contains(node);
        !record.leaving && !is_away && !replicas.contains(node)
    };
    let rank = |(node, record): &(&NodeId, &NodeRecord)| {
        (record.zone != *zone, stable_hash(&codec::to_vec(&(absent, node))))
    };
    topology.nodes.iter().filter(is_fit).min_by_key(rank).map(|(node, _)| *node)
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
            let away = Away { down: due.iter().copied().collect(), due, ..Away::default() };
            let chosen = choose(NodeId(1), &topology, &away);
            chosen.get(&GroupId::Meta).map(|it| (it.absent.0, it.witness.0))
        };
        assert_eq!(witness(3, &[2]), Some((2, 5)));
        assert_eq!(witness(3, &[2, 5]), None);
        assert_eq!(witness(3, &[2, 5, 3]), Some((3, 6)));
        assert_eq!(witness(1, &[2]), None);
    }

    #[test]
    fn a_node_that_stops_gives_its_vote_to_any_spare_node_but_first_to_its_own_zone() {
        let witness = |nodes: u32, zones: u32| {
            let record = |n| NodeRecord::new(format!("host{n}:1"), format!("zone{}", n % zones));
            let topology = Topology::found((0..nodes).map(record).collect(), 1, 1);
            let away = Away { stopping: [NodeId(2)].into(), ..Away::default() };
            choose(NodeId(1), &topology, &away).get(&GroupId::Meta).map(|it| it.witness.0)
        };
        assert_eq!([witness(6, 3), witness(4, 3), witness(4, 1)], [Some(5), Some(4), Some(4)]);
        assert_eq!(witness(3, 1), None);
    }
}
