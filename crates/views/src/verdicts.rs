//! Turns the parts of expressions that depend on `now()` into columns of the rows that they read, so
//! that the operators above need no clock, and no row is looked at again until its value changes.

use datafusion::logical_expr::{Expr, Operator, lit};
use tidemark_base::Result;

use crate::Rules;
use crate::convert::Query;
use crate::deferred::{failure_of, raise};
use crate::expr::{
    Bindings, any, can_fail, case, col, columns_of, comparison, is_time_bucket, replace,
    substitute, uses_now, uses_only,
};
use crate::now::{Comparisons, is_bound, ticks_each_epoch};
use crate::tree::{JoinKind, Op, Tree, Types};

/// Each split doubles an input's operators, so one that has this many is split no further.
const MAX_SPLIT_OPERATORS: usize = 256;

/// Computes a value such as `current_date - n` below the joins, on the side that it reads.
pub fn compute_below_joins(query: Query, types: &mut Types, rules: Rules) -> Result<Query> {
    rewrite(query, &mut |part, inputs, is_condition| {
        if Comparisons::of(part).is_some() {
            return Some(part.clone());
        }
        if is_bound(part) || ticks_each_epoch(part) {
            return None;
        }
        let input = inputs.iter_mut().find(|input| uses_only(part, &input.columns()))?;
        let size = input.size();
        let side = lowest(input, part);
        let is_safe = !can_fail(part, types) || matches!(side.op, Op::Constant { .. });
        if !is_safe || side.has_stream_rows() || !is_condition && side.size() == size {
            return None;
        }
        let id = types.add_for(part).ok()?;
        if !rules.defers(part, types) || matches!(side.op, Op::Constant { .. }) {
            *side = std::mem::replace(side, Tree::unit()).map(vec![(id, part.clone())]);
            return Some(col(id));
        }
        let failure = failure_at_now(part, types)?;
        let value = case(vec![(failure.clone().is_null(), part.clone())], types.null(part).ok()?);
        let failure_id = types.add_for(&failure).ok()?;
        *side = std::mem::replace(side, Tree::unit()).map(vec![(id, value), (failure_id, failure)]);
        Some(raise(col(failure_id), col(id)))
    })
}

/// How an expression fails, with its readings of the clock among the arguments.
fn failure_at_now(expr: &Expr, types: &mut Types) -> Option<Expr> {
    let mut readings = Bindings::new();
    let body = replace(expr.clone(), |part| {
        let id = is_bound(part).then(|| types.add_for(part).ok()).flatten()?;
        readings.insert(id, part.clone());
        Some(col(id))
    });
    Some(substitute(failure_of(&body, types).ok()?, &readings))
}

/// Keeps a comparison with `now()` that is no filter, as in `FILTER (WHERE ts > now() - ...)`, as two
/// filters: one for the rows that pass it, and one for the rest. Unless that is `always` wanted, a bound
/// that seldom moves is left to the clock.
pub fn split_by_verdict(query: Query, types: &mut Types, always: bool) -> Result<Query> {
    rewrite(query, &mut |part, inputs, is_condition| {
        let (bound, op, time) = comparison(part, uses_now)?;
        let input = inputs.iter_mut().find(|input| uses_only(time, &input.columns()))?;
        let is_needed = always || is_condition || input.has_stream_rows() || !is_time_bucket(bound);
        let may_be_null = |part: &Expr| {
            matches!(part, Expr::Case(_)) || part.as_literal().is_some_and(|it| it.is_null())
        };
        let fits = is_bound(bound)
            && op != Operator::IsNotDistinctFrom
            && !any(bound, may_be_null)
            && !columns_of([time]).is_empty()
            && !can_fail(time, types)
            && input.size() < MAX_SPLIT_OPERATORS;
        if !(is_needed && fits) {
            return None;
        }
        let (side, verdict) = (lowest(input, time), types.add_for(part).ok()?);
        let failed = case(vec![(time.clone().is_not_null(), lit(false))], types.null(part).ok()?);
        let own = side.columns();
        let branch = |last| own.iter().copied().map(col).chain([last]).collect();
        let op = Op::Union {
            columns: own.iter().copied().chain([verdict]).collect(),
            branches: vec![branch(lit(true)), branch(failed)],
        };
        let tests = [part.clone(), part.clone().is_not_true()];
        *side = Tree { op, inputs: tests.map(|it| Op::Filter(vec![it]).over(side.clone())).into() };
        Some(col(verdict))
    })
}

/// Is offered a part that uses `now()`, the inputs that it reads, and whether it is in a join's
/// condition. It may change them, and give a replacement.
type Rule<'a> = dyn FnMut(&Expr, &mut [Tree], bool) -> Option<Expr> + 'a;

fn rewrite(Query { tree, mut outputs }: Query, rule: &mut Rule) -> Result<Query> {
    let mut inputs = [within(tree, rule)?];
    apply(outputs.iter_mut().collect(), &mut inputs, false, rule);
    let [tree] = inputs;
    Ok(Query { tree, outputs })
}

fn within(tree: Tree, rule: &mut Rule) -> Result<Tree> {
    let Tree { mut op, mut inputs } = tree.map_inputs(|input| within(input, rule))?;
    let (is_filter, is_join) = (matches!(op, Op::Filter(_)), matches!(op, Op::Join { .. }));
    if !matches!(op, Op::Union { .. }) {
        let mut exprs = op.exprs_mut();
        exprs.retain(|expr| !(is_filter && Comparisons::of(expr).is_some()));
        apply(exprs, &mut inputs, is_join, rule);
    }
    Ok(Tree { op, inputs })
}

fn apply(exprs: Vec<&mut Expr>, inputs: &mut [Tree], is_condition: bool, rule: &mut Rule) {
    let mut done = Vec::<(Expr, Expr)>::new();
    for expr in exprs {
        *expr = replace(std::mem::take(expr), |part| {
            if !uses_now(part) {
                return Some(part.clone());
            }
            let known = done.iter().find(|(old, _)| old == part).map(|(_, new)| new.clone());
            known.or_else(|| {
                let new = rule(part, inputs, is_condition)?;
                Some(done.push_mut((part.clone(), new)).1.clone())
            })
        });
    }
}

/// The lowest side of a nest of joins that has an expression's columns, and is never padded.
fn lowest<'a>(tree: &'a mut Tree, expr: &Expr) -> &'a mut Tree {
    let sides = match tree.op {
        Op::Join { kind: JoinKind::Inner, .. } => 2,
        Op::Join { kind, .. } if kind != JoinKind::Full => 1,
        Op::Filter(_) if matches!(tree.inputs[0].op, Op::Join { .. }) => 1,
        _ => 0,
    };
    match (0..sides).find(|&side| uses_only(expr, &tree.inputs[side].columns())) {
        Some(side) => lowest(&mut tree.inputs[side], expr),
        None => tree,
    }
}
