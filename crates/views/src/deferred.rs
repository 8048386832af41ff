//! Failures that count only if their row gets as far as the place where the query computes them.
//!
//! A stream is aggregated before it meets a join, so expressions are evaluated for rows that the join
//! then drops. Such a row's failure becomes a key of its group, as text, and is raised above the
//! join. Sound rows have NULL there, so they are grouped as they would be without it.

use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock};

use arrow::array::{AsArray, StringArray, new_null_array};
use arrow::datatypes::DataType;
use datafusion::error::Result as DataFusionResult;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use tidemark_base::{Code, Error, Result};
use tidemark_dataflow::Scalar;

use crate::expr::{any, col, columns_of, substitute};
use crate::tree::Types;

pub const FAILURE_OF: &str = "failure_of";

pub static SIGNATURE: LazyLock<Signature> =
    LazyLock::new(|| Signature::variadic_any(Volatility::Immutable));

/// The code and message with which an expression fails, or NULL. It never fails itself.
pub fn failure_of(expr: &Expr, types: &Types) -> Result<Expr> {
    let columns = columns_of([expr]);
    let body = substitute(expr.clone(), &columns.iter().copied().zip((0..).map(col)).collect());
    let types = columns.iter().map(|&id| types.get(id).clone()).collect();
    Ok(FailureOf::function(body, types)?.call(columns.into_iter().map(col).collect()))
}

/// `value`, or an error where `failure` is not NULL.
pub fn raise(failure: Expr, value: Expr) -> Expr {
    Raise::function().call(vec![failure, value])
}

/// Whether an expression raises a deferred failure, and so must stay where it is.
pub fn raises(expr: &Expr) -> bool {
    any(expr, |part| matches!(part, Expr::ScalarFunction(call) if call.func == Raise::function()))
}

#[derive(Debug)]
pub struct FailureOf {
    /// Its columns are the function's arguments.
    pub body: Expr,
    pub types: Vec<DataType>,
    compiled: Scalar,
}

impl FailureOf {
    pub fn function(body: Expr, types: Vec<DataType>) -> Result<ScalarUDF> {
        Ok(Self { compiled: Scalar::new(&body, &types)?, body, types }.into())
    }
}

impl PartialEq for FailureOf {
    fn eq(&self, other: &Self) -> bool {
        (&self.body, &self.types) == (&other.body, &other.types)
    }
}

impl Eq for FailureOf {}

impl Hash for FailureOf {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.body.hash(state);
    }
}

impl ScalarUDFImpl for FailureOf {
    fn name(&self) -> &str {
        FAILURE_OF
    }

    fn signature(&self) -> &Signature {
        &SIGNATURE
    }

    fn return_type(&self, _: &[DataType]) -> DataFusionResult<DataType> {
        Ok(DataType::Utf8)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> DataFusionResult<ColumnarValue> {
        let rows = call.number_rows;
        let columns = call.args.into_iter().map(|argument| argument.into_array(rows));
        let errors = self.compiled.evaluate(&columns.collect::<Result<Vec<_>, _>>()?, rows).errors;
        if errors.is_empty() {
            return Ok(ColumnarValue::Array(new_null_array(&DataType::Utf8, rows)));
        }
        let mut failures = vec![None; rows];
        for (row, Error { code, message, .. }) in errors {
            failures[row as usize] = Some(format!("{}{message}", code.as_str()));
        }
        Ok(ColumnarValue::Array(Arc::new(StringArray::from(failures))))
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Raise;

impl Raise {
    pub fn function() -> Arc<ScalarUDF> {
        Arc::new(Self.into())
    }
}

impl ScalarUDFImpl for Raise {
    fn name(&self) -> &str {
        "raise"
    }

    fn signature(&self) -> &Signature {
        &SIGNATURE
    }

    fn return_type(&self, arguments: &[DataType]) -> DataFusionResult<DataType> {
        Ok(arguments.last().cloned().unwrap_or(DataType::Null))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> DataFusionResult<ColumnarValue> {
        let failures = call.args[0].to_array(call.number_rows)?;
        let failure = failures.as_string::<i32>().iter().flatten().next();
        match failure.and_then(|failure| failure.as_bytes().split_first_chunk()) {
            Some((code, message)) => {
                Err(tidemark_sql::external(Code(*code).error(String::from_utf8_lossy(message))))
            }
            None => Ok(call.args[1].clone()),
        }
    }
}
