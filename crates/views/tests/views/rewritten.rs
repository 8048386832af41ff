//! Which views of format 4 are recalled because a rewrite of its planner has changed their meaning.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tidemark_catalog::{Change, Expired, Kind, PlanReport};
use tidemark_sql::Zone;
use tidemark_views::{Planner, columns_without_history, lasting_fault};

use crate::format_4::{with_tables, with_view};
use crate::generator::{Generator, Table};

const TABLES: &str = "
    CREATE TABLE s (at int NOT NULL, t int, kw float8, notice interval, tags text[]);
    CREATE TABLE p (id int PRIMARY KEY, lo int, hi int);";
const TOP: &str = "(SELECT * FROM p ORDER BY lo LIMIT 2) top";
const OPEN: &str =
    "SELECT id, at FROM s JOIN p ON (lo IS NULL OR t >= lo) AND (hi IS NULL OR t < hi)";

fn is_recalled(query: &str) -> bool {
    let mut catalog = with_view(&with_tables(TABLES), "v", query, false).unwrap();
    catalog.record(&Planner::default().report(&catalog).unwrap().unwrap());
    let is_fenced = catalog.fenced().count() == 1;
    if is_fenced {
        catalog = catalog.altered(Change::Accept(catalog.find("v").unwrap().id)).unwrap();
    }
    let is_marked = lasting_fault(&catalog, catalog.find("v").unwrap()).is_some();
    assert_eq!((catalog.fenced().count(), is_marked), (0, is_fenced), "once accepted: {query}");
    is_fenced
}

#[test]
fn a_view_that_may_be_wrong_is_recalled_and_its_sound_neighbour_is_not() {
    let unique = ("BY lo LIMIT", "BY lo, id LIMIT");
    for (query, (trigger, sound)) in [
        (OPEN, ("lo IS NULL OR ", "")),
        (OPEN, (" t ", " at ")),
        (OPEN, ("t < hi)", "t < hi) WHERE t > 0")),
        ("SELECT unnest(tags) x, upper(unnest(tags)) FROM s GROUP BY 1, tags", ("upper(", "(")),
        ("SELECT DISTINCT ON (t) t, unnest(tags) FROM s", ("DISTINCT ON (t)", "")),
        ("SELECT id, at FROM s JOIN p ON at >= lo AND at <= lo", ("<= lo", "<= hi")),
        (&format!("SELECT id, hi, sum(hi) OVER () FROM {TOP}"), unique),
        (&format!("SELECT id, hi, sum(hi) OVER () FROM {TOP}"), ("id, ", "lo, ")),
        (&format!("SELECT id, hi, sum(hi) OVER () FROM {TOP}"), ("sum(hi)", "count(*)")),
        (&format!("SELECT id, sum(hi) FROM {TOP} GROUP BY ROLLUP (id)"), unique),
        (&format!("SELECT array_agg(id ORDER BY id), sum(hi) FROM {TOP}"), unique),
        ("SELECT unnest(tags) FROM (SELECT * FROM s ORDER BY t) o LIMIT 3", (" LIMIT 3", "")),
        (
            "SELECT unnest(tags) FROM (SELECT * FROM s ORDER BY t) o LIMIT 3",
            (" o ", " o ORDER BY t "),
        ),
        (
            "SELECT string_agg(e, '') FROM (SELECT unnest(tags) e FROM (SELECT * FROM s ORDER BY t) o) u",
            ("'')", "'' ORDER BY e)"),
        ),
        ("SELECT (ARRAY[kw, 2.5])::int[] FROM s", ("(ARRAY[kw, 2.5])", "ARRAY[kw, 2.5]")),
        ("SELECT t, (ARRAY[1::float8, 2.5])::int[] FROM s", ("2.5", "2.25")),
        ("SELECT least(notice, '30') FROM s", ("notice", "kw")),
    ] {
        assert!(is_recalled(query), "{query}");
        assert!(!is_recalled(&query.replace(trigger, sound)), "{query} with {sound}");
    }
}

#[test]
fn no_view_is_recalled_for_casting_what_a_function_gives() {
    let texts = ["trim(#)", "length(#)", "substr(#, 2)", "replace(#, 'a', '')", "left(#, 1)"];
    let calls = ["greatest(t, 0)", "least(t, 0)", "abs(t)", "split_part(#, '-', 1)"];
    for call in calls.iter().chain(&texts).map(|it| it.replace('#', "tags[1]")) {
        assert!(!is_recalled(&format!("SELECT sum({call}::numeric(9)) FROM s")), "{call}");
    }
}

#[test]
fn an_alias_asof_from_before_it_was_a_keyword_keeps_its_meaning() {
    let then = "SELECT count(*), 'asof' AS kind FROM p AsOf JOIN s ON at <= asof.lo";
    let now = "SELECT count(*), 'asof' AS kind FROM p \"asof\" JOIN s ON at <= \"asof\".lo";
    let true_joins = [
        "SELECT count(*) FROM s ASOF JOIN p ON at >= lo",
        "SELECT count(*) FROM s ASOF JOIN p ON t = id AND at >= lo",
        "SELECT count(*) FROM s ASOF LEFT JOIN p ON at >= id",
        "SELECT at FROM s ASOF LEFT JOIN p ON t = id AND at >= lo",
        "SELECT sum(at) OVER (ORDER BY at) FROM s ASOF JOIN p ON at >= lo",
        "SELECT count(*) FROM s named ASOF JOIN p ON at >= lo",
        "SELECT lead(lo) OVER (ORDER BY lo) FROM s ASOF JOIN p ON at >= lo",
    ];
    let windowed = [
        "SELECT sum(at) OVER (ORDER BY at) FROM p \"asof\" JOIN s ON at <= lo",
        "SELECT sum(at) OVER (ORDER BY at) FROM p asof JOIN s ON at <= lo",
    ];
    let aliases = [
        (now, then, true, now),
        (now, then, false, then),
        (windowed[0], windowed[1], true, windowed[0]),
    ];
    // An erasure by 0.3.0 makes any view look like an earlier release's.
    let cases = aliases.into_iter().chain(true_joins.map(|it| (it, it, true, it)));
    for (planned, then, is_earlier, expected) in cases {
        let mut catalog = with_view(&with_tables(TABLES), "v", planned, false).unwrap();
        let graphs = Planner::default().report(&catalog).unwrap().unwrap().graphs;
        catalog.record(&PlanReport { graphs, ..PlanReport::default() });
        let id = catalog.find("v").unwrap().id;
        let view = Arc::make_mut(catalog.relations.get_mut(&id).unwrap());
        let Kind::View { query, .. } = &mut view.kind else { unreachable!() };
        *query = then.into();
        view.source_versions.retain(|_, _| !is_earlier);
        catalog.record(&Planner::default().report(&catalog).unwrap().unwrap());
        assert_eq!(catalog.find("v").unwrap().query(), Some(expected));
        // A backfill of a view with that alias gives the same graph as a true join has.
        let is_ambiguous = planned.contains(" s ASOF ");
        assert_eq!(catalog.fenced().count(), usize::from(is_ambiguous), "{then}");
    }
}

#[test]
fn the_readers_of_a_recalled_view_are_recalled() {
    let mut catalog = with_tables(TABLES);
    for (name, query) in [
        ("v", OPEN),
        ("reader", "SELECT id, count(*) AS n FROM v GROUP BY 1"),
        ("total", "SELECT sum(n) FROM reader"),
        ("neighbour", "SELECT count(*) FROM s"),
    ] {
        catalog = with_view(&catalog, name, query, false).unwrap();
    }
    catalog.record(&Planner::default().report(&catalog).unwrap().unwrap());
    assert_eq!(Vec::from_iter(catalog.fenced().map(|it| &*it.name)), ["v", "reader", "total"]);
    let marked = catalog.live().filter(|it| lasting_fault(&catalog, it).is_some());
    assert_eq!(Vec::from_iter(marked.map(|it| &*it.name)), ["v"]);
}

#[test]
fn a_view_with_a_retention_that_shares_a_condition_on_now_is_renewed_if_that_loses_nothing() {
    let recent = "SELECT ts, n FROM r WHERE ts > now() - interval '8 days'";
    let other = recent.replace('8', "9");
    for (neighbour, query, has_history, is_renewed) in [
        (recent, recent, false, true),
        (recent, recent, true, false),
        (&other, recent, false, false),
        (recent, "TABLE neighbour", false, false),
    ] {
        let mut catalog = with_tables("CREATE TABLE r (ts timestamptz, n int)");
        let mut keep = |name, query: Option<&str>, days: u64| {
            if let Some(query) = query {
                catalog = with_view(&catalog, name, query, true).unwrap();
            }
            let id = catalog.find(name).unwrap().id;
            let it = Arc::make_mut(catalog.relations.get_mut(&id).unwrap());
            it.time_column = (days > 0).then_some(0);
            it.retention = it.time_column.map(|_| Duration::from_secs(days * 86_400).into());
            id
        };
        let stream = keep("r", None, 100);
        keep("neighbour", Some(neighbour), 0);
        let view = keep("v", Some(query), 7);
        catalog.record(&Planner::default().report(&catalog).unwrap().unwrap());
        // Such rows may have expired under an earlier, shorter retention, so the view may still show them.
        let sources =
            has_history.then(|| (catalog.home(view).unwrap(), stream)).into_iter().collect();
        let renewed = catalog.renewable(&Expired { sources, ..Expired::default() });
        assert_eq!(renewed, is_renewed.then_some(view).into_iter().collect(), "{query}");
        assert_eq!(catalog.fenced().count(), 0);
    }
}

#[test]
fn a_view_with_the_earlier_greatest_can_hand_on_its_history() {
    let query = "SELECT t, sum(greatest(least(kw, 9), 0)) FROM s GROUP BY t";
    let mut catalog = with_view(&with_tables(TABLES), "v", query, false).unwrap();
    catalog.record(&Planner::default().report(&catalog).unwrap().unwrap());
    let wider = query.replace(" FROM", ", max(at) FROM");
    let new = Planner::default().define(&catalog, "v", &wider, Zone::UTC).unwrap();
    let old = catalog.find("v").unwrap();
    assert_eq!(columns_without_history(&catalog, [&new, old]).unwrap(), ["max"]);
}

/// Otherwise a view could not be backfilled again.
#[test]
fn every_generated_view_that_format_4_plans_is_still_planned() {
    let mut planned = 0;
    for seed in crate::seeds(4) {
        let mut generator = Generator::new(Rng::with_seed(seed), true).with_payloads(seed % 2 == 1);
        let create = |it: &Table| format!("CREATE TABLE {} ({});", it.name, it.definition());
        let tables = with_tables(&String::from_iter(generator.tables.iter().map(create)));
        for query in (0..100).map(|number| generator.view(number)) {
            let Some(old) = with_view(&tables, "v", &query, false) else { continue };
            if Planner::default().explain_cohorts(&old).is_ok() {
                let new = Planner::default().define(&tables, "v", &query, Zone::UTC);
                assert_eq!(
                    new.map(|it| it.columns),
                    Ok(old.find("v").unwrap().columns.clone()),
                    "{query}"
                );
                planned += 1;
            }
        }
    }
    assert!(planned > 50, "only {planned} views were planned");
}
