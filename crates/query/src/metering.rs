//! DataFusion's windows keep rows without reserving memory, up to all of their input. Here the rows
//! that have gone into one and not yet come out are reserved for.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidemark_sql::batch::size_bytes;
use tidemark_sql::error;

use crate::batching;
use crate::leaf::Leaf;

/// A window copies the rows that it keeps into one batch.
const COPIES: usize = 2;

type Plan = Arc<dyn ExecutionPlan>;

/// Has the windows whose results are text reserve for one that they repeat.
pub(crate) fn meter_repeats(plan: LogicalPlan) -> Result<LogicalPlan> {
    let metered = plan.transform_up(|node| {
        let LogicalPlan::Window(mut window) = node else { return Ok(Transformed::no(node)) };
        let results = window.schema.fields().iter().skip(window.input.schema().fields().len());
        for (expr, result) in window.window_expr.iter_mut().zip(results) {
            let call = if let Expr::Alias(alias) = expr { &mut *alias.expr } else { expr };
            if let (Expr::WindowFunction(call), DataType::Utf8) = (call, result.data_type()) {
                tidemark_sql::reserve_repeats(call);
            }
        }
        Ok(Transformed::yes(LogicalPlan::Window(window)))
    });
    Ok(metered?.data)
}

/// Also [bounds](batching) the other operators' batches. It is one pass, as each hides its inputs.
pub(crate) fn meter_operators(plan: Plan, task: &Arc<TaskContext>) -> Result<Plan> {
    let metered = plan.transform_up(|node| {
        if !node.is::<WindowAggExec>() && !node.is::<BoundedWindowAggExec>() {
            return batching::bound(node, task);
        }
        let meter = |_| {
            let memory = MemoryConsumer::new("a window").register(task.memory_pool());
            Mutex::new(Meter { rows: 0, memory })
        };
        let partitions = node.properties().partitioning.partition_count();
        let meters: Arc<[_]> = (0..partitions).map(meter).collect();
        let input = batching::in_pieces(node.children()[0], task);
        let input = watched(input, task, meters.clone(), Meter::enter);
        let window = replace_children_if_necessary(node, vec![input])?;
        Ok(Transformed::yes(watched(window, task, meters, Meter::leave)))
    });
    Ok(metered?.data)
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

struct Meter {
    rows: usize,
    memory: MemoryReservation,
}

impl Meter {
    fn enter(&mut self, batch: &RecordBatch) -> Result<()> {
        self.rows += batch.num_rows();
        self.memory.try_grow(size_bytes(batch) * COPIES)
    }

    fn leave(&mut self, batch: &RecordBatch) -> Result<()> {
        let rows = batch.num_rows().min(self.rows);
        let share = self.memory.size() as u128 * rows as u128 / self.rows.max(1) as u128;
        self.rows -= rows;
        self.memory.shrink(share as usize);
        Ok(())
    }
}
