//! The least part of some outer rows that has all their values of a few columns.
//!
//! Each correlated subquery copies that part. With the earlier subqueries in it, each would double the plan.

use std::sync::Arc;

use datafusion::logical_expr::{Expr, JoinType, LogicalPlan, Projection};
use tidemark_base::Result;

use crate::tree::{Ids, JoinKind, Op, Tree};

/// `rows` without the earlier subqueries that were joined to it, unless those give `columns`. If
/// `is_exact`, those that drop rows stay.
pub fn narrowest<'a>(rows: &'a Tree, columns: &Ids, is_exact: bool) -> &'a Tree {
    let is_spare = match &rows.op {
        Op::Join { kind: JoinKind::Left | JoinKind::Mark(_), .. } => true,
        Op::Join { kind: JoinKind::Semi | JoinKind::Anti, .. } => !is_exact,
        _ => false,
    };
    match is_spare && columns.is_subset(&rows.inputs[0].columns()) {
        true => narrowest(&rows.inputs[0], columns, is_exact),
        false => rows,
    }
}

/// A copy of `rows` that has `columns`. The leaf of a query loses its left joins likewise.
pub fn copy_for(rows: &Tree, columns: &Ids) -> Result<Tree> {
    match (&rows.op, &rows.inputs[..]) {
        (Op::Map(added), [leaf @ Tree { op: Op::Plan { .. }, .. }]) => {
            let read = columns | &crate::expr::columns_of(added.iter().map(|(_, expr)| expr));
            Ok(copy_for(leaf, &read)?.map(added.clone()))
        }
        (Op::Plan { plan, columns: own }, _) => {
            let read = own.iter().zip(plan.schema().iter()).filter(|it| columns.contains(it.0));
            let (columns, values): (Vec<usize>, Vec<_>) =
                read.map(|(id, field)| (*id, Expr::from(field))).unzip();
            let Some(part) = below_left_joins(plan, &values) else { return Ok(rows.clone()) };
            let list = Projection::try_new(values, part.clone()).map_err(tidemark_sql::error)?;
            Ok(Op::Plan { plan: Arc::new(LogicalPlan::Projection(list)), columns }.leaf())
        }
        _ => Ok(rows.clone()),
    }
}

fn below_left_joins<'a>(mut plan: &'a LogicalPlan, read: &[Expr]) -> Option<&'a Arc<LogicalPlan>> {
    let has_all = |plan: &LogicalPlan| {
        read.iter().filter_map(Expr::try_as_col).all(|it| plan.schema().has_column(it))
    };
    let mut found = None;
    loop {
        plan = match plan {
            LogicalPlan::Projection(list) if read.iter().all(|it| list.expr.contains(it)) => {
                &list.input
            }
            LogicalPlan::Join(join) if join.join_type == JoinType::Left && has_all(&join.left) => {
                *found.insert(&join.left)
            }
            _ => return found,
        };
    }
}
