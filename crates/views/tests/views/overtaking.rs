//! Late rows that come after a backlog at the readers, and pass it: each counts once.

use std::time::Duration;

use tidemark_catalog::Change;
use tidemark_dataflow::Limits;

use crate::engine::Engine;
use crate::expiry::pass;
use crate::halvard::time;
use crate::lateness::{SHAPES, catch_up_and_compare, commit_alike, little_room, with_readers};
use crate::life::seeded_world_with;
use crate::world::{START, World};

const ROWS: &str = "SELECT ts AS bucket, k, n AS cost FROM s";
const SUMS: &str =
    "SELECT date_trunc('minute', ts) AS bucket, k, sum(n) AS cost FROM s GROUP BY 1, 2";
const SLOW_ROWS: &str = "SELECT ts AS bucket, k, length(repeat('x', n)) AS cost FROM s";
const SLOW_SUMS: &str = "SELECT date_trunc('minute', ts) AS bucket, k,
                         sum(length(repeat('x', n))) AS cost FROM s GROUP BY 1, 2";

fn with_bill(seed: u64, query: &str) -> World {
    let mut world = seeded_world_with(seed, &[("v", Some(3), query)]);
    world.create_view("bill", "SELECT sum(cost) AS total FROM v");
    world.create_view("twice", "SELECT 2 * total FROM bill");
    pass(&mut world, 1);
    world
}

/// Writes so many rows of a minute, which each cost `n`.
fn write(world: &mut World, rows: i32, minute: i64, n: i32) {
    let row = |k: i32| vec![time(START.0 + minute * 60_000_000), k.into(), n.into()];
    world.insert("s", (0..rows).map(row).collect());
}

#[test]
fn a_late_row_counts_while_a_huge_write_waits_and_not_afterwards() {
    for (query, seed) in itertools::iproduct!([ROWS, SUMS], crate::seeds(2)) {
        let mut world = with_bill(seed, query);
        world.engine.limits = Limits { spool_bytes: 0, write_bytes: 0, ..little_room(0) };
        write(&mut world, 40_000, 0, 1);
        pass(&mut world, 1);
        assert_eq!(world.show("bill"), "40001", "it is not behind: {query}");
        world.engine.limits = Limits::default();
        write(&mut world, 1, 0, 100);
        write(&mut world, 1, 9, 7);
        world.engine.commit(Duration::from_secs(300));
        world.engine.catch_up();
        write(&mut world, 1, 0, 5000);
        pass(&mut world, 1);
        let bills = ["bill", "twice"].map(|it| world.show(it));
        assert_eq!(bills, ["40107", "80214"], "seed {seed}: {query}");
    }
}

#[test]
fn late_rows_in_every_epoch_keep_no_view_behind() {
    let mut world = with_bill(0, ROWS);
    world.engine.limits.spool_bytes = 0;
    write(&mut world, 1000, 0, 1);
    pass(&mut world, 1);
    world.engine.limits = Limits::default();
    let mut expected = 1000;
    for minute in -1..3 {
        write(&mut world, 10, minute, 100);
        pass(&mut world, 1);
        let clock = world.engine.catalog.find("v").unwrap().clock.at(world.engine.now);
        expected += if clock.0 <= START.0 + (minute + 3) * 60_000_000 { 1000 } else { 0 };
    }
    assert_eq!((world.engine.backlogs.len(), world.engine.queued_entries()), (0, 0));
    assert_eq!(world.show("bill"), expected.to_string());
    assert!((2000..5000).contains(&expected), "{expected}");
}

#[test]
fn a_late_row_counts_while_a_slow_expression_is_behind_and_not_afterwards() {
    for query in [SLOW_ROWS, SLOW_SUMS] {
        let mut world = with_bill(0, query);
        world.engine.alter(Change::Pause(world.engine.id("v")));
        world.engine.limits =
            Limits { cpu: Duration::ZERO, cpu_per_row: Duration::ZERO, ..little_room(0) };
        write(&mut world, 100, 0, 1);
        pass(&mut world, 5);
        assert!(world.engine.backlogs.contains_key(&world.engine.id("v")));
        world.engine.limits = Limits::default();
        for n in [20, 300] {
            write(&mut world, 1, 0, n);
            pass(&mut world, 1);
            world.engine.catch_up();
            assert_eq!(["bill", "twice"].map(|it| world.show(it)), ["120", "240"], "{query}");
        }
    }
}

/// Gives two worlds the same writes, of which some are late, and strains one before each epoch. Each
/// view must end up the same in both.
fn compare_under(seed: u64, query: &str, has_siblings: bool, strain: fn(&mut Engine, usize)) {
    let mut worlds = [(); 2].map(|()| with_readers(seed, query, has_siblings));
    let mut random = fastrand::Rng::with_seed(seed);
    for _ in 0..16 {
        let (now, elapsed) = (worlds[0].engine.now.0, Duration::from_secs(random.u64(..60)));
        let mut row = || {
            let at = time(now - random.i64(0..300) * 1_000_000);
            [at, random.i32(0..6).into(), random.i32(0..6).into()]
        };
        let (readings, [at, k, team]) = (Vec::from_iter((0..30).map(|_| row().to_vec())), row());
        strain(&mut worlds[1].engine, random.usize(..2000));
        for world in &mut worlds {
            world.insert("s", readings.clone());
            world.insert("t", vec![vec![k.clone(), team.clone(), at.clone()]]);
        }
        commit_alike(&mut worlds, elapsed);
    }
    catch_up_and_compare(&mut worlds, &format!("seed {seed}: {query}"));
}

#[test]
fn huge_writes_with_late_rows_cost_no_view_a_row() {
    let strain = |engine: &mut Engine, bytes| {
        engine.part_rows = 8;
        engine.limits = Limits { spool_bytes: bytes, write_bytes: bytes / 8, ..little_room(bytes) };
    };
    let queries = SHAPES[..2].iter().chain([&SHAPES[3], &ROWS, &SUMS]);
    for (query, seed, has_siblings) in itertools::iproduct!(queries, crate::seeds(4), [true, false])
    {
        compare_under(seed, query, has_siblings, strain);
    }
}

#[test]
fn under_every_strain_a_reader_is_as_if_unbroken() {
    let union = format!("{ROWS} WHERE n < 3 UNION ALL {SLOW_ROWS} WHERE k < 4");
    let lookup = "SELECT x.bucket, k, cost * team AS cost FROM t JOIN
         (SELECT k, max(ts) AS bucket, sum(n) AS cost FROM s GROUP BY k) x USING (k)";
    let sliding = format!("{ROWS} WHERE ts + n * interval '1 minute' > now()");
    let more = [ROWS, SUMS, SLOW_ROWS, SLOW_SUMS, &union, lookup, &sliding];
    let strains: [fn(&mut Engine, usize); 2] =
        [|engine, _| engine.is_strained = true, |engine, dice| engine.is_strained = dice % 4 == 0];
    let runs = itertools::iproduct!(SHAPES.into_iter().chain(more), crate::seeds(1), strains);
    for ((query, seed, strain), has_siblings) in itertools::iproduct!(runs, [true, false]) {
        compare_under(seed, query, has_siblings, strain);
    }
}
