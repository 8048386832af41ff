//! Constants, operators and functions of numbers.
//!
//! A numeric result is a `numeric(p,s)` wherever all its values have one scale that is known here,
//! since that is computed in 128-bit integers. Any other carries each value's own scale.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Operator, lit};
use tidemark_base::{Error, Result};
use tidemark_catalog::ColumnType::{self, *};

use super::{Binder, Typed};
use crate::functions::{Arithmetic, Kernel, Math, Rounding};
use crate::types::{
    Context, MAX_DIGITS, digits, is_exact, is_float, is_integer, is_number, numeric, operand_type,
};

/// A result that may need more than 38 digits is still a `numeric(38,s)` up to this scale. That
/// leaves it 22 digits before the point, and it fails beyond them.
const MAX_CAPPED_SCALE: u8 = 16;

/// The type for results with this many digits before and after the point.
fn holding(whole: u8, scale: u8) -> ColumnType {
    match whole + scale <= MAX_DIGITS || scale <= MAX_CAPPED_SCALE {
        true => numeric(whole, scale),
        false => AnyNumeric,
    }
}

/// The type of `a op b`. Constants are computed only once, so their results are never capped.
fn result_type(op: Arithmetic, a: &Typed, b: &Typed) -> ColumnType {
    let are_constant = a.constant().is_some() && b.constant().is_some();
    let Some((a, b)) = digits(a.type_or_text()).zip(digits(b.type_or_text())) else {
        return AnyNumeric;
    };
    let (whole, scale) = match op {
        Arithmetic::Add | Arithmetic::Subtract => (a.0.max(b.0) + 1, a.1.max(b.1)),
        Arithmetic::Remainder => (a.0.min(b.0), a.1.max(b.1)),
        Arithmetic::Multiply => (a.0 + b.0, a.1 + b.1),
        Arithmetic::Divide => return AnyNumeric,
    };
    if are_constant && whole + scale > MAX_DIGITS { AnyNumeric } else { holding(whole, scale) }
}

impl Binder<'_> {
    /// A written number takes the first type that holds it: `integer`, `bigint`, `numeric`.
    pub(super) fn number(&mut self, text: &str) -> Result<Typed> {
        let text = text.replace('_', "");
        if let Ok(value) = text.parse::<i32>() {
            return Ok(Typed::new(lit(value), Int));
        }
        if let Ok(value) = text.parse::<i64>() {
            return Ok(Typed::new(lit(value), BigInt));
        }
        match Typed::numeric(&text) {
            Some(number) => Ok(number),
            None if self.format_1 => self.long_number_of_format_1(text),
            None => self.numeric_of(Typed::untyped(Some(text)), Context::Implicit),
        }
    }

    /// An operator between exact numbers, as numerics.
    pub(super) fn numeric_arithmetic(
        &mut self,
        left: Typed,
        op: Arithmetic,
        right: Typed,
    ) -> Result<Typed> {
        let left = self.numeric_operand(left)?;
        let right = self.numeric_operand(right)?;
        let returns = match result_type(op, &left, &right) {
            AnyNumeric if self.format_1 => super::format_1::result_type(op, &left, &right),
            returns => returns,
        };
        Ok(Typed::call(Kernel::Arithmetic(op), vec![left.expr, right.expr], returns))
    }

    pub(super) fn of_numbers(&mut self, name: &str, args: &[Typed]) -> Result<Option<Typed>> {
        let first = args.first().and_then(|arg| arg.data_type).unwrap_or(Double);
        let rounding = match name {
            "round" => Some(Rounding::Nearest),
            "trunc" => Some(Rounding::TowardZero),
            "floor" => Some(Rounding::Down),
            "ceil" | "ceiling" => Some(Rounding::Up),
            _ => None,
        };
        // Of a function that has both forms, integers alone call the one for doubles.
        let types = args.iter().filter_map(|arg| arg.data_type);
        let are_numeric = !types.clone().any(is_float) && !types.clone().all(is_integer);
        match (name, args, rounding, Math::named(name)) {
            ("pi", [], ..) => Ok(Some(Typed::new(lit(std::f64::consts::PI), Double))),
            ("abs", ..) if is_number(first) => self.ours(Kernel::Abs, args, &[first], first),
            ("mod", [a, b], ..) => {
                self.arithmetic(a.clone(), Operator::Modulo, b.clone()).map(Some)
            }
            (.., Some(rounding), _) if args.len() == 2 || are_numeric => {
                self.round_numeric(rounding, args)
            }
            (.., Some(rounding), _) => {
                self.ours(Kernel::Math(Math::Round(rounding)), args, &[Double], Double)
            }
            ("power" | "pow", [_, _], ..) if are_numeric => self
                .of_numerics(self.since_5(name)?.map_or(Kernel::Power, Kernel::NumericPower), args),
            ("power" | "pow", ..) => {
                self.ours(self.kernel_of_format(Kernel::Power), args, &[Double, Double], Double)
            }
            ("log", [_, _], ..) => self.of_numerics(Kernel::Logarithm, args),
            ("div", [_, _], ..) => self.of_numerics(Kernel::WholeQuotient, args),
            ("scale", ..) => self.ours(Kernel::Scale, args, &[AnyNumeric], Int),
            ("trim_scale", ..) => self.ours(Kernel::Canonical, args, &[AnyNumeric], AnyNumeric),
            ("min_scale", ..) => match self.of_numbers("trim_scale", args)? {
                Some(trimmed) => self.of_numbers("scale", &[trimmed]),
                None => Ok(None),
            },
            ("width_bucket", [_, _, _, _], ..) => self.width_bucket(args),
            ("width_bucket", [_, _], ..) => Err(Error::unsupported("width_bucket of an array")),
            ("atan2", ..) => {
                self.ours(self.kernel_of_format(Kernel::Atan2), args, &[Double, Double], Double)
            }
            (_, [_], _, Some(function)) if are_numeric && function.is_for_numerics() => {
                self.of_numerics(Kernel::Math(function), args)
            }
            (.., Some(function)) => {
                self.ours(self.kernel_of_format(Kernel::Math(function)), args, &[Double], Double)
            }
            _ => Ok(None),
        }
    }

    /// A function whose arguments and result are all numerics.
    fn of_numerics(&mut self, kernel: Kernel, args: &[Typed]) -> Result<Option<Typed>> {
        if !args.iter().all(|arg| arg.data_type.is_none_or(is_exact)) {
            return Ok(None);
        }
        if self.format_1 {
            return self.through_floats_of_format_1(kernel, args);
        }
        let args = args.iter().map(|arg| Ok(self.numeric_operand(arg.clone())?.expr));
        let value = Typed::call(kernel, args.collect::<Result<_>>()?, AnyNumeric);
        let returns = if kernel == Kernel::Math(Math::Sign) { numeric(1, 0) } else { AnyNumeric };
        Ok(Some(Typed::new(self.convert(value, returns)?, returns)))
    }

    fn width_bucket(&mut self, args: &[Typed]) -> Result<Option<Typed>> {
        let mut types = args[..3].iter().filter_map(|arg| arg.data_type);
        let common = types.try_fold(SmallInt, |a, b| self.operand_type(a, b));
        let common = common.filter(|&it| is_exact(it) && !is_integer(it)).unwrap_or(Double);
        self.ours(Kernel::WidthBucket, args, &[common, common, common, Int], Int)
    }

    fn round_numeric(&mut self, rounding: Rounding, args: &[Typed]) -> Result<Option<Typed>> {
        let places = match (rounding, &args[1..]) {
            (_, []) => Some(vec![lit(0)]),
            (Rounding::Nearest | Rounding::TowardZero, places) => self.arguments(places, &[Int])?,
            _ => None,
        };
        let exact = args[0].data_type.is_none_or(is_exact);
        let Some(places) = places.filter(|_| exact).map(|mut it| it.remove(0)) else {
            return Ok(None);
        };
        let value = self.numeric_operand(args[0].clone())?;
        let (own, is_constant) = (digits(value.type_or_text()), value.constant().is_some());
        let scale = match places.as_literal() {
            Some(ScalarValue::Int32(Some(places))) => Some((*places).clamp(0, 100) as u8),
            _ => None,
        };
        let returns = match (own, scale) {
            (Some(own), _) if self.format_1 => super::format_1::rounded_type(own, scale),
            (Some((whole, _)), Some(scale)) if whole + scale < MAX_DIGITS || !is_constant => {
                holding(whole + 1, scale)
            }
            // Whoever names the places wants a column of that scale, which every client can hold.
            (None, Some(scale)) if args.len() == 2 && !is_constant => holding(MAX_DIGITS, scale),
            _ => AnyNumeric,
        };
        let computed = if own.is_some() { returns } else { AnyNumeric };
        let rounded = Typed::call(Kernel::Round(rounding), vec![value.expr, places], computed);
        Ok(Some(Typed::new(self.convert(rounded, returns)?, returns)))
    }

    /// The type in which an operator works.
    pub(super) fn operand_type(&self, a: ColumnType, b: ColumnType) -> Option<ColumnType> {
        self.as_of_format(operand_type(a, b), a, b)
    }
}
