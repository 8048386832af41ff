//! How PostgreSQL numbers the column types.

use pgwire::api::Type;
use tidemark_base::{Code, Result};
use tidemark_catalog::ColumnType;
use tidemark_sql::value::array;

/// Each type, and the type of its arrays.
const ARRAYS: &[(Type, Type)] = &[
    (Type::BOOL, Type::BOOL_ARRAY),
    (Type::INT2, Type::INT2_ARRAY),
    (Type::INT4, Type::INT4_ARRAY),
    (Type::INT8, Type::INT8_ARRAY),
    (Type::OID, Type::OID_ARRAY),
    (Type::FLOAT4, Type::FLOAT4_ARRAY),
    (Type::FLOAT8, Type::FLOAT8_ARRAY),
    (Type::NUMERIC, Type::NUMERIC_ARRAY),
    (Type::TEXT, Type::TEXT_ARRAY),
    (Type::UUID, Type::UUID_ARRAY),
    (Type::JSON, Type::JSON_ARRAY),
    (Type::JSONB, Type::JSONB_ARRAY),
    (Type::VARCHAR, Type::VARCHAR_ARRAY),
    (Type::DATE, Type::DATE_ARRAY),
    (Type::TIMESTAMP, Type::TIMESTAMP_ARRAY),
    (Type::TIMESTAMPTZ, Type::TIMESTAMPTZ_ARRAY),
    (Type::TIME, Type::TIME_ARRAY),
    (Type::INTERVAL, Type::INTERVAL_ARRAY),
];

/// A type's OID, its size in bytes or -1, and its modifier or -1.
pub fn describe(data_type: ColumnType) -> (u32, i16, i32) {
    let (known, size, modifier) = match data_type {
        ColumnType::Boolean => (Type::BOOL, 1, None),
        ColumnType::SmallInt => (Type::INT2, 2, None),
        ColumnType::Int => (Type::INT4, 4, None),
        ColumnType::BigInt => (Type::INT8, 8, None),
        ColumnType::Real => (Type::FLOAT4, 4, None),
        ColumnType::Double => (Type::FLOAT8, 8, None),
        ColumnType::Numeric { precision, scale } => {
            (Type::NUMERIC, -1, Some(i32::from(precision) << 16 | i32::from(scale) & 0x7ff))
        }
        ColumnType::AnyNumeric => (Type::NUMERIC, -1, None),
        ColumnType::Text => (Type::TEXT, -1, None),
        ColumnType::Uuid => (Type::UUID, 16, None),
        ColumnType::Json => (Type::JSON, -1, None),
        ColumnType::Jsonb => (Type::JSONB, -1, None),
        ColumnType::Array(element) => return (array::oids(element).1, -1, -1),
        ColumnType::Varchar { max_chars } => (Type::VARCHAR, -1, max_chars.map(|n| n as i32)),
        ColumnType::Date => (Type::DATE, 4, None),
        ColumnType::Timestamp => (Type::TIMESTAMP, 8, None),
        ColumnType::TimestampTz => (Type::TIMESTAMPTZ, 8, None),
        ColumnType::Time => (Type::TIME, 8, None),
        ColumnType::Interval => (Type::INTERVAL, 16, None),
    };
    (known.oid(), size, modifier.map_or(-1, |modifier| modifier.saturating_add(4)))
}

pub fn array_of(element: u32) -> u32 {
    ARRAYS.iter().find(|(of, _)| of.oid() == element).map_or(0, |(_, array)| array.oid())
}

/// The type of the elements of a declared array. That of an undeclared one is undeclared too.
pub fn element_of(array: u32) -> Result<u32> {
    match ARRAYS.iter().find(|(_, own)| own.oid() == array) {
        Some((element, _)) => Ok(element.oid()),
        None if array == 0 || array == Type::UNKNOWN.oid() => Ok(0),
        None => Err(Code::WRONG_OBJECT_TYPE.error("ANY and ALL need an array on their right side")),
    }
}
