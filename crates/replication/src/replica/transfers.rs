//! When a leader sends a checkpoint: to a live follower that needs entries which the log has dropped,
//! or that is more damaged than the leader.

use super::Replica;
use crate::Health;
use crate::context::{Context, Errand, Job};
use crate::membership::ReplicaId;
use crate::store::Base;
use crate::wire::Mark;

/// Checkpoints that one node sends at a time.
const MAX_TRANSFERS: usize = 3;
const TRANSFER_RETRY_TICKS: u32 = 5;
/// A damaged leader that cannot hand over still tries, in case the damage was the receiver's.
const DAMAGED_RETRY_TICKS: u32 = 100;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Transfer {
    /// One may begin when the leader has this age.
    NotBefore(u32),
    Running,
}

impl Replica {
    pub(super) fn begin_transfers(&mut self, context: &mut Context) {
        let (start, term) = (self.node.store().shape.start.position, self.term());
        self.start_witnesses(context);
        let followers = self.leader.iter().flat_map(|leader| &leader.followers);
        let witnesses =
            Vec::from_iter(followers.filter(|it| self.needs_no_machine(it)).map(|it| it.id));
        let Some(leader) = &mut self.leader else { return };
        for follower in leader.followers.iter_mut().filter(|it| !witnesses.contains(&it.id)) {
            let is_beyond_log = || {
                let progress = self.node.raft.prs().get(follower.id.to_raft());
                progress.is_some_and(|progress| progress.next_idx <= start)
            };
            if matches!(follower.transfer, Transfer::NotBefore(age) if age <= leader.age_ticks)
                && (follower.acknowledged < start && is_beyond_log()
                    || follower.health > self.damage.health)
                && follower.is_alive(context)
                && context.transfers < MAX_TRANSFERS
            {
                follower.transfer = Transfer::Running;
                context.transfers += 1;
                let errand =
                    Errand { group: self.group, life: self.life.number, term, to: follower.id };
                context.jobs.push(Job::Checkpoint { errand, machine: self.machine.clone() });
            }
        }
    }

    /// Describes a checkpoint for a follower, if this leader can vouch for it.
    pub fn base_at(&self, position: u64) -> Option<Base> {
        let term = self.node.store().shape.term(position)?;
        let is_current = (self.membership.position..=self.applied()).contains(&position);
        (self.leader.is_some() && is_current)
            .then(|| Base { mark: Mark { position, term }, membership: self.membership.clone() })
    }

    /// A transfer has ended, and if it went well, the follower's log goes on after `installed`.
    pub fn end_transfer(&mut self, to: ReplicaId, installed: Option<u64>) {
        let pause_ticks =
            if self.health().is_damaged() { DAMAGED_RETRY_TICKS } else { TRANSFER_RETRY_TICKS };
        let age_ticks = self.leader.as_ref().map_or(0, |leader| leader.age_ticks);
        let Some((follower, progress)) = self.follower_mut(to) else { return };
        follower.transfer = Transfer::NotBefore(age_ticks.saturating_add(pause_ticks));
        if installed.is_some() {
            follower.health = Health::Sound;
            follower.nudge();
        }
        if let Some(position) = installed.filter(|&position| position >= progress.next_idx) {
            progress.become_probe();
            progress.next_idx = position + 1;
        }
    }
}
