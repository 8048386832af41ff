//! The subqueries of queries, UPDATE and DELETE, by the planner that views use (`subquery`).
//!
//! Only an operator that has a subquery, and the operators within it that refer to an outer row,
//! become a [`Tree`]. All else is a leaf of that tree ([`Op::Plan`]), and stays as it was bound. The
//! tree then becomes a plan again, so DataFusion's optimizer sees joins, and no correlation.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, NullEquality};
use datafusion::functions_aggregate::count::count;
use datafusion::functions_aggregate::first_last::first_value;
use datafusion::logical_expr::expr::{Exists, WindowFunction};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, ExprSchemable, Filter, Join, JoinConstraint, JoinType, Limit,
    LogicalPlan, LogicalPlanBuilder, Operator, Projection, Sort, SortExpr, SubqueryAlias, Union,
    Window, WindowFrame, lit,
};
use itertools::Itertools;
use tidemark_base::{Error, Result};
use tidemark_dataflow::Function;
use tidemark_sql::{as_subquery, canonical, error, expanded, external, ranking};

use crate::convert::{Converter, Query, has_subquery};
use crate::expr::{Bindings, col, or_else, substitute, uses_any, uses_only};
use crate::laterals::filter_outer_rows;
use crate::pushdown::push_filters;
use crate::tree::{Id, JoinKind, Op, Tree};

/// A bound plan with joins in place of its subqueries. An `EXISTS` that refers to no outer row may
/// remain, or be new: the caller can evaluate that once.
///
/// A part of the plan may come to be read several times. Its copies are then equal.
pub fn unnest(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    Converter::for_queries().unnest(filter_outer_rows(plan)?)
}

/// A plan, and the column of its own that holds each column of a tree.
struct Rows {
    plan: LogicalPlan,
    columns: Bindings,
}

impl Converter {
    fn unnest(&mut self, plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        let is_lateral = plan.inputs().iter().any(|it| matches!(it, LogicalPlan::Subquery(_)));
        if !is_lateral && !plan.expressions().iter().any(has_subquery) {
            let plan = plan.map_children(|input| self.unnest(input).map_err(external));
            return plan.and_then(|plan| plan.map_data(with_new_schema)).map_err(error);
        }
        let Query { tree, outputs } = self.operator(&plan)?;
        let rows = self.rows(push_filters(tree, Vec::new()))?;
        let outputs = outputs.into_iter().zip(plan.schema().columns()).map(|(output, name)| {
            match rows.translate(output) {
                Expr::Column(column) if column == name => Expr::Column(column),
                output => output.alias_qualified(name.relation, name.name),
            }
        });
        let outputs = outputs.collect();
        projection(rows.plan, outputs).map(Transformed::yes)
    }

    /// A part of a query that refers to no outer row, as a leaf.
    pub fn leaf(&mut self, plan: &LogicalPlan) -> Result<Query> {
        let plan = Arc::new(self.unnest(plan.clone())?.data);
        let columns = self.columns_for(plan.schema());
        let outputs = columns.iter().copied().map(col).collect();
        Ok(Query { tree: Op::Plan { plan, columns }.leaf(), outputs })
    }

    /// The same rows as a leaf, so that whoever runs the plan can tell its copies.
    pub fn sealed(&mut self, tree: Tree) -> Result<Tree> {
        let Rows { plan, columns } = self.rows(push_filters(tree, Vec::new()))?;
        let (columns, values): (Vec<_>, Vec<_>) = columns.into_iter().unzip();
        let named = values.into_iter().map(|value| value.alias(self.fresh_name())).collect();
        Ok(Op::Plan { plan: Arc::new(projection(plan, named)?), columns }.leaf())
    }

    /// GROUP BY in a query. The outputs are the keys, then the calls.
    pub fn query_group(&mut self, input: Tree, keys: Vec<Expr>, calls: Vec<Expr>) -> Result<Query> {
        let (keys, calls) = (self.types.name(keys)?, self.types.name(calls)?);
        let mut outputs: Vec<_> = keys.iter().map(|&(id, _)| col(id)).collect();
        for (id, call) in &calls {
            let Expr::AggregateFunction(call) = call else {
                return Err(Error::internal(format!("{call} is not an aggregate function")));
            };
            // An outer join may stand in for the row that an aggregate without keys always has.
            let of_no_rows = call.func.default_value(self.types.get(*id)).map_err(error)?;
            let is_needed = keys.is_empty() && !of_no_rows.is_null();
            outputs.push(if is_needed { or_else(col(*id), lit(of_no_rows)) } else { col(*id) });
        }
        Ok(Query { tree: Op::Group { keys, calls }.over(input), outputs })
    }

    /// A name that neither the binder nor an earlier call of this gives.
    fn fresh_name(&mut self) -> String {
        self.last_name += 1;
        format!("subquery${}", self.last_name)
    }

    fn rows(&mut self, Tree { op, mut inputs }: Tree) -> Result<Rows> {
        match op {
            Op::Plan { plan, columns } => {
                let columns = columns.into_iter().zip(columns_of(&plan)).collect();
                Ok(Rows { plan: Arc::unwrap_or_clone(plan), columns })
            }
            Op::Constant { columns, rows } if columns.is_empty() => {
                let plan = LogicalPlanBuilder::empty(!rows.is_empty()).build().map_err(error)?;
                Ok(Rows { plan, columns: Bindings::new() })
            }
            Op::Join { kind, on } => {
                let (right, left) = (inputs.remove(1), inputs.remove(0));
                self.join_rows(kind, on, left, right)
            }
            Op::Union { columns, branches } => self.union_rows(columns, branches, inputs),
            op => match inputs.pop() {
                Some(input) => self.rows(input).and_then(|input| self.unary_rows(op, input)),
                None => Err(Error::internal("a query has a view's source")),
            },
        }
    }

    fn unary_rows(&mut self, op: Op, input: Rows) -> Result<Rows> {
        match op {
            Op::Filter(terms) => {
                let terms = terms.into_iter().map(|term| match input.translate(term) {
                    // An equality's own side stands in for its outer one.
                    Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right })
                        if left == right && !left.is_volatile() =>
                    {
                        left.is_not_null()
                    }
                    term => term,
                });
                let predicate = conjunction(terms).unwrap_or(lit(true));
                input.filter(predicate)
            }
            Op::Map(added) => {
                let added = added.into_iter().map(|(id, expr)| (id, input.translate(expr)));
                let added = added.collect();
                self.with_columns(input, added)
            }
            Op::Expand { lists, ordinal } => {
                let Rows { plan, mut columns } = input;
                let lists = lists.into_iter().map(|(id, list)| (id, substitute(list, &columns)));
                let lists = lists.collect_vec();
                let mut name = |id| {
                    let name = self.fresh_name();
                    columns.insert(id, Column::from_name(&name).into());
                    name
                };
                let lists = lists.into_iter().map(|(id, list)| (list, name(id))).collect();
                Ok(Rows { plan: expanded(plan, lists, name(ordinal))?, columns })
            }
            Op::Group { keys, calls } => self.group_rows(input, keys, calls),
            // Only a scalar subquery makes these calls. It reads the greatest of at most one value.
            Op::Aggregate { keys, calls } => {
                let calls =
                    calls.into_iter().map(|(id, call)| match (call.function, call.argument) {
                        (Function::Count, None) => Ok((id, count(lit(1i64)))),
                        (Function::Max, Some(value)) => Ok((id, first_value(value, Vec::new()))),
                        _ => Err(Error::internal("a query has a view's aggregate")),
                    });
                self.group_rows(input, keys, calls.try_collect()?)
            }
            Op::Window { partition, calls } => self.window_rows(input, partition, calls),
            Op::TopN { group, order, skip, limit } => {
                self.top_rows(input, group, order, skip, limit)
            }
            _ => Err(Error::internal("a query has a view's operator")),
        }
    }

    /// Gives an expression a new name, by which `id` is known from now on.
    fn named(&mut self, id: Id, expr: Expr, columns: &mut Bindings) -> Expr {
        let name = self.fresh_name();
        columns.insert(id, Column::from_name(&name).into());
        expr.alias(name)
    }

    fn with_columns(&mut self, mut input: Rows, added: Vec<(Id, Expr)>) -> Result<Rows> {
        let mut exprs = columns_of(&input.plan);
        exprs.extend(added.into_iter().map(|(id, expr)| self.named(id, expr, &mut input.columns)));
        Ok(Rows { plan: projection(input.plan, exprs)?, ..input })
    }

    fn group_rows(
        &mut self,
        input: Rows,
        keys: Vec<(Id, Expr)>,
        calls: Vec<(Id, Expr)>,
    ) -> Result<Rows> {
        let (mut columns, mut by) = (Bindings::new(), Vec::<(Id, Expr)>::new());
        for (id, key) in keys {
            let key = input.translate(key);
            if let Some((same, _)) = by.iter().find(|(_, it)| it.clone().unalias() == key) {
                columns.insert(id, columns[same].clone());
            } else if key.try_as_col().is_some() {
                columns.insert(id, key.clone());
                by.push((id, key));
            } else {
                by.push((id, self.named(id, key, &mut columns)));
            }
        }
        let calls = calls.into_iter();
        let calls = calls.map(|(id, call)| self.named(id, input.translate(call), &mut columns));
        let (calls, is_global) = (calls.collect(), by.is_empty());
        let by = by.into_iter().map(|(_, key)| key).collect();
        let plan = Aggregate::try_new(Arc::new(input.plan), by, calls).map_err(error)?;
        let plan = LogicalPlan::Aggregate(plan);
        // DataFusion would move a filter without columns below it, but moves none past a limit.
        Ok(Rows { plan: if is_global { limited(plan, 0, Some(1)) } else { plan }, columns })
    }

    fn window_rows(
        &mut self,
        mut input: Rows,
        partition: Vec<Expr>,
        calls: Vec<(Id, Expr)>,
    ) -> Result<Rows> {
        let mut by = Vec::new();
        for key in partition {
            // A window compares the bits of its keys.
            let data_type = self.types.of(&key)?;
            by.push(canonical(input.translate(key), &data_type));
        }
        let (by, mut named) = (by.into_iter().unique().collect_vec(), Vec::new());
        for (id, call) in calls {
            let mut call = input.translate(call);
            if let Expr::WindowFunction(call) = &mut call {
                call.params.partition_by = by.clone();
            }
            named.push(self.named(id, call, &mut input.columns));
        }
        let plan = Window::try_new(named, Arc::new(input.plan)).map_err(error)?;
        Ok(Rows { plan: LogicalPlan::Window(plan), ..input })
    }

    fn top_rows(
        &mut self,
        input: Rows,
        group: Vec<Expr>,
        order: Vec<SortExpr>,
        skip: usize,
        limit: Option<usize>,
    ) -> Result<Rows> {
        if group.is_empty() {
            let keys = order.iter().map(|key| key.with_expr(input.translate(key.expr.clone())));
            let (expr, mut plan) = (keys.collect_vec(), input.plan);
            if !expr.is_empty() {
                plan = LogicalPlan::Sort(Sort { expr, input: Arc::new(plan), fetch: None });
            }
            return Ok(Rows { plan: limited(plan, skip, limit), ..input });
        }
        let row_number = ranking("row_number").ok_or_else(|| Error::internal("no row_number"))?;
        let mut call = WindowFunction::new(row_number, Vec::new());
        (call.params.order_by, call.params.window_frame) = (order, WindowFrame::new(None));
        let place = self.types.add(arrow::datatypes::DataType::Int64);
        let mut rows = self.window_rows(input, group, vec![(place, call.into())])?;
        let place = rows.columns.remove(&place).unwrap_or_default();
        let after = (skip > 0).then(|| place.clone().gt(row_count(skip)));
        let until = limit.map(|limit| place.lt_eq(row_count(skip.saturating_add(limit))));
        rows.filter(conjunction(after.into_iter().chain(until)).unwrap_or(lit(true)))
    }

    fn union_rows(
        &mut self,
        ids: Vec<Id>,
        branches: Vec<Vec<Expr>>,
        inputs: Vec<Tree>,
    ) -> Result<Rows> {
        let (names, mut plans) = (ids.iter().map(|_| self.fresh_name()).collect_vec(), Vec::new());
        for (input, branch) in inputs.into_iter().zip(branches) {
            let input = self.rows(input)?;
            let exprs = branch.into_iter().zip(&names);
            let exprs = exprs.map(|(expr, name)| input.translate(expr).alias(name)).collect();
            plans.push(Arc::new(projection(input.plan, exprs)?));
        }
        let plan = LogicalPlan::Union(Union::try_new_with_loose_types(plans).map_err(error)?);
        Ok(Rows { columns: ids.into_iter().zip(columns_of(&plan)).collect(), plan })
    }

    fn join_rows(
        &mut self,
        kind: JoinKind,
        on: Vec<Expr>,
        left: Tree,
        right: Tree,
    ) -> Result<Rows> {
        let is_test = matches!(kind, JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_));
        let is_paired = on.iter().any(|term| uses_any(term, &right.columns()));
        let rejects_null = |side: &Expr| [&left, &right].iter().any(|it| is_never_null(it, side));
        let on = on.into_iter().map(|term| as_equality(term, rejects_null)).collect_vec();
        let (left, mut right) = (self.rows(left)?, self.rows(right)?);
        if is_test && !is_paired {
            let condition = conjunction(on).map(|terms| left.translate(terms));
            return self.tested_once(kind, left, condition, right.plan);
        }
        let is_taken = |column: &Column| left.plan.schema().has_column(column);
        if matches!(kind, JoinKind::Mark(_)) || right.plan.schema().columns().iter().any(is_taken) {
            right = self.qualified_anew(right)?;
        }
        let mut schema = DFSchema::clone(left.plan.schema());
        schema.merge(right.plan.schema());
        let mut both = Rows { columns: left.columns.clone(), plan: right.plan };
        both.columns.extend(right.columns);
        let rejects_null = |side: &Expr| side.nullable(&schema).is_ok_and(|may_be| !may_be);
        let on = on.into_iter().map(|term| as_equality(both.translate(term), rejects_null));
        let (join_type, filter) = (join_type(kind), conjunction(on));
        let (constraint, nulls) = (JoinConstraint::On, NullEquality::NullEqualsNothing);
        let (first, second) = (Arc::new(left.plan), Arc::new(both.plan));
        let join =
            Join::try_new(first, second, Vec::new(), filter, join_type, constraint, nulls, false);
        let plan = LogicalPlan::Join(join.map_err(error)?);
        let mut columns = if is_test { left.columns } else { both.columns };
        let JoinKind::Mark(mark) = kind else { return Ok(Rows { plan, columns }) };
        let mut exprs = columns_of(&plan);
        let last = exprs.pop().unwrap_or_default();
        exprs.push(self.named(mark, last, &mut columns));
        Ok(Rows { plan: projection(plan, exprs)?, columns })
    }

    /// A join whose condition does not read the right side only asks whether that has a row.
    fn tested_once(
        &mut self,
        kind: JoinKind,
        left: Rows,
        condition: Option<Expr>,
        right: LogicalPlan,
    ) -> Result<Rows> {
        let test = Expr::Exists(Exists::new(as_subquery(right), kind == JoinKind::Anti));
        let test = match (kind, condition) {
            (_, None) => test,
            (JoinKind::Anti, Some(condition)) => test.or(condition.is_not_true()),
            (_, Some(condition)) => test.and(condition.is_true()),
        };
        match kind {
            JoinKind::Mark(mark) => self.with_columns(left, vec![(mark, test)]),
            _ => left.filter(test),
        }
    }

    /// The same rows, under names that nothing else has. The qualifier also names a join's mark.
    fn qualified_anew(&mut self, Rows { plan, mut columns }: Rows) -> Result<Rows> {
        let mut old = columns_of(&plan);
        old.extend(old.is_empty().then(|| lit(true)));
        let renamed = old.iter().map(|column| column.clone().alias(self.fresh_name())).collect();
        let plan = SubqueryAlias::try_new(Arc::new(projection(plan, renamed)?), self.fresh_name());
        let plan = LogicalPlan::SubqueryAlias(plan.map_err(error)?);
        let new = columns_of(&plan);
        for column in columns.values_mut() {
            *column = new[crate::expr::position(&old, column)].clone();
        }
        Ok(Rows { plan, columns })
    }
}

impl Rows {
    /// An expression of the tree as one over the plan.
    fn translate(&self, expr: Expr) -> Expr {
        substitute(expr, &self.columns)
    }

    fn filter(self, predicate: Expr) -> Result<Self> {
        let filter = Filter::try_new(predicate, Arc::new(self.plan)).map_err(error)?;
        Ok(Self { plan: LogicalPlan::Filter(filter), ..self })
    }
}

/// `a IS NOT DISTINCT FROM b` as `a = b`, if one is never NULL. The keys of one side of such a join
/// can narrow the other's scan.
fn as_equality(term: Expr, is_never_null: impl Fn(&Expr) -> bool) -> Expr {
    match term {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::IsNotDistinctFrom, right })
            if is_never_null(&left) || is_never_null(&right) =>
        {
            (*left).eq(*right)
        }
        term => term,
    }
}

/// Whether the tree has compared a value, and so has dropped the rows in which it is NULL.
fn is_never_null(tree: &Tree, value: &Expr) -> bool {
    let compares = |term: &Expr| {
        matches!(term, Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right })
            if **left == *value || **right == *value)
    };
    let below = |input: &Tree| is_never_null(input, value);
    match &tree.op {
        _ if !uses_only(value, &tree.columns()) => false,
        Op::Filter(terms) | Op::Join { kind: JoinKind::Inner, on: terms } => {
            terms.iter().any(compares) || tree.inputs.iter().any(below)
        }
        Op::Aggregate { keys, .. } | Op::Group { keys, .. } => {
            keys.iter().any(|(id, key)| col(*id) == *value && is_never_null(&tree.inputs[0], key))
        }
        Op::Join { kind: JoinKind::Full, .. } | Op::Union { .. } => false,
        _ => tree.inputs.first().is_some_and(below),
    }
}

/// DataFusion takes a subquery's value for never NULL if its column is, though it may have no row.
/// What has replaced the subquery knows better.
fn with_new_schema(plan: LogicalPlan) -> datafusion::error::Result<LogicalPlan> {
    match plan {
        LogicalPlan::Union(union) => {
            Union::try_new_with_loose_types(union.inputs).map(LogicalPlan::Union)
        }
        plan => plan.recompute_schema(),
    }
}

fn join_type(kind: JoinKind) -> JoinType {
    match kind {
        JoinKind::Inner => JoinType::Inner,
        JoinKind::Left => JoinType::Left,
        JoinKind::Full => JoinType::Full,
        JoinKind::Semi => JoinType::LeftSemi,
        JoinKind::Anti => JoinType::LeftAnti,
        JoinKind::Mark(_) => JoinType::LeftMark,
    }
}

fn columns_of(plan: &LogicalPlan) -> Vec<Expr> {
    plan.schema().iter().map(Expr::from).collect()
}

fn projection(input: LogicalPlan, exprs: Vec<Expr>) -> Result<LogicalPlan> {
    Projection::try_new(exprs, Arc::new(input)).map(LogicalPlan::Projection).map_err(error)
}

fn row_count(rows: usize) -> Expr {
    lit(i64::try_from(rows).unwrap_or(i64::MAX))
}

fn limited(input: LogicalPlan, skip: usize, fetch: Option<usize>) -> LogicalPlan {
    let (skip, fetch) = (Some(Box::new(row_count(skip))), fetch.map(row_count).map(Box::new));
    LogicalPlan::Limit(Limit { skip, fetch, input: Arc::new(input) })
}
