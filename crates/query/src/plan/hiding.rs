//! Columns about whose order DataFusion draws wrong conclusions. Each is passed through a call that
//! gives its argument, and of which DataFusion knows nothing.

use std::ops::Range;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema};
use datafusion::error::{DataFusionError, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{conjunction, merge_schema};
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, Filter, JoinType, Limit, LogicalPlan, Projection, Sort, Window,
};
use tidemark_catalog::ColumnType;
use tidemark_sql::{
    drop_repeated_keys, has_varying_list, is_measured, mark_if_cut, measured, opaque,
    short_circuit, time_key, with_finite_key, with_varying_lists,
};

/// More rows than any query has, with room to add an offset.
const ALL_ROWS: usize = 1 << 60;

/// Has the sort below each OFFSET within a plan keep its first rows, which are all of them. DataFusion
/// drops any other sort whose order no operator above asks for.
pub(crate) fn limit_offsets(plan: LogicalPlan) -> Result<LogicalPlan> {
    let limited = match plan {
        LogicalPlan::Projection(_) => {
            plan.map_children(|it| limit_offsets(it).map(Transformed::yes))
        }
        // The order of the result itself is kept.
        _ => plan.map_children(|input| {
            input.transform_up(|node| match node {
                LogicalPlan::Limit(limit) if limit.fetch.is_none() => {
                    offset_at_sort(limit).map(Transformed::yes)
                }
                node => Ok(Transformed::no(node)),
            })
        }),
    };
    Ok(limited?.data)
}

/// Threads that shared a projection's work would mix the rows up, so they are skipped below it.
fn offset_at_sort(limit: Limit) -> Result<LogicalPlan> {
    let input = match Arc::unwrap_or_clone(limit.input) {
        LogicalPlan::Projection(it) => {
            let rest = offset_at_sort(Limit { input: it.input, ..limit })?;
            return Projection::try_new_with_schema(it.expr, Arc::new(rest), it.schema)
                .map(LogicalPlan::Projection);
        }
        LogicalPlan::Sort(sort) => {
            LogicalPlan::Sort(Sort { fetch: sort.fetch.or(Some(ALL_ROWS)), ..sort })
        }
        other => other,
    };
    Ok(LogicalPlan::Limit(Limit { input: Arc::new(input), ..limit }))
}

/// Has no list of IN taken for constant that is not.
pub(crate) fn hide_list_items(plan: LogicalPlan) -> Result<LogicalPlan> {
    let hidden = plan.transform_up(|node| {
        // A scan only prunes by its filters.
        if node.inputs().is_empty() || !node.expressions().iter().any(has_varying_list) {
            return Ok(Transformed::no(node));
        }
        let (names, schema) = (NamePreserver::new(&node), merge_schema(&node.inputs()));
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            Ok(Transformed::yes(name.restore(with_varying_lists(expr, &schema)?)))
        })
    });
    Ok(hidden?.data)
}

/// Keeps each operand of an AND or OR from failing on the rows that another decides.
pub(crate) fn short_circuits(plan: LogicalPlan) -> Result<LogicalPlan> {
    let is_chain =
        |part: &Expr| Ok(matches!(part, Expr::BinaryExpr(it) if it.op.is_logic_operator()));
    let guarded = plan.transform_up(|node| {
        let has_chain = |expr: &Expr| expr.exists(is_chain).unwrap_or(true);
        if node.inputs().is_empty() || !node.expressions().iter().any(has_chain) {
            return Ok(Transformed::no(node));
        }
        let (names, schema) = (NamePreserver::new(&node), merge_schema(&node.inputs()));
        let condition = match &node {
            LogicalPlan::Filter(filter) => Some(filter.predicate.clone()),
            LogicalPlan::Join(join) => join.filter.clone(),
            _ => None,
        };
        node.map_expressions(|expr| {
            let (name, is_filter) = (names.save(&expr), Some(&expr) == condition.as_ref());
            Ok(short_circuit(expr, &schema, is_filter)?.update_data(|expr| name.restore(expr)))
        })
    });
    Ok(guarded?.data)
}

/// Gives each computed key of a join a name of its own. DataFusion finds them by their names, in which
/// `extract` of a year and of a month do not differ.
pub(crate) fn name_join_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    let named = plan.transform_up(|node| {
        let LogicalPlan::Join(mut join) = node else { return Ok(Transformed::no(node)) };
        let schema = merge_schema(&[&join.left, &join.right]);
        let keys = join.on.iter_mut().flat_map(|(left, right)| [left, right]);
        for (at, key) in keys.enumerate().filter(|(_, key)| key.try_as_col().is_none()) {
            *key = std::mem::take(key).alias(unused_name(format!("join_key.{at}"), &schema));
        }
        Ok(Transformed::yes(LogicalPlan::Join(join)))
    });
    Ok(named?.data)
}

/// It takes a constant column for constant even after an outer join has padded it with NULLs.
pub(crate) fn hide_padded_columns(plan: LogicalPlan) -> Result<LogicalPlan> {
    let hidden = plan.transform_up(|node| {
        let LogicalPlan::Join(join) = &node else { return Ok(Transformed::no(node)) };
        let padded = match (join.join_type, join.left.schema().fields().len()) {
            (JoinType::Left, left_columns) => left_columns..usize::MAX,
            (JoinType::Right, left_columns) => 0..left_columns,
            (JoinType::Full, _) => 0..usize::MAX,
            _ => return Ok(Transformed::no(node)),
        };
        hide(node, padded).map(Transformed::yes)
    });
    Ok(hidden?.data)
}

/// Has windows and ordered aggregates with a computed key sort by columns of their own. DataFusion
/// does not recognize some such orders as those that it asked for.
pub(crate) fn hide_sort_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    let hidden = plan.transform_up(|node| {
        let (input, calls) = match &node {
            LogicalPlan::Window(it) if it.window_expr.iter().any(has_computed_key) => {
                (&it.input, &it.window_expr)
            }
            LogicalPlan::Aggregate(it)
                if it.aggr_expr.iter().any(|it| has_computed_key(it) || repeats_key(it)) =>
            {
                (&it.input, &it.aggr_expr)
            }
            _ => return Ok(Transformed::no(node)),
        };
        let (schema, mut keys) = (input.schema(), Vec::new());
        let name = |at: usize| unused_name(format!("sort_key.{at}"), schema);
        let mut hide = |key: &mut Expr| {
            let data_type = key.get_type(schema)?;
            if let Some(own) = ColumnType::holding(&data_type).filter(|it| it.arrow() == data_type)
            {
                let value = (key.clone(), own);
                let at = keys.iter().position(|known| *known == value).unwrap_or(keys.len());
                keys.extend((at == keys.len()).then_some(value));
                *key = Column::from_name(name(at)).into();
            }
            Ok::<_, DataFusionError>(())
        };
        let results = node.schema().iter().skip(node.schema().fields().len() - calls.len());
        let calls = calls.iter().zip(results).map(|(call, (table, field))| {
            let mut call = call.clone().unalias_nested().data;
            sort_keys(&mut call).into_iter().try_for_each(&mut hide)?;
            if let Expr::AggregateFunction(call) = &mut call {
                drop_repeated_keys(call);
            }
            Ok(call.alias_qualified(table.cloned(), field.name()))
        });
        let calls = calls.collect::<Result<_>>()?;
        // It takes like calls on equal columns for equal, so each key gets one call more than the last.
        let keys = keys
            .into_iter()
            .enumerate()
            .map(|(at, (key, own))| (0..=at).fold(key, |key, _| opaque(key, own)).alias(name(at)));
        let columns = schema.iter().map(Expr::from).chain(keys).collect();
        let input = Arc::new(LogicalPlan::Projection(Projection::try_new(columns, input.clone())?));
        if let LogicalPlan::Aggregate(it) = node {
            let hidden = Aggregate::try_new(input, it.group_expr, calls)?;
            return Ok(Transformed::yes(LogicalPlan::Aggregate(hidden)));
        }
        let hidden = Arc::new(LogicalPlan::Window(Window::try_new(calls, input)?));
        let columns = node.schema().iter().map(Expr::from).collect();
        Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(columns, hidden)?)))
    });
    Ok(hidden?.data)
}

/// What a call's rows are sorted by. With DISTINCT that must stay the call's own argument.
fn sort_keys(call: &mut Expr) -> Vec<&mut Expr> {
    match call {
        Expr::WindowFunction(call) => {
            let order = call.params.order_by.iter_mut().map(|key| &mut key.expr);
            call.params.partition_by.iter_mut().chain(order).collect()
        }
        Expr::AggregateFunction(call) if !call.params.distinct => {
            call.params.order_by.iter_mut().map(|key| &mut key.expr).collect()
        }
        _ => Vec::new(),
    }
}

fn has_computed_key(call: &Expr) -> bool {
    let mut call = call.clone().unalias_nested().data;
    sort_keys(&mut call).iter().any(|key| key.try_as_col().is_none())
}

fn repeats_key(call: &Expr) -> bool {
    let Expr::AggregateFunction(mut call) = call.clone().unalias_nested().data else {
        return false;
    };
    let keys = call.params.order_by.len();
    drop_repeated_keys(&mut call);
    call.params.order_by.len() < keys
}

/// A name like this one that no column has. A table's columns may have any.
fn unused_name(mut name: String, columns: &DFSchema) -> String {
    while columns.has_column_with_unqualified_name(&name) {
        name.push('\'');
    }
    name
}

/// Marks the RANGE frames whose NULL keys DataFusion would get wrong, for [`measure_ranges`]. This
/// comes before a plan is cut into stages, after which any column passes for one that may be NULL.
pub(crate) fn mark_ranges(plan: LogicalPlan) -> Result<LogicalPlan> {
    let marked = plan.transform_up_with_subqueries(|node| {
        let LogicalPlan::Window(window) = &node else { return Ok(Transformed::no(node)) };
        let (names, schema) = (NamePreserver::new(&node), window.input.schema().clone());
        let mark = |mut part| {
            let Expr::WindowFunction(call) = &mut part else { return Ok(Transformed::no(part)) };
            let is_marked = mark_if_cut(call, &schema)?;
            Ok(Transformed::new_transformed(part, is_marked))
        };
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            Ok(expr.transform_up(mark)?.update_data(|expr| name.restore(expr)))
        })
    });
    Ok(marked?.data)
}

/// Takes the RANGE frames that DataFusion would get wrong out of its hands.
pub(crate) fn measure_ranges(plan: LogicalPlan) -> Result<LogicalPlan> {
    let measured = plan.transform_up(|node| {
        let LogicalPlan::Window(window) = &node else { return Ok(Transformed::no(node)) };
        let (names, schema) = (NamePreserver::new(&node), window.input.schema().clone());
        let calls = window.window_expr.iter().map(|it| it.clone().unalias_nested().data);
        let check = calls.filter_map(|call| match call {
            Expr::WindowFunction(call) => time_key(&call).cloned().map(with_finite_key),
            _ => None,
        });
        let node = match conjunction(check) {
            None => node,
            Some(check) => {
                let input = LogicalPlan::Filter(Filter::try_new(check, window.input.clone())?);
                LogicalPlan::Window(Window { input: input.into(), ..window.clone() })
            }
        };
        let measure = |part| match part {
            Expr::WindowFunction(call) if is_measured(&call.params.window_frame) => {
                Ok(Transformed::yes(measured(&call, &schema)?.into()))
            }
            other => Ok(Transformed::no(other)),
        };
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            Ok(Transformed::yes(name.restore(expr.transform_up(measure)?.data)))
        })
    });
    Ok(measured?.data)
}

fn hide(plan: LogicalPlan, hidden: Range<usize>) -> Result<LogicalPlan> {
    let columns = plan.schema().iter().enumerate().map(|(index, (table, field))| {
        let column = Expr::from((table, field));
        match ColumnType::holding(field.data_type())
            .filter(|it| hidden.contains(&index) && it.arrow() == *field.data_type())
        {
            Some(data_type) => {
                opaque(column, data_type).alias_qualified(table.cloned(), field.name())
            }
            None => column,
        }
    });
    Projection::try_new(columns.collect(), Arc::new(plan)).map(LogicalPlan::Projection)
}
