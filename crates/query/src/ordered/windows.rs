//! Windows that are computed a whole partition at a time, as arrays. DataFusion's operator that needs
//! little memory makes a value of its own for each row, so it gets only partitions that are large.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::{concat, partition};
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::TreeNode;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::logical_expr::{Expr, LogicalPlan, WindowFrameBound, WindowFrameUnits};
use datafusion::physical_expr::window::{PlainAggregateWindowExpr, SlidingAggregateWindowExpr};
use datafusion::physical_plan::windows::BoundedWindowAggExec;
use datafusion::physical_plan::{InputOrderMode, WindowExpr};
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_base::{Error, Result, stop};
use tidemark_sql::batch::{batch_of, size_bytes};
use tidemark_sql::{Accumulate, Phase, error};

use super::{Original, Ready, evaluate};
use crate::Rows;
use crate::batching::{Plan, cut};
use crate::task::blocks::{self, BATCH_ROWS};

const MAX_PARTITION_BYTES: usize = 4 << 20;
/// The batches, their copy in one piece, and the results.
const COPIES: usize = 3;

/// Whether a window of the plan has a `FILTER`, which its operator does not show.
pub(crate) fn has_filters(plan: &LogicalPlan) -> bool {
    let is_filtered =
        |part: &Expr| Ok(matches!(part, Expr::WindowFunction(it) if it.params.filter.is_some()));
    let has_filter = |node: &LogicalPlan| {
        Ok(matches!(node, LogicalPlan::Window(it)
            if it.window_expr.iter().any(|call| call.exists(is_filtered).unwrap_or(true))))
    };
    plan.exists(has_filter).unwrap_or(true)
}

/// The same windows, if they have partitions and results of a fixed size, and none has a `FILTER`.
pub(crate) fn by_partitions(node: &Plan, task: &Arc<TaskContext>, ready: Ready) -> Option<Plan> {
    let window = node.downcast_ref::<BoundedWindowAggExec>()?;
    let calls = window.window_expr().to_vec();
    let is_plain = |call: &Arc<dyn WindowExpr>| {
        call.partition_by() == calls[0].partition_by()
            && call.field().is_ok_and(|it| it.data_type().is_primitive())
    };
    let is_flat = |key: &Arc<dyn datafusion::physical_expr::PhysicalExpr>| {
        key.data_type(&window.input().schema()).is_ok_and(|it| !it.is_nested() && !it.is_floating())
    };
    let keys = calls.first()?.partition_by();
    (window.input_order_mode == InputOrderMode::Sorted
        && !keys.is_empty()
        && keys.iter().all(is_flat)
        && calls.iter().all(is_plain))
    .then_some(())?;
    Some(Original::replaced(node, task, ready, move |input, original| {
        let memory = original.reservation("a window's partition");
        let windows = Windows { calls: calls.clone(), input, open: Vec::new(), memory, original };
        let next = |windows: Option<Windows>| async move {
            let Some(windows) = windows else { return Ok::<_, Error>(None) };
            windows.next().await.map(Some)
        };
        stream::try_unfold(Some(windows), next).try_flatten().boxed()
    }))
}

struct Windows {
    calls: Vec<Arc<dyn WindowExpr>>,
    input: Rows,
    /// The rows of the last partition so far.
    open: Vec<RecordBatch>,
    memory: MemoryReservation,
    original: Original,
}

impl Windows {
    /// The next results, and itself unless those are the last.
    async fn next(mut self) -> Result<(Rows, Option<Self>)> {
        while let Some(batch) = self.input.try_next().await? {
            let rows = batch.num_rows();
            let last = self.partitions(&batch)?.pop().unwrap_or_default();
            let bytes = self.open.iter().chain([&batch]).map(size_bytes).sum::<usize>();
            if bytes > MAX_PARTITION_BYTES || self.memory.try_resize(bytes * COPIES).is_err() {
                self.open.push(batch);
                return Ok((self.original.resume(self.open, self.memory, self.input)?, None));
            }
            // A partition that ends just where a batch does waits for the next to end too.
            if last.start == 0 {
                self.open.push(batch);
                continue;
            }
            let mut whole =
                std::mem::replace(&mut self.open, vec![batch.slice(last.start, rows - last.start)]);
            whole.push(batch.slice(0, last.start));
            return Ok((self.compute(&whole)?, Some(self)));
        }
        Ok((self.compute(&self.open)?, None))
    }

    fn partitions(&self, rows: &RecordBatch) -> Result<Vec<Range<usize>>> {
        let keys = evaluate(self.calls[0].partition_by(), rows)?;
        Ok(partition(&keys).map_err(Error::internal)?.ranges())
    }

    fn compute(&self, whole: &[RecordBatch]) -> Result<Rows> {
        if whole.iter().all(|batch| batch.num_rows() == 0) {
            return Ok(stream::empty().boxed());
        }
        let rows = blocks::concat(whole)?;
        let (partitions, mut columns) = (self.partitions(&rows)?, rows.columns().to_vec());
        for call in &self.calls {
            columns.push(results(&**call, &rows, &partitions)?);
        }
        Ok(cut(batch_of(&self.original.node.schema(), columns, rows.num_rows())?, BATCH_ROWS))
    }
}

fn results(
    call: &dyn WindowExpr,
    rows: &RecordBatch,
    partitions: &[Range<usize>],
) -> Result<ArrayRef> {
    if let Some((totals, before, after)) = moving_total(call) {
        let frame = |all: &Range<usize>, row: usize| {
            row.saturating_sub(before).max(all.start)
                ..row.saturating_add(after).saturating_add(1).min(all.end)
        };
        let mut frames =
            partitions.iter().flat_map(|all| all.clone().map(move |row| frame(all, row)));
        return totals.over_frames(&call.evaluate_args(rows).map_err(error)?, &mut frames);
    }
    let each = partitions.iter().map(|all| {
        stop::check()?;
        call.evaluate(&rows.slice(all.start, all.len())).map_err(error)
    });
    let each = each.collect::<Result<Vec<_>>>()?;
    concat(&Vec::from_iter(each.iter().map(AsRef::as_ref))).map_err(Error::internal)
}

/// An exact sum, mean or the like of so many rows before each row and so many after, if the call is one.
fn moving_total(call: &dyn WindowExpr) -> Option<(Box<dyn Accumulate>, usize, usize)> {
    let sliding = call.as_any().downcast_ref().map(SlidingAggregateWindowExpr::get_aggregate_expr);
    let growing = || call.as_any().downcast_ref().map(PlainAggregateWindowExpr::get_aggregate_expr);
    let function = sliding.or_else(growing).filter(|it| !it.is_distinct())?;
    let frame = Some(call.get_window_frame()).filter(|it| it.units == WindowFrameUnits::Rows)?;
    let rows = |bound: &WindowFrameBound, is_start| match (bound, is_start) {
        (WindowFrameBound::CurrentRow, _) => Some(0),
        (WindowFrameBound::Preceding(ScalarValue::UInt64(rows)), true)
        | (WindowFrameBound::Following(ScalarValue::UInt64(rows)), false) => {
            Some(rows.map_or(usize::MAX, |rows| rows as usize))
        }
        _ => None,
    };
    Some((
        Phase::of(function.fun())?.of_values()?,
        rows(&frame.start_bound, true)?,
        rows(&frame.end_bound, false)?,
    ))
}
