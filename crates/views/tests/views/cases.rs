//! Small cases with known answers: faults that other engines shipped, limits and refusals.

use std::time::Duration;

use datafusion::common::ScalarValue;
use tidemark_base::Code;
use tidemark_catalog::{Change, Op};
use tidemark_sql::Zone;

use crate::halvard::time;
use crate::schema;
use crate::world::{World, batch_of};

const SECOND: Duration = Duration::from_secs(1);

pub fn world_with(views: &[(&str, &str)]) -> World {
    let mut world = World::new(7);
    let script = "CREATE TABLE t (id int PRIMARY KEY, n int, f double precision);
                  CREATE TABLE s (ts timestamptz, k int, n int)";
    schema::tables(script).into_iter().for_each(|table| world.create_table(table));
    views.iter().for_each(|(name, query)| world.create_view(name, query));
    world
}

pub fn put(world: &mut World, id: i32, n: Option<i32>, f: f64) {
    world.insert("t", vec![vec![id.into(), n.into(), f.into()]]);
}

fn remove(world: &mut World, id: i32) {
    world.delete("t", |row| row[0] == id.into());
}

pub fn append(world: &mut World, rows: impl IntoIterator<Item = (i32, i32)>) {
    let now = time(world.engine.now.0);
    world.insert(
        "s",
        rows.into_iter().map(|(k, n)| vec![now.clone(), k.into(), n.into()]).collect(),
    );
}

pub fn after_epoch(world: &mut World, view: &str) -> String {
    world.engine.commit(SECOND);
    world.show(view)
}

#[test]
fn equal_writes_each_count_once() {
    let mut world = world_with(&[("v", "SELECT count(*) AS n FROM s")]);
    assert_eq!(after_epoch(&mut world, "v"), "0");
    for expected in ["2", "4", "6"] {
        append(&mut world, [(1, 1)]);
        append(&mut world, [(1, 1)]);
        assert_eq!(after_epoch(&mut world, "v"), expected);
    }
}

#[test]
fn a_sum_returns_to_null_and_a_float_sum_does_not_drift() {
    let mut world = world_with(&[("v", "SELECT sum(n) AS n, sum(f) AS f FROM t")]);
    put(&mut world, 1, Some(7), 1e16);
    put(&mut world, 2, None, 1.0);
    world.engine.commit(SECOND);
    remove(&mut world, 1);
    assert_eq!(after_epoch(&mut world, "v"), "NULL 1");
}

#[test]
fn an_overflow_stops_only_its_view_and_heals() {
    let mut world = world_with(&[
        ("bad", "SELECT f, sum(n * 2) AS twice FROM t GROUP BY f"),
        ("good", "SELECT f, sum(n) AS once FROM t GROUP BY f"),
        ("later", "SELECT count(*) AS n FROM bad"),
    ]);
    put(&mut world, 1, Some(i32::MAX), 1.0);
    put(&mut world, 2, Some(3), 1.0);
    assert_eq!(after_epoch(&mut world, "good"), "1 2147483650");
    assert_eq!([world.show("bad"), world.show("later")], ["22003", "22003"]);
    assert_eq!(after_epoch(&mut world, "bad"), "22003");
    remove(&mut world, 1);
    assert_eq!(after_epoch(&mut world, "bad"), "1 6");
    assert_eq!(world.show("later"), "1");
}

#[test]
fn a_result_that_outgrows_its_type_in_an_old_group_fails_its_view_and_heals() {
    let span = "n * interval '1 day'";
    let mut world = world_with(&[("v", &format!("SELECT f, sum({span}) AS s FROM t GROUP BY f"))]);
    put(&mut world, 1, Some(i32::MAX), 1.0);
    world.engine.commit(SECOND);
    assert!(world.engine.errors.is_empty());
    put(&mut world, 2, Some(1), 1.0);
    world.engine.commit(SECOND);
    assert_eq!(world.engine.errors[&world.engine.id("v")].message, "interval out of range");
    remove(&mut world, 1);
    world.commit_and_check(SECOND);
}

#[test]
fn constants_with_and_without_a_time_zone_are_not_shared() {
    let times = ["timestamp '2026-01-03'", "timestamptz '2026-01-03 00:00Z'"];
    let [plain, zoned] = times.map(|time| format!("({time} + n * interval '1 hour')::text"));
    let mut world = world_with(&[
        ("plain", &format!("SELECT {plain} AS at FROM t")),
        ("zoned", &format!("SELECT {zoned} AS at FROM t")),
        ("both", &format!("SELECT max({plain}) AS a, max({zoned}) AS b FROM t")),
        ("since", &format!("SELECT n, {} AS since FROM t", times[0])),
        ("zoned_since", &format!("SELECT n, {} AS since FROM t", times[1])),
        ("no_time", "SELECT n, NULL::timestamp AS since FROM t"),
        ("no_zoned_time", "SELECT n, NULL::timestamptz AS since FROM t"),
    ]);
    put(&mut world, 1, Some(1), 0.0);
    world.commit_and_check(SECOND);
    assert_eq!(world.show("plain"), "2026-01-03 01:00:00");
    assert_eq!(world.show("zoned"), "2026-01-03 01:00:00+00");
}

#[test]
fn a_failing_view_can_be_dropped() {
    let mut world = world_with(&[("bad", "SELECT 1 / n AS q FROM t"), ("good", "SELECT n FROM t")]);
    world.engine.shares_cohort = false;
    put(&mut world, 1, Some(0), 0.0);
    assert_eq!(after_epoch(&mut world, "bad"), "22012");
    world.engine.drop("bad");
    assert_eq!(after_epoch(&mut world, "good"), "0");
    assert!(world.engine.errors.is_empty());
}

#[test]
fn a_bad_stream_row_fails_a_join_only_while_it_has_a_match() {
    let query = "SELECT t.n, sum(6 / s.n) AS q FROM s JOIN t ON t.id = s.k GROUP BY 1";
    let mut world = world_with(&[("v", query)]);
    put(&mut world, 1, Some(5), 0.0);
    append(&mut world, [(1, 2), (2, 0)]);
    assert_eq!(after_epoch(&mut world, "v"), "5 3");
    put(&mut world, 2, Some(5), 0.0);
    assert_eq!(after_epoch(&mut world, "v"), "22012");
    remove(&mut world, 2);
    assert_eq!(after_epoch(&mut world, "v"), "5 3");
}

#[test]
fn a_date_that_overflows_fails_a_join_only_while_it_has_a_match() {
    let query = "SELECT count(*) AS n FROM s JOIN t ON t.id = s.k
                 WHERE s.ts::date > current_date - t.n";
    let mut world = world_with(&[("v", query)]);
    put(&mut world, 1, Some(5), 0.0);
    put(&mut world, 2, Some(i32::MAX), 0.0);
    append(&mut world, [(1, 0)]);
    assert_eq!(after_epoch(&mut world, "v"), "1");
    append(&mut world, [(2, 0)]);
    assert_eq!(after_epoch(&mut world, "v"), "22008");
    remove(&mut world, 2);
    assert_eq!(after_epoch(&mut world, "v"), "1");
}

#[test]
fn a_scalar_subquery_fails_while_a_used_key_has_two_rows() {
    let query = "SELECT (SELECT u.f FROM t u WHERE u.n = t.id) AS f FROM t WHERE id < 2";
    let mut world = world_with(&[("v", query)]);
    [(1, 1), (2, 9), (3, 9)].into_iter().for_each(|(id, n)| put(&mut world, id, Some(n), 0.5));
    assert_eq!(after_epoch(&mut world, "v"), "0.5");
    put(&mut world, 3, Some(1), 0.5);
    assert_eq!(after_epoch(&mut world, "v"), "21000");
    remove(&mut world, 3);
    assert_eq!(after_epoch(&mut world, "v"), "0.5");
}

#[test]
fn zeros_of_both_signs_and_nans_join() {
    let mut world = world_with(&[("v", "SELECT count(*) AS n FROM t p JOIN t q ON p.f = q.f")]);
    (1..).zip([0.0, -0.0, f64::NAN, f64::NAN]).for_each(|(id, f)| put(&mut world, id, None, f));
    assert_eq!(after_epoch(&mut world, "v"), "8");
    remove(&mut world, 2);
    assert_eq!(after_epoch(&mut world, "v"), "5");
}

#[test]
fn state_does_not_grow_with_a_streams_rows() {
    let mut world = world_with(&[
        ("joined", "SELECT t.n, avg(s.n) AS mean FROM s JOIN t ON t.id = s.k GROUP BY 1"),
        ("padded", "SELECT t.id, count(s.n) AS n FROM t LEFT JOIN s ON t.id = s.k GROUP BY 1"),
        ("over", "SELECT count(DISTINCT k) AS n FROM s JOIN t ON t.id = s.k AND s.n > t.n"),
        ("latest", "SELECT DISTINCT ON (k) k, n FROM s ORDER BY k, n DESC"),
        ("seen", "SELECT id FROM t WHERE id IN (SELECT k FROM s)"),
        ("recent", "SELECT k, count(*) AS n FROM s WHERE ts > now() - interval '3s' GROUP BY 1"),
    ]);
    world.engine.limits = Default::default();
    (0..4).for_each(|id| put(&mut world, id, Some(id), 0.0));
    let mut sizes = (0..20).map(|epoch| {
        append(&mut world, (0..100).map(|row| (row % 4, 100 * epoch + row)));
        world.commit_and_check(SECOND);
        world.engine.stored_entries()
    });
    assert_eq!(sizes.nth(5), sizes.last());
}

#[test]
fn a_dropped_view_stops_writing_state() {
    let mut world =
        world_with(&[("rows", "SELECT k, n FROM s"), ("v", "SELECT count(*) AS n FROM s")]);
    world.engine.shares_cohort = false;
    append(&mut world, [(0, 0)]);
    world.engine.commit(SECOND);
    world.engine.drop("rows");
    let before = world.engine.stored_entries();
    append(&mut world, (0..100).map(|k| (k, k)));
    assert_eq!(after_epoch(&mut world, "v"), "101");
    assert!(world.engine.stored_entries() <= before);
}

#[test]
fn views_that_differ_in_names_and_filters_share_their_groups() {
    let world = world_with(&[
        ("a", "SELECT k, date_trunc('hour', ts) AS h, sum(n) AS total FROM s GROUP BY 1, 2"),
        ("b", "SELECT date_trunc('hour', x.ts), max(x.n) FROM s x WHERE n > 0 GROUP BY 1, x.k"),
    ]);
    let text = world.engine.planner.explain(&world.engine.catalog, world.engine.id("b")).unwrap();
    let aggregate = text.lines().find(|line| line.contains("Aggregate")).unwrap();
    assert!(aggregate.ends_with("[shared with 1 view]") && !aggregate.contains("sum"), "{text}");
}

#[test]
fn what_cannot_be_kept_is_refused_by_name() {
    let mut world = world_with(&[]);
    for (query, name) in [
        ("SELECT random() AS r FROM t", "random"),
        ("SELECT current_epoch() AS e FROM t", "current_epoch"),
        ("WITH RECURSIVE r AS (SELECT 1 AS n UNION TABLE r) SELECT n FROM r", "RECURSIVE"),
        ("SELECT sum(n) OVER (ROWS 1 PRECEDING EXCLUDE TIES) FROM t", "EXCLUDE"),
        ("SELECT rank(3) WITHIN GROUP (ORDER BY n) FROM t", "hypothetical-set aggregate rank"),
        ("SELECT n FROM t GROUP BY DISTINCT ROLLUP (n), ROLLUP (n)", "GROUP BY DISTINCT"),
        ("SELECT n BETWEEN SYMMETRIC 2 AND 1 FROM t", "SYMMETRIC"),
        ("SELECT n FROM t ORDER BY n USING ~<~ LIMIT 1", "USING"),
        ("SELECT array_agg(ARRAY[n]) FROM t", "dimensions"),
        ("SELECT to_char(n, '999PR') FROM t", "PR"),
        ("SELECT now() - ts AS age FROM s", "now()"),
        ("SELECT id FROM t WHERE now() + n * interval '1s' > to_timestamp(f)", "now()"),
        ("SELECT k FROM s LEFT JOIN t ON s.ts + t.n * interval '1s' < now()", "now()"),
        (
            "SELECT id FROM t WHERE EXISTS (SELECT 1 FROM s WHERE ts + t.n * interval '1s' > now())",
            "now()",
        ),
    ] {
        let error = world.engine.create_view("v", query).expect_err(query);
        assert!(
            error.code == Code::NOT_SUPPORTED && error.message.contains(name),
            "{query}: {error}"
        );
    }
}

#[test]
fn queries_that_multiply_as_they_are_planned_stay_small_or_are_refused() {
    let mut world = world_with(&[]);
    let nest = |depth, seed: &str, wrap: &dyn Fn(String) -> String| {
        (0..depth).fold(seed.to_string(), |inner, _| wrap(inner))
    };
    let doubling =
        nest(16, "SELECT f FROM t", &|inner| format!("SELECT f + f + f + f AS f FROM ({inner}) q"));
    world.create_view("doubling", &doubling);
    put(&mut world, 1, None, 1.0);
    assert_eq!(after_epoch(&mut world, "doubling"), ScalarValue::from(4f64.powi(16)).to_string());
    let tripling =
        nest(12, "SELECT n FROM t", &|inner| format!("SELECT n FROM t WHERE n NOT IN ({inner})"));
    assert_eq!(world.engine.create_view("v", &tripling).unwrap_err().code, Code::TOO_COMPLEX);
}

#[test]
fn long_chains_of_joins_are_kept_up_to_the_limit() {
    let as_on_a_node = std::thread::Builder::new().stack_size(tidemark_base::env::STACK_BYTES);
    as_on_a_node.spawn(keep_long_chains).unwrap().join().unwrap();
}

fn keep_long_chains() {
    let mut world = world_with(&[]);
    let chain = |kind: &str, joins: usize| {
        let link = |n| format!(" {kind} JOIN t t{} ON t{}.id = t{n}.n", n + 1, n + 1);
        format!("SELECT t{joins}.f FROM t t0{}", (0..joins).map(link).collect::<String>())
    };
    world.create_view("inner_chain", &chain("INNER", 100));
    world.create_view("outer_chain", &chain("LEFT", 100));
    put(&mut world, 1, Some(1), 0.5);
    assert_eq!([after_epoch(&mut world, "inner_chain"), world.show("outer_chain")], ["0.5", "0.5"]);
    let error = world.engine.create_view("v", &chain("INNER", 190)).unwrap_err();
    assert_eq!(error.code, Code::TOO_COMPLEX);
}

#[test]
fn a_dropped_views_call_is_not_evaluated() {
    let query = "SELECT k, max(repeat('x', n)) AS x FROM s GROUP BY 1";
    let mut world =
        world_with(&[("big", query), ("v", "SELECT k, count(*) AS n FROM s GROUP BY 1")]);
    world.engine.commit(SECOND);
    world.engine.alter(Change::Drop { ids: vec![world.engine.id("big")], cascade: false });
    append(&mut world, [(1, 1_000_000)]);
    assert_eq!(after_epoch(&mut world, "v"), "1 1");
    assert!(world.engine.costs.change_bytes < 1000);
}

#[test]
fn a_window_that_slides_by_local_days_is_right_as_the_clocks_go_back_and_forgets_its_rows() {
    let mut world = world_with(&[]);
    world.engine.zone = Zone::parse("Europe/Oslo").unwrap();
    // 2026-10-23 00:00 UTC, two days before the clocks go back.
    world.engine.now.0 = 1_792_713_600_000_000;
    for (name, bound) in [
        ("day", "now() - interval '1 day'"),
        ("today", "current_date"),
        ("since", "date_trunc('day', now()) - interval '1 day'"),
    ] {
        world.create_view(name, &format!("SELECT count(*) AS n FROM s WHERE ts > {bound}"));
    }
    let mut sizes = (0..360).map(|_| {
        append(&mut world, [(1, 1)]);
        world.commit_and_check(SECOND * 1800);
        world.engine.stored_entries()
    });
    let (early, late) = (sizes.nth(215), sizes.last());
    assert!(late <= early.map(|it| it + 8), "{early:?} {late:?}");
}

#[test]
fn a_window_that_grows_with_the_square_of_its_rows_fails_until_they_are_few() {
    let over = |call, frame| {
        format!(
            "SELECT count(x) AS n FROM (SELECT {call} OVER (ORDER BY id ROWS {frame}) AS x FROM t) w"
        )
    };
    let mut world = world_with(&[
        ("running", &over("string_agg(id::text, ',')", "UNBOUNDED PRECEDING")),
        ("rest", &over("bit_or(id)", "BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING")),
        ("pairs", &over("string_agg(id::text, ',')", "1 PRECEDING")),
    ]);
    world.insert("t", vec![vec![0.into(), 0.into(), 0.5.into()]]);
    let rows = (1..100_000).map(|id| vec![id.into(), 0.into(), 0.5.into()]).collect::<Vec<_>>();
    let table = world.engine.catalog.find("t").unwrap().clone();
    world.engine.write("t", Op::Insert, batch_of(&table, &rows));
    assert_eq!(after_epoch(&mut world, "pairs"), "100000");
    assert_eq!([world.show("running"), world.show("rest")], ["54000", "54000"]);
    world.engine.write("t", Op::Delete { read_at: world.engine.epoch }, batch_of(&table, &rows));
    world.commit_and_check(SECOND);
}

#[test]
fn a_window_partition_that_is_too_large_fails_until_it_shrinks() {
    let query = "SELECT DISTINCT count(*) OVER (PARTITION BY t.n) AS n FROM t, t t2, t t3";
    let mut world = world_with(&[("v", query)]);
    world.insert("t", (0..200).map(|id| vec![id.into(), 0.into(), 0.0.into()]).collect());
    assert_eq!(after_epoch(&mut world, "v"), "54000");
    world.delete("t", |row| row[0] > 1.into());
    assert_eq!(after_epoch(&mut world, "v"), "8");
}

#[test]
fn equal_intervals_that_shift_differently_stay_apart_below_a_join() {
    let mut world = world_with(&[]);
    let script = "CREATE TABLE waits (k int, wait interval); CREATE TABLE starts (k int PRIMARY KEY, day date)";
    schema::tables(script).into_iter().for_each(|table| world.create_table(table));
    let query = "SELECT (day + wait)::date AS due, count(*) AS n FROM waits JOIN starts USING (k) GROUP BY 1";
    world.create_view("v", query);
    world.create_view(
        "w",
        "SELECT count(*) AS n FROM waits JOIN starts USING (k) WHERE day + wait > '2026-03-02'",
    );
    world.insert("starts", vec![vec![1.into(), "2026-02-01".into()]]);
    world.insert("waits", ["1 month", "30 days"].map(|wait| vec![1.into(), wait.into()]).into());
    assert_eq!(after_epoch(&mut world, "v"), "2026-03-01 1, 2026-03-03 1");
    assert_eq!(world.show("w"), "1");
}

#[test]
fn a_view_that_reads_no_result_of_a_shared_total_has_none_of_its_errors() {
    let listed = "SELECT id FROM t CROSS JOIN (SELECT sum(n) AS n FROM s) AS totals";
    let mut world =
        world_with(&[("weak", "SELECT count(*) FROM s WHERE 100 / n > 1"), ("v", listed)]);
    put(&mut world, 1, None, 0.0);
    append(&mut world, [(1, 5), (2, 0)]);
    assert_eq!([after_epoch(&mut world, "v"), world.show("weak")], ["1", "22012"]);
}
