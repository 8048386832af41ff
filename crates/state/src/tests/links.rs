//! History that lies in the log's files.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;

use tidemark_base::machine::{LogFile, Logged};

use super::*;

/// The files of a log that other groups append to as well.
pub struct LogFiles {
    dir: TempDir,
    files: Vec<Arc<LogFile>>,
    /// How much the others append before each entry.
    pub foreign_bytes: usize,
}

impl LogFiles {
    pub fn new() -> Self {
        Self { dir: TempDir::new().unwrap(), files: Vec::new(), foreign_bytes: 30 }
    }

    pub fn append(&mut self, entry: &[u8]) -> Logged {
        if self.files.last().is_none_or(|file| file.bytes.load(Relaxed) > 20_000) {
            let path = self.dir.path().join(format!("{:08}", self.files.len()));
            self.files.push(Arc::new(LogFile { path, ..LogFile::default() }));
        }
        let (file, foreign) = (self.files.last().unwrap().clone(), vec![7; self.foreign_bytes]);
        let mut open = File::options().create(true).append(true).open(&file.path).unwrap();
        open.write_all(&[&foreign, entry].concat()).unwrap();
        let offset = file.bytes.fetch_add((foreign.len() + entry.len()) as u64, Relaxed);
        Logged { file, offset }.plus(foreign.len())
    }

    /// Deletes all but the newest.
    pub fn purge(&self) {
        self.files.iter().rev().skip(1).for_each(|file| _ = fs::remove_file(&file.path));
    }
}

impl Harness {
    /// Gives the same keys new values in each of some attempts, and keeps every version.
    fn overwrite(&mut self, attempts: u8) {
        for _ in 0..attempts {
            self.begin(one_run(0..30, Some(&self.attempt.0.to_be_bytes()[6..])), true);
            self.run(Op::Continue);
            self.run(Op::Maintain { versions_kept: usize::MAX });
        }
    }

    fn links(&self) -> Vec<PathBuf> {
        let paths = self.dirs[0].path().read_dir().unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.extension().is_some_and(|it| it == "link")).collect()
    }

    /// How many versions are damaged. All others must be right.
    fn count_damaged(&self) -> usize {
        let errors = self.models.iter().filter_map(|(version, model)| {
            let seen = observe(&*self.store.at(*version).unwrap(), 0);
            seen.map(|seen| assert!(seen == observe(model, 0).unwrap(), "{version}")).err()
        });
        errors.inspect(|error| assert_eq!(error.code, Code::CORRUPTED)).count()
    }
}

fn with_saved_history(foreign_bytes: usize) -> Harness {
    let mut harness = Harness::new(1 << 30);
    harness.log_files.foreign_bytes = foreign_bytes;
    harness.overwrite(200);
    [Op::Save, Op::Purge].into_iter().for_each(|op| harness.run(op));
    harness
}

#[test]
fn history_is_not_written_again_unless_the_log_is_mostly_of_other_groups() {
    let [mut linked, mut copied] = [30, 30_000].map(with_saved_history);
    let [few, all] = [&linked, &copied].map(|it| it.store.stats().written_bytes);
    assert!(few * 4 < all, "{few} bytes against {all}");
    assert!(copied.links().is_empty());
    for harness in [&mut linked, &mut copied] {
        harness.run(Op::Reopen);
        assert_eq!(harness.count_damaged(), 0);
    }
}

#[test]
fn small_layers_of_older_history_leave_memory_once_a_node_holds_much() {
    for other_bytes in [0, 1 << 20] {
        let mut harness = Harness::new(1 << 30);
        let _others = harness.budget.charge(other_bytes);
        for value in 0..60 {
            let changes = one_run(0..12, Some(&[value]));
            assert!((changes.encoded_bytes() as u64) < crate::spill::LARGE_LAYER_BYTES);
            harness.begin(changes, true);
            harness.run(Op::Continue);
            harness.run(Op::Maintain { versions_kept: usize::MAX });
        }
        let is_in_memory = |it: &_| harness.store.at(*it).unwrap().is_in_memory(ArrangementId(0));
        let youngest_first = Vec::from_iter(harness.models.keys().rev().map(is_in_memory));
        assert_eq!(youngest_first[..4], [true; 4]);
        assert_eq!(youngest_first[25..55], [other_bytes == 0; 30]);
        assert_eq!(harness.count_damaged(), 0);
    }
}

#[test]
fn a_quiet_store_lets_the_logs_files_go_with_its_history() {
    let mut harness = with_saved_history(30);
    harness.run(Op::Reopen);
    assert!(harness.links().len() > 1);
    harness.run(Op::Maintain { versions_kept: 1 });
    assert!(harness.links().is_empty());
    harness.run(Op::Reopen);
    assert_eq!(harness.count_damaged(), 0);
}

#[test]
fn history_that_has_passed_gives_its_files_back_before_the_next_checkpoint() {
    let mut harness = with_saved_history(30);
    let (durable, before) = (harness.store.durable_position(), harness.links().len());
    harness.run(Op::Maintain { versions_kept: 60 });
    assert_eq!(harness.store.durable_position(), durable);
    assert!(harness.links().len() < before, "{before} links");
    harness.run(Op::Reopen);
    assert_eq!(harness.count_damaged(), 0);
}

#[test]
fn another_replica_gets_the_history_and_nothing_of_other_groups() {
    let mut harness = with_saved_history(30);
    for path in harness.store.checkpoint().unwrap().files {
        assert!(!fs::read(path).unwrap().windows(30).any(|bytes| bytes == [7; 30]));
    }
    harness.run(Op::Restore);
    assert_eq!(harness.count_damaged(), 0);
}

/// Every checksum within that run holds.
#[test]
fn a_linked_file_that_has_another_run_in_the_same_place_is_damaged() {
    let mut harness = with_saved_history(30);
    let (lost, other) = (&harness.log[50], &harness.log[51]);
    for path in harness.links() {
        let mut contents = fs::read(&path).unwrap();
        if let Some(at) = contents.windows(lost.len()).position(|bytes| bytes == lost) {
            contents[at..][..lost.len()].copy_from_slice(other);
            fs::write(path, contents).unwrap();
        }
    }
    harness.run(Op::Reopen);
    harness.store.scrub(false, &|_| ()).unwrap();
    assert_eq!(harness.store.scrub(true, &|_| ()).unwrap_err().code, Code::CORRUPTED);
    assert!(harness.count_damaged() > 0);
    let spare = TempDir::new().unwrap();
    let refusal = roomy_store(spare.path()).unwrap().restore(harness.store.checkpoint().unwrap());
    assert_eq!(refusal.unwrap_err().code, Code::CORRUPTED);
}

#[test]
fn an_arrangement_that_history_gave_up_is_whole_again_in_a_later_version() {
    let mut harness = Harness::new(1 << 30);
    for attempt in 1..40 {
        let mut changes = one_run(attempt..attempt + 3, Some(&[attempt as u8]));
        changes.internal.extend((attempt % 5 < 2).then_some(ArrangementId(0)));
        harness.begin(changes, true);
        harness.run(Op::Continue);
        harness.run(Op::Maintain { versions_kept: usize::MAX });
    }
    for op in [Op::Save, Op::Reopen] {
        harness.run(op);
        for (version, model) in harness.models.range(Attempt(1)..Attempt(38)) {
            let seen = observe(&*harness.store.at(*version).unwrap(), 0).map_err(|it| it.code);
            let whole = observe(model, 0).ok().filter(|_| version.0 % 5 >= 2);
            assert!(seen == whole.ok_or(Code::EPOCH_TOO_OLD), "{version}");
        }
    }
}
