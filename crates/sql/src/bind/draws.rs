//! `random()` among the arguments of an aggregate.
//!
//! One call may become several, as `avg` becomes a sum and a count, and equal calls become one. So
//! an argument that draws is given a name of its own, and is computed once, below the aggregates.
//! So is one that shares a join with the key that it is sorted by.

use datafusion::common::Column;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};
use tidemark_base::Result;

use super::{Binder, projection};
use crate::error;

/// How the names of such arguments start.
pub(super) const FOR_GROUPS: &str = "drawn_for_groups";
pub(super) const FOR_WINDOWS: &str = "drawn_for_windows";

fn is_named(part: &Expr, kind: &str) -> bool {
    matches!(part, Expr::Alias(alias) if alias.name.starts_with(kind))
}

/// Whether a copy of an expression would draw again.
pub(super) fn draws_anew(expr: &Expr) -> bool {
    let mut draws = false;
    let _never_fails = expr.apply(|part| {
        draws |= part.is_volatile_node();
        Ok(match is_named(part, FOR_GROUPS) || is_named(part, FOR_WINDOWS) {
            true => TreeNodeRecursion::Jump,
            false => TreeNodeRecursion::Continue,
        })
    });
    draws
}

/// Whether the input of a SELECT's list draws in that SELECT's conditions, aggregates or windows. What it
/// has in FROM does not count.
pub fn draws_in_own_clauses(mut plan: &LogicalPlan) -> bool {
    use LogicalPlan::{Aggregate, Filter, Limit, Projection, Window};
    let is_argument = |it: &Expr| is_named(it, FOR_GROUPS) || is_named(it, FOR_WINDOWS);
    loop {
        match plan {
            Projection(list) if list.expr.last().is_some_and(is_argument) => {}
            Limit(fence) if matches!(*fence.input, Aggregate(_)) => {}
            Filter(_) | Aggregate(_) | Window(_) => {}
            _ => return false,
        }
        if plan.expressions().iter().any(Expr::is_volatile) {
            return true;
        }
        plan = plan.inputs()[0];
    }
}

/// Whether two expressions that draw are written alike, as an item and a key of ORDER BY may be.
pub(super) fn draw_alike(a: &Expr, b: &Expr) -> bool {
    b.is_volatile() && a.clone().unalias_nested().data == b.clone().unalias_nested().data
}

impl Binder<'_> {
    pub(super) fn name_draw(&mut self, argument: &mut Expr, kind: &str) {
        if draws_anew(argument) {
            *argument = std::mem::take(argument).alias(self.fresh_name(kind));
        }
    }

    /// Adds a column to the plan for each named argument of a kind, and has `exprs` use it.
    pub(super) fn plan_draws<'e>(
        &mut self,
        mut plan: LogicalPlan,
        exprs: impl IntoIterator<Item = &'e mut Expr>,
        kind: &str,
    ) -> Result<LogicalPlan> {
        let mut draws = Vec::new();
        let has_named = |expr: &Expr| expr.exists(|it| Ok(is_named(it, kind))).unwrap_or(true);
        for expr in exprs.into_iter().filter(|expr| has_named(expr)) {
            let replaced = std::mem::take(expr).transform_up(|part| match &part {
                Expr::Alias(alias) if is_named(&part, kind) => {
                    let column = Column::from_name(&alias.name);
                    if !draws.contains(&part) {
                        draws.push(part);
                    }
                    Ok(Transformed::yes(column.into()))
                }
                _ => Ok(Transformed::no(part)),
            });
            *expr = replaced.map_err(error)?.data;
        }
        self.count_relations(draws.len())?;
        for draw in draws {
            let columns = plan.schema().iter().map(Expr::from).chain([draw]).collect();
            plan = projection(plan, columns)?;
        }
        Ok(plan)
    }
}
