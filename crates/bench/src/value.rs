//! The cells of a result, decoded from PostgreSQL's binary format whatever the column's type.

use std::cmp::Ordering;
use std::error::Error;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio_postgres::types::{FromSql, Type};

use crate::clock::{self, Micros, YEAR_2000};

pub type Row = Vec<Value>;

/// All the workload's integers are below 2^53, so a float holds any of its numbers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Value {
    Null,
    Number(f64),
    Time(Micros),
    Text(Arc<str>),
}

impl Value {
    /// A number or a time as an integer, and anything else as 0.
    pub fn integer(&self) -> i64 {
        match self {
            Self::Number(number) => *number as i64,
            Self::Time(time) => *time,
            Self::Null | Self::Text(_) => 0,
        }
    }

    /// A number, and anything else as 0.
    pub fn float(&self) -> f64 {
        if let Self::Number(number) = self { *number } else { 0.0 }
    }

    /// A total order, with NULL first.
    pub fn order(&self, other: &Self) -> Ordering {
        let rank = |value: &Self| match value {
            Self::Null => 0,
            Self::Number(_) => 1,
            Self::Time(_) => 2,
            Self::Text(_) => 3,
        };
        match (self, other) {
            // Adding zero turns a negative zero into zero.
            (Self::Number(a), Self::Number(b)) => (a + 0.0).total_cmp(&(b + 0.0)),
            (Self::Time(a), Self::Time(b)) => a.cmp(b),
            (Self::Text(a), Self::Text(b)) => a.cmp(b),
            _ => rank(self).cmp(&rank(other)),
        }
    }
}

impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Null => f.write_str("NULL"),
            Self::Number(number) => write!(f, "{number}"),
            Self::Time(time) => write!(f, "{}", clock::date_time(*time).naive_utc()),
            Self::Text(text) => f.write_str(text),
        }
    }
}

type Decoded<T> = Result<T, Box<dyn Error + Sync + Send>>;

impl FromSql<'_> for Value {
    fn from_sql(ty: &Type, raw: &[u8]) -> Decoded<Self> {
        Ok(match *ty {
            Type::INT2 => Self::Number(i16::from_sql(ty, raw)?.into()),
            Type::INT4 => Self::Number(i32::from_sql(ty, raw)?.into()),
            Type::INT8 => Self::Number(i64::from_sql(ty, raw)? as f64),
            Type::FLOAT8 => Self::Number(f64::from_sql(ty, raw)?),
            Type::NUMERIC => Self::Number(numeric(raw)?),
            Type::TIMESTAMPTZ => Self::Time(i64::from_sql(ty, raw)?.saturating_add(YEAR_2000)),
            Type::TEXT | Type::VARCHAR => Self::Text(<&str>::from_sql(ty, raw)?.into()),
            _ => return Err(format!("the workload has no column of type {ty}").into()),
        })
    }

    fn from_sql_null(_: &Type) -> Decoded<Self> {
        Ok(Self::Null)
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

/// The float nearest to a numeric: a digit count, a weight, a sign, a scale, digits of base 10,000.
fn numeric(raw: &[u8]) -> Decoded<f64> {
    let words: Vec<_> = raw.as_chunks().0.iter().map(|word| i16::from_be_bytes(*word)).collect();
    let [count, weight, sign @ (0 | 0x4000), _, digits @ ..] = words.as_slice() else {
        return Err("a numeric is malformed or not a number".into());
    };
    let sign = if *sign == 0 { "" } else { "-" };
    let digits: String = digits.iter().map(|digit| format!("{digit:04}")).collect();
    let exponent = 4 * (i32::from(*weight) + 1 - i32::from(*count));
    Ok(format!("{sign}0{digits}e{exponent}").parse()?)
}
