//! A new cluster's placement.
//!
//! Nodes stand in a ring on which neighbours differ in zone and host, and a group takes
//! neighbours. Each node thus has about four peers.

use std::collections::BTreeMap;

use tidemark_base::{GroupId, Map, NodeId, RegionId};

use super::{REPLICAS, Sites};
use crate::Topology;

pub(crate) fn initial(topology: &Topology) -> BTreeMap<GroupId, Vec<NodeId>> {
    let (sites, ring) = (Sites::new(topology), ring(topology));
    let from = |start: usize| {
        let mut chosen = Vec::new();
        while chosen.len() < REPLICAS.min(ring.len()) {
            let onward = ring.iter().cycle().skip(start).take(ring.len());
            let free = onward.filter(|node| !chosen.contains(*node));
            chosen.extend(free.min_by_key(|node| sites.overlap(&chosen, **node)).copied());
        }
        chosen
    };
    let sets: Vec<_> = (0..ring.len()).map(from).collect();
    // Regions that are fewer than the nodes are spaced out.
    let stride = |index| index * ring.len() / ring.len().min(topology.regions as usize);
    let region =
        |id: RegionId| (GroupId::Region(id), sets[stride(id.index()) % ring.len()].clone());
    let mut placement: BTreeMap<_, _> = topology.region_ids().map(region).collect();
    // An epoch waits for all of these groups, so they share no host while there are enough.
    let busy = [GroupId::Meta].into_iter().chain(topology.partition_ids().map(GroupId::State));
    let (mut by_node, mut by_zone) = (Map::<_, u32>::default(), Map::<_, u32>::default());
    for (index, group) in busy.enumerate() {
        let mut set = sets[index * REPLICAS % ring.len()].clone();
        let led = |node| (by_node.get(&node).copied(), by_zone.get(&sites.of(node).zone).copied());
        let idlest = (0..set.len()).min_by_key(|rank| led(set[*rank])).unwrap_or(0);
        set.rotate_left(idlest);
        let weight = if group == GroupId::Meta { 1 } else { 2 };
        *by_node.entry(set[0]).or_default() += weight;
        *by_zone.entry(sites.of(set[0]).zone).or_default() += weight;
        placement.insert(group, set);
    }
    placement
}

fn ring(topology: &Topology) -> Vec<NodeId> {
    let mut zones = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
    for (id, node) in &topology.nodes {
        zones.entry(&node.zone).or_default().entry(node.host()).or_default().push(*id);
    }
    interleave(zones.into_values().map(|hosts| interleave(hosts.into_values())))
}

fn interleave(lists: impl Iterator<Item = Vec<NodeId>>) -> Vec<NodeId> {
    let mut ranked: Vec<_> = lists.flat_map(|list| list.into_iter().enumerate()).collect();
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, node)| node).collect()
}
