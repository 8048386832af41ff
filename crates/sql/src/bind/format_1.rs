//! The numerics of format 1, in which every column had one scale, and its intervals.
//!
//! A view of that format has state, and no stored graph. To keep that state its query is bound once
//! more to the plan that wrote it. Nothing else uses these rules.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, Operator, lit};
use tidemark_base::Result;
use tidemark_catalog::ColumnType::{self, *};

use super::{Binder, Typed};
use crate::functions::{Arithmetic, Former, Kernel, Math};
use crate::types::{MAX_DIGITS, digits, numeric, operand_type};
use crate::value::interval_format_1;

const QUOTIENT_SCALE: u8 = 16;
/// What stood for `numeric` without a scale.
pub(super) const NUMERIC: ColumnType =
    Numeric { precision: MAX_DIGITS, scale: QUOTIENT_SCALE as i8 };

pub(super) fn result_type(op: Arithmetic, a: &Typed, b: &Typed) -> ColumnType {
    let [a, b] = [a, b].map(|it| digits(it.type_or_text()).unwrap_or_default());
    let inexact_scale = a.1.max(b.1).max(QUOTIENT_SCALE);
    match op {
        Arithmetic::Multiply => numeric(a.0 + b.0, inexact_scale.min(a.1 + b.1)),
        Arithmetic::Divide => numeric(MAX_DIGITS, inexact_scale),
        _ => numeric(MAX_DIGITS, a.1.max(b.1)),
    }
}

pub(super) fn rounded_type((whole, scale): (u8, u8), places: Option<u8>) -> ColumnType {
    let most = (MAX_DIGITS - whole).max(scale).max(6);
    numeric(whole + 1, places.map_or(scale, |places| places.min(most)))
}

impl Binder<'_> {
    /// The type that stands for `common`, which `a` and `b` have in common.
    pub(super) fn as_of_format(
        &self,
        common: Option<ColumnType>,
        a: ColumnType,
        b: ColumnType,
    ) -> Option<ColumnType> {
        match (common, digits(a), digits(b)) {
            (Some(AnyNumeric), Some(a), Some(b)) if self.format_1 => {
                Some(numeric(a.0.max(b.0), a.1.max(b.1)))
            }
            (Some(AnyNumeric), ..) if self.shares_scales => operand_type(a, b),
            _ => common,
        }
    }

    pub(super) fn kernel_of_format(&self, kernel: Kernel) -> Kernel {
        Kernel::Former(match kernel {
            Kernel::Math(Math::Cbrt) if self.format_1 => Former::Cbrt,
            Kernel::Math(Math::Radians) if self.format_1 => Former::Radians,
            Kernel::FromUnixSeconds if self.format_1 => Former::FromUnixSeconds,
            _ if self.format_1 => return kernel,
            Kernel::Math(it) if it.has_two_forms() => return Kernel::NearestMath(it),
            Kernel::Power => return Kernel::NearestPower,
            Kernel::Atan2 => return Kernel::NearestAtan2,
            _ => return kernel,
        })
    }

    pub(super) fn interval_of_format_1(&self, value: &Typed, to: ColumnType) -> Option<Expr> {
        let text = value.constant_text().filter(|_| self.format_1 && to == Interval)?;
        let interval = interval_format_1::parse(text.trim_ascii())?;
        Some(lit(ScalarValue::IntervalMonthDayNano(Some(interval))))
    }

    pub(super) fn long_number_of_format_1(&mut self, text: String) -> Result<Typed> {
        Ok(Typed::new(self.convert(Typed::untyped(Some(text)), Double)?, Double))
    }

    pub(super) fn through_floats_of_format_1(
        &mut self,
        kernel: Kernel,
        args: &[Typed],
    ) -> Result<Option<Typed>> {
        let Some(args) = self.arguments(args, &vec![Double; args.len()])? else { return Ok(None) };
        let value = if kernel == Kernel::Logarithm {
            let ln =
                |at: usize| Typed::call(Kernel::Math(Math::Ln), vec![args[at].clone()], Double);
            self.arithmetic(ln(1), Operator::Divide, ln(0))?
        } else {
            Typed::call(kernel, args, Double)
        };
        let returns = if kernel == Kernel::Math(Math::Sign) { numeric(1, 0) } else { NUMERIC };
        Ok(Some(Typed::new(self.convert(value, returns)?, returns)))
    }
}
