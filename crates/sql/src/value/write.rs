//! Writing the values of an Arrow column.

use arrow::array::{
    Array, AsArray, BinaryArray, BooleanArray, FixedSizeBinaryArray, ListArray, RecordBatch,
    StringArray,
};
use arrow::buffer::NullBuffer;
use arrow::datatypes::*;
use bytes::{BufMut, BytesMut};
use tidemark_base::{Error, Result};
use tidemark_catalog::{ColumnType, Element};

use super::{Format, Zone, array, float, interval, json, numeric, time, utf8, uuid};
use crate::number::Digits;

/// A column whose type has been looked up once, for all its rows.
pub struct ColumnWriter<'a> {
    values: Values<'a>,
    nulls: Option<&'a NullBuffer>,
    format: Format,
    format_1: bool,
}

enum Values<'a> {
    Boolean(&'a BooleanArray),
    SmallInt(&'a [i16]),
    Int(&'a [i32]),
    BigInt(&'a [i64]),
    Real(&'a [f32]),
    Double(&'a [f64]),
    Numeric(&'a [i128], i8),
    AnyNumeric(&'a BinaryArray),
    Text(&'a StringArray),
    Uuid(&'a FixedSizeBinaryArray),
    Json { texts: &'a StringArray, is_jsonb: bool },
    Array(&'a ListArray, Box<ColumnWriter<'a>>, Element),
    Date(&'a [i32]),
    Timestamp(&'a [i64], Option<Zone>),
    Time(&'a [i64]),
    Interval(&'a [IntervalMonthDayNano]),
}

impl<'a> ColumnWriter<'a> {
    /// A writer for each column of a batch, given the format of each.
    pub fn all(
        batch: &'a RecordBatch,
        format_of: impl Fn(usize) -> Format,
        zone: Zone,
    ) -> Result<Vec<Self>> {
        let columns = batch.columns().iter().enumerate();
        columns.map(|(index, array)| Self::new(array, format_of(index), zone)).collect()
    }

    pub fn new(array: &'a dyn Array, format: Format, zone: Zone) -> Result<Self> {
        fn slice<T: ArrowPrimitiveType>(array: &dyn Array) -> &[T::Native] {
            array.as_primitive::<T>().values()
        }
        let values = match array.data_type() {
            DataType::Boolean => Values::Boolean(array.as_boolean()),
            DataType::Int16 => Values::SmallInt(slice::<Int16Type>(array)),
            DataType::Int32 => Values::Int(slice::<Int32Type>(array)),
            DataType::Int64 => Values::BigInt(slice::<Int64Type>(array)),
            DataType::Float32 => Values::Real(slice::<Float32Type>(array)),
            DataType::Float64 => Values::Double(slice::<Float64Type>(array)),
            DataType::Decimal128(_, scale) => {
                Values::Numeric(slice::<Decimal128Type>(array), *scale)
            }
            DataType::Binary => Values::AnyNumeric(array.as_binary()),
            DataType::Utf8 => Values::Text(array.as_string()),
            DataType::FixedSizeBinary(16) => Values::Uuid(array.as_fixed_size_binary()),
            DataType::Date32 => Values::Date(slice::<Date32Type>(array)),
            DataType::Timestamp(TimeUnit::Microsecond, zoned) => {
                let zone = zoned.is_some().then_some(zone);
                Values::Timestamp(slice::<TimestampMicrosecondType>(array), zone)
            }
            DataType::Time64(TimeUnit::Microsecond) => {
                Values::Time(slice::<Time64MicrosecondType>(array))
            }
            DataType::Interval(IntervalUnit::MonthDayNano) => {
                Values::Interval(slice::<IntervalMonthDayNanoType>(array))
            }
            other => match (other, ColumnType::holding(other)) {
                (DataType::Struct(_), Some(of)) => {
                    let texts = array.as_struct().column(0).as_string();
                    Values::Json { texts, is_jsonb: of == ColumnType::Jsonb }
                }
                (DataType::List(_), Some(ColumnType::Array(of))) => {
                    let arrays = array.as_list();
                    Values::Array(arrays, Self::new(arrays.values(), format, zone)?.into(), of)
                }
                _ => return Err(Error::unsupported(format_args!("a result of type {other}"))),
            },
        };
        Ok(Self { values, nulls: array.nulls(), format, format_1: false })
    }

    /// Has it write floats as views of format 1 do.
    pub(crate) fn of_format_1(self) -> Self {
        Self { format_1: true, ..self }
    }

    pub fn is_null(&self, row: usize) -> bool {
        self.nulls.is_some_and(|nulls| nulls.is_null(row))
    }

    /// Writes a row as both `DataRow` and binary COPY have it: a count, then each length and value.
    pub fn put_row(columns: &[Self], row: usize, out: &mut BytesMut) -> Result<()> {
        out.put_u16(columns.len() as u16);
        columns.iter().try_for_each(|column| column.put_with_length(row, out))
    }

    #[inline]
    pub(super) fn put_with_length(&self, row: usize, out: &mut BytesMut) -> Result<()> {
        out.put_i32(-1);
        if !self.is_null(row) {
            let start = out.len();
            self.put(row, out)?;
            let length = (out.len() - start) as i32;
            out[start - 4..start].copy_from_slice(&length.to_be_bytes());
        }
        Ok(())
    }

    /// Writes a value as PostgreSQL's `to_json` does, or `null`. The format must be text.
    pub fn put_json(&self, row: usize, out: &mut BytesMut) -> Result<()> {
        use Values::*;
        match self.values {
            _ if self.is_null(row) => out.put_slice(b"null"),
            Boolean(rows) => out.put_slice(if rows.value(row) { b"true" } else { b"false" }),
            Real(rows) if rows[row].is_finite() => self.put_text(row, out)?,
            Double(rows) if rows[row].is_finite() => self.put_text(row, out)?,
            SmallInt(_) | Int(_) | BigInt(_) | Numeric(..) | AnyNumeric(_) | Json { .. } => {
                self.put_text(row, out)?
            }
            Array(rows, ref elements, _) => {
                array::put_listed(b"[]", array::places(rows, row), out, |at, out| {
                    elements.put_json(at, out)
                })?;
            }
            _ => {
                let mut text = BytesMut::new();
                self.put_text(row, &mut text)?;
                let string = match self.values {
                    Timestamp(_, zone) => {
                        json::quoted(&json::iso_time(utf8(&text)?, zone.is_some()))
                    }
                    _ => json::quoted(utf8(&text)?),
                };
                out.put_slice(string.as_bytes());
            }
        }
        Ok(())
    }

    /// Writes a value that is not null.
    #[inline]
    pub fn put(&self, row: usize, out: &mut BytesMut) -> Result<()> {
        match self.format {
            Format::Text => self.put_text(row, out),
            Format::Binary => self.put_binary(row, out),
        }
    }

    fn put_text(&self, row: usize, out: &mut BytesMut) -> Result<()> {
        match self.values {
            Values::Boolean(rows) => out.put_u8(if rows.value(row) { b't' } else { b'f' }),
            Values::SmallInt(rows) => put_integer(out, rows[row]),
            Values::Int(rows) => put_integer(out, rows[row]),
            Values::BigInt(rows) => put_integer(out, rows[row]),
            Values::Real(rows) => float::put_text(out, rows[row], self.format_1),
            Values::Double(rows) => float::put_text(out, rows[row], self.format_1),
            Values::Numeric(rows, scale) => numeric::put_text(out, rows[row], scale),
            Values::AnyNumeric(rows) => Digits::decode(rows.value(row))?.put_text(out),
            Values::Uuid(rows) => uuid::put_text(out, rows.value(row)),
            Values::Json { texts, .. } => out.put_slice(texts.value(row).as_bytes()),
            Values::Array(rows, ref elements, _) => {
                let put = |at, out: &mut BytesMut| array::put_element(elements, at, out);
                return array::put_listed(b"{}", array::places(rows, row), out, put);
            }
            Values::Text(rows) => out.put_slice(rows.value(row).as_bytes()),
            Values::Date(rows) => return time::put_date(out, rows[row]),
            Values::Timestamp(rows, zone) => return time::put_timestamp(out, rows[row], zone),
            Values::Time(rows) if rows[row] < 0 => return Err(time::out_of_range()),
            Values::Time(rows) => time::put_clock(out, rows[row] as u64),
            Values::Interval(rows) => interval::put_text(out, rows[row]),
        }
        Ok(())
    }

    fn put_binary(&self, row: usize, out: &mut BytesMut) -> Result<()> {
        match self.values {
            Values::Boolean(rows) => out.put_u8(rows.value(row).into()),
            Values::SmallInt(rows) => out.put_i16(rows[row]),
            Values::Int(rows) => out.put_i32(rows[row]),
            Values::BigInt(rows) | Values::Time(rows) => out.put_i64(rows[row]),
            Values::Real(rows) => out.put_f32(rows[row]),
            Values::Double(rows) => out.put_f64(rows[row]),
            Values::Numeric(rows, scale) => numeric::put_binary(out, rows[row], scale),
            Values::AnyNumeric(rows) => Digits::decode(rows.value(row))?.put_binary(out),
            Values::Uuid(rows) => out.put_slice(rows.value(row)),
            Values::Json { texts, is_jsonb } => {
                out.extend(is_jsonb.then_some(json::VERSION));
                out.put_slice(texts.value(row).as_bytes());
            }
            Values::Array(rows, ref elements, of) => {
                return array::put_binary((elements, of), array::places(rows, row), out);
            }
            Values::Text(rows) => out.put_slice(rows.value(row).as_bytes()),
            Values::Date(rows) if time::is_infinite_date(rows[row]) => out.put_i32(rows[row]),
            Values::Timestamp(rows, _) if time::is_infinite(rows[row]) => out.put_i64(rows[row]),
            Values::Date(rows) => {
                let days = rows[row].checked_sub(time::BINARY_ORIGIN_DAYS);
                out.put_i32(days.ok_or_else(time::out_of_range)?);
            }
            Values::Timestamp(rows, _) => {
                let micros = rows[row].checked_sub(time::BINARY_ORIGIN_MICROS);
                out.put_i64(micros.ok_or_else(time::out_of_range)?);
            }
            Values::Interval(rows) => {
                out.put_i64(rows[row].nanoseconds / 1000);
                out.put_i32(rows[row].days);
                out.put_i32(rows[row].months);
            }
        }
        Ok(())
    }
}

fn put_integer(out: &mut BytesMut, value: impl itoa::Integer) {
    out.put_slice(itoa::Buffer::new().format(value).as_bytes());
}
