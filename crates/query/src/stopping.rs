//! A join can work on one batch for minutes, and a task can be dropped only when it yields. So a
//! join yields among the batches that it gives, and its condition fails once nobody wants them.

use std::sync::Arc;

use arrow::datatypes::DataType::Boolean;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::{ColumnarValue, Join, LogicalPlan, Volatility, create_udf};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::coop::CooperativeExec;
use tidemark_base::Code;
use tidemark_sql::external;
use tokio_util::sync::CancellationToken;

pub(crate) fn guard_conditions(plan: LogicalPlan, stop: &CancellationToken) -> Result<LogicalPlan> {
    let guarded = plan.transform_up(|node| match node {
        LogicalPlan::Join(join @ Join { filter: Some(_), .. }) => {
            let stop = stop.clone();
            let check = move |args: &[ColumnarValue]| match stop.is_cancelled() {
                true => Err(external(Code::RETRY.error("the node has given up the join"))),
                false => Ok(args[0].clone()),
            };
            let (takes, volatility) = (vec![Boolean], Volatility::Immutable);
            let guard = create_udf("unless_stopped", takes, Boolean, volatility, Arc::new(check));
            let filter = join.filter.map(|filter| guard.call(vec![filter]));
            Ok(Transformed::yes(LogicalPlan::Join(Join { filter, ..join })))
        }
        other => Ok(Transformed::no(other)),
    });
    Ok(guarded?.data)
}

pub(crate) fn yield_after_joins(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    let yielding = plan.transform_up(|node| match node.name().ends_with("JoinExec") {
        true => Ok(Transformed::yes(Arc::new(CooperativeExec::new(node)))),
        false => Ok(Transformed::no(node)),
    });
    Ok(yielding?.data)
}
