//! Computing each window partition that changed whole, by DataFusion's own functions.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, internal_err};
use datafusion::logical_expr::{Expr, ExprSchemable};
use datafusion::physical_expr::aggregate::{LoweredAggregate, LoweredAggregateBuilder};
use datafusion::physical_plan::WindowExpr;
use datafusion::physical_plan::filter::batch_filter;
use datafusion::physical_planner::create_window_expr_with_name;
use tidemark_base::Result;
use tidemark_sql::repeats;
use tidemark_state::KeyRange;

use super::frames::Frames;
use super::results::{Copies, Results};
use super::{Computed, ROWS, Windower};
use crate::operators::sorted::{Changes, span_of};
use crate::{Batch, Context, Edits};

#[derive(Debug)]
pub(super) enum Call {
    EachRow(Arc<dyn WindowExpr>, Frames),
    Whole(LoweredAggregate),
}

impl Windower {
    pub(super) fn run_whole(&self, context: &mut Context, input: &Batch) -> Result<Vec<Batch>> {
        let (groups, changes) = (self.rows.groups_of(input), self.rows.changes(input));
        self.recompute(context, (&groups, &changes), |_, _| ())
    }

    /// Applies the changes of some partitions. Shows `each` the new rows of those that did not fail.
    pub(super) fn recompute(
        &self,
        context: &mut Context,
        (groups, changes): (&[KeyRange], &Changes),
        mut each: impl FnMut(&KeyRange, RecordBatch),
    ) -> Result<Vec<Batch>> {
        let meter = context.meter;
        let Some(revision) = self.revision(context, (groups, changes), true)? else {
            return Ok(Vec::new());
        };
        let (copies, mut results) = (Copies::both(self, &revision)?, Results::pair());
        for group in groups.iter().take_while(|_| meter.has_time()) {
            let entries = span_of(&revision.keys, group);
            for (is_new, (copies, results)) in
                [false, true].into_iter().zip(copies.iter().zip(&mut results))
            {
                let span = copies.span(&entries);
                let rows = copies.rows.slice(span.start, span.len());
                let is_computed =
                    results.add(context, &copies.places[span], || self.evaluate(&rows));
                if is_computed && is_new {
                    each(group, rows);
                }
            }
        }
        let mut edits = Edits::default();
        revision.save(0..revision.keys.len(), &mut edits);
        context.arrangement(ROWS).write(edits);
        Ok(Results::difference(self, &revision, results)?.into())
    }

    fn evaluate(&self, partition: &RecordBatch) -> Computed<Vec<ArrayRef>> {
        let calls = self.calls.iter().zip(self.result_types());
        calls.map(|(call, data_type)| Ok(cast(&call.evaluate(partition)?, data_type)?)).collect()
    }
}

impl Call {
    /// `is_whole` if it is to be evaluated here, and not [in pieces](super::piecewise).
    pub fn new(call: &Expr, schema: &DFSchema, is_whole: bool) -> Computed<Self> {
        let (properties, planning) = (Default::default(), Default::default());
        Ok(match call {
            Expr::AggregateFunction(_) => Self::Whole(
                LoweredAggregateBuilder::new(
                    call,
                    schema,
                    schema.as_arrow(),
                    &properties,
                    &planning,
                )
                .build()?,
            ),
            Expr::WindowFunction(function) => {
                // The rows come sorted by value, and their peers must be found in the same way.
                let mut by_value = function.clone();
                for key in &mut by_value.params.order_by {
                    key.expr =
                        tidemark_sql::canonical(key.expr.clone(), &key.expr.get_type(schema)?);
                }
                if is_whole && tidemark_sql::batch::can_be_long(&call.get_type(schema)?) {
                    repeats::tally_results(&mut by_value);
                }
                if tidemark_sql::is_measured(&function.params.window_frame) {
                    *by_value = tidemark_sql::measured(&by_value, schema)?;
                }
                let call = &Expr::WindowFunction(by_value);
                let each =
                    create_window_expr_with_name(call, "call", schema, &properties, &planning)?;
                let frames = Frames::of(function, each.field()?.data_type().is_string());
                Self::EachRow(each, frames)
            }
            other => return internal_err!("{other} is not a window function"),
        })
    }

    pub fn data_type(&self) -> Computed<DataType> {
        Ok(match self {
            Self::EachRow(call, _) => call.field()?.data_type().clone(),
            Self::Whole(call) => call.aggregate.field().data_type().clone(),
        })
    }

    fn evaluate(&self, partition: &RecordBatch) -> Computed<ArrayRef> {
        let LoweredAggregate { aggregate, filter, .. } = match self {
            Self::EachRow(call, frames) => {
                frames.check(partition).map_err(tidemark_sql::external)?;
                frames.tally_default(partition.num_rows())?;
                return call.evaluate(partition);
            }
            Self::Whole(call) => call,
        };
        let rows = match filter {
            Some(filter) => batch_filter(partition, filter)?,
            None => partition.clone(),
        };
        let order = aggregate.order_bys().iter().map(|sort| Arc::clone(&sort.expr));
        let operands = aggregate.expressions().into_iter().chain(order);
        let operands = operands.map(|operand| operand.evaluate(&rows)?.into_array(rows.num_rows()));
        let mut accumulator = aggregate.create_accumulator()?;
        accumulator.update_batch(&operands.collect::<Result<Vec<_>, _>>()?)?;
        accumulator.evaluate()?.to_array()
    }
}
