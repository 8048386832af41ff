//! Which conditions go behind the barrier of a view, where they can prune its scans.

use std::sync::Arc;

use datafusion::common::Column;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Filter, LogicalPlan, Projection};
use tidemark_sql::{behind_barrier, is_leakproof};

use super::Rewritten;

/// The rule leaves every condition above a barrier. This takes those further that can show no row.
pub(super) fn through_barriers(
    plan: LogicalPlan,
    rule: &dyn Fn(LogicalPlan) -> Rewritten,
) -> Rewritten {
    rule(plan)?.transform_data(|plan| {
        let LogicalPlan::Filter(filter) = &plan else { return Ok(Transformed::no(plan)) };
        let LogicalPlan::Projection(barrier) = &*filter.input else {
            return Ok(Transformed::no(plan));
        };
        let (mut passed, mut kept) = (Vec::new(), Vec::new());
        for term in split_conjunction(&filter.predicate) {
            match behind(term, barrier) {
                Some(own) => passed.push(own),
                None => kept.push(term.clone()),
            }
        }
        let Some(passed) = conjunction(passed) else { return Ok(Transformed::no(plan)) };
        let mut barrier = barrier.clone();
        barrier.input = Arc::new(LogicalPlan::Filter(Filter::try_new(passed, barrier.input)?));
        let plan = LogicalPlan::Projection(barrier);
        Ok(Transformed::yes(match conjunction(kept) {
            Some(kept) => LogicalPlan::Filter(Filter::try_new(kept, Arc::new(plan))?),
            None => plan,
        }))
    })
}

fn behind(term: &Expr, barrier: &Projection) -> Option<Expr> {
    let value = |column: &Column| {
        behind_barrier(&barrier.expr[barrier.schema.maybe_index_of_column(column)?])
    };
    if !is_leakproof(term) || !term.column_refs().into_iter().all(|it| value(it).is_some()) {
        return None;
    }
    let replaced = term.clone().transform_up(|part| {
        Ok(match part.try_as_col().and_then(value) {
            Some(value) => Transformed::yes(value.clone()),
            None => Transformed::no(part),
        })
    });
    replaced.ok().map(|it| it.data)
}
