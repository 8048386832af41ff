//! Keeps operators' lists of columns true once unused ones have been dropped.
//!
//! DataFusion's `OptimizeProjections` reports no change when it drops an aggregate or a window
//! over `VALUES`. The operators above then still list its column, and the next pass panics.

use datafusion::common::tree_node::Transformed;
use datafusion::error::Result;
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

/// Must directly follow `OptimizeProjections`.
#[derive(Debug)]
pub(crate) struct RefreshSchemas;

impl OptimizerRule for RefreshSchemas {
    fn name(&self) -> &str {
        "refresh_schemas"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        _: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        use LogicalPlan::{Join, SubqueryAlias, Union};
        if !matches!(plan, Join(_) | SubqueryAlias(_) | Union(_)) {
            return Ok(Transformed::no(plan));
        }
        let fresh = plan.clone().recompute_schema()?;
        let is_stale = fresh.schema().fields().len() != plan.schema().fields().len();
        Ok(if is_stale { Transformed::yes(fresh) } else { Transformed::no(plan) })
    }
}
