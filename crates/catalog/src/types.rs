//! The column types, and the one Arrow type that holds each.

use std::fmt;

use arrow_schema::{DataType, Field, IntervalUnit, TimeUnit};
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
    Json,
    Jsonb,
    Array(Element),
}

/// What an array holds: a type that is no array, without its limits on digits or length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Element {
    Boolean,
    SmallInt,
    Int,
    BigInt,
    Real,
    Double,
    Numeric,
    Text,
    Date,
    Timestamp,
    TimestampTz,
    Interval,
    Uuid,
    Time,
    Json,
    Jsonb,
}

impl Element {
    pub fn of(data_type: ColumnType) -> Option<Self> {
        Some(match data_type {
            ColumnType::Boolean => Self::Boolean,
            ColumnType::SmallInt => Self::SmallInt,
            ColumnType::Int => Self::Int,
            ColumnType::BigInt => Self::BigInt,
            ColumnType::Real => Self::Real,
            ColumnType::Double => Self::Double,
            ColumnType::Numeric { .. } | ColumnType::AnyNumeric => Self::Numeric,
            ColumnType::Text | ColumnType::Varchar { .. } => Self::Text,
            ColumnType::Date => Self::Date,
            ColumnType::Timestamp => Self::Timestamp,
            ColumnType::TimestampTz => Self::TimestampTz,
            ColumnType::Interval => Self::Interval,
            ColumnType::Uuid => Self::Uuid,
            ColumnType::Time => Self::Time,
            ColumnType::Json => Self::Json,
            ColumnType::Jsonb => Self::Jsonb,
            ColumnType::Array(_) => return None,
        })
    }

    pub fn column_type(self) -> ColumnType {
        match self {
            Self::Boolean => ColumnType::Boolean,
            Self::SmallInt => ColumnType::SmallInt,
            Self::Int => ColumnType::Int,
            Self::BigInt => ColumnType::BigInt,
            Self::Real => ColumnType::Real,
            Self::Double => ColumnType::Double,
            Self::Numeric => ColumnType::AnyNumeric,
            Self::Text => ColumnType::Text,
            Self::Date => ColumnType::Date,
            Self::Timestamp => ColumnType::Timestamp,
            Self::TimestampTz => ColumnType::TimestampTz,
            Self::Interval => ColumnType::Interval,
            Self::Uuid => ColumnType::Uuid,
            Self::Time => ColumnType::Time,
            Self::Json => ColumnType::Json,
            Self::Jsonb => ColumnType::Jsonb,
        }
    }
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
            Self::Json | Self::Jsonb => {
                let name = if self == Self::Json { "json" } else { "jsonb" };
                DataType::Struct(vec![Field::new(name, DataType::Utf8, true)].into())
            }
            Self::Array(element) => DataType::new_list(element.column_type().arrow(), true),
        }
    }

    /// Its name, with the digits of a second that a column of it keeps.
    pub fn with_digits(self, digits: Option<u8>) -> String {
        let name = self.to_string();
        digits.map_or(name.clone(), |digits| name.replacen(' ', &format!("({digits}) "), 1))
    }

    pub fn is_json(self) -> bool {
        matches!(self, Self::Json | Self::Jsonb)
    }

    /// Whether its values have parts. Their bytes then say nothing of their order or equality.
    pub fn is_nested(self) -> bool {
        matches!(self, Self::Json | Self::Jsonb | Self::Array(_))
    }

    /// The type of an array's elements.
    pub fn element(self) -> Option<Self> {
        if let Self::Array(element) = self { Some(element.column_type()) } else { None }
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
            Struct(fields) => match &fields[..] {
                [text] if *text.data_type() != Utf8 => return None,
                [text] if text.name() == "json" => Self::Json,
                [text] if text.name() == "jsonb" => Self::Jsonb,
                _ => return None,
            },
            List(item) | LargeList(item) => {
                Self::Array(Element::of(Self::holding(item.data_type())?)?)
            }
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
            Self::Json => "json",
            Self::Jsonb => "jsonb",
            Self::Array(element) => return write!(f, "{}[]", element.column_type()),
        })
    }
}
