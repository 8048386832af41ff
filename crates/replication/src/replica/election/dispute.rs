//! Two histories of one group. Old copies of disks can make a second, and nothing can tell which
//! of them clients have relied on. So a replica that meets the other stops, and overwrites nothing.
//!
//! Both signs are proofs, and neither rests on a timeout:
//! - A leader has all that was committed up to its term. One that lacks some was elected by a
//!   majority that had forgotten. Its term, vote and log stay as they are while both nodes run.
//! - Every membership goes through a sole voter's log, so no other can lead or campaign without its
//!   knowing. The others are a sound group, and only this replica stops.
//!
//! Nothing is stored, because the proof comes again whenever the two meet.

use tidemark_base::NodeId;

use crate::context::Context;
use crate::replica::Replica;
use crate::wire::{Body, Envelope};

#[derive(Default)]
pub(in crate::replica) struct Dispute {
    /// The node whose replica has the other history.
    rival: Option<NodeId>,
    /// It has led alone, though its group had long had other voters.
    is_outgrown: bool,
    /// Another replica has refused its vote for a dispute. It only explains the wait.
    witness: Option<NodeId>,
}

impl Dispute {
    /// An operator chooses a history by stopping or emptying the nodes of the other.
    pub fn end_if(&mut self, is_gone: impl Fn(NodeId) -> bool) {
        self.rival.take_if(|node| is_gone(*node));
        self.witness.take_if(|node| is_gone(*node));
    }

    pub fn describe(&self) -> Option<String> {
        if self.is_outgrown {
            let why = "this node runs on a copy of its folder from before its cluster grew; \
                restart it, which gives up what it alone has saved since";
            return Some(why.into());
        }
        let node = self.rival.or(self.witness)?;
        Some(format!(
            "its replicas have two histories, and node {node} has one of them: nodes were started \
             on old copies of their folders, and have lost saved writes"
        ))
    }
}

impl Replica {
    /// Returns whether a message must go no further.
    pub fn disputes(&mut self, envelope: &Envelope, context: &mut Context) -> bool {
        let (from, was_open) = (envelope.from, self.is_disputed());
        let is_campaign = matches!(envelope.body, Body::Campaign { .. });
        let is_from_leader = matches!(envelope.body, Body::Append { .. } | Body::Heartbeat { .. });
        let is_contradicted = envelope.term >= self.term() && self.contradicts(envelope);
        if envelope.body == Body::Disputed {
            let dispute = &mut self.election.dispute;
            *if self.leader.is_some() { &mut dispute.rival } else { &mut dispute.witness } =
                Some(from.node);
        } else if (is_from_leader || is_campaign) && self.has_led_alone() {
            self.election.dispute.is_outgrown = true;
        } else if is_contradicted {
            self.election.dispute.rival = Some(from.node);
        }
        if !self.is_disputed() {
            if is_from_leader {
                (self.has_followed, self.election.dispute.witness) = (true, None);
            }
            return false;
        }
        if !was_open {
            let why = self.election.dispute.describe().unwrap_or_default();
            tracing::error!(group = %self.group, "a replica has stopped: {why}");
            self.step_down(context);
        }
        if (is_contradicted || is_campaign) && !self.election.dispute.is_outgrown {
            self.send(from, Body::Disputed, context);
        }
        true
    }

    fn is_disputed(&self) -> bool {
        self.election.dispute.rival.is_some() || self.election.dispute.is_outgrown
    }

    pub(super) fn may_campaign(&self) -> bool {
        !self.is_disputed() && !self.is_half_fetched()
    }

    /// One that is fetching its group's log from the start is a sole voter for a part of the way.
    pub(super) fn is_half_fetched(&self) -> bool {
        self.has_followed && self.membership.is_sole_voter(self.id)
    }

    fn has_led_alone(&self) -> bool {
        self.led_term > 0
            && self.membership.is_sole_voter(self.id)
            && self.node.store().shape.changes.is_empty()
    }

    /// Whether a leader's message shows that its log differs from what is committed here.
    fn contradicts(&self, envelope: &Envelope) -> bool {
        let (start, committed) = (self.node.store().shape.start.position, self.committed());
        let term_at = |position| {
            let is_known = (start..=committed).contains(&position);
            is_known.then(|| self.raft().raft_log.term(position).ok()).flatten()
        };
        let differs = |position, term| term_at(position).is_some_and(|own| own != term);
        match &envelope.body {
            Body::Append { previous, entries, .. } => {
                let terms = [previous.term].into_iter().chain(entries.iter().map(|it| it.term));
                (previous.position..=committed).zip(terms).any(|(at, term)| differs(at, term))
            }
            // Both histories may have used the same term, each from a position of its own.
            Body::Heartbeat { began, .. } => {
                differs(start.max(*began), envelope.term)
                    || term_at(began.saturating_sub(1)) == Some(envelope.term)
            }
            _ => false,
        }
    }
}
