//! Views follow `now()` through a leap of the clocks and back, and forget no row by it.

use std::time::Duration;

use arrow::array::RecordBatch;
use tidemark_catalog::Change;
use tidemark_dataflow::Expiry;

use crate::expiry::put;
use crate::halvard::time;
use crate::life::{seeded_world_with, world_with};
use crate::world::{Row, START, World, rows_of, sorted};

const MINUTE: Duration = Duration::from_secs(60);
const RECENT: &str = "SELECT k, sum(n) FROM s WHERE ts > now() - interval '5 minutes' GROUP BY k";

#[test]
fn every_view_equals_its_query_while_leaps_come_go_and_are_believed() {
    let bucketed = "SELECT date_trunc('minute', ts) AS bucket, count(*) FROM s GROUP BY 1";
    let views = [
        ("recent", None, RECENT),
        ("hour", None, "SELECT count(*) FROM s WHERE ts >= date_trunc('hour', now())"),
        ("month", None, "SELECT max(n) FROM s WHERE ts > now() - interval '1 month'"),
        ("band", None, "SELECT k FROM t WHERE bucket BETWEEN now() - interval '9 min' AND now()"),
        ("silent", None, "SELECT k FROM s GROUP BY k HAVING max(ts) < now() - interval '1 min'"),
        ("ages", None, "SELECT k, extract(epoch FROM now() - bucket)::bigint AS age FROM t"),
        ("fading", Some(4), bucketed),
    ];
    for seed in crate::seeds(4) {
        // Under strain a view with a retention may keep its rows for longer.
        let is_strained = seed % 2 == 0;
        let mut world = seeded_world_with(seed, &views[..views.len() - usize::from(is_strained)]);
        world.engine.is_strained = is_strained;
        for _ in 0..40 {
            let minute = world.engine.now.since(START).as_secs() as i64 / 60;
            for _ in 0..6 {
                let (k, at) = (world.random.i32(0..9), minute + world.random.i64(-8..8));
                let n = world.random.i32(0..1000);
                put(&mut world, k, n, at);
                world.insert("s", vec![vec![time(START.0 + at * 60_000_000), k.into(), n.into()]]);
            }
            let mut elapsed = MINUTE;
            match world.random.u8(..8) {
                0 => world.engine.leap += MINUTE * 60 * 24 * 40,
                1 | 2 => world.engine.leap = MINUTE * world.random.u32(2..9),
                3 => world.engine.leap = Duration::ZERO,
                4 => elapsed += std::mem::take(&mut world.engine.leap),
                _ => {}
            }
            world.commit_and_check(elapsed);
        }
        world.catch_up_and_check();
    }
}

#[test]
fn rows_that_a_leap_has_passed_are_kept_until_it_is_believed() {
    let mut world = world_with(&[("recent", None, RECENT)]);
    world.insert("s", (0..500).map(|n| vec![time(START.0 + n), 1.into(), 1.into()]).collect());
    world.commit_and_check(MINUTE);
    world.engine.leap = MINUTE * 60;
    world.commit_and_check(MINUTE);
    assert!(world.engine.stored_entries() >= 500);
    let leap = std::mem::take(&mut world.engine.leap);
    world.commit_and_check(leap);
    assert!(world.engine.stored_entries() < 50);
}

/// Those of a view's rows that the retention of `v` shows, unless it is behind.
fn shown(world: &World, view: &str) -> Option<Vec<Row>> {
    let engine = &world.engine;
    let expiry = Expiry::of(engine.catalog.find("v").unwrap(), engine.now + engine.leap).unwrap();
    let kept = |rows: &RecordBatch| expiry.keep(rows, expiry.column, rows.num_columns()).unwrap();
    Some(sorted(rows_of(&Vec::from_iter(engine.rows(view).ok()?.iter().map(kept)))))
}

#[test]
fn no_hold_or_leap_takes_history_through_a_condition_that_the_retention_implies() {
    let shapes = [
        "SELECT ts AS bucket, n FROM s WHERE ts > now() - interval '5 minutes'",
        "SELECT ts AS bucket, n FROM s WHERE ts BETWEEN now() - interval '3 minutes' AND now()",
        "SELECT ts AS bucket, n FROM s WHERE ts > now() - interval '1 month' AND now() - ts < '4 min'",
        "SELECT date_trunc('minute', ts) AS bucket, sum(n) AS n FROM s JOIN t USING (k)
         WHERE ts >= date_trunc('minute', now()) - interval '6 minutes' GROUP BY 1",
        "SELECT date_trunc('minute', ts) AS bucket, sum(n) AS n FROM s
         WHERE date_trunc('minute', ts) > now() - interval '5 minutes' GROUP BY 1",
        "SELECT date_trunc('minute', ts, 'Europe/Oslo') AS bucket, sum(n) AS n FROM s
         WHERE ts > now() - interval '5 minutes' GROUP BY 1",
        "SELECT date_trunc('minute', ts) AS bucket, sum(n) AS n FROM s
         WHERE date_trunc('second', ts) > now() - interval '5 minutes' GROUP BY 1",
        "SELECT date_trunc('minute', ts) AS bucket, count(*) FILTER (WHERE ts > now() - interval '1 min'),
         sum(n) FILTER (WHERE ts > now() - interval '9 minutes') AS n FROM s GROUP BY 1",
        "SELECT ts AS bucket, n FROM s WHERE ts + k * interval '1 min' > now() - interval '4 min'",
        "SELECT ts AS bucket, n FROM s WHERE ts - k * interval '1 day' > now() - interval '1 day 3 min'",
        "SELECT ts AS bucket, n FROM s WHERE ts + k * interval '1 day' > now() - interval '1 month'",
        "SELECT date_trunc('minute', ts) AS bucket, sum(n) AS n FROM s
         WHERE ts + k * interval '1 min' BETWEEN now() - interval '5 min' AND now() + interval '1 min'
         GROUP BY 1",
        "SELECT ts AS bucket, n * count(*) OVER (PARTITION BY ts) AS n FROM s
         WHERE ts > now() - interval '5 minutes'",
        "SELECT DISTINCT ON (ts) ts AS bucket, n FROM s WHERE ts > now() - interval '5 minutes'
         ORDER BY ts, n",
        "SELECT date_trunc('minute', ts) AS bucket, sum(n) + 0 * percentile_disc(0.5) WITHIN GROUP (ORDER BY n) AS n
         FROM s WHERE ts > now() - interval '5 minutes' GROUP BY 1",
        "SELECT date_trunc('minute', ts) + interval '1 min' AS bucket, sum(n) AS n FROM s
         WHERE ts > now() - interval '5 minutes' GROUP BY 1",
        "SELECT to_timestamp(floor(extract(epoch FROM ts) / 60) * 60) AS bucket, sum(n) AS n FROM s
         WHERE ts > now() - interval '5 minutes' GROUP BY 1",
        "SELECT ts - interval '1 min' AS bucket, n FROM s WHERE ts > now() - interval '150 seconds'",
        "SELECT ts + d * interval '1 min' AS bucket, n FROM (
           SELECT ts, n, 1 AS d FROM s WHERE ts > now() - interval '5 minutes'
           UNION ALL SELECT ts, 0, 0 FROM s WHERE ts > now() - interval '5 minutes') u",
        "SELECT ts AS bucket, n FROM s WHERE ts > (SELECT now() - interval '5 minutes')",
        "WITH w AS (SELECT now() - interval '5 minutes' AS since)
         SELECT date_trunc('minute', ts) AS bucket, sum(n) AS n FROM s
         WHERE ts BETWEEN (SELECT since FROM w) AND (SELECT now()) GROUP BY 1",
        "SELECT bucket, CASE WHEN bucket > date_trunc('minute', now()) - interval '6 minutes' THEN n END AS n
         FROM (SELECT date_trunc('minute', ts) AS bucket, sum(n) AS n FROM s GROUP BY 1) m",
        "SELECT bucket, n * (bucket > (SELECT date_trunc('minute', now() - interval '6 minutes')))::int AS n
         FROM (SELECT date_trunc('minute', ts) AS bucket, sum(n) AS n FROM s GROUP BY 1) m",
    ];
    for (query, seed) in itertools::iproduct!(shapes, crate::seeds(4)) {
        let mut world = seeded_world_with(seed, &[("v", Some(3), query), ("twin", None, query)]);
        world.create_view("total", "SELECT sum(n)::int FROM v");
        world.create_view("other", "SELECT n FROM v");
        put(&mut world, 1, 1, 0);
        world.commit_and_check(MINUTE);
        let mut total = 0;
        for _ in 0..60 {
            let mut elapsed = MINUTE;
            let other = world.engine.id("other");
            match world.random.u8(..16) {
                0 => world.engine.leap += MINUTE * 60 * 24 * 40,
                1 | 2 => world.engine.leap = MINUTE * world.random.u32(2..12),
                3 | 4 => world.engine.leap = Duration::ZERO,
                5 => elapsed += std::mem::take(&mut world.engine.leap),
                6 => world.engine.alter(Change::Pause(other)),
                7 | 8 => _ = world.engine.catch_up(),
                _ => {}
            }
            let (at, n) = ((world.engine.now + elapsed).0, world.random.i32(1..1000));
            world.insert("s", (1..=20).map(|it| vec![time(at - it), 1.into(), n.into()]).collect());
            total += 20 * n;
            world.engine.is_strained = seed % 2 == 0;
            world.engine.commit(elapsed);
            if let (Some(own), Some(right)) = (shown(&world, "v"), shown(&world, "twin")) {
                assert_eq!(own, right, "seed {seed}: {query}");
            }
        }
        world.engine.leap = Duration::ZERO;
        world.engine.commit(MINUTE);
        world.engine.catch_up();
        assert_eq!(world.show("total"), total.to_string(), "seed {seed}: {query}");
        // The clock runs again only after an epoch that leaves no view behind.
        world.engine.is_strained = false;
        (0..3).for_each(|_| world.engine.commit(MINUTE * 60 * 24 * 40));
        world.engine.catch_up();
        assert_eq!([world.show("total"), world.show("v")], [total.to_string(), String::new()]);
    }
}

#[test]
fn a_view_with_a_retention_may_use_a_subquerys_now_as_any_other_view_may() {
    for query in [
        "SELECT ts AS bucket, extract(epoch FROM (SELECT now()) - ts)::int AS n FROM s",
        "SELECT ts AS bucket, n FROM s WHERE (SELECT now()) + k * interval '1 min' > ts",
        "SELECT ts AS bucket, team FROM s LEFT JOIN t ON bucket < (SELECT now()) AND s.k = t.k",
        "SELECT ts AS bucket, n FROM s WHERE ts > (SELECT now() - interval '1 min' WHERE false)",
        "SELECT ts AS bucket, n FROM s WHERE now() - interval '1 min' < (SELECT ts) AND k < 3",
    ] {
        let mut world = world_with(&[("v", Some(3), query)]);
        for minute in 0..6 {
            put(&mut world, minute as i32, 2, minute);
            let at = time(world.engine.now.0 + 30_000_000);
            world.insert("s", (0..5).map(|k| vec![at.clone(), k.into(), 1.into()]).collect());
            world.commit_and_check(MINUTE);
        }
    }
}

#[test]
fn a_call_of_a_group_or_window_may_read_nothing_but_the_clock() {
    let late = "FILTER (WHERE extract(minute FROM now()) % 2 = 0)";
    for query in [
        format!("SELECT string_agg('x', ',' ORDER BY 'x'::text) {late} AS n FROM t"),
        format!(
            "SELECT k, string_agg('x', ',' ORDER BY 'x'::text) {late} AS n FROM t GROUP BY ROLLUP (k)"
        ),
        format!("SELECT k, count(*) {late} OVER () AS n FROM t"),
        "SELECT k, max(now()) OVER () AS n FROM t".into(),
    ] {
        let mut world = world_with(&[("v", None, &query)]);
        for minute in 0..4 {
            put(&mut world, minute as i32 % 3, 2, minute);
            world.commit_and_check(MINUTE);
        }
    }
}
