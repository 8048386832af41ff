//! How far a log's memberships have come, which gives an old copy of a sole voter away.
//!
//! Probation cannot, since such a replica is unanimous by itself. But every later membership has
//! gone through its log, so no other node can know of one that the log lacks.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_base::{ClusterId, GroupId, NodeId, codec};

use crate::lifecycle::FORCED_LEAP;
use crate::log::{Log, Stored};
use crate::store::Record;

#[derive(Serialize, Deserialize)]
pub struct Pedigree {
    cluster: Option<ClusterId>,
    /// The newest generation that each replica has heard of.
    generations: BTreeMap<GroupId, u32>,
}

impl Pedigree {
    pub fn of(log: &dyn Log) -> Self {
        Self::of_some(log, |_| true)
    }

    /// Of the replicas in which `node` is the only voter, with no change to that under way. One
    /// that is half fetched does not count, as it never leads.
    pub fn of_sole_voters(log: &dyn Log, node: NodeId) -> Self {
        Self::of_some(log, |Record { id, membership, shape, has_followed, .. }| {
            id.node == node
                && membership.is_sole_voter(*id)
                && shape.changes.is_empty()
                && !has_followed
        })
    }

    fn of_some(log: &dyn Log, is_wanted: impl Fn(&Record) -> bool) -> Self {
        let generation = |Stored { group, record, .. }| {
            let record = codec::decode(&record).ok().filter(&is_wanted)?;
            Some((group, record.membership.generation.max(record.id.generation)))
        };
        let generations = log.stored().into_iter().filter_map(generation).collect();
        Self { cluster: log.cluster(), generations }
    }

    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.generations.keys().copied()
    }

    pub fn has_replicas_of(&self, cluster: ClusterId) -> bool {
        self.cluster == Some(cluster) && !self.generations.is_empty()
    }

    /// Whether all these replicas go on after an operator's word that their fellows were lost.
    pub fn is_revived(&self) -> bool {
        self.generations.values().all(|generation| *generation >= FORCED_LEAP)
    }

    /// The groups of which `other`, if it is of this cluster, knows a later membership.
    pub fn outgrown_by(&self, other: &Self, cluster: ClusterId) -> impl Iterator<Item = GroupId> {
        self.groups().filter(move |group| {
            other.cluster == Some(cluster)
                && other.generations.get(group) > self.generations.get(group)
        })
    }
}
