//! `numeric` without a declared scale, in which each value has a scale of its own.
//!
//! A [`Number`] computes, and [`Digits`] is the form in which it is read, written and stored.
//! Results have the scale that PostgreSQL gives them. A column of `numeric(p,s)` needs none of this:
//! its values are 128-bit integers.

mod digits;
mod elementary;

use std::cmp::Ordering;
use std::collections::BTreeMap;

use num_bigint::{BigInt, Sign};
use serde::{Deserialize, Serialize};
use tidemark_base::Result;

pub(crate) use digits::{Digits, without_padding};

use crate::error::division_by_zero;
use crate::functions::Rounding;

/// A result that cannot be exact has at least about this many significant digits.
const SIGNIFICANT_DIGITS: i64 = 16;
/// And it has no more than this many after the point.
const MAX_INEXACT_SCALE: i64 = 1000;

/// `units` divided by ten to the power of `scale`, which is never negative.
#[derive(Clone, Debug, Default)]
pub(crate) struct Number {
    units: BigInt,
    scale: i64,
}

impl Number {
    pub fn new(units: impl Into<BigInt>, scale: i64) -> Self {
        Self { units: units.into(), scale }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        Digits::decode(bytes).map(|digits| digits.number())
    }

    pub fn digits(&self) -> Digits<'static> {
        match i128::try_from(&self.units) {
            Ok(units) => Digits::of_units(units, self.scale),
            Err(_) => {
                let digits = self.units.magnitude().to_string().into_bytes();
                let point = digits.len() as i64 - self.scale;
                Digits::new(self.is_negative(), digits, point, self.scale)
            }
        }
    }

    pub fn is_zero(&self) -> bool {
        self.units.sign() == Sign::NoSign
    }

    pub fn is_negative(&self) -> bool {
        self.units.sign() == Sign::Minus
    }

    pub fn negated(&self) -> Self {
        Self::new(-&self.units, self.scale)
    }

    pub fn abs(&self) -> Self {
        Self::new(self.units.magnitude().clone(), self.scale)
    }

    pub fn sign(&self) -> Self {
        Self::new(self.units.sign() as i8 - Sign::NoSign as i8, 0)
    }

    /// The units that it has at another scale, if they fit.
    pub fn to_units(&self, scale: i64) -> Option<i128> {
        self.rounded(scale, Rounding::Nearest).units.try_into().ok()
    }

    /// The units of both at the larger of their scales, and that scale.
    fn aligned(&self, other: &Self) -> (BigInt, BigInt, i64) {
        let scale = self.scale.max(other.scale);
        let [a, b] = [self, other].map(|it| times_power_of_ten(&it.units, scale - it.scale));
        (a, b, scale)
    }

    pub fn plus(&self, other: &Self) -> Self {
        let (a, b, scale) = self.aligned(other);
        Self::new(a + b, scale)
    }

    pub fn minus(&self, other: &Self) -> Self {
        let (a, b, scale) = self.aligned(other);
        Self::new(a - b, scale)
    }

    pub fn times(&self, other: &Self) -> Self {
        Self::new(&self.units * &other.units, self.scale + other.scale)
    }

    pub fn remainder(&self, divisor: &Self) -> Result<Self> {
        let (a, b, scale) = self.aligned(divisor);
        if divisor.is_zero() { Err(division_by_zero()) } else { Ok(Self::new(a % b, scale)) }
    }

    /// PostgreSQL judges the size of a quotient from the leading groups of four digits.
    pub fn over(&self, divisor: &Self) -> Result<Self> {
        let [(weight, first), (its_weight, its_first)] =
            [self, divisor].map(|it| it.digits().leading_group());
        let weight = weight - its_weight - i64::from(first <= its_first);
        self.quotient(divisor, inexact_scale(4 * weight, &[self, divisor]), Rounding::Nearest)
    }

    pub fn quotient(&self, divisor: &Self, scale: i64, rounding: Rounding) -> Result<Self> {
        if divisor.is_zero() {
            return Err(division_by_zero());
        }
        let places = scale + divisor.scale - self.scale;
        let dividend = times_power_of_ten(&self.units, places.max(0));
        let divisor = times_power_of_ten(&divisor.units, (-places).max(0));
        Ok(Self::new(divide(&dividend, &divisor, rounding), scale))
    }

    /// With this many digits after the point. A negative number of them rounds before the point.
    pub fn rounded(&self, places: i64, rounding: Rounding) -> Self {
        let units = match places - self.scale {
            more @ 0.. => times_power_of_ten(&self.units, more),
            fewer => divide(&self.units, &power_of_ten(-fewer), rounding),
        };
        if places < 0 {
            return Self::new(times_power_of_ten(&units, -places), 0);
        }
        Self::new(units, places)
    }

    /// The variance or standard deviation of `count` values, from their sum and that of their
    /// squares. `divisor` is the count, or one less for a sample.
    pub fn spread([count, divisor, sum, squares]: [&Self; 4], is_deviation: bool) -> Result<Self> {
        let spread = count.times(squares).minus(&sum.times(sum));
        // A view also computes this for totals of different moments, in changes that cancel.
        if spread.is_zero() || spread.is_negative() {
            return Ok(Self::default());
        }
        let variance = spread.over(&count.times(divisor))?;
        Ok(if is_deviation { variance.root_at(variance.scale) } else { variance })
    }
}

impl PartialEq for Number {
    fn eq(&self, other: &Self) -> bool {
        self.partial_cmp(other) == Some(Ordering::Equal)
    }
}

impl PartialOrd for Number {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        let (a, b, _) = self.aligned(other);
        Some(a.cmp(&b))
    }
}

/// The scale of a result that is about ten to the power of `magnitude`.
fn inexact_scale(magnitude: i64, operands: &[&Number]) -> i64 {
    let scales = operands.iter().map(|operand| operand.scale);
    scales.fold(SIGNIFICANT_DIGITS - magnitude, i64::max).clamp(0, MAX_INEXACT_SCALE)
}

fn power_of_ten(exponent: i64) -> BigInt {
    let exponent = u32::try_from(exponent).expect("a power of ten is whole");
    10u128.checked_pow(exponent).map_or_else(|| BigInt::from(10).pow(exponent), BigInt::from)
}

fn times_power_of_ten(units: &BigInt, exponent: i64) -> BigInt {
    if exponent == 0 { units.clone() } else { units * power_of_ten(exponent) }
}

fn divide(dividend: &BigInt, divisor: &BigInt, rounding: Rounding) -> BigInt {
    let quotient = dividend / divisor;
    let rest = dividend - &quotient * divisor;
    let is_negative = dividend.sign() != divisor.sign();
    let is_half = || rest.magnitude() << 1u8 >= *divisor.magnitude();
    match rest.sign() != Sign::NoSign && rounding.goes_away_from_zero(is_negative, is_half) {
        false => quotient,
        true => quotient + if is_negative { -1 } else { 1 },
    }
}

/// A sum from which values can be taken out again. Its scale is the largest among its values, so
/// it keeps a count and a total for each scale.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NumericSum(BTreeMap<u16, Subtotal>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Subtotal {
    count: i64,
    #[serde(with = "crate::exact::trimmed")]
    units: BigInt,
}

impl NumericSum {
    /// Adds a value, as a column holds it, `weight` times.
    pub fn add(&mut self, value: &[u8], weight: i64) -> Result<()> {
        let Number { units, scale } = Number::decode(value)?;
        self.add_subtotal(scale as u16, weight, units * weight);
        Ok(())
    }

    pub fn merge(&mut self, other: &Self, weight: i64) {
        for (&scale, Subtotal { count, units }) in &other.0 {
            self.add_subtotal(scale, count * weight, units * weight);
        }
    }

    fn add_subtotal(&mut self, scale: u16, count: i64, units: BigInt) {
        let subtotal = self.0.entry(scale).or_default();
        subtotal.count += count;
        subtotal.units += units;
        if *subtotal == Subtotal::default() {
            self.0.remove(&scale);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn heap_bytes(&self) -> usize {
        // A map's smallest node has room for eleven entries.
        let each = |subtotal: &Subtotal| subtotal.units.bits() as usize / 8;
        self.0.len().div_ceil(11) * 11 * size_of::<Subtotal>()
            + self.0.values().map(each).sum::<usize>()
    }

    /// The sum as a column holds it, or NULL if it has no values.
    pub fn total(&self) -> Result<Option<Vec<u8>>> {
        self.digits().map(|total| total.to_bytes()).transpose()
    }

    /// The same for a term of another sum, which may have more digits than a value.
    pub fn subtotal(&self) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        self.digits()?.encode_past_limit(&mut bytes);
        Some(bytes)
    }

    fn digits(&self) -> Option<Digits<'static>> {
        let parts = self.0.iter().map(|(&scale, it)| Number::new(it.units.clone(), scale.into()));
        parts.reduce(|a, b| a.plus(&b)).map(|total| total.digits())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn totals_that_no_values_have_give_no_spread() {
        let deviation = |totals: [i64; 4]| {
            Number::spread(totals.map(|it| Number::new(it, 0)).each_ref(), true).unwrap()
        };
        assert!(deviation([2, 2, 4, 10]) == Number::new(1, 0));
        assert!(deviation([2, 2, 40, 10]).is_zero());
    }
}
