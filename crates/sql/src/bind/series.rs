//! `generate_series`.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Limit, LogicalPlan, Operator, lit};
use datafusion::sql::sqlparser::ast::{self, SelectItem};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType::*;

use super::call::{function_name, has_clauses};
use super::expand::{each, is_set_function};
use super::expr::choose;
use super::from::{Source, aliased};
use super::{Binder, Output, Rows, Typed, filter};
use crate::Zone;
use crate::functions::{Function, Kernel};
use crate::types::{is_exact, is_integer, is_time};
use crate::value::MICROS_PER_DAY;

pub(super) const MAX_VIEW_SERIES: i64 = 20_000;

/// A time as another one, and a constant number of microseconds after that.
fn anchored(time: &Expr) -> (&Expr, i64) {
    let shifted = |time, days: i32, micros: i64, sign: i64| {
        let ((anchor, earlier), days) =
            (anchored(time), i64::from(days).checked_mul(MICROS_PER_DAY)?);
        Some((anchor, days.checked_add(micros)?.checked_mul(sign)?.checked_add(earlier)?))
    };
    let found = match (time, Function::of(time)) {
        (
            Expr::BinaryExpr(BinaryExpr {
                left,
                op: op @ (Operator::Plus | Operator::Minus),
                right,
            }),
            _,
        ) if let Some(ScalarValue::IntervalMonthDayNano(Some(by))) = right.as_literal()
            && by.months == 0 =>
        {
            shifted(
                left,
                by.days,
                by.nanoseconds / 1000,
                if *op == Operator::Plus { 1 } else { -1 },
            )
        }
        (Expr::ScalarFunction(call), Some(Function { kernel, returns })) => {
            match (kernel, &call.args[..]) {
                (Kernel::AddDays, [date, Expr::Literal(ScalarValue::Int32(Some(days)), _)]) => {
                    shifted(date, *days, 0, 1)
                }
                (Kernel::Cast { zone: Zone::UTC, .. }, [time])
                    if matches!(returns, Timestamp | TimestampTz) =>
                {
                    Some(anchored(time))
                }
                _ => None,
            }
        }
        _ => None,
    };
    found.unwrap_or((time, 0))
}

impl Binder<'_> {
    /// For `SELECT generate_series(..), ..` without FROM: the series, and the list that reads it.
    pub(super) fn listed_series(
        &mut self,
        select: &ast::Select,
    ) -> Result<Option<(Source, Vec<SelectItem>)>> {
        const NAME: &str = "generate_series";
        let mut set_calls = 0;
        let _ = ast::visit_expressions(&select.projection, |part| {
            set_calls += usize::from(matches!(part, ast::Expr::Function(call)
                if function_name(&call.name).is_ok_and(|name| is_set_function(&name))));
            ControlFlow::<()>::Continue(())
        });
        // Several go side by side. A view that exists has the others in subqueries.
        let is_plain = (set_calls == 1 || self.tables.is_for_earlier_release() || self.format_1)
            && select.having.is_none()
            && matches!(&select.group_by, ast::GroupByExpr::Expressions(keys, _) if keys.is_empty());
        for (index, item) in select.projection.iter().enumerate() {
            if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item
                && let ast::Expr::Function(call) = expr
                && !has_clauses(call)
                && let ast::FunctionArguments::List(arguments) = &call.args
                && select.from.is_empty()
                && is_plain
                && function_name(&call.name)? == NAME
            {
                let (rows, mut list) = (
                    self.table_function((NAME, &arguments.args), false, None)?,
                    select.projection.clone(),
                );
                let expr = ast::Expr::Identifier(NAME.into());
                list[index] = match item {
                    SelectItem::ExprWithAlias { alias, .. } => {
                        SelectItem::ExprWithAlias { expr, alias: alias.clone() }
                    }
                    _ => SelectItem::UnnamedExpr(expr),
                };
                return Ok(Some((aliased(rows, None, None)?, list)));
            }
        }
        Ok(None)
    }

    /// A series whose length is known before it runs: the first ordinals, each times the step, plus
    /// the start. In a query it may be of any length.
    pub(super) fn counted_series(&mut self, args: &[Typed], name: &str) -> Result<Option<Rows>> {
        let Some([start, end, step]) = self.series(args)? else { return Ok(None) };
        let is_even = match (step.type_or_text(), step.constant()) {
            (Interval, Some(ScalarValue::IntervalMonthDayNano(Some(it)))) => {
                let has_local_days = start.data_type == Some(TimestampTz) && self.zone != Zone::UTC;
                it.months == 0 && (it.days == 0 || !has_local_days)
            }
            (Interval, constant) => constant.is_some(),
            _ => true,
        };
        let is_infinite = |bound: &Typed| {
            use ScalarValue::TimestampMicrosecond as Micros;
            matches!(bound.constant(), Some(Micros(Some(i64::MIN | i64::MAX), _)))
        };
        if !is_even || !self.before_5 && (is_infinite(&start) || is_infinite(&end)) {
            return Ok(None);
        }
        let length = self.length_of([&start, &end, &step])?;
        if length.expr.contains_outer() || self.for_view && length.constant().is_none() {
            return Ok(None);
        }
        let data_type = start.type_or_text();
        let mut plan = self.ordinals(length)?;
        // Its length is constant, except that an outer row's NULL has no series.
        if self.for_view && !self.format_1 && start.expr.contains_outer() {
            plan = filter(plan, anchored(&start.expr).0.clone().is_not_null())?;
        }
        let ordinal = Typed::new(Expr::Column(plan.schema().columns().remove(0)), BigInt);
        let value = self.series_at(start, step, ordinal)?;
        Ok(Some(Rows {
            plan: self.project(plan, vec![(name, value.expr)])?,
            outputs: vec![Output { name: name.into(), data_type, untyped: None }],
        }))
    }

    /// Each value of a series that is made whole for every row.
    pub(super) fn series_value(&mut self, args: &[Typed]) -> Result<Option<Typed>> {
        let Some([start, end, step]) = self.series(args)? else { return Ok(None) };
        let data_type = start.type_or_text();
        let of = |zone, returns, args| {
            each(Function { kernel: Kernel::Series(zone), returns }.call(args), returns)
        };
        if is_time(data_type) {
            let zone = if data_type == TimestampTz { self.zone } else { Zone::UTC };
            return Ok(Some(of(zone, data_type, vec![start.expr, end.expr, step.expr])));
        }
        if is_integer(data_type) {
            let args = [start, end, step].map(|arg| self.convert(arg, BigInt));
            let value = of(Zone::UTC, BigInt, args.into_iter().collect::<Result<_>>()?);
            return Ok(Some(Typed::new(self.convert(value, data_type)?, data_type)));
        }
        let length = self.length_of([&start, &end, &step])?;
        let last = self.arithmetic(length, Operator::Minus, Typed::new(lit(1i64), BigInt))?;
        let ordinal = of(Zone::UTC, BigInt, vec![lit(0i64), last.expr, lit(1i64)]);
        self.series_at(start, step, ordinal).map(Some)
    }

    fn series_at(&mut self, start: Typed, step: Typed, ordinal: Typed) -> Result<Typed> {
        let data_type = start.type_or_text();
        let distance = self.arithmetic(step, Operator::Multiply, ordinal.clone())?;
        let value = self.arithmetic(start.clone(), Operator::Plus, distance)?;
        let value = self.convert(value, data_type)?;
        Ok(match data_type {
            // The first value is the start itself, with its own scale.
            AnyNumeric => {
                choose(vec![ordinal.expr.eq(lit(0i64))], vec![start.expr, value], data_type)
            }
            _ => Typed::new(value, data_type),
        })
    }

    /// The first `length` numbers from zero. A view lists them in its plan.
    fn ordinals(&mut self, length: Typed) -> Result<LogicalPlan> {
        if !self.for_view {
            let ordinals = self.tables.ordinals()?;
            let input = Arc::new(self.scan_source(ordinals, "series", &[])?);
            return Ok(LogicalPlan::Limit(Limit {
                skip: None,
                fetch: Some(Box::new(length.expr)),
                input,
            }));
        }
        let Some(&ScalarValue::Int64(length)) = length.constant() else {
            return Err(Error::internal("a view's series has no constant length"));
        };
        let length = length.unwrap_or(0);
        if length > MAX_VIEW_SERIES {
            let message =
                format!("generate_series in a view may have at most {MAX_VIEW_SERIES} rows");
            return Err(Code::LIMIT_EXCEEDED.error(message));
        }
        // Each row counts as copied nodes, so that repeating a series cannot make a plan huge.
        let rows =
            (0..length).map(|ordinal| Ok(vec![self.copy(&Typed::new(lit(ordinal), BigInt))?.expr]));
        let rows = rows.collect::<Result<_>>()?;
        let output = Output { name: "ordinal".into(), data_type: BigInt, untyped: None };
        Ok(self.constant_rows(rows, vec![output])?.plan)
    }

    /// The start, end and step of a series.
    fn series(&mut self, args: &[Typed]) -> Result<Option<[Typed; 3]>> {
        let step = match args {
            [_, _] => Typed::new(lit(1), Int),
            [_, _, step] => step.clone(),
            _ => return Ok(None),
        };
        let of_time = step.data_type == Some(Interval)
            || args.iter().any(|arg| arg.data_type.is_some_and(is_time));
        let (bounds, step) = if of_time {
            let has = |time| args.iter().any(|arg| arg.data_type == Some(time));
            let time = if has(Timestamp) && !has(TimestampTz) { Timestamp } else { TimestampTz };
            let Some(mut exprs) = self.arguments(args, &[time, time, Interval])? else {
                return Ok(None);
            };
            let step = Typed::new(exprs.remove(2), Interval);
            ((exprs, time), step)
        } else {
            let step = self.adopt(step, Int)?;
            let (mut exprs, data_type) =
                self.unify(vec![args[0].clone(), args[1].clone(), step], "generate_series")?;
            if !is_exact(data_type) {
                return Ok(None);
            }
            let step = Typed::new(exprs.remove(2), data_type);
            ((exprs, data_type), step)
        };
        let [start, end] = [0, 1].map(|index| Typed::new(bounds.0[index].clone(), bounds.1));
        Ok(Some([start, end, step]))
    }

    fn length_of(&mut self, [start, end, step]: [&Typed; 3]) -> Result<Typed> {
        let of_time = step.data_type == Some(Interval);
        // Bounds that move together, such as `now()` and a day before, are a constant length apart.
        let [(from, back), (to, on)] = [&start.expr, &end.expr].map(anchored);
        let apart = [back, on].map(|us| {
            Typed::new(lit(ScalarValue::TimestampMicrosecond(Some(us), None)), Timestamp)
        });
        let move_together = of_time && self.for_view && from == to && from.as_literal().is_none();
        let [first, last] = if move_together { apart.each_ref() } else { [start, end] };
        let mut measures = Vec::new();
        for value in [first, last, step] {
            let number = if of_time {
                self.scalar("extract", vec![Typed::untyped(Some("epoch".into())), value.clone()])?
            } else {
                value.clone()
            };
            measures.push(self.numeric_of(number, crate::types::Context::Implicit)?);
        }
        let zero = Typed::new(lit(0), Int);
        if self.compare(measures[2].clone(), Operator::Eq, zero)?.expr == lit(true) {
            return Err(Code(*b"22023").error("step size cannot equal zero"));
        }
        let span = self.arithmetic(measures[1].clone(), Operator::Minus, measures[0].clone())?;
        let length = if self.format_1 {
            let steps = self.arithmetic(span, Operator::Divide, measures[2].clone())?;
            let steps = self.scalar("floor", vec![steps])?;
            self.arithmetic(steps, Operator::Plus, Typed::new(lit(1), Int))?
        } else {
            // A plain quotient is rounded, and may reach the next whole number.
            let span = self.arithmetic(span, Operator::Plus, measures[2].clone())?;
            self.scalar("div", vec![span, measures[2].clone()])?
        };
        let length = self.scalar("greatest", vec![length, Typed::new(lit(0), Int)])?;
        let cast = Kernel::Cast { zone: Zone::UTC, explicit: false };
        Ok(Typed::call(cast, vec![length.expr], BigInt))
    }
}
