//! What one task costs one thread in one epoch, and stopping it at its [limits](crate::Limits).
//!
//! Views share tasks, so only an expression's own cost tells which of them is to blame. A *stopped*
//! expression gives NULL. Whoever let it be stopped then discards the work, and queues its input.

use std::cell::{Cell, RefCell, RefMut};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, new_null_array};
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Result};
use tidemark_sql::batch::columns_bytes;

use crate::batch::joined;
use crate::cpu::Stopwatch;
use crate::frame::ExprId;
use crate::limits::Allowance;
use crate::task::TaskId;
use crate::{Batch, Evaluated, Scalar};

/// One value of text can take any time and space. So such an expression starts with a few rows, and
/// takes more at a time while a stride stays within these bounds.
const FIRST_STRIDE_ROWS: usize = 8;
const STRIDE_GROWTH: usize = 8;
const QUICK_STRIDE: Duration = Duration::from_millis(12);
const SMALL_STRIDE_BYTES: usize = 1 << 20;
/// Any other expression takes this many rows at a time.
const PLAIN_STRIDE_ROWS: usize = 64 << 10;
/// An expression is tried on rows that a filter may reject only while it makes less than this.
const MAX_TENTATIVE_BYTES: usize = 64 << 20;
/// Memory is reserved this much ahead.
const GRANT_BYTES: usize = 64 << 10;
/// A slice of a backlog gets this fraction of the time that new rows would.
const SLICE_CPU_DIVISOR: u32 = 2;

/// The cost of one expression of a task, or of the rest of that task.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Charge {
    pub task: TaskId,
    pub expr: Option<ExprId>,
    pub spent: Duration,
}

pub(crate) struct Meter {
    allowance: Arc<Allowance>,
    /// How many backlogs share the limits, if this is a slice of one.
    sharers: Option<u32>,
    can_stop: Cell<bool>,
    has_stopped: Cell<bool>,
    has_overrun: Cell<bool>,
    /// What the input adds to the limits.
    earned_cpu: Cell<Duration>,
    earned_bytes: Cell<usize>,
    stopwatch: Stopwatch,
    /// What the task has made, outside its expressions.
    made: Cell<Made>,
    /// By expression.
    gauges: RefCell<Vec<Gauge>>,
}

#[derive(Clone, Copy, Default)]
struct Made {
    bytes: usize,
    reserved_bytes: usize,
}

#[derive(Clone, Default)]
struct Gauge {
    spent: Duration,
    made: Made,
    is_too_large: bool,
    stride_rows: usize,
}

/// Some rows for which an expression is wanted.
#[derive(Clone, Copy)]
struct Request<'a> {
    scalar: &'a Scalar,
    columns: &'a [ArrayRef],
    start: usize,
    rows: usize,
    /// It has rows that a filter may reject.
    is_tentative: bool,
}

impl Meter {
    /// It stops nothing until it is [told that it may](Self::allow_stop).
    pub fn new(allowance: &Arc<Allowance>) -> Self {
        Self {
            allowance: Arc::clone(allowance),
            sharers: None,
            can_stop: Cell::new(false),
            has_stopped: Cell::new(false),
            has_overrun: Cell::new(false),
            earned_cpu: Cell::default(),
            earned_bytes: Cell::default(),
            stopwatch: Stopwatch::start(),
            made: Cell::default(),
            gauges: RefCell::default(),
        }
    }

    /// For a slice of one of so many backlogs that are being worked off.
    pub fn for_slice(allowance: &Arc<Allowance>, sharers: u32) -> Self {
        Self { sharers: Some(sharers.max(1)), ..Self::new(allowance) }
    }

    /// Raises the limits for rows that are new in this epoch.
    pub fn earn(&self, rows: &Batch) {
        self.earn_for(rows.len(), rows.size_bytes());
    }

    pub fn earn_for(&self, rows: usize, bytes: usize) {
        let limits = &self.allowance.limits;
        let bytes = rows * limits.free_bytes_per_row + bytes * limits.free_growth;
        self.earned_bytes.set(self.earned_bytes.get() + bytes);
        self.earned_cpu.set(self.earned_cpu.get() + limits.cpu_per_row * rows as u32);
    }

    /// Reserves memory for a slice of a backlog of this size, and says how large it may be.
    pub fn room_for_slice(&self, backlog_bytes: usize) -> usize {
        let wanted = backlog_bytes.saturating_sub(self.free_bytes()).min(self.extra_bytes());
        self.free_bytes() + if self.allowance.reserve(wanted) { wanted } else { 0 }
    }

    pub fn allowance(&self) -> &Allowance {
        &self.allowance
    }

    pub fn allow_stop(&self, can_stop: bool) {
        self.can_stop.set(can_stop);
    }

    /// False if the input cannot be divided, so that the work has to be done.
    pub fn can_stop(&self) -> bool {
        self.can_stop.get()
    }

    /// Gives the work up.
    pub fn stop(&self) {
        self.has_stopped.set(true);
        if !self.has_overrun.replace(true) && self.sharers.is_none() {
            self.allowance.note_overrun();
        }
    }

    pub fn has_stopped(&self) -> bool {
        self.has_stopped.get()
    }

    /// Whether work was stopped since the last call.
    pub fn take_stop(&self) -> bool {
        self.has_stopped.take()
    }

    /// Whether an operator is to go on. Stops it if it may, and its time is up.
    pub fn has_time(&self) -> bool {
        if self.can_stop() && self.stopwatch.roughly_elapsed() >= self.allowed_cpu() {
            self.stop();
        }
        !self.has_stopped()
    }

    /// Counts what an operator is about to make or read, and says whether there is room for it.
    #[inline]
    pub fn has_room(&self, bytes: usize) -> bool {
        let mut made = self.made.get();
        let has_room = self.admit(&mut made, bytes);
        self.made.set(made);
        has_room
    }

    /// As [`Self::has_room`], but the lack of it stops the operator if it may, and else is ignored.
    #[inline]
    pub fn make(&self, bytes: usize) -> bool {
        if !self.has_room(bytes) && self.can_stop() {
            self.stop();
        }
        !self.has_stopped()
    }

    #[inline]
    fn admit(&self, made: &mut Made, bytes: usize) -> bool {
        made.bytes = made.bytes.saturating_add(bytes);
        let extra = made.bytes.saturating_sub(self.free_bytes());
        if extra <= made.reserved_bytes {
            return true;
        }
        let more = extra - made.reserved_bytes + GRANT_BYTES;
        let is_granted = extra <= self.extra_bytes() && self.allowance.reserve(more);
        made.reserved_bytes += if is_granted { more } else { 0 };
        is_granted
    }

    fn free_bytes(&self) -> usize {
        self.allowance.limits.free_bytes + self.earned_bytes.get()
    }

    fn extra_bytes(&self) -> usize {
        self.allowance.limits.bytes / self.sharers.unwrap_or(1) as usize
    }

    fn allowed_cpu(&self) -> Duration {
        let divisor = self.sharers.map_or(1, |sharers| sharers * SLICE_CPU_DIVISOR);
        self.allowance.cpu() / divisor + self.earned_cpu.get()
    }

    pub fn made_bytes(&self) -> usize {
        self.made.get().bytes + self.gauges.borrow().iter().map(|it| it.made.bytes).sum::<usize>()
    }

    /// It has run since the meter was made.
    pub fn stopwatch(&self) -> Stopwatch {
        self.stopwatch
    }

    /// Takes over the charges of another meter of the same task.
    pub fn absorb(&self, other: &Self) {
        for (id, gauge) in other.gauges.borrow().iter().enumerate() {
            self.gauge(id).spent += gauge.spent;
        }
    }

    /// The greater of the shares of its time and of its room that the task has used so far.
    pub fn load(&self) -> f64 {
        let room = self.free_bytes() + self.extra_bytes();
        let time = self.stopwatch.elapsed().div_duration_f64(self.allowed_cpu());
        time.max(self.made_bytes() as f64 / room as f64)
    }

    /// As [`Scalar::try_evaluate`] of all rows.
    pub fn try_evaluate(
        &self,
        (id, scalar): (ExprId, &Scalar),
        columns: &[ArrayRef],
        rows: usize,
    ) -> Result<ArrayRef> {
        self.measure(id, Request { scalar, columns, start: 0, rows, is_tentative: true })
    }

    /// As [`Scalar::evaluate`].
    pub fn evaluate(
        &self,
        (id, scalar): (ExprId, &Scalar),
        columns: &[ArrayRef],
        rows: usize,
    ) -> Evaluated {
        scalar.evaluate_by(rows, &mut |start, rows| {
            self.measure(id, Request { scalar, columns, start, rows, is_tentative: false })
        })
    }

    fn measure(&self, id: ExprId, request: Request) -> Result<ArrayRef> {
        let Request { scalar, columns, mut start, rows, is_tentative } = request;
        if scalar.is_trivial() || rows == 0 {
            return scalar.try_evaluate(columns, start, rows);
        }
        let (mut gauge, end, mut parts) = (self.gauge(id), start + rows, Vec::new());
        let made_before = gauge.made.bytes;
        while start < end {
            if self.can_stop() && (gauge.is_too_large || gauge.spent >= self.allowed_cpu()) {
                self.stop();
                return Ok(new_null_array(scalar.data_type(), rows));
            }
            if is_tentative && gauge.made.bytes - made_before > MAX_TENTATIVE_BYTES {
                return Err(Code::LIMIT_EXCEEDED.error("an expression makes too much"));
            }
            let stride = if scalar.handles_text() { gauge.stride_rows } else { PLAIN_STRIDE_ROWS };
            let (count, stopwatch) = (stride.min(end - start), Stopwatch::start());
            let (values, took) = (scalar.try_evaluate(columns, start, count), stopwatch.elapsed());
            gauge.spent += took;
            parts.push(values?);
            if scalar.handles_text() {
                let bytes = columns_bytes(&parts[parts.len() - 1..]);
                gauge.is_too_large = !self.admit(&mut gauge.made, bytes);
                gauge.stride_rows = match took < QUICK_STRIDE && bytes < SMALL_STRIDE_BYTES {
                    true => stride.max(count * STRIDE_GROWTH),
                    false => count.div_ceil(2),
                };
            }
            start += count;
        }
        Ok(joined(&parts))
    }

    fn gauge(&self, id: ExprId) -> RefMut<'_, Gauge> {
        let mut gauges = self.gauges.borrow_mut();
        if gauges.len() <= id {
            gauges.resize(id + 1, Gauge { stride_rows: FIRST_STRIDE_ROWS, ..Gauge::default() });
        }
        RefMut::map(gauges, |gauges| &mut gauges[id])
    }

    /// The charges of a task that took `total` in all.
    pub fn charges(&self, task: TaskId, total: Duration) -> Vec<Charge> {
        let charge = |(id, gauge): (_, &Gauge)| Charge { task, expr: Some(id), spent: gauge.spent };
        let gauges = self.gauges.borrow();
        let mut charges: Vec<_> =
            gauges.iter().enumerate().map(charge).filter(|it| !it.spent.is_zero()).collect();
        let spent = total.saturating_sub(charges.iter().map(|it| it.spent).sum());
        charges.push(Charge { task, expr: None, spent });
        charges
    }
}
