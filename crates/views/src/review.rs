//! Judges the views of formats 1 to 3 by the rules of format 4. One whose state is not proved sound is fenced.
//!
//! A cohort of format 2 is planned again, and compared with its stored graph. One of
//! [format 1](format_1) needs more, and one of [format 3](format_3) less.

mod format_1;
mod format_3;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Case, Expr, LogicalPlan};
use tidemark_base::release;
use tidemark_base::{CohortId, RelationId, Result, env};
use tidemark_catalog::{Catalog, Cohort, ColumnType, PlanReport, Relation, Standing};
use tidemark_dataflow::{Call, Function};
use tidemark_sql::PlannedView;

pub use self::format_3::has_old_casts;
use crate::cohort::Copies;
use crate::draft::{Draft, Node};
use crate::normal::{bind, normal_form, normal_form_of};
use crate::{Graphs, Rules, cohort, expr, heirs, stored};

pub fn review(catalog: &Catalog, graphs: &Graphs) -> PlanReport {
    let mut report = PlanReport { reviewed_in: release::in_force(), ..PlanReport::default() };
    // An earlier release's fill may be under way, so a view's home is not all that counts.
    let (mut inherited, mut unproved) = (BTreeMap::new(), BTreeSet::new());
    for (&id, cohort) in catalog.cohorts.iter().filter(|it| it.1.layout < Cohort::LAYOUT) {
        if catalog.members(id).all(|view| catalog.relations[&view].is_judged()) {
            continue;
        }
        let prove = |graph| env::contain(|| views_with_current_values(catalog, cohort, graph)).ok();
        let proved = graphs.get(&id).and_then(|it| prove(&it.1)).unwrap_or_default();
        unproved.extend(catalog.members(id).filter(|view| !proved.contains(view)));
        catalog.members(id).for_each(|view| _ = inherited.entry(view).or_insert(cohort));
    }
    // A view comes after its sources, which may be younger, so it finds their new types here.
    let mut views = Vec::from_iter(catalog.unreviewed().filter(|view| !view.is_judged()));
    views.sort_by_cached_key(|view| catalog.with_sources([view.id]).len());
    let mut renewed = catalog.clone();
    for view in views {
        let (cohort, is_proved) = (inherited.get(&view.id).copied(), !unproved.contains(&view.id));
        let standing = env::contain(|| standing(catalog, &renewed, view, cohort, is_proved));
        let standing = standing.unwrap_or_else(Standing::Refused);
        if let Standing::Changed(types) | Standing::Follows(types) = &standing {
            let mut next = Relation::clone(view);
            next.columns.iter_mut().zip(types).for_each(|(it, new)| it.data_type = *new);
            renewed.relations.insert(view.id, Arc::new(next));
        }
        // Without a graph it is not known, and so is assumed.
        let graph = catalog.home(view.id).and_then(|home| graphs.get(&home));
        let is_swept_by_key =
            view.retention.is_some() && graph.is_none_or(|it| it.0.is_swept_by_key(view));
        let fence = match is_proved && !matches!(standing, Standing::Refused(_)) {
            true => cohort.and_then(|it| suspicion(catalog, it, view, is_swept_by_key)),
            false => standing.notice(),
        };
        report.swept_by_key.extend(is_swept_by_key.then_some(view.id));
        report.fences.extend(fence.map(|reason| (view.id, reason)));
        report.standings.insert(view.id, standing);
    }
    report.expires_with = expires_with(catalog, &report.standings);
    report.adding_up = adding_up(catalog, &report.standings);
    report
}

/// For each changed view with a retention, the streams whose expired rows it no longer shows.
fn expires_with(
    catalog: &Catalog,
    standings: &BTreeMap<RelationId, Standing>,
) -> BTreeMap<RelationId, BTreeSet<RelationId>> {
    let streams = |view: &Arc<Relation>| {
        let normal = normal_form(catalog, view, Rules::Format4)?;
        let graph = cohort::plan(&[(view, &normal)], Copies::Kept)?.finish(CohortId::default())?;
        Ok(graph.expires_with(view))
    };
    let views = changed(catalog, standings).filter(|it| it.retention.is_some());
    views.map(|view| (view.id, env::contain(|| streams(view)).unwrap_or_default())).collect()
}

/// The changed views whose history an [heir](heirs) could take over. One with a retention drops late
/// changes by the clock, so its groups are not the sum of the rows that it was given.
fn adding_up(
    catalog: &Catalog,
    standings: &BTreeMap<RelationId, Standing>,
) -> BTreeSet<RelationId> {
    let adds_up = |view: &Relation| {
        let normal = normal_form(catalog, view, Rules::Format4)?;
        let graph = stored::encode(&cohort::plan(&[(view, &normal)], Copies::Spared)?)?;
        let draft = stored::decode(&graph, catalog, &Cohort::default(), Rules::Format4)?;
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
    inherited: Option<&Cohort>,
    is_proved: bool,
) -> Result<Standing> {
    let types_in = |catalog| -> Result<Vec<ColumnType>> {
        let bound = bind(catalog, view, Rules::Format4)?;
        bound.refusal.map_or_else(|| Ok(bound.columns.iter().map(|it| it.data_type).collect()), Err)
    };
    let has_types = |types: &[_]| view.columns.iter().map(|column| &column.data_type).eq(types);
    let (types, normal) = (types_in(renewed)?, normal_form(catalog, view, Rules::Format4)?);
    let today = cohort::plan(&[(view, &normal)], Copies::Kept)?;
    Ok(if !is_proved || !has_types(&types_in(catalog)?) {
        Standing::Changed(types)
    } else if !has_types(&types) {
        Standing::Follows(types)
    } else if format_3::is_changed(catalog, view)? {
        Standing::Changed(types)
    } else if inherited.is_some_and(|it| may_be_spoiled(catalog, it, view, &today)) {
        Standing::Doubted
    } else {
        Standing::Current
    })
}

/// The members of an earlier release's cohort whose graph is proved to compute their query.
fn views_with_current_values(
    catalog: &Catalog,
    cohort: &Cohort,
    graph: &[u8],
) -> Result<BTreeSet<RelationId>> {
    if cohort.layout > 1 {
        let mut views = BTreeSet::new();
        for rules in [Rules::Format2, Rules::Format4] {
            views.extend(views_planned_alike(catalog, cohort, graph, rules, Ok)?);
            views.extend(views_planned_alike(catalog, cohort, graph, rules, without_guards)?);
        }
        return Ok(views);
    }
    let mut views = format_1::views_planned_faithfully(catalog, cohort, graph)?;
    let is_current = |view| env::contain(|| format_1::has_current_values(catalog, view));
    views.retain(|id| is_current(&catalog.relations[id]) == Ok(true));
    Ok(views)
}

/// The members to which these rules give the graph that they have.
fn views_planned_alike(
    catalog: &Catalog,
    cohort: &Cohort,
    graph: &[u8],
    rules: Rules,
    adapt: fn(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<BTreeSet<RelationId>> {
    let adapted = |view| {
        let bound = bind(catalog, view, Rules::Format4)?;
        normal_form_of(PlannedView { plan: adapt(bound.plan)?, ..bound }, catalog, view, rules)
    };
    let normal = |id: &RelationId| {
        let view = &*catalog.relations[id];
        Some((view, env::contain(|| adapted(view)).ok()?))
    };
    let normals: Vec<_> = cohort.views.iter().filter_map(normal).collect();
    let views: Vec<_> = normals.iter().map(|(view, normal)| (*view, normal)).collect();
    let today = stored::encode(&cohort::plan(&views, Copies::Spared)?)?;
    let decode = |graph| stored::decode(graph, catalog, cohort, Rules::Format4);
    let drafts = [&decode(graph)?, &decode(&today)?];
    let ids = views.iter().map(|(view, _)| view.id);
    Ok(ids.filter(|id| stored::are_alike(drafts, *id) == Ok(true)).collect())
}

/// Takes out the guards that keep an operand of AND or OR from failing where an earlier one has decided.
/// Each release has added some, and they change no value.
fn without_guards(plan: LogicalPlan) -> Result<LogicalPlan> {
    fn uncast(expr: &Expr) -> &Expr {
        if let Expr::Cast(cast) = expr { &cast.expr } else { expr }
    }
    let unguard = |part: Expr| {
        if let Expr::Case(Case { expr: None, when_then_expr, else_expr: None }) = uncast(&part)
            && let [(guard, operand)] = &when_then_expr[..]
            && matches!(**guard, Expr::IsNotFalse(_) | Expr::IsNotTrue(_))
        {
            return Ok(Transformed::yes(uncast(operand).clone()));
        }
        Ok(Transformed::no(part))
    };
    rewrite(plan, |part| match &part {
        Expr::BinaryExpr(it) if it.op.is_logic_operator() => part.map_children(unguard),
        _ => Ok(Transformed::no(part)),
    })
}

fn has_operation(plan: &LogicalPlan, is_sought: impl Fn(&Expr, &DFSchema) -> bool) -> bool {
    let visited = plan.apply_with_subqueries(|node| {
        let mut inputs = DFSchema::empty();
        node.inputs().iter().for_each(|input| inputs.merge(input.schema()));
        node.apply_expressions(|whole| {
            Ok(match expr::any(whole, |part| is_sought(part, &inputs)) {
                true => TreeNodeRecursion::Stop,
                false => TreeNodeRecursion::Continue,
            })
        })
    });
    !matches!(visited, Ok(TreeNodeRecursion::Continue))
}

fn rewrite(
    plan: LogicalPlan,
    each_part: impl Fn(Expr) -> datafusion::common::Result<Transformed<Expr>>,
) -> Result<LogicalPlan> {
    let plan = plan.transform_up_with_subqueries(|node| {
        node.map_expressions(|it| it.transform_up(&each_part))
    });
    Ok(plan.map_err(tidemark_sql::error)?.data)
}

/// Why a view with the right graph may still be wrong: it is in one of the cases in which formats 1
/// and 2 were seen to spoil state, and that the catalog shows.
fn suspicion(
    catalog: &Catalog,
    cohort: &Cohort,
    view: &Relation,
    is_swept_by_key: bool,
) -> Option<String> {
    let has_stopped = |source: &RelationId| {
        expires(&catalog.relations[source])
            && [*source, view.id].iter().any(|id| catalog.suspended.contains_key(id))
    };
    let exchanged = catalog.with_sources(exchanged_under(cohort, view));
    let may_have_had_deferred_rows = exchanged.iter().any(|id| catalog.relations[id].is_stream());
    let what = if is_swept_by_key {
        "have deleted fresh rows from it"
    } else if may_have_had_deferred_rows {
        "have left it wrong when a view that it reads was replaced"
    } else if view.sources().iter().any(has_stopped) {
        "have let it count or miss late changes while it was suspended"
    } else {
        return None;
    };
    Some(format!("an earlier release may {what}"))
}

fn expires(relation: &Relation) -> bool {
    relation.is_view() && relation.retention.is_some()
}

/// The views that were replaced under a reader, and their successors.
fn exchanged_under(cohort: &Cohort, view: &Relation) -> Vec<RelationId> {
    let own = cohort.rewired.iter().filter(|(_, new)| view.sources().contains(new));
    own.flat_map(|(old, new)| [*old, *new]).collect()
}

/// Whether a view is worth filling again where that loses nothing. Besides the [suspected](suspicion)
/// ones, up to layout 2 these could go wrong without a trace:
///
/// - a view with a retention, and its readers, by a late change;
/// - an extreme or top of a stream, by a correction beside a change of plan;
/// - a total of which no result is read, which could keep another view's error;
/// - in layout 1 a sum of floats, which has 0 for -0.
fn may_be_spoiled(catalog: &Catalog, cohort: &Cohort, view: &Relation, draft: &Draft) -> bool {
    let is_extreme = |call: &Call| matches!(call.function, Function::Min | Function::Max);
    let adds_floats = |call: &Call| call.function == Function::Sum && call.output.is_floating();
    let is_at_risk = |node: &Node| match node {
        Node::Top(top) => draft.facts(top.input).append_only,
        Node::Aggregate(it) if it.calls.is_empty() => it.keys.is_empty(),
        Node::Aggregate(it) if cohort.layout == 1 && it.calls.iter().any(adds_floats) => true,
        Node::Aggregate(it) => draft.facts(it.input).append_only && it.calls.iter().any(is_extreme),
        Node::Rollup(it) => it.calls.is_empty() && it.keys.is_empty(),
        _ => false,
    };
    expires(view)
        || !exchanged_under(cohort, view).is_empty()
        || view.sources().iter().any(|it| expires(&catalog.relations[it]))
        || draft.ids().any(|id| is_at_risk(draft.node(id)))
}
