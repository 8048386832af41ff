//! Operators that are quicker than DataFusion's on rows in a stream's stored order.
//!
//! Each takes the place of one of DataFusion's, and hands its rows to that one if they turn out not to suit it.

mod sorting;
mod windows;

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tidemark_base::{Error, Result};
use tidemark_sql::batch::size_bytes;
use tidemark_sql::error;

pub(crate) use self::sorting::by_runs;
pub(crate) use self::windows::{by_partitions, has_filters};
use crate::Rows;
use crate::batching::{Plan, leaf_like, rows_of};

/// Readies one of DataFusion's operators to run.
pub(crate) type Ready = Arc<dyn Fn(Plan) -> datafusion::error::Result<Plan> + Send + Sync>;

/// One partition of the operator whose place is taken.
#[derive(Clone)]
struct Original {
    node: Plan,
    ready: Ready,
    task: Arc<TaskContext>,
    partition: usize,
}

impl Original {
    /// An operator like `node`, each partition of which `run` makes from that of its input.
    fn replaced(
        node: &Plan,
        task: &Arc<TaskContext>,
        ready: Ready,
        run: impl Fn(Rows, Self) -> Rows + Send + Sync + 'static,
    ) -> Plan {
        let (own, task) = (node.clone(), task.clone());
        leaf_like(node, move |partition| {
            let rows = rows_of(own.children()[0], partition, &task);
            run(
                rows,
                Self { node: own.clone(), ready: ready.clone(), task: task.clone(), partition },
            )
        })
    }

    /// It is refused as soon as an operator that can spill would be.
    fn reservation(&self, purpose: &str) -> MemoryReservation {
        MemoryConsumer::new(purpose).with_can_spill(true).register(self.task.memory_pool())
    }

    /// Its result for the batches that were taken, whose memory goes as it takes them, and the rest.
    fn resume(
        &self,
        taken: Vec<RecordBatch>,
        memory: MemoryReservation,
        rest: Rows,
    ) -> Result<Rows> {
        let release = move |batch: RecordBatch| {
            memory.shrink(size_bytes(&batch).min(memory.size()));
            Ok(batch)
        };
        let rows = Mutex::new(Some(stream::iter(taken).map(release).chain(rest).boxed()));
        let again = || stream::iter([Err(Error::internal("an operator has read its input twice"))]);
        let input = leaf_like(self.node.children()[0], move |_| {
            rows.lock().take().unwrap_or_else(|| again().boxed())
        });
        let node =
            replace_children_if_necessary(self.node.clone(), vec![input]).and_then(&*self.ready);
        Ok(rows_of(&node.map_err(error)?, self.partition, &self.task))
    }
}

fn evaluate<'a>(
    exprs: impl IntoIterator<Item = &'a Arc<dyn PhysicalExpr>>,
    batch: &RecordBatch,
) -> Result<Vec<ArrayRef>> {
    let values = exprs.into_iter().map(|expr| expr.evaluate(batch)?.into_array(batch.num_rows()));
    values.collect::<Result<_, _>>().map_err(error)
}
