//! DataFusion's windows keep rows without reserving memory, up to all of their input. Here the rows
//! that have gone into one and not yet come out are reserved for, and so are the texts that it has
//! repeated for them.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidemark_sql::batch::{can_be_long, size_bytes};
use tidemark_sql::error;
use tidemark_sql::repeats::{self, RESULT_COPIES, Tally, tallying};

use crate::batching::{self, Pieces};
use crate::leaf::Leaf;
use crate::ordered::{self, Ready};

/// A window copies the rows that it keeps into one batch.
const COPIES: usize = 2;
/// A window that gives text takes so many rows at a time, as each may get a long one.
const TEXT_BATCH_ROWS: usize = 1024;
/// The series of so many rows are made at a time.
const SERIES_BATCH_ROWS: usize = 64;
/// It may repeat this much without a reservation, as any batch may be that large.
const ORDINARY_BYTES: usize = 4 << 20;
/// Memory for repeats is reserved in steps of this size.
const GRANT_BYTES: usize = 256 << 10;

type Plan = Arc<dyn ExecutionPlan>;

/// Has the windows whose results can be long tally those that they repeat.
pub(crate) fn meter_repeats(plan: LogicalPlan) -> Result<LogicalPlan> {
    let metered = plan.transform_up(|node| {
        let LogicalPlan::Window(mut window) = node else { return Ok(Transformed::no(node)) };
        let results = window.schema.fields().iter().skip(window.input.schema().fields().len());
        for (expr, result) in window.window_expr.iter_mut().zip(results) {
            if let Expr::WindowFunction(mut call) = expr.clone().unalias()
                && can_be_long(result.data_type())
            {
                repeats::tally_results(&mut call);
                *expr = Expr::WindowFunction(call).alias(result.name());
            }
        }
        Ok(Transformed::yes(LogicalPlan::Window(window)))
    });
    Ok(metered?.data)
}

/// Also [bounds](batching) the other operators' batches. It is one pass, as each hides its inputs.
pub(crate) fn meter_operators(
    plan: Plan,
    task: &Arc<TaskContext>,
    pieces: Pieces,
    windows_have_filters: bool,
) -> Result<Plan> {
    let own = task.clone();
    let ready: Ready = Arc::new(move |node| Ok(metered(node, &own, pieces)?.data));
    let all = plan.transform_up(|node| {
        let by_partitions =
            || ordered::by_partitions(&node, task, ready.clone()).filter(|_| !windows_have_filters);
        match ordered::by_runs(&node, task, pieces, ready.clone()).or_else(by_partitions) {
            Some(quicker) => Ok(Transformed::yes(quicker)),
            None => metered(node, task, pieces),
        }
    });
    Ok(all?.data)
}

fn metered(node: Plan, task: &Arc<TaskContext>, pieces: Pieces) -> Result<Transformed<Plan>> {
    if makes_series(&node)? {
        let input = batching::in_pieces(node.children()[0], task, SERIES_BATCH_ROWS);
        return replace_children_if_necessary(node, vec![input]).map(Transformed::yes);
    }
    if !node.is::<WindowAggExec>() && !node.is::<BoundedWindowAggExec>() {
        return batching::bound(node, task, pieces);
    }
    let meter = |_| {
        let memory = MemoryConsumer::new("a window").register(task.memory_pool());
        Mutex::new(Meter { rows: 0, repeated_bytes: 0, repeats: memory.new_empty(), memory })
    };
    let partitions = node.properties().partitioning.partition_count();
    let meters: Arc<[_]> = (0..partitions).map(meter).collect();
    let (input, schema) = (node.children()[0], node.schema());
    let mut results = schema.fields().iter().skip(input.schema().fields().len());
    let gives_text = results.any(|result| can_be_long(result.data_type()));
    let input =
        batching::in_pieces(input, task, if gives_text { TEXT_BATCH_ROWS } else { usize::MAX });
    let input = watched(input, task, meters.clone(), Meter::enter);
    let window = replace_children_if_necessary(node, vec![input])?;
    let window = if gives_text { tallied(window, task, meters.clone()) } else { window };
    Ok(Transformed::yes(watched(window, task, meters, Meter::leave)))
}

fn makes_series(node: &Plan) -> Result<bool> {
    let is_series = |part: &Arc<dyn PhysicalExpr>| {
        Ok(part.downcast_ref::<ScalarFunctionExpr>().is_some_and(|call| call.name() == "series"))
    };
    let mut columns = node.downcast_ref::<ProjectionExec>().into_iter().flat_map(|it| it.expr());
    columns.try_fold(false, |found, column| Ok(found || column.expr.exists(is_series)?))
}

/// The same operator, with each partition's batches shown to its meter.
fn watched(
    plan: Plan,
    task: &Arc<TaskContext>,
    meters: Arc<[Mutex<Meter>]>,
    note: fn(&mut Meter, &RecordBatch) -> Result<()>,
) -> Plan {
    let (properties, task) = (plan.properties().clone(), task.clone());
    let open = move |partition: usize| {
        let meters = meters.clone();
        let rows = stream::iter([plan.execute(partition, task.clone())]).try_flatten();
        let noted = move |batch| note(&mut meters[partition].lock(), &batch).map(|()| batch);
        rows.map(move |batch| batch.and_then(&noted).map_err(error)).boxed()
    };
    Arc::new(Leaf::like(properties, Arc::new(open)))
}

/// The same window, with the texts that each partition repeats shown to its meter.
fn tallied(window: Plan, task: &Arc<TaskContext>, meters: Arc<[Mutex<Meter>]>) -> Plan {
    let task = task.clone();
    batching::leaf_like(&window.clone(), move |partition| {
        let (mut rows, meters) = (batching::rows_of(&window, partition, &task), meters.clone());
        let tally: Tally = Arc::new(move |bytes| meters[partition].lock().repeat(bytes));
        stream::poll_fn(move |waker| tallying(&tally, || rows.poll_next_unpin(waker))).boxed()
    })
}

struct Meter {
    rows: usize,
    memory: MemoryReservation,
    repeated_bytes: usize,
    repeats: MemoryReservation,
}

impl Meter {
    fn enter(&mut self, batch: &RecordBatch) -> Result<()> {
        self.rows += batch.num_rows();
        self.memory.try_grow(size_bytes(batch) * COPIES)
    }

    fn repeat(&mut self, bytes: usize) -> Result<()> {
        self.repeated_bytes = self.repeated_bytes.saturating_add(bytes);
        let wanted = self.repeated_bytes.saturating_sub(ORDINARY_BYTES * RESULT_COPIES);
        match wanted.checked_sub(self.repeats.size()) {
            Some(lacking @ 1..) => self.repeats.try_grow(lacking.max(GRANT_BYTES)),
            _ => Ok(()),
        }
    }

    fn leave(&mut self, batch: &RecordBatch) -> Result<()> {
        let (rows, all) = (batch.num_rows().min(self.rows), self.rows.max(1));
        let share = |bytes: usize| (bytes as u128 * rows as u128 / all as u128) as usize;
        self.rows -= rows;
        self.repeated_bytes -= share(self.repeated_bytes);
        for memory in [&self.memory, &self.repeats] {
            memory.shrink(share(memory.size()));
        }
        Ok(())
    }
}
