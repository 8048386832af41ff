//! A row that a view's query discards cannot fail the view, however early the view computes with it.

use std::sync::Arc;
use std::time::Duration;

use datafusion::common::ScalarValue;
use tidemark_base::release;
use tidemark_catalog::{Change, Relation};
use tidemark_sql::Zone;

use crate::halvard::time;
use crate::schema;
use crate::world::World;

/// Each with what it gives while only the row of key 1 counts.
const VIEWS: [(&str, &str); 15] = [
    ("SELECT sum(x * x) FROM d LEFT JOIN f USING (k)", "4"),
    ("SELECT sum(x * x) FROM d JOIN f USING (k)", "4"),
    ("SELECT d.k, max(x * x) FROM d JOIN f USING (k) GROUP BY 1", "1 4"),
    ("SELECT sum(x * x) FROM f JOIN d USING (k) JOIN e ON e.k = f.j", "4"),
    ("SELECT sum(x * x) FILTER (WHERE d.k IS NOT NULL) FROM f LEFT JOIN d USING (k)", "4"),
    ("SELECT sum(x * x) FROM f WHERE k IN (SELECT k FROM d)", "4"),
    ("SELECT count(*) FILTER (WHERE x * x > 3) FROM d LEFT JOIN f USING (k)", "1"),
    ("SELECT count(x * x) FROM d LEFT JOIN f USING (k)", "1"),
    ("SELECT count(DISTINCT x * x) FROM d JOIN f USING (k)", "1"),
    ("SELECT x * x AS square, count(*) FROM d JOIN f USING (k) GROUP BY 1", "4 1"),
    ("SELECT x * x AS square, count(*) FROM d LEFT JOIN f USING (k) GROUP BY 1", "4 1"),
    ("SELECT count(*) FROM d JOIN f ON d.k = f.k AND x * x > d.k", "1"),
    ("SELECT DISTINCT d.k FROM d JOIN f ON d.k = f.k AND x * x > d.k", "1"),
    ("SELECT avg(y * y) FROM d LEFT JOIN f USING (k)", "4"),
    ("SELECT y * y AS square, count(*) FROM d JOIN f USING (k) GROUP BY 1", "4 1"),
];

/// A sound row of key 1, and an hour-old one of key 9 whose squares overflow.
fn world() -> World {
    let mut world = World::new(3);
    let script = "CREATE TABLE d (k int PRIMARY KEY); CREATE TABLE e (k int PRIMARY KEY);
        CREATE TABLE f (ts timestamptz, k int, j int, x int, y double precision)";
    schema::tables(script).into_iter().for_each(|table| world.create_table(table));
    let now = world.engine.now.0;
    let row = |ts, k: i32, x: i32, y: f64| vec![time(ts), k.into(), 1.into(), x.into(), y.into()];
    world.insert("f", vec![row(now, 1, 2, 2.0), row(now - 3_600_000_000, 9, 100_000, 1e200)]);
    ["d", "e"].into_iter().for_each(|table| world.insert(table, vec![vec![1.into()]]));
    world
}

fn after_epoch(world: &mut World) -> String {
    world.engine.commit(Duration::from_secs(1));
    world.show("v")
}

#[test]
fn an_overflow_counts_only_while_its_row_is_joined() {
    let found = VIEWS.map(|(query, _)| {
        let mut world = world();
        world.create_view("v", query);
        let before = after_epoch(&mut world);
        world.insert("d", vec![vec![9.into()]]);
        let joined = after_epoch(&mut world);
        world.delete("d", |row| row[0] == ScalarValue::from(9));
        (query, [before, joined, after_epoch(&mut world)])
    });
    let is_right =
        |(found, (_, sound)): &(&(_, [String; 3]), (_, &str))| found.1 == [*sound, "22003", *sound];
    let wrong: Vec<_> = found.iter().zip(VIEWS).filter(|it| !is_right(it)).map(|it| it.0).collect();
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn a_row_that_a_filter_rejects_cannot_fail() {
    let [recent, minute] =
        ["ts", "date_trunc('minute', ts)"].map(|ts| format!("{ts} > now() - interval '5 minutes'"));
    for (query, sound) in [
        (format!("SELECT x FROM f WHERE {recent} AND x * x > 0"), "2"),
        (format!("SELECT x FROM f WHERE {recent} AND 9 / (k - 9) < 0"), "2"),
        (format!("SELECT sum(x * x) FROM f WHERE {minute}"), "4"),
        (format!("SELECT sum(x * x) FILTER (WHERE {minute}) FROM f"), "4"),
        (format!("SELECT count(*) FROM f WHERE {minute} AND 9 / (k - 9) < 0"), "1"),
        (format!("SELECT x * x AS square, count(*) FROM f WHERE {minute} GROUP BY 1"), "4 1"),
        ("SELECT y * y AS square, count(*) FROM f WHERE k = 1 GROUP BY 1".into(), "4 1"),
    ] {
        let mut world = world();
        world.create_view("v", &query);
        assert_eq!(after_epoch(&mut world), sound, "{query}");
    }
}

#[test]
fn a_total_overflows_only_while_its_group_is_joined() {
    for query in [
        "SELECT k, sum(y) FROM f WHERE k IN (SELECT k FROM d) GROUP BY 1",
        "SELECT d.k, sum(y) FROM d LEFT JOIN f USING (k) GROUP BY 1",
        "SELECT d.k, avg(y) FROM d LEFT JOIN f USING (k) GROUP BY 1",
    ] {
        let mut world = world();
        let row = vec![time(0), 9.into(), 1.into(), 1.into(), 1e308.into()];
        world.insert("f", vec![row; 2]);
        world.create_view("v", query);
        assert_eq!(after_epoch(&mut world), "1 2", "{query}");
        world.insert("d", vec![vec![9.into()]]);
        assert_eq!(after_epoch(&mut world), "22003", "{query}");
    }
}

#[test]
fn a_total_of_wide_decimals_or_intervals_overflows_only_while_its_group_is_joined() {
    let decimal = |digits| ScalarValue::Decimal128(Some(digits), 38, 0);
    let months = |months| ScalarValue::new_interval_mdn(months, 0, 0);
    for (name, [small, large], total, code) in [
        ("numeric(38, 0)", [-3, 9 * 10i128.pow(37)].map(decimal), "1 -6", "22003"),
        ("numeric", ["-3.0", "9e4095"].map(ScalarValue::from), "1 -6.0", "22003"),
        ("interval", [2, i32::MAX].map(months), "1 4 mons", "22008"),
    ] {
        for query in [
            "SELECT k, sum(z)::text FROM g WHERE k IN (SELECT k FROM d) GROUP BY 1",
            "SELECT d.k, sum(z)::text FROM d LEFT JOIN g USING (k) GROUP BY 1",
        ] {
            let mut world = world();
            world.create_table(
                schema::tables(&format!("CREATE TABLE g (k int, z {name})")).remove(0),
            );
            world.insert("g", vec![vec![1.into(), small.clone()]; 2]);
            world.insert("g", vec![vec![9.into(), large.clone()]; 2]);
            world.create_view("v", query);
            assert_eq!(after_epoch(&mut world), total, "{query}");
            world.insert("d", vec![vec![9.into()]]);
            assert_eq!(after_epoch(&mut world), code, "{query}");
        }
    }
}

#[test]
fn a_subquerys_total_of_wide_decimals_overflows_only_while_a_row_asks_for_it() {
    let row = |k: i32, z| vec![k.into(), ScalarValue::Decimal128(Some(z), 38, 0)];
    for query in [
        "SELECT k, (SELECT sum(z) FROM g WHERE g.k = d.k)::text FROM d",
        "SELECT k, s::text FROM d, LATERAL (SELECT sum(z) AS s FROM g WHERE g.k = d.k) t",
    ] {
        let mut world = world();
        world.create_table(schema::tables("CREATE TABLE g (k int, z numeric(38, 0))").remove(0));
        world.insert("g", vec![row(1, -3); 2]);
        world.insert("g", vec![row(9, 9 * 10i128.pow(37)); 2]);
        world.create_view("v", query);
        assert_eq!(after_epoch(&mut world), "1 -6", "{query}");
        world.insert("d", vec![vec![9.into()]]);
        assert_eq!(after_epoch(&mut world), "22003", "{query}");
    }
}

#[test]
fn an_infinite_time_fails_no_view_that_discards_or_guards_it() {
    // Each is 1 for the row of key 1.
    let values = [
        "sign(extract(year FROM ts))::int",
        "(extract(year FROM ts) > 0)::int",
        "(extract(year FROM ts::date) > 0)::int",
        "(date_part('second', ts) >= 0)::int",
        "(to_char(ts, 'YYYY') > '')::int",
        "(ts::time >= '00:00')::int",
        "(age(ts, '1900-01-01Z') > '1 day')::int",
        "(ts - '1900-01-01Z' > '1 day')::int",
    ];
    let queries = [
        "SELECT VALUE AS v FROM d JOIN f USING (k) GROUP BY 1",
        "SELECT VALUE AS v FROM d LEFT JOIN f USING (k) GROUP BY 1",
        "SELECT max(VALUE) FROM d JOIN f USING (k)",
        "SELECT sum(VALUE) FROM d LEFT JOIN f USING (k)",
        "SELECT count(*) FROM d JOIN f ON d.k = f.k AND VALUE >= d.k",
        "SELECT VALUE AS v FROM f WHERE k IN (SELECT k FROM d) GROUP BY 1",
        "SELECT VALUE AS v FROM f WHERE isfinite(ts) GROUP BY 1",
        "SELECT VALUE AS v FROM f WHERE date_trunc('hour', ts) > now() - interval '1 day' GROUP BY 1",
        "SELECT count(DISTINCT VALUE) FILTER (WHERE isfinite(ts)) FROM f",
        "SELECT max(CASE WHEN isfinite(ts) THEN VALUE END) FROM f JOIN e ON e.k = j",
        "SELECT DISTINCT j FROM f WHERE isfinite(ts) AND VALUE = 1",
        "SELECT (SELECT max(VALUE) FROM f WHERE f.k = d.k) AS v FROM d",
    ];
    let mut wrong = Vec::new();
    for query in queries.iter().flat_map(|query| values.map(|it| query.replace("VALUE", it))) {
        let mut world = world();
        world.insert("f", vec![vec![time(i64::MIN), 8.into(), 1.into(), 1.into(), 1.0.into()]]);
        world.create_view("v", &query);
        wrong.extend(Some((after_epoch(&mut world), query)).filter(|it| it.0 != "1"));
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn an_infinite_time_fails_a_view_only_while_a_joined_row_needs_its_field() {
    for query in [
        "SELECT count(*) FROM d LEFT JOIN f ON d.k = f.k AND d.k < 8 GROUP BY extract(year FROM ts)",
        "SELECT count(*) FROM d JOIN f USING (k) WHERE d.k = 8 OR extract(year FROM ts) > d.k GROUP BY d.k",
        "SELECT count(*) FROM d JOIN f USING (k) GROUP BY CASE WHEN d.k < 8 THEN extract(year FROM ts) END",
    ] {
        let mut world = world();
        let row = |k: i32| vec![time(i64::MAX), k.into(), 1.into(), 1.into(), 1.0.into()];
        world.insert("f", vec![row(7), row(8)]);
        world.insert("d", vec![vec![8.into()]]);
        world.create_view("v", query);
        assert_eq!(after_epoch(&mut world), "1, 1", "{query}");
        world.insert("d", vec![vec![7.into()]]);
        assert_eq!(after_epoch(&mut world), "0A000", "{query}");
        world.delete("d", |row| row[0] == ScalarValue::from(7));
        assert_eq!(after_epoch(&mut world), "1, 1", "{query}");
    }
}

/// What a view of this format gives once a row has an infinite time, and whether the upgrade from
/// format 5 would have fenced it.
fn with_infinity(query: &str, format: u8) -> (String, bool) {
    let mut world = world();
    let engine = &mut world.engine;
    let view = engine.planner.define(&engine.catalog, "v", query, Zone::UTC).unwrap();
    let view = Relation { reviewed_in: format, ..view };
    let create = || engine.catalog.with(Change::Create(view), |_| false);
    engine.catalog = release::applying(format, create).unwrap();
    let id = engine.id("v");
    let mut fences_after = |review| {
        Arc::make_mut(engine.catalog.relations.get_mut(&id).unwrap()).reviewed_in = review;
        engine.planner.report(&engine.catalog).unwrap().unwrap().fences.len()
    };
    let (is_fenced, again) = (fences_after(5) > 0, fences_after(6));
    assert_eq!(again, 0, "{query}");
    after_epoch(&mut world);
    world.insert("f", vec![vec![time(i64::MAX), 1.into(), 1.into(), 1.into(), 1.0.into()]]);
    (after_epoch(&mut world), is_fenced)
}

#[test]
fn a_view_of_format_4_is_recalled_just_if_it_overlooks_an_infinite_time() {
    let queries = [
        "count(*) FROM f JOIN d ON d.k = f.k AND $ >= d.k",
        "count(*) FILTER (WHERE $ >= d.k) FROM f JOIN d USING (k)",
        "count(*) FILTER (WHERE $ >= 3) FROM f JOIN d USING (k)",
        "count(*) FROM f JOIN d ON d.k = $",
        "count(*) FROM f JOIN d USING (k) WHERE $ >= 3",
        "count(*) FROM f JOIN d USING (k) GROUP BY $",
        "count(*) FROM f JOIN d USING (k) GROUP BY $ + d.k",
        "count(*) FROM f LEFT JOIN d ON d.k = f.k AND $ >= d.k",
        "count(*) FROM d LEFT JOIN f ON d.k = f.k AND $ >= d.k",
        "count(*) FROM f JOIN d ON d.k = f.k AND $ >= d.k JOIN e ON e.k = f.j",
        "count(*) FROM f WHERE EXISTS (SELECT FROM d WHERE d.k = f.k AND $ >= d.k)",
        "max(x) FROM f JOIN d ON d.k = f.k AND $ >= d.k",
        "x FROM f JOIN d ON d.k = f.k AND $ >= d.k",
        "count(*) FROM f JOIN d ON d.k = f.k AND date_trunc('year', ts) >= to_timestamp(d.k)",
    ];
    let is_recalled = |query: &&&str| {
        let query = format!("SELECT {}", query.replace('$', "extract(year FROM ts)"));
        let [(old, is_fenced), (new, is_new_fenced)] = [4, 5].map(|it| with_infinity(&query, it));
        assert_eq!((is_fenced, is_new_fenced), (old != new, false), "{query}");
        is_fenced
    };
    assert_eq!(queries.iter().filter(is_recalled).count(), 2);
}
