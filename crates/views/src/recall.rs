//! Finds the views whose stored graphs have a fault that a later format has mended, as the upgrade finishes.
//!
//! Such a view is fenced with its readers, whose history is made of its rows. Each is filled again if
//! that loses no history. So is a view that is right, and whose graph could make its readers lose history,
//! but that one is not fenced. The others stay as they are.

use std::ops::RangeInclusive;

use bytes::Bytes;
use tidemark_base::{CohortId, Result, env};
use tidemark_catalog::{Catalog, Cohort, Kind, PlanReport, Relation, Standing};
use tidemark_dataflow::VertexId;

use crate::cohort::Copies;
use crate::draft::{Draft, Node, Spec};
use crate::normal::{bind, normal_form};
use crate::{Graphs, Rules, cohort, stored};

const UNCHECKED: &str = "have given it a graph that cannot be checked";

/// Given a view, its cohort and that one's whole graph, says what an earlier release may have done to
/// the view, as in "have left out rows whose period has no ends".
type Recall = fn(&Catalog, &Relation, &Cohort, &Draft) -> Option<&'static str>;

/// Each with the format that brought it. A view is put to each once.
const RECALLS: &[(u8, Recall)] = &[
    (5, crate::lineage::recall_rewired),
    (5, crate::misplanned::recall_rewritten),
    (6, crate::misplanned::recall_unseen_infinity),
];

/// Adds to a review's report, which has the views that were not judged yet.
pub fn recall(catalog: &Catalog, graphs: &Graphs, report: &mut PlanReport) {
    let mut faulty = Vec::new();
    for view in catalog.unreviewed() {
        let standing = report.standings.entry(view.id).or_insert_with(|| view.standing.clone());
        let Some(home) = catalog.home(view.id) else { continue };
        let (cohort, is_first) = (&catalog.cohorts[&home], view.reviewed_in < 5);
        // An earlier doubt has ended with the state that it was about.
        if is_first && *standing == Standing::Doubted && cohort.layout == Cohort::LAYOUT {
            *standing = Standing::Current;
        }
        let graph = graphs.get(&home).map(|it| &it.1).or(cohort.graph.as_ref());
        let Some(graph) = graph.filter(|_| cohort.is_before_format_5()) else { continue };
        let new = view.reviewed_in + 1..=report.reviewed_in;
        let fault = find_fault(catalog, view, (cohort, graph), new, |draft| {
            report.respelled.extend(respelled(catalog, home, view, draft).map(|it| (view.id, it)));
            if is_first
                && *standing == Standing::Current
                && shares_a_filter(catalog, home, view, draft)
            {
                *standing = Standing::Doubted;
            }
        });
        // Its owner has been told before that the graph cannot be checked.
        if let Some(what) = fault.unwrap_or(is_first.then_some(UNCHECKED)) {
            report.fences.entry(view.id).or_insert(format!("an earlier release may {what}"));
            faulty.push(view);
        }
    }
    // A fill would give it the same graph again, so only its owner can settle this.
    for view in catalog.unreviewed().filter(|_| report.reviewed_in >= 6) {
        if !report.respelled.contains_key(&view.id) && may_be_misread(catalog, view) {
            let why =
                format!("a backfill may have read the alias asof in {} as ASOF JOIN", view.name);
            for id in catalog.with_dependents([view.id].into()) {
                report.fences.entry(id).or_insert(why.clone());
            }
        }
    }
    for view in faulty {
        for id in catalog.with_dependents([view.id].into()) {
            let Some(standing) = report.standings.get_mut(&id) else { continue };
            let why =
                format!("it has read {}, which an earlier release may have left wrong", view.name);
            report.fences.entry(id).or_insert(why);
            if *standing == Standing::Current {
                *standing = Standing::Doubted;
            }
        }
    }
}

/// Why a recalled view may go on differing from its query. Accepting it lifts its fence, and leaves its graph.
pub fn lasting_fault(catalog: &Catalog, view: &Relation) -> Option<String> {
    let cohort = &catalog.cohorts[&catalog.home(view.id)?];
    let is_recalled =
        view.standing == Standing::Doubted && view.reviewed_in >= 5 && cohort.is_before_format_5();
    let graph = cohort.graph.as_ref().filter(|_| is_recalled)?;
    let fault = find_fault(catalog, view, (cohort, graph), 0..=view.reviewed_in, |_| {});
    let what = fault.unwrap_or(Some(UNCHECKED))?;
    Some(format!("it is computed as in an earlier release, which may {what}"))
}

/// What the first [`Recall`] of these formats that applies says. `inspect` is shown the graph too.
fn find_fault(
    catalog: &Catalog,
    view: &Relation,
    (cohort, graph): (&Cohort, &Bytes),
    formats: RangeInclusive<u8>,
    inspect: impl FnOnce(&Draft),
) -> Result<Option<&'static str>> {
    env::contain(|| {
        let draft = stored::decode(graph, catalog, cohort, Rules::of(cohort)?)?;
        inspect(&draft);
        let mut due = RECALLS.iter().filter(|(format, _)| formats.contains(format));
        Ok(due.find_map(|(_, recall)| recall(catalog, view, cohort, &draft)))
    })
}

/// Whether a view with a retention has a filter by `now()` that cannot go by its clock, since another view
/// goes by it too. A new graph gives it one of its own, unless the filter is that of a view which it reads.
fn shares_a_filter(catalog: &Catalog, home: CohortId, view: &Relation, draft: &Draft) -> bool {
    let is_filter = |it: &usize| {
        matches!(draft.node(VertexId(*it)), Node::Operator { operator: Spec::NowFilter(_), .. })
    };
    let is_shared = |filter: usize| {
        let mut users = Vec::from_iter(catalog.members(home));
        users.retain(|id| *id != view.id && draft.behind(*id).contains(&filter));
        !users.is_empty() && !users.iter().any(|id| view.sources().contains(id))
    };
    view.has_clock() && draft.behind(view.id).into_iter().filter(is_filter).any(is_shared)
}

/// The query of a view from before `ASOF JOIN`, if it has that word as a name. One that 0.3.0 erased from also looks
/// that old. But each such join has a window, so a graph with fewer than the query now needs has none of them.
fn respelled(catalog: &Catalog, home: CohortId, view: &Relation, draft: &Draft) -> Option<String> {
    let query = view.query().filter(|_| view.is_of_earlier_release())?;
    let quoted = Some(tidemark_sql::with_asof_quoted(query)).filter(|it| it != query)?;
    let needed = env::contain(|| {
        // A view rests on the windows of the views that it reads in its own cohort, too.
        let read = catalog.with_sources([view.id]);
        let views = catalog.members(home).filter(|id| read.contains(id));
        let views = Vec::from_iter(views.map(|id| &*catalog.relations[&id]));
        let normal = |view: &&Relation| normal_form(catalog, view, Rules::Format4);
        let normals = views.iter().map(normal).collect::<Result<Vec<_>>>()?;
        let today = cohort::plan(&Vec::from_iter(views.into_iter().zip(&normals)), Copies::Spared)?;
        Ok(window_calls(&today, view))
    });
    let stored = window_calls(draft, view);
    (stored == 0 || !needed.is_ok_and(|needed| needed <= stored)).then_some(quoted)
}

/// Whether a view that looks older than `ASOF JOIN` has a query that makes sense both with and without one.
fn may_be_misread(catalog: &Catalog, view: &Relation) -> bool {
    let Kind::View { query, sources } = &view.kind else { return false };
    let quoted = tidemark_sql::with_asof_quoted(query);
    let kind = Kind::View { query: quoted.clone(), sources: sources.clone() };
    view.is_of_earlier_release()
        && quoted != *query
        && tidemark_sql::was_parsed_otherwise(query)
        && env::contain(|| bind(catalog, &Relation { kind, ..view.clone() }, Rules::Format4))
            .is_ok()
}

fn window_calls(draft: &Draft, view: &Relation) -> usize {
    let calls = |vertex| match draft.node(VertexId(vertex)) {
        Node::Operator { operator: Spec::Window(window), .. } => window.calls.len(),
        _ => 0,
    };
    draft.behind(view.id).into_iter().map(calls).sum()
}
