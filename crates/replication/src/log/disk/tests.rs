//! Random writes, purges and restarts on tiny files, against a model of what each log must hold.

use bytes::Bytes;

use super::*;

const GROUPS: u32 = 6;

#[derive(Default)]
struct Model {
    start: u64,
    /// Each entry's term is unique to its write.
    terms: VecDeque<u64>,
    record: Bytes,
}

fn below(limit: u64) -> u64 {
    env::random() % limit
}

fn group(index: usize) -> GroupId {
    GroupId::Region(RegionId(index as u32))
}

impl Model {
    fn positions(&self) -> Range<u64> {
        self.start + 1..self.start + 1 + self.terms.len() as u64
    }

    fn random_write(&mut self, group: GroupId, term: u64) -> Write {
        let wipes = below(12) == 0;
        if wipes {
            *self = Self { start: below(self.start + 20), ..Self::default() };
        }
        let count = below(4);
        if count > 0 && below(6) == 0 {
            self.terms.truncate(below(self.terms.len() as u64 + 1) as usize);
        }
        let entry = |index| {
            // The engine splits the rewrite of a group that has over 128 KiB.
            let data = vec![0; [10, 1000, 60_000][below(3) as usize]].into();
            Entry { index, term, data, ..Entry::default() }
        };
        let entries = (self.positions().end..).take(count as usize).map(entry).collect();
        self.terms.extend((0..count).map(|_| term));
        let held = self.terms.len() as u64;
        let dropped = [0, 0, 0, held, below(held + 1)][below(5) as usize];
        self.terms.drain(..dropped as usize);
        self.start += dropped;
        self.record = term.to_string().into();
        let truncates_through = (dropped > 0).then_some(self.start);
        Write { group, wipes, entries, truncates_through, record: self.record.clone() }
    }

    /// Checks a log that has just opened, and wipes it when a replica would.
    fn check(&self, log: &Inner, Stored { group, record, positions }: Stored) {
        assert_eq!(record, self.record, "{group}");
        if !self.terms.is_empty() {
            let entries = log.read(group, self.positions(), usize::MAX).unwrap();
            assert!(entries.iter().map(|entry| &entry.term).eq(&self.terms), "{group}");
        } else if !positions.is_empty() {
            let wipe =
                Write { group, wipes: true, entries: vec![], truncates_through: None, record };
            log.write(&[wipe]).unwrap();
        }
    }
}

/// One step of a purge. `stop` ends it early, as a crash would.
fn purge(log: &Inner, choice: u64, stop: Option<u64>) {
    let (first, active) = log.engine.file_span(LogQueue::Append);
    // A wipe beside it can make the engine panic, which loses nothing.
    _ = env::contain(|| {
        match choice % 4 {
            0 => log.engine.purge_manager().must_rewrite_rewrite_queue(),
            _ if first == active => {}
            _ => (log.engine.purge_manager())
                .must_rewrite_append_queue(Some(first + choice / 4 % (active - first)), stop),
        }
        Ok(())
    });
}

fn run_until_restart(dir: &Path, models: &mut [Model]) {
    let log = DiskLog::open(dir).unwrap();
    let stored = log.stored();
    assert_eq!(stored.len(), models.iter().filter(|model| !model.record.is_empty()).count());
    for stored in stored {
        let index = (0..models.len()).find(|&index| group(index) == stored.group).unwrap();
        models[index].check(&log.inner, stored);
    }
    for _ in 0..below(6) {
        let (inner, choice) = (&*log.inner, env::random());
        std::thread::scope(|scope| {
            scope.spawn(move || {
                purge(inner, choice, None);
                inner.tend_spares();
            });
            for _ in 0..below(8) {
                let write = |_| {
                    // Later groups are ever more idle.
                    let index = below(below(models.len() as u64) + 1) as usize;
                    models[index].random_write(group(index), env::random())
                };
                inner.write(&(0..below(4)).map(write).collect::<Vec<_>>()).unwrap();
            }
        });
    }
    purge(&log.inner, env::random(), Some(1 + below(3)));
}

#[test]
fn every_log_survives_purges_and_restarts() {
    let seeds = std::env::var("TIDEMARK_LOG_SEEDS").map_or(3, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let dir = tempfile::tempdir().unwrap();
        let mut models: Vec<_> = (0..GROUPS).map(|_| Model::default()).collect();
        for restart in 0..25 {
            // Each thread keeps the last batch that it read, whichever engine it was from.
            let run = || {
                env::simulate(tidemark_base::Timestamp(0));
                env::seed_random(seed << 8 | restart);
                run_until_restart(&dir.path().join("log"), &mut models);
            };
            let ran = std::thread::scope(|scope| scope.spawn(run).join());
            assert!(ran.is_ok(), "seed {seed}, restart {restart}");
        }
    }
}

#[test]
fn young_entries_are_copied_only_when_room_is_short() {
    let dir = tempfile::tempdir().unwrap();
    let log = DiskLog::open(dir.path()).unwrap().inner;
    let write = |index, at, bytes, truncates_through| {
        let entries =
            vec![Entry { index: at, term: 1, data: vec![0; bytes].into(), ..<_>::default() }];
        let record = Bytes::new();
        log.write(&[Write {
            group: group(index),
            wipes: false,
            entries,
            truncates_through,
            record,
        }])
        .unwrap();
    };
    for at in 1..=20 {
        write(0, at, FILE_BYTES as usize / 20, None);
        write(1, at, FILE_BYTES as usize, Some(at));
    }
    let (ample, short) = (2 * SLACK_BYTES, SLACK_BYTES);
    assert_eq!(log.last_dead_file(ample), None);
    assert!(log.last_dead_file(short).is_some());
    write(0, 21, 1, Some(20));
    assert_eq!(log.last_dead_file(ample), log.last_dead_file(short));
}

/// Every entry has one size, so a file's old batches lie exactly where its new ones will.
fn write_uniform(log: &Inner, index: u64, truncates_through: Option<u64>) {
    let data = vec![index as u8; 40_000].into();
    let entries = vec![Entry { index, term: 1, data, ..<_>::default() }];
    let record = index.to_string().into();
    log.write(&[Write { group: group(0), wipes: false, entries, truncates_through, record }])
        .unwrap();
}

/// Opens a copy of a running log whose newest file holds `newest`, and returns its last position.
fn last_after_crash(log: &Inner, newest: &[u8]) -> u64 {
    let (root, (first, active)) =
        (tempfile::tempdir().unwrap(), log.engine.file_span(LogQueue::Append));
    let dir = root.path().join("log");
    std::fs::create_dir(&dir).unwrap();
    for file in first..active {
        std::fs::copy(file_path(&log.dir, file), file_path(&dir, file)).unwrap();
    }
    std::fs::write(file_path(&dir, active), newest).unwrap();
    let check = || {
        let log = DiskLog::open(&dir).unwrap();
        let Stored { group, record, positions } = log.stored().pop().expect("it is not damaged");
        let last = std::str::from_utf8(&record).unwrap().parse().unwrap();
        for entry in log.inner.read(group, positions, usize::MAX).unwrap() {
            assert!(entry.data == vec![entry.index as u8; 40_000]);
        }
        last
    };
    // Each thread keeps the last batch that it read, whichever engine it was from.
    std::thread::scope(|scope| scope.spawn(check).join().unwrap())
}

#[test]
fn a_recycled_file_has_no_stale_tail_and_its_torn_sync_counts_for_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let log = DiskLog::open(dir.path()).unwrap().inner;
    (10..18).for_each(|index| write_uniform(&log, index, Some(index - 1)));
    log.purge(u64::MAX);
    let spare_bytes = log.files.spares.bytes();
    assert!(spare_bytes >= 2 * FILE_BYTES);
    log.files.spares.tend(Instant::now());
    let can_blank = log.files.spares.bytes() > 0;
    (18..20).for_each(|index| write_uniform(&log, index, None));
    assert_eq!(log.files.spares.bytes(), if can_blank { spare_bytes - FILE_BYTES } else { 0 });

    let newest = || std::fs::read(file_path(&log.dir, log.engine.file_span(LogQueue::Append).1));
    let mut before = newest().unwrap();
    assert!(before[1000..].iter().all(|byte| *byte == 0));
    assert_eq!(last_after_crash(&log, &before), 19);
    let mut just_renamed = before.clone();
    just_renamed[tail::FILE_HEADER_BYTES..].fill(0);
    assert_eq!(last_after_crash(&log, &just_renamed), 18);

    write_uniform(&log, 20, None);
    let mut after = newest().unwrap();
    before.resize(after.len(), 0);
    assert_eq!(last_after_crash(&log, &after), 20);
    // The marker is with the kernel by now, but one that follows a torn sync is never written.
    let marker = after.windows(6).rposition(|it| it == SYNCED_KEY).unwrap();
    assert!(marker > 40_000);
    after[marker..].fill(0);
    assert_eq!(last_after_crash(&log, &after), 20);
    for block in (0..40_000).step_by(4096) {
        let (mut holed, mut cut) = (after.clone(), after.clone());
        holed[block..block + 4096].copy_from_slice(&before[block..block + 4096]);
        cut[block..].copy_from_slice(&before[block..]);
        assert_eq!([holed, cut].map(|torn| last_after_crash(&log, &torn)), [19, 19], "{block}");
    }
}
