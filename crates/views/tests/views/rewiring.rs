//! Views that are replaced under a reader, which keeps its state, while rows wait.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Timestamp, release};
use tidemark_catalog::{
    Catalog, Change, Column, ColumnType, Expired, Kind, PlanReport, Refill, Relation,
};
use tidemark_dataflow::Limits;
use tidemark_sql::Zone;
use tidemark_views::Planner;

use crate::world::World;
use crate::{backlogs, cases, deferral};

const SECOND: Duration = Duration::from_secs(1);

/// Fills a view to take the place of `source` in the next epoch, as if `reader` had history.
fn fill_replacement(world: &mut World, query: &str, mut write: impl FnMut(&mut World)) {
    begin_replacement(world, query);
    while !world.engine.has_filled() {
        write(world);
        world.engine.commit(SECOND);
    }
}

fn begin_replacement(world: &mut World, query: &str) {
    let engine = &mut world.engine;
    let view = engine.planner.define(&engine.catalog, "source", query, Zone::UTC).unwrap();
    let home = engine.catalog.home(engine.id("reader")).unwrap();
    let expired = Expired { sources: [(home, engine.id("source"))].into(), ..Expired::default() };
    let change = Change::Redefine { view, same_as: None, forgets_expired: false };
    engine.catalog = engine.catalog.altered_given(change, &expired).unwrap();
    let cohort = engine.catalog.start_fill(engine.now, &[], |_| Refill::Dear, &expired).unwrap();
    assert_eq!(engine.catalog.rewirings(engine.catalog.members(cohort)).len(), 1);
    engine.keep_history_for_fill();
}

#[test]
fn a_reader_loses_the_deferred_rows_of_the_old_view_and_gains_those_of_the_new_one_once() {
    let sums = "SELECT k, sum(x) AS x FROM s WHERE x > 9 GROUP BY 1";
    let untame = "SELECT k, sum(x) / 2 AS x FROM s WHERE x > 9 GROUP BY 1";
    let latest = "SELECT DISTINCT ON (k) k, x FROM s WHERE x > 9 ORDER BY k, ts DESC, x";
    // With a twin, the old view's vertex and its mirror outlive it.
    for (query, has_twin) in
        [sums, untame, latest].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut world, next) = (deferral::world(1, "", false), query.replace("> 9", "> 99"));
        let total = |of: &str| format!("SELECT count(*) AS n, sum(x) AS x FROM {of}");
        world.create_view("source", query);
        if has_twin {
            world.create_view("twin", query);
        }
        world.engine.shares_cohort = false;
        if has_twin {
            world.create_view("of_twin", &total("twin"));
        }
        world.create_view("reader", &total("source"));
        world.create_view("expected", &total(&format!("({next}) AS next")));
        let write = |world: &mut World| deferral::write(world, 40, 300);
        for _ in 0..3 {
            write(&mut world);
            world.commit_and_check(SECOND);
        }
        fill_replacement(&mut world, &next, write);
        assert!(world.engine.defers("source"));
        for elapsed in [1, 1, 100, 100] {
            write(&mut world);
            world.engine.commit(elapsed * SECOND);
            assert_eq!(world.show("reader"), world.show("expected"), "{query}");
        }
    }
}

#[test]
fn a_write_that_the_new_view_queues_in_its_first_epoch_reaches_the_reader_once() {
    let query = |extra: i32| {
        format!("SELECT id, sum(f) + {extra} AS f, repeat('x', max(n)) AS seal FROM t GROUP BY 1")
    };
    let mut world = backlogs::with_little_room(&[("source", &query(0))]);
    world.engine.shares_cohort = false;
    world.create_view("reader", "SELECT sum(f) AS f, max(length(seal)) AS longest FROM source");
    (0..100).for_each(|id| cases::put(&mut world, id, Some(1), 1.0));
    world.commit_and_check(SECOND);
    fill_replacement(&mut world, &query(2), |_| {});
    (0..100).for_each(|id| cases::put(&mut world, id, Some(20_000), 6.0));
    world.engine.commit(SECOND);
    assert!(world.engine.backlogs.contains_key(&world.engine.id("source")));
    world.engine.catch_up();
    assert_eq!(world.show("reader"), "800 20000");
}

/// A view of 4,000 groups under a reader, and a replacement of it that has begun.
fn large_replacement() -> World {
    let mut world = cases::world_with(&[("source", "SELECT n, count(*) AS c FROM s GROUP BY 1")]);
    let next = "SELECT n, count(*) + 1 AS c FROM s WHERE k > 0 GROUP BY 1";
    world.engine.shares_cohort = false;
    world.create_view("reader", "SELECT sum(c) AS c, sum(n) AS n FROM source");
    world
        .create_view("expected", &format!("SELECT sum(c) AS c, sum(n) AS n FROM ({next}) AS next"));
    cases::append(&mut world, (0..4000).map(|n| (n % 2, n)));
    world.commit_and_check(SECOND);
    // Any task that read a partition's groups at once would now fail.
    world.engine.limits = Limits { unmetered_entries: 256, ..Limits::default() };
    begin_replacement(&mut world, next);
    world
}

fn finish_under_writes(world: &mut World) {
    for epoch in 0.. {
        let has_filled = world.engine.has_filled();
        cases::append(world, (0..20).map(|n| (1, (epoch * 7 + n * 211) % 4100)));
        world.engine.commit(SECOND);
        if has_filled {
            break;
        }
    }
    world.engine.catch_up();
    assert_eq!(world.show("reader"), world.show("expected"));
}

#[test]
fn a_reader_gets_a_large_replacement_in_slices() {
    finish_under_writes(&mut large_replacement());
}

#[test]
fn a_handover_starts_over_with_its_fill() {
    let mut world = large_replacement();
    let (cohort, _) = world.engine.catalog.fillings().next().unwrap();
    while !world.engine.has_filled() {
        world.engine.commit(SECOND);
    }
    let (engine, expired) = (&mut world.engine, Expired::default());
    engine.catalog = engine.catalog.successor();
    engine.catalog.abandon_fill(cohort);
    engine.catalog.start_fill(engine.now, &[], |_| Refill::Dear, &expired).unwrap();
    engine.keep_history_for_fill();
    finish_under_writes(&mut world);
}

/// Lets the new view take over although no epoch has read either view, as after an upgrade.
fn take_over_early(limits: Limits) {
    let mut world = large_replacement();
    let (cohort, _) = world.engine.catalog.fillings().next().unwrap();
    while world.engine.has_history_left() {
        world.engine.commit(SECOND);
    }
    let engine = &mut world.engine;
    (engine.catalog, engine.limits) = (engine.catalog.successor(), limits);
    engine.catalog.finish_fill(cohort, engine.now);
    finish_under_writes(&mut world);
}

#[test]
fn what_no_handover_has_queued_comes_with_the_new_view() {
    take_over_early(Limits::default());
}

#[test]
#[cfg(debug_assertions)]
#[should_panic = "nothing bounds that"]
fn a_debug_build_fails_a_task_that_scans_without_a_bound() {
    take_over_early(Limits { unmetered_entries: 256, ..Limits::default() });
}

/// A catalog in which format 4 has replaced a view under a reader that has history from a stream.
fn rewired_in_format_4(had_retention: bool) -> Catalog {
    let define = |catalog: &Catalog, name, query| {
        let view = Planner::default().define(catalog, name, query, Zone::UTC).unwrap();
        Relation { reviewed_in: 4, ..view }
    };
    let columns = [("ts", ColumnType::TimestampTz), ("k", ColumnType::Int)];
    let columns = columns.map(|(name, of)| Column::new(name, of, true)).into();
    let mut table = Relation::new("s", columns, Kind::Stream { shard_by: None });
    (table.time_column, table.retention) = (Some(0), had_retention.then(|| SECOND.into()));
    let mut catalog = Catalog::default().altered(Change::Create(table)).unwrap();
    for (name, query) in [
        ("source", "SELECT k, count(*) AS n FROM s GROUP BY k"),
        ("reader", "SELECT n, count(*) FROM s JOIN source USING (k) GROUP BY n"),
    ] {
        catalog = catalog.with(Change::Create(define(&catalog, name, query)), |_| true).unwrap();
    }
    let graphs = Planner::default().report(&catalog).unwrap().unwrap().graphs;
    catalog.record(&PlanReport { graphs, ..PlanReport::default() });
    let [table, reader] = ["s", "reader"].map(|name| catalog.find(name).unwrap().id);
    catalog
        .relations
        .entry(table)
        .and_modify(|it| Arc::make_mut(it).retention = Some(SECOND.into()));
    let sources = [(catalog.home(reader).unwrap(), table)].into();
    let expired = Expired { sources, ..Expired::default() };
    let view = define(&catalog, "source", "SELECT k, 2 * count(*) AS n FROM s GROUP BY k");
    let change = Change::Redefine { view, same_as: None, forgets_expired: true };
    catalog = catalog.altered_given(change, &expired).unwrap();
    let cohort = catalog.start_fill(Timestamp(0), &[], |_| Refill::Dear, &expired).unwrap();
    catalog.finish_fill(cohort, Timestamp(0));
    catalog
}

#[test]
fn an_upgrade_fences_a_rewired_reader_only_if_it_has_the_old_views_operators() {
    for (had_retention, right) in [(true, &[][..]), (false, &["reader"])] {
        let catalog = release::applying(4, || rewired_in_format_4(had_retention));
        let fences = Planner::default().report(&catalog).unwrap().unwrap().fences;
        assert_eq!(Vec::from_iter(fences.keys().map(|id| &*catalog.relations[id].name)), right);
    }
}
