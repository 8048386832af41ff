//! PostgreSQL's rules for types: their names, which casts exist, and what two types have in common.

use datafusion::sql::sqlparser::ast::{
    ArrayElemTypeDef, CharacterLength, DataType, ExactNumberInfo, TimezoneInfo,
};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType::{self, *};
use tidemark_catalog::Element;

pub(crate) const MAX_DIGITS: u8 = 38;

/// The type that a name in SQL stands for.
pub fn column_type(name: &DataType) -> Result<ColumnType> {
    use DataType as Sql;
    use TimezoneInfo::{Tz, WithTimeZone};
    Ok(match name {
        Sql::Bool | Sql::Boolean => Boolean,
        Sql::SmallInt(None) | Sql::Int2(None) => SmallInt,
        Sql::Int(None) | Sql::Integer(None) | Sql::Int4(None) => Int,
        Sql::BigInt(None) | Sql::Int8(None) => BigInt,
        Sql::Real | Sql::Float4 | Sql::Float(ExactNumberInfo::Precision(1..=24)) => Real,
        Sql::DoublePrecision
        | Sql::Float8
        | Sql::Float(ExactNumberInfo::None | ExactNumberInfo::Precision(25..=53)) => Double,
        Sql::Numeric(digits) | Sql::Decimal(digits) | Sql::Dec(digits) => match *digits {
            ExactNumberInfo::None => AnyNumeric,
            ExactNumberInfo::Precision(precision) => declared_numeric(precision, 0)?,
            ExactNumberInfo::PrecisionAndScale(precision, scale) => {
                declared_numeric(precision, scale)?
            }
        },
        Sql::Text => Text,
        Sql::Uuid => Uuid,
        Sql::JSON => Json,
        Sql::JSONB => Jsonb,
        Sql::Array(ArrayElemTypeDef::SquareBracket(element, _)) => match column_type(element)? {
            sized if sized.to_string().contains('(') => {
                let advice = format!("use {}[]", type_name(sized));
                return Err(crate::refusal(format!("an array of {sized}"), &advice));
            }
            element => array_of(element)?,
        },
        Sql::Varchar(length) | Sql::CharacterVarying(length) | Sql::CharVarying(length) => {
            match *length {
                None => Varchar { max_chars: None },
                Some(CharacterLength::IntegerLength { length: n @ 1..=10_485_760, unit: None }) => {
                    Varchar { max_chars: Some(n as u32) }
                }
                Some(_) => {
                    let message = "length for type varchar must be between 1 and 10485760";
                    return Err(Code::INVALID_PARAMETER.error(message));
                }
            }
        }
        Sql::Date => Date,
        Sql::Timestamp(None | Some(6), Tz | WithTimeZone) => TimestampTz,
        Sql::Timestamp(None | Some(6), _) => Timestamp,
        Sql::Time(None | Some(6), _) => Time,
        Sql::Interval { fields: None, precision: None } => Interval,
        _ => return Err(missing_type(&name.to_string().to_lowercase())),
    })
}

/// A type of times without its digits of a second, and those if they are fewer than six.
pub fn without_digits(name: &DataType) -> (DataType, Option<u8>) {
    let mut plain = name.clone();
    let (DataType::Timestamp(digits, _) | DataType::Time(digits, _)) = &mut plain else {
        return (plain, None);
    };
    let digits = digits.take().filter(|&digits| digits < 6).map(|digits| digits as u8);
    (plain, digits)
}

pub(crate) fn array_of(element: ColumnType) -> Result<ColumnType> {
    Element::of(element).map(Array).ok_or_else(crate::value::array::several_dimensions)
}

fn missing_type(name: &str) -> Error {
    let advice = match name.split(['(', ' ']).next().unwrap_or(name) {
        "serial" | "smallserial" | "bigserial" => "use int or bigint, and give each row its value",
        "xml" | "inet" | "char" | "character" => "use text",
        "timestamp" | "timestamptz" | "time" => "leave the precision out, for microseconds",
        "timetz" => "use time, and keep the zone's name beside it",
        "money" => "use numeric(18,2)",
        _ => return Error::unsupported(format!("type {name}")),
    };
    crate::refusal(format!("type {name}"), advice)
}

fn declared_numeric(precision: u64, scale: i64) -> Result<ColumnType> {
    if precision == 0 {
        return Err(Code::INVALID_PARAMETER.error("numeric precision must be at least 1"));
    }
    if precision > u64::from(MAX_DIGITS) || !(0..=precision as i64).contains(&scale) {
        return Err(Error::unsupported(format!("type numeric({precision},{scale})")));
    }
    Ok(Numeric { precision: precision as u8, scale: scale as i8 })
}

/// A type's name without its modifiers, as error messages give it.
pub(crate) fn type_name(data_type: ColumnType) -> String {
    data_type.to_string().split('(').next().unwrap_or_default().into()
}

pub(crate) fn is_integer(data_type: ColumnType) -> bool {
    matches!(data_type, SmallInt | Int | BigInt)
}

pub(crate) fn is_float(data_type: ColumnType) -> bool {
    matches!(data_type, Real | Double)
}

pub(crate) fn is_number(data_type: ColumnType) -> bool {
    is_float(data_type) || is_exact(data_type)
}

pub(crate) fn is_exact(data_type: ColumnType) -> bool {
    data_type == AnyNumeric || digits(data_type).is_some()
}

pub(crate) fn is_text(data_type: ColumnType) -> bool {
    data_type.is_text()
}

pub(crate) fn is_time(data_type: ColumnType) -> bool {
    matches!(data_type, Date | Timestamp | TimestampTz)
}

/// The digits of an exact type that has one scale, before and after the point.
pub(crate) fn digits(data_type: ColumnType) -> Option<(u8, u8)> {
    match data_type {
        SmallInt => Some((5, 0)),
        Int => Some((10, 0)),
        BigInt => Some((19, 0)),
        Numeric { precision, scale } => Some((precision - scale as u8, scale as u8)),
        _ => None,
    }
}

/// The numeric type with these digits, giving up those before the point if there are too many.
pub(crate) fn numeric(whole: u8, scale: u8) -> ColumnType {
    Numeric { precision: (whole + scale).clamp(1, MAX_DIGITS), scale: scale as i8 }
}

/// The numeric type that holds a type's values.
pub(crate) fn as_numeric(data_type: ColumnType) -> ColumnType {
    digits(data_type).map_or(AnyNumeric, |(whole, scale)| numeric(whole, scale))
}

/// Within a family, each type converts implicitly to those of higher rank.
fn family_and_rank(data_type: ColumnType) -> (u8, u8) {
    match data_type {
        SmallInt => (0, 0),
        Int => (0, 1),
        BigInt => (0, 2),
        Numeric { .. } | AnyNumeric => (0, 3),
        Real => (0, 4),
        Double => (0, 5),
        Date => (1, 0),
        Timestamp => (1, 1),
        TimestampTz => (1, 2),
        Text | Varchar { .. } => (2, 0),
        Boolean => (3, 0),
        Uuid => (10, 0),
        Json => (11, 0),
        Jsonb => (12, 0),
        Array(_) => (13, 0),
        Interval => (4, 0),
        Time => (20, 0),
    }
}

/// The type of a CASE, UNION or the like whose branches have these types. Each value keeps its scale.
pub(crate) fn common_type(a: ColumnType, b: ColumnType) -> Option<ColumnType> {
    if let Some((a, b)) = a.element().zip(b.element()) {
        return array_of(common_type(a, b)?).ok();
    }
    let ((a_family, a_rank), (b_family, b_rank)) = (family_and_rank(a), family_and_rank(b));
    let wider = if a_rank >= b_rank { a } else { b };
    match (wider, digits(a), digits(b)) {
        _ if a_family != b_family => None,
        _ if a == b => Some(a),
        (Numeric { .. }, Some(a), Some(b)) if a.1 == b.1 => Some(numeric(a.0.max(b.0), a.1)),
        (Numeric { .. }, ..) => Some(AnyNumeric),
        (Varchar { .. }, ..) => Some(Varchar { max_chars: None }),
        _ => Some(wider),
    }
}

/// The type in which an operator works. Unlike a CASE, it widens `real` beside any other number,
/// and may give numerics one scale.
pub(crate) fn operand_type(a: ColumnType, b: ColumnType) -> Option<ColumnType> {
    Some(match (common_type(a, b)?, digits(a), digits(b)) {
        (Real, ..) if a != b => Double,
        (Varchar { .. }, ..) if a != b => Text,
        (AnyNumeric, Some(a), Some(b)) if a.0.max(b.0) + a.1.max(b.1) <= MAX_DIGITS => {
            numeric(a.0.max(b.0), a.1.max(b.1))
        }
        (common, ..) => common,
    })
}

/// Where a cast stands. Each context allows the casts of those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Context {
    Implicit,
    Assignment,
    Explicit,
}

pub(crate) fn can_cast(from: ColumnType, to: ColumnType, context: Context) -> bool {
    if let Some((from, to)) = from.element().zip(to.element()) {
        return can_cast(from, to, context);
    }
    let ((from_family, from_rank), (to_family, to_rank)) =
        (family_and_rank(from), family_and_rank(to));
    let needed =
        if from_family == to_family && from_rank <= to_rank || (from, to) == (Time, Interval) {
            Context::Implicit
        } else if from_family == to_family
            || is_text(to)
            || from.is_json() && to.is_json()
            || matches!((from, to), (Timestamp | TimestampTz | Interval, Time))
        {
            Context::Assignment
        } else if is_text(from)
            || from == Jsonb && (to == Boolean || is_number(to))
            || matches!((from, to), (Int, Boolean) | (Boolean, Int))
        {
            Context::Explicit
        } else {
            return false;
        };
    context >= needed
}

pub(crate) fn out_of_range(data_type: ColumnType) -> Error {
    Code::OUT_OF_RANGE.error(match data_type {
        Numeric { .. } | AnyNumeric => "numeric field overflow".into(),
        Real | Double => "value out of range: overflow".into(),
        _ => format!("{data_type} out of range"),
    })
}
