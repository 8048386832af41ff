//! A leader's dealings with its followers.
//!
//! **Commits.** The library counts every acknowledgement that it sees. So one from a follower on
//! probation is shown to it only as far as the rule of probation has agreed anyway.
//!
//! **Rounds.** A round is a numbered heartbeat to every follower. Numbers never repeat in a term.
//! A read waits for a round that began after it, and so does the end of a probation.
//!
//! **Probation.** A voter is released when it holds all that the leader had when it first heard of
//! this life, and every voter has confirmed a round begun since. Any candidate that it voted for
//! and forgot is among those, and would not confirm. A learner needs only a round that is agreed.
//!
//! **Lives.** A follower in a new life may have lost entries, so all that is known of it is
//! dropped. It is then rebuilt under the same id, from the log or from a checkpoint.
//!
//! A follower that has everything is sent nothing.

use std::collections::VecDeque;

use raft::{Progress, ProgressState};
use tidemark_base::NodeId;
use tidemark_net::Pace;

use super::Replica;
use super::election::AUDIT_TICKS;
use super::reads::Read;
use super::transfers::Transfer;
use crate::context::Context;
use crate::membership::{ReplicaId, Standing};
use crate::wire::{Body, Envelope};
use crate::{Health, Refusal};

/// A follower that is behind and has made no progress for this long is probed.
const STALL_TICKS: u32 = 3;
/// A follower that answers nothing for this long is dead, even if its node is alive.
const UNANSWERED_TICKS: u32 = 50;
/// A follower is caught up if it has what was committed one or two of these periods ago.
const RECENT_TICKS: u32 = 5;

#[derive(Default)]
pub(super) struct Leader {
    pub followers: Vec<Follower>,
    pub age_ticks: u32,
    /// The position of its term's first entry.
    began: u64,
    /// When the handover under way began.
    pub handover_began: u32,
    /// The last round that has begun, and the last that something waits for.
    round: u64,
    wanted_round: u64,
    pub reads: VecDeque<Read>,
    /// The commit position at the last two samples, the older first.
    recent_commits: [u64; 2],
}

pub(super) struct Follower {
    pub id: ReplicaId,
    /// Unknown until it speaks.
    life: Option<u64>,
    probation: Option<Probation>,
    pub health: Health,
    /// How far its log is known to match, be synced, and be known there as committed.
    pub acknowledged: u64,
    commit: u64,
    round: u64,
    stalled_ticks: u32,
    unanswered_ticks: u32,
    /// For how long it has been dead.
    pub dead_ticks: u32,
    needs_heartbeat: bool,
    /// Its next answer to a heartbeat makes the library try an append.
    needs_probe: bool,
    pub transfer: Transfer,
}

/// What a follower must reach for its probation to end.
#[derive(Clone, Copy)]
struct Probation {
    round: u64,
    position: u64,
    is_release_sent: bool,
}

impl Follower {
    fn new(id: ReplicaId) -> Self {
        Self {
            id,
            life: None,
            probation: None,
            health: Health::Sound,
            acknowledged: 0,
            commit: 0,
            round: 0,
            stalled_ticks: 0,
            unanswered_ticks: 0,
            dead_ticks: 0,
            needs_heartbeat: false,
            needs_probe: false,
            transfer: Transfer::NotBefore(0),
        }
    }

    fn is_trusted(&self) -> bool {
        self.life.is_some() && self.probation.is_none()
    }

    pub fn is_alive(&self, context: &Context) -> bool {
        context.links.is_alive(self.id.node) && self.unanswered_ticks < UNANSWERED_TICKS
    }

    /// Whether waiting for it is of no use to a majority. One that is out of reach may come back
    /// with its memory whole, just as another goes away.
    pub fn is_written_off(&self, context: &Context) -> bool {
        let (links, node) = (&context.links, self.id.node);
        links.has_exited(node)
            || self.probation.is_some()
            || self.unanswered_ticks >= UNANSWERED_TICKS
            || links.silent_ticks(node) >= context.write_off_ticks
    }

    pub fn nudge(&mut self) {
        (self.needs_heartbeat, self.needs_probe, self.stalled_ticks) = (true, true, 0);
    }

    fn forget(&mut self, progress: &mut Progress, last_position: u64) {
        let (transfer, dead_ticks) = (self.transfer, self.dead_ticks);
        *self = Self { transfer, dead_ticks, ..Self::new(self.id) };
        self.nudge();
        progress.become_probe();
        (progress.matched, progress.next_idx) = (0, last_position + 1);
    }
}

impl Leader {
    pub fn follower(&self, id: ReplicaId) -> Option<&Follower> {
        self.followers.iter().find(|follower| follower.id == id)
    }

    fn follower_mut(&mut self, id: ReplicaId) -> Option<&mut Follower> {
        self.followers.iter_mut().find(|follower| follower.id == id)
    }

    fn begin_round(&mut self) {
        self.round += 1;
        self.followers.iter_mut().for_each(|follower| follower.needs_heartbeat = true);
    }

    /// A voter's standing by some measure. The one that is no follower is the leader, at `own`.
    fn standing(&self, id: ReplicaId, own: u64, measure: fn(&Follower) -> u64) -> Standing {
        match self.follower(id) {
            Some(it) => Standing { reached: measure(it), is_trusted: it.is_trusted() },
            None => Standing { reached: own, is_trusted: true },
        }
    }
}

impl Replica {
    pub(super) fn begin_leadership(&mut self, context: &mut Context) {
        tracing::debug!(group = %self.group, term = self.term(), "elected");
        // What its machine has saved was committed, and a leader's log has all of that. Otherwise it
        // could not vouch for the checkpoint that an empty voter needs before anything can commit.
        self.node.raft.raft_log.commit_to(self.machine_opened_at);
        let began = self.last_position();
        self.leader = Some(Leader { began, recent_commits: [began; 2], ..Leader::default() });
        self.pace = Pace::Prompt;
        self.update_followers(context);
    }

    pub(super) fn end_leadership(&mut self) {
        for read in self.leader.take().into_iter().flat_map(|leader| leader.reads) {
            _ = read.answer.send(Err(self.not_leader()));
        }
    }

    pub(super) fn not_leader(&self) -> Refusal {
        let leader = self.raft().lead_transferee.map(ReplicaId::from_raft).or(self.known_leader());
        Refusal::NotLeader { hint: leader.filter(|&id| id != self.id).map(|id| id.node) }
    }

    /// Brings the list of followers in line with the membership.
    pub(super) fn update_followers(&mut self, context: &mut Context) {
        let Some(leader) = &mut self.leader else { return };
        for id in self.membership.members().filter(|&id| id != self.id) {
            if leader.follower(id).is_none() {
                leader.followers.push(Follower::new(id));
            }
        }
        let has_left = |follower: &mut Follower| self.membership.has_removed(follower.id);
        for follower in leader.followers.extract_if(.., has_left).collect::<Vec<_>>() {
            self.send(follower.id, Body::Removed, context);
        }
    }

    pub(super) fn follower_mut(&mut self, id: ReplicaId) -> Option<(&mut Follower, &mut Progress)> {
        let follower = self.leader.as_mut()?.follower_mut(id)?;
        Some((follower, self.node.raft.mut_prs().get_mut(id.to_raft())?))
    }

    pub(super) fn nudge(&mut self, id: ReplicaId) {
        if let Some((follower, _)) = self.follower_mut(id) {
            follower.nudge();
        }
    }

    pub(super) fn forget_follower(&mut self, node: NodeId) {
        self.election.dispute.end_if(|rival| rival == node);
        let last_position = self.last_position();
        let id = self.membership.members().find(|id| id.node == node);
        if let Some((follower, progress)) = id.and_then(|id| self.follower_mut(id)) {
            follower.forget(progress, last_position);
        }
    }

    /// Learns a follower's life and standing. Returns false if the message is from an earlier life.
    pub(super) fn note_sender(&mut self, envelope: &Envelope) -> bool {
        let position = self.last_position();
        let round = self.leader.as_ref().map_or(0, |leader| leader.round + 1);
        let Some((follower, progress)) = self.follower_mut(envelope.from) else { return true };
        match follower.life {
            Some(life) if envelope.life < life => return false,
            Some(life) if envelope.life > life => follower.forget(progress, position),
            _ => {}
        }
        (follower.unanswered_ticks, follower.health) = (0, envelope.health);
        let is_new = follower.life.replace(envelope.life).is_none();
        if !envelope.on_probation {
            follower.probation = None;
        } else if is_new {
            follower.probation = Some(Probation { round, position, is_release_sent: false });
            self.want_round();
        }
        true
    }

    /// Returns the number of the next round.
    pub(super) fn want_round(&mut self) -> u64 {
        self.leader.as_mut().map_or(0, |leader| {
            leader.wanted_round = leader.round + 1;
            leader.wanted_round
        })
    }

    /// Takes a follower's answer in this term.
    pub(super) fn on_reply(&mut self, envelope: Envelope) {
        let (from, last_position) = (envelope.from, self.last_position());
        let Some((follower, progress)) = self.follower_mut(from) else { return };
        match envelope.body {
            // Position zero is the answer to a message of an earlier term.
            Body::Accepted { position, commit } if (1..=last_position).contains(&position) => {
                let is_news = position > follower.acknowledged;
                if is_news {
                    (follower.acknowledged, follower.stalled_ticks) = (position, 0);
                }
                follower.commit = follower.commit.max(commit);
                // The library goes on probing unless an answer tells it something new.
                let matched = progress.matched;
                if progress.state == ProgressState::Probe && (1..=position).contains(&matched) {
                    progress.become_replicate();
                }
                if is_news {
                    self.last_synced = from.node;
                }
            }
            Body::Confirmed { round, commit } => {
                follower.round = follower.round.max(round);
                follower.commit = follower.commit.max(commit);
                if std::mem::take(&mut follower.needs_probe) {
                    self.step(envelope);
                }
            }
            Body::Rejected { .. } => {
                self.step(envelope);
                // A late rejection can make the library probe below what is known to match.
                if let Some((_, progress)) = self.follower_mut(from) {
                    progress.next_idx = progress.next_idx.max(progress.matched + 1);
                }
            }
            _ => {}
        }
    }

    /// Does a leader's share of a turn.
    pub(super) fn lead(&mut self, context: &mut Context) {
        let Some(leader) = &self.leader else { return };
        let (count, persisted) = (leader.followers.len(), self.raft().raft_log.persisted);
        let agreed =
            self.membership.agreed(|id| leader.standing(id, persisted, |it| it.acknowledged));
        self.floor = leader.followers.iter().map(|it| it.acknowledged).fold(persisted, u64::min);
        for index in 0..count {
            self.replicate(index, agreed.max(self.committed()), context);
        }
        if self.synced_term == self.term() {
            self.send_heartbeats(context);
        }
    }

    /// Shows the library a follower's acknowledgement, and sends it what it lacks.
    fn replicate(&mut self, index: usize, agreed: u64, context: &Context) {
        let Some(follower) = self.leader.as_ref().map(|it| &it.followers[index]) else { return };
        let (id, commit) = (follower.id, follower.commit);
        let position =
            follower.acknowledged.min(if follower.is_trusted() { u64::MAX } else { agreed });
        let progress = |replica: &Self| {
            let progress = replica.raft().prs().get(id.to_raft()).expect("a follower is tracked");
            (progress.matched, progress.next_idx, progress.is_paused())
        };
        if position > progress(self).0 {
            self.step_body(id, self.term(), Body::Accepted { position, commit });
        }
        if !context.links.is_alive(id.node) {
            let (follower, progress) = self.follower_mut(id).expect("it was just found");
            if progress.state == ProgressState::Replicate {
                progress.become_probe();
            }
            progress.pause();
            return follower.nudge();
        }
        // What the library has not been shown need not be sent again, and may not be readable.
        let (follower, tracked) = self.follower_mut(id).expect("it was just found");
        tracked.next_idx = tracked.next_idx.max(follower.acknowledged + 1);
        let mut tried = 0;
        while let (_, next, false) = progress(self)
            && (tried + 1..=self.last_position()).contains(&next)
        {
            self.node.raft.send_append(id.to_raft());
            tried = next;
        }
    }

    pub(super) fn agreed_round(&self) -> u64 {
        let Some(leader) = &self.leader else { return 0 };
        self.membership.agreed(|id| leader.standing(id, leader.round, |it| it.round))
    }

    fn may_release(&self, follower: &Follower) -> bool {
        let (Some(leader), Some(probation)) = (&self.leader, follower.probation) else {
            return false;
        };
        let has_confirmed = |id| leader.follower(id).is_none_or(|it| it.round >= probation.round);
        let is_confirmed = match self.membership.is_voter(follower.id) {
            true => self.membership.all_voters().all(has_confirmed),
            false => self.agreed_round() >= probation.round,
        };
        // While a change is pending, there may be voters that this leader does not ask.
        is_confirmed
            && follower.acknowledged >= probation.position
            && !self.has_pending_change(leader)
    }

    /// Whether the log has a membership that is not in effect yet. The library suspects one in every
    /// entry of an earlier term, while the store may not have been given the leader's own yet.
    fn has_pending_change(&self, leader: &Leader) -> bool {
        let own = Some(self.raft().pending_conf_index).filter(|&it| it > leader.began);
        let last = own.max(self.node.store().shape.changes.last().copied());
        last.is_some_and(|position| position > self.membership.position)
    }

    fn send_heartbeats(&mut self, context: &mut Context) {
        // Reads that arrive during a round share the next.
        let agreed_round = self.agreed_round();
        let Some(leader) = &mut self.leader else { return };
        if leader.wanted_round > leader.round && agreed_round == leader.round {
            leader.begin_round();
        }
        for index in 0..leader.followers.len() {
            let Some(leader) = &self.leader else { return };
            let (round, began) = (leader.round, leader.began);
            let is_released = self.may_release(&leader.followers[index]);
            let Some(follower) = self.leader.as_mut().map(|it| &mut it.followers[index]) else {
                return;
            };
            if let Some(probation) = follower.probation.as_mut().filter(|_| is_released) {
                follower.needs_heartbeat |=
                    !std::mem::replace(&mut probation.is_release_sent, true);
            }
            if context.links.is_alive(follower.id.node)
                && std::mem::take(&mut follower.needs_heartbeat)
            {
                let (to, releases) = (follower.id, follower.life.filter(|_| is_released));
                let (commit, floor) = (self.committed(), self.floor_for(to));
                self.send(to, Body::Heartbeat { round, began, commit, floor, releases }, context);
            }
        }
    }

    /// Returns whether the replica should be advanced.
    pub(super) fn tick_leader(&mut self, context: &mut Context) -> bool {
        let (last, committed) = (self.last_position(), self.committed());
        let Some(leader) = &mut self.leader else { return false };
        leader.age_ticks = leader.age_ticks.wrapping_add(1);
        if leader.age_ticks % RECENT_TICKS == 0 {
            leader.recent_commits = [leader.recent_commits[1], committed];
        }
        let mut is_active =
            leader.wanted_round > leader.round || leader.age_ticks % AUDIT_TICKS == 0;
        if is_active {
            leader.begin_round();
        }
        for follower in &mut leader.followers {
            let is_alive = follower.is_alive(context);
            // A node that has exited is no less dead for this leader's being new.
            let exited_ticks = context.links.exited_ticks(follower.id.node);
            follower.dead_ticks =
                if is_alive { 0 } else { follower.dead_ticks.saturating_add(1).max(exited_ticks) };
            let has_everything = follower.is_trusted()
                && (follower.acknowledged, follower.commit) == (last, committed)
                && follower.round == leader.round;
            if has_everything || !context.links.is_alive(follower.id.node) {
                (follower.stalled_ticks, follower.unanswered_ticks) = (0, 0);
                continue;
            }
            is_active = true;
            follower.unanswered_ticks = follower.unanswered_ticks.saturating_add(1);
            follower.stalled_ticks += 1;
            // Appends that flow do not make up for a heartbeat that was lost.
            follower.needs_heartbeat |=
                follower.round < leader.round || follower.probation.is_some();
            if follower.stalled_ticks >= STALL_TICKS {
                follower.nudge();
            }
        }
        // One that has not spoken yet is given the benefit of the doubt.
        let has_quorum = self.membership.agrees(|id| {
            let follower = leader.follower(id);
            follower.map_or((true, true), |it| (it.is_alive(context), it.probation.is_none()))
        });
        if !has_quorum {
            tracing::debug!(group = %self.group, "stepping down for want of a quorum");
            self.step_down(context);
            return true;
        }
        self.begin_transfers(context);
        self.health().applies() && self.steer(context) || is_active
    }

    pub(super) fn is_member_caught_up(&self, id: ReplicaId, context: &Context) -> bool {
        self.leader.as_ref().is_some_and(|leader| {
            leader.follower(id).is_none_or(|follower| {
                follower.is_alive(context)
                    && follower.is_trusted()
                    && follower.acknowledged >= leader.recent_commits[0]
            })
        })
    }
}
