//! When the clock of `recent`, which keeps an hour and is read by `total`, stands still.

use tidemark_catalog::RetentionClock::{self, Running, Stopped, StoppedAtUpgrade, Unset};

use super::*;

impl Script {
    pub(super) fn clock(&self) -> RetentionClock {
        self.state.catalog().find("recent").unwrap().clock
    }

    /// Commits an epoch in which `total` gets a row of the present.
    fn give_fresh_row(&mut self) {
        let (id, cohort, mut commit) = (self.id("total"), self.home("total"), self.begin());
        let oldest = vec![(self.id("recent"), self.now)];
        commit.owners[0].views = vec![ViewReport { id, cohort, oldest, ..Default::default() }];
        self.commit(commit).unwrap();
    }
}

#[test]
fn it_stands_from_the_epoch_that_leaves_any_of_them_stopped_until_one_has_not() {
    for view in ["recent", "total"] {
        for code in [Code::RETRY, SUSPENDED, Code::DIVISION_BY_ZERO] {
            let mut script = Script::with_reader();
            let began = script.now;
            assert_eq!(script.clock(), Running);
            (0..2).for_each(|_| script.epoch_with(script.id(view), code));
            script.epoch();
            assert_eq!(script.clock(), Stopped(began));
            script.settle();
            assert_eq!(script.clock(), Running);
        }
    }
}

#[test]
fn it_stands_from_the_start_of_any_fill_until_an_epoch_has_served_that() {
    let starts: [fn(&mut Script); 4] = [
        |script| _ = script.alter(Change::Create(script.view("new", "recent"))),
        |script| script.replace_recent("t", false).unwrap(),
        |script| _ = script.alter(Change::truncation(vec![TABLE], false)),
        // A merge.
        |_| {},
    ];
    for start in starts {
        let mut script = Script::with_reader();
        start(&mut script);
        let (mut began, mut commit) = (script.now, script.begin());
        while !script.state.catalog().is_filling() {
            script.commit(commit).unwrap();
            (began, commit) = (script.now, script.begin());
        }
        script.commit(commit).unwrap();
        while script.state.catalog().is_filling() {
            script.epoch();
        }
        script.epoch();
        assert_eq!(script.clock(), Stopped(began));
        script.settle();
        assert_eq!(script.clock(), Running);
    }
}

#[test]
fn a_failing_view_is_replaced_by_one_that_has_its_time() {
    let mut script = Script::with_reader();
    script.give_fresh_row();
    let (began, old) = (script.now, [script.id("recent"), script.id("total")]);
    for _ in 0..2 {
        script.fail(&["recent", "total"]);
        script.now.0 += 2 * HOUR_US;
    }
    script.replace_recent("other", true).unwrap();
    while !script.state.catalog().unfilled.is_empty() {
        script.fail(&["recent", "total"]);
    }
    assert!(script.id("recent") != old[0] && script.id("total") != old[1]);
    assert_eq!(script.clock(), Stopped(began));
}

#[test]
fn a_reader_whose_rows_wait_at_its_entrance_is_filled_again_by_the_time_at_which_it_stopped() {
    let mut script = Script::with_reader();
    let sources = ["recent", "other"].map(|name| (name.into(), script.id(name))).into();
    let kind = Kind::View { query: String::new(), sources };
    script.alter(Change::Create(Relation::new("both", vec![], kind)));
    script.settle();
    let (began, home) = (script.now, script.home("both"));
    for _ in 0..2 {
        script.epoch_with(script.id("both"), SUSPENDED);
        script.now.0 += 2 * HOUR_US;
    }
    script.alter(Change::truncation(vec![script.id("other")], false));
    script.epoch();
    assert_ne!(script.home("both"), home);
    assert_eq!(script.clock(), Stopped(began));
}

#[test]
fn an_upgrade_stops_it_at_the_last_epoch_and_starts_its_fills_again() {
    let mut script = Script::with_reader_in_format_3();
    script.replace_recent("t", false).unwrap();
    let (fill, last) = (script.await_fill(), script.now);
    script.fail(&["total"]);
    assert_eq!(script.clock(), Unset);
    assert!(script.state.catalog().filling(fill).is_some());
    script.state.entry_format = None;
    script.begin();
    assert_eq!(script.clock(), StoppedAtUpgrade(last));
    assert!(script.state.catalog().filling(fill).is_none() && script.state.catalog().is_filling());
}

#[test]
fn a_rebuild_costs_a_suspended_reader_the_rows_that_the_clock_has_kept_for_it() {
    let mut script = Script::with_reader();
    assert_eq!(script.state.catalog().owed_to_suspended_views().count(), 0);
    script.alter(Change::Pause(script.id("total")));
    let (catalog, mut expired) = (script.state.catalog(), script.state.expired(script.now));
    assert!(catalog.views_with_history(&expired).all(|name| name != "total"));
    expired.sources.extend(catalog.owed_to_suspended_views());
    assert!(catalog.views_with_history(&expired).any(|name| name == "total"));
}

#[test]
fn a_reader_that_format_3_had_marked_for_a_late_change_is_fenced_once() {
    let mut script = Script::with_reader_in_format_3();
    let (id, cohort, mut commit) = (script.id("total"), script.home("total"), script.begin());
    commit.owners[0].views =
        vec![ViewReport { id, cohort, may_count_late: true, ..Default::default() }];
    script.commit(commit).unwrap();
    script.state.entry_format = None;
    script.epoch();
    assert!(script.state.catalog().check_unfenced(id).is_err());
    script.alter(Change::Accept(id));
    script.epoch();
    assert!(script.state.catalog().check_unfenced(id).is_ok());
}

#[test]
fn a_hold_is_bounded_and_the_clock_runs_before_the_next() {
    let mut script = Script::new(1);
    let reads = Relation::new("reads", vec![], Kind::Keyed { primary_key: vec![0] });
    let retention = Some(Duration::from_secs(3600).into());
    script.alter(Change::Create(Relation { time_column: Some(0), retention, ..reads }));
    script.epoch();
    let stands = (0..6).map(|_| {
        script.state.apply(Command::HoldClock(script.id("reads"), Duration::MAX)).unwrap();
        let commit = Commit { elapsed: Duration::from_secs(40), ..script.begin() };
        script.commit(commit).unwrap();
        script.state.catalog().find("reads").unwrap().clock != Running
    });
    assert_eq!(Vec::from_iter(stands), [true, true, false, true, true, false]);
}
