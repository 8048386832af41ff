//! `string_agg` over a query's window, whose results can grow with the square of its rows.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::error::Result;
use datafusion::functions_aggregate::string_agg::string_agg_udaf;
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature};

use super::recomputed;
use super::repeats::Tallying;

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
        Ok(Tallying::around(self.0.accumulator(args)?, true))
    }

    fn create_sliding_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Tallying::around(recomputed(self.0.clone()).accumulator(args)?, true))
    }
}
