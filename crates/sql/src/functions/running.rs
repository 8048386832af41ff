//! `string_agg` over a query's window, whose results can grow with the square of its rows.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use datafusion::common::{ScalarValue, internal_err};
use datafusion::error::Result;
use datafusion::functions_aggregate::string_agg::string_agg_udaf;
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature};

use super::recomputed;
use crate::external;
use crate::memory::Allowance;

/// Results that are narrower make a batch of ordinary size.
const NARROW_BYTES: usize = 512;
/// A result is a scalar, then part of an array, then part of the array that joins those.
pub(super) const COPIES: usize = 3;

pub fn running_text() -> Arc<AggregateUDF> {
    Arc::new(AggregateUDF::new_from_impl(RunningText(string_agg_udaf())))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct RunningText(Arc<AggregateUDF>);

impl AggregateUDFImpl for RunningText {
    fn name(&self) -> &str {
        "running_string_agg"
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.0.return_type(types)
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Reserving::around(self.0.accumulator(args)?, Allowance::new(false)))
    }

    fn create_sliding_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Reserving::around(recomputed(self.0.clone()).accumulator(args)?, Allowance::new(false)))
    }
}

/// Reserves for the results of one window partition.
pub(super) trait Ledger: std::fmt::Debug + Send + Sync + 'static {
    /// Takes a text that so many rows get.
    fn add(&mut self, bytes: usize, rows: usize) -> Result<()>;
}

/// It keeps them all reserved until the partition ends.
impl Ledger for Allowance {
    fn add(&mut self, bytes: usize, rows: usize) -> Result<()> {
        self.grow(bytes.saturating_sub(NARROW_BYTES) * (rows + COPIES - 1)).map_err(external)
    }
}

#[derive(Debug)]
pub(super) struct Reserving<L> {
    inner: Box<dyn Accumulator>,
    ledger: L,
    /// Rows that enter together are peers, and the next result may be copied for each of them.
    entered_rows: usize,
}

impl<L: Ledger> Reserving<L> {
    pub(super) fn around(inner: Box<dyn Accumulator>, ledger: L) -> Box<dyn Accumulator> {
        Box::new(Self { inner, ledger, entered_rows: 0 })
    }
}

impl<L: Ledger> Accumulator for Reserving<L> {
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
        self.ledger.add(text.try_as_str().flatten().map_or(0, str::len), rows)?;
        Ok(text)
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
