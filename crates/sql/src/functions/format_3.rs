//! Casts as views of format 3 have them: the text `infinity` is no time. Such a view has stored an
//! error for each row with that text, and must take the row out as it put it in.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, FieldRef};
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};
use tidemark_base::Error;
use tidemark_catalog::ColumnType::{Date, Timestamp, TimestampTz};

use super::{Function, Kernel};
use crate::external;

/// To all but its rows, it is the cast within it.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct FiniteCast(pub Function);

impl Function {
    /// Whether format 3 refused some text that it now reads.
    pub fn reads_infinity(self) -> bool {
        matches!((self.kernel, self.returns), (Kernel::Cast { .. }, Date | Timestamp | TimestampTz))
    }

    pub fn into_udf_of_format_3(self) -> Arc<ScalarUDF> {
        if self.reads_infinity() { Arc::new(FiniteCast(self).into()) } else { self.into_udf() }
    }
}

impl ScalarUDFImpl for FiniteCast {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, args: &[DataType]) -> Result<DataType> {
        self.0.return_type(args)
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        self.0.return_field_from_args(args)
    }

    fn is_strict(&self) -> bool {
        self.0.is_strict()
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        if matches!(call.args[0].data_type(), DataType::Utf8 | DataType::Utf8View) {
            let texts =
                call.args[0].cast_to(&DataType::Utf8, None)?.into_array(call.number_rows)?;
            let is_infinite = |text: &str| {
                text.trim_ascii().trim_start_matches(['+', '-']).eq_ignore_ascii_case("infinity")
            };
            if texts.as_string::<i32>().iter().flatten().any(is_infinite) {
                return Err(external(Error::unsupported(format!(
                    "an infinite {}",
                    self.0.returns
                ))));
            }
        }
        self.0.invoke_with_args(call)
    }
}
