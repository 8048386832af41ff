//! Avro's binary encoding.

use std::sync::Arc;

use arrow::array::{Array, Float32Array, Float64Array};
use arrow::datatypes::Field;
use arrow::json::writer::make_encoder;
use arrow::temporal_conversions::time64us_to_time;
use bytes::{BufMut, BytesMut};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType;
use tidemark_sql::value::{MICROS_PER_SECOND, micros_of, utf8};

use super::schema::{Form, Schema};
use crate::records::connect::{Logical, scaled, zoneless};
use crate::records::values::{Clock, Elements, Sent, is_text, micros};
use crate::records::{Reading, TimeUnit, malformed, too_long};

const MAX_DEPTH: usize = 100;
/// Some values take no bytes, so a short record could have any number of them.
const VALUES_PER_BYTE: usize = 16;
const FREE_VALUES: usize = 1 << 16;

/// Bytes that have yet to be read.
pub struct Input<'a> {
    schema: &'a Schema,
    pub rest: &'a [u8],
    values_left: usize,
    is_typed: bool,
    /// As [`Reading::is_strict`].
    is_strict: bool,
}

#[cold]
pub fn misfit() -> Error {
    malformed("the record does not fit its schema")
}

/// A source of format 4 rounds nanoseconds as those of a text are, and not a half upwards.
pub fn with_rounding_of<'a>(reading: &Reading, sent: Sent<'a>, to: ColumnType) -> Sent<'a> {
    use TimeUnit::{Microsecond, Nanosecond};
    const PER_SECOND: i64 = 1000 * MICROS_PER_SECOND;
    let (clock, nanos) = match sent {
        _ if reading.is_strict
            || !matches!(to, ColumnType::Timestamp | ColumnType::TimestampTz) =>
        {
            return sent;
        }
        Sent::Time(Clock::Local(Nanosecond), nanos) => (Clock::Local(Microsecond), nanos),
        Sent::Time(Clock::Instant(Nanosecond), nanos) => (Clock::Instant(Microsecond), nanos),
        Sent::Integer(nanos) if reading.time_unit == Some(Nanosecond) => {
            (Clock::Instant(Microsecond), nanos)
        }
        _ => return sent,
    };
    let fraction = micros_of(nanos.rem_euclid(PER_SECOND) as f64 / PER_SECOND as f64);
    Sent::Time(clock, nanos.div_euclid(PER_SECOND) * MICROS_PER_SECOND + fraction)
}

/// A part of a document as a source of format 4 spells it, which is as Arrow does.
fn spelled_as_in_format_4(sent: Sent) -> Result<Sent> {
    // In this range all spell a number alike.
    let is_extreme =
        |it: f64| it.is_normal() && !(1e-4..1e7).contains(&it.abs()) || it.is_subnormal();
    let number: &dyn Array = match sent {
        Sent::Real(own) if is_extreme(own.into()) => &Float32Array::from(vec![own]),
        Sent::Double(own) if is_extreme(own) => &Float64Array::from(vec![own]),
        Sent::Time(Clock::Span(unit), count)
            if let Some(time) = time64us_to_time(micros(count, unit)?) =>
        {
            return Ok(Sent::Text(time.to_string().into()));
        }
        _ => return Ok(sent),
    };
    let field = Arc::new(Field::new("", number.data_type().clone(), false));
    let (options, mut text) = Default::default();
    make_encoder(&field, number, &options).map_err(malformed)?.encode(0, &mut text);
    Ok(Sent::Number(utf8(&text)?.to_owned().into()))
}

impl<'a> Input<'a> {
    pub fn new(schema: &'a Schema, rest: &'a [u8]) -> Self {
        Self {
            schema,
            rest,
            values_left: FREE_VALUES + VALUES_PER_BYTE * rest.len(),
            is_typed: true,
            is_strict: true,
        }
    }

    /// Has it ignore logical types.
    pub fn untyped(self) -> Self {
        Self { is_typed: false, ..self }
    }

    pub fn for_source(self, reading: &Reading) -> Self {
        Self { is_strict: reading.is_strict, ..self }
    }

    /// A value of the type `of` as its source takes it for the type `to`, which in format 4 differed.
    pub fn taken(&self, sent: Sent<'a>, of: usize, to: ColumnType) -> Sent<'a> {
        match sent {
            Sent::Text(text) if self.is_strict && self.logical(of) == Some(Logical::Zoneless) => {
                zoneless(&text)
            }
            _ if self.is_strict || !self.schema[of].is_connects => sent,
            Sent::Time(Clock::Local(unit), count) if to != ColumnType::Timestamp => {
                Sent::Time(Clock::Instant(unit), count)
            }
            Sent::Time(Clock::Span(_), count) if is_text(to) || to.is_json() => {
                Sent::Integer(count)
            }
            sent => sent,
        }
    }

    /// The same for a part of a nested value.
    fn part_taken(&self, sent: Sent<'a>, of: usize, to: ColumnType) -> Result<Sent<'a>> {
        match self.taken(sent, of, to) {
            sent if !self.is_strict && (is_text(to) || to.is_json()) => {
                spelled_as_in_format_4(sent)
            }
            sent => Ok(sent),
        }
    }

    fn logical(&self, of: usize) -> Option<Logical> {
        self.schema[of].logical.filter(|_| self.is_typed)
    }

    fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        self.rest.split_off(..length).ok_or_else(misfit)
    }

    fn fixed<const N: usize>(&mut self) -> Result<[u8; N]> {
        Ok(self.take(N)?.try_into().expect("it has that length"))
    }

    fn long(&mut self) -> Result<i64> {
        let mut bits = 0u64;
        for shift in (0..64).step_by(7) {
            let [byte] = self.fixed()?;
            bits |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 && (shift < 63 || byte <= 1) {
                return Ok((bits >> 1) as i64 ^ -((bits & 1) as i64));
            }
        }
        Err(misfit())
    }

    pub fn bytes(&mut self) -> Result<&'a [u8]> {
        let length = self.long()?;
        self.take(length as usize)
    }

    pub fn string(&mut self) -> Result<&'a str> {
        str::from_utf8(self.bytes()?).map_err(malformed)
    }

    fn choose<T>(&mut self, choices: &'a [T]) -> Result<&'a T> {
        choices.get(self.long()? as usize).ok_or_else(misfit)
    }

    /// The type that a value has, which for a union is its branch.
    pub fn branch(&mut self, of: usize) -> Result<usize> {
        match &self.schema[of].form {
            Form::Union(branches) => self.choose(branches).copied(),
            _ => Ok(of),
        }
    }

    /// Reads each item of an array or map, given how many came before.
    fn items(&mut self, mut read: impl FnMut(&mut Self, usize) -> Result<()>) -> Result<()> {
        let mut index = 0;
        loop {
            let count = self.long()?;
            match count {
                0 => return Ok(()),
                // The block's size follows.
                ..0 => _ = self.long()?,
                _ => {}
            }
            for _ in 0..count.unsigned_abs() {
                read(self, index)?;
                index += 1;
            }
        }
    }

    /// Each value is passed once before it is read, which bounds its parts and their depth.
    pub fn pass(&mut self, of: usize, depth: usize) -> Result<()> {
        if depth > MAX_DEPTH || self.values_left == 0 {
            return Err(Code::LIMIT_EXCEEDED.error("the record has too many or too deep values"));
        }
        self.values_left -= 1;
        match &self.schema[of].form {
            Form::Null => Ok(()),
            Form::Int | Form::Long => self.long().map(drop),
            Form::Boolean => self.take(1).map(drop),
            Form::Float => self.take(4).map(drop),
            Form::Double => self.take(8).map(drop),
            Form::Duration => self.take(12).map(drop),
            Form::Fixed(size) => self.take(*size).map(drop),
            Form::Bytes | Form::String => self.bytes().map(drop),
            Form::Enum(symbols) => self.choose(symbols).map(drop),
            Form::Union(_) => self.branch(of).and_then(|it| self.pass(it, depth)),
            Form::Array(item) => self.items(|own, _| own.pass(*item, depth + 1)),
            Form::Map(item) => {
                self.items(|own, _| own.bytes().and_then(|_| own.pass(*item, depth + 1)))
            }
            Form::Record(fields) => fields.iter().try_for_each(|it| self.pass(it.of, depth + 1)),
        }
    }

    /// A nested value becomes JSON of up to `max_bytes`.
    pub fn read(&mut self, of: usize, max_bytes: usize) -> Result<Sent<'a>> {
        match (self.scalar(of)?, &self.schema[of].form) {
            (Some(sent), _) => Ok(sent),
            (_, Form::Fixed(16)) => self.uuid(),
            (_, Form::Bytes | Form::Fixed(_)) => Err(Error::unsupported("Avro's type bytes")),
            _ => {
                let mut json = BytesMut::new();
                self.put_json(of, max_bytes, &mut json)?;
                Ok(Sent::Json(utf8(&json)?.to_owned().into()))
            }
        }
    }

    fn uuid(&mut self) -> Result<Sent<'a>> {
        let bytes = self.take(16)?;
        let parts = [0..4, 4..6, 6..8, 8..10, 10..16].map(|it| hex::encode(&bytes[it]));
        Ok(Sent::Text(parts.join("-").into()))
    }

    /// An array of `item`s, for a column of arrays.
    pub fn read_elements(
        &mut self,
        item: usize,
        column: ColumnType,
        reading: &Reading,
    ) -> Result<Sent<'a>> {
        let (mut array, max_bytes) = (Elements::new(column), reading.max_row_bytes);
        let takes_hex =
            is_text(array.of()) || array.of().is_json() || array.of() == ColumnType::Uuid;
        self.items(|own, _| {
            let of = own.branch(item)?;
            let sent =
                if takes_hex { own.nested(of, max_bytes)? } else { own.read(of, max_bytes)? };
            array.push(
                with_rounding_of(reading, own.part_taken(sent, of, array.of())?, array.of()),
                reading,
            )?;
            (array.bytes() <= max_bytes).then_some(()).ok_or_else(|| too_long(max_bytes))
        })?;
        array.finish()
    }

    /// A part of a nested value. Mere bytes are in hex there.
    fn nested(&mut self, of: usize, max_bytes: usize) -> Result<Sent<'a>> {
        let hex = |bytes| Sent::Text(hex::encode::<&[u8]>(bytes).into());
        match (self.scalar(of)?, &self.schema[of].form) {
            (Some(Sent::Text(text)), _) if self.logical(of) == Some(Logical::Json) => {
                Ok(Sent::Json(text))
            }
            (Some(sent), _) => Ok(sent),
            (_, Form::Bytes) => self.bytes().map(hex),
            (_, Form::Fixed(size)) => self.take(*size).map(hex),
            _ => self.read(of, max_bytes),
        }
    }

    /// Nothing is read of a nested value, or of mere bytes.
    fn scalar(&mut self, of: usize) -> Result<Option<Sent<'a>>> {
        let schema = self.schema;
        Ok(Some(match (&schema[of].form, self.logical(of)) {
            (Form::Int | Form::Long, Some(Logical::Time(clock))) => Sent::Time(clock, self.long()?),
            (Form::Bytes, Some(Logical::Decimal(scale))) => scaled(self.bytes()?, scale)?,
            (Form::Fixed(size), Some(Logical::Decimal(scale))) => scaled(self.take(*size)?, scale)?,
            (Form::Fixed(16), Some(Logical::Uuid)) if self.is_strict => self.uuid()?,
            // Debezium's form of a `numeric` without a scale.
            (Form::Record(fields), _)
                if let [scale, value] = &fields[..]
                    && let ("scale", Form::Int, "value", Form::Bytes) = (
                        &*scale.name,
                        &schema[scale.of].form,
                        &*value.name,
                        &schema[value.of].form,
                    ) =>
            {
                let scale = self.long()?;
                scaled(self.bytes()?, scale)?
            }
            (Form::Null, _) => Sent::Null,
            (Form::Boolean, _) => match self.fixed()? {
                [byte @ (0 | 1)] => Sent::Boolean(byte == 1),
                _ => return Err(misfit()),
            },
            (Form::Int, _) => {
                Sent::Integer(i32::try_from(self.long()?).map_err(|_| misfit())?.into())
            }
            (Form::Long, _) => Sent::Integer(self.long()?),
            (Form::Float, _) => Sent::Real(f32::from_le_bytes(self.fixed()?)),
            (Form::Double, _) => Sent::Double(f64::from_le_bytes(self.fixed()?)),
            (Form::String, _) => Sent::Text(self.string()?.into()),
            (Form::Enum(symbols), _) => Sent::Text(self.choose(symbols)?.into()),
            (Form::Duration, _) => {
                let mut part = || self.fixed().map(u32::from_le_bytes);
                let (months, days, ms) = (part()?, part()?, part()?);
                Sent::Text(
                    format!("{months} mons {days} days {}.{:03} secs", ms / 1000, ms % 1000).into(),
                )
            }
            (Form::Bytes | Form::Fixed(_), _)
            | (Form::Array(_) | Form::Map(_) | Form::Union(_) | Form::Record(_), _) => {
                return Ok(None);
            }
        }))
    }

    fn put_json(&mut self, of: usize, max_bytes: usize, out: &mut BytesMut) -> Result<()> {
        if out.len() > max_bytes {
            return Err(too_long(max_bytes));
        }
        let (of, schema) = (self.branch(of)?, self.schema);
        let member =
            |own: &mut Self, (index, name): (usize, Option<&str>), of, out: &mut BytesMut| {
                out.put_bytes(b',', index.min(1));
                if let Some(name) = name {
                    Sent::Text(name.into()).put_json(out)?;
                    out.put_u8(b':');
                }
                own.put_json(of, max_bytes, out)
            };
        match (self.scalar(of)?, &schema[of].form) {
            (Some(sent), _) => self.part_taken(sent, of, ColumnType::Jsonb)?.put_json(out)?,
            (_, Form::Bytes | Form::Fixed(_)) => self.nested(of, max_bytes)?.put_json(out)?,
            (_, Form::Array(item)) => {
                out.put_u8(b'[');
                self.items(|own, index| member(own, (index, None), *item, out))?;
                out.put_u8(b']');
            }
            (_, Form::Map(item)) => {
                out.put_u8(b'{');
                self.items(|own, index| {
                    own.string().and_then(|name| member(own, (index, Some(name)), *item, out))
                })?;
                out.put_u8(b'}');
            }
            (_, Form::Record(fields)) => {
                out.put_u8(b'{');
                for (index, field) in fields.iter().enumerate() {
                    member(self, (index, Some(&*field.name)), field.of, out)?;
                }
                out.put_u8(b'}');
            }
            _ => return Err(misfit()),
        }
        Ok(())
    }
}
