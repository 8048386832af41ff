//! Recognizes the queries that are bound in less time than it takes to hand them to another thread.

use std::ops::ControlFlow;

use tidemark_catalog::Catalog;
use tidemark_sql::sqlparser::ast::{
    BinaryOperator as Op, Expr, ObjectName, Query, SetExpr, Statement, Value, Visit, Visitor,
};

const MAX_PARTS: usize = 60;
const MAX_CONSTANT_BYTES: usize = 200;
const MAX_COLUMNS: usize = 100;

/// Whether it reads one narrow table or view, and does no more than compare columns and constants.
pub(super) fn binds_quickly(statement: &Statement, catalog: &Catalog) -> bool {
    let Statement::Query(query) = statement else { return false };
    let mut check = Check { catalog, queries: 0, relations: 0, parts: 0 };
    query.visit(&mut check).is_continue() && check.relations == 1
}

struct Check<'a> {
    catalog: &'a Catalog,
    queries: usize,
    relations: usize,
    parts: usize,
}

fn require(holds: bool) -> ControlFlow<()> {
    if holds { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
}

impl Visitor for Check<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        self.queries += 1;
        let is_short = matches!(&*query.body, SetExpr::Select(it) if it.projection.len() <= MAX_PARTS / 2 && it.from.len() == 1);
        require(self.queries == 1 && is_short)
    }

    fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<()> {
        self.relations += 1;
        let relation = crate::pg_catalog::relation_named(name, self.catalog);
        require(relation.is_some_and(|it| it.columns.len() <= MAX_COLUMNS))
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        self.parts += 1;
        let is_plain = match expr {
            Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Nested(_) => true,
            // These copy their operand.
            Expr::InList { expr, .. } | Expr::Between { expr, .. } | Expr::IsNull(expr) => {
                matches!(**expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
            }
            Expr::Value(value) => match &value.value {
                Value::Number(digits, _) => digits.len() <= 20 && !digits.contains(['e', 'E']),
                Value::SingleQuotedString(text) => text.len() <= MAX_CONSTANT_BYTES,
                other => matches!(other, Value::Placeholder(_) | Value::Boolean(_)),
            },
            Expr::BinaryOp { op, .. } => {
                matches!(op, Op::Eq | Op::NotEq | Op::Lt | Op::LtEq | Op::Gt | Op::GtEq | Op::And)
            }
            _ => false,
        };
        require(is_plain && self.parts <= MAX_PARTS)
    }
}
