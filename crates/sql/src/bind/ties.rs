//! Makes a plan give the same rows whenever it runs.
//!
//! PostgreSQL computes a WITH query once. Here each use computes it, so wherever SQL leaves open
//! which of some tied rows comes first, the rest of their columns decide. That cannot be done where a
//! longer order would change a window's frame: see [`has_open_ties`].

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::logical_expr::WindowFrameBound::CurrentRow;
use datafusion::logical_expr::expr::WindowFunctionDefinition;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Distinct, Expr, Limit, LogicalPlan, Sort, SortExpr, Window, WindowFrame, WindowFrameUnits, when,
};
use datafusion::sql::sqlparser::ast;
use tidemark_base::Result;

use super::ordering::{is_ordered, take_order};
use super::projection;
use crate::{error, external, identifier};

/// How often a query has each unqualified name of a table.
pub(super) fn mentions(query: &ast::Query) -> HashMap<String, usize> {
    let mut counts = HashMap::new();
    let _never_breaks = ast::visit_relations(query, |name| {
        if let [ast::ObjectNamePart::Identifier(name)] = &name.0[..] {
            *counts.entry(identifier(name)).or_default() += 1;
        }
        ControlFlow::<()>::Continue(())
    });
    counts
}

pub(super) fn break_ties(plan: LogicalPlan) -> Result<LogicalPlan> {
    let each = |node| of_node(node).map(Transformed::yes).map_err(external);
    Ok(plan.transform_up_with_subqueries(each).map_err(error)?.data)
}

fn of_node(plan: LogicalPlan) -> Result<LogicalPlan> {
    Ok(match plan {
        LogicalPlan::Limit(limit) if !is_settled(&limit.input) => {
            let outputs = Vec::from_iter(columns(&limit.input));
            let mut input = Arc::unwrap_or_clone(limit.input);
            let mut keys = take_order(&mut input)?;
            complete(&mut keys, outputs.iter().cloned());
            let sorted = LogicalPlan::Sort(Sort { expr: keys, input: input.into(), fetch: None });
            projection(LogicalPlan::Limit(Limit { input: sorted.into(), ..limit }), outputs)?
        }
        LogicalPlan::Distinct(Distinct::On(mut first)) => {
            complete(first.sort_expr.get_or_insert_default(), columns(&first.input));
            LogicalPlan::Distinct(Distinct::On(first))
        }
        // The calls of one operator share a sort, so each that needs another gets its own operator.
        LogicalPlan::Window(window) if window.window_expr.iter().any(sees_ties) => {
            let outputs = window.schema.columns().into_iter().map(Expr::Column).collect();
            let (rows, mut plan) = (window.input.clone(), Arc::unwrap_or_clone(window.input));
            for mut named in window.window_expr {
                if sees_ties(&named)
                    && let Expr::Alias(alias) = &mut named
                    && let Expr::WindowFunction(call) = &mut *alias.expr
                {
                    complete(&mut call.params.order_by, columns(&rows));
                    if call.params.window_frame.units != WindowFrameUnits::Rows {
                        call.params.window_frame = WindowFrame::new(Some(true));
                    }
                }
                plan =
                    LogicalPlan::Window(Window::try_new(vec![named], plan.into()).map_err(error)?);
            }
            projection(plan, outputs)?
        }
        LogicalPlan::Aggregate(mut groups) => {
            for named in &mut groups.aggr_expr {
                if let Expr::Alias(alias) = named
                    && let Expr::AggregateFunction(call) = &mut *alias.expr
                    && is_ordered(call.func.name())
                    && !call.params.distinct
                {
                    complete(&mut call.params.order_by, call.params.args.first().cloned());
                }
            }
            LogicalPlan::Aggregate(groups)
        }
        other => other,
    })
}

/// Whether a window picks one of the tied rows in its frame. A query then runs the plan only once.
pub(super) fn has_open_ties(plan: &LogicalPlan) -> bool {
    let is_open = |node: &LogicalPlan| matches!(node, LogicalPlan::Window(it) if it.window_expr.iter().any(leaves_ties_open));
    let mut is_found = false;
    let _never_fails = plan.apply_with_subqueries(|node| {
        is_found |= is_open(node);
        Ok(TreeNodeRecursion::Continue)
    });
    is_found
}

/// A view orders tied rows by the columns that it keeps of them. So each such result is made to read
/// all columns, and every use keeps the same.
pub(super) fn keep_all_columns(plan: LogicalPlan) -> Result<LogicalPlan> {
    let each = |node| {
        let LogicalPlan::Window(window) = &node else { return Ok(Transformed::no(node)) };
        let is_any = |column: Expr| column.clone().is_null().or(column.is_not_null());
        let Some(always) = conjunction(columns(&window.input).map(is_any)) else {
            return Ok(Transformed::no(node));
        };
        let mut outputs: Vec<_> = columns(&node).collect();
        let results = outputs.iter_mut().rev().zip(window.window_expr.iter().rev());
        for (result, _) in results.filter(|(_, named)| leaves_ties_open(named)) {
            let (table, name) = result.qualified_name();
            *result = when(always.clone(), result.clone()).end()?.alias_qualified(table, name);
        }
        projection(node, outputs).map(Transformed::yes).map_err(external)
    };
    Ok(plan.transform_up_with_subqueries(each).map_err(error)?.data)
}

fn leaves_ties_open(named: &Expr) -> bool {
    let Expr::Alias(alias) = named else { return false };
    let Expr::WindowFunction(call) = &*alias.expr else { return false };
    let name = call.fun.name();
    (is_ordered(name) || matches!(name, "first_value" | "last_value" | "nth_value"))
        && !sees_ties(named)
}

/// Whether a plan's rows come in one order: it is a series, or is sorted by all its columns.
fn is_settled(plan: &LogicalPlan) -> bool {
    match plan {
        // Only a series has its LIMIT right above its scan.
        LogicalPlan::TableScan(_) => true,
        LogicalPlan::Sort(sort) => {
            columns(plan).all(|column| sort.expr.iter().any(|key| key.expr == column))
        }
        _ => false,
    }
}

/// Whether a window function tells tied rows apart, and keeps its frame under a longer order.
fn sees_ties(named: &Expr) -> bool {
    let Expr::Alias(alias) = named else { return false };
    let Expr::WindowFunction(call) = &*alias.expr else { return false };
    let frame = &call.params.window_frame;
    match call.fun.name() {
        "row_number" | "ntile" | "lag" | "lead" => true,
        "rank" | "dense_rank" | "percent_rank" | "cume_dist" => false,
        name if matches!(call.fun, WindowFunctionDefinition::AggregateUDF(_))
            && !is_ordered(name) =>
        {
            frame.units == WindowFrameUnits::Rows && *frame != WindowFrame::new(None)
        }
        "first_value" if frame.is_ever_expanding() && frame.end_bound == CurrentRow => true,
        _ => frame.units == WindowFrameUnits::Rows,
    }
}

fn columns(plan: &LogicalPlan) -> impl Iterator<Item = Expr> + use<> {
    plan.schema().columns().into_iter().map(Expr::Column)
}

fn complete(keys: &mut Vec<SortExpr>, values: impl IntoIterator<Item = Expr>) {
    for value in values {
        if keys.iter().all(|key| key.expr != value) {
            keys.push(value.sort(true, false));
        }
    }
}
