//! Parameters that are sent as `bpchar`. PostgreSQL drops the blanks at their ends where it casts them
//! to text, which is nearly everywhere, so here they go when a value is read. A parameter that is
//! used without that cast is read whole, and its other uses are trimmed.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use pgwire::api::Type;
use tidemark_sql::sqlparser::ast::*;
use tidemark_sql::{identifier, parse_expr};

/// Hides a use from the trimming. No placeholder begins with it.
const WHOLE: char = '!';

/// Rewrites a statement whose parameters have these types. Returns those that are to be read whole.
pub fn keep(statement: &mut Statement, oids: &[i32]) -> BTreeSet<usize> {
    let mut whole = BTreeSet::new();
    let bpchar = Type::BPCHAR.oid().cast_signed();
    if !oids.contains(&bpchar) {
        return whole;
    }
    let padded = |expr: &mut Expr| {
        let index = placeholder(expr)?.strip_prefix('$')?.parse::<usize>().ok()?.checked_sub(1)?;
        (oids.get(index) == Some(&bpchar)).then_some(index)
    };
    let mut hide = |expr: &mut Expr| {
        if let Some(index) = padded(expr)
            && let Some(name) = placeholder(expr)
        {
            name.insert(0, WHOLE);
            whole.insert(index);
        }
    };
    let _ = visit_expressions_mut(statement, |expr| {
        uncast_operands(expr).into_iter().for_each(&mut hide);
        // A constant that is compared with one is a `bpchar` too.
        let mut compared = compared_operands(expr);
        if compared.iter_mut().any(|it| padded(it).is_some()) {
            compared.into_iter().for_each(trim_constant);
        }
        ControlFlow::<()>::Continue(())
    });
    let _ = visit_expressions_mut(statement, |expr| {
        if matches!(expr, Expr::Value(_)) {
            // A bare call would give its name to a result's column.
            if let Some(index) = padded(expr).filter(|index| whole.contains(index))
                && let Ok(trimmed) = parse_expr(&format!("(rtrim(${}) || '')", index + 1))
            {
                *expr = trimmed;
            } else if let Some(name) = placeholder(expr) {
                name.retain(|it| it != WHOLE);
            }
        }
        ControlFlow::<()>::Continue(())
    });
    whole
}

fn uncast_operands(expr: &mut Expr) -> Vec<&mut Expr> {
    use BinaryOperator::*;
    match expr {
        Expr::BinaryOp {
            left,
            op:
                PGLikeMatch | PGNotLikeMatch | PGILikeMatch | PGNotILikeMatch | PGRegexMatch
                | PGRegexNotMatch | PGRegexIMatch | PGRegexNotIMatch,
            ..
        } => vec![left],
        Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) => {
            let cast = match name.0.last().and_then(|it| it.as_ident()).map(identifier).as_deref() {
                Some("concat" | "octet_length") => 0,
                Some("concat_ws" | "format") => 1,
                _ => return Vec::new(),
            };
            let plain = list.args.iter_mut().skip(cast).filter_map(|argument| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
                _ => None,
            });
            plain.collect()
        }
        _ => Vec::new(),
    }
}

fn compared_operands(expr: &mut Expr) -> Vec<&mut Expr> {
    use BinaryOperator::*;
    match expr {
        Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }
        | Expr::IsDistinctFrom(left, right)
        | Expr::IsNotDistinctFrom(left, right) => vec![left, right],
        _ => Vec::new(),
    }
}

fn value_of(expr: &mut Expr) -> Option<&mut Value> {
    match expr {
        Expr::Nested(inner) => value_of(inner),
        Expr::Value(it) => Some(&mut it.value),
        _ => None,
    }
}

fn placeholder(expr: &mut Expr) -> Option<&mut String> {
    if let Value::Placeholder(name) = value_of(expr)? { Some(name) } else { None }
}

fn trim_constant(expr: &mut Expr) {
    if let Some(Value::SingleQuotedString(text)) = value_of(expr) {
        text.truncate(text.trim_end_matches(' ').len());
    }
}
