//! Roots, logarithms and powers of numerics.
//!
//! Each first estimates its result's size, as PostgreSQL does, since that decides the scale. It then
//! sums a series in binary fixed point, with bits to spare, and rounds once.

use std::f64::consts::{LN_10, LOG2_10, LOG10_E};

use num_bigint::BigInt;
use tidemark_base::Result;

use super::digits::{MAX_PLACES, overflow};
use super::{
    MAX_INEXACT_SCALE, Number, SIGNIFICANT_DIGITS, divide, inexact_scale, power_of_ten,
    times_power_of_ten,
};
use crate::functions::Rounding::{Nearest, TowardZero};
use crate::functions::math::{check_logarithm, check_power, check_root};

/// Bits beyond those of the result, which absorb the rounding of every term.
const GUARD_BITS: u64 = 96;
/// A whole power is multiplied out if it has no more bits than this.
const MAX_EXACT_BITS: u64 = 1 << 14;
/// PostgreSQL computes no `exp` of this or more.
const MAX_EXPONENT: f64 = 6000.0;

impl Number {
    pub fn sqrt(&self) -> Result<Self> {
        check_root(self.is_negative())?;
        Ok(self.root_at(inexact_scale(2 * self.digits().leading_group().0 + 1, &[self])))
    }

    pub(super) fn root_at(&self, scale: i64) -> Self {
        let square = self.rounded(2 * (scale + 1), TowardZero);
        Self::new(square.units.sqrt(), scale + 1).rounded(scale, Nearest)
    }

    pub fn exp(&self) -> Result<Self> {
        let estimate: f64 = self.digits().to_float();
        if estimate >= MAX_EXPONENT {
            return Err(overflow());
        }
        let scale = inexact_scale((estimate.max(-MAX_EXPONENT) * LOG10_E) as i64, &[self]);
        Ok(exponential(estimate, scale, |bits| self.to_fixed(bits)))
    }

    pub fn ln(&self) -> Result<Self> {
        check_logarithm(self.partial_cmp(&Self::default()))?;
        self.ln_at(inexact_scale(self.magnitude_of_ln(), &[self]))
    }

    fn ln_at(&self, scale: i64) -> Result<Self> {
        let bits = bits_for(scale);
        Self::new(self.fixed_ln(bits), 0).quotient(&Self::new(one(bits), 0), scale, Nearest)
    }

    pub fn log(&self, base: &Self) -> Result<Self> {
        check_logarithm(base.partial_cmp(&Self::default()))?;
        check_logarithm(self.partial_cmp(&Self::default()))?;
        let (own, its) = (self.magnitude_of_ln(), base.magnitude_of_ln());
        let scale = inexact_scale(own - its, &[self, base]);
        let bits = bits_for(scale + own.max(0) - 2 * its.min(0));
        let [ln, ln_base] = [self, base].map(|it| Self::new(it.fixed_ln(bits), 0));
        ln.quotient(&ln_base, scale, Nearest)
    }

    /// `rounds_twice` says that its size is estimated from a rounded logarithm, as in PostgreSQL.
    pub fn power(&self, exponent: &Self, rounds_twice: bool) -> Result<Self> {
        let whole = Some(exponent.rounded(0, TowardZero)).filter(|whole| whole == exponent);
        let whole = whole.map(|whole| whole.units);
        check_power(
            self.is_zero() && exponent.is_negative(),
            self.is_negative() && whole.is_none(),
        )?;
        let small = whole.as_ref().and_then(|whole| i32::try_from(whole).ok());
        if self.is_zero() {
            let scale =
                if small.is_some() { inexact_scale(0, &[self]) } else { SIGNIFICANT_DIGITS };
            return Ok(Self::new(u8::from(exponent.is_zero()), 0).rounded(scale, Nearest));
        }
        let base = self.abs();
        let ln_of_result = |bits: u64| {
            let extra = bits_for(exponent.digits().magnitude().max(0));
            (base.fixed_ln(bits + extra) * &exponent.units / power_of_ten(exponent.scale)) >> extra
        };
        let rough = Self::new(ln_of_result(GUARD_BITS), 0);
        let rough = rough.quotient(&Self::new(one(GUARD_BITS), 0), 8, Nearest)?;
        let estimate: f64 = rough.digits().to_float();
        if estimate > if small.is_some() { MAX_PLACES as f64 * LN_10 } else { MAX_EXPONENT } {
            return Err(overflow());
        }
        let scale = match small {
            Some(_) => inexact_scale(0, &[self]),
            None => {
                let ln = if rounds_twice { base.rough_ln_of_power(exponent)? } else { estimate };
                inexact_scale((ln.max(-MAX_EXPONENT) * LOG10_E) as i64, &[self, exponent])
            }
        };
        let result = match small {
            Some(n) if base.bits().saturating_mul(n.unsigned_abs().into()) <= MAX_EXACT_BITS => {
                base.whole_power(n, scale)?
            }
            _ => exponential(estimate, scale, ln_of_result),
        };
        let is_negative = self.is_negative() && whole.is_some_and(|whole| whole.bit(0));
        Ok(if is_negative { result.negated() } else { result })
    }

    /// Its logarithm to about nine digits, times the exponent, to as many places.
    fn rough_ln_of_power(&self, exponent: &Self) -> Result<f64> {
        let scale = (8 - self.magnitude_of_ln()).max(0);
        Ok(self.ln_at(scale)?.times(exponent).rounded(scale, Nearest).digits().to_float())
    }

    /// The size of the larger of its units and their divisor.
    fn bits(&self) -> u64 {
        self.units.bits().max(4 * self.scale as u64)
    }

    fn whole_power(&self, exponent: i32, scale: i64) -> Result<Self> {
        let times = exponent.unsigned_abs();
        let exact = Self::new(self.units.pow(times), self.scale * i64::from(times));
        match exponent {
            0.. => Ok(exact.rounded(scale, Nearest)),
            _ => Self::new(1, 0).quotient(&exact, scale, Nearest),
        }
    }

    /// About the power of ten that the first digit of its logarithm counts.
    fn magnitude_of_ln(&self) -> i64 {
        let distance = self.minus(&Self::new(1, 0));
        if distance.abs() <= Self::new(1, 1) {
            return distance.digits().magnitude();
        }
        let digits = self.digits();
        let (weight, first) = digits.leading_group();
        let leading = f64::from(first) + f64::from(digits.group(weight - 1)) / 1e4;
        (leading.ln() + (4 * weight) as f64 * LN_10).abs().log10() as i64
    }

    fn to_fixed(&self, bits: u64) -> BigInt {
        (&self.units << bits) / power_of_ten(self.scale)
    }

    /// A positive number is a power of two times a ratio near one, whose series is short.
    fn fixed_ln(&self, bits: u64) -> BigInt {
        let divisor = power_of_ten(self.scale);
        let twos = self.units.bits() as i64 - divisor.bits() as i64;
        let near_one = ln_of_ratio(&self.units << (-twos).max(0), divisor << twos.max(0), bits);
        if twos == 0 { near_one } else { near_one + ln_of_ratio(2.into(), 1.into(), bits) * twos }
    }
}

fn one(bits: u64) -> BigInt {
    BigInt::from(1) << bits
}

fn bits_for(digits: i64) -> u64 {
    (digits.max(0) as f64 * LOG2_10) as u64 + GUARD_BITS
}

/// `ln(a / b)` is twice `z + z^3 / 3 + z^5 / 5 + ...`, where `z` is `(a - b) / (a + b)`.
fn ln_of_ratio(a: BigInt, b: BigInt, bits: u64) -> BigInt {
    let (sign, mut power) = (((&a - &b) << bits) / (a + b)).into_parts();
    let (square, mut sum) = ((&power * &power) >> bits, power.clone());
    for odd in (3u32..).step_by(2) {
        power = (power * &square) >> bits;
        if power.bits() == 0 {
            break;
        }
        sum += &power / odd;
    }
    BigInt::from_biguint(sign, sum << 1u8)
}

/// `e` to a power that is about `estimate`, and that `fixed` gives to any number of bits.
fn exponential(estimate: f64, scale: i64, fixed: impl Fn(u64) -> BigInt) -> Number {
    let magnitude = estimate * LOG10_E;
    if magnitude < -(MAX_INEXACT_SCALE + 2) as f64 {
        return Number::new(0, scale);
    }
    // The series is for the power halved until it is small, and its sum is squared as often.
    let bits = bits_for(scale + magnitude as i64 + 1);
    let power = fixed(bits);
    let halvings = (power.bits() + 8).saturating_sub(bits);
    let small = BigInt::from(power.magnitude() >> halvings);
    let (mut term, mut sum) = (one(bits), one(bits));
    for count in 1u32.. {
        term = ((term * &small) >> bits) / count;
        if term.bits() == 0 {
            break;
        }
        sum += &term;
    }
    let sum = (0..halvings).fold(sum, |sum, _| (&sum * &sum) >> bits);
    let (above, below) = if power < BigInt::ZERO { (one(bits), sum) } else { (sum, one(bits)) };
    Number::new(divide(&times_power_of_ten(&above, scale), &below, Nearest), scale)
}
