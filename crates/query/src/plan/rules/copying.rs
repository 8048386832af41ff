//! Which conditions on a join's key are copied to its other side.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Filter, LogicalPlan};
use tidemark_sql::can_fail;

use super::Rewritten;

/// The rule copies every such condition, but one may fail on a key that only the other side has.
/// A copy is what the rule gives a side only if the join has its keys.
pub(super) fn without_failing_copies(
    plan: LogicalPlan,
    rule: &dyn Fn(LogicalPlan) -> Rewritten,
) -> Rewritten {
    let Some(keyless) = without_keys(&plan, false) else { return rule(plan) };
    let uncopied = rule(keyless)?.data;
    rule(plan)?.transform_data(|pushed| drop_copies(pushed, &uncopied))
}

fn is_risky(condition: &Expr) -> bool {
    condition.exists(|node| Ok(can_fail(node) && node.any_column_refs())).unwrap_or(true)
}

/// Only for a join, perhaps below filters, where some condition can fail.
fn without_keys(plan: &LogicalPlan, has_risk: bool) -> Option<LogicalPlan> {
    match plan {
        LogicalPlan::Filter(filter) => {
            let input = without_keys(&filter.input, has_risk || is_risky(&filter.predicate))?;
            let mut filter = filter.clone();
            filter.input = Arc::new(input);
            Some(LogicalPlan::Filter(filter))
        }
        LogicalPlan::Join(join) if has_risk || join.filter.iter().any(is_risky) => {
            let mut join = join.clone();
            join.on.clear();
            Some(LogicalPlan::Join(join))
        }
        _ => None,
    }
}

fn drop_copies(pushed: LogicalPlan, uncopied: &LogicalPlan) -> Rewritten {
    match (pushed, uncopied) {
        (pushed @ LogicalPlan::Filter(_), LogicalPlan::Filter(uncopied)) => {
            pushed.map_children(|input| drop_copies(input, &uncopied.input))
        }
        (LogicalPlan::Join(mut join), LogicalPlan::Join(uncopied)) => {
            join.left = drop_from_side(join.left, &uncopied.left)?;
            join.right = drop_from_side(join.right, &uncopied.right)?;
            Ok(Transformed::no(LogicalPlan::Join(join)))
        }
        (pushed, _) => Ok(Transformed::no(pushed)),
    }
}

fn drop_from_side(side: Arc<LogicalPlan>, uncopied: &LogicalPlan) -> Result<Arc<LogicalPlan>> {
    let LogicalPlan::Filter(filter) = &*side else { return Ok(side) };
    let own = match uncopied {
        LogicalPlan::Filter(own) => split_conjunction(&own.predicate),
        _ => Vec::new(),
    };
    let mut kept = split_conjunction(&filter.predicate);
    kept.retain(|it| !is_risky(it) || own.contains(it));
    Ok(match conjunction(kept.into_iter().cloned()) {
        Some(kept) => Arc::new(LogicalPlan::Filter(Filter::try_new(kept, filter.input.clone())?)),
        None => filter.input.clone(),
    })
}
