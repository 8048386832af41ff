//! Quick ways to the text of Parquet's usual types. A load is known by its rows' text, so each must
//! give exactly that of [`Form::write`].

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, StringArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use chrono::DateTime;
use tidemark_ingest::json::whole;
use tidemark_sql::value::{SECONDS_PER_DAY, short_decimal};

use super::columnar::{Form, NANOS_PER_SECOND, clock_text, write_day};
use super::source::Written;
use super::table::Kind;

/// A column of a batch, on its way to text.
pub struct Shown<'a> {
    array: &'a ArrayRef,
    nulls: Option<NullBuffer>,
    form: Form,
    formatter: ArrayFormatter<'a>,
    /// That of the table's column.
    kind: Kind,
    shortcut: Shortcut<'a>,
    /// What [`Form::write`] gave last, and for which time. Neighbouring rows often have the same.
    latest: (String, Option<i64>),
}

enum Shortcut<'a> {
    None,
    Integers(&'a [i64]),
    Doubles(&'a [f64]),
    Decimals { values: &'a [i128], limit: u64, places: usize },
    Texts(&'a StringArray),
    UtcTimes(&'a [i64], UtcTimes),
    OtherTimes(&'a [i64]),
}

/// Writes times that need no zone's rules, and keeps the text of their latest day.
#[derive(Default)]
struct UtcTimes {
    units_per_second: i64,
    is_zoned: bool,
    day: Range<i64>,
    date: String,
    era: &'static str,
}

impl UtcTimes {
    /// Writes nothing for a time that is out of range or infinite.
    #[inline]
    fn write(&mut self, time: i64, out: &mut Vec<u8>) -> Option<()> {
        if !self.day.contains(&time) {
            let units_per_day = self.units_per_second * SECONDS_PER_DAY;
            let start = time.checked_sub(time.rem_euclid(units_per_day))?;
            let date = DateTime::from_timestamp(start / self.units_per_second, 0)?.date_naive();
            self.day = start..start.checked_add(units_per_day)?;
            self.date.clear();
            self.era = write_day(date, &mut self.date);
        }
        let nanos = (time - self.day.start) * (NANOS_PER_SECOND / self.units_per_second);
        out.extend_from_slice(self.date.as_bytes());
        out.extend_from_slice(clock_text(nanos as u64, &mut [0; _]));
        if self.is_zoned {
            out.push(b'Z');
        }
        self.era.bytes().for_each(|byte| out.push(byte));
        Some(())
    }
}

impl<'a> Shown<'a> {
    pub fn new(array: &'a ArrayRef, form: Form, kind: Kind) -> anyhow::Result<Self> {
        let integers = || array.as_primitive::<Int64Type>().values();
        let shortcut = match (array.data_type(), form) {
            (DataType::Int64, Form::Plain) => Shortcut::Integers(integers()),
            (_, Form::Timestamp { units_per_second, zone })
                if zone.is_none_or(|it| matches!(&*it.to_string(), "UTC" | "+00:00")) =>
            {
                let writer =
                    UtcTimes { units_per_second, is_zoned: zone.is_some(), ..Default::default() };
                Shortcut::UtcTimes(integers(), writer)
            }
            (DataType::Int64, _) => Shortcut::OtherTimes(integers()),
            (DataType::Float64, _) => {
                Shortcut::Doubles(array.as_primitive::<Float64Type>().values())
            }
            _ if kind == Kind::Integer => Shortcut::None,
            (&DataType::Decimal128(precision, scale @ 0..), _) => Shortcut::Decimals {
                values: array.as_primitive::<Decimal128Type>().values(),
                limit: 10u64.saturating_pow(precision.into()),
                places: scale as usize,
            },
            (DataType::Utf8, _) => Shortcut::Texts(array.as_string()),
            _ => Shortcut::None,
        };
        let formatter = ArrayFormatter::try_new(array, &FormatOptions::new())?;
        let (nulls, latest) = (array.logical_nulls(), Default::default());
        Ok(Self { array, nulls, form, formatter, kind, shortcut, latest })
    }

    #[inline]
    pub fn write(&mut self, row: usize, out: &mut Vec<u8>) -> anyhow::Result<Written> {
        match self.shortcut {
            _ if self.nulls.as_ref().is_some_and(|it| it.is_null(row)) => {
                return Ok(Written::Nothing);
            }
            Shortcut::Integers(values) => {
                out.extend_from_slice(itoa::Buffer::new().format(values[row]).as_bytes())
            }
            Shortcut::Doubles(values)
                if let Some(digits) = short_decimal(values[row], &mut [0; _]) =>
            {
                out.extend_from_slice(digits);
                if self.kind != Kind::Integer && values[row] == values[row] as i64 as f64 {
                    out.extend(b".0");
                }
            }
            Shortcut::Decimals { values, limit, places }
                if values[row].unsigned_abs() < limit.into() =>
            {
                out.extend((values[row] < 0).then_some(b'-'));
                write_decimal(values[row].unsigned_abs() as u64, places, out);
            }
            Shortcut::UtcTimes(times, ref mut writer) => {
                if writer.write(times[row], out).is_none() {
                    out.extend_from_slice(self.text(row)?.as_bytes());
                }
            }
            Shortcut::Texts(values) => {
                out.extend_from_slice(values.value(row).as_bytes());
                return Ok(Written::Text);
            }
            _ => {
                out.extend_from_slice(self.text(row)?.as_bytes());
                return Ok(Written::Text);
            }
        }
        Ok(Written::Number)
    }

    fn text(&mut self, row: usize) -> anyhow::Result<&str> {
        let time =
            if let Shortcut::OtherTimes(times) = self.shortcut { Some(times[row]) } else { None };
        let (text, latest_time) = &mut self.latest;
        if time.is_none() || time != *latest_time {
            text.clear();
            self.form.write(self.array, &self.formatter, row, text)?;
            *latest_time = time;
        }
        Ok(if self.kind == Kind::Integer { whole(text) } else { text })
    }
}

fn write_decimal(digits: u64, places: usize, out: &mut Vec<u8>) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(digits).as_bytes();
    let (integer, fraction) = digits.split_at(digits.len().saturating_sub(places));
    out.extend_from_slice(if integer.is_empty() { b"0" } else { integer });
    if places > 0 {
        out.push(b'.');
        out.resize(out.len() + places - fraction.len(), b'0');
        out.extend_from_slice(fraction);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Decimal128Array, Float64Array, Int64Array};
    use itertools::iproduct;

    use super::*;
    use crate::values::tests::numbers;

    /// The values' texts, which must be the same without a shortcut.
    fn texts(array: impl Array + 'static, form: Form, kind: Kind) -> Vec<String> {
        let array: ArrayRef = Arc::new(array);
        let mut shown = Shown::new(&array, form, kind).unwrap();
        let text = |row| {
            let mut quick = Vec::new();
            let quick = shown.write(row, &mut quick).map(|_| String::from_utf8(quick).unwrap());
            assert_eq!(quick.as_deref().ok(), shown.text(row).ok());
            quick.unwrap_or_default()
        };
        (0..array.len()).map(text).collect()
    }

    fn time(units_per_second: i64, zone: Option<&str>) -> Form {
        Form::Timestamp { units_per_second, zone: zone.map(|it| it.parse().unwrap()) }
    }

    #[test]
    fn shortcuts_give_the_general_text() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut integers = vec![0, i64::MIN, -i64::MAX, i64::MAX, 0];
        integers.extend((0..6400).map(|at| random.i64(..) >> (at / 100)));
        texts(Int64Array::from(integers.clone()), Form::Plain, Kind::Integer);
        for (places, zone) in iproduct!([0, 3, 6, 9], [None, Some("UTC"), Some("+00:00")]) {
            texts(Int64Array::from(integers.clone()), time(10i64.pow(places), zone), Kind::Date);
        }
        let decimals = Decimal128Array::from_iter_values(integers.into_iter().map(i128::from));
        for (precision, scale) in [(12, 3), (5, 5), (18, 0), (38, 30), (9, -2)] {
            let decimals = decimals.clone().with_precision_and_scale(precision, scale).unwrap();
            texts(decimals, Form::Plain, Kind::Fraction);
        }
        let doubles = Float64Array::from_iter_values(numbers().map(|it| it.parse().unwrap()));
        texts(doubles.clone(), Form::Plain, Kind::Fraction);
        texts(doubles, Form::Whole, Kind::Integer);
    }

    #[test]
    fn times_keep_the_text_by_which_old_loads_are_known() {
        for (number, units_per_second, zone, text) in [
            (1_800_000_000, 1, None, "2027-01-15T08:00:00"),
            (1_800_000_000_500, 1000, Some("Europe/Oslo"), "2027-01-15T09:00:00.500+01:00"),
            (10, 1_000_000, Some("UTC"), "1970-01-01T00:00:00.000010Z"),
            (-1, NANOS_PER_SECOND, None, "1969-12-31T23:59:59.999999999"),
            (-62_135_596_801, 1, Some("UTC"), "0001-12-31T23:59:59Z BC"),
            (253_402_300_800, 1, None, "10000-01-01T00:00:00"),
            (3_093_527_980_800, 1, None, "100000-01-01T00:00:00"),
        ] {
            let form = time(units_per_second, zone);
            assert_eq!(texts(Int64Array::from(vec![number]), form, Kind::Date), [text]);
        }
        let infinities = Int64Array::from(vec![i64::MAX, -i64::MAX]);
        assert_eq!(texts(infinities, time(NANOS_PER_SECOND, None), Kind::Date), ["", ""]);
    }
}
