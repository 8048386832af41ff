//! How the protocol names the column types.

use datafusion::common::ScalarValue;
use pgwire::api::Type;
use pgwire::messages::data::{FieldDescription, RowDescription};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::{Column, ColumnType, Element};

use super::wire::violation;
pub use tidemark_session::oids::describe;
use tidemark_session::oids::element_of;
use tidemark_sql::value::{Format, Zone, read_parameter};

/// The formats of a list of values: none for all text, one for all, or one each.
#[derive(Clone, Default)]
pub struct Formats(Vec<Format>);

impl Formats {
    pub fn new(codes: Vec<u16>, values: usize) -> Result<Self> {
        if codes.len() > 1 && codes.len() != values {
            return Err(violation(format!(
                "bind message has {} formats for {values} values",
                codes.len()
            )));
        }
        let format = |code| match code {
            0 => Ok(Format::Text),
            1 => Ok(Format::Binary),
            _ => Err(violation(format!("unsupported format code: {code}"))),
        };
        codes.into_iter().map(format).collect::<Result<_>>().map(Self)
    }

    pub fn of(&self, index: usize) -> Format {
        self.0.get(index).or(self.0.first()).copied().unwrap_or(Format::Text)
    }
}

/// The type that a client declares for a parameter, or `None` if it leaves that to the server.
pub fn declared(oid: u32) -> Result<Option<ColumnType>> {
    Ok(Some(match Type::from_oid(oid) {
        None if oid == 0 => return Ok(None),
        Some(Type::UNKNOWN) => return Ok(None),
        Some(Type::BOOL) => ColumnType::Boolean,
        Some(Type::UUID) => ColumnType::Uuid,
        Some(Type::JSON) => ColumnType::Json,
        Some(Type::JSONB) => ColumnType::Jsonb,
        _ if oid != Type::OID_ARRAY.oid()
            && let Ok(of) = element_of(oid)
            && let Some(of) = declared(of)?.and_then(Element::of) =>
        {
            ColumnType::Array(of)
        }
        Some(Type::INT2) => ColumnType::SmallInt,
        Some(Type::INT4) => ColumnType::Int,
        Some(Type::INT8 | Type::OID) => ColumnType::BigInt,
        Some(Type::FLOAT4) => ColumnType::Real,
        Some(Type::FLOAT8) => ColumnType::Double,
        // A first guess: the statement is bound again for a value with other digits.
        Some(Type::NUMERIC) => ColumnType::Numeric { precision: 12, scale: 2 },
        Some(Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::NAME) => ColumnType::Text,
        Some(Type::DATE) => ColumnType::Date,
        Some(Type::TIMESTAMP) => ColumnType::Timestamp,
        Some(Type::TIMESTAMPTZ) => ColumnType::TimestampTz,
        Some(Type::TIME) => ColumnType::Time,
        Some(Type::INTERVAL) => ColumnType::Interval,
        other => {
            let name = other.map_or_else(|| oid.to_string(), |known| known.name().into());
            return Err(Error::unsupported(format!("a parameter of type {name}")));
        }
    }))
}

/// Reads a value that its client sends as the type `oid`. That type itself is unsigned and has four
/// bytes, and is held as a bigint. A `bpchar` loses its padding, as in PostgreSQL's cast to text.
pub fn read_value(
    mut bytes: Option<&[u8]>,
    format: Format,
    (oid, of): (u32, ColumnType),
    zone: Zone,
) -> Result<ScalarValue> {
    while oid == Type::BPCHAR.oid()
        && let Some([rest @ .., b' ']) = bytes
    {
        bytes = Some(rest);
    }
    if oid != Type::OID.oid() {
        return read_parameter(bytes, format, of, zone);
    }
    let sent = if format == Format::Binary { ColumnType::Int } else { ColumnType::BigInt };
    let number = match read_parameter(bytes, format, sent, zone)? {
        ScalarValue::Int32(bits) => bits.map(i32::cast_unsigned),
        // As in PostgreSQL, the text of a negative integer stands for the same bits.
        ScalarValue::Int64(Some(number)) => {
            let bits = u32::try_from(number).or(i32::try_from(number).map(i32::cast_unsigned));
            let too_large = format!("value \"{number}\" is out of range for type oid");
            Some(bits.map_err(|_| Code::OUT_OF_RANGE.error(too_large))?)
        }
        _ => None,
    };
    Ok(ScalarValue::Int64(number.map(i64::from)))
}

pub fn row_description(columns: &[Column], formats: &Formats) -> RowDescription {
    let field = |(index, column): (usize, &Column)| {
        let ((oid, size, modifier), format) = (describe(column.data_type), formats.of(index));

        FieldDescription::new(column.name.clone(), 0, 0, oid, size, modifier, format as i16)
    };
    RowDescription::new(columns.iter().enumerate().map(field).collect())
}

/// Whether a client that was promised `described` can read rows of `actual`.
pub fn are_alike(described: &[Column], actual: &[Column]) -> bool {
    // A parameter whose type is known by now can turn one of these into the other.
    let is_text = |of| matches!(of, ColumnType::Text | ColumnType::Varchar { .. });
    let is_sent_alike = |a, b| describe(a).0 == describe(b).0 || is_text(a) && is_text(b);
    let is_alike =
        |(a, b): (&Column, &Column)| a.name == b.name && is_sent_alike(a.data_type, b.data_type);
    described.len() == actual.len() && described.iter().zip(actual).all(is_alike)
}
