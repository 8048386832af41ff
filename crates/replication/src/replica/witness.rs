//! A witness: a replica that has the log's newest entries and a vote, but no machine.
//!
//! It takes the vote of a replica that is away, so that the group survives the loss of another. It
//! needs no checkpoint, so it is ready in a few messages however large the group's state is. Like a
//! [damaged](super::damage) replica, it leads only until another voter has all of its log, and it
//! becomes a full replica by a checkpoint, if the target comes to want it.
//!
//! Invariants:
//! - A witness lacks only entries that two full voters have.
//! - No change leaves a witness among the voters without two full ones that are caught up.

use super::Replica;
use super::leader::{Follower, Leader};
use crate::Health;
use crate::context::Context;
use crate::membership::ReplicaId;
use crate::store::Base;
use crate::wire::Body;

impl Leader {
    pub(super) fn is_witness(&self, id: ReplicaId) -> bool {
        self.follower(id).is_some_and(|follower| follower.health == Health::Witness)
    }
}

impl Replica {
    /// Whether a node is the one to take an absent replica's vote.
    pub(super) fn stands_in(&self, id: ReplicaId) -> bool {
        self.stand_in.is_some_and(|it| it.witness == id.node) && !self.is_wanted(id.node)
    }

    /// Whether this is the last live voter that could serve, beside a witness.
    pub(super) fn has_only_a_witness(&self, context: &Context) -> bool {
        let mut live = self.membership.all_voters().filter(|id| context.is_alive(id.node));
        self.stand_in.is_some() && live.all(|id| id == self.id || self.stands_in(id))
    }

    /// Whether a follower is to have the log alone, and so no checkpoint.
    pub(super) fn needs_no_machine(&self, follower: &Follower) -> bool {
        let is_new = self.stands_in(follower.id) && !self.membership.is_voter(follower.id);
        is_new || follower.health == Health::Witness && !self.is_wanted(follower.id.node)
    }

    /// Whether a new witness has yet to learn where to begin. It would take a short log from the start.
    pub(super) fn awaits_base(&self, id: ReplicaId) -> bool {
        let follower =
            self.stand_in.and(self.leader.as_ref()).and_then(|leader| leader.follower(id));
        follower.is_some_and(|it| {
            it.acknowledged == 0 && it.health != Health::Witness && self.needs_no_machine(it)
        })
    }

    /// How far the logs of all live full voters reach, if there are two of them. One that is only
    /// gaining its vote does not count, since a witness could not hand the lead to it.
    fn held_in_full(&self) -> u64 {
        let is_full = |it: &&Follower| {
            it.health != Health::Witness
                && it.dead_ticks == 0
                && self.membership.has_full_vote(it.id)
        };
        let leader = self.leader.iter().filter(|_| self.health() != Health::Witness);
        let others = leader.flat_map(|it| &it.followers).filter(is_full).map(|it| it.acknowledged);
        others.min().unwrap_or(0).min(self.applied())
    }

    /// How much of its log a follower may drop.
    pub(super) fn floor_for(&self, id: ReplicaId) -> u64 {
        match self.leader.as_ref().is_some_and(|leader| leader.is_witness(id)) {
            false => self.floor,
            // The checkpoint that it is to get must still meet its log.
            true if self.is_wanted(id.node) => 0,
            true => self.held_in_full(),
        }
    }

    /// Tells each new witness, and each that the log no longer reaches, where to begin.
    pub(super) fn start_witnesses(&self, context: &mut Context) {
        let start = self.node.store().shape.start.position;
        for follower in self.leader.iter().flat_map(|leader| &leader.followers) {
            if !self.needs_no_machine(follower) || !follower.is_alive(context) {
                continue;
            }
            let Some(base) = self.base_at(self.held_in_full()) else { continue };
            let due = if follower.health == Health::Witness { start } else { base.mark.position };
            if follower.acknowledged < due {
                self.send(follower.id, Body::Witness(base.into()), context);
            }
        }
    }

    /// Takes a leader's word to be a witness from `base` on.
    pub(super) fn on_witness(
        &mut self,
        (from, term): (ReplicaId, u64),
        base: Base,
        context: &mut Context,
    ) {
        if term != self.term() || self.known_leader() != Some(from) {
            return;
        }
        let (position, commit) = (base.mark.position, self.committed());
        if !self.holds(base.mark) {
            self.becomes_witness = Some(base);
        } else if position <= self.raft().raft_log.persisted && self.synced_term == term {
            self.send(from, Body::Accepted { position, commit }, context);
        }
    }
}
