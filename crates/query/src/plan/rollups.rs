//! `ROLLUP`, `CUBE` and grouping sets, which are bound as a union of aggregates of one input.
//!
//! If one set has all the keys, the first phase of its groups is computed once and held. Each set is
//! then the second phase of those.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan};
use tidemark_base::Result;
use tidemark_sql::error;

use super::two_phase::{Phases, Second};
use super::{hold_bound, renamed};
use crate::lanes::Class;
use crate::run::Context;

/// It looks only below operators that keep all rows. A filter or join might spare the sets most of their input.
pub(crate) async fn hold_finest(context: &Arc<Context>, plan: LogicalPlan) -> Result<LogicalPlan> {
    use LogicalPlan::{Limit, Projection, Sort, SubqueryAlias, Union, Window};
    let mut union = &plan;
    while let (Projection(_) | Sort(_) | Limit(_) | SubqueryAlias(_) | Window(_), [input]) =
        (union, &union.inputs()[..])
    {
        union = *input;
    }
    let sets = matches!(union, Union(_)).then(|| sets_of(union)).flatten();
    let Some(sets) = sets.filter(|_| context.class != Class::Cheap) else { return Ok(plan) };
    let is_volatile = |node: &LogicalPlan| Ok(node.expressions().iter().any(Expr::is_volatile));
    let is_shared = sets.iter().all(|set| set.input == sets[0].input)
        && !union.exists(is_volatile).map_err(error)?;
    let Some((first, seconds)) = is_shared.then(|| Phases::rolled_up(&sets)).flatten() else {
        return Ok(plan);
    };
    let finest = Arc::new(hold_bound(context, first).await?);
    let mut seconds = seconds.into_iter();
    let rolled = plan.transform_down(|node| {
        let LogicalPlan::Aggregate(set) = &node else { return Ok(Transformed::no(node)) };
        let Second { keys, calls, results } =
            seconds.next().expect("the sets are its only aggregates");
        let second = LogicalPlan::Aggregate(Aggregate::try_new(finest.clone(), keys, calls)?);
        Ok(Transformed::new(renamed(second, results, &set.schema)?, true, TreeNodeRecursion::Jump))
    });
    Ok(rolled.map_err(error)?.data)
}

/// The aggregate of each branch of a union, if each has one.
fn sets_of(node: &LogicalPlan) -> Option<Vec<&Aggregate>> {
    match node {
        LogicalPlan::Aggregate(set) => Some(vec![set]),
        LogicalPlan::Union(_) | LogicalPlan::Projection(_) | LogicalPlan::Limit(_) => node
            .inputs()
            .into_iter()
            .map(sets_of)
            .collect::<Option<Vec<_>>>()
            .map(|all| all.concat()),
        _ => None,
    }
}
