//! Casts, which round and fail as PostgreSQL's do.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringArray};
use arrow::datatypes::{
    Date32Type, Decimal128Type, Float32Type, Float64Type, Int16Type, Int32Type, Int64Type,
    TimestampMicrosecondType as Micros,
};
use datafusion::common::ScalarValue;
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType::{self, *};

use super::arithmetic::float_result;
use super::numeric::{self, Target};
use super::text;
use super::{any_numeric, clock, map};
use crate::types::{MAX_DIGITS, is_float, is_integer, is_text, is_time, out_of_range};
use crate::value::{MICROS_PER_DAY, timestamp_out_of_range};
use crate::{Zone, error};

pub(crate) fn cast_scalar(
    value: &ScalarValue,
    to: ColumnType,
    zone: Zone,
    explicit: bool,
) -> Result<ScalarValue> {
    if value.is_null() {
        return ScalarValue::try_new_null(&to.arrow()).map_err(error);
    }
    let result = cast(&value.to_array().map_err(error)?, to, zone, explicit)?;
    ScalarValue::try_from_array(&result, 0).map_err(error)
}

pub(super) fn cast(
    array: &ArrayRef,
    to: ColumnType,
    zone: Zone,
    explicit: bool,
) -> Result<ArrayRef> {
    let from = ColumnType::holding(array.data_type());
    let from = from.ok_or_else(|| Error::internal(format!("a cast from {}", array.data_type())))?;
    match (from, to) {
        (_, Varchar { max_chars: Some(max_chars) }) => {
            limit_length(&cast(array, Text, zone, explicit)?, max_chars, explicit)
        }
        _ if *array.data_type() == to.arrow() => Ok(array.clone()),
        (Text, _) => text::parse_array(array, to, zone),
        (Boolean, _) if is_text(to) => plain(array, to),
        _ if is_text(to) => text::format_array(array, zone),
        (Time, _) => clock::to_interval(array),
        (_, Time) => clock::time_of_day(array, from, zone),
        (Json | Jsonb, _) => super::json::cast(array, to),
        (Array(_), Array(element)) => crate::value::array::map_elements(array, |it| {
            cast(it, element.column_type(), zone, explicit)
        }),
        _ if is_time(from) => cast_time(array, from, to, zone),
        (AnyNumeric, Numeric { precision, scale }) => {
            any_numeric::to_fixed(array, (precision, scale), to)
        }
        (AnyNumeric, Double) | (AnyNumeric | Numeric { .. }, Real) => {
            any_numeric::to_floats(array, to)
        }
        (AnyNumeric, _) => from_numeric(&any_numeric::to_fixed(array, (MAX_DIGITS, 0), to)?, 0, to),
        (Numeric { .. } | Int | BigInt, AnyNumeric) => any_numeric::from_exact(array),
        (SmallInt, AnyNumeric) => any_numeric::from_exact(&plain(array, Int)?),
        (Numeric { scale, .. }, _) => from_numeric(array, scale.into(), to),
        _ if is_float(from) => from_float(&plain(array, Double)?, from, to),
        (_, Numeric { .. }) => {
            let target = Target::new(to);
            map::<Int64Type, Decimal128Type>(&plain(array, BigInt)?, to, |x| {
                target.rescale(x.into(), 0)
            })
        }
        _ if is_integer(from) && is_integer(to) => {
            to_integer::<Int64Type>(&plain(array, BigInt)?, to, |x| Some(x.into()))
        }
        _ => plain(array, to),
    }
}

/// A cast that cannot fail, and that Arrow does as PostgreSQL would.
fn plain(array: &ArrayRef, to: ColumnType) -> Result<ArrayRef> {
    arrow::compute::cast(array, &to.arrow()).map_err(|arrow| error(arrow.into()))
}

fn to_integer<T: arrow::datatypes::ArrowPrimitiveType>(
    array: &ArrayRef,
    to: ColumnType,
    whole: impl Fn(T::Native) -> Option<i128>,
) -> Result<ArrayRef> {
    fn fit<N: TryFrom<i128>>(value: Option<i128>, to: ColumnType) -> Result<N> {
        value.and_then(|value| value.try_into().ok()).ok_or_else(|| out_of_range(to))
    }
    match to {
        SmallInt => map::<T, Int16Type>(array, to, |x| fit(whole(x), to)),
        Int => map::<T, Int32Type>(array, to, |x| fit(whole(x), to)),
        _ => map::<T, Int64Type>(array, to, |x| fit(whole(x), to)),
    }
}

fn from_numeric(array: &ArrayRef, scale: i32, to: ColumnType) -> Result<ArrayRef> {
    match to {
        Numeric { .. } => {
            let target = Target::new(to);
            map::<Decimal128Type, Decimal128Type>(array, to, |x| target.rescale(x, scale))
        }
        Double => {
            map::<Decimal128Type, Float64Type>(array, to, |x| Ok(numeric::to_float(x, scale)))
        }
        _ => to_integer::<Decimal128Type>(array, to, |x| numeric::to_integer(x, scale)),
    }
}

fn from_float(doubles: &ArrayRef, from: ColumnType, to: ColumnType) -> Result<ArrayRef> {
    let significant = if from == Real { f32::DIGITS } else { f64::DIGITS } as usize;
    match to {
        Double => Ok(doubles.clone()),
        AnyNumeric => any_numeric::from_floats(doubles, significant),
        Real => map::<Float64Type, Float32Type>(doubles, to, |x| {
            Ok(float_result((x as f32).into(), x.is_finite(), x != 0.0)? as f32)
        }),
        Numeric { .. } => {
            let target = Target::new(to);
            map::<Float64Type, Decimal128Type>(doubles, to, |x| {
                numeric::from_float(x, significant, &target)
            })
        }
        _ => to_integer::<Float64Type>(doubles, to, |x| {
            x.is_finite().then(|| x.round_ties_even() as i128)
        }),
    }
}

fn cast_time(array: &ArrayRef, from: ColumnType, to: ColumnType, zone: Zone) -> Result<ArrayRef> {
    let leave = |local| if to == TimestampTz { zone.to_instant(local) } else { Ok(local) };
    let enter = |micros| if from == TimestampTz { zone.to_local(micros) } else { Ok(micros) };
    match (from, to) {
        (Date, _) => map::<Date32Type, Micros>(array, to, |days| match days {
            i32::MIN => Ok(i64::MIN),
            i32::MAX => Ok(i64::MAX),
            _ => leave(
                i64::from(days).checked_mul(MICROS_PER_DAY).ok_or_else(timestamp_out_of_range)?,
            ),
        }),
        (_, Date) => map::<Micros, Date32Type>(array, to, |x| match x {
            i64::MIN => Ok(i32::MIN),
            i64::MAX => Ok(i32::MAX),
            _ => Ok(enter(x)?.div_euclid(MICROS_PER_DAY) as i32),
        }),
        _ => map::<Micros, Micros>(array, to, |x| leave(enter(x)?)),
    }
}

/// Cuts texts to a length. Unless that was asked for, only spaces may be lost.
fn limit_length(texts: &ArrayRef, max_chars: u32, explicit: bool) -> Result<ArrayRef> {
    let cut = texts.as_string::<i32>().iter().map(|text| {
        let Some(text) = text else { return Ok(None) };
        let end = text.char_indices().nth(max_chars as usize).map_or(text.len(), |(at, _)| at);
        if !explicit && text[end..].bytes().any(|byte| byte != b' ') {
            let message = format!("value too long for type character varying({max_chars})");
            return Err(Code::STRING_TOO_LONG.error(message));
        }
        Ok(Some(&text[..end]))
    });
    Ok(Arc::new(cut.collect::<Result<StringArray>>()?))
}
