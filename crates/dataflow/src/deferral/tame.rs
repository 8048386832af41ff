//! Which of a view's last expressions may be left until its rows are read or drained.
//!
//! A view fails as a whole in the epoch in which one of its rows does. So its groups may wait only
//! if finishing them cannot fail, short of a result beyond the range of a double.

use arrow::datatypes::DataType;
use datafusion::common::DFSchema;
use datafusion::logical_expr::{Expr, ExprSchemable, Operator};

use crate::lower::only_compares;

pub(crate) fn is_tame(expr: &Expr, schema: &DFSchema) -> bool {
    let tame = |part: &Expr| is_tame(part, schema);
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
