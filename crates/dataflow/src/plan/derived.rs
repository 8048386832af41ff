//! An aggregate over a top, whose stored groups can lag with the top's stored rows.
//!
//! A total of each key's latest rows changes as often as they do. While it is owed a queue, the top's
//! task feeds it in place of the tasks between them: its mirror gets the changes of the top's mirror,
//! and its stored form those of the top's stored form. A read, or a new owner, aggregates the top.
//!
//! All three agree, because the aggregate is a function of the top's rows: neither lets a row expire,
//! and no change waits at a gate between them. Stored queues name such aggregates, so one that
//! qualifies in some plan must do so in every later one.

use std::sync::Arc;

use tidemark_base::{PartitionId, Result};
use tidemark_state::Visit;

use crate::operators::aggregate::{Audience, Combine, Combiner, Merge, Scope};
use crate::operators::arrangement::scan_chunks;
use crate::operators::map::Mapper;
use crate::operators::top::Ranking;
use crate::plan::task::{Sender, Task, Work};
use crate::row::frame::Frame;
use crate::row::mail::{Address, Inbox, Outbox, TaskId};
use crate::{Batch, Edits, Errors};

#[derive(Debug)]
pub(crate) struct Derived {
    /// The maps after the top, and then the combine. They serve nothing else.
    pub tasks: Vec<TaskId>,
    ranking: Arc<Ranking>,
    maps: Vec<Mapper>,
    combine: Arc<Combine>,
}

impl Derived {
    /// The aggregate to which a follower of a top leads, with its task, if it qualifies.
    pub fn of(all: &[Task], followers: &[Vec<TaskId>], first: TaskId) -> Option<(TaskId, Self)> {
        let top = &all[*all[first].inputs.first()?];
        let Work::Top(rank) = &top.work else { return None };
        let next = |task: TaskId| if let [only] = followers[task][..] { Some(only) } else { None };
        let (mut tasks, mut maps) = (vec![first], Vec::new());
        let combine = loop {
            match &all[tasks[maps.len()]].work {
                Work::Map(mapper) if mapper.only_compares => maps.push(mapper.clone()),
                Work::Send(Sender::Combine(combine)) => break Arc::clone(combine),
                _ => return None,
            }
            tasks.push(next(tasks[maps.len() - 1])?);
        };
        let ([member], []) = (&combine.members[..], &combine.tops[..]) else { return None };
        let merge = next(next(tasks[maps.len()])?)?;
        let parts = member.schema.layout.parts.iter();
        let exprs = parts.flat_map(|(it, _)| it.filter.iter().chain(&it.argument)).copied();
        let qualifies = all[merge].stage == top.stage
            && exprs.chain(member.keys.all()).all(|it| combine.program.scalar(it).is_quick())
            // Groups with a time may have expired, now or under an earlier retention.
            && !member.schema.key_types.iter().any(|it| it.is_temporal())
            && !followers[merge].iter().any(|&it| matches!(all[it].work, Work::Probe(_)));
        qualifies
            .then(|| (merge, Self { tasks, ranking: Arc::clone(&rank.ranking), maps, combine }))
    }

    /// Sends the aggregate what some changes of the top make.
    pub fn send(&self, changes: &Batch, audience: Audience, outbox: &mut Outbox) {
        let mut combiner = self.combiner(audience);
        self.push(&mut combiner, changes.clone(), outbox);
        combiner.flush(outbox);
    }

    /// The aggregate's entries for all that a scan of the top visits.
    pub fn recompute(&self, top: impl FnOnce(&mut Visit) -> Result<()>) -> Result<Edits> {
        let (mut combiner, mut outbox) = (self.combiner(Audience::All), Outbox::new(1));
        scan_chunks(top, |chunk| {
            let rows = self.ranking.decode_stored(&chunk.keys, &chunk.values)?;
            self.push(&mut combiner, rows, &mut outbox);
            tidemark_base::stop::check().map(|()| true)
        })?;
        combiner.flush(&mut outbox);
        let mut inbox = Inbox::default();
        inbox.receive_own(&mut outbox, PartitionId(0))?;
        let letters = inbox.take(Address::new(self.tasks[self.maps.len()], 0));
        Merge::new(&self.combine, 0, false).entries(&letters)
    }

    fn combiner(&self, audience: Audience) -> Combiner {
        let scope = Scope::all(&self.combine, audience);
        Combiner::within(&self.combine, self.tasks[self.maps.len()], scope)
    }

    fn push(&self, combiner: &mut Combiner, mut rows: Batch, outbox: &mut Outbox) {
        for map in &self.maps {
            rows = map.map_rows(&rows, &map.all_columns(), &mut Errors::new(), None);
        }
        if !rows.is_empty() {
            let frame = Frame::new(&self.combine.program, &rows.columns, rows.len());
            combiner.push(&frame, &rows.weights, outbox);
        }
    }
}
