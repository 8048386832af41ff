//! Finds the views whose stored graphs have a fault that format 5 has mended, as the upgrade finishes.
//!
//! Such a view is fenced with its readers, whose history is made of its rows. Each is filled again if
//! that loses no history. So is a view that is right, and whose graph could make its readers lose history,
//! but that one is not fenced. The others stay as they are.

use bytes::Bytes;
use tidemark_base::{CohortId, env};
use tidemark_catalog::{Catalog, Cohort, PlanReport, Relation, Standing};
use tidemark_dataflow::VertexId;

use crate::draft::{Draft, Node, Spec};
use crate::{Graphs, Rules, stored};

/// Given a view, its cohort and that one's whole graph, says what an earlier release may have done to
/// the view, as in "have left out rows whose period has no ends".
type Recall = fn(&Catalog, &Relation, &Cohort, &Draft) -> Option<&'static str>;

const RECALLS: &[Recall] = &[crate::lineage::recall_rewired, crate::misplanned::recall_rewritten];

/// Adds to a review's report, which has the views that were not judged yet.
pub fn recall(catalog: &Catalog, graphs: &Graphs, report: &mut PlanReport) {
    let mut faulty = Vec::new();
    for view in catalog.unreviewed() {
        let standing = report.standings.entry(view.id).or_insert_with(|| view.standing.clone());
        let Some(home) = catalog.home(view.id).filter(|_| view.reviewed_in < 5) else { continue };
        let cohort = &catalog.cohorts[&home];
        // An earlier doubt has ended with the state that it was about.
        if *standing == Standing::Doubted && cohort.layout == Cohort::LAYOUT {
            *standing = Standing::Current;
        }
        let graph = graphs.get(&home).map(|it| &it.1).or(cohort.graph.as_ref());
        let Some(graph) = graph.filter(|_| cohort.is_before_format_5()) else { continue };
        let fault = find_fault(catalog, view, (cohort, graph), |draft| {
            report.respelled.extend(respelled(view, draft).map(|it| (view.id, it)));
            if *standing == Standing::Current && shares_a_filter(catalog, home, view, draft) {
                *standing = Standing::Doubted;
            }
        });
        if let Some(what) = fault {
            report.fences.entry(view.id).or_insert(format!("an earlier release may {what}"));
            faulty.push(view);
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
    let what = find_fault(catalog, view, (cohort, graph), |_| {})?;
    Some(format!("it is computed as in an earlier release, which may {what}"))
}

/// What the first [`Recall`] that applies says. `inspect` is shown the graph too.
fn find_fault(
    catalog: &Catalog,
    view: &Relation,
    (cohort, graph): (&Cohort, &Bytes),
    inspect: impl FnOnce(&Draft),
) -> Option<&'static str> {
    let fault = env::contain(|| {
        let draft = stored::decode(graph, catalog, cohort, Rules::of(cohort)?)?;
        inspect(&draft);
        Ok(RECALLS.iter().find_map(|recall| recall(catalog, view, cohort, &draft)))
    });
    fault.unwrap_or(Some("have given it a graph that cannot be checked"))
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
/// that old, but such a join has a window.
fn respelled(view: &Relation, draft: &Draft) -> Option<String> {
    let is_window =
        |it| matches!(draft.node(VertexId(it)), Node::Operator { operator: Spec::Window(_), .. });
    let is_old = view.is_of_earlier_release() && !draft.behind(view.id).into_iter().any(is_window);
    let query = view.query().filter(|_| is_old)?;
    Some(tidemark_sql::with_asof_quoted(query)).filter(|it| it != query)
}
