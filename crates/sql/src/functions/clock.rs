//! Times of day, as microseconds since midnight, and the digits of seconds.

use arrow::array::{Array, ArrayRef};
use arrow::datatypes::{
    Int64Type, IntervalMonthDayNanoType, Time64MicrosecondType as Clock,
    TimestampMicrosecondType as Micros,
};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType::{self, Interval, Time, TimestampTz};

use super::{Args, finish, interval, map};
use crate::value::{BINARY_ORIGIN_MICROS, MICROS_PER_DAY, MICROS_PER_SECOND, is_infinite};
use crate::{Zone, error};

/// What the clock shows at a timestamp, or so long after a midnight.
pub(super) fn time_of_day(array: &ArrayRef, from: ColumnType, zone: Zone) -> Result<ArrayRef> {
    if from == Interval {
        return map::<IntervalMonthDayNanoType, Clock>(array, Time, |it| {
            Ok((it.nanoseconds / 1000).rem_euclid(MICROS_PER_DAY))
        });
    }
    let zone = if from == TimestampTz { zone } else { Zone::UTC };
    map::<Micros, Clock>(array, Time, |time| match is_infinite(time) {
        true => Err(Error::unsupported("the time of day of an infinite timestamp")),
        false => Ok(zone.to_local(time)?.rem_euclid(MICROS_PER_DAY)),
    })
}

pub(super) fn to_interval(times: &ArrayRef) -> Result<ArrayRef> {
    map::<Clock, IntervalMonthDayNanoType>(times, Interval, |time| interval::new(0, 0, time))
}

/// A half goes away from midnight or, in a timestamp, from the start of 2000.
pub(super) fn round(args: &Args, digits: u8, returns: ColumnType) -> Result<ArrayRef> {
    let unit = 10i64.pow(6 - u32::from(digits));
    let origin = if returns == Time { 0 } else { BINARY_ORIGIN_MICROS };
    let (times, nulls) = args.values::<i64>(0)?;
    let rounded = args.build::<Int64Type>(&[nulls], |row| {
        Ok(match times[row] {
            time if is_infinite(time) => time,
            time => {
                origin
                    + (time - origin).signum() * (((time - origin).abs() + unit / 2) / unit * unit)
            }
        })
    })?;
    let data = rounded.into_data().into_builder().data_type(returns.arrow()).build();
    Ok(arrow::array::make_array(data.map_err(|cause| error(cause.into()))?))
}

pub(super) fn make(args: &Args) -> Result<ArrayRef> {
    let ((hours, a), (minutes, b)) = (args.values::<i32>(0)?, args.values::<i32>(1)?);
    let (seconds, c) = args.values::<f64>(2)?;
    let times = args.build::<Clock>(&[a, b, c], |row| {
        let (minute, second_us) = (i64::from(minutes[row]), (seconds[row] * 1e6).round_ties_even());
        let whole_us = || (i64::from(hours[row]) * 60 + minute) * 60 * MICROS_PER_SECOND;
        let are_valid = (0..=24).contains(&hours[row])
            && (0..60).contains(&minute)
            && (0.0..=6e7).contains(&second_us);
        are_valid
            .then(|| whole_us() + second_us as i64)
            .filter(|&time| time <= MICROS_PER_DAY)
            .ok_or_else(|| Code::DATETIME_OVERFLOW.error("time field value out of range"))
    });
    times.map(finish::<Clock>)
}
