//! Arithmetic that fails where PostgreSQL's does.
//!
//! Floats take Arrow's kernel first. Only a batch in which that gives a zero, an infinity or a NaN
//! is computed again with checks. Every NaN comes out positive, because Arrow orders a negative
//! one below all numbers and PostgreSQL orders any NaN above them.

use arrow::array::{Array, ArrayRef, AsArray, Datum, Scalar};
use arrow::compute::kernels::numeric as kernels;
use arrow::datatypes::{
    ArrowNativeTypeOp, ArrowPrimitiveType, Decimal128Type, Float32Type, Float64Type, Int16Type,
    Int32Type, Int64Type,
};
use arrow::error::ArrowError;
use datafusion::logical_expr::Operator;
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType;

use super::{Args, any_numeric, finish, map, numeric};
use crate::error::division_by_zero;
use crate::types::out_of_range;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
}

impl Arithmetic {
    pub(crate) fn of(operator: Operator) -> Option<Self> {
        Some(match operator {
            Operator::Plus => Self::Add,
            Operator::Minus => Self::Subtract,
            Operator::Multiply => Self::Multiply,
            Operator::Divide => Self::Divide,
            Operator::Modulo => Self::Remainder,
            _ => return None,
        })
    }

    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Add => "add",
            Self::Subtract => "subtract",
            Self::Multiply => "multiply",
            Self::Divide => "divide",
            Self::Remainder => "mod",
        }
    }
}

pub(super) fn binary(op: Arithmetic, args: &Args, returns: ColumnType) -> Result<ArrayRef> {
    if let ColumnType::Numeric { .. } = returns {
        return numeric::binary(op, args, returns);
    }
    let kernel = match op {
        Arithmetic::Add => kernels::add,
        Arithmetic::Subtract => kernels::sub,
        Arithmetic::Multiply => kernels::mul,
        Arithmetic::Divide => kernels::div,
        Arithmetic::Remainder => kernels::rem,
    };
    let result = kernel(&*datum(args, 0)?, &*datum(args, 1)?);
    let result = result.map_err(|error| arithmetic_error(error, returns))?;
    let may_underflow = matches!(op, Arithmetic::Multiply | Arithmetic::Divide);
    match returns {
        ColumnType::Double if !is_plain::<Float64Type>(&result, may_underflow) => {
            args.zip(|a, b| checked_float(op, a, b, |wide| wide)).map(finish::<Float64Type>)
        }
        ColumnType::Real if !is_plain::<Float32Type>(&result, may_underflow) => {
            let narrow = |wide: f64| f64::from(wide as f32);
            args.zip(|a: f32, b: f32| Ok(checked_float(op, a.into(), b.into(), narrow)? as f32))
                .map(finish::<Float32Type>)
        }
        _ => Ok(result),
    }
}

fn datum(args: &Args, index: usize) -> Result<Box<dyn Datum>> {
    Ok(match args.constant(index) {
        Some(value) if args.rows > 1 => {
            Box::new(Scalar::new(value.to_array().map_err(crate::error)?))
        }
        _ => Box::new(args.array(index)?),
    })
}

fn arithmetic_error(error: ArrowError, returns: ColumnType) -> Error {
    match error {
        ArrowError::ArithmeticOverflow(_) => out_of_range(returns),
        other => crate::error(other.into()),
    }
}

/// Whether no value can stand for an error. The slots of NULLs often hold zero, so zeros count
/// only where there is a value.
fn is_plain<T: ArrowPrimitiveType<Native: Into<f64>>>(array: &ArrayRef, no_zeros: bool) -> bool {
    let array = array.as_primitive::<T>();
    let (finite, nonzero) =
        array.values().iter().fold((true, true), |(finite, nonzero), &value| {
            let value: f64 = value.into();
            (finite & value.is_finite(), nonzero & (value != 0.0))
        });
    finite && (!no_zeros || nonzero || !array.iter().flatten().any(|value| value.is_zero()))
}

fn checked_float(op: Arithmetic, a: f64, b: f64, narrow: impl Fn(f64) -> f64) -> Result<f64> {
    let (result, may_underflow) = match op {
        Arithmetic::Add => (a + b, false),
        Arithmetic::Subtract => (a - b, false),
        Arithmetic::Multiply => (a * b, a != 0.0 && b != 0.0),
        Arithmetic::Divide | Arithmetic::Remainder if b == 0.0 && !a.is_nan() => {
            return Err(division_by_zero());
        }
        Arithmetic::Divide => (a / b, a != 0.0 && b.is_finite()),
        Arithmetic::Remainder => (a % b, false),
    };
    float_result(narrow(result), a.is_finite() && b.is_finite(), may_underflow)
}

/// Refuses an infinity that comes from finite operands, and a zero that stands for a tiny number.
pub(super) fn float_result(result: f64, finite_operands: bool, nonzero: bool) -> Result<f64> {
    match result {
        _ if result.is_nan() => Ok(f64::NAN),
        _ if result.is_infinite() && finite_operands => Err(out_of_range(ColumnType::Double)),
        0.0 if nonzero => Err(Code::OUT_OF_RANGE.error("value out of range: underflow")),
        _ => Ok(result),
    }
}

pub(super) fn negate(array: &ArrayRef, returns: ColumnType) -> Result<ArrayRef> {
    Ok(match returns {
        ColumnType::Double => finish::<Float64Type>(
            array.as_primitive::<Float64Type>().unary(|x| if x.is_nan() { x } else { -x }),
        ),
        ColumnType::Real => finish::<Float32Type>(
            array.as_primitive::<Float32Type>().unary(|x| if x.is_nan() { x } else { -x }),
        ),
        _ => kernels::neg(array).map_err(|error| arithmetic_error(error, returns))?,
    })
}

pub(super) fn canonical(array: &ArrayRef, returns: ColumnType) -> ArrayRef {
    match returns {
        ColumnType::AnyNumeric => any_numeric::canonical(array),
        ColumnType::Real => finish::<Float32Type>(
            array
                .as_primitive::<Float32Type>()
                .unary(|x| if x.is_nan() { f32::NAN } else { x + 0.0 }),
        ),
        _ => finish::<Float64Type>(
            array
                .as_primitive::<Float64Type>()
                .unary(|x| if x.is_nan() { f64::NAN } else { x + 0.0 }),
        ),
    }
}

pub(super) fn abs(array: &ArrayRef, returns: ColumnType) -> Result<ArrayRef> {
    fn exact<T: ArrowPrimitiveType>(array: &ArrayRef, returns: ColumnType) -> Result<ArrayRef> {
        map::<T, T>(array, returns, |x| match x.is_lt(T::Native::ZERO) {
            true => x.neg_checked().map_err(|_| out_of_range(returns)),
            false => Ok(x),
        })
    }
    match returns {
        ColumnType::Double => {
            Ok(finish::<Float64Type>(array.as_primitive::<Float64Type>().unary(f64::abs)))
        }
        ColumnType::Real => {
            Ok(finish::<Float32Type>(array.as_primitive::<Float32Type>().unary(f32::abs)))
        }
        ColumnType::SmallInt => exact::<Int16Type>(array, returns),
        ColumnType::Int => exact::<Int32Type>(array, returns),
        ColumnType::BigInt => exact::<Int64Type>(array, returns),
        ColumnType::Numeric { .. } => exact::<Decimal128Type>(array, returns),
        _ => Err(Error::internal(format!("abs of {}", array.data_type()))),
    }
}
