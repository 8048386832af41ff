//! Among two releases each node plans a new cohort for itself, so one of format 4 must get the graph
//! that release 0.3.0 gives it, byte for byte. `format-4.digests` has those, and is never written again.

use std::sync::Arc;

use itertools::Itertools;
use tidemark_base::release;
use tidemark_catalog::{Catalog, Change, Column, Expired, Kind, Relation, Standing};
use tidemark_sql::Zone;
use tidemark_views::Planner;

use crate::digests::{self, CORNERS};
use crate::schema::{self, HALVARD_TABLES, HALVARD_VIEWS};

fn changed(catalog: &Catalog, relation: Relation, shares_cohort: bool) -> Catalog {
    let create = Change::Create(Relation { reviewed_in: 4, ..relation });
    release::applying(4, || catalog.with(create, |_| shares_cohort)).unwrap()
}

pub fn with_tables(script: &str) -> Catalog {
    let tables = schema::tables(script.split("CREATE MATERIALIZED").next().unwrap());
    tables.into_iter().fold(Catalog::default(), |catalog, table| changed(&catalog, table, false))
}

/// The catalog once a node of release 0.3.0 has defined a view, unless its binder refuses that.
pub fn with_view(catalog: &Catalog, name: &str, query: &str, shares: bool) -> Option<Catalog> {
    let old = tidemark_sql::plan_view_of_format_4(catalog, query, None, Zone::UTC).ok()?;
    let columns = old.columns.into_iter().map(|column| Column { nullable: true, ..column });
    let source_versions = old.sources.values().map(|id| (*id, 0)).collect();
    let kind = Kind::View { query: query.into(), sources: old.sources };
    let view = Relation { source_versions, ..Relation::new(name, columns.collect(), kind) };
    Some(changed(catalog, view, shares))
}

#[test]
fn cohorts_of_format_4_have_the_graphs_of_its_release() {
    digests::check(include_str!("format-4.digests"), with_view);
}

const TABLE: &str = "CREATE TABLE t (n int)";
const COUNT: &str = "SELECT count(*) FROM t";

#[test]
fn a_cohort_of_format_4_has_the_version_of_its_release() {
    let digest = |version: &str| {
        let query = format!("SELECT n, {version} AS version FROM t");
        let catalog = with_view(&with_tables(TABLE), "v", &query, false).unwrap();
        digests::of_last_cohort(&catalog).unwrap()
    };
    assert_eq!(digest("version()"), digest("'PostgreSQL 16.0 (Tidemark 0.3.0)'::text"));
}

#[test]
fn a_cohort_is_planned_in_the_format_of_its_entry_or_of_a_later_view() {
    let catalog = with_tables(TABLE);
    for (entry, reviewed_in, planned_in) in [(4, 4, 0), (5, 4, 5), (4, 5, 5), (5, 5, 5)] {
        let view = Planner::default().define(&catalog, "v", COUNT, Zone::UTC).unwrap();
        let create = Change::Create(Relation { reviewed_in, ..view });
        let next = release::applying(entry, || catalog.with(create, |_| false)).unwrap();
        assert_eq!(next.cohorts.values().map(|it| it.planned_in).collect_vec(), [planned_in]);
    }
}

#[test]
fn a_view_that_format_4_has_judged_and_its_owner_has_accepted_is_not_judged_again() {
    let mut catalog = with_view(&with_tables(TABLE), "v", COUNT, false).unwrap();
    let (id, planner) = (catalog.find("v").unwrap().id, Planner::default());
    let graphs = planner.report(&catalog).unwrap().unwrap().graphs;
    for (id, cohort) in &mut catalog.cohorts {
        (cohort.layout, cohort.graph) = (2, Some(graphs[id].clone()));
    }
    // A review would fence it, as its graph is not that of its query.
    let view = Arc::make_mut(catalog.relations.get_mut(&id).unwrap());
    let Kind::View { query, .. } = &mut view.kind else { unreachable!() };
    *query = "SELECT count(n) FROM t".into();
    view.standing = Standing::Changed(vec![view.columns[0].data_type]);
    (view.adds_up, view.was_swept_by_key) = (true, true);
    let expected = Relation { reviewed_in: release::in_force(), ..view.clone() };
    catalog.record(&Planner::default().report(&catalog).unwrap().unwrap());
    assert_eq!(*catalog.relations[&id], expected);
    assert_eq!(Planner::default().report(&catalog), Ok(None));
}

#[test]
fn no_dashboard_is_recalled() {
    let (tables, views) = (with_tables(HALVARD_TABLES), schema::views(HALVARD_VIEWS));
    let create = |catalog, (name, query)| with_view(&catalog, name, query, true).unwrap();
    let mut catalog = views.into_iter().fold(tables, create);
    catalog.record(&Planner::default().report(&catalog).unwrap().unwrap());
    assert_eq!(catalog.fenced().map(|view| &view.name).join(" "), "");
    assert_eq!(catalog.renewable(&Expired::default()), [].into());
    assert_eq!(catalog.unreviewed().count(), 0);
}

#[test]
fn a_view_of_format_4_can_gain_a_column_though_the_new_rules_make_other_groups() {
    let query = "SELECT id, sum(big) FROM events JOIN sites USING (id)
                 WHERE extract(year FROM ts) > n GROUP BY 1";
    let mut catalog = with_view(&with_tables(CORNERS), "v", query, false).unwrap();
    catalog.record(&Planner::default().report(&catalog).unwrap().unwrap());
    let wider = query.replace("sum(big)", "sum(big), max(big)");
    let new = Planner::default().define(&catalog, "v", &wider, Zone::UTC).unwrap();
    let heir = [&new, catalog.find("v").unwrap()];
    assert_eq!(tidemark_views::columns_without_history(&catalog, heir).unwrap(), ["max"]);
}

#[test]
fn a_fill_of_format_4_that_ends_after_the_recall_is_recalled_too() {
    let name = "v";
    let query = "SELECT kwh, y FROM sites JOIN rates
                 ON (lo IS NULL OR lo <= n) AND (hi IS NULL OR n < hi)";
    let mut catalog = with_view(&with_tables(CORNERS), name, query, false).unwrap();
    let (home, cohort) = catalog.cohorts.last_key_value().unwrap();
    let (merge, mut cohort) = (home.next(), cohort.clone());
    cohort.filling = Some(Default::default());
    catalog.cohorts.insert(merge, cohort);
    let recall = |catalog: &mut Catalog| {
        catalog.record(&Planner::default().report(catalog).unwrap().unwrap_or_default());
        assert_eq!(catalog.fenced().map(|view| &view.name).join(" "), name);
    };
    recall(&mut catalog);
    catalog.finish_fill(merge, Default::default());
    recall(&mut catalog);
    assert_eq!(catalog.renewable(&Expired::default()), [catalog.find(name).unwrap().id].into());
}
