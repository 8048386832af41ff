//! DataFusion's filters, repartitions and joins fill a batch by its rows alone, and reserve nothing for
//! it. Where the rows have text, which may be of any length, batches are bounded by bytes here.
//!
//! A filter or repartition passes its pieces on at once, and they are joined afterwards. A join cannot
//! do that, and repeats values besides. Its batches get as many rows as suit the widest row of its
//! build side and of its first probe batch. If later probe batches are wider, it reserves for them.
//!
//! A nested-loop join is given no disk. When it spills, each thread decides alone which rows had no
//! match, and it runs its build side twice.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::error::Result as DataFusionResult;
use datafusion::execution::TaskContext;
use datafusion::execution::config::SessionConfig;
use datafusion::execution::disk_manager::{DiskManager, DiskManagerMode};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryReservation};
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::repartition::RepartitionExec;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidemark_base::Result;
use tidemark_sql::batch::size_bytes;
use tidemark_sql::error;

use crate::Rows;
use crate::leaf::Leaf;
use crate::task::blocks::{self, BATCH_ROWS};

/// Pieces are joined up to this size.
const JOINED_BYTES: usize = 1 << 20;
/// A join's batch may take one part in this many of the memory for queries, within these sizes.
const POOL_DIVISOR: usize = 32;
const JOIN_BATCH_BYTES: (usize, usize) = (2 << 20, 64 << 20);

type Plan = Arc<dyn ExecutionPlan>;

/// The same operator, with batches that are bounded by bytes if they need to be.
pub(crate) fn bound(node: Plan, task: &Arc<TaskContext>) -> DataFusionResult<Transformed<Plan>> {
    let is_join = node.is::<HashJoinExec>() || node.is::<CrossJoinExec>();
    Ok(Transformed::yes(
        match (node.downcast_ref::<FilterExec>(), node.downcast_ref::<RepartitionExec>()) {
            _ if node.is::<NestedLoopJoinExec>() => join(node, task)?,
            _ if is_join && node.children().into_iter().any(has_text) => join(node, task)?,
            _ if !has_text(&node) => return Ok(Transformed::no(node)),
            (Some(filter), _) => rejoined(Arc::new(filter.with_batch_size(1)?), task.clone()),
            (_, Some(repartition)) if !repartition.preserve_order() => {
                let (input, usual) = (repartition.input().clone(), task.clone());
                let input =
                    leaf_like(&input.clone(), move |partition| rows_of(&input, partition, &usual));
                rejoined(
                    replace_children_if_necessary(node, vec![input])?,
                    with_batch_rows(task, 1),
                )
            }
            _ => return Ok(Transformed::no(node)),
        },
    ))
}

/// The same rows in batches of about [`JOINED_BYTES`] at most. A sort fills its own by rows alone.
pub(crate) fn in_pieces(plan: &Plan, task: &Arc<TaskContext>) -> Plan {
    let pieces = |batch: RecordBatch| {
        let count = size_bytes(&batch).div_ceil(JOINED_BYTES).max(1);
        let (all, each) = (batch.num_rows(), batch.num_rows().div_ceil(count).max(1));
        let piece = move |first| Ok(batch.slice(first, each.min(all - first)));
        stream::iter((0..all).step_by(each).map(piece))
    };
    let (input, task) = (plan.clone(), task.clone());
    leaf_like(plan, move |partition| {
        rows_of(&input, partition, &task).map_ok(pieces).try_flatten().boxed()
    })
}

fn has_text(plan: &Plan) -> bool {
    plan.schema()
        .fields()
        .iter()
        .any(|it| matches!(it.data_type(), DataType::Utf8 | DataType::LargeUtf8 | DataType::Binary))
}

/// At least the text of the widest row.
pub(crate) fn widest_bytes(batch: &RecordBatch) -> usize {
    let longest = |column: &ArrayRef| match column.data_type() {
        DataType::Utf8 => column.as_string::<i32>().offsets().lengths().max(),
        DataType::LargeUtf8 => column.as_string::<i64>().offsets().lengths().max(),
        DataType::Binary => column.as_binary::<i32>().offsets().lengths().max(),
        _ => None,
    };
    batch.columns().iter().filter_map(longest).sum()
}

fn leaf_like(plan: &Plan, open: impl Fn(usize) -> Rows + Send + Sync + 'static) -> Plan {
    Arc::new(Leaf::like(plan.properties().clone(), Arc::new(open)))
}

fn rows_of(plan: &Plan, partition: usize, task: &Arc<TaskContext>) -> Rows {
    stream::iter([plan.execute(partition, task.clone())]).try_flatten().map_err(error).boxed()
}

fn with_batch_rows(task: &Arc<TaskContext>, rows: usize) -> Arc<TaskContext> {
    if rows == task.session_config().batch_size() {
        return task.clone();
    }
    context(task, task.session_config().clone().with_batch_size(rows), task.runtime_env())
}

fn without_disk(task: &TaskContext) -> DataFusionResult<Arc<TaskContext>> {
    let disk_manager = DiskManager::builder().with_mode(DiskManagerMode::Disabled).build()?.into();
    let environment = RuntimeEnv { disk_manager, ..RuntimeEnv::clone(&task.runtime_env()) };
    Ok(context(task, task.session_config().clone(), environment.into()))
}

/// Operators have their functions already, so it lists none.
fn context(
    like: &TaskContext,
    config: SessionConfig,
    runtime: Arc<RuntimeEnv>,
) -> Arc<TaskContext> {
    let (session, (scalar, higher, aggregate, window)) = (like.session_id(), Default::default());
    Arc::new(TaskContext::new(None, session, config, scalar, higher, aggregate, window, runtime))
}

/// The same rows, with small batches joined.
fn rejoined(plan: Plan, task: Arc<TaskContext>) -> Plan {
    let next = |(mut rows, mut spare): (stream::Fuse<Rows>, Option<RecordBatch>)| async move {
        let (mut taken, mut count, mut bytes) = (Vec::new(), 0, 0);
        while count < BATCH_ROWS
            && bytes < JOINED_BYTES
            && (taken.len() != 1 || count <= BATCH_ROWS / 2)
        {
            let piece = if spare.is_some() { spare.take() } else { rows.try_next().await? };
            let Some(piece) = piece else { break };
            if count > 0 && count + piece.num_rows() > BATCH_ROWS {
                spare = Some(piece);
                break;
            }
            (count, bytes) = (count + piece.num_rows(), bytes + size_bytes(&piece));
            taken.push(piece);
        }
        let joined = if taken.len() > 1 { Some(blocks::concat(&taken)?) } else { taken.pop() };
        Ok(joined.map(|joined| (joined, (rows, spare))))
    };
    leaf_like(&plan.clone(), move |partition| {
        stream::try_unfold((rows_of(&plan, partition, &task).fuse(), None), next).boxed()
    })
}

/// An input of a join, whose partitions may have been begun before the join asks for them.
struct Input {
    plan: Plan,
    task: Arc<TaskContext>,
    begun: Vec<Mutex<Option<Rows>>>,
}

impl Input {
    fn new(plan: &Plan, task: &Arc<TaskContext>) -> Arc<Self> {
        let begun = (0..plan.properties().partitioning.partition_count()).map(|_| Mutex::default());
        Arc::new(Self { plan: plan.clone(), task: task.clone(), begun: begun.collect() })
    }

    fn open(&self, partition: usize) -> Rows {
        let begun = self.begun[partition].lock().take();
        begun.unwrap_or_else(|| rows_of(&self.plan, partition, &self.task))
    }

    fn leaf(self: &Arc<Self>) -> Plan {
        let input = self.clone();
        leaf_like(&self.plan, move |partition| input.open(partition))
    }

    /// Reads ahead, by one batch or as far as there is memory. Gives the width of the widest row,
    /// unless there is none.
    async fn measure(self: Arc<Self>, partition: usize, is_whole: bool) -> Result<Option<usize>> {
        let (mut rows, memory) = (self.open(partition).fuse(), reservation(&self.task));
        let (mut read, mut widest) = (Vec::new(), None);
        while let Some(batch) = rows.try_next().await? {
            widest = widest.max((batch.num_rows() > 0).then(|| widest_bytes(&batch)));
            let goes_on =
                widest.is_none() || is_whole && memory.try_grow(size_bytes(&batch)).is_ok();
            read.push(Ok(batch));
            if !goes_on {
                break;
            }
        }
        // The join reserves for these itself.
        let read = stream::iter(read).inspect(move |_| _ = memory.free());
        *self.begun[partition].lock() = Some(read.chain(rows).boxed());
        Ok(widest)
    }
}

fn reservation(task: &TaskContext) -> MemoryReservation {
    MemoryConsumer::new("a join's batches").register(task.memory_pool())
}

struct Join {
    plan: Plan,
    probe: Arc<Input>,
    /// For each partition of the build side. The join's partitions share it if there is only one.
    widths: Vec<Shared<BoxFuture<'static, Result<Option<usize>>>>>,
}

fn join(node: Plan, task: &Arc<TaskContext>) -> DataFusionResult<Plan> {
    let [build, probe] = [0, 1].map(|side| Input::new(node.children()[side], task));
    let width = |partition| match has_text(&build.plan) {
        true => build.clone().measure(partition, true).boxed().shared(),
        false => std::future::ready(Ok(Some(0))).boxed().shared(),
    };
    let widths = (0..build.begun.len()).map(width).collect();
    let plan = replace_children_if_necessary(node, vec![build.leaf(), probe.leaf()])?;
    let join = Arc::new(Join { plan: plan.clone(), probe, widths });
    Ok(leaf_like(&plan, move |partition| {
        stream::once(join.clone().start(partition)).try_flatten().boxed()
    }))
}

impl Join {
    async fn start(self: Arc<Self>, partition: usize) -> Result<Rows> {
        let Input { plan: probe, task, begun } = &*self.probe;
        let built = self.widths[partition % self.widths.len()].clone().await?;
        let mut width = built.unwrap_or(0);
        // Most joins do not read their probe side at all if there is nothing to match.
        if has_text(probe) && built.is_some() {
            width += self.probe.clone().measure(partition, false).await?.unwrap_or(0);
        }
        let pool_bytes = match task.memory_pool().memory_limit() {
            MemoryLimit::Finite(bytes) => bytes,
            _ => usize::MAX,
        };
        let room = (pool_bytes / POOL_DIVISOR).clamp(JOIN_BATCH_BYTES.0, JOIN_BATCH_BYTES.1);
        let batch_rows = (room / width.max(1)).clamp(1, BATCH_ROWS);
        // What the join has been given since its last batch, which may all be in its next.
        let (given, memory) = (Arc::new(AtomicUsize::new(0)), reservation(task));
        let (pending, gives_text) = (given.clone(), has_text(&self.plan));
        let pieces = self.probe.open(partition).map(move |batch| {
            let batch: RecordBatch = batch?;
            let (rows, bytes) = (batch.num_rows(), size_bytes(&batch));
            let most =
                (pending.fetch_add(bytes, Relaxed) + bytes).min(bytes / rows.max(1) * batch_rows);
            memory
                .try_resize(if gives_text { most.saturating_sub(2 * room) } else { 0 })
                .map_err(error)?;
            let piece = move |start: usize| Ok(batch.slice(start, batch_rows.min(rows - start)));
            Ok::<_, tidemark_base::Error>(stream::iter((0..rows).step_by(batch_rows).map(piece)))
        });
        *begun[partition].lock() = Some(pieces.try_flatten().boxed());
        let mut task = with_batch_rows(task, batch_rows);
        if self.plan.is::<NestedLoopJoinExec>() {
            task = without_disk(&task).map_err(error)?;
        }
        let rows = rows_of(&self.plan, partition, &task);
        Ok(rows.inspect(move |_| given.store(0, Relaxed)).boxed())
    }
}
