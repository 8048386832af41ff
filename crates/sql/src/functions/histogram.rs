//! `width_bucket`, of doubles or of numerics.

use arrow::array::{ArrayRef, Int32Array};
use arrow::datatypes::{DataType, Int32Type};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType;

use super::{Args, Rounding, any_numeric, finish};
use crate::types::out_of_range;

fn invalid(why: &str) -> Error {
    Code(*b"2201G").error(why)
}

pub(super) fn width_bucket(args: &Args) -> Result<ArrayRef> {
    if args.values[0].data_type() == DataType::Float64 {
        return of_doubles(args);
    }
    let buckets = any_numeric::each_row(args, |numbers| {
        let [value, from, to, count] = [0, 1, 2, 3].map(|index| &numbers[index]);
        let passed = || {
            let passed = value.minus(from).times(count);
            let passed = passed.quotient(&to.minus(from), 0, Rounding::TowardZero)?;
            Ok(passed.to_units(0).unwrap_or_default() as i64)
        };
        bucket([value, from, to], count.to_units(0).unwrap_or_default() as i32, passed).map(Some)
    });
    buckets?.collect::<Result<Int32Array>>().map(finish)
}

fn of_doubles(args: &Args) -> Result<ArrayRef> {
    let (values, starts, ends) =
        (args.values::<f64>(0)?, args.values::<f64>(1)?, args.values::<f64>(2)?);
    let counts = args.values::<i32>(3)?;
    let buckets = args.build(&[values.1, starts.1, ends.1, counts.1], |row| {
        let (value, from, to, count) = (values.0[row], starts.0[row], ends.0[row], counts.0[row]);
        bucket([value, from, to], count, || match value.is_nan() || !(from - to).is_finite() {
            true => Err(invalid("the value cannot be NaN, and the bounds must be finite")),
            false => Ok((f64::from(count) * (value - from) / (to - from)) as i64),
        })
    });
    buckets.map(finish::<Int32Type>)
}

/// `passed` tells how many whole buckets lie between the first bound and a value within the bounds.
fn bucket<N: Copy + PartialOrd>(
    [value, from, to]: [N; 3],
    count: i32,
    passed: impl Fn() -> Result<i64>,
) -> Result<i32> {
    if count <= 0 || from == to {
        return Err(invalid("the count must be above zero, and the bounds must differ"));
    }
    let passed = passed()?;
    let is_before = |a: N, b: N| if from < to { a < b } else { a > b };
    match (is_before(value, from), is_before(value, to)) {
        (true, _) => Ok(0),
        (_, true) => Ok(passed.min(i64::from(count) - 1) as i32 + 1),
        _ => count.checked_add(1).ok_or_else(|| out_of_range(ColumnType::Int)),
    }
}
