//! Which numerics of a result have a scale that someone declared.
//!
//! `1.5` and `sum(price)` are held with one scale, but their type in SQL is plain `numeric`. A table
//! that is made from them must not round the values that it is given later.

use datafusion::logical_expr::{Distinct, Expr, LogicalPlan};
use datafusion::sql::sqlparser::ast::Expr as Sql;
use tidemark_catalog::ColumnType;

use super::{Binder, Rows, Typed};
use crate::column_type;
use crate::types::is_integer;

/// Whether an expression declares a scale. A column's name leaves that to the column.
pub(super) fn declares_scale(mut sql: &Sql) -> Option<bool> {
    while let Sql::Nested(inner) = sql {
        sql = inner;
    }
    match sql {
        Sql::Identifier(_) | Sql::CompoundIdentifier(_) => None,
        Sql::Cast { data_type, .. } => Some(column_type(data_type).is_ok_and(has_scale)),
        _ => Some(false),
    }
}

fn has_scale(data_type: ColumnType) -> bool {
    matches!(data_type, ColumnType::Numeric { .. })
}

impl Binder<'_> {
    /// The `numeric(p,s)` columns that are neither a table's nor a cast to that type.
    pub(super) fn inferred_scales(&self, rows: &Rows) -> Vec<usize> {
        let is_inferred = |&index: &usize| {
            has_scale(rows.outputs[index].data_type) && !self.is_declared(&rows.plan, index)
        };
        (0..rows.outputs.len()).filter(is_inferred).collect()
    }

    /// Whether a column of a plan is an integer, or a numeric with a declared scale.
    pub(super) fn has_fixed_scale(&self, plan: &LogicalPlan, column: &Typed) -> bool {
        let index = column.expr.try_as_col().and_then(|it| plan.schema().maybe_index_of_column(it));
        let data_type = column.type_or_text();
        is_integer(data_type)
            || has_scale(data_type) && index.is_some_and(|index| self.is_declared(plan, index))
    }

    /// Notes whether a column of a projection, of a scan or of VALUES has a declared scale.
    pub(super) fn note_scale(&mut self, plan: &LogicalPlan, index: usize, is_declared: bool) {
        if ColumnType::holding(plan.schema().field(index).data_type()).is_some_and(has_scale) {
            self.declared.insert(definition(plan, index), is_declared);
        }
    }

    #[recursive::recursive]
    fn is_declared(&self, plan: &LogicalPlan, index: usize) -> bool {
        let own = definition(plan, index);
        let noted = self.declared.get(&own).copied();
        let source = match plan {
            LogicalPlan::TableScan(_) => return noted.unwrap_or(true),
            LogicalPlan::Projection(_) | LogicalPlan::Values(_) if let Some(noted) = noted => {
                return noted;
            }
            LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) => {
                return plan.inputs().into_iter().all(|input| self.is_declared(input, index));
            }
            LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.get(index).cloned(),
            LogicalPlan::Distinct(Distinct::On(first)) => first.select_expr.get(index).cloned(),
            _ => Some(own),
        };
        let Some(Expr::Column(column)) = source.map(Expr::unalias) else { return false };
        plan.inputs().into_iter().any(|input| {
            let index = input.schema().maybe_index_of_column(&column);
            index.is_some_and(|index| self.is_declared(input, index))
        })
    }
}

fn definition(plan: &LogicalPlan, index: usize) -> Expr {
    match plan {
        LogicalPlan::Projection(projection) => projection.expr[index].clone(),
        _ => plan.schema().qualified_field(index).into(),
    }
}
