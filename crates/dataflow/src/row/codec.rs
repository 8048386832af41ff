//! Rows as bytes, for state and parcels.
//!
//! A *key* compares, as bytes, as its columns do in PostgreSQL: NULL is last, -0 is 0, all NaNs are
//! one value above infinity, a month is 30 days, and 1.50 is 1.5. A *value* keeps every bit instead.
//! In both, no row is a prefix of another, so encodings can be joined end to end and read back in
//! order.
//!
//! Each column is a marker, then a big-endian number of fixed width, or text with each byte raised
//! by one and a closing zero. Arrow's own row format may change between releases, and this is
//! stored.

mod nested;
mod varint;

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, FixedSizeBinaryArray, NullArray, NullBufferBuilder,
    PrimitiveArray, StringArray, downcast_primitive, downcast_primitive_array,
};
use arrow::buffer::{Buffer, NullBuffer, OffsetBuffer, ScalarBuffer};
use arrow::compute::{SortOptions, cast};
use arrow::datatypes::{ArrowNativeType, DataType, IntervalMonthDayNano, IntervalUnit};
use tidemark_base::{Code, Error, PartitionId, Result, stable_hash};
use tidemark_sql::canonical_numerics;

pub use self::varint::{put_bytes, put_varint, take_bytes, take_varint};
pub use crate::row::byte_rows::{ByteRows, compare, same};

const NULL_FIRST: u8 = 0;
pub(crate) const PRESENT: u8 = 1;
const NULL_LAST: u8 = 2;
const ASCENDING: SortOptions = SortOptions { descending: false, nulls_first: false };
const NANOS_PER_DAY: i128 = 86_400_000_000_000;

/// How the values of a type are laid out.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Class {
    Null,
    Boolean,
    Signed(usize),
    Unsigned(usize),
    Float(usize),
    Interval,
    Uuid,
    Text,
}

impl Class {
    pub(crate) fn of(data_type: &DataType) -> Option<Self> {
        use DataType::*;
        let width = data_type.primitive_width().unwrap_or(0);
        Some(match data_type {
            Null => Self::Null,
            Boolean => Self::Boolean,
            Int8 | Int16 | Int32 | Int64 | Date32 | Date64 | Time32(_) | Time64(_) => {
                Self::Signed(width)
            }
            Timestamp(..) | Duration(_) | Decimal32(..) | Decimal64(..) | Decimal128(..) => {
                Self::Signed(width)
            }
            UInt8 | UInt16 | UInt32 | UInt64 => Self::Unsigned(width),
            Float32 | Float64 => Self::Float(width),
            Interval(IntervalUnit::MonthDayNano) => Self::Interval,
            FixedSizeBinary(16) => Self::Uuid,
            // The bytes of a numeric without a scale are text.
            Utf8 | LargeUtf8 | Utf8View | Binary => Self::Text,
            Struct(_) | List(_) if nested::is_ours(data_type) => Self::Text,
            _ => return None,
        })
    }

    fn checked(data_type: &DataType) -> Self {
        Self::of(data_type).expect("a graph holds only types that can be encoded")
    }

    /// The bytes after the marker, not counting text's own.
    fn width(self) -> usize {
        match self {
            Self::Null => 0,
            Self::Boolean | Self::Text => 1,
            Self::Signed(width) | Self::Unsigned(width) | Self::Float(width) => width,
            Self::Interval | Self::Uuid => 16,
        }
    }
}

/// Refuses a type that cannot be encoded, and so cannot flow through a graph.
pub fn check_type(data_type: &DataType) -> Result<()> {
    let refusal = || Error::unsupported(format!("a value of type {data_type} in a view"));
    Class::of(data_type).map(drop).ok_or_else(refusal)
}

/// The size of an encoded value, unless it is text.
pub(crate) fn fixed_bytes(data_type: &DataType) -> Option<usize> {
    Some(Class::checked(data_type)).filter(|it| *it != Class::Text).map(|it| 1 + it.width())
}

/// Whether a key gives back exactly the value that it was made from.
pub fn key_is_lossless(data_type: &DataType) -> bool {
    !matches!(Class::checked(data_type), Class::Float(_) | Class::Interval)
        && *data_type != DataType::Binary
}

/// Encodes rows as keys, ascending with NULL last.
pub fn encode_keys(columns: &[ArrayRef], rows: usize) -> ByteRows {
    encode(columns, &vec![ASCENDING; columns.len()], rows, false)
}

/// Encodes rows as keys that sort as `order` says.
pub fn encode_ordered(columns: &[ArrayRef], order: &[SortOptions], rows: usize) -> ByteRows {
    encode(columns, order, rows, false)
}

/// Encodes rows so that every bit comes back.
pub fn encode_values(columns: &[ArrayRef], rows: usize) -> ByteRows {
    encode(columns, &vec![ASCENDING; columns.len()], rows, true)
}

/// Reads what [`encode_keys`] made from the front of each row, and leaves the rest there.
pub fn decode_keys(types: &[DataType], rows: &mut [&[u8]]) -> Result<Vec<ArrayRef>> {
    types.iter().map(|data_type| decode(data_type, ASCENDING, rows, false)).collect()
}

/// Reads what [`encode_ordered`] made from the front of each row, and leaves the rest there.
pub fn decode_ordered(
    types: &[DataType],
    order: &[SortOptions],
    rows: &mut [&[u8]],
) -> Result<Vec<ArrayRef>> {
    types
        .iter()
        .zip(order)
        .map(|(data_type, &order)| decode(data_type, order, rows, false))
        .collect()
}

/// Reads what [`encode_values`] made from the front of each row, and leaves the rest there.
pub fn decode_values(types: &[DataType], rows: &mut [&[u8]]) -> Result<Vec<ArrayRef>> {
    types.iter().map(|data_type| decode(data_type, ASCENDING, rows, true)).collect()
}

/// The partition that owns a key. With no columns, the key is empty and one partition owns all.
#[inline]
pub fn partition_of(key: &[u8], partitions: u32) -> PartitionId {
    PartitionId((((stable_hash(key) >> 32) * u64::from(partitions)) >> 32) as u32)
}

/// The partition that owns each row's key.
pub fn partitions_of(columns: &[ArrayRef], rows: usize, partitions: u32) -> Vec<PartitionId> {
    encode_keys(columns, rows).iter().map(|key| partition_of(key, partitions)).collect()
}

/// Changes the timestamp that a key stands for, unless it is NULL.
#[inline]
pub(crate) fn map_time_key(mut key: [u8; 9], change: impl FnOnce(i64) -> i64) -> [u8; 9] {
    if let [PRESENT, time @ ..] = &mut key {
        *time = (change(i64::from_be_bytes(*time) ^ i64::MIN) ^ i64::MIN).to_be_bytes();
    }
    key
}

#[cold]
pub fn malformed() -> Error {
    Code::CORRUPTED.error("a row of view state is malformed")
}

/// A float as an integer that sorts as the float does in PostgreSQL, except that -0 is below 0.
#[inline]
pub(crate) fn float_order(value: f64) -> u64 {
    flip_float(if value.is_nan() { f64::NAN } else { value }.to_bits(), 8)
}

#[inline]
fn flip_float(bits: u64, width: usize) -> u64 {
    let sign = 1 << (width * 8 - 1);
    if bits & sign == 0 { bits | sign } else { !bits }
}

#[inline]
pub(crate) fn unflip_float(word: u64, width: usize) -> u64 {
    let sign = 1 << (width * 8 - 1);
    if word & sign == 0 { !word } else { word ^ sign }
}

/// The values of a primitive array, whatever its logical type.
pub(crate) fn natives<T: ArrowNativeType>(array: &dyn Array) -> ScalarBuffer<T> {
    let values = downcast_primitive_array!(
        array => array.values().inner(),
        other => unreachable!("{other} is not primitive")
    );
    ScalarBuffer::new(values.clone(), 0, array.len())
}

/// A primitive array of any logical type that has these values.
pub(crate) fn primitive<T: ArrowNativeType>(
    data_type: &DataType,
    values: Vec<T>,
    nulls: Option<NullBuffer>,
) -> ArrayRef {
    fn of_bytes(data_type: &DataType, values: Buffer, nulls: Option<NullBuffer>) -> ArrayRef {
        macro_rules! array {
            ($type:ty) => {
                Arc::new(
                    PrimitiveArray::<$type>::new(values.into(), nulls)
                        .with_data_type(data_type.clone()),
                )
            };
        }
        downcast_primitive! {
            data_type => (array),
            other => unreachable!("{other} is not primitive")
        }
    }
    assert_eq!(data_type.primitive_width(), Some(size_of::<T>()));
    of_bytes(data_type, Buffer::from_vec(values), nulls)
}

fn encode(columns: &[ArrayRef], order: &[SortOptions], rows: usize, lossless: bool) -> ByteRows {
    let plain = |column: &ArrayRef| match column.data_type() {
        DataType::Binary if !lossless => {
            cast(&canonical_numerics(column), &DataType::Utf8).expect("a numeric is text")
        }
        DataType::LargeUtf8 | DataType::Utf8View | DataType::Binary => {
            cast(column, &DataType::Utf8).expect("a batch's text is under 2 GiB")
        }
        DataType::Struct(_) | DataType::List(_) => nested::to_texts(column),
        _ => Arc::clone(column),
    };
    let columns: Vec<ArrayRef> = columns.iter().map(plain).collect();
    let width = |column: &ArrayRef| 1 + Class::checked(column.data_type()).width();
    let fixed_bytes = columns.iter().map(width).sum();
    let mut texts = columns.iter().filter_map(|column| column.as_string_opt::<i32>()).peekable();
    let is_fixed = texts.peek().is_none();
    let mut ends = vec![fixed_bytes; rows];
    for text in texts {
        ends.iter_mut().zip(text).for_each(|(size, text)| *size += text.map_or(0, str::len));
    }
    let mut total_bytes = 0;
    for end in &mut ends {
        let start = total_bytes;
        total_bytes += *end;
        *end = if is_fixed { total_bytes } else { start };
    }
    let (mut out, mut offset) = (ByteRows { bytes: vec![0; total_bytes], ends }, 0);
    for (column, &order) in columns.iter().zip(order) {
        let (nulls, grid) = (column.logical_nulls(), is_fixed.then_some((fixed_bytes, offset)));
        ColumnWriter { out: &mut out, grid, nulls, order }.write(column, lossless);
        offset += width(column);
    }
    out
}

/// Writes one column at each row's cursor, which `out.ends` holds until the last column is done.
struct ColumnWriter<'a> {
    out: &'a mut ByteRows,
    /// If all rows have one size there are no cursors, only that size and the column's offset.
    grid: Option<(usize, usize)>,
    nulls: Option<NullBuffer>,
    order: SortOptions,
}

impl ColumnWriter<'_> {
    fn write(self, column: &dyn Array, lossless: bool) {
        macro_rules! numbers {
            ($native:ty, $bytes:expr) => {
                self.fixed(natives::<$native>(column).iter().copied().map($bytes))
            };
        }
        match Class::checked(column.data_type()) {
            Class::Null => self.fixed(std::iter::repeat([])),
            Class::Boolean => self.fixed(column.as_boolean().values().iter().map(|v| [v.into()])),
            Class::Signed(1) => numbers!(i8, |v| (v ^ i8::MIN).to_be_bytes()),
            Class::Signed(2) => numbers!(i16, |v| (v ^ i16::MIN).to_be_bytes()),
            Class::Signed(4) => numbers!(i32, |v| (v ^ i32::MIN).to_be_bytes()),
            Class::Signed(8) => numbers!(i64, |v| (v ^ i64::MIN).to_be_bytes()),
            Class::Signed(_) => numbers!(i128, |v| (v ^ i128::MIN).to_be_bytes()),
            Class::Unsigned(1) => numbers!(u8, u8::to_be_bytes),
            Class::Unsigned(2) => numbers!(u16, u16::to_be_bytes),
            Class::Unsigned(4) => numbers!(u32, u32::to_be_bytes),
            Class::Unsigned(_) => numbers!(u64, u64::to_be_bytes),
            // Adding zero turns -0 into 0.
            Class::Float(4) => numbers!(f32, |v| {
                let key = if v.is_nan() { f32::NAN } else { v + 0.0 };
                let bits = if lossless { v } else { key }.to_bits();
                (flip_float(bits.into(), 4) as u32).to_be_bytes()
            }),
            Class::Float(_) => numbers!(f64, |v| {
                let word = if lossless { flip_float(v.to_bits(), 8) } else { float_order(v + 0.0) };
                word.to_be_bytes()
            }),
            Class::Interval => numbers!(IntervalMonthDayNano, |v| {
                let (months, days) = (i128::from(v.months), i128::from(v.days));
                let number = match lossless {
                    true => {
                        months << 96 | (days & 0xffff_ffff) << 64 | v.nanoseconds as u64 as i128
                    }
                    false => (months * 30 + days) * NANOS_PER_DAY + i128::from(v.nanoseconds),
                };
                (number ^ i128::MIN).to_be_bytes()
            }),
            Class::Uuid => {
                let values = column.as_fixed_size_binary().value_data().as_chunks::<16>().0;
                self.fixed(values.iter().copied())
            }
            Class::Text => self.text(column),
        }
    }

    fn null_marker(&self) -> u8 {
        if self.order.nulls_first { NULL_FIRST } else { NULL_LAST }
    }

    fn fixed<const WIDTH: usize>(self, values: impl Iterator<Item = [u8; WIDTH]>) {
        let (null_marker, invert) = (self.null_marker(), inversion(self.order));
        let put = |field: &mut [u8], value: [u8; WIDTH]| {
            field[1..=WIDTH].copy_from_slice(&flipped(value, invert));
            field[0] = PRESENT;
        };
        let ByteRows { bytes, ends } = self.out;
        if let Some((row_bytes, offset)) = self.grid {
            let rows = bytes.chunks_exact_mut(row_bytes).zip(values);
            rows.for_each(|(row, value)| put(&mut row[offset..], value));
        } else {
            for (cursor, value) in ends.iter_mut().zip(values) {
                put(&mut bytes[*cursor..], value);
                *cursor += 1 + WIDTH;
            }
        }
        let nulls = self.nulls.filter(|nulls| nulls.null_count() > 0).map(|nulls| !nulls.inner());
        for row in nulls.iter().flat_map(|nulls| nulls.set_indices()) {
            let start =
                self.grid.map_or_else(|| ends[row] - 1 - WIDTH, |(size, at)| row * size + at);
            bytes[start] = null_marker;
            bytes[start + 1..][..WIDTH].fill(0);
        }
    }

    fn text(self, column: &dyn Array) {
        let (null_marker, invert) = (self.null_marker(), inversion(self.order));
        for (cursor, text) in self.out.ends.iter_mut().zip(column.as_string::<i32>()) {
            let bytes = text.unwrap_or_default().as_bytes();
            let field = &mut self.out.bytes[*cursor..*cursor + bytes.len() + 2];
            field[0] = if text.is_some() { PRESENT } else { null_marker };
            // UTF-8 has no byte 255, so this cannot wrap.
            field[1..].iter_mut().zip(bytes).for_each(|(out, byte)| *out = (byte + 1) ^ invert);
            field[bytes.len() + 1] = invert;
            *cursor += field.len();
        }
    }
}

fn inversion(order: SortOptions) -> u8 {
    if order.descending { 0xff } else { 0 }
}

/// Applies an [`inversion`] to each byte. It goes through a number, since a loop over the bytes
/// has the compiler take every value apart.
#[inline(always)]
fn flipped<const WIDTH: usize>(bytes: [u8; WIDTH], mask: u8) -> [u8; WIDTH] {
    let mut wide = [0; 16];
    wide[..WIDTH].copy_from_slice(&bytes);
    let wide = u128::from_le_bytes(wide) ^ (i128::from(mask as i8) as u128);
    *wide.to_le_bytes().first_chunk().expect("no value is wider")
}

fn decode(
    data_type: &DataType,
    order: SortOptions,
    rows: &mut [&[u8]],
    lossless: bool,
) -> Result<ArrayRef> {
    let invert = inversion(order);
    macro_rules! numbers {
        ($value:expr) => {{
            let (values, nulls) = decode_fixed(rows, invert, $value)?;
            primitive(data_type, values, nulls)
        }};
    }
    Ok(match Class::checked(data_type) {
        Class::Null => Arc::new(NullArray::new(decode_fixed(rows, invert, |[]| ())?.0.len())),
        Class::Boolean => {
            let (values, nulls) = decode_fixed(rows, invert, |[byte]| byte == 1)?;
            Arc::new(BooleanArray::new(values.into(), nulls))
        }
        Class::Signed(1) => numbers!(|b| i8::from_be_bytes(b) ^ i8::MIN),
        Class::Signed(2) => numbers!(|b| i16::from_be_bytes(b) ^ i16::MIN),
        Class::Signed(4) => numbers!(|b| i32::from_be_bytes(b) ^ i32::MIN),
        Class::Signed(8) => numbers!(|b| i64::from_be_bytes(b) ^ i64::MIN),
        Class::Signed(_) => numbers!(|b| i128::from_be_bytes(b) ^ i128::MIN),
        Class::Unsigned(1) => numbers!(u8::from_be_bytes),
        Class::Unsigned(2) => numbers!(u16::from_be_bytes),
        Class::Unsigned(4) => numbers!(u32::from_be_bytes),
        Class::Unsigned(_) => numbers!(u64::from_be_bytes),
        Class::Float(4) => numbers!(|b| unflip_float(u32::from_be_bytes(b).into(), 4) as u32),
        Class::Float(_) => numbers!(|b| unflip_float(u64::from_be_bytes(b), 8)),
        Class::Interval => numbers!(|b| interval(i128::from_be_bytes(b) ^ i128::MIN, lossless)),
        Class::Uuid => {
            let (values, nulls) = decode_fixed(rows, invert, |bytes: [u8; 16]| bytes)?;
            Arc::new(FixedSizeBinaryArray::new(16, values.into_flattened().into(), nulls))
        }
        Class::Text if data_type.is_nested() => {
            nested::of_texts(decode_text(rows, invert)?, data_type)?
        }
        Class::Text => cast(&decode_text(rows, invert)?, data_type).map_err(|_| malformed())?,
    })
}

fn interval(number: i128, lossless: bool) -> IntervalMonthDayNano {
    if lossless {
        return IntervalMonthDayNano::new(
            (number >> 96) as i32,
            (number >> 64) as i32,
            number as i64,
        );
    }
    let (days, nanos) = (number / NANOS_PER_DAY, number % NANOS_PER_DAY);
    IntervalMonthDayNano::new((days / 30) as i32, (days % 30) as i32, nanos as i64)
}

fn decode_fixed<const WIDTH: usize, T: Clone + Default>(
    rows: &mut [&[u8]],
    invert: u8,
    value: impl Fn([u8; WIDTH]) -> T,
) -> Result<(Vec<T>, Option<NullBuffer>)> {
    let mut values = vec![T::default(); rows.len()];
    let mut nulls = NullBufferBuilder::new(rows.len());
    for (index, (row, out)) in rows.iter_mut().zip(&mut values).enumerate() {
        let (&marker, rest) = row.split_first().ok_or_else(malformed)?;
        let (&bytes, rest) = rest.split_first_chunk::<WIDTH>().ok_or_else(malformed)?;
        *row = rest;
        if marker == PRESENT {
            *out = value(flipped(bytes, invert));
        } else {
            nulls.append_n_non_nulls(index - nulls.len());
            nulls.append_null();
        }
    }
    nulls.append_n_non_nulls(rows.len() - nulls.len());
    Ok((values, nulls.finish()))
}

fn decode_text(rows: &mut [&[u8]], invert: u8) -> Result<ArrayRef> {
    let (mut text, mut nulls) = (Vec::new(), NullBufferBuilder::new(rows.len()));
    let mut lengths = Vec::with_capacity(rows.len());
    for row in rows {
        let (&marker, rest) = row.split_first().ok_or_else(malformed)?;
        let length = rest.iter().position(|&byte| byte == invert).ok_or_else(malformed)?;
        *row = &rest[length + 1..];
        let own = if marker == PRESENT { &rest[..length] } else { &[] };
        text.extend(own.iter().map(|byte| (byte ^ invert) - 1));
        lengths.push(own.len());
        nulls.append(marker == PRESENT);
    }
    let texts =
        StringArray::try_new(OffsetBuffer::from_lengths(lengths), text.into(), nulls.finish());
    Ok(Arc::new(texts.map_err(|_| malformed())?))
}

#[cfg(test)]
mod tests;
