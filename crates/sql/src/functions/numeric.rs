//! `numeric(p,s)`. A value is a count of units of its type's last digit, and a result fails if it
//! outgrows its type. Only views of format 1 have quotients, or products that are rounded.

use arrow::array::{ArrayRef, Decimal128Array};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, Decimal128Type, i256};
use serde::{Deserialize, Serialize};
use tidemark_base::{Error, Result};
use tidemark_catalog::ColumnType;

use super::{Args, Arithmetic, finish_as};
use crate::error::division_by_zero;
use crate::types::{MAX_DIGITS, digits, out_of_range};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Rounding {
    Nearest,
    TowardZero,
    Down,
    Up,
}

impl Rounding {
    /// For a quotient that is not exact. `is_half` tells whether at least half a unit is left.
    pub(crate) fn goes_away_from_zero(self, is_negative: bool, is_half: impl Fn() -> bool) -> bool {
        match self {
            Self::Nearest => is_half(),
            Self::TowardZero => false,
            Self::Down => is_negative,
            Self::Up => !is_negative,
        }
    }

    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Nearest => "round",
            Self::TowardZero => "trunc",
            Self::Down => "floor",
            Self::Up => "ceil",
        }
    }
}

/// The values that a numeric type holds.
#[derive(Clone, Copy)]
pub(super) struct Target {
    pub(super) scale: i32,
    limit: i128,
    data_type: ColumnType,
}

impl Target {
    pub(super) fn new(data_type: ColumnType) -> Self {
        let (whole, scale) = digits(data_type).unwrap_or_default();
        Self { scale: scale.into(), limit: 10i128.pow((whole + scale).into()), data_type }
    }

    fn check(&self, units: Option<i128>) -> Result<i128> {
        let fits = |units: &i128| -self.limit < *units && *units < self.limit;
        units.filter(fits).ok_or_else(|| out_of_range(self.data_type))
    }

    /// Converts a value of another scale.
    pub(super) fn rescale(&self, units: i128, scale: i32) -> Result<i128> {
        match self.scale - scale {
            up @ 0..=38 => self.check(units.checked_mul(POWERS[up as usize])),
            _ => self.rescale_wide(i256::from_i128(units), scale),
        }
    }

    fn rescale_wide(&self, units: i256, scale: i32) -> Result<i128> {
        self.check(shift(units, self.scale - scale, Rounding::Nearest).and_then(i256::to_i128))
    }
}

const POWERS: [i128; 39] = {
    let (mut powers, mut exponent) = ([1; 39], 1);
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};

/// `units` times ten to the power of `places`, if that fits.
fn shift(units: i256, places: i32, rounding: Rounding) -> Option<i256> {
    let power = |exponent: u32| match POWERS.get(exponent as usize) {
        Some(&power) => Some(i256::from_i128(power)),
        None => i256::from_i128(10).checked_pow(exponent),
    };
    match places {
        _ if units == i256::ZERO => Some(units),
        0.. => units.checked_mul(power(places.unsigned_abs())?),
        _ => Some(divide(units, power(places.unsigned_abs().min(76))?, rounding)),
    }
}

fn divide(dividend: i256, divisor: i256, rounding: Rounding) -> i256 {
    let (quotient, rest) = (dividend / divisor, (dividend % divisor).wrapping_abs());
    let negative = dividend.is_negative() != divisor.is_negative();
    let is_half = || rest >= divisor.wrapping_abs() - rest;
    let away = rest != i256::ZERO && rounding.goes_away_from_zero(negative, is_half);
    match (away, negative) {
        (false, _) => quotient,
        (true, false) => quotient + i256::ONE,
        (true, true) => quotient - i256::ONE,
    }
}

pub(super) fn scale_of(data_type: &DataType) -> i32 {
    match data_type {
        DataType::Decimal128(_, scale) => (*scale).into(),
        _ => 0,
    }
}

pub(super) fn binary(op: Arithmetic, args: &Args, returns: ColumnType) -> Result<ArrayRef> {
    let target = Target::new(returns);
    let [a_scale, b_scale] = [0, 1].map(|index| scale_of(&args.values[index].data_type()));
    if let Some(result) = of_small_values(op, args, [a_scale, b_scale], target)? {
        return Ok(result);
    }
    let wide = |units, places| {
        shift(i256::from_i128(units), places, Rounding::Nearest)
            .ok_or_else(|| out_of_range(returns))
    };
    let aligned = |a, b| -> Result<_> {
        Ok((wide(a, target.scale - a_scale)?, wide(b, target.scale - b_scale)?))
    };
    let result = args.zip::<i128, i128, Decimal128Type>(|a, b| match op {
        Arithmetic::Divide | Arithmetic::Remainder if b == 0 => Err(division_by_zero()),
        Arithmetic::Add if a_scale == b_scale => target.check(a.checked_add(b)),
        Arithmetic::Subtract if a_scale == b_scale => target.check(a.checked_sub(b)),
        Arithmetic::Add => aligned(a, b).and_then(|(a, b)| target.check((a + b).to_i128())),
        Arithmetic::Subtract => aligned(a, b).and_then(|(a, b)| target.check((a - b).to_i128())),
        Arithmetic::Remainder => aligned(a, b).and_then(|(a, b)| target.check((a % b).to_i128())),
        Arithmetic::Multiply => match a.checked_mul(b) {
            Some(product) => target.rescale(product, a_scale + b_scale),
            None => target.rescale_wide(i256::from_i128(a) * i256::from_i128(b), a_scale + b_scale),
        },
        Arithmetic::Divide => {
            let dividend = wide(a, target.scale + b_scale - a_scale)?;
            target.check(divide(dividend, i256::from_i128(b), Rounding::Nearest).to_i128())
        }
    })?;
    Ok(finish_as(result, returns))
}

/// A sum, difference or exact product of values that fit 64 bits, which cannot overflow on the way.
/// It gives up if any slot, even that of a NULL, is too large for that or for the result's type.
fn of_small_values(
    op: Arithmetic,
    args: &Args,
    [a_scale, b_scale]: [i32; 2],
    target: Target,
) -> Result<Option<ArrayRef>> {
    fn each(
        a: &[i128],
        b: &[i128],
        limit: i128,
        f: impl Fn(i64, i64) -> i128,
    ) -> Option<Vec<i128>> {
        let mut all_fit = true;
        let results = a.iter().zip(b).map(|(&a, &b)| {
            let result = f(a as i64, b as i64);
            all_fit &= (a == i128::from(a as i64)) & (b == i128::from(b as i64));
            all_fit &= result.unsigned_abs() < limit as u128;
            result
        });
        Some(results.collect()).filter(|_| all_fit)
    }
    let factor =
        |scale| i64::try_from(*POWERS.get(usize::try_from(target.scale - scale).ok()?)?).ok();
    let times = |a: i64, b: i64| i128::from(a) * i128::from(b);
    let ((a, a_nulls), (b, b_nulls)) = (args.values::<i128>(0)?, args.values::<i128>(1)?);
    let results = match (op, factor(a_scale).zip(factor(b_scale))) {
        (Arithmetic::Add, Some((x, y))) => {
            each(&a, &b, target.limit, |a, b| times(a, x) + times(b, y))
        }
        (Arithmetic::Subtract, Some((x, y))) => {
            each(&a, &b, target.limit, |a, b| times(a, x) - times(b, y))
        }
        (Arithmetic::Multiply, _) if a_scale + b_scale == target.scale => {
            each(&a, &b, target.limit, times)
        }
        _ => None,
    };
    let nulls = NullBuffer::union(a_nulls.as_ref(), b_nulls.as_ref());
    Ok(results.map(|units| finish_as(Decimal128Array::new(units.into(), nulls), target.data_type)))
}

/// Rounds the first argument to as many digits after the point as the second says.
pub(super) fn round(args: &Args, rounding: Rounding, returns: ColumnType) -> Result<ArrayRef> {
    let (target, scale) = (Target::new(returns), scale_of(&args.values[0].data_type()));
    let result = args.zip::<i128, i32, Decimal128Type>(|units, places| {
        let places = places.clamp(-76, scale);
        let rounded = shift(i256::from_i128(units), places - scale, rounding);
        target.rescale_wide(rounded.ok_or_else(|| out_of_range(returns))?, places)
    })?;
    Ok(finish_as(result, returns))
}

/// The integer nearest to a value.
pub(super) fn to_integer(units: i128, scale: i32) -> Option<i128> {
    shift(i256::from_i128(units), -scale, Rounding::Nearest)?.to_i128()
}

/// The float nearest to a value.
pub(super) fn to_float(units: i128, scale: i32) -> f64 {
    // One division of two exact floats rounds correctly.
    if units.unsigned_abs() < 1 << f64::MANTISSA_DIGITS && scale <= 22 {
        return units as i64 as f64 / POWERS[scale as usize] as f64;
    }
    format!("{units}e-{scale}").parse().unwrap_or(f64::NAN)
}

/// A float's first `significant` digits.
pub(super) fn from_float(value: f64, significant: usize, target: &Target) -> Result<i128> {
    let text = format!("{value:.*e}", significant - 1);
    let (units, scale) =
        read(&text).ok_or_else(|| Error::unsupported(format!("the numeric {value}")))?;
    target.rescale(units, scale)
}

/// Reads a decimal number of at most 38 digits, as units and a scale.
pub(crate) fn read(text: &str) -> Option<(i128, i32)> {
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let units: i128 = format!("{whole}{fraction}").parse().ok()?;
    let scale =
        i32::try_from(fraction.len()).ok()?.checked_sub(exponent.parse::<i16>().ok()?.into())?;
    (units.unsigned_abs() < POWERS[38] as u128).then_some((units, scale))
}

/// The narrowest type of a written number, and the number's units in that type.
pub(crate) fn literal(text: &str) -> Option<(i128, ColumnType)> {
    let (units, scale) = read(text)?;
    let units = shift(i256::from_i128(units), (-scale).max(0), Rounding::Nearest)?.to_i128()?;
    let length = units.unsigned_abs().checked_ilog10().map_or(1, |log| log as i32 + 1);
    let (precision, scale) = (length.max(scale), scale.max(0));
    let data_type = ColumnType::Numeric { precision: precision as u8, scale: scale as i8 };
    (precision <= MAX_DIGITS.into()).then_some((units, data_type))
}
