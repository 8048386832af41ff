//! Subqueries, and what they use of the queries around them.
//!
//! They stay subqueries in the bound plan. `tidemark-views` turns them into joins, for queries too.
//! A subquery lists every outer column that it uses, from any level and at any depth.

use std::sync::Arc;

use arrow::datatypes::Field;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::expr::{Exists, InSubquery};
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan, Subquery};
use datafusion::sql::sqlparser::ast;
use tidemark_base::{Code, Error, Result};

use super::call::Call;
use super::scope::{Place, Scope, seen_from_inside};
use super::{Binder, Rows, Typed, projection, refuse, visit};
use crate::error;

/// A query, as its subquery sees it.
#[derive(Clone)]
pub(super) struct Enclosing {
    pub(super) scope: Scope,
    /// Where in it the subquery stands.
    clause: &'static str,
    allows_aggregates: bool,
    /// Its aggregates that are written in the subquery, and their names there.
    lifted: Vec<(Expr, Column)>,
}

pub fn as_subquery(plan: LogicalPlan) -> Subquery {
    let outer_ref_columns = outer_references(&plan);
    Subquery { subquery: Arc::new(plan), outer_ref_columns, spans: Default::default() }
}

/// The columns of enclosing queries that a plan refers to, itself or in its subqueries.
#[recursive::recursive]
pub fn outer_references(plan: &LogicalPlan) -> Vec<Expr> {
    if let LogicalPlan::Subquery(subquery) = plan {
        return subquery.outer_ref_columns.clone();
    }
    let inputs = plan.inputs();
    let mut all: Vec<_> = inputs.iter().flat_map(|input| outer_references(input)).collect();
    let _never_fails = plan.apply_expressions(|expr| {
        all.extend(references_in(expr).into_iter().cloned());
        Ok(TreeNodeRecursion::Continue)
    });
    let mut outer = Vec::new();
    for reference in all {
        let is_own = |column| inputs.iter().any(|input| input.schema().has_column(column));
        if !outer.contains(&reference) && !outer_column(&reference).is_some_and(is_own) {
            outer.push(reference);
        }
    }
    outer
}

/// An expression's references to outer columns, and those of its subqueries.
pub(super) fn references_in(expr: &Expr) -> Vec<&Expr> {
    let mut found = Vec::new();
    visit(expr, |part| {
        found.extend(outer_column(part).map(|_| part));
        found.extend(subquery_of(part).iter().flat_map(|it| &it.outer_ref_columns));
    });
    found
}

pub(super) fn outer_column(expr: &Expr) -> Option<&Column> {
    if let Expr::OuterReferenceColumn(_, column) = expr { Some(column) } else { None }
}

pub(super) fn subquery_of(expr: &Expr) -> Option<&Subquery> {
    match expr {
        Expr::Exists(Exists { subquery, .. })
        | Expr::InSubquery(InSubquery { subquery, .. })
        | Expr::ScalarSubquery(subquery) => Some(subquery),
        _ => None,
    }
}

pub(super) fn has_subquery(expr: &Expr) -> bool {
    expr.exists(|part| Ok(subquery_of(part).is_some())).unwrap_or(true)
}

/// Whether an expression reads a row's columns, perhaps only in a subquery.
pub(super) fn reads_a_row(expr: &Expr) -> bool {
    let is_correlated = |it: &Subquery| !it.outer_ref_columns.is_empty();
    let reads =
        |part: &Expr| part.try_as_col().is_some() || subquery_of(part).is_some_and(is_correlated);
    expr.exists(|part| Ok(reads(part))).unwrap_or(true)
}

/// Makes one part of an expression, and the subquery that it may be, refer to other outer columns.
pub(super) fn rename_outer(
    mut part: Expr,
    new_name: &dyn Fn(&Column) -> Option<Column>,
) -> datafusion::error::Result<Expr> {
    match &mut part {
        Expr::OuterReferenceColumn(_, column) => {
            *column = new_name(column).unwrap_or_else(|| column.clone());
        }
        Expr::Exists(Exists { subquery, .. })
        | Expr::InSubquery(InSubquery { subquery, .. })
        | Expr::ScalarSubquery(subquery)
            if subquery
                .outer_ref_columns
                .iter()
                .filter_map(outer_column)
                .any(|it| new_name(it).is_some()) =>
        {
            let rename = |part| rename_outer(part, new_name).map(Transformed::yes);
            let plan = LogicalPlan::clone(&subquery.subquery).transform_up(|node| match node {
                LogicalPlan::Subquery(lateral) => {
                    let plan = Arc::unwrap_or_clone(lateral.subquery);
                    Ok(Transformed::yes(LogicalPlan::Subquery(as_subquery(plan))))
                }
                node => node.map_expressions(|expr| expr.transform_up(rename)),
            });
            *subquery = as_subquery(plan?.data);
        }
        _ => {}
    }
    Ok(part)
}

pub(super) fn exists(plan: LogicalPlan, negated: bool) -> Expr {
    Expr::Exists(Exists::new(as_subquery(plan), negated))
}

pub(super) fn first_column(plan: &LogicalPlan) -> Expr {
    Expr::from(plan.schema().qualified_field(0))
}

impl Binder<'_> {
    /// Binds something for which the query of `at` is an outer one.
    pub(super) fn inside<T>(
        &mut self,
        at: Place,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let Place { scope, clause, allows_aggregates, .. } = at;
        let (scope, lifted) = (scope.clone(), Vec::new());
        self.outer.push(Enclosing { scope, clause, allows_aggregates, lifted });
        let bound = bind(self);
        self.lifted.extend(self.outer.pop().into_iter().flat_map(|query| query.lifted));
        bound
    }

    pub(super) fn subquery(&mut self, query: &ast::Query, at: Place) -> Result<Rows> {
        self.inside(at, |binder| binder.query(query))
    }

    pub(super) fn one_column(&mut self, query: &ast::Query, at: Place) -> Result<Rows> {
        let rows = self.subquery(query, at)?;
        match rows.outputs.len() {
            1 => Ok(rows),
            _ => Err(Code::SYNTAX_ERROR.error("subquery must return only one column")),
        }
    }

    pub(super) fn scalar_subquery(&mut self, query: &ast::Query, at: Place) -> Result<Typed> {
        let Rows { plan, outputs } = self.one_column(query, at)?;
        Ok(Typed::new(Expr::ScalarSubquery(as_subquery(plan)), outputs[0].data_type))
    }

    pub(super) fn aggregate_call(&mut self, call: &Call, at: Place) -> Result<Typed> {
        match call.syntax.over {
            Some(_) => self.own_aggregate_call(call, at),
            None => self.at_own_level(at, |binder, at| binder.own_aggregate_call(call, at)),
        }
    }

    /// Binds an aggregate. It belongs to the innermost query whose columns it uses. If that is an
    /// outer one, it is computed there, and is one more outer column here.
    pub(super) fn at_own_level(
        &mut self,
        at: Place,
        bind: impl FnOnce(&mut Self, Place) -> Result<Typed>,
    ) -> Result<Typed> {
        let value = self.lifted_if_outer(at, bind)?;
        visit(&value.expr, |part| {
            self.has_aggregates |= matches!(part, Expr::AggregateFunction(_))
        });
        Ok(value)
    }

    fn lifted_if_outer(
        &mut self,
        at: Place,
        bind: impl FnOnce(&mut Self, Place) -> Result<Typed>,
    ) -> Result<Typed> {
        if self.outer.is_empty() || self.format_1 {
            return bind(self, at);
        }
        let value = bind(self, Place { allows_aggregates: true, ..at })?;
        let level = self.outer_level(&value.expr, at.scope)?;
        let (allows_aggregates, clause) = match level {
            Some(level) => (self.outer[level].allows_aggregates, self.outer[level].clause),
            None => (at.allows_aggregates, at.clause),
        };
        if !allows_aggregates {
            let message = format!("aggregate functions are not allowed in {clause}");
            return Err(Code::GROUPING_ERROR.error(message));
        }
        let Some(level) = level else { return Ok(value) };
        let lifted = value.expr.transform_down(|part| {
            let Expr::AggregateFunction(call) = &part else { return Ok(Transformed::no(part)) };
            let (name, data_type) =
                (self.fresh_name(call.func.name()), part.get_type(&DFSchema::empty())?);
            let Enclosing { scope, lifted, .. } = &mut self.outer[level];
            let call = part.transform_up(|part| match part {
                Expr::OuterReferenceColumn(_, column) if scope.has(&column) => {
                    Ok(Transformed::yes(Expr::Column(column)))
                }
                part => Ok(Transformed::no(part)),
            })?;
            // A call that is written twice is one column, so that it can match a key.
            let known = lifted.iter().find(|(known, _)| *known == call.data);
            let column = known.map(|(_, column)| column.clone()).unwrap_or_else(|| {
                lifted.push((call.data, Column::from_name(&name)));
                Column::from_name(name)
            });
            let field = Field::new(&column.name, data_type, true);
            Ok(Transformed::yes(Expr::OuterReferenceColumn(field.into(), column)))
        });
        Ok(Typed { expr: lifted.map_err(error)?.data, ..value })
    }

    /// A value of the query at hand, for a condition that is added to one of its subqueries.
    pub(super) fn passed_inside(&mut self, value: &Typed) -> Result<Typed> {
        let mut value = self.copy(value)?;
        let is_window = |part: &Expr| matches!(part, Expr::WindowFunction(_));
        let has_window = value.expr.exists(|part| Ok(is_window(part))).map_err(error)?;
        refuse(&[(has_window, "IN for a row with a window function")])?;
        let named = value.expr.transform_down(|part| {
            let Expr::AggregateFunction(call) = &part else { return Ok(Transformed::no(part)) };
            let name = Column::from_name(self.fresh_name(call.func.name()));
            self.lifted.push((part, name.clone()));
            Ok(Transformed::yes(name.into()))
        });
        value.expr = named.map_err(error)?.data;
        if value.expr.try_as_col().is_none() {
            let in_subqueries = references_in(&value.expr).into_iter().filter_map(outer_column);
            self.in_row_tests.extend(in_subqueries.chain(value.expr.column_refs()).cloned());
        }
        seen_from_inside(value)
    }

    /// The enclosing query that an aggregate belongs to, unless it is the one of `own`.
    fn outer_level(&self, call: &Expr, own: &Scope) -> Result<Option<usize>> {
        let used: Vec<_> = references_in(call).into_iter().filter_map(outer_column).collect();
        if call.any_column_refs() || used.iter().any(|column| own.has(column)) {
            return Ok(None);
        }
        for (level, query) in self.outer.iter().enumerate().rev() {
            if query.lifted.iter().any(|(_, name)| used.contains(&name)) {
                return Err(Code::GROUPING_ERROR.error("aggregate function calls cannot be nested"));
            }
            if used.iter().any(|column| query.scope.has(column)) {
                return Ok(Some(level));
            }
        }
        match used.first() {
            Some(column) => Err(Error::internal(format!("no query has {column}"))),
            None => Ok(None),
        }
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
            Ok(TreeNodeRecursion::Continue)
        });
        self.count_relations(leaves * (copies - 1))
    }
}
