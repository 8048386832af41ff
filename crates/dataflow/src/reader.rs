//! A reader's part of an epoch: writes become letters to the owners. It keeps nothing between
//! epochs, so the rows that a task has no time for go to the owners' [queues](crate::backlog). Each
//! owner takes slices of those through the rest of a reader's work, in its first stage.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use tidemark_base::{
    CohortId, Error, Parcel, PartitionId, RelationId, Result, WriteAt, codec as stored,
};
use tidemark_catalog::Op;
use tidemark_sql::batch::columns_bytes;

use crate::arrangement::Overlay;
use crate::backlog::{Combining, GateId, Header, Ledger, Mode, Queued};
use crate::cpu::Stopwatch;
use crate::forward::{self, Forwarder};
use crate::mail::{Address, Inbox, Outbox, Port};
use crate::map::Mapper;
use crate::meter::Meter;
use crate::task::{BATCH_ROWS, FAILURES, READERS, Sender, TaskId, Work, post_rows};
use crate::{Batch, Errors, Step, codec, errors};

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
        post_fatal(&self.step, &mut self.outbox);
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
    post_fatal(step, outbox);
    Ok(())
}

/// Names the gates whose work has killed this node.
fn post_fatal(step: &Step, outbox: &mut Outbox) {
    for gate in step.duties.fatal.iter().filter_map(|queue| step.plan.gates.find(queue)) {
        outbox.post(Port::Fatal.into(), PartitionId(0), &[], |it| it.extend(stored::to_vec(&gate)));
    }
}

/// Takes a slice of each backlog that this partition has for a reader's task.
pub(crate) fn work_off_backlogs(
    step: &Step,
    overlay: &Overlay,
    ledger: &mut Ledger,
    outbox: &mut Outbox,
) -> Result<()> {
    let plan = &step.plan;
    for (&id, header) in &mut ledger.headers {
        let (gate, task) = (&plan.gates[id], &plan.tasks[plan.gates[id].task]);
        if task.stage != READERS || step.mode(gate) != Mode::Running {
            continue;
        }
        let meter = Meter::for_slice(&step.allowance, ledger.active);
        let slice = header.slice(overlay, gate, &meter)?;
        let entry = Some(Entry { gate: id, can_stop: meter.can_stop(), has_stopped: false });
        let mut lane = Lane { only: task.cohort, entry, ..Lane::default() };
        let mut bill = Bill([(gate.task, Account { meter, spent: Duration::ZERO })].into());
        let desk = &mut Desk { step, outbox, bill: &mut bill };
        let route = plan.routes.values().find(|route| route.binary_search(&gate.task).is_ok());
        let route = route.ok_or_else(|| Error::internal("a reader's task is on no route"))?;
        for rows in gate.layouts[0].decode(0, &slice.queued)?.split(BATCH_ROWS) {
            lane.run(desk, route, &rows);
        }
        let has_stopped = lane.entry.is_some_and(|entry| entry.has_stopped);
        lane.finish(desk);
        // The rows that were too much come back as letters.
        header.advance(overlay, gate, &slice, bill.0[&gate.task].meter.load());
        if has_stopped {
            header.shrink(slice.queued.len());
        }
        bill.post(outbox);
    }
    Ok(())
}

/// Sends rows to a gate's queues. A row and its retraction go to the same one.
fn post_queued(step: &Step, gate: GateId, rows: &Batch, outbox: &mut Outbox) {
    let mut queued = Queued::default();
    step.plan.gates[gate].layouts[0].encode(0, rows, &mut queued);
    for (key, long_row, weight) in queued.iter() {
        outbox.post(Port::Queued.into(), codec::partition_of(key, step.partitions), key, |value| {
            [gate as i64, weight].into_iter().for_each(|it| codec::put_varint(value, it));
            value.extend_from_slice(long_row);
        });
    }
}

/// Adds to a partition's queues what readers have sent to them.
pub(crate) fn store_queued(
    step: &Step,
    overlay: &Overlay,
    ledger: &mut Ledger,
    inbox: &mut Inbox,
) -> Result<()> {
    let mut by_gate = BTreeMap::<GateId, Queued>::new();
    for (key, mut value) in inbox.take(Port::Queued.into()).open()? {
        let (gate, weight) = (codec::take_varint(&mut value)?, codec::take_varint(&mut value)?);
        by_gate.entry(gate as GateId).or_default().push(key, value, weight);
    }
    by_gate.into_iter().try_for_each(|(id, queued)| {
        let header = ledger.headers.entry(id).or_insert(Header::overrun(step.now, queued.len()));
        header.enqueue(overlay, &step.plan.gates[id], &queued)
    })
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
}

impl Bill {
    fn account(&mut self, step: &Step, task: TaskId) -> &mut Account {
        let open = || Account { meter: Meter::new(&step.allowance), spent: Duration::ZERO };
        self.0.entry(task).or_insert_with(open)
    }

    fn post(self, outbox: &mut Outbox) {
        let charges = |(task, it): (TaskId, Account)| it.meter.charges(task, it.spent);
        let charges: Vec<_> = self.0.into_iter().flat_map(charges).collect();
        if !charges.is_empty() {
            outbox.post(Port::Bills.into(), PartitionId(0), &[], |it| {
                it.extend(stored::to_vec(&charges))
            });
        }
    }
}

/// Where a reader's work goes.
struct Desk<'a> {
    step: &'a Step,
    outbox: &'a mut Outbox,
    bill: &'a mut Bill,
}

/// The gate from whose queue a lane's rows are.
#[derive(Clone, Copy)]
struct Entry {
    gate: GateId,
    can_stop: bool,
    has_stopped: bool,
}

/// Streams' rows that may be combined with each other.
#[derive(Default)]
struct Lane {
    only: Option<CohortId>,
    deletes: bool,
    entry: Option<Entry>,
    /// The cohorts whose unions have made too much, and that get no more rows in this epoch.
    overgrown: BTreeSet<Option<CohortId>>,
    /// Small pushes wait here until they make a batch, with their rows and bytes.
    waiting: BTreeMap<RelationId, (Vec<Batch>, usize, usize)>,
    forwarders: BTreeMap<RelationId, Forwarder>,
    combinings: BTreeMap<TaskId, Combining>,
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
        let (plan, mut held) = (&step.plan, Vec::new());
        let first = self.entry.map(|entry| plan.gates[entry.gate].task);
        let is_from_stream = first.is_none_or(|it| matches!(plan.tasks[it].work, Work::Stream(_)));
        let mut flows: BTreeMap<TaskId, Cow<Batch>> = BTreeMap::new();
        for &id in route.iter().filter(|&&id| only.is_none() || plan.tasks[id].cohort == only) {
            let (task, stopwatch) = (&plan.tasks[id], Stopwatch::start());
            let Account { meter, spent } = desk.bill.account(step, id);
            let inputs = task.inputs.iter().filter_map(|input| flows.get(input).map(|it| &**it));
            let mut inputs = (first == Some(id)).then_some(rows).into_iter().chain(inputs);
            let work = (step, id, &*meter);
            let flow = match &task.work {
                Work::Stream(_) => {
                    let is_overgrown = !self.deletes && self.overgrown.contains(&task.cohort);
                    if let Some(gate) = plan.gates.before(id).filter(|_| is_from_stream)
                        && (is_overgrown || self.must_queue(step, gate))
                    {
                        self.queue(step, gate, rows, desk.outbox);
                        held.push(task.cohort);
                    }
                    let narrowed = || match task.types.len() < rows.columns.len() {
                        true => Cow::Owned(rows.clone().narrowed(task.types.len())),
                        false => Cow::Borrowed(rows),
                    };
                    (is_from_stream && !held.contains(&task.cohort)).then(narrowed)
                }
                Work::Union => {
                    let all = Batch::concat(&task.types, inputs.cloned().collect());
                    meter.earn(rows);
                    let is_sent = |it: &TaskId| {
                        let next = &plan.tasks[*it];
                        matches!(next.work, Work::Send(Sender::Rows(_))) && next.inputs == [id]
                    };
                    if route.iter().any(is_sent) && !meter.has_room(all.size_bytes()) {
                        self.overgrown.insert(task.cohort);
                    }
                    Some(Cow::Owned(all))
                }
                Work::Map(mapper) => inputs
                    .next()
                    .and_then(|it| self.map(work, mapper, it, desk.outbox))
                    .map(Cow::Owned),
                Work::Send(sender) => {
                    inputs.for_each(|input| self.send(work, sender, input, desk.outbox));
                    None
                }
                _ => unreachable!("readers run only stateless tasks"),
            };
            flows.extend(flow.filter(|flow| !flow.is_empty()).map(|flow| (id, flow)));
            *spent += stopwatch.elapsed();
        }
    }

    /// Whether rows go to a gate's queue however little they would cost.
    fn must_queue(&self, step: &Step, gate: GateId) -> bool {
        let mode = step.mode(&step.plan.gates[gate]);
        let may_retract = self.deletes || self.entry.is_some();
        self.entry.is_none_or(|entry| entry.gate != gate)
            && (mode == Mode::Paused
                || step.backlogs.contains(&gate) && (may_retract || mode == Mode::Coasting))
    }

    fn queue(&mut self, step: &Step, gate: GateId, rows: &Batch, outbox: &mut Outbox) {
        self.entry.iter_mut().for_each(|entry| entry.has_stopped |= entry.gate == gate);
        post_queued(step, gate, rows, outbox);
    }

    /// Readies a task's meter for more rows, and says whether it may stop them.
    fn may_stop(&self, (step, id, meter): (&Step, TaskId, &Meter), rows: &Batch) -> bool {
        let own = self.entry.filter(|entry| step.plan.gates[entry.gate].task == id);
        own.map(|entry| entry.can_stop).unwrap_or_else(|| (meter.earn(rows), true).1)
    }

    fn map(
        &mut self,
        work @ (step, id, meter): (&Step, TaskId, &Meter),
        mapper: &Mapper,
        rows: &Batch,
        outbox: &mut Outbox,
    ) -> Option<Batch> {
        let gate = step.plan.gates.before(id).expect("a reader's map has a gate");
        if !self.must_queue(step, gate) {
            // A correction's verdict takes its rows to have left the extremes.
            let is_due = self.deletes && !step.plan.gates[gate].feeds_extremes_of.is_empty();
            meter.allow_stop(self.may_stop(work, rows) && !is_due);
            let mut raised = Errors::new();
            let map = || mapper.map_rows(rows, &mapper.all_columns(), &mut raised, Some(meter));
            let mapped = step.allowance.watch(step.plan.gates[gate].queue, map);
            if !meter.take_stop() {
                raised.into_iter().for_each(|(error, weight)| {
                    *self.errors.entry(id).or_default().entry(error).or_default() += weight
                });
                return Some(mapped);
            }
        }
        self.queue(step, gate, rows, outbox);
        None
    }

    fn send(
        &mut self,
        work @ (step, id, meter): (&Step, TaskId, &Meter),
        sender: &Sender,
        rows: &Batch,
        outbox: &mut Outbox,
    ) {
        let combine = match sender {
            Sender::Rows(need) => return post_rows(rows, need, Address::new(id, 0), outbox),
            Sender::Combine(combine) => combine,
        };
        let (gates, deletes) = (&step.plan.gates, self.deletes);
        let only = self.entry.map(|entry| entry.gate).filter(|&gate| gates[gate].task == id);
        let held = gates.of(id).filter(|&gate| only.is_none() && self.must_queue(step, gate));
        let (held, can_stop) = (held.collect(), self.may_stop(work, rows));
        let start = || Combining::new(combine, id, gates, only);
        let held = self.combinings.entry(id).or_insert_with(start).push(
            (gates, std::slice::from_ref(rows)),
            held,
            |unit| can_stop && !(deletes && unit.has_extremes),
            meter,
            outbox,
        );
        held.into_iter().for_each(|gate| self.queue(step, gate, rows, outbox));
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
        for (task, combining) in self.combinings {
            let started = Stopwatch::start();
            combining.finish(desk.outbox);
            desk.bill.account(desk.step, task).spent += started.elapsed();
        }
        for (task, raised) in self.errors {
            errors::post(&raised, Address::new(task, FAILURES), desk.outbox);
        }
    }
}
