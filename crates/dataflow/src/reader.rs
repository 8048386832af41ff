//! A reader's part of an epoch: writes become letters to the owners. It keeps nothing between
//! epochs.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use tidemark_base::{CohortId, Error, Parcel, RelationId, Result, WriteAt};
use tidemark_catalog::Op;

use crate::forward::{self, Forwarder};
use crate::mail::{Address, Inbox, Outbox};
use crate::task::{BATCH_ROWS, FAILURES, Sending, TaskId, Work};
use crate::{Batch, Errors, Step, errors};

/// Wide rows make a batch at this size, however few they are.
const MAX_WAITING_BYTES: usize = 4 << 20;

/// Takes whole writes, each write's parts in order, and gives parcels for the owners' first stage.
pub struct Reader {
    step: Arc<Step>,
    outbox: Outbox,
    live: Lane,
    history: BTreeMap<CohortId, Lane>,
    /// How many rows of keyed tables have been sent.
    sequence: i64,
}

impl Reader {
    pub fn new(step: Arc<Step>) -> Self {
        let (outbox, history) = (Outbox::new(step.partitions), BTreeMap::new());
        Self { step, outbox, live: Lane::default(), history, sequence: 0 }
    }

    /// Takes one part of a write. Rows of a table that the plan does not know are ignored.
    pub fn push(
        &mut self,
        at: WriteAt,
        guarded: bool,
        table: RelationId,
        op: Op,
        rows: &RecordBatch,
    ) -> Result<()> {
        let plan = &self.step.plan;
        if let Some(&(id, _)) = plan.relations.get(&table)
            && let Work::Table(keyed) = &plan.tasks[id].work
        {
            let rows = checked(&self.step, id, rows)?;
            keyed.post((at, op), &mut self.sequence, &rows, Address::new(id, 0), &mut self.outbox);
            return Ok(());
        }
        if !guarded {
            return self.live.push(&self.step, table, rows, &mut self.outbox);
        }
        // The write may yet be rejected, so its rows are combined with no others.
        let mut alone = Lane { deletes: op != Op::Insert, ..Lane::default() };
        self.outbox.set_guard(Some(at));
        let outcome = alone.push(&self.step, table, rows, &mut self.outbox);
        alone.finish(&self.step, &mut self.outbox);
        self.outbox.set_guard(None);
        outcome
    }

    /// Takes rows from before a cohort's first epoch. No other cohort sees them.
    pub fn push_history(
        &mut self,
        cohort: CohortId,
        stream: RelationId,
        rows: &RecordBatch,
    ) -> Result<()> {
        let lane = || Lane { only: Some(cohort), ..Lane::default() };
        self.history.entry(cohort).or_insert_with(lane).push(
            &self.step,
            stream,
            rows,
            &mut self.outbox,
        )
    }

    pub fn finish(mut self) -> Result<Vec<Parcel>> {
        self.live.finish(&self.step, &mut self.outbox);
        self.history.into_values().for_each(|lane| lane.finish(&self.step, &mut self.outbox));
        Ok(self.outbox.take_all())
    }
}

/// Does a reader's work, at an owner, on the rows that readers forwarded to it.
pub(crate) fn combine_forwarded(step: &Step, inbox: &mut Inbox, outbox: &mut Outbox) -> Result<()> {
    let mut lane = Lane::default();
    for (&stream, route) in &step.plan.routes {
        let letters = inbox.take(Address::new(route[0], 0));
        forward::receive(&step.plan, route, &letters, |rows| {
            lane.keep(step, stream, rows, outbox)
        })?;
    }
    lane.finish(step, outbox);
    Ok(())
}

fn checked(step: &Step, task: TaskId, rows: &RecordBatch) -> Result<Batch> {
    match rows.columns().iter().map(|column| column.data_type()).eq(&step.plan.tasks[task].types) {
        true => Ok(Batch::inserting(rows)),
        false => Err(Error::internal("a write's columns are not its table's")),
    }
}

/// Streams' rows that may be combined with each other.
#[derive(Default)]
struct Lane {
    only: Option<CohortId>,
    deletes: bool,
    /// Small pushes wait here until they make a batch, with their rows and bytes.
    waiting: BTreeMap<RelationId, (Vec<Batch>, usize, usize)>,
    forwarders: BTreeMap<RelationId, Forwarder>,
    senders: BTreeMap<TaskId, Sending>,
    errors: BTreeMap<TaskId, Errors>,
}

impl Lane {
    fn push(
        &mut self,
        step: &Step,
        stream: RelationId,
        rows: &RecordBatch,
        outbox: &mut Outbox,
    ) -> Result<()> {
        let Some(route) = step.plan.routes.get(&stream) else { return Ok(()) };
        let rows = checked(step, route[0], rows)?;
        let rows = if self.deletes { rows.negated() } else { rows };
        let kept = match self.only.is_some() || outbox.is_guarded() {
            true => vec![rows],
            false => {
                self.forwarders.entry(stream).or_default().push(&step.plan, route, rows, outbox)
            }
        };
        kept.into_iter().for_each(|rows| self.keep(step, stream, rows, outbox));
        Ok(())
    }

    /// Takes rows that are to be combined here.
    fn keep(&mut self, step: &Step, stream: RelationId, rows: Batch, outbox: &mut Outbox) {
        let (batches, waiting_rows, waiting_bytes) = self.waiting.entry(stream).or_default();
        *waiting_rows += rows.len();
        *waiting_bytes += forward::bytes_of(&rows.columns);
        batches.push(rows);
        if *waiting_rows >= BATCH_ROWS * 3 / 4 || *waiting_bytes >= MAX_WAITING_BYTES {
            self.flush(step, stream, outbox);
        }
    }

    fn flush(&mut self, step: &Step, stream: RelationId, outbox: &mut Outbox) {
        let (route, (batches, ..)) =
            (&step.plan.routes[&stream], self.waiting.remove(&stream).unwrap_or_default());
        for rows in Batch::concat(&step.plan.tasks[route[0]].types, batches).split(BATCH_ROWS) {
            self.run(step, route, &rows, outbox);
        }
    }

    fn run(&mut self, step: &Step, route: &[TaskId], rows: &Batch, outbox: &mut Outbox) {
        let mut flows: BTreeMap<TaskId, Cow<Batch>> = BTreeMap::new();
        for &id in route
            .iter()
            .filter(|&&id| self.only.is_none() || step.plan.tasks[id].cohort == self.only)
        {
            let task = &step.plan.tasks[id];
            let mut inputs =
                task.inputs.iter().filter_map(|input| flows.get(input).map(|rows| &**rows));
            let flow = match &task.work {
                Work::Stream(_) if task.types.len() < rows.columns.len() => {
                    rows.clone().narrowed(task.types.len())
                }
                Work::Stream(_) => {
                    flows.insert(id, Cow::Borrowed(rows));
                    continue;
                }
                Work::Union => Batch::concat(&task.types, inputs.cloned().collect()),
                Work::Map(mapper) => {
                    let Some(input) = inputs.next() else { continue };
                    let errors = self.errors.entry(id).or_default();
                    mapper.map_rows(input, &mapper.all_columns(), errors)
                }
                Work::Send(sender) => {
                    inputs.for_each(|input| {
                        self.senders
                            .entry(id)
                            .or_insert_with(|| sender.start(id))
                            .push(input, outbox)
                    });
                    continue;
                }
                _ => unreachable!("readers run only stateless tasks"),
            };
            if !flow.is_empty() {
                flows.insert(id, Cow::Owned(flow));
            }
        }
    }

    fn finish(mut self, step: &Step, outbox: &mut Outbox) {
        for (stream, mut forwarder) in std::mem::take(&mut self.forwarders) {
            let kept = forwarder.flush(&step.plan, &step.plan.routes[&stream], outbox);
            kept.into_iter().for_each(|rows| self.keep(step, stream, rows, outbox));
        }
        while let Some(&stream) = self.waiting.keys().next() {
            self.flush(step, stream, outbox);
        }
        self.senders.into_values().for_each(|sender| sender.finish(outbox));
        for (task, raised) in self.errors {
            errors::post(&raised, Address::new(task, FAILURES), outbox);
        }
    }
}
