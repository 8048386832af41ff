//! Rows that a statement lists one by one, in VALUES or as SELECTs without tables under UNION ALL.
//!
//! PostgreSQL keeps their order. A union or the join of a subquery would lose it, so there the rows
//! are numbered and sorted.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::{Expr, LogicalPlan, Sort, Values, lit};
use tidemark_base::Result;

use super::query::union_all;
use super::subquery::has_subquery;
use super::{filter, projection};
use crate::error;

/// Ends the name of a column of such numbers.
const NUMBER: &str = "$row";

/// Sorts such rows by their number, which is one more column. Any other plan stays as it is.
pub(super) fn keep_listed_order(plan: &mut LogicalPlan) -> Result<()> {
    let Some(first) = plan.schema().fields().first() else { return Ok(()) };
    let Some(size) = listed_size(plan).filter(|_| is_mixed(plan)) else { return Ok(()) };
    // The size tells it from the numbers of its parts.
    let mut numbers = Numbers { name: format!("{}${size}{NUMBER}", first.name()), last: 0 };
    let input = Arc::new(numbers.add_to(plan)?);
    let expr = vec![numbers.column().sort(true, false)];
    *plan = LogicalPlan::Sort(Sort { expr, input, fetch: None });
    Ok(())
}

/// How many operators a plan has, if its rows are listed.
#[recursive::recursive]
fn listed_size(plan: &LogicalPlan) -> Option<usize> {
    let is_number = |key: &Expr| key.try_as_col().is_some_and(|it| it.name.ends_with(NUMBER));
    match plan {
        LogicalPlan::Values(_) | LogicalPlan::EmptyRelation(_) => {}
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::Union(_) => {}
        LogicalPlan::Sort(sort) if sort.expr.iter().all(|key| is_number(&key.expr)) => {}
        _ => return None,
    }
    Some(plan.inputs().into_iter().map(listed_size).sum::<Option<usize>>()? + 1)
}

fn is_mixed(mut plan: &LogicalPlan) -> bool {
    let mut is_joined = false;
    while let [input] = plan.inputs()[..] {
        is_joined |= plan.expressions().iter().any(has_subquery);
        plan = input;
    }
    match plan {
        LogicalPlan::Values(rows) => is_joined && rows.values.len() > 1,
        other => matches!(other, LogicalPlan::Union(_)),
    }
}

struct Numbers {
    name: String,
    last: i64,
}

impl Numbers {
    fn column(&self) -> Expr {
        Column::from_name(&self.name).into()
    }

    fn next(&mut self) -> Expr {
        self.last += 1;
        lit(self.last)
    }

    #[recursive::recursive]
    fn add_to(&mut self, plan: &LogicalPlan) -> Result<LogicalPlan> {
        match plan {
            LogicalPlan::Values(rows) => {
                let number = Arc::new(Field::new(&self.name, DataType::Int64, true));
                let fields = rows.schema.fields().iter().cloned().chain([number]);
                let schema = DFSchema::try_from(Schema::new(fields.collect::<Vec<_>>()));
                let mut values = rows.values.clone();
                values.iter_mut().for_each(|row| row.push(self.next()));
                Ok(LogicalPlan::Values(Values { schema: Arc::new(schema.map_err(error)?), values }))
            }
            LogicalPlan::Union(all) => {
                union_all(all.inputs.iter().map(|it| self.add_to(it)).collect::<Result<_>>()?)
            }
            LogicalPlan::Sort(part) => self.add_to(&part.input),
            LogicalPlan::Filter(node) => filter(self.add_to(&node.input)?, node.predicate.clone()),
            LogicalPlan::Projection(node) => {
                let exprs = node.expr.iter().cloned().chain([self.column()]).collect();
                projection(self.add_to(&node.input)?, exprs)
            }
            one_row => projection(one_row.clone(), vec![self.next().alias(&self.name)]),
        }
    }
}
