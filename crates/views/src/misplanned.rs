//! [Recalls](crate::recall) of views that the rules before format 5 have rewritten into another query.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, LogicalPlan};
use tidemark_base::Result;
use tidemark_catalog::{Catalog, Cohort, Relation};
use tidemark_dataflow::VertexId;
use tidemark_dataflow::operators::{ByPeriod, Join};

use crate::Rules;
use crate::cohort::shares_a_choice;
use crate::cohort::ties::order_shown_by;
use crate::draft::{Draft, Node, Spec};
use crate::expr::{
    any, as_column, col, columns_of, is_strict, is_time_bucket, never_fails, returns,
};
use crate::guards::plan_has;
use crate::normal::{bind, normal_form};
use crate::tree::{Ids, JoinKind, Op, Tree};

pub fn recall_rewritten(
    catalog: &Catalog,
    view: &Relation,
    _: &Cohort,
    draft: &Draft,
) -> Option<&'static str> {
    let nodes =
        Vec::from_iter(draft.behind(view.id).into_iter().map(|it| draft.node(VertexId(it))));
    let picks = |node: &&Node| {
        matches!(
            node,
            Node::Top(_) | Node::Operator { operator: Spec::TopN(_) | Spec::Window(_), .. }
        )
    };
    if nodes.iter().any(|node| misses_pairs(draft, node)) {
        return Some("have missed pairs in its join of points to periods");
    }
    let has = |rules, test: fn(&LogicalPlan) -> bool| {
        bind(catalog, view, rules).is_ok_and(|it| test(&it.plan))
    };
    let plan = |rules| bind(catalog, view, rules).ok().map(|it| it.plan);
    let plans = plan(Rules::Format4).zip(plan(Rules::Current));
    if has(Rules::Format4, casts_array_of_floats) && !has(Rules::Current, casts_array_of_floats)
        || plans.as_ref().is_some_and(|(a, b)| has_other_array(a, b) && has_other_array(b, a))
    {
        return Some("have rounded the elements of a cast array as floats");
    }
    if plans.is_some_and(|(old, new)| expansions(&old) > expansions(&new)) {
        return Some(
            "have paired each element of a grouped function that gives rows with all the others",
        );
    }
    if has(Rules::Format4, picks_an_interval) {
        return Some("have taken the wrong one of two equal intervals in least or greatest");
    }
    // A view that cannot be planned again has been judged for that by an earlier review.
    nodes.iter().any(picks).then(|| wrong_choice(catalog, view).ok()).flatten().flatten()
}

/// A field of an infinite time is NULL in a rollup's keys, and the failure goes with the group's totals.
/// So it is lost where a condition on that key leaves the group out.
pub fn recall_unseen_infinity(
    _: &Catalog,
    view: &Relation,
    _: &Cohort,
    draft: &Draft,
) -> Option<&'static str> {
    let loses_failure = |vertex| {
        let Node::Rollup(rollup) = draft.node(VertexId(vertex)) else { return false };
        let Node::Aggregate(facts) = draft.node(rollup.facts) else { return false };
        let types = &draft.facts(facts.input).types;
        let tested = columns_of(rollup.calls.iter().flat_map(|call| &call.filter));
        let mut keys = tested.into_iter().filter_map(|at| facts.keys.get(at));
        keys.any(|key| never_fails(key, types, true) && !never_fails(key, types, false))
    };
    let is_at_risk = draft.behind(view.id).into_iter().any(loses_failure);
    is_at_risk.then_some("have left out rows with an infinite time, on which its query fails")
}

fn expansions(plan: &LogicalPlan) -> usize {
    let mut count = 0;
    let _never_fails = plan.apply_with_subqueries(|node| {
        count += usize::from(matches!(node, LogicalPlan::Unnest(_)));
        Ok(datafusion::common::tree_node::TreeNodeRecursion::Continue)
    });
    count
}

/// Those of a call of one of these functions.
fn arguments<'a>(part: &'a Expr, names: &[&str]) -> &'a [Expr] {
    match part {
        Expr::ScalarFunction(call) if names.contains(&call.name()) => &call.args,
        _ => &[],
    }
}

fn casts_array_of_floats(plan: &LogicalPlan) -> bool {
    let has_floats = |value: &Expr| {
        matches!(value, Expr::ScalarFunction(call)
            if matches!(returns(call), Some(DataType::List(of)) if of.data_type().is_floating()))
    };
    plan_has(plan, |part| arguments(part, &["cast"]).iter().any(has_floats))
}

/// Whether it has a constant array that the other lacks. A cast of constants leaves no other trace.
fn has_other_array(plan: &LogicalPlan, other: &LogicalPlan) -> bool {
    let is_array = |part: &Expr| matches!(part, Expr::Literal(ScalarValue::List(_), _));
    plan_has(plan, |part| is_array(part) && !plan_has(other, |it| it == part))
}

/// Equal intervals can move a date by different numbers of days. Other equal values only look different.
fn picks_an_interval(plan: &LogicalPlan) -> bool {
    let is_rank = |part: &Expr| !arguments(part, &["interval_rank"]).is_empty();
    let picks = |part: &Expr| arguments(part, &["least", "greatest"]).iter().any(is_rank);
    plan_has(plan, picks)
}

fn misses_pairs(draft: &Draft, node: &Node) -> bool {
    let Node::Operator { inputs, operator: Spec::Join(Join { by_period: Some(it), .. }) } = node
    else {
        return false;
    };
    let ByPeriod { period, .. } = it;
    period.start.column == period.end.column
        || period.may_have_null() && may_be_null(draft, inputs[period.side], period.point)
}

fn may_be_null(draft: &Draft, vertex: VertexId, column: usize) -> bool {
    let of_value = |input, filter: &[Expr], value: &Expr| {
        let is_tested = |at| {
            filter.iter().any(|it| *it == col(at).is_not_null() || is_strict(it, &Ids::from([at])))
        };
        let makes_null = |part: &Expr| match part {
            Expr::Literal(value, _) => value.is_null(),
            Expr::ScalarFunction(_) => !is_time_bucket(part),
            Expr::Cast(_) | Expr::BinaryExpr(_) => false,
            _ => as_column(part).is_none(),
        };
        any(value, makes_null)
            || columns_of([value])
                .into_iter()
                .any(|at| !is_tested(at) && may_be_null(draft, input, at))
    };
    match draft.node(vertex) {
        Node::Source(source) => source.columns[column].nullable,
        Node::Map { input, filter, columns } => of_value(*input, filter, &columns[column]),
        Node::Aggregate(it) => it.keys.get(column).is_none_or(|key| of_value(it.input, &[], key)),
        Node::Operator { inputs, operator: Spec::Unexpired(_) | Spec::NowFilter(_) } => {
            may_be_null(draft, inputs[0], column)
        }
        Node::Operator { inputs, operator: Spec::Join(join) } => {
            match (column.checked_sub(draft.facts(inputs[0]).types.len()), join.kind) {
                (None, kind) => kind == JoinKind::Full || may_be_null(draft, inputs[0], column),
                (Some(at), kind) => kind != JoinKind::Inner || may_be_null(draft, inputs[1], at),
            }
        }
        _ => true,
    }
}

fn wrong_choice(catalog: &Catalog, view: &Relation) -> Result<Option<&'static str>> {
    let new = normal_form(catalog, view, Rules::Current)?;
    if shares_a_choice(view, &new)? {
        return Ok(Some("have picked different tied rows in two parts of it"));
    }
    let old = normal_form(catalog, view, Rules::Format4)?;
    let has_lost_order = keys_above_lists(&old.query.tree) != keys_above_lists(&new.query.tree);
    Ok(has_lost_order.then_some("have lost a subquery's order at a function that gives rows"))
}

/// The lengths of the orders that decide something about unnested rows, if there are such rows.
fn keys_above_lists(tree: &Tree) -> Option<Ids> {
    let below = tree.inputs.iter().filter_map(keys_above_lists).reduce(|a, b| &a | &b);
    let mut lengths = below.or(matches!(tree.op, Op::Expand { .. }).then(Ids::new))?;
    match &tree.op {
        Op::TopN { order, .. } => lengths.extend([order.len()]),
        op => lengths.extend(op.exprs().into_iter().filter_map(order_shown_by).map(<[_]>::len)),
    }
    lengths.remove(&0);
    Some(lengths)
}
