//! Views that are replaced under a reader, which keeps its state, while rows wait.

use std::time::Duration;

use tidemark_base::Budget;
use tidemark_catalog::{Change, Expired, Refill};
use tidemark_dataflow::Limits;
use tidemark_sql::Zone;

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

#[test]
fn a_replacement_is_measured_by_a_sample_and_refused_if_its_exchange_is_too_much() {
    let sampling = Limits { cpu: Duration::ZERO, ..Limits::default() };
    for lacking in [
        Limits { longest_step: Duration::ZERO, ..sampling.clone() },
        Limits { memory: Budget::new("tests", 1 << 20), ..sampling.clone() },
    ] {
        let mut world =
            cases::world_with(&[("source", "SELECT n, count(*) AS c FROM s GROUP BY 1")]);
        world.engine.shares_cohort = false;
        world.create_view("reader", "SELECT sum(c) AS c FROM source");
        cases::append(&mut world, (0..4000).map(|n| (n % 2, n)));
        world.commit_and_check(SECOND);
        begin_replacement(&mut world, "SELECT n, count(*) AS c FROM s WHERE k > 0 GROUP BY 1");
        world.engine.limits = lacking;
        for _ in 0..30 {
            world.engine.commit(SECOND);
            assert!(!world.engine.has_filled());
        }
        world.engine.limits = sampling.clone();
        world.engine.commit(SECOND);
        assert!(world.engine.has_filled());
        world.engine.limits = Limits::default();
        world.engine.catch_up();
        assert_eq!(world.show("reader"), "2000");
    }
}
