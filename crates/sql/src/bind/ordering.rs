//! The order of a subquery in FROM.
//!
//! PostgreSQL reads its rows in that order, and its manual suggests this for feeding an aggregate.
//! Rows here travel in no order. So whatever would notice it is given the subquery's keys as its own.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::expr::{WindowFunction, WindowFunctionDefinition};
use datafusion::logical_expr::{
    Distinct, Expr, Limit, LogicalPlan, SortExpr, WindowFrame, WindowFrameUnits,
};
use tidemark_base::Result;

use super::grouping::collect;
use super::{Binder, filter, projection};
use crate::{error, ranking};

/// Takes the order out of a plan: its rows, now with the keys' columns, and those keys.
pub(super) fn take_order(plan: &mut LogicalPlan) -> Result<Vec<SortExpr>> {
    let Some((unordered, keys)) = with_keys(plan, false)? else { return Ok(Vec::new()) };
    *plan = unordered;
    Ok(keys)
}

#[recursive::recursive]
fn with_keys(plan: &LogicalPlan, is_limited: bool) -> Result<Option<(LogicalPlan, Vec<SortExpr>)>> {
    let input = match plan {
        LogicalPlan::Sort(sort) => {
            let rows = if is_limited { plan } else { &sort.input };
            return Ok(Some((rows.clone(), sort.expr.clone())));
        }
        LogicalPlan::Distinct(Distinct::On(first)) => {
            return Ok(first.sort_expr.clone().map(|keys| (plan.clone(), keys)));
        }
        LogicalPlan::Limit(limit) => with_keys(&limit.input, true)?,
        LogicalPlan::Filter(filter) => with_keys(&filter.input, is_limited)?,
        LogicalPlan::Projection(projection) => with_keys(&projection.input, is_limited)?,
        _ => None,
    };
    let Some((input, keys)) = input else { return Ok(None) };
    let plan = match plan {
        LogicalPlan::Limit(limit) => {
            LogicalPlan::Limit(Limit { input: Arc::new(input), ..limit.clone() })
        }
        LogicalPlan::Filter(node) => filter(input, node.predicate.clone())?,
        _ => {
            let mut exprs = plan.expressions();
            for column in input.schema().columns().into_iter().map(Expr::Column) {
                let is_key =
                    |key: &SortExpr| key.expr.exists(|part| Ok(*part == column)).unwrap_or(true);
                if keys.iter().any(is_key) && !exprs.contains(&column) {
                    exprs.push(column);
                }
            }
            projection(input, exprs)?
        }
    };
    Ok(Some((plan, keys)))
}

/// Gives the input's order to each aggregate, or else each window function, whose result depends on
/// an order, and that has none. `taken` has its keys if they are already out of the input.
pub(super) fn inherit_order(
    binder: &Binder,
    input: &mut LogicalPlan,
    taken: &[SortExpr],
    exprs: &mut [Expr],
    is_grouped: bool,
) -> Result<()> {
    let wants_order = |part: &Expr| match part {
        Expr::AggregateFunction(call) => {
            is_ordered(call.func.name()) && call.params.order_by.is_empty() && !call.params.distinct
        }
        Expr::WindowFunction(call) if !is_grouped && call.params.order_by.is_empty() => {
            let frame = &call.params.window_frame;
            frame.units == WindowFrameUnits::Rows
                && match &call.fun {
                    WindowFunctionDefinition::AggregateUDF(it) => {
                        is_ordered(it.name()) || *frame != WindowFrame::new(None)
                    }
                    other => !matches!(
                        other.name(),
                        "rank" | "dense_rank" | "percent_rank" | "cume_dist"
                    ),
                }
        }
        _ => false,
    };
    if !exprs.iter().any(|expr| expr.exists(|part| Ok(wants_order(part))).unwrap_or(true)) {
        return Ok(());
    }
    if taken.is_empty() {
        binder.keep_order_for(input, exprs)?;
    }
    let keys = if taken.is_empty() { take_order(input)? } else { taken.to_vec() };
    for expr in exprs {
        let ordered = std::mem::take(expr).transform_up(|mut part| {
            match (wants_order(&part), &mut part) {
                (true, Expr::AggregateFunction(call)) => call.params.order_by = keys.clone(),
                (true, Expr::WindowFunction(call)) => call.params.order_by = keys.clone(),
                _ => {}
            }
            Ok(Transformed::yes(part))
        });
        *expr = ordered.map_err(error)?.data;
    }
    Ok(())
}

/// A key for the order in which a window by `keys` has met the rows, if `exprs` have one. The keys
/// themselves could put tied rows in another.
pub(super) fn place_in_window(keys: &[SortExpr], exprs: &[Expr]) -> Option<SortExpr> {
    let is_by_keys = |part: &Expr| {
        matches!(part, Expr::WindowFunction(it)
            if it.params.partition_by.is_empty() && it.params.order_by == keys)
    };
    if keys.is_empty() || collect(exprs, is_by_keys).is_empty() {
        return None;
    }
    let mut place = WindowFunction::new(ranking("row_number")?, Vec::new());
    place.params.order_by = keys.to_vec();
    Some(Expr::from(place).sort(true, false))
}

/// A further key that tells apart the rows which tie on these, so that what each gives stays together.
pub(super) fn place_among_ties(keys: &[SortExpr]) -> Option<SortExpr> {
    let mut place = WindowFunction::new(ranking("row_number")?, Vec::new());
    place.params.partition_by = keys.iter().map(|key| key.expr.clone()).collect();
    Some(Expr::from(place).sort(true, false))
}

/// Whether no window sorts the rows by keys of its own. Absent if there is no window.
pub(super) fn only_keyless_windows(exprs: &[Expr]) -> Option<bool> {
    let is_keyless = |call: &Expr| {
        matches!(call, Expr::WindowFunction(it)
            if it.params.partition_by.is_empty() && it.params.order_by.is_empty())
    };
    let calls = collect(exprs, |expr| matches!(expr, Expr::WindowFunction(_)));
    (!calls.is_empty()).then(|| calls.iter().all(is_keyless))
}

pub(super) fn is_ordered(aggregate: &str) -> bool {
    matches!(aggregate, "string_agg" | "first_value")
}
