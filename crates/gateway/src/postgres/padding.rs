//! Parameters that are sent as `bpchar`, a type that we lack.
//!
//! Such a value is read as a text without the blanks at its end. PostgreSQL does the same where it
//! stores, compares or casts the value. Elsewhere it may keep them, so a value that has any is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use pgwire::api::Type;
use tidemark_base::Result;
use tidemark_sql::sqlparser::ast::*;
use tidemark_sql::{parse_expr, refusal};

/// Rewrites a statement whose parameters have these types. Returns those that must have no padding.
pub fn adapt(statement: &mut Statement, oids: &[i32]) -> BTreeSet<usize> {
    let bpchar = Type::BPCHAR.oid().cast_signed();
    if !oids.contains(&bpchar) {
        return BTreeSet::new();
    }
    let padded = |expr: &Expr| parameter(expr).filter(|&index| oids.get(index) == Some(&bpchar));
    // How often each is used, less the uses that drop its padding.
    let mut uses = BTreeMap::<usize, isize>::new();
    let mut count = |expr: &Expr, by| {
        padded(expr).into_iter().for_each(|index| *uses.entry(index).or_default() += by)
    };
    stored_values(statement).into_iter().for_each(|value| count(value, -1));
    let _ = visit_expressions_mut(statement, |expr| {
        count(expr, 1);
        cast_operands(expr).into_iter().for_each(|operand| count(operand, -1));
        let mut compared = compared_operands(expr);
        // The first is compared with each of the others.
        if let [first, others @ ..] = &compared[..]
            && (padded(first).is_some() || others.iter().all(|it| padded(it).is_some()))
        {
            compared.iter().for_each(|operand| count(operand, -1));
            compared.retain(|operand| padded(operand).is_none());
            compared.into_iter().for_each(compare_as_bpchar);
        }
        ControlFlow::<()>::Continue(())
    });
    uses.into_iter().filter(|(_, count)| *count > 0).map(|(index, _)| index).collect()
}

pub fn check_unpadded(value: Option<&[u8]>) -> Result<()> {
    match value {
        Some([.., b' ']) => Err(refusal(
            "a bpchar that ends in a blank, unless it is only stored, compared or cast to text,",
            "send it as text",
        )),
        _ => Ok(()),
    }
}

fn parameter(expr: &Expr) -> Option<usize> {
    match expr {
        Expr::Nested(inner) => parameter(inner),
        Expr::Value(ValueWithSpan { value: Value::Placeholder(name), .. }) => {
            name.strip_prefix('$')?.parse::<usize>().ok()?.checked_sub(1)
        }
        _ => None,
    }
}

fn stored_values(statement: &Statement) -> Vec<&Expr> {
    match statement {
        Statement::Insert(Insert { source: Some(source), .. })
            if let SetExpr::Values(values) = &*source.body =>
        {
            values.rows.iter().flat_map(|row| row.iter()).collect()
        }
        Statement::Update(update) => update.assignments.iter().map(|it| &it.value).collect(),
        _ => Vec::new(),
    }
}

fn cast_operands(expr: &Expr) -> Vec<&Expr> {
    match expr {
        Expr::BinaryOp { left, op: BinaryOperator::StringConcat, right } => vec![left, right],
        Expr::Cast { expr, .. } | Expr::IsNull(expr) | Expr::IsNotNull(expr) => vec![expr],
        _ => Vec::new(),
    }
}

fn compared_operands(expr: &mut Expr) -> Vec<&mut Expr> {
    use BinaryOperator::*;
    match expr {
        Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }
        | Expr::IsDistinctFrom(left, right)
        | Expr::IsNotDistinctFrom(left, right) => vec![left, right],
        Expr::Between { expr, low, high, .. } => vec![expr, low, high],
        Expr::InList { expr, list, .. } => [&mut **expr].into_iter().chain(list).collect(),
        _ => Vec::new(),
    }
}

/// Only the binder knows whether the operand is of a type that becomes a `bpchar` too.
fn compare_as_bpchar(operand: &mut Expr) {
    if let Ok(Expr::Function(mut call)) = parse_expr("pg_tidemark_beside_bpchar()")
        && let FunctionArguments::List(list) = &mut call.args
    {
        let own = std::mem::replace(operand, Expr::value(Value::Null));
        list.args.push(FunctionArg::Unnamed(FunctionArgExpr::Expr(own)));
        *operand = Expr::Function(call);
    }
}
