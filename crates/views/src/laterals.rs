//! Applies a query's conditions to the outer rows of a LATERAL before it is computed for them.
//!
//! A LATERAL is computed for a copy of those rows, which no later rewrite would filter. So it would
//! fail on rows that WHERE drops. This works on the bound plan, where nothing is copied yet.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema};
use datafusion::error::Result;
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{Expr, Filter, JoinType, LogicalPlan, Projection};

use crate::convert::has_subquery;
use crate::expr::{any, replace, size};
use crate::guards::{computes, is_random, plan_has, subquery_of};

/// Each list that a condition passes may multiply its size.
const MAX_LOWERED_PARTS: usize = 1024;

pub fn filter_outer_rows(plan: LogicalPlan) -> tidemark_base::Result<LogicalPlan> {
    let each = |mut node| {
        let is_reached = leads_to_risk(&node);
        match &mut node {
            LogicalPlan::Filter(filter) if is_reached => {
                let mut terms = split_conjunction_owned(filter.predicate.clone());
                terms.retain(|term| !sink(Arc::make_mut(&mut filter.input), term));
                match conjunction(terms) {
                    Some(rest) => filter.predicate = rest,
                    None => node = LogicalPlan::clone(&filter.input),
                }
            }
            LogicalPlan::Join(join) if is_reached && join.join_type == JoinType::Inner => {
                let mut terms = join.filter.take().map(split_conjunction_owned).unwrap_or_default();
                terms.retain(|term| !(put(&mut join.left, term) || put(&mut join.right, term)));
                if is_risky(&join.right) {
                    terms.retain(|term| !apply(&mut join.left, term));
                }
                join.filter = conjunction(terms);
            }
            _ => return Ok(Transformed::no(node)),
        }
        Result::Ok(Transformed::yes(node))
    };
    Ok(plan.transform_up_with_subqueries(each).map_err(tidemark_sql::error)?.data)
}

/// Whether it is a LATERAL that may fail for some outer row.
fn is_risky(side: &LogicalPlan) -> bool {
    let LogicalPlan::Subquery(lateral) = side else { return false };
    let may_fail = |part: &Expr| match part {
        Expr::ScalarFunction(call) if call.name() == "ordinals" => false,
        part => computes(part) || matches!(part, Expr::ScalarSubquery(_)),
    };
    !lateral.outer_ref_columns.is_empty() && plan_has(&lateral.subquery, may_fail)
}

/// Whether a condition on a plan's rows may get as far as such a LATERAL.
fn leads_to_risk(plan: &LogicalPlan) -> bool {
    let mut pending = vec![plan];
    while let Some(plan) = pending.pop() {
        match plan {
            LogicalPlan::Subquery(_) if is_risky(plan) => return true,
            LogicalPlan::Join(_)
            | LogicalPlan::Projection(_)
            | LogicalPlan::Filter(_)
            | LogicalPlan::Sort(_) => pending.extend(plan.inputs()),
            _ => {}
        }
    }
    false
}

/// Applies a term below a plan's last operator, if that brings it nearer to such outer rows.
#[recursive::recursive]
fn sink(plan: &mut LogicalPlan, term: &Expr) -> bool {
    use JoinType::{Inner, Left, Right};
    match plan {
        LogicalPlan::Join(join) => {
            let to_left = if is_risky(&join.right) { apply } else { put };
            matches!(join.join_type, Inner | Left) && to_left(&mut join.left, term)
                || matches!(join.join_type, Inner | Right) && put(&mut join.right, term)
        }
        LogicalPlan::Filter(filter) => put(&mut filter.input, term),
        LogicalPlan::Sort(sort) if sort.fetch.is_none() => put(&mut sort.input, term),
        LogicalPlan::Projection(list) => {
            below(list, term).is_some_and(|term| put(&mut list.input, &term))
        }
        _ => false,
    }
}

/// Applies a term within an input, if it gets as far as such outer rows.
fn put(input: &mut Arc<LogicalPlan>, term: &Expr) -> bool {
    fits(term, input.schema()) && sink(Arc::make_mut(input), term)
}

/// Applies a term to the outer rows themselves, if it is about them alone.
fn apply(rows: &mut Arc<LogicalPlan>, term: &Expr) -> bool {
    if !fits(term, rows.schema()) || put(rows, term) {
        return fits(term, rows.schema());
    }
    let filter = match &**rows {
        LogicalPlan::Filter(it) => {
            Filter::try_new(it.predicate.clone().and(term.clone()), it.input.clone())
        }
        _ => Filter::try_new(term.clone(), rows.clone()),
    };
    filter.map(|filter| *rows = Arc::new(LogicalPlan::Filter(filter))).is_ok()
}

fn fits(term: &Expr, schema: &DFSchema) -> bool {
    let mut read = term.column_refs().into_iter().chain(read_by_subqueries(term));
    !any(term, is_random) && read.all(|column| schema.has_column(column))
}

fn read_by_subqueries(term: &Expr) -> Vec<&Column> {
    let mut read = Vec::new();
    let _never_fails = term.apply(|part| {
        for outer in subquery_of(part).into_iter().flat_map(|it| &it.outer_ref_columns) {
            if let Expr::OuterReferenceColumn(_, column) = outer {
                read.push(column);
            }
        }
        Ok(TreeNodeRecursion::Continue)
    });
    read
}

/// A term over a list's results, as one over its input.
fn below(list: &Projection, term: &Expr) -> Option<Expr> {
    let value = |column: &Column| {
        let value = list.expr[list.schema.maybe_index_of_column(column)?].clone().unalias();
        (!value.is_volatile() && !has_subquery(&value)).then_some(value)
    };
    let is_plain = term.column_refs().into_iter().all(|column| value(column).is_some());
    let lowered = is_plain.then(|| replace(term.clone(), |part| value(part.try_as_col()?)));
    lowered.filter(|it| size(it) <= size(term).max(MAX_LOWERED_PARTS))
}
