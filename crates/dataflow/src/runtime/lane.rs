//! Taking a stream's rows through the readers' tasks, and leaving to the owners' queues what those
//! have no time or room for.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use arrow::array::RecordBatch;
use tidemark_base::{CohortId, Error, PartitionId, RelationId, Result, codec as stored};
use tidemark_sql::batch::columns_bytes;

use crate::operators::errors;
use crate::operators::flow::post_rows;
use crate::operators::map::Mapper;
use crate::operators::queue::Queued;
use crate::plan::gates::{GateId, Mode};
use crate::plan::task::{FAILURES, Sender, Work};
use crate::row::cpu::Stopwatch;
use crate::row::limits::{BATCH_ROWS, ROW_OVERHEAD_BYTES};
use crate::row::mail::{Address, Outbox, Port, TaskId};
use crate::row::meter::Meter;
use crate::runtime::backlog::{Combining, Copiers};
use crate::runtime::deferral::Splitter;
use crate::runtime::forward::Forwarder;
use crate::{Batch, Cost, Errors, Step, codec};

/// Wide rows make a batch at this size, however few they are.
const MAX_WAITING_BYTES: usize = 4 << 20;
const WIDE_BATCHES_PER_SPOOL: usize = 16;
/// Wide rows are copied whole at every step, and so count this many times.
const WIDE_WEIGHT: usize = 3;
/// One partition may get twice its share of what a spool sends, and one part in this many of the
/// spool's limit more. Every thread of every reader may send that much.
const SKEW_DIVISOR: usize = 32;
/// The owners' slices together give a partition about as much as so many readers' threads may.
const SLICES_PER_SHARE: f64 = 4.0;

pub(crate) fn checked(step: &Step, task: TaskId, rows: &RecordBatch) -> Result<Batch> {
    match rows.columns().iter().map(|column| column.data_type()).eq(&step.plan.tasks[task].types) {
        true => Ok(Batch::inserting(rows)),
        false => Err(Error::internal("a write's columns are not its table's")),
    }
}

/// What a reader's tasks have cost it.
#[derive(Default)]
pub(crate) struct Bill(BTreeMap<TaskId, Account>);

struct Account {
    meter: Meter,
    spent: Duration,
    rows_in: usize,
    rows_out: usize,
}

impl Account {
    fn new(meter: Meter) -> Self {
        Self { meter, spent: Duration::ZERO, rows_in: 0, rows_out: 0 }
    }
}

impl Bill {
    /// With a meter of its own for one task.
    pub fn with(task: TaskId, meter: Meter) -> Self {
        Self([(task, Account::new(meter))].into())
    }

    pub fn meter(&self, task: TaskId) -> &Meter {
        &self.0[&task].meter
    }

    /// What a task's expressions have taken.
    pub fn spent_on_expressions(&self, task: TaskId) -> Duration {
        let charges = self.0.get(&task).map(|it| it.meter.charges(task, it.spent));
        charges.iter().flatten().filter(|it| it.expr.is_some()).map(|it| it.spent).sum()
    }

    /// Charges a task for more work.
    pub fn charge<T>(&mut self, step: &Step, task: TaskId, work: impl FnOnce() -> T) -> T {
        let (started, outcome) = (Stopwatch::start(), work());
        self.account(step, task).spent += started.elapsed();
        outcome
    }

    fn account(&mut self, step: &Step, task: TaskId) -> &mut Account {
        self.0.entry(task).or_insert_with(|| Account::new(Meter::new(&step.allowance)))
    }

    pub fn post(self, step: &Step, outbox: &mut Outbox) {
        let cost = |(&task, it): (_, &Account)| {
            let [rows_in, rows_out] = [it.rows_in, it.rows_out].map(|rows| rows as u64);
            (task, Cost { cpu: it.spent, rows_in, rows_out, ..Cost::default() })
        };
        if !self.0.is_empty() {
            step.duties.costs.add(&step.plan, self.0.iter().map(cost), &BTreeMap::new());
        }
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
pub(crate) struct Desk<'a> {
    pub step: &'a Step,
    pub outbox: &'a mut Outbox,
    pub bill: &'a mut Bill,
}

/// The gate from whose queue a lane's rows are.
#[derive(Clone, Copy)]
struct Entry {
    gate: GateId,
    can_stop: bool,
    has_stopped: bool,
    /// Whether a row with long values has had its turn.
    has_copied: bool,
}

/// How a spool's rows have been spread. One thread takes all that a partition gets, so a hot key
/// would keep an epoch waiting for many times as long as the same rows would if they were spread.
#[derive(Default)]
struct Spread {
    /// By sender and partition.
    bytes: BTreeMap<TaskId, Vec<usize>>,
    /// How far the most of those is beyond twice the mean, as a share of how far it may be.
    load: f64,
}

impl Spread {
    fn add(&mut self, step: &Step, sender: TaskId, rows: &Batch, owners: &[PartitionId]) {
        let row_bytes = rows.size_bytes() / rows.len().max(1) + ROW_OVERHEAD_BYTES;
        let bytes = self.bytes.entry(sender).or_insert_with(|| vec![0; step.partitions as usize]);
        owners.iter().for_each(|owner| bytes[owner.0 as usize] += row_bytes);
        let (most, all) = (bytes.iter().copied().max().unwrap_or(0), bytes.iter().sum::<usize>());
        let excess = most.saturating_sub(2 * all / bytes.len()) * SKEW_DIVISOR;
        self.load = self.load.max(excess as f64 / step.duties.limits.spool_bytes.max(1) as f64);
    }
}

/// Streams' rows that may be combined with each other.
#[derive(Default)]
pub(crate) struct Lane {
    only: Option<CohortId>,
    /// Its rows are of a correction, or were forwarded, and do not wait for being wide.
    is_due: bool,
    deletes: bool,
    entry: Option<Entry>,
    /// Its rows are of a write that is wider than an epoch should be.
    pub is_in_huge_write: bool,
    /// How much of such rows, and of wide ones, its tasks have sent or queued.
    huge_bytes: usize,
    /// The cohorts whose unions or groups are too much, and that get no more rows in this epoch.
    overgrown: BTreeSet<Option<CohortId>>,
    /// By spool, and of huge writes by combine.
    sent_bytes: BTreeMap<TaskId, usize>,
    /// By spool.
    spreads: BTreeMap<TaskId, Spread>,
    /// Small pushes wait here until they make a batch, with their rows and bytes.
    waiting: BTreeMap<RelationId, (Vec<Batch>, usize, usize)>,
    forwarders: BTreeMap<RelationId, Forwarder>,
    combinings: BTreeMap<TaskId, Combining>,
    errors: BTreeMap<TaskId, Errors>,
    /// By combine, until it has rows.
    splitters: BTreeMap<TaskId, Splitter>,
}

impl Lane {
    /// For one part of a guarded write.
    pub fn guarded(deletes: bool) -> Self {
        Self { is_due: true, deletes, ..Self::default() }
    }

    /// For those rows of a deletion that one cohort has.
    pub fn deleting_from(cohort: CohortId) -> Self {
        Self { only: Some(cohort), ..Self::guarded(true) }
    }

    /// For forwarded rows, which these may defer.
    pub fn deferring(splitters: BTreeMap<TaskId, Splitter>) -> Self {
        Self { splitters, is_due: true, ..Self::default() }
    }

    /// For rows that only one cohort sees.
    pub fn of(cohort: CohortId) -> Self {
        Self { only: Some(cohort), ..Self::default() }
    }

    /// For a slice of a gate's backlog.
    pub fn of_slice(step: &Step, gate: GateId, can_stop: bool) -> Self {
        let only = step.plan.tasks[step.plan.gates[gate].task].cohort;
        Self {
            only,
            entry: Some(Entry { gate, can_stop, has_stopped: false, has_copied: false }),
            ..Self::default()
        }
    }

    /// Whether some rows of that slice were too much, and were sent back.
    pub fn has_requeued(&self) -> bool {
        self.entry.is_some_and(|entry| entry.has_stopped)
    }

    /// The most that its rows give one partition, as a share of what one of all owners' slices may.
    pub fn skew_load(&self, step: &Step) -> f64 {
        let most = self.spreads.values().map(|spread| spread.load).fold(0.0, f64::max);
        most * f64::from(step.partitions) / SLICES_PER_SHARE
    }

    pub fn push(&mut self, desk: &mut Desk, stream: RelationId, rows: &RecordBatch) -> Result<()> {
        let plan = &desk.step.plan;
        let Some(route) = plan.routes.get(&stream) else { return Ok(()) };
        let rows = checked(desk.step, route[0], rows)?;
        let rows = if self.deletes { rows.negated() } else { rows };
        let kept = match self.only.is_some() || desk.outbox.is_guarded() || self.is_in_huge_write {
            true => vec![rows],
            false => {
                self.forwarders.entry(stream).or_default().push(desk.step, route, rows, desk.outbox)
            }
        };
        kept.into_iter().for_each(|rows| self.keep(desk, stream, rows));
        Ok(())
    }

    /// Takes rows that are to be combined here.
    pub fn keep(&mut self, desk: &mut Desk, stream: RelationId, rows: Batch) {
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
        let all = Batch::concat(&plan.tasks[route[0]].types, batches);
        // The limits on what is sent are tested between batches.
        let most_bytes = (desk.step.duties.limits.spool_bytes / WIDE_BATCHES_PER_SPOOL).max(1);
        let pieces = if all.is_wide() { all.size_bytes().div_ceil(most_bytes) } else { 1 };
        let each = if pieces > 1 { all.len().div_ceil(pieces).min(BATCH_ROWS) } else { BATCH_ROWS };
        for rows in all.split(each) {
            self.run(desk, route, &rows);
        }
    }

    pub fn run(&mut self, desk: &mut Desk, route: &[TaskId], rows: &Batch) {
        let (step, only) = (desk.step, self.only);
        // By cohort, the rows that have not been left at its gate.
        let (plan, mut fewer) = (&step.plan, BTreeMap::new());
        let first = self.entry.map(|entry| plan.gates[entry.gate].task);
        let is_from_stream = first.is_none_or(|it| matches!(plan.tasks[it].work, Work::Stream(_)));
        let mut flows: BTreeMap<TaskId, Cow<Batch>> = BTreeMap::new();
        for &id in route.iter().filter(|&&id| only.is_none() || plan.tasks[id].cohort == only) {
            let (task, stopwatch) = (&plan.tasks[id], Stopwatch::start());
            let Account { meter, spent, rows_in, rows_out } = desk.bill.account(step, id);
            let inputs = task.inputs.iter().filter_map(|input| flows.get(input).map(|it| &**it));
            let mut inputs = (first == Some(id)).then_some(rows).into_iter().chain(inputs);
            *rows_in += inputs.clone().map(Batch::len).sum::<usize>();
            let work = (step, id, &*meter);
            let flow = match &task.work {
                Work::Stream(_) => {
                    let is_overgrown = !self.deletes && self.overgrown.contains(&task.cohort);
                    if let Some(gate) = plan.gates.before(id).filter(|_| is_from_stream) {
                        if is_overgrown || self.must_queue(step, gate) {
                            self.queue(step, gate, rows, desk.outbox);
                            fewer.insert(task.cohort, Batch::empty(&rows.types()));
                        } else if let Some(rest) = self.hold_long(work, gate, rows, desk.outbox) {
                            fewer.insert(task.cohort, rest);
                        }
                    }
                    is_from_stream.then(|| match fewer.get(&task.cohort) {
                        None if task.types.len() >= rows.columns.len() => Cow::Borrowed(rows),
                        own => Cow::Owned(own.unwrap_or(rows).clone().narrowed(task.types.len())),
                    })
                }
                Work::Union => {
                    Some(Cow::Owned(Batch::concat(&task.types, inputs.cloned().collect())))
                }
                Work::Spool => {
                    let input = inputs.next();
                    input
                        .filter(|it| self.may_send(work, rows, it, desk.outbox))
                        .cloned()
                        .map(Cow::Owned)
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
            *rows_out += flow.as_ref().map_or(0, |flow| flow.len());
            flows.extend(flow.filter(|flow| !flow.is_empty()).map(|flow| (id, flow)));
            *spent += stopwatch.elapsed();
        }
    }

    /// Queues the rows of a stream whose long values there is no room to copy for all of a cohort's
    /// tasks. If it does, it returns the others.
    fn hold_long(
        &mut self,
        (step, _, meter): (&Step, TaskId, &Meter),
        gate: GateId,
        rows: &Batch,
        outbox: &mut Outbox,
    ) -> Option<Batch> {
        // A retraction would not meet its row in this queue.
        let (copiers, long) =
            Copiers::of(step, &step.plan.gates[gate], rows).filter(|_| !self.deletes)?;
        let excess_bytes = |count: usize| copiers.excess_bytes(&rows.take(&long[..count]));
        let mut count = long.len();
        while count > 0 && !meter.try_room(excess_bytes(count)) {
            count /= 2;
        }
        // Each slice takes one such row if it can at all, so that the backlog ends.
        let own = self.entry.as_mut().filter(|entry| entry.gate == gate);
        if own.is_some_and(|entry| !std::mem::replace(&mut entry.has_copied, true)) && count == 0 {
            meter.allow_stop(false);
            count = usize::from(meter.keep_copies(excess_bytes(1)));
        }
        let left = Some(&long[count..]).filter(|left| !left.is_empty())?;
        self.queue(step, gate, &rows.take(left), outbox);
        let others = (0..rows.len() as u32).filter(|row| left.binary_search(row).is_err());
        Some(rows.take(&others.collect::<Vec<_>>()))
    }

    /// Whether a spool passes on `rows`, which were made of `read`. Otherwise it queues them.
    fn may_send(
        &mut self,
        (step, id, meter): (&Step, TaskId, &Meter),
        read: &Batch,
        rows: &Batch,
        outbox: &mut Outbox,
    ) -> bool {
        let (task, gate) = (&step.plan.tasks[id], step.plan.gates.of(id).start);
        if self.deletes || self.entry.is_some_and(|entry| entry.gate == gate) {
            return true;
        }
        let bytes = rows.size_bytes() + rows.len() * ROW_OVERHEAD_BYTES;
        if matches!(step.plan.tasks[task.inputs[0]].work, Work::Union) {
            meter.earn(read);
            self.overgrown.extend((!meter.has_room(bytes)).then_some(task.cohort));
        }
        let sent_bytes = self.sent_bytes.entry(id).or_default();
        *sent_bytes += bytes;
        let is_piling_up = self.spreads.get(&id).is_some_and(|spread| spread.load > 1.0);
        let may_send =
            self.entry.is_some() || *sent_bytes <= step.duties.limits.spool_bytes && !is_piling_up;
        match may_send {
            true => self.count_sent(step, id, rows),
            false => self.queue(step, gate, rows, outbox),
        }
        may_send
    }

    /// Once a huge write or wide rows have been passed on too often, the rest waits packed, once a cohort.
    fn count_sent(&mut self, step: &Step, task: TaskId, rows: &Batch) {
        let is_wide = rows.is_wide() && self.entry.is_none() && !self.is_due;
        if self.is_in_huge_write || is_wide {
            let bytes = rows.size_bytes() + rows.len() * ROW_OVERHEAD_BYTES;
            self.huge_bytes += bytes * if is_wide { WIDE_WEIGHT } else { 1 };
            if self.huge_bytes > step.duties.limits.spool_bytes / 2 * 3 {
                self.overgrown.insert(step.plan.tasks[task].cohort);
            }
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
        self.count_sent(step, step.plan.gates[gate].task, rows);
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
            let is_due = self.deletes && !step.plan.gates[gate].holds_corrections_of.is_empty();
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
            Sender::Rows(need) => {
                let owners = post_rows(rows, need, Address::new(id, 0), outbox);
                let spread = self.spreads.entry(step.plan.tasks[id].inputs[0]).or_default();
                return spread.add(step, id, rows, &owners);
            }
            Sender::Combine(combine) => combine,
        };
        let (gates, deletes) = (&step.plan.gates, self.deletes);
        let only = self.entry.map(|entry| entry.gate).filter(|&gate| gates[gate].task == id);
        let held = gates.of(id).filter(|&gate| only.is_none() && self.must_queue(step, gate));
        let (held, can_stop) = (held.collect(), self.may_stop(work, rows));
        let start = || {
            let mut combining = Combining::new(combine, id, gates, only);
            combining.splitter = self.splitters.remove(&id);
            combining
        };
        let combining = self.combinings.entry(id).or_insert_with(start);
        let before_bytes = combining.made_bytes();
        let held = combining.push(
            (gates, std::slice::from_ref(rows)),
            held,
            |unit| can_stop && !(deletes && unit.has_extremes),
            meter,
            outbox,
        );
        if self.is_in_huge_write {
            let sent_bytes = self.sent_bytes.entry(id).or_default();
            *sent_bytes += combining.made_bytes().saturating_sub(before_bytes);
            if *sent_bytes > step.duties.limits.write_bytes {
                self.overgrown.insert(step.plan.tasks[id].cohort);
            }
        }
        held.into_iter().for_each(|gate| self.queue(step, gate, rows, outbox));
    }

    /// Gives back its splitters.
    pub fn finish(mut self, desk: &mut Desk) -> BTreeMap<TaskId, Splitter> {
        let plan = &desk.step.plan;
        for (stream, mut forwarder) in std::mem::take(&mut self.forwarders) {
            let kept = forwarder.flush(desk.step, &plan.routes[&stream], desk.outbox);
            kept.into_iter().for_each(|rows| self.keep(desk, stream, rows));
        }
        while let Some(&stream) = self.waiting.keys().next() {
            self.flush(desk, stream);
        }
        for (task, combining) in self.combinings {
            let splitter = desk.bill.charge(desk.step, task, || combining.finish(desk.outbox));
            self.splitters.extend(splitter.map(|splitter| (task, splitter)));
        }
        for (task, raised) in self.errors {
            errors::post(&raised, Address::new(task, FAILURES), desk.outbox);
        }
        self.splitters
    }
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
