//! Filters, and the bounds of values that they are tested against to prune a scan.
//!
//! Pruning errs one way only: when in doubt, rows may match.

use std::ops::RangeInclusive;

use arrow::array::{Array, AsArray, PrimitiveArray};
use arrow::compute::{max, max_string, min, min_string};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Decimal32Type, Decimal64Type, Float64Type, Int16Type,
    Int32Type, Int64Type, TimestampMicrosecondType,
};
use serde::{Deserialize, Serialize};

/// Longer text is not kept as a bound.
const MAX_BOUND_BYTES: usize = 128;

/// A conjunction that prunes a scan. Rows that fail it may still be returned.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Filter {
    pub conditions: Vec<Condition>,
}

/// A test of one column, numbered as in a projection. NULL fails every test.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Condition {
    pub column: usize,
    pub test: Test,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Test {
    /// Both ends are included.
    Between {
        low: Option<Value>,
        high: Option<Value>,
    },
    OneOf(Vec<Value>),
    /// Of [`Value::Int`]s, ascending and apart, each with both its ends. It never leaves its node.
    #[serde(skip)]
    Ranges(Vec<(i64, i64)>),
}

/// A value in its column's own Arrow representation.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Value {
    /// An integer, a date's days, a timestamp's microseconds or a double's [rank](rank_of).
    Int(i64),
    Text(String),
}

/// A number that orders as SQL orders doubles: both zeros are one, and NaN is above all else.
#[inline]
pub fn rank_of(double: f64) -> i64 {
    let magnitude = double.abs().to_bits() as i64;
    match double {
        _ if double.is_nan() => f64::INFINITY.to_bits() as i64 + 1,
        _ if double < 0.0 => -magnitude,
        _ => magnitude,
    }
}

/// A double that has this rank.
pub fn of_rank(rank: i64) -> f64 {
    f64::from_bits(rank.unsigned_abs() | u64::from(rank < 0) << 63)
}

impl Value {
    /// Whether this is surely less. Values of different kinds say nothing about each other.
    fn is_below(&self, other: &Self) -> bool {
        std::mem::discriminant(self) == std::mem::discriminant(other) && self < other
    }
}

impl Test {
    pub fn may_pass(&self, value: &Value) -> bool {
        self.may_match(&Bounds::Between(value.clone(), value.clone()))
    }

    pub(crate) fn may_match(&self, bounds: &Bounds) -> bool {
        let (least, greatest) = match bounds {
            Bounds::Unknown => return true,
            Bounds::Empty => return false,
            Bounds::Between(least, greatest) => (least, greatest),
        };
        match self {
            Self::Between { low, high } => {
                !low.as_ref().is_some_and(|low| greatest.is_below(low))
                    && !high.as_ref().is_some_and(|high| high.is_below(least))
            }
            Self::OneOf(values) => {
                values.iter().any(|v| !v.is_below(least) && !greatest.is_below(v))
            }
            Self::Ranges(ranges) => {
                let (Value::Int(least), Value::Int(greatest)) = (least, greatest) else {
                    return true;
                };
                let next = ranges.get(ranges.partition_point(|(_, high)| high < least));
                next.is_some_and(|(low, _)| low <= greatest)
            }
        }
    }

    /// The values that can pass, if the test lists them.
    pub(crate) fn values(&self) -> Option<&[Value]> {
        match self {
            Self::OneOf(values) => Some(values),
            Self::Between { low: Some(low), high: Some(high) } if low == high => {
                Some(std::slice::from_ref(low))
            }
            Self::Between { .. } | Self::Ranges(_) => None,
        }
    }
}

/// What is known of a piece's column of [`Value::Int`]s without reading it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Extent {
    pub least: i64,
    pub greatest: i64,
    pub may_have_nulls: bool,
}

/// What is known of the values, other than NULL, of some rows of a column.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Bounds {
    Unknown,
    Empty,
    Between(Value, Value),
}

impl Bounds {
    pub fn of(array: &dyn Array) -> Self {
        if let Some(doubles) = array.as_primitive_opt::<Float64Type>() {
            // A rank does not tell one NaN from another, and an expression might.
            if doubles.values().iter().fold(false, |any, it| any | it.is_nan()) {
                return Self::Unknown;
            }
            return IntegerBounds.run(&doubles.unary::<_, Int64Type>(rank_of));
        }
        let Some(text) = array.as_string_opt::<i32>() else {
            return with_integers(array, IntegerBounds).unwrap_or(Self::Unknown);
        };
        match min_string(text).zip(max_string(text)) {
            None => Self::Empty,
            Some((least, greatest)) if least.len().max(greatest.len()) <= MAX_BOUND_BYTES => {
                Self::Between(Value::Text(least.into()), Value::Text(greatest.into()))
            }
            Some(_) => Self::Unknown,
        }
    }

    /// The narrowest that take in all of these, which are of one column.
    pub fn around<'a>(all: impl Iterator<Item = &'a Self>) -> Self {
        let mut ends = None::<(&Value, &Value)>;
        for bounds in all {
            match bounds {
                Self::Unknown => return Self::Unknown,
                Self::Empty => {}
                Self::Between(least, greatest) => {
                    let (low, high) = ends.unwrap_or((least, greatest));
                    ends = Some((low.min(least), high.max(greatest)));
                }
            }
        }
        ends.map_or(Self::Empty, |(least, greatest)| Self::Between(least.clone(), greatest.clone()))
    }

    pub fn integers(least: i64, greatest: i64) -> Self {
        Self::Between(Value::Int(least), Value::Int(greatest))
    }

    pub fn join(self, other: &Self) -> Self {
        match (self, other) {
            (Self::Unknown, _) | (_, Self::Unknown) => Self::Unknown,
            (Self::Empty, other) => other.clone(),
            (own, Self::Empty) => own,
            (Self::Between(least, greatest), Self::Between(low, high)) => {
                Self::Between(least.min(low.clone()), greatest.max(high.clone()))
            }
        }
    }
}

/// Work on a column whose values are [`Value::Int`]s, compiled for each of their widths.
pub(crate) trait OnIntegers {
    type Output;

    fn run<T: ArrowPrimitiveType<Native: Ord + Into<i64>>>(
        self,
        array: &PrimitiveArray<T>,
    ) -> Self::Output;
}

/// Runs `work` if the array holds integers, dates, timestamps or scaled floats.
pub(crate) fn with_integers<W: OnIntegers>(array: &dyn Array, work: W) -> Option<W::Output> {
    Some(match array.data_type() {
        DataType::Int16 => work.run::<Int16Type>(array.as_primitive()),
        DataType::Int32 => work.run::<Int32Type>(array.as_primitive()),
        DataType::Int64 => work.run::<Int64Type>(array.as_primitive()),
        DataType::Date32 => work.run::<Date32Type>(array.as_primitive()),
        DataType::Timestamp(..) => work.run::<TimestampMicrosecondType>(array.as_primitive()),
        DataType::Decimal32(..) => work.run::<Decimal32Type>(array.as_primitive()),
        DataType::Decimal64(..) => work.run::<Decimal64Type>(array.as_primitive()),
        _ => return None,
    })
}

struct IntegerBounds;

impl OnIntegers for IntegerBounds {
    type Output = Bounds;

    fn run<T: ArrowPrimitiveType<Native: Into<i64>>>(self, array: &PrimitiveArray<T>) -> Bounds {
        let bounds = min(array).zip(max(array));
        bounds.map_or(Bounds::Empty, |(low, high)| Bounds::integers(low.into(), high.into()))
    }
}

/// A test made ready for the unsorted rows of the tail, where bounds say little about a set.
pub(crate) struct Probe {
    test: Test,
    integers: Option<tidemark_base::Set<i64>>,
}

impl Probe {
    pub fn new(test: &Test) -> Self {
        let integer = |value: &Value| if let Value::Int(v) = value { Some(*v) } else { None };
        let integers = test.values().and_then(|values| values.iter().map(integer).collect());
        Self { test: test.clone(), integers }
    }

    pub fn may_match(&self, array: &dyn Array) -> bool {
        let in_set = self.integers.as_ref().and_then(|set| with_integers(array, AnyOf(set)));
        let in_range = || with_integers(array, AnyWithin(self.integer_range()?));
        in_set.or_else(in_range).unwrap_or_else(|| self.test.may_match(&Bounds::of(array)))
    }

    fn integer_range(&self) -> Option<RangeInclusive<i64>> {
        let Test::Between { low, high } = &self.test else { return None };
        let end = |end: &Option<Value>, open| match end {
            Some(Value::Int(value)) => Some(*value),
            Some(Value::Text(_)) => None,
            None => Some(open),
        };
        Some(end(low, i64::MIN)?..=end(high, i64::MAX)?)
    }
}

/// It stops at the first value that passes, which is mostly the first of all.
struct AnyWithin(RangeInclusive<i64>);

impl OnIntegers for AnyWithin {
    type Output = bool;

    fn run<T: ArrowPrimitiveType<Native: Into<i64>>>(self, array: &PrimitiveArray<T>) -> bool {
        array.values().iter().any(|&value| self.0.contains(&value.into()))
    }
}

struct AnyOf<'a>(&'a tidemark_base::Set<i64>);

impl OnIntegers for AnyOf<'_> {
    type Output = bool;

    fn run<T: ArrowPrimitiveType<Native: Into<i64>>>(self, array: &PrimitiveArray<T>) -> bool {
        let mut values = array.values().iter().map(|&value| value.into());
        match self.0.iter().next() {
            // Without an early exit, the comparisons are made many at a time.
            Some(&only) if self.0.len() == 1 => {
                values.fold(false, |any, value| any | (value == only))
            }
            _ => values.any(|value| self.0.contains(&value)),
        }
    }
}
