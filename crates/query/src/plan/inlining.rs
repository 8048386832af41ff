//! A limit on how large DataFusion's rewrites can make an expression.
//!
//! They put a column's definition in place of each of its uses, as they move a filter down or merge
//! two projections. Along a chain of subqueries that multiplies. So a column whose definition would
//! be heavy gets a *fence*: a call that gives its value, and that no rewrite looks through.

use std::sync::Arc;

use datafusion::common::Column;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, Projection};
use tidemark_catalog::ColumnType;
use tidemark_sql::{fenced, weight};

const MAX_WEIGHT: usize = 256;

pub(crate) fn fence_heavy_columns(plan: LogicalPlan) -> Result<LogicalPlan> {
    Ok(weigh(plan)?.0)
}

/// The plan with its fences, and the weight of each column with all that defines it.
fn weigh(plan: LogicalPlan) -> Result<(LogicalPlan, Vec<usize>)> {
    let mut below = Vec::new();
    let plan = plan.map_children(|input| {
        let (input, weights) = weigh(input)?;
        below.push(weights);
        Ok(Transformed::yes(input))
    })?;
    let (plan, inputs) = (&plan.data, plan.data.inputs());
    let of_column = |column: &Column| {
        let mut inputs = inputs.iter().zip(&below);
        let found = inputs
            .find_map(|(input, all)| Some(all[input.schema().maybe_index_of_column(column)?]));
        found.unwrap_or(1)
    };
    let mut weights: Vec<_> = match plan {
        LogicalPlan::Projection(node) => {
            node.expr.iter().map(|it| weight(it, &of_column)).collect()
        }
        LogicalPlan::Aggregate(node) => {
            node.group_expr.iter().map(|it| weight(it, &of_column)).collect()
        }
        LogicalPlan::Distinct(Distinct::On(node)) => {
            node.select_expr.iter().map(|it| weight(it, &of_column)).collect()
        }
        LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) => {
            let heaviest = |at: usize| below.iter().map(|all| all[at]).max().unwrap_or(1);
            (0..plan.schema().fields().len()).map(heaviest).collect()
        }
        _ => plan.schema().columns().iter().map(of_column).collect(),
    };
    weights.resize(plan.schema().fields().len(), 1);
    if weights.iter().all(|&weight| weight <= MAX_WEIGHT) {
        return Ok((plan.clone(), weights));
    }
    let columns = plan.schema().iter().zip(&mut weights).map(|((table, field), weight)| {
        let column = Expr::from((table, field));
        match ColumnType::holding(field.data_type()).filter(|_| *weight > MAX_WEIGHT) {
            Some(data_type) => {
                *weight = 1;
                fenced(column, data_type).alias_qualified(table.cloned(), field.name())
            }
            None => column,
        }
    });
    let fences = Projection::try_new(columns.collect(), Arc::new(plan.clone()))?;
    Ok((LogicalPlan::Projection(fences), weights))
}
