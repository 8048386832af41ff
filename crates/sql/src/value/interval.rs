//! Intervals: months, days and a time, which never convert into one another once they are read.

use std::time::Duration;

use arrow::datatypes::IntervalMonthDayNano;
use bytes::{BufMut, BytesMut};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::Retention;

use super::time::{MICROS_PER_DAY, put_clock};
use super::{excerpt, invalid_syntax};
use crate::functions::Unit;

pub(super) const DAYS_PER_MONTH: i64 = 30;

/// The first and last of the fields that a type names, as in `interval day to minute`.
pub type Fields = (Unit, Unit);
pub const ALL_FIELDS: Fields = (Unit::Year, Unit::Second);

/// A sum that is wide enough for any text of a permitted length.
#[derive(Default)]
struct Sum {
    months: i128,
    days: i128,
    micros: i128,
    /// A bit for each unit that has been given.
    given: u32,
}

/// A whole number, and a fraction of the same sign.
type Quantity = (i128, f64);

impl Sum {
    /// A fraction spills into the smaller units, except that of a year.
    fn add(&mut self, (whole, fraction): Quantity, unit: Unit) -> Option<()> {
        let in_days = |days: i64| fraction * days as f64;
        let (spilled_days, micros) = match unit {
            Unit::Month => {
                self.months += whole;
                (in_days(DAYS_PER_MONTH), 0.0)
            }
            Unit::Week => {
                self.days += whole * 7;
                (in_days(7), 0.0)
            }
            Unit::Day => {
                self.days += whole;
                (0.0, fraction * MICROS_PER_DAY as f64)
            }
            _ if let Some(width_us) = unit.width_us() => {
                self.micros += whole * i128::from(width_us);
                (0.0, fraction * width_us as f64)
            }
            _ => {
                let years = [Unit::Year, Unit::Decade, Unit::Century, Unit::Millennium];
                let years = 10i32.pow(years.iter().position(|it| *it == unit)? as u32);
                let months = (fraction * f64::from(years) * 12.0).round_ties_even();
                self.months += whole * i128::from(years) * 12 + months as i128;
                (0.0, 0.0)
            }
        };
        self.days += spilled_days.trunc() as i128;
        let micros = micros + spilled_days.fract() * MICROS_PER_DAY as f64;
        // Half a microsecond is dropped.
        self.micros += if micros.fract().abs() > 0.5 { micros.round() } else { micros } as i128;
        Some(())
    }

    /// Each unit may be given once.
    fn give(&mut self, units: &[Unit]) -> Option<()> {
        let bits = units.iter().fold(0, |bits, &unit| bits | 1 << unit as u32);
        (self.given & bits == 0).then(|| self.given |= bits)
    }

    /// Reads `[-]H:MM[:SS[.fraction]]` or `[-]MM:SS.fraction`.
    fn set_clock(&mut self, text: &str, fields: Fields) -> Option<()> {
        let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text).trim_ascii_start();
        let (clock, fraction) = unsigned.split_at(unsigned.find('.').unwrap_or(unsigned.len()));
        let parts = clock.split(':').map(|part| part.parse::<u64>().ok().map(i128::from));
        let [hours, minutes, seconds] = match parts.take(4).collect::<Option<Vec<_>>>()?[..] {
            [a, b] if !fraction.is_empty() || fields == (Unit::Minute, Unit::Second) => [0, a, b],
            [a, b] => [a, b, 0],
            [a, b, c] => [a, b, c],
            _ => return None,
        };
        let fraction = (format!("0{fraction}").parse::<f64>().ok()? * 1e6).round_ties_even();
        let micros = ((hours * 60 + minutes) * 60 + seconds) * 1_000_000 + fraction as i128;
        // As in PostgreSQL, this replaces what a fraction of a day to its right has spilled.
        self.micros = if text.starts_with('-') { -micros } else { micros };
        (minutes < 60 && seconds <= 60).then_some(())?;
        self.give(&[Unit::Hour, Unit::Minute, Unit::Second, Unit::Millisecond, Unit::Microsecond])
    }

    /// Reads `1 year 2 mons 3 days 04:05:06 [ago]` or `1-2 3 4:05:06`. It goes from the right, since
    /// a number without a unit has the type's last field, or counts days if it stands before hours.
    fn from_words(text: &str, fields: Fields) -> Option<Self> {
        let mut words = split(text)?;
        let is_ago = words.pop_if(|word| word.eq_ignore_ascii_case("ago")).is_some();
        let (mut sum, mut unit) = (Self::default(), Some(fields.1).filter(|_| !is_ago));
        let mut lacks_number = false;
        for word in words.into_iter().rev() {
            let is_unit = word.starts_with(|c: char| c.is_ascii_alphabetic());
            if std::mem::replace(&mut lacks_number, is_unit) && (is_unit || word.contains(':')) {
                return None;
            }
            unit = Some(if is_unit {
                Unit::named(word)?
            } else if word.contains(':') {
                sum.set_clock(word, fields).map(|()| Unit::Day)?
            } else {
                sum.add_number(&word.replace(' ', ""), unit)?
            });
        }
        let sign = if is_ago { -1 } else { 1 };
        let Self { months, days, micros, given } = sum;
        let sum = Self { months: sign * months, days: sign * days, micros: sign * micros, given };
        (given != 0 && !lacks_number).then_some(sum)
    }

    /// Returns the unit of a bare number to the left of this one.
    fn add_number(&mut self, number: &str, unit: Option<Unit>) -> Option<Unit> {
        let sign = if number.starts_with('-') { -1 } else { 1 };
        let unsigned = number.strip_prefix(['+', '-']).unwrap_or(number);
        let whole = |digits: &str| digits.parse::<u64>().ok().map(i128::from);
        let (quantity, unit) = match unsigned.split_once('-') {
            Some((years, months)) => {
                let months = whole(years)? * 12 + whole(months).filter(|&months| months < 12)?;
                ((sign * months, 0.0), Unit::Month)
            }
            None => {
                let (digits, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
                let fraction = format!("0.{fraction}").parse::<f64>().ok()?;
                let digits = if digits.is_empty() { 0 } else { whole(digits)? };
                ((sign * digits, sign as f64 * fraction), unit?)
            }
        };
        match unit == Unit::Second && quantity.1 != 0.0 {
            true => self.give(&[unit, Unit::Millisecond, Unit::Microsecond])?,
            false => self.give(&[unit])?,
        }
        self.add(quantity, unit).map(|()| if unit == Unit::Hour { Unit::Day } else { unit })
    }

    /// Reads what follows the `P` of ISO 8601's `P1Y2M3DT4H5M6S`.
    fn from_designators(text: &str) -> Option<Self> {
        use Unit::*;
        let (date, time) = text.split_once('T').unwrap_or((text, ""));
        let date_units = [('Y', Year), ('M', Month), ('W', Week), ('D', Day)];
        let time_units = [('H', Hour), ('M', Minute), ('S', Second)];
        let mut sum = Self::default();
        for (part, units) in [(date, &date_units[..]), (time, &time_units[..])] {
            for field in part.split_inclusive(|c| units.iter().any(|(letter, _)| *letter == c)) {
                let (number, unit) =
                    units.iter().find_map(|&(it, unit)| Some((field.strip_suffix(it)?, unit)))?;
                let number = number.parse::<f64>().ok().filter(|number| number.abs() <= 1e15)?;
                (!field.starts_with('+')).then_some(())?;
                sum.add((number as i128, number.fract()), unit)?;
            }
        }
        (!text.is_empty()).then_some(sum)
    }
}

/// The numbers, clocks and words of a text.
fn split(mut rest: &str) -> Option<Vec<&str>> {
    const MAX_WORDS: usize = 25;
    let mut words = Vec::new();
    loop {
        rest = rest.trim_start_matches(|c: char| c.is_ascii_whitespace() || matches!(c, ',' | '@'));
        if rest.is_empty() {
            return Some(words);
        }
        let mut after = rest.trim_start_matches(|c: char| c.is_ascii_alphabetic());
        if after.len() == rest.len() {
            let unsigned =
                rest.strip_prefix(['+', '-']).map_or(rest, |it| it.trim_start_matches(' '));
            after = unsigned.trim_start_matches(|c: char| c.is_ascii_digit() || ".:-".contains(c));
            unsigned[..unsigned.len() - after.len()].find(|c: char| c.is_ascii_digit())?;
        } else if after.starts_with(['-', '.']) {
            return None;
        }
        words.push(&rest[..rest.len() - after.len()]);
        rest = Some(after).filter(|_| words.len() <= MAX_WORDS)?;
    }
}

pub fn parse(text: &str) -> Result<IntervalMonthDayNano> {
    parse_fields(text, ALL_FIELDS)
}

/// Reads a constant of a type that has these fields. It keeps the digits beyond them.
pub fn parse_fields(text: &str, fields: Fields) -> Result<IntervalMonthDayNano> {
    let iso = text.strip_prefix('P');
    let sum = iso.map_or_else(|| Sum::from_words(text, fields), Sum::from_designators);
    let sum = sum.ok_or_else(|| match iso {
        Some(rest) if rest.ends_with(|c: char| c.is_ascii_digit()) || rest.contains('-') => {
            Error::unsupported("an interval in the alternative format of ISO 8601")
        }
        _ => invalid_syntax(Code::INVALID_DATETIME, "interval", text),
    })?;
    match (sum.months.try_into(), sum.days.try_into(), sum.micros.try_into()) {
        (Ok(months), Ok(days), Ok(micros)) => from_parts(months, days, micros),
        _ => Err(out_of_range()),
    }
}

/// Reads a positive length of time, in which a month is 30 days.
pub fn parse_duration(text: &str) -> Result<Duration> {
    let IntervalMonthDayNano { months, days, nanoseconds } = parse(text.trim_ascii())?;
    let days = i128::from(months) * i128::from(DAYS_PER_MONTH) + i128::from(days);
    let micros = days * i128::from(MICROS_PER_DAY) + i128::from(nanoseconds / 1000);
    let micros = i64::try_from(micros).map_err(|_| out_of_range())?;
    if micros <= 0 {
        let message = format!("{} is not a positive length of time", excerpt(text));
        return Err(Code::INVALID_PARAMETER.error(message));
    }
    Ok(Duration::from_micros(micros as u64))
}

/// Reads a positive interval as how long rows are kept, in UTC.
pub fn parse_retention(text: &str) -> Result<Retention> {
    let IntervalMonthDayNano { months, days, .. } = parse(text.trim_ascii())?;
    Ok(Retention::of_interval(parse_duration(text)?, months, days))
}

/// Reads the constant of `SET TIME ZONE INTERVAL`, as minutes east of Greenwich.
pub fn parse_zone_minutes(text: &str, is_hour_to_minute: bool) -> Result<i64> {
    const NANOS_PER_MINUTE: i64 = 60_000_000_000;
    let fields = if is_hour_to_minute { (Unit::Hour, Unit::Minute) } else { ALL_FIELDS };
    let IntervalMonthDayNano { months, days, nanoseconds } =
        parse_fields(text.trim_ascii(), fields)?;
    if (months, days) != (0, 0) {
        let message = "time zone interval must not include months or days";
        return Err(Code::INVALID_PARAMETER.error(message));
    }
    if !is_hour_to_minute && nanoseconds % NANOS_PER_MINUTE != 0 {
        return Err(Error::unsupported("a time zone interval with seconds"));
    }
    Ok(nanoseconds / NANOS_PER_MINUTE)
}

pub fn from_parts(months: i32, days: i32, micros: i64) -> Result<IntervalMonthDayNano> {
    let nanoseconds = micros.checked_mul(1000).ok_or_else(out_of_range)?;
    Ok(IntervalMonthDayNano { months, days, nanoseconds })
}

fn out_of_range() -> Error {
    Code::DATETIME_OVERFLOW.error("interval out of range")
}

pub fn put_text(out: &mut BytesMut, interval: IntervalMonthDayNano) {
    let IntervalMonthDayNano { months, days, nanoseconds } = interval;
    // A field that follows a negative one shows its sign even if it is positive.
    let mut previous = 0;
    let mut separate = |out: &mut BytesMut, value: i64| {
        out.put_slice(match (previous, value) {
            (0, _) => b"",
            (..0, 1..) => b" +",
            _ => b" ",
        });
        previous = value;
    };
    for (count, unit) in [(months / 12, " year"), (months % 12, " mon"), (days, " day")] {
        if count != 0 {
            separate(out, count.into());
            out.put_slice(itoa::Buffer::new().format(count).as_bytes());
            out.put_slice(unit.as_bytes());
            out.put_slice(if count == 1 { b"" } else { b"s" });
        }
    }
    let micros = nanoseconds / 1000;
    if micros != 0 || (months, days) == (0, 0) {
        separate(out, micros);
        out.put_slice(if micros < 0 { b"-" } else { b"" });
        put_clock(out, micros.unsigned_abs());
    }
}
