//! Dividing the owners into groups, whose small parcels go through one of them: their *hub*.
//!
//! A group lies within one zone, so a parcel crosses between zones once. There are about as many
//! groups as a group has members, so no node hears from more than about the square root of the owners.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_base::{NodeId, env};

/// A hub serves this many owners, or more if that makes more groups than members. Hearing from so
/// many costs about as much as the further hop between hubs.
const GROUP_OWNERS: usize = 12;
/// The simulator has five nodes at most.
const SIMULATED_GROUP_OWNERS: usize = 2;
/// Up to this many owners, a reader's channel to each costs less than a second hop.
const DIRECT_OWNERS: usize = 48;

/// Each hub's group, of which it is a member.
pub type Groups = BTreeMap<NodeId, Vec<NodeId>>;

/// Whether readers should send to so many owners through their hubs.
pub fn serve_readers(owners: usize) -> bool {
    owners > if env::is_simulated() { SIMULATED_GROUP_OWNERS } else { DIRECT_OWNERS }
}

/// The hub of each partition's owner. In each group it is the owner with the least `load`.
pub fn choose<Z: Ord, L: Ord>(
    owners: &[NodeId],
    zone: impl Fn(NodeId) -> Z,
    load: impl Fn(NodeId) -> L,
) -> Vec<NodeId> {
    let (nodes, mut zones) = (BTreeSet::from_iter(owners.iter().copied()), BTreeMap::new());
    let least = if env::is_simulated() { SIMULATED_GROUP_OWNERS } else { GROUP_OWNERS };
    let most = least.max(nodes.len().isqrt() + 1);
    nodes.iter().for_each(|node| zones.entry(zone(*node)).or_insert_with(Vec::new).push(*node));
    let mut zones = Vec::from_iter(zones.into_values());
    // Zones that are so many are racks or machines, and a hub for each would talk to all the others.
    if zones.len() > nodes.len().isqrt() + 1 {
        zones = vec![Vec::from_iter(nodes)];
    }
    let mut hubs = BTreeMap::new();
    for members in zones {
        for group in members.chunks(members.len().div_ceil(members.len().div_ceil(most))) {
            let hub = group.iter().rev().min_by_key(|node| load(**node)).expect("it has a member");
            hubs.extend(group.iter().map(|node| (*node, *hub)));
        }
    }
    owners.iter().map(|owner| hubs[owner]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The size of each hub's group among so many owners, which take turns in so many zones.
    fn groups(owners: u32, zones: u32) -> Vec<(u32, usize)> {
        let owners = Vec::from_iter((1..=owners).map(NodeId));
        let (hubs, mut sizes) = (choose(&owners, |it| it.0 % zones, |it| it.0), BTreeMap::new());
        for (owner, hub) in owners.iter().zip(hubs) {
            assert!(zones > 3 || owner.0 % zones == hub.0 % zones);
            *sizes.entry(hub.0).or_default() += 1;
        }
        sizes.into_iter().collect()
    }

    #[test]
    fn groups_keep_to_their_zones_and_grow_with_the_root_of_the_owners() {
        assert_eq!(groups(12, 1), [(1, 12)]);
        assert_eq!(groups(25, 3), [(1, 9), (2, 8), (3, 8)]);
        assert_eq!(groups(25, 25), [(1, 9), (10, 9), (19, 7)]);
        let many = groups(600, 3);
        assert!(many.len() == 24 && many.iter().all(|(_, members)| *members == 25));
    }
}
