//! Rows that a statement lists one by one, in VALUES or as SELECTs without tables under UNION ALL, and
//! those of a series.
//!
//! PostgreSQL keeps their order. A union, the join of a subquery or a view would lose it, so there
//! the rows are numbered and sorted.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::logical_expr::{Expr, Limit, LogicalPlan, Sort, Values, lit};
use tidemark_base::Result;

use super::expr::may_fail;
use super::query::union_all;
use super::series::MAX_VIEW_SERIES;
use super::subquery::{first_column, has_subquery, outer_references};
use super::{Binder, filter, projection};
use crate::error;

/// Ends the name of a column of such numbers.
const NUMBER: &str = "$row";
/// A condition is tested on at least this many rows of a series at once, whatever the limit.
const SHORT_SERIES: i64 = 1024;

impl Binder<'_> {
    /// Sorts such rows by their number, which may be one more column. Any other plan stays as it is.
    /// With `is_needed`, that is done though nothing has mixed them yet.
    pub(super) fn keep_listed_order(&self, plan: &mut LogicalPlan, is_needed: bool) -> Result<()> {
        // A view has no order, and neither has a subquery that becomes a join.
        let is_unordered = self.for_view || !self.outer.is_empty() || is_needed;
        // A series may be too long to sort, but a correlated subquery reads all of it anyway.
        let is_correlated = !self.outer.is_empty() && !outer_references(plan).is_empty();
        let longest_series = if is_correlated { i64::MAX } else { MAX_VIEW_SERIES };
        let is_listed = !self.format_1 && is_listed(plan, Some(longest_series));
        if is_listed && is_mixed(plan, is_unordered) {
            *plan = in_order(plan)?;
        }
        Ok(())
    }

    /// The same for the input of windows or aggregates, which `exprs` have.
    pub(super) fn keep_order_for(&self, plan: &mut LogicalPlan, exprs: &[Expr]) -> Result<()> {
        self.keep_listed_order(plan, self.is_in_shared_query || exprs.iter().any(has_subquery))
    }
}

#[recursive::recursive]
fn in_order(plan: &LogicalPlan) -> Result<LogicalPlan> {
    // So that a list is not computed for rows beyond a LIMIT.
    if let LogicalPlan::Projection(list) = plan
        && !list.expr.iter().any(has_subquery)
    {
        return projection(in_order(&list.input)?, list.expr.clone());
    }
    let first = plan.schema().columns().first().map(Column::flat_name).unwrap_or_default();
    let mut numbers = Numbers { name: format!("{first}{NUMBER}"), last: 0 };
    // Its parts may have numbers already.
    let has_column =
        |name: &str| plan.exists(|part| Ok(part.schema().has_column_with_unqualified_name(name)));
    while has_column(&numbers.name).map_err(error)? {
        numbers.name += NUMBER;
    }
    let input = Arc::new(numbers.add_to(plan)?);
    let expr = vec![numbers.column().sort(true, false)];
    Ok(LogicalPlan::Sort(Sort { expr, input, fetch: None }))
}

/// Whether a long, unsorted series passes a condition that may fail. A sort would test it beyond a limit
/// too, so such rows are numbered through their limit, once something above needs that.
pub(super) fn has_failing_filter(mut plan: &LogicalPlan) -> bool {
    let mut found = false;
    while let [input] = plan.inputs()[..] {
        match plan {
            LogicalPlan::Sort(_) => return false,
            LogicalPlan::Filter(node) => found |= may_fail(&node.predicate),
            _ if series_length(plan) > Some(SHORT_SERIES) => return found,
            _ => {}
        }
        plan = input;
    }
    false
}

fn series_length(plan: &LogicalPlan) -> Option<i64> {
    let LogicalPlan::Limit(series) = plan else { return None };
    match (&*series.input, series.fetch.as_ref()?.as_literal()?) {
        (LogicalPlan::TableScan(_), ScalarValue::Int64(length)) => *length,
        _ => None,
    }
}

/// A series counts only if it is the one source of the rows.
#[recursive::recursive]
fn is_listed(plan: &LogicalPlan, longest_series: Option<i64>) -> bool {
    let is_number = |key: &Expr| key.try_as_col().is_some_and(|it| it.name.ends_with(NUMBER));
    match plan {
        LogicalPlan::Values(_) | LogicalPlan::EmptyRelation(_) => {}
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) => {}
        LogicalPlan::Sort(sort) if sort.expr.iter().all(|key| is_number(&key.expr)) => {}
        LogicalPlan::Union(all) => return all.inputs.iter().all(|input| is_listed(input, None)),
        LogicalPlan::Limit(_) if has_failing_filter(plan) => {}
        LogicalPlan::Unnest(node) => return longest_series.is_some() && is_one_row(&node.input),
        _ => return series_length(plan).is_some_and(|length| Some(length) <= longest_series),
    }
    plan.inputs().into_iter().all(|input| is_listed(input, longest_series))
}

fn is_one_row(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Projection(node) => is_one_row(&node.input),
        _ => matches!(plan, LogicalPlan::EmptyRelation(_)),
    }
}

fn is_mixed(mut plan: &LogicalPlan, mut is_unordered: bool) -> bool {
    while let [input] = plan.inputs()[..] {
        // Its batches may be shared out among threads.
        if matches!(plan, LogicalPlan::Unnest(_)) {
            return true;
        }
        is_unordered |= plan.expressions().iter().any(has_subquery);
        plan = input;
    }
    match plan {
        LogicalPlan::Values(rows) => is_unordered && rows.values.len() > 1,
        LogicalPlan::TableScan(_) => is_unordered,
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
            LogicalPlan::Limit(node) if has_failing_filter(plan) => {
                let input = Arc::new(self.add_to(&node.input)?);
                Ok(LogicalPlan::Limit(Limit { input, ..node.clone() }))
            }
            LogicalPlan::Limit(_) => {
                let ordinal = first_column(plan);
                projection(plan.clone(), vec![ordinal.clone(), ordinal.alias(&self.name)])
            }
            LogicalPlan::Unnest(_) => {
                let mut columns = Vec::from_iter(plan.schema().iter().map(Expr::from));
                columns.extend(columns.last().cloned().map(|ordinal| ordinal.alias(&self.name)));
                projection(plan.clone(), columns)
            }
            one_row => projection(one_row.clone(), vec![self.next().alias(&self.name)]),
        }
    }
}
