//! From a field's value, with the type that its schema gives it, to a column's. JSON and Avro share this.

use std::borrow::Cow;
use std::fmt::Write;

use arrow::temporal_conversions::{timestamp_ns_to_datetime, timestamp_us_to_datetime};
use bytes::{BufMut, BytesMut};
use serde_json::value::RawValue;
use tidemark_base::{Code, Result};
use tidemark_catalog::ColumnType;
use tidemark_sql::Zone;
use tidemark_sql::value::{
    ColumnReader, put_clock, put_date, put_double, put_timestamp, timestamp_out_of_range, utf8,
};

use super::{Reading, TimeUnit, connect, malformed};
use crate::arrays::put_exact_real;
use crate::json::whole;

pub enum Sent<'a> {
    Null,
    Boolean(bool),
    Integer(i64),
    Real(f32),
    Double(f64),
    /// Its digits.
    Number(Cow<'a, str>),
    Text(Cow<'a, str>),
    /// A nested value.
    Json(Cow<'a, str>),
    Time(Clock, i64),
}

/// What a number counts.
#[derive(Clone, Copy, PartialEq)]
pub enum Clock {
    /// These three count from 1970.
    Days,
    Instant(TimeUnit),
    /// A timestamp without a zone.
    Local(TimeUnit),
    /// A time of day, or an interval.
    Span(TimeUnit),
}

impl Sent<'_> {
    /// Adds it to a column of the type `of`. `text` is only room to work in.
    pub fn push(
        self,
        (column, of): (&mut ColumnReader, ColumnType),
        reading: &Reading,
        text: &mut BytesMut,
    ) -> Result<()> {
        match self.in_era(of, reading) {
            Self::Null => column.push_null(),
            Self::Text(own) | Self::Json(own) => column.push_text_or_json(own.as_bytes())?,
            Self::Double(own) if of == ColumnType::Double => {
                column.push_binary(&own.to_be_bytes())?
            }
            other => {
                other.write_for(of, reading, text)?;
                column.push_text(text)?
            }
        }
        Ok(())
    }

    /// Debezium counts the years of a time that is a text as ISO 8601 does.
    fn in_era(self, of: ColumnType, reading: &Reading) -> Self {
        use ColumnType::{Date, Timestamp, TimestampTz};
        match &self {
            Self::Text(own)
                if reading.is_debezium() && matches!(of, Date | Timestamp | TimestampTz) =>
            {
                connect::with_era(own).map_or(self, |it| Self::Text(it.into()))
            }
            _ => self,
        }
    }

    /// Replaces `text` with what COPY would be given for it, in a column of the type `of`.
    fn write_for(&self, of: ColumnType, reading: &Reading, text: &mut BytesMut) -> Result<()> {
        use ColumnType::{Interval, Timestamp, TimestampTz};
        let is_bare =
            matches!(self, Self::Integer(_) | Self::Real(_) | Self::Double(_) | Self::Number(_));
        text.clear();
        match self {
            _ if is_bare && matches!(of, Timestamp | TimestampTz) => {
                let lacks = "a time that is a number needs the source's time_unit";
                let unit = reading.time_unit.ok_or_else(|| Code::INVALID_DATETIME.error(lacks))?;
                self.put_text(Zone::UTC, text)?;
                let micros = micros_of_digits(utf8(text)?, unit)?;
                text.clear();
                put_timestamp(text, micros, Some(Zone::UTC))
            }
            _ if is_bare && of == Interval => {
                let lacks = "an interval that is a number has no unit; send it as text";
                Err(Code::INVALID_DATETIME.error(lacks))
            }
            Self::Number(digits) if is_integer(of) => {
                text.write_str(whole(digits)).map_err(malformed)
            }
            Self::Time(_, count) if is_number(of) => {
                Self::Integer(*count).put_text(Zone::UTC, text)
            }
            Self::Time(..) | Self::Boolean(_) if of.is_json() => self.put_json(text),
            _ => self.put_text(if of == Timestamp { Zone::UTC } else { reading.zone }, text),
        }
    }

    /// As PostgreSQL writes it.
    fn put_text(&self, zone: Zone, out: &mut BytesMut) -> Result<()> {
        match *self {
            Self::Null => out.put_slice(b"null"),
            Self::Boolean(own) => out.put_u8(if own { b't' } else { b'f' }),
            Self::Integer(own) => write!(out, "{own}").map_err(malformed)?,
            Self::Real(own) => put_exact_real(out, own),
            Self::Double(own) => put_double(out, own),
            Self::Number(ref own) | Self::Text(ref own) | Self::Json(ref own) => {
                out.put_slice(own.as_bytes())
            }
            Self::Time(clock, count) if let Some(word) = connect::infinity(clock, count) => {
                out.put_slice(word.as_bytes())
            }
            Self::Time(Clock::Days, days) => {
                let days = i32::try_from(days).ok().filter(|it| ![i32::MIN, i32::MAX].contains(it));
                put_date(out, days.ok_or_else(timestamp_out_of_range)?)?
            }
            Self::Time(Clock::Instant(unit), count) => {
                put_timestamp(out, micros(count, unit)?, Some(zone))?
            }
            Self::Time(Clock::Local(unit), count) => {
                put_timestamp(out, micros(count, unit)?, None)?
            }
            Self::Time(Clock::Span(unit), count) => {
                out.put_bytes(b'-', (count < 0).into());
                put_clock(out, micros(count, unit)?.unsigned_abs())
            }
        }
        Ok(())
    }

    /// As a part of a document or an array. NaN and the infinities are strings, as in PostgreSQL.
    pub fn put_json(&self, out: &mut BytesMut) -> Result<()> {
        match *self {
            Self::Null | Self::Integer(_) | Self::Number(_) => {
                return self.put_text(Zone::UTC, out);
            }
            Self::Json(ref own) => {
                serde_json::from_str::<&RawValue>(own).map(|_| out.put_slice(own.as_bytes()))
            }
            Self::Boolean(own) => serde_json::to_writer(out.writer(), &own),
            Self::Real(own) if own.fract() == 0.0 => return Self::Double(own.into()).put_json(out),
            Self::Real(own) if own.is_finite() => serde_json::to_writer(out.writer(), &own),
            Self::Double(own) if own.is_finite() => serde_json::to_writer(out.writer(), &own),
            Self::Text(ref own) => serde_json::to_writer(out.writer(), own),
            Self::Time(clock @ (Clock::Instant(unit) | Clock::Local(unit)), count)
                if let Some(time) = match unit {
                    TimeUnit::Nanosecond => timestamp_ns_to_datetime(count),
                    _ => micros(count, unit).ok().and_then(timestamp_us_to_datetime),
                } =>
            {
                let zone = if clock == Clock::Instant(unit) { "Z" } else { "" };
                return write!(out, "\"{time:?}{zone}\"").map_err(malformed);
            }
            Self::Real(_) | Self::Double(_) | Self::Time(..) => {
                out.put_u8(b'"');
                return self.put_text(Zone::UTC, out).map(|()| out.put_u8(b'"'));
            }
        }
        .map_err(malformed)
    }
}

/// The text of an array whose elements have some type.
pub struct Elements {
    of: ColumnType,
    /// It is in SQL's form, and not JSON, in which a document's `null` would be NULL.
    has_documents: bool,
    text: BytesMut,
}

impl Elements {
    /// For a column of this type, which is that of the elements too unless it is an array.
    pub fn new(column: ColumnType) -> Self {
        let of = if let ColumnType::Array(it) = column { it.column_type() } else { column };
        Self { of, has_documents: of != column && of.is_json(), text: BytesMut::new() }
    }

    pub fn of(&self) -> ColumnType {
        self.of
    }

    pub fn bytes(&self) -> usize {
        self.text.len()
    }

    pub fn push(&mut self, sent: Sent, reading: &Reading) -> Result<()> {
        let (Self { of, has_documents, text: array }, mut text) = (self, BytesMut::new());
        array.put_bytes(b',', array.len().min(1));
        let sent = sent.in_era(*of, reading);
        match sent {
            Sent::Null => sent.put_json(array),
            _ if *has_documents => {
                sent.put_json(&mut text)?;
                let escaped = utf8(&text)?.replace('\\', r"\\").replace('"', r#"\""#);
                write!(array, "\"{escaped}\"").map_err(malformed)
            }
            Sent::Text(_) | Sent::Json(_) => sent.put_json(array),
            _ if of.is_json() || *of == ColumnType::Text => sent.put_json(array),
            _ => {
                sent.write_for(*of, reading, &mut text)?;
                Sent::Text(utf8(&text)?.into()).put_json(array)
            }
        }
    }

    pub fn finish(self) -> Result<Sent<'static>> {
        let all = utf8(&self.text)?;
        Ok(Sent::Json(
            if self.has_documents { format!("{{{all}}}") } else { format!("[{all}]") }.into(),
        ))
    }
}

pub fn is_text(of: ColumnType) -> bool {
    matches!(of, ColumnType::Text | ColumnType::Varchar { .. })
}

fn is_integer(of: ColumnType) -> bool {
    matches!(of, ColumnType::SmallInt | ColumnType::Int | ColumnType::BigInt)
}

/// Whether Debezium has only one form for a value of this type.
pub fn needs_no_schema(of: ColumnType) -> bool {
    is_text(of) || is_integer(of) || matches!(of, ColumnType::Boolean | ColumnType::Uuid)
}

pub fn is_number(of: ColumnType) -> bool {
    use ColumnType::*;
    is_integer(of) || matches!(of, Real | Double | Numeric { .. } | AnyNumeric)
}

fn nanos_in(unit: TimeUnit) -> i128 {
    match unit {
        TimeUnit::Second => 1_000_000_000,
        TimeUnit::Millisecond => 1_000_000,
        TimeUnit::Microsecond => 1000,
        TimeUnit::Nanosecond => 1,
    }
}

/// A count of some unit, to the nearest microsecond.
pub fn micros(count: i64, unit: TimeUnit) -> Result<i64> {
    rounded(i128::from(count) * nanos_in(unit))
}

fn micros_of_digits(number: &str, unit: TimeUnit) -> Result<i64> {
    if let Ok(count) = number.parse() {
        return micros(count, unit);
    }
    let count = number.parse::<f64>().ok().filter(|it| it.is_finite());
    let count = count.ok_or_else(timestamp_out_of_range)?;
    let fraction = (count.fract() * nanos_in(unit) as f64) as i128;
    rounded((count as i128).saturating_mul(nanos_in(unit)).saturating_add(fraction))
}

/// The ends of the range would pass for infinite times.
fn rounded(nanos: i128) -> Result<i64> {
    let micros = i64::try_from(nanos.saturating_add(500).div_euclid(1000)).ok();
    micros.filter(|it| ![i64::MIN, i64::MAX].contains(it)).ok_or_else(timestamp_out_of_range)
}
