//! Functions that give or take `numeric` without a scale. An argument may also be a `numeric(p,s)`.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, BinaryBuilder, PrimitiveArray};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Decimal128Type, Float32Type, Float64Type, Int32Type, Int64Type,
};
use tidemark_base::{Error, Result, stop};
use tidemark_catalog::ColumnType::{self, *};

use super::arithmetic::float_result;
use super::{Args, Arithmetic, Kernel, Math, Rounding, finish_as};
use crate::number::{Digits, Number, without_padding};
use crate::types::out_of_range;
use crate::value::read_numeric;

/// More places than any value has. Rounding to so many fails, and to so few gives zero.
const BEYOND_ALL_PLACES: i128 = 5000;

/// A row of a column of exact numbers, unless it is NULL.
fn digits_at(array: &dyn Array, row: usize) -> Result<Option<Digits<'_>>> {
    Ok(Some(match *array.data_type() {
        _ if array.is_null(row) => return Ok(None),
        DataType::Binary => Digits::decode(array.as_binary::<i32>().value(row))?,
        DataType::Decimal128(_, scale) => {
            Digits::of_units(array.as_primitive::<Decimal128Type>().value(row), scale.into())
        }
        DataType::Int32 => Digits::of_units(array.as_primitive::<Int32Type>().value(row).into(), 0),
        DataType::Int64 => Digits::of_units(array.as_primitive::<Int64Type>().value(row).into(), 0),
        ref other => return Err(Error::internal(format!("a numeric of type {other}"))),
    }))
}

pub(super) fn number_at(array: &dyn Array, row: usize) -> Result<Option<Number>> {
    Ok(match *array.data_type() {
        DataType::Decimal128(_, scale) if array.is_valid(row) => {
            Some(Number::new(array.as_primitive::<Decimal128Type>().value(row), scale.into()))
        }
        _ => digits_at(array, row)?.map(|digits| digits.number()),
    })
}

/// Applies `f` to the arguments of each row in which none is NULL.
pub(super) fn each_row<T>(
    args: &Args,
    f: impl Fn(&[Number]) -> Result<Option<T>>,
) -> Result<impl Iterator<Item = Result<Option<T>>>> {
    let arrays = (0..args.values.len()).map(|index| args.array(index));
    let (arrays, mut numbers) = (arrays.collect::<Result<Vec<_>>>()?, Vec::new());
    Ok((0..args.rows).map(move |row| {
        // A power or a logarithm of many digits takes milliseconds.
        stop::check()?;
        numbers.clear();
        for array in &arrays {
            numbers.extend(number_at(array, row)?);
        }
        if numbers.len() == arrays.len() { f(&numbers) } else { Ok(None) }
    }))
}

fn column<'a>(values: impl Iterator<Item = Result<Option<Digits<'a>>>>) -> Result<ArrayRef> {
    let (mut column, mut bytes) = (BinaryBuilder::new(), Vec::new());
    for value in values {
        bytes.clear();
        let encoded = value?.map(|digits| digits.encode(&mut bytes)).transpose()?;
        column.append_option(encoded.map(|()| &bytes));
    }
    Ok(Arc::new(column.finish()))
}

pub(super) fn evaluate(kernel: Kernel, args: &Args) -> Result<ArrayRef> {
    column(each_row(args, |numbers| Ok(compute(kernel, numbers)?.map(|it| it.digits())))?)
}

fn compute(kernel: Kernel, args: &[Number]) -> Result<Option<Number>> {
    Ok(Some(match (kernel, args) {
        (Kernel::Arithmetic(Arithmetic::Add), [a, b]) => a.plus(b),
        (Kernel::Arithmetic(Arithmetic::Subtract), [a, b]) => a.minus(b),
        (Kernel::Arithmetic(Arithmetic::Multiply), [a, b]) => a.times(b),
        (Kernel::Arithmetic(Arithmetic::Divide), [a, b]) => a.over(b)?,
        (Kernel::Arithmetic(Arithmetic::Remainder), [a, b]) => a.remainder(b)?,
        (Kernel::WholeQuotient, [a, b]) => a.quotient(b, 0, Rounding::TowardZero)?,
        (Kernel::Negate, [a]) => a.negated(),
        (Kernel::Abs, [a]) => a.abs(),
        (Kernel::Math(Math::Sign), [a]) => a.sign(),
        (Kernel::Math(Math::Sqrt), [a]) => a.sqrt()?,
        (Kernel::Math(Math::Exp), [a]) => a.exp()?,
        (Kernel::Math(Math::Ln), [a]) => a.ln()?,
        (Kernel::Math(Math::Log10), [a]) => a.log(&Number::new(10, 0))?,
        (Kernel::Logarithm, [base, a]) => a.log(base)?,
        (Kernel::Power, [a, exponent]) => a.power(exponent, false)?,
        (Kernel::NumericPower(_), [a, exponent]) => a.power(exponent, true)?,
        (Kernel::Round(rounding), [a, places]) => {
            let places = places.to_units(0).unwrap_or_default();
            a.rounded(places.clamp(-BEYOND_ALL_PLACES, BEYOND_ALL_PLACES) as i64, rounding)
        }
        (Kernel::Spread { of_sample, is_deviation }, [count, sum, squares]) => {
            let divisor = count.minus(&Number::new(u8::from(of_sample), 0));
            if divisor.is_zero() {
                return Ok(None);
            }
            Number::spread([count, &divisor, sum, squares], is_deviation)?
        }
        _ => return Err(Error::internal(format!("{kernel:?} of numerics"))),
    }))
}

/// Numerics without the zeros that pad them, so that equal ones have equal bytes.
pub fn canonical(array: &ArrayRef) -> ArrayRef {
    let values = array.as_binary::<i32>().iter();
    Arc::new(values.map(|value| value.map(without_padding)).collect::<BinaryArray>())
}

pub(super) fn scale(array: &ArrayRef) -> Result<ArrayRef> {
    map::<Int32Type>(array, Int, |digits| Ok(digits.scale as i32))
}

fn map<T: ArrowPrimitiveType>(
    array: &ArrayRef,
    returns: ColumnType,
    f: impl Fn(Digits) -> Result<T::Native>,
) -> Result<ArrayRef> {
    let values = (0..array.len()).map(|row| digits_at(array, row)?.map(&f).transpose());
    Ok(finish_as(values.collect::<Result<PrimitiveArray<T>>>()?, returns))
}

/// Casts `bigint` or `numeric(p,s)`.
pub(super) fn from_exact(array: &ArrayRef) -> Result<ArrayRef> {
    column((0..array.len()).map(|row| digits_at(array, row)))
}

/// Keeps the first `significant` digits of each double, without zeros at their end.
pub(super) fn from_floats(doubles: &ArrayRef, significant: usize) -> Result<ArrayRef> {
    let convert = |value: f64| {
        let mut digits = read_numeric(&format!("{value:.*e}", significant - 1))?;
        digits.scale = digits.min_scale();
        Ok(digits)
    };
    column(doubles.as_primitive::<Float64Type>().iter().map(|it| it.map(convert).transpose()))
}

/// Casts exact numbers to floats.
pub(super) fn to_floats(array: &ArrayRef, to: ColumnType) -> Result<ArrayRef> {
    let checked = |float: f64, digits: Digits| float_result(float, true, !digits.is_zero());
    match to {
        Double => map::<Float64Type>(array, to, |digits| checked(digits.to_float(), digits)),
        _ => map::<Float32Type>(array, to, |digits| {
            Ok(checked(digits.to_float::<f32>().into(), digits)? as f32)
        }),
    }
}

/// Casts to `numeric(p,s)`. A value that does not fit is out of the range of `blamed`.
pub(super) fn to_fixed(
    array: &ArrayRef,
    (precision, scale): (u8, i8),
    blamed: ColumnType,
) -> Result<ArrayRef> {
    let fits = |units: &i128| units.unsigned_abs() < 10u128.pow(precision.into());
    map::<Decimal128Type>(array, Numeric { precision, scale }, |digits| {
        digits.number().to_units(scale.into()).filter(fits).ok_or_else(|| out_of_range(blamed))
    })
}
