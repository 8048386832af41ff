//! Finds the views of an earlier release that this one would compute otherwise, and those whose
//! state that release may have spoiled.
//!
//! A view of format 1 is planned under both releases' rules. A later cohort is planned again, and
//! compared with its stored graph.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable};
use tidemark_base::{CohortId, RelationId, Result, env};
use tidemark_catalog::{Catalog, Cohort, ColumnType, Relation, Standing};
use tidemark_dataflow::{Call, Function};

use crate::cohort::Copies;
use crate::draft::{Draft, Node};
use crate::normal::{bind, normal_form};
use crate::{Rules, cohort, expr, heirs, stored};

pub fn review(catalog: &Catalog) -> BTreeMap<RelationId, Standing> {
    let mut changed = views_that_may_share_wrongly(catalog);
    let planned_earlier = |cohort: &&Cohort| (2..Cohort::LAYOUT).contains(&cohort.layout);
    for (id, cohort) in catalog.cohorts.iter().filter(|(_, cohort)| planned_earlier(cohort)) {
        let alike = env::contain(|| views_planned_alike(catalog, cohort)).unwrap_or_default();
        let own = catalog.members(*id).filter(|view| catalog.home(*view) == Some(*id));
        changed.extend(own.filter(|view| !alike.contains(view)));
    }
    // A view is younger than its sources, so it finds their new types here.
    let mut renewed = catalog.clone();
    let mut standings = BTreeMap::new();
    for view in catalog.unreviewed() {
        let is_changed = changed.contains(&view.id);
        let standing = env::contain(|| standing(catalog, &renewed, view, is_changed));
        let standing = standing.unwrap_or_else(Standing::Refused);
        if let Standing::Changed(types) | Standing::Follows(types) = &standing {
            let mut next = Relation::clone(view);
            next.columns.iter_mut().zip(types).for_each(|(it, new)| it.data_type = *new);
            renewed.relations.insert(view.id, Arc::new(next));
        }
        standings.insert(view.id, standing);
    }
    standings
}

/// For each changed view with a retention, the streams whose expired rows it no longer shows.
pub fn expires_with(
    catalog: &Catalog,
    standings: &BTreeMap<RelationId, Standing>,
) -> BTreeMap<RelationId, BTreeSet<RelationId>> {
    let streams = |view: &Arc<Relation>| {
        let normal = normal_form(catalog, view, Rules::Current)?;
        let graph = cohort::plan(&[(view, &normal)], Copies::Kept)?.finish(CohortId::default())?;
        Ok(graph.expires_with(view))
    };
    let views = changed(catalog, standings).filter(|it| it.retention.is_some());
    views.map(|view| (view.id, env::contain(|| streams(view)).unwrap_or_default())).collect()
}

/// The changed views whose history an [heir](heirs) could take over. One with a retention drops late
/// changes by the clock, so its groups are not the sum of the rows that it was given.
pub fn adding_up(
    catalog: &Catalog,
    standings: &BTreeMap<RelationId, Standing>,
) -> BTreeSet<RelationId> {
    let adds_up = |view: &Relation| {
        let normal = normal_form(catalog, view, Rules::Current)?;
        let graph = stored::encode(&cohort::plan(&[(view, &normal)], Copies::Spared)?)?;
        let draft = stored::decode(&graph, catalog, &Cohort::default(), Rules::Current)?;
        Ok(heirs::can_inherit(catalog, &draft, view.id))
    };
    let views = changed(catalog, standings).filter(|it| it.retention.is_none());
    views.filter(|view| env::contain(|| adds_up(view)) == Ok(true)).map(|it| it.id).collect()
}

fn changed<'a>(
    catalog: &'a Catalog,
    standings: &'a BTreeMap<RelationId, Standing>,
) -> impl Iterator<Item = &'a Arc<Relation>> {
    let changed = standings.iter().filter(|(_, it)| matches!(it, Standing::Changed(_)));
    changed.map(|(id, _)| &catalog.relations[id])
}

fn standing(
    catalog: &Catalog,
    renewed: &Catalog,
    view: &Relation,
    is_changed: bool,
) -> Result<Standing> {
    let alone = |rules| cohort::plan(&[(view, &normal_form(catalog, view, rules)?)], Copies::Kept);
    let types_in = |catalog| -> Result<Vec<ColumnType>> {
        Ok(bind(catalog, view, Rules::Current)?.columns.iter().map(|it| it.data_type).collect())
    };
    let has_types = |types: &[_]| view.columns.iter().map(|column| &column.data_type).eq(types);
    let (types, today) = (types_in(renewed)?, alone(Rules::Current)?);
    let home = catalog.home(view.id).map(|home| &catalog.cohorts[&home]);
    let layout = home.map(|home| home.layout);
    let inherited = home.filter(|home| home.layout < Cohort::LAYOUT);
    let is_changed = is_changed
        || matches!(view.standing, Standing::Changed(_))
        || !has_types(&types_in(catalog)?)
        || (layout == Some(1) || view.standing == Standing::Unreviewed)
            && alone(Rules::Format1).and_then(|it| stored::encode(&it)).ok()
                != Some(stored::encode(&today)?)
        || layout == Some(1) && (has_changed_cast(catalog, view) || may_list_a_case(catalog, view));
    Ok(if is_changed {
        Standing::Changed(types)
    } else if !has_types(&types) {
        Standing::Follows(types)
    } else if inherited.is_some_and(|home| may_be_spoiled(catalog, home, view, &today)) {
        Standing::Doubted
    } else {
        Standing::Current
    })
}

/// The members to which this release would give the graph that they have.
fn views_planned_alike(catalog: &Catalog, cohort: &Cohort) -> Result<BTreeSet<RelationId>> {
    let Some(graph) = &cohort.graph else { return Ok(cohort.views.iter().copied().collect()) };
    let normal = |id: &RelationId| {
        let view = &*catalog.relations[id];
        Some((view, env::contain(|| normal_form(catalog, view, Rules::Current)).ok()?))
    };
    let normals: Vec<_> = cohort.views.iter().filter_map(normal).collect();
    let views: Vec<_> = normals.iter().map(|(view, normal)| (*view, normal)).collect();
    let today = stored::encode(&cohort::plan(&views, Copies::Spared)?)?;
    let decode = |graph| stored::decode(graph, catalog, cohort, Rules::Current);
    let drafts = [&decode(graph)?, &decode(&today)?];
    let ids = views.iter().map(|(view, _)| view.id);
    Ok(ids.filter(|id| stored::are_alike(drafts, *id) == Ok(true)).collect())
}

/// Up to layout 2, these could be left wrong:
///
/// - a view with a retention, which could lose a live row, and its readers;
/// - a reader under which a view was replaced while rows waited;
/// - an extreme or top of a stream, by a correction beside a change of plan;
/// - a total of which no result is read, which could keep another view's error.
fn may_be_spoiled(catalog: &Catalog, cohort: &Cohort, view: &Relation, draft: &Draft) -> bool {
    let expires = |it: &Relation| it.is_view() && it.retention.is_some();
    let was_rewired = |source: &RelationId| cohort.rewired.values().any(|new| new == source);
    let is_extreme = |call: &Call| matches!(call.function, Function::Min | Function::Max);
    let is_at_risk = |node: &Node| match node {
        Node::Top(top) => draft.facts(top.input).append_only,
        Node::Aggregate(it) if it.calls.is_empty() => it.keys.is_empty(),
        Node::Aggregate(it) => draft.facts(it.input).append_only && it.calls.iter().any(is_extreme),
        Node::Rollup(it) => it.calls.is_empty() && it.keys.is_empty(),
        _ => false,
    };
    expires(view)
        || view.sources().iter().any(|it| expires(&catalog.relations[it]) || was_rewired(it))
        || draft.ids().any(|id| is_at_risk(draft.node(id)))
}

/// Some casts have other results than in format 1, though their graphs are the same.
fn has_changed_cast(catalog: &Catalog, view: &Relation) -> bool {
    let mut is_found = false;
    visit_format_1(catalog, view, |part, inputs| {
        if let Expr::ScalarFunction(call) = part
            && let Some(function) = tidemark_sql::Function::from_udf(&call.func)
        {
            let argument = call.args.first().and_then(|it| it.get_type(inputs).ok());
            is_found |= function.differs_from_format_1(argument.as_ref());
        }
    });
    is_found
}

/// Format 1 took a `CASE` among the items of an IN for a constant, under the same graph. Planning
/// can put one there in place of a subquery's column.
fn may_list_a_case(catalog: &Catalog, view: &Relation) -> bool {
    let (mut lists_a_column, mut has_case) = (false, false);
    visit_format_1(catalog, view, |part, _| match part {
        Expr::InList(test) => lists_a_column |= test.list.iter().any(Expr::any_column_refs),
        Expr::Case(_) => has_case = true,
        _ => {}
    });
    lists_a_column && has_case
}

/// Layout 1 takes a `timestamp` and a `timestamptz` constant of the same number for equal. These
/// views have one of such a pair, in a cohort that has the other.
fn views_that_may_share_wrongly(catalog: &Catalog) -> BTreeSet<RelationId> {
    let mut confused = BTreeSet::new();
    for cohort in catalog.cohorts.values().filter(|cohort| cohort.layout == 1) {
        let times = |id: &RelationId| (*id, times_in(catalog, &catalog.relations[id]));
        let times: Vec<_> = cohort.views.iter().map(times).collect();
        let all: BTreeSet<_> = times.iter().flat_map(|(_, times)| times).collect();
        let has_twin = |&(time, is_zoned): &Time| all.contains(&(time, !is_zoned));
        confused.extend(times.iter().filter(|it| it.1.iter().any(has_twin)).map(|it| it.0));
    }
    confused
}

/// A constant, and whether it has a time zone.
type Time = (Option<i64>, bool);

fn times_in(catalog: &Catalog, view: &Relation) -> Vec<Time> {
    let mut times = Vec::new();
    visit_format_1(catalog, view, |part, _| {
        if let Expr::Literal(ScalarValue::TimestampMicrosecond(time, zone), _) = part {
            times.push((*time, zone.is_some()));
        }
    });
    times
}

/// Visits every part of every expression of a view as format 1 bound it, with the columns that it sees.
fn visit_format_1(catalog: &Catalog, view: &Relation, mut visit: impl FnMut(&Expr, &DFSchema)) {
    let Ok(planned) = env::contain(|| bind(catalog, view, Rules::Format1)) else { return };
    let _never_fails = planned.plan.apply_with_subqueries(|node| {
        let mut inputs = DFSchema::empty();
        node.inputs().iter().for_each(|input| inputs.merge(input.schema()));
        node.apply_expressions(|whole| {
            expr::any(whole, |part| {
                visit(part, &inputs);
                false
            });
            Ok(TreeNodeRecursion::Continue)
        })
    });
}
