//! Times of day, as microseconds since midnight, and the digits of seconds.

use arrow::array::{Array, ArrayRef};
use arrow::datatypes::{
    IntervalMonthDayNanoType, Time64MicrosecondType as Clock, TimestampMicrosecondType as Micros,
};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType::{self, Interval, Time, Timestamp, TimestampTz};

use super::{Args, finish, interval, map};
use crate::Zone;
use crate::value::{BINARY_ORIGIN_MICROS, MICROS_PER_DAY, MICROS_PER_SECOND, is_infinite};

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
pub fn round_times(times: &ArrayRef, digits: u8) -> Result<ArrayRef> {
    let unit = 10i64.pow(6 - u32::from(digits));
    let round = |time: i64| time.signum() * ((time.abs() + unit / 2) / unit * unit);
    match ColumnType::holding(times.data_type()) {
        Some(Time) => map::<Clock, Clock>(times, Time, |time| Ok(round(time))),
        Some(of @ (Timestamp | TimestampTz)) => map::<Micros, Micros>(times, of, |time| {
            let origin = BINARY_ORIGIN_MICROS;
            Ok(if is_infinite(time) { time } else { origin + round(time - origin) })
        }),
        _ => Err(Error::internal(format!("{} has no seconds", times.data_type()))),
    }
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
