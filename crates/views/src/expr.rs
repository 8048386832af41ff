//! Facts about expressions, and small rewrites of them.

use std::collections::BTreeMap;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, ScalarValue};
use datafusion::logical_expr::expr::{Case, ScalarFunction};
use datafusion::logical_expr::utils::{conjunction, split_binary_owned, split_conjunction_owned};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, Volatility, binary_expr, cast, lit};

use itertools::Itertools;
pub use tidemark_dataflow::{col, position_of as as_column};
use tidemark_sql::Fails;

use crate::deferred::FAILURE_OF;
use crate::tree::{Id, Ids, Types};

/// What each column stands for.
pub type Bindings = BTreeMap<Id, Expr>;

pub fn id_of(column: &Column) -> Option<Id> {
    as_column(&Expr::Column(column.clone()))
}

/// Whether any part of the expression passes the test.
pub fn any(expr: &Expr, mut test: impl FnMut(&Expr) -> bool) -> bool {
    expr.exists(|part| Ok(test(part))).unwrap_or(true)
}

pub fn columns_of<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Ids {
    let mut ids = Ids::new();
    for expr in exprs {
        any(expr, |part| {
            ids.extend(as_column(part));
            false
        });
    }
    ids
}

pub fn uses_only(expr: &Expr, ids: &Ids) -> bool {
    !any(expr, |part| as_column(part).is_some_and(|id| !ids.contains(&id)))
}

pub fn uses_any(expr: &Expr, ids: &Ids) -> bool {
    any(expr, |part| as_column(part).is_some_and(|id| ids.contains(&id)))
}

/// Replaces the largest parts for which `replacement` has something.
pub fn replace(expr: Expr, mut replacement: impl FnMut(&Expr) -> Option<Expr>) -> Expr {
    let replaced = expr.transform_down(|part| {
        Ok(match replacement(&part) {
            Some(new) => Transformed::new(new, true, TreeNodeRecursion::Jump),
            None => Transformed::no(part),
        })
    });
    replaced.expect("the rewrite returns no error").data
}

pub fn substitute(expr: Expr, bindings: &Bindings) -> Expr {
    replace(expr, |part| bindings.get(&as_column(part)?).cloned())
}

pub fn substitute_all<'a>(exprs: impl IntoIterator<Item = &'a mut Expr>, bindings: &Bindings) {
    for expr in exprs {
        *expr = substitute(std::mem::take(expr), bindings);
    }
}

/// Each expression once, in an order that does not depend on how they were listed. Time buckets
/// go last.
pub fn canonical(exprs: Vec<Expr>) -> Vec<Expr> {
    let mut exprs: Vec<_> = exprs.into_iter().unique().collect();
    if exprs.len() > 1 {
        let text = |expr: &Expr| as_column(expr).is_none().then(|| expr.to_string());
        exprs.sort_by_cached_key(|expr| (is_time_bucket(expr), columns_of([expr]), text(expr)));
    }
    exprs
}

/// The position of an expression that is known to be in the list.
pub fn position(exprs: &[Expr], expr: &Expr) -> usize {
    exprs.iter().position(|other| other == expr).expect("the expression is in the list")
}

/// The number of parts.
pub fn size(expr: &Expr) -> usize {
    let mut parts = 0;
    any(expr, |_| {
        parts += 1;
        false
    });
    parts
}

/// The terms of a conjunction, with what all the branches of an OR require taken out of it.
pub fn conjuncts(predicate: Expr) -> Vec<Expr> {
    let mut terms = Vec::new();
    for term in split_conjunction_owned(predicate) {
        let branches = split_binary_owned(term.clone(), Operator::Or);
        let mut branches: Vec<_> = branches.into_iter().map(split_conjunction_owned).collect();
        let mut common = branches[0].clone();
        common.retain(|part| branches.len() > 1 && branches.iter().all(|b| b.contains(part)));
        if common.is_empty() {
            terms.push(term);
            continue;
        }
        branches.iter_mut().for_each(|branch| branch.retain(|part| !common.contains(part)));
        let rest: Option<Vec<_>> = branches.into_iter().map(conjunction).collect();
        terms.extend(common);
        terms.extend(rest.and_then(|branches| branches.into_iter().reduce(Expr::or)));
    }
    terms.retain(|term| *term != lit(true));
    terms
}

/// `CASE WHEN .. THEN .. ELSE .. END`.
pub fn case(branches: Vec<(Expr, Expr)>, otherwise: Expr) -> Expr {
    let branches = branches.into_iter().map(|(when, then)| (when.into(), then.into())).collect();
    Expr::Case(Case::new(None, branches, Some(otherwise.into())))
}

/// `first AND term`, as one term that no rewrite takes apart.
pub fn term_after(first: Expr, term: Expr) -> Expr {
    // DataFusion would turn a CASE of booleans back into an AND.
    case(vec![(first, cast(term, DataType::Int32))], lit(0)).eq(lit(1))
}

pub fn or_else(value: Expr, otherwise: Expr) -> Expr {
    case(vec![(value.clone().is_not_null(), value)], otherwise)
}

/// Equality under which NULL equals NULL.
pub fn same(left: Expr, right: Expr) -> Expr {
    binary_expr(left, Operator::IsNotDistinctFrom, right)
}

/// A comparison with the operand that passes `is_left` on the left, if just one does.
pub fn comparison(
    expr: &Expr,
    is_left: impl Fn(&Expr) -> bool,
) -> Option<(&Expr, Operator, &Expr)> {
    use Operator::*;
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = expr else { return None };
    if !matches!(op, Eq | NotEq | Lt | LtEq | Gt | GtEq | IsNotDistinctFrom) {
        return None;
    }
    match (is_left(left), is_left(right)) {
        (true, false) => Some((left, *op, right)),
        (false, true) if *op == IsNotDistinctFrom => Some((right, *op, left)),
        (false, true) => Some((right, op.swap()?, left)),
        _ => None,
    }
}

/// An equality between one side of a join and the other: left, right, and whether NULLs match.
pub fn join_key<'a>(expr: &'a Expr, left: &Ids, right: &Ids) -> Option<(&'a Expr, &'a Expr, bool)> {
    let (a, op, b) = comparison(expr, |operand| uses_any(operand, left))?;
    let is_key = matches!(op, Operator::Eq | Operator::IsNotDistinctFrom)
        && uses_only(a, left)
        && uses_only(b, right)
        && uses_any(b, right)
        && !uses_now(expr);
    is_key.then_some((a, b, op == Operator::IsNotDistinctFrom))
}

pub fn is_now(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call)
        if call.args.is_empty() && call.func.signature().volatility == Volatility::Stable)
}

pub fn uses_now(expr: &Expr) -> bool {
    any(expr, is_now)
}

/// Whether the expression maps many instants to one.
pub fn is_time_bucket(expr: &Expr) -> bool {
    any(expr, |part| {
        let Expr::ScalarFunction(call) = part else { return false };
        match call.name() {
            "date_trunc" | "date_trunc_in_zone" | "date_bin" => true,
            "cast" | "cast_in_zone" => returns(call) == Some(DataType::Date32),
            _ => false,
        }
    })
}

/// The result type of a function whose arguments do not decide it, as with all of our own.
pub fn returns(call: &ScalarFunction) -> Option<DataType> {
    call.func.return_type(&vec![DataType::Null; call.args.len()]).ok()
}

/// How an expression can fail, from harmless to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Risk {
    /// Never, but for floats and times at the very ends of their range.
    None,
    /// For an infinite time. The rules before format 5 overlook that.
    Infinity,
    Overflow,
    /// For ordinary values, such as a divisor of zero.
    Any,
}

fn risk(expr: &Expr, types: &Types) -> Risk {
    let mut worst = Risk::None;
    any(expr, |part| {
        worst = worst.max(own_risk(part, types));
        false
    });
    worst
}

fn own_risk(expr: &Expr, types: &Types) -> Risk {
    use Operator::*;
    let is = |expr: &Expr, test: fn(&DataType) -> bool| types.of(expr).is_ok_and(|t| test(&t));
    let arithmetic = || if is(expr, DataType::is_floating) { Risk::None } else { Risk::Overflow };
    let division = |divisor: &Expr| {
        let zero = |value: &ScalarValue| ScalarValue::new_zero(&value.data_type()).ok();
        match divisor.as_literal() {
            Some(value) if zero(value).is_some_and(|zero| zero != *value) => Risk::None,
            _ => Risk::Any,
        }
    };
    match expr {
        Expr::Negative(_) => arithmetic(),
        Expr::BinaryExpr(BinaryExpr { op, right, .. }) => match op {
            Plus | Minus | Multiply => arithmetic(),
            Divide | Modulo => division(right),
            RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch => Risk::Any,
            _ => Risk::None,
        },
        Expr::ScalarFunction(call) if call.name() == FAILURE_OF => Risk::None,
        Expr::ScalarFunction(call) => match (Fails::of(call), &call.args[..]) {
            (Fails::Never, _) | (Fails::ByUnit, [Expr::Literal(..), ..]) => Risk::None,
            (Fails::OnInfiniteTimes, args) => {
                use DataType::{Date32, Timestamp, Utf8};
                let is_unsafe = |arg: &Expr| {
                    arg.any_column_refs()
                        && is(arg, |it| matches!(it, Date32 | Timestamp(..) | Utf8))
                };
                if args.iter().any(is_unsafe) { Risk::Infinity } else { Risk::None }
            }
            (Fails::ByOverflow, _) => arithmetic(),
            (Fails::ByDivisor, [_, divisor]) => division(divisor).max(Risk::Overflow),
            (Fails::AsCast, [from]) if is(from, DataType::is_temporal) => Risk::None,
            (Fails::AsCast, [from]) if call.name() == "cast" && is(from, DataType::is_numeric) => {
                match types.of(expr) {
                    Ok(DataType::Float64) => Risk::None,
                    Ok(DataType::Decimal128(..)) if !is(from, DataType::is_floating) => {
                        Risk::Overflow
                    }
                    _ => Risk::Any,
                }
            }
            _ => Risk::Any,
        },
        _ => Risk::None,
    }
}

/// Whether the expression can fail, other than by overflow or on an infinite time.
///
/// Such an expression is never evaluated for a row that the query would have discarded first. One
/// that fails only in those ways may be, and then its failure is [deferred](crate::deferred).
pub fn can_fail(expr: &Expr, types: &Types) -> bool {
    risk(expr, types) == Risk::Any
}

/// Whether the expression has a value for every row, so that it can be a key of shared groups.
pub fn never_fails(expr: &Expr, types: &Types, overlooks_infinity: bool) -> bool {
    risk(expr, types) <= if overlooks_infinity { Risk::Infinity } else { Risk::None }
}

/// Whether some row can make the expression fail, if only by arithmetic of floats that overflows.
pub fn may_fail(expr: &Expr, types: &Types, overlooks_infinity: bool) -> bool {
    use Operator::*;
    let grows = |part: &Expr| match part {
        Expr::BinaryExpr(binary) => matches!(binary.op, Plus | Minus | Multiply),
        Expr::ScalarFunction(call) => matches!(call.name(), "add" | "subtract" | "multiply"),
        _ => false,
    };
    !never_fails(expr, types, overlooks_infinity) || any(expr, grows)
}

/// Whether grouping by the expression would merge values that behave differently: `1 month` equals
/// `30 days`, but not once it is added to a date, and 1.0 equals 1.00, but not as text.
pub fn is_blurred_as_key(expr: &Expr, types: &Types) -> bool {
    match types.of(expr) {
        Ok(DataType::Binary) => {
            !matches!(expr, Expr::ScalarFunction(it) if it.name() == "canonical")
        }
        other => matches!(other, Ok(DataType::Interval(_))),
    }
}

/// Whether the expression may differ between a float's 0 and -0, which are one key.
pub fn tells_zeros_apart(expr: &Expr, types: &Types) -> bool {
    any(expr, |part| {
        let Expr::ScalarFunction(call) = part else { return false };
        call.args.iter().any(|argument| is_float(argument, types))
            && (call.name() == "atan2"
                || types.of(part).is_ok_and(|it| it == DataType::Utf8 || it.is_nested()))
    })
}

pub fn is_float(expr: &Expr, types: &Types) -> bool {
    types.of(expr).is_ok_and(|it| it.is_floating())
}

/// Whether the expression is NULL whenever all of `ids` are.
pub fn is_strict(expr: &Expr, ids: &Ids) -> bool {
    match expr {
        Expr::Column(_) => uses_any(expr, ids),
        Expr::Cast(cast) => is_strict(&cast.expr, ids),
        Expr::Negative(inner) | Expr::Not(inner) => is_strict(inner, ids),
        Expr::ScalarFunction(call) if call.func.inner().is_strict() => {
            call.args.iter().any(|argument| is_strict(argument, ids))
        }
        Expr::Like(like) => is_strict(&like.expr, ids),
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
            op.returns_null_on_null() && (is_strict(left, ids) || is_strict(right, ids))
        }
        _ => false,
    }
}
