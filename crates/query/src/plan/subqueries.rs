//! A plan without subqueries.
//!
//! Scalar and EXISTS subqueries that do not depend on the outer row run first, and become constants.
//! A filter that uses one can then prune its scan. The others become joins, as they do in a view.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, lit};
use futures::TryStreamExt;
use tidemark_base::{Code, Result};
use tidemark_catalog::ColumnType;
use tidemark_sql::{error, failing, too_many_rows, with_late_constants};

use super::shared::hold_repeated;
use crate::run::Context;

pub(crate) async fn remove(context: &Arc<Context>, plan: LogicalPlan) -> Result<LogicalPlan> {
    let plan = hold_repeated(context, plan).await?;
    let mut has_subquery = false;
    let _never_fails = plan.apply_with_subqueries(|node| {
        has_subquery |= matches!(node, LogicalPlan::Subquery(_));
        Ok(TreeNodeRecursion::Continue)
    });
    if !has_subquery {
        return Ok(plan);
    }
    let plan = evaluate(context, plan).await?;
    match tidemark_views::unnest(plan)? {
        Transformed { data, transformed: false, .. } => Ok(data),
        joined => evaluate(context, hold_repeated(context, joined.data).await?).await,
    }
}

async fn evaluate(context: &Arc<Context>, mut plan: LogicalPlan) -> Result<LogicalPlan> {
    let (mut failed, mut has_new_constants) = (Vec::new(), false);
    while let Some(subquery) = first_independent(&plan, &failed) {
        let value = match value_of(context, &subquery).await {
            // No row may need the value. As a join, it fails only if one does.
            Err(error)
                if matches!(subquery, Expr::ScalarSubquery(_))
                    && error.code == Code::CARDINALITY_VIOLATION =>
            {
                failed.push(subquery);
                continue;
            }
            Err(error)
                if error.code.is_of_values()
                    && let Some(data_type) = type_of(&subquery) =>
            {
                failing(&error, data_type)
            }
            value => lit(value?),
        };
        let replace = |expr| {
            Ok(if expr == subquery {
                Transformed::yes(value.clone())
            } else {
                Transformed::no(expr)
            })
        };
        let replaced = plan.transform_down_with_subqueries(|node| {
            node.map_expressions(|expr| expr.transform_down(replace))
        });
        (plan, has_new_constants) = (replaced.map_err(error)?.data, true);
    }
    if has_new_constants { with_late_constants(plan) } else { Ok(plan) }
}

fn type_of(subquery: &Expr) -> Option<ColumnType> {
    ColumnType::holding(&subquery.get_type(&DFSchema::empty()).ok()?)
}

fn query_of(expr: &Expr) -> Option<&LogicalPlan> {
    let subquery = match expr {
        Expr::ScalarSubquery(subquery) => subquery,
        Expr::Exists(exists) => &exists.subquery,
        _ => return None,
    };
    subquery.outer_ref_columns.is_empty().then_some(&*subquery.subquery)
}

fn first_independent(plan: &LogicalPlan, failed: &[Expr]) -> Option<Expr> {
    let mut found = None;
    let _never_fails = plan.apply_with_subqueries(|node| {
        node.apply_expressions(|expr| {
            expr.apply(|expr| {
                found = query_of(expr).filter(|_| !failed.contains(expr)).map(|_| expr.clone());
                Ok(if found.is_some() {
                    TreeNodeRecursion::Stop
                } else {
                    TreeNodeRecursion::Continue
                })
            })
        })
    });
    found
}

async fn value_of(context: &Arc<Context>, subquery: &Expr) -> Result<ScalarValue> {
    let query = query_of(subquery).cloned().unwrap_or_default();
    let data_type = query.schema().fields().first().map_or(&DataType::Null, |it| it.data_type());
    let null = ScalarValue::try_new_null(data_type).map_err(error)?;
    let enough = if matches!(subquery, Expr::Exists(_)) { 1 } else { 2 };
    let query =
        LogicalPlanBuilder::new(query).limit(0, Some(enough)).and_then(LogicalPlanBuilder::build);
    let plan = super::plan(context, with_late_constants(query.map_err(error)?)?).await?;
    let rows = super::execute(context, &plan, "for a subquery").await?;
    let mut batches: Vec<_> = rows.try_collect().await?;
    batches.retain(|batch| batch.num_rows() > 0);
    match (subquery, batches.as_slice()) {
        // A plan that is only shown needs a value that leaves its filters in place.
        (Expr::Exists(_), _) if context.only_plans() => Ok(true.into()),
        (_, _) if context.only_plans() => {
            Ok(ScalarValue::new_default(&null.data_type()).unwrap_or(null))
        }
        (Expr::Exists(exists), batches) => Ok((batches.is_empty() == exists.negated).into()),
        (_, []) => Ok(null),
        (_, [batch]) if batch.num_rows() == 1 => {
            ScalarValue::try_from_array(batch.column(0), 0).map_err(error)
        }
        _ => Err(too_many_rows()),
    }
}
