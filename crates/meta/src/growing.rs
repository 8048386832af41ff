//! Raising the number of regions, and founding the groups of further [partitions](crate::splitting).
//!
//! The new regions are placed, founded, and only then put to use. The next epoch's record has them,
//! and each region then does its part of the [split](tidemark_base::Homes) by itself.
//!
//! A first election takes all founders. If one is replaced meanwhile, the unused regions are all
//! founded again in a later *round*, which loses nothing, since they have no writes. Only one
//! founder of each is ever replaced. So the first election of a round leaves no earlier round a majority.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidemark_base::{
    Code, GroupId, NodeId, PartitionId, RegionId, RelationId, Result, SLOTS, Split,
};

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
    /// The same two for partitions.
    pub partitions: u32,
    pub partitions_sized_for: u32,
    /// The partitions that are placed and not founded yet. It ends at the number that they are for.
    pub unused_partitions: Range<u32>,
    /// The number that a split may go to.
    pub founded_partitions: u32,
}

/// A step that has a `version` is worked out from that topology, and counts only for that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Grow {
    Want(u32),
    Place { version: u64, nodes: Vec<NodeId> },
    Use { version: u64 },
    WantPartitions(u32),
}

impl Topology {
    /// The groups that are placed, and not in use yet.
    pub fn unused(&self) -> impl Iterator<Item = (&GroupId, &Vec<NodeId>)> {
        let region = |id| GroupId::Region(RegionId(id));
        let Range { start, end } = self.growth.unused_partitions;
        let partitions = GroupId::State(PartitionId(start))..GroupId::State(PartitionId(end));
        let regions = self.placement.range(region(self.regions)..region(u32::MAX));
        regions.chain(self.placement.range(partitions))
    }

    fn unused_regions(&self) -> u32 {
        (self.unused().count() - self.growth.unused_partitions.len()) as u32
    }

    pub fn lacks_groups(&self) -> bool {
        self.growth.wanted > self.regions
            || self.growth.partitions > self.growth.founded_partitions.max(self.partitions)
    }

    /// Whether [`Grow::Use`] is the next step.
    pub fn is_founding(&self) -> bool {
        self.unused_regions() > 0 || self.growth.unused_partitions.end > 0
    }

    pub fn is_unused(&self, group: GroupId) -> bool {
        match group {
            GroupId::Region(id) => id.0 >= self.regions,
            GroupId::State(id) => self.growth.unused_partitions.contains(&id.0),
            GroupId::Meta => false,
        }
    }

    /// Moves groups, which takes another round if any of them is unused.
    pub(crate) fn place(&mut self, groups: Vec<(GroupId, Vec<NodeId>)>) {
        let unused = Vec::from_iter(groups.iter().map(|it| it.0).filter(|it| self.is_unused(*it)));
        self.growth.round += u32::from(!unused.is_empty());
        self.growth.replaced.extend(unused);
        self.placement.extend(groups);
    }

    /// Has the unused groups placed and founded anew, since a recovery does not revive them. It
    /// skips a round, which may have begun without any survivor's topology showing it.
    pub(crate) fn give_up_unused(&mut self) {
        let unused = BTreeSet::from_iter(self.unused().map(|(group, _)| *group));
        self.placement.retain(|group, _| !unused.contains(group));
        self.growth.round += 2;
        self.growth.replaced.clear();
        self.growth.unused_partitions = 0..0;
    }

    pub fn staying_nodes(&self) -> u32 {
        self.nodes.values().filter(|node| !node.leaving).count() as u32
    }

    /// The regions that a cluster should have, if its nodes have doubled and it has too few. Each
    /// split adds a region to some lookups, so they are kept rare.
    pub fn regions_due(&self) -> Option<u32> {
        let nodes = self.staying_nodes();
        let factor = nodes * GROUPS_PER_NODE / self.regions;
        let is_due = factor >= 2 && self.growth.wanted <= self.regions;
        (is_due && self.has_doubled_since(self.growth.sized_for)).then_some(self.regions * factor)
    }

    pub(crate) fn has_doubled_since(&self, nodes: u32) -> bool {
        self.staying_nodes() >= 2 * nodes.max(placement::REPLICAS as u32)
    }

    fn place_wanted(&mut self, nodes: &[NodeId]) {
        let mut grown = self.clone();
        grown.regions = self.regions.max(self.growth.wanted);
        grown.partitions = self.partitions.max(self.growth.partitions);
        grown.nodes.retain(|node, _| nodes.contains(node));
        // A restore may have left idle groups.
        let is_new = |id: &u32| !self.placement.contains_key(&GroupId::State(PartitionId(*id)));
        let first = (0..grown.partitions).find(is_new).unwrap_or(grown.partitions);
        if self.wants_partitions() {
            self.growth.unused_partitions = first..grown.partitions;
        }
        self.place_groups_of(&grown);
    }

    fn use_groups(&mut self, last_table: RelationId) {
        if self.unused_regions() > 0 {
            self.splits.push(Split { regions: self.regions, last_table });
            self.regions += self.unused_regions();
            self.growth.sized_for = self.staying_nodes();
        }
        self.growth.founded_partitions = std::mem::take(&mut self.growth.unused_partitions).end;
        (self.growth.round, self.growth.replaced) = Default::default();
    }
}

impl MetaState {
    pub(crate) fn grow(&mut self, step: Grow) -> Result<()> {
        let Topology { version: current, regions, .. } = *self.topology;
        match step {
            Grow::Want(wanted) => {
                let least = regions + self.topology.unused_regions();
                let most = (self.topology.staying_nodes() * MOST_PER_NODE).clamp(least, SLOTS);
                if !(least..=most).contains(&wanted) {
                    let why = format!(
                        "regions can only be raised, and on these nodes from {least} to at most {most}"
                    );
                    return Err(Code::INVALID_PARAMETER.error(why));
                }
                self.reshape().growth.wanted = wanted;
            }
            Grow::WantPartitions(wanted) => self.want_partitions(wanted)?,
            Grow::Place { version, nodes } if version == current => {
                self.reshape().place_wanted(&nodes)
            }
            // A restore gives write names to the regions that it has found.
            Grow::Use { version } if version == current && !self.catalog().is_restoring() => {
                let last_table = self.catalog().last_relation();
                self.reshape().use_groups(last_table);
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
