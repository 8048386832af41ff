//! The names of types, and constants that have one in front.

use datafusion::sql::sqlparser::ast::{
    ArrayElemTypeDef, CharacterLength, DataType, ExactNumberInfo, Expr, Ident, IntervalFields,
    TimezoneInfo,
};
use tidemark_base::Result;

use super::keywords::{Class, class};
use super::lexer::Token;
use super::operand::{cast, text};
use super::{Parser, identifier};

/// The names that are keywords, and the names that the catalog has for them.
const KEYWORD_TYPES: [(&str, &str); 20] = [
    ("int", "int4"),
    ("integer", "int4"),
    ("smallint", "int2"),
    ("bigint", "int8"),
    ("real", "float4"),
    ("double precision", "float8"),
    ("boolean", "bool"),
    ("decimal", "numeric"),
    ("dec", "numeric"),
    ("character varying", "varchar"),
    ("char varying", "varchar"),
    ("national character varying", "varchar"),
    ("national char varying", "varchar"),
    ("nchar varying", "varchar"),
    ("national character", "character"),
    ("national char", "character"),
    ("nchar", "character"),
    ("bit varying", "varbit"),
    ("timestamp with time zone", "timestamptz"),
    ("time with time zone", "timetz"),
];

/// Behind an interval's count, PostgreSQL takes these for a column's name.
const UNITS_OF_FORMAT_1: &[&str] = &[
    "years",
    "months",
    "week",
    "weeks",
    "days",
    "hours",
    "minutes",
    "seconds",
    "millisecond",
    "milliseconds",
    "microsecond",
    "microseconds",
    "decade",
    "century",
    "millennium",
];

const INTERVAL_FIELDS: [(&str, IntervalFields); 13] = [
    ("year to month", IntervalFields::YearToMonth),
    ("day to hour", IntervalFields::DayToHour),
    ("day to minute", IntervalFields::DayToMinute),
    ("day to second", IntervalFields::DayToSecond),
    ("hour to minute", IntervalFields::HourToMinute),
    ("hour to second", IntervalFields::HourToSecond),
    ("minute to second", IntervalFields::MinuteToSecond),
    ("year", IntervalFields::Year),
    ("month", IntervalFields::Month),
    ("day", IntervalFields::Day),
    ("hour", IntervalFields::Hour),
    ("minute", IntervalFields::Minute),
    ("second", IntervalFields::Second),
];

impl Parser<'_> {
    pub(super) fn data_type(&mut self) -> Result<DataType> {
        let element = match self.scalar_type()? {
            DataType::Interval { precision: None, .. } => self.interval_type()?,
            other => other,
        };
        // An array's type says nothing of its dimensions.
        let mut is_array = self.words("array");
        while self.symbol(b'[') {
            if !self.is(b']') {
                self.number()?;
            }
            self.expect(Token::Symbol(b']'))?;
            is_array = true;
        }
        Ok(match is_array {
            true => DataType::Array(ArrayElemTypeDef::SquareBracket(element.into(), None)),
            false => element,
        })
    }

    /// Reads a constant such as `date '2024-01-31'` or `interval '1' day`, or takes nothing.
    pub(super) fn typed_constant(&mut self) -> Result<Option<Expr>> {
        let mut ahead = *self;
        let Some(mut data_type) = ahead.scalar_type().ok().filter(|_| ahead.is_string()) else {
            return Ok(None);
        };
        *self = ahead;
        let value = self.string()?;
        if let DataType::Interval { precision: None, .. } = data_type {
            if self.is_lax
                && let Ok(count) = value.trim().parse::<i64>()
                && let Some(unit) = self.among(UNITS_OF_FORMAT_1)
            {
                self.advance();
                return Ok(Some(cast(text(format!("{count} {unit}")), data_type)));
            }
            data_type = self.interval_type()?;
        }
        Ok(Some(cast(text(value), data_type)))
    }

    fn interval_type(&mut self) -> Result<DataType> {
        use IntervalFields::{DayToSecond, HourToSecond, MinuteToSecond, Second};
        let (fields, mut precision) = (self.choice(INTERVAL_FIELDS), None);
        if matches!(fields, Some(Second | DayToSecond | HourToSecond | MinuteToSecond))
            && self.is(b'(')
        {
            precision = Some(self.enclosed(Self::modifier)?.unsigned_abs());
        }
        Ok(DataType::Interval { fields, precision })
    }

    fn modifier(&mut self) -> Result<i64> {
        let (start, sign) = (*self, if self.take(Token::Operator("-")) { -1 } else { 1 });
        self.number()?.parse().map(|number: i64| sign * number).map_err(|_| start.unexpected())
    }

    /// A type without an array's brackets or an interval's fields.
    fn scalar_type(&mut self) -> Result<DataType> {
        let mut parts = match (self.choice(KEYWORD_TYPES), self.token) {
            (Some(name), _) => vec![Ident::new(name)],
            (_, Token::Word(word)) if class(word) == Some(Class::Reserved) => {
                Err(self.unexpected())?
            }
            _ => self.label().and_then(|first| self.dotted(first))?,
        };
        let mut name = match &parts[..] {
            [name] => identifier(name),
            [schema, name] if identifier(schema) == "pg_catalog" => identifier(name),
            _ => String::new(),
        };
        let modifiers = self.optional_group(Self::modifier)?;
        if matches!(&*name, "timestamp" | "time")
            && self.choice([("with time zone", true), ("without time zone", false)]) == Some(true)
        {
            name += "tz";
            parts = vec![Ident::new(&name)];
        }
        let texts = || modifiers.iter().map(i64::to_string).collect();
        Ok(built_in(&name, &modifiers).unwrap_or_else(|| DataType::Custom(parts.into(), texts())))
    }
}

fn built_in(name: &str, modifiers: &[i64]) -> Option<DataType> {
    let first = modifiers.first().map(|&first| u64::try_from(first)).transpose().ok()?;
    let digits = first.map_or(ExactNumberInfo::None, ExactNumberInfo::Precision);
    Some(match (name, modifiers) {
        ("bool", []) => DataType::Boolean,
        ("int2", []) => DataType::SmallInt(None),
        ("int4", []) => DataType::Int(None),
        ("int8", []) => DataType::BigInt(None),
        ("float4", []) => DataType::Real,
        ("float8", []) => DataType::DoublePrecision,
        ("text", []) => DataType::Text,
        ("uuid", []) => DataType::Uuid,
        ("json", []) => DataType::JSON,
        ("jsonb", []) => DataType::JSONB,
        ("date", []) => DataType::Date,
        ("regclass", []) => DataType::Regclass,
        ("float", [] | [_]) => DataType::Float(digits),
        ("numeric", [] | [_]) => DataType::Numeric(digits),
        ("numeric", &[_, scale]) => {
            DataType::Numeric(ExactNumberInfo::PrecisionAndScale(first?, scale))
        }
        ("varchar", [] | [_]) => DataType::Varchar(
            first.map(|length| CharacterLength::IntegerLength { length, unit: None }),
        ),
        ("timestamp", [] | [_]) => DataType::Timestamp(first, TimezoneInfo::None),
        ("timestamptz", [] | [_]) => DataType::Timestamp(first, TimezoneInfo::Tz),
        ("time", [] | [_]) => DataType::Time(first, TimezoneInfo::None),
        ("interval", [] | [_]) => DataType::Interval { fields: None, precision: first },
        _ => return None,
    })
}
