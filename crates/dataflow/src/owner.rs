//! An owner's part of an epoch: it runs one partition's tasks, a stage at a time.
//!
//! Stage 0 combines the rows that readers forwarded. It also judges guarded writes, and tells
//! every partition which are rejected. Stage 1 discards what those sent, and from there on each
//! stage runs its tasks in order. A letter to the owner's own partition is delivered at once, so a
//! task whose rows are already in place costs no stage.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use tidemark_base::{Error, PartitionId, RelationId, Result, WriteAt, codec as stored, env};
use tidemark_catalog::ViewReport;
use tidemark_state::{Changes, StateRead};

use crate::aggregate::{Gathered, Groups, rollup};
use crate::arrangement::Overlay;
use crate::correct::{Corrections, Effects, mend_top};
use crate::mail::{Address, Inbox, Outbox, Parcel};
use crate::plan::errors_of;
use crate::reader::combine_forwarded;
use crate::report::Tally;
use crate::task::{BATCH_ROWS, FAILURES, Flow, READERS, Task, TaskId, Work, receive_rows};
use crate::{Batch, Context, Errors, Step, errors};

/// What an epoch did to one partition.
#[derive(Debug, Default)]
pub struct Outcome {
    pub changes: Changes,
    /// All of the epoch's rejected writes in partition 0, and none in the others.
    pub rejected: Vec<WriteAt>,
    pub effects: Effects,
    pub views: Vec<ViewReport>,
    /// All partitions' together are the views that are now in error.
    pub errors: Vec<(RelationId, Error)>,
}

/// Runs one partition's epochs. It keeps nothing between them, so any replica can take over.
pub struct Owner {
    partition: PartitionId,
    run: Option<Run>,
}

impl Owner {
    pub fn new(partition: PartitionId) -> Self {
        Self { partition, run: None }
    }

    /// Starts an epoch over the partition's last committed state.
    pub fn begin(&mut self, step: Arc<Step>, state: Arc<dyn StateRead>) {
        let tasks = step.plan.tasks.len();
        self.run = Some(Run {
            partition: self.partition,
            overlay: Overlay::new(state),
            inbox: Inbox::default(),
            outbox: Outbox::new(step.partitions),
            flows: std::iter::repeat_with(|| None).take(tasks).collect(),
            consumers: step.plan.consumers.clone(),
            tally: Tally::new(tasks),
            rejected: BTreeSet::new(),
            next_stage: 0,
            step,
        });
    }

    /// Stage 0 takes the readers' parcels, and each later one those that the stage before returned,
    /// in any order. The last returns none.
    pub fn run_stage(&mut self, stage: usize, inputs: Vec<Bytes>) -> Result<Vec<Parcel>> {
        let run =
            self.run.as_mut().filter(|run| run.next_stage == stage && stage < run.step.stages());
        let run = run.ok_or_else(|| Error::internal(format!("stage {stage} is out of turn")))?;
        inputs.iter().try_for_each(|parcel| run.inbox.receive(parcel))?;
        let plan = Arc::clone(&run.step.plan);
        if stage == READERS {
            run.judge()?;
            combine_forwarded(&run.step, &mut run.inbox, &mut run.outbox)?;
            for parcel in run.outbox.take_for(run.partition) {
                run.inbox.receive(&parcel.bytes)?;
            }
        } else {
            if stage == READERS + 1 {
                run.admit()?;
            }
            plan.stages[stage].iter().try_for_each(|&id| run.try_task(id, &plan.tasks[id]))?;
        }
        run.next_stage += 1;
        Ok(run.outbox.take_all())
    }

    pub fn finish(&mut self) -> Result<Outcome> {
        let run = self.run.take().filter(|run| run.next_stage == run.step.stages());
        let mut run =
            run.ok_or_else(|| Error::internal("an epoch is finished before its last stage"))?;
        run.sweep()?;
        let (views, errors) = run.tally.reports(&run.step.plan, &mut run.overlay)?;
        let effects = Corrections::finish(&mut run.overlay);
        let runs = run.overlay.finish();
        let rejected = run.rejected.into_iter().filter(|_| self.partition.0 == 0).collect();
        Ok(Outcome {
            changes: Changes {
                internal: run.step.internal(runs.keys()),
                runs,
                dropped: run.step.dropped(),
            },
            rejected,
            effects,
            views,
            errors,
        })
    }
}

/// One epoch in one partition.
struct Run {
    step: Arc<Step>,
    partition: PartitionId,
    overlay: Overlay,
    inbox: Inbox,
    outbox: Outbox,
    /// Each task's flow, unless it is empty or all of its `consumers` have run.
    flows: Vec<Option<Flow>>,
    consumers: Vec<u32>,
    tally: Tally,
    rejected: BTreeSet<WriteAt>,
    next_stage: usize,
}

impl Run {
    fn judge(&mut self) -> Result<()> {
        for (id, task) in self.step.plan.tasks.iter().enumerate() {
            let Work::Table(table) = &task.work else { break };
            let letters = self.inbox.peek(Address::new(id, 0));
            table.judge(&self.overlay.arrangement(task.state), &letters, &mut self.rejected)?;
        }
        let mail = (&mut self.inbox, &mut self.outbox);
        Corrections::judge(&self.step, &mut self.overlay, mail, &mut self.rejected)?;
        // Tables come first in a plan, so any rejection can be sent in the name of the first task.
        for at in &self.rejected {
            self.outbox.broadcast(Address::new(0, FAILURES), &stored::to_vec(at), &[]);
        }
        Ok(())
    }

    /// Learns all the rejections, and takes in the errors that readers raised for the other writes.
    fn admit(&mut self) -> Result<()> {
        for (at, _) in self.inbox.take(Address::new(0, FAILURES)).open()? {
            self.rejected.insert(stored::from_slice(at)?);
        }
        let Self { step, partition, overlay, inbox, rejected, .. } = self;
        Corrections::admit(step, *partition, overlay, inbox, rejected)?;
        self.inbox.void(|at| self.rejected.contains(at));
        let plan = Arc::clone(&self.step.plan);
        for &id in
            plan.stages[READERS].iter().filter(|&&id| matches!(plan.tasks[id].work, Work::Map(_)))
        {
            let mut raised = Errors::new();
            errors::receive(&self.inbox.take(Address::new(id, FAILURES)), &mut raised)?;
            self.store_errors(&plan.tasks[id], &raised)?;
        }
        Ok(())
    }

    fn store_errors(&mut self, task: &Task, raised: &Errors) -> Result<()> {
        match (task.cohort, task.site) {
            _ if raised.is_empty() => Ok(()),
            (Some(cohort), Some(site)) => {
                errors::store(&mut self.overlay.arrangement(errors_of(cohort)), site, raised)
            }
            _ => Err(Error::internal("a task without a site raised an error")),
        }
    }

    /// Deletes expired rows, and takes them and their errors off their views' counts.
    fn sweep(&mut self) -> Result<()> {
        let plan = Arc::clone(&self.step.plan);
        for (&state, sweep) in &plan.sweeps {
            let deleted = sweep.run(&mut self.overlay, state, self.step.now)?;
            for &id in sweep.views.iter().filter(|_| !deleted.keys.is_empty()) {
                let Work::View { stored, .. } = &plan.tasks[id].work else { continue };
                let mut errors = Errors::new();
                let columns = stored.mapper.computed_columns();
                let rows = stored.decode(deleted.clone(), &columns, &mut errors)?;
                self.tally.row_deltas[id] -= rows.weights.iter().sum::<i64>();
                errors.values_mut().for_each(|weight| *weight = -*weight);
                self.store_errors(&plan.tasks[id], &errors)?;
            }
        }
        Ok(())
    }

    fn try_task(&mut self, id: TaskId, task: &Task) -> Result<()> {
        if !self.step.duties.isolates_bugs || task.cohort.is_none() {
            return self.run_task(id, task);
        }
        env::contain(|| self.run_task(id, task)).or_else(|error| self.tally.blame(id, error))
    }

    fn run_task(&mut self, id: TaskId, task: &Task) -> Result<()> {
        let started = Instant::now();
        let context = Context {
            overlay: &mut self.overlay,
            first_arrangement: task.state,
            errors: Errors::new(),
            partition: self.partition,
            partitions: self.step.partitions,
            now: self.step.now,
            expiry: self.step.plan.sweeps.get(&task.state).map(|sweep| sweep.expiry(self.step.now)),
            previous_now: (!self.step.is_new(id)).then_some(self.step.previous_now),
        };
        let (inbox, outbox, flows) = (&mut self.inbox, &mut self.outbox, &mut self.flows[..]);
        let mut turn = Turn { id, task, context, inbox, outbox, flows };
        let flow = match &task.work {
            Work::Table(table) => {
                let letters = turn.inbox.take(Address::new(id, 0));
                Some(Flow::Rows(table.apply(
                    &mut turn.context.arrangement(0),
                    &letters,
                    &self.rejected,
                    self.step.epoch,
                )?))
            }
            Work::SlicedImport(import) => {
                let changes = task.inputs.last().and_then(|&input| turn.flows[input].as_ref());
                let rows = import.run(&mut turn.context, changes, self.step.slice_rows(task))?;
                Some(Flow::Rows(rows.narrowed(task.types.len())))
            }
            _ => turn.run()?,
        };
        let raised = turn.context.errors;
        self.store_errors(task, &raised)?;
        if let (Work::View { .. }, Some(flow)) = (&task.work, &flow) {
            self.tally.row_deltas[id] = flow.rows().weights.iter().sum();
        }
        for parcel in self.outbox.take_for(self.partition) {
            self.inbox.receive(&parcel.bytes)?;
        }
        let is_empty = |flow: &Flow| matches!(flow, Flow::Rows(rows) if rows.is_empty());
        self.flows[id] = flow.filter(|flow| self.consumers[id] > 0 && !is_empty(flow));
        for &input in &task.inputs {
            self.consumers[input] -= 1;
            if self.consumers[input] == 0 {
                self.flows[input] = None;
            }
        }
        self.tally.spent[id] = started.elapsed();
        Ok(())
    }
}

/// What one task works with.
struct Turn<'a> {
    id: TaskId,
    task: &'a Task,
    context: Context<'a>,
    inbox: &'a mut Inbox,
    outbox: &'a mut Outbox,
    flows: &'a mut [Option<Flow>],
}

impl Turn<'_> {
    fn run(&mut self) -> Result<Option<Flow>> {
        let Task { work, inputs, types, .. } = self.task;
        let (is_new, context) = (self.is_new(), &mut self.context);
        let flow = |input: usize| inputs.get(input).and_then(|&input| self.flows[input].as_ref());
        let mut letters = |port| {
            Some(self.inbox.take(Address::new(inputs[0], port)))
                .filter(|letters| !letters.is_empty())
        };
        let rows = match (work, flow(0)) {
            (Work::Import(stored), _) if is_new => {
                stored.all_rows(&context.overlay.arrangement(stored.state))?.narrowed(types.len())
            }
            (Work::Import(_), Some(input)) => input.rows().clone().narrowed(types.len()),
            (Work::Values(rows), _) if is_new && context.owns(&[]) => rows.clone(),
            (Work::Map(mapper), Some(input)) => {
                input.map(mapper, &mapper.all_columns(), &mut context.errors)?
            }
            (Work::View { stored, is_imported, .. }, Some(input)) => {
                let wanted = if *is_imported {
                    stored.mapper.all_columns()
                } else {
                    stored.mapper.computed_columns()
                };
                input.map(&stored.mapper, &wanted, &mut context.errors)?
            }
            (Work::Union, _) => Batch::concat(
                types,
                (0..inputs.len()).filter_map(flow).map(|f| f.rows().clone()).collect(),
            ),
            (Work::Send(sender), Some(input)) => {
                let mut sending = sender.start(self.id);
                input.rows().split(BATCH_ROWS).for_each(|rows| sending.push(&rows, self.outbox));
                sending.finish(self.outbox);
                return Ok(None);
            }
            (Work::Receive, _) => {
                let Some(letters) = letters(0) else { return Ok(None) };
                receive_rows(types, &letters)?
            }
            (Work::Operator { operator, input_types }, _) => {
                let rows = |(input, types): (usize, &Vec<_>)| {
                    flow(input).map_or_else(|| Batch::empty(types), |f| f.rows().clone())
                };
                operator.run(context, input_types.iter().enumerate().map(rows).collect())?
            }
            (Work::Arrange(rows), Some(input)) => {
                let kept = context.expiry.map(|expiry| expiry.unexpired(input.rows()));
                let changes = kept.unwrap_or_else(|| Ok(input.rows().clone()))?;
                rows.update(&mut context.arrangement(0), &changes)?;
                changes
            }
            (Work::Top(ranking, port), _) => {
                let letters = letters(*port).unwrap_or_default();
                let mended = mend_top(context, &letters)?;
                let (rows, weights) = ranking.update(&mut context.arrangement(0), &letters)?;
                Batch::concat(
                    types,
                    mended.into_iter().chain([ranking.decode(&rows, weights)?]).collect(),
                )
            }
            _ => return self.aggregate(),
        };
        Ok(Some(Flow::Rows(rows)))
    }

    fn is_new(&self) -> bool {
        self.context.previous_now.is_none()
    }

    /// Runs the tasks that make groups. Any other that gets here has no input, and does nothing.
    fn aggregate(&mut self) -> Result<Option<Flow>> {
        let Task { work, inputs, .. } = self.task;
        let (is_new, context) = (self.is_new(), &mut self.context);
        let flow = |input: usize| inputs.get(input).and_then(|&input| self.flows[input].as_ref());
        let groups: Groups = match (work, flow(0)) {
            (Work::Gather { family, layout }, _) => {
                let letters = self.inbox.take(Address::new(inputs[0], *family));
                let gather = || Ok(Flow::Gathered(Box::new(Gathered::new(layout, &letters)?)));
                return (is_new || !letters.is_empty()).then(gather).transpose();
            }
            (Work::Merge(merge), Some(Flow::Gathered(family))) => merge.run(context, family)?,
            (Work::Probe(rollups), facts) => {
                rollups.probe(
                    context,
                    facts.map(Flow::groups),
                    flow(1).map(Flow::rows),
                    self.id,
                    self.outbox,
                )?;
                return Ok(None);
            }
            (Work::RollupMerge { rollups, member }, _) => {
                let letters = rollup::probe_ports(*member)
                    .map(|port| self.inbox.take(Address::new(inputs[0], port)));
                if !is_new && letters.iter().all(|letters| letters.is_empty()) {
                    return Ok(None);
                }
                rollups.members[*member].merge(
                    context,
                    &letters,
                    Address::new(self.id, 0),
                    self.outbox,
                )?
            }
            (Work::Rescan(rollups), _) => {
                let requests: Vec<_> =
                    inputs.iter().map(|&merge| self.inbox.take(Address::new(merge, 0))).collect();
                return rollups.rescan(context, &requests, self.id, self.outbox).map(|()| None);
            }
            (Work::RollupRepair { rollups, member }, _) => {
                let Some(Flow::Groups(mut groups)) = self.flows[inputs[0]].take() else {
                    return Ok(None);
                };
                rollups.members[*member].repair(
                    context,
                    &mut groups,
                    &self.inbox.take(Address::new(inputs[1], *member)),
                )?;
                *groups
            }
            _ => return Ok(None),
        };
        Ok(Some(Flow::Groups(Box::new(groups))))
    }
}
