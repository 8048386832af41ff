//! An owner's part of a reader's work: the rows that were forwarded to it, and the deferred ones that are due.
//!
//! Both are cut into jobs that share nothing but a queue's [prefilter](crate::runtime::deferral), so a partition that has fallen
//! behind, or has a hot key, catches up on several threads.

use parking_lot::Mutex;
use tidemark_base::{PartitionId, RelationId, Result, env};
use tidemark_state::StateRead;

use crate::plan::threads::side_by_side;
use crate::row::mail::{Address, Inbox, Outbox};
use crate::runtime::deferral::{Deferring, Drain, Drained, Splitters};
use crate::runtime::forward::{self, Forwarded};
use crate::runtime::lane::{Bill, Desk, Lane};
use crate::runtime::reader::post_fatal;
use crate::runtime::workspace::Workspace;
use crate::{Step, Threads};

enum Job<'a> {
    Rows(RelationId, Forwarded<'a>, &'a Splitters),
    Drain(&'a Drain),
}

/// What one thread has done.
struct Done<'a> {
    outbox: Outbox,
    bill: Bill,
    drains: Vec<(&'a Drain, Result<Drained>)>,
    outcome: Result<()>,
}

pub(crate) fn take_in(
    (step, partition, threads): (&Step, PartitionId, Threads),
    (workspace, mut deferring): (&mut Workspace, Deferring),
    inbox: &mut Inbox,
    outbox: &mut Outbox,
) -> Result<()> {
    let letters = |(&stream, route): (_, &Vec<_>)| (stream, inbox.take(Address::new(route[0], 0)));
    let (letters, mut all): (Vec<_>, _) =
        (step.plan.routes.iter().map(letters).collect(), Vec::new());
    for (stream, letters) in &letters {
        for (key, forwarded) in forward::open(letters)? {
            let splitters = deferring.splitters(step, (*stream, &key), forwarded.rows);
            all.push((*stream, forwarded, splitters));
        }
    }
    let (drains, count) = (deferring.due(step, partition), |rows: usize| {
        (rows / threads.rows_each).clamp(1, threads.most)
    });
    let mut jobs: Vec<Job> = drains.iter().map(Job::Drain).collect();
    for (stream, forwarded, splitters) in &all {
        jobs.extend(
            forwarded.cut(count(forwarded.rows)).map(|rows| Job::Rows(*stream, rows, splitters)),
        );
    }
    // New rows take the longest, and are taken first, from the end.
    let count = count(jobs.iter().map(Job::rows).sum()).min(jobs.len().max(1));
    let start = |_| Done {
        outbox: step.outbox_at(partition),
        bill: Bill::default(),
        drains: Vec::new(),
        outcome: Ok(()),
    };
    let (jobs, mut done) = (Mutex::new(jobs), Vec::from_iter((0..count).map(start)));
    side_by_side(&mut done, |done| {
        while let Some(job) = done.outcome.is_ok().then(|| jobs.lock().pop()).flatten() {
            done.outcome = env::contain(|| done.run(step, workspace.committed(), job));
        }
    });
    let mut last_bill = Bill::default();
    for Done { outbox: own, bill, drains, outcome } in done {
        outcome?;
        drains
            .into_iter()
            .try_for_each(|(drain, outcome)| deferring.settle(step, drain, outcome))?;
        outbox.absorb(own);
        std::mem::replace(&mut last_bill, bill).post(step, outbox);
    }
    deferring.finish((step, threads.most), workspace, (&mut last_bill, outbox))?;
    last_bill.post(step, outbox);
    post_fatal(step, outbox);
    Ok(())
}

impl Job<'_> {
    fn rows(&self) -> usize {
        match self {
            Self::Rows(_, forwarded, _) => forwarded.rows,
            Self::Drain(drain) => drain.rows(),
        }
    }
}

impl<'a> Done<'a> {
    fn run(&mut self, step: &Step, committed: &dyn StateRead, job: Job<'a>) -> Result<()> {
        let Self { outbox, bill, drains, .. } = self;
        match job {
            Job::Rows(stream, forwarded, splitters) => {
                let (mut lane, desk) =
                    (Lane::deferring(splitters.for_thread()), &mut Desk { step, outbox, bill });
                forwarded.receive(&step.plan, &step.plan.routes[&stream], |rows| {
                    lane.keep(desk, stream, rows)
                })?;
                for (task, splitter) in lane.finish(desk) {
                    let spent = bill.spent_on_expressions(task);
                    bill.charge(step, task, || splitter.finish(spent, outbox));
                }
            }
            Job::Drain(drain) => {
                // One that fails must send nothing.
                let mut own = outbox.sibling();
                let drained = bill
                    .charge(step, drain.task(), || env::contain(|| drain.run(committed, &mut own)));
                if drained.is_ok() {
                    outbox.absorb(own);
                }
                drains.push((drain, drained));
            }
        }
        Ok(())
    }
}
