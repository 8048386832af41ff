//! What one task's expressions cost one thread in one epoch, and stopping those that run away.
//!
//! Views share tasks, so only an expression's own cost tells which of them is to blame. An
//! expression that passes a limit is *stopped*: it is NULL for the rest of the epoch. That leaves
//! the views that read it wrong, so its [`Charge`] suspends them in the same epoch.

use std::cell::{RefCell, RefMut};
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, new_null_array};
use nix::time::ClockId;
use serde::{Deserialize, Serialize};
use tidemark_base::{Error, Result};
use tidemark_catalog::{MAX_SLOW_EPOCHS, SUSPENDED};
use tidemark_sql::batch::columns_bytes;

use crate::batch::joined;
use crate::frame::ExprId;
use crate::task::TaskId;
use crate::{Evaluated, Scalar};

/// Work may make this much, this much more for each row, and this many times what it reads.
const FREE_BYTES: usize = 64 << 20;
const FREE_BYTES_PER_ROW: usize = 1024;
const MAX_GROWTH: usize = 16;
/// One value of text can take any time and space. So such an expression starts with a few rows, and
/// takes more at a time while a stride stays within these bounds.
const FIRST_STRIDE_ROWS: usize = 8;
const STRIDE_GROWTH: usize = 8;
const QUICK_STRIDE: Duration = Duration::from_millis(25);
const SMALL_STRIDE_BYTES: usize = 4 << 20;

/// The cost of one expression of a task, or of the rest of that task.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Charge {
    pub task: TaskId,
    pub expr: Option<ExprId>,
    pub spent: Duration,
    /// Why the work was left undone.
    pub stop: Option<Error>,
}

/// How much some work has made, and of how much.
#[derive(Clone, Copy, Default)]
pub(crate) struct Growth {
    pub rows: usize,
    pub read_bytes: usize,
    pub made_bytes: usize,
}

impl Growth {
    pub fn check(self) -> Result<()> {
        let Self { rows, read_bytes, made_bytes } = self;
        if made_bytes <= FREE_BYTES + rows * FREE_BYTES_PER_ROW + read_bytes * MAX_GROWTH {
            return Ok(());
        }
        Err(SUSPENDED.error(format!("it made {} MiB out of {rows} rows", made_bytes >> 20)))
    }
}

pub(crate) struct Meter {
    time_limit: Option<Duration>,
    /// By expression.
    gauges: RefCell<Vec<Gauge>>,
}

#[derive(Clone, Default)]
struct Gauge {
    spent: Duration,
    growth: Growth,
    stride_rows: usize,
    /// The CPU time that it has taken since `spent` passed the time limit.
    excess_cpu: Duration,
    stop: Option<Error>,
}

/// Some rows for which an expression is wanted.
#[derive(Clone, Copy)]
struct Request<'a> {
    scalar: &'a Scalar,
    columns: &'a [ArrayRef],
    start: usize,
    rows: usize,
    /// It has rows that a filter may reject, so their size is not held against the expression.
    is_tentative: bool,
}

impl Meter {
    /// `time_limit` is the setting `view_time_limit`.
    pub fn new(time_limit: Option<Duration>) -> Self {
        Self { time_limit, gauges: RefCell::default() }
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
        let Request { scalar, columns, start, rows, .. } = request;
        if scalar.is_trivial() || rows == 0 {
            return scalar.try_evaluate(columns, start, rows);
        }
        self.gauge(id).evaluate(request, self.time_limit)
    }

    /// Does one piece of an operator's own work, unless that has been stopped.
    pub fn run<T>(&self, work: impl FnOnce() -> T) -> Option<T> {
        let mut gauge = self.gauge(0);
        gauge.stop.is_none().then(|| gauge.time(self.time_limit, work).0)
    }

    fn gauge(&self, id: ExprId) -> RefMut<'_, Gauge> {
        let mut gauges = self.gauges.borrow_mut();
        if gauges.len() <= id {
            gauges.resize(id + 1, Gauge { stride_rows: FIRST_STRIDE_ROWS, ..Gauge::default() });
        }
        RefMut::map(gauges, |gauges| &mut gauges[id])
    }

    pub fn has_stopped(&self) -> bool {
        self.gauges.borrow().iter().any(|gauge| gauge.stop.is_some())
    }

    /// The charges of a task that took `total` in all, and that `stop` may have ended.
    pub fn charges(self, task: TaskId, total: Duration, stop: Option<Error>) -> Vec<Charge> {
        let charge = |(id, Gauge { spent, stop, .. })| Charge { task, expr: Some(id), spent, stop };
        let all = self.gauges.into_inner().into_iter().enumerate().map(charge);
        let mut charges: Vec<_> =
            all.filter(|it| !it.spent.is_zero() || it.stop.is_some()).collect();
        let spent = total.saturating_sub(charges.iter().map(|it| it.spent).sum());
        charges.push(Charge { task, expr: None, spent, stop });
        charges
    }
}

impl Gauge {
    fn evaluate(&mut self, request: Request, time_limit: Option<Duration>) -> Result<ArrayRef> {
        let Request { scalar, columns, mut start, rows, is_tentative } = request;
        let (end, mut growth, mut parts) = (start + rows, self.growth, Vec::new());
        while start < end && self.stop.is_none() {
            let count =
                if scalar.handles_text() { self.stride_rows.min(end - start) } else { rows };
            let (values, took) =
                self.time(time_limit, || scalar.try_evaluate(columns, start, count));
            parts.push(values?);
            if scalar.handles_text() {
                let read = scalar.reads().iter().map(|&it| columns[it].slice(start, count));
                let made_bytes = columns_bytes(&parts[parts.len() - 1..]);
                growth.read_bytes += columns_bytes(&read.collect::<Vec<_>>());
                growth.made_bytes += made_bytes;
                growth.rows += count;
                self.pace(count, took < QUICK_STRIDE && made_bytes < SMALL_STRIDE_BYTES);
            }
            match growth.check() {
                Ok(()) => start += count,
                Err(error) if is_tentative => return Err(error),
                Err(error) => self.stop = Some(error),
            }
        }
        self.growth = growth;
        Ok(if self.stop.is_some() {
            new_null_array(scalar.data_type(), rows)
        } else {
            joined(&parts)
        })
    }

    fn pace(&mut self, rows: usize, was_light: bool) {
        self.stride_rows =
            if was_light { self.stride_rows.max(rows * STRIDE_GROWTH) } else { rows.div_ceil(2) };
    }

    /// Stops the expression once it has taken as long as the epochs that suspend a view do. A paused
    /// or starved thread is not its fault, so past the first limit only CPU time counts.
    fn time<T>(&mut self, limit: Option<Duration>, work: impl FnOnce() -> T) -> (T, Duration) {
        let cpu = || ClockId::CLOCK_THREAD_CPUTIME_ID.now().map(Duration::from).unwrap_or_default();
        let suspect = limit.filter(|limit| self.spent > *limit).map(|limit| (limit, cpu()));
        let started = Instant::now();
        let (outcome, took) = (work(), started.elapsed());
        self.spent += took;
        if let Some((limit, before)) = suspect {
            self.excess_cpu += cpu().saturating_sub(before);
            if self.excess_cpu > limit * (MAX_SLOW_EPOCHS - 1) {
                self.stop = Some(SUSPENDED.error(format!(
                    "an expression took {MAX_SLOW_EPOCHS} times view_time_limit ({limit:?}) in one epoch"
                )));
            }
        }
        (outcome, took)
    }
}
