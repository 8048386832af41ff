//! Views that are filled over many epochs while their sources change, and views whose rows expire.

use std::time::Duration;

use tidemark_base::Code;
use tidemark_catalog::{Change, Refill};
use tidemark_sql::Zone;

use crate::halvard::time;
use crate::world::World;
use crate::{schema, shapes};

const MINUTE: Duration = Duration::from_secs(60);

/// Runs epochs until the cohort that is being filled serves its views, and returns how many.
fn fill(world: &mut World) -> usize {
    world.engine.keep_history_for_fill();
    let mut epochs = 0;
    while world.engine.catalog.is_filling() {
        shapes::epoch(world);
        epochs += 1;
    }
    epochs
}

/// Creates views in one cohort, whose history comes a little at a time.
fn create_slowly(world: &mut World, views: &[(String, String)]) -> usize {
    start_creating(world, views);
    fill(world)
}

pub fn start_creating(world: &mut World, views: &[(String, String)]) {
    let engine = &mut world.engine;
    for (name, query) in views {
        let view = engine.planner.define(&engine.catalog, name, query, Zone::UTC).unwrap();
        engine.catalog = engine.catalog.altered(Change::Create(view)).unwrap();
    }
    engine.catalog.start_fill(engine.now, &[], |_| Refill::Dear, &Default::default()).unwrap();
    engine.keep_history_for_fill();
}

#[test]
pub fn views_that_are_filled_in_slices_match_their_queries() {
    for seed in crate::seeds(1) {
        let mut world = shapes::world(seed);
        (0..3).for_each(|_| shapes::epoch(&mut world));
        let (mut of_tables, mut of_views, mut copies) = (Vec::new(), Vec::new(), Vec::new());
        for (name, query) in shapes::views(&mut world) {
            match world.engine.planner.define(&world.engine.catalog, name, query, Zone::UTC) {
                Err(error) if error.code == Code::UNDEFINED_TABLE => of_views.push((name, query)),
                _ => {
                    of_tables.push((name.to_owned(), query.to_owned()));
                    copies.push((format!("all_of_{name}"), format!("SELECT * FROM {name}")));
                }
            }
        }
        assert!(create_slowly(&mut world, &of_tables) > 1);
        // These import every kind of stored vertex.
        assert!(create_slowly(&mut world, &copies) > 1);
        of_views.iter().for_each(|(name, query)| world.create_view(name, query));
        shapes::epoch(&mut world);
        let engine = &mut world.engine;
        engine.catalog = engine.catalog.successor();
        // These are more views than a merge would gather today.
        let expired = tidemark_catalog::Expired { is_before_format_4: true, ..Default::default() };
        engine.catalog.start_merge(engine.now, &[], |_| Refill::Cheap, &expired).unwrap();
        fill(&mut world);
        assert_eq!(world.engine.catalog.cohorts.len(), 1);
    }
}

/// A stream `s`, a table `t`, and views of them with a `bucket` and a retention in minutes.
pub fn world_with(views: &[(&str, Option<u32>, &str)]) -> World {
    seeded_world_with(3, views)
}

pub fn seeded_world_with(seed: u64, views: &[(&str, Option<u32>, &str)]) -> World {
    let mut world = World::new(seed);
    let script = "CREATE TABLE t (k int PRIMARY KEY, team int, bucket timestamptz);
                  CREATE TABLE s (ts timestamptz, k int, n int)";
    schema::tables(script).into_iter().for_each(|table| world.create_table(table));
    for (name, minutes, query) in views {
        let mut view =
            world.engine.planner.define(&world.engine.catalog, name, query, Zone::UTC).unwrap();
        view.time_column = view.columns.iter().position(|column| column.name == "bucket");
        view.retention = minutes.map(|minutes| (MINUTE * minutes).into());
        world.engine.create(view);
    }
    world
}

/// Rows of now and of long ago, and a changed row of the table.
fn minute(world: &mut World) {
    let (now, mut random) = (world.engine.now.0, world.random.fork());
    let mut row = |age_s: i64| {
        vec![time(now - age_s * 1_000_000), random.i32(0..8).into(), random.i32(0..9).into()]
    };
    world.insert("s", (0..40).map(|age| row(age * age)).collect());
    world.insert("t", vec![vec![random.i32(0..8).into(), random.i32(0..3).into(), time(now)]]);
    world.commit_and_check(MINUTE);
}

pub const BY_MINUTE: &str = "SELECT k, date_trunc('minute', ts) AS bucket, count(*) AS c, max(n) AS most FROM s GROUP BY 1, 2";

#[test]
fn a_views_expired_rows_are_hidden_and_its_state_stops_growing() {
    let by_team = "SELECT team, date_bin('2 minutes', ts, '2000-01-01') AS bucket, sum(n) AS total, min(n) AS least
                   FROM s JOIN t USING (k) GROUP BY 1, 2";
    let mut world = world_with(&[
        ("by_minute", Some(5), BY_MINUTE),
        ("busy", Some(9), &format!("{BY_MINUTE} HAVING count(*) > 1")),
        ("by_team", Some(7), by_team),
        ("rows", Some(3), "SELECT n, ts AS bucket FROM s"),
        ("of_table", Some(4), "SELECT bucket, max(team) AS most FROM t GROUP BY 1"),
    ]);
    let mut entries = Vec::new();
    for _ in 0..50 {
        minute(&mut world);
        entries.push(world.engine.stored_entries());
    }
    assert!(world.always_empty().is_empty());
    assert!(entries[49] < entries[19] * 5 / 4, "{entries:?}");
    assert!(world.engine.row_counts[&world.engine.id("rows")] < 50);
}

#[test]
pub fn windows_tops_and_sliding_views_expire_and_catch_up_in_any_order() {
    let ranked = format!(
        "SELECT *, rank() OVER (PARTITION BY bucket ORDER BY c) AS r,
           sum(c) OVER (PARTITION BY k ORDER BY bucket) AS running FROM ({BY_MINUTE}) m"
    );
    let top = "SELECT bucket, n FROM (SELECT n, date_trunc('minute', ts) AS bucket, row_number()
               OVER (PARTITION BY date_trunc('minute', ts) ORDER BY n DESC) AS r FROM s) x WHERE r <= 3";
    let latest = "SELECT DISTINCT ON (k) k, ts AS bucket, n FROM s ORDER BY k, ts DESC, n";
    let sliding = "SELECT team, date_trunc('minute', ts) AS bucket, sum(n) AS total
                   FROM s JOIN t USING (k) WHERE ts < now() - interval '90 seconds' GROUP BY 1, 2";
    let lately = "SELECT k, count(*) FILTER (WHERE ts > now() - interval '3 minutes') AS c,
                  max(n) AS most FROM s GROUP BY 1";
    for seed in crate::seeds(1) {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut kept = || Some(random.u32(3..8));
        let mut world = seeded_world_with(
            seed,
            &[
                ("ranked", kept(), &ranked),
                ("top", kept(), top),
                ("latest", kept(), latest),
                ("sliding", kept(), sliding),
                ("lately", None, lately),
            ],
        );
        // No row of the stream can be read again, as if it had expired.
        (world.engine.history, world.engine.is_strained) = (None, true);
        for _ in 0..4 {
            (0..world.random.u8(1..7)).for_each(|_| minute(&mut world));
            world.catch_up_and_check();
        }
        assert_eq!(world.always_empty(), [""; 0]);
        // A split of the partitions ends only while no view is behind.
        world.engine.is_strained = false;
        (0..20).for_each(|_| minute(&mut world));
    }
}

#[test]
fn groups_that_a_view_without_retention_shares_are_kept() {
    let mut world = world_with(&[("brief", Some(2), BY_MINUTE), ("lasting", None, BY_MINUTE)]);
    (0..8).for_each(|_| minute(&mut world));
    let before = world.engine.stored_entries();
    world.engine.drop("lasting");
    minute(&mut world);
    assert!(world.engine.stored_entries() < before / 4);
}

#[test]
fn a_view_keeps_what_the_expired_rows_of_another_gave_it() {
    for is_one_cohort in [false, true] {
        let mut world = world_with(&[("by_minute", Some(3), BY_MINUTE)]);
        world.create_view("total", "SELECT sum(c)::int AS c FROM by_minute");
        if is_one_cohort {
            let engine = &mut world.engine;
            engine.catalog =
                engine.catalog.with(Change::Truncate(vec![engine.id("s")]), |_| true).unwrap();
        }
        let served = world.engine.catalog.cohorts.len();
        assert_eq!(served, if is_one_cohort { 1 } else { 2 });
        for minute in 1..=30 {
            let row =
                |age_s: i64| vec![time(world.engine.now.0 - age_s * 1_000_000), 1.into(), 1.into()];
            // The last is too late for its bucket.
            world.insert("s", vec![row(0), row(60), row(600)]);
            world.engine.commit(MINUTE);
            assert_eq!(world.show("total"), (2 * minute).to_string());
        }
        assert!(world.engine.stored_entries() < 15);
        world.create_view("late", "SELECT count(*) AS c FROM by_minute");
        world.engine.commit(Duration::ZERO);
        assert_eq!([world.show("late"), world.show("total")], ["3", "60"]);
    }
}
