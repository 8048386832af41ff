//! Views whose operators keep no copy of a stored vertex's rows, over enough keys to hide most.

use std::time::Duration;

use crate::halvard::time;
use crate::schema;
use crate::world::{Row, World};

const KEYS: i32 = 300;
const TABLES: &str = "
    CREATE TABLE d (id int PRIMARY KEY, zone int);
    CREATE TABLE r (ts timestamptz NOT NULL, k int, x int) WITH (shard_by = 'k');";
const SEEN: &str = "SELECT k, count(*) AS n, max(ts) AS last, sum(x) AS s FROM r GROUP BY k";

/// Each view, what its plan says, and the most entries that it may add, on average, to an epoch
/// which changes every key. A copy adds one or two for each key.
const VIEWS: [(&str, &str, usize); 5] = [
    ("SELECT k, n FROM seen ORDER BY n DESC, k LIMIT 3", "Hide rows", 120),
    ("SELECT k, s FROM seen WHERE n > 2 ORDER BY s, k LIMIT 2 OFFSET 1", "Hide rows", 120),
    ("SELECT k, last FROM seen ORDER BY last, k LIMIT 2", "Hide rows", 120),
    (
        "SELECT d.id, last, n FROM d LEFT JOIN seen ON k = id
         WHERE last IS NULL OR last < now() - interval '30 seconds'",
        "Hide rows",
        120,
    ),
    ("SELECT zone, sum(s) AS s FROM seen JOIN d ON k = id GROUP BY 1", "keeps nothing", 10),
];

fn world(seed: u64) -> World {
    let mut world = World::new(seed);
    schema::tables(TABLES).into_iter().for_each(|table| world.create_table(table));
    world.create_view("seen", SEEN);
    world.insert("d", (0..KEYS).map(|id| vec![id.into(), (id % 5).into()]).collect());
    world
}

/// Each key reports with a chance of one in `one_in`.
fn epoch(world: &mut World, one_in: u8, elapsed_s: u64) {
    let (mut random, now) = (world.random.fork(), world.engine.now.0);
    let mut rows = Vec::new();
    for key in 0..KEYS {
        let copies = if random.u8(..one_in) == 0 { random.usize(1..4) } else { 0 };
        let mut row =
            |_| vec![time(now - random.i64(0..1_000_000)), key.into(), random.i32(-99..99).into()];
        rows.extend((0..copies).map(&mut row));
    }
    world.insert("r", rows);
    world.commit_and_check(Duration::from_secs(elapsed_s));
}

#[test]
fn an_epoch_that_changes_every_key_writes_few_entries_after_the_aggregate() {
    for (query, mark, most) in VIEWS {
        let mut world = world(1);
        world.create_view("v", query);
        let plan = world.engine.planner.explain(&world.engine.catalog, world.engine.id("v"));
        assert!(plan.as_ref().unwrap().contains(mark), "{}", plan.unwrap());
        let entries = (0..10).map(|_| {
            epoch(&mut world, 1, 1);
            world.engine.costs.changes.values().map(|it| it.0).sum::<usize>()
        });
        let entries = entries.skip(2).sum::<usize>() / 8;
        assert!(entries <= KEYS as usize + most, "{entries} entries for {query}");
    }
}

#[test]
fn hidden_rows_come_back_when_they_are_needed() {
    for seed in crate::seeds(2) {
        let mut world = world(seed);
        for (number, (query, ..)) in VIEWS.iter().enumerate() {
            world.create_view(&format!("v{number}"), query);
        }
        epoch(&mut world, 1, 1);
        for round in 0..30 {
            let mut random = world.random.fork();
            world.engine.is_strained = round >= 18;
            world.delete("d", |_| random.u8(..50) == 0);
            let mut moved = |_| vec![random.i32(0..KEYS).into(), random.i32(0..5).into()];
            world.insert("d", (0..8).map(&mut moved).collect());
            let (one_in, elapsed_s) = ([1, 2, 10, 200], [1, 1, 10, 20, 40]);
            epoch(&mut world, random.choice(one_in).unwrap(), random.choice(elapsed_s).unwrap());
        }
        world.catch_up_and_check();
        assert_eq!(world.always_empty(), [""; 0], "seed {seed}");
    }
}

#[test]
fn a_minimum_and_a_maximum_share_their_values_until_a_group_is_large() {
    let mut world = crate::cases::world_with(&[(
        "v",
        "SELECT min(n) AS a, max(n) AS b, max(f) AS c, min(f) AS d, max(id::smallint) AS e,
                min(id::smallint) AS g, bool_and(n > 3) AS every, bool_or(n > 3) AS some FROM t",
    )]);
    // The group grows past its bags and shrinks from either end, until it is one entry again.
    for (rows, kept) in [(9, 2..7), (60, 20..60), (17, 0..31), (90, 40..43), (70, 0..0)] {
        for id in 0..rows {
            crate::cases::put(&mut world, id, Some(id / 2), f64::from(5 - id));
        }
        world.commit_and_check(Duration::ZERO);
        let is_outside = |row: &Row| !kept.clone().any(|id| row[0] == id.into());
        for one_in in [3, 1] {
            let mut random = world.random.fork();
            world.delete("t", |row| is_outside(row) && random.u8(..one_in) == 0);
            world.commit_and_check(Duration::ZERO);
        }
    }
    assert_eq!(world.engine.stored_entries(), world.tables["t"].len() + 1);
}
