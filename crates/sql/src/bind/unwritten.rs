//! Refuses the expressions in which PostgreSQL may find a key of grouping sets that nobody wrote.
//!
//! Under `ROLLUP (id, id::numeric)` it reads `id > 1.5` from the second key, because its parser has
//! added that cast. It also makes comparisons out of `BETWEEN` and `IN`. That matters only for a key
//! which can be computed from the others, as one of the two readings is then NULL in some sets.

use std::collections::HashSet;
use std::mem::discriminant;
use std::slice::from_ref;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::{Expr, ExprSchemable};
use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr as Sql, UnaryOperator};
use tidemark_base::{Error, Result};
use tidemark_catalog::ColumnType::Boolean;

use super::call::function_name;
use super::grouping::collect;
use super::subquery::{has_subquery, outer_column, references_in};
use super::{Binder, Typed, visit};
use crate::refusal;

impl Binder<'_> {
    /// `over_keys` rewrites an expression over the groups if it can, perhaps without one of the keys.
    pub(super) fn check_no_unwritten_key(
        &self,
        keys: &[Typed],
        exprs: &[Expr],
        input: &DFSchema,
        over_keys: impl Fn(&Expr, Option<usize>) -> Option<Expr>,
    ) -> Result<()> {
        for (index, key) in keys.iter().enumerate() {
            if keys.iter().any(|other| self.may_become(key, other)) {
                return Err(two_spellings());
            }
            let Some(derived) = over_keys(&key.expr, Some(index)) else { continue };
            let operands = operands_of(&derived);
            if operands.is_empty() {
                self.check_constant_key(&key.expr, exprs)?;
                continue;
            }
            if self.written.has_two_spellings(&key.expr) {
                return Err(two_spellings());
            }
            let (is_cast, mut has_cast) = (self.written.is_widening(&key.expr), false);
            visit(&key.expr, |part| has_cast |= self.written.is_widening(part));
            if !has_cast && key.data_type != Some(Boolean) {
                continue;
            }
            let kind = discriminant(&key.type_or_text().arrow());
            let may_hide_key = |part: &Expr, read: &Expr| {
                (is_cast || part.get_type(input).is_ok_and(|it| discriminant(&it) == kind))
                    && !self.written.is_made(part)
                    && (is_cast || !self.written.is_implied(part))
                    && !self.written.stay_apart(&key.expr, part)
                    && operands.is_subset(&operands_of(read))
                    && (has_subquery(read) || !has_subquery(&derived))
            };
            let mut is_hidden = false;
            for expr in exprs {
                let _never_fails = expr.apply(|part| {
                    Ok(match over_keys(part, None) {
                        Some(Expr::Column(_)) => TreeNodeRecursion::Jump,
                        read => {
                            is_hidden |= read.is_some_and(|read| may_hide_key(part, &read));
                            TreeNodeRecursion::Continue
                        }
                    })
                });
            }
            if is_hidden {
                return Err(refuse_over("another key casts or tests"));
            }
        }
        Ok(())
    }

    /// Whether PostgreSQL may turn one test into another, as it does `NOT id > 1` into `id <= 1`.
    fn may_become(&self, key: &Typed, other: &Typed) -> bool {
        let mut is_rewritten = false;
        visit(&key.expr, |part| {
            is_rewritten |= matches!(part, Expr::Not(_))
                || matches!(part, Expr::InList(test) if test.list.len() == 1)
                || self.written.is_widening(part)
        });
        is_rewritten
            && key != other
            && !self.written.stay_apart(&key.expr, &other.expr)
            && [key.data_type, other.data_type] == [Some(Boolean); 2]
            && operands_of(&key.expr) == operands_of(&other.expr)
    }

    /// Within an expression, PostgreSQL may run an uncorrelated subquery again instead of reading it.
    fn check_constant_key(&self, key: &Expr, exprs: &[Expr]) -> Result<()> {
        let is_call = |part: &Expr| matches!(part, Expr::AggregateFunction(_));
        let has_it = |expr: &Expr| {
            let parts = collect(from_ref(expr), |it| is_call(it) || self.are_alike(key, it));
            parts.iter().any(|part| part != expr && !is_call(part))
        };
        match has_subquery(key) && exprs.iter().any(has_it) {
            true => Err(refuse_over("is an uncorrelated subquery")),
            false => Ok(()),
        }
    }
}

/// What an expression does last, casts and NOT aside, unless PostgreSQL may make something else of it.
pub(super) fn operation(mut sql: &Sql) -> Option<String> {
    use BinaryOperator::*;
    while let Sql::Nested(expr)
    | Sql::Cast { expr, .. }
    | Sql::UnaryOp { op: UnaryOperator::Not, expr } = sql
    {
        sql = expr;
    }
    Some(match sql {
        // `date(ts)` is a cast.
        Sql::Function(call) => function_name(&call.name).ok().filter(|name| name != "date")?,
        Sql::BinaryOp { op: op @ (Plus | Minus | Multiply | Divide | Modulo), .. } => {
            op.to_string()
        }
        Sql::BinaryOp { op: Eq | NotEq, .. } | Sql::InList { .. } => "=".into(),
        Sql::BinaryOp { op: Lt | LtEq | Gt | GtEq, .. } | Sql::Between { .. } => "<".into(),
        Sql::IsNull(_) | Sql::IsNotNull(_) => "is null".into(),
        Sql::BinaryOp {
            op: PGLikeMatch | PGILikeMatch | PGNotLikeMatch | PGNotILikeMatch, ..
        } => "like".into(),
        _ => return None,
    })
}

fn refuse_over(which: &str) -> Error {
    let construct = format!("an expression over a key of grouping sets that {which}");
    refusal(construct, "compute the keys in a subquery")
}

/// PostgreSQL keeps `x + 2` and `x + (1 + 1)` apart, and `ceil` and `ceiling`. Here they are one.
pub(super) fn two_spellings() -> Error {
    Error::unsupported("a key of grouping sets in two spellings")
}

fn operands_of(expr: &Expr) -> HashSet<&Column> {
    let outer = references_in(expr).into_iter().filter_map(outer_column);
    expr.column_refs().into_iter().chain(outer).collect()
}
