use std::time::Duration;

use super::*;

/// A catalog with the streams `t` and `u`.
struct Script(Catalog);

impl Script {
    fn new() -> Self {
        let mut script = Self(Catalog::default());
        for name in ["t", "u"] {
            let table = Relation::new(name, vec![], Kind::Stream { shard_by: None });
            script.alter(Change::Create(table)).unwrap();
        }
        script
    }

    fn id(&self, name: &str) -> RelationId {
        self.0.find(name).unwrap().id
    }

    fn view(&self, name: &str, reads: &[&str]) -> Relation {
        let sources = reads.iter().map(|name| (name.to_string(), self.id(name))).collect();
        Relation::new(name, vec![], Kind::View { query: String::new(), sources })
    }

    fn alter(&mut self, change: Change) -> Result<(), Code> {
        self.0.altered(change).map(|next| self.0 = next).map_err(|error| error.code)
    }

    fn start(&mut self, cost: Refill) -> Option<CohortId> {
        self.0.start_fill(Timestamp(0), &[Position(7)], |_| cost, &Expired::default())
    }

    fn fill(&mut self, cost: Refill) {
        let cohort = self.start(cost).unwrap();
        self.0.finish_fill(cohort, Timestamp(0));
    }

    fn create(&mut self, name: &str, reads: &[&str], cost: Refill) {
        self.alter(Change::Create(self.view(name, reads))).unwrap();
        self.fill(cost);
    }

    fn merge(&mut self, cost: Refill) {
        while let Some(cohort) =
            self.0.start_merge(Timestamp(0), &[], |_| cost, &Expired::default())
        {
            self.0.finish_fill(cohort, Timestamp(0));
        }
    }

    fn drop(&mut self, name: &str, cascade: bool) -> Result<(), Code> {
        self.alter(Change::Drop { ids: vec![self.id(name)], cascade })
    }

    /// Each cohort's views, in brackets while it fills.
    fn cohorts(&self) -> String {
        let describe = |(&id, cohort): (&CohortId, &Cohort)| {
            let names: String = self.0.members(id).map(|v| &*self.0.relations[&v].name).collect();
            if cohort.filling.is_some() { format!("[{names}]") } else { names }
        };
        self.0.cohorts.iter().map(describe).collect::<Vec<_>>().join(" ")
    }
}

#[test]
fn a_new_view_joins_the_newest_cohort_only_while_refilling_is_cheap() {
    let mut script = Script::new();
    script.create("a", &["t"], Refill::Cheap);
    script.alter(Change::Create(script.view("b", &["a"]))).unwrap();
    let cohort = script.start(Refill::Cheap).unwrap();
    assert_eq!(script.cohorts(), "a [ab]");
    assert!(script.0.find("b").is_err());
    assert_eq!(script.alter(Change::Create(script.view("b", &[]))), Err(Code::DUPLICATE_TABLE));
    script.alter(Change::Create(script.view("c", &["a"]))).unwrap();
    assert_eq!(script.start(Refill::Dear), None, "its source is about to move");
    script.0.finish_fill(cohort, Timestamp(0));
    script.fill(Refill::Dear);
    assert_eq!(script.cohorts(), "ab c");
}

#[test]
fn cohorts_merge_when_they_share_a_source_and_are_of_like_size() {
    let mut script = Script::new();
    for (name, source) in [("a", "t"), ("x", "u"), ("b", "t"), ("c", "a"), ("d", "t")] {
        script.create(name, &[source], Refill::Dear);
    }
    let sources =
        script.0.cohorts.keys().flat_map(|&id| script.0.live().map(move |it| (id, it.id)));
    let history = Expired { sources: sources.collect(), ..Expired::default() };
    for expired in [history, Expired { is_before_format_4: true, ..Expired::default() }] {
        assert_eq!(script.0.start_merge(Timestamp(0), &[], |_| Refill::Partial, &expired), None);
    }
    assert_eq!(script.cohorts(), "a x b c d");
    script.merge(Refill::Dear);
    assert_eq!(script.cohorts(), "x abcd");
    script.create("e", &["t"], Refill::Dear);
    script.merge(Refill::Dear);
    assert_eq!(script.cohorts(), "x abcd e");
    script.create("f", &["t"], Refill::Dear);
    script.0.start_merge(Timestamp(0), &[], |_| Refill::Dear, &Expired::default()).unwrap();
    assert_eq!(script.cohorts(), "x abcd e f [abcdef]");
    script.create("g", &["f"], Refill::Dear);
    assert_eq!(script.cohorts(), "x abcd e f g", "a statement comes before a merge");
}

#[test]
fn a_fence_covers_readers_until_it_is_accepted_or_its_view_is_filled_again() {
    let mut script = Script::new();
    script.create("a", &["t"], Refill::Dear);
    script.create("b", &["a", "u"], Refill::Dear);
    let open = |script: &Script| -> String {
        let is_open = |name: &&str| script.0.check_unfenced(script.id(name)).is_ok();
        ["t", "u", "a", "b"].into_iter().filter(is_open).collect()
    };
    for name in ["t", "a"] {
        script.0.fence(script.id(name), "rows were lost".into());
    }
    assert_eq!(open(&script), "u");
    assert_eq!(open(&Script(script.0.for_backup().unwrap())), "u");
    assert_eq!(script.alter(Change::Create(script.view("c", &["b"]))), Err(Code::WRONG_STATE));
    script.alter(Change::Accept(script.id("t"))).unwrap();
    assert_eq!(open(&script), "tu");

    script.0.fence(script.id("u"), "rows were lost".into());
    script.alter(Change::Truncate(vec![script.id("t"), script.id("u")])).unwrap();
    script.fill(Refill::Dear);
    assert_eq!(open(&script), "ta", "a table that is being reloaded stays fenced");
}

#[test]
fn views_of_format_3_are_merged_as_that_release_merged_them() {
    let mut script = Script::new();
    ["a", "b"].into_iter().for_each(|name| script.create(name, &["t"], Refill::Dear));
    script.0.relations.values_mut().for_each(|it| Arc::make_mut(it).reviewed_in = 3);
    script.merge(Refill::Cheap);
    assert_eq!(script.cohorts(), "ab");
}

#[test]
fn a_drop_reaches_dependents_only_by_cascade_and_a_merge_sheds_it() {
    let mut script = Script::new();
    script.create("a", &["t"], Refill::Cheap);
    script.create("b", &["a"], Refill::Cheap);
    assert_eq!(script.drop("t", false), Err(Code::DEPENDENT_OBJECTS));
    script.drop("b", false).unwrap();
    assert_eq!(script.0.relations.len(), 4);
    script.merge(Refill::Cheap);
    assert_eq!((script.cohorts(), script.0.relations.len()), ("a".into(), 3));
    script.drop("t", true).unwrap();
    assert_eq!((script.cohorts(), script.0.relations.len()), (String::new(), 1));
}

#[test]
fn a_replacement_and_its_readers_change_places_together_or_not_at_all() {
    let mut script = Script::new();
    for (name, source) in [("a", "t"), ("b", "a"), ("c", "t")] {
        script.create(name, &[source], Refill::Cheap);
    }
    let (old, circular) = (script.id("a"), script.view("a", &["b"]));
    assert_eq!(script.alter(Change::Replace(circular)), Err(Code::INVALID_TABLE_DEFINITION));
    script.alter(Change::Replace(script.view("a", &["u"]))).unwrap();
    script.start(Refill::Dear).unwrap();
    assert_eq!(script.cohorts(), "abc [ab]");
    assert_eq!(script.alter(Change::Create(script.view("d", &["b"]))), Err(Code::WRONG_STATE));
    let reader = script.0.find_pending("b").unwrap().id;
    script.0.suspend(reader, SUSPENDED.error("too dear"));
    assert_eq!((script.cohorts(), script.id("a")), ("abc".into(), old));

    script.alter(Change::Replace(script.view("a", &["u"]))).unwrap();
    script.fill(Refill::Dear);
    assert_eq!(script.cohorts(), "c ab");
    assert_eq!(script.0.find("b").unwrap().sources(), [script.id("a")]);
    assert!(script.0.was_dropped(old));
}

#[test]
fn a_replacement_outlives_a_reader_but_not_its_view() {
    let mut script = Script::new();
    for (name, source) in [("a", "t"), ("b", "a"), ("c", "b")] {
        script.create(name, &[source], Refill::Cheap);
    }
    script.alter(Change::Replace(script.view("a", &["u"]))).unwrap();
    let cohort = script.start(Refill::Dear).unwrap();
    script.drop("c", false).unwrap();
    script.0.finish_fill(cohort, Timestamp(0));
    assert_eq!(script.cohorts(), "ab");
    assert_eq!(script.0.find("a").unwrap().sources(), [script.id("u")]);

    script.alter(Change::Replace(script.view("a", &["t"]))).unwrap();
    script.drop("a", true).unwrap();
    assert_eq!(script.0.defined().count(), 2);
}

#[test]
fn a_suspended_view_leaves_its_cohort_with_its_readers_and_resumes_in_another() {
    let mut script = Script::new();
    for (name, source) in [("a", "t"), ("b", "a"), ("c", "t")] {
        script.create(name, &[source], Refill::Cheap);
    }
    script.alter(Change::Suspend(script.id("a"))).unwrap();
    assert_eq!((script.cohorts(), script.0.suspended.len()), ("c".into(), 2));
    assert_eq!(script.alter(Change::Create(script.view("d", &["b"]))), Err(Code::WRONG_STATE));
    assert_eq!(script.alter(Change::Resume(script.id("b"))), Err(Code::WRONG_STATE));
    script.alter(Change::Resume(script.id("a"))).unwrap();
    script.fill(Refill::Dear);
    assert_eq!((script.cohorts(), script.0.suspended.len()), ("c ab".into(), 0));
}

#[test]
fn a_truncation_takes_effect_with_the_refill_of_all_its_readers() {
    let mut script = Script::new();
    script.create("a", &["t"], Refill::Cheap);
    script.create("x", &["u"], Refill::Cheap);
    script.alter(Change::Create(script.view("b", &["a"]))).unwrap();
    script.start(Refill::Dear).unwrap();
    script.alter(Change::Truncate(vec![script.id("t")])).unwrap();
    let cohort = script.start(Refill::Dear).unwrap();
    assert_eq!(script.cohorts(), "ax [ab]");
    let start = |script: &Script| script.0.find("t").unwrap().start_in(RegionId(0));
    assert_eq!((script.0.history_of(cohort), start(&script)), (vec![], Position(0)));
    script.0.finish_fill(cohort, Timestamp(0));
    assert_eq!((script.cohorts(), start(&script)), ("x ab".into(), Position(7)));
}

#[test]
fn a_stream_without_views_is_frozen_while_its_truncation_waits_for_a_fill() {
    let mut script = Script::new();
    script.alter(Change::Create(script.view("a", &["t"]))).unwrap();
    script.alter(Change::Truncate(vec![script.id("u")])).unwrap();
    let frozen = |script: &Script| ["t", "u"].map(|name| script.0.is_frozen(script.id(name)));
    let cohort = script.start(Refill::Dear).unwrap();
    assert_eq!((frozen(&script), script.0.truncating.len()), ([true, true], 1));
    script.0.finish_fill(cohort, Timestamp(0));
    assert_eq!(frozen(&script), [false, false]);
}

#[test]
fn a_statement_fails_if_rows_expire_before_its_fill_starts() {
    let mut script = Script::new();
    script.create("a", &["t", "u"], Refill::Cheap);
    let (view, stream) = (script.id("a"), script.id("u"));
    let sources = [(script.0.home(view).unwrap(), script.id("t"))].into();
    let expired = Expired { sources, ..Expired::default() };
    let replace =
        Change::Redefine { view: script.view("a", &["t"]), same_as: None, forgets_expired: false };
    for (change, statement) in
        [(replace, view.next()), (Change::truncation(vec![stream], false), stream)]
    {
        assert_eq!(
            script.0.altered_given(change.clone(), &expired).unwrap_err().code,
            Code::WRONG_STATE
        );
        script.alter(change).unwrap();
        assert_eq!(
            script.0.start_fill(Timestamp(0), &[Position(7)], |_| Refill::Partial, &expired),
            None
        );
        assert_eq!(script.0.failure(statement).unwrap().code, Code::WRONG_STATE);
        assert_eq!((script.cohorts(), script.id("a")), ("a".into(), view));
        assert!(!script.0.can_start_fill() && script.0.relations[&stream].truncated.is_none());
    }
    script.create("b", &["t"], Refill::Dear);
    assert_eq!(script.0.start_merge(Timestamp(0), &[], |_| Refill::Cheap, &expired), None);
}

#[test]
fn a_truncation_that_waits_beside_a_refused_one_is_told_to_try_again() {
    let mut script = Script::new();
    script.create("a", &["t", "u"], Refill::Cheap);
    let other = Relation { name: "other".into(), ..Relation::clone(script.0.find("u").unwrap()) };
    script.alter(Change::Create(other)).unwrap();
    let streams = [script.id("u"), script.id("other")];
    for stream in streams {
        script.alter(Change::truncation(vec![stream], false)).unwrap();
    }
    let sources = [(script.0.home(script.id("a")).unwrap(), script.id("t"))].into();
    let expired = Expired { sources, ..Expired::default() };
    script.0.start_fill(Timestamp(0), &[Position(7)], |_| Refill::Partial, &expired);
    let codes = streams.map(|stream| script.0.failure(stream).unwrap().code);
    assert_eq!(codes, [Code::WRONG_STATE, Code::RETRY]);
}

impl Script {
    fn refuse(&mut self, name: &str) {
        let view = Arc::make_mut(self.0.relations.get_mut(&self.id(name)).unwrap());
        view.standing = Standing::Refused(Error::unsupported("that pattern"));
    }

    /// Prepares a transaction of these changes. What they create gets its ids, in order.
    fn prepare(&mut self, changes: impl FnOnce(RelationId) -> Vec<Change>) -> Transaction {
        let begin = TransactionStep::Begin { creates: 2, patience: Duration::MAX };
        self.alter(Change::Transaction(begin)).unwrap();
        let id = TransactionId(self.0.version);
        let changes = changes(RelationId(self.0.transactions.open[&id].ids.start));
        let definitions = Definitions { changes, ..Definitions::default() };
        self.alter(Change::Transaction(TransactionStep::Prepare(id, definitions))).unwrap();
        self.0.transactions.open[&id].clone()
    }
}

#[test]
fn a_truncation_whose_fill_fails_leaves_its_rows_and_its_views() {
    for is_in_block in [false, true] {
        let mut script = Script::new();
        script.create("a", &["t", "u"], Refill::Cheap);
        let (stream, before) = (script.id("t"), script.0.cohorts.clone());
        let truncate = Change::truncation(vec![stream], false);
        match is_in_block {
            true => drop(script.prepare(|_| vec![truncate])),
            false => script.alter(truncate).unwrap(),
        }
        let cohort = script.start(Refill::Dear).unwrap();
        script.0.give_up_fill(cohort, &Code::OUT_OF_MEMORY.error("too large"));
        assert_eq!((&script.0.cohorts, script.0.suspended.len()), (&before, 0));
        assert_eq!(script.0.failure(stream).unwrap().code, Code::OUT_OF_MEMORY);
        assert!(!script.0.can_start_fill() && script.0.relations[&stream].truncated.is_none());
    }
}

#[test]
fn a_view_whose_query_is_refused_is_never_filled_again() {
    let mut script = Script::new();
    script.create("r", &["t"], Refill::Cheap);
    script.refuse("r");
    script.create("a", &["t"], Refill::Cheap);
    script.merge(Refill::Cheap);
    assert_eq!(script.cohorts(), "r a");

    let streams = BTreeSet::from([script.id("t")]);
    let sources = [(script.0.home(script.id("r")).unwrap(), script.id("t"))].into();
    let history = Expired { sources, ..Expired::default() };
    for forgets in [false, true] {
        let emptying = |expired| script.0.emptying(&streams, forgets, |_| true, expired);
        assert_eq!(emptying(&history).unwrap_err().code, Code::WRONG_STATE);
        assert_eq!(
            script.0.emptying(&streams, forgets, |_| true, &Expired::default()),
            Ok(Emptying::Delete)
        );
    }
    assert_eq!(
        script.alter(Change::truncation(vec![script.id("t")], false)),
        Err(Code::WRONG_STATE)
    );

    script.0 = script.0.rebuilt(&Code::RETRY.error("its state is lost"));
    script.fill(Refill::Cheap);
    assert_eq!(script.cohorts(), "a");
    assert_eq!(Vec::from_iter(script.0.suspended.keys()), [&script.id("r")]);
}

#[test]
fn a_blocks_view_of_its_own_table_is_served_at_once_though_another_fill_runs() {
    let mut script = Script::new();
    script.create("a", &["t"], Refill::Cheap);
    script.alter(Change::truncation(vec![script.id("t")], false)).unwrap();
    script.start(Refill::Dear).unwrap();
    let transaction = script.prepare(|id| {
        let table = Relation { id, ..Relation::new("n", vec![], Kind::Stream { shard_by: None }) };
        let kind = Kind::View { query: String::new(), sources: [("n".into(), id)].into() };
        let view = Relation { id: id.next(), ..Relation::new("v", vec![], kind) };
        vec![Change::Create(table), Change::Create(view)]
    });
    let replayed = Expired { is_before_format_3: true, ..Expired::default() };
    assert!(script.0.with_changes_of(&transaction, &replayed).unwrap().find("v").is_err());
    script.0 = script.0.with_changes_of(&transaction, &Expired::default()).unwrap();
    assert_eq!((script.cohorts(), script.0.unfilled.len()), ("a [a] v".into(), 0));
}

#[test]
fn a_dropped_reader_does_not_keep_a_view_from_taking_a_retention() {
    let mut script = Script::new();
    script.create("a", &["t"], Refill::Cheap);
    script.create("b", &["a"], Refill::Cheap);
    script.drop("b", false).unwrap();
    let (id, retention) = (script.id("a"), Some(Duration::from_secs(60).into()));
    let sources = [(script.0.home(id).unwrap(), script.id("t"))].into();
    let view = Relation { time_column: Some(0), retention, ..script.view("a", &["t"]) };
    let replace = Change::Redefine { view, same_as: Some(id), forgets_expired: false };
    let after =
        script.0.altered_given(replace, &Expired { sources, ..Expired::default() }).unwrap();
    assert_eq!((after.get(id).unwrap().retention, after.cohorts), (retention, script.0.cohorts));
}

impl Script {
    /// Each suspended view, with the one that its error names.
    fn suspensions(&self) -> String {
        let describe = |(id, error): (&RelationId, &Error)| {
            let named = error.message.split(' ').nth(2).unwrap();
            format!("{}:{named}", self.0.relations[id].name)
        };
        self.0.suspended.iter().map(describe).collect::<Vec<_>>().join(" ")
    }
}

#[test]
fn a_view_runs_exactly_while_neither_it_nor_a_source_has_been_suspended() {
    let mut script = Script::new();
    for (name, reads) in
        [("a", &["t"][..]), ("b", &["t"]), ("c", &["a"]), ("d", &["a", "b"]), ("e", &["a"])]
    {
        script.create(name, reads, Refill::Cheap);
    }
    for name in ["a", "b", "e"] {
        script.alter(Change::Pause(script.id(name))).unwrap();
    }
    let (view, same_as) = (script.view("c", &["a"]), Some(script.id("c")));
    let replace = Change::Redefine { view, same_as, forgets_expired: false };
    for change in [Change::Resume(script.id("c")), replace] {
        assert_eq!(script.alter(change.clone()), Err(Code::WRONG_STATE));
        let replayed = Expired { is_before_format_3: true, ..Expired::default() };
        let old = script.0.altered_given(change, &replayed).unwrap();
        assert!(old.suspended.keys().eq(&["b", "d", "e"].map(|name| script.id(name))));
    }
    for (name, left) in [("a", "b:b d:b e:e"), ("b", "e:e"), ("e", "")] {
        script.alter(Change::Resume(script.id(name))).unwrap();
        assert_eq!(script.suspensions(), left);
    }
}

#[test]
fn a_replacement_resumes_its_view_but_no_reader_that_was_suspended_itself() {
    let mut script = Script::new();
    for (name, source) in [("a", "t"), ("b", "a"), ("c", "b"), ("d", "a")] {
        script.create(name, &[source], Refill::Cheap);
    }
    for name in ["a", "b"] {
        script.alter(Change::Pause(script.id(name))).unwrap();
    }
    script.alter(Change::Replace(script.view("a", &["u"]))).unwrap();
    script.fill(Refill::Dear);
    assert_eq!(script.suspensions(), "b:b c:b");
    script.alter(Change::Resume(script.id("b"))).unwrap();
    assert_eq!(script.suspensions(), "");
}

#[test]
fn an_outdated_view_takes_its_new_types_and_its_readers_follow() {
    let mut script = Script::new();
    let columns = |data_type| vec![Column::new("mean", data_type, true)];
    let (was, is) = (ColumnType::Text, ColumnType::BigInt);
    for (name, source, standing) in
        [("a", "t", Standing::Changed(vec![is])), ("b", "a", Standing::Follows(vec![is]))]
    {
        let view = Relation { columns: columns(was), standing, ..script.view(name, &[source]) };
        script.alter(Change::Create(view)).unwrap();
        script.fill(Refill::Cheap);
    }
    let sources = [(script.0.home(script.id("a")).unwrap(), script.id("t"))].into();
    let history = Expired { sources, ..Expired::default() };
    let replace = |data_type, forgets_expired| {
        let view = Relation { columns: columns(data_type), ..script.view("a", &["t"]) };
        let change = Change::Redefine { view, same_as: None, forgets_expired };
        script.0.altered_given(change, &history).map_err(|error| error.code)
    };
    assert_eq!(replace(ColumnType::Date, true), Err(Code::DEPENDENT_OBJECTS));
    assert_eq!(replace(is, false), Err(Code::WRONG_STATE));
    script.0 = replace(is, true).unwrap();
    let cohort = script.0.start_fill(Timestamp(0), &[], |_| Refill::Partial, &history).unwrap();
    script.0.finish_fill(cohort, Timestamp(0));
    for view in ["a", "b"].map(|name| script.0.find(name).unwrap()) {
        assert_eq!((&view.columns, &view.standing), (&columns(is), &Standing::Current));
    }
    assert_eq!(script.0.find("b").unwrap().sources(), [script.id("a")]);
}

#[test]
fn the_views_of_a_keyed_table_are_served_until_its_truncation_commits() {
    let mut script = Script::new();
    let table = Relation::new("k", vec![], Kind::Keyed { primary_key: vec![] });
    script.alter(Change::Create(table)).unwrap();
    script.create("a", &["t"], Refill::Dear);
    script.create("j", &["u", "k"], Refill::Dear);
    let retention = Some(Duration::from_secs(1).into());
    let recent = Relation { time_column: Some(0), retention, ..script.view("r", &["k"]) };
    script.alter(Change::Create(recent)).unwrap();
    script.fill(Refill::Dear);
    script.create("s", &["r"], Refill::Dear);
    script.alter(Change::truncation(vec![script.id("t")], false)).unwrap();
    let other = script.start(Refill::Dear).unwrap();

    let (table, reader) = (script.id("k"), script.id("s"));
    let sources = [(script.0.home(reader).unwrap(), script.id("r"))].into();
    let history = Expired { sources, ..Expired::default() };
    let transaction = script.prepare(|_| vec![Change::truncation(vec![table], false)]);
    assert_eq!(
        (script.start(Refill::Dear), script.0.cohorts_to_commit(&transaction)),
        (None, None)
    );
    assert_eq!(script.cohorts(), "a j r s [a]");
    script.0.finish_fill(other, Timestamp(0));
    let own = script.0.start_fill(Timestamp(0), &[], |_| Refill::Cheap, &history).unwrap();
    assert_eq!((script.cohorts(), script.0.suspended.len()), ("j r s a [rs]".into(), 0));
    let cohorts = script.0.cohorts_to_commit(&transaction).unwrap();
    assert_eq!(script.0.check_keyed_truncations(&transaction, &cohorts, &history), Ok(()));
    assert!(script.0.check_keyed_truncations(&transaction, &BTreeSet::new(), &history).is_err());
    script.0.give_up_fill(own, &Code::OUT_OF_MEMORY.error("too large"));
    assert_eq!((script.cohorts(), script.0.suspended.len()), ("j r s a".into(), 0));
}

impl Script {
    /// Adds a stream whose rows expire.
    fn create_expiring(&mut self, name: &str) {
        let table = Relation::new(name, vec![], Kind::Stream { shard_by: None });
        let (time_column, retention) = (Some(0), Some(Duration::from_secs(1).into()));
        self.alter(Change::Create(Relation { time_column, retention, ..table })).unwrap();
    }
}

#[test]
fn a_replacement_whose_reader_gains_history_before_its_fill_is_to_be_run_again() {
    for (entry, forgets_expired, code) in
        [(4, false, Code::WRONG_STATE), (5, false, Code::RETRY), (5, true, Code::RETRY)]
    {
        let mut script = Script::new();
        script.create_expiring("s");
        script.create("a", &["t"], Refill::Dear);
        script.create("b", &["a", "s"], Refill::Dear);
        let (a, b) = (script.id("a"), script.id("b"));
        let home = script.0.home(b).unwrap();
        let history = Expired { sources: [(home, script.id("s"))].into(), ..Expired::default() };
        let view = script.view("a", &["u"]);
        let replace = || Change::Redefine { view: view.clone(), same_as: None, forgets_expired };
        let start = |it: &mut Catalog| it.start_fill(Timestamp(0), &[], |_| Refill::Dear, &history);

        script.alter(replace()).unwrap();
        let statement = script.0.replacement_of(a).unwrap();
        assert_eq!(tidemark_base::release::applying(entry, || start(&mut script.0)), None);
        assert_eq!(script.0.failure(statement).unwrap().code, code);

        script.0 = script.0.altered_given(replace(), &history).unwrap();
        let cohort = start(&mut script.0).unwrap();
        script.0.finish_fill(cohort, Timestamp(0));
        assert_ne!(script.id("a"), a);
        assert_eq!((script.id("b"), script.0.home(b)), (b, Some(home)));
    }
}

#[test]
fn a_replacement_that_forgets_history_goes_on_where_no_other_try_would_keep_its_readers() {
    let mut script = Script::new();
    script.create_expiring("s");
    script.create("a", &["s"], Refill::Dear);
    script.create("b", &["a", "s"], Refill::Dear);
    let of = |name| (script.0.home(script.id(name)).unwrap(), script.id("s"));
    let alike = script.view("a", &["u"]);
    let kept = Relation {
        time_column: Some(0),
        retention: Some(std::time::Duration::MAX.into()),
        ..alike.clone()
    };
    for (view, sources) in [(alike, [of("a")].into()), (kept, [of("a"), of("b")].into())] {
        let replace = Change::Redefine { view, same_as: None, forgets_expired: true };
        let (mut next, history) =
            (script.0.altered(replace).unwrap(), Expired { sources, ..Expired::default() });
        assert!(next.start_fill(Timestamp(0), &[], |_| Refill::Dear, &history).is_some());
    }
}

/// A view `a` of format 2 has the readers `b`, which has history, and `c`.
fn upgraded(standing: Standing) -> (Script, Expired) {
    let mut script = Script::new();
    script.create_expiring("s");
    script.alter(Change::Create(Relation { standing, ..script.view("a", &["t"]) })).unwrap();
    script.fill(Refill::Cheap);
    script.create("b", &["a", "s"], Refill::Cheap);
    script.create("c", &["a"], Refill::Cheap);
    script.0.cohorts.values_mut().for_each(|cohort| cohort.layout = 2);
    let home = script.0.home(script.id("b")).unwrap();
    let history = Expired { sources: [(home, script.id("s"))].into(), ..Expired::default() };
    (script, history)
}

#[test]
fn a_doubted_or_changed_view_is_renewed_under_a_reader_that_keeps_its_history() {
    for standing in [Standing::Doubted, Standing::Changed(vec![])] {
        let (mut script, history) = upgraded(standing);
        let [a, b, c] = ["a", "b", "c"].map(|name| script.id(name));
        let home = script.0.home(b).unwrap();
        let views = script.0.renewable(&history);
        assert_eq!(views, [a, c].into());
        script.0.renew(&views);
        let cohort = script.0.start_fill(Timestamp(0), &[], |_| Refill::Cheap, &history).unwrap();
        script.0.finish_fill(cohort, Timestamp(0));
        assert_eq!((script.cohorts(), script.0.home(b)), ("b ac".into(), Some(home)));
        assert!(script.0.relations[&b].sources().contains(&script.id("a")));
        assert!(script.0.renewable(&history).is_empty());
        assert_eq!(script.0.outdated(script.0.find("a").unwrap(), &history), None);
    }
}

#[test]
fn a_view_that_is_suspended_during_its_renewal_stays_so_until_it_is_resumed() {
    let (mut script, history) = upgraded(Standing::Changed(vec![]));
    let (old, views) = (script.id("a"), script.0.renewable(&history));
    script.0.try_renewal(&views);
    let cohort = script.0.start_fill(Timestamp(0), &[], |_| Refill::Cheap, &history).unwrap();
    script.alter(Change::Pause(old)).unwrap();
    script.0.finish_fill(cohort, Timestamp(0));
    assert_ne!(script.id("a"), old);
    assert_eq!(script.suspensions(), "b:a a:a c:a");
    script.alter(Change::Resume(script.id("a"))).unwrap();
    assert_eq!(script.suspensions(), "");
}

#[test]
fn a_changed_view_stays_under_its_reader_if_its_types_change_or_in_an_entry_of_format_2() {
    let (script, history) = upgraded(Standing::Changed(vec![ColumnType::Text]));
    assert!(script.0.renewable(&history).is_empty());
    let (script, history) = upgraded(Standing::Changed(vec![]));
    assert!(script.0.renewable(&Expired { is_before_format_3: true, ..history }).is_empty());
}

#[test]
fn a_doubted_view_that_cannot_be_renewed_under_its_reader_is_listed() {
    let (script, mut history) = upgraded(Standing::Doubted);
    let view = script.0.find("a").unwrap();
    assert!(script.0.outdated(view, &history).unwrap().ends_with("its readers run"));
    history.large_views.insert(view.id);
    assert!(script.0.renewable(&history).is_empty());
    assert!(script.0.outdated(view, &history).unwrap().contains("a is too large"));
}

#[test]
fn no_reader_is_rewired_from_a_view_that_may_lack_its_rows_or_filled_from_it() {
    for standing in [Standing::Doubted, Standing::Changed(vec![])] {
        let (mut script, history) = upgraded(standing);
        let [a, c] = ["a", "c"].map(|name| script.id(name));
        script.0.relations.entry(a).and_modify(|it| Arc::make_mut(it).was_swept_by_key = true);
        script.0.relations.entry(c).and_modify(|it| Arc::make_mut(it).standing = Standing::Doubted);
        assert_eq!(script.0.renewable(&history), [].into());
        for view in [a, c] {
            assert!(script.0.outdated(&script.0.relations[&view], &history).is_some());
        }
        let view = script.view("a", &["u"]);
        let replace = Change::Redefine { view, same_as: None, forgets_expired: false };
        let refusal = script.0.altered_given(replace, &history).unwrap_err();
        assert!(refusal.message.starts_with("a may lack rows"), "{refusal}");
        assert_eq!(script.0.renewable(&Expired::default()).len(), 3, "no reader has history");
    }
}

#[test]
fn a_view_whose_renewal_fails_is_listed_and_keeps_no_other_from_being_renewed() {
    let (mut script, history) = upgraded(Standing::Doubted);
    let other = Relation { standing: Standing::Doubted, ..script.view("d", &["u"]) };
    script.alter(Change::Create(other)).unwrap();
    script.fill(Refill::Dear);
    script.0.cohorts.values_mut().for_each(|cohort| cohort.layout = 2);
    let (large, mut tried) = (script.id("a"), Vec::new());
    while let views = script.0.renewable(&history)
        && !views.is_empty()
        && tried.len() < 10
    {
        tried.push(String::from_iter(views.iter().map(|id| &*script.0.relations[id].name)));
        script.0.try_renewal(&views);
        let cohort = script.0.start_fill(Timestamp(0), &[], |_| Refill::Dear, &history).unwrap();
        match views.contains(&large) {
            true => script.0.give_up_fill(cohort, &Code::OUT_OF_MEMORY.error("too large")),
            false => script.0.finish_fill(cohort, Timestamp(0)),
        }
    }
    assert_eq!(tried, ["acd", "d", "ac", "ac"]);
    let outdated = |name| script.0.outdated(script.0.find(name).unwrap(), &history);
    assert!(outdated("a").unwrap().contains("too large"));
    assert_eq!([outdated("c"), outdated("d")], [None, None]);
}

#[test]
fn two_blocks_views_of_one_stream_are_filled_apart_though_a_truncation_needs_both() {
    let mut script = Script::new();
    let start = |n: u64| Omission { expired_at: Timestamp(n as i64), ends: vec![Position(n)] };
    script.create_expiring("s");
    script.create("x", &["t"], Refill::Cheap);
    for (n, view) in [(1, "a"), (2, "b")] {
        let before = script.0.clone();
        script.alter(Change::Create(script.view(view, &["s", "t", "x"]))).unwrap();
        script.0.start_views(&before, start(n));
        script.0.revise_holds(&script.0.missing_holds_for_fills(), &[].into(), start(n));
    }
    script.0.truncating.insert(script.id("t"));
    while let Some(cohort) = script.start(Refill::Partial) {
        script.0.omit_hidden_rows(cohort, &[].into());
        script.0.finish_fill(cohort, Timestamp(0));
    }
    let omitted = |view| script.0.omission(script.0.home(script.id(view))?, script.id("s"));
    assert_eq!(
        ["a", "b"].map(|it| omitted(it).map(|it| &**it)),
        [Some(&start(1)), Some(&start(2))]
    );
}

#[test]
fn each_stream_of_a_fill_that_two_blocks_share_is_cut_at_its_own_readers_start() {
    let mut script = Script::new();
    let start = |n: u64| Omission { expired_at: Timestamp(n as i64), ends: vec![Position(n)] };
    for (n, stream, view) in [(1, "r", "a"), (2, "s", "b")] {
        script.create_expiring(stream);
        let before = script.0.clone();
        script.alter(Change::Create(script.view(view, &[stream]))).unwrap();
        script.0.start_views(&before, start(n));
        script.0.revise_holds(&script.0.missing_holds_for_fills(), &[].into(), start(n));
    }
    let cohort = script.0.add_cohort(script.0.unfilled.keys().copied().collect(), <_>::default());
    let streams = ["r", "s"].map(|name| script.id(name));
    let holds = streams.map(|id| (id, script.0.relations[&id].hold.clone().unwrap()));
    script.0.cohorts.get_mut(&cohort).unwrap().holds = holds.into();
    script.0.omit_hidden_rows(cohort, &[].into());
    let omitted = streams.map(|id| script.0.omission(cohort, id).map(|it| &**it));
    assert_eq!(omitted, [Some(&start(1)), Some(&start(2))]);
}
