//! Functions of `double precision`, with PostgreSQL's errors outside their domains.

use std::cmp::Ordering;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::Float64Type;
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Result};
use tidemark_catalog::ColumnType;

use super::arithmetic::float_result;
use super::{Rounding, finish, map};

const INVALID_LOGARITHM: Code = Code(*b"2201E");
const INVALID_POWER: Code = Code(*b"2201F");

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Math {
    Round(Rounding),
    Sign,
    Sqrt,
    Cbrt,
    Exp,
    Ln,
    Log10,
    Sin,
    Cos,
    Tan,
    Asin,
    Acos,
    Atan,
    Degrees,
    Radians,
}

type Form = fn(f64) -> f64;

const NAMES: [(&str, Math); 15] = [
    ("sign", Math::Sign),
    ("sqrt", Math::Sqrt),
    ("cbrt", Math::Cbrt),
    ("exp", Math::Exp),
    ("ln", Math::Ln),
    ("log10", Math::Log10),
    ("log", Math::Log10),
    ("sin", Math::Sin),
    ("cos", Math::Cos),
    ("tan", Math::Tan),
    ("asin", Math::Asin),
    ("acos", Math::Acos),
    ("atan", Math::Atan),
    ("degrees", Math::Degrees),
    ("radians", Math::Radians),
];

impl Math {
    pub(crate) fn named(name: &str) -> Option<Self> {
        NAMES.iter().find(|entry| entry.0 == name).map(|entry| entry.1)
    }

    pub(crate) fn is_for_numerics(self) -> bool {
        matches!(self, Self::Sign | Self::Sqrt | Self::Exp | Self::Ln | Self::Log10)
    }

    /// The C library's form and the one that gives the nearest double, if they can differ.
    fn forms(self) -> Option<[Form; 2]> {
        Some(match self {
            Self::Cbrt => [cube_root, pxfm::f_cbrt],
            Self::Exp => [f64::exp, pxfm::f_exp],
            Self::Ln => [f64::ln, pxfm::f_log],
            Self::Log10 => [f64::log10, pxfm::f_log10],
            Self::Sin => [f64::sin, pxfm::f_sin],
            Self::Cos => [f64::cos, pxfm::f_cos],
            Self::Tan => [f64::tan, pxfm::f_tan],
            Self::Asin => [f64::asin, pxfm::f_asin],
            Self::Acos => [f64::acos, pxfm::f_acos],
            Self::Atan => [f64::atan, pxfm::f_atan],
            _ => return None,
        })
    }

    pub(crate) fn has_two_forms(self) -> bool {
        self.forms().is_some()
    }

    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Round(rounding) => rounding.name(),
            _ => NAMES.iter().find(|entry| entry.1 == self).map_or("", |entry| entry.0),
        }
    }
}

pub(super) fn unary(function: Math, is_nearest: bool, array: &ArrayRef) -> Result<ArrayRef> {
    let form =
        function.forms().map_or(std::convert::identity as Form, |it| it[usize::from(is_nearest)]);
    fn total(array: &ArrayRef, f: impl Fn(f64) -> f64) -> Result<ArrayRef> {
        Ok(finish::<Float64Type>(array.as_primitive::<Float64Type>().unary(f)))
    }
    let partial = |f: &dyn Fn(f64) -> Result<f64>| {
        let checked = |x: f64| float_result(f(x)?, x.is_finite(), false);
        map::<Float64Type, Float64Type>(array, ColumnType::Double, checked)
    };
    let within = |x: f64, limit: f64| match x.abs() > limit {
        true => Err(Code::OUT_OF_RANGE.error("input is out of range")),
        false => Ok(x),
    };
    match function {
        Math::Round(Rounding::Nearest) => total(array, f64::round_ties_even),
        Math::Round(Rounding::TowardZero) => total(array, f64::trunc),
        Math::Round(Rounding::Down) => total(array, f64::floor),
        Math::Round(Rounding::Up) => total(array, f64::ceil),
        Math::Sign => total(array, |x| f64::from(i8::from(x > 0.0) - i8::from(x < 0.0))),
        Math::Cbrt | Math::Atan => total(array, form),
        Math::Radians => partial(&|x| float_result(x.to_radians(), false, x != 0.0)),
        Math::Degrees => partial(&|x| Ok(x / 1f64.to_radians())),
        Math::Sqrt => partial(&|x| check_root(x < 0.0).map(|()| x.sqrt())),
        Math::Exp => partial(&|x| float_result(form(x), x.is_finite(), x.is_finite())),
        Math::Ln | Math::Log10 => partial(&|x| positive(x).map(form)),
        Math::Sin | Math::Cos | Math::Tan => partial(&|x| within(x, f64::MAX).map(form)),
        Math::Asin | Math::Acos => partial(&|x| within(x, 1.0).map(form)),
    }
}

/// The C library's, for graphs of format 2. Rust links a `cbrt` of its own, whose last digit can
/// differ, so this calls the library's by its other name.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[allow(unsafe_code)]
fn cube_root(x: f64) -> f64 {
    // SAFETY: this is its declaration in `math.h`, and it takes any double.
    unsafe extern "C" {
        safe fn cbrtf64(x: f64) -> f64;
    }
    cbrtf64(x)
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
fn cube_root(x: f64) -> f64 {
    x.cbrt()
}

fn positive(x: f64) -> Result<f64> {
    check_logarithm(x.partial_cmp(&0.0)).map(|()| x)
}

/// Takes how the argument compares with zero.
pub(crate) fn check_logarithm(sign: Option<Ordering>) -> Result<()> {
    Err(INVALID_LOGARITHM.error(match sign {
        Some(Ordering::Equal) => "cannot take logarithm of zero",
        Some(Ordering::Less) => "cannot take logarithm of a negative number",
        _ => return Ok(()),
    }))
}

pub(crate) fn check_root(is_negative: bool) -> Result<()> {
    match is_negative {
        true => Err(INVALID_POWER.error("cannot take square root of a negative number")),
        false => Ok(()),
    }
}

pub(crate) fn check_power(inverts_zero: bool, is_complex: bool) -> Result<()> {
    Err(INVALID_POWER.error(match (inverts_zero, is_complex) {
        (true, _) => "zero raised to a negative power is undefined",
        (_, true) => "a negative number raised to a non-integer power yields a complex result",
        _ => return Ok(()),
    }))
}

pub(super) fn power(base: f64, exponent: f64, form: fn(f64, f64) -> f64) -> Result<f64> {
    let is_fraction = exponent.is_finite() && exponent.fract() != 0.0;
    check_power(base == 0.0 && exponent < 0.0, base < 0.0 && is_fraction)?;
    let finite = base.is_finite() && exponent.is_finite();
    float_result(form(base, exponent), finite, finite && base != 0.0)
}
