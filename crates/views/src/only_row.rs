//! The value of a view's scalar subquery, or an error where it has more than one row.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

use crate::deferred::SIGNATURE;

pub const ONLY_ROW: &str = "only_row";

/// It takes a count of rows and a value. Each subquery has an instance that equals no other, so no
/// state is shared above it. The cohorts of format 1 are laid out by that.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct OnlyRow {
    instance: usize,
}

impl OnlyRow {
    /// A new instance. A stored graph numbers its own again, so all nodes agree.
    pub fn unique() -> Arc<ScalarUDF> {
        static INSTANCES: AtomicUsize = AtomicUsize::new(0);
        Self::function(INSTANCES.fetch_add(1, Ordering::Relaxed))
    }

    pub fn function(instance: usize) -> Arc<ScalarUDF> {
        Arc::new(Self { instance }.into())
    }
}

impl ScalarUDFImpl for OnlyRow {
    fn name(&self) -> &str {
        ONLY_ROW
    }

    fn signature(&self) -> &Signature {
        &SIGNATURE
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments.last().cloned().unwrap_or(DataType::Null))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let rows = call.args[0].to_array(1)?;
        match rows.as_primitive::<Int64Type>().iter().flatten().any(|rows| rows > 1) {
            true => Err(tidemark_sql::external(tidemark_sql::too_many_rows())),
            false => Ok(call.args[1].clone()),
        }
    }
}
