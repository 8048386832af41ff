//! Sums, and the aggregates that follow from sums. All are exact until their result is rounded.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::functions_aggregate::{all_default_aggregate_functions, sum};
use datafusion::logical_expr::{Expr, Operator, cast, lit};
use tidemark_base::{Error, Result};
use tidemark_catalog::ColumnType::*;

use super::aggregate::{Clauses, distinct_key};
use super::coerce::null_of;
use super::grouping::collect;
use super::scalar::interval_parts;
use super::{Binder, Typed, format_1, refuse};
use crate::functions::{Arithmetic, Function, Kernel, Rounding, exact_aggregate};
use crate::types::{Context, MAX_DIGITS, digits, is_exact, is_float, numeric};
use crate::{Zone, extreme};

/// A sum's type has room for ten to the power of this many rows.
const ROW_DIGITS: u8 = 10;
/// A CASE whose results have more scales than this is summed value by value.
const MAX_SCALES_APART: usize = 3;

const OF_PAIRS: &str = "corr covar_pop covar_samp regr_slope regr_intercept regr_count regr_r2 \
    regr_avgx regr_avgy regr_sxx regr_syy regr_sxy";

/// A variance or standard deviation: its plain name, and whether it is of a sample.
fn spread(name: &str) -> Option<(&'static str, bool)> {
    Some(match name {
        "variance" | "var_samp" => ("var", true),
        "stddev" | "stddev_samp" => ("stddev", true),
        "var_pop" => ("var_pop", false),
        "stddev_pop" => ("stddev_pop", false),
        _ => return None,
    })
}

pub(super) fn is_of_sums(name: &str) -> bool {
    matches!(name, "sum" | "avg")
        || spread(name).is_some()
        || OF_PAIRS.split(' ').any(|known| known == name)
}

impl Binder<'_> {
    /// Absent if the aggregate takes no such arguments.
    pub(super) fn of_sums(
        &mut self,
        name: &str,
        args: &[Typed],
        clauses: &Clauses,
    ) -> Result<Option<Typed>> {
        match (name, args, spread(name)) {
            ("sum", [value], _) => self.sum(value, clauses),
            ("avg", [value], _) if value.data_type.is_some_and(is_float) => {
                self.of_doubles(name, args, clauses)
            }
            ("avg", [value], _) => {
                let Some(mut sum) = self.sum(value, clauses)? else { return Ok(None) };
                if sum.data_type == Some(BigInt) {
                    sum = self.numeric_of(sum, Context::Implicit)?;
                }
                self.arithmetic(sum, Operator::Divide, clauses.count_values(value)).map(Some)
            }
            (_, [value], Some((name, of_sample))) if value.data_type.is_some_and(is_exact) => {
                if self.format_1 {
                    let spread = self.of_doubles(name, args, clauses)?;
                    let exact = spread.map(|it| self.convert(it, format_1::NUMERIC)).transpose()?;
                    return Ok(exact.map(|exact| Typed::new(exact, format_1::NUMERIC)));
                }
                let kernel = Kernel::Spread { of_sample, is_deviation: name.starts_with("stddev") };
                self.exact_spread(kernel, value, clauses).map(Some)
            }
            (_, [_], Some((name, _))) => self.of_doubles(name, args, clauses),
            ("sum" | "avg", ..) | (.., Some(_)) => Ok(None),
            (_, [_, _], _) => self.of_doubles(name, args, clauses),
            _ => Ok(None),
        }
    }

    fn of_doubles(
        &mut self,
        name: &str,
        args: &[Typed],
        clauses: &Clauses,
    ) -> Result<Option<Typed>> {
        let Some(mut args) = self.arguments(args, &vec![Double; args.len()])? else {
            return Ok(None);
        };
        // A view's own keys already take -0 for 0, but only for a lone argument.
        if clauses.distinct && !self.format_1 && (!self.for_view || args.len() > 1) {
            args = args.into_iter().map(|arg| distinct_key(Typed::new(arg, Double))).collect();
        }
        let missing = || Error::internal(format!("no aggregate {name}"));
        let call = if self.format_1 {
            let function =
                all_default_aggregate_functions().into_iter().find(|it| it.name() == name);
            clauses.apply(function.ok_or_else(missing)?, args)
        } else {
            clauses.apply_exact(exact_aggregate(name).ok_or_else(missing)?, args)
        };
        Ok(Some(match name {
            "regr_count" => Typed::new(cast(call, BigInt.arrow()), BigInt),
            _ => Typed::new(call, Double),
        }))
    }

    fn sum(&mut self, value: &Typed, clauses: &Clauses) -> Result<Option<Typed>> {
        let sum = |value| clauses.apply_exact(sum::sum_udaf(), vec![value]);
        Ok(Some(match value.data_type {
            Some(SmallInt | Int) => Typed::new(sum(self.convert(value.clone(), BigInt)?), BigInt),
            Some(float @ (Real | Double)) => {
                let total = self.of_doubles("sum", std::slice::from_ref(value), clauses)?;
                let total = total.map(|total| self.convert(total, float)).transpose()?;
                return Ok(total.map(|total| Typed::new(total, float)));
            }
            Some(BigInt | Numeric { .. } | AnyNumeric) => self.numeric_sum(value, clauses)?,
            Some(Time) => {
                let length = Typed::new(self.convert(value.clone(), Interval)?, Interval);
                return self.sum(&length, clauses);
            }
            Some(Interval) => {
                refuse(&[(clauses.distinct, "DISTINCT in a sum of intervals")])?;
                let [months, days, micros] = interval_parts(&value.expr);
                let micros = match self.checks_sums(clauses) {
                    true => sum(micros),
                    false => self.saturating_sum(micros, clauses)?,
                };
                Typed::call(Kernel::MakeInterval, vec![sum(months), sum(days), micros], Interval)
            }
            _ => return Ok(None),
        }))
    }

    /// A view's groups check their sums, but DataFusion's wrap around.
    fn checks_sums(&self, clauses: &Clauses) -> bool {
        self.format_1 || self.for_view && clauses.over.is_none()
    }

    /// A sum of `bigint`s that stops at the ends of that type. It is not NULL for no values.
    fn saturating_sum(&mut self, value: Expr, clauses: &Clauses) -> Result<Expr> {
        let mut total = self.numeric_sum(&Typed::new(value, BigInt), clauses)?;
        for (name, end) in [("least", i64::MAX), ("greatest", i64::MIN)] {
            total = self.scalar(name, vec![total, Typed::new(lit(end), BigInt)])?;
        }
        self.cast(total, BigInt, Context::Explicit)
    }

    fn numeric_sum(&mut self, value: &Typed, clauses: &Clauses) -> Result<Typed> {
        let value = self.numeric_of(value.clone(), Context::Implicit)?;
        let Some((whole, scale)) = digits(value.type_or_text()) else {
            return self.sum_of_any_scales(value, clauses);
        };
        let sum = |value| clauses.apply_exact(sum::sum_udaf(), vec![value]);
        let returns = numeric(whole + ROW_DIGITS, scale);
        if self.checks_sums(clauses) || whole + ROW_DIGITS + scale <= MAX_DIGITS {
            return Ok(Typed::new(sum(value.expr), returns));
        }
        if self.for_view || clauses.distinct {
            let total = self.sum_of_each_value(any(value), clauses)?;
            return Ok(Typed::new(self.convert(total, returns)?, returns));
        }
        let wide = cast(value.expr, DataType::Decimal256(MAX_DIGITS, scale as i8));
        Ok(Typed::new(cast(sum(wide), returns.arrow()), returns))
    }

    fn sum_of_any_scales(&mut self, value: Typed, clauses: &Clauses) -> Result<Typed> {
        if clauses.distinct {
            // Of equal values, the one with the largest scale counts.
            let scale = Typed::call(Kernel::Scale, vec![self.copy(&value)?.expr], Int).expr;
            let max = extreme("max").ok_or_else(|| Error::internal("no max"))?;
            let scale = Clauses { distinct: false, ..clauses.clone() }.apply(max, vec![scale]);
            let total = self.sum_of_each_value(value.comparable(), clauses)?.expr;
            return Ok(Typed::call(
                Kernel::Round(Rounding::Nearest),
                vec![total, scale],
                AnyNumeric,
            ));
        }
        // A window reads the query's keys, which are found later, and only if they are whole.
        let is_aggregate = |expr: &Expr| matches!(expr, Expr::AggregateFunction(_));
        let may_be_key = clauses.over.is_some()
            && self.has_computed_key
            && collect(std::slice::from_ref(&value.expr), is_aggregate).is_empty();
        let parts = if may_be_key { None } else { self.cases_by_scale(&value)? };
        let Some(parts) = parts else {
            return self.sum_of_each_value(value.expr, clauses);
        };
        let sums = parts.iter().map(|part| self.numeric_sum(part, clauses));
        let sums = sums.collect::<Result<_>>()?;
        self.sum_of_sums(sums)
    }

    fn sum_of_each_value(&mut self, value: Expr, clauses: &Clauses) -> Result<Typed> {
        let sum = exact_aggregate("numeric_sum").ok_or_else(|| Error::internal("no sum"))?;
        Ok(Typed::new(clauses.apply_exact(sum, vec![value]), AnyNumeric))
    }

    /// Adds the sums of some sets of rows, each of which is NULL if its set is empty.
    fn sum_of_sums(&mut self, sums: Vec<Typed>) -> Result<Typed> {
        let mut sums = sums.into_iter().map(|sum| Typed::new(any(sum), AnyNumeric));
        let first = sums.next().ok_or_else(|| Error::internal("a sum of no sums"))?;
        sums.try_fold(first, |a, b| {
            let (left, right) = (self.copy(&a)?, self.copy(&b)?);
            let both = self.numeric_arithmetic(left, Arithmetic::Add, right)?;
            self.scalar("coalesce", vec![both, a, b])
        })
    }

    /// Takes `CASE WHEN .. THEN price ELSE 0 END` apart into one CASE for each scale among its
    /// results, with NULL for the others, so that each is summed in 128-bit integers.
    fn cases_by_scale(&mut self, value: &Typed) -> Result<Option<Vec<Typed>>> {
        let (Expr::Case(case), false) = (&value.expr, value.expr.is_volatile()) else {
            return Ok(None);
        };
        let results = case.when_then_expr.iter().map(|arm| &arm.1).chain(&case.else_expr);
        let results = results.map(|result| self.before_cast(result));
        let Some(results) = results.collect::<Option<Vec<_>>>() else { return Ok(None) };
        let mut wholes = std::collections::BTreeMap::new();
        for (whole, scale) in results.iter().filter_map(|it| digits(it.data_type?)) {
            wholes.entry(scale).and_modify(|most| *most = whole.max(*most)).or_insert(whole);
        }
        if !(1..=MAX_SCALES_APART).contains(&wholes.len()) {
            return Ok(None);
        }
        let part = |(scale, whole): (u8, u8)| {
            self.copy(value)?;
            let (mut case, returns) = (case.clone(), numeric(whole, scale));
            let slots = case.when_then_expr.iter_mut().map(|arm| &mut arm.1);
            for (slot, result) in slots.chain(&mut case.else_expr).zip(&results) {
                **slot = match result.data_type.and_then(digits) {
                    Some((_, its)) if its == scale => self.convert(result.clone(), returns)?,
                    _ => null_of(returns),
                };
            }
            Ok(Typed::new(Expr::Case(case), returns))
        };
        wholes.into_iter().map(part).collect::<Result<_>>().map(Some)
    }

    /// The value of one scale, or the NULL, that an expression casts to `numeric`.
    fn before_cast(&mut self, expr: &Expr) -> Option<Typed> {
        match expr {
            Expr::Literal(ScalarValue::Binary(None), _) => Some(Typed::untyped(None)),
            Expr::Literal(value, _) => {
                let text = crate::functions::cast_scalar(value, Text, Zone::UTC, false).ok()?;
                Typed::numeric(text.try_as_str()??)
            }
            Expr::ScalarFunction(call) => match Function::of(expr)?.kernel {
                Kernel::AnyScale { precision, scale } => {
                    Some(Typed::new(call.args[0].clone(), Numeric { precision, scale }))
                }
                _ => None,
            },
            _ => None,
        }
    }

    /// The variance or standard deviation of exact numbers, from their sum and that of their squares.
    fn exact_spread(&mut self, kernel: Kernel, value: &Typed, clauses: &Clauses) -> Result<Typed> {
        let (count, sum) = (clauses.count_values(value), self.numeric_sum(value, clauses)?);
        let factor = match digits(value.type_or_text()) {
            Some((whole, scale)) if 2 * (whole + scale) + ROW_DIGITS <= MAX_DIGITS => {
                self.numeric_of(value.clone(), Context::Implicit)?
            }
            _ => Typed::new(self.convert(value.clone(), AnyNumeric)?, AnyNumeric),
        };
        let again = self.copy(&factor)?;
        let square = self.numeric_arithmetic(factor, Arithmetic::Multiply, again)?;
        let squares = if clauses.distinct {
            // Opposite values have one square, and both count.
            let mut side = |op| {
                let test = self.compare(value.clone(), op, Typed::new(lit(0), Int))?.expr;
                self.numeric_sum(&square, &clauses.only_where(test))
            };
            let sides = vec![side(Operator::Lt)?, side(Operator::GtEq)?];
            self.sum_of_sums(sides)?
        } else {
            self.numeric_sum(&square, clauses)?
        };
        Ok(Typed::call(kernel, vec![count.expr, sum.expr, squares.expr], AnyNumeric))
    }
}

/// A numeric as one without a declared scale.
pub(super) fn any(value: Typed) -> Expr {
    match value.data_type {
        Some(Numeric { precision, scale }) => {
            Typed::call(Kernel::AnyScale { precision, scale }, vec![value.expr], AnyNumeric).expr
        }
        _ => value.expr,
    }
}
