//! Aggregates a stream before it meets a join or a `now()` filter, so that they keep its groups and
//! not its rows.
//!
//! The lower aggregate is keyed by every part of a condition or key above it that depends on the
//! stream alone. So the rows of one lower group share their fate, and its totals can stand for them.
//! What overflows below is [deferred](crate::deferred), since the row may go no further.

use arrow::datatypes::DataType;
use datafusion::logical_expr::{Expr, Operator, binary_expr, cast, lit};
use tidemark_base::Result;
use tidemark_dataflow::{Call, Function};

use crate::Rules;
use crate::calls::{call, count, ignores_repeats};
use crate::deferred::{failure_of, raise};
use crate::expr::{
    can_fail, case, col, comparison, is_blurred_as_key, is_float, is_strict, is_time_bucket,
    join_key, may_fail, never_fails, or_else, replace, tells_zeros_apart, uses_any, uses_now,
    uses_only,
};
use crate::now::Comparisons;
use crate::pushdown::take;
use crate::tree::{Id, Ids, JoinKind, Op, Tree, Types};

/// With fewer digits, it takes over ten billion of the greatest decimals to overflow their sum.
const WIDE_DIGITS: u8 = 29;

/// Aggregates below each `now()` filter, or calls' FILTER, that looks only at time buckets. It must
/// run before predicates are pushed down, so that the lower aggregate takes in the joins.
pub fn aggregate_below_now(tree: Tree, types: &mut Types, rules: Rules) -> Result<Tree> {
    let tree = tree.map_inputs(|input| aggregate_below_now(input, types, rules))?;
    let (Op::Aggregate { .. }, [input]) = (&tree.op, &tree.inputs[..]) else { return Ok(tree) };
    if input.has_stream_rows() && compares_only_buckets_with_now(&tree.op) {
        return Ok(split_at(tree.clone(), &[], types, rules)?.unwrap_or(tree));
    }
    let Op::Filter(predicates) = &input.op else { return Ok(tree) };
    let mut others = predicates.clone();
    let mut sliding = take(&mut others, |term| {
        Comparisons::of(term).is_some_and(|comparisons| is_time_bucket(&comparisons.time))
    });
    if sliding.is_empty() || !input.has_stream_rows() {
        return Ok(tree);
    }
    sliding.extend(take(&mut others, |term| rules.defers(term, types) && !uses_now(term)));
    let rows = input.inputs[0].clone().filter(others);
    let split = tree.op.clone().over(Op::Filter(sliding).over(rows));
    Ok(split_at(split, &[0], types, rules)?.unwrap_or(tree))
}

fn compares_only_buckets_with_now(aggregate: &Op) -> bool {
    let is_sliding = |part: &Expr| Comparisons::of(part).is_some_and(|it| is_time_bucket(&it.time));
    let rest = |expr: &Expr| {
        replace(expr.clone(), |part| {
            (comparison(part, uses_now).is_some() && is_sliding(part)).then(Expr::default)
        })
    };
    let exprs = aggregate.exprs();
    exprs.iter().any(|expr| uses_now(expr)) && !exprs.iter().any(|expr| uses_now(&rest(expr)))
}

/// Aggregates each stream below the joins that lie between it and an aggregate.
pub fn aggregate_below_joins(tree: Tree, types: &mut Types, rules: Rules) -> Result<Tree> {
    let tree = tree.map_inputs(|input| aggregate_below_joins(input, types, rules))?;
    if !matches!(tree.op, Op::Aggregate { .. }) {
        return Ok(tree);
    }
    let Some(path) = path_to_stream(&tree.inputs[0]).filter(|path| !path.is_empty()) else {
        return Ok(tree);
    };
    if let Some(rollup) = rollup(&tree, types, rules)? {
        return Ok(rollup);
    }
    Ok(split_at(tree.clone(), &path, types, rules)?.unwrap_or(tree))
}

/// Which input to follow at each operator to reach a stream whose rows all count.
fn path_to_stream(tree: &Tree) -> Option<Vec<usize>> {
    let inputs = match tree.op {
        _ if tree.is_stream() => return Some(Vec::new()),
        Op::Join { kind: JoinKind::Inner | JoinKind::Left | JoinKind::Full, .. } => 2,
        Op::Join { .. } | Op::Filter(_) | Op::Map(_) => 1,
        _ => 0,
    };
    (0..inputs).find_map(|side| Some([vec![side], path_to_stream(&tree.inputs[side])?].concat()))
}

/// The lower aggregate, as it is being worked out.
struct Lower<'a> {
    types: &'a mut Types,
    rules: Rules,
    /// The columns of its input.
    own: Ids,
    /// Whether an outer join above it may pad its columns with NULL.
    is_padded: bool,
    keys: Vec<(Id, Expr)>,
    calls: Vec<(Id, Call)>,
}

impl<'a> Lower<'a> {
    fn over(input: &Tree, is_padded: bool, types: &'a mut Types, rules: Rules) -> Self {
        Self { types, rules, own: input.columns(), is_padded, keys: Vec::new(), calls: Vec::new() }
    }

    /// Whether the expression can be computed below, with the same result as above.
    fn can_compute(&self, expr: &Expr) -> bool {
        uses_only(expr, &self.own)
            && !can_fail(expr, self.types)
            && !uses_now(expr)
            && (!self.is_padded || is_strict(expr, &self.own))
    }

    fn key(&mut self, expr: &Expr) -> Option<Expr> {
        if let Some(&(id, _)) = self.keys.iter().find(|(_, key)| key == expr) {
            return Some(col(id));
        }
        let id = self.types.add_for(expr).ok()?;
        self.keys.push((id, expr.clone()));
        Some(col(id))
    }

    /// Rewrites an expression of the operators above in terms of the lower keys.
    fn rekey(&mut self, expr: &mut Expr) {
        *expr = replace(std::mem::take(expr), |part| {
            let is_key = uses_any(part, &self.own) && self.can_compute(part);
            is_key.then(|| self.deferring_key(part)).flatten()
        });
    }

    fn defers(&self, expr: &Expr) -> bool {
        self.rules.defers(expr, self.types)
    }

    /// A key that fails only where it is read.
    fn deferring_key(&mut self, expr: &Expr) -> Option<Expr> {
        if !self.defers(expr) {
            return self.key(expr);
        }
        let (failure, null) = (failure_of(expr, self.types).ok()?, self.types.null(expr).ok()?);
        let value = self.key(&case(vec![(failure.clone().is_null(), expr.clone())], null))?;
        Some(raise(self.key(&failure)?, value))
    }

    /// Makes a key of a condition that can fail, so that it stays above the lower aggregate.
    fn defer_condition(&mut self, term: &mut Expr) -> Option<()> {
        let is_own = uses_any(term, &self.own) && uses_only(term, &self.own) && !uses_now(term);
        if !is_own || self.is_padded || !self.defers(term) {
            return None;
        }
        *term = self.deferring_key(term)?;
        Some(())
    }

    /// A call's result, which fails only where it is read.
    fn deferring_call(&mut self, mut call: Call) -> Option<Expr> {
        let mut parts = call.argument.iter().chain(&call.filter);
        if !parts.any(|part| self.defers(part)) {
            return Some(col(self.call(call)));
        }
        let mut whole = call.argument.clone().unwrap_or(lit(true));
        let null = self.types.null(&whole).ok()?;
        for term in call.filter.iter().rev() {
            whole = case(vec![(term.clone(), whole)], null.clone());
        }
        let failure = failure_of(&whole, self.types).ok()?;
        call.filter.push(failure.clone().is_null());
        Some(raise(self.key(&failure)?, col(self.call(call))))
    }

    fn call(&mut self, call: Call) -> Id {
        let id = self.types.add(call.output.clone());
        self.calls.push((id, call));
        id
    }

    /// Turns `value > other` into `max(value) > other`, which is true for a group exactly if the
    /// original is for some row of it.
    fn compare_extreme(&mut self, term: &mut Expr) -> Option<()> {
        let (value, op, other) = comparison(term, |side| uses_any(side, &self.own))?;
        let function = match op {
            Operator::Gt | Operator::GtEq => Function::Max,
            Operator::Lt | Operator::LtEq => Function::Min,
            _ => return None,
        };
        let output = self.types.of(value).ok()?;
        if !self.can_compute(value) || is_time_bucket(value) {
            return None;
        }
        let extreme = self.deferring_call(call(function, value.clone(), Vec::new(), &output))?;
        *term = binary_expr(extreme, op, other.clone());
        Some(())
    }

    /// The upper calls that do the work of one, and the expression over them that gives its result.
    fn split(
        &mut self,
        mut whole: Call,
        is_unrounded: bool,
        upper: &mut Vec<(Id, Call)>,
    ) -> Option<Expr> {
        if whole.function == Function::Avg && whole.output == DataType::Float64 {
            let sum =
                self.split(Call { function: Function::Sum, ..whole.clone() }, is_unrounded, upper)?;
            let counted = Call { function: Function::Count, output: DataType::Int64, ..whole };
            let rows = self.split(counted, is_unrounded, upper)?;
            // A mean starts from 0, so it is never -0.
            let sum = if self.rules == Rules::Format1 { sum } else { sum + lit(0.0) };
            let mean = sum / cast(rows.clone(), DataType::Float64);
            let null = self.types.null(&mean).ok()?;
            return Some(case(vec![(rows.gt(lit(0i64)), mean)], null));
        }
        let is_below = whole.argument.as_ref().is_none_or(|argument| self.can_compute(argument));
        if whole.function == Function::Count && !is_below {
            whole.filter.extend(whole.argument.take().map(Expr::is_not_null));
        } else if !is_below && !ignores_repeats(whole.function) {
            return None;
        }
        let is_count = whole.function == Function::Count;
        let function = match whole.function {
            Function::Count | Function::Sum => Function::Sum,
            function if ignores_repeats(function) => function,
            _ => return None,
        };
        let (output, mut filter) = (whole.output.clone(), std::mem::take(&mut whole.filter));
        let mut argument;
        if is_below || is_count {
            whole.filter = take(&mut filter, |term| self.can_compute(term));
            let is_text = is_unrounded && may_not_fit(&whole, self.types, self.rules);
            if is_text {
                whole.output = DataType::Utf8;
            }
            let counts_padding =
                self.is_padded && whole.argument.is_none() && whole.filter.is_empty();
            argument = self.deferring_call(whole)?;
            if is_text && output == DataType::Binary {
                argument = cast(argument, DataType::Binary);
            }
            if counts_padding {
                argument = or_else(argument, lit(1i64));
            }
        } else {
            argument = whole.argument?;
            self.rekey(&mut argument);
        }
        filter.iter_mut().for_each(|term| self.rekey(term));
        let id = self.types.add(output.clone());
        upper.push((id, call(function, argument, filter, &output)));
        Some(if is_count { or_else(col(id), lit(0i64)) } else { col(id) })
    }

    /// Whether a group could have rows that the operators above it tell apart.
    fn has_blurred_keys(&self, above: &[&Op]) -> bool {
        let mut exprs = above.iter().flat_map(|op| op.exprs());
        let shows_sign =
            self.rules != Rules::Format1 && exprs.any(|expr| tells_zeros_apart(expr, self.types));
        let is_blurred =
            |key| is_blurred_as_key(key, self.types) || shows_sign && is_float(key, self.types);
        self.keys.iter().any(|(_, key)| is_blurred(key))
    }

    fn finish(mut self, input: Tree) -> Tree {
        let rows = self.keys.is_empty().then(|| col(self.call(count(Vec::new()))).gt(lit(0i64)));
        let aggregate = Op::Aggregate { keys: self.keys, calls: self.calls };
        aggregate.over(input).filter(rows.into_iter().collect())
    }
}

/// Splits an aggregate in two, with the lower one at the end of `path`, if its calls allow it.
fn split_at(tree: Tree, path: &[usize], types: &mut Types, rules: Rules) -> Result<Option<Tree>> {
    split_with(tree, path, types, rules, rules != Rules::Format1)
}

/// With `is_unrounded`, the lower sums that [`may_not_fit`] their type keep all their bits for the upper ones.
fn split_with(
    whole: Tree,
    path: &[usize],
    types: &mut Types,
    rules: Rules,
    is_unrounded: bool,
) -> Result<Option<Tree>> {
    let mut tree = whole.clone();
    let Op::Aggregate { mut keys, calls } = tree.op else { return Ok(None) };
    let is_unrounded =
        is_unrounded && calls.iter().any(|(_, call)| may_not_fit(call, types, rules));
    let mut input = tree.inputs.remove(0);
    let (mut leaf, mut is_padded, mut is_inner) = (&whole.inputs[0], false, true);
    let mut above = vec![&whole.op];
    for &side in path {
        above.push(&leaf.op);
        if let Op::Join { kind, .. } = leaf.op {
            is_padded |= kind == JoinKind::Full || kind == JoinKind::Left && side == 1;
            is_inner &= kind == JoinKind::Inner;
        }
        leaf = &leaf.inputs[side];
    }
    let mut lower = Lower::over(leaf, is_padded, types, rules);
    let mut may_use_extreme = is_inner && calls.is_empty();
    let mut place = &mut input;
    for &side in path {
        let has_conditions = matches!(place.op, Op::Join { .. } | Op::Filter(_));
        let is_filter = matches!(place.op, Op::Filter(_));
        for expr in place.op.exprs_mut() {
            if is_filter && lower.defer_condition(expr).is_some() {
                continue;
            }
            if may_use_extreme && has_conditions && lower.compare_extreme(expr).is_some() {
                may_use_extreme = false;
            }
            lower.rekey(expr);
        }
        place = &mut place.inputs[side];
    }
    keys.iter_mut().for_each(|(_, key)| lower.rekey(key));
    let (mut upper, mut results) = (Vec::new(), Vec::new());
    for (id, call) in calls {
        let Some(result) = lower.split(call, is_unrounded, &mut upper) else { return Ok(None) };
        results.push((id, result));
    }
    if lower.has_blurred_keys(&above) {
        return Ok(None);
    }
    // A sum that is rounded below a join would overflow for a group that the join drops.
    let rounds_above = is_unrounded
        && rules >= Rules::Format4
        && above.iter().any(|op| matches!(op, Op::Join { .. }));
    *place = lower.finish(std::mem::replace(place, Tree::unit()));
    if rounds_above || !has_lone_rows(&input, &keys, &upper) {
        return Ok(Some(Op::Aggregate { keys, calls: upper }.over(input).map(results)));
    }
    // Each lower sum is then a result, and is rounded like any other.
    if is_unrounded {
        return split_with(whole, path, types, rules, false);
    }
    keys.extend(upper.into_iter().filter_map(|(id, call)| Some((id, call.argument?))));
    Ok(Some(input.map(keys).map(results)))
}

/// Whether a call's total can be more exact, or greater, than its type holds.
fn may_not_fit(call: &Call, types: &Types, rules: Rules) -> bool {
    let adds_up = matches!(call.function, Function::Sum | Function::Avg);
    let may_overflow =
        adds_up && call.output == DataType::Binary || adds_wide_decimals(call, types);
    adds_up && call.output == DataType::Float64 || may_overflow && rules >= Rules::Format4
}

/// Whether a call's result can be had from those of parts of its rows.
pub fn can_split(call: &Call) -> bool {
    use Function::{Avg, Count, Max, Min, Sum};
    matches!((call.function, &call.output), (Count | Sum | Min | Max, _) | (Avg, DataType::Float64))
}

pub fn adds_wide_decimals(call: &Call, types: &Types) -> bool {
    let is_wide = |it: &Expr| matches!(types.of(it), Ok(DataType::Decimal128(WIDE_DIGITS.., _)));
    matches!((call.function, &call.output), (Function::Sum, DataType::Decimal128(..)))
        && call.argument.as_ref().is_some_and(is_wide)
}

/// Whether an upper aggregate can be left out. Its calls are sums and extremes, so a group of one
/// row needs none.
fn has_lone_rows(input: &Tree, keys: &[(Id, Expr)], calls: &[(Id, Call)]) -> bool {
    let exprs: Vec<_> = keys.iter().map(|(_, key)| key.clone()).collect();
    let has_filters = calls.iter().any(|(_, call)| !call.filter.is_empty());
    !keys.is_empty() && !has_filters && input.is_unique_on(&exprs)
}

/// An aggregate over one inner join of a stream, as a rollup: partial results pass through the
/// join, and nothing is retracted unless the other side changes.
fn rollup(tree: &Tree, types: &mut Types, rules: Rules) -> Result<Option<Tree>> {
    let (Op::Aggregate { keys, calls }, join) = (&tree.op, &tree.inputs[0]) else {
        return Ok(None);
    };
    let (Op::Join { kind: JoinKind::Inner, on }, [stream, dimension]) =
        (&join.op, &join.inputs[..])
    else {
        return Ok(None);
    };
    let mut lower = Lower::over(stream, false, types, rules);
    let (own, theirs) = (lower.own.clone(), dimension.columns());
    let (mut joined_on, mut filter) = (Vec::new(), Vec::new());
    for term in on {
        match join_key(term, &own, &theirs) {
            Some((ours, theirs, false)) if lower.keys.iter().all(|(_, key)| key != ours) => {
                joined_on.extend(lower.key(ours).map(|_| theirs.clone()));
            }
            _ => filter.push(term.clone()),
        }
    }
    // An extreme seldom changes, so a plain join passes on less where the groups stay as many.
    let is_as_fine = lower.keys.iter().all(|(_, ours)| keys.iter().any(|(_, key)| key == ours));
    let is_quiet = calls.iter().all(|(_, call)| ignores_repeats(call.function));
    // A rollup tests every pair of a key. A join can search a key's periods, and pause among its rows.
    let compares_sides = filter.iter().any(|it| uses_any(it, &own) && uses_any(it, &theirs));
    let picks_among_rows = compares_sides && !dimension.is_unique_on(&joined_on);
    let fits = stream.is_append_only()
        && (rules.before_6() || !picks_among_rows)
        && !joined_on.is_empty()
        && calls.iter().flat_map(|(_, call)| &call.argument).all(|arg| uses_only(arg, &own))
        && !tree.op.exprs().into_iter().any(uses_now);
    if !fits || is_quiet && (is_as_fine || !filter.is_empty()) {
        return Ok(None);
    }
    let (mut keys, mut totals) = (keys.clone(), Vec::new());
    for (id, mut call) in calls.iter().cloned() {
        let mut above = take(&mut call.filter, |term| !uses_only(term, &own));
        above.iter_mut().for_each(|term| lower.rekey(term));
        totals.push((id, lower.call(call), above));
    }
    let mut are_keys_safe = true;
    for (_, key) in &mut keys {
        // An infinite time in a key fails only the rows that are joined.
        let was_safe = !rules.before_5() && !may_fail(key, lower.types, true);
        // A group's errors pass through the join with its totals. That serves for a whole key, which
        // every joined row needs, but not for a part that a condition may reject as NULL.
        let is_whole = rules != Rules::Format1 && uses_any(key, &own) && lower.can_compute(key);
        match is_whole.then(|| lower.key(key)).flatten() {
            Some(column) => *key = column,
            None => lower.rekey(key),
        }
        are_keys_safe &= was_safe || never_fails(key, lower.types, true);
    }
    filter.iter_mut().for_each(|term| lower.rekey(term));
    if lower.has_blurred_keys(&[&tree.op, &join.op]) || !are_keys_safe {
        return Ok(None);
    }
    let dimension = lift_filters(dimension.clone(), &mut filter, lower.types);
    let op = Op::Rollup { on: joined_on, filter, keys, calls: totals };
    Ok(Some(Tree { op, inputs: vec![lower.finish(stream.clone()), dimension] }))
}

/// Takes the predicates out of a dimension, so that views with other ones can share it.
fn lift_filters(mut tree: Tree, lifted: &mut Vec<Expr>, types: &Types) -> Tree {
    match &mut tree.op {
        Op::Filter(terms) if !terms.iter().any(|term| uses_now(term) || can_fail(term, types)) => {
            lifted.append(terms);
            lift_filters(tree.inputs.remove(0), lifted, types)
        }
        Op::Join { kind: JoinKind::Inner, on } if !on.iter().any(|term| can_fail(term, types)) => {
            tree.inputs =
                tree.inputs.into_iter().map(|input| lift_filters(input, lifted, types)).collect();
            tree
        }
        _ => tree,
    }
}
