//! Raising the number of regions.
//!
//! The new regions are placed, founded, and only then put to use. The next epoch's record has them,
//! and each region then does its part of the [split](tidemark_base::Homes) by itself.
//!
//! A first election takes all founders. If one is replaced meanwhile, the unused regions are all
//! founded again in a later *round*, which loses nothing, since they have no writes. Only one
//! founder of each is ever replaced. So the first election of a round leaves no earlier round a majority.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidemark_base::{Code, GroupId, NodeId, RegionId, Result, SLOTS, Split};

use crate::{MetaState, Topology, placement};

/// What a cluster has by default, of regions and of partitions.
pub const GROUPS_PER_NODE: u32 = 4;
/// A split cannot be undone, so a slip of the hand must not ask for more than the nodes can run.
const MOST_PER_NODE: u32 = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Growth {
    /// The most regions that have been asked for.
    pub wanted: u32,
    pub round: u32,
    /// The unused regions of which a founder has been replaced.
    pub replaced: BTreeSet<GroupId>,
    /// How many nodes there were when the number of regions was last chosen.
    pub sized_for: u32,
}

/// The last two are worked out from the topology of `version`, and count only for that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Grow {
    Want(u32),
    Place { version: u64, nodes: Vec<NodeId> },
    Use { version: u64 },
}

impl Topology {
    /// The regions that are placed, and not in use yet.
    pub fn unused(&self) -> impl Iterator<Item = (&GroupId, &Vec<NodeId>)> {
        let region = |id| GroupId::Region(RegionId(id));
        self.placement.range(region(self.regions)..region(u32::MAX))
    }

    pub fn is_unused(&self, group: GroupId) -> bool {
        matches!(group, GroupId::Region(id) if id.0 >= self.regions)
    }

    /// Moves groups, which takes another round if any of them is unused.
    pub(crate) fn place(&mut self, groups: Vec<(GroupId, Vec<NodeId>)>) {
        let unused = Vec::from_iter(groups.iter().map(|it| it.0).filter(|it| self.is_unused(*it)));
        self.growth.round += u32::from(!unused.is_empty());
        self.growth.replaced.extend(unused);
        self.placement.extend(groups);
    }

    /// Has the unused regions placed and founded anew, since a recovery does not revive them. It
    /// skips a round, which may have begun without any survivor's topology showing it.
    pub(crate) fn give_up_unused(&mut self) {
        let unused = BTreeSet::from_iter(self.unused().map(|(group, _)| *group));
        self.placement.retain(|group, _| !unused.contains(group));
        self.growth.round += 2;
        self.growth.replaced.clear();
    }

    pub fn staying_nodes(&self) -> u32 {
        self.nodes.values().filter(|node| !node.leaving).count() as u32
    }

    /// The regions that a cluster should have, if its nodes have doubled and it has too few. Each
    /// split adds a region to some lookups, so they are kept rare.
    pub fn regions_due(&self) -> Option<u32> {
        let nodes = self.staying_nodes();
        let factor = nodes * GROUPS_PER_NODE / self.regions;
        let has_doubled = nodes >= 2 * self.growth.sized_for.max(placement::REPLICAS as u32);
        (has_doubled && factor >= 2).then_some(self.regions * factor)
    }
}

impl MetaState {
    pub(crate) fn grow(&mut self, step: Grow) -> Result<()> {
        let Topology { version: current, regions, .. } = *self.topology;
        match step {
            Grow::Want(wanted) => {
                let least = regions + self.topology.unused().count() as u32;
                let most = (self.topology.staying_nodes() * MOST_PER_NODE).clamp(least, SLOTS);
                if !(least..=most).contains(&wanted) {
                    let why = format!(
                        "regions can only be raised, and on these nodes from {least} to at most {most}"
                    );
                    return Err(Code::INVALID_PARAMETER.error(why));
                }
                self.reshape().growth.wanted = wanted;
            }
            Grow::Place { version, nodes } if version == current => {
                let topology = self.reshape();
                let mut grown = topology.clone();
                grown.regions = grown.growth.wanted;
                grown.nodes.retain(|node, _| nodes.contains(node));
                topology.place_groups_of(&grown);
            }
            // A restore gives write names to the regions that it has found.
            Grow::Use { version } if version == current && !self.catalog().is_restoring() => {
                let last_table = self.catalog().last_relation();
                let topology = self.reshape();
                topology.splits.push(Split { regions, last_table });
                topology.regions += topology.unused().count() as u32;
                let (wanted, sized_for) = (topology.growth.wanted, topology.staying_nodes());
                topology.growth = Growth { wanted, sized_for, ..Growth::default() };
            }
            Grow::Place { .. } | Grow::Use { .. } => {}
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeRecord;

    #[test]
    fn only_one_founder_of_an_unused_region_is_replaced() {
        let nodes = (0..6).map(|n| NodeRecord::new(format!("host{n}:1"), "")).collect();
        let (mut topology, group) = (Topology::found(nodes, 2, 1), GroupId::Region(RegionId(1)));
        topology.regions = 1;
        let lost = BTreeSet::from_iter(topology.replicas(group)[..2].to_vec());
        let usable = topology.nodes.keys().copied().filter(|it| !lost.contains(it)).collect();
        let health = placement::Health { usable, lost, ..Default::default() };
        (0..9).for_each(|_| topology.place(placement::improve(&topology, &health)));
        let left = topology.replicas(group).iter().filter(|it| health.lost.contains(it));
        assert_eq!((left.count(), topology.growth.round), (1, 1));
    }

    #[test]
    fn regions_are_due_once_the_nodes_have_doubled_and_outgrown_them() {
        let due = |(founders, regions, nodes)| {
            let record = |n| NodeRecord::new(format!("host{n}:1"), "");
            let mut topology = Topology::found((0..founders).map(record).collect(), regions, 1);
            (founders..nodes).for_each(|n| _ = topology.join(record(n)));
            topology.regions_due().unwrap_or(0)
        };
        let cases = [(3, 12, 5), (3, 12, 6), (3, 12, 26), (1, 1, 3), (9, 1, 17), (3, 96, 24)];
        assert_eq!(cases.map(due), [0, 24, 96, 0, 0, 0]);
    }
}
