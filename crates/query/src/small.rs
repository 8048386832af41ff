//! The shortest path, for a few rows of a view or keyed table that this node has.
//!
//! Most of such a read's time would go on passing it from thread to thread. So it is done in one
//! piece: by the caller if the rows are in memory, and else by one thread that may wait for the disk.
//! Only comparisons, and plain columns or one row of [totals](Totals), are taken, so that it cannot take long. Whatever turns out to
//! be too large, or fails, starts again on the [direct path](crate::direct).

mod totals;

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::{concat_batches, filter_record_batch};
use arrow::datatypes::SchemaRef;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::Operator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
use datafusion::logical_expr::{Expr, LogicalPlan};
use futures::FutureExt;
use tidemark_base::{GroupId, RelationId, env};
use tidemark_dataflow::Read;
use tidemark_node::{Node, Snapshot};
use tidemark_sql::batch::batch_of;
use tidemark_sql::{Arguments, compile};
use tidemark_state::StateRead;

use self::totals::Totals;
use crate::Engine;
use crate::direct::window;
use crate::lanes::Class;
use crate::tables::Source;

/// It looks at no more stored entries than this.
const MAX_ENTRIES: usize = 512;
const MAX_PARTITIONS: usize = 32;
const MAX_CONDITION_PARTS: usize = 200;

/// A bound statement of this form.
pub(crate) struct SmallRead {
    relation: RelationId,
    /// The relation's columns that are read, and their names.
    projection: Vec<usize>,
    schema: DFSchema,
    condition: Option<Expr>,
    /// The places among those of the result's columns.
    outputs: Vec<usize>,
    /// Given if the result is computed from those instead.
    totals: Option<Totals>,
    /// How many rows are skipped, and then given.
    window: (usize, usize),
}

/// One run of it, with its partitions open.
pub(crate) struct Opened {
    statement: Arc<SmallRead>,
    condition: Option<Expr>,
    read: Read,
    states: Vec<Arc<dyn StateRead>>,
    is_at_hand: bool,
}

impl SmallRead {
    pub(crate) fn of(plan: &LogicalPlan) -> Option<Self> {
        let (plan, window) = match plan {
            LogicalPlan::Limit(limit) => (&*limit.input, window(limit)?),
            plan => (plan, (0, usize::MAX)),
        };
        let LogicalPlan::Projection(wanted) = plan else { return None };
        let aggregate = totals::aggregate_below(wanted);
        let (plan, condition) = match &**aggregate.map_or(&wanted.input, |it| &it.input) {
            LogicalPlan::Filter(filter) => (&*filter.input, Some(&filter.predicate)),
            plan => (plan, None),
        };
        let LogicalPlan::TableScan(scan) = plan else { return None };
        let Source::Relation(relation) = Source::of(scan)? else { return None };
        if relation.is_stream() || relation.is_load_ledger() || !condition.is_none_or(is_quick) {
            return None;
        }
        let place = |column| plan.schema().maybe_index_of_column(column);
        let outputs = wanted.expr.iter().map(|expr| match expr {
            Expr::Alias(alias) => place(alias.expr.try_as_col()?),
            expr => place(expr.try_as_col()?),
        });
        let outputs: Vec<_> = match aggregate {
            Some(it) => {
                it.aggr_expr.iter().flat_map(Expr::column_refs).map(place).collect::<Option<_>>()?
            }
            None => outputs.collect::<Option<_>>()?,
        };
        let tested = condition.iter().flat_map(|it| it.column_refs()).map(place);
        let mut projection = [outputs.clone(), tested.collect::<Option<_>>()?].concat();
        projection.sort_unstable();
        projection.dedup();
        let fields = plan.schema().as_arrow().project(&projection).ok()?;
        let schema = DFSchema::try_from_qualified_schema(scan.table_name.clone(), &fields).ok()?;
        let totals =
            aggregate.map_or(Some(None), |it| Totals::of(it, &wanted.expr, &schema).map(Some))?;
        Some(Self {
            relation: relation.id,
            schema,
            totals,
            condition: condition.cloned(),
            outputs: outputs.iter().map(|it| projection.partition_point(|at| at < it)).collect(),
            projection,
            window,
        })
    }

    /// `None` if this run has to take another path.
    pub(crate) fn open(
        self: &Arc<Self>,
        node: &Node,
        arguments: &Arguments,
        snapshot: &Snapshot,
    ) -> Option<Opened> {
        let condition = self.condition.clone().map(|it| arguments.apply_to(it)).transpose().ok()?;
        let read = node.known_plan(snapshot)?.read_by(
            self.relation,
            &self.projection,
            condition.as_slice(),
            snapshot.partitions(),
            |it| snapshot.expiry_time(it),
        );
        let (read, is_tiny) =
            (read.ok()?, snapshot.estimated_rows(self.relation) <= MAX_ENTRIES as u64);
        let partitions = read.partitions();
        let is_small = !read.skips() && (is_tiny || read.fixes_keys());
        if !is_small
            || partitions.len() > MAX_PARTITIONS
            || read.whole_deferred(snapshot.queues()).is_some()
        {
            return None;
        }
        let open = |partition| {
            node.is_fit_to_read(GroupId::State(partition)).then_some(())?;
            node.read_partition(snapshot, partition).now_or_never()?.ok()
        };
        let states: Vec<_> = partitions.into_iter().map(open).collect::<Option<_>>()?;
        let is_at_hand = states.iter().all(|state| read.is_at_hand(&**state, snapshot.queues()));
        let read = read.within(node.query_budget().clone());
        Some(Opened { statement: self.clone(), condition, read, states, is_at_hand })
    }
}

impl Opened {
    /// All its rows, under this schema, unless it has to take another path after all.
    pub(crate) async fn run(self, engine: &Engine, schema: &SchemaRef) -> Option<RecordBatch> {
        if self.is_at_hand {
            return self.rows(schema);
        }
        let (threads, schema) = (&engine.lanes.of(Class::Cheap).threads, schema.clone());
        threads.spawn_blocking(move || self.rows(&schema)).await.ok()?
    }

    fn rows(self, schema: &SchemaRef) -> Option<RecordBatch> {
        let SmallRead { outputs, window: (skip, fetch), schema: names, .. } = &*self.statement;
        let batches = env::contain(|| self.read.few_rows(&self.states, MAX_ENTRIES)).ok()??;
        let mut rows = match <[RecordBatch; 1]>::try_from(batches) {
            Ok([only]) => only,
            Err(all) => concat_batches(names.inner(), &all).ok()?,
        };
        if let Some(condition) = self.condition.filter(|_| rows.num_rows() > 0) {
            let kept = compile(&condition, names).ok()?.evaluate(&rows).ok()?;
            let kept = kept.into_array(rows.num_rows()).ok()?;
            rows = filter_record_batch(&rows, kept.as_boolean_opt()?).ok()?;
        }
        let (columns, all) = match &self.statement.totals {
            Some(totals) => (totals.of_rows(&rows)?, 1),
            None => {
                (outputs.iter().map(|&place| rows.column(place).clone()).collect(), rows.num_rows())
            }
        };
        let skipped = all.min(*skip);
        let count = (all - skipped).min(*fetch);
        batch_of(schema, columns.iter().map(|it| it.slice(skipped, count)).collect(), count).ok()
    }
}

/// Whether a condition is short, and has nothing slower than a comparison, a cast or a shift in time.
fn is_quick(condition: &Expr) -> bool {
    let mut parts = 0;
    let visited = condition.apply(|part| {
        let is_quick = match part {
            Expr::ScalarFunction(call) => {
                matches!(
                    call.name(),
                    "cast" | "now" | "canonical" | "add_interval" | "subtract_interval"
                )
            }
            Expr::BinaryExpr(it) => matches!(it.op, Eq | NotEq | Lt | LtEq | Gt | GtEq | And | Or),
            Expr::Column(_) | Expr::Literal(..) | Expr::Placeholder(_) | Expr::Cast(_) => true,
            Expr::InList(_) | Expr::Not(_) | Expr::IsNull(_) | Expr::IsNotNull(_) => true,
            _ => false,
        };
        parts += 1;
        Ok(match is_quick && parts <= MAX_CONDITION_PARTS {
            true => TreeNodeRecursion::Continue,
            false => TreeNodeRecursion::Stop,
        })
    });
    visited.is_ok_and(|it| it == TreeNodeRecursion::Continue)
}
