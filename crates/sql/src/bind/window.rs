//! Window functions and their frames.

use std::collections::HashSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::common::ScalarValue;
use datafusion::functions_window::{cume_dist, lead_lag, nth_value, rank};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Expr, LogicalPlan, Operator, SortExpr, Window, WindowFrame, WindowFrameBound, WindowFrameUnits,
    lit,
};
use datafusion::sql::sqlparser::ast;
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType::{self, *};

use super::aggregate::{distinct_key, is_aggregate};
use super::call::{Call, function_name, no_function};
use super::expr::choose;
use super::grouping::{collect, substitute};
use super::scope::{Place, Scope};
use super::subquery::subquery_of;
use super::{Binder, Typed, refuse};
use crate::batch::can_be_long;
use crate::functions::in_zone;
use crate::types::{Context, is_float, is_integer, is_number};
use crate::wide::may_be_wide;
use crate::{Zone, error, failing, identifier, ranking};

const WINDOWING_ERROR: Code = Code(*b"42P20");

pub(super) fn is_window_function(name: &str) -> bool {
    let positional = matches!(name, "lag" | "lead" | "first_value" | "last_value" | "nth_value");
    positional || matches!(name, "percent_rank" | "cume_dist") || ranking(name).is_some()
}

/// A bound OVER clause.
#[derive(Clone)]
pub(super) struct Over {
    partition_by: Vec<Expr>,
    order_by: Vec<SortExpr>,
    frame: WindowFrame,
    excludes_own_row: bool,
}

impl Over {
    /// If it has a row to exclude, the frames before and after that row, unless they are empty.
    pub(super) fn around_own_row(&self) -> Option<Vec<Self>> {
        use WindowFrameBound::{CurrentRow, Following, Preceding};
        let side = |bound: &WindowFrameBound| match bound {
            CurrentRow
            | Preceding(ScalarValue::UInt64(Some(0)))
            | Following(ScalarValue::UInt64(Some(0))) => 0,
            Preceding(_) => -1,
            Following(_) => 1,
        };
        let (start, end, one) =
            (&self.frame.start_bound, &self.frame.end_bound, ScalarValue::from(1u64));
        let part = |start, end| Self {
            frame: WindowFrame::new_bounds(WindowFrameUnits::Rows, start, end),
            excludes_own_row: false,
            ..self.clone()
        };
        let before = (side(start) < 0).then(|| part(start.clone(), Preceding(one.clone())));
        let after = (side(end) > 0).then(|| part(Following(one), end.clone()));
        let has_own_row = side(start) <= 0 && side(end) >= 0;
        (self.excludes_own_row && has_own_row).then(|| before.into_iter().chain(after).collect())
    }

    pub(super) fn moves_start(&self) -> bool {
        !self.frame.is_ever_expanding()
    }

    pub(super) fn apply(&self, mut call: WindowFunction) -> Expr {
        call.params.partition_by = self.partition_by.clone();
        call.params.order_by = self.order_by.clone();
        call.params.window_frame = self.frame.clone();
        Expr::from(call)
    }
}

/// A key of an ORDER BY. NULLs are above all values unless it says otherwise.
pub(super) fn sort_key(expr: Expr, options: &ast::OrderByOptions) -> SortExpr {
    let ascending = options.asc.unwrap_or(true);
    expr.sort(ascending, options.nulls_first.unwrap_or(!ascending))
}

impl Binder<'_> {
    /// A value as a key to sort by. A view's own keys already take -0 for 0.
    pub(super) fn ordered(&self, value: Typed) -> Expr {
        if self.for_view { value.comparable() } else { distinct_key(value) }
    }

    pub(super) fn sort_keys(
        &mut self,
        keys: &[ast::OrderByExpr],
        at: Place,
    ) -> Result<Vec<SortExpr>> {
        keys.iter()
            .map(|key| Ok(sort_key(distinct_key(self.expr(&key.expr, at)?), &key.options)))
            .collect()
    }

    pub(super) fn window_call(&mut self, call: &Call, at: Place) -> Result<Typed> {
        call.check_not_aggregate()?;
        let name = call.name.as_str();
        let over = call.syntax.over.as_ref().ok_or_else(|| {
            Code::WRONG_OBJECT_TYPE.error(format!("window function {name} requires an OVER clause"))
        })?;
        let over = self.over(over, at)?;
        refuse(&[(
            over.excludes_own_row && name.ends_with("_value"),
            &format!("EXCLUDE in the frame of {name}"),
        )])?;
        let args = self.exprs(
            call.args.iter().copied(),
            Place { clause: "a window function's arguments", windows: None, ..at },
        )?;
        let at = usize::from(name != "ntile");
        match args.get(at) {
            Some(count) if count.constant().is_none() && !self.for_view => {
                self.with_late_count(name, args, at, &over)
            }
            _ => self.window_function(name, &args, &over),
        }
    }

    /// A call whose offset or number of buckets, `args[at]`, is known only when the statement runs.
    /// DataFusion gets a valid one, whatever that is.
    fn with_late_count(
        &mut self,
        name: &str,
        mut args: Vec<Typed>,
        at: usize,
        over: &Over,
    ) -> Result<Typed> {
        let count = self.cast(args[at].clone(), Int, Context::Implicit)?;
        let code = match name {
            "ntile" => Some(Code(*b"22014")),
            "nth_value" => Some(Code(*b"22016")),
            _ => None,
        };
        let is_valid =
            if code.is_some() { count.clone().gt(lit(0)) } else { count.clone().is_not_null() };
        args[at] = choose(vec![is_valid.clone()], vec![count.clone(), lit(1)], Int);
        let value = self.window_function(name, &args, over)?;
        let returns = value.type_or_text();
        let (mut tests, mut results) = (vec![is_valid], vec![value.expr]);
        if let Some(code) = code {
            let error = code.error(format!("argument of {name} must be greater than zero"));
            tests.push(count.is_not_null());
            results.push(failing(&error, returns));
        }
        Ok(choose(tests, results, returns))
    }

    fn window_function(&mut self, name: &str, args: &[Typed], over: &Over) -> Result<Typed> {
        let call = |function, args, returns| {
            Typed::new(over.apply(WindowFunction::new(function, args)), returns)
        };
        Ok(match (name, args, ranking(name)) {
            ("ntile", [buckets], Some(function)) => {
                let tile = call(function, vec![self.window_count(buckets)?], BigInt);
                Typed::new(self.convert(tile, Int)?, Int)
            }
            (_, [], Some(function)) if name != "ntile" => call(function, vec![], BigInt),
            ("percent_rank", [], _) => call(rank::percent_rank_udwf(), vec![], Double),
            ("cume_dist", [], _) => call(cume_dist::cume_dist_udwf(), vec![], Double),
            ("first_value", [value], _) => {
                call(nth_value::first_value_udwf(), vec![value.expr.clone()], value.type_or_text())
            }
            ("last_value", [value], _) => {
                call(nth_value::last_value_udwf(), vec![value.expr.clone()], value.type_or_text())
            }
            ("nth_value", [value, place], _) => {
                let place = self.window_count(place)?;
                if matches!(place.as_literal(), Some(ScalarValue::Int64(Some(..=0)))) {
                    return Err(
                        Code(*b"22016").error("argument of nth_value must be greater than zero")
                    );
                }
                call(
                    nth_value::nth_value_udwf(),
                    vec![value.expr.clone(), place],
                    value.type_or_text(),
                )
            }
            ("lag" | "lead", [value, rest @ ..], _) if rest.len() <= 2 => {
                let (mut args, returns) =
                    self.unify([value].into_iter().chain(rest.get(1)).cloned().collect(), name)?;
                let is_of_row = |part: &Expr| {
                    matches!(
                        part,
                        Expr::Column(_)
                            | Expr::OuterReferenceColumn(..)
                            | Expr::AggregateFunction(_)
                    ) || subquery_of(part).is_some()
                };
                let varies = !collect(&args[1..], is_of_row).is_empty();
                if let Some(offset) = rest.first() {
                    args.insert(1, self.window_count(offset)?);
                }
                let function =
                    if name == "lag" { lead_lag::lag_udwf() } else { lead_lag::lead_udwf() };
                let is_wide = can_be_long(&returns.arrow()) && args.get(2).is_some_and(may_be_wide);
                if varies || is_wide && !self.for_view {
                    // DataFusion takes only a constant, and reserves nothing to repeat it.
                    let default = args.remove(2);
                    let found = call(function.clone(), vec![lit(true), args[1].clone()], Boolean);
                    let results = vec![default, call(function, args, returns).expr];
                    return Ok(choose(vec![found.expr.is_null()], results, returns));
                }
                call(function, args, returns)
            }
            _ => return Err(no_function(name, args)),
        })
    }

    /// An offset or a number of buckets.
    fn window_count(&mut self, count: &Typed) -> Result<Expr> {
        let varies =
            count.expr.any_column_refs() || count.constant().is_some_and(ScalarValue::is_null);
        refuse(&[(varies, "a window function's offset that is NULL or varies by row")])?;
        let count = Typed::new(self.cast(count.clone(), Int, Context::Implicit)?, Int);
        self.convert(count, BigInt)
    }

    pub(super) fn over(&mut self, over: &ast::WindowType, at: Place) -> Result<Over> {
        let named = at.windows.ok_or_else(|| {
            WINDOWING_ERROR.error(format!("window functions are not allowed in {}", at.clause))
        })?;
        let mut spec = match over {
            ast::WindowType::NamedWindow(name) => named_window(name, named)?,
            ast::WindowType::WindowSpec(spec) => extended(spec, named)?,
        };
        let excludes_own_row = spec.partition_by.pop_if(|key| is_exclusion(key)).is_some();
        let at = Place { clause: "window definitions", windows: None, ..at };
        let partition_by =
            self.exprs(&spec.partition_by, at)?.into_iter().map(distinct_key).collect();
        let (mut keys, frame) = (
            self.exprs(spec.order_by.iter().map(|key| &key.expr), at)?,
            spec.window_frame.unwrap_or_default(),
        );
        if let ([key], ast::WindowFrameUnits::Range) = (&mut keys[..], frame.units)
            && has_offset(&frame)
            && !self.format_1
        {
            let wide = measured_as(key.type_or_text());
            *key = Typed::new(self.convert(key.clone(), wide)?, wide);
        }
        let key_types: Vec<_> = keys.iter().map(Typed::type_or_text).collect();
        let order_by = keys.into_iter().zip(&spec.order_by);
        let order_by =
            order_by.map(|(key, sql)| sort_key(self.ordered(key), &sql.options)).collect();
        let frame = self.frame(&frame, &key_types)?;
        Ok(Over { partition_by, order_by, frame, excludes_own_row })
    }

    fn frame(&mut self, frame: &ast::WindowFrame, keys: &[ColumnType]) -> Result<WindowFrame> {
        use ast::WindowFrameBound::{CurrentRow, Following, Preceding};
        let (start, end) = (&frame.start_bound, frame.end_bound.as_ref().unwrap_or(&CurrentRow));
        if matches!((start, end), (Following(None), _) | (_, Preceding(None)))
            || matches!(
                (start, end),
                (CurrentRow | Following(_), Preceding(_)) | (Following(_), CurrentRow)
            )
        {
            return Err(WINDOWING_ERROR.error("the frame ends before it starts"));
        }
        let units = WindowFrameUnits::from(frame.units);
        let has_offset = has_offset(frame);
        // DataFusion has no ranges of such keys, and without an offset they are groups of peers.
        let by_peers = units == WindowFrameUnits::Range
            && !has_offset
            && keys.iter().any(|it| *it == AnyNumeric || it.is_nested());
        let units = if by_peers { WindowFrameUnits::Groups } else { units };
        let (offset_type, unbounded) = match (units, keys) {
            (WindowFrameUnits::Rows, _) | (WindowFrameUnits::Groups, [_, ..]) => {
                (None, ScalarValue::UInt64(None))
            }
            (WindowFrameUnits::Groups, []) => {
                return Err(WINDOWING_ERROR.error("GROUPS mode requires an ORDER BY clause"));
            }
            // Without an order all rows are peers.
            (_, []) if !has_offset => return Ok(WindowFrame::new(None)),
            (_, [key, rest @ ..]) if rest.is_empty() || !has_offset => {
                let offset_type =
                    if matches!(key, Timestamp | TimestampTz) { Interval } else { *key };
                let measurable =
                    is_number(*key) && *key != AnyNumeric || matches!(key, Timestamp | TimestampTz);
                refuse(&[(
                    has_offset && !measurable,
                    &format!("RANGE with an offset over type {key}"),
                )])?;
                (Some(offset_type), ScalarValue::try_new_null(&offset_type.arrow()).map_err(error)?)
            }
            _ => {
                let message =
                    "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column";
                return Err(WINDOWING_ERROR.error(message));
            }
        };
        let mut bound = |bound: &ast::WindowFrameBound| {
            let mut offset = |sql: &Option<Box<ast::Expr>>| {
                let Some(sql) = sql else { return Ok(unbounded.clone()) };
                let offset = self.frame_offset(sql, offset_type)?;
                let zone = if keys == [TimestampTz] { self.zone } else { Zone::UTC };
                match self.format_1 || suits_datafusion(&offset, zone) {
                    true => Ok(offset),
                    false => in_zone(&offset, zone).map_err(error),
                }
            };
            Ok::<_, Error>(match bound {
                CurrentRow => WindowFrameBound::CurrentRow,
                Preceding(sql) => WindowFrameBound::Preceding(offset(sql)?),
                Following(sql) => WindowFrameBound::Following(offset(sql)?),
            })
        };
        Ok(WindowFrame::new_bounds(units, bound(start)?, bound(end)?))
    }

    /// A distance in the order's own type, or else in rows or groups.
    fn frame_offset(
        &mut self,
        sql: &ast::Expr,
        range_type: Option<ColumnType>,
    ) -> Result<ScalarValue> {
        let (value, to) =
            (self.expr(sql, Scope::default().at("a window frame"))?, range_type.unwrap_or(BigInt));
        let inexact = range_type.is_some_and(is_integer) && !value.data_type.is_none_or(is_integer);
        refuse(&[(inexact, "RANGE with a fractional offset over integers")])?;
        if let (Numeric { .. }, false) = (to, self.format_1) {
            let rounded = Typed::new(self.cast(value.clone(), to, Context::Assignment)?, to);
            let overflows = value.constant().is_some() && rounded.constant().is_none();
            let differs = self.compare(value.clone(), Operator::NotEq, rounded)?.expr == lit(true);
            refuse(&[
                (value.data_type.is_some_and(is_float), "RANGE with a float offset over numerics"),
                (differs, "RANGE with an offset that has more places than its key"),
                (overflows, "RANGE with an offset that has more digits than its key"),
            ])?;
        }
        let Expr::Literal(offset, _) = self.cast(value, to, Context::Assignment)? else {
            return Err(Error::unsupported("a frame offset that is not a constant"));
        };
        let is_nan = matches!(offset, ScalarValue::Float64(Some(it)) if it.is_nan());
        if is_nan && !self.for_view {
            return Err(Code(*b"22013").error("frame offset must be a number"));
        }
        if offset.is_null() || offset < ScalarValue::new_zero(&to.arrow()).map_err(error)? {
            return Err(Code(*b"22013").error("frame offset must not be null or negative"));
        }
        match (range_type, offset) {
            (None, ScalarValue::Int64(rows)) => {
                Ok(ScalarValue::UInt64(rows.map(|rows| rows as u64)))
            }
            (_, offset) => Ok(offset),
        }
    }

    /// Computes the window functions in `exprs`, with a node for each partitioning and order, and
    /// replaces them by their columns.
    pub(super) fn plan_windows(
        &mut self,
        mut plan: LogicalPlan,
        exprs: &mut [Expr],
    ) -> Result<LogicalPlan> {
        plan = self.plan_draws(plan, exprs.iter_mut(), super::draws::FOR_WINDOWS)?;
        let mut calls = collect(exprs, |expr| matches!(expr, Expr::WindowFunction(_)));
        let mut columns = Vec::new();
        while let Some(Expr::WindowFunction(first)) = calls.first().cloned() {
            self.count_relations(1)?;
            let mut named = Vec::new();
            for call in calls.extract_if(.., |call| {
                matches!(call, Expr::WindowFunction(call) if call.params.partition_by == first.params.partition_by
                    && call.params.order_by == first.params.order_by)
            }) {
                let name = self.fresh_name("window");
                named.push(call.clone().alias(&name));
                columns.push((call, datafusion::common::Column::from_name(name)));
            }
            plan = LogicalPlan::Window(Window::try_new(named, Arc::new(plan)).map_err(error)?);
        }
        substitute(exprs, &columns, PartialEq::eq, |_| Ok(()))?;
        Ok(plan)
    }
}

/// How the parser says `EXCLUDE CURRENT ROW`.
fn is_exclusion(key: &ast::Expr) -> bool {
    matches!(key, ast::Expr::Wildcard(_))
}

fn has_offset(frame: &ast::WindowFrame) -> bool {
    use ast::WindowFrameBound::{Following, Preceding};
    let mut bounds = frame.end_bound.iter().chain([&frame.start_bound]);
    bounds.any(|bound| matches!(bound, Preceding(Some(_)) | Following(Some(_))))
}

/// The type in which a key and an offset are added, so that the sum neither rounds nor overflows.
fn measured_as(key: ColumnType) -> ColumnType {
    match key {
        Real => Double,
        Date => Timestamp,
        _ if is_integer(key) => Numeric { precision: 20, scale: 0 },
        _ => key,
    }
}

/// Whether DataFusion adds an offset rightly to every key. It knows no zones, and no overflow.
fn suits_datafusion(offset: &ScalarValue, zone: Zone) -> bool {
    const MAX_YEARS: u32 = 1000;
    match offset {
        ScalarValue::IntervalMonthDayNano(Some(by)) => {
            (by.months == 0 || zone == Zone::UTC)
                && (by.days == 0 || !matches!(zone, Zone::Named(_)))
                && by.months.unsigned_abs() <= 12 * MAX_YEARS
                && by.days.unsigned_abs() <= 365 * MAX_YEARS
        }
        ScalarValue::Float64(Some(by)) => !by.is_infinite(),
        ScalarValue::Decimal128(Some(by), ..) => by.checked_add(10i128.pow(38)).is_some(),
        _ => true,
    }
}

pub(super) fn check_window_names(named: &[ast::NamedWindowDefinition]) -> Result<()> {
    let mut seen = HashSet::new();
    match named.iter().map(|it| identifier(&it.0)).find(|name| !seen.insert(name.clone())) {
        Some(name) => Err(WINDOWING_ERROR.error(format!("window \"{name}\" is already defined"))),
        None => Ok(()),
    }
}

/// Whether a WINDOW clause has an aggregate among its keys. What follows a subquery is not searched.
pub(super) fn has_aggregate_key(named: &[ast::NamedWindowDefinition]) -> bool {
    let find = |part: &ast::Expr| match part {
        ast::Expr::Function(call)
            if call.over.is_none()
                && function_name(&call.name).is_ok_and(|it| is_aggregate(&it)) =>
        {
            ControlFlow::Break(true)
        }
        ast::Expr::Subquery(_) | ast::Expr::Exists { .. } | ast::Expr::InSubquery { .. } => {
            ControlFlow::Break(false)
        }
        _ => ControlFlow::Continue(()),
    };
    named.iter().any(|window| ast::visit_expressions(window, find) == ControlFlow::Break(true))
}

pub(super) fn keys_of_windows(
    named: &[ast::NamedWindowDefinition],
) -> impl Iterator<Item = &ast::Expr> {
    let specs = named.iter().filter_map(|window| match &window.1 {
        ast::NamedWindowExpr::WindowSpec(spec) => Some(spec),
        ast::NamedWindowExpr::NamedWindow(_) => None,
    });
    specs.flat_map(|it| it.partition_by.iter().chain(it.order_by.iter().map(|key| &key.expr)))
}

fn named_window(
    name: &ast::Ident,
    named: &[ast::NamedWindowDefinition],
) -> Result<ast::WindowSpec> {
    let name = identifier(name);
    let index = named.iter().position(|definition| identifier(&definition.0) == name);
    let index = index
        .ok_or_else(|| Code::UNDEFINED_OBJECT.error(format!("window \"{name}\" does not exist")))?;
    refuse(&[(index >= 100, "a WINDOW clause of more than 100 windows")])?;
    match &named[index].1 {
        ast::NamedWindowExpr::NamedWindow(other) => named_window(other, &named[..index]),
        ast::NamedWindowExpr::WindowSpec(spec) => extended(spec, &named[..index]),
    }
}

/// A window together with the one that it builds on.
fn extended(
    spec: &ast::WindowSpec,
    named: &[ast::NamedWindowDefinition],
) -> Result<ast::WindowSpec> {
    let Some(name) = &spec.window_name else { return Ok(spec.clone()) };
    let mut base = named_window(name, named)?;
    let orders_twice = !base.order_by.is_empty() && !spec.order_by.is_empty();
    if orders_twice || !spec.partition_by.iter().all(is_exclusion) || base.window_frame.is_some() {
        return Err(
            WINDOWING_ERROR.error(format!("cannot override the clauses of window \"{name}\""))
        );
    }
    base.partition_by.extend(spec.partition_by.iter().cloned());
    base.order_by.extend(spec.order_by.iter().cloned());
    base.window_frame = spec.window_frame.clone();
    Ok(base)
}
