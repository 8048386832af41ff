//! Applies a query's conditions to the outer rows of a LATERAL before it is computed for them.
//!
//! A LATERAL is computed for a copy of those rows, which no later rewrite would filter. So it would
//! fail on rows that WHERE drops. This works on the bound plan, where nothing is copied yet.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema};
use datafusion::error::Result;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, Filter, Join, JoinType, LogicalPlan, Projection};

use crate::convert::has_subquery;
use crate::expr::{any, conjuncts, replace, size};
use crate::guards::{computes, is_random, plan_has, subquery_of};

/// Each list that a condition passes may multiply its size.
const MAX_LOWERED_PARTS: usize = 1024;

pub fn filter_outer_rows(plan: LogicalPlan) -> tidemark_base::Result<LogicalPlan> {
    let each = |node| {
        let (mut rows, condition) = match node {
            _ if !leads_to_risk(&node) => return Ok(Transformed::no(node)),
            LogicalPlan::Filter(it) => (Arc::unwrap_or_clone(it.input), Some(it.predicate)),
            LogicalPlan::Join(it) if it.join_type == JoinType::Inner => {
                (LogicalPlan::Join(Join { filter: None, ..it }), it.filter)
            }
            _ => return Ok(Transformed::no(node)),
        };
        let mut terms = condition.map(conjuncts).unwrap_or_default();
        // Once a term has moved a table, those on that table alone can follow it.
        for _ in 0..2 {
            terms.retain(|term| !sink(&mut rows, term));
        }
        Result::Ok(Transformed::yes(match conjunction(terms) {
            Some(rest) => LogicalPlan::Filter(Filter::try_new(rest, Arc::new(rows))?),
            None => rows,
        }))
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
    if let Some(reordered) = joined_first(plan, term) {
        *plan = reordered;
        return true;
    }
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

/// The same rows with a table joined before a LATERAL, if the term ties it to just the outer rows.
fn joined_first(plan: &LogicalPlan, term: &Expr) -> Option<LogicalPlan> {
    let LogicalPlan::Join(late @ Join { join_type: JoinType::Inner, filter: None, .. }) = plan
    else {
        return None;
    };
    let LogicalPlan::Join(lateral) = &*late.left else { return None };
    let is_free = late.on.is_empty() && !matches!(*late.right, LogicalPlan::Subquery(_));
    let is_of_one = fits(term, late.left.schema()) || fits(term, late.right.schema());
    if !is_free || is_of_one || !is_risky(&lateral.right) || plan_has(&lateral.right, is_random) {
        return None;
    }
    let after = |left, it: &Join| {
        let Join { right, on, filter, join_type: kind, join_constraint, null_equality, .. } =
            it.clone();
        let join =
            Join::try_new(left, right, on, filter, kind, join_constraint, null_equality, false);
        Some(Arc::new(LogicalPlan::Join(join.ok()?)))
    };
    let mut outer = after(lateral.left.clone(), late)?;
    let all = after(apply(&mut outer, term).then_some(outer)?, lateral)?;
    let columns = plan.schema().iter().map(Expr::from).collect();
    Projection::try_new(columns, all).ok().map(LogicalPlan::Projection)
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
