//! Views follow `now()` through a leap of the clocks and back, and forget no row by it.

use std::time::Duration;

use crate::expiry::put;
use crate::halvard::time;
use crate::life::{seeded_world_with, world_with};
use crate::world::START;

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
