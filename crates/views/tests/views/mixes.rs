//! Drawn views over one stream, which share their work while only some of them are deferred.

use std::time::Duration;

use fastrand::Rng;
use itertools::Itertools;
use tidemark_base::Budget;
use tidemark_dataflow::Diff;

use crate::deferral::{move_keys, world, write};

const KEYS: [&str; 4] = ["s.k", "s.k", "s.k, g", "s.k, x % 2"];
const BUCKETS: [&str; 4] = ["", "", ", date_trunc('minute', ts)", ", date_trunc('hour', ts)"];
const FILTERS: [&str; 5] = ["", "", "", "WHERE g <> 1", "WHERE x < 40"];
const CALLS: [&str; 8] = [
    "count(*)",
    "count(f)",
    "sum(x)",
    "avg(f)",
    "max(x)",
    "min(f)",
    "count(*) FILTER (WHERE x < 20)",
    "max(f) FILTER (WHERE g = 2)",
];
const ALARMS: [&str; 5] = [
    "",
    "HAVING max(x) > 990",
    "HAVING min(f) < 3",
    "HAVING count(*) FILTER (WHERE x < 20) > 1",
    "HAVING sum(x) < 3000",
];

fn draw(random: &mut Rng) -> String {
    let mut any = |all: &[&'static str]| all[random.usize(..all.len())];
    let (keys, bucket, filter) = (any(&KEYS), any(&BUCKETS), any(&FILTERS));
    let (first, second, alarm) = (any(&CALLS), any(&CALLS), any(&ALARMS));
    let grouped = |keys: &str, from: &str, having: &str| {
        let bucket = if bucket.is_empty() { String::new() } else { format!("{bucket} AS m") };
        let by = if bucket.is_empty() { keys.to_owned() } else { format!("{keys}, m") };
        format!(
            "SELECT {keys}{bucket}, {first} AS a, {second} AS b FROM {from} {filter} \
             GROUP BY {by} {having}"
        )
    };
    let (plain, joined) = (grouped(keys, "s", ""), "s JOIN t ON t.k = s.k");
    match random.u8(..12) {
        0 => format!("SELECT DISTINCT ON (k) k, ts, x FROM s {filter} ORDER BY k, ts DESC, x"),
        1 => format!("SELECT DISTINCT ON (k, g) k, g, f FROM s {filter} ORDER BY k, g, f"),
        2 => grouped("team", joined, ""),
        3 => grouped("s.k, cap", joined, alarm),
        4 => format!("SELECT count(*) AS n, max(a) AS a FROM ({plain}) q"),
        5 => format!("SELECT k, a FROM ({plain}) q ORDER BY a DESC, k LIMIT 3"),
        6 => format!("SELECT q.k, a, b, team FROM ({plain}) q JOIN t ON t.k = q.k"),
        7 | 8 => grouped(keys, "s", alarm),
        _ => plain,
    }
}

#[test]
fn views_are_right_whichever_of_them_are_deferred() {
    for seed in crate::seeds(12) {
        let (mut world, mut random) = (world(seed, "", false), Rng::with_seed(seed));
        let mut views = (0..random.usize(2..6)).map(|it| format!("v{it}")).collect_vec();
        views.iter().for_each(|name| world.create_view(name, &draw(&mut random)));
        move_keys(&mut world, 1);
        for _ in 0..12 {
            write(&mut world, 12, random.usize(..3) * 60);
            move_keys(&mut world, 40);
            world.commit_and_check(Duration::from_secs(random.u64(1..15)));
            let (plan, index) = (world.engine.state().0, random.usize(..views.len()));
            let state = Diff::new(&plan, world.engine.id(&views[index])).unwrap().arrangement();
            match random.u8(..12) {
                0 if views.len() > 1 => world.engine.drop(&views.swap_remove(index)),
                1..5 if !world.engine.read_whole.remove(&state) => {
                    world.engine.read_whole.insert(state);
                }
                _ => {}
            }
        }
    }
}

#[test]
fn a_total_is_deferred_without_the_time_buckets_that_share_its_work() {
    let views = "CREATE MATERIALIZED VIEW total AS SELECT k, count(*) AS n FROM s GROUP BY 1;
                 CREATE MATERIALIZED VIEW minutes AS SELECT k, date_trunc('minute', ts) AS m, count(*) AS n FROM s GROUP BY 1, 2;";
    let mut world = world(1, views, false);
    world.engine.commit(Duration::ZERO);
    let minutes = Diff::new(&world.engine.state().0, world.engine.id("minutes")).unwrap();
    world.engine.read_whole.insert(minutes.arrangement());
    for _ in 0..4 {
        write(&mut world, 12, 100);
        world.commit_and_check(Duration::from_secs(25));
        assert!(world.engine.defers("total"));
    }
}

#[test]
fn a_few_deferred_rows_are_read_though_large_queries_have_all_the_memory() {
    let view = "CREATE MATERIALIZED VIEW v AS SELECT k, sum(x) AS xs FROM s GROUP BY 1;";
    let (mut world, memory) = (world(1, view, false), Budget::new("reads", 100 << 20));
    write(&mut world, 40, 600);
    world.engine.commit(Duration::from_secs(1));
    assert!(world.engine.defers("v"));
    let ((plan, states), _taken) = (world.engine.state(), memory.charge(memory.limit_bytes() + 1));
    let read = plan.read(world.engine.id("v"), &[0, 1], &[], 2, world.engine.now).unwrap();
    let (read, mut rows) = (read.within(memory), 0);
    for state in states {
        read.rows(&*state, &mut |batch| (rows += batch.num_rows(), true).1).unwrap();
    }
    assert_eq!(rows, 41);
}
