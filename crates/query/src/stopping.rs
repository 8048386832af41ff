//! How a query's work is stopped, and kept from holding up the others' meanwhile.
//!
//! A task can be dropped only when it yields, and an operator or an expression may not yield for
//! minutes. So every task of a query runs under the query's [`Stop`], which is checked between
//! operators, in joins' conditions and in slow functions.
//!
//! The same checks notice a task that has kept its thread for too long. It then *steps aside*: it
//! keeps the thread, and the runtime goes on with a new one.

use std::any::Any;
use std::cell::Cell;
use std::fmt;
use std::pin::pin;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::task::{Poll, ready};
use std::time::Duration;

use arrow::datatypes::DataType::Boolean;
use datafusion::common::runtime::{JoinSetTracer, set_join_set_tracer};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{ColumnarValue, Expr, Join, LogicalPlan, Volatility, create_udf};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::physical_plan::execution_plan::EmissionType;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::future::{BoxFuture, poll_fn};
use futures::{FutureExt, Stream, StreamExt, stream};
use nix::time::ClockId;
use tidemark_base::{Stop, stop};
use tidemark_sql::external;
use tokio::task::coop;

/// A task steps aside once it has computed for this long without yielding.
const SLICE: Duration = Duration::from_millis(20);
/// Long enough for a new thread to take over, and short enough for a prompt stop.
const PAUSES: [Duration; 2] = [Duration::from_micros(500), Duration::from_millis(400)];
/// Checks that come faster than this read the clock less and less often, down to one in `MAX_STRIDE`.
const READ_CLOCK_EVERY: Duration = Duration::from_micros(500);
const MAX_STRIDE: u32 = 64;
const GUARD: &str = "unless_stopped";
const MAX_ANALYZED_OPERATORS: usize = 128;

/// How many tasks have stepped aside, and have yet to yield.
static ASIDE: AtomicU32 = AtomicU32::new(0);
static CORES: LazyLock<u32> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32));

thread_local! {
    /// Present while this thread polls a query's task.
    static PACE: Cell<Option<Pace>> = const { Cell::new(None) };
}

/// Its times are the thread's CPU time.
#[derive(Clone, Copy, Default)]
struct Pace {
    checks_to_skip: u32,
    stride: u32,
    last_read: Duration,
    slice_began: Option<Duration>,
    is_aside: bool,
}

/// Readies a thread that is to run queries.
pub(crate) fn prepare_thread() {
    stop::on_check(keep_pace);
    let _already_set = set_join_set_tracer(&Inheritance);
}

/// Runs a task under a signal, or under none.
pub(crate) async fn under<T>(stop: Option<Stop>, task: impl Future<Output = T>) -> T {
    let (mut task, stop) = (pin!(task), stop.unwrap_or_default());
    poll_fn(|waker| {
        let _polling = Polling(PACE.replace(Some(Pace::default())));
        stop.during(|| task.as_mut().poll(waker))
    })
    .await
}

/// Has the pace from before the poll.
struct Polling(Option<Pace>);

impl Drop for Polling {
    fn drop(&mut self) {
        if PACE.replace(self.0).is_some_and(|pace| pace.is_aside) {
            ASIDE.fetch_sub(1, Relaxed);
        }
    }
}

fn keep_pace() {
    let Some(mut pace) = PACE.get() else { return };
    match pace.checks_to_skip.checked_sub(1) {
        Some(left) => pace.checks_to_skip = left,
        None => pace.read_clock(),
    }
    PACE.set(Some(pace));
}

impl Pace {
    fn read_clock(&mut self) {
        let now = ClockId::CLOCK_THREAD_CPUTIME_ID.now().map(Duration::from).unwrap_or_default();
        let is_soon = now < self.last_read + READ_CLOCK_EVERY;
        self.stride = if is_soon { MAX_STRIDE.min(self.stride * 2 + 1) } else { 0 };
        (self.checks_to_skip, self.last_read) = (self.stride, now);
        if now >= *self.slice_began.get_or_insert(now) + SLICE {
            self.step_aside();
            self.slice_began = Some(now);
        }
    }

    /// Those that are aside rest in proportion to their number, so that together they take no more
    /// from epochs than a runtime's own threads could.
    fn step_aside(&mut self) {
        let is_new = !std::mem::replace(&mut self.is_aside, true);
        let others = ASIDE.fetch_add(is_new.into(), Relaxed).saturating_sub(*CORES);
        let pause = (SLICE * others / *CORES).clamp(PAUSES[0], PAUSES[1]);
        tokio::task::block_in_place(|| std::thread::sleep(pause));
    }
}

/// Gives the tasks that DataFusion spawns the signal of the task that spawns them.
struct Inheritance;

type Erased = Box<dyn Any + Send>;

impl JoinSetTracer for Inheritance {
    fn trace_future(&self, task: BoxFuture<'static, Erased>) -> BoxFuture<'static, Erased> {
        under(Stop::current(), task).boxed()
    }

    fn trace_block(
        &self,
        work: Box<dyn FnOnce() -> Erased + Send>,
    ) -> Box<dyn FnOnce() -> Erased + Send> {
        let stop = Stop::current().unwrap_or_default();
        Box::new(move || stop.during(work))
    }
}

/// A condition as it was before [`guard_conditions`].
pub(crate) fn unguarded(condition: &Arc<dyn PhysicalExpr>) -> &Arc<dyn PhysicalExpr> {
    let guard = condition.downcast_ref::<ScalarFunctionExpr>().filter(|it| it.name() == GUARD);
    guard.map_or(condition, |it| &it.args()[0])
}

/// A join may try its condition for minutes without giving a batch. And DataFusion works out the
/// ranges of a filter's operands, unless they are in a call, in a time that grows with their cube.
pub(crate) fn guard_conditions(plan: LogicalPlan) -> Result<LogicalPlan> {
    let guard = |condition: Expr| {
        let check =
            |args: &[ColumnarValue]| stop::check().map(|()| args[0].clone()).map_err(external);
        let (takes, volatility) = (vec![Boolean], Volatility::Immutable);
        create_udf(GUARD, takes, Boolean, volatility, Arc::new(check)).call(vec![condition])
    };
    let is_long = |condition: &Expr| {
        let mut operators = 0;
        condition.exists(|part| {
            operators += usize::from(matches!(part, Expr::BinaryExpr(_)));
            Ok(operators > MAX_ANALYZED_OPERATORS)
        })
    };
    let guarded = plan.transform_up(|node| match node {
        LogicalPlan::Join(join @ Join { filter: Some(_), .. }) => {
            let filter = join.filter.map(guard);
            Ok(Transformed::yes(LogicalPlan::Join(Join { filter, ..join })))
        }
        LogicalPlan::Filter(mut filter) if is_long(&filter.predicate)? => {
            filter.predicate = guard(filter.predicate);
            Ok(Transformed::yes(LogicalPlan::Filter(filter)))
        }
        other => Ok(Transformed::no(other)),
    });
    Ok(guarded?.data)
}

/// Checks after each operator that can give batch after batch without reading any.
pub(crate) fn guard_operators(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    let guarded = plan.transform_up(|node| {
        let multiplies = node.name().ends_with("JoinExec") || node.name() == "UnnestExec";
        Ok(match multiplies || node.properties().emission_type != EmissionType::Incremental {
            true => Transformed::yes(Arc::new(Guarded(node))),
            false => Transformed::no(node),
        })
    });
    Ok(guarded?.data)
}

/// The same operator, but it checks and may yield at each batch.
#[derive(Debug)]
struct Guarded(Arc<dyn ExecutionPlan>);

impl DisplayAs for Guarded {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for Guarded {
    fn name(&self) -> &str {
        "Guarded"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.0.properties()
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.0]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(
        self: Arc<Self>,
        mut children: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(Self(children.remove(0))))
    }

    fn execute(
        &self,
        partition: usize,
        task: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let rows = self.0.execute(partition, task)?;
        let schema = rows.schema();
        let rows = rows.map(|batch| stop::check().map_err(external).and(batch));
        Ok(Box::pin(RecordBatchStreamAdapter::new(schema, cooperative(rows))))
    }
}

/// Yields when its task has had its share. It pays for an item afterwards, since a poll that paid at
/// each level on its way down would never reach the leaf of a deep plan.
fn cooperative<T>(mut items: impl Stream<Item = T> + Unpin) -> impl Stream<Item = T> {
    stream::poll_fn(move |task| {
        drop(ready!(coop::poll_proceed(task)));
        let item = ready!(items.poll_next_unpin(task));
        if let Poll::Ready(payment) = coop::poll_proceed(task) {
            payment.made_progress();
        }
        Poll::Ready(item)
    })
}

#[cfg(test)]
mod tests {
    use datafusion::common::runtime::SpawnedTask;

    use super::*;

    #[tokio::test]
    async fn a_deep_plan_ends_and_an_endless_one_lets_others_run() {
        let nested = |leaf| (0..500).fold(leaf, |rows, _| cooperative(rows).boxed());
        assert_eq!(nested(stream::iter(0..3).boxed()).count().await, 3);
        let endless = tokio::spawn(nested(stream::repeat(1).boxed()).count());
        tokio::task::yield_now().await;
        endless.abort();
    }

    #[test]
    fn tasks_that_never_yield_let_others_run_and_end_with_their_signal() {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).on_thread_start(prepare_thread).build().unwrap();
        let (stop, (began, begun)) = (Stop::new(), std::sync::mpsc::channel());
        let spin = |_| {
            let began = began.clone();
            let endless = async move {
                began.send(()).unwrap();
                while stop::check().is_ok() {}
            };
            runtime.spawn(under(Some(stop.clone()), async { SpawnedTask::spawn(endless).await }))
        };
        let spinners = [0; 3].map(spin);
        assert_eq!(begun.iter().take(3).count(), 3);
        runtime.spawn(async move { stop.raise() });
        for spinner in spinners {
            runtime.block_on(spinner).unwrap().unwrap();
        }
    }
}
