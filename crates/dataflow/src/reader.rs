//! A reader's part of an epoch: writes become letters to the owners. It keeps nothing between
//! epochs.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use tidemark_base::{
    CohortId, Error, Parcel, PartitionId, RelationId, Result, WriteAt, codec as stored,
};
use tidemark_catalog::Op;
use tidemark_sql::batch::columns_bytes;

use crate::forward::{self, Forwarder};
use crate::mail::{Address, Inbox, Outbox, Port};
use crate::meter::{Growth, Meter};
use crate::task::{BATCH_ROWS, FAILURES, Sender, Sending, TaskId, Work};
use crate::{Batch, Errors, Step, errors};

/// Wide rows make a batch at this size, however few they are.
const MAX_WAITING_BYTES: usize = 4 << 20;

/// Takes whole writes, each write's parts in order, and gives parcels for the owners' first stage.
pub struct Reader {
    step: Arc<Step>,
    outbox: Outbox,
    bill: Bill,
    live: Lane,
    history: BTreeMap<CohortId, Lane>,
    /// How many rows of keyed tables have been sent.
    sequence: i64,
}

impl Reader {
    pub fn new(step: Arc<Step>) -> Self {
        let (outbox, history) = (Outbox::new(step.partitions), BTreeMap::new());
        Self { step, outbox, bill: Bill::default(), live: Lane::default(), history, sequence: 0 }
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
        let desk = &mut Desk { step: &self.step, outbox: &mut self.outbox, bill: &mut self.bill };
        if !guarded {
            return self.live.push(desk, table, rows);
        }
        // The write may yet be rejected, so its rows are combined with no others.
        let mut alone = Lane { deletes: op != Op::Insert, ..Lane::default() };
        desk.outbox.set_guard(Some(at));
        let outcome = alone.push(desk, table, rows);
        alone.finish(desk);
        desk.outbox.set_guard(None);
        outcome
    }

    /// Takes rows from before a cohort's first epoch. No other cohort sees them.
    pub fn push_history(
        &mut self,
        cohort: CohortId,
        stream: RelationId,
        rows: &RecordBatch,
    ) -> Result<()> {
        let desk = &mut Desk { step: &self.step, outbox: &mut self.outbox, bill: &mut self.bill };
        let lane = || Lane { only: Some(cohort), ..Lane::default() };
        self.history.entry(cohort).or_insert_with(lane).push(desk, stream, rows)
    }

    pub fn finish(mut self) -> Result<Vec<Parcel>> {
        let desk = &mut Desk { step: &self.step, outbox: &mut self.outbox, bill: &mut self.bill };
        self.live.finish(desk);
        self.history.into_values().for_each(|lane| lane.finish(desk));
        self.bill.post(&mut self.outbox);
        Ok(self.outbox.take_all())
    }
}

/// Does a reader's work, at an owner, on the rows that readers forwarded to it.
pub(crate) fn combine_forwarded(step: &Step, inbox: &mut Inbox, outbox: &mut Outbox) -> Result<()> {
    let (mut lane, mut bill) = (Lane::default(), Bill::default());
    let desk = &mut Desk { step, outbox, bill: &mut bill };
    for (&stream, route) in &step.plan.routes {
        let letters = inbox.take(Address::new(route[0], 0));
        forward::receive(&step.plan, route, &letters, |rows| lane.keep(desk, stream, rows))?;
    }
    lane.finish(desk);
    bill.post(outbox);
    Ok(())
}

fn checked(step: &Step, task: TaskId, rows: &RecordBatch) -> Result<Batch> {
    match rows.columns().iter().map(|column| column.data_type()).eq(&step.plan.tasks[task].types) {
        true => Ok(Batch::inserting(rows)),
        false => Err(Error::internal("a write's columns are not its table's")),
    }
}

/// What a reader's tasks have cost it.
#[derive(Default)]
struct Bill(BTreeMap<TaskId, Account>);

struct Account {
    meter: Meter,
    spent: Duration,
    /// Of a task that sends rows as they are: how much it has sent, for how much of the stream.
    growth: Growth,
    stop: Option<Error>,
}

impl Bill {
    fn account(&mut self, step: &Step, task: TaskId) -> &mut Account {
        self.0.entry(task).or_insert_with(|| Account {
            meter: Meter::new(step.duties.time_limit),
            spent: Duration::ZERO,
            growth: Growth::default(),
            stop: None,
        })
    }

    fn post(self, outbox: &mut Outbox) {
        let charges = |(task, it): (TaskId, Account)| it.meter.charges(task, it.spent, it.stop);
        let charges: Vec<_> = self.0.into_iter().flat_map(charges).collect();
        if !charges.is_empty() {
            outbox.post(Port::Bills.into(), PartitionId(0), &[], |it| {
                it.extend(stored::to_vec(&charges))
            });
        }
    }
}

impl Account {
    /// Whether it may go on to send `made`, which come from `read` of a stream.
    fn may_send(&mut self, read: &Batch, made: &Batch) -> bool {
        self.growth.rows += read.len();
        self.growth.read_bytes += columns_bytes(&read.columns);
        self.growth.made_bytes += columns_bytes(&made.columns);
        self.stop = self.stop.take().or(self.growth.check().err());
        self.stop.is_none()
    }
}

/// Where a reader's work goes.
struct Desk<'a> {
    step: &'a Step,
    outbox: &'a mut Outbox,
    bill: &'a mut Bill,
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
    fn push(&mut self, desk: &mut Desk, stream: RelationId, rows: &RecordBatch) -> Result<()> {
        let plan = &desk.step.plan;
        let Some(route) = plan.routes.get(&stream) else { return Ok(()) };
        let rows = checked(desk.step, route[0], rows)?;
        let rows = if self.deletes { rows.negated() } else { rows };
        let kept = match self.only.is_some() || desk.outbox.is_guarded() {
            true => vec![rows],
            false => {
                self.forwarders.entry(stream).or_default().push(plan, route, rows, desk.outbox)
            }
        };
        kept.into_iter().for_each(|rows| self.keep(desk, stream, rows));
        Ok(())
    }

    /// Takes rows that are to be combined here.
    fn keep(&mut self, desk: &mut Desk, stream: RelationId, rows: Batch) {
        let (batches, waiting_rows, waiting_bytes) = self.waiting.entry(stream).or_default();
        *waiting_rows += rows.len();
        *waiting_bytes += columns_bytes(&rows.columns);
        batches.push(rows);
        if *waiting_rows >= BATCH_ROWS * 3 / 4 || *waiting_bytes >= MAX_WAITING_BYTES {
            self.flush(desk, stream);
        }
    }

    fn flush(&mut self, desk: &mut Desk, stream: RelationId) {
        let plan = &desk.step.plan;
        let (route, (batches, ..)) =
            (&plan.routes[&stream], self.waiting.remove(&stream).unwrap_or_default());
        for rows in Batch::concat(&plan.tasks[route[0]].types, batches).split(BATCH_ROWS) {
            self.run(desk, route, &rows);
        }
    }

    fn run(&mut self, desk: &mut Desk, route: &[TaskId], rows: &Batch) {
        let (step, only) = (desk.step, self.only);
        let mut flows: BTreeMap<TaskId, Cow<Batch>> = BTreeMap::new();
        for &id in route.iter().filter(|&&id| only.is_none() || step.plan.tasks[id].cohort == only)
        {
            let (task, started) = (&step.plan.tasks[id], Instant::now());
            let account = desk.bill.account(step, id);
            let mut inputs =
                task.inputs.iter().filter_map(|input| flows.get(input).map(|rows| &**rows));
            let flow = match &task.work {
                Work::Stream(_) if task.types.len() < rows.columns.len() => {
                    Some(Cow::Owned(rows.clone().narrowed(task.types.len())))
                }
                Work::Stream(_) => Some(Cow::Borrowed(rows)),
                Work::Union => {
                    Some(Cow::Owned(Batch::concat(&task.types, inputs.cloned().collect())))
                }
                Work::Map(mapper) => inputs.next().map(|input| {
                    let (errors, meter) = (self.errors.entry(id).or_default(), &account.meter);
                    Cow::Owned(mapper.map_rows(input, &mapper.all_columns(), errors, Some(meter)))
                }),
                Work::Send(sender) => {
                    let is_combined = matches!(sender, Sender::Combine(_));
                    if let Some(input) = inputs.find(|it| is_combined || account.may_send(rows, it))
                    {
                        let sending = self.senders.entry(id).or_insert_with(|| sender.start(id));
                        sending.push(input, &account.meter, desk.outbox);
                    }
                    None
                }
                _ => unreachable!("readers run only stateless tasks"),
            };
            flows.extend(flow.filter(|flow| !flow.is_empty()).map(|flow| (id, flow)));
            account.spent += started.elapsed();
        }
    }

    fn finish(mut self, desk: &mut Desk) {
        let plan = &desk.step.plan;
        for (stream, mut forwarder) in std::mem::take(&mut self.forwarders) {
            let kept = forwarder.flush(plan, &plan.routes[&stream], desk.outbox);
            kept.into_iter().for_each(|rows| self.keep(desk, stream, rows));
        }
        while let Some(&stream) = self.waiting.keys().next() {
            self.flush(desk, stream);
        }
        for (task, sender) in self.senders {
            let started = Instant::now();
            sender.finish(desk.outbox);
            desk.bill.account(desk.step, task).spent += started.elapsed();
        }
        for (task, raised) in self.errors {
            errors::post(&raised, Address::new(task, FAILURES), desk.outbox);
        }
    }
}
