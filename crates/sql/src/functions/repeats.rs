//! Window functions can give one long value to any number of rows. They tell a [`Tally`] before they
//! do, by which whoever runs the window reserves memory.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{ScalarValue, internal_err};
use datafusion::error::Result;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::function::{
    AccumulatorArgs, PartitionEvaluatorArgs, WindowUDFFieldArgs,
};
use datafusion::logical_expr::window_state::WindowAggState;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Case, Expr, PartitionEvaluator, Signature,
    WindowFunctionDefinition, WindowUDF, WindowUDFImpl,
};

use crate::batch::{can_be_long, constant_bytes, value_bytes};
use crate::external;

/// A result is a scalar, then part of an array, then part of the array that joins those.
pub const RESULT_COPIES: usize = 3;

/// Takes the bytes that repeated texts are about to need. Its error ends the window.
pub type Tally = Arc<dyn Fn(usize) -> Result<()> + Send + Sync>;

thread_local! {
    static TALLY: RefCell<Option<Tally>> = const { RefCell::new(None) };
}

/// Calls `compute`, whose windows tell this tally.
pub fn tallying<T>(tally: &Tally, compute: impl FnOnce() -> T) -> T {
    struct Outer(Option<Tally>);
    impl Drop for Outer {
        fn drop(&mut self) {
            TALLY.set(self.0.take());
        }
    }
    let _outer = Outer(TALLY.replace(Some(tally.clone())));
    compute()
}

/// The latest results of one call. The first of a length is new, and the window's input has paid for it.
#[derive(Debug, Default)]
pub struct Run {
    bytes: usize,
}

impl Run {
    /// Takes a result that so many rows get.
    pub fn add(&mut self, result: &ScalarValue, rows: usize) -> Result<()> {
        self.add_bytes(constant_bytes(result), rows)
    }

    /// Takes the values at some places.
    pub fn add_picks(
        &mut self,
        values: &ArrayRef,
        places: impl Iterator<Item = Option<usize>>,
        default: &ScalarValue,
    ) -> Result<()> {
        if !can_be_long(values.data_type()) {
            return Ok(());
        }
        let default_bytes = constant_bytes(default);
        let bytes = |place: Option<_>| place.map_or(default_bytes, |at| value_bytes(values, at));
        places.map(bytes).try_for_each(|bytes| self.add_bytes(bytes, 1))
    }

    fn add_bytes(&mut self, bytes: usize, rows: usize) -> Result<()> {
        let is_new = std::mem::replace(&mut self.bytes, bytes) != bytes;
        match bytes.saturating_mul(rows.saturating_sub(is_new.into()) * RESULT_COPIES) {
            0 => Ok(()),
            bytes => TALLY.with_borrow(|tally| tally.as_ref().map_or(Ok(()), |tally| tally(bytes))),
        }
    }
}

/// Has a call whose result can be long tally the copies that it makes.
pub fn tally_results(call: &mut WindowFunction) {
    let skips_nulls =
        matches!(call.fun.name(), "min" | "max" | "string_agg" | "running_string_agg");
    // An accumulator must see each row to count it.
    if let Some(test) = call.params.filter.take_if(|_| skips_nulls) {
        let value = std::mem::take(&mut call.params.args[0]);
        call.params.args[0] = Expr::Case(Case::new(None, vec![(test, value.into())], None));
    }
    call.fun = match (&call.fun, call.fun.name()) {
        (WindowFunctionDefinition::AggregateUDF(inner), "min" | "max" | "string_agg") => {
            Arc::new(AggregateUDF::new_from_impl(Repeating { inner: inner.clone() })).into()
        }
        (
            WindowFunctionDefinition::WindowUDF(inner),
            "first_value" | "last_value" | "nth_value",
        ) => Arc::new(WindowUDF::new_from_impl(Repeating { inner: inner.clone() })).into(),
        _ => return,
    };
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Repeating<F> {
    inner: Arc<F>,
}

impl AggregateUDFImpl for Repeating<AggregateUDF> {
    fn name(&self) -> &str {
        self.inner.name()
    }

    fn signature(&self) -> &Signature {
        self.inner.signature()
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.inner.coerce_types(types)
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.inner.return_type(types)
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Tallying::around(self.inner.accumulator(args)?, self.name() == "string_agg"))
    }

    fn create_sliding_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let inner = self.inner.create_sliding_accumulator(args)?;
        Ok(Tallying::around(inner, self.name() == "string_agg"))
    }
}

#[derive(Debug)]
pub(super) struct Tallying {
    inner: Box<dyn Accumulator>,
    run: Run,
    /// Then the input has paid for no result.
    concatenates: bool,
    /// Rows that enter together are peers, and the next result may be copied for each of them.
    entered_rows: usize,
}

impl Tallying {
    pub(super) fn around(inner: Box<dyn Accumulator>, concatenates: bool) -> Box<dyn Accumulator> {
        Box::new(Self { inner, run: Run::default(), concatenates, entered_rows: 0 })
    }
}

impl Accumulator for Tallying {
    fn update_batch(&mut self, entering: &[ArrayRef]) -> Result<()> {
        self.entered_rows += entering[0].len();
        self.inner.update_batch(entering)
    }

    fn retract_batch(&mut self, leaving: &[ArrayRef]) -> Result<()> {
        self.inner.retract_batch(leaving)
    }

    fn supports_retract_batch(&self) -> bool {
        self.inner.supports_retract_batch()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        tidemark_base::stop::check().map_err(external)?;
        let (text, rows) = (self.inner.evaluate()?, std::mem::take(&mut self.entered_rows).max(1));
        if self.concatenates {
            self.run.bytes = constant_bytes(&text);
        }
        self.run.add(&text, rows).map(|()| text)
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.inner.size()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a running text has no partial state")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a running text has no partial state")
    }
}

impl WindowUDFImpl for Repeating<WindowUDF> {
    fn name(&self) -> &str {
        self.inner.name()
    }

    fn signature(&self) -> &Signature {
        self.inner.signature()
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.inner.coerce_types(types)
    }

    fn field(&self, args: WindowUDFFieldArgs) -> Result<FieldRef> {
        self.inner.field(args)
    }

    fn partition_evaluator(
        &self,
        args: PartitionEvaluatorArgs,
    ) -> Result<Box<dyn PartitionEvaluator>> {
        let inner = self.inner.partition_evaluator_factory(args)?;
        Ok(Box::new(Picking { inner, run: Run::default() }))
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
        self.run.add(&text, 1).map(|()| text)
    }

    fn supports_bounded_execution(&self) -> bool {
        self.inner.supports_bounded_execution()
    }

    fn uses_window_frame(&self) -> bool {
        self.inner.uses_window_frame()
    }
}
