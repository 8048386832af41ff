//! Intervals: months, days and microseconds, each with its own sign. Where they must be weighed
//! against each other, a month is 30 days and a day 24 hours.

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{Decimal128Type, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType};
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType;

use super::{Args, Unit, finish, map};
use crate::error::division_by_zero;
use crate::value::MICROS_PER_DAY;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum IntervalPart {
    Months,
    Days,
    Micros,
}

fn out_of_range() -> Error {
    Code::DATETIME_OVERFLOW.error("interval out of range")
}

pub(super) fn new(months: i64, days: i64, micros: i64) -> Result<IntervalMonthDayNano> {
    match (months.try_into(), days.try_into(), micros.checked_mul(1000)) {
        (Ok(months), Ok(days), Some(nanos)) => Ok(IntervalMonthDayNano::new(months, days, nanos)),
        _ => Err(out_of_range()),
    }
}

pub(super) fn make(args: &Args) -> Result<ArrayRef> {
    args.zip3(new).map(finish::<IntervalMonthDayNanoType>)
}

pub(super) fn part(array: &ArrayRef, part: IntervalPart) -> ArrayRef {
    finish::<Int64Type>(array.as_primitive::<IntervalMonthDayNanoType>().unary(|x| match part {
        IntervalPart::Months => x.months.into(),
        IntervalPart::Days => x.days.into(),
        IntervalPart::Micros => x.nanoseconds / 1000,
    }))
}

pub(super) fn fit(array: &ArrayRef, last: Unit, digits: u8) -> Result<ArrayRef> {
    map::<IntervalMonthDayNanoType, IntervalMonthDayNanoType>(array, ColumnType::Interval, |x| {
        let (months, days, micros) = (x.months.into(), x.days.into(), x.nanoseconds / 1000);
        let step = 10i64.pow(6 - u32::from(digits));
        match (last, last.width_us()) {
            (Unit::Year, _) => new(months / 12 * 12, 0, 0),
            (_, None) => new(months, 0, 0),
            (Unit::Day, _) => new(months, days, 0),
            (Unit::Second, _) => {
                new(months, days, (micros + micros.signum() * (step / 2)) / step * step)
            }
            (_, Some(width_us)) => new(months, days, micros / width_us * width_us),
        }
    })
}

const DAY_US: i128 = MICROS_PER_DAY as i128;

fn length_us(interval: IntervalMonthDayNano) -> i128 {
    let days = i128::from(interval.months) * 30 + i128::from(interval.days);
    days * DAY_US + i128::from(interval.nanoseconds / 1000)
}

pub(super) fn justify(array: &ArrayRef) -> Result<ArrayRef> {
    map::<IntervalMonthDayNanoType, IntervalMonthDayNanoType>(array, ColumnType::Interval, |x| {
        new(0, (length_us(x) / DAY_US) as i64, (length_us(x) % DAY_US) as i64)
    })
}

/// The whole days in an interval's time, which is within 292 years of zero, fit this many bits.
const TIME_DAYS_BITS: u32 = 18;
const TIME_DAYS_BIAS: i128 = 1 << (TIME_DAYS_BITS - 1);

/// From the top: the length in 74 bits, the months in 32, and the whole days of the time. That is
/// less than 38 digits.
fn rank_of(x: IntervalMonthDayNano) -> i128 {
    let time_days = i128::from(x.nanoseconds / 1000).div_euclid(DAY_US);
    let upper = length_us(x) << u32::BITS | i128::from(x.months as u32);
    upper << TIME_DAYS_BITS | (time_days + TIME_DAYS_BIAS)
}

fn with_rank(rank: i128) -> Result<IntervalMonthDayNano> {
    let upper = rank >> TIME_DAYS_BITS;
    let (length, months) = (upper >> u32::BITS, i64::from(upper as i32));
    let time_days = rank.rem_euclid(1 << TIME_DAYS_BITS) - TIME_DAYS_BIAS;
    let micros = time_days * DAY_US + length.rem_euclid(DAY_US);
    new(months, ((length - micros) / DAY_US) as i64 - months * 30, micros as i64)
}

pub(super) fn rank(array: &ArrayRef, returns: ColumnType) -> Result<ArrayRef> {
    map::<IntervalMonthDayNanoType, Decimal128Type>(array, returns, |x| Ok(rank_of(x)))
}

pub(super) fn of_rank(array: &ArrayRef) -> Result<ArrayRef> {
    map::<Decimal128Type, IntervalMonthDayNanoType>(array, ColumnType::Interval, with_rank)
}

/// The part of each rank that equal intervals share.
pub(super) fn lengths(ranks: &ArrayRef) -> ArrayRef {
    let length = |rank| rank >> (TIME_DAYS_BITS + u32::BITS);
    finish::<Decimal128Type>(ranks.as_primitive::<Decimal128Type>().unary(length))
}

/// `low + (high - low) * fraction`, of ranks.
pub(super) fn rank_between(low: i128, high: i128, fraction: f64) -> Result<i128> {
    let (low, high) = (with_rank(low)?, with_rank(high)?);
    let step = scaled(high.checked_sub(low).ok_or_else(out_of_range)?, fraction, false)?;
    low.checked_add(step).map(rank_of).ok_or_else(out_of_range)
}

pub(super) fn scale(args: &Args, divide: bool) -> Result<ArrayRef> {
    args.zip(|x, factor| scaled(x, factor, divide)).map(finish::<IntervalMonthDayNanoType>)
}

/// Multiplies or divides each part. Fractions of months spill into days, and those of days into time.
fn scaled(x: IntervalMonthDayNano, factor: f64, divide: bool) -> Result<IntervalMonthDayNano> {
    if divide && factor == 0.0 {
        return Err(division_by_zero());
    }
    let apply = |part: f64| if divide { part / factor } else { part * factor };
    let to_millionths = |value: f64| (value * 1e6).round_ties_even() / 1e6;
    let (months, days) = (apply(x.months.into()), apply(x.days.into()));
    let month_days = to_millionths(months.fract() * 30.0);
    let seconds = to_millionths((days.fract() + month_days.fract()) * 86_400.0);
    let days = days.trunc() + month_days.trunc() + (seconds / 86_400.0).trunc();
    let micros = apply((x.nanoseconds / 1000) as f64) + (seconds % 86_400.0) * 1e6;
    if !(months + days + micros).is_finite() {
        return Err(out_of_range());
    }
    new(months as i64, days as i64, micros.round_ties_even() as i64)
}
