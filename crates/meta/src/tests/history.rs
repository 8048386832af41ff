//! The history that a view `recent`, which keeps an hour, gives its reader `total`.
//! Much of it arises only in format 3, whose entries must be replayed as they were decided.

use tidemark_base::CohortId;
use tidemark_catalog::{Backlog, Standing};

use super::*;

impl Script {
    pub(super) fn with_reader() -> Self {
        Self::with_reader_in(None)
    }

    pub(super) fn with_reader_in_format_3() -> Self {
        Self::with_reader_in(Some(3))
    }

    fn with_reader_in(format: Option<u8>) -> Self {
        let mut script = Self::new(1_000_000);
        script.state.entry_format = format;
        script.alter(Change::Create(stream("other")));
        for (view, source) in [("recent", "t"), ("total", "recent")] {
            script.alter(Change::Create(script.view(view, source)));
            script.settle();
        }
        script
    }

    pub(super) fn id(&self, name: &str) -> RelationId {
        self.state.catalog().find(name).unwrap().id
    }

    pub(super) fn home(&self, name: &str) -> CohortId {
        self.state.catalog().home(self.id(name)).unwrap()
    }

    pub(super) fn view(&self, name: &str, source: &str) -> Relation {
        let sources = [(source.into(), self.id(source))].into();
        let view = Relation::new(name, vec![], Kind::View { query: String::new(), sources });
        let retention = (name == "recent").then_some(Duration::from_micros(HOUR_US as u64).into());
        let clock = if self.state.replays_before(4) { Default::default() } else { view.clock };
        Relation { time_column: retention.map(|_| 0), retention, clock, ..view }
    }

    fn try_alter(&mut self, change: Change) -> Result<(), Code> {
        self.requests += 1;
        let reply = self.state.apply(Command::Alter {
            request: self.requests,
            change,
            premises: Default::default(),
        });
        reply.map(drop).map_err(|error| error.code)
    }

    pub(super) fn replace_recent(
        &mut self,
        source: &str,
        forgets_expired: bool,
    ) -> Result<(), Code> {
        let view = self.view("recent", source);
        self.try_alter(Change::Redefine { view, same_as: None, forgets_expired })
    }

    /// Commits an epoch in which a cohort's reader gets a row that has expired by its end.
    fn expire_in(&mut self, cohort: CohortId, id: RelationId) {
        let mut commit = self.begin();
        let oldest = vec![(self.state.catalog().relations[&id].sources()[0], Timestamp(0))];
        commit.owners[0].views = vec![ViewReport { id, cohort, oldest, ..Default::default() }];
        self.commit(commit).unwrap();
    }

    /// Commits an epoch that leaves these views with a backlog.
    fn fall_behind(&mut self, views: &[&str]) {
        let mut commit = self.begin();
        let backlog = Some(Backlog { rows: 1, bytes: 1, since: self.now, is_in_order: false });
        let report = |name: &&str| ViewReport {
            id: self.id(name),
            cohort: self.home(name),
            backlog,
            ..Default::default()
        };
        commit.owners[0].views = views.iter().map(report).collect();
        self.commit(commit).unwrap();
    }

    /// Commits an epoch in which these views fail on a row.
    pub(super) fn fail(&mut self, views: &[&str]) {
        let mut commit = self.begin();
        let error = |name: &&str| (self.id(name), Code::DIVISION_BY_ZERO.error("division by zero"));
        commit.owners[0].errors = views.iter().map(error).collect();
        self.commit(commit).unwrap();
    }

    /// Runs epochs until a cohort is being filled.
    pub(super) fn await_fill(&mut self) -> CohortId {
        let filling = |_| {
            self.epoch();
            self.state.catalog().fillings().next().map(|(id, _)| id)
        };
        (0..20).find_map(filling).unwrap()
    }
}

fn stream(name: &str) -> Relation {
    Relation::new(name, vec![], Kind::Stream { shard_by: None })
}

#[test]
fn a_truncation_takes_no_history_that_a_former_source_gave() {
    for (source, outcome) in [("t", Ok(())), ("other", Err(Code::WRONG_STATE))] {
        let mut script = Script::with_reader();
        script.expire_in(script.home("total"), script.id("total"));
        for _ in 0..2 {
            script.replace_recent(source, false).unwrap();
            script.settle();
        }
        let tables = vec![script.id(source)];
        assert_eq!(script.try_alter(Change::truncation(tables.clone(), false)), outcome);
        assert_eq!(script.try_alter(Change::truncation(tables, true)), Ok(()));
    }
}

#[test]
fn a_merge_is_given_up_if_a_reader_gets_history_meanwhile() {
    for expires in [false, true] {
        let mut script = Script::with_reader_in_format_3();
        let (home, merge) = (script.home("total"), script.await_fill());
        if expires {
            script.expire_in(home, script.id("total"));
        }
        script.settle();
        assert_eq!(script.home("total"), if expires { home } else { merge });
    }
}

#[test]
fn a_replacement_is_tried_again_only_if_a_served_reader_gets_history_meanwhile() {
    for is_served in [true, false] {
        let mut script = Script::with_reader_in_format_3();
        let (home, total) = (script.home("total"), script.id("total"));
        script.replace_recent("t", false).unwrap();
        let pending = |name| script.state.catalog().find_pending(name).unwrap().id;
        let (statement, copy, fill) = (pending("recent"), pending("total"), script.await_fill());
        let (cohort, reader) = if is_served { (home, total) } else { (fill, copy) };
        script.expire_in(cohort, reader);
        script.settle();
        if !is_served {
            assert_eq!((script.id("recent"), script.id("total")), (statement, copy));
            continue;
        }
        assert_eq!(script.home("total"), home);
        assert_eq!(script.state.catalog().failure(statement).unwrap().code, Code::RETRY);

        let old = script.id("recent");
        script.replace_recent("t", false).unwrap();
        script.settle();
        assert_ne!(script.id("recent"), old);
        assert_eq!(script.home("total"), home);
    }
}

#[test]
fn a_replacement_discards_no_backlog_that_may_hold_a_readers_history() {
    for is_suspended in [true, false] {
        let mut script = Script::with_reader_in_format_3();
        let (id, cohort, old) = (script.id("total"), script.home("total"), script.id("recent"));
        if is_suspended {
            script.alter(Change::Pause(old));
        }
        let mut commit = script.begin();
        let backlog = Some(Backlog { rows: 1, bytes: 1, since: script.now, is_in_order: false });
        commit.owners[0].views = vec![ViewReport { id, cohort, backlog, ..Default::default() }];
        script.commit(commit).unwrap();
        if is_suspended {
            assert_eq!(script.replace_recent("t", false), Err(Code::WRONG_STATE));
        }
        script.replace_recent("t", is_suspended).unwrap();
        script.settle();
        assert_ne!(script.id("recent"), old);
        assert_eq!(script.home("total") == cohort, !is_suspended);
    }
}

#[test]
fn a_reader_is_replaced_though_another_in_its_cohort_has_a_backlog() {
    for mut script in [Script::with_reader(), Script::with_reader_in_format_3()] {
        script.alter(Change::Create(script.view("ranked", "recent")));
        (0..40).for_each(|_| _ = script.epoch());
        assert_eq!(script.home("ranked"), script.home("total"));
        script.alter(Change::Pause(script.id("ranked")));
        script.fall_behind(&["ranked"]);
        let (view, old) = (script.view("total", "recent"), script.id("total"));
        script.alter(Change::Redefine { view, same_as: None, forgets_expired: false });
        script.settle();
        assert_ne!(script.id("total"), old);
    }
}

#[test]
fn a_replacement_discards_no_backlog_that_began_before_its_fill() {
    let mut script = Script::with_reader_in_format_3();
    let (old, mut open) = (script.id("recent"), script.begin());
    script.replace_recent("t", false).unwrap();
    let statement = script.state.catalog().replacement_of(old).unwrap();
    let backlog = Some(Backlog { rows: 1, bytes: 1, since: script.now, is_in_order: false });
    let cohort = script.home("recent");
    open.owners[0].views = vec![ViewReport { id: old, cohort, backlog, ..Default::default() }];
    script.commit(open).unwrap();
    script.settle();
    assert_eq!(script.id("recent"), old);
    assert_eq!(script.state.catalog().failure(statement).unwrap().code, Code::WRONG_STATE);
}

#[test]
fn another_tables_truncation_refills_no_reader_whose_source_is_behind() {
    for (behind, is_refilled) in [(&["both"][..], true), (&["recent", "total", "both"], false)] {
        let mut script = Script::with_reader_in_format_3();
        let sources = ["recent", "other"].map(|name| (name.into(), script.id(name))).into();
        let kind = Kind::View { query: String::new(), sources };
        script.alter(Change::Create(Relation::new("both", vec![], kind)));
        script.settle();
        script.fall_behind(behind);
        let home = script.home("both");
        script.alter(Change::truncation(vec![script.id("other")], false));
        script.settle();
        assert_eq!(script.home("both") != home, is_refilled);
        assert_eq!(script.state.catalog().failure(script.id("other")).is_none(), is_refilled);
    }
}

#[test]
fn a_truncation_is_refused_if_a_reader_gets_history_from_another_table_during_its_fill() {
    for (table, forgets, is_refused) in
        [("other", false, true), ("other", true, false), ("t", false, false)]
    {
        let mut script = Script::with_reader_in_format_3();
        let sources = ["recent", "other"].map(|name| (name.into(), script.id(name))).into();
        let kind = Kind::View { query: String::new(), sources };
        script.alter(Change::Create(Relation::new("both", vec![], kind)));
        script.settle();
        let (id, cohort, table) = (script.id("both"), script.home("both"), script.id(table));
        script.alter(Change::truncation(vec![table], forgets));
        let mut commit = script.begin();
        assert!(script.state.catalog().is_filling());
        let oldest = vec![(script.id("recent"), Timestamp(0))];
        commit.owners[0].views = vec![ViewReport { id, cohort, oldest, ..Default::default() }];
        script.commit(commit).unwrap();
        script.settle();
        let failure = script.state.catalog().failure(table).map(|error| error.code);
        assert_eq!(failure, is_refused.then_some(Code::WRONG_STATE));
        assert_eq!(script.home("both") == cohort, is_refused);
    }
}

#[test]
fn a_merge_waits_until_a_readers_source_has_caught_up() {
    let mut script = Script::with_reader_in_format_3();
    assert_merge_waits(&mut script, |script| script.fall_behind(&["recent", "total"]));
}

#[test]
fn a_merge_waits_while_rows_may_be_at_the_entrance_of_a_readers_cohort() {
    let mut script = Script::with_reader_in_format_3();
    assert_merge_waits(&mut script, |script| script.fall_behind(&["total"]));
}

#[test]
fn a_merge_waits_until_a_readers_source_has_healed() {
    let mut script = Script::with_reader_in_format_3();
    assert_merge_waits(&mut script, |script| script.fail(&["recent", "total"]));
}

/// `total` is merged only after some such epochs have ended.
fn assert_merge_waits(script: &mut Script, epoch: impl Fn(&mut Script)) {
    let home = script.home("total");
    for _ in 0..20 {
        epoch(script);
        let catalog = script.state.catalog();
        let mut filled = catalog.fillings().flat_map(|(id, _)| catalog.members(id));
        assert!(!filled.any(|view| view == script.id("total")));
    }
    (0..100).for_each(|_| _ = script.epoch());
    assert_ne!(script.home("total"), home);
}

#[test]
fn a_reader_that_fails_is_replaced_unless_its_source_owes_it_a_row() {
    for (failing, forgets_expired, outcome) in [
        (&["total"][..], false, Ok(())),
        (&["recent", "total"], false, Err(Code::WRONG_STATE)),
        (&["recent", "total"], true, Ok(())),
    ] {
        for (name, source) in [("recent", "t"), ("total", "recent")] {
            let mut script = Script::with_reader_in_format_3();
            script.fail(failing);
            let view = script.view(name, source);
            let change = Change::Redefine { view, same_as: None, forgets_expired };
            assert_eq!(script.try_alter(change), outcome, "{name} while {failing:?} fail");
        }
    }
}

#[test]
fn a_renewal_does_not_wait_for_a_pause_between_definitions() {
    let mut script = Script::new(10);
    let standing = Standing::Changed(vec![]);
    script.alter(Change::Create(Relation { standing, ..script.view("changed", "t") }));
    for n in 0..40 {
        script.alter(Change::Create(stream(&format!("staging_{n}"))));
        script.epoch();
    }
    assert_eq!(script.state.catalog().find("changed").unwrap().standing, Standing::Current);
}

#[test]
fn a_block_of_two_truncations_is_ready_if_the_lossy_one_forgets_and_is_else_aborted() {
    for forgets in [true, false] {
        let mut script = Script::new(10);
        ["a", "staging"]
            .into_iter()
            .for_each(|name| _ = script.alter(Change::Create(stream(name))));
        let sources = ["a", "t"].map(|name| (name.into(), script.id(name))).into();
        let kind = Kind::View { query: String::new(), sources };
        script.alter(Change::Create(Relation::new("both", vec![], kind)));
        script.alter(Change::Create(script.view("staged", "staging")));
        script.settle();
        let mut commit = script.begin();
        write(&mut commit, 1, script.now);
        script.commit(commit).unwrap();
        let (creates, patience) = (0, Duration::from_secs(60));
        script.alter(Change::Transaction(TransactionStep::Begin { creates, patience }));
        let block = *script.state.catalog().transactions.open.keys().next().unwrap();
        let changes = [("a", forgets), ("staging", !forgets)]
            .map(|(name, forgets)| Change::truncation(vec![script.id(name)], forgets));
        let definitions = Definitions { changes: changes.into(), ..Definitions::default() };
        script.alter(Change::Transaction(TransactionStep::Prepare(block, definitions)));
        script.now.0 += 2 * HOUR_US;
        (0..10).for_each(|_| _ = script.epoch());
        let open = script.state.catalog().transactions.open.get(&block);
        assert_eq!(open.map(|it| it.is_ready), forgets.then_some(true));
    }
}

#[test]
fn no_swap_takes_a_reader_whose_first_history_may_be_in_its_backlog() {
    let mut script = Script::with_reader();
    let check = |script: &Script| {
        let (state, swept) = (&script.state, [script.id("total")].into());
        let expired =
            expired_or_held(state.catalog(), &state.stats, state.epochs.current(), script.now);
        state.catalog().check_swept(&swept, &expired).map_err(|error| error.code)
    };
    assert_eq!(check(&script), Ok(()));
    script.fall_behind(&["total"]);
    assert_eq!(check(&script), Err(Code::WRONG_STATE));
    script.epoch();
    assert_eq!(check(&script), Ok(()));
}

#[test]
fn a_new_view_gets_no_held_rows_though_a_replacement_that_waits_with_it_does() {
    let mut script = Script::with_reader();
    script.expire_in(script.home("total"), script.id("total"));
    (0..2).for_each(|_| script.fail(&["recent", "total"]));
    script.replace_recent("t", true).unwrap();
    let views = [script.state.catalog().replacement_of(script.id("recent")), None];
    let views = views.map(|it| it.unwrap_or_else(|| script.create("new")));
    let mut gets_held_rows = [None; 2];
    while script.state.has_fill_work() && gets_held_rows.contains(&None) {
        script.fail(&["recent", "total"]);
        for cohort in script.state.catalog().cohorts.values() {
            for at in (0..2).filter(|at| cohort.views.contains(&views[*at])) {
                gets_held_rows[at].get_or_insert(cohort.holds.contains_key(&TABLE));
            }
        }
    }
    assert_eq!(gets_held_rows, [Some(true), Some(false)]);
}
