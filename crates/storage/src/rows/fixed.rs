//! Floats that are really short decimals, such as 230.1, kept as the integers that they scale to.
//!
//! A float is scaled only if dividing the integer gives back its very bits. Division rounds
//! correctly, so the same float comes back from any longer scale too, as long as the integer stays
//! exact. That lets a segment put many writes on one scale without testing their values again.

use arrow::datatypes::DataType;
use serde::{Deserialize, Serialize};

/// Integers of this many digits are exact as doubles, with room for the error of one product.
const MAX_DIGITS: u8 = 15;
const POWERS: [f64; MAX_DIGITS as usize + 1] =
    [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15];
/// Adding this to a number below 2^51 leaves the nearest integer in the low bits of the sum.
const ROUNDER: f64 = (3u64 << 51) as f64;

/// A scale is tried on this many values at a time.
const BLOCK: usize = 64;

/// A decimal shape that holds every value of a column exactly.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fixed {
    /// Digits before the point.
    whole: u8,
    /// Digits after the point.
    pub scale: u8,
}

impl Fixed {
    /// The shortest shape for `values`. `narrow` rounds a double to the column's own precision.
    #[inline(always)]
    pub fn find(values: &[f64], narrow: impl Fn(f64) -> f64) -> Option<Self> {
        let mut fixed = Self::default();
        let mut factor = 1.0;
        let fits = |value: f64, factor: f64| {
            // Adding and subtracting the rounder also turns -0 into 0, so -0 never fits.
            let rounded = (value * factor + ROUNDER) - ROUNDER;
            (narrow(rounded / factor).to_bits() == value.to_bits()) & !value.is_nan()
        };
        for block in values.chunks(BLOCK) {
            while !block.iter().fold(true, |all, &value| all & fits(value, factor)) {
                fixed.scale += 1;
                factor = *POWERS.get(usize::from(fixed.scale))?;
            }
        }
        // No value is NaN, so magnitudes order as their bits do, and integers vectorize.
        let greatest = values.iter().fold(0, |high, value| high.max(value.abs().to_bits() as i64));
        let magnitude = f64::from_bits(greatest as u64);
        fixed.whole = POWERS.iter().position(|&power| magnitude < power)? as u8;
        fixed.is_valid().then_some(fixed)
    }

    pub fn is_valid(self) -> bool {
        self.whole.saturating_add(self.scale) <= MAX_DIGITS
    }

    /// A shape that holds the values of both.
    pub fn join(self, other: Self) -> Option<Self> {
        let both = Self { whole: self.whole.max(other.whole), scale: self.scale.max(other.scale) };
        both.is_valid().then_some(both)
    }

    /// The narrowest Arrow decimal of this shape.
    pub fn arrow(self) -> DataType {
        match self.whole + self.scale {
            ..=9 => DataType::Decimal32(9, self.scale as i8),
            _ => DataType::Decimal64(18, self.scale as i8),
        }
    }

    pub fn to_integer(self) -> impl Fn(f64) -> i64 {
        let factor = POWERS[usize::from(self.scale)];
        move |value| (value * factor + ROUNDER).to_bits().wrapping_sub(ROUNDER.to_bits()) as i64
    }

    pub fn to_float(self) -> impl Fn(i64) -> f64 {
        let factor = POWERS[usize::from(self.scale)];
        // Unlike a cast, this vectorizes on every processor.
        move |integer| {
            (f64::from_bits(ROUNDER.to_bits().wrapping_add_signed(integer)) - ROUNDER) / factor
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn only_exact_decimals_are_scaled() {
        let find = |values: &[f64]| Fixed::find(values, |value| value);
        assert_eq!(find(&[230.1, -5.25, 7.0]), Some(Fixed { whole: 3, scale: 2 }));
        for odd in [-0.0, f64::NAN, f64::INFINITY, 0.1 + 0.2, 1e16, f64::MIN_POSITIVE] {
            assert_eq!(find(&[1.5, odd]), None, "{odd}");
        }
        assert_eq!(find(&[1e10, 1e-10]), None);
    }

    proptest! {
        #[test]
        fn a_longer_scale_gives_the_same_bits(
            integer in -999_999_999i64..1_000_000_000, scale in 0..10usize, extra in 0..7u8,
        ) {
            let value = integer as f64 / POWERS[scale];
            let fixed = Fixed::find(&[value], |value| value).unwrap();
            if let Some(longer) = fixed.join(Fixed { whole: 0, scale: fixed.scale + extra }) {
                let back = longer.to_float()(longer.to_integer()(value));
                prop_assert_eq!(back.to_bits(), value.to_bits());
            }
        }
    }
}
