//! Which of a view's last expressions may be left until its rows are read or drained.
//!
//! A view fails as a whole in the epoch in which one of its rows does. So its groups may wait only
//! if finishing them cannot fail. To keep results within their type's range, only moderate numbers
//! wait, and last expressions may multiply only so many of those. Once a stored sum is far from
//! moderate, or could be cancelled down to a part that is, its aggregate is marked in that partition, and no more rows wait for it.

use arrow::array::{Array, AsArray};
use arrow::datatypes::{DataType, Decimal128Type, Float32Type, Float64Type};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, Operator};
use multiversion::multiversion;

use crate::row::scalar::only_compares;

/// A double that waits is zero, or within this many powers of ten of one. Its type allows 308.
const DOUBLE_DECADES: i32 = 63;
const MAX_DECADES: f64 = 300.0;
/// Adding up many doubles, or cancelling their digits, goes at most this much further.
const SUM_DECADES: f64 = 17.0;
/// It takes trillions of the first to overflow a `real`, and 100,000 of the second for 38 digits.
const MAX_REAL: f32 = 1e26;
const MAX_DIGITS: u128 = 10u128.pow(33);

/// Whether an aggregate's arguments are far from the ends of their type's range.
#[multiversion(targets("x86_64+avx2"))]
pub(crate) fn are_moderate(values: &dyn Array) -> bool {
    match values.data_type() {
        DataType::Float64 => {
            let (least, most) = (10f64.powi(-DOUBLE_DECADES), 10f64.powi(DOUBLE_DECADES));
            let is_far = |it: f64| (it > 0.0) & (it < least) | (it > most) & it.is_finite();
            let values = values.as_primitive::<Float64Type>().values();
            !values.iter().fold(false, |any, it| any | is_far(it.abs()))
        }
        DataType::Float32 => {
            let values = values.as_primitive::<Float32Type>().values();
            !values.iter().fold(false, |any, it| any | (it.abs() > MAX_REAL) & it.is_finite())
        }
        DataType::Decimal128(..) => {
            let values = values.as_primitive::<Decimal128Type>().values();
            values.iter().all(|it| it.unsigned_abs() <= MAX_DIGITS)
        }
        _ => true,
    }
}

pub(crate) fn is_tame(expr: &Expr, schema: &DFSchema) -> bool {
    only_compares(expr) || is_total(expr, schema) && decades(expr) <= MAX_DECADES
}

/// How many powers of ten a value, or a part of it, can be from one, over moderate arguments.
fn decades(expr: &Expr) -> f64 {
    let (mut sum, mut most) = (0.0, 0f64);
    let _ = expr.apply_children(|part| {
        let own = decades(part);
        (sum, most) = (sum + own, most.max(own));
        Ok(TreeNodeRecursion::Continue)
    });
    use Operator::*;
    match expr {
        Expr::Column(_) => f64::from(DOUBLE_DECADES) + SUM_DECADES,
        Expr::Literal(value, _) => match value.cast_to(&DataType::Float64) {
            Ok(ScalarValue::Float64(Some(it))) if it != 0.0 => it.abs().log10().abs(),
            _ => 0.0,
        },
        Expr::BinaryExpr(it) if matches!(it.op, Multiply | Divide) => sum,
        Expr::BinaryExpr(it) if matches!(it.op, Plus | Minus) => most + SUM_DECADES,
        Expr::ScalarFunction(it) if matches!(it.name(), "multiply" | "divide") => sum,
        Expr::ScalarFunction(it) if matches!(it.name(), "add" | "subtract") => most + SUM_DECADES,
        _ => most,
    }
}

/// Whether it cannot fail, short of a result beyond the range of a double.
fn is_total(expr: &Expr, schema: &DFSchema) -> bool {
    let tame = |part: &Expr| is_total(part, schema);
    let is_double = expr.get_type(schema).is_ok_and(|it| it == DataType::Float64);
    match expr {
        _ if only_compares(expr) => true,
        Expr::Not(inner) | Expr::IsNull(inner) | Expr::IsNotNull(inner) => tame(inner),
        Expr::Negative(inner) => is_double && tame(inner),
        Expr::Cast(cast) => {
            let is_number = |it: DataType| it.is_integer() || it.is_floating();
            is_double && cast.expr.get_type(schema).is_ok_and(is_number) && tame(&cast.expr)
        }
        Expr::Case(case) => {
            let branches = case.when_then_expr.iter().flat_map(|(when, then)| [when, then]);
            case.expr.iter().chain(branches).chain(&case.else_expr).all(|part| tame(part))
        }
        Expr::BinaryExpr(binary) => {
            use Operator::*;
            let is_total = match binary.op {
                Eq | NotEq | Lt | LtEq | Gt | GtEq | And | Or => true,
                Plus | Minus | Multiply => is_double,
                Divide => is_double && is_never_zero(&binary.right),
                _ => false,
            };
            is_total && tame(&binary.left) && tame(&binary.right)
        }
        Expr::ScalarFunction(call) => {
            let is_total = match (call.name(), &call.args[..]) {
                ("add" | "subtract" | "multiply" | "abs", _) => true,
                ("divide", [_, divisor]) => is_never_zero(divisor),
                _ => false,
            };
            is_total && is_double && call.args.iter().all(tame)
        }
        _ => false,
    }
}

/// A constant other than zero, or what `nullif(x, 0)` becomes.
fn is_never_zero(expr: &Expr) -> bool {
    let is_zero = |expr: &Expr| {
        let value = expr.as_literal()?;
        Some(value.cast_to(&DataType::Float64).ok()? == 0f64.into() || *value == (-0f64).into())
    };
    let Expr::Case(case) = expr else { return is_zero(expr) == Some(false) };
    match (&case.expr, &case.when_then_expr[..], case.else_expr.as_deref()) {
        (None, [(when, then)], Some(value)) if let Expr::BinaryExpr(test) = &**when => {
            (test.op, &*test.left, is_zero(&test.right)) == (Operator::Eq, value, Some(true))
                && then.as_literal().is_some_and(|it| it.is_null())
        }
        _ => false,
    }
}
