//! A new cluster's placement.
//!
//! Nodes stand in a ring on which neighbours differ in zone and host, and a group takes
//! neighbours. Each node thus has four peers, or two in a cluster of many nodes, whose ring is cut
//! into closed triples.

use std::collections::BTreeMap;

use tidemark_base::{GroupId, Map, NodeId, RegionId};

use super::{MANY_NODES, REPLICAS, Sites};
use crate::Topology;

pub(crate) fn initial(topology: &Topology) -> BTreeMap<GroupId, Vec<NodeId>> {
    let (sites, ring) = (Sites::new(topology), ring(topology));
    let mut sets: Vec<_> = (0..ring.len()).map(|start| neighbours(&sites, &ring, start)).collect();
    if ring.len() >= MANY_NODES && topology.regions as usize >= ring.len() {
        close_triples(&sites, &ring, &mut sets);
    }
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

/// The node at `start`, and the next ones that differ from it most.
fn neighbours(sites: &Sites, ring: &[NodeId], start: usize) -> Vec<NodeId> {
    let mut chosen = Vec::new();
    while chosen.len() < REPLICAS.min(ring.len()) {
        let onward = ring.iter().cycle().skip(start).take(ring.len());
        let free = onward.filter(|node| !chosen.contains(*node));
        chosen.extend(free.min_by_key(|node| sites.overlap(&chosen, **node)).copied());
    }
    chosen
}

/// Gives each three neighbours one set, with one leader, where they are the best set anyway. Nodes
/// that are left over form a ring of their own with the last triple, if that spreads them as well.
fn close_triples(sites: &Sites, ring: &[NodeId], sets: &mut [Vec<NodeId>]) {
    let left_over = ring.len() % REPLICAS;
    let closed = if left_over == 0 { ring.len() } else { ring.len() - left_over - REPLICAS };
    let (mut by_host, mut by_zone) = (Map::<_, u32>::default(), Map::<_, u32>::default());
    for (triple, sets) in ring[..closed].chunks(REPLICAS).zip(sets.chunks_mut(REPLICAS)) {
        if sets[0] != triple {
            continue;
        }
        let led = |rank: &usize| {
            let site = sites.of(triple[*rank]);
            (by_host.get(&site.host).copied(), by_zone.get(&site.zone).copied())
        };
        let mut set = triple.to_vec();
        set.rotate_left((0..REPLICAS).min_by_key(led).unwrap_or(0));
        *by_host.entry(sites.of(set[0]).host).or_default() += 1;
        *by_zone.entry(sites.of(set[0]).zone).or_default() += 1;
        sets.fill(set);
    }
    let overlaps =
        |set: &[NodeId]| sites.overlap(&set[..2], set[2]).max(sites.overlap(&set[..1], set[1]));
    for (start, set) in sets[closed..].iter_mut().enumerate() {
        let own = neighbours(sites, &ring[closed..], start);
        if overlaps(&own) <= overlaps(set) {
            *set = own;
        }
    }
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
