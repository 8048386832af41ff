//! A view's own retention must take no row that is still needed, and give none back.

use std::time::Duration;

use tidemark_catalog::{Change, Relation};

use crate::halvard::time;
use crate::life::{start_creating, world_with};
use crate::world::{START, World};

const MINUTE: Duration = Duration::from_secs(60);
const SUMS: &str = "SELECT bucket, sum(team) AS total FROM t GROUP BY 1";
const QUOTIENT: &str = "SELECT bucket, count(*) AS n FROM t GROUP BY 1 HAVING 10 / sum(team) > 0";
const DIVISION_BY_ZERO: &str = "22012";

/// Writes a row of `t` whose time is so many minutes after the start.
pub fn put(world: &mut World, k: i32, team: i32, minutes: i64) {
    world.insert("t", vec![vec![k.into(), team.into(), time(START.0 + minutes * 60_000_000)]]);
}

pub fn remove(world: &mut World, k: i32) {
    world.delete("t", |row| row[0] == k.into());
}

/// Commits epochs a minute apart, in none of which a fill ends.
pub fn pass(world: &mut World, minutes: u32) {
    for _ in 0..minutes {
        world.engine.keep_history_for_fill();
        world.engine.commit(MINUTE);
    }
}

pub fn finish_fill(world: &mut World) {
    while world.engine.catalog.is_filling() {
        world.engine.commit(Duration::ZERO);
    }
}

#[test]
fn a_key_that_gets_a_fresh_row_as_its_old_one_is_swept_keeps_it_and_counts_once() {
    let mut world = world_with(&[("online", Some(4), "SELECT k, team, bucket FROM t")]);
    (0..20).for_each(|k| put(&mut world, k, 1, 0));
    world.commit_and_check(MINUTE);
    (0..10).for_each(|k| put(&mut world, k, 2, 5));
    world.commit_and_check(4 * MINUTE);
    assert_eq!(world.show("online").split(", ").count(), 10);
    assert_eq!(world.engine.row_counts[&world.engine.id("online")], 10);
}

#[test]
fn a_view_heals_though_the_row_that_fails_it_has_passed_its_retention() {
    let last_step = "SELECT bucket, 10 / sum(team) AS n FROM t GROUP BY 1";
    for query in [QUOTIENT, last_step] {
        let mut world = world_with(&[("v", Some(3), query)]);
        put(&mut world, 1, 0, 0);
        put(&mut world, 2, 10, 99);
        put(&mut world, 3, 10, 0);
        put(&mut world, 4, -10, 0);
        pass(&mut world, 9);
        assert_eq!(world.show("v"), DIVISION_BY_ZERO);
        remove(&mut world, 4);
        world.commit_and_check(MINUTE);
        // Its retention then goes on.
        pass(&mut world, 2);
        assert_eq!(world.engine.row_counts[&world.engine.id("v")], 1);
    }
}

#[test]
fn a_view_heals_of_a_row_that_expired_in_its_backlog() {
    let mut world = world_with(&[("v", Some(3), QUOTIENT)]);
    pass(&mut world, 1);
    world.engine.alter(Change::Pause(world.engine.id("v")));
    put(&mut world, 1, 0, 0);
    put(&mut world, 2, 10, 99);
    pass(&mut world, 9);
    world.engine.catch_up();
    assert_eq!(world.show("v"), DIVISION_BY_ZERO);
    remove(&mut world, 1);
    world.commit_and_check(MINUTE);
}

#[test]
fn a_failing_view_heals_after_it_gets_a_first_or_shorter_retention() {
    for minutes in [None, Some(60)] {
        let mut world = world_with(&[("v", minutes, QUOTIENT)]);
        put(&mut world, 1, 0, -30);
        put(&mut world, 2, 10, 99);
        pass(&mut world, 2);
        let old = Relation::clone(world.engine.catalog.find("v").unwrap());
        let (same_as, view) = (Some(old.id), Relation { retention: Some(MINUTE.into()), ..old });
        world.engine.alter(Change::Redefine { view, same_as, forgets_expired: false });
        pass(&mut world, 2);
        assert_eq!(world.show("v"), DIVISION_BY_ZERO);
        remove(&mut world, 1);
        world.commit_and_check(MINUTE);
    }
}

#[test]
fn a_new_reader_heals_of_a_row_that_expired_while_it_was_filled() {
    let mut world = world_with(&[("minutes", Some(6), SUMS)]);
    put(&mut world, 1, 0, 0);
    pass(&mut world, 1);
    start_creating(&mut world, &[("v".into(), "SELECT sum(10 / total) FROM minutes".into())]);
    while !world.engine.has_filled() {
        world.engine.commit(Duration::ZERO);
    }
    pass(&mut world, 9);
    finish_fill(&mut world);
    assert_eq!(world.show("v"), DIVISION_BY_ZERO);
    put(&mut world, 1, 2, 0);
    pass(&mut world, 1);
    assert_eq!(world.show("v"), "5");
}

#[test]
fn a_reader_that_is_being_filled_does_not_thaw_its_sources_expired_rows() {
    let mut world = world_with(&[("minutes", Some(3), SUMS)]);
    world.create_view("ratio", "SELECT sum(10 / total) FROM minutes");
    put(&mut world, 1, 2, 0);
    put(&mut world, 2, 5, 4);
    pass(&mut world, 5);
    start_creating(&mut world, &[("bills".into(), "SELECT sum(total) FROM minutes".into())]);
    put(&mut world, 3, 100, 0);
    pass(&mut world, 1);
    remove(&mut world, 1);
    pass(&mut world, 1);
    finish_fill(&mut world);
    assert_eq!(["bills", "ratio"].map(|it| world.show(it)), ["5", "7"]);
}

#[test]
fn a_bad_row_that_comes_late_fails_no_view() {
    let rollup = "SELECT date_trunc('minute', ts) AS bucket, team, sum(100 / n) AS total
                  FROM s JOIN t USING (k) GROUP BY 1, 2";
    let keyed = "SELECT bucket, max(team) AS most, sum(100 / team) AS total FROM t GROUP BY 1";
    for query in [rollup, keyed] {
        let mut world = world_with(&[("v", Some(3), query)]);
        put(&mut world, 1, 1, 99);
        world.insert("s", vec![vec![time(START.0 * 2), 1.into(), 5.into()]]);
        pass(&mut world, 9);
        let before = world.show("v");
        put(&mut world, 2, 0, 0);
        world.insert("s", vec![vec![time(START.0), 1.into(), 0.into()]]);
        pass(&mut world, 1);
        assert_eq!(world.show("v"), before, "{query}");
        remove(&mut world, 2);
        pass(&mut world, 1);
        assert_eq!(world.show("v"), before, "{query}");
    }
}

#[test]
fn a_suspended_reader_keeps_a_bucket_that_failed_its_source_and_was_mended_after_it_expired() {
    for suspended in ["archive", "minutes"] {
        let query = "SELECT bucket, 100 / min(team) AS amps FROM t GROUP BY 1";
        let mut world = world_with(&[("minutes", Some(3), query)]);
        world.create_view("archive", "SELECT amps FROM minutes");
        put(&mut world, 1, 1, 0);
        pass(&mut world, 1);
        world.engine.alter(Change::Pause(world.engine.id(suspended)));
        put(&mut world, 2, 0, 0);
        pass(&mut world, 6);
        remove(&mut world, 2);
        pass(&mut world, 2);
        world.engine.catch_up();
        // All have caught up without error, so this comes too late.
        put(&mut world, 3, 50, 1);
        pass(&mut world, 1);
        assert_eq!(world.show("archive"), "100", "{suspended} was suspended");
    }
}

#[test]
fn a_keyed_table_frees_its_expired_rows_and_its_view_keeps_them() {
    use tidemark_catalog::{Column, ColumnType, Kind};
    let columns = vec![Column::new("ts", ColumnType::TimestampTz, false)];
    let mut reads = Relation::new("reads", columns, Kind::Keyed { primary_key: vec![0] });
    (reads.time_column, reads.retention) = (Some(0), Some((3 * MINUTE).into()));
    let mut world = World::new(1);
    world.create_table(reads);
    world.create_view("v", "SELECT count(*) FROM reads");
    for _ in 0..2 {
        world.insert("reads", (0..1000).map(|n| vec![time(START.0 + n)]).collect());
        pass(&mut world, 1);
    }
    assert!(world.engine.stored_entries() > 1000);
    pass(&mut world, 3);
    // One that its gateway still took for fresh.
    world.insert("reads", vec![vec![time(START.0)]]);
    pass(&mut world, 2);
    assert!(world.engine.stored_entries() < 50);
    assert_eq!(world.show("v"), "1000");
}

#[test]
fn a_write_is_rejected_whole_if_a_keyed_row_that_it_read_has_expired() {
    use tidemark_catalog::{Column, ColumnType, Kind};
    let columns = ["sent", "ts"].map(|name| Column::new(name, ColumnType::TimestampTz, false));
    let mut reads = Relation::new("reads", columns.into(), Kind::Keyed { primary_key: vec![0, 1] });
    (reads.time_column, reads.retention) = (Some(1), Some((600 * MINUTE).into()));
    let row = |minutes: i64| vec![time(START.0), time(START.0 + minutes * 60_000_000)];
    // No sweep is due in either case, so the row is still stored.
    for (minutes, count, rejections) in [(1, "0", 0), (10, "2", 1)] {
        let mut world = World::new(1);
        world.create_table(reads.clone());
        world.create_view("v", "SELECT count(*) FROM reads");
        world.insert("reads", vec![row(-595), row(0)]);
        pass(&mut world, 1);
        world.delete("reads", |_| true);
        world.engine.commit(minutes * MINUTE);
        assert_eq!((world.show("v").as_str(), world.engine.rejected.len()), (count, rejections));
    }
}
