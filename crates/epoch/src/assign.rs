//! Choosing the nodes that read the regions and own the partitions.
//!
//! Any replica would give the right result. The leader is best: it has the newest writes, and it
//! stages without forwarding. But no election is waited for, and a node that has just failed an
//! attempt is passed over, so that epochs go on between nodes that can still reach each other.
//!
//! In a small or busy cluster each source is the reader of its own regions. Otherwise the sources
//! form squads with one reader each, so that no node hears from more than about the square root of
//! the nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_base::{GroupId, NodeId};
use tidemark_cluster::{NodeState, Outlook};
use tidemark_meta::Topology;
use tokio::time::Instant;

use crate::laggards::Laggards;
use crate::protocol::Source;
use crate::stragglers::Role;

#[derive(Default)]
pub struct Suspects(BTreeMap<NodeId, Instant>);

impl Suspects {
    pub fn add(&mut self, node: NodeId, period: Duration) {
        let until = self.0.entry(node).or_insert_with(Instant::now);
        *until = (Instant::now() + period).max(*until);
    }

    /// Among equals, the one whose suspicion is oldest has its turn.
    fn suspicion(&self, node: NodeId) -> Option<Instant> {
        self.0.get(&node).copied().filter(|until| *until > Instant::now())
    }

    /// A group's replicas that are not known to be down, the best first.
    pub fn rank(&self, topology: &Topology, outlook: &Outlook, group: GroupId) -> Vec<NodeId> {
        self.rank_by(topology, outlook, group, |_| 0)
    }

    /// Among replicas that are well, being less slow counts for more than leading.
    pub fn rank_by(
        &self,
        topology: &Topology,
        outlook: &Outlook,
        group: GroupId,
        slowness: impl Fn(NodeId) -> u32,
    ) -> Vec<NodeId> {
        let leader = outlook.leaders.get(&group);
        let others = topology.replicas(group).iter().filter(|node| Some(*node) != leader);
        let mut nodes: Vec<_> = leader.into_iter().chain(others).copied().collect();
        nodes.retain(|node| outlook.nodes.contains_key(node) || outlook.unheard.contains(node));
        nodes.sort_by_key(|node| {
            let state = outlook.nodes.get(node);
            let (follows, is_unwell) = (Some(node) != leader, state != Some(&NodeState::Up));
            let rank = (follows && is_unwell, slowness(*node), follows);
            (state.is_none(), self.suspicion(*node), rank)
        });
        nodes
    }
}

/// A node's squad depends on its id alone, so that connections and plans stay warm.
pub fn squad_of(node: NodeId, squads: u32) -> u32 {
    node.0 % squads
}

/// Who is to read an attempt's regions.
pub struct Squads<'a> {
    /// None if each source reads for itself.
    pub count: Option<u32>,
    pub topology: &'a Topology,
    pub outlook: &'a Outlook,
    pub suspects: &'a Suspects,
    pub laggards: &'a Laggards,
    /// The owners and the coordinator. A reader that fails is replaced cheaply only if it is none.
    pub busy: &'a [NodeId],
}

impl Squads<'_> {
    /// Gives each region to the reader of its best source's squad.
    pub fn share_out(&self, sources: Vec<Source>) -> BTreeMap<NodeId, Vec<Source>> {
        let count = self.count.unwrap_or(u32::MAX);
        let mut squads = BTreeMap::<_, Vec<Source>>::new();
        for source in sources {
            squads.entry(squad_of(source.nodes[0], count)).or_default().push(source);
        }
        let mut taken = BTreeMap::<_, u32>::new();
        let host = |node| self.topology.nodes.get(&node).map(|record| record.host());
        self.busy.iter().for_each(|node| _ = taken.insert(host(*node), 1));
        let lead = |(squad, sources): (u32, Vec<Source>)| {
            let mut members: Vec<_> = sources.iter().map(|source| source.nodes[0]).collect();
            members.sort();
            members.dedup();
            let reader = members.into_iter().min_by_key(|&node| {
                let is_unwell = self.outlook.nodes.get(&node) != Some(&NodeState::Up);
                let load = (self.busy.contains(&node), taken.get(&host(node)).copied());
                let slowness = self.laggards.slowness(Role::Reader(squad), node);
                (self.suspects.suspicion(node), is_unwell, slowness, load)
            })?;
            *taken.entry(host(reader)).or_default() += 2;
            Some((reader, sources))
        };
        squads.into_iter().filter_map(lead).collect()
    }
}
