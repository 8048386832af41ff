//! Time buckets of a fixed width, which nest: an hour's groups can be merged from its minutes'.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::min;
use arrow::datatypes::{DataType, TimeUnit, TimestampMicrosecondType};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Expr;
use multiversion::multiversion;
use tidemark_base::Result;
use tidemark_catalog::UTC;
use tidemark_sql::value::{
    MICROS, MICROS_PER_DAY, MICROS_PER_SECOND, is_infinite, timestamp_out_of_range,
};

use crate::position_of;
use crate::row::codec::{natives, primitive};

/// 1970 began on a Thursday, and weeks begin on Mondays.
const FIRST_MONMICROS_PER_DAY: i64 = 4 * MICROS_PER_DAY;
/// So many rows at a time are checked for being in the last bucket.
const STRETCH_ROWS: usize = 32;

/// `date_trunc` or `date_bin` of a column, in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Bucket {
    pub column: usize,
    pub width_micros: i64,
    /// Where buckets begin, modulo the width.
    offset_micros: i64,
}

impl Bucket {
    pub fn of(expr: &Expr, types: &[DataType]) -> Option<Self> {
        let Expr::ScalarFunction(call) = expr else { return None };
        let (width_micros, origin_micros, time) = match (call.name(), call.args.as_slice()) {
            ("date_trunc", [Expr::Literal(unit, _), time]) => match unit.try_as_str()?? {
                "second" => (MICROS_PER_SECOND, 0, time),
                "minute" => (60 * MICROS_PER_SECOND, 0, time),
                "hour" => (3600 * MICROS_PER_SECOND, 0, time),
                "day" => (MICROS_PER_DAY, 0, time),
                "week" => (7 * MICROS_PER_DAY, FIRST_MONMICROS_PER_DAY, time),
                _ => return None,
            },
            (
                "date_bin",
                [
                    Expr::Literal(ScalarValue::IntervalMonthDayNano(Some(width)), _),
                    time,
                    Expr::Literal(ScalarValue::TimestampMicrosecond(Some(origin), _), _),
                ],
            ) if width.months == 0 && width.nanoseconds % 1000 == 0 && !is_infinite(*origin) => {
                let days = i64::from(width.days).checked_mul(MICROS_PER_DAY)?;
                (days.checked_add(width.nanoseconds / 1000)?, *origin, time)
            }
            _ => return None,
        };
        let column = position_of(time)?;
        let DataType::Timestamp(TimeUnit::Microsecond, zone) = types.get(column)? else {
            return None;
        };
        (width_micros > 0 && zone.as_deref().is_none_or(|zone| zone == UTC)).then(|| Self {
            column,
            width_micros,
            offset_micros: origin_micros.rem_euclid(width_micros),
        })
    }

    /// Whether each of these buckets lies inside one of `coarser`'s.
    pub fn nests_in(&self, coarser: &Self) -> bool {
        self.column == coarser.column
            && coarser.width_micros % self.width_micros == 0
            && coarser.offset_micros % self.width_micros == self.offset_micros
    }

    /// Whether the first bucket begins before the first timestamp, so that its rows fail.
    pub fn can_fail(&self) -> bool {
        self.start(*MICROS.start()) < *MICROS.start()
    }

    /// As [`Self::starts`], unless one of them is out of range.
    pub fn try_starts(&self, times: &dyn Array) -> Result<ArrayRef> {
        let starts = self.starts(times);
        let least = || min(starts.as_primitive::<TimestampMicrosecondType>());
        let is_early = |start: i64| start < *MICROS.start();
        let fails = |time: i64| !is_infinite(time) && is_early(self.start(time));
        let each = || times.as_primitive::<TimestampMicrosecondType>().iter().flatten();
        match self.can_fail() && least().is_some_and(is_early) && each().any(fails) {
            true => Err(timestamp_out_of_range()),
            false => Ok(starts),
        }
    }

    /// The start of the bucket that holds a time. The infinities are buckets of their own.
    #[inline]
    pub fn start(&self, micros: i64) -> i64 {
        if is_infinite(micros) {
            return micros;
        }
        let past = micros.rem_euclid(self.width_micros) - self.offset_micros;
        micros.saturating_sub(if past < 0 { past + self.width_micros } else { past })
    }

    /// Neighbouring rows mostly share a bucket, which saves the division.
    pub fn starts(&self, times: &dyn Array) -> ArrayRef {
        primitive(times.data_type(), starts_of(self, &natives(times)), times.nulls().cloned())
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn starts_of(bucket: &Bucket, times: &[i64]) -> Vec<i64> {
    let (mut starts, mut start, mut end) = (Vec::with_capacity(times.len()), 0, 0);
    for stretch in times.chunks(STRETCH_ROWS) {
        if stretch.iter().fold(true, |are_in, &it| are_in & (it >= start) & (it < end)) {
            starts.extend(stretch.iter().map(|_| start));
            continue;
        }
        for &micros in stretch {
            if micros < start || micros >= end {
                start = bucket.start(micros);
                end = if start == i64::MIN {
                    start
                } else {
                    start.saturating_add(bucket.width_micros)
                };
            }
            starts.push(start);
        }
    }
    starts
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn stretches_get_the_buckets_that_their_rows_would_alone(
            runs in prop::collection::vec(
                (prop_oneof![8 => -25..25i64, 1 => Just(i64::MIN), 1 => Just(i64::MAX)], 1..3 * STRETCH_ROWS),
                0..12,
            ),
        ) {
            let bucket = Bucket { column: 0, width_micros: 10, offset_micros: 3 };
            let times = Vec::from_iter(runs.into_iter().flat_map(|(time, rows)| vec![time; rows]));
            let alone = Vec::from_iter(times.iter().map(|&time| bucket.start(time)));
            prop_assert_eq!(starts_of(&bucket, &times), alone);
        }
    }
}
