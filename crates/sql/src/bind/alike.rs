//! Whether two expressions are the same, though each has bound its subqueries under names of its own.

use std::collections::HashMap;

use datafusion::common::Column;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, SortExpr, lit};

use super::Binder;
use super::subquery::has_subquery;

/// The operators and expressions of subqueries, in which their own columns go by number.
#[derive(Default)]
struct Shape {
    parts: Vec<Expr>,
    numbers: HashMap<Column, usize>,
}

impl Binder<'_> {
    pub(super) fn are_alike(&self, first: &Expr, second: &Expr) -> bool {
        let shape_of = |expr| {
            let mut shape = Shape::default();
            self.add_expr(&mut shape, expr);
            shape.parts
        };
        first == second
            || std::mem::discriminant(first) == std::mem::discriminant(second)
                && has_subquery(first)
                && shape_of(first) == shape_of(second)
    }

    fn add_expr(&self, shape: &mut Shape, expr: &Expr) {
        let numbered = expr.clone().transform_up(|part| {
            let (rows, marker) = match part {
                Expr::Alias(alias) if !shape.numbers.is_empty() => {
                    return Ok(Transformed::yes(*alias.expr));
                }
                Expr::Column(ref column) | Expr::OuterReferenceColumn(_, ref column) => {
                    let number =
                        shape.numbers.get(column).map(|it| Column::from_name(format!("#{it}")));
                    return Ok(Transformed::yes(number.map_or(part, Expr::Column)));
                }
                Expr::ScalarSubquery(subquery) => (subquery, lit("#value")),
                Expr::Exists(test) => (test.subquery, lit("#exists").eq(lit(test.negated))),
                Expr::InSubquery(test) => {
                    (test.subquery, test.expr.in_list(Vec::new(), test.negated))
                }
                part => return Ok(Transformed::no(part)),
            };
            self.add_plan(shape, &rows.subquery);
            Ok(Transformed::yes(marker))
        });
        shape.parts.extend(numbered.ok().map(|it| it.data));
    }

    #[recursive::recursive]
    fn add_plan(&self, shape: &mut Shape, plan: &LogicalPlan) {
        plan.inputs().into_iter().for_each(|input| self.add_plan(shape, input));
        let directions = |keys: &[SortExpr]| {
            keys.iter().map(|key| (key.asc, key.nulls_first)).collect::<Vec<_>>()
        };
        let details = match plan {
            LogicalPlan::TableScan(scan) => {
                format!("{:?}", self.scanned.get(scan.table_name.table()))
            }
            LogicalPlan::Join(join) => join.join_type.to_string(),
            LogicalPlan::Sort(sort) => format!("{:?}", directions(&sort.expr)),
            LogicalPlan::Limit(limit) => limit.skip.is_some().to_string(),
            LogicalPlan::Distinct(Distinct::On(first)) => {
                format!("{} {:?}", first.on_expr.len(), first.sort_expr.as_deref().map(directions))
            }
            _ => format!("{} {}", plan.inputs().len(), plan.schema().fields().len()),
        };
        shape.parts.push(lit(format!("{:?} {details}", std::mem::discriminant(plan))));
        for column in plan.schema().columns() {
            let next = shape.numbers.len();
            shape.numbers.entry(column).or_insert(next);
        }
        plan.expressions().iter().for_each(|expr| self.add_expr(shape, expr));
    }
}
