//! Sums without rounding, so that they do not depend on order and a retraction undoes its row.
//!
//! A sum is a 128-bit *fixed* part plus a rare [`Wide`] part. For floats, the fixed part counts
//! units of 2^-76, which holds every double from about 6e-8 to 1e15 exactly. Whatever does not fit
//! there, being too small, too large, not finite or -0, goes to the wide part. Integers count units
//! of one. A result is rounded once, when it is read. Views and queries both add up in this way.

pub mod lanes;
mod stored;
mod total;

use num_bigint::{BigInt, Sign};
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Error, Result};

use stored::StoredWide;
pub(crate) use stored::trimmed;
pub(crate) use total::Total;

pub const FRACTION_BITS: i32 = 76;
/// Every finite double is a multiple of 2^-1074.
const WIDE_FRACTION_BITS: i32 = 1074;
const FIXED_TO_WIDE_BITS: i32 = WIDE_FRACTION_BITS - FRACTION_BITS;
const MANTISSA_BITS: i32 = 53;
pub const NEGATIVE_ZERO_BITS: u64 = 1 << 63;

/// A finite double as `mantissa * 2^exponent`.
#[inline]
fn decompose(value: f64) -> (i64, i32) {
    let bits = value.to_bits();
    let (biased, fraction) = ((bits >> 52 & 0x7ff) as i32, (bits & ((1 << 52) - 1)) as i64);
    let magnitude = fraction | i64::from(biased != 0) << 52;
    let sign = bits as i64 >> 63;
    ((magnitude ^ sign) - sign, biased.max(1) - 1075)
}

/// A double in fixed units, if it is a whole number of them that fits.
#[inline]
pub fn to_fixed(value: f64) -> Option<i128> {
    let (mantissa, exponent) = decompose(value);
    let shift = if value.to_bits() == 0 { 0 } else { exponent + FRACTION_BITS };
    if (0..127 - MANTISSA_BITS).contains(&shift) {
        return Some(i128::from(mantissa) << shift);
    }
    ((-63..0).contains(&shift) && mantissa.trailing_zeros() as i32 >= -shift)
        .then(|| (mantissa >> -shift).into())
}

/// What rounding takes from `value * value`, times 2^53 so that it has a similar size. With the
/// rounded square it gives the exact one (Dekker's product).
#[inline]
pub fn square_remainder(value: f64) -> f64 {
    let spread = value * 134_217_729.0;
    let high = spread - (spread - value);
    let low = value - high;
    let remainder = ((high * high - value * value) + 2.0 * high * low) + low * low;
    if remainder.is_finite() { remainder * power_of_two(MANTISSA_BITS) } else { 0.0 }
}

/// The same for `a * b`.
#[inline]
pub(crate) fn product_remainder(a: f64, b: f64) -> f64 {
    let remainder = a.mul_add(b, -(a * b));
    if remainder.is_finite() { remainder * power_of_two(MANTISSA_BITS) } else { 0.0 }
}

/// The part of a sum that its fixed part cannot hold.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredWide", into = "StoredWide")]
pub struct Wide {
    /// In units of 2^-1074 for floats. Integers are scaled alike, by 2^998.
    units: BigInt,
    negative_zeros: i64,
    nans: i64,
    infinities: i64,
    negative_infinities: i64,
}

impl Wide {
    pub fn of_fixed(fixed: i128) -> Self {
        Self::of_units(fixed, -FRACTION_BITS)
    }

    /// `units * 2^exponent`.
    fn of_units(units: i128, exponent: i32) -> Self {
        Self { units: BigInt::from(units) << (exponent + WIDE_FRACTION_BITS), ..Self::default() }
    }

    pub fn of_float(value: f64) -> Self {
        let mut wide = Self::default();
        match value {
            f64::INFINITY => wide.infinities = 1,
            f64::NEG_INFINITY => wide.negative_infinities = 1,
            _ if value.is_nan() => wide.nans = 1,
            _ if value.to_bits() == NEGATIVE_ZERO_BITS => wide.negative_zeros = 1,
            _ => {
                let (mantissa, exponent) = decompose(value);
                wide = Self::of_units(mantissa.into(), exponent);
            }
        }
        wide
    }

    pub fn add(&mut self, other: &Self, weight: i64) {
        self.units += &other.units * weight;
        self.negative_zeros += other.negative_zeros * weight;
        self.nans += other.nans * weight;
        self.infinities += other.infinities * weight;
        self.negative_infinities += other.negative_infinities * weight;
    }

    pub fn is_zero(&self) -> bool {
        *self == Self::default()
    }

    fn non_finite(&self) -> Option<f64> {
        match (self.nans != 0, self.infinities != 0, self.negative_infinities != 0) {
            (false, false, false) => None,
            (false, true, false) => Some(f64::INFINITY),
            (false, false, true) => Some(f64::NEG_INFINITY),
            _ => Some(f64::NAN),
        }
    }
}

/// A whole sum.
#[derive(Clone, Copy)]
pub struct Sum<'a> {
    pub fixed: i128,
    pub wide: Option<&'a Wide>,
}

impl Sum<'_> {
    fn units(self) -> BigInt {
        let fixed = BigInt::from(self.fixed) << FIXED_TO_WIDE_BITS;
        self.wide.into_iter().fold(fixed, |total, wide| total + &wide.units)
    }

    pub fn integer(self) -> Option<i128> {
        match self.wide {
            None => Some(self.fixed),
            Some(_) => (self.units() >> FIXED_TO_WIDE_BITS).try_into().ok(),
        }
    }

    /// Whether a sum of floats is no multiple of 2 to this power, which is below the fixed units.
    pub fn has_bits_below(self, exponent: i32) -> bool {
        let zeros = self.wide.and_then(|wide| wide.units.trailing_zeros());
        zeros.is_some_and(|zeros| (zeros as i32) < exponent + WIDE_FRACTION_BITS)
    }

    /// A sum of `count` numbers as text that loses nothing, for a column that [`Unrounded::parse`] reads.
    /// Equal sums have one text: an odd number, `p`, and the power of two that it counts.
    pub fn unrounded(self, count: i64) -> String {
        let special = self.wide.and_then(Wide::non_finite);
        if let Some(value) = special.or(self.is_negative_zero(count).then_some(-0.0)) {
            return value.to_string();
        }
        let (units, fraction_bits) = match self.wide {
            None => (BigInt::from(self.fixed), FRACTION_BITS),
            Some(_) => (self.units(), WIDE_FRACTION_BITS),
        };
        let Some(zeros) = units.trailing_zeros() else { return "0p0".into() };
        format!("{}p{}", units >> zeros, zeros as i32 - fraction_bits)
    }

    fn is_negative_zero(self, count: i64) -> bool {
        self.wide.is_some_and(|wide| wide.negative_zeros == count)
    }

    /// What `sum` gives for these `count` values. Unlike the other aggregates it starts from the
    /// first value and not from 0, so it is -0 if they all are.
    pub fn total(self, count: i64) -> Result<f64> {
        if self.is_negative_zero(count) { Ok(-0.0) } else { self.float() }
    }

    /// The nearest double, or an error if finite values add up to more than one holds.
    pub fn float(self) -> Result<f64> {
        match self.wide.map(|wide| (wide.non_finite(), wide.units.sign())) {
            Some((Some(value), _)) => Ok(value),
            None | Some((_, Sign::NoSign)) => Ok(self.fixed as f64 * power_of_two(-FRACTION_BITS)),
            Some(_) => round(&self.units(), WIDE_FRACTION_BITS),
        }
    }
}

/// A sum that was written by [`Sum::unrounded`], as a term of another.
pub enum Unrounded {
    Fixed(i128),
    Wide(Wide),
}

impl Unrounded {
    pub fn parse(text: &str) -> Option<Self> {
        let Some((units, exponent)) = text.split_once('p') else {
            return Some(Self::Wide(Wide::of_float(text.parse().ok()?)));
        };
        let exponent: i32 = exponent.parse().ok()?;
        let fixed = || {
            let unit = 2i128.checked_pow((exponent + FRACTION_BITS).try_into().ok()?)?;
            units.parse::<i128>().ok()?.checked_mul(unit).map(Self::Fixed)
        };
        fixed().or_else(|| {
            let shift = u32::try_from(exponent + WIDE_FRACTION_BITS).ok()?;
            Some(Self::Wide(Wide {
                units: units.parse::<BigInt>().ok()? << shift,
                ..Wide::default()
            }))
        })
    }
}

/// `(count * sum of squares - sum^2) / (count * divisor)`.
pub fn variance(count: i64, divisor: i64, [sum, squares, remainders]: [Sum; 3]) -> Result<f64> {
    let variance = covariance(count, divisor, [sum, sum, squares, remainders])?;
    // Squares below the smallest double have been rounded, and could make it negative.
    Ok(if variance <= 0.0 { 0.0 } else { variance })
}

/// `(count * sum of products - sum of x * sum of y) / (count * divisor)`, from those two sums, that
/// of the rounded products and that of their remainders. The subtraction is exact, so a small
/// spread around a large mean loses nothing.
pub(crate) fn covariance(count: i64, divisor: i64, sums: [Sum; 4]) -> Result<f64> {
    match sums.map(|sum| sum.wide.and_then(Wide::non_finite).is_some()) {
        [false, false, false, false] => {}
        [false, false, ..] => return Err(overflow()),
        _ => return Ok(f64::NAN),
    }
    let (fraction_bits, [x, y, products, remainders]) =
        match sums.iter().all(|sum| sum.wide.is_none()) {
            true => (FRACTION_BITS, sums.map(|sum| BigInt::from(sum.fixed))),
            false => (WIDE_FRACTION_BITS, sums.map(Sum::units)),
        };
    let products = ((products << MANTISSA_BITS) + remainders) << (fraction_bits - MANTISSA_BITS);
    Ok(round(&(products * count - x * y), 2 * fraction_bits)? / (count as f64 * divisor as f64))
}

/// The double nearest to `units * 2^-fraction_bits`.
fn round(units: &BigInt, fraction_bits: i32) -> Result<f64> {
    let magnitude = units.magnitude();
    let dropped_bits = magnitude.bits().saturating_sub(64);
    let top = u64::try_from(magnitude >> dropped_bits).expect("64 bits are left");
    let is_inexact = magnitude.trailing_zeros().is_some_and(|zeros| zeros < dropped_bits);
    let mut value = (top | u64::from(is_inexact)) as f64;
    let mut exponent = dropped_bits as i32 - fraction_bits;
    while exponent != 0 {
        let step = exponent.clamp(-900, 900);
        (value, exponent) = (value * power_of_two(step), exponent - step);
    }
    match units.sign() {
        _ if value.is_infinite() => Err(overflow()),
        Sign::Minus => Ok(-value),
        _ => Ok(value),
    }
}

#[inline]
pub fn power_of_two(exponent: i32) -> f64 {
    f64::from_bits(((exponent + 1023) as u64) << 52)
}

pub fn overflow() -> Error {
    Code::OUT_OF_RANGE.error("value out of range: overflow")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn add_up(values: impl IntoIterator<Item = f64>) -> (i128, Wide) {
        let (mut fixed, mut wide) = (0i128, Wide::default());
        for value in values {
            match to_fixed(value).and_then(|units| fixed.checked_add(units)) {
                Some(total) => fixed = total,
                None => wide.add(&Wide::of_float(value), 1),
            }
        }
        (fixed, wide)
    }

    fn view((fixed, wide): &(i128, Wide)) -> Sum<'_> {
        Sum { fixed: *fixed, wide: (!wide.is_zero()).then_some(wide) }
    }

    fn sum(values: &[f64]) -> Result<f64> {
        view(&add_up(values.iter().copied())).float()
    }

    fn population_variance(values: &[f64]) -> Result<f64> {
        let terms: [fn(f64) -> f64; 3] = [|v| v, |v| v * v, square_remainder];
        let sums = terms.map(|term| add_up(values.iter().copied().map(term)));
        variance(values.len() as i64, values.len() as i64, sums.each_ref().map(view))
    }

    #[test]
    fn nothing_is_lost_beside_a_large_value() {
        assert_eq!(sum(&[1e16, 1.0, -1e16]), Ok(1.0));
        for edge in (-80..60).map(power_of_two) {
            assert_eq!(sum(&[edge, -edge.next_down()]), Ok(edge - edge.next_down()));
        }
        assert_eq!(sum(&[f64::MAX, 5e-324, f64::MAX, f64::MIN, f64::MIN]), Ok(5e-324));
        assert_eq!(sum(&[f64::MAX, f64::MAX]), Err(overflow()));
        assert_eq!(sum(&[f64::INFINITY, 1.0]), Ok(f64::INFINITY));
        assert!(sum(&[f64::INFINITY, f64::NEG_INFINITY]).unwrap().is_nan());
    }

    #[test]
    fn a_sum_is_negative_zero_only_if_all_its_values_are() {
        for (values, is_negative) in [
            (vec![-0.0; 40], true),
            ([vec![-0.0; 40], vec![0.0]].concat(), false),
            (vec![-0.0, 1e-300, -1e-300], false),
        ] {
            let mut total = Total::default();
            total.add_all(&values);
            [false, true].into_iter().for_each(|is_leaving| total.add(-0.0, is_leaving));
            let stored = tidemark_base::codec::to_vec(&total.wide());
            let wide: Option<Wide> = tidemark_base::codec::from_slice(&stored).unwrap();
            assert_eq!(wide, Some(add_up(values.iter().copied()).1));
            let sum = Sum { fixed: total.fixed(), wide: wide.as_ref() };
            assert_eq!(sum.total(values.len() as i64).unwrap().is_sign_negative(), is_negative);
        }
    }

    #[test]
    fn a_small_spread_survives_a_large_mean() {
        assert_eq!(population_variance(&[1e15 + 1.0, 1e15 + 3.0]), Ok(1.0));
        assert_eq!(population_variance(&[230.1; 7]), Ok(0.0));
        assert_eq!(population_variance(&[1e200, 1.0]), Err(overflow()));
    }

    proptest! {
        #[test]
        fn a_total_is_the_same_however_it_is_added_up(
            values in prop_oneof![
                prop::collection::vec(prop_oneof![any::<f64>(), -2e15..2e15], 0..40),
                prop::collection::vec(-1e9..1e9, 0..40),
            ],
            passing in prop_oneof![any::<f64>(), Just(f64::NAN), Just(f64::INFINITY)],
        ) {
            let mut halves = [Total::default(), Total::default()];
            halves[0].add(passing, false);
            let (first, second) = values.split_at(values.len() / 2);
            first.iter().for_each(|&value| halves[0].add(value, false));
            halves[1].add_all(second);
            let [mut total, other] = halves;
            total.merge(&other, 1);
            total.add(passing, true);
            prop_assert_eq!(Sum { fixed: total.fixed(), wide: total.wide().as_ref() }.float(), sum(&values));
        }

        #[test]
        fn a_sum_comes_back_from_its_text(a in prop_oneof![any::<f64>(), -9e9..9e9], b in -9e9..9e9) {
            let total = add_up([a, b]);
            let read = match Unrounded::parse(&view(&total).unrounded(2)).unwrap() {
                Unrounded::Fixed(fixed) => (fixed, Wide::default()),
                Unrounded::Wide(wide) => (0, wide),
            };
            prop_assert!(!a.is_finite() || view(&read).units() == view(&total).units());
        }

        /// The hardware rounds one addition correctly, so it is an oracle for two values.
        #[test]
        fn two_values_round_as_the_hardware_does(a: f64, near in -1e9f64..1e9, scale in -70..70) {
            for (a, b) in [(a, a * near * power_of_two(scale)), (near, near * power_of_two(scale))] {
                if (a + b).is_finite() {
                    prop_assert_eq!(sum(&[a, b]), Ok(a + b));
                    prop_assert_eq!(sum(&[a, b, -a]), Ok(b));
                }
            }
        }
    }
}
