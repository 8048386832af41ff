//! Which numerics of a result have a scale that someone declared.
//!
//! `1.5` and `sum(price)` are held with one scale, but their type in SQL is plain `numeric`. A table
//! that is made from them must not round the values that it is given later.

use datafusion::logical_expr::{Distinct, Expr, LogicalPlan};
use tidemark_catalog::ColumnType;

use super::{Binder, Rows};

impl Binder<'_> {
    /// The `numeric(p,s)` columns that are neither a table's nor of a type that a cast named.
    pub(super) fn inferred_scales(&self, rows: &Rows) -> Vec<usize> {
        let is_inferred = |&index: &usize| {
            let data_type = rows.outputs[index].data_type;
            matches!(data_type, ColumnType::Numeric { .. })
                && !self.cast_types.contains(&data_type)
                && !is_stored(&rows.plan, index)
        };
        (0..rows.outputs.len()).filter(is_inferred).collect()
    }
}

/// Whether a plan's column is a table's, unchanged.
#[recursive::recursive]
fn is_stored(plan: &LogicalPlan, index: usize) -> bool {
    let source = match plan {
        LogicalPlan::TableScan(_) => return true,
        LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) => {
            return plan.inputs().into_iter().all(|input| is_stored(input, index));
        }
        LogicalPlan::Projection(projection) => projection.expr.get(index).cloned(),
        LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.get(index).cloned(),
        LogicalPlan::Distinct(Distinct::On(first)) => first.select_expr.get(index).cloned(),
        _ => Some(plan.schema().qualified_field(index).into()),
    };
    let Some(Expr::Column(column)) = source.map(Expr::unalias) else { return false };
    plan.inputs().into_iter().any(|input| {
        input.schema().maybe_index_of_column(&column).is_some_and(|index| is_stored(input, index))
    })
}
