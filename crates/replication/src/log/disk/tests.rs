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
            scope.spawn(move || purge(inner, choice, None));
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
