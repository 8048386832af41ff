//! Release 0.1.0 parsed with `sqlparser`, and stored only a view's text. That view's state fits the
//! graph that we plan for it only if our parser groups the text in the same way.

use std::collections::BTreeSet;
use std::mem::discriminant;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Query, Statement, UnaryOperator, Value, Visit, Visitor,
    visit_expressions_mut,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use tidemark_base::stable_hash;

use super::{identifier, parse_lax};

const RECURSION_LIMIT: usize = 210;

/// Whether the parser of 0.1.0 and our imitation of it give each operator the same operands.
pub fn is_read_as_in_format_1(sql: &str) -> bool {
    let parser = Parser::new(&PostgreSqlDialect {}).with_recursion_limit(RECURSION_LIMIT);
    let original = parser.try_with_sql(sql).and_then(|mut it| it.parse_statements());
    let (Ok(mut original), Ok(imitated)) = (original, parse_lax(sql)) else { return false };
    let _never_breaks = visit_expressions_mut(&mut original, |expr| {
        regroup(expr);
        ControlFlow::<()>::Continue(())
    });
    Groups::of(&original) == Groups::of(&imitated)
}

/// What 0.1.0 did where `sqlparser` lets a last operand reach too far, as in
/// `a IS DISTINCT FROM b AND c` and `-a ^ b`.
#[recursive::recursive]
fn regroup(expr: &mut Expr) {
    use BinaryOperator::{And, Or, PGExp};
    let (last, looser): (&mut Expr, &[_]) = match expr {
        Expr::IsDistinctFrom(_, last)
        | Expr::IsNotDistinctFrom(_, last)
        | Expr::UnaryOp { op: UnaryOperator::Not, expr: last } => (last, &[And, Or]),
        Expr::BinaryOp { op: And, right, .. } => (right, &[Or]),
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => (expr, &[PGExp]),
        _ => return,
    };
    let take = |expr: &mut Expr| std::mem::replace(expr, Expr::value(Value::Null));
    let Expr::BinaryOp { left, op, right } = last else { return };
    if looser.contains(op) {
        let (op, right) = (op.clone(), Box::new(take(right)));
        *last = take(left);
        regroup(expr);
        *expr = Expr::BinaryOp { left: Box::new(take(expr)), op, right };
    }
}

/// For each operator and query of a tree, a digest of the operators and columns within it. Calls,
/// casts and constants do not count, since the two parsers have other nodes for the same ones.
#[derive(Default)]
struct Groups {
    /// The sum of the hashes of all that has been visited, and that sum as each open node began.
    sum: u64,
    open: Vec<u64>,
    digests: BTreeSet<u64>,
}

impl Groups {
    fn of(statements: &[Statement]) -> BTreeSet<u64> {
        let mut groups = Self::default();
        statements.iter().for_each(|statement| _ = statement.visit(&mut groups));
        groups.digests
    }

    fn enter(&mut self) -> ControlFlow<()> {
        self.open.push(self.sum);
        ControlFlow::Continue(())
    }

    fn leave(&mut self, label: Option<String>) -> ControlFlow<()> {
        if let Some((before, label)) = self.open.pop().zip(label) {
            self.sum = self.sum.wrapping_add(stable_hash(label.as_bytes()));
            self.digests.insert(self.sum.wrapping_sub(before));
        }
        ControlFlow::Continue(())
    }
}

impl Visitor for Groups {
    type Break = ();

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.enter()
    }

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let Query { with, order_by, limit_clause, fetch, .. } = query;
        let clauses =
            [with.is_some(), order_by.is_some(), limit_clause.is_some() || fetch.is_some()];
        self.leave(clauses.contains(&true).then(|| format!("{clauses:?}")))
    }

    fn pre_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
        self.enter()
    }

    fn post_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        self.leave(label(expr))
    }
}

fn label(expr: &Expr) -> Option<String> {
    Some(match expr {
        Expr::Identifier(name) => identifier(name),
        Expr::CompoundIdentifier(parts) => parts.iter().map(identifier).collect(),
        Expr::Like { .. } | Expr::ILike { .. } | Expr::SimilarTo { .. } => "~".into(),
        Expr::BinaryOp { op, .. } if op.to_string().contains('~') => "~".into(),
        Expr::BinaryOp { op, .. } => op.to_string(),
        Expr::UnaryOp { op, .. } => format!("unary {op}"),
        Expr::Exists { negated, .. } => format!("exists {negated}"),
        Expr::Nested(_) | Expr::Function(_) | Expr::Cast { .. } | Expr::AtTimeZone { .. } => None?,
        Expr::Value(_) | Expr::TypedString(_) | Expr::Interval(_) => None?,
        Expr::Extract { .. } | Expr::Ceil { .. } | Expr::Floor { .. } | Expr::Trim { .. } => None?,
        Expr::Position { .. } | Expr::Substring { .. } | Expr::Overlay { .. } => None?,
        other => format!("{:?}", discriminant(other)),
    })
}
