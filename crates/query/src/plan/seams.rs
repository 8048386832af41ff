//! Window calls that look only a few rows back or ahead, over rows that are cut into ranges.
//!
//! Within a range they are right but for the rows near its ends. Those rows, and the ones that they
//! look at, are brought together on the gateway and computed again.

use std::sync::Arc;

use datafusion::common::Column;
use datafusion::error::Result as DataFusionResult;
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::logical_expr::WindowFrameBound::{CurrentRow, Following, Preceding};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Expr, LogicalPlan, LogicalPlanBuilder, Union, WindowFrame, WindowFrameBound, WindowFrameUnits,
    lit, not,
};
use tidemark_base::Result;
use tidemark_sql::error;

use super::held::held_table;
use super::windows::Names;
use super::{Part, Place, cut, renamed};
use crate::run::Context;

/// The gateway gets four times this many rows of each range.
const MAX_REACH: u64 = 1000;

/// How many rows away a call looks at most, if that is few.
pub(crate) fn reach(call: &WindowFunction) -> Option<u64> {
    let (args, frame) = (&call.params.args, &call.params.window_frame);
    let distance = |bound: &WindowFrameBound| match bound {
        CurrentRow => Some(0),
        Preceding(rows) | Following(rows) => u64::try_from(rows.clone()).ok(),
    };
    let rows = match (call.fun.name(), args.get(1)) {
        ("lag" | "lead", None) => 1,
        ("lag" | "lead", Some(by)) => i64::try_from(by.as_literal()?.clone()).ok()?.unsigned_abs(),
        _ if frame.units != WindowFrameUnits::Rows => return None,
        _ => distance(&frame.start_bound)?.max(distance(&frame.end_bound)?),
    };
    (rows <= MAX_REACH).then_some(rows)
}

fn rows_between(start: WindowFrameBound, end: WindowFrameBound) -> WindowFrame {
    WindowFrame::new_bounds(WindowFrameUnits::Rows, start, end)
}

pub(crate) struct Seams {
    pub(crate) names: Names,
    /// Each call within a range, with its column.
    pub(crate) calls: Vec<(Box<WindowFunction>, Column)>,
    pub(crate) reach: u64,
}

impl Seams {
    /// The columns that count the rows from a range's start, and those to its end if it is near.
    fn places(&self) -> [Column; 2] {
        [0, 1].map(|end| self.names.of("place", end))
    }

    /// The calls that give those columns. They belong in one operator with the others, so that all
    /// break ties alike.
    pub(crate) fn place_calls(&self) -> Vec<Expr> {
        let Some((like, _)) = self.calls.first() else { return Vec::new() };
        let frames = [
            rows_between(Preceding(None::<u64>.into()), CurrentRow),
            rows_between(CurrentRow, Following((2 * self.reach).into())),
        ];
        let count = |(frame, name): (WindowFrame, Column)| {
            let mut call = WindowFunction::new(count_udaf(), vec![lit(1i64)]);
            call.params.partition_by = like.params.partition_by.clone();
            (call.params.order_by, call.params.window_frame) =
                (like.params.order_by.clone(), frame);
            Expr::from(call).alias(name.name)
        };
        frames.into_iter().zip(self.places()).map(count).collect()
    }

    fn is_within(&self, rows: u64) -> Expr {
        let [start, end] = self.places().map(|place| Expr::from(place).lt_eq(lit(rows as i64)));
        start.or(end)
    }

    /// The rows of a plan that has the calls' values within ranges, with their values among all rows.
    pub(crate) async fn mend(
        &self,
        context: &Arc<Context>,
        plan: LogicalPlan,
    ) -> Result<LogicalPlan> {
        if self.calls.is_empty() {
            return Ok(plan);
        }
        let all = held_table(context, plan).await?;
        let filtered = |condition| {
            let rows = LogicalPlanBuilder::new(all.clone()).filter(condition);
            rows.and_then(LogicalPlanBuilder::build).map_err(error)
        };
        let ends = cut(context, filtered(self.is_within(2 * self.reach))?).await?;
        let size = ends.size;
        let place = Place::Gateway(self.again(ends.at_gateway(context)?).map_err(error)?);
        let mended = Part { place, size }.hold(context, &[]).await?.into_table()?;
        let inputs = [filtered(not(self.is_within(self.reach)))?, mended].map(Arc::new).into();
        Ok(LogicalPlan::Union(Union { inputs, schema: all.schema().clone() }))
    }

    fn again(&self, ends: LogicalPlan) -> DataFusionResult<LogicalPlan> {
        let (schema, [place, _]) = (ends.schema().clone(), self.places());
        let order = [self.names.range(), place].map(|key| Expr::from(key).sort(true, false));
        let (mut values, mut calls): (Vec<_>, _) =
            (schema.iter().map(Expr::from).collect(), vec![]);
        for (number, (call, column)) in self.calls.iter().enumerate() {
            let (mut call, name) = (call.clone(), self.names.of("mended", number));
            (call.params.partition_by, call.params.order_by) = (Vec::new(), order.to_vec());
            calls.push(Expr::WindowFunction(call).alias(&name.name));
            values[schema.index_of_column(column)?] = name.into();
        }
        let near = LogicalPlanBuilder::new(ends).window(calls)?.filter(self.is_within(self.reach));
        renamed(near?.build()?, values, &schema)
    }
}
