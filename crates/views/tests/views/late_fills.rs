//! A reader that is being filled takes the changes that a served one does.

use std::time::Duration;

use tidemark_dataflow::Limits;

use crate::expiry::{finish_fill, pass, put, remove};
use crate::halvard::time;
use crate::lateness::{SHAPES, commit_alike, little_room, with_readers};
use crate::life::{start_creating, world_with};
use crate::world::{START, World};

const MINUTE: Duration = Duration::from_secs(60);
const SUMS: &str = "SELECT bucket, sum(team) AS total FROM t GROUP BY 1";

/// Starts the fill of `new`, and runs epochs so far apart until it has all its rows.
fn import(world: &mut World, query: &str, elapsed: Duration) {
    start_creating(world, &[("new".into(), query.into())]);
    while !world.engine.has_filled() {
        world.engine.commit(elapsed);
    }
}

/// Its view `minutes` shares its groups with one that keeps them, so they take late changes.
fn with_shared_source() -> World {
    world_with(&[("minutes", Some(3), SUMS), ("lasting", None, SUMS)])
}

#[test]
fn a_late_change_during_a_fill_reaches_the_view_and_all_its_readers() {
    for has_imported in [false, true] {
        let mut world = with_shared_source();
        let query = "SELECT sum(total) FROM minutes";
        world.create_view("served", query);
        put(&mut world, 1, 1, 0);
        pass(&mut world, 1);
        match has_imported {
            true => import(&mut world, query, Duration::ZERO),
            false => start_creating(&mut world, &[("new".into(), query.into())]),
        }
        pass(&mut world, 4);
        put(&mut world, 2, 10, 0);
        pass(&mut world, 1);
        assert!(world.show("minutes").ends_with(" 11"));
        finish_fill(&mut world);
        put(&mut world, 3, 100, 0);
        pass(&mut world, 1);
        assert_eq!(["minutes", "served", "new"].map(|it| world.show(it)), ["", "11", "11"]);
    }
}

#[test]
fn a_reader_that_fails_as_it_takes_over_gets_no_retraction_of_what_it_has_dropped() {
    let mut world = with_shared_source();
    put(&mut world, 1, 1, 4);
    pass(&mut world, 4);
    import(&mut world, "SELECT sum(total), sum(10 / total) AS n FROM minutes", Duration::ZERO);
    put(&mut world, 2, 100, 0);
    pass(&mut world, 1);
    put(&mut world, 3, 0, 5);
    pass(&mut world, 9);
    finish_fill(&mut world);
    assert_eq!(world.show("new"), "22012");
    (2..=3).for_each(|k| remove(&mut world, k));
    pass(&mut world, 1);
    assert_eq!(world.show("new"), "1 10");
}

#[test]
fn a_new_reader_heals_of_a_row_whose_match_its_fill_met_after_the_retention() {
    let mut world = world_with(&[("minutes", Some(3), SUMS)]);
    put(&mut world, 1, 0, 0);
    pass(&mut world, 1);
    import(&mut world, "SELECT sum(n / total) FROM minutes, s", Duration::ZERO);
    pass(&mut world, 9);
    world.insert("s", vec![vec![time(START.0), 1.into(), 100.into()]]);
    finish_fill(&mut world);
    pass(&mut world, 2);
    assert_eq!(world.show("new"), "22012");
    put(&mut world, 1, 5, 0);
    pass(&mut world, 1);
    assert_eq!(world.show("new"), "20");
}

#[test]
fn a_reader_whose_fill_is_behind_takes_late_changes_whether_or_not_it_turns_out_to_fail() {
    for team in [1, 0] {
        let mut world = world_with(&[("minutes", Some(3), SUMS)]);
        world.insert("s", (0..100).map(|n| vec![time(START.0), 1.into(), n.into()]).collect());
        pass(&mut world, 1);
        let query = "SELECT sum((100 + n - n) / total) FROM minutes, s";
        import(&mut world, query, Duration::ZERO);
        // The stream's history must come only once.
        (world.engine.history, world.engine.limits) = (None, little_room(0));
        put(&mut world, 1, team, 0);
        pass(&mut world, 6);
        world.engine.limits = Limits::default();
        put(&mut world, 1, 5, 0);
        pass(&mut world, 9);
        finish_fill(&mut world);
        world.engine.catch_up();
        assert_eq!(world.show("new"), "2000", "{team}");
    }
}

#[test]
fn a_reader_that_is_filled_under_strain_ends_as_one_that_was_served_all_along() {
    let reader = "SELECT a.bucket, a.k, sum(a.cost), min(b.cost), count(*)
                  FROM v a JOIN v b USING (bucket, k) GROUP BY 1, 2";
    for (query, seed) in itertools::iproduct!(SHAPES, crate::seeds(2)) {
        let mut worlds = [(); 2].map(|()| with_readers(seed, query, seed < 2));
        let mut random = fastrand::Rng::with_seed(seed);
        for epoch in 0..40 {
            if epoch == 8 {
                // Rows expire during the import, and none of them may be left out.
                worlds[0].engine.shares_cohort = false;
                worlds[0].create_view("new", reader);
                import(&mut worlds[1], reader, MINUTE / 4);
                worlds[0].engine.now = worlds[1].engine.now;
            }
            let (now, elapsed) = (worlds[0].engine.now.0, Duration::from_secs(random.u64(..60)));
            let mut row = || {
                let at = time(now - random.i64(0..300) * 1_000_000);
                [at, random.i32(0..6).into(), random.i32(0..6).into()]
            };
            let readings: Vec<_> = (0..12).map(|_| row().to_vec()).collect();
            let [at, k, team] = row();
            if epoch >= 8 {
                worlds[1].engine.limits = little_room(random.usize(..3000));
                worlds[1].engine.keep_history_for_fill();
            }
            for world in &mut worlds {
                world.insert("s", readings.clone());
                world.insert("t", vec![vec![k.clone(), team.clone(), at.clone()]]);
            }
            commit_alike(&mut worlds, elapsed);
        }
        worlds[1].engine.limits = Limits::default();
        finish_fill(&mut worlds[1]);
        worlds[1].engine.catch_up();
        assert_eq!(worlds[1].show("new"), worlds[0].show("new"), "seed {seed}: {query}");
    }
}
