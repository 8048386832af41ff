//! `width_bucket`, of doubles or of numerics that have the same scale.

use arrow::array::ArrayRef;
use arrow::datatypes::{ArrowNativeType, DataType, Int32Type, i256};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType;

use super::{Args, finish};
use crate::types::out_of_range;

fn invalid(why: &str) -> Error {
    Code(*b"2201G").error(why)
}

pub(super) fn width_bucket(args: &Args) -> Result<ArrayRef> {
    if args.values[0].data_type() == DataType::Float64 {
        return buckets(args, |[value, from, to]: [f64; 3], count| {
            if value.is_nan() || !(from - to).is_finite() {
                return Err(invalid("the value cannot be NaN, and the bounds must be finite"));
            }
            Ok((f64::from(count) * (value - from) / (to - from)) as i64)
        });
    }
    buckets(args, |numbers: [i128; 3], count| {
        let [value, from, to] = numbers.map(i256::from_i128);
        Ok((i256::from(count) * (value - from) / (to - from)).as_i128() as i64)
    })
}

/// `passed` tells how many whole buckets lie between the first bound and a value within the bounds.
fn buckets<N: ArrowNativeType>(
    args: &Args,
    passed: impl Fn([N; 3], i32) -> Result<i64>,
) -> Result<ArrayRef> {
    let (values, starts, ends) = (args.values::<N>(0)?, args.values::<N>(1)?, args.values::<N>(2)?);
    let counts = args.values::<i32>(3)?;
    let buckets = args.build(&[values.1, starts.1, ends.1, counts.1], |row| {
        let (value, from, to, count) = (values.0[row], starts.0[row], ends.0[row], counts.0[row]);
        if count <= 0 || from == to {
            return Err(invalid("the count must be above zero, and the bounds must differ"));
        }
        let passed = passed([value, from, to], count)?;
        let is_before = |a: N, b: N| if from < to { a < b } else { a > b };
        match (is_before(value, from), is_before(value, to)) {
            (true, _) => Ok(0),
            (_, true) => Ok(passed.min(i64::from(count) - 1) as i32 + 1),
            _ => count.checked_add(1).ok_or_else(|| out_of_range(ColumnType::Int)),
        }
    });
    buckets.map(finish::<Int32Type>)
}
