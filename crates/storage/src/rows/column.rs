//! One column of one part: `head | validity bits, if any row is NULL | lanes | text`.
//!
//! A NULL row keeps its place in the lanes, filled with a neighbour's value so that it widens
//! nothing. Decoding is then one straight loop.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BooleanArray, FixedSizeBinaryArray, ListArray,
    NullBufferBuilder, PrimitiveArray, StringArray,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Decimal32Type, Decimal64Type, Decimal128Type, Field,
    Float32Type, Float64Type, Int16Type, Int32Type, Int64Type, IntervalMonthDayNano,
    IntervalMonthDayNanoType, Time64MicrosecondType, TimestampMicrosecondType,
};
use multiversion::multiversion;
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Result, codec};
use tidemark_catalog::ColumnType;

use super::fixed::Fixed;
use super::{lane, malformed};
use crate::nested;

/// Shorter text is not worth setting up the compressor for.
const MIN_COMPRESSED_BYTES: usize = 256;
/// LZ4 cannot shrink data more than this many times, which bounds what a decoder allocates.
const MAX_COMPRESSION: usize = 255;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Head {
    data_type: ColumnType,
    has_nulls: bool,
    form: Form,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Form {
    /// One lane of integers, or of the bits of floats.
    Narrow,
    /// Two lanes, for the halves of a 128-bit value.
    Wide,
    /// One lane of scaled floats.
    Scaled(Fixed),
    /// A lane of lengths, then the bytes.
    Text,
    /// A lane of lengths, then the bytes as one LZ4 block.
    CompressedText,
    /// A lane of lengths, then the elements as a column.
    List,
}

/// Appends the encoding of an array, which has the Arrow type of `data_type`.
pub fn encode(array: &dyn Array, data_type: ColumnType, out: &mut Vec<u8>) {
    let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0);
    let begin = |form: Form, out: &mut Vec<u8>| {
        super::append(&Head { data_type, has_nulls: nulls.is_some(), form }, out);
        if let Some(nulls) = nulls {
            out.extend_from_slice(&nulls.inner().sliced()[..nulls.len().div_ceil(8)]);
        }
    };
    if let Some(text) = array.as_string_opt() {
        return encode_text(text, begin, out);
    }
    if let Some(numerics) = array.as_binary_opt::<i32>() {
        let text = StringArray::try_from_binary(numerics.clone()).expect("a numeric is text");
        return encode_text(&text, begin, out);
    }
    if let Some(documents) = nested::texts(array) {
        return encode_text(&documents, begin, out);
    }
    if let Some((arrays, element)) = array.as_list_opt::<i32>().zip(data_type.element()) {
        begin(Form::List, out);
        lane::encode(&Vec::from_iter(arrays.offsets().lengths().map(|it| it as i64)), out);
        return encode(&nested::elements(arrays), element, out);
    }
    let (form, lanes) = to_lanes(array, data_type);
    begin(form, out);
    match lanes {
        Lanes::Short(values) => lane::encode(&values, out),
        Lanes::Medium(values) => lane::encode(&values, out),
        Lanes::Long(values) => lane::encode(&values, out),
        Lanes::Halves(halves) => halves.iter().for_each(|values| lane::encode(values, out)),
    }
}

/// Integers stay as narrow as they came, and are not copied unless some are NULL.
enum Lanes<'a> {
    Short(Cow<'a, [i16]>),
    Medium(Cow<'a, [i32]>),
    Long(Cow<'a, [i64]>),
    Halves([Vec<i64>; 2]),
}

fn to_lanes(array: &dyn Array, data_type: ColumnType) -> (Form, Lanes<'_>) {
    fn lane<T: Copy>(values: &[T], convert: impl Fn(T) -> i64) -> Vec<i64> {
        values.iter().map(|&value| convert(value)).collect()
    }
    let long = |values: Vec<i64>| (Form::Narrow, Lanes::Long(values.into()));
    match data_type {
        ColumnType::Boolean => long(array.as_boolean().values().iter().map(i64::from).collect()),
        ColumnType::SmallInt => (Form::Narrow, Lanes::Short(filled::<Int16Type>(array))),
        ColumnType::Int => (Form::Narrow, Lanes::Medium(filled::<Int32Type>(array))),
        ColumnType::BigInt => (Form::Narrow, Lanes::Long(filled::<Int64Type>(array))),
        ColumnType::Time => (Form::Narrow, Lanes::Long(filled::<Time64MicrosecondType>(array))),
        ColumnType::Date => (Form::Narrow, Lanes::Medium(filled::<Date32Type>(array))),
        ColumnType::Timestamp | ColumnType::TimestampTz => {
            (Form::Narrow, Lanes::Long(filled::<TimestampMicrosecondType>(array)))
        }
        ColumnType::Real => {
            let values = filled::<Float32Type>(array);
            let doubles: Vec<_> = values.iter().map(|&value| f64::from(value)).collect();
            scaled(&doubles, |v| v as f32 as f64)
                .unwrap_or_else(|| long(lane(&values, |v| v.to_bits().into())))
        }
        ColumnType::Double => {
            let values = filled::<Float64Type>(array);
            scaled(&values, |v| v).unwrap_or_else(|| long(lane(&values, |v| v.to_bits() as i64)))
        }
        ColumnType::Numeric { .. } => {
            let values = filled::<Decimal128Type>(array);
            let low = lane(&values, |v| v as i64);
            if values.iter().all(|&v| i64::try_from(v).is_ok()) {
                return long(low);
            }
            (Form::Wide, Lanes::Halves([lane(&values, |v| (v >> 64) as i64), low]))
        }
        ColumnType::Uuid => {
            let values = array.as_fixed_size_binary().value_data().as_chunks().0;
            let half = |shift: u32| lane(values, |v| (i128::from_be_bytes(v) >> shift) as i64);
            (Form::Wide, Lanes::Halves([half(64), half(0)]))
        }
        ColumnType::Interval => {
            let values = filled::<IntervalMonthDayNanoType>(array);
            let high = lane(&values, |v| (v.months as i64) << 32 | v.days as u32 as i64);
            (Form::Wide, Lanes::Halves([high, lane(&values, |v| v.nanoseconds)]))
        }
        ColumnType::Text
        | ColumnType::Varchar { .. }
        | ColumnType::AnyNumeric
        | ColumnType::Json
        | ColumnType::Jsonb
        | ColumnType::Array(_) => {
            unreachable!("these have their own encoders")
        }
    }
}

/// The values, with the first that is not NULL in the place of every NULL.
fn filled<T: ArrowPrimitiveType>(array: &dyn Array) -> Cow<'_, [T::Native]> {
    let values = array.as_primitive::<T>().values();
    let Some(nulls) = array.nulls() else { return Cow::Borrowed(values) };
    let filler = nulls.valid_indices().next().map_or_else(Default::default, |row| values[row]);
    let mut values = values.to_vec();
    (!nulls.inner()).set_indices().for_each(|row| values[row] = filler);
    values.into()
}

#[multiversion(targets("x86_64+avx2+bmi2"))]
fn scaled<F: Fn(f64) -> f64>(values: &[f64], narrow: F) -> Option<(Form, Lanes<'static>)> {
    let fixed = Fixed::find(values, &narrow)?;
    let (to_integer, to_float) = (fixed.to_integer(), fixed.to_float());
    // A real has several integers at a long scale, so the early blocks' test does not carry over.
    let is_real = narrow(0.1) != 0.1;
    if is_real && values.iter().any(|&v| narrow(to_float(to_integer(v))) != v) {
        return None;
    }
    let lanes = match fixed.arrow() {
        DataType::Decimal32(..) => {
            Lanes::Medium(convert_all(values, |v| to_integer(v) as i32).into())
        }
        _ => Lanes::Long(convert_all(values, to_integer).into()),
    };
    Some((Form::Scaled(fixed), lanes))
}

/// A plain loop, because `collect` is not compiled for its caller's instruction set.
#[inline(always)]
fn convert_all<T: Copy + Default>(values: &[f64], convert: impl Fn(f64) -> T) -> Vec<T> {
    let mut converted = vec![T::default(); values.len()];
    converted.iter_mut().zip(values).for_each(|(to, &from)| *to = convert(from));
    converted
}

fn encode_text(text: &StringArray, begin: impl Fn(Form, &mut Vec<u8>), out: &mut Vec<u8>) {
    let offsets = text.value_offsets();
    let plain = &text.value_data()[offsets[0] as usize..offsets[text.len()] as usize];
    let compressed = (plain.len() >= MIN_COMPRESSED_BYTES)
        .then(|| lz4_flex::block::compress(plain))
        .filter(|compressed| compressed.len() < plain.len());
    begin(if compressed.is_some() { Form::CompressedText } else { Form::Text }, out);
    let lengths: Vec<_> = text.offsets().lengths().map(|length| length as i64).collect();
    lane::encode(&lengths, out);
    out.extend_from_slice(compressed.as_deref().unwrap_or(plain));
}

/// An encoded column whose head has been read.
pub struct Encoded<'a> {
    head: Head,
    rows: usize,
    validity: &'a [u8],
    body: &'a [u8],
}

impl<'a> Encoded<'a> {
    pub fn parse(bytes: &'a [u8], rows: usize) -> Result<Self> {
        let (head, bytes) = codec::split::<Head>(bytes)?;
        if matches!(head.form, Form::Scaled(fixed) if !fixed.is_valid()) {
            return Err(malformed("a scale is out of range"));
        }
        let (validity, body) = bytes
            .split_at_checked(if head.has_nulls { rows.div_ceil(8) } else { 0 })
            .ok_or_else(|| malformed("the validity bits are cut short"))?;
        Ok(Self { head, rows, validity, body })
    }

    pub fn data_type(&self) -> ColumnType {
        self.head.data_type
    }

    /// Whether some row is not NULL.
    pub fn has_values(&self) -> bool {
        let is_valid = |row| arrow::util::bit_util::get_bit(self.validity, row);
        (0..self.rows).any(|row| !self.head.has_nulls || is_valid(row))
    }

    pub fn fixed(&self) -> Option<Fixed> {
        if let Form::Scaled(fixed) = self.head.form { Some(fixed) } else { None }
    }

    fn narrow<T>(&self, out: &mut Vec<T>, convert: impl Fn(i64) -> T) -> Result<()> {
        lane::decode(self.body, self.rows, out, convert).map(drop)
    }

    fn wide<T>(&self, out: &mut Vec<T>, convert: impl Fn(i64, i64) -> T) -> Result<()> {
        let (mut high, mut low) = (Vec::new(), Vec::new());
        let rest = lane::decode(self.body, self.rows, &mut high, |v| v)?;
        lane::decode(rest, self.rows, &mut low, |v| v)?;
        out.extend(high.into_iter().zip(low).map(|(high, low)| convert(high, low)));
        Ok(())
    }
}

/// Decodes the same column of several parts into one array.
pub fn decode(columns: &[Encoded], data_type: ColumnType) -> Result<ArrayRef> {
    // A text's limit may have been raised since.
    let fits = |own: ColumnType| own == data_type || own.is_text() && data_type.is_text();
    if !columns.iter().all(|column| fits(column.data_type())) {
        return Err(malformed(format_args!("a column is not of type {data_type}")));
    }
    let all = Columns::new(columns, data_type.arrow());
    match data_type {
        ColumnType::Boolean => {
            let values = all.values(|column, out| column.narrow(out, |v| v != 0))?;
            Ok(Arc::new(BooleanArray::new(values.into(), all.nulls())))
        }
        ColumnType::SmallInt => all.array::<Int16Type>(|c, out| c.narrow(out, |v| v as i16)),
        ColumnType::Int => all.array::<Int32Type>(|c, out| c.narrow(out, |v| v as i32)),
        ColumnType::BigInt => all.array::<Int64Type>(|c, out| c.narrow(out, |v| v)),
        ColumnType::Time => all.array::<Time64MicrosecondType>(|c, out| c.narrow(out, |v| v)),
        ColumnType::Date => all.array::<Date32Type>(|c, out| c.narrow(out, |v| v as i32)),
        ColumnType::Timestamp | ColumnType::TimestampTz => {
            all.array::<TimestampMicrosecondType>(|c, out| c.narrow(out, |v| v))
        }
        ColumnType::Real => {
            all.array::<Float32Type>(|c, out| match c.fixed().map(Fixed::to_float) {
                Some(to_float) => c.narrow(out, |v| to_float(v) as f32),
                None => c.narrow(out, |v| f32::from_bits(v as u32)),
            })
        }
        ColumnType::Double => all.array::<Float64Type>(|c, out| match c.fixed() {
            Some(fixed) => c.narrow(out, fixed.to_float()),
            None => c.narrow(out, |v| f64::from_bits(v as u64)),
        }),
        ColumnType::Numeric { .. } => all.array::<Decimal128Type>(|c, out| match c.head.form {
            Form::Wide => c.wide(out, |high, low| i128::from(high) << 64 | i128::from(low as u64)),
            _ => c.narrow(out, i128::from),
        }),
        ColumnType::Uuid => {
            let halves = |high: i64, low: i64| [high.to_be_bytes(), low.to_be_bytes()];
            let bytes = all.values(|c, out| c.wide(out, halves))?.into_flattened().into_flattened();
            Ok(Arc::new(FixedSizeBinaryArray::new(16, bytes.into(), all.nulls())))
        }
        ColumnType::Interval => all.array::<IntervalMonthDayNanoType>(|c, out| {
            c.wide(out, |high, low| {
                IntervalMonthDayNano::new((high >> 32) as i32, high as i32, low)
            })
        }),
        ColumnType::Text | ColumnType::Varchar { .. } => Ok(Arc::new(all.text()?)),
        ColumnType::AnyNumeric => Ok(Arc::new(BinaryArray::from(all.text()?))),
        ColumnType::Json | ColumnType::Jsonb => {
            let DataType::Struct(fields) = &all.data_type else { unreachable!("it is a document") };
            Ok(nested::documents(Arc::new(all.text()?), fields))
        }
        ColumnType::Array(element) => all.list(element.column_type()),
    }
}

/// Decodes scaled floats as decimals of one shape, without making floats of them in between.
pub fn decode_scaled(columns: &[Encoded], fixed: Fixed) -> Result<ArrayRef> {
    let all = Columns::new(columns, fixed.arrow());
    let factor = |column: &Encoded| {
        let digits = column.fixed().and_then(|own| fixed.scale.checked_sub(own.scale));
        digits.map(|digits| 10i64.pow(digits.into())).ok_or_else(|| malformed("scales differ"))
    };
    match all.data_type {
        DataType::Decimal32(..) => all.array::<Decimal32Type>(|column, out| {
            let factor = factor(column)? as i32;
            column.narrow(out, |v| (v as i32).wrapping_mul(factor))
        }),
        _ => all.array::<Decimal64Type>(|column, out| {
            let factor = factor(column)?;
            column.narrow(out, |v| v.wrapping_mul(factor))
        }),
    }
}

struct Columns<'a> {
    columns: &'a [Encoded<'a>],
    data_type: DataType,
    rows: usize,
}

impl<'a> Columns<'a> {
    fn new(columns: &'a [Encoded], data_type: DataType) -> Self {
        Self { columns, data_type, rows: columns.iter().map(|column| column.rows).sum() }
    }

    fn values<T>(&self, append: impl Fn(&Encoded, &mut Vec<T>) -> Result<()>) -> Result<Vec<T>> {
        let mut values = Vec::with_capacity(self.rows);
        self.columns.iter().try_for_each(|column| append(column, &mut values))?;
        Ok(values)
    }

    fn array<T: ArrowPrimitiveType>(
        &self,
        append: impl Fn(&Encoded, &mut Vec<T::Native>) -> Result<()>,
    ) -> Result<ArrayRef> {
        let array = PrimitiveArray::<T>::new(self.values(append)?.into(), self.nulls());
        Ok(Arc::new(array.with_data_type(self.data_type.clone())))
    }

    fn nulls(&self) -> Option<NullBuffer> {
        let mut nulls = NullBufferBuilder::new(self.rows);
        for column in self.columns {
            if column.head.has_nulls {
                let bits = BooleanBuffer::new(Buffer::from(column.validity), 0, column.rows);
                nulls.append_buffer(&NullBuffer::new(bits));
            } else {
                nulls.append_n_non_nulls(column.rows);
            }
        }
        nulls.finish()
    }

    fn list(&self, element: ColumnType) -> Result<ArrayRef> {
        let (mut lengths, mut parts) = (Vec::with_capacity(self.rows), Vec::new());
        for column in self.columns {
            let first = lengths.len();
            let rest = lane::decode(column.body, column.rows, &mut lengths, |v| v as u32 as usize)?;
            parts.push(Encoded::parse(rest, lengths[first..].iter().sum())?);
        }
        if i32::try_from(lengths.iter().sum::<usize>()).is_err() {
            return Err(Code::LIMIT_EXCEEDED.error("a batch has more than 2 billion elements"));
        }
        let (item, elements) =
            (Field::new_list_field(element.arrow(), true), decode(&parts, element)?);
        let arrays = ListArray::try_new(
            item.into(),
            OffsetBuffer::from_lengths(lengths),
            elements,
            self.nulls(),
        );
        Ok(Arc::new(arrays.map_err(malformed)?))
    }

    fn text(&self) -> Result<StringArray> {
        let (mut lengths, mut text) = (Vec::with_capacity(self.rows), Vec::new());
        for column in self.columns {
            let first = lengths.len();
            let stored = lane::decode(column.body, column.rows, &mut lengths, |v| v as u32)?;
            let bytes: usize = lengths[first..].iter().map(|&length| length as usize).sum();
            let start = text.len();
            match column.head.form {
                Form::Text if bytes == stored.len() => text.extend_from_slice(stored),
                Form::CompressedText if bytes <= stored.len() * MAX_COMPRESSION => {
                    text.resize(start + bytes, 0);
                    let written = lz4_flex::block::decompress_into(stored, &mut text[start..]);
                    if written.ok() != Some(bytes) {
                        return Err(malformed("compressed text does not match its lengths"));
                    }
                }
                _ => return Err(malformed("text does not match its lengths")),
            }
            if i32::try_from(text.len()).is_err() {
                return Err(Code::LIMIT_EXCEEDED.error("a batch has more than 2 GiB of text"));
            }
        }
        let offsets = OffsetBuffer::from_lengths(lengths.into_iter().map(|length| length as usize));
        StringArray::try_new(offsets, text.into(), self.nulls()).map_err(malformed)
    }
}
