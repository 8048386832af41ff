//! For how long an analyst's views hold `t` and `recent`, which keep an hour.

use tidemark_catalog::RetentionClock::Running;
use tidemark_catalog::access::RoleId;

use super::*;

impl Script {
    fn with_analyst_owning(views: &[&str]) -> Self {
        let mut script = Self::with_reader();
        script.give(views, RoleId(77));
        // Its views now have history, so no merge holds anything.
        let mut commit = script.begin();
        write(&mut commit, 1, Timestamp(0));
        script.commit(commit).unwrap();
        script
    }

    fn give(&mut self, views: &[&str], owner: RoleId) {
        self.state.amend(|catalog, _| {
            let grants = &mut std::sync::Arc::make_mut(&mut catalog.access).grants;
            views.iter().for_each(|view| grants.get_mut(*view).unwrap().owner = owner);
        });
    }

    /// Commits an epoch that takes this long, and leaves these views with an error.
    fn stop_for(&mut self, minutes: u64, views: &[&str], code: Code) {
        let mut commit = Commit { elapsed: Duration::from_secs(60 * minutes), ..self.begin() };
        commit.owners[0].errors = views.iter().map(|it| (self.id(it), code.error("no"))).collect();
        self.commit(commit).unwrap();
    }

    /// For how many minutes, up to 100, these views fail before `t` is let go. One of them is the
    /// epoch after the lapse.
    fn minutes_held_by(&mut self, views: &[&str]) -> usize {
        let is_held = |_: &u32| {
            self.stop_for(1, views, Code::DIVISION_BY_ZERO);
            self.is_held()
        };
        (0..100).take_while(is_held).count()
    }
}

#[test]
fn only_an_owners_view_holds_a_stream_without_limit() {
    let mut script = Script::with_analyst_owning(&["old"]);
    assert_eq!(script.minutes_held_by(&["old", "total"]), 100);
    assert_eq!(script.minutes_held_by(&["old"]), 31);
    assert_eq!(script.minutes_held_by(&["old"]), 0);
    script.epoch();
    assert_eq!(script.minutes_held_by(&["old"]), 31);
    assert_eq!(script.state.catalog().fenced().count(), 0);
}

#[test]
fn views_that_fail_in_turn_share_one_limit() {
    let mut script = Script::with_analyst_owning(&["old", "total"]);
    for view in ["old", "total"] {
        (0..20).for_each(|_| script.stop_for(1, &[view], Code::DIVISION_BY_ZERO));
    }
    assert_eq!(script.minutes_held_by(&["old"]), 11);
}

#[test]
fn a_view_goes_on_holding_its_owners_relations() {
    let mut script = Script::with_analyst_owning(&["recent", "total"]);
    assert_eq!(script.minutes_held_by(&["total"]), 31);
    (0..100).for_each(|_| script.stop_for(1, &["total"], Code::RETRY));
    assert_ne!(script.clock(), Running);
    assert_eq!(script.state.catalog().fenced().count(), 0);
}

#[test]
fn a_reader_is_fenced_before_a_clock_moves_past_its_backlog() {
    for first in [Code::RETRY, SUSPENDED, Code::DIVISION_BY_ZERO] {
        let mut script = Script::with_analyst_owning(&["total"]);
        let is_fenced = |it: &Script| it.state.catalog().check_unfenced(it.id("total")).is_err();
        (0..30).for_each(|_| script.stop_for(1, &["total"], first));
        assert!(!is_fenced(&script));
        script.stop_for(1, &["total"], first);
        assert_ne!(script.clock(), Running);
        assert_eq!(is_fenced(&script), first != Code::DIVISION_BY_ZERO);
        (0..2).for_each(|_| script.stop_for(1, &["total"], first));
        assert_eq!(script.clock(), Running);

        script.alter(Change::Accept(script.id("total")));
        script.stop_for(1, &["total"], Code::RETRY);
        (0..20).for_each(|_| _ = script.epoch());
        assert!(is_fenced(&script));
        let expired = script.state.expired(script.now);
        assert!(script.state.catalog().views_with_history(&expired).any(|it| it == "total"));
    }
}

#[test]
fn a_lapsed_view_holds_again_once_it_is_given_to_the_owner() {
    let mut script = Script::with_analyst_owning(&["total"]);
    assert_eq!(script.minutes_held_by(&["total"]), 31);
    script.stop_for(1, &["total"], Code::DIVISION_BY_ZERO);
    assert_eq!(script.clock(), Running);
    script.give(&["total"], script.state.catalog().access.grants["t"].owner);
    assert_eq!(script.minutes_held_by(&["total"]), 100);
    assert_ne!(script.clock(), Running);
}
