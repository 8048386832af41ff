//! Views that are stored period by period, or read from a join's state.

use std::time::Duration;

use datafusion::logical_expr::{Expr, ident, lit};
use tidemark_catalog::{Change, Refill};
use tidemark_sql::Zone;

use crate::backlogs::with_little_room;
use crate::cases::{append, world_with};
use crate::halvard::time;
use crate::world::{START, World};

const MINUTE: Duration = Duration::from_secs(60);
const PARTS: &str = "SELECT date_trunc('minute', ts) AS m, k, sum(n) AS n FROM s GROUP BY 1, 2";
const VIEWS: [(&str, &str); 4] = [
    ("parts", PARTS),
    ("totals", "SELECT date_trunc('minute', ts) AS m, sum(n) AS n FROM s GROUP BY 1"),
    ("shares", "SELECT t.m, k, t.n - p.n AS rest FROM totals t JOIN parts p ON p.m = t.m"),
    ("ranks", "SELECT m, k, rank() OVER (PARTITION BY m ORDER BY n) AS place FROM parts"),
];

/// How many rows a read decodes.
fn rows_read(world: &World, view: &str, filters: &[Expr]) -> usize {
    let ((plan, states), mut rows) = (world.engine.state(), 0);
    let (id, partitions) = (world.engine.id(view), states.len() as u32);
    let read = plan.read(id, &[0, 1, 2], filters, partitions, world.engine.now).unwrap();
    for partition in read.partitions() {
        let mut count = |batch: arrow::array::RecordBatch| (rows += batch.num_rows(), true).1;
        read.rows(&*states[partition.index()], &mut count).unwrap();
    }
    rows
}

#[test]
fn a_read_by_name_or_by_period_takes_only_its_rows() {
    let mut world = world_with(&VIEWS);
    for _ in 0..5 {
        append(&mut world, (0..40).map(|k| (k, k % 7)));
        world.commit_and_check(MINUTE);
    }
    let (k, minute) = (|| ident("k"), |number: i64| lit(time(START.0 + number * 60_000_000)));
    for view in ["shares", "ranks"] {
        let read = |filters: &[Expr]| rows_read(&world, view, filters);
        assert_eq!(read(&[k().eq(lit(31))]), 5);
        assert_eq!(read(&[k().in_list(vec![lit(0), lit(39), lit(50)], false)]), 10);
        assert_eq!(read(&[ident("m").eq(minute(2))]), 40);
        assert_eq!(read(&[ident("m").gt_eq(minute(3)), k().eq(lit(20))]), 2);
        assert_eq!(read(&[ident("m").eq(minute(1)), k().eq(lit(20))]), 1);
    }
}

#[test]
fn a_late_row_changes_every_share_with_a_few_entries() {
    let mut world = world_with(&VIEWS[..3]);
    world.engine.limits = Default::default();
    append(&mut world, (0..500).map(|k| (k, 1)));
    world.commit_and_check(MINUTE);
    world.insert("s", vec![vec![time(START.0), 7.into(), 1.into()]]);
    world.commit_and_check(MINUTE);
    let entries: usize = world.engine.costs.changes.values().map(|it| it.0).sum();
    assert!(entries < 10, "{entries} entries");
}

#[test]
fn shares_are_imported_while_a_change_of_their_total_is_half_done() {
    let mut world = with_little_room(&VIEWS[..3]);
    append(&mut world, (0..6000).map(|k| (k, 1)));
    world.catch_up_and_check();
    append(&mut world, [(3, 5)]);
    (0..4).for_each(|_| world.engine.commit(Duration::ZERO));
    let (engine, copy) = (&mut world.engine, "SELECT count(*) AS n, sum(rest) AS s FROM shares");
    assert!(engine.backlogs.contains_key(&engine.id("shares")));
    engine.shares_cohort = false;
    engine.create_view("at_once", copy).unwrap();
    let sliced = engine.planner.define(&engine.catalog, "sliced", copy, Zone::UTC).unwrap();
    engine.catalog = engine.catalog.altered(Change::Create(sliced)).unwrap();
    engine.catalog.start_fill(engine.now, &[], |_| Refill::Dear, &Default::default()).unwrap();
    engine.keep_history_for_fill();
    while engine.catalog.is_filling() {
        engine.commit(Duration::ZERO);
    }
    world.catch_up_and_check();
}

#[test]
fn a_row_changes_every_share_of_a_grand_total_with_a_few_entries() {
    let mut world = with_little_room(&[
        ("totals", "SELECT k, n, sum(n) OVER () AS total, count(*) OVER () AS rows FROM s"),
        ("wide", "SELECT k, n, sum(CAST(n AS bigint)) OVER () AS total FROM s"),
        (
            "shares",
            "SELECT k, n, f / nullif(sum(f) OVER (), 0) AS share
             FROM (SELECT k, n, CAST(n AS double precision) AS f FROM s) q",
        ),
    ]);
    append(&mut world, (0..6000).map(|k| (k, 1)));
    world.catch_up_and_check();
    for k in 0..3 {
        append(&mut world, [(k, 5)]);
        world.commit_and_check(MINUTE);
        assert_eq!(
            world.engine.backlogs,
            [].into(),
            "{}",
            world.engine.planner.explain_cohorts(&world.engine.catalog).unwrap()
        );
        let entries: usize = world.engine.costs.changes.values().map(|it| it.0).sum();
        assert!(entries < 60, "{entries} entries");
    }
    assert_eq!(rows_read(&world, "totals", &[ident("k").eq(lit(2))]), 2);
}
