//! A join under a view with a retention keeps only the rows that can still change that view.

use std::time::Duration;

use crate::expiry::{pass, put, remove};
use crate::halvard::time;
use crate::life::{seeded_world_with, world_with};
use crate::world::{START, World};

const MINUTE: Duration = Duration::from_secs(60);
const MINUTES: i64 = 30;
const KEYS: i32 = 8;

/// Those that need neither side for ever.
const BOUNDED: [&str; 8] = [
    "SELECT a.ts AS bucket, a.n, b.n AS m FROM s a JOIN s b
     ON a.k = b.k AND b.ts BETWEEN a.ts - interval '3 minutes' AND a.ts",
    "SELECT b.ts AS bucket, a.n, b.k FROM s a JOIN s b
     ON a.k = b.k AND b.ts >= a.ts AND b.ts < a.ts + interval '2 minutes'",
    "SELECT a.ts AS bucket, a.k, b.n FROM s a LEFT JOIN s b
     ON a.k = b.k AND b.n > 2 AND b.ts > a.ts - interval '4 minutes' AND b.ts < a.ts",
    "SELECT ts AS bucket, n FROM s a WHERE NOT EXISTS
     (SELECT FROM s b WHERE b.k = a.n AND b.n > 2 AND b.ts = a.ts - interval '2 minutes')",
    "SELECT ts AS bucket, n, team FROM s JOIN t ON t.bucket = date_bin('5 minutes', ts, '2000-01-01')",
    "SELECT date_trunc('minute', ts) AS bucket, sum(n * team) AS cost FROM s JOIN t USING (k) GROUP BY 1",
    "SELECT date_trunc('minute', a.ts) AS bucket, b.n, sum(a.n) AS total, max(a.n) AS most FROM s a JOIN s b
     ON b.k = a.k AND b.ts = date_bin('5 minutes', a.ts, '2000-01-01') WHERE b.n > 1 GROUP BY 1, 2",
    "SELECT ts AS bucket, n, b.team FROM s JOIN t a USING (k) LEFT JOIN t b ON b.k = a.team",
];
/// Those that can pair an unexpired row with one of any age.
const UNBOUNDED: [&str; 6] = [
    "SELECT t.bucket, n, team FROM s JOIN t USING (k)",
    "SELECT a.bucket, a.k, b.team FROM t a JOIN t b ON b.k = a.team",
    "SELECT ts AS bucket, t.k, n FROM t LEFT JOIN s ON s.k = t.k AND n = team",
    "SELECT ts AS bucket, t.k, n FROM s FULL JOIN t ON s.k = t.k AND n = team",
    "SELECT a.ts AS bucket, a.k FROM s a JOIN s b ON a.k = b.k AND a.n = b.n AND b.ts < a.ts - interval '2 minutes'",
    "SELECT a.ts AS bucket, a.n, b.n AS m FROM s a LEFT JOIN LATERAL
     (SELECT DISTINCT ts, k AS n FROM s WHERE k = a.k AND n = 0 AND ts <= a.ts ORDER BY ts DESC LIMIT 1) b ON true",
];

/// Rows come up to ten minutes late, and those of `t` move in and out of the retention.
fn write(world: &mut World, minute: i64) {
    for _ in 0..6 {
        let at = time(START.0 + (minute - world.random.i64(-1..10)) * 60_000_000);
        let row = vec![at, world.random.i32(0..KEYS).into(), world.random.i32(0..5).into()];
        world.insert("s", vec![row]);
    }
    let (k, team, late) =
        (world.random.i32(0..KEYS), world.random.i32(0..5), world.random.i64(-1..10));
    if team == 0 { remove(world, k) } else { put(world, k, team, minute - late) }
}

#[test]
fn joins_stay_right_as_their_rows_expire_and_keep_none_that_their_bounds_rule_out() {
    for (seed, is_strained) in crate::seeds(1).into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        for query in BOUNDED.into_iter().chain(UNBOUNDED) {
            let mut world = seeded_world_with(seed, &[("v", Some(5), query)]);
            world.engine.is_strained = is_strained;
            for minute in 0..MINUTES {
                write(&mut world, minute);
                world.commit_and_check(MINUTE);
            }
            world.catch_up_and_check();
            world.engine.is_strained = false;
            pass(&mut world, 15);
            world.check();
            let entries = world.engine.stored_entries();
            assert!(
                entries < 6 * KEYS as usize || UNBOUNDED.contains(&query),
                "{entries} entries: {query}"
            );
        }
    }
}

#[test]
fn an_expired_row_that_finds_a_match_fails_no_view() {
    let query = "SELECT ts AS bucket, team / n AS ratio FROM s JOIN t USING (k)";
    let mut world = world_with(&[("v", Some(3), query)]);
    world.insert("s", vec![vec![time(START.0), 1.into(), 0.into()]]);
    pass(&mut world, 4);
    put(&mut world, 1, 1, 0);
    pass(&mut world, 1);
    assert_eq!(world.show("v"), "");
}
