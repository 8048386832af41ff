//! What readers do only with thousands of rows: forwarding, hubs, and changes of a sum's scale.

use std::time::Duration;

use datafusion::common::ScalarValue;

use crate::engine::Engine;
use crate::halvard::time;
use crate::schema;
use crate::world::{Row, START, World};

const SCRIPT: &str = "
CREATE TABLE s (ts timestamptz NOT NULL, k text, g smallint, b boolean, x int, f float8, unread text);
CREATE MATERIALIZED VIEW by_key AS SELECT k, count(*) AS n, sum(f) AS s, min(x) AS lo, max(ts) AS last, stddev_pop(x::float8) AS sd, avg(x) AS mean FROM s GROUP BY 1;
CREATE MATERIALIZED VIEW by_minute AS SELECT k, g, date_trunc('minute', ts) AS m, sum(f) AS s, min(x) AS lo, max(f) AS hi, count(b) AS bs FROM s GROUP BY 1, 2, 3;
CREATE MATERIALIZED VIEW by_flag AS SELECT k, b, sum(f) AS s, sum(x) AS xs, max(x * 1.5) AS hi, min(f) AS lo FROM s WHERE x > 0 GROUP BY 1, 2;
CREATE MATERIALIZED VIEW latest AS SELECT DISTINCT ON (k) k, ts, x FROM s WHERE g <> 1 ORDER BY k, ts DESC, x;
CREATE MATERIALIZED VIEW best AS SELECT g, x, k FROM (SELECT g, x, k, row_number() OVER (PARTITION BY g ORDER BY x DESC, k) AS n FROM s) r WHERE n <= 5;
CREATE MATERIALIZED VIEW few AS SELECT g, date_trunc('hour', ts) AS h, sum(f) AS s, max(k) AS last FROM s GROUP BY 1, 2;
CREATE MATERIALIZED VIEW fewer AS SELECT b, count(*) FILTER (WHERE x < 90) AS n, sum(f) AS s FROM s GROUP BY 1;
CREATE MATERIALIZED VIEW failing_key AS SELECT 2 / (x + 2) AS share, count(*) AS n FROM s GROUP BY 1;
CREATE MATERIALIZED VIEW failing_row AS SELECT k, 1 / (x + 2) AS share FROM s WHERE x < 0;
CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n, sum(f) AS s FROM s;";

fn row(world: &mut World, keys: u32, scale: f64) -> Row {
    let random = &mut world.random;
    let key = if random.u8(..3) == 0 { 0 } else { random.u32(..keys) };
    let mut row: Row = vec![
        time(START.0 + random.i64(0..200) * 1_000_000),
        format!("key {key}").into(),
        random.i16(0..3).into(),
        random.bool().into(),
        random.i32(-1..100).into(),
        (random.f64() * scale).into(),
        "unread".into(),
    ];
    row[1..].iter_mut().filter(|_| random.u8(..20) == 0).for_each(|it| *it = ScalarValue::Null);
    row
}

#[test]
fn views_are_right_whether_rows_are_combined_at_once_or_forwarded() {
    let mut world = World::new(0);
    world.engine = Engine::new(0, 1, 16, START);
    world.engine.limits = Default::default();
    let table = schema::tables(SCRIPT.split_once(';').unwrap().0).remove(0);
    world.create_table(table);
    schema::views(SCRIPT).into_iter().for_each(|(name, query)| world.create_view(name, query));
    world.commit_and_check(Duration::from_secs(1));
    for (keys, is_forwarded, has_errors) in
        [(20, false, false), (9000, true, false), (9000, true, true)]
    {
        for scale in [1.0, 1e7] {
            let mut rows: Vec<Row> = (0..6500).map(|_| row(&mut world, keys, scale)).collect();
            if has_errors && scale > 1.0 {
                rows.iter_mut().step_by(500).for_each(|row| row[4] = (-2).into());
            }
            world.insert("s", rows);
        }
        world.commit_and_check(Duration::from_secs(1));
        // Owners send letters from their first stage only for rows that were forwarded.
        assert_eq!(world.engine.costs.parcel_bytes[1] > 0, is_forwarded);
        assert_eq!(world.engine.errors.len(), 2 * usize::from(has_errors));
    }
}
