//! History that has left memory.

use super::*;

/// Attempt N sets key N % 7 of each of the first N % 4 + 1 arrangements to N, and some padding.
fn stage(store: &Store, attempts: std::ops::RangeInclusive<u64>, padding_bytes: usize) {
    // Positions rise from one call to the next.
    let mut log = vec![Bytes::new(); (*attempts.start() as usize - 1) * 10];
    let mut random = Rng::with_seed(1);
    for attempt in attempts {
        let mut value = attempt.to_be_bytes().to_vec();
        value.extend((0..padding_bytes).map(|_| random.u8(..)));
        let number = (attempt % 7) as u16;
        let run = one_run(number..number + 1, Some(&value)).runs.pop_first().unwrap().1;
        let runs = (0..=attempt % 4).map(|id| (ArrangementId(id), run.clone())).collect();
        let changes = Changes { runs, ..Changes::default() };
        apply_all(store, &mut log, &changes.entries(Attempt(attempt), Attempt(attempt - 1)));
        store.maintain(Attempt(0)).unwrap();
    }
}

/// The last attempt that set a key of the first arrangement.
fn newest_in(state: tidemark_base::Result<Arc<dyn StateRead>>) -> Result<u64, Code> {
    let mut newest = 0;
    let mut visit = |_, _: &[u8], value: &[u8]| {
        newest = newest.max(u64::from_be_bytes(*value.first_chunk().unwrap()));
        Next::Continue
    };
    let scanned = state.and_then(|it| it.scan(ArrangementId(0), &[KeyRange::all()], &mut visit));
    scanned.map(|()| newest).map_err(|error| error.code)
}

#[test]
fn a_long_history_takes_little_memory_survives_a_restart_and_expires() {
    let (dir, budget) = (TempDir::new().unwrap(), Budget::new("tests", 1 << 30));
    let store = Store::open(dir.path(), budget.clone()).unwrap();
    stage(&store, 1..=120, 2000);
    assert!(budget.used_bytes() < 150_000, "of 600,000 bytes, {}", budget.used_bytes());
    store.checkpoint().unwrap();
    drop(store);

    let store = Store::open(dir.path(), budget.clone()).unwrap();
    for attempt in 1..=120 {
        let state = store.at(Attempt(attempt));
        assert_eq!(
            state.as_ref().unwrap().arrangements().unwrap().len() as u64,
            attempt.min(3) + 1
        );
        assert_eq!(newest_in(state), Ok(attempt));
    }
    let (held, before) = (store.at(Attempt(5)), store.maintain(Attempt(0)).map(|()| store.stats()));
    store.maintain(Attempt(100)).unwrap();
    store.checkpoint().unwrap();
    store.maintain(Attempt(100)).unwrap();
    assert!(store.stats().disk_bytes < before.unwrap().disk_bytes / 2);
    assert_eq!(newest_in(store.at(Attempt(90))), Err(Code::EPOCH_TOO_OLD));
    assert_eq!([newest_in(store.at(Attempt(100))), newest_in(held)], [Ok(100), Ok(5)]);
}

#[test]
fn the_keys_that_an_archived_attempt_changed_are_found_without_the_rest() {
    let dir = TempDir::new().unwrap();
    let store = roomy_store(dir.path()).unwrap();
    stage(&store, 1..=40, 300);
    for attempt in 2..=40 {
        let (versions, mut keys) = ([attempt - 1, attempt].map(Attempt), Vec::new());
        let mut visit = |key: &[u8]| {
            keys.push(key.to_vec());
            true
        };
        store.changed_keys(versions, ArrangementId(2), &[], &mut visit).unwrap();
        let set_by = attempt - if attempt % 4 >= 2 { 0 } else { attempt % 4 + 1 };
        assert!(keys == [key((set_by % 7) as u16)] || keys.is_empty() && set_by != attempt);
    }
}

#[test]
fn a_scrub_finds_damage_anywhere_in_the_archives() {
    let dir = TempDir::new().unwrap();
    let store = roomy_store(dir.path()).unwrap();
    stage(&store, 1..=6, 0);
    let paths = store.checkpoint().unwrap().files;
    for path in paths {
        let good = std::fs::read(&path).unwrap();
        for at in (0..good.len()).step_by(7) {
            let mut bad = good.clone();
            bad[at] ^= 0x10;
            std::fs::write(&path, bad).unwrap();
            assert_eq!(store.scrub(&|_| ()).unwrap_err().code, Code::CORRUPTED);
        }
        std::fs::write(&path, good).unwrap();
    }
    store.scrub(&|_| ()).unwrap();
}

#[test]
fn files_of_expired_history_are_written_over() {
    use std::os::unix::fs::MetadataExt;

    let dir = TempDir::new().unwrap();
    let store = roomy_store(dir.path()).unwrap();
    stage(&store, 1..=60, 300);
    let files = || std::fs::read_dir(dir.path()).unwrap().map(|entry| entry.unwrap().path());
    let held: Vec<_> = files().map(|path| (std::fs::File::open(&path).unwrap(), path)).collect();
    store.maintain(Attempt(30)).unwrap();
    stage(&store, 61..=90, 300);
    let is_renamed = |(file, path): &(std::fs::File, std::path::PathBuf)| {
        !path.exists() && file.metadata().unwrap().nlink() == 1
    };
    assert!(held.iter().any(is_renamed));
    store.checkpoint().unwrap();
    let store = roomy_store(dir.path()).unwrap();
    (30..=90).for_each(|attempt| assert_eq!(newest_in(store.at(Attempt(attempt))), Ok(attempt)));
    store.scrub(&|_| ()).unwrap();
}

#[test]
fn a_busy_replica_keeps_its_archives_but_does_not_send_them() {
    let dirs = [(); 2].map(|()| TempDir::new().unwrap());
    let [busy, other] = dirs.each_ref().map(|dir| roomy_store(dir.path()).unwrap());
    stage(&busy, 1..=12, 300_000);
    let checkpoint = busy.checkpoint().unwrap();
    assert_eq!(newest_in(roomy_store(dirs[0].path()).unwrap().at(Attempt(2))), Ok(2));
    other.restore(checkpoint).unwrap();
    let seen = [2, 12].map(|attempt| newest_in(other.at(Attempt(attempt))));
    assert_eq!(seen, [Err(Code::EPOCH_TOO_OLD), Ok(12)]);
}
