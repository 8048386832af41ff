//! Reading values into an Arrow column.

use std::num::{IntErrorKind, ParseIntError};
use std::str::FromStr;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BooleanArray, BooleanBufferBuilder, PrimitiveArray,
    StringArray,
};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::*;
use bytes::BytesMut;
use datafusion::common::ScalarValue;
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType;

use super::numeric::{Decimal, MAX_DIGITS};
use super::{
    Format, PlainNumber, Zone, array, excerpt, interval, invalid_syntax, json, parse_boolean, time,
    utf8, uuid,
};

/// A column that is being filled from a client's values.
pub struct ColumnReader {
    data_type: ColumnType,
    zone: Zone,
    values: Values,
    /// Listed apart, so that a value that is present costs one store.
    null_rows: Vec<usize>,
}

#[repr(u8)]
enum Values {
    Boolean(Vec<bool>),
    SmallInt(Vec<i16>),
    Int(Vec<i32>),
    BigInt(Vec<i64>),
    Real(Vec<f32>),
    Double(Vec<f64>),
    Numeric(Vec<i128>, u8, i8),
    /// Where each value ends, and their bytes.
    Text(Vec<i32>, Vec<u8>),
    AnyNumeric(Vec<i32>, Vec<u8>),
    Date(Vec<i32>),
    Timestamp(Vec<i64>),
    Time(Vec<i64>),
    Interval(Vec<IntervalMonthDayNano>),
    Uuid(Vec<[u8; 16]>),
    Json(Vec<i32>, BytesMut),
    /// Where each array ends, and their elements.
    Array(Vec<i32>, Box<ColumnReader>),
}

/// Runs `$body` on the vector that has one element for each row.
macro_rules! with_rows {
    ($values:expr, $rows:ident => $body:expr) => {
        match $values {
            Values::Boolean($rows) => $body,
            Values::SmallInt($rows) => $body,
            Values::Int($rows)
            | Values::Date($rows)
            | Values::Text($rows, _)
            | Values::AnyNumeric($rows, _) => $body,
            Values::BigInt($rows) | Values::Timestamp($rows) | Values::Time($rows) => $body,
            Values::Real($rows) => $body,
            Values::Uuid($rows) => $body,
            Values::Json($rows, _) | Values::Array($rows, _) => $body,
            Values::Double($rows) => $body,
            Values::Numeric($rows, ..) => $body,
            Values::Interval($rows) => $body,
        }
    };
}

impl Values {
    fn new(data_type: ColumnType, zone: Zone) -> Self {
        match data_type {
            ColumnType::Boolean => Self::Boolean(vec![]),
            ColumnType::SmallInt => Self::SmallInt(vec![]),
            ColumnType::Int => Self::Int(vec![]),
            ColumnType::BigInt => Self::BigInt(vec![]),
            ColumnType::Real => Self::Real(vec![]),
            ColumnType::Uuid => Self::Uuid(vec![]),
            ColumnType::Json | ColumnType::Jsonb => Self::Json(vec![], BytesMut::new()),
            ColumnType::Array(of) => {
                Self::Array(vec![], ColumnReader::new(of.column_type(), zone).into())
            }
            ColumnType::Double => Self::Double(vec![]),
            ColumnType::Numeric { precision, scale } => Self::Numeric(vec![], precision, scale),
            ColumnType::Text | ColumnType::Varchar { .. } => Self::Text(vec![], vec![]),
            ColumnType::AnyNumeric => Self::AnyNumeric(vec![], vec![]),
            ColumnType::Date => Self::Date(vec![]),
            ColumnType::Timestamp | ColumnType::TimestampTz => Self::Timestamp(vec![]),
            ColumnType::Interval => Self::Interval(vec![]),
            ColumnType::Time => Self::Time(vec![]),
        }
    }
}

impl ColumnReader {
    /// `zone` is that of a `timestamptz` that names none.
    pub fn new(data_type: ColumnType, zone: Zone) -> Self {
        Self { data_type, zone, values: Values::new(data_type, zone), null_rows: Vec::new() }
    }

    pub fn reserve(&mut self, more_rows: usize) {
        with_rows!(&mut self.values, rows => rows.reserve(more_rows));
    }

    pub fn push_null(&mut self) {
        self.null_rows.push(with_rows!(&self.values, rows => rows.len()));
        match &mut self.values {
            Values::Text(ends, bytes) | Values::AnyNumeric(ends, bytes) => {
                ends.push(bytes.len() as i32)
            }
            Values::Json(ends, _) | Values::Array(ends, _) => ends.push(last_end(ends)),
            values => with_rows!(values, rows => rows.push(Default::default())),
        }
    }

    pub fn push_text(&mut self, bytes: &[u8]) -> Result<()> {
        self.push_plain_number(bytes).map_or_else(|| self.push_any_text(bytes), Ok)
    }

    fn push_plain_number(&mut self, bytes: &[u8]) -> Option<()> {
        let number = || PlainNumber::read(bytes);
        match &mut self.values {
            Values::SmallInt(rows) => rows.push(number()?.integer()?),
            Values::Int(rows) => rows.push(number()?.integer()?),
            Values::BigInt(rows) => rows.push(number()?.integer()?),
            Values::Double(rows) => rows.push(number()?.double()?),
            Values::Numeric(rows, precision, scale) => {
                rows.push(number()?.scaled(*precision, *scale)?)
            }
            _ => return None,
        }
        Some(())
    }

    #[inline(never)]
    fn push_any_text(&mut self, bytes: &[u8]) -> Result<()> {
        let (data_type, text) = (self.data_type, || utf8(bytes).map(str::trim_ascii));
        match &mut self.values {
            Values::Boolean(rows) => {
                let text = text()?;
                let invalid = || invalid_syntax(Code::INVALID_TEXT, data_type, text);
                rows.push(parse_boolean(text).ok_or_else(invalid)?);
            }
            Values::SmallInt(rows) => rows.push(parse_integer(text()?, data_type)?),
            Values::Int(rows) => rows.push(parse_integer(text()?, data_type)?),
            Values::BigInt(rows) => rows.push(parse_integer(text()?, data_type)?),
            Values::Real(rows) => rows.push(parse_float(text()?, data_type)?),
            Values::Uuid(rows) => rows.push(uuid::parse(utf8(bytes)?)?),
            Values::Json(ends, all) => {
                let read = json::read(utf8(bytes)?, data_type, all);
                read.inspect_err(|_| all.truncate(last_end(ends) as usize))?;
                ends.push(all.len() as i32);
            }
            Values::Array(..) => {
                self.push_elements(|visit| array::each_of_text(utf8(bytes)?, visit), Format::Text)?
            }
            Values::Double(rows) => rows.push(parse_float(text()?, data_type)?),
            Values::Numeric(rows, precision, scale) => {
                rows.push(Decimal::read(bytes, Format::Text)?.fit(*precision, *scale)?);
            }
            Values::AnyNumeric(ends, all) => push_numeric(bytes, Format::Text, ends, all)?,
            Values::Text(ends, all) => {
                all.extend_from_slice(fit_text(utf8(bytes)?, data_type)?.as_bytes());
                ends.push(all.len() as i32);
            }
            Values::Date(rows) => rows.push(time::parse_date(text()?)?),
            Values::Timestamp(rows) => {
                let zone = (data_type == ColumnType::TimestampTz).then_some(self.zone);
                rows.push(time::parse_timestamp(text()?, zone)?);
            }
            Values::Time(rows) => rows.push(time::parse_time(text()?)?),
            Values::Interval(rows) => rows.push(interval::parse(text()?)?),
        }
        Ok(())
    }

    #[inline(always)]
    pub fn push_binary(&mut self, bytes: &[u8]) -> Result<()> {
        let data_type = &self.data_type;
        match &mut self.values {
            Values::Boolean(rows) => rows.push(exactly(bytes, data_type)? != [0]),
            Values::SmallInt(rows) => rows.push(i16::from_be_bytes(exactly(bytes, data_type)?)),
            Values::Int(rows) => rows.push(i32::from_be_bytes(exactly(bytes, data_type)?)),
            Values::BigInt(rows) => rows.push(i64::from_be_bytes(exactly(bytes, data_type)?)),
            Values::Real(rows) => rows.push(f32::from_be_bytes(exactly(bytes, data_type)?)),
            Values::Double(rows) => rows.push(f64::from_be_bytes(exactly(bytes, data_type)?)),
            Values::Numeric(rows, precision, scale) => {
                rows.push(Decimal::read(bytes, Format::Binary)?.fit(*precision, *scale)?);
            }
            Values::AnyNumeric(ends, all) => push_numeric(bytes, Format::Binary, ends, all)?,
            Values::Text(..) => return self.push_text(bytes),
            Values::Uuid(rows) => rows.push(exactly(bytes, data_type)?),
            Values::Json(..) | Values::Array(..) => return self.push_nested_binary(bytes),
            Values::Date(rows) => {
                rows.push(binary_date(exactly(bytes, data_type)?).ok_or_else(time::out_of_range)?);
            }
            Values::Timestamp(rows) => {
                let micros = binary_timestamp(exactly(bytes, data_type)?);
                rows.push(micros.ok_or_else(time::out_of_range)?);
            }
            Values::Time(rows) => {
                rows.push(binary_time(exactly(bytes, data_type)?).ok_or_else(time::out_of_range)?);
            }
            Values::Interval(rows) => {
                let all = i128::from_be_bytes(exactly(bytes, data_type)?);
                rows.push(interval::from_parts(
                    all as i32,
                    (all >> 32) as i32,
                    (all >> 64) as i64,
                )?);
            }
        }
        Ok(())
    }

    #[inline(never)]
    fn push_nested_binary(&mut self, bytes: &[u8]) -> Result<()> {
        match self.data_type {
            ColumnType::Array(of) => self.push_elements(
                |visit| array::each_of_binary(bytes, Some(of), visit),
                Format::Binary,
            ),
            of => self.push_text(json::of_binary(bytes, of)?),
        }
    }

    /// As [`Self::push_text`], but an array may also be written as in JSON.
    pub fn push_text_or_json(&mut self, bytes: &[u8]) -> Result<()> {
        match self.data_type {
            ColumnType::Array(of) if bytes.starts_with(b"[") => {
                let each = |visit: array::Visit| {
                    json::elements(bytes, of)
                        .map(|all| all.iter().for_each(|it| visit(it.as_deref())))
                };
                self.push_elements(each, Format::Text)
            }
            _ => self.push_text(bytes),
        }
    }

    fn push_elements(
        &mut self,
        each: impl FnOnce(array::Visit) -> Result<()>,
        format: Format,
    ) -> Result<()> {
        let Values::Array(ends, all) = &mut self.values else { unreachable!("it is an array") };
        let start = last_end(ends);
        let (mut end, mut pushed) = (start, Ok(()));
        let split = each(&mut |element| {
            if pushed.is_ok() {
                (end, pushed) = (end + 1, all.push(element, format));
                if pushed.is_ok() {
                    pushed = all.check_documents_from(start as usize);
                }
            }
        });
        // That the array is malformed comes before any element's error.
        split.and(pushed).inspect_err(|_| all.truncate(start as usize))?;
        ends.push(end);
        Ok(())
    }

    /// The `jsonb`s of one array have the limit of one, since they too may be far longer than their text.
    fn check_documents_from(&self, first: usize) -> Result<()> {
        match (&self.values, self.data_type) {
            (Values::Json(ends, all), ColumnType::Jsonb) => {
                json::check_length(all.len() - last_end(&ends[..first]) as usize)
            }
            _ => Ok(()),
        }
    }

    fn push(&mut self, bytes: Option<&[u8]>, format: Format) -> Result<()> {
        match (bytes, format) {
            (None, _) => self.push_null(),
            (Some(bytes), Format::Text) => self.push_text(bytes)?,
            (Some(bytes), Format::Binary) => self.push_binary(bytes)?,
        }
        Ok(())
    }

    /// The length of every binary value, for the types that [`Self::extend_binary`] takes.
    pub fn binary_width(&self) -> Option<usize> {
        match self.values {
            Values::Boolean(_) => Some(1),
            Values::SmallInt(_) => Some(2),
            Values::Uuid(_) => Some(16),
            Values::Int(_) | Values::Real(_) | Values::Date(_) => Some(4),
            Values::BigInt(_) | Values::Double(_) | Values::Timestamp(_) | Values::Time(_) => {
                Some(8)
            }
            Values::Numeric(..)
            | Values::AnyNumeric(..)
            | Values::Text(..)
            | Values::Json(..)
            | Values::Array(..)
            | Values::Interval(_) => None,
        }
    }

    /// Adds the binary value at `offset` of each `stride` bytes of `input`. Returns false if any is
    /// invalid, and the caller must then truncate the column.
    pub fn extend_binary(&mut self, input: &[u8], stride: usize, offset: usize) -> bool {
        let run = Run { input, stride, offset };
        match &mut self.values {
            Values::Boolean(rows) => run.read(rows, |bytes| Some(bytes != [0])),
            Values::Uuid(rows) => run.read(rows, Some),
            Values::SmallInt(rows) => run.read(rows, |bytes| Some(i16::from_be_bytes(bytes))),
            Values::Int(rows) => run.read(rows, |bytes| Some(i32::from_be_bytes(bytes))),
            Values::BigInt(rows) => run.read(rows, |bytes| Some(i64::from_be_bytes(bytes))),
            Values::Real(rows) => run.read(rows, |bytes| Some(f32::from_be_bytes(bytes))),
            Values::Double(rows) => run.read(rows, |bytes| Some(f64::from_be_bytes(bytes))),
            Values::Date(rows) => run.read(rows, binary_date),
            Values::Timestamp(rows) => run.read(rows, binary_timestamp),
            Values::Time(rows) => run.read(rows, binary_time),
            Values::Numeric(..)
            | Values::AnyNumeric(..)
            | Values::Text(..)
            | Values::Json(..)
            | Values::Array(..)
            | Values::Interval(_) => false,
        }
    }

    /// Makes NULL a value of fixed width that comes after every NULL so far.
    pub fn set_null(&mut self, row: usize) {
        with_rows!(&mut self.values, rows => rows[row] = Default::default());
        self.null_rows.push(row);
    }

    /// Forgets every value after the first `kept`.
    pub fn truncate(&mut self, kept: usize) {
        with_rows!(&mut self.values, rows => rows.truncate(kept));
        match &mut self.values {
            Values::Text(ends, bytes) | Values::AnyNumeric(ends, bytes) => {
                bytes.truncate(last_end(ends) as usize)
            }
            Values::Json(ends, bytes) => bytes.truncate(last_end(ends) as usize),
            Values::Array(ends, elements) => elements.truncate(last_end(ends) as usize),
            _ => {}
        }
        self.null_rows.truncate(self.null_rows.partition_point(|&row| row < kept));
    }

    /// Takes the values so far.
    pub fn finish(&mut self) -> ArrayRef {
        let nulls = (!self.null_rows.is_empty()).then(|| {
            let rows = with_rows!(&self.values, rows => rows.len());
            let mut present = BooleanBufferBuilder::new(rows);
            present.append_n(rows, true);
            self.null_rows.drain(..).for_each(|row| present.set_bit(row, false));
            NullBuffer::new(present.finish())
        });
        let of = self.data_type;
        match std::mem::replace(&mut self.values, Values::new(of, self.zone)) {
            Values::Boolean(rows) => Arc::new(BooleanArray::new(rows.into(), nulls)),
            Values::SmallInt(rows) => primitive::<Int16Type>(rows, nulls, of),
            Values::Int(rows) => primitive::<Int32Type>(rows, nulls, of),
            Values::BigInt(rows) => primitive::<Int64Type>(rows, nulls, of),
            Values::Real(rows) => primitive::<Float32Type>(one_nan(rows, f32::NAN), nulls, of),
            Values::Double(rows) => primitive::<Float64Type>(one_nan(rows, f64::NAN), nulls, of),
            Values::Numeric(rows, ..) => primitive::<Decimal128Type>(rows, nulls, of),
            Values::Uuid(rows) => uuid::column(rows, nulls),
            Values::Json(mut offsets, bytes) => {
                offsets.insert(0, 0);
                let texts = StringArray::new(
                    OffsetBuffer::new(offsets.into()),
                    Vec::from(bytes).into(),
                    nulls,
                );
                json::column(Arc::new(texts), &of.arrow())
            }
            Values::Array(mut offsets, mut elements) => {
                offsets.insert(0, 0);
                array::column(OffsetBuffer::new(offsets.into()), elements.finish(), nulls)
            }
            Values::Text(mut offsets, bytes) => {
                offsets.insert(0, 0);
                Arc::new(StringArray::new(OffsetBuffer::new(offsets.into()), bytes.into(), nulls))
            }
            Values::AnyNumeric(mut offsets, bytes) => {
                offsets.insert(0, 0);
                Arc::new(BinaryArray::new(OffsetBuffer::new(offsets.into()), bytes.into(), nulls))
            }
            Values::Date(rows) => primitive::<Date32Type>(rows, nulls, of),
            Values::Timestamp(rows) => primitive::<TimestampMicrosecondType>(rows, nulls, of),
            Values::Time(rows) => primitive::<Time64MicrosecondType>(rows, nulls, of),
            Values::Interval(rows) => primitive::<IntervalMonthDayNanoType>(rows, nulls, of),
        }
    }
}

fn last_end(ends: &[i32]) -> i32 {
    ends.last().copied().unwrap_or(0)
}

#[inline(never)]
fn push_numeric(sent: &[u8], format: Format, ends: &mut Vec<i32>, all: &mut Vec<u8>) -> Result<()> {
    Decimal::read(sent, format)?.exact().encode(all)?;
    ends.push(all.len() as i32);
    Ok(())
}

/// The arguments of [`ColumnReader::extend_binary`].
struct Run<'a> {
    input: &'a [u8],
    stride: usize,
    offset: usize,
}

impl Run<'_> {
    fn read<const N: usize, T: Default>(
        self,
        rows: &mut Vec<T>,
        convert: impl Fn([u8; N]) -> Option<T>,
    ) -> bool {
        let Self { input, stride, offset } = self;
        assert!(offset < stride && N <= stride - offset, "so the loop needs no checks");
        let mut is_valid = true;
        rows.extend(input.chunks_exact(stride).map(|row| {
            let value = row[offset..].first_chunk().and_then(|bytes| convert(*bytes));
            is_valid &= value.is_some();
            value.unwrap_or_default()
        }));
        is_valid
    }
}

/// Arrow tells NaNs apart by their bits, and orders the one that x86 computes below all numbers.
fn one_nan<T: Copy + Into<f64>>(mut rows: Vec<T>, nan: T) -> Vec<T> {
    rows.iter_mut().for_each(|value| *value = if (*value).into().is_nan() { nan } else { *value });
    rows
}

/// Whether a [`ColumnReader`] could have made these floats or times. Arrays never pass, and
/// other types always do.
pub fn is_as_if_read(array: &dyn Array) -> bool {
    /// Without an early exit, many values are tested at a time.
    fn all<T: ArrowPrimitiveType>(array: &dyn Array, passes: impl Fn(T::Native) -> bool) -> bool {
        let values = array.as_primitive_opt::<T>().map_or(&[][..], |array| array.values());
        values.iter().fold(true, |all, &value| all & passes(value))
    }
    !array.data_type().is_nested()
        && all::<Float32Type>(array, |it| !it.is_nan() | (it.to_bits() == f32::NAN.to_bits()))
        && all::<Float64Type>(array, |it| !it.is_nan() | (it.to_bits() == f64::NAN.to_bits()))
        && all::<Date32Type>(array, |days| time::DAYS.contains(&days))
        && all::<TimestampMicrosecondType>(array, |micros| time::MICROS.contains(&micros))
        && all::<Time64MicrosecondType>(array, |micros| {
            (0..=time::MICROS_PER_DAY).contains(&micros)
        })
}

fn binary_time(bytes: [u8; 8]) -> Option<i64> {
    Some(i64::from_be_bytes(bytes)).filter(|micros| (0..=time::MICROS_PER_DAY).contains(micros))
}

fn binary_date(bytes: [u8; 4]) -> Option<i32> {
    let sent = i32::from_be_bytes(bytes);
    let days = sent.checked_add(time::BINARY_ORIGIN_DAYS).filter(|it| time::DAYS.contains(it));
    days.or(time::is_infinite_date(sent).then_some(sent))
}

fn binary_timestamp(bytes: [u8; 8]) -> Option<i64> {
    let sent = i64::from_be_bytes(bytes);
    let micros = sent.checked_add(time::BINARY_ORIGIN_MICROS);
    micros.filter(|it| time::MICROS.contains(it)).or(time::is_infinite(sent).then_some(sent))
}

/// Reads a statement's parameter. It keeps all its digits and characters, whatever it is used for.
pub fn read_parameter(
    bytes: Option<&[u8]>,
    format: Format,
    data_type: ColumnType,
    zone: Zone,
) -> Result<ScalarValue> {
    let data_type = match (data_type, bytes) {
        (ColumnType::Varchar { .. }, _) => ColumnType::Text,
        (ColumnType::Numeric { .. }, Some(bytes)) => {
            let decimal = Decimal::read(bytes, format)?;
            let scale = Some(decimal.scale.max(0)).filter(|&scale| scale <= MAX_DIGITS.into());
            let fixed = scale.and_then(|scale| {
                let digits =
                    decimal.fit(MAX_DIGITS, scale as i8).ok()?.unsigned_abs().checked_ilog10();
                let precision = (digits.unwrap_or(0) as u8 + 1).max(scale as u8);
                Some(ColumnType::Numeric { precision, scale: scale as i8 })
            });
            fixed.unwrap_or(ColumnType::AnyNumeric)
        }
        _ => data_type,
    };
    let mut column = ColumnReader::new(data_type, zone);
    column.push(bytes, format)?;
    ScalarValue::try_from_array(&column.finish(), 0).map_err(Error::internal)
}

fn primitive<T: ArrowPrimitiveType>(
    rows: Vec<T::Native>,
    nulls: Option<NullBuffer>,
    data_type: ColumnType,
) -> ArrayRef {
    Arc::new(PrimitiveArray::<T>::new(rows.into(), nulls).with_data_type(data_type.arrow()))
}

#[inline(always)]
fn exactly<const N: usize>(bytes: &[u8], data_type: &ColumnType) -> Result<[u8; N]> {
    bytes.try_into().map_err(|_| wrong_length(bytes.len(), N, data_type))
}

#[cold]
fn wrong_length(sent: usize, expected: usize, data_type: &ColumnType) -> Error {
    Code::INVALID_BINARY.error(format!(
        "incorrect binary data format: {data_type} takes {expected} bytes, not {sent}"
    ))
}

fn parse_integer<T: FromStr<Err = ParseIntError>>(text: &str, data_type: ColumnType) -> Result<T> {
    text.parse().map_err(|error: ParseIntError| match error.kind() {
        IntErrorKind::PosOverflow | IntErrorKind::NegOverflow => out_of_range(text, data_type),
        _ => invalid_syntax(Code::INVALID_TEXT, data_type, text),
    })
}

fn parse_float<T: FromStr + Into<f64> + Copy>(text: &str, data_type: ColumnType) -> Result<T> {
    let value: T = text.parse().map_err(|_| invalid_syntax(Code::INVALID_TEXT, data_type, text))?;
    let mut mantissa = text.bytes().take_while(|byte| !matches!(byte, b'e' | b'E'));
    let collapsed = value.into().is_infinite() || value.into() == 0.0;
    if collapsed && mantissa.any(|byte| matches!(byte, b'1'..=b'9')) {
        return Err(out_of_range(text, data_type));
    }
    Ok(value)
}

fn out_of_range(text: &str, data_type: ColumnType) -> Error {
    Code::OUT_OF_RANGE
        .error(format!("value {} is out of range for type {data_type}", excerpt(text)))
}

/// Cuts a `varchar` to its length if only spaces are lost.
fn fit_text(text: &str, data_type: ColumnType) -> Result<&str> {
    let ColumnType::Varchar { max_chars: Some(max_chars) } = data_type else { return Ok(text) };
    match text.char_indices().nth(max_chars as usize) {
        None => Ok(text),
        Some((end, _)) if text[end..].bytes().all(|byte| byte == b' ') => Ok(&text[..end]),
        Some(_) => Err(Code::STRING_TOO_LONG.error(format!("value too long for type {data_type}"))),
    }
}
