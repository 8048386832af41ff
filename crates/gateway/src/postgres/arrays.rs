//! The protocol's arrays as the lists of ANY and ALL.

use datafusion::common::ScalarValue;
use pgwire::api::Type;
use tidemark_base::{Code, Result};
use tidemark_catalog::ColumnType;

use super::types::read_value;
use crate::connection::list;
use crate::value::{Format, Zone, array, utf8};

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

/// One NULL stands for a NULL array, so an array of one NULL is given two. ANY and ALL cannot tell.
pub fn read_list(
    bytes: Option<&[u8]>,
    format: Format,
    (oid, of): (u32, ColumnType),
    zone: Zone,
) -> Result<ScalarValue> {
    let mut elements = match (bytes, format) {
        (None, _) => vec![None],
        (Some(bytes), Format::Text) => array::split_text(utf8(bytes)?)?,
        (Some(bytes), Format::Binary) => array::split_binary(bytes, None)?,
    };
    if bytes.is_some() && elements == [None] {
        elements.push(None);
    }
    array::check_length(elements.len())?;
    let oid = element_of(oid)?;
    let read = |of| {
        let values = elements.iter().map(|it| read_value(it.as_deref(), format, (oid, of), zone));
        list(values.collect::<Result<_>>()?, of)
    };
    match of {
        // Numerics that 38 digits of one scale cannot all hold keep their own scales.
        ColumnType::Numeric { .. } => read(of).or_else(|_| read(ColumnType::AnyNumeric)),
        _ => read(of),
    }
}
