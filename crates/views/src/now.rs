//! The uses of `now()` that can be kept.
//!
//! A predicate that only compares it with one expression of the row becomes a filter whose state is
//! ordered by that expression. Any other use that [`crate::verdicts`] leaves reads
//! the clock through a join.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, binary_expr, lit};
use tidemark_base::Result;
use tidemark_catalog::ColumnType;

use crate::Rules;
use crate::convert::{Query, refuse};
use crate::expr::{
    any, col, columns_of, comparison, is_now, is_time_bucket, replace, returns, uses_now,
};
use crate::tree::{JoinKind, Op, Tree, Types};

/// How a predicate uses `now()`: it compares `time` with each of `bounds`.
pub struct Comparisons {
    pub time: Expr,
    pub bounds: Vec<Expr>,
}

impl Comparisons {
    pub fn of(predicate: &Expr) -> Option<Self> {
        let (mut times, mut bounds) = (Vec::new(), Vec::new());
        let rest = replace(predicate.clone(), |part| {
            let (bound, _, time) = comparison(part, uses_now)?;
            is_bound(bound).then(|| {
                times.push(time.clone());
                bounds.push(bound.clone());
                Expr::default()
            })
        });
        times.dedup();
        let [time] = times.try_into().ok()?;
        (!uses_now(&rest)).then_some(Self { time, bounds })
    }
}

pub fn is_bound(expr: &Expr) -> bool {
    uses_now(expr) && columns_of([expr]).is_empty()
}

/// A value that never goes back as `now()` advances, and that a bound is never below.
pub fn floor(bound: &Expr) -> Option<Expr> {
    envelope(bound, |time, by, sign| Some(time + shortest(by, sign)?))
}

/// One that it is never above, with column 0 in place of `now()`.
pub fn ceiling(bound: &Expr) -> Option<Expr> {
    let ceiling = envelope(bound, |time, by, sign| Some(time - shortest(by, -sign)?))?;
    Some(replace(ceiling, |part| is_now(part).then(|| col(0))))
}

/// A bound in which `shift` has made a fixed length of each `sign * by` that follows a calendar.
fn envelope(bound: &Expr, shift: fn(Expr, &Expr, i32) -> Option<Expr>) -> Option<Expr> {
    let inner = |part| envelope(part, shift);
    let call = match bound {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if is_fixed_length(right) => {
            let is_shift = matches!(op, Operator::Plus | Operator::Minus);
            return is_shift.then_some(binary_expr(inner(left)?, *op, (**right).clone()));
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Plus, right }) => {
            return shift(inner(left)?, right, 1);
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Minus, right }) => {
            return shift(inner(left)?, right, -1);
        }
        Expr::ScalarFunction(call) => call,
        _ => return None,
    };
    let is_date = |part: &Expr| matches!(part, Expr::ScalarFunction(call) if returns(call) == Some(DataType::Date32));
    let rises_with = match (call.name(), &call.args[..]) {
        ("add_interval_in_zone", [time, by]) => return shift(inner(time)?, by, 1),
        ("subtract_interval_in_zone", [time, by]) => return shift(inner(time)?, by, -1),
        ("date_trunc" | "date_trunc_in_zone", [Expr::Literal(..), _])
        | ("date_bin", [Expr::Literal(..), _, Expr::Literal(..)]) => 1,
        ("cast", [_]) if returns(call).is_some_and(|to| to.is_temporal()) => 0,
        // A zone's clocks go back, but not its dates.
        ("cast_in_zone", [_]) if returns(call)?.is_temporal() && any(bound, is_date) => 0,
        ("add_days", [_, Expr::Literal(..)]) => 0,
        _ => return is_now(bound).then(|| bound.clone()),
    };
    let mut outer = call.clone();
    outer.args[rises_with] = inner(&call.args[rises_with])?;
    Some(Expr::ScalarFunction(outer))
}

/// An interval without months that moves no time further on than `sign * by` does, in any zone.
fn shortest(by: &Expr, sign: i32) -> Option<Expr> {
    const LONGEST_CLOCK_CHANGE_DAYS: i32 = 1;
    let ScalarValue::IntervalMonthDayNano(Some(by)) = by.as_literal()? else { return None };
    let months = by.months.checked_mul(sign)?;
    let of_months = months.checked_mul(if months > 0 { 28 } else { 31 })?;
    let days = of_months
        .checked_add(by.days.checked_mul(sign)?)?
        .checked_sub(LONGEST_CLOCK_CHANGE_DAYS)?;
    Some(lit(ScalarValue::new_interval_mdn(0, days, by.nanoseconds.checked_mul(sign.into())?)))
}

/// Months differ in length: a month before 31 March 01:00 is earlier than one before 30 March 23:00.
fn is_fixed_length(expr: &Expr) -> bool {
    matches!(expr.as_literal(), Some(ScalarValue::IntervalMonthDayNano(Some(i))) if i.months == 0)
}

/// Rewrites `now() - time < age` as `now() - age < time`.
pub fn isolate_time(predicate: Expr) -> Expr {
    // Intervals are compared in their justified form, in which a month is 30 days.
    fn arguments<'a>(expr: &'a Expr, name: &str) -> Option<&'a [Expr]> {
        let Expr::ScalarFunction(call) = expr else { return None };
        (call.name() == name).then_some(&call.args)
    }
    replace(predicate, |part| {
        let (age, op, limit) = comparison(part, uses_now)?;
        let [now, time] = arguments(&arguments(age, "justify")?[0], "difference")? else {
            return None;
        };
        (is_now(now) && !uses_now(time) && is_fixed_length(limit))
            .then(|| binary_expr(now.clone() - limit.clone(), op, time.clone()))
    })
}

/// Replaces each use of `now()` that no filter can keep with a column of the clock.
pub fn read_clock(query: Query, types: &mut Types, rules: Rules) -> Result<Query> {
    let Query { tree, mut outputs } = query;
    let tree = join_clock(within(tree, types, rules)?, outputs.iter_mut().collect(), types, rules)?;
    Ok(Query { tree, outputs })
}

fn within(tree: Tree, types: &mut Types, rules: Rules) -> Result<Tree> {
    let Tree { mut op, inputs } = tree.map_inputs(|input| within(input, types, rules))?;
    if let Op::Union { branches, .. } = &mut op {
        let clocked = |(input, branch): (_, &mut Vec<_>)| {
            join_clock(input, branch.iter_mut().collect(), types, rules)
        };
        let inputs = inputs.into_iter().zip(branches).map(clocked).collect::<Result<_>>()?;
        return Ok(Tree { op, inputs });
    }
    let is_filter = matches!(op, Op::Filter(_));
    let mut uses = op.exprs_mut();
    uses.retain(|expr| uses_now(expr) && !(is_filter && Comparisons::of(expr).is_some()));
    if uses.is_empty() {
        return Ok(Tree { op, inputs });
    }
    if is_filter && uses.iter().any(|predicate| ticks_each_epoch(predicate)) {
        return Err(refuse(
            "a condition that does not compare now() with one expression of the row",
        ));
    }
    let Ok([input]) = <[Tree; 1]>::try_from(inputs) else {
        return Err(refuse("now() across an outer join's condition"));
    };
    let input = join_clock(input, uses, types, rules)?;
    Ok(op.over(input))
}

/// Whether every row would have to be looked at again in every epoch.
pub fn ticks_each_epoch(predicate: &Expr) -> bool {
    let is_slow = |part: &Expr| is_bound(part) && (is_time_bucket(part) || part == predicate);
    any(&replace(predicate.clone(), |part| is_slow(part).then(Expr::default)), is_now)
}

fn join_clock(
    tree: Tree,
    mut exprs: Vec<&mut Expr>,
    types: &mut Types,
    rules: Rules,
) -> Result<Tree> {
    exprs.retain(|expr| uses_now(expr));
    if exprs.is_empty() {
        return Ok(tree);
    }
    if tree.has_stream_rows() {
        return Err(refuse("now() in a value that is computed for each row of a stream"));
    }
    let now = types.add(ColumnType::TimestampTz.arrow());
    let mut readings = Vec::new();
    for expr in exprs {
        *expr = replace(std::mem::take(expr), |part| {
            // A call of a group or window rests on its rows, though it may name no column.
            if matches!(part, Expr::AggregateFunction(_) | Expr::WindowFunction(_))
                && !rules.before_5()
            {
                return None;
            }
            // A series is made after the join, from the readings of its bounds.
            let data_type = is_bound(part).then(|| types.of(part).ok()).flatten()?;
            let id = (!matches!(data_type, DataType::List(_))).then(|| types.add(data_type))?;
            readings.push((id, replace(part.clone(), |call| is_now(call).then(|| col(now)))));
            Some(col(id))
        });
    }
    Ok(tree.join(JoinKind::Inner, Op::Clock(now).leaf().map(readings), Vec::new()))
}
