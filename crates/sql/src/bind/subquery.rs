//! Subqueries of a query, in the forms that DataFusion turns into joins correctly.
//!
//! Its joins know only true and false, and it takes IN and EXISTS only in a filter. So:
//! - `x IN (S)` stays only as a conjunct of a filter. Elsewhere it is true if a match exists, else
//!   NULL if a comparison was NULL, else false.
//! - A correlated EXISTS outside a filter is a count.
//! - A correlated scalar subquery that is no aggregate is its first value, checked by its count.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, ExprSchema};
use datafusion::functions_aggregate::count::count;
use datafusion::functions_aggregate::first_last::first_value;
use datafusion::logical_expr::expr::{Exists, InSubquery};
use datafusion::logical_expr::utils::{conjunction, merge_schema, split_conjunction_owned};
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, Subquery, lit};
use tidemark_base::{Error, Result};
use tidemark_catalog::ColumnType::{self, Boolean};

use super::coerce::null_of;
use super::expr::choose;
use super::{Binder, Typed, filter, projection, refuse};
use crate::functions::Kernel;
use crate::{error, external};

pub(super) fn as_subquery(plan: LogicalPlan) -> Subquery {
    let outer_ref_columns = plan.all_out_ref_exprs();
    Subquery { subquery: Arc::new(plan), outer_ref_columns, spans: Default::default() }
}

pub(super) fn exists(plan: LogicalPlan, negated: bool) -> Expr {
    Expr::Exists(Exists::new(as_subquery(plan), negated))
}

pub(super) fn first_column(plan: &LogicalPlan) -> Expr {
    Expr::from(plan.schema().qualified_field(0))
}

impl Binder<'_> {
    pub(super) fn rewrite_subqueries(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let rewritten = plan.transform_up_with_subqueries(|node| {
            let is_filter = matches!(node, LogicalPlan::Filter(_));
            let schema = merge_schema(&node.inputs());
            node.map_expressions(|expr| {
                check_tests(&expr).map_err(external)?;
                let rewritten = match is_filter {
                    true => self.rewrite_filter(expr, &schema),
                    false => {
                        self.rewrite_tests(expr, &schema).and_then(|expr| self.count_matches(expr))
                    }
                };
                rewritten.map(Transformed::yes).map_err(external)
            })
        });
        Ok(rewritten.map_err(error)?.data)
    }

    fn rewrite_filter(&mut self, predicate: Expr, schema: &DFSchema) -> Result<Expr> {
        let is_test = |expr: &Expr| Ok(matches!(expr, Expr::InSubquery(_)));
        if !predicate.exists(is_test).map_err(error)? {
            return Ok(predicate);
        }
        let mut conjuncts = Vec::new();
        for conjunct in split_conjunction_owned(predicate) {
            conjuncts.push(match conjunct {
                Expr::InSubquery(test) if !test.negated => Expr::InSubquery(test),
                Expr::InSubquery(test) => {
                    let (matching, is_unknown) = self.outcomes(test, schema)?;
                    exists(matching, true).and(Expr::Not(Box::new(is_unknown)))
                }
                other => self.rewrite_tests(other, schema)?,
            });
        }
        Ok(conjunction(conjuncts).unwrap_or(lit(true)))
    }

    fn rewrite_tests(&mut self, expr: Expr, schema: &DFSchema) -> Result<Expr> {
        let rewritten = expr.transform_up(|expr| {
            let Expr::InSubquery(test) = expr else { return Ok(Transformed::no(expr)) };
            let results = vec![lit(!test.negated), null_of(Boolean), lit(test.negated)];
            let (matching, is_unknown) = self.outcomes(test, schema).map_err(external)?;
            Ok(Transformed::yes(
                choose(vec![exists(matching, false), is_unknown], results, Boolean).expr,
            ))
        });
        Ok(rewritten.map_err(error)?.data)
    }

    /// The rows that equal an IN's value, and whether any comparison with it is NULL.
    fn outcomes(&mut self, test: InSubquery, schema: &DFSchema) -> Result<(LogicalPlan, Expr)> {
        let (value, rows) = (*test.expr, Arc::unwrap_or_clone(test.subquery.subquery));
        self.count_copies(&rows, 3)?;
        let outer = value.clone().transform_up(|expr| match expr {
            Expr::Column(column) => {
                let field = schema.field_from_column(&column)?.clone();
                Ok(Transformed::yes(Expr::OuterReferenceColumn(field, column)))
            }
            Expr::OuterReferenceColumn(..) => {
                Err(external(Error::unsupported("this IN over a column of an outer query")))
            }
            other => Ok(Transformed::no(other)),
        });
        let member = first_column(&rows);
        let matching = filter(rows.clone(), member.clone().eq(outer.map_err(error)?.data))?;
        let has_null = exists(filter(rows.clone(), member.is_null())?, false);
        Ok((matching, has_null.or(value.is_null().and(exists(rows, false)))))
    }

    fn count_matches(&mut self, expr: Expr) -> Result<Expr> {
        let rewritten = expr.transform_up(|expr| match expr {
            Expr::Exists(test) if !test.subquery.outer_ref_columns.is_empty() => {
                let rows =
                    self.aggregated(&test.subquery.subquery, count(lit(1i64))).map_err(external)?;
                Ok(Transformed::yes(if test.negated {
                    rows.eq(lit(0i64))
                } else {
                    rows.gt(lit(0i64))
                }))
            }
            other => Ok(Transformed::no(other)),
        });
        Ok(rewritten.map_err(error)?.data)
    }

    /// The one value of a subquery, or NULL if it has no row.
    pub(super) fn only_value(&mut self, plan: LogicalPlan, data_type: ColumnType) -> Result<Typed> {
        if self.for_view || is_global_aggregate(&plan) || plan.all_out_ref_exprs().is_empty() {
            return Ok(Typed::new(Expr::ScalarSubquery(as_subquery(plan)), data_type));
        }
        self.count_copies(&plan, 2)?;
        let rows = self.aggregated(&plan, count(lit(1i64)))?;
        let value = self.aggregated(&plan, first_value(first_column(&plan), Vec::new()))?;
        Ok(choose(
            vec![Typed::call(Kernel::AtMostOne, vec![rows], Boolean).expr],
            vec![value],
            data_type,
        ))
    }

    /// One aggregate of a plan's rows, as a scalar subquery.
    pub(super) fn aggregated(&mut self, rows: &LogicalPlan, call: Expr) -> Result<Expr> {
        let call = vec![call.alias(self.fresh_name("subquery"))];
        let aggregate =
            Aggregate::try_new(Arc::new(rows.clone()), Vec::new(), call).map_err(error)?;
        let aggregate = LogicalPlan::Aggregate(aggregate);
        let column = first_column(&aggregate);
        Ok(Expr::ScalarSubquery(as_subquery(projection(aggregate, vec![column])?)))
    }

    /// Nested copies multiply, so their scans count toward the statement's limit.
    pub(super) fn count_copies(&mut self, plan: &LogicalPlan, copies: usize) -> Result<()> {
        let mut leaves = 0;
        let _never_fails = plan.apply_with_subqueries(|node| {
            leaves += usize::from(node.inputs().is_empty());
            Ok(datafusion::common::tree_node::TreeNodeRecursion::Continue)
        });
        self.count_relations(leaves * (copies - 1))
    }
}

/// As a join, an aggregate without keys would lose the row that it gives when nothing matches.
fn check_tests(expr: &Expr) -> Result<()> {
    let is_correlated_total =
        |node: &LogicalPlan| Ok(is_global_aggregate(node) && !node.all_out_ref_exprs().is_empty());
    let tests_total = expr.exists(|node| match node {
        Expr::Exists(Exists { subquery, .. }) | Expr::InSubquery(InSubquery { subquery, .. }) => {
            subquery.subquery.exists(is_correlated_total)
        }
        _ => Ok(false),
    });
    refuse(&[(
        tests_total.map_err(error)?,
        "EXISTS or IN over a correlated aggregate without GROUP BY",
    )])
}

fn is_global_aggregate(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.is_empty(),
        LogicalPlan::Projection(projection) => is_global_aggregate(&projection.input),
        LogicalPlan::Filter(filter) => is_global_aggregate(&filter.input),
        _ => false,
    }
}
