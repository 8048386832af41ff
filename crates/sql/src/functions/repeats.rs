//! The window functions of a query that can give one long text to any number of rows.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::function::{
    AccumulatorArgs, PartitionEvaluatorArgs, WindowUDFFieldArgs,
};
use datafusion::logical_expr::window_state::WindowAggState;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, PartitionEvaluator, Signature,
    WindowFunctionDefinition, WindowUDF, WindowUDFImpl,
};

use super::running::{COPIES, Ledger, Reserving};
use crate::external;
use crate::memory::Allowance;
use crate::wide::MAX_NARROW_BYTES;

/// A window whose frames end before their partition does passes its results on in batches.
const BATCH_ROWS: usize = 8192;

/// Has a call whose result is text reserve for the copies that it makes of a long one.
pub fn reserve_repeats(call: &mut WindowFunction) {
    let is_whole = call.params.window_frame.end_bound.is_unbounded();
    let most_rows = if is_whole { usize::MAX } else { BATCH_ROWS };
    call.fun = match (&call.fun, call.fun.name()) {
        (WindowFunctionDefinition::AggregateUDF(inner), "min" | "max") => {
            Arc::new(AggregateUDF::new_from_impl(Repeating { inner: inner.clone(), most_rows }))
                .into()
        }
        (
            WindowFunctionDefinition::WindowUDF(inner),
            "first_value" | "last_value" | "nth_value",
        ) => {
            Arc::new(WindowUDF::new_from_impl(Repeating { inner: inner.clone(), most_rows })).into()
        }
        _ => return,
    };
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Repeating<F> {
    inner: Arc<F>,
    most_rows: usize,
}

/// The latest results, for as long as they have one length. The window's input has paid for the first.
#[derive(Debug)]
struct Run {
    bytes: usize,
    rows: usize,
    most_rows: usize,
    allowance: Allowance,
}

impl Run {
    fn new(most_rows: usize) -> Self {
        Self { bytes: 0, rows: 0, most_rows, allowance: Allowance::new(false) }
    }
}

impl Ledger for Run {
    fn add(&mut self, bytes: usize, rows: usize) -> Result<()> {
        let bytes = bytes.saturating_sub(MAX_NARROW_BYTES);
        if bytes != self.bytes {
            *self = Self { bytes, ..Self::new(self.most_rows) };
        }
        let had = self.rows.max(1);
        self.rows = (self.rows + rows).min(self.most_rows);
        self.allowance.grow(bytes * self.rows.saturating_sub(had) * COPIES).map_err(external)
    }
}

impl AggregateUDFImpl for Repeating<AggregateUDF> {
    fn name(&self) -> &str {
        self.inner.name()
    }

    fn signature(&self) -> &Signature {
        self.inner.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.inner.return_type(types)
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Reserving::around(self.inner.accumulator(args)?, Run::new(self.most_rows)))
    }

    fn create_sliding_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Reserving::around(
            self.inner.create_sliding_accumulator(args)?,
            Run::new(self.most_rows),
        ))
    }
}

impl WindowUDFImpl for Repeating<WindowUDF> {
    fn name(&self) -> &str {
        self.inner.name()
    }

    fn signature(&self) -> &Signature {
        self.inner.signature()
    }

    fn field(&self, args: WindowUDFFieldArgs) -> Result<FieldRef> {
        self.inner.field(args)
    }

    fn partition_evaluator(
        &self,
        args: PartitionEvaluatorArgs,
    ) -> Result<Box<dyn PartitionEvaluator>> {
        let inner = self.inner.partition_evaluator_factory(args)?;
        Ok(Box::new(Picking { inner, run: Run::new(self.most_rows) }))
    }
}

/// Picks one value from each frame.
#[derive(Debug)]
struct Picking {
    inner: Box<dyn PartitionEvaluator>,
    run: Run,
}

impl PartitionEvaluator for Picking {
    fn memoize(&mut self, state: &mut WindowAggState) -> Result<()> {
        self.inner.memoize(state)
    }

    fn evaluate(&mut self, values: &[ArrayRef], frame: &Range<usize>) -> Result<ScalarValue> {
        let text = self.inner.evaluate(values, frame)?;
        self.run.add(text.try_as_str().flatten().map_or(0, str::len), 1).map(|()| text)
    }

    fn supports_bounded_execution(&self) -> bool {
        self.inner.supports_bounded_execution()
    }

    fn uses_window_frame(&self) -> bool {
        self.inner.uses_window_frame()
    }
}
