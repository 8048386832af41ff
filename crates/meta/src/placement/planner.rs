//! Moving replicas: to replace those that are lost, and to even out the load.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::{Discriminant, discriminant};

use tidemark_base::{GroupId, Map, NodeId, Set, codec, stable_hash};

use super::{MANY_NODES, REPLICAS, Sites};
use crate::Topology;

/// A node sends or receives at most this many replicas at once, so that views stay fresh.
const MOVES_PER_NODE: usize = 2;
/// A move gives a node a new peer only while it has fewer than this, if there is any choice. More
/// peers rebuild a lost node sooner, and make it likelier that two dead nodes share a group.
const PEERS: usize = 12;
/// Load is moved only to this many of each zone's emptiest nodes in one round.
const EMPTIEST: usize = 8;
/// What a group weighs when all are alike.
const UNIT: isize = 100;
/// Regions are weighed by their traffic once they average this much.
const WARM_BYTES_PER_S: u64 = 16 << 10;
/// Traffic wavers, so a move by weight must close a gap of one part in this many.
const WAVER: isize = 8;
/// A gap of less than one group in this many is not worth a move.
const SLACK: isize = 16;
/// In a cluster of many nodes, a leader keeps its regions until all that it holds take this much.
/// Writes are then frequent or large enough to share their costs anyway.
const HEAVY_BYTES_PER_S: u64 = 2 << 20;
/// Regions are gathered only while each of their nodes takes less than this.
const LIGHT_BYTES_PER_S: u64 = HEAVY_BYTES_PER_S / 4;

/// What the meta leader has heard, and the log does not hold.
#[derive(Debug, Default)]
pub struct Health {
    /// Nodes that are up and take replicas.
    pub usable: BTreeSet<NodeId>,
    /// Nodes that are up, but take a replica only if its group would otherwise be short of one.
    pub drained: BTreeSet<NodeId>,
    /// Nodes that have been down for so long that their replicas are given up.
    pub lost: BTreeSet<NodeId>,
    /// Nodes that are short of disk space.
    pub full: BTreeSet<NodeId>,
    /// Replicas on those that have not caught up.
    pub starved: BTreeSet<(GroupId, NodeId)>,
    /// Groups whose members are not yet where the placement has them, or not yet caught up.
    pub unsettled: BTreeSet<GroupId>,
    /// The bytes a second that each region has lately been taking in.
    pub heat: BTreeMap<GroupId, u64>,
}

/// The next few changes: first those that restore replicas, then those that even out the load.
pub fn improve(topology: &Topology, health: &Health) -> Vec<(GroupId, Vec<NodeId>)> {
    let mut planner = Planner::new(topology, health);
    let mut changes = Vec::new();
    for step in Step::ALL {
        // Most groups have the same replicas as many others.
        let mut stuck = Set::default();
        for (&group, replicas) in &topology.placement {
            let likeness = (discriminant(&group), planner.weight(group), replicas);
            let is_starved = replicas.iter().any(|node| health.starved.contains(&(group, *node)));
            if stuck.contains(&likeness) && !is_starved
                || step != Step::Repair && !planner.is_calm(group, replicas)
            {
                continue;
            }
            let better = match step {
                Step::Repair => planner.repair(group, replicas),
                Step::RelieveFullest => planner.spread_replicas(group, replicas, true),
                Step::SpreadReplicas => planner.spread_replicas(group, replicas, false),
                Step::SpreadLeaders => planner.spread_leaders(group, replicas),
                Step::GatherLeaders => planner.gather_leaders(group, replicas),
            };
            let Some(better) = better else {
                stuck.insert(likeness);
                continue;
            };
            planner.count(group, replicas, -1);
            planner.count(group, &better, 1);
            for node in better.iter().filter(|node| !replicas.contains(node)).chain(&better[..1]) {
                *planner.moves.entry(*node).or_default() += 1;
            }
            changes.push((group, better));
        }
        if !changes.is_empty() {
            break;
        }
    }
    changes
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Repair,
    /// A node that returns thus takes back what others took over from it.
    RelieveFullest,
    SpreadReplicas,
    SpreadLeaders,
    GatherLeaders,
}

impl Step {
    const ALL: [Self; 5] = [
        Self::Repair,
        Self::RelieveFullest,
        Self::SpreadReplicas,
        Self::SpreadLeaders,
        Self::GatherLeaders,
    ];
}

/// Regions and state are balanced apart, since they cost differently.
type Kind = Discriminant<GroupId>;
type Tally = Map<(Kind, NodeId), isize>;

struct Planner<'a> {
    topology: &'a Topology,
    health: &'a Health,
    sites: Sites,
    replicas: Tally,
    leaders: Tally,
    /// The bytes a second of the regions that each node holds.
    held_heat: Map<NodeId, i64>,
    /// How many groups each node shares with each of its peers.
    peers: Map<NodeId, Map<NodeId, isize>>,
    moves: BTreeMap<NodeId, usize>,
    /// The regions' mean heat, if it is enough to weigh them by.
    mean_heat: Option<u64>,
    /// The usable nodes' mean load, and the emptiest of them.
    levels: Map<Kind, (isize, Vec<NodeId>)>,
}

impl<'a> Planner<'a> {
    fn new(topology: &'a Topology, health: &'a Health) -> Self {
        let (replicas, leaders, peers, moves, levels) = Default::default();
        let mean_heat = health.heat.values().sum::<u64>() / u64::from(topology.regions.max(1));
        let mean_heat = (mean_heat >= WARM_BYTES_PER_S).then_some(mean_heat);
        let sites = Sites::new(topology);
        let held_heat = Map::default();
        let mut planner = Self {
            topology,
            health,
            sites,
            replicas,
            leaders,
            held_heat,
            peers,
            moves,
            mean_heat,
            levels,
        };
        for (&group, replicas) in &topology.placement {
            planner.count(group, replicas, 1);
            let is_up = |node| health.usable.contains(node) || health.drained.contains(node);
            let moving = replicas.iter().all(is_up);
            for node in replicas.iter().filter(|_| moving && health.unsettled.contains(&group)) {
                *planner.moves.entry(*node).or_default() += 1;
            }
        }
        for &group in topology.placement.keys() {
            if !planner.levels.contains_key(&discriminant(&group)) {
                planner.levels.insert(discriminant(&group), planner.level(group));
            }
        }
        planner
    }

    fn level(&self, group: GroupId) -> (isize, Vec<NodeId>) {
        let mut nodes: Vec<_> = self.health.usable.iter().copied().collect();
        nodes.sort_by_key(|node| self.load(group, *node));
        let total: isize = nodes.iter().map(|node| self.load(group, *node)).sum();
        let (mean, mut seen) = (total / nodes.len().max(1) as isize, BTreeMap::new());
        nodes.retain(|node| !self.health.full.contains(node));
        nodes.retain(|node| {
            *seen.entry(self.sites.of(*node).zone).and_modify(|n| *n += 1).or_insert(1) <= EMPTIEST
        });
        (mean, nodes)
    }

    /// A quarter of a region's weight is for being there, and the rest follows its traffic.
    fn weight(&self, group: GroupId) -> isize {
        let (GroupId::Region(_), Some(mean)) = (group, self.mean_heat) else { return UNIT };
        let heat = self.health.heat.get(&group).copied().unwrap_or(0);
        UNIT / 4 + (heat * (UNIT as u64 * 3 / 4) / mean) as isize
    }

    /// Whether moving a group from a node of one load to a node of another evens them out.
    fn evens_out(&self, group: GroupId, from: isize, to: isize) -> bool {
        let slack = match self.mean_heat {
            Some(_) => from / WAVER,
            None => from / SLACK / UNIT * UNIT,
        };
        from - to > self.weight(group) + slack
    }

    fn count(&mut self, group: GroupId, replicas: &[NodeId], sign: isize) {
        let weight = sign * self.weight(group);
        let heat = sign as i64 * self.health.heat.get(&group).copied().unwrap_or(0) as i64;
        for (rank, node) in replicas.iter().enumerate() {
            let key = (discriminant(&group), *node);
            *self.replicas.entry(key).or_default() += weight;
            *self.leaders.entry(key).or_default() += if rank == 0 { weight } else { 0 };
            *self.held_heat.entry(*node).or_default() += heat;
            let peers = self.peers.entry(*node).or_default();
            for peer in replicas.iter().filter(|peer| *peer != node) {
                if *peers.entry(*peer).and_modify(|shared| *shared += sign).or_insert(sign) == 0 {
                    peers.remove(peer);
                }
            }
        }
    }

    fn load(&self, group: GroupId, node: NodeId) -> isize {
        self.replicas.get(&(discriminant(&group), node)).copied().unwrap_or(0)
    }

    /// Whether a node would gain a peer among `others` that it has no room for.
    fn is_crowded_by(&self, node: NodeId, others: &[NodeId]) -> bool {
        self.peers.get(&node).is_some_and(|peers| {
            peers.len() >= PEERS && others.iter().any(|other| !peers.contains_key(other))
        })
    }

    fn crowds(&self, kept: &[NodeId], new: NodeId) -> bool {
        self.is_crowded_by(new, kept) || kept.iter().any(|node| self.is_crowded_by(*node, &[new]))
    }

    fn is_free(&self, node: NodeId) -> bool {
        self.moves.get(&node).is_none_or(|moves| *moves < MOVES_PER_NODE)
    }

    fn is_calm(&self, group: GroupId, replicas: &[NodeId]) -> bool {
        !self.health.unsettled.contains(&group)
            && !self.topology.is_unused(group)
            && replicas.iter().all(|node| self.health.usable.contains(node) && self.is_free(*node))
    }

    /// The best of `nodes` to stand beside `kept`, unless all that suit it best are busy.
    fn newcomer(
        &self,
        group: GroupId,
        (kept, old): (&[NodeId], &[NodeId]),
        nodes: &BTreeSet<NodeId>,
    ) -> Option<NodeId> {
        let candidates = || nodes.iter().copied().filter(|node| !old.contains(node));
        let unfitness = |node| {
            let is_full = self.health.full.contains(&node);
            (is_full, self.sites.overlap(kept, node), self.crowds(kept, node))
        };
        let least = candidates().map(unfitness).min()?;
        let best = candidates().filter(|node| self.is_free(*node) && unfitness(*node) == least);
        // Equals are drawn by lot, or all would go to the first host.
        best.min_by_key(|node| {
            (self.load(group, *node), stable_hash(&codec::to_vec(&(group, node))))
        })
    }

    /// Replaces one lost, leaving or starved replica, or adds one that the cluster was too small for.
    fn repair(&self, group: GroupId, replicas: &[NodeId]) -> Option<Vec<NodeId>> {
        if self.topology.is_unused(group) && self.topology.growth.replaced.contains(&group) {
            return None;
        }
        let is_gone =
            |node: &&NodeId| self.health.lost.contains(node) || self.topology.nodes[node].leaving;
        let starved = replicas.iter().find(|node| self.health.starved.contains(&(group, **node)));
        let gone = replicas.iter().find(is_gone).or(starved);
        if gone.is_none() && (replicas.len() >= REPLICAS || !self.is_calm(group, replicas)) {
            return None;
        }
        let mut kept: Vec<_> =
            replicas.iter().filter(|node| Some(*node) != gone).copied().collect();
        // With no replica left to copy from, a new placement would only hide the old one.
        if kept.iter().all(|node| self.health.lost.contains(node)) {
            return None;
        }
        let Health { usable, drained, .. } = self.health;
        let has_no_choice =
            gone.is_some_and(|it| is_gone(&it)) && usable.iter().all(|it| replicas.contains(it));
        let nodes = if has_no_choice { drained } else { usable };
        let new = self.newcomer(group, (&kept, replicas), nodes)?;
        kept.push(new);
        let is_no_better = self.health.full.contains(&new) && gone.is_some_and(|it| !is_gone(&it));
        (!is_no_better).then_some(kept)
    }

    /// Moves one replica to where it spreads the group better, or as well and evens out the load.
    fn spread_replicas(
        &self,
        group: GroupId,
        replicas: &[NodeId],
        only_from_fullest: bool,
    ) -> Option<Vec<NodeId>> {
        let (mean, emptiest) = &self.levels[&discriminant(&group)];
        let load = |node| self.load(group, node);
        let gain = |old: NodeId, kept: &[NodeId], new: NodeId| {
            let spread = self.sites.overlap(kept, old).cmp(&self.sites.overlap(kept, new));
            let is_roomy = !self.crowds(kept, new);
            // A node that is far short of its share takes groups that have no room for it.
            let is_starved = load(new) < mean * 3 / 4 && !self.is_crowded_by(new, kept);
            let evens_out = self.evens_out(group, load(old), load(new)) && (is_roomy || is_starved);
            let gain = (spread, is_roomy, load(old) - load(new));
            (spread.is_gt() || spread.is_eq() && evens_out).then_some(gain)
        };
        let sources = replicas.iter().filter(|old| !only_from_fullest || load(**old) > *mean);
        let moves = sources.filter_map(|&old| {
            let mut kept: Vec<_> = replicas.iter().copied().filter(|node| *node != old).collect();
            let free = emptiest.iter().filter(|new| !replicas.contains(new) && self.is_free(**new));
            let (gain, new) = free.filter_map(|&new| Some((gain(old, &kept, new)?, new))).max()?;
            kept.push(new);
            Some((gain, kept))
        });
        moves.max_by_key(|(gain, _)| *gain).map(|(_, kept)| kept)
    }

    fn may_gather(&self, group: GroupId) -> bool {
        matches!(group, GroupId::Region(_)) && self.topology.nodes.len() >= MANY_NODES
    }

    /// Hands a region to its replica that leads the most, if all its nodes have some traffic, and
    /// little enough for that one to lead it all.
    fn gather_leaders(&self, group: GroupId, replicas: &[NodeId]) -> Option<Vec<NodeId>> {
        let is_light = |node| (1..LIGHT_BYTES_PER_S as i64).contains(&self.held_heat[node]);
        if !self.may_gather(group) || !replicas.iter().all(is_light) {
            return None;
        }
        let load = |rank: &usize| {
            (self.leaders[&(discriminant(&group), replicas[*rank])], replicas[*rank])
        };
        let busiest = (0..replicas.len()).max_by_key(load).filter(|rank| *rank > 0)?;
        Some(led_by(replicas, busiest))
    }

    fn spread_leaders(&self, group: GroupId, replicas: &[NodeId]) -> Option<Vec<NodeId>> {
        if self.may_gather(group) && self.held_heat[&replicas[0]] < HEAVY_BYTES_PER_S as i64 {
            return None;
        }
        let load = |rank: usize| self.leaders[&(discriminant(&group), replicas[rank])];
        let best = (0..replicas.len()).min_by_key(|rank| load(*rank))?;
        self.evens_out(group, load(0), load(best)).then(|| led_by(replicas, best))
    }
}

fn led_by(replicas: &[NodeId], rank: usize) -> Vec<NodeId> {
    let mut reordered = replicas.to_vec();
    reordered.swap(0, rank);
    reordered
}
