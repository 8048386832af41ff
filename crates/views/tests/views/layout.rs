//! What a view's state means. A cohort runs from its stored graph. One of format 1 has none, so the
//! rules that are kept for it must give each view the graph that 0.1.0 did.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use tidemark_base::{CohortId, RelationId, stable_hash};
use tidemark_catalog::{
    Catalog, Change, Cohort, Expired, Kind, Omission, PlanReport, Refill, Relation, Standing,
};
use tidemark_sql::Zone;
use tidemark_views::Planner;

use crate::world::World;
use crate::{schema, shapes, tpch};

const RECORD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/views/layout-1.digests");

/// Each view has a cohort of its own, so that adding one changes no other's digest.
fn digests(world: World, views: Vec<(String, String)>) -> BTreeMap<String, String> {
    let mut catalog = world.engine.catalog;
    let digest = |(name, query): (String, String)| {
        let old = tidemark_sql::plan_view_of_format_1(&catalog, &query, None, Zone::UTC).unwrap();
        let view = Relation::new(&name, old.columns, Kind::View { query, sources: old.sources });
        catalog = catalog.with(Change::Create(view), |_| false).unwrap();
        catalog.cohorts.values_mut().for_each(|cohort| cohort.layout = 1);
        let graph = Planner::default().explain(&catalog, catalog.find(&name).unwrap().id);
        (name, format!("{:016x}", stable_hash(graph.unwrap().as_bytes())))
    };
    views.into_iter().map(digest).collect()
}

#[test]
fn views_have_the_graphs_of_layout_1() {
    let views =
        schema::views(shapes::SCRIPT).into_iter().map(|(name, sql)| (name.into(), sql.into()));
    let mut found = digests(shapes::world(0), views.collect());
    let mut world = World::new(0);
    schema::tables(tpch::TABLES).into_iter().for_each(|table| world.create_table(table));
    found.extend(digests(world, (1..=22).map(|n| (format!("q{n}"), tpch::query(n))).collect()));
    let recorded = std::fs::read_to_string(RECORD).unwrap();
    let recorded = recorded.split_whitespace().tuples();
    let changed = recorded.filter(|(name, digest)| found.get(*name).is_none_or(|it| it != digest));
    let changed = changed.map(|(name, _)| name).join(", ");
    assert!(changed.is_empty(), "these graphs changed; docs/format.md says what to do: {changed}");
}

#[test]
fn views_go_on_by_their_stored_graphs_whatever_becomes_of_their_sql() {
    let mut world = shapes::world(1);
    for (name, query) in shapes::views(&mut world) {
        world.create_view(name, query);
    }
    shapes::epoch(&mut world);
    let engine = &mut world.engine;
    let mut stored = engine.catalog.successor();
    stored.record(&engine.planner.report(&engine.catalog).unwrap().unwrap());
    let mut unreadable = stored.clone();
    for view in unreadable.relations.values_mut() {
        if let Kind::View { query, .. } = &mut Arc::make_mut(view).kind {
            *query = "what no later release can parse".into();
        }
    }
    (engine.catalog, engine.planner) = (stored, Planner::default());
    // The planner keeps this plan for that version, and the checks still have the queries.
    engine.planner.plan(&unreadable).unwrap();
    assert_eq!(engine.planner.report(&unreadable), Ok(None));
    (0..2).for_each(|_| shapes::epoch(&mut world));
}

#[test]
fn an_epoch_before_a_rewiring_is_planned_after_a_later_one() {
    let mut world = crate::life::world_with(&[("by_minute", Some(3), crate::life::BY_MINUTE)]);
    world.engine.shares_cohort = false;
    world.create_view("total", "SELECT sum(c)::int AS c FROM by_minute");
    let engine = &world.engine;
    let mut before = engine.catalog.successor();
    before.record(&engine.planner.report(&engine.catalog).unwrap().unwrap());
    let (old, reader) =
        (before.find("by_minute").unwrap(), before.home(engine.id("total")).unwrap());
    let expired = Expired { sources: [(reader, old.id)].into(), ..Expired::default() };
    let replace =
        Change::Redefine { view: Relation::clone(old), same_as: None, forgets_expired: false };
    let mut after = before.altered_given(replace, &expired).unwrap();
    let cohort = after.start_fill(engine.now, &[], |_| Refill::Dear, &expired).unwrap();
    after.finish_fill(cohort, engine.now);
    assert!(!after.cohorts[&reader].rewired.is_empty());
    // A node that has just started meets them in this order.
    let planner = Planner::default();
    for catalog in [&after, &before] {
        planner.plan(catalog).unwrap();
    }
}

#[test]
fn a_cohort_gets_one_graph_whatever_its_planner_has_seen() {
    let mut world = crate::life::world_with(&[("by_minute", Some(3), crate::life::BY_MINUTE)]);
    world.engine.shares_cohort = true;
    world.create_view("total", "SELECT sum(c)::int AS c FROM by_minute");
    let source = world.engine.id("by_minute");
    let mut held = world.engine.catalog.successor();
    let expired = Omission { expired_at: world.engine.now, ends: Vec::new() };
    held.revise_holds(&[source].into(), &[].into(), expired);
    let reader =
        Planner::default().define(&held, "peak", "SELECT max(c) FROM by_minute", Zone::UTC);
    let mut held = held.with(Change::Create(reader.unwrap()), |_| false).unwrap();
    // Both readers are filled anew in one cohort.
    let views: Vec<_> = ["total", "peak"].map(|name| held.find(name).unwrap().id).into();
    let id = CohortId(held.cohorts.keys().last().unwrap().0 + 1);
    held.cohorts.values_mut().for_each(|cohort| cohort.departed.extend(&views));
    held.cohorts.insert(id, Cohort { views, layout: Cohort::LAYOUT, ..Cohort::default() });
    let (warm, fresh) = (Planner::default(), Planner::default());
    warm.plan(&world.engine.catalog).unwrap();
    let explained = |planner: &Planner| planner.explain_cohorts(&held).unwrap();
    assert_eq!(explained(&warm), explained(&fresh));
}

/// Views `v0`, `v1` and so on that no release has reviewed, in cohorts of this layout.
fn inherited(layout: u32, queries: &[&str], share_a_cohort: bool) -> Catalog {
    let mut world = World::new(0);
    let tables = "CREATE TABLE s (ts timestamptz, note text, price numeric(20,10), n int)";
    schema::tables(tables).into_iter().for_each(|table| world.create_table(table));
    let mut catalog = world.engine.catalog;
    for (number, query) in queries.iter().enumerate() {
        let view = Planner::default().define(&catalog, &format!("v{number}"), query, Zone::UTC);
        catalog = catalog.with(Change::Create(view.unwrap()), |_| share_a_cohort).unwrap();
    }
    catalog.relations.values_mut().for_each(|it| Arc::make_mut(it).reviewed_in = 0);
    catalog.cohorts.values_mut().for_each(|cohort| cohort.layout = layout);
    catalog
}

fn review(catalog: &Catalog) -> PlanReport {
    Planner::default().report(catalog).unwrap().unwrap()
}

fn standings(layout: u32, queries: &[&str]) -> Vec<Standing> {
    review(&inherited(layout, queries, false)).standings.into_values().collect()
}

fn fenced(mut catalog: Catalog) -> String {
    catalog.record(&review(&catalog));
    catalog.fenced().map(|view| &view.name).join(" ")
}

fn set_query(catalog: &mut Catalog, view: &str, text: &str) {
    let id = catalog.find(view).unwrap().id;
    if let Kind::View { query, .. } =
        &mut Arc::make_mut(catalog.relations.get_mut(&id).unwrap()).kind
    {
        *query = text.into();
    }
}

#[test]
fn ordinary_aggregates_and_joins_of_every_format_are_served() {
    let queries = [
        "SELECT date_trunc('hour', ts), count(*), sum(price), min(n), max(note) FROM s GROUP BY 1",
        "SELECT note, sum(n::float8), avg(n::float8) FROM s WHERE n IN (1, 2) GROUP BY 1",
        "SELECT a.n, sum(b.n * b.n) FROM s a LEFT JOIN s b USING (note) GROUP BY 1",
        "SELECT n FROM s WHERE n IS DISTINCT FROM 1 AND n < 5",
        "SELECT n FROM s WHERE note <> '' AND ts > '2020-01-01' AND n * 2 > 3",
        "SELECT n FROM s WHERE NOT (NOT EXISTS (SELECT 1 FROM s o WHERE o.n = s.n))",
        "SELECT n FROM s WHERE n = 1 OR NOT EXISTS (SELECT 1 FROM s o WHERE o.n = s.n)",
        "SELECT CASE WHEN NOT EXISTS (SELECT 1 FROM s o WHERE o.n = s.n) THEN 1 END FROM s",
        "SELECT count(*) FROM s WHERE note LIKE 'a%'",
    ];
    for layout in 1..=3 {
        assert_eq!(fenced(inherited(layout, &queries, true)), "", "{layout}");
    }
}

#[test]
fn a_quotient_of_format_1_is_served_unless_more_than_its_last_digits_may_differ() {
    for (item, is_served) in [
        ("avg(n) FROM s", true),
        ("round(avg(price), 2) FROM s GROUP BY note HAVING count(*) > 1", true),
        ("coalesce(sum(price), 0), round(avg(n::float8)::numeric, 2) FROM s", true),
        ("sum(coalesce(price, 0)) AS a, sum(CASE WHEN n > 1 THEN price ELSE 0 END) FROM s", true),
        ("max(coalesce(price, 0)::text) FROM s", false),
        ("max(concat(note, coalesce(price, 0))) FROM s", false),
        ("max(scale(coalesce(price, 0))) FROM s", false),
        ("avg(n) * 1000000 FROM s", false),
        ("sum(price / 3) FROM s", false),
        ("note FROM s GROUP BY 1 HAVING avg(n) > 1", false),
        ("avg(n) FILTER (WHERE n::real IN (229.9, 230.1)) FROM s", false),
    ] {
        let (catalog, query) = (inherited(1, &[], false), format!("SELECT {item}"));
        let old = tidemark_sql::plan_view_of_format_1(&catalog, &query, None, Zone::UTC).unwrap();
        let view = Relation::new("v", old.columns, Kind::View { query, sources: old.sources });
        let create = Change::Create(Relation { reviewed_in: 0, ..view });
        let mut catalog = catalog.with(create, |_| false).unwrap();
        catalog.cohorts.values_mut().for_each(|cohort| cohort.layout = 1);
        assert_eq!(fenced(catalog).is_empty(), is_served, "{item}");
    }
}

#[test]
fn a_view_is_not_fenced_for_a_neighbour_that_shares_its_groups() {
    let queries = ["count(n) + count(ts)", "sum(n)"].map(|it| format!("SELECT {it} FROM s"));
    let mut catalog = inherited(2, &queries.each_ref().map(String::as_str), true);
    catalog.record(&PlanReport { graphs: review(&catalog).graphs, ..PlanReport::default() });
    set_query(&mut catalog, "v0", "SELECT count(n) FROM s");
    assert_eq!(fenced(catalog), "v0");
}

#[test]
fn a_view_that_binds_only_by_earlier_rules_is_fenced() {
    let mut catalog = inherited(2, &["SELECT ts::timestamp AS y FROM s", "SELECT n FROM s"], true);
    set_query(&mut catalog, "v0", "SELECT ts::date + '30' AS y FROM s");
    assert_eq!(fenced(catalog), "v0");
}

#[test]
fn the_views_whose_state_an_earlier_upgrade_renumbered_are_fenced() {
    let exists = "EXISTS (SELECT 1 FROM s o WHERE o.n = s.n)";
    let [plain, meant] = [exists.into(), format!("NOT (NOT {exists})")]
        .map(|test| format!("SELECT n FROM s WHERE {test}"));
    // Format 2 gave the second a join of its own, as this one has.
    let misread = format!("SELECT n FROM s WHERE NOT (NOT ({exists}))");
    let queries =
        ["SELECT count(*) FROM s", &plain, &misread, "SELECT sum(n) FROM s GROUP BY note"];
    let mut catalog = inherited(1, &queries, true);
    catalog.record(&PlanReport { graphs: review(&catalog).graphs, ..PlanReport::default() });
    set_query(&mut catalog, "v2", &meant);
    assert_eq!(fenced(catalog), "v2 v3");
}

#[test]
fn a_cohort_of_format_1_is_fenced_if_that_release_parsed_one_of_its_texts_otherwise() {
    let queries = ["SELECT count(*) FROM s", "SELECT ~n + 1 AS y FROM s"];
    assert_eq!(fenced(inherited(1, &queries, true)), "v0 v1");
    assert_eq!(fenced(inherited(1, &queries, false)), "v1");
}

#[test]
fn a_text_of_format_1_ends_with_its_line() {
    let mut catalog = inherited(1, &["SELECT 'a'\n'b' FROM s", "SELECT n FROM s"], true);
    assert_eq!(fenced(catalog.clone()), "v0");
    let graphs = review(&catalog).graphs;
    set_query(&mut catalog, "v0", "SELECT 'a' AS b FROM s");
    assert_eq!(review(&catalog).graphs, graphs);
}

#[test]
fn a_reader_is_fenced_if_format_2_suspended_it_under_a_retention_or_rewired_it() {
    let mut catalog = inherited(2, &["SELECT ts, sum(n) AS n FROM s GROUP BY 1"], false);
    let source = catalog.find("v0").unwrap().id;
    let view = Arc::make_mut(catalog.relations.get_mut(&source).unwrap());
    (view.time_column, view.retention) =
        (Some(0), Some(std::time::Duration::from_secs(86_400).into()));
    let reader = Planner::default().define(&catalog, "r", "SELECT count(*) FROM v0", Zone::UTC);
    let create = Change::Create(Relation { reviewed_in: 0, ..reader.unwrap() });
    let mut catalog = catalog.with(create, |_| false).unwrap();
    catalog.cohorts.values_mut().for_each(|cohort| cohort.layout = 2);
    assert_eq!(fenced(catalog.clone()), "");
    assert_eq!(fenced(catalog.altered(Change::Pause(source)).unwrap()), "r");
    catalog.cohorts.last_entry().unwrap().get_mut().rewired.insert(RelationId(99), source);
    assert_eq!(fenced(catalog), "r");
}

#[test]
fn a_reader_follows_the_new_types_of_a_source_that_is_younger() {
    let queries = ["SELECT n FROM s", "SELECT n FROM v0", "SELECT n FROM s WHERE n > 0"];
    let mut catalog = inherited(3, &queries, false);
    set_query(&mut catalog, "v2", "SELECT n::bigint FROM s");
    let [reader, source] = ["v1", "v2"].map(|name| catalog.find(name).unwrap().id);
    let view = Arc::make_mut(catalog.relations.get_mut(&reader).unwrap());
    view.kind = Kind::View { query: queries[1].into(), sources: [("v0".into(), source)].into() };
    let follows = Standing::Follows(vec![tidemark_catalog::ColumnType::BigInt]);
    assert_eq!(review(&catalog).standings[&reader], follows);
}

fn are_changed(layout: u32, queries: &[&str]) -> Vec<bool> {
    standings(layout, queries).iter().map(|it| matches!(it, Standing::Changed(_))).collect()
}

#[test]
fn a_view_of_format_1_with_a_changed_cast_is_changed() {
    let casts = ["note::interval", "note::timestamptz", "price::real", "ts::date", "n::real"];
    let queries = casts.map(|cast| format!("SELECT {cast} AS y FROM s"));
    let queries = queries.each_ref().map(String::as_str);
    assert_eq!(are_changed(1, &queries), [true, true, true, false, false]);
    assert_eq!(are_changed(2, &queries), [false; 5]);
}

#[test]
fn a_view_of_format_1_with_a_case_in_a_list_is_changed() {
    let queries = [
        "SELECT n IN (7, nullif(n, 0)) AS y FROM s",
        "SELECT n FROM s WHERE n IN (7, CASE WHEN n > 3 THEN 0 ELSE n END)",
        "SELECT n IN (7, m) AS y FROM (SELECT n, nullif(n, 0) AS m FROM s) AS named",
        "SELECT nullif(n, 0) IN (7, 8) AS y FROM s",
        "SELECT n IN (7, length(note)) AS y FROM s",
    ];
    assert_eq!(are_changed(1, &queries), [true, true, true, false, true]);
    assert_eq!(are_changed(2, &queries), [false; 5]);
}

#[test]
fn only_an_inherited_extreme_of_a_stream_is_doubted() {
    let queries = ["SELECT max(n) FROM s", "SELECT count(*) FROM s"];
    assert_eq!(standings(2, &queries), [Standing::Doubted, Standing::Current]);
    assert_eq!(standings(3, &queries), [Standing::Current, Standing::Current]);
}

#[test]
fn a_changed_view_is_renewed_if_all_that_expired_rows_gave_it_has_expired_too() {
    let hours = "SELECT date_trunc('hour', ts) AS ts, sum(price::real) FROM s GROUP BY 1";
    for (query, days, is_renewed) in [
        (hours, Some(7), true),
        (hours, Some(8), false),
        (hours, None, false),
        ("SELECT due AS ts, sum(price::real) FROM s GROUP BY 1", Some(1), false),
        ("SELECT max(ts) AS ts, sum(price::real) FROM s", Some(1), false),
        ("SELECT ts, sum(price::real) OVER (ORDER BY ts) FROM s", Some(1), false),
        ("SELECT ts, price::real FROM s WHERE ts IN (SELECT due FROM s)", Some(1), false),
    ] {
        let mut world = World::new(0);
        let table = "CREATE TABLE s (ts timestamptz, due timestamptz, price numeric(20,10))";
        let keeping = |relation, days: Option<u32>| {
            let retention = days.map(|days| (std::time::Duration::from_secs(86_400) * days).into());
            Relation { time_column: days.and(Some(0)), retention, ..relation }
        };
        world.create_table(keeping(schema::tables(table).remove(0), Some(7)));
        let (stream, catalog) = (world.engine.id("s"), world.engine.catalog);
        let view = Planner::default().define(&catalog, "v", query, Zone::UTC).unwrap();
        let view = Relation { reviewed_in: 0, ..keeping(view, days) };
        let mut catalog = catalog.with(Change::Create(view), |_| false).unwrap();
        catalog.cohorts.values_mut().for_each(|cohort| cohort.layout = 1);
        catalog.record(&Planner::default().report(&catalog).unwrap().unwrap());
        assert!(matches!(catalog.find("v").unwrap().standing, Standing::Changed(_)), "{query}");
        let sources = catalog.cohorts.keys().map(|cohort| (*cohort, stream)).collect();
        let renewed = catalog.renewable(&Expired { sources, ..Expired::default() });
        assert_eq!(!renewed.is_empty(), is_renewed, "{query} for {days:?} days");
    }
}

#[test]
fn a_view_is_renewed_under_a_reader_unless_its_sweep_could_delete_a_fresh_row() {
    for (query, is_renewed) in [
        ("SELECT seen, meter, kwh FROM status", false),
        ("SELECT seen, kwh, meter FROM status WHERE kwh > 0", false),
        ("SELECT date_trunc('hour', seen) AS seen, sum(kwh) AS kwh FROM status GROUP BY 1", true),
        ("SELECT seen, kwh FROM readings", true),
    ] {
        let mut world = World::new(0);
        let tables = "CREATE TABLE status (meter int PRIMARY KEY, seen timestamptz, kwh int);
            CREATE TABLE readings (seen timestamptz, kwh int)";
        schema::tables(tables).into_iter().for_each(|table| world.create_table(table));
        let mut catalog = world.engine.catalog;
        let day = Some(std::time::Duration::from_secs(86_400).into());
        for (name, query, retention) in [("v", query, day), ("r", "SELECT sum(kwh) FROM v", None)] {
            let view = Planner::default().define(&catalog, name, query, Zone::UTC).unwrap();
            let time_column = retention.and(Some(0));
            let view = Relation { reviewed_in: 0, time_column, retention, ..view };
            catalog = catalog.with(Change::Create(view), |_| false).unwrap();
        }
        catalog.cohorts.values_mut().for_each(|cohort| cohort.layout = 2);
        catalog.record(&Planner::default().report(&catalog).unwrap().unwrap());
        let [view, reader] = ["v", "r"].map(|name| catalog.find(name).unwrap());
        let sources = [(catalog.home(reader.id).unwrap(), view.id)].into();
        let history = Expired { sources, ..Expired::default() };
        assert_eq!(catalog.renewable(&history).contains(&view.id), is_renewed, "{query}");
        assert_eq!(catalog.check_unfenced(reader.id).is_ok(), is_renewed, "{query}");
    }
}

#[test]
fn a_view_that_ignored_a_null_count_or_an_unused_windows_aggregate_is_changed() {
    let queries = [
        "SELECT 7 AS y FROM s WINDOW unused AS (ORDER BY sum(n))",
        "SELECT n FROM s ORDER BY n FETCH FIRST (SELECT max(n) FROM s) ROWS WITH TIES",
    ];
    let standings = standings(1, &queries);
    assert!(standings.iter().all(|it| matches!(it, Standing::Changed(_))), "{standings:?}");
}
