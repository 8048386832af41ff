//! An owner's part of an epoch: it runs one partition's tasks, a stage at a time.
//!
//! Stage 0 combines the rows that readers forwarded. It also judges guarded writes, and tells
//! every partition which are rejected. Stage 1 discards what those sent, and from there on each
//! stage runs its tasks, each after its inputs. A letter to the owner's own partition is delivered at once, so a
//! task whose rows are already in place costs no stage.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_base::{
    ArrangementId, Error, Parcel, PartitionId, RelationId, Result, WriteAt, codec as stored, env,
};
use tidemark_catalog::ViewReport;
use tidemark_state::{Changes, StateRead};

use crate::aggregate::{Gathered, Groups, rollup};
use crate::arrangement::Overlay;
use crate::correct::{Corrections, Effects, Mending, mend_top};
use crate::mail::{Address, Inbox, Letters, Outbox, Port};
use crate::meter::Meter;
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
    threads: Threads,
    run: Option<Run>,
}

/// How many threads run one stage's tasks.
#[derive(Clone, Copy, Debug)]
pub struct Threads {
    pub most: usize,
    /// Starting one has a cost, so each must have this much of letters to work on.
    pub bytes_each: usize,
}

impl Owner {
    pub fn new(partition: PartitionId, threads: Threads) -> Self {
        Self { partition, threads, run: None }
    }

    /// Starts an epoch over the partition's last committed state.
    pub fn begin(&mut self, step: Arc<Step>, state: Arc<dyn StateRead>) {
        let tasks = step.plan.tasks.len();
        self.run = Some(Run {
            partition: self.partition,
            overlay: Overlay::new(state),
            inbox: Inbox::default(),
            outbox: Outbox::new(step.partitions),
            flows: vec![None; tasks],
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
        let mut parcels = Vec::new();
        if stage == READERS {
            run.judge()?;
            combine_forwarded(&run.step, &mut run.inbox, &mut run.outbox)?;
            run.inbox.receive_own(&mut run.outbox, run.partition)?;
        } else {
            if stage == READERS + 1 {
                run.admit()?;
            }
            parcels = run.run_tasks(stage, self.threads)?;
        }
        run.next_stage += 1;
        parcels.extend(run.outbox.take_all());
        Ok(parcels)
    }

    pub fn finish(&mut self) -> Result<Outcome> {
        let run = self.run.take().filter(|run| run.next_stage == run.step.stages());
        let mut run =
            run.ok_or_else(|| Error::internal("an epoch is finished before its last stage"))?;
        run.sweep()?;
        let (views, errors) = run.tally.reports(&run.step.plan, &mut run.overlay)?;
        let effects = Corrections::finish(&mut run.overlay);
        let mut runs = run.overlay.finish();
        let internal = run.step.internal(runs.keys());
        runs.extend(crate::transplant::receive(&mut run.inbox)?);
        let rejected = run.rejected.into_iter().filter(|_| self.partition.0 == 0).collect();
        Ok(Outcome {
            changes: Changes { internal, runs, dropped: run.step.dropped() },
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
    flows: Vec<Option<Arc<Flow>>>,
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
            self.outbox.broadcast(Port::Rejections.into(), &stored::to_vec(at), &[]);
        }
        Ok(())
    }

    /// Learns all the rejections, and takes in the readers' charges, and their errors for the other writes.
    fn admit(&mut self) -> Result<()> {
        for (at, _) in self.inbox.take(Port::Rejections.into()).open()? {
            self.rejected.insert(stored::from_slice(at)?);
        }
        let Self { step, partition, overlay, inbox, rejected, .. } = self;
        Corrections::admit(step, *partition, overlay, inbox, rejected)?;
        self.inbox.void(|at| self.rejected.contains(at));
        let plan = Arc::clone(&self.step.plan);
        for (_, charges) in self.inbox.take(Port::Bills.into()).open()? {
            self.tally.charge_reader(&plan, stored::from_slice(charges)?);
        }
        for &id in
            plan.stages[READERS].iter().filter(|&&id| matches!(plan.tasks[id].work, Work::Map(_)))
        {
            let mut raised = Errors::new();
            errors::receive(&self.inbox.take(Address::new(id, FAILURES)), &mut raised)?;
            store_errors(&self.overlay, &plan.tasks[id], &raised)?;
        }
        Ok(())
    }

    /// Deletes expired rows, and takes them and their errors off their views' counts.
    fn sweep(&mut self) -> Result<()> {
        let plan = Arc::clone(&self.step.plan);
        for (&state, sweep) in &plan.sweeps {
            let deleted = sweep.run(&mut self.overlay, state, self.step.sweep_clock())?;
            for &id in sweep.views.iter().filter(|_| !deleted.keys.is_empty()) {
                let Work::View { stored, .. } = &plan.tasks[id].work else { continue };
                let mut errors = Errors::new();
                let columns = stored.mapper.computed_columns();
                let rows = stored.decode(deleted.clone(), &columns, &mut errors)?;
                self.tally.row_deltas[id] -= rows.weights.iter().sum::<i64>();
                errors.values_mut().for_each(|weight| *weight = -*weight);
                store_errors(&self.overlay, &plan.tasks[id], &errors)?;
            }
        }
        Ok(())
    }

    /// Returns the parcels for other partitions.
    fn run_tasks(&mut self, stage: usize, threads: Threads) -> Result<Vec<Parcel>> {
        let Self { step, partition, overlay, inbox, flows, consumers, tally, rejected, .. } = self;
        let count = (inbox.size_bytes() / threads.bytes_each).min(threads.most).max(1);
        let mut outboxes = Vec::from_iter((0..count).map(|_| Outbox::new(step.partitions)));
        let mendings = std::mem::take(&mut overlay.corrections.sites);
        let shared = Mutex::new(Shared { inbox, flows, consumers, tally, mendings });
        let tasks = Tasks { step, partition: *partition, overlay, rejected, shared };
        step.plan.schedules[stage].run(&mut outboxes, |outbox, id| tasks.try_run(id, outbox))?;
        overlay.corrections.sites = tasks.shared.into_inner().mendings;
        Ok(outboxes.iter_mut().flat_map(Outbox::take_all).collect())
    }
}

fn store_errors(overlay: &Overlay, task: &Task, raised: &Errors) -> Result<()> {
    match (task.cohort, task.site) {
        _ if raised.is_empty() => Ok(()),
        (Some(cohort), Some(site)) => {
            errors::store(&mut overlay.arrangement(errors_of(cohort)), site, raised)
        }
        _ => Err(Error::internal("a task without a site raised an error")),
    }
}

/// A stage, as the threads that run its tasks see it.
struct Tasks<'a> {
    step: &'a Step,
    partition: PartitionId,
    overlay: &'a Overlay,
    rejected: &'a BTreeSet<WriteAt>,
    shared: Mutex<Shared<'a>>,
}

/// What tasks hand to each other. Its lock also guards the stored errors, which a cohort shares.
struct Shared<'a> {
    inbox: &'a mut Inbox,
    flows: &'a mut [Option<Arc<Flow>>],
    consumers: &'a mut [u32],
    tally: &'a mut Tally,
    mendings: BTreeMap<ArrangementId, Mending>,
}

impl Shared<'_> {
    /// The last task to take a flow gets it for its own.
    fn take_flow(&mut self, task: TaskId) -> Option<Arc<Flow>> {
        self.consumers[task] -= 1;
        if self.consumers[task] == 0 { self.flows[task].take() } else { self.flows[task].clone() }
    }
}

impl Tasks<'_> {
    fn try_run(&self, id: TaskId, outbox: &mut Outbox) -> Result<()> {
        if !self.step.duties.isolates_bugs || self.step.plan.tasks[id].cohort.is_none() {
            return self.run(id, outbox);
        }
        env::contain(|| self.run(id, outbox))
            .or_else(|error| self.shared.lock().tally.blame(id, error))
    }

    fn run(&self, id: TaskId, outbox: &mut Outbox) -> Result<()> {
        let (started, Self { step, .. }) = (Instant::now(), self);
        let (task, mut shared) = (&step.plan.tasks[id], self.shared.lock());
        let flows = task.inputs.iter().map(|&input| shared.take_flow(input)).collect();
        let (meter, expiry_clock) =
            (Meter::new(step.duties.time_limit), step.expiry_clock(task.state));
        let context = Context {
            overlay: self.overlay,
            meter: &meter,
            mending: shared.mendings.remove(&task.state),
            first_arrangement: task.state,
            errors: Errors::new(),
            partition: self.partition,
            partitions: step.partitions,
            now: step.now,
            expiry_clock,
            expiry: step.plan.sweeps.get(&task.state).map(|sweep| sweep.expiry(expiry_clock)),
            oldest: None,
            previous_now: (!step.is_new(id)).then_some(step.previous_now),
        };
        drop(shared);
        let mut turn = Turn { id, task, context, tasks: self, outbox, flows };
        let flow = turn.run()?;
        let Context { errors, mending, oldest, .. } = turn.context;
        let row_delta = match (&task.work, &flow) {
            (Work::View { .. }, Some(flow)) => flow.rows().weights.iter().sum(),
            _ => 0,
        };
        let is_empty = |flow: &Flow| matches!(flow, Flow::Rows(rows) if rows.is_empty());
        let flow = flow.filter(|flow| step.plan.consumers[id] > 0 && !is_empty(flow));

        let mut shared = self.shared.lock();
        store_errors(self.overlay, task, &errors)?;
        shared.mendings.extend(mending.map(|mending| (task.state, mending)));
        shared.inbox.receive_own(turn.outbox, self.partition)?;
        shared.flows[id] = flow.map(Arc::new);
        shared.tally.row_deltas[id] = row_delta;
        shared.tally.oldest.extend(oldest.map(|oldest| (id, oldest)));
        shared.tally.charge(&step.plan, meter.charges(id, started.elapsed(), None));
        Ok(())
    }

    fn letters(&self, task: TaskId, port: usize) -> Letters {
        self.shared.lock().inbox.take(Address::new(task, port))
    }
}

/// What one task works with.
struct Turn<'a, 'b> {
    id: TaskId,
    task: &'a Task,
    context: Context<'a>,
    tasks: &'a Tasks<'b>,
    outbox: &'a mut Outbox,
    /// One for each of its inputs.
    flows: Vec<Option<Arc<Flow>>>,
}

impl Turn<'_, '_> {
    fn run(&mut self) -> Result<Option<Flow>> {
        let Task { work, inputs, types, .. } = self.task;
        let (is_new, context) = (self.is_new(), &mut self.context);
        let flow = |input: usize| self.flows.get(input).and_then(Option::as_deref);
        let Tasks { step, rejected, .. } = self.tasks;
        let letters =
            |port| Some(self.tasks.letters(inputs[0], port)).filter(|letters| !letters.is_empty());
        let rows = match (work, flow(0)) {
            (Work::Table(table), _) => {
                let letters = self.tasks.letters(self.id, 0);
                table.apply(&mut context.arrangement(0), &letters, rejected, step.epoch)?
            }
            (Work::SlicedImport(import), _) => {
                let changes = self.flows.last().and_then(Option::as_deref);
                import.run(context, changes, step.slice_rows(self.task))?.narrowed(types.len())
            }
            (Work::Import(stored), _) if is_new => {
                stored.all_rows(&context.overlay.arrangement(stored.state))?.narrowed(types.len())
            }
            (Work::Import(_), Some(input)) => input.rows().clone().narrowed(types.len()),
            (Work::Values(rows), _) if is_new && context.owns(&[]) => rows.clone(),
            (Work::Map(mapper), Some(input)) => input.map(
                mapper,
                &mapper.all_columns(),
                &mut context.errors,
                Some(context.meter),
            )?,
            (Work::View { stored, is_imported, .. }, Some(input)) => {
                let wanted = if *is_imported {
                    stored.mapper.all_columns()
                } else {
                    stored.mapper.computed_columns()
                };
                input.map(&stored.mapper, &wanted, &mut context.errors, Some(context.meter))?
            }
            (Work::Union, _) => Batch::concat(
                types,
                (0..inputs.len()).filter_map(flow).map(|f| f.rows().clone()).collect(),
            ),
            (Work::Send(sender), Some(input)) => {
                let mut sending = sender.start(self.id);
                input
                    .rows()
                    .split(BATCH_ROWS)
                    .for_each(|rows| sending.push(&rows, context.meter, self.outbox));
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
                let output =
                    operator.run(context, input_types.iter().enumerate().map(rows).collect())?;
                // Half-done work could retract rows that were never there.
                if context.meter.has_stopped() { Batch::empty(types) } else { output }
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
        let flow = |input: usize| self.flows.get(input).and_then(Option::as_deref);
        let groups: Groups = match (work, flow(0)) {
            (Work::Gather { family, layout }, _) => {
                let letters = self.tasks.letters(inputs[0], *family);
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
                let letters =
                    rollup::probe_ports(*member).map(|port| self.tasks.letters(inputs[0], port));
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
                    inputs.iter().map(|&merge| self.tasks.letters(merge, 0)).collect();
                return rollups.rescan(context, &requests, self.id, self.outbox).map(|()| None);
            }
            (Work::RollupRepair { rollups, member }, _) => {
                let Some(merged) = self.flows[0].take() else { return Ok(None) };
                let Some(Flow::Groups(mut groups)) = Arc::into_inner(merged) else {
                    return Err(Error::internal(
                        "a rollup's groups are shared before their repair",
                    ));
                };
                rollups.members[*member].repair(
                    context,
                    &mut groups,
                    &self.tasks.letters(inputs[1], *member),
                )?;
                *groups
            }
            _ => return Ok(None),
        };
        Ok(Some(Flow::Groups(Box::new(groups))))
    }
}
