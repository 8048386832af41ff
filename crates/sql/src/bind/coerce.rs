//! Typed expressions, casts and constant folding.

use arrow::datatypes::Field;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::{Cast, Expr, lit};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType::{self, *};

use super::{Binder, format_1, sums};
use crate::Zone;
use crate::functions::{Former, Function, Kernel, Sorting, cast_scalar, no_equality, numeric};
use crate::lower::{checked, evaluate_constant, is_foldable, parameter_index};
use crate::types::{
    Context, as_numeric, can_cast, common_type, digits, is_float, is_integer, is_text, is_time,
    type_name,
};
use crate::value::refusal_of_time;

/// The first guess at a numeric parameter. Its statement is bound again for a value's own digits.
const NUMERIC_PARAMETER: ColumnType = Numeric { precision: 38, scale: 16 };

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Typed {
    pub(super) expr: Expr,
    /// `None` for a string constant, NULL or parameter that takes its type from its context.
    /// Without one it is text.
    pub(super) data_type: Option<ColumnType>,
}

impl Typed {
    pub(super) fn new(expr: Expr, data_type: ColumnType) -> Self {
        Self { expr, data_type: Some(data_type) }
    }

    pub(super) fn untyped(text: Option<String>) -> Self {
        Self { expr: lit(ScalarValue::Utf8(text)), data_type: None }
    }

    pub(super) fn parameter(name: String, data_type: Option<ColumnType>) -> Self {
        let field = Field::new("", data_type.unwrap_or(Text).arrow(), true);
        Self {
            expr: Expr::Placeholder(Placeholder::new_with_field(name, Some(field.into()))),
            data_type,
        }
    }

    /// The number that a text spells, in its narrowest numeric type.
    pub(super) fn numeric(text: &str) -> Option<Self> {
        let (units, data_type @ Numeric { precision, scale }) = numeric::literal(text)? else {
            return None;
        };
        Some(Self::new(lit(ScalarValue::Decimal128(Some(units), precision, scale)), data_type))
    }

    /// The value of an expression whose operands may all be constants. One that fails is left as
    /// it is, since a CASE may never reach it.
    pub(super) fn folded(expr: Expr, data_type: ColumnType) -> Self {
        let value =
            is_foldable(&expr).then(|| evaluate_constant(&checked(expr.clone(), data_type)).ok());
        Self::new(value.flatten().filter(crate::wide::fits_in_plan).map_or(expr, lit), data_type)
    }

    /// A call of one of our functions.
    pub(super) fn call(kernel: Kernel, args: Vec<Expr>, returns: ColumnType) -> Self {
        Self::folded(Function { kernel, returns }.call(args), returns)
    }

    pub(super) fn type_or_text(&self) -> ColumnType {
        self.data_type.unwrap_or(Text)
    }

    pub(super) fn type_name(&self) -> String {
        self.data_type.map_or("unknown".into(), type_name)
    }

    pub(super) fn constant(&self) -> Option<&ScalarValue> {
        self.expr.as_literal()
    }

    pub(super) fn constant_text(&self) -> Option<&str> {
        self.constant()?.try_as_str()?
    }

    pub(super) fn check_comparable(&self) -> Result<()> {
        let of = self.type_or_text();
        if of.element().unwrap_or(of) == Json { Err(no_equality()) } else { Ok(()) }
    }

    /// The value in the form in which Arrow orders it as PostgreSQL does.
    pub(super) fn comparable(self) -> Expr {
        match self.data_type {
            Some(Interval) => Self::call(Kernel::Justify, vec![self.expr], Interval).expr,
            Some(AnyNumeric) => Self::call(Kernel::Canonical, vec![self.expr], AnyNumeric).expr,
            Some(nested) if nested.is_nested() => {
                Self::call(Kernel::Sorting(Sorting::Key), vec![self.expr], Text).expr
            }
            _ => self.expr,
        }
    }
}

/// The one of some values that `pick` takes by Arrow's order. Intervals, arrays and documents go by
/// their ranks, so that the one that is picked stays as it was written.
pub(super) fn picked(
    values: Vec<Expr>,
    data_type: ColumnType,
    pick: impl FnOnce(Vec<Expr>) -> Expr,
) -> Typed {
    let (there, of_rank, back) = match data_type {
        Interval => {
            (Kernel::IntervalRank, Numeric { precision: 38, scale: 0 }, Kernel::IntervalOfRank)
        }
        _ if data_type.is_nested() => {
            (Kernel::Sorting(Sorting::Rank), Text, Kernel::Sorting(Sorting::OfRank))
        }
        _ => return Typed::folded(pick(values), data_type),
    };
    let rank = |value| Typed::call(there, vec![value], of_rank).expr;
    let rank = Typed::folded(pick(values.into_iter().map(rank).collect()), of_rank);
    Typed::call(back, vec![rank.expr], data_type)
}

pub(super) fn null_of(data_type: ColumnType) -> Expr {
    lit(ScalarValue::try_new_null(&data_type.arrow()).unwrap_or(ScalarValue::Null))
}

impl Binder<'_> {
    /// Converts a value whose cast is known to be allowed.
    pub(super) fn convert(&mut self, value: Typed, to: ColumnType) -> Result<Expr> {
        self.convert_in(value, to, Context::Implicit)
    }

    pub(super) fn convert_in(
        &mut self,
        value: Typed,
        to: ColumnType,
        context: Context,
    ) -> Result<Expr> {
        let (zone, explicit) = (self.zone, context == Context::Explicit);
        if let Some(interval) = self.interval_of_format_1(&value, to) {
            return Ok(interval);
        }
        let from = match (value.data_type, &value.expr) {
            (None, Expr::Placeholder(parameter)) => {
                let inferred = match to {
                    Numeric { .. } if context == Context::Implicit => NUMERIC_PARAMETER,
                    Varchar { .. } => Varchar { max_chars: None },
                    _ => to,
                };
                let known =
                    self.parameters[parameter_index(&parameter.id)?].get_or_insert(inferred);
                let typed = Typed::parameter(parameter.id.clone(), Some(*known));
                return self.cast(typed, to, context);
            }
            (None, Expr::Literal(text, _)) => {
                let refusal = || refusal_of_time(text.try_as_str()??).filter(|_| is_time(to));
                let zone = self.zone_of_constants()?;
                return cast_scalar(text, to, zone, explicit).map(lit).map_err(|error| {
                    refusal().filter(|_| error.code == Code::INVALID_DATETIME).unwrap_or(error)
                });
            }
            _ => value.type_or_text(),
        };
        // A plan names a zone only where it matters.
        let is_zoned = |of: ColumnType| of.element().unwrap_or(of) == TimestampTz;
        let zone = if is_zoned(from) || is_zoned(to) { zone } else { Zone::UTC };
        let limits_length = matches!(to, Varchar { max_chars: Some(_) }) && from != to;
        let widens = match to {
            Int | BigInt => is_integer(from) && can_cast(from, to, Context::Implicit),
            Double => is_integer(from) || from == Real,
            _ => false,
        };
        Ok(if from.arrow() == to.arrow() && !limits_length {
            value.expr
        } else if self.format_1 && is_float(from) && is_text(to) {
            let text = Typed::call(Kernel::Former(Former::ToText), vec![value.expr], Text);
            self.convert_in(text, to, context)?
        } else if let Some(Ok(constant)) =
            value.constant().map(|it| cast_scalar(it, to, zone, explicit))
        {
            lit(constant)
        } else if to == AnyNumeric && digits(from).is_some() {
            sums::any(self.numeric_of(value, context)?)
        } else if widens {
            Expr::Cast(Cast::new(Box::new(value.expr), to.arrow()))
        } else {
            let explicit = explicit && limits_length;
            Function { kernel: Kernel::Cast { zone, explicit }, returns: to }.call(vec![value.expr])
        })
    }

    /// Converts a value, if its context allows that.
    pub(super) fn cast(&mut self, value: Typed, to: ColumnType, context: Context) -> Result<Expr> {
        if value.data_type.is_some_and(|from| !can_cast(from, to, context)) {
            let message = format!("cannot cast type {} to {}", value.type_name(), type_name(to));
            return Err(Code(*b"42846").error(message));
        }
        self.convert_in(value, to, context)
    }

    /// Converts a value to the numeric type that loses least of it.
    pub(super) fn numeric_of(&mut self, value: Typed, context: Context) -> Result<Typed> {
        if let Some(number) = value.constant_text().and_then(|text| Typed::numeric(text.trim())) {
            return Ok(number);
        }
        let to = match (value.data_type.map_or(AnyNumeric, as_numeric), &value.expr) {
            (_, Expr::Placeholder(_)) if value.data_type.is_none() => NUMERIC_PARAMETER,
            (AnyNumeric, _) if self.format_1 => format_1::NUMERIC,
            (to, _) => to,
        };
        Ok(Typed::new(self.cast(value, to, context)?, to))
    }

    /// The same for an operand, which PostgreSQL casts to `numeric` too.
    pub(super) fn numeric_operand(&mut self, value: Typed) -> Result<Typed> {
        self.note_implied(&value, AnyNumeric)?;
        self.numeric_of(value, Context::Implicit)
    }

    /// Gives a value without a type that of its neighbour, less any limit on length or digits.
    pub(super) fn adopt(&mut self, value: Typed, neighbour: ColumnType) -> Result<Typed> {
        if let (None, Expr::Placeholder(parameter)) = (value.data_type, &value.expr)
            && let known @ Some(_) = self.parameters[parameter_index(&parameter.id)?]
        {
            // An earlier use of it in the same construct has decided.
            return Ok(Typed::parameter(parameter.id.clone(), known));
        }
        let is_null = value.constant().is_some_and(ScalarValue::is_null);
        match (value.data_type, neighbour) {
            (Some(_), _) => Ok(value),
            (None, Numeric { .. }) if !is_null => self.numeric_of(value, Context::Implicit),
            (None, Varchar { .. }) => Ok(Typed::new(self.convert(value, Text)?, Text)),
            (None, _) => Ok(Typed::new(self.convert(value, neighbour)?, neighbour)),
        }
    }

    /// Converts values to the type that they have in common.
    pub(super) fn unify(
        &mut self,
        values: Vec<Typed>,
        construct: &str,
    ) -> Result<(Vec<Expr>, ColumnType)> {
        let first = self.common_of(&values, construct)?;
        let values =
            values.into_iter().map(|value| self.adopt(value, first)).collect::<Result<Vec<_>>>()?;
        let common = match (first, self.common_of(&values, construct)?) {
            // The first value that had a type decides.
            (Varchar { .. }, Text) => Varchar { max_chars: None },
            (_, common) => common,
        };
        let exprs = values.into_iter().map(|value| self.implied_cast(value, common));
        Ok((exprs.collect::<Result<_>>()?, common))
    }

    pub(super) fn boolean(&mut self, value: Typed, construct: &str) -> Result<Expr> {
        if value.data_type.is_some_and(|data_type| data_type != Boolean) {
            return Err(wrong_argument(construct, Boolean, &value));
        }
        self.convert(value, Boolean)
    }

    fn common_of(&self, values: &[Typed], construct: &str) -> Result<ColumnType> {
        let mut types = values.iter().filter_map(|value| value.data_type);
        let first = types.next().unwrap_or(Text);
        types.try_fold(first, |a, b| {
            self.as_of_format(common_type(a, b), a, b).ok_or_else(|| {
                let (a, b) = (type_name(a), type_name(b));
                Code::DATATYPE_MISMATCH
                    .error(format!("{construct} types {a} and {b} cannot be matched"))
            })
        })
    }
}

pub(super) fn wrong_argument(construct: &str, wanted: ColumnType, value: &Typed) -> Error {
    let found = value.type_name();
    Code::DATATYPE_MISMATCH
        .error(format!("argument of {construct} must be type {wanted}, not type {found}"))
}
