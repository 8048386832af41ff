//! Cutting an optimized plan into fragments and a rest for the gateway.
//!
//! From each scan upwards, a fragment takes every filter, projection and broadcast join, and then
//! one operator that reduces its rows: the first half of an aggregate, a top-N or a limit.
//! Cutting runs the small side of each join, so its size and its keys are known, not guessed.

use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{
    Expr, FetchType, JoinType, Limit, LogicalPlan, Projection, SkipType, TableScan, TableSource,
    lit,
};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use tidemark_base::{Error, Result};
use tidemark_catalog::ColumnType;
use tidemark_sql::{error, opaque};

use crate::fragment::Fragment;
use crate::leaf::Leaf;
use crate::run::Context;
use crate::scan::Scan;
use crate::tables::Source;
use crate::{Rows, broadcast, subqueries, two_phase};

/// Without statistics, a filter is taken to keep one row in this many, and an aggregate likewise.
const ASSUMED_REDUCTION: u64 = 5;
const ORDINALS_PER_BATCH: i64 = 8192;

/// A part of the plan, and about how many rows it gives.
pub(crate) struct Part {
    pub(crate) place: Place,
    pub(crate) rows: u64,
}

pub(crate) enum Place {
    Gateway(LogicalPlan),
    /// It can still take more operators.
    Nodes(Box<Fragment>),
}

impl Part {
    pub(crate) fn at_gateway(self, context: &Arc<Context>) -> Result<LogicalPlan> {
        match self.place {
            Place::Gateway(plan) => Ok(plan),
            Place::Nodes(fragment) => fragment.gather(context, self.rows),
        }
    }
}

/// The gateway's part of a bound plan.
pub(crate) fn plan(
    context: &Arc<Context>,
    bound: LogicalPlan,
) -> BoxFuture<'_, Result<LogicalPlan>> {
    async move {
        let optimized = context.lane().optimize(subqueries::evaluate(context, bound).await?)?;
        cut(context, hide_padded_constants(optimized)?).await?.at_gateway(context)
    }
    .boxed()
}

/// DataFusion takes a constant column for constant even after an outer join has padded it with
/// NULLs, and then skips sorting by it.
fn hide_padded_constants(plan: LogicalPlan) -> Result<LogicalPlan> {
    let hidden = plan.transform_up(|node| {
        let LogicalPlan::Join(join) = &node else { return Ok(Transformed::no(node)) };
        let left_columns = join.left.schema().fields().len();
        let padded = match join.join_type {
            JoinType::Left => left_columns..usize::MAX,
            JoinType::Right => 0..left_columns,
            JoinType::Full => 0..usize::MAX,
            _ => return Ok(Transformed::no(node)),
        };
        let columns = node.schema().iter().enumerate().map(|(index, (table, field))| {
            let column = Expr::from((table, field));
            match ColumnType::holding(field.data_type())
                .filter(|it| padded.contains(&index) && it.arrow() == *field.data_type())
            {
                Some(data_type) => {
                    opaque(column, data_type).alias_qualified(table.cloned(), field.name())
                }
                None => column,
            }
        });
        Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(
            columns.collect(),
            Arc::new(node),
        )?)))
    });
    Ok(hidden.map_err(error)?.data)
}

/// Starts the gateway's part of a plan, as a stage that EXPLAIN lists under `purpose`.
pub(crate) async fn execute(
    context: &Arc<Context>,
    plan: &LogicalPlan,
    purpose: &str,
) -> Result<(String, Rows)> {
    let stage = context.add_stage(format!("on the gateway, {purpose}"), plan);
    let rows = if context.only_plans() {
        stream::empty().boxed()
    } else {
        context.lane().execute(plan).await?
    };
    Ok((stage.name(), stage.count(rows)))
}

fn cut(context: &Arc<Context>, node: LogicalPlan) -> BoxFuture<'_, Result<Part>> {
    async move {
        if let LogicalPlan::TableScan(scan) = node {
            return scanned(context, scan);
        }
        let mut inputs = Vec::new();
        for input in node.inputs() {
            inputs.push(cut(context, input.clone()).await?);
        }
        let rows = estimate(&node, &inputs);
        let place = match (node, inputs.pop(), inputs.pop()) {
            (LogicalPlan::Join(join), Some(right), Some(left)) => {
                broadcast::join(context, join, left, right).await?
            }
            (node, Some(Part { place: Place::Nodes(fragment), rows: input_rows }), None) => {
                extend(context, *fragment, node, input_rows, rows)?
            }
            (node, last, before) => {
                let inputs = inputs
                    .into_iter()
                    .chain(before)
                    .chain(last)
                    .map(|input| input.at_gateway(context));
                Place::Gateway(with_inputs(node, inputs.collect::<Result<_>>()?)?)
            }
        };
        Ok(Part { place, rows })
    }
    .boxed()
}

/// Gives a fragment as much of `node` as it can do.
fn extend(
    context: &Arc<Context>,
    fragment: Fragment,
    node: LogicalPlan,
    input_rows: u64,
    rows: u64,
) -> Result<Place> {
    let on_top =
        |node: LogicalPlan, fragment: &Fragment| with_inputs(node, vec![fragment.plan.clone()]);
    let reducer = match &node {
        _ if !fragment.can_take(&node) => None,
        LogicalPlan::Filter(_) | LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {
            let plan = on_top(node, &fragment)?;
            return Ok(Place::Nodes(Box::new(fragment.topped(plan))));
        }
        LogicalPlan::Aggregate(aggregate) => match two_phase::split(aggregate, &fragment.plan)? {
            None => None,
            Some((first, second)) => {
                return Ok(Place::Gateway(
                    second.over(fragment.topped(first).gather(context, rows)?)?,
                ));
            }
        },
        LogicalPlan::Sort(sort) if sort.fetch.is_some() => Some(node.clone()),
        LogicalPlan::Limit(limit) => last_row(limit).map(|fetch| {
            LogicalPlan::Limit(Limit {
                skip: None,
                fetch: Some(Box::new(lit(fetch))),
                input: limit.input.clone(),
            })
        }),
        _ => None,
    };
    let input = match reducer.map(|reducer| on_top(reducer, &fragment)).transpose()? {
        Some(plan) => fragment.topped(plan).gather(context, rows)?,
        None => fragment.gather(context, input_rows)?,
    };
    Ok(Place::Gateway(with_inputs(node, vec![input])?))
}

/// How many rows of its input a limit looks at.
fn last_row(limit: &Limit) -> Option<i64> {
    match (limit.get_skip_type().ok()?, limit.get_fetch_type().ok()?) {
        (SkipType::Literal(skip), FetchType::Literal(Some(fetch))) => {
            skip.checked_add(fetch)?.try_into().ok()
        }
        _ => None,
    }
}

/// A node over other inputs that have the same columns.
pub(crate) fn with_inputs(node: LogicalPlan, inputs: Vec<LogicalPlan>) -> Result<LogicalPlan> {
    let mut inputs = inputs.into_iter();
    let replaced = node.map_children(|old| Ok(Transformed::yes(inputs.next().unwrap_or(old))));
    Ok(replaced.map_err(error)?.data)
}

fn estimate(node: &LogicalPlan, inputs: &[Part]) -> u64 {
    let most = inputs.iter().map(|input| input.rows).max().unwrap_or(1);
    match node {
        LogicalPlan::Aggregate(aggregate) if aggregate.group_expr.is_empty() => 1,
        LogicalPlan::Filter(_) | LogicalPlan::Aggregate(_) => most.div_ceil(ASSUMED_REDUCTION),
        LogicalPlan::Limit(limit) => last_row(limit).map_or(most, |rows| most.min(rows as u64)),
        LogicalPlan::Sort(sort) => sort.fetch.map_or(most, |rows| most.min(rows as u64)),
        LogicalPlan::Join(join)
            if matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti) =>
        {
            inputs[0].rows
        }
        LogicalPlan::Union(_) => inputs.iter().fold(0, |all, input| input.rows.saturating_add(all)),
        LogicalPlan::Values(values) => values.values.len() as u64,
        _ => most,
    }
}

fn scanned(context: &Arc<Context>, scan: TableScan) -> Result<Part> {
    let source =
        Source::of(&scan).ok_or_else(|| Error::internal("a scan of an unknown source"))?.clone();
    let (schema, reader) = (source.schema(), context.clone());
    let (source, rows) = match source {
        Source::Relation(relation) => {
            let rows = context.snapshot()?.estimated_rows(relation.id).max(1);
            let units = match relation.is_stream() {
                true => None,
                false => context.share_scan(&relation, &scan.filters)?.all_local(context),
            };
            let Some(units) = units else {
                return Ok(Part {
                    place: Place::Nodes(Box::new(Fragment::new(scan, relation))),
                    rows,
                });
            };
            (
                provider_as_source(Arc::new(Scan {
                    context: reader,
                    relation,
                    units,
                    estimated_rows: rows,
                })),
                rows,
            )
        }
        Source::System(table) => {
            let epochs = crate::system::wanted_epochs(&scan.filters);
            let open = move || {
                let (context, epochs) = (reader.clone(), epochs.clone());
                stream::once(async move { table.read(&context, epochs).await }).boxed()
            };
            (provider_as_source(Arc::new(Leaf::of(schema, 1000, open))), 1000)
        }
        Source::Ordinals => {
            let rows = scan.fetch.map_or(u64::MAX, |rows| rows as u64).min(i64::MAX as u64 / 2);
            let open = move || ordinals(rows as i64);
            (provider_as_source(Arc::new(Leaf::of(schema, rows.min(1 << 40), open))), rows)
        }
    };
    Ok(Part { place: Place::Gateway(LogicalPlan::TableScan(TableScan { source, ..scan })), rows })
}

fn ordinals(count: i64) -> Rows {
    let batches = (0..count).step_by(ORDINALS_PER_BATCH as usize).map(move |start| {
        let numbers = Int64Array::from_iter_values(start..count.min(start + ORDINALS_PER_BATCH));
        RecordBatch::try_new(Source::Ordinals.schema(), vec![Arc::new(numbers)])
            .map_err(Error::internal)
    });
    stream::iter(batches).boxed()
}
