//! A damaged replica. Finding damage deletes nothing: the replica keeps its files, its log and its
//! vote, and tells its leader. A sounder leader sends a checkpoint, which takes the place of the
//! machine only once it has been checked here.
//!
//! One whose machine takes no entries serves nobody. It may still have the longest log, and then
//! leads just until another voter has all of that.

use std::ops::Range;

use tidemark_base::{Code, Error};

use super::Replica;
use super::leader::Follower;
use crate::Health;
use crate::context::{Context, Job};

/// A replica gives up the unreadable end of its log only after this long without another leader.
const STUCK_TICKS: u32 = 50;
/// A damaged leader that has committed nothing for this long no longer waits to hand over.
const BARREN_TICKS: u32 = 20;

#[derive(Default)]
pub(super) struct Damage {
    pub health: Health,
    /// As the last leader said of itself.
    pub leader_health: Health,
    /// How far the machine has come, if it takes no more entries.
    pub stopped_at: u64,
    /// The entries up to here go as soon as a checkpoint has them, whoever lacks them.
    pub sheds_through: u64,
    /// How long no other replica has led.
    stuck_ticks: u32,
}

impl Damage {
    pub fn new(health: Health, stopped_at: u64) -> Self {
        Self { health, stopped_at, ..Self::default() }
    }
}

impl Replica {
    pub fn health(&self) -> Health {
        self.damage.health
    }

    /// Says whether the machine can read its files. One that has stopped stays so.
    pub fn set_damaged(&mut self, is_damaged: bool, context: &mut Context) {
        let health = if is_damaged { Health::Damaged } else { Health::Sound };
        if self.health().applies() && self.health() != health {
            if is_damaged {
                tracing::warn!(group = %self.group, "this replica is damaged, and gives up the lead");
            }
            self.damage.health = health;
            // Any message tells the leader.
            self.hail_leader(context);
        }
    }

    /// The leader that could serve the group, if there is one.
    pub fn working_leader(&self) -> Option<crate::membership::ReplicaId> {
        let health = if self.leader.is_some() { self.health() } else { self.damage.leader_health };
        self.known_leader().filter(|_| health.applies())
    }

    /// Takes a failed read of entries that the log should have. Returns the position after which
    /// the log must be cut, if the group cannot go on otherwise.
    pub fn on_unreadable(
        &mut self,
        at: Range<u64>,
        error: &Error,
        context: &mut Context,
    ) -> Option<u64> {
        tracing::warn!(group = %self.group, ?at, %error, "entries cannot be read");
        self.node.mut_store().unreadable.push(at.start);
        if error.code != Code::CORRUPTED {
            return None;
        }
        if !self.health().applies() {
            let was_single = std::mem::replace(&mut self.node.mut_store().reads_singly, true);
            return self.dead_end(at.start).filter(|_| was_single);
        }
        if at.start <= self.applied() {
            // Only followers need these, and a checkpoint serves them as well.
            self.damage.sheds_through = self.applied();
            if self.machine.durable_position().0 < at.end.min(self.applied() + 1) {
                context.jobs.push(Job::Save { group: self.group, machine: self.machine.clone() });
            }
        } else {
            self.stall(self.machine_position(), error, context);
        }
        None
    }

    /// Gives the machine, which has come to `position`, no more entries.
    pub(super) fn stall(&mut self, position: u64, error: &Error, context: &mut Context) {
        tracing::error!(group = %self.group, %error, "a replica is damaged, and is kept until it is replaced");
        self.damage = Damage::new(Health::Stalled, position);
        if self.leader.is_some() {
            self.step_down(context);
        }
        self.hail_leader(context);
    }

    /// A log that is the longest keeps others from leading. If its end cannot be passed on, and is
    /// not known to be committed, it is given up. Probation then covers that, as for an old disk.
    fn dead_end(&self, unreadable: u64) -> Option<u64> {
        let is_needed_by_all = self.leader.as_ref().is_none_or(|leader| {
            unreadable > self.committed()
                && leader
                    .followers
                    .iter()
                    .all(|it| it.acknowledged < unreadable || !self.membership.is_voter(it.id))
        });
        let last = self.committed().max(unreadable - 1);
        let has_others = self.membership.all_voters().any(|id| id != self.id);
        (self.damage.stuck_ticks >= STUCK_TICKS
            && is_needed_by_all
            && has_others
            && last < self.last_position())
        .then_some(last)
    }

    /// Has failed reads tried again. Returns whether the replica should be advanced.
    pub fn retry_reads(&mut self) -> bool {
        !std::mem::take(&mut self.node.mut_store().unreadable).is_empty()
    }

    /// The tick of a replica whose machine takes no entries.
    pub(super) fn tick_stopped(&mut self, context: &mut Context) {
        let is_stuck = self.known_leader().is_none_or(|leader| leader == self.id);
        self.damage.stuck_ticks =
            if is_stuck { self.damage.stuck_ticks.saturating_add(1) } else { 0 };
        self.make_way(Health::applies, context);
    }

    /// The tick of a damaged replica whose machine runs. A handover needs a commit in the leader's term, and
    /// that may need a follower that waits for a checkpoint, which damaged files cannot give.
    pub(super) fn tick_damaged(&mut self, context: &mut Context) {
        let is_overdue = self.leader.as_ref().is_some_and(|it| it.age_ticks >= BARREN_TICKS);
        if is_overdue && !self.raft().commit_to_current_term() {
            self.make_way(|health| !health.is_damaged(), context);
        }
    }

    /// Steps down if a voter whose health `is_fit` has all of this leader's log.
    fn make_way(&mut self, is_fit: fn(Health) -> bool, context: &mut Context) {
        let can_take_over = |follower: &Follower| {
            self.membership.has_full_vote(follower.id)
                && is_fit(follower.health)
                && follower.acknowledged == self.last_position()
                && follower.is_alive(context)
        };
        if self.leader.as_ref().is_some_and(|it| it.followers.iter().any(can_take_over)) {
            self.step_down(context);
        }
    }
}
