//! The limit on how deep planning can make a statement's conditions.
//!
//! Lists and rows are bound to balanced trees. Planners take those apart, merge the filters of
//! subqueries, and join the operands again as one chain, which every later step walks by recursion.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator};
use tidemark_base::{Code, Result};

const MAX_CONDITIONS: usize = 10_000;

/// Only a view's planner makes chains of OR too.
pub(super) fn check_chains(plan: &LogicalPlan, for_view: bool) -> Result<()> {
    let mut links = 0;
    let _never_fails = plan.apply_with_subqueries(|node| {
        node.apply_expressions(|expr| {
            let [and, or] = longest(expr);
            links += if for_view { and.max(or) } else { and } - 1;
            Ok(TreeNodeRecursion::Continue)
        })
    });
    if links < MAX_CONDITIONS {
        return Ok(());
    }
    Err(Code::TOO_COMPLEX.error(format!(
        "the statement has more than {MAX_CONDITIONS} conditions once its lists, rows and WITH \
         queries are written out; put a long list in a table, or test it with IN or = ANY"
    )))
}

/// The longest chains that can be made of an expression: of AND, and of OR.
#[recursive::recursive]
fn longest(expr: &Expr) -> [usize; 2] {
    match expr {
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right }) => {
            let (left, right) = (longest(left), longest(right));
            match op {
                Operator::And => [left[0] + right[0], left[1].max(right[1])],
                _ => [left[0].max(right[0]), left[1] + right[1]],
            }
        }
        Expr::Not(inner) => {
            let [and, or] = longest(inner);
            [or, and]
        }
        Expr::Alias(alias) => longest(&alias.expr),
        // It may be simplified to one of its operands, or to the opposite of one.
        _ => {
            let mut most = 1;
            let _never_fails = expr.apply_children(|part| {
                most = longest(part).into_iter().fold(most, usize::max);
                Ok(TreeNodeRecursion::Continue)
            });
            [most; 2]
        }
    }
}
