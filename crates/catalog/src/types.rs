//! The column types, and the one Arrow type that holds each.

use std::fmt;

use arrow_schema::{DataType, IntervalUnit, TimeUnit};
use serde::{Deserialize, Serialize};

/// The zone of every stored `timestamptz` array.
pub const UTC: &str = "+00:00";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ColumnType {
    Boolean,
    SmallInt,
    Int,
    BigInt,
    Real,
    Double,
    Numeric {
        precision: u8,
        scale: i8,
    },
    Text,
    Varchar {
        max_chars: Option<u32>,
    },
    Date,
    Timestamp,
    TimestampTz,
    Interval,
    /// `numeric` without a precision. Each value has its own scale, in bytes that sort by value.
    AnyNumeric,
    Uuid,
    /// A time of day, from 00:00 to 24:00.
    Time,
}

impl ColumnType {
    pub fn arrow(self) -> DataType {
        match self {
            Self::Boolean => DataType::Boolean,
            Self::SmallInt => DataType::Int16,
            Self::Int => DataType::Int32,
            Self::BigInt => DataType::Int64,
            Self::Real => DataType::Float32,
            Self::Double => DataType::Float64,
            Self::Numeric { precision, scale } => DataType::Decimal128(precision, scale),
            Self::Text | Self::Varchar { .. } => DataType::Utf8,
            Self::Date => DataType::Date32,
            Self::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
            Self::TimestampTz => DataType::Timestamp(TimeUnit::Microsecond, Some(UTC.into())),
            Self::Interval => DataType::Interval(IntervalUnit::MonthDayNano),
            Self::AnyNumeric => DataType::Binary,
            Self::Uuid => DataType::FixedSizeBinary(16),
            Self::Time => DataType::Time64(TimeUnit::Microsecond),
        }
    }

    /// Its name, with the digits of a second that a column of it keeps.
    pub fn with_digits(self, digits: Option<u8>) -> String {
        let name = self.to_string();
        digits.map_or(name.clone(), |digits| name.replacen(' ', &format!("({digits}) "), 1))
    }

    pub fn is_text(self) -> bool {
        matches!(self, Self::Text | Self::Varchar { .. })
    }

    /// The column type that values of an Arrow type are cast to, if there is one.
    pub fn holding(data_type: &DataType) -> Option<Self> {
        use DataType::*;
        Some(match data_type {
            Boolean => Self::Boolean,
            Int8 | UInt8 | Int16 => Self::SmallInt,
            UInt16 | Int32 => Self::Int,
            UInt32 | UInt64 | Int64 => Self::BigInt,
            Float16 | Float32 => Self::Real,
            Float64 => Self::Double,
            &(Decimal32(precision, scale)
            | Decimal64(precision, scale)
            | Decimal128(precision, scale)) => Self::Numeric { precision, scale },
            Null | Utf8 | LargeUtf8 | Utf8View => Self::Text,
            Date32 | Date64 => Self::Date,
            Timestamp(_, None) => Self::Timestamp,
            Timestamp(_, Some(_)) => Self::TimestampTz,
            Interval(_) | Duration(_) => Self::Interval,
            Time32(_) | Time64(_) => Self::Time,
            Binary => Self::AnyNumeric,
            FixedSizeBinary(16) => Self::Uuid,
            Dictionary(_, values) => return Self::holding(values),
            _ => return None,
        })
    }
}

/// The type's name as PostgreSQL prints it.
impl fmt::Display for ColumnType {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Boolean => "boolean",
            Self::SmallInt => "smallint",
            Self::Int => "integer",
            Self::BigInt => "bigint",
            Self::Real => "real",
            Self::Double => "double precision",
            Self::Numeric { precision, scale } => return write!(f, "numeric({precision},{scale})"),
            Self::AnyNumeric => "numeric",
            Self::Text => "text",
            Self::Varchar { max_chars: Some(n) } => return write!(f, "character varying({n})"),
            Self::Varchar { max_chars: None } => "character varying",
            Self::Date => "date",
            Self::Timestamp => "timestamp without time zone",
            Self::TimestampTz => "timestamp with time zone",
            Self::Interval => "interval",
            Self::Uuid => "uuid",
            Self::Time => "time without time zone",
        })
    }
}
