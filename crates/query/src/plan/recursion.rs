//! WITH RECURSIVE: a query for each round, with the rows so far on the gateway.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::logical_expr::{LogicalPlan, RecursiveQuery, TableScan};
use futures::TryStreamExt;
use tidemark_base::{Code, Error, Result};
use tidemark_sql::batch::size_bytes;
use tidemark_sql::{WorkTable, error, external};

use crate::leaf::{positional, relabel, stand_in};
use crate::run::Context;
use crate::tables::{Source, visit};

const MAX_ROUNDS: usize = 10_000;
/// The rows are kept, joined into one batch, and held.
const COPIES: usize = 3;

/// A plan with a table of its rows in the place of each recursive query.
pub(crate) async fn remove(context: &Arc<Context>, mut plan: LogicalPlan) -> Result<LogicalPlan> {
    while let Some(query) = outermost(&plan) {
        let table = Box::pin(run(context, &query)).await?;
        let replaced = plan.transform_down_with_subqueries(|node| {
            Ok(match matches!(&node, LogicalPlan::RecursiveQuery(it) if it.name == query.name) {
                true => Transformed::new(table.clone(), true, TreeNodeRecursion::Jump),
                false => Transformed::no(node),
            })
        });
        plan = replaced.map_err(error)?.data;
    }
    Ok(plan)
}

fn outermost(plan: &LogicalPlan) -> Option<RecursiveQuery> {
    let mut found = None;
    visit(plan, |node| {
        if let (LogicalPlan::RecursiveQuery(query), None) = (node, &found) {
            found = Some(query.clone());
        }
    });
    found
}

async fn run(context: &Arc<Context>, query: &RecursiveQuery) -> Result<LogicalPlan> {
    let (mut all, mut memory) = (Vec::new(), context.engine.node.query_budget().charge(0));
    let mut round = LogicalPlan::clone(&query.static_term);
    for number in 0..=MAX_ROUNDS {
        let (plan, earlier) = (super::plan(context, round).await?, all.len());
        let mut rows = super::execute(context, &plan, "for a round of WITH RECURSIVE").await?;
        while let Some(batch) = rows.try_next().await? {
            memory.try_grow(COPIES * size_bytes(&batch))?;
            all.extend((batch.num_rows() > 0).then_some(batch));
        }
        // The second part runs at least once, as it may have rows of its own.
        if all.len() == earlier && number > 0 {
            let source = Arc::new(listed(&all, &positional(&query.schema))?);
            return super::hold_bound(context, stand_in(&query.name, source, &query.schema)?).await;
        }
        round = next_round(query, &all, earlier)?;
    }
    let message = format!("WITH RECURSIVE has not ended after {MAX_ROUNDS} rounds");
    Err(Code::LIMIT_EXCEEDED.error(message))
}

/// The last round has given the batches from `earlier` on.
fn next_round(query: &RecursiveQuery, all: &[RecordBatch], earlier: usize) -> Result<LogicalPlan> {
    let filled = LogicalPlan::clone(&query.recursive_term).transform_down_with_subqueries(|node| {
        let LogicalPlan::TableScan(scan) = &node else { return Ok(Transformed::no(node)) };
        let rows = match scan.source.downcast_ref::<WorkTable>() {
            Some(table) if table.query == query.name && table.is_whole => all,
            Some(table) if table.query == query.name => &all[earlier..],
            _ => return Ok(Transformed::no(node)),
        };
        let source = Arc::new(listed(rows, &scan.source.schema()).map_err(external)?);
        Ok(Transformed::yes(LogicalPlan::TableScan(TableScan { source, ..scan.clone() })))
    });
    Ok(filled.map_err(error)?.data)
}

fn listed(batches: &[RecordBatch], schema: &SchemaRef) -> Result<Source> {
    let batches = batches.iter().map(|batch| relabel(batch.clone(), schema));
    let batches = batches.collect::<Result<Vec<_>>>()?;
    concat_batches(schema, &batches).map(Source::Listed).map_err(Error::internal)
}
