//! Dates and timestamps, counted from 1970 as Arrow counts them.
//!
//! A date is read only if its order is certain: the year comes first, or the month is a word.

use std::ops::RangeInclusive;

use bytes::{BufMut, BytesMut};
use chrono::{Datelike, NaiveDate};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType;

use super::time_words::reordered;
use super::{PlainTime, Zone, excerpt, invalid_syntax, put_padded};

pub const MICROS_PER_SECOND: i64 = 1_000_000;
pub const SECONDS_PER_DAY: i64 = 86_400;
pub const MICROS_PER_DAY: i64 = SECONDS_PER_DAY * MICROS_PER_SECOND;
pub const JULIAN_DAY_OF_1970: i32 = 2_440_588;
/// The binary forms count from 2000-01-01.
pub const BINARY_ORIGIN_DAYS: i32 = 10_957;
pub const BINARY_ORIGIN_MICROS: i64 = BINARY_ORIGIN_DAYS as i64 * MICROS_PER_DAY;
/// From PostgreSQL's first day, in 4714 BC, to about the year 260,000, where our calendar ends.
pub const DAYS: RangeInclusive<i32> = -JULIAN_DAY_OF_1970..=94_000_000;
pub const MICROS: RangeInclusive<i64> =
    *DAYS.start() as i64 * MICROS_PER_DAY..=*DAYS.end() as i64 * MICROS_PER_DAY;
const COMMON_ERA_DAYS_BEFORE_1970: i32 = 719_163;
const WORDED_DATES: [&str; 5] = ["%B %d, %Y", "%B %d %Y", "%d %B %Y", "%d-%B-%Y", "%Y-%B-%d"];

/// A point in time as it was written.
struct Written {
    days: i32,
    micros_of_day: i64,
    zone: Option<Zone>,
}

enum Flaw {
    Syntax,
    Range,
}

/// `-infinity` and `infinity` are the least and the greatest number, as in PostgreSQL.
pub fn is_infinite(micros: i64) -> bool {
    matches!(micros, i64::MIN | i64::MAX)
}

pub fn is_infinite_date(days: i32) -> bool {
    matches!(days, i32::MIN | i32::MAX)
}

/// One of two values, if the text is `-infinity` or `infinity`.
fn infinity<T>(text: &str, [least, greatest]: [T; 2]) -> Option<T> {
    let (word, value) = text.strip_prefix('-').map_or((text, greatest), |word| (word, least));
    word.eq_ignore_ascii_case("infinity").then_some(value)
}

fn put_infinity(out: &mut BytesMut, is_negative: bool) -> Result<()> {
    out.put_slice(if is_negative { b"-infinity" } else { b"infinity" });
    Ok(())
}

/// Reads a time of day. An offset after it means nothing, and neither does a date before it.
pub fn parse_time(text: &str) -> Result<i64> {
    let mut rest = text;
    let is_dated = text.split(':').next().is_some_and(|first| first.contains([' ', '-']));
    let micros = match take_clock(&mut rest) {
        _ if is_dated && text.contains(':') && !text.contains(['T', 't']) && text.contains(' ') => {
            parse_parts(text).map(|written| written.micros_of_day)
        }
        Ok(_)
            if !matches!(rest, "" | "Z" | "z")
                && Zone::parse_offset(rest.trim_ascii_start()).is_none() =>
        {
            Err(Flaw::Syntax)
        }
        other => other,
    };
    micros.map_err(|flaw| match flaw {
        Flaw::Range => field_out_of_range(text),
        Flaw::Syntax => invalid_syntax(Code::INVALID_DATETIME, "time", text),
    })
}

fn field_out_of_range(text: &str) -> Error {
    Code::DATETIME_OVERFLOW.error(format!("date/time field value out of range: {}", excerpt(text)))
}

pub fn parse_date(text: &str) -> Result<i32> {
    if let Some(days) = infinity(text, [i32::MIN, i32::MAX]) {
        return Ok(days);
    }
    parse(text, ColumnType::Date).map(|written| written.days)
}

/// Reads a `timestamptz` if given the zone of times that name none, and else a `timestamp`.
pub fn parse_timestamp(text: &str, default_zone: Option<Zone>) -> Result<i64> {
    if let Some(micros) = infinity(text, [i64::MIN, i64::MAX]) {
        return Ok(micros);
    }
    let data_type = default_zone.map_or(ColumnType::Timestamp, |_| ColumnType::TimestampTz);
    let written = parse(text, data_type)?;
    let local = i64::from(written.days) * MICROS_PER_DAY + written.micros_of_day;
    let zone = default_zone.map_or(Zone::UTC, |default| written.zone.unwrap_or(default));
    let offset = zone.offset_of_local(local.div_euclid(MICROS_PER_SECOND));
    Ok(local - i64::from(offset) * MICROS_PER_SECOND)
}

fn parse(text: &str, data_type: ColumnType) -> Result<Written> {
    if let Some(written) = parse_plain(text) {
        return Ok(written);
    }
    let written = match parse_parts(text) {
        Err(Flaw::Syntax) => reordered(text)?.map_or(Err(Flaw::Syntax), |text| parse_parts(&text)),
        other => other,
    };
    written.map_err(|flaw| match flaw {
        Flaw::Range => field_out_of_range(text),
        Flaw::Syntax => {
            let mut error = invalid_syntax(Code::INVALID_DATETIME, data_type, text);
            error.message += "; write the year first, as in 2024-01-31 or 2024-01-31 23:59:00+01";
            error
        }
    })
}

fn parse_plain(text: &str) -> Option<Written> {
    let PlainTime { days, micros_of_day, length } = PlainTime::read(text.as_bytes())?;
    let zone = match &text[length..] {
        "" => None,
        "Z" => Some(Zone::UTC),
        offset => Some(Zone::Fixed { seconds_east: Zone::parse_offset(offset)? }),
    };
    Some(Written { days, micros_of_day, zone })
}

#[inline]
pub(super) fn days_of(date: NaiveDate) -> i32 {
    date.num_days_from_ce() - COMMON_ERA_DAYS_BEFORE_1970
}

fn parse_parts(text: &str) -> Result<Written, Flaw> {
    let before_common_era = text.strip_suffix(" BC");
    let mut rest = before_common_era.unwrap_or(text);
    let (year, month, day) = take_date(&mut rest).ok_or(Flaw::Syntax)?;
    if year < 1 {
        return Err(Flaw::Range);
    }
    let year = if before_common_era.is_some() { 1 - year } else { year };
    let date = NaiveDate::from_ymd_opt(year, month, day).ok_or(Flaw::Range)?;
    let days = days_of(date);
    if !DAYS.contains(&days) {
        return Err(Flaw::Range);
    }
    let mut micros_of_day = 0;
    if let Some(clock) = rest.strip_prefix([' ', 'T', 't']).map(str::trim_ascii_start)
        && clock.starts_with(|c: char| c.is_ascii_digit())
    {
        rest = clock;
        micros_of_day = take_clock(&mut rest)?;
    }
    let zone = match rest.trim_ascii_start() {
        "" => None,
        name => {
            let fixed = Zone::parse_offset(name).map(|seconds_east| Zone::Fixed { seconds_east });
            // An abbreviation such as CET means its offset, and not the zone that has its name.
            let is_certain = |zone: &Zone| *zone == Zone::UTC || name.contains('/');
            Some(fixed.or_else(|| Zone::named(name).filter(is_certain)).ok_or(Flaw::Syntax)?)
        }
    };
    Ok(Written { days, micros_of_day, zone })
}

fn take_date(rest: &mut &str) -> Option<(i32, u32, u32)> {
    let whole = *rest;
    let mut numbered = || {
        let first = take_number(rest, 4..=8)?;
        if whole.len() - rest.len() == 8 {
            return Some((first as i32 / 10_000, first / 100 % 100, first % 100));
        }
        let separator = rest.chars().next().filter(|c| matches!(c, '-' | '/' | '.'))?;
        let mut part = || {
            *rest = rest.strip_prefix(separator)?;
            take_number(rest, 1..=2)
        };
        Some((first as i32, part()?, part()?))
    };
    numbered().or_else(|| {
        let worded = |format| NaiveDate::parse_and_remainder(whole, format).ok();
        let (date, after) =
            WORDED_DATES.into_iter().filter_map(worded).find(|(date, _)| date.year() >= 1000)?;
        *rest = after;
        Some((date.year(), date.month(), date.day()))
    })
}

/// Reads `H:MM[:SS[.fraction]] [AM|PM]`.
fn take_clock(rest: &mut &str) -> Result<i64, Flaw> {
    let after_colon = |rest: &mut &str| {
        *rest = rest.strip_prefix(':')?;
        take_number(rest, 1..=2)
    };
    let mut hour = take_number(rest, 1..=2).ok_or(Flaw::Syntax)?;
    let minute = after_colon(rest).ok_or(Flaw::Syntax)?;
    let (mut second, mut micros) = (0, 0);
    if rest.starts_with(':') {
        second = after_colon(rest).ok_or(Flaw::Syntax)?;
        micros = take_fraction(rest);
    }
    if let Some((half, after)) = rest.trim_ascii_start().split_at_checked(2)
        && let Some(half) = ["am", "pm"].iter().position(|name| name.eq_ignore_ascii_case(half))
        && !after.starts_with(|c: char| c.is_ascii_alphabetic())
    {
        if hour > 12 {
            return Err(Flaw::Range);
        }
        (hour, *rest) = (hour % 12 + 12 * half as u32, after);
    }
    let total = i64::from(hour * 3600 + minute * 60 + second) * MICROS_PER_SECOND + micros;
    if minute > 59 || second > 60 || total > MICROS_PER_DAY {
        return Err(Flaw::Range);
    }
    Ok(total)
}

/// Reads `.digits`, if they are there, as microseconds.
fn take_fraction(rest: &mut &str) -> i64 {
    let Some(digits) = rest.strip_prefix('.') else { return 0 };
    let count = digits.bytes().take_while(u8::is_ascii_digit).count();
    let (fraction, after) = rest.split_at(1 + count);
    *rest = after;
    micros_of(fraction.parse().unwrap_or(0.0))
}

/// Rounds a fraction of a second. PostgreSQL does it through a double, which decides the ties.
pub fn micros_of(fraction: f64) -> i64 {
    (fraction * 1e6).round_ties_even() as i64
}

fn take_number(rest: &mut &str, digits: RangeInclusive<usize>) -> Option<u32> {
    let count = rest.bytes().take_while(u8::is_ascii_digit).count();
    let (number, after) = digits.contains(&count).then(|| rest.split_at(count))?;
    *rest = after;
    Some(number.bytes().fold(0, |sum, digit| sum * 10 + u32::from(digit - b'0')))
}

#[cold]
pub fn out_of_range() -> Error {
    Code::DATETIME_OVERFLOW.error("date or timestamp out of range")
}

pub fn put_date(out: &mut BytesMut, days: i32) -> Result<()> {
    if is_infinite_date(days) {
        return put_infinity(out, days < 0);
    }
    let era = put_day(out, days.into())?;
    out.put_slice(era);
    Ok(())
}

/// Writes a `timestamptz` in a zone, or a `timestamp` in none.
pub fn put_timestamp(out: &mut BytesMut, micros: i64, zone: Option<Zone>) -> Result<()> {
    if is_infinite(micros) {
        return put_infinity(out, micros < 0);
    }
    let offset = zone.map(|zone| zone.offset_at(micros.div_euclid(MICROS_PER_SECOND)));
    let local = micros.saturating_add(i64::from(offset.unwrap_or(0)) * MICROS_PER_SECOND);
    let era = put_day(out, local.div_euclid(MICROS_PER_DAY))?;
    out.put_u8(b' ');
    put_clock(out, local.rem_euclid(MICROS_PER_DAY) as u64);
    if let Some(offset) = offset {
        out.put_u8(if offset < 0 { b'-' } else { b'+' });
        let mut seconds = u64::from(offset.unsigned_abs());
        put_padded(out, seconds / 3600, 2);
        seconds %= 3600;
        while seconds > 0 {
            out.put_u8(b':');
            put_padded(out, seconds / 60, 2);
            seconds = seconds % 60 * 60;
        }
    }
    out.put_slice(era);
    Ok(())
}

/// Writes `YYYY-MM-DD`, and returns the suffix for its era.
fn put_day(out: &mut BytesMut, days: i64) -> Result<&'static [u8]> {
    let from_common_era = i32::try_from(days + i64::from(COMMON_ERA_DAYS_BEFORE_1970)).ok();
    let date = from_common_era.and_then(NaiveDate::from_num_days_from_ce_opt);
    let date = date.ok_or_else(out_of_range)?;
    let (common_era, year) = date.year_ce();
    put_padded(out, year.into(), 4);
    let ([m0, m1], [d0, d1]) = (two_digits(date.month().into()), two_digits(date.day().into()));
    out.put_slice(&[b'-', m0, m1, b'-', d0, d1]);
    Ok(if common_era { b"" } else { b" BC" })
}

/// Writes `HH:MM:SS[.fraction]`.
pub fn put_clock(out: &mut BytesMut, micros: u64) {
    let (seconds, mut fraction) = (micros / 1_000_000, micros % 1_000_000);
    put_padded(out, seconds / 3600, 2);
    let ([m0, m1], [s0, s1]) = (two_digits(seconds / 60 % 60), two_digits(seconds % 60));
    out.put_slice(&[b':', m0, m1, b':', s0, s1]);
    if fraction > 0 {
        let mut width = 6;
        while fraction % 10 == 0 {
            (fraction, width) = (fraction / 10, width - 1);
        }
        out.put_u8(b'.');
        put_padded(out, fraction, width);
    }
}

fn two_digits(number: u64) -> [u8; 2] {
    [b'0' + (number / 10) as u8, b'0' + (number % 10) as u8]
}
