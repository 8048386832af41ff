//! Subqueries behind an AND, an OR or a CASE.
//!
//! A subquery's join sees every outer row, even one that an earlier operand has decided. So what the
//! subquery takes from such a row, and could fail on, is replaced by NULL. That is done only
//! where the NULL itself can fail nothing.

use datafusion::common::Column;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::expr::InSubquery;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    BinaryExpr, Case, Expr, JoinType, LogicalPlan, Operator, Subquery, binary_expr, lit,
};
use tidemark_base::Result;

use crate::convert::{Converter, Scope, rewrite};
use crate::expr::{any, case, uses_now};
use crate::tree::Tree;

impl Converter {
    /// Translates an expression that is needed only for the rows that pass `guard`.
    pub fn guarded(
        &mut self,
        (tree, scope): (&mut Tree, &Scope),
        expr: &Expr,
        guard: Option<&Expr>,
    ) -> Result<Expr> {
        // Searching anew from each link of a long chain would take quadratic time.
        if !any(expr, may_fail_on_outer_row) {
            return rewrite(expr, |part| self.part(tree, scope, part));
        }
        rewrite(expr, |part| match self.guarded_part((tree, scope), part, guard)? {
            None => self.part(tree, scope, part),
            guarded => Ok(guarded),
        })
    }

    /// Whether it is an OR or a CASE that keeps rows from a subquery which could fail on them.
    pub fn guards_subquery(&self, part: &Expr) -> bool {
        let is_or = matches!(part, Expr::BinaryExpr(it) if it.op == Operator::Or);
        let chooses = is_or || matches!(part, Expr::Case(_));
        chooses && !self.is_format_1 && any(part, may_fail_on_outer_row)
    }

    /// Translates a part that sets a guard, or needs one.
    fn guarded_part(
        &mut self,
        (tree, scope): (&mut Tree, &Scope),
        part: &Expr,
        guard: Option<&Expr>,
    ) -> Result<Option<Expr>> {
        let is_risky = |part: &Expr| any(part, may_fail_on_outer_row);
        Ok(Some(match (part, guard) {
            _ if self.is_format_1 => return Ok(None),
            (Expr::BinaryExpr(BinaryExpr { left, op, right }), _)
                if op.is_logic_operator() && is_risky(part) =>
            {
                let left = self.guarded((tree, scope), left, guard)?;
                let is_open =
                    if *op == Operator::And { Expr::is_not_false } else { Expr::is_not_true };
                let guard = and_then(guard, is_open(left.clone()));
                binary_expr(left, *op, self.guarded((tree, scope), right, guard.as_ref())?)
            }
            (Expr::Case(whole), _) if whole.expr.is_none() && is_risky(part) => {
                self.guarded_case((tree, scope), whole, guard)?
            }
            (_, Some(guard)) if may_fail_on_outer_row(part) => {
                self.guarded_subquery((tree, scope), part, guard)?
            }
            _ => return Ok(None),
        }))
    }

    fn guarded_case(
        &mut self,
        (tree, scope): (&mut Tree, &Scope),
        whole: &Case,
        guard: Option<&Expr>,
    ) -> Result<Expr> {
        let (mut arms, mut passed) = (Vec::new(), Vec::new());
        // The rows that reach an arm, as one flat CASE however many arms come before it.
        let reaching = |passed: &[(Expr, Expr)], last: Expr, expr: &Expr| {
            let own = || if passed.is_empty() { last } else { case(passed.to_vec(), last) };
            any(expr, may_fail_on_outer_row).then(|| and_then(guard, own())).flatten()
        };
        for (when, then) in &whole.when_then_expr {
            let when =
                self.guarded((tree, scope), when, reaching(&passed, lit(true), when).as_ref())?;
            let taken = reaching(&passed, when.clone().is_true(), then);
            arms.push((
                when.clone().into(),
                self.guarded((tree, scope), then, taken.as_ref())?.into(),
            ));
            passed.push((when, lit(false)));
        }
        let otherwise = whole.else_expr.as_ref().map(|it| {
            self.guarded((tree, scope), it, reaching(&passed, lit(true), it).as_ref()).map(Box::new)
        });
        Ok(Expr::Case(Case::new(None, arms, otherwise.transpose()?)))
    }

    fn guarded_subquery(
        &mut self,
        (tree, scope): (&mut Tree, &Scope),
        part: &Expr,
        guard: &Expr,
    ) -> Result<Expr> {
        let mut inner = scope.clone();
        if let Some(subquery) = subquery_of(part).filter(|it| computes_with_outer_row(it)) {
            for outer in &subquery.outer_ref_columns {
                if let Expr::OuterReferenceColumn(_, column) = outer
                    && bears_null(joined_part(part, subquery), column, true)
                    && let Some(value) = inner.value_mut(column)
                {
                    *value = self.only_if(guard, value.clone())?;
                    let rows = std::mem::replace(tree, Tree::unit());
                    *tree = rows.compute(std::slice::from_mut(value), &mut self.types)?;
                }
            }
        }
        let Expr::InSubquery(test @ InSubquery { expr, .. }) = part else {
            return self.subquery_value(tree, &inner, part);
        };
        let value = self.guarded((tree, scope), expr, Some(guard))?;
        let value = self.only_if(guard, value)?;
        self.membership_value(tree, &inner, value, test)
    }

    fn only_if(&self, guard: &Expr, value: Expr) -> Result<Expr> {
        let null = self.types.null(&value)?;
        Ok(case(vec![(guard.clone(), value)], null))
    }
}

/// A guard for fewer rows. A test that cannot be repeated elsewhere guards nothing.
fn and_then(guard: Option<&Expr>, test: Expr) -> Option<Expr> {
    match guard {
        _ if test.is_volatile() || uses_now(&test) || test == lit(true) => guard.cloned(),
        Some(guard) => Some(case(vec![(guard.clone(), test)], lit(false))),
        None => Some(test),
    }
}

fn subquery_of(expr: &Expr) -> Option<&Subquery> {
    match expr {
        Expr::ScalarSubquery(subquery) => Some(subquery),
        Expr::Exists(test) => Some(&test.subquery),
        Expr::InSubquery(test) => Some(&test.subquery),
        _ => None,
    }
}

fn computes(expr: &Expr) -> bool {
    match expr {
        Expr::BinaryExpr(binary) => binary.op.is_numerical_operators(),
        Expr::ScalarFunction(call) => !call.args.is_empty() && call.name() != "canonical",
        _ => matches!(expr, Expr::Negative(_)),
    }
}

fn computes_with_outer_row(subquery: &Subquery) -> bool {
    let mut is_found = false;
    let _never_fails = subquery.subquery.apply_with_subqueries(|node| {
        node.apply_expressions(|expr| {
            is_found |= any(expr, |part| computes(part) && part.contains_outer());
            Ok(TreeNodeRecursion::Continue)
        })
    });
    is_found
}

/// Whether it is a subquery whose join computes something from the outer row.
fn may_fail_on_outer_row(expr: &Expr) -> bool {
    let computes_value = |test: &InSubquery| any(&test.expr, computes) && !uses_now(&test.expr);
    matches!(expr, Expr::InSubquery(test) if computes_value(test))
        || subquery_of(expr).is_some_and(computes_with_outer_row)
}

/// What the subquery's join computes. A scalar's value is worked out from its totals afterwards, and
/// only for the rows that need it.
fn joined_part<'a>(part: &Expr, subquery: &'a Subquery) -> &'a LogicalPlan {
    match (part, &*subquery.subquery) {
        (Expr::ScalarSubquery(_), LogicalPlan::Projection(it)) if matches!(&*it.input, LogicalPlan::Aggregate(totals) if totals.group_expr.is_empty()) => {
            &it.input
        }
        (_, whole) => whole,
    }
}

/// Whether a NULL for an outer column only takes rows away, or gives values that nothing computes with.
/// `is_last` says that nothing computes with this plan's values.
fn bears_null(plan: &LogicalPlan, column: &Column, is_last: bool) -> bool {
    let mut is_used = false;
    let _never_fails = plan.apply(|node| {
        is_used |= node.expressions().iter().any(|expr| uses_outer(expr, column));
        Ok(TreeNodeRecursion::Continue)
    });
    if !is_used {
        return true;
    }
    let own = plan.expressions();
    let terms = || own.iter().flat_map(split_conjunction);
    let is_unused = !terms().any(|expr| uses_outer(expr, column));
    let passes_on = terms().all(|expr| passes_null_on(expr, column));
    let (bears, is_still_last) = match plan {
        LogicalPlan::Filter(_) => (passes_on, false),
        LogicalPlan::Join(join) => (passes_on && join.join_type == JoinType::Inner, false),
        LogicalPlan::Aggregate(_) => (is_last && passes_on, false),
        LogicalPlan::Limit(_) => (is_last && is_unused, true),
        LogicalPlan::Projection(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Union(_) => {
            (is_unused || is_last && passes_on, is_last && !terms().any(|it| any(it, computes)))
        }
        _ => (false, false),
    };
    bears && plan.inputs().into_iter().all(|input| bears_null(input, column, is_still_last))
}

/// A correlated subquery within is taken to use every outer column.
fn uses_outer(expr: &Expr, column: &Column) -> bool {
    any(expr, |part| match part {
        Expr::OuterReferenceColumn(_, outer) => outer == column,
        _ => subquery_of(part).is_some_and(|it| !it.outer_ref_columns.is_empty()),
    })
}

/// Whether nothing on the way from an outer column to the result makes a value of its NULL.
fn passes_null_on(expr: &Expr, column: &Column) -> bool {
    !any(expr, |part| {
        let is_strict = match part {
            Expr::BinaryExpr(binary) => binary.op.returns_null_on_null(),
            Expr::ScalarFunction(call) => call.func.inner().is_strict(),
            Expr::OuterReferenceColumn(..)
            | Expr::AggregateFunction(_)
            | Expr::Alias(_)
            | Expr::Cast(_)
            | Expr::Like(_)
            | Expr::Negative(_)
            | Expr::Not(_) => true,
            _ => false,
        };
        !is_strict && uses_outer(part, column)
    })
}
