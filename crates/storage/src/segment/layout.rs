//! How each column type is held in Parquet.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, make_array};
use arrow::datatypes::{
    DataType, Decimal32Type, Decimal64Type, Field, Float64Type, Schema, SchemaRef,
};
use arrow::error::ArrowError;
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::schema::types::ColumnPath;
use tidemark_catalog::{ColumnType, Relation};

use super::ZONE_ROWS;
use crate::nested;
use crate::rows::fixed::Fixed;

/// A lookup reads a column's whole dictionary, so it is kept small.
pub const MAX_DICTIONARY_BYTES: usize = 128 << 10;
/// Doubles that outgrow their dictionary take three times the room, which matters more in an object.
const MAX_SQUEEZED_DICTIONARY_BYTES: usize = 1 << 20;

fn stored_type(data_type: ColumnType, fixed: Option<Fixed>) -> DataType {
    match (data_type, fixed) {
        (_, Some(fixed)) => fixed.arrow(),
        // Parquet's own interval has only milliseconds, and no sign.
        (ColumnType::Interval, _) => DataType::FixedSizeBinary(16),
        // Parquet has no scale outside the digits.
        (ColumnType::Numeric { precision, scale }, _)
            if !(0..=precision as i8).contains(&scale) =>
        {
            DataType::Decimal128(precision, 0)
        }
        (ColumnType::Json | ColumnType::Jsonb, _) => DataType::Utf8,
        (ColumnType::Array(element), _) => {
            DataType::new_list(stored_type(element.column_type(), None), true)
        }
        _ => data_type.arrow(),
    }
}

/// Whether other readers of Parquet get a type's values as they are.
pub fn is_plain(data_type: ColumnType) -> bool {
    let of = data_type.element().unwrap_or(data_type);
    of.is_json() || of != ColumnType::AnyNumeric && stored_type(of, None) == of.arrow()
}

/// The file's columns: the table's, then the one that identifies the rows.
pub fn schema(table: &Relation, fixed: impl Fn(usize) -> Option<Fixed>) -> SchemaRef {
    let mut fields: Vec<_> = (table.columns.iter().enumerate())
        .map(|(index, c)| {
            Field::new(
                table.name_in_files(index),
                stored_type(c.data_type, fixed(index)),
                c.nullable,
            )
        })
        .collect();
    let mut name = String::from("_row");
    while table.columns.iter().any(|column| column.name == name) {
        name.push('_');
    }
    fields.push(Field::new(name, DataType::Int32, false));
    Arc::new(Schema::new(fields))
}

/// For the columns that the library encodes: a dictionary and LZ4, or deltas for short numerics.
pub fn properties(schema: &Schema, squeezes_doubles: bool) -> WriterProperties {
    let mut properties = WriterProperties::builder()
        .set_data_page_row_count_limit(ZONE_ROWS)
        .set_write_batch_size(ZONE_ROWS)
        .set_dictionary_page_size_limit(MAX_DICTIONARY_BYTES)
        .set_statistics_enabled(EnabledStatistics::None)
        .set_compression(Compression::LZ4_RAW);
    for field in schema.fields() {
        let path = ColumnPath::from(field.name().as_str());
        properties = match field.data_type() {
            DataType::Decimal128(..=18, _) => properties
                .set_column_dictionary_enabled(path.clone(), false)
                .set_column_encoding(path, Encoding::DELTA_BINARY_PACKED),
            DataType::Float64 if squeezes_doubles => properties
                .set_column_dictionary_page_size_limit(path.clone(), MAX_SQUEEZED_DICTIONARY_BYTES)
                .set_column_compression(path, Compression::ZSTD(Default::default())),
            _ => properties,
        };
    }
    properties.build()
}

/// Whether a stored type is written by [`pages`](super::pages).
pub fn is_integer(stored: &DataType) -> bool {
    use DataType::*;
    matches!(stored, Int16 | Int32 | Int64 | Date32 | Timestamp(..) | Decimal32(..) | Decimal64(..))
}

/// Doubles as the decimals of a shape that holds them all.
pub fn to_decimals(doubles: &dyn Array, fixed: Fixed) -> ArrayRef {
    let (doubles, to_integer) = (doubles.as_primitive::<Float64Type>(), fixed.to_integer());
    match fixed.arrow() {
        short @ DataType::Decimal32(..) => Arc::new(
            doubles.unary::<_, Decimal32Type>(|v| to_integer(v) as i32).with_data_type(short),
        ),
        long => Arc::new(doubles.unary::<_, Decimal64Type>(to_integer).with_data_type(long)),
    }
}

pub fn from_stored(
    array: ArrayRef,
    data_type: &DataType,
    fixed: Option<Fixed>,
) -> Result<ArrayRef, ArrowError> {
    let Some(to_float) = fixed.map(Fixed::to_float) else { return relabel(array, data_type) };
    Ok(Arc::new(match array.as_primitive_opt::<Decimal32Type>() {
        Some(short) => short.unary::<_, Float64Type>(|v| to_float(v.into())),
        None => array.as_primitive::<Decimal64Type>().unary(to_float),
    }))
}

/// The same bytes under another type of the same width, or a document as its text and back.
pub fn relabel(array: ArrayRef, data_type: &DataType) -> Result<ArrayRef, ArrowError> {
    if array.data_type() == data_type {
        return Ok(array);
    }
    match data_type {
        _ if let Some(texts) = nested::texts(&array) => return Ok(Arc::new(texts)),
        DataType::Struct(fields) => return Ok(nested::documents(array, fields)),
        DataType::List(item) => {
            let (_, offsets, elements, nulls) = array.as_list::<i32>().clone().into_parts();
            let elements = relabel(elements, item.data_type())?;
            return Ok(Arc::new(ListArray::try_new(item.clone(), offsets, elements, nulls)?));
        }
        _ => {}
    }
    let data = array.to_data().into_builder().data_type(data_type.clone()).align_buffers(true);
    Ok(make_array(data.build()?))
}
