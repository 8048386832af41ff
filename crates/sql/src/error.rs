//! Errors on their way through DataFusion, and the SQLSTATEs of its own.

use arrow::error::ArrowError;
use datafusion::error::DataFusionError;
use tidemark_base::{Code, Error};

/// Wraps an error so that [`error`] gives it back unchanged.
pub fn external(error: Error) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}

/// The error that a client sees for one of DataFusion's.
pub fn error(error: DataFusionError) -> Error {
    let mut cause: Option<&(dyn std::error::Error + 'static)> = Some(&error);
    while let Some(link) = cause {
        if let Some(ours) = link.downcast_ref::<Error>() {
            return ours.clone();
        }
        cause = link.source();
    }
    match error.find_root() {
        DataFusionError::ArrowError(error, _) => from_arrow(error),
        DataFusionError::IoError(error) => from_io(error),
        DataFusionError::ResourcesExhausted(what) => {
            Code::OUT_OF_MEMORY.error(format!("out of memory for the query: {}", first_line(what)))
        }
        DataFusionError::Plan(what) if what.contains("LIMIT must be") => {
            Code(*b"2201W").error("LIMIT must not be negative")
        }
        DataFusionError::Plan(what) if what.contains("OFFSET must be") => {
            Code(*b"2201X").error("OFFSET must not be negative")
        }
        // The binder has checked the SQL, so what DataFusion cannot plan is valid but beyond it.
        DataFusionError::NotImplemented(what) if what.contains("ubquery") => {
            Error::unsupported("a correlated subquery of this form")
        }
        DataFusionError::NotImplemented(what) | DataFusionError::Plan(what) => {
            Code::NOT_SUPPORTED.error(format!("this query is not supported: {}", first_line(what)))
        }

        DataFusionError::Execution(what) => Code::DATA_EXCEPTION.error(first_line(what)),
        other => Error::internal(first_line(&other.to_string())),
    }
}

fn from_io(error: &std::io::Error) -> Error {
    match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        // A spill's writer wraps the error that it gets.
        Some(DataFusionError::IoError(cause)) => from_io(cause),
        _ => std::io::Error::new(error.kind(), error.to_string()).into(),
    }
}

fn from_arrow(error: &ArrowError) -> Error {
    match error {
        ArrowError::DivideByZero => division_by_zero(),
        ArrowError::ArithmeticOverflow(_) => Code::OUT_OF_RANGE.error("value out of range"),
        ArrowError::CastError(what) | ArrowError::InvalidArgumentError(what)
            if what.contains("Decimal") =>
        {
            crate::types::out_of_range(tidemark_catalog::ColumnType::AnyNumeric)
        }
        ArrowError::IoError(_, error) => from_io(error),
        ArrowError::OffsetOverflowError(_) => Code::LIMIT_EXCEEDED.error("text is too long"),
        ArrowError::ComputeError(what) if what.contains("egular expression") => {
            Code(*b"2201B").error("invalid regular expression")
        }
        ArrowError::CastError(what)
        | ArrowError::ParseError(what)
        | ArrowError::ComputeError(what) => Code::DATA_EXCEPTION.error(first_line(what)),
        other => Error::internal(other),
    }
}

pub fn too_many_rows() -> Error {
    Code::CARDINALITY_VIOLATION
        .error("more than one row returned by a subquery used as an expression")
}

pub(crate) fn division_by_zero() -> Error {
    Code::DIVISION_BY_ZERO.error("division by zero")
}

fn first_line(text: &str) -> &str {
    text.lines().next().unwrap_or_default()
}

/// Refuses a construct by name, and says what to do without it.
pub fn refusal(construct: impl std::fmt::Display, advice: &str) -> Error {
    Code::NOT_SUPPORTED.error(format!("{}; {advice}", Error::unsupported(construct)))
}
