//! Keeps each `random()` where it is written.
//!
//! The optimizer moves and copies conditions and keys as if they always gave the same value. It
//! leaves a computed column that draws in its place, so they become such columns.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, JoinType};
use datafusion::error::Result;
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{Aggregate, Expr, Filter, Join, LogicalPlan, Projection, when};
use tidemark_catalog::ColumnType;
use tidemark_sql::fenced;

pub(crate) fn pin(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut draws = Draws { last_name: 0 };
    let pinned = plan.transform_up(|node| match node {
        LogicalPlan::Filter(filter) if is_drawn(&filter.predicate) => {
            let (drawn, others) = split(filter.predicate);
            let input = filtered(Arc::unwrap_or_clone(filter.input), others)?;
            draws.sample(input, drawn).map(Transformed::yes)
        }
        LogicalPlan::Join(join) if join.filter.as_ref().is_some_and(is_drawn) => {
            draws.join(join).map(Transformed::yes)
        }
        LogicalPlan::Aggregate(groups) if groups.group_expr.iter().any(is_drawn) => {
            draws.group(groups).map(Transformed::yes)
        }
        node => Ok(Transformed::no(node)),
    });
    Ok(pinned?.data)
}

fn is_drawn(expr: &Expr) -> bool {
    let draws = |part: &Expr| matches!(part, Expr::ScalarFunction(it) if matches!(it.name(), "random" | "uuid"));
    expr.exists(|part| Ok(draws(part))).unwrap_or(true)
}

/// The terms of a condition that draw, and the others.
fn split(condition: Expr) -> (Vec<Expr>, Vec<Expr>) {
    split_conjunction_owned(condition).into_iter().partition(is_drawn)
}

fn filtered(input: LogicalPlan, terms: Vec<Expr>) -> Result<LogicalPlan> {
    match conjunction(terms) {
        Some(condition) => Filter::try_new(condition, Arc::new(input)).map(LogicalPlan::Filter),
        None => Ok(input),
    }
}

fn columns(plan: &LogicalPlan) -> Vec<Expr> {
    plan.schema().iter().map(Expr::from).collect()
}

struct Draws {
    last_name: usize,
}

impl Draws {
    /// The plan with one more column, and that column.
    fn compute(&mut self, input: LogicalPlan, value: Expr) -> Result<(LogicalPlan, Expr)> {
        self.last_name += 1;
        let (name, mut all) = (format!("drawn${}", self.last_name), columns(&input));
        all.push(value.alias(&name));
        let plan = LogicalPlan::Projection(Projection::try_new(all, Arc::new(input))?);
        Ok((plan, Column::from_name(name).into()))
    }

    fn sample(&mut self, input: LogicalPlan, terms: Vec<Expr>) -> Result<LogicalPlan> {
        let Some(condition) = conjunction(terms) else { return Ok(input) };
        let kept = columns(&input);
        let (input, is_taken) = self.compute(input, condition)?;
        let taken = filtered(input, vec![is_taken])?;
        Projection::try_new(kept, Arc::new(taken)).map(LogicalPlan::Projection)
    }

    /// Draws for each pair of rows. Only an inner join's pairs can be sampled afterwards. In another
    /// join, a term stays in place if it reads both sides.
    fn join(&mut self, mut join: Join) -> Result<LogicalPlan> {
        let (mut drawn, mut others) = join.filter.take().map(split).unwrap_or_default();
        if join.join_type != JoinType::Inner {
            let sides = [&join.left, &join.right].map(|side| columns(side).into_iter().next());
            let of_both = conjunction(sides.into_iter().flatten().map(Expr::is_null));
            for term in drawn.drain(..) {
                others.push(match of_both.clone() {
                    Some(test) => {
                        when(fenced(test, ColumnType::Boolean), term.clone()).otherwise(term)?
                    }
                    None => term,
                });
            }
        }
        join.filter = conjunction(others);
        self.sample(LogicalPlan::Join(join), drawn)
    }

    fn group(&mut self, groups: Aggregate) -> Result<LogicalPlan> {
        let (mut input, mut keys) = (Arc::unwrap_or_clone(groups.input), groups.group_expr);
        for (key, field) in keys.iter_mut().zip(groups.schema.fields()) {
            if is_drawn(key) {
                let (wider, column) = self.compute(input, key.clone().unalias())?;
                (input, *key) = (wider, column.alias(field.name()));
            }
        }
        Aggregate::try_new(Arc::new(input), keys, groups.aggr_expr).map(LogicalPlan::Aggregate)
    }
}
