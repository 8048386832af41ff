//! One task's turn at an owner: through its gate, its work, and handing on its flow.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_base::{
    ArrangementId, Code, Error, PartitionId, Result, WriteAt, codec as stored, env,
};
use tidemark_catalog::SUSPENDED;

use crate::operators::aggregate::{Audience, Combine, Gathering, Groups, Rollups, rollup};
use crate::operators::arrangement::Overlay;
use crate::operators::errors;
use crate::plan::errors_of;
use crate::plan::task::{
    BATCH_ROWS, Flow, Flows, Sender, Task, TaskId, Work, post_rows, receive_rows,
};
use crate::row::mail::{Address, Inbox, Letters, Outbox, Port};
use crate::row::meter::Meter;
use crate::runtime::backlog::{
    Copiers, FactsGate, Ledger, Passage, Terms, Untaken, Verdict, combine_at_owner, park,
};
use crate::runtime::clocks::Clocks;
use crate::runtime::correct::{Mending, mend_top};
use crate::runtime::report::Tally;
use crate::{Batch, Context, Errors, Step};

pub(crate) fn store_errors(overlay: &Overlay, task: &Task, raised: &Errors) -> Result<()> {
    match (task.cohort, task.site) {
        _ if raised.is_empty() => Ok(()),
        (Some(cohort), Some(site)) => {
            errors::store(&mut overlay.arrangement(errors_of(cohort)), site, raised)
        }
        _ => Err(Error::internal("a task without a site raised an error")),
    }
}

/// A stage, as the threads that run its tasks see it.
pub(crate) struct Tasks<'a> {
    pub step: &'a Step,
    pub partition: PartitionId,
    pub overlay: &'a Overlay,
    pub rejected: &'a BTreeSet<WriteAt>,
    pub clocks: &'a Clocks,
    pub shared: Mutex<Shared<'a>>,
}

/// What tasks hand to each other. Its lock also guards the stored errors, which a cohort shares.
pub(crate) struct Shared<'a> {
    pub inbox: &'a mut Inbox,
    pub flows: &'a mut Flows,
    pub consumers: &'a mut [u32],
    pub tally: &'a mut Tally,
    pub mendings: BTreeMap<ArrangementId, Mending>,
    pub ledger: &'a mut Ledger,
    pub is_behind: &'a mut [bool],
}

/// What a task's work leaves.
#[derive(Default)]
struct Output {
    flow: Option<Flow>,
    errors: Errors,
}

impl Shared<'_> {
    /// The last task to take a flow gets it for its own.
    fn take_flow(&mut self, task: TaskId) -> Option<Arc<Flow>> {
        self.consumers[task] -= 1;
        if self.consumers[task] == 0 { self.flows[task].take() } else { self.flows[task].clone() }
    }
}

impl Tasks<'_> {
    pub fn run(&self, id: TaskId, outbox: &mut Outbox) -> Result<()> {
        let Self { step, .. } = self;
        let (task, mut shared) = (&step.plan.tasks[id], self.shared.lock());
        let flows: Flows = task.inputs.iter().map(|&input| shared.take_flow(input)).collect();
        let follows_backlog = task.passes_on(shared.is_behind);
        shared.is_behind[id] |= follows_backlog;
        let mut mending = shared.mendings.remove(&task.state);
        let revived = task.cohort.and_then(|cohort| shared.ledger.revived.get(&cohort).copied());
        drop(shared);
        let mut terms = Terms {
            meter: Meter::new(&step.allowance),
            now: step.sql_now(),
            previous_now: (!step.is_new(id)).then_some(revived.unwrap_or(step.previous_sql_now())),
            bookmark: None,
        };
        let started = terms.meter.stopwatch();
        let mut work = |flows, terms: &mut Terms, outbox: &mut Outbox| {
            self.isolated(task, || self.work(id, flows, terms, &mut mending, outbox))
        };
        let gate = step.plan.gates.before(id).filter(|_| !matches!(task.work, Work::Probe(_)));
        let Output { flow, errors } = match gate {
            Some(_) => self.pass_gate(id, (flows, follows_backlog), &mut terms, outbox, work)?,
            None => work(flows, &mut terms, outbox)?.unwrap_or_else(|bug| {
                self.shared.lock().tally.lose(id, bug);
                Output::default()
            }),
        };
        let row_delta = match (&task.work, &flow) {
            (Work::View { .. }, Some(flow)) => flow.rows().weights.iter().sum(),
            _ => 0,
        };
        let is_empty = |flow: &Flow| matches!(flow, Flow::Rows(rows) if rows.is_empty());
        let flow = flow.filter(|flow| step.plan.consumers[id] > 0 && !is_empty(flow));

        let mut shared = self.shared.lock();
        store_errors(self.overlay, task, &errors)?;
        shared.mendings.extend(mending.map(|mending| (task.state, mending)));
        shared.inbox.receive_own(outbox, self.partition)?;
        shared.flows[id] = flow.map(Arc::new);
        shared.tally.row_deltas[id] = row_delta;
        shared.tally.charge(&step.plan, terms.meter.charges(id, started.elapsed()));
        Ok(())
    }

    /// The inner error is one for which the task's views are suspended, and the attempt spared.
    fn isolated(
        &self,
        task: &Task,
        work: impl FnOnce() -> Result<Output>,
    ) -> Result<Result<Output>> {
        let isolates_bugs = self.step.duties.isolates_bugs && task.cohort.is_some();
        match if isolates_bugs { env::contain(work) } else { work() } {
            Err(error)
                if error.code == SUSPENDED || isolates_bugs && error.code == Code::INTERNAL =>
            {
                Ok(Err(SUSPENDED.error(error.message)))
            }
            outcome => outcome.map(Ok),
        }
    }

    /// Does the task's `work` on what its gate admits.
    fn pass_gate(
        &self,
        id: TaskId,
        (flows, follows_backlog): (Flows, bool),
        terms: &mut Terms,
        outbox: &mut Outbox,
        work: impl FnOnce(Flows, &mut Terms, &mut Outbox) -> Result<Result<Output>>,
    ) -> Result<Output> {
        let Self { step, overlay, .. } = self;
        let (task, gate_id) = (&step.plan.tasks[id], step.plan.gates.of(id).start);
        let (gate, mut shared) = (&step.plan.gates[gate_id], self.shared.lock());
        let (header, active) = (shared.ledger.headers.remove(&gate_id), shared.ledger.active);
        drop(shared);
        let (mut passage, mut output) =
            (Passage::new(step, overlay, gate_id, header), Output::default());
        if let Some(flows) = passage.admit(flows, terms, follows_backlog, active)? {
            let outcome = step.allowance.watch(gate.queue, || work(flows, terms, outbox))?;
            match (passage.settle(terms, outcome.as_ref().err().cloned())?, outcome) {
                (Verdict::Kept, Ok(kept)) => output = kept,
                // No other task that has a gate has state of its own.
                _ if matches!(task.work, Work::Operator { .. } | Work::Arrange(_)) => {
                    overlay.undo(task.state)
                }
                _ => {}
            }
        }
        let is_behind = passage.is_partial();
        let Passage { header, errors, fault, .. } = passage;
        errors.into_iter().for_each(|(it, weight)| *output.errors.entry(it).or_default() += weight);
        if let Some(header) = header {
            if is_behind && task.stage + 1 < step.stages() {
                outbox.broadcast(Port::Behind.into(), &[], &stored::to_vec(&id));
            }
            let mut shared = self.shared.lock();
            shared.is_behind[id] |= is_behind;
            shared.ledger.headers.insert(gate_id, header);
            fault.into_iter().for_each(|fault| shared.tally.suspend(id, fault));
        }
        Ok(output)
    }

    fn work(
        &self,
        id: TaskId,
        flows: Flows,
        terms: &mut Terms,
        mending: &mut Option<Mending>,
        outbox: &mut Outbox,
    ) -> Result<Output> {
        let (step, task) = (self.step, &self.step.plan.tasks[id]);
        let expiry_clock = self.clocks.of(step, task.state);
        let mended = mending.as_ref().map(Mending::keys).unwrap_or_default();
        let context = Context {
            plan: &step.plan,
            overlay: self.overlay,
            meter: &terms.meter,
            bookmark: &mut terms.bookmark,
            mending: mending.take(),
            first_arrangement: task.state,
            errors: Errors::new(),
            partition: self.partition,
            partitions: step.partitions,
            now: terms.now,
            expiry_clock,
            expiry: step.plan.sweeps.get(&task.state).map(|sweep| sweep.expiry(expiry_clock)),
            oldest: None,
            previous_now: terms.previous_now,
            pinned_at: step.now,
            previous_pinned_at: (terms.previous_now == Some(step.previous_sql_now()))
                .then_some(step.previous_now),
        };
        let mut turn = Turn { id, task, context, tasks: self, outbox, flows };
        let flow = turn.run()?;
        self.overlay.write_through(task.state, &mended)?;
        *mending = turn.context.mending;
        if let Some(oldest) = turn.context.oldest {
            self.shared.lock().tally.oldest.insert(id, oldest);
        }
        Ok(Output { flow, errors: turn.context.errors })
    }

    /// Combines new rows, and slices of its units' backlogs.
    fn combine(
        &self,
        (combine, id): (&Arc<Combine>, TaskId),
        rows: Option<&Batch>,
        meter: &Meter,
        outbox: &mut Outbox,
    ) -> Result<()> {
        let (gates, mut shared) = (self.step.plan.gates.of(id), self.shared.lock());
        let mut headers = shared.ledger.headers.extract_if(gates, |_, _| true).collect();
        let backlogs = (&mut headers, shared.ledger.active);
        drop(shared);
        let state = (self.step, self.overlay);
        let slices = combine_at_owner(state, (combine, id), rows, backlogs, meter, outbox);
        let ledger = &mut self.shared.lock().ledger;
        ledger.headers.extend(headers);
        for (gate, slice) in slices? {
            meter.absorb(&slice);
            ledger.faults.extend(slice.fault().map(|why| (gate, why)));
        }
        Ok(())
    }

    /// Joins the facts that pass its gate with the dimension.
    fn probe(
        &self,
        (rollups, id): (&Rollups, TaskId),
        context: &mut Context,
        facts: Option<&Groups>,
        outbox: &mut Outbox,
    ) -> Result<()> {
        let untaken = self.untaken(self.step.plan.tasks[id].inputs[1]);
        let (gate_id, mut shared) = (self.step.plan.gates.of(id).start, self.shared.lock());
        let header = shared.ledger.headers.remove(&gate_id);
        drop(shared);
        let Self { step, overlay, .. } = *self;
        let mut gate = FactsGate { step, overlay, gate: &step.plan.gates[gate_id], header };
        rollups.probe(context, (facts, &mut gate), untaken.as_ref(), id, outbox)?;
        if let Some(header) = gate.header {
            self.shared.lock().ledger.headers.insert(gate_id, header);
        }
        Ok(())
    }

    /// The backlog of a task that has had its turn.
    fn untaken(&self, task: TaskId) -> Option<Untaken<'_>> {
        let (overlay, id) = (self.overlay, self.step.plan.gates.before(task)?);
        let header = self.shared.lock().ledger.headers.get(&id).cloned()?;
        Some(Untaken { overlay, gate: &self.step.plan.gates[id], header })
    }

    /// Whether any of some tasks, which have yet to have their turn, has a backlog.
    fn is_any_behind(&self, tasks: &[TaskId]) -> bool {
        let shared = self.shared.lock();
        let mut gates = tasks.iter().filter_map(|&task| self.step.plan.gates.before(task));
        gates.any(|gate| shared.ledger.headers.contains_key(&gate))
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
    flows: Flows,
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
            (Work::Import(_), input) if let Some(views) = step.rewiring(self.task) => {
                crate::runtime::import::exchange(
                    (step, context.overlay),
                    views,
                    input.map(Flow::rows),
                )?
            }
            (Work::Import(stored), _) if is_new => {
                stored.all_rows(&context.overlay.arrangement(stored.state))?.narrowed(types.len())
            }
            (Work::Import(_), Some(input)) => input.rows().clone().narrowed(types.len()),
            (Work::Values(rows), _) if is_new && context.owns(&[]) => rows.clone(),
            (_, Some(input)) if let Some((mapper, wanted)) = work.mapping() => {
                input.map(mapper, &wanted, &mut context.errors, Some(context.meter))?
            }
            // The gate of a source.
            (Work::Union, Some(input))
                if let (Some(gate), None) = (step.plan.gates.before(self.id), self.task.site) =>
            {
                let (rows, meter) = (input.rows(), context.meter);
                if let Some((copiers, long)) = Copiers::of(step, &step.plan.gates[gate], rows) {
                    let bytes = copiers.excess_bytes(&rows.take(&long));
                    _ = if meter.can_stop() { meter.make(bytes) } else { meter.keep_copies(bytes) };
                }
                rows.clone()
            }
            (Work::Union, _) => Batch::concat(
                types,
                (0..inputs.len()).filter_map(flow).map(|f| f.rows().clone()).collect(),
            ),
            (Work::Send(Sender::Rows(need)), Some(input)) => {
                let from = Address::new(self.id, 0);
                input
                    .rows()
                    .split(BATCH_ROWS)
                    .for_each(|it| drop(post_rows(&it, need, from, self.outbox)));
                return Ok(None);
            }
            (Work::Send(Sender::Combine(combine)), input) => {
                let rows = input.map(Flow::rows);
                self.tasks.combine((combine, self.id), rows, context.meter, self.outbox)?;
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
                if let Some((lifetime, changes)) = operator.lifetime().zip(flow(0)) {
                    park(context, (self.id, lifetime), changes.rows())?;
                }
                operator.run(context, input_types.iter().enumerate().map(rows).collect())?
            }
            (Work::Arrange(rows), Some(input)) => {
                let changes = match context.expiry {
                    Some(expiry) => rows.unfrozen(&context.arrangement(0), input.rows(), expiry)?,
                    None => input.rows().clone(),
                };
                rows.update(&mut context.arrangement(0), &changes)?;
                changes
            }
            (Work::Top(ranking, port), _) => {
                let [all, owed, others] = [Audience::All, Audience::Owed, Audience::Others]
                    .map(|it| letters(it.port(*port)));
                if let Some(mut stored) = context.lagging() {
                    ranking.update(&mut stored, &all.iter().cloned().chain(owed).collect())?;
                }
                let letters = all.into_iter().chain(others).collect();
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
                let &Tasks { step, overlay, partition, .. } = self.tasks;
                if let Some(heritage) = step.plan.heritages.get(&self.id) {
                    let from = Address::new(inputs[0], Audience::All.port(*family));
                    heritage.take_slice((step, overlay), |key, value| {
                        self.outbox.post(from, partition, key, |it| it.extend_from_slice(value))
                    })?;
                    self.tasks.shared.lock().inbox.receive_own(self.outbox, partition)?;
                }
                let letters =
                    |audience: Audience| self.tasks.letters(inputs[0], audience.port(*family));
                return Ok(
                    Gathering::new(layout, letters, is_new)?.map(|it| Flow::Gathered(Box::new(it)))
                );
            }
            (Work::Merge(merge), Some(Flow::Gathered(family))) => {
                merge.run(context, family, self.tasks.is_any_behind(&merge.followers))?
            }
            (Work::Reprobe(rollups), Some(changes)) => {
                return rollups
                    .reprobe(context, changes.rows(), self.id, self.outbox)
                    .map(|()| None);
            }
            (Work::Probe(rollups), facts) => {
                let facts = facts.map(Flow::groups);
                self.tasks.probe((rollups, self.id), context, facts, self.outbox)?;
                return Ok(None);
            }
            (Work::RollupMerge { rollups, member }, _) => {
                let letters: [Letters; 3] = rollup::probe_ports(*member)
                    .map(|port| inputs.iter().map(|&it| self.tasks.letters(it, port)).collect());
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
            (Work::Rescan { rollups, member, reprobe }, Some(lost)) => {
                let (untaken, lost) = (self.tasks.untaken(*reprobe), (*member, lost.rows()));
                // It pauses by itself, and fewer groups at a time would only make more passes.
                let meter = context.meter;
                let rescan =
                    || rollups.rescan(context, lost, untaken.as_ref(), self.id, self.outbox);
                return meter.unavoidably(rescan).map(|()| None);
            }
            (Work::RollupRepair { rollups, member }, _) => {
                let found = self.tasks.letters(inputs[1], 0);
                let merged = match self.flows[0].take().map(Arc::into_inner) {
                    None if found.is_empty() => return Ok(None),
                    None => None,
                    Some(Some(Flow::Groups(groups))) => Some(*groups),
                    Some(_) => {
                        return Err(Error::internal(
                            "a rollup's groups are shared before their repair",
                        ));
                    }
                };
                rollups.members[*member].repair(context, merged, &found)?
            }
            _ => return Ok(None),
        };
        Ok(Some(Flow::Groups(Box::new(groups))))
    }
}
