//! Aggregates in forms that DataFusion can plan, and plans correctly.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, JoinType};
use datafusion::error::Result;
use datafusion::logical_expr::expr::Sort;
use datafusion::logical_expr::{
    Aggregate, Distinct, Expr, LogicalPlan, LogicalPlanBuilder, Operator, Projection, binary_expr,
    lit,
};

pub(crate) fn prepare(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let mut last_name = 0;
    plan.transform_up(|node| {
        let (input, keys, calls) = match &node {
            LogicalPlan::Aggregate(it) => (&it.input, it.group_expr.clone(), &it.aggr_expr[..]),
            LogicalPlan::Distinct(Distinct::All(input)) => {
                (input, input.schema().iter().map(Expr::from).collect(), &[][..])
            }
            _ => return Ok(Transformed::no(node)),
        };
        let families = families(calls);
        // An aggregate keeps at least one key, but a DISTINCT may be dropped whole.
        let safe_keys = usize::from(matches!(node, LogicalPlan::Aggregate(_)));
        if families.len() == 1
            && (keys.len() <= safe_keys || !input.exists(|it| Ok(makes_key(it)))?)
        {
            return Ok(Transformed::no(node));
        }
        let mut names = || {
            last_name += 1;
            Column::from_name(format!("group${last_name}"))
        };
        let (mut joined, mut first_keys) = (None::<LogicalPlanBuilder>, Vec::new());
        for calls in families {
            // If a key has the name of one that is unique further down, DataFusion takes it for
            // unique here too, and drops the other keys or a join. So each gets a new name.
            let own: Vec<_> = keys.iter().map(|_| names()).collect();
            let named =
                keys.iter().zip(&own).map(|(key, name)| key.clone().unalias().alias(&name.name));
            let part = LogicalPlan::Aggregate(Aggregate::try_new(
                Arc::clone(input),
                named.collect(),
                calls,
            )?);
            let same = |(a, b): (&Column, &Column)| {
                binary_expr(a.clone().into(), Operator::IsNotDistinctFrom, b.clone().into())
            };
            joined = Some(match joined {
                Some(earlier) => {
                    let on = first_keys.iter().zip(&own).map(same).chain([lit(true)]);
                    earlier.join_on(part, JoinType::Inner, on)?
                }
                None => {
                    first_keys = own;
                    part.into()
                }
            });
        }
        let mut first_keys = first_keys.into_iter();
        let columns = node.schema().columns().into_iter().map(|column| match first_keys.next() {
            Some(key) => Expr::from(key).alias_qualified(column.relation, column.name),
            None => column.into(),
        });
        let joined = joined.unwrap_or_else(|| LogicalPlanBuilder::empty(true));
        joined.project(columns.collect::<Vec<_>>())?.build().map(Transformed::yes)
    })
}

/// Has the values of distinct lists computed below their aggregates. Those are sorted by them, and
/// DataFusion cannot tell that rows are sorted by an expression that compares, such as `f(x) > 1`.
pub(crate) fn compute_lists_below(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut last_name = 0;
    let computed = plan.transform_up(|node| {
        let LogicalPlan::Aggregate(groups) = &node else { return Ok(Transformed::no(node)) };
        let (mut values, mut calls) = (Vec::<(Expr, Column)>::new(), groups.aggr_expr.clone());
        for named in &mut calls {
            if let Expr::Alias(alias) = named
                && let Expr::AggregateFunction(call) = &mut *alias.expr
                && let (true, [value, ..], [key]) =
                    (call.params.distinct, &mut call.params.args[..], &mut call.params.order_by[..])
                && key.expr == *value
                && value.any_column_refs()
                && value.try_as_col().is_none()
            {
                let known = values.iter().find(|(known, _)| known == value).map(|it| it.1.clone());
                let column = known.unwrap_or_else(|| {
                    last_name += 1;
                    let column = Column::from_name(format!("listed${last_name}"));
                    values.push((value.clone(), column.clone()));
                    column
                });
                (*value, key.expr) = (column.clone().into(), column.into());
            }
        }
        if values.is_empty() {
            return Ok(Transformed::no(node));
        }
        let values = values.into_iter().map(|(value, column)| value.alias(column.name));
        let columns = groups.input.schema().iter().map(Expr::from).chain(values).collect();
        let input = LogicalPlan::Projection(Projection::try_new(columns, groups.input.clone())?);
        let groups = Aggregate::try_new(Arc::new(input), groups.group_expr.clone(), calls)?;
        Ok(Transformed::yes(LogicalPlan::Aggregate(groups)))
    });
    Ok(computed?.data)
}

/// Whether DataFusion may know a column of an operator's result to be unique.
fn makes_key(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::Aggregate(_) | LogicalPlan::Distinct(_) | LogicalPlan::Window(_))
}

/// The calls, in lists that one aggregate each computes. A percentile is made of each value's count,
/// and beside a DISTINCT or a percentile of other values, that would be each combination's.
fn families(calls: &[Expr]) -> Vec<Vec<Expr>> {
    let (mut counted, mut distinct, mut others) =
        (Vec::<(Expr, Vec<Expr>)>::new(), Vec::new(), Vec::new());
    for call in calls.iter().cloned() {
        if let Expr::AggregateFunction(it) = call.clone().unalias_nested().data
            && let Some(value) = it.params.args.first()
        {
            if matches!(it.func.name(), "percentile_cont" | "percentile_disc" | "mode") {
                match counted.iter_mut().find(|(known, _)| known == value) {
                    Some((_, calls)) => calls.push(call),
                    None => counted.push((value.clone(), vec![call])),
                }
                continue;
            }
            distinct.extend(it.params.distinct.then(|| value.clone()));
        }
        others.push(call);
    }
    match &counted[..] {
        [] => by_order(calls),
        [(value, _)] if distinct.iter().all(|it| it.column_refs() == value.column_refs()) => {
            by_order(calls)
        }
        _ => {
            let others = by_order(&others).into_iter().filter(|calls| !calls.is_empty());
            others.chain(counted.into_iter().map(|(_, calls)| calls)).collect()
        }
    }
}

/// The calls, in lists that have at most one ORDER BY each. One aggregate can follow only one order.
fn by_order(calls: &[Expr]) -> Vec<Vec<Expr>> {
    let mut families: Vec<(Vec<Sort>, Vec<Expr>)> = vec![Default::default()];
    for call in calls {
        let order = match call.clone().unalias_nested().data {
            Expr::AggregateFunction(it) if it.func.order_sensitivity().hard_requires() => {
                it.params.order_by
            }
            _ => Vec::new(),
        };
        match families
            .iter_mut()
            .find(|(own, _)| order.is_empty() || own.is_empty() || *own == order)
        {
            Some((own, calls)) => {
                calls.push(call.clone());
                if own.is_empty() {
                    *own = order;
                }
            }
            None => families.push((order, vec![call.clone()])),
        }
    }
    families.into_iter().map(|(_, calls)| calls).collect()
}
