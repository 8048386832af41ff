//! The log on a real disk, and checkpoints over real sockets.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::Entry;
use tidemark_base::machine::{Checkpoint, StateMachine};
use tidemark_base::{ClusterId, Code, GroupId, NodeId, PartitionId, Position, RegionId, Result};
use tidemark_net::Net;
use tidemark_replication::{DiskLog, Host, Log, Machines, Placed, Stored, Write};

const BUSY: GroupId = GroupId::Region(RegionId(7));

fn append(group: GroupId, positions: std::ops::Range<u64>, term: u64, bytes: usize) -> Write {
    let entry =
        |index| Entry { index, term, data: vec![index as u8; bytes].into(), ..<_>::default() };
    let (entries, record) = (positions.map(entry).collect(), Bytes::from(term.to_string()));
    Write { group, wipes: false, entries, truncates_through: None, record, is_only_copy: false }
}

fn files_in(dir: &Path) -> Vec<PathBuf> {
    let paths = dir.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> =
        paths.filter(|it| it.extension().is_some_and(|it| it == "raftlog")).collect();
    files.sort();
    files
}

fn flip(path: &Path, offset: usize) {
    let mut bytes = std::fs::read(path).unwrap();
    bytes[offset] ^= 0xff;
    std::fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn a_write_that_does_not_meet_the_log_is_refused_and_changes_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let log = DiskLog::open(dir.path()).unwrap();
    log.write(Arc::new(vec![append(BUSY, 4..8, 1, 10)])).await.unwrap();
    for positions in [9..10, 3..5] {
        let error = log.write(Arc::new(vec![append(BUSY, positions, 2, 10)])).await.unwrap_err();
        assert!(error.message.contains("does not meet 4..=7"), "{error}");
    }
    drop(log);
    let stored = DiskLog::open(dir.path()).unwrap().stored();
    assert_eq!(stored, [Stored { group: BUSY, record: "1".into(), positions: 4..8 }]);
}

#[tokio::test]
async fn the_log_says_where_each_payload_of_view_state_lies() {
    let dir = tempfile::tempdir().unwrap();
    let [one, other] = [1, 2].map(|id| GroupId::State(PartitionId(id)));
    // The large ones reach a second file, and the small ones share a batch.
    for (first, bytes) in (1..).step_by(3).zip([9, 300, 5 << 20, 1, 400 << 10]) {
        let log = DiskLog::open(dir.path()).unwrap();
        let writes = [BUSY, one, other].map(|group| append(group, first..first + 3, 1, bytes));
        let placed = log.write(Arc::new(writes.into())).await.unwrap();
        let expected = [1, 2].into_iter().flat_map(|it| (first..first + 3).map(move |at| (it, at)));
        assert!(placed.iter().map(|it| (it.write, it.position)).eq(expected));
        for Placed { position, at, .. } in placed {
            let file = std::fs::read(&at.file.path).unwrap();
            assert!(file[at.offset as usize..][..bytes] == vec![position as u8; bytes]);
        }
    }
}

#[tokio::test]
async fn a_file_that_a_full_disk_left_empty_is_no_damage() {
    let root = tempfile::tempdir().unwrap();
    let (dir, crashed) = (root.path().join("log"), root.path().join("crashed"));
    let log = DiskLog::open(&dir).unwrap();
    log.write(Arc::new(vec![append(BUSY, 1..4, 1, 10)])).await.unwrap();
    // A copy of a file that is still open ends in the zeros that the engine has set aside.
    std::fs::create_dir(&crashed).unwrap();
    std::fs::copy(&files_in(&dir)[0], crashed.join("0000000000000001.raftlog")).unwrap();
    std::fs::write(crashed.join("0000000000000002.raftlog"), []).unwrap();
    assert_eq!(DiskLog::open(&crashed).unwrap().stored(), log.stored());
}

#[tokio::test]
async fn damage_to_the_last_file_is_not_taken_for_a_torn_write() {
    // In the file's header, in a batch's length, and in its footer.
    for offset in [3, 74, 69 + 16 + 18 + 4 + 2] {
        let root = tempfile::tempdir().unwrap();
        let dir = root.path().join("log");
        let log = DiskLog::open(&dir).unwrap();
        for position in 1..=2 {
            log.write(Arc::new(vec![append(BUSY, position..position + 1, 1, 10)])).await.unwrap();
        }
        drop(log);
        let bytes = files_in(&dir)[0].metadata().unwrap().len();
        flip(&files_in(&dir)[0], offset);
        assert_eq!(DiskLog::open(&dir).unwrap().stored(), []);
        let kept = files_in(&root.path().join("log.damaged"));
        assert_eq!(kept[0].metadata().unwrap().len(), bytes);
    }
}

#[tokio::test]
async fn overwrites_truncations_and_wipes_survive_reopening() {
    let dir = tempfile::tempdir().unwrap();
    let log = DiskLog::open(dir.path()).unwrap();
    let writes = vec![
        append(BUSY, 1..10, 1, 10),
        append(GroupId::Meta, 50..60, 1, 10),
        Write { truncates_through: Some(2), ..append(BUSY, 5..7, 2, 10) },
        Write { wipes: true, ..append(GroupId::Meta, 1..3, 3, 10) },
    ];
    log.write(Arc::new(writes)).await.unwrap();
    log.write(Arc::default()).await.unwrap();
    drop(log);
    let log = DiskLog::open(dir.path()).unwrap();
    let mut stored: Vec<_> =
        log.stored().into_iter().map(|it| (it.group, it.record, it.positions)).collect();
    stored.sort_by_key(|it| it.0);
    assert_eq!(stored, [(GroupId::Meta, "3".into(), 1..3), (BUSY, "2".into(), 3..7)]);
    let entries = log.read(BUSY, 3..100, 1 << 20).await.unwrap();
    assert_eq!(entries.iter().map(|entry| entry.term).collect::<Vec<_>>(), [1, 1, 2, 2]);
    assert_eq!(log.read(BUSY, 3..7, 1).await.unwrap().len(), 1);
    assert!(log.read(BUSY, 2..7, 1).await.is_err() && log.read(BUSY, 7..9, 1).await.is_err());
}

#[tokio::test]
async fn dead_files_go_and_damage_is_found() {
    let root = tempfile::tempdir().unwrap();
    let dir = root.path().join("log");
    let log = DiskLog::open(&dir).unwrap();
    log.write(Arc::new(vec![append(GroupId::Meta, 1..4, 1, 10)])).await.unwrap();
    for position in 1..=10 {
        log.write(Arc::new(vec![append(BUSY, position..position + 1, 1, 8 << 20)])).await.unwrap();
    }
    log.reclaim().await;
    assert_eq!(files_in(&dir).len(), 3);
    let truncation = Write { truncates_through: Some(5), ..append(BUSY, 0..0, 1, 0) };
    log.write(Arc::new(vec![truncation])).await.unwrap();
    log.reclaim().await;
    assert_eq!(files_in(&dir).len(), 2, "an idle group does not hold the first file");
    drop(log);

    flip(&files_in(&dir)[0], 12 << 20);
    let log = DiskLog::open(&dir).unwrap();
    assert_eq!(log.read(GroupId::Meta, 1..4, 1 << 20).await.unwrap().len(), 3);
    assert_eq!(log.read(BUSY, 6..7, 1).await.unwrap_err().code, Code::CORRUPTED);
    drop(log);

    flip(&files_in(&dir)[0], 3);
    assert_eq!(DiskLog::open(&dir).unwrap().stored(), []);
    assert!(root.path().join("log.damaged").exists());
}

#[tokio::test]
async fn a_damaged_entry_that_stops_a_purge_is_named_and_its_drop_frees_the_log() {
    let dir = tempfile::tempdir().unwrap();
    let log = DiskLog::open(dir.path()).unwrap();
    for position in 1..4 {
        let write = append(GroupId::Meta, position..position + 1, 1, 1000);
        log.write(Arc::new(vec![write])).await.unwrap();
    }
    for position in 1..=10 {
        let write = append(BUSY, position..position + 1, 1, 8 << 20);
        log.write(Arc::new(vec![Write { truncates_through: Some(position - 1), ..write }]))
            .await
            .unwrap();
    }
    let first = files_in(dir.path()).remove(0);
    let second_entry = std::fs::read(&first).unwrap().windows(500).position(|it| it == [2; 500]);
    flip(&first, second_entry.unwrap());
    log.reclaim().await;
    let named = log.take_unreadable().into_iter().map(|(group, at, error)| (group, at, error.code));
    assert_eq!(Vec::from_iter(named), [(GroupId::Meta, 2, Code::CORRUPTED)]);
    assert!(first.exists());
    let truncation = Write { truncates_through: Some(2), ..append(GroupId::Meta, 0..0, 1, 0) };
    log.write(Arc::new(vec![truncation])).await.unwrap();
    log.reclaim().await;
    assert!(!first.exists());
}

#[tokio::test]
async fn a_sync_that_is_torn_in_the_middle_counts_for_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let log = DiskLog::open(dir.path()).unwrap();
    for term in 1..=2 {
        let writes = [GroupId::Meta, BUSY].map(|group| append(group, term..term + 1, term, 10_000));
        log.write(Arc::new(writes.into())).await.unwrap();
    }
    assert!(DiskLog::open(dir.path()).is_err(), "it is in use");
    drop(log);
    let reopened = || DiskLog::open(dir.path()).unwrap().stored();
    assert!(reopened().iter().all(|it| it.record == "2" && it.positions == (1..3)));
    // A sync that has not returned has no marker after it.
    let bytes = std::fs::read(&files_in(dir.path())[0]).unwrap();
    flip(&files_in(dir.path())[0], bytes.windows(6).rposition(|it| it == b"synced").unwrap());
    flip(&files_in(dir.path())[0], 25_000);
    let stored = reopened();
    assert!(
        stored.len() == 2 && stored.iter().all(|it| it.record == "1" && it.positions == (1..2))
    );
}

#[tokio::test]
async fn no_flipped_byte_of_the_last_sync_passes_for_a_torn_write() {
    let root = tempfile::tempdir().unwrap();
    let log = DiskLog::open(&root.path().join("sound")).unwrap();
    log.write(Arc::new(vec![append(BUSY, 1..2, 1, 10)])).await.unwrap();
    drop(log);
    let file = files_in(&root.path().join("sound")).remove(0);
    for offset in 69..file.metadata().unwrap().len() as usize {
        let dir = root.path().join(offset.to_string());
        std::fs::create_dir(&dir).unwrap();
        std::fs::copy(&file, dir.join(file.file_name().unwrap())).unwrap();
        flip(&files_in(&dir)[0], offset);
        // Each thread keeps the last batch that it read, whichever engine it was from.
        let check = move || {
            let log = DiskLog::open(&dir).unwrap();
            if !dir.with_extension("damaged").exists() {
                assert_eq!(
                    log.stored(),
                    [Stored { group: BUSY, record: "1".into(), positions: 1..2 }]
                );
                let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
                match runtime.block_on(log.read(BUSY, 1..2, 1)) {
                    Ok(entries) => assert_eq!(entries[0].data, vec![1; 10]),
                    Err(error) => assert_eq!(error.code, Code::CORRUPTED),
                }
            }
        };
        assert!(std::thread::spawn(check).join().is_ok(), "offset {offset}");
    }
}

#[tokio::test]
async fn a_mutated_log_file_gives_an_error_or_entries_that_were_written() {
    let root = tempfile::tempdir().unwrap();
    let log = DiskLog::open(&root.path().join("sound")).unwrap();
    for position in 1..=12 {
        log.write(Arc::new(vec![append(BUSY, position..position + 1, 1, 40)])).await.unwrap();
    }
    drop(log);
    let file = files_in(&root.path().join("sound")).remove(0);
    let mut sound = std::fs::read(&file).unwrap();
    sound.truncate(sound.iter().rposition(|byte| *byte != 0).unwrap() + 64);
    tidemark_base::env::simulate(tidemark_base::Timestamp(0));
    tidemark_base::env::seed_random(1);
    let below = |limit: usize| tidemark_base::env::random() as usize % limit;
    let mut entries_read = 0;
    for case in 0..300 {
        let (mut bytes, at) = (sound.clone(), below(sound.len()));
        match case % 3 {
            0 => bytes.truncate(at),
            1 => bytes[at] ^= 1 << below(8),
            _ => {
                bytes.iter_mut().skip(at).take(below(32)).for_each(|byte| *byte = below(256) as u8)
            }
        }
        let dir = root.path().join(case.to_string());
        std::fs::create_dir(&dir).unwrap();
        std::fs::write(dir.join(file.file_name().unwrap()), bytes).unwrap();
        let log = DiskLog::open(&dir).unwrap_or_else(|error| panic!("case {case}: {error}"));
        for stored in log.stored() {
            assert_eq!((stored.group, stored.positions.start), (BUSY, 1), "case {case}");
            for entry in log.read(BUSY, stored.positions, 1 << 20).await.unwrap_or_default() {
                assert_eq!(entry.data, vec![entry.index as u8; 40], "case {case}");
                entries_read += 1;
            }
        }
    }
    assert!(entries_read > 0);
}

/// A machine whose state is a position and one large file. It saves all that it applies, or nothing.
#[derive(Default)]
struct Filed {
    position: AtomicU64,
    file: PathBuf,
    saves_nothing: AtomicBool,
}

impl StateMachine for Filed {
    fn apply(&self, position: Position, _: Bytes) -> Bytes {
        if !self.saves_nothing.load(SeqCst) {
            self.position.store(position.0, SeqCst);
        }
        Bytes::new()
    }

    fn durable_position(&self) -> Position {
        Position(self.position.load(SeqCst))
    }

    fn checkpoint(&self) -> Result<Checkpoint> {
        let (position, files) = (self.durable_position(), vec![self.file.clone()]);
        Ok(Checkpoint { position, manifest: Bytes::new(), files, hold: None })
    }

    fn restore(&self, checkpoint: Checkpoint) -> Result<()> {
        self.position.store(checkpoint.position.0, SeqCst);
        Ok(std::fs::rename(&checkpoint.files[0], &self.file)?)
    }
}

struct Always(Arc<Filed>);

impl Machines for Always {
    fn open(&self, _: GroupId) -> Result<Arc<dyn StateMachine>> {
        Ok(self.0.clone())
    }

    fn destroy(&self, _: GroupId) {}
}

async fn until(is_so: impl Fn() -> bool) {
    let waiting = async {
        while !is_so() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), waiting).await.unwrap();
}

async fn open_host(
    node: NodeId,
    log: &Arc<DiskLog>,
    filed: &Arc<Filed>,
    dir: &Path,
) -> (Host, Net) {
    let net = Net::bind("127.0.0.1:0", None, b"secret").await.unwrap();
    net.set_identity(ClusterId(1), node);
    let machines = Arc::new(Always(filed.clone()));
    (Host::open(net.clone(), log.clone(), machines, dir.join("checkpoints")).await.unwrap(), net)
}

#[tokio::test]
async fn a_replica_goes_on_after_a_restart_brought_truncated_entries_back() {
    let root = tempfile::tempdir().unwrap();
    let (dir, machine) = (root.path().join("log"), Arc::<Filed>::default());
    let positions = |log: &DiskLog| {
        log.stored().into_iter().find(|it| it.group == BUSY).map(|it| it.positions).unwrap()
    };
    // The first run's entries are rewritten, and the record of the second's truncation is purged.
    for run in 0..3 {
        let log = Arc::new(DiskLog::open(&dir).unwrap());
        if run > 0 {
            assert_eq!(positions(&log), 1..4);
        }
        machine.saves_nothing.store(run == 0, SeqCst);
        let (host, _net) = open_host(NodeId(1), &log, &machine, root.path()).await;
        host.found(vec![(BUSY, vec![NodeId(1)])]).await.unwrap();
        until(|| host.status(BUSY).unwrap().leads).await;
        let applied = host.propose(BUSY, vec!["entry".into()]).await.unwrap();
        assert_eq!(applied.position.0, 3 + 2 * run);
        until(|| run == 0 || positions(&log).is_empty()).await;
        host.shutdown().await;
        for position in (1..=8).map(|step| run * 8 + step) {
            let other = append(GroupId::Meta, position..position + 1, 1, 8 << 20);
            let other = Write { truncates_through: Some(position), ..other };
            log.write(Arc::new(vec![other])).await.unwrap();
        }
        log.reclaim().await;
    }
}

#[tokio::test]
async fn a_new_replica_gets_the_files_of_a_checkpoint() {
    let root = tempfile::tempdir().unwrap();
    let mut nodes = Vec::new();
    for node in [1, 2].map(NodeId) {
        let dir = root.path().join(node.to_string());
        let log = Arc::new(DiskLog::open(&dir.join("log")).unwrap());
        let machine = Arc::new(Filed { file: dir.join("state"), ..Filed::default() });
        let (host, net) = open_host(node, &log, &machine, &dir).await;
        nodes.push((host, net, log, dir));
    }
    let [(first, net, log, dir), (second, second_net, _, second_dir)] = &nodes[..] else {
        panic!()
    };
    net.set_peer(NodeId(2), second_net.address());
    let state: Vec<_> = (0..3_500_000u32).map(|at| (at % 251) as u8).collect();
    std::fs::write(dir.join("state"), &state).unwrap();
    first.found(vec![(BUSY, vec![NodeId(1)])]).await.unwrap();
    until(|| first.status(BUSY).unwrap().leads && log.stored()[0].positions.is_empty()).await;

    [first, second].iter().for_each(|host| host.set_target(BUSY, vec![NodeId(1), NodeId(2)]));
    until(|| second.status(BUSY).is_some() && second.is_caught_up()).await;
    assert!(std::fs::read(second_dir.join("state")).unwrap() == state);
    assert_eq!(second_dir.join("checkpoints").read_dir().unwrap().count(), 0);
}
