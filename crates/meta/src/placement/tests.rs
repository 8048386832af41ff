use std::collections::{BTreeMap, BTreeSet};

use tidemark_base::{GroupId, NodeId, RegionId};

use super::*;
use crate::{NodeRecord, Topology};

/// Nodes come two to a host, and hosts take turns among three zones.
fn node(n: usize) -> NodeRecord {
    NodeRecord::new(format!("host{}:{n}", n / 2), format!("zone{}", n / 2 % 3))
}

fn settle(topology: &mut Topology, lost: &[u32]) {
    settle_with_heat(topology, lost, BTreeMap::new());
}

fn settle_with_heat(topology: &mut Topology, lost: &[u32], heat: BTreeMap<GroupId, u64>) {
    let lost: BTreeSet<_> = lost.iter().map(|id| NodeId(*id)).collect();
    let usable = topology.nodes.keys().filter(|id| !lost.contains(id)).copied().collect();
    let health = Health { usable, lost, heat, ..Health::default() };
    for _ in 0..500 {
        let changes = improve(topology, &health);
        if changes.is_empty() {
            return;
        }
        topology.placement.extend(changes);
    }
    panic!("the placement never settles");
}

fn assert_spread(topology: &Topology) {
    for replicas in topology.placement.values() {
        let zones: BTreeSet<_> = replicas.iter().map(|id| &topology.nodes[id].zone).collect();
        assert_eq!((replicas.len(), zones.len()), (3, 3), "{replicas:?}");
    }
}

fn held(topology: &Topology, node: u32) -> usize {
    topology.placement.values().filter(|replicas| replicas.contains(&NodeId(node))).count()
}

#[test]
fn a_new_fleet_is_spread_and_each_node_has_few_peers() {
    let topology = Topology::found((0..60).map(node).collect(), 1200, 48);
    assert_spread(&topology);
    let groups = topology.placement.values().filter(|replicas| replicas.contains(&NodeId(7)));
    assert_eq!(groups.flatten().collect::<BTreeSet<_>>().len(), 3);
    let mut settled = topology.clone();
    settle(&mut settled, &[]);
    assert!(settled == topology, "a new placement needs no moves");
}

#[test]
fn any_number_of_nodes_is_spread_and_needs_few_moves() {
    for count in 12..40 {
        let record = |n| NodeRecord::new(format!("host{n}:1"), format!("zone{}", n % 3));
        let mut topology = Topology::found((0..count).map(record).collect(), count * 20, 12);
        assert_spread(&topology);
        settle(&mut topology, &[]);
        let loads: Vec<_> = (1..=count).map(|node| held(&topology, node)).collect();
        assert!(loads.iter().all(|load| (45..=85).contains(load)), "{loads:?}");
    }
}

#[test]
fn light_regions_share_a_leader_and_heavy_ones_do_not() {
    let mut topology = Topology::found((0..24).map(node).collect(), 480, 12);
    let mut leaders_at = |bytes_per_s: u64| {
        let regions: Vec<_> = topology.region_ids().map(GroupId::Region).collect();
        let heat = regions.iter().map(|region| (*region, bytes_per_s)).collect();
        settle_with_heat(&mut topology, &[], heat);
        regions.iter().map(|region| topology.replicas(*region)[0]).collect::<BTreeSet<_>>().len()
    };
    let rates = [0, 4 << 10, 20 << 10, 100 << 10, 20 << 10, 0, 4 << 10];
    assert_eq!(rates.map(&mut leaders_at), [8, 8, 8, 24, 24, 24, 8]);
}

#[test]
fn a_lost_node_is_replaced_within_its_zone() {
    let mut topology = Topology::found((0..6).map(node).collect(), 24, 12);
    settle(&mut topology, &[3]);
    assert_spread(&topology);
    assert_eq!(held(&topology, 3), 0);
}

#[test]
fn replicas_are_rebuilt_on_nodes_that_have_room() {
    let mut topology = Topology::found((0..5).map(node).collect(), 1, 1);
    let (group, ids) = (GroupId::Region(RegionId(0)), |ids: &[u32]| {
        Vec::from_iter(ids.iter().map(|id| NodeId(*id)))
    });
    let mut repair = |placed: &[u32], full: &[u32], starved: &[u32]| {
        topology.placement = [(group, ids(placed))].into();
        let health = Health {
            usable: ids(&[1, 2, 4, 5]).into_iter().collect(),
            lost: [NodeId(3)].into(),
            full: ids(full).into_iter().collect(),
            starved: ids(starved).into_iter().map(|node| (group, node)).collect(),
            unsettled: [group].into(),
            ..Health::default()
        };
        improve(&topology, &health).pop().map(|(_, nodes)| nodes[2].0)
    };
    assert_eq!(repair(&[1, 2, 3], &[4], &[]), Some(5));
    assert_eq!(repair(&[1, 2, 3], &[5], &[]), Some(4));
    assert!(
        repair(&[1, 2, 3], &[4, 5], &[]).is_some(),
        "a node that is short may still have enough"
    );
    assert_eq!(repair(&[1, 2, 4], &[4], &[4]), Some(5));
    assert_eq!(repair(&[1, 2, 4], &[4, 5], &[4]), None);
}

#[test]
fn hot_regions_of_one_leader_are_given_to_several() {
    let mut topology = Topology::found([0, 2, 4].map(node).into(), 12, 3);
    let hot = [0, 3, 6].map(|id| GroupId::Region(RegionId(id)));
    let leaders = |t: &Topology| BTreeSet::from(hot.map(|group| t.replicas(group)[0])).len();
    assert_eq!(leaders(&topology), 1);
    settle_with_heat(&mut topology, &[], hot.map(|group| (group, 10 << 20)).into());
    assert_eq!(leaders(&topology), 3);
}

#[test]
fn without_a_spare_node_the_placement_stays() {
    let mut topology = Topology::found([0, 2, 4].map(node).into(), 6, 3);
    let before = topology.clone();
    settle(&mut topology, &[2]);
    assert_eq!(topology, before);
}

#[test]
fn one_node_grows_into_a_replicated_cluster_with_even_shares() {
    let mut topology = Topology::found(vec![node(0)], 24, 12);
    for n in 1..6 {
        topology.join(node(n));
    }
    settle(&mut topology, &[]);
    assert_spread(&topology);
    assert!((1..=6).all(|node| (17..=20).contains(&held(&topology, node))), "{topology:?}");
}

fn peers(topology: &Topology, node: NodeId) -> usize {
    let groups = topology.placement.values().filter(|replicas| replicas.contains(&node));
    groups.flatten().filter(|peer| **peer != node).collect::<BTreeSet<_>>().len()
}

fn most_peers(topology: &Topology) -> usize {
    topology.nodes.keys().map(|node| peers(topology, *node)).max().unwrap()
}

#[test]
fn state_and_the_meta_group_keep_to_hosts_of_their_own_while_there_are_enough() {
    let topology = Topology::found((0..300).map(node).collect(), 600, 48);
    let heavy = topology.placement.iter().filter(|(id, _)| !matches!(id, GroupId::Region(_)));
    let nodes = || heavy.clone().map(|(_, replicas)| replicas.iter().map(|id| &topology.nodes[id]));
    assert_eq!(nodes().flatten().map(NodeRecord::host).collect::<BTreeSet<_>>().len(), 49 * 3);
    let leaders = nodes().filter_map(|mut replicas| replicas.next());
    assert!((16..=17).contains(&leaders.filter(|node| node.zone == "zone0").count()));
}

#[test]
fn peers_stay_few_while_hosts_are_lost_return_and_are_added() {
    let mut topology = Topology::found((0..120).map(node).collect(), 2400, 12);
    for lost in [[7, 8], [31, 32], [9, 10], [77, 78]] {
        settle(&mut topology, &lost);
        assert!(lost.iter().all(|node| held(&topology, *node) == 0));
        settle(&mut topology, &[]);
        assert!(lost.iter().all(|node| held(&topology, *node) >= 50));
    }
    (120..126).for_each(|n| _ = topology.join(node(n)));
    settle(&mut topology, &[]);
    assert_spread(&topology);
    let loads: Vec<_> = (1..=126).map(|node| held(&topology, node)).collect();
    assert!(loads.iter().all(|load| (40..=70).contains(load)), "{loads:?}");
    assert!(most_peers(&topology) <= 18, "{}", most_peers(&topology));
}

#[test]
fn partitions_leave_the_founders_as_the_cluster_grows() {
    let record = |n| NodeRecord::new(format!("host{n}:1"), format!("zone{}", n % 3));
    let mut topology = Topology::found((0..3).map(record).collect(), 12, 12);
    (3..24).for_each(|n| _ = topology.join(record(n)));
    settle(&mut topology, &[]);
    let placed = || topology.partition_ids().map(|id| topology.replicas(GroupId::State(id)));
    for node in topology.nodes.keys() {
        assert!(placed().filter(|nodes| nodes.contains(node)).count() <= 2, "{topology:?}");
        assert!(placed().filter(|nodes| nodes[0] == *node).count() <= 1, "{topology:?}");
    }
}
