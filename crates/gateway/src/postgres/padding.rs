//! Parameters that are sent as `bpchar`, a type that we lack.
//!
//! Such a value is read as a text without the blanks at its end. PostgreSQL does the same where it
//! stores, compares or casts the value. Elsewhere it may keep them, so a value that has any is refused.
//! Where the type would spread to other values, as through `coalesce`, the statement is refused.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use pgwire::api::Type;
use tidemark_base::Result;
use tidemark_sql::sqlparser::ast::*;
use tidemark_sql::{parse_expr, refusal};

/// Functions whose result and other arguments never become a `bpchar`.
const TEXT_FUNCTIONS: &str = "ascii btrim char_length character_length concat concat_ws date_part \
    date_trunc format initcap left length like_escape lower lpad ltrim md5 octet_length position \
    regexp_like regexp_replace repeat replace reverse right rpad rtrim similar_to_escape split_part \
    starts_with string_agg strpos substr substring to_char to_date to_timestamp translate upper";

/// Rewrites a statement whose parameters have these types. Returns those that must have no padding.
pub fn adapt(statement: &mut Statement, oids: &[i32]) -> Result<BTreeSet<usize>> {
    let (bpchar, mut unpadded) = (Type::BPCHAR.oid().cast_signed(), BTreeSet::new());
    if !oids.contains(&bpchar) {
        return Ok(unpadded);
    }
    let padded = |expr: &Expr| parameter(expr).filter(|&index| oids.get(index) == Some(&bpchar));
    let is_padded = |expr: &Expr| padded(expr).is_some();
    let count = |exprs: Vec<&Expr>| exprs.into_iter().filter_map(padded).count();
    let (mut uses, mut known_uses) = (0, count(stored(statement)) + count(shown(statement)));
    unpadded.extend(shown(statement).into_iter().filter_map(padded));
    let _ = visit_expressions_mut(statement, |expr| {
        uses += usize::from(matches!(expr, Expr::Value(_)) && is_padded(expr));
        known_uses += count(cast_operands(expr)) + count(text_operands(expr));
        unpadded.extend(text_operands(expr).into_iter().filter_map(padded));
        for operand in compared_operands(expr, is_padded) {
            match is_padded(operand) {
                true => known_uses += 1,
                false => compare_as_bpchar(operand),
            }
        }
        ControlFlow::<()>::Continue(())
    });
    let construct = "a bpchar in coalesce, CASE, a subquery or the like";
    (uses == known_uses).then_some(unpadded).ok_or_else(|| refusal(construct, "send it as text"))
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

fn stored(statement: &Statement) -> Vec<&Expr> {
    match statement {
        Statement::Insert(Insert { source: Some(source), .. }) => match &*source.body {
            SetExpr::Values(values) => values.rows.iter().flat_map(|row| row.iter()).collect(),
            body => items(body),
        },
        Statement::Update(update) => update.assignments.iter().map(|it| &it.value).collect(),
        _ => Vec::new(),
    }
}

fn shown(statement: &Statement) -> Vec<&Expr> {
    if let Statement::Query(query) = statement { items(&query.body) } else { Vec::new() }
}

fn items(body: &SetExpr) -> Vec<&Expr> {
    let items = body.as_select().into_iter().flat_map(|select| &select.projection);
    let exprs = items.filter_map(|item| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    });
    exprs.collect()
}

fn cast_operands(expr: &Expr) -> Vec<&Expr> {
    match expr {
        Expr::BinaryOp { left, op: BinaryOperator::StringConcat, right } => vec![left, right],
        Expr::Cast { expr, .. } | Expr::IsNull(expr) | Expr::IsNotNull(expr) => vec![expr],
        // Several values take the type of the column.
        Expr::InList { expr, list, .. }
            if matches!(**expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
                && list.len() > 1
                && list.iter().all(|it| matches!(it, Expr::Value(_))) =>
        {
            list.iter().collect()
        }
        _ => Vec::new(),
    }
}

/// The operands whose padding may count, but whose type goes no further.
fn text_operands(expr: &Expr) -> Vec<&Expr> {
    use BinaryOperator::*;
    match expr {
        Expr::BinaryOp {
            left: expr,
            op:
                PGLikeMatch | PGILikeMatch | PGNotLikeMatch | PGNotILikeMatch | PGRegexMatch
                | PGRegexIMatch | PGRegexNotMatch | PGRegexNotIMatch,
            right: pattern,
        } => vec![expr, pattern],
        Expr::Function(Function { name, args: FunctionArguments::List(list), .. })
            if is_text_function(name) =>
        {
            let exprs = list.args.iter().filter_map(|argument| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
                _ => None,
            });
            exprs.collect()
        }
        _ => Vec::new(),
    }
}

/// The operands of a test, if each of its comparisons has a `bpchar` on one side.
fn compared_operands(expr: &mut Expr, is_padded: impl Fn(&Expr) -> bool) -> Vec<&mut Expr> {
    use BinaryOperator::*;
    let is_literal = |it: &Expr| matches!(it, Expr::Value(_)) && parameter(it).is_none();
    let (is_known, operands): (_, Vec<&mut Expr>) = match expr {
        Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }
        | Expr::IsDistinctFrom(left, right)
        | Expr::IsNotDistinctFrom(left, right) => {
            (is_padded(left) || is_padded(right), vec![left, right])
        }
        Expr::Between { expr, low, high, .. } => {
            (is_padded(expr) || is_padded(low) && is_padded(high), vec![expr, low, high])
        }
        Expr::InList { expr, list, .. } => {
            let is_known = match &list[..] {
                [only] => is_padded(expr) || is_padded(only),
                all => is_padded(expr) && all.iter().all(|it| is_padded(it) || is_literal(it)),
            };
            (is_known, [&mut **expr].into_iter().chain(list).collect())
        }
        _ => Default::default(),
    };
    if is_known { operands } else { Vec::new() }
}

fn is_text_function(name: &ObjectName) -> bool {
    let name = name.to_string();
    TEXT_FUNCTIONS
        .split(' ')
        .any(|it| it.eq_ignore_ascii_case(name.trim_start_matches("pg_catalog.")))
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
