//! An exact sum that stands by itself, for a query's groups and frames.

use serde::{Deserialize, Serialize};

use super::{NEGATIVE_ZERO_BITS, Wide, decompose, lanes, to_fixed};

/// A bin takes the doubles of this many exponents, which leaves room for 2^58 of them.
const BIN_EXPONENTS: i32 = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Total {
    fixed: i128,
    rest: Option<Box<Rest>>,
}

/// What the fixed part cannot hold. A column may have nothing else, so it is spared big integers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Rest {
    /// Counts of units, each with the exponent of its unit.
    bins: Vec<(i32, i128)>,
    wide: Wide,
}

impl Rest {
    fn add(&mut self, exponent: i32, units: i128) {
        match self.bins.iter_mut().find(|bin| bin.0 == exponent) {
            Some(bin) => bin.1 += units,
            None => self.bins.push((exponent, units)),
        }
    }
}

impl Total {
    pub fn of_fixed(fixed: i128) -> Self {
        Self { fixed, rest: None }
    }

    pub fn is_fixed(&self) -> bool {
        self.rest.is_none()
    }

    /// Adds a value, or takes it out again.
    #[inline(always)]
    pub fn add(&mut self, value: f64, is_leaving: bool) {
        let signed = to_fixed(value).map(|units| if is_leaving { -units } else { units });
        match signed.and_then(|units| self.fixed.checked_add(units)) {
            Some(total) => self.fixed = total,
            None => self.add_to_rest(value, if is_leaving { -1 } else { 1 }),
        }
    }

    /// Adds up to half a million values.
    pub fn add_all(&mut self, values: &[f64]) {
        let Some((fixed, has_negative_zeros)) = lanes::add_up(values) else {
            return values.iter().for_each(|&value| self.add(value, false));
        };
        self.merge(&Self::of_fixed(fixed), 1);
        if has_negative_zeros {
            let zeros = values.iter().filter(|value| value.to_bits() == NEGATIVE_ZERO_BITS);
            self.add_to_rest(-0.0, zeros.count() as i64);
        }
    }

    #[inline(never)]
    fn add_to_rest(&mut self, value: f64, weight: i64) {
        let rest = self.rest.get_or_insert_default();
        if !value.is_finite() || value == 0.0 {
            return rest.wide.add(&Wide::of_float(value), weight);
        }
        let (mantissa, exponent) = decompose(value);
        let above = (exponent + super::WIDE_FRACTION_BITS) % BIN_EXPONENTS;
        rest.add(exponent - above, i128::from(mantissa * weight) << above);
    }

    /// `weight` is 1 or -1.
    pub fn merge(&mut self, other: &Self, weight: i64) {
        match other.fixed.checked_mul(weight.into()).and_then(|it| self.fixed.checked_add(it)) {
            Some(total) => self.fixed = total,
            None => {
                self.rest.get_or_insert_default().wide.add(&Wide::of_fixed(other.fixed), weight)
            }
        }
        if let Some(its) = &other.rest {
            let rest = self.rest.get_or_insert_default();
            its.bins.iter().for_each(|&(at, units)| rest.add(at, units * i128::from(weight)));
            rest.wide.add(&its.wide, weight);
        }
    }

    pub fn fixed(&self) -> i128 {
        self.fixed
    }

    pub fn wide(&self) -> Option<Wide> {
        let rest = self.rest.as_ref()?;
        let mut wide = rest.wide.clone();
        rest.bins.iter().for_each(|&(at, units)| wide.add(&Wide::of_units(units, at), 1));
        Some(wide)
    }

    pub fn heap_bytes(&self) -> usize {
        let bins = |rest: &Rest| rest.bins.capacity() * size_of::<(i32, i128)>();
        self.rest.as_ref().map_or(0, |rest| size_of::<Rest>() + bins(rest))
    }
}
