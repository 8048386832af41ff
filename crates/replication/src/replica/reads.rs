//! Confirming, for a read, that this replica still leads.
//!
//! A read waits for a round that began after it, and then until all that was committed by the end
//! of that round is applied.

use tidemark_base::{Code, Position};

use super::Replica;
use super::leader::Leader;
use crate::Refusal;
use crate::context::{Answer, Context};

const MAX_WAITING_READS: usize = 65_536;

pub(super) struct Read {
    round: u64,
    /// Set once the round is agreed.
    position: Option<u64>,
    pub answer: Answer<Position>,
}

impl Replica {
    pub fn read_index(&mut self, answer: Answer<Position>) {
        let (refusal, round) = (self.not_leader(), self.want_round());
        let applies = self.health().applies();
        match self.leader.as_mut().filter(|_| applies) {
            None => _ = answer.send(Err(refusal)),
            Some(leader) if leader.reads.len() >= MAX_WAITING_READS => {
                let error = Code::RETRY.error(format!("too many reads wait for {}", self.group));
                _ = answer.send(Err(Refusal::Busy(error)));
            }
            Some(leader) => leader.reads.push_back(Read { round, position: None, answer }),
        }
    }

    pub(super) fn answer_reads(&mut self, context: &mut Context) {
        // Until it commits an entry of its own, a leader does not know all that is committed.
        if self.leader.as_ref().is_none_or(|leader| leader.reads.is_empty())
            || !self.raft().commit_to_current_term()
        {
            return;
        }
        let (round, committed, applied) = (self.agreed_round(), self.committed(), self.served());
        let Some(Leader { reads, .. }) = &mut self.leader else { return };
        for read in reads.iter_mut().take_while(|read| read.round <= round) {
            read.position.get_or_insert(committed);
        }
        while let Some(read) = reads.pop_front_if(|it| it.position.is_some_and(|at| at <= applied))
        {
            context.confirmed.push((read.answer, Position(applied)));
        }
    }
}
