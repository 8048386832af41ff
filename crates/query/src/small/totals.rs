//! An aggregate without keys on the shortest path. It is compiled once, with its statement.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::SchemaRef;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan, Projection};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use tidemark_sql::batch::batch_of;
use tidemark_sql::{Phase, compile};

use crate::direct::window;
use crate::leaf::positional;

const MAX_CALLS: usize = 32;
const MAX_PARTS: usize = 32;

pub(super) struct Totals {
    calls: Vec<AggregateFunctionExpr>,
    of_calls: SchemaRef,
    outputs: Vec<Arc<dyn PhysicalExpr>>,
}

/// The aggregate without keys that a projection reads, through the limit that the binder puts on one.
pub(super) fn aggregate_below(projection: &Projection) -> Option<&Aggregate> {
    let LogicalPlan::Limit(fence) = &*projection.input else { return None };
    let LogicalPlan::Aggregate(aggregate) = &*fence.input else { return None };
    (aggregate.group_expr.is_empty() && window(fence) == Some((0, 1))).then_some(aggregate)
}

impl Totals {
    /// `None` unless it computes little, from numbers and times of these columns and from no parameter.
    pub(super) fn of(aggregate: &Aggregate, outputs: &[Expr], columns: &DFSchema) -> Option<Self> {
        let call = |expr: &Expr| {
            let Expr::AggregateFunction(call) = expr.clone().unalias() else { return None };
            let (name, params) = (call.func.name(), &call.params);
            let is_known =
                matches!(name, "count" | "sum" | "min" | "max") || Phase::of(&call.func).is_some();
            let is_plain =
                !params.distinct && params.filter.is_none() && params.order_by.is_empty();
            (is_known && is_plain).then_some(())?;
            let args = params.args.iter().map(|arg| quick(arg, columns)).collect::<Option<_>>()?;
            let builder = AggregateExprBuilder::new(call.func.clone(), args);
            builder.schema(columns.inner().clone()).alias(name).build().ok()
        };
        (aggregate.aggr_expr.len().max(outputs.len()) <= MAX_CALLS).then_some(())?;
        Some(Self {
            calls: aggregate.aggr_expr.iter().map(call).collect::<Option<_>>()?,
            of_calls: positional(&aggregate.schema),
            outputs: outputs
                .iter()
                .map(|it| quick(it, &aggregate.schema))
                .collect::<Option<_>>()?,
        })
    }

    /// The result's one row. `None` after any error, which the general path then reports.
    pub(super) fn of_rows(&self, rows: &RecordBatch) -> Option<Vec<ArrayRef>> {
        let evaluate = |exprs: &[Arc<dyn PhysicalExpr>], rows: &RecordBatch| {
            let values = exprs.iter().map(|it| it.evaluate(rows)?.into_array(rows.num_rows()));
            values.collect::<Result<Vec<_>, _>>().ok()
        };
        let total = |call: &AggregateFunctionExpr| {
            let mut accumulator = call.create_accumulator().ok()?;
            if rows.num_rows() > 0 {
                accumulator.update_batch(&evaluate(&call.expressions(), rows)?).ok()?;
            }
            accumulator.evaluate().and_then(|total| total.to_array()).ok()
        };
        let totals = self.calls.iter().map(total).collect::<Option<_>>()?;
        evaluate(&self.outputs, &batch_of(&self.of_calls, totals, 1).ok()?)
    }
}

/// A short expression whose every part has a value of a fixed size, and so takes little time.
fn quick(expr: &Expr, columns: &DFSchema) -> Option<Arc<dyn PhysicalExpr>> {
    let mut parts = 0;
    let is_slow = expr.exists(|part| {
        parts += 1;
        let is_fixed = || {
            part.get_type(columns)
                .is_ok_and(|it| it.is_primitive() || it == arrow::datatypes::DataType::Boolean)
        };
        Ok(parts > MAX_PARTS || part.is_volatile_node() || !is_fixed())
    });
    (!is_slow.ok()?).then(|| compile(expr, columns).ok())?
}
