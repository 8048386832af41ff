//! Windows without PARTITION BY, over more rows than the gateway should see.
//!
//! The rows are held, and read several times. An aggregate of them all is joined back to each. For
//! a rank or a running total, a sample cuts the order into *ranges*. Each range is a partition of
//! its own, and to its rows' values is added what the ranges before it *carry*. Calls that
//! look at a row's neighbours are mended at the [`Seams`].

use std::sync::Arc;

use arrow::datatypes::DataType::Float64;
use datafusion::common::{Column, DFSchema, JoinType, ScalarValue};
use datafusion::error::Result as DataFusionResult;
use datafusion::functions::core::expr_fn::{greatest, least};
use datafusion::functions::math::expr_fn::random;
use datafusion::functions_aggregate::count::{count, count_distinct, count_udaf};
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::logical_expr::WindowFrameBound::{CurrentRow, Preceding};
use datafusion::logical_expr::expr::{AggregateFunction, WindowFunction};
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Projection, SortExpr, Window,
    WindowFrame, WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition, cast, lit, when,
};
use futures::TryStreamExt;
use tidemark_base::Result;
use tidemark_sql::{Phase, error, ranking};

use super::held::held_table;
use super::seams::{self, Seams};
use super::{Part, cut, renamed};
use crate::run::Context;
use crate::task::hash::BUCKETS;

const RANGE_BYTES: u64 = 1 << 20;
const SAMPLES_PER_RANGE: usize = 32;

/// How one call is computed.
pub(crate) enum Recipe {
    /// This aggregate of all rows.
    Whole(Expr),
    /// The call within a range, combined with the totals of the ranges before.
    Carried { call: Box<WindowFunction>, total: Total, finish: Finish },
    /// The call within a range, but for the rows within this many of its ends.
    Near { call: Box<WindowFunction>, reach: u64 },
}

pub(crate) enum Total {
    Of(Expr),
    /// A minimum or a maximum, which is also how its values are combined.
    Extreme(AggregateFunction),
    /// The totals of an exact aggregate, and the phase that finishes them.
    Exact(AggregateFunction, Phase),
    /// The values of the only sort key. NULL has a range to itself, and counts as one.
    Peers(Expr),
}

/// What is made of a carried value, given the number of all rows.
pub(crate) enum Finish {
    AsItIs,
    PercentRank,
    CumeDist,
    Ntile(i64),
}

/// A recipe for each of a window's calls, if each has one.
pub(crate) fn recipes(window: &Window) -> Option<Vec<Recipe>> {
    let mut order = None;
    let recipe = |expr: &Expr| {
        let Expr::WindowFunction(call) = expr.clone().unalias_nested().data else { return None };
        let params = &call.params;
        let is_alike = *order.get_or_insert_with(|| params.order_by.clone()) == params.order_by;
        let is_plain = params.partition_by.is_empty() && !params.distinct && !expr.is_volatile();
        (is_alike && is_plain).then(|| Recipe::of(call)).flatten()
    };
    window.window_expr.iter().map(recipe).collect()
}

impl Recipe {
    fn of(mut call: Box<WindowFunction>) -> Option<Self> {
        let is_aggregate = matches!(call.fun, WindowFunctionDefinition::AggregateUDF(_));
        let is_shift = matches!(call.fun.name(), "lag" | "lead");
        let is_framed = is_aggregate || call.fun.name().ends_with("_value");
        if let Some(reach) = seams::reach(&call).filter(|_| is_shift || is_framed) {
            if is_shift {
                call.params.window_frame = up_to(WindowFrameUnits::Rows, CurrentRow);
            }
            return Some(Self::Near { call, reach });
        }
        let (params, rows) = (call.params.clone(), Total::Of(count(lit(1i64))));
        // Without an order all rows are peers, and those who ignore that may be given any order.
        let ignores_peers = matches!(call.fun.name(), "row_number" | "ntile")
            || is_aggregate && params.window_frame.units == WindowFrameUnits::Rows;
        let (total, finish) = match (&call.fun, call.fun.name(), &params.order_by[..]) {
            (WindowFunctionDefinition::AggregateUDF(function), name, _) => {
                let (function, args, filter) = (function.clone(), params.args, params.filter);
                let all = AggregateFunction::new_udf(function, args, false, filter, vec![], None);
                match (&params.window_frame.end_bound, name) {
                    _ if !params.window_frame.is_ever_expanding() => return None,
                    (_, "running_string_agg") => return None,
                    (end, _) if end.is_unbounded() => {
                        return Some(Self::Whole(Expr::AggregateFunction(all)));
                    }
                    (CurrentRow, "count" | "sum") => {
                        (Total::Of(Expr::AggregateFunction(all)), Finish::AsItIs)
                    }
                    (CurrentRow, "min" | "max") => (Total::Extreme(all), Finish::AsItIs),
                    (CurrentRow, _) => {
                        let [first, rest] = Phase::of(&all.func)?.split();
                        call.fun = first.udf().into();
                        (
                            Total::Exact(AggregateFunction { func: first.udf(), ..all }, rest),
                            Finish::AsItIs,
                        )
                    }
                    _ => return None,
                }
            }
            (_, "row_number" | "rank", _) => (rows, Finish::AsItIs),
            (_, "dense_rank", [key]) => (Total::Peers(key.expr.clone()), Finish::AsItIs),
            (_, "percent_rank", _) => {
                call.fun = ranking("rank")?.into();
                (rows, Finish::PercentRank)
            }
            (_, "cume_dist", _) => {
                (call.fun, call.params.args) = (count_udaf().into(), vec![lit(1i64)]);
                call.params.window_frame = up_to(WindowFrameUnits::Groups, CurrentRow);
                (rows, Finish::CumeDist)
            }
            (_, "ntile", _) => {
                let &ScalarValue::Int64(Some(tiles @ 1..)) = params.args.first()?.as_literal()?
                else {
                    return None;
                };
                (call.fun, call.params.args) = (ranking("row_number")?.into(), Vec::new());
                (rows, Finish::Ntile(tiles))
            }
            _ => return None,
        };
        let is_ordered = !params.order_by.is_empty();
        (is_ordered || ignores_peers).then_some(Self::Carried { call, total, finish })
    }

    /// The call that is made within each range, if there is one.
    fn local(&mut self) -> Option<&mut WindowFunction> {
        match self {
            Self::Carried { call, .. } | Self::Near { call, .. } => Some(call),
            Self::Whole(_) => None,
        }
    }
}

fn up_to(units: WindowFrameUnits, end: WindowFrameBound) -> WindowFrame {
    WindowFrame::new_bounds(units, Preceding(ScalarValue::UInt64(None)), end)
}

impl Finish {
    fn apply(&self, value: Expr, rows: i64) -> DataFusionResult<Expr> {
        let earlier = value.clone() - lit(1i64);
        Ok(match *self {
            Self::AsItIs => value,
            Self::PercentRank => cast(earlier, Float64) / lit((rows - 1).max(1) as f64),
            Self::CumeDist => cast(value, Float64) / lit(rows as f64),
            Self::Ntile(tiles) => {
                // The first `larger` tiles have one row more than `size`.
                let (size, larger) = (rows / tiles, rows % tiles);
                let is_in_larger = earlier.clone().lt(lit(larger * (size + 1)));
                when(is_in_larger, earlier.clone() / lit(size + 1))
                    .otherwise((earlier - lit(larger)) / lit(size.max(1)))?
                    + lit(1i64)
            }
        })
    }
}

pub(crate) async fn spread(
    context: &Arc<Context>,
    window: &Window,
    mut recipes: Vec<Recipe>,
    input: Part,
) -> Result<Part> {
    let held = input.hold(context, &[]).await?;
    if held.collected().is_some() {
        return held.into_part(context)?.extend(context, LogicalPlan::Window(window.clone())).await;
    }
    let (names, rows) = (Names(held.stage), held.rows as i64);
    let ranges = (held.bytes / RANGE_BYTES).clamp(2, BUCKETS as u64) as usize;
    let mut table = held.into_table()?;
    let mut locals: Vec<_> = recipes.iter_mut().filter_map(Recipe::local).collect();
    if locals.first().is_some_and(|call| call.params.order_by.is_empty()) {
        let any_order = names.of("shuffled", 0);
        let columns =
            table.schema().iter().map(Expr::from).chain([random().alias(&any_order.name)]);
        let shuffled = Projection::try_new(columns.collect(), Arc::new(table.clone()));
        table = held_table(context, LogicalPlan::Projection(shuffled.map_err(error)?)).await?;
        let key = Expr::from(any_order).sort(true, false);
        locals.iter_mut().for_each(|call| call.params.order_by = vec![key.clone()]);
    }
    locals.iter_mut().for_each(|call| call.params.partition_by = vec![names.range().into()]);
    if let Some(key) = locals.first().and_then(|call| call.params.order_by.first()) {
        let share = (ranges * SAMPLES_PER_RANGE) as f64 / rows as f64;
        let bounds = sample(context, &table, key, share).await?;
        table = with_ranges(table, key, &bounds, names).map_err(error)?;
    }
    let calls = Calls::of(recipes, table.schema(), rows, names).map_err(error)?;
    let local = calls.seams.mend(context, calls.within_ranges(&table).map_err(error)?).await?;
    cut(context, calls.assemble(local, table, window).map_err(error)?).await
}

/// Makes columns that no other window's are named like.
#[derive(Clone, Copy)]
pub(crate) struct Names(usize);

impl Names {
    pub(crate) fn of(self, role: &str, number: usize) -> Column {
        Column::from_name(format!("{role}.{}.{number}", self.0))
    }

    pub(crate) fn range(self) -> Column {
        self.of("range", 0)
    }
}

/// The values of a key at which the ranges after the first begin, in its order.
async fn sample(
    context: &Arc<Context>,
    table: &LogicalPlan,
    key: &SortExpr,
    share: f64,
) -> Result<Vec<ScalarValue>> {
    let value = Expr::Column(Column::from_name("sample"));
    let build = || {
        LogicalPlanBuilder::new(table.clone())
            .filter(random().lt(lit(share)))?
            .project([key.expr.clone().alias("sample")])?
            .filter(value.clone().is_not_null())?
            .build()
    };
    let values = cut(context, build().map_err(error)?).await?.at_gateway(context)?;
    let sorted = LogicalPlanBuilder::new(values).sort([key.with_expr(value)]);
    let sorted = sorted.and_then(LogicalPlanBuilder::build).map_err(error)?;
    let batches: Vec<_> =
        super::execute(context, &sorted, "for ranges").await?.try_collect().await?;
    let places = batches.iter().flat_map(|it| (0..it.num_rows()).map(move |row| (it, row)));
    let chosen = places.step_by(SAMPLES_PER_RANGE).skip(1);
    chosen.map(|(it, row)| ScalarValue::try_from_array(it.column(0), row).map_err(error)).collect()
}

/// Adds each row's range, which rises with the key's order.
fn with_ranges(
    table: LogicalPlan,
    key: &SortExpr,
    bounds: &[ScalarValue],
    names: Names,
) -> DataFusionResult<LogicalPlan> {
    fn search(key: &SortExpr, bounds: &[ScalarValue], first: usize) -> DataFusionResult<Expr> {
        let (before, [bound, after @ ..]) = bounds.split_at(bounds.len() / 2) else {
            return Ok(lit(first as i32));
        };
        let compare = if key.asc { Expr::lt } else { Expr::gt };
        when(compare(key.expr.clone(), lit(bound.clone())), search(key, before, first)?)
            .otherwise(search(key, after, first + before.len() + 1)?)
    }
    let columns: Vec<_> = table.schema().iter().map(Expr::from).collect();
    let with = |expr: Expr, name: Column| columns.iter().cloned().chain([expr.alias(name.name)]);
    let computed = key.with_expr(names.of("key", 0).into());
    let range =
        when(computed.expr.clone().is_null(), lit(if key.nulls_first { -1 } else { i32::MAX }))
            .otherwise(search(&computed, bounds, 0)?)?;
    LogicalPlanBuilder::new(table)
        .project(with(key.expr.clone(), names.of("key", 0)))?
        .project(with(range, names.range()))?
        .build()
}

/// A window's calls, by where each is computed.
struct Calls {
    wholes: Vec<Expr>,
    locals: Vec<Expr>,
    totals: Vec<Total>,
    seams: Seams,
    /// The value of each original call, from the columns of those.
    results: Vec<Expr>,
}

impl Calls {
    fn of(all: Vec<Recipe>, input: &DFSchema, rows: i64, names: Names) -> DataFusionResult<Self> {
        let (mut wholes, mut locals, mut totals, mut results) = (vec![], vec![], vec![], vec![]);
        let mut seams = Seams { names, calls: Vec::new(), reach: 0 };
        for recipe in all {
            let local = names.of("local", locals.len());
            results.push(match recipe {
                Recipe::Whole(call) => {
                    let name = names.of("whole", wholes.len());
                    wholes.push(call.alias(&name.name));
                    name.into()
                }
                Recipe::Carried { call, total, finish } => {
                    let call = Expr::WindowFunction(call);
                    let carry = cast(names.of("carry", totals.len()).into(), call.get_type(input)?);
                    locals.push(call.alias(&local.name));
                    let value = total.combine(local.into(), carry)?;
                    totals.push(total);
                    finish.apply(value, rows)?
                }
                Recipe::Near { call, reach } => {
                    locals.push(Expr::WindowFunction(call.clone()).alias(&local.name));
                    seams.calls.push((call, local.clone()));
                    seams.reach = seams.reach.max(reach);
                    local.into()
                }
            });
        }
        locals.extend(seams.place_calls());
        Ok(Self { wholes, locals, totals, seams, results })
    }

    fn within_ranges(&self, table: &LogicalPlan) -> DataFusionResult<LogicalPlan> {
        match self.locals.is_empty() {
            true => Ok(table.clone()),
            false => LogicalPlanBuilder::new(table.clone()).window(self.locals.clone())?.build(),
        }
    }

    /// The window's rows, from those of `table` with their values within ranges.
    fn assemble(
        self,
        local: LogicalPlan,
        table: LogicalPlan,
        window: &Window,
    ) -> DataFusionResult<LogicalPlan> {
        let (mut plan, names) = (LogicalPlanBuilder::new(local), self.seams.names);
        if !self.totals.is_empty() {
            let keys = (vec![names.range()], vec![names.of("range", 1)]);
            let carries = carries(table.clone(), self.totals, names)?;
            plan = plan.join(carries, JoinType::Inner, keys, None)?;
        }
        if !self.wholes.is_empty() {
            let wholes =
                LogicalPlanBuilder::new(table).aggregate(Vec::<Expr>::new(), self.wholes)?;
            plan = plan.cross_join(wholes.build()?)?;
        }
        let results = window.input.schema().iter().map(Expr::from).chain(self.results);
        renamed(plan.build()?, results.collect(), &window.schema)
    }
}

impl Total {
    /// A sum of no values is NULL, and adds nothing.
    fn combine(&self, a: Expr, b: Expr) -> DataFusionResult<Expr> {
        match self {
            Self::Extreme(call) if call.func.name() == "min" => Ok(least(vec![a, b])),
            Self::Extreme(_) => Ok(greatest(vec![a, b])),
            Self::Exact(_, rest) => Ok(rest.finish_both(a, b)),
            _ => when(a.clone().is_null(), b.clone())
                .when(b.clone().is_null(), a.clone())
                .otherwise(a + b),
        }
    }
}

/// For each range, the combined totals of those before it.
fn carries(table: LogicalPlan, totals: Vec<Total>, names: Names) -> DataFusionResult<LogicalPlan> {
    let range = names.of("range", 1);
    let (mut calls, mut sums) = (Vec::new(), Vec::new());
    for (number, total) in totals.into_iter().enumerate() {
        let name = names.of("total", number);
        let own = Expr::from(name.clone());
        let (call, amount, combine) = match total {
            Total::Of(call) => (call, own, sum_udaf()),
            Total::Extreme(call) => (Expr::AggregateFunction(call.clone()), own, call.func),
            Total::Exact(call, rest) => (Expr::AggregateFunction(call), own, rest.split()[0].udf()),
            Total::Peers(key) => {
                let peers = when(own.clone().eq(lit(0i64)), lit(1i64)).otherwise(own)?;
                (count_distinct(key), peers, sum_udaf())
            }
        };
        calls.push(call.alias(name.name));
        let mut sum = WindowFunction::new(combine, vec![amount]);
        sum.params.order_by = vec![Expr::from(range.clone()).sort(true, false)];
        sum.params.window_frame = up_to(WindowFrameUnits::Rows, Preceding(1u64.into()));
        sums.push(Expr::from(sum).alias(names.of("carry", number).name));
    }
    LogicalPlanBuilder::new(table)
        .aggregate([Expr::from(names.range()).alias(range.name)], calls)?
        .window(sums)?
        .build()
}
