//! The store against a model. Tests build with tiny blocks, chunks and quotas, so that a few
//! hundred keys reach every path.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use proptest::prelude::*;
use tempfile::TempDir;
use tidemark_base::machine::StateMachine;
use tidemark_base::{ArrangementId, Attempt, Budget, Code, Position, codec};

use crate::{
    Changes, Field, KeyRange, MemoryState, Next, Run, RunBuilder, Search, Sketches, Staged,
    StateRead, Stem, Store,
};

mod adoptions;
mod caching;
mod links;
mod searches;

const ARRANGEMENTS: u64 = 3;
const KEYS: u16 = 2000;

fn key(number: u16) -> Vec<u8> {
    let mut key = number.to_be_bytes().to_vec();
    key.truncate(if number == 0 { 0 } else { 2 });
    key.extend(std::iter::repeat_n(0xff, usize::from(number % 3)));
    key
}

/// Some of these are long, and differ only at their ends.
fn mixed_key(number: u16) -> Vec<u8> {
    let mut key = key(number);
    if (512..768).contains(&number) {
        key.splice(1..1, [0; 22]);
    }
    key
}

/// Hot keys, a range anywhere, or scattered ones, with few deletes or many.
fn random_run(random: &mut Rng) -> Run {
    let start = random.choice([0, random.clone().u16(..KEYS)]).unwrap();
    let (stride, delete_share) =
        (random.choice([1, 1, 2, 37]).unwrap(), random.choice([0.0, 0.0, 0.2, 1.0]).unwrap());
    let mut run = if random.u8(..8) == 0 { RunBuilder::transient(0) } else { RunBuilder::new() };
    for number in (start..KEYS).step_by(stride).take(random.usize(..80)) {
        let value = match random.bool() {
            true => vec![random.u8(..); random.usize(..60)],
            false => (0..random.usize(..8)).map(|_| random.u8(..)).collect(),
        };
        run.push(&mixed_key(number), (random.f64() >= delete_share).then_some(&value));
    }
    run.finish()
}

fn random_changes(random: &mut Rng) -> Changes {
    let runs = (0..random.u8(..5))
        .map(|_| (ArrangementId(random.u64(..ARRANGEMENTS)), random_run(random)))
        .collect();
    let first = ArrangementId(random.u64(..40 * ARRANGEMENTS));
    Changes { runs, dropped: vec![first..first.next()], internal: Vec::new() }
}

/// The index of a key or range, the key if it was scanned, and the value.
type Sighting = (usize, Vec<u8>, Vec<u8>);

/// Everything that some reads, drawn from `seed`, see.
fn observe(state: &dyn StateRead, seed: u64) -> tidemark_base::Result<Vec<Sighting>> {
    let (mut random, mut seen) = (Rng::with_seed(seed), Vec::new());
    for id in (0..ARRANGEMENTS).map(ArrangementId) {
        let keys: Vec<_> = (0..KEYS).filter(|_| random.u8(..4) == 0).map(mixed_key).collect();
        let keys: Vec<_> = keys.iter().map(Vec::as_slice).collect();
        let first = seen.len();
        state.get_many(id, &keys, &mut |index, value| {
            seen.push((index, Vec::new(), value.to_vec()))
        })?;
        seen[first..].sort();
        let start = random.u16(..KEYS);
        let between = KeyRange { start: key(start), end: Some(key(start + random.u16(..200))) };
        let mut ranges = vec![KeyRange::all(), KeyRange::prefix(&[random.u8(..8)])];
        ranges.extend([between.clone(), between]);
        ranges.extend((start..KEYS).step_by(7).take(9).map(|at| KeyRange::prefix(&mixed_key(at))));
        state.scan(id, &ranges, &mut |index, key, value| {
            seen.push((index, key.to_vec(), value.to_vec()));
            match random.u8(..) {
                0..4 if index > 0 => Next::NextRange,
                4 if index > 0 => Next::Stop,
                _ => Next::Continue,
            }
        })?;
        let fields = [vec![Field::Bytes(2)], vec![Field::Bytes(1)], vec![Field::Terminated]];
        let stem = Stem(fields[if random.u8(..8) == 0 { 1 } else { id.0 as usize % 3 }].clone());
        let mut prefixes = Vec::from_iter(keys.iter().filter_map(|key| match stem.0[0] {
            Field::Bytes(_) => key.get(..2),
            Field::Terminated => key.get(..=key.iter().position(|it| *it == 0)?),
        }));
        prefixes.dedup();
        // This one has several stems, or is out of order.
        prefixes.extend((random.u8(..8) == 0).then_some(&[7][..]));
        let ranges = Vec::from_iter(prefixes.into_iter().map(KeyRange::prefix));
        let search = Search { stem: Some(&stem), ..Search::default() };
        state.search(id, &ranges, search, &mut |index, key, value| {
            seen.push((index, key.to_vec(), value.to_vec()));
            if random.u8(..) < 4 { Next::NextRange } else { Next::Continue }
        })?;
    }
    Ok(seen)
}

fn apply_all(store: &Store, log: &mut Vec<Bytes>, entries: &[Bytes]) -> Option<Staged> {
    let apply = |entry: &Bytes| {
        log.push(entry.clone());
        store.apply(Position(log.len() as u64), entry.clone())
    };
    entries.iter().map(apply).fold(None, |_, reply| Staged::decode(&reply).ok())
}

#[test]
fn changes_that_are_logged_in_parts_are_those_of_the_last_word() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(dir.path(), Budget::new("state", 1 << 30)).unwrap();
    let (mut model, mut log) = (MemoryState::default(), Vec::new());
    for seed in 0..100 {
        let (mut random, attempt) = (Rng::with_seed(seed), Attempt(seed + 1));
        let (changes, mut staging) =
            (random_changes(&mut random), crate::Staging::new(attempt, Attempt(seed)));
        // Some of these runs stay, some are replaced, and some are withdrawn.
        let kept = changes.runs.clone().into_iter().filter(|_| random.bool()).collect();
        for runs in [random_changes(&mut random).runs, kept] {
            let entries = staging.ahead(runs);
            for _ in 0..random.u8(1..3) {
                assert_ne!(apply_all(&store, &mut log, &entries), Some(Staged::Yes));
            }
        }
        assert_eq!(apply_all(&store, &mut log, &staging.finish(&changes)), Some(Staged::Yes));
        model.apply(&changes);
        assert_eq!(observe(&*store.at(attempt).unwrap(), seed), observe(&model, seed));
    }
}

#[derive(Clone, Debug)]
enum Op {
    /// Starts an attempt, and applies up to this many of its entries.
    Begin {
        seed: u64,
        entries: usize,
        commits: bool,
    },
    Continue,
    /// Applies an earlier entry again.
    Repeat(usize),
    Maintain {
        versions_kept: usize,
    },
    Save,
    /// Saves one to be sent.
    Checkpoint,
    /// The log deletes its old files.
    Purge,
    /// Other groups append so much before each entry from now on.
    Crowd(usize),
    Reopen,
    /// Replaces the replica with the other one, restored from it.
    Restore,
    Hold,
}

fn ops() -> impl Strategy<Value = Vec<Op>> {
    let begin = (
        any::<u64>(),
        prop_oneof![8 => Just(usize::MAX), 1 => 0..3usize],
        prop::bool::weighted(0.85),
    );
    let op = prop_oneof![
        20 => begin.prop_map(|(seed, entries, commits)| Op::Begin { seed, entries, commits }),
        4 => Just(Op::Continue),
        2 => any::<usize>().prop_map(Op::Repeat),
        14 => prop_oneof![1 => 1..20usize, 2 => Just(40)].prop_map(|versions_kept| Op::Maintain { versions_kept }),
        2 => Just(Op::Save),
        1 => Just(Op::Checkpoint),
        1 => Just(Op::Purge),
        1 => prop_oneof![3 => 0..99usize, 1 => Just(9000)].prop_map(Op::Crowd),
        2 => Just(Op::Reopen),
        1 => Just(Op::Restore),
        1 => Just(Op::Hold),
    ];
    prop::collection::vec(op, 0..160)
}

struct Harness {
    dirs: [TempDir; 2],
    store: Store,
    budget: Budget,
    sketches: Sketches,
    log: Vec<Bytes>,
    log_files: links::LogFiles,
    /// The committed versions that must be readable.
    models: BTreeMap<Attempt, MemoryState>,
    attempt: Attempt,
    /// The open attempt's remaining entries, its result, and whether it commits.
    open: Option<(Vec<Bytes>, MemoryState, bool)>,
    held: Option<(Arc<dyn StateRead>, MemoryState)>,
}

impl Harness {
    fn new(budget_bytes: usize) -> Self {
        let dirs = [(); 2].map(|()| TempDir::new().unwrap());
        let budget = Budget::new("tests", budget_bytes);
        let store = Store::open(dirs[0].path(), budget.clone()).unwrap();
        let models = [(Attempt(0), MemoryState::default())].into();
        Self {
            dirs,
            store,
            budget,
            sketches: Sketches::new(Budget::new("tests", 3000 + budget_bytes / 8)),
            log: Vec::new(),
            log_files: links::LogFiles::new(),
            models,
            attempt: Attempt(0),
            open: None,
            held: None,
        }
    }

    fn run(&mut self, op: Op) {
        match op {
            Op::Begin { seed, entries, commits } => {
                self.begin(random_changes(&mut Rng::with_seed(seed)), commits);
                self.proceed(entries);
            }
            Op::Continue => self.proceed(usize::MAX),
            Op::Repeat(which) if self.open.is_none() && !self.log.is_empty() => {
                let entry = self.log[which % self.log.len()].clone();
                apply_all(&self.store, &mut self.log, &[Bytes::new(), entry]);
            }
            Op::Repeat(_) => {}
            Op::Maintain { versions_kept } => {
                self.keep_versions(versions_kept);
                self.store.maintain(*self.models.keys().next().unwrap()).unwrap();
            }
            Op::Save => self.store.save_checkpoint().unwrap(),
            Op::Purge => self.log_files.purge(),
            Op::Crowd(bytes) => self.log_files.foreign_bytes = bytes,
            Op::Checkpoint => {
                assert_eq!(self.store.checkpoint().unwrap().position.index(), self.log.len())
            }
            Op::Reopen => self.reopen(),
            Op::Restore => self.restore(),
            Op::Hold => {
                let (version, model) = self.models.first_key_value().unwrap();
                self.held = Some((self.store.at(*version).unwrap(), model.clone()));
            }
        }
    }

    fn begin(&mut self, changes: Changes, commits: bool) {
        let (&base, model) = self.models.last_key_value().unwrap();
        let mut model = model.clone();
        model.apply(&changes);
        self.attempt = self.attempt.next();
        self.open = Some((changes.entries(self.attempt, base), model, commits));
    }

    fn proceed(&mut self, count: usize) {
        let Some((mut entries, model, commits)) = self.open.take() else { return };
        let rest = entries.split_off(count.min(entries.len()));
        let mut reply = None;
        for entry in entries {
            self.log.push(entry.clone());
            let (position, at) = (Position(self.log.len() as u64), self.log_files.append(&entry));
            reply = Staged::decode(&self.store.apply_logged(position, entry, at).unwrap()).ok();
        }
        if !rest.is_empty() {
            self.open = Some((rest, model, commits));
            return;
        }
        assert_eq!(reply, Some(Staged::Yes));
        if commits {
            self.models.insert(self.attempt, model);
        }
    }

    fn keep_versions(&mut self, count: usize) {
        while self.models.len() > count {
            self.models.pop_first();
        }
    }

    fn reopen(&mut self) {
        let durable = self.store.durable_position();
        self.store = Store::open(self.dirs[0].path(), self.budget.clone()).unwrap();
        assert_eq!(self.store.durable_position(), durable);
        for (position, entry) in (1..).zip(&self.log).skip(durable.index()) {
            self.store.apply(Position(position), entry.clone());
        }
    }

    fn restore(&mut self) {
        let (mut checkpoint, scratch) = (self.store.checkpoint().unwrap(), TempDir::new().unwrap());
        for path in &mut checkpoint.files {
            let copy = scratch.path().join(path.file_name().unwrap());
            std::fs::copy(std::mem::replace(path, copy.clone()), copy).unwrap();
        }
        self.dirs.reverse();
        self.store = Store::open(self.dirs[0].path(), self.budget.clone()).unwrap();
        self.store.restore(checkpoint).unwrap();
        assert_eq!(self.store.durable_position().index(), self.log.len());
    }

    fn check(&self, seed: u64) {
        let older = self.models.iter().nth(seed as usize % self.models.len());
        let versions = [self.models.last_key_value(), older].into_iter().flatten();
        let states = versions.map(|(version, model)| (self.store.at(*version).unwrap(), model));
        for (state, model) in
            states.chain(self.held.iter().map(|(state, model)| (state.clone(), model)))
        {
            assert!(observe(&*state, seed).unwrap() == observe(model, seed).unwrap());
            searches::compare(&*state, model, &self.sketches, seed);
        }
        let mut pair = self.models.iter().skip(seed as usize % self.models.len());
        let (Some(old), Some(new)) = (pair.next(), pair.next()) else { return };
        let (id, mut changed) = (ArrangementId(seed % ARRANGEMENTS), Vec::new());
        let mut note = |key: &[u8]| {
            changed.push(key.to_vec());
            true
        };
        self.store.changed_keys([*old.0, *new.0], id, &[], &mut note).unwrap();
        for (key, value) in new.1.arrangements.get(&id).into_iter().flatten() {
            let before = old.1.arrangements.get(&id).and_then(|entries| entries.get(key));
            assert!(before == Some(value) || changed.binary_search(key).is_ok());
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: cases(), ..ProptestConfig::default() })]

    #[test]
    fn every_version_reads_as_its_model(ops in ops(), budget_bytes in prop_oneof![Just(0), 20_000..200_000usize, Just(1 << 30)]) {
        let mut harness = Harness::new(budget_bytes);
        for (step, op) in ops.into_iter().enumerate() {
            harness.run(op);
            harness.check(step as u64);
        }
        let budget = harness.budget.clone();
        drop(harness);
        prop_assert_eq!(budget.used_bytes(), 0);
    }
}

fn cases() -> u32 {
    std::env::var("PROPTEST_CASES").map_or(40, |cases| cases.parse().unwrap())
}

fn one_run(numbers: std::ops::Range<u16>, value: Option<&[u8]>) -> Changes {
    let mut run = RunBuilder::new();
    numbers.for_each(|number| run.push(&key(number), value));
    Changes { runs: [(ArrangementId(0), run.finish())].into(), ..Changes::default() }
}

fn roomy_store(dir: &Path) -> tidemark_base::Result<Store> {
    Store::open(dir, Budget::new("tests", 1 << 30))
}

#[test]
fn attempts_are_promoted_dropped_or_refused() {
    let dir = TempDir::new().unwrap();
    let (store, mut log) = (roomy_store(dir.path()).unwrap(), Vec::new());
    let entries =
        |attempt, base| one_run(0..200, Some(b"tide")).entries(Attempt(attempt), Attempt(base));
    let mut stage = |entries: &[Bytes]| apply_all(&store, &mut log, entries).unwrap();
    assert_eq!(stage(&entries(2, 0)), Staged::Yes);
    assert_eq!(stage(&entries(2, 0)), Staged::Yes);
    assert_eq!(stage(&entries(1, 0)), Staged::Stale);
    assert_eq!(stage(&entries(4, 3)), Staged::UnknownBase);
    assert_eq!(stage(&entries(5, 0)), Staged::Yes);
    assert_eq!(stage(&entries(6, 2)), Staged::UnknownBase);
    assert_eq!(stage(&entries(7, 5)[1..]), Staged::Incomplete);
    assert_eq!(stage(&["noise".into()]), Staged::Incomplete);
    assert_eq!(stage(&entries(7, 5)), Staged::Yes);
    assert_eq!(stage(&entries(8, 7)), Staged::Yes);
    let (committed, pending, highest_seen) = (Attempt(7), Some(Attempt(8)), Attempt(8));
    assert_eq!(store.tip(), crate::Tip { committed, pending, highest_seen });
    let code_at = |version| store.at(Attempt(version)).err().map(|error| error.code);
    assert_eq!(
        [2, 5, 8, 9].map(code_at),
        [Some(Code::EPOCH_TOO_OLD), None, None, Some(Code::NOT_READY)]
    );
    store.maintain(Attempt(100)).unwrap();
    assert_eq!([0, 5, 7, 8].map(code_at), [None, Some(Code::EPOCH_TOO_OLD), None, None]);
}

#[test]
fn a_checkpoint_between_an_attempts_entries_keeps_them() {
    for interruption in [Op::Reopen, Op::Restore] {
        let mut harness = Harness::new(1 << 30);
        let (changes, mut model) = (one_run(0..500, Some(b"tide")), MemoryState::default());
        model.apply(&changes);
        harness.attempt = Attempt(1);
        harness.open = Some((changes.entries(Attempt(1), Attempt(0)), model, true));
        harness.proceed(2);
        assert!(harness.open.is_some());
        [Op::Checkpoint, interruption, Op::Continue].into_iter().for_each(|op| harness.run(op));
        harness.check(0);
    }
}

/// Over 50 MB between two checkpoints, and then over 100,000 layers.
#[test]
fn history_of_any_size_outlasts_a_restart_and_a_rebuild() {
    for (arrangements, value_bytes) in [(1, 1 << 20), (2100, 1)] {
        let (mut harness, mut random) = (Harness::new(1 << 30), Rng::with_seed(1));
        let mut values = Vec::new();
        for attempt in 1..=52 {
            let value = Vec::from_iter(std::iter::repeat_with(|| random.u8(..)).take(value_bytes));
            let run = one_run(0..1, Some(&value)).runs[&ArrangementId(0)].clone();
            let runs = (0..arrangements).map(|id| (ArrangementId(id), run.clone())).collect();
            let entries =
                Changes { runs, ..<_>::default() }.entries(Attempt(attempt), Attempt(attempt - 1));
            apply_all(&harness.store, &mut harness.log, &entries);
            values.push((Attempt(attempt), value));
        }
        harness.run(Op::Checkpoint);
        for interruption in [Op::Reopen, Op::Restore] {
            harness.run(interruption);
            for (version, value) in &values {
                let (state, mut seen) = (harness.store.at(*version).unwrap(), Vec::new());
                state
                    .get_many(ArrangementId(0), &[&key(0)], &mut |_, it| seen = it.to_vec())
                    .unwrap();
                assert!(seen == *value, "{version}");
            }
        }
    }
}

#[test]
fn history_gives_up_internal_arrangements_and_says_so() {
    let dir = TempDir::new().unwrap();
    let (store, mut log) = (roomy_store(dir.path()).unwrap(), Vec::new());
    for attempt in 1..6 {
        let mut changes = one_run(0..9, Some(&[attempt as u8]));
        changes.runs.insert(ArrangementId(1), changes.runs[&ArrangementId(0)].clone());
        changes.internal.push(ArrangementId(1));
        apply_all(&store, &mut log, &changes.entries(Attempt(attempt), Attempt(attempt - 1)));
        store.maintain(Attempt(0)).unwrap();
    }
    store.checkpoint().unwrap();
    for store in [store, roomy_store(dir.path()).unwrap()] {
        let read = |(version, id)| {
            let (state, mut seen) = (store.at(Attempt(version)).unwrap(), 0);
            let outcome = state.get_many(ArrangementId(id), &[&key(3)], &mut |_, it| seen = it[0]);
            outcome.map(|()| seen).map_err(|error| error.code)
        };
        let seen = [(2, 0), (2, 1), (4, 1), (5, 1)].map(read);
        assert_eq!(seen, [Ok(2), Err(Code::EPOCH_TOO_OLD), Ok(4), Ok(5)]);
    }
}

#[test]
fn upkeep_on_another_thread_changes_no_answer() {
    let dir = TempDir::new().unwrap();
    let store = Store::open(dir.path(), Budget::new("tests", 100_000)).unwrap();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let (mut random, mut model, mut log) =
                (Rng::with_seed(1), MemoryState::default(), Vec::new());
            for attempt in 1..400 {
                let changes = random_changes(&mut random);
                model.apply(&changes);
                apply_all(
                    &store,
                    &mut log,
                    &changes.entries(Attempt(attempt), Attempt(attempt - 1)),
                );
                let state = store.at(Attempt(attempt)).unwrap();
                assert!(observe(&*state, attempt) == observe(&model, attempt));
            }
        });
        while !writer.is_finished() {
            store.maintain(Attempt(u64::MAX)).unwrap();
        }
    });
}

#[test]
fn a_sliding_window_keeps_its_memory_disk_and_log_bounded() {
    let (dir, budget) = (TempDir::new().unwrap(), Budget::new("tests", 150_000));
    let (store, mut log) = (Store::open(dir.path(), budget.clone()).unwrap(), Vec::new());
    let value: Vec<u8> = (0..90).collect();
    for attempt in 1..600u16 {
        let start = attempt / 2 * 10;
        let changes = match attempt % 2 {
            0 => one_run(start + 100..start + 150, Some(&value)),
            _ => one_run(start..start + 10, None),
        };
        let attempt = u64::from(attempt);
        apply_all(&store, &mut log, &changes.entries(Attempt(attempt), Attempt(attempt - 1)));
        store.maintain(Attempt(attempt.saturating_sub(20))).unwrap();
        let stats = store.stats();
        assert!(!budget.is_exceeded(), "{} bytes", budget.used_bytes());
        assert!(stats.disk_bytes < 400_000 && stats.layers < 25, "{stats:?}");
        assert!(log.len() - store.durable_position().index() < 200);
    }
}

/// Each attempt adds a value to each of four queues, and empties one of them every other time.
#[test]
fn transient_values_are_never_copied_and_their_layers_go() {
    let (dir, budget) = (TempDir::new().unwrap(), Budget::new("tests", 1 << 30));
    let (store, mut log) = (Store::open(dir.path(), budget.clone()).unwrap(), Vec::new());
    let (mut model, mut addresses) = (MemoryState::default(), BTreeMap::new());
    for attempt in 1..100u8 {
        let mut run = RunBuilder::transient(0);
        for queue in 0..4 {
            if attempt % 8 == queue * 2 {
                (attempt.saturating_sub(8)..attempt).for_each(|old| run.delete(&[queue, old]));
            }
            run.push(&[queue, attempt], Some(&[attempt; 150]));
        }
        let runs = [(ArrangementId(0), run.finish())].into();
        let (changes, version) = (Changes { runs, ..Changes::default() }, Attempt(attempt.into()));
        model.apply(&changes);
        apply_all(&store, &mut log, &changes.entries(version, Attempt(version.0 - 1)));
        store.maintain(Attempt(0)).unwrap();
        let state = store.at(version).unwrap();
        assert!(observe(&*state, 0) == observe(&model, 0));
        let mut stays = |_, key: &[u8], value: &[u8]| {
            assert_eq!(*addresses.entry(key.to_vec()).or_insert(value.as_ptr()), value.as_ptr());
            Next::Continue
        };
        state.scan(ArrangementId(0), &[KeyRange::all()], &mut stays).unwrap();
        assert!(store.stats().layers <= 13, "{:?}", store.stats());
    }
}

#[test]
fn state_whose_indexes_alone_would_pass_its_budgets_stays_within_them() {
    let (dir, budget) = (TempDir::new().unwrap(), Budget::new("tests", 100_000));
    let unsynced = Budget::new("tests", 0);
    let open = || Store::open(dir.path(), budget.clone()).unwrap();
    let store = open().with_unsynced_budget(unsynced.clone());
    let (mut log, mut model, mut random) = (Vec::new(), MemoryState::default(), Rng::with_seed(1));
    // Each entry is a block.
    let mut last = 0u16;
    // Checkpoints fall due at random, and the one below needs something to sync.
    while last < 100 || store.durable_position().index() == log.len() {
        last += 1;
        let attempt = last;
        let value: Vec<u8> = std::iter::repeat_with(|| random.u8(..)).take(400).collect();
        let changes = one_run((attempt - 1) * 40..attempt * 40, Some(&value));
        let attempt = u64::from(attempt);
        model.apply(&changes);
        apply_all(&store, &mut log, &changes.entries(Attempt(attempt), Attempt(attempt - 1)));
        store.maintain(Attempt(attempt)).unwrap();
        assert!(!budget.is_exceeded(), "{} bytes", budget.used_bytes());
    }
    let before_bytes = unsynced.used_bytes();
    store.checkpoint().unwrap();
    assert!(unsynced.used_bytes() < before_bytes);
    drop(store);
    assert_eq!(unsynced.used_bytes(), 0);
    let store = open();
    assert!(!budget.is_exceeded(), "{} bytes", budget.used_bytes());
    store.scrub(false, &|_| ()).unwrap();
    for seed in 0..20 {
        assert!(observe(&*store.at(Attempt(last.into())).unwrap(), seed) == observe(&model, seed));
    }
}

#[test]
fn under_a_large_budget_history_is_not_written_but_leaves_memory_once_it_is_saved() {
    let (dir, budget) = (TempDir::new().unwrap(), Budget::new("tests", 1 << 30));
    let (store, mut log) = (Store::open(dir.path(), budget.clone()).unwrap(), Vec::new());
    let value = |attempt| Vec::from_iter(std::iter::repeat_n(attempt, 30_000));
    // Too few attempts for a checkpoint to be due.
    for attempt in 1..12u8 {
        let mut run = RunBuilder::transient(0);
        run.push(b"key", Some(&value(attempt)));
        let runs = [(ArrangementId(0), run.finish())].into();
        let (changes, version) = (Changes { runs, ..Changes::default() }, Attempt(attempt.into()));
        apply_all(&store, &mut log, &changes.entries(version, Attempt(version.0 - 1)));
        store.maintain(Attempt(0)).unwrap();
    }
    assert_eq!(store.stats().written_bytes, 0);
    assert!(budget.used_bytes() > 300_000, "{} bytes", budget.used_bytes());
    store.checkpoint().unwrap();
    store.maintain(Attempt(0)).unwrap();
    assert!(budget.used_bytes() < 150_000, "{} bytes", budget.used_bytes());
    for attempt in 1..12u8 {
        let (state, mut seen) = (store.at(Attempt(attempt.into())).unwrap(), Vec::new());
        state.get_many(ArrangementId(0), &[b"key"], &mut |_, it| seen = it.to_vec()).unwrap();
        assert_eq!(seen, value(attempt));
    }
}

#[test]
fn a_checkpoint_writes_one_merged_layer_however_many_tiers_there_were() {
    for keys in 10..16 {
        let dir = TempDir::new().unwrap();
        let (store, mut log) = (roomy_store(dir.path()).unwrap(), Vec::new());
        for attempt in (1..).take_while(|_| store.durable_position() == Position(0)) {
            let number = attempt as u16 % keys;
            let changes = one_run(number..number + 1, Some(&[attempt as u8; 20]));
            apply_all(&store, &mut log, &changes.entries(Attempt(attempt), Attempt(attempt - 1)));
            store.maintain(Attempt(attempt)).unwrap();
        }
        // The other two are the committed and the pending attempt's own runs.
        assert_eq!(store.stats().layers, 3, "{keys} keys");
    }
}

#[test]
fn a_damaged_file_is_an_error_and_never_another_answer() {
    let dir = TempDir::new().unwrap();
    let (store, mut log) = (roomy_store(dir.path()).unwrap(), Vec::new());
    apply_all(&store, &mut log, &one_run(0..40, Some(b"tide")).entries(Attempt(1), Attempt(0)));
    let expected = observe(&*store.at(Attempt(1)).unwrap(), 0);
    let mut paths = store.checkpoint().unwrap().files;
    paths.push(dir.path().join("manifest"));
    let reread = || {
        let store = roomy_store(dir.path())?;
        store.maintain(Attempt(0))?;
        observe(&*store.at(Attempt(1))?, 0)
    };
    assert_eq!(reread(), expected);
    for path in paths {
        let good = std::fs::read(&path).unwrap();
        for at in 0..good.len() {
            let mut flipped = good.clone();
            flipped[at] ^= 0x10;
            for bad in [&flipped, &good[..at]] {
                std::fs::write(&path, bad).unwrap();
                assert_eq!(reread().unwrap_err().code, Code::CORRUPTED);
            }
        }
        std::fs::write(&path, good).unwrap();
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_scrub_reads_the_disk_and_not_the_page_cache() {
    let fetched_by = |work: &dyn Fn()| {
        let total = || -> Option<u64> {
            let counts = std::fs::read_to_string("/proc/thread-self/io").ok()?;
            counts.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok())
        };
        let before = total().unwrap_or(0);
        work();
        total().unwrap_or(0) - before
    };
    let dir = TempDir::new().unwrap();
    let (store, mut log) = (roomy_store(dir.path()).unwrap(), Vec::new());
    let changes = one_run(0..KEYS, Some(&Vec::from_iter((0..100).map(|_| fastrand::u8(..)))));
    apply_all(&store, &mut log, &changes.entries(Attempt(1), Attempt(0)));
    let path = store.checkpoint().unwrap().files.remove(0);
    // This is nothing on a file system that has no disk, or a kernel that does not count.
    let whole =
        fetched_by(&|| drop(tidemark_base::direct::OnDisk::open(&path).unwrap().read_all()));
    assert!(fetched_by(&|| store.scrub(false, &|_| ()).unwrap()) >= whole);
}

/// The seals of the entry and of the run's index are repaired, so that the mutations reach the
/// decoders behind them.
#[test]
fn mutated_entries_and_runs_never_panic() {
    let (dir, mut random) = (TempDir::new().unwrap(), Rng::with_seed(1));
    let (mut refused, mut staged) = (0, 0);
    for _ in 0..5000 {
        let good = one_run(0..random.u16(1..14), Some(&b"tide".repeat(random.usize(..12))))
            .entries(Attempt(1), Attempt(0));
        let mut entry = codec::unseal(&good[0]).unwrap().to_vec();
        let index_end = entry.len() - 4;
        let index_start = index_end - u32::from_le_bytes(*entry.last_chunk().unwrap()) as usize;
        for _ in 0..random.usize(1..4) {
            let from = random.choice([0, index_start]).unwrap();
            let at = random.usize(from..entry.len());
            entry[at] = random.u8(..);
        }
        let resealed = codec::seal(entry[index_start..index_end - 5].to_vec());
        entry[index_start..index_end].copy_from_slice(&resealed);
        let store = roomy_store(dir.path()).unwrap();
        store.apply(Position(1), codec::seal(entry));
        match store.at(Attempt(1)).and_then(|state| observe(&*state, 0)) {
            Ok(_) => staged += 1,
            Err(_) => refused += 1,
        }
    }
    assert!(refused > 2500 && staged > 0);
}
