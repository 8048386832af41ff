//! A view's normal form: the rewrites that depend on nothing but the view itself, in order.

use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, LogicalPlan, Operator};
use tidemark_base::{Error, Result};
use tidemark_catalog::{Catalog, Kind, Relation};
use tidemark_sql::{PlannedView, Zone, marked};

use crate::Rules;
use crate::convert::{Converter, Query, check_depth};
use crate::documents::take_parts_early;
use crate::eager::{aggregate_below_joins, aggregate_below_now};
use crate::expr::{as_column, comparison};
use crate::laterals::filter_outer_rows;
use crate::now::{isolate_time, read_clock};
use crate::pushdown::push_filters;
use crate::rules::Binder;
use crate::tree::{Id, Op, Tree, Types};
use crate::verdicts::{compute_below_joins, split_by_verdict};

/// A view, ready to join a cohort's graph.
#[derive(Debug)]
pub struct Normal {
    pub query: Query,
    pub types: Types,
    pub rules: Rules,
    /// Whether it shares no operator with the views that it reads.
    pub stands_apart: bool,
    /// The [`origins`] that it was made from.
    pub origins: Vec<Relation>,
}

/// All of a catalog that a view's normal form depends on: its sources, and the view. A stream's hold
/// is left out, since every fill changes it. A view's clock is not: operators are compared by it.
pub fn origins(catalog: &Catalog, view: &Relation) -> Vec<Relation> {
    let origin = |it: &Relation| match it.is_stream() {
        true => Relation { hold: None, held_until: Default::default(), ..it.clone() },
        false => it.clone(),
    };
    let sources = view.sources().into_iter().map(|id| &*catalog.relations[&id]);
    sources.chain([view]).map(origin).collect()
}

/// The query of a view that exists, over its sources as they were when it was defined.
pub fn bind(catalog: &Catalog, view: &Relation, rules: Rules) -> Result<PlannedView> {
    bind_by(catalog, view, rules.binder())
}

pub fn bind_by(catalog: &Catalog, view: &Relation, plan: Binder) -> Result<PlannedView> {
    let Kind::View { query, sources } = &view.kind else {
        return Err(Error::internal(format!("{} is in a cohort but is no view", view.name)));
    };
    let zone = view.time_zone.as_deref().map_or(Ok(Zone::UTC), Zone::parse)?;
    let mut planned = plan(&catalog.as_seen_by(view), query, Some(sources), zone)?;
    // An earlier release may have said `text` for `varchar`, or the reverse, of the same values.
    for (own, stored) in planned.columns.iter_mut().zip(&view.columns) {
        if own.data_type.is_text() && stored.data_type.is_text() {
            own.data_type = stored.data_type;
        }
    }
    Ok(planned)
}

pub fn normal_form(catalog: &Catalog, view: &Relation, rules: Rules) -> Result<Normal> {
    normal_form_of(bind(catalog, view, rules)?, catalog, view, rules)
}

pub fn normal_form_of(
    planned: PlannedView,
    catalog: &Catalog,
    view: &Relation,
    rules: Rules,
) -> Result<Normal> {
    // An earlier release may have given the view's columns other types.
    let plan = if rules != Rules::Format1 { planned.giving(&view.columns)? } else { planned.plan };
    let stands_apart = rules != Rules::Format1 && catalog.reads_expiring_rows(view);
    // Only a filter can judge a held row as of its expiry. A join to the clock keeps more uses of `now()`.
    let with_filters = (view.has_clock() && !rules.before_5())
        .then(|| rewrite(plan.clone(), [rules; 2], true).ok());
    let normal = with_filters.flatten().map_or_else(|| normalize(plan, rules), Ok)?;
    Ok(Normal { stands_apart, origins: origins(catalog, view), ..normal })
}

pub fn normalize(plan: LogicalPlan, rules: Rules) -> Result<Normal> {
    normalize_by(plan, rules, rules)
}

/// Reads a plan and its subqueries by one set of rules, and rewrites it by another.
pub fn normalize_by(plan: LogicalPlan, reading: Rules, rules: Rules) -> Result<Normal> {
    rewrite(plan, [reading, rules], false)
}

fn rewrite(
    plan: LogicalPlan,
    [reading, rules]: [Rules; 2],
    prefers_filters: bool,
) -> Result<Normal> {
    let plan = if reading.before_5() { plan } else { filter_outer_rows(plan)? };
    let plan = &if reading != Rules::Format1 { mark_constants(plan)? } else { plan };
    let mut converter = Converter::by(reading);
    converter.inlines_clock = prefers_filters;
    let Query { mut tree, outputs } = converter.query(plan)?;
    let outputs = outputs.into_iter().map(isolate_time).collect();
    let mut types = converter.types;
    isolate_times(&mut tree);
    let Query { tree, outputs } = compute_below_joins(Query { tree, outputs }, &mut types, rules)?;
    let tree = aggregate_below_now(tree, &mut types, rules)?;
    let tree = push_filters(tree, Vec::new());
    check_depth(tree.depth())?;
    let query = Query { tree, outputs };
    let Query { tree, outputs } =
        if rules.before_5() { query } else { take_parts_early(query, &mut types) };
    let tree = rank_to_top(tree)?;
    let Query { tree, outputs } =
        split_by_verdict(Query { tree, outputs }, &mut types, prefers_filters)?;
    check_depth(tree.depth())?;
    let tree = aggregate_below_joins(tree, &mut types, rules)?;
    let query = read_clock(Query { tree, outputs }, &mut types, rules)?;
    Ok(Normal { query, types, rules, stands_apart: false, origins: Vec::new() })
}

pub fn mark_constants(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mark = |part| match part {
        Expr::Literal(value, None) => Ok(Transformed::yes(marked(value))),
        other => Ok(Transformed::no(other)),
    };
    let marked =
        plan.transform_up_with_subqueries(|node| node.map_expressions(|it| it.transform_up(mark)));
    Ok(marked.map_err(tidemark_sql::error)?.data)
}

fn isolate_times(tree: &mut Tree) {
    tree.inputs.iter_mut().for_each(isolate_times);
    for expr in tree.op.exprs_mut() {
        *expr = isolate_time(std::mem::take(expr));
    }
}

/// Puts a top-N below each `row_number()` of which only the first rows are wanted. If nothing else
/// reads the number, the window then drops out.
fn rank_to_top(tree: Tree) -> Result<Tree> {
    let mut tree = tree.map_inputs(rank_to_top)?;
    let (Op::Filter(terms), [window]) = (&mut tree.op, &mut tree.inputs[..]) else {
        return Ok(tree);
    };
    let Op::Window { partition, calls } = &window.op else { return Ok(tree) };
    let [(place, Expr::WindowFunction(call))] = &calls[..] else { return Ok(tree) };
    let limits = terms.iter().enumerate().find_map(|(at, term)| Some((at, limit(term, *place)?)));
    let Some((at, (limit, is_exact))) = limits.filter(|_| call.fun.name() == "row_number") else {
        return Ok(tree);
    };
    let order = call.params.order_by.clone();
    let top = Op::TopN { group: partition.clone(), order, skip: 0, limit: Some(limit) };
    window.inputs = vec![top.over(window.inputs.remove(0))];
    if is_exact {
        terms.remove(at);
    }
    Ok(tree)
}

/// How many of the first rows may pass a condition on their number, and whether all of them do.
fn limit(term: &Expr, place: Id) -> Option<(usize, bool)> {
    let (_, op, bound) = comparison(term, |side| as_column(side) == Some(place))?;
    let &ScalarValue::Int64(Some(bound)) = bound.as_literal()? else { return None };
    let bound = usize::try_from(bound).ok()?;
    match op {
        Operator::LtEq => Some((bound, true)),
        Operator::Lt => Some((bound.saturating_sub(1), true)),
        Operator::Eq => Some((bound, bound <= 1)),
        _ => None,
    }
}
