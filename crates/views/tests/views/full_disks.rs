//! An epoch without room stores next to nothing, and costs no view its right answer.

use std::time::Duration;

use tidemark_base::Code;

use crate::deferral::{self, move_keys, write};
use crate::expiry::put;
use crate::halvard::{change_tables, halvard};
use crate::life::world_with;
use crate::schema::{self, HALVARD_VIEWS};
use crate::world::World;

const SECOND: Duration = Duration::from_secs(1);
/// What one partition takes on full disks.
const ROOM_BYTES: usize = 4096;

/// Afterwards each view must be right, or say that it is behind.
fn commit_without_room(world: &mut World, elapsed: Duration) {
    world.engine.commit_without_room(elapsed);
    let (bytes, partitions) = (world.engine.costs.change_bytes, world.engine.state().1.len());
    assert!(bytes / partitions <= ROOM_BYTES, "{bytes} bytes in {partitions} partitions");
    for view in world.engine.backlogs.keys() {
        let name = &world.engine.catalog.relations[view].name;
        assert_eq!(world.engine.rows(name).unwrap_err().code, Code::RETRY);
    }
    world.engine.is_strained = true;
    world.check();
    world.engine.is_strained = false;
}

#[test]
fn views_that_follow_the_clock_fall_behind_and_catch_up() {
    for seed in crate::seeds(1) {
        let mut world = halvard(seed);
        for (name, query) in schema::views(HALVARD_VIEWS) {
            world.create_view(name, query);
        }
        change_tables(&mut world, 1200);
        world.engine.commit(SECOND);
        commit_without_room(&mut world, 400 * SECOND);
        assert!((1..150).contains(&world.engine.backlogs.len()));
        change_tables(&mut world, 100);
        world.catch_up_and_check();
    }
}

#[test]
fn rows_stay_deferred_whichever_of_their_views_are_dropped() {
    for seed in crate::seeds(2) {
        let mut world = deferral::world(seed, deferral::VIEWS, false);
        world.engine.shares_cohort = false;
        move_keys(&mut world, 1);
        let mut views = schema::views(deferral::VIEWS);
        world.random.shuffle(&mut views);
        for (name, _) in views.into_iter().filter(|(name, _)| *name != "by_minute") {
            for _ in 0..3 {
                write(&mut world, 40, 400);
                world.engine.commit(SECOND);
            }
            if world.engine.catalog.find(name).is_ok() {
                world.engine.drop(name);
            }
            commit_without_room(&mut world, SECOND);
            assert!(world.engine.defers("by_minute"), "dropping {name} has drained it");
        }
        world.commit_and_check(SECOND);
    }
}

#[test]
fn a_views_expired_rows_are_hidden_and_are_deleted_once_there_is_room() {
    let mut world = world_with(&[("online", Some(4), "SELECT k, team, bucket FROM t")]);
    let stored = |world: &World| world.engine.row_counts[&world.engine.id("online")];
    (0..20).for_each(|k| put(&mut world, k, 1, 0));
    world.commit_and_check(SECOND);
    commit_without_room(&mut world, 600 * SECOND);
    assert_eq!(stored(&world), 20);
    world.commit_and_check(SECOND);
    assert_eq!(stored(&world), 0);
}
