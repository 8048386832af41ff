//! Who is in a group, and what it takes for them to agree.
//!
//! A membership entry holds the whole new membership and takes effect when it is applied. Voters
//! change only through a joint membership, and a replica enters and leaves as a learner.

use serde::{Deserialize, Serialize};
use tidemark_base::{Code, NodeId, Result, codec};

/// The most replicas that a group may have, counting those on their way in and out.
pub(crate) const MAX_MEMBERS: usize = 32;

/// A node, and the generation of the membership that added its replica. A node that leaves a group
/// and joins it again does so under a new id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ReplicaId {
    pub node: NodeId,
    pub generation: u32,
}

impl ReplicaId {
    pub fn to_raft(self) -> u64 {
        u64::from(self.generation) << 32 | u64::from(self.node.0)
    }

    pub fn from_raft(id: u64) -> Self {
        Self { node: NodeId(id as u32), generation: (id >> 32) as u32 }
    }
}

/// The default has no members, and stands for a membership that is not known yet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    /// The position of the entry that holds it.
    pub position: u64,
    /// Rises with every change.
    pub generation: u32,
    pub voters: Vec<ReplicaId>,
    /// The former voters, while the membership is joint.
    pub outgoing: Vec<ReplicaId>,
    pub learners: Vec<ReplicaId>,
}

impl Membership {
    /// A group's first membership, which is also its first entry.
    pub fn founding(nodes: &[NodeId], generation: u32) -> Self {
        let voters = nodes.iter().map(|&node| ReplicaId { node, generation }).collect();
        Self { position: 1, generation, voters, ..Self::default() }
    }

    pub fn decode(entry: &[u8]) -> Result<Self> {
        let membership: Self = codec::from_slice(entry)?;
        membership.check()?;
        Ok(membership)
    }

    pub fn check(&self) -> Result<()> {
        let listed = self.voters.len() + self.outgoing.len() + self.learners.len();
        let is_valid = !self.voters.is_empty() && listed <= 2 * MAX_MEMBERS && {
            let mut nodes: Vec<_> = self.members().map(|id| id.node).collect();
            nodes.sort();
            nodes[0] != NodeId(0) && nodes.windows(2).all(|pair| pair[0] != pair[1])
        };
        if is_valid {
            return Ok(());
        }
        Err(Code::INVALID_PARAMETER.error("a group needs a voter, and one replica a node at most"))
    }

    pub fn is_joint(&self) -> bool {
        !self.outgoing.is_empty()
    }

    /// The voters of both halves, each once.
    pub fn all_voters(&self) -> impl Iterator<Item = ReplicaId> {
        let leaving = self.outgoing.iter().filter(|id| !self.voters.contains(id));
        self.voters.iter().chain(leaving).copied()
    }

    pub fn members(&self) -> impl Iterator<Item = ReplicaId> {
        self.all_voters().chain(self.learners.iter().copied())
    }

    pub fn is_voter(&self, id: ReplicaId) -> bool {
        self.voters.contains(&id) || self.outgoing.contains(&id)
    }

    /// Whether `id` votes in both halves of a joint membership. Until then, it cannot stand in for
    /// another voter.
    pub fn has_full_vote(&self, id: ReplicaId) -> bool {
        self.voters.contains(&id) && (!self.is_joint() || self.outgoing.contains(&id))
    }

    pub fn is_alone(&self, id: ReplicaId) -> bool {
        self.members().eq([id])
    }

    /// Whether `id` needs nobody's word to lead and to commit.
    pub fn is_sole_voter(&self, id: ReplicaId) -> bool {
        self.all_voters().eq([id])
    }

    /// Whether `id` has left for good. One of a later generation may just not be known here yet.
    pub fn has_removed(&self, id: ReplicaId) -> bool {
        id.generation <= self.generation && !self.members().any(|member| member == id)
    }

    /// The rule of probation, for votes, commits and reads alike: the highest value reached either
    /// by a majority of trusted voters, or by every voter.
    pub fn agreed(&self, standing: impl Fn(ReplicaId) -> Standing) -> u64 {
        let trusted = |id: &ReplicaId| {
            let standing = standing(*id);
            if standing.is_trusted { standing.reached } else { 0 }
        };
        let majority = |half: &[ReplicaId]| {
            let count = |least: u64| half.iter().filter(|id| trusted(id) >= least).count();
            half.iter().map(trusted).filter(|&least| 2 * count(least) > half.len()).max()
        };
        let by_majority = match (majority(&self.voters), majority(&self.outgoing)) {
            (Some(incoming), Some(outgoing)) => incoming.min(outgoing),
            (incoming, _) => incoming.unwrap_or(0),
        };
        let by_all = self.all_voters().map(|id| standing(id).reached).min().unwrap_or(0);
        by_majority.max(by_all)
    }

    /// [`Self::agreed`] for a question of yes or no. `answer` gives a voter's yes and its trust.
    pub fn agrees(&self, answer: impl Fn(ReplicaId) -> (bool, bool)) -> bool {
        let standing = |id| {
            let (yes, is_trusted) = answer(id);
            Standing { reached: u64::from(yes), is_trusted }
        };
        self.agreed(standing) > 0
    }
}

/// How far a voter has come, and whether it is off probation.
#[derive(Clone, Copy)]
pub(crate) struct Standing {
    pub reached: u64,
    pub is_trusted: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ids(nodes: &[u32]) -> Vec<ReplicaId> {
        nodes.iter().map(|&node| ReplicaId { node: NodeId(node), generation: 1 }).collect()
    }

    fn agreed(voters: &[u32], outgoing: &[u32], reached: &[u64], on_probation: &[u32]) -> u64 {
        let membership =
            Membership { voters: ids(voters), outgoing: ids(outgoing), ..Membership::default() };
        membership.agreed(|id| Standing {
            reached: reached[id.node.index() - 1],
            is_trusted: !on_probation.contains(&id.node.0),
        })
    }

    #[test]
    fn probation_counts_only_toward_unanimity() {
        assert_eq!(agreed(&[1, 2, 3], &[], &[9, 7, 4], &[]), 7);
        assert_eq!(agreed(&[1, 2, 3], &[], &[9, 7, 0], &[2]), 0);
        assert_eq!(agreed(&[1, 2, 3], &[], &[9, 7, 4], &[1, 2, 3]), 4);
        assert_eq!(agreed(&[1, 2], &[], &[9, 7], &[2]), 7);
        assert_eq!(agreed(&[], &[], &[], &[]), 0);
    }

    #[test]
    fn a_joint_membership_needs_both_halves() {
        assert_eq!(agreed(&[1, 2, 4], &[1, 2, 3], &[9, 2, 1, 8], &[]), 2);
        assert_eq!(agreed(&[1, 2, 4], &[1, 2, 3], &[9, 2, 7, 8], &[]), 7);
        assert_eq!(agreed(&[1, 2, 4], &[1, 2, 3], &[9, 2, 7, 8], &[3]), 2);
    }
}
