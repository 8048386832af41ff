//! `generate_series`.

use std::sync::Arc;

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Limit, LogicalPlan, Operator, lit};
use datafusion::sql::sqlparser::ast::{self, SelectItem};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType::*;

use super::call::{function_name, has_clauses, no_function, plain_arguments};
use super::expr::choose;
use super::from::{Source, aliased};
use super::scope::Scope;
use super::{Binder, Output, Rows, Typed, filter, refuse};
use crate::functions::{Function, Kernel};
use crate::types::{is_exact, is_time};
use crate::value::MICROS_PER_DAY;
use crate::{Zone, identifier};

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
        let is_plain = select.having.is_none()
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
                let (rows, mut list) =
                    (self.table_function(NAME, &arguments.args, None)?, select.projection.clone());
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

    /// `generate_series`, as the first ordinals, each times the step, plus the start.
    pub(super) fn table_function(
        &mut self,
        name: &str,
        args: &[ast::FunctionArg],
        alias: Option<&ast::TableAlias>,
    ) -> Result<Rows> {
        refuse(&[(name != "generate_series", &format!("the table function {name}"))])?;
        let args = self.exprs(plain_arguments(args)?, Scope::default().at("functions in FROM"))?;
        let [start, step, length] = self.series(&args)?.ok_or_else(|| no_function(name, &args))?;
        let data_type = start.type_or_text();
        let mut plan = self.ordinals(length)?;
        // Its length is constant, except that an outer row's NULL has no series.
        if self.for_view && !self.format_1 && start.expr.contains_outer() {
            plan = filter(plan, anchored(&start.expr).0.clone().is_not_null())?;
        }
        let ordinal = Typed::new(Expr::Column(plan.schema().columns().remove(0)), BigInt);
        let distance = self.arithmetic(step, Operator::Multiply, ordinal.clone())?;
        let value = self.arithmetic(start.clone(), Operator::Plus, distance)?;
        let mut value = self.convert(value, data_type)?;
        if data_type == AnyNumeric {
            // The first value is the start itself, with its own scale.
            value =
                choose(vec![ordinal.expr.eq(lit(0i64))], vec![start.expr, value], data_type).expr;
        }
        let name = alias.map_or(name.into(), |alias| identifier(&alias.name));
        Ok(Rows {
            plan: self.project(plan, vec![(&name, value)])?,
            outputs: vec![Output { name, data_type, untyped: None }],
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
            return Err(Error::unsupported("generate_series whose length varies, in a view"));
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

    /// The start, step and length of a series.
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
            let uneven = matches!(step.constant(), Some(ScalarValue::IntervalMonthDayNano(Some(it)))
                if it.months != 0 || (it.days != 0 && time == TimestampTz && self.zone != Zone::UTC));
            refuse(&[(
                uneven || step.constant().is_none(),
                "generate_series with a step whose length varies",
            )])?;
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
        let length = self.length_of([&start, &end, &step], of_time)?;
        Ok(Some([start, step, length]))
    }

    fn length_of(&mut self, [start, end, step]: [&Typed; 3], of_time: bool) -> Result<Typed> {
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
