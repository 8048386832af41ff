//! A failure stops a retention's clock for as long as it lasts, and no longer for a suspension.

use std::time::Duration;

use tidemark_catalog::{Change, Omission};

use crate::expiry::{put, remove};
use crate::halvard::time;
use crate::lateness::catch_up_and_compare;
use crate::life::seeded_world_with;
use crate::world::World;

const MINUTE: Duration = Duration::from_secs(60);
const BAD: i32 = 99;

/// Commits epochs a minute apart, and revises the holds after each as the meta group does.
fn pass(world: &mut World, minutes: u32) {
    let engine = &mut world.engine;
    for _ in 0..minutes {
        engine.commit(MINUTE);
        let (ran, expired_at) = (engine.catalog.clone(), engine.now);
        let missing = ran.missing_holds(&engine.errors);
        let needless = ran.needless_holds(&ran, &engine.errors);
        engine.catalog = ran.successor();
        engine.catalog.revise_holds(&missing, &needless, Omission { expired_at, ends: vec![] });
    }
}

/// `v` keeps three minutes of a total, and is read by `running` and `resting`.
fn with_readers(seed: u64, total: &str, resting: &str) -> World {
    let query = format!("SELECT bucket, {total} AS total FROM t GROUP BY 1");
    let mut world = seeded_world_with(seed, &[("v", Some(3), &query)]);
    world.engine.shares_cohort = seed.is_multiple_of(2);
    world.create_view("running", "SELECT sum(total) FROM v");
    world.create_view("resting", resting);
    world
}

fn suspend(world: &mut World, view: &str) {
    world.engine.alter(Change::Pause(world.engine.id(view)));
}

#[test]
fn a_view_that_has_healed_drops_late_changes_whichever_view_is_suspended() {
    for (seed, suspended) in [(0, "resting"), (1, "resting"), (0, "v"), (1, "v")] {
        let mut world = with_readers(seed, "sum(100 / team)", "SELECT total + 0 FROM v");
        put(&mut world, 1, 100, 0);
        pass(&mut world, 1);
        suspend(&mut world, suspended);
        // The second failure must not let out the late change that followed the first.
        for (late, at) in [(2, 0), (3, 9)] {
            put(&mut world, BAD, 0, at);
            pass(&mut world, 1);
            remove(&mut world, BAD);
            pass(&mut world, 7);
            put(&mut world, late, 1, 0);
            pass(&mut world, 1);
        }
        world.engine.catch_up();
        let readers = ["running", "resting"].map(|it| world.show(it));
        assert_eq!(readers, ["1", "1"], "{suspended} was suspended");
        assert_eq!(world.engine.doubted, [].into());
    }
}

#[test]
fn readers_of_a_view_that_fails_now_and_then_count_what_they_would_have_without_a_suspension() {
    compare_with_unbroken("sum(100 / team)", None, ["resting", "v"]);
}

#[test]
fn a_suspension_changes_no_count_beside_a_running_reader_that_fails_now_and_then() {
    compare_with_unbroken("min(team)", Some("SELECT sum(100 / total) FROM v"), ["resting"; 2]);
}

/// Gives two worlds late rows and a bad one that comes and goes. One has either view `suspended`.
fn compare_with_unbroken(total: &str, third_reader: Option<&str>, suspended: [&str; 2]) {
    for seed in crate::seeds(8) {
        let resting = "SELECT bucket, rank() OVER (ORDER BY total) FROM v";
        let mut worlds = [(); 2].map(|()| with_readers(seed, total, resting));
        if let Some(query) = third_reader {
            for world in &mut worlds {
                world.create_view("ratio", query);
            }
        }
        let (mut random, mut fails) = (fastrand::Rng::with_seed(seed), false);
        for minute in 1..=90 {
            let is_due = minute % 30 == 0;
            if minute % 30 == 5 {
                suspend(&mut worlds[1], suspended[random.usize(..2)]);
            }
            let (k, team) = (random.i32(0..9), random.i32(1..9));
            let at = minute - random.i64(0..8);
            let flips = if is_due { fails } else { random.u8(..4) == 0 };
            for world in &mut worlds {
                put(world, k, team, at);
                match (flips, fails) {
                    (true, true) => remove(world, BAD),
                    (true, false) => put(world, BAD, 0, minute),
                    (false, _) => {}
                }
                pass(world, 1);
            }
            fails ^= flips;
            if is_due {
                catch_up_and_compare(&mut worlds, &format!("seed {seed} in minute {minute}"));
            }
        }
    }
}

#[test]
fn a_suspended_reader_that_fails_gets_its_correction_and_all_are_doubted_for_a_later_change() {
    for seed in 0..2 {
        let mut world = with_readers(seed, "sum(team)", "SELECT 100 / total FROM v");
        put(&mut world, 1, 0, 0);
        pass(&mut world, 1);
        suspend(&mut world, "resting");
        pass(&mut world, 6);
        put(&mut world, 1, 4, 0);
        pass(&mut world, 2);
        assert_eq!(world.show("running"), "4");
        assert_eq!(world.engine.doubted, [].into());
        put(&mut world, 2, 1, 0);
        pass(&mut world, 1);
        world.engine.catch_up();
        assert_eq!(world.show("resting"), "20");
        let readers = ["running", "resting"].map(|it| world.engine.id(it));
        assert_eq!(world.engine.doubted, readers.into());
    }
}

#[test]
fn a_running_reader_that_fails_lets_in_no_row_that_expired_since_a_sibling_was_suspended() {
    for (seed, is_late_first) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut world = with_readers(seed, "sum(team)", "SELECT total FROM v WHERE total > 0");
        world.create_view("ratio", "SELECT sum(100 / total) FROM v");
        suspend(&mut world, "resting");
        put(&mut world, 1, 1, 0);
        pass(&mut world, 7);
        is_late_first.then(|| put(&mut world, 2, 10, 0));
        pass(&mut world, 1);
        put(&mut world, BAD, 0, 9);
        pass(&mut world, 3);
        put(&mut world, 3, 100, 0);
        pass(&mut world, 5);
        remove(&mut world, BAD);
        pass(&mut world, 2);
        world.engine.catch_up();
        assert_eq!(["running", "resting", "ratio"].map(|it| world.show(it)), ["1", "1", "100"]);
        assert_eq!(world.engine.doubted, [].into());
    }
}

#[test]
fn an_error_of_a_readers_other_source_lets_out_no_late_change() {
    for (seed, suspended) in [(0, "resting"), (1, "resting"), (0, "priced"), (1, "priced")] {
        let mut world = with_readers(seed, "sum(team)", "SELECT total + 0 FROM v");
        world.create_view("ratio", "SELECT sum(100 / n) AS ratio FROM s");
        world.create_view("priced", "SELECT total, ratio FROM v, ratio");
        suspend(&mut world, suspended);
        put(&mut world, 1, 1, 0);
        pass(&mut world, 7);
        put(&mut world, 2, 100, 0);
        pass(&mut world, 1);
        world.insert("s", vec![vec![time(world.engine.now.0), 1.into(), 0.into()]]);
        pass(&mut world, 3);
        world.engine.catch_up();
        pass(&mut world, 3);
        assert_eq!(world.show("priced"), "22012");
        assert_eq!(["running", "resting"].map(|it| world.show(it)), ["1", "1"], "{suspended}");
        assert_eq!(world.engine.doubted, [].into());
    }
}

#[test]
fn a_reader_that_fails_as_it_catches_up_is_doubted_for_a_row_that_had_expired_by_then() {
    for seed in 0..2 {
        let mut world = with_readers(seed, "sum(team)", "SELECT 100 / total FROM v");
        suspend(&mut world, "resting");
        put(&mut world, 1, 1, 0);
        pass(&mut world, 7);
        put(&mut world, BAD, 0, 9);
        pass(&mut world, 1);
        world.engine.catch_up();
        pass(&mut world, 8);
        // The row to blame has expired only since the failure.
        put(&mut world, BAD, 4, 9);
        put(&mut world, BAD + 1, 0, 10);
        pass(&mut world, 2);
        assert_eq!(world.engine.doubted, [].into());
        put(&mut world, 2, 1, 0);
        pass(&mut world, 1);
        assert!(world.engine.doubted.contains(&world.engine.id("resting")));
    }
}

#[test]
fn readers_are_right_or_doubted_after_a_late_bad_row_while_one_is_suspended() {
    for total in ["sum(100 / team)", "100 / min(team)"] {
        for (seed, at) in [(0, 0), (1, 0), (0, 1), (1, 1)] {
            let mut world = with_readers(seed, total, "SELECT total + 0 FROM v");
            suspend(&mut world, "resting");
            put(&mut world, 1, 100, 0);
            pass(&mut world, 7);
            put(&mut world, BAD, 0, at);
            pass(&mut world, 7);
            put(&mut world, 2, 1, 7);
            pass(&mut world, 1);
            remove(&mut world, BAD);
            pass(&mut world, 1);
            world.engine.catch_up();
            for reader in ["running", "resting"] {
                let is_doubted = world.engine.doubted.contains(&world.engine.id(reader));
                assert!(is_doubted || world.show(reader) == "1", "{reader} of {total}");
            }
        }
    }
}
