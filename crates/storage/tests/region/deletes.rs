//! Intents and tombstones against a model: scans at any epoch, across flushes, purges and restarts.

use std::collections::BTreeMap;

use arrow::datatypes::Int32Type;
use tidemark_base::{Code, Decision, WriteAt};
use tidemark_storage::{Intent, decide_entry, intend_entry};

use super::*;

/// Each row's position and ordinal, by its id.
type Rows = BTreeMap<i64, (i64, i32)>;

fn rows_at(replica: &Replica, cut: &Cut) -> Result<Rows> {
    let (table, mut rows) = (replica.table(), Rows::new());
    for piece in replica.region.scan(&table, cut)? {
        for batch in piece.read(&table, &[2, 4, 5], &Filter::default()) {
            let batch = batch?;
            let [ids, positions] = [0, 1].map(|c| batch.column(c).as_primitive::<Int64Type>());
            for (row, ordinal) in
                batch.column(2).as_primitive::<Int32Type>().values().iter().enumerate()
            {
                assert!(rows.insert(ids.value(row), (positions.value(row), *ordinal)).is_none());
            }
        }
    }
    Ok(rows)
}

fn intend(replica: &mut Replica, rows: &Rows, deadline: i64) -> Position {
    let mut ordinals = BTreeMap::<_, Vec<_>>::new();
    for &(position, ordinal) in rows.values() {
        let at = WriteAt { region: REGION, position: Position(position as u64) };
        ordinals.entry(at).or_default().push(ordinal as u32);
    }
    let rows =
        Arc::new(ordinals.into_iter().map(|(at, own)| (at, own.into_iter().collect())).collect());
    let (table, read_at) = (replica.table().id, Timestamp(0));
    replica.apply(intend_entry(Intent { table, rows, read_at, deadline: at(deadline) }));
    replica.applied()
}

fn write(replica: &mut Replica, rows: &mut Rows, ids: std::ops::Range<i64>) {
    let Outcome::Saved(at) = replica.save(numbered(ids.clone()), None) else { panic!("not saved") };
    let mut ids = Vec::from_iter(ids);
    // A large batch is halved until it makes parts, and each part is numbered in stored order.
    let part_rows = ids.len() / ids.len().div_ceil(1 << 14).next_power_of_two();
    for part in ids.chunks_mut(part_rows.max(1)) {
        part.sort_by_key(|&id| (key_of(id), time_of(id)));
    }
    rows.extend(ids.into_iter().zip(0..).map(|(id, ordinal)| (id, (at.0 as i64, ordinal))));
}

/// When an epoch is pinned.
fn at(epoch: i64) -> Timestamp {
    Timestamp(epoch * 1_000_000)
}

fn run(seed: u64) {
    let (mut random, mut replica) = (fastrand::Rng::with_seed(seed), Replica::new());
    let (mut rows, mut next_id, mut oldest) = (Rows::new(), 0, 0);
    let (mut epochs, mut listed) = (Vec::<(Cut, Rows)>::new(), Vec::new());
    for now in 0..120 {
        let mut end = replica.applied();
        match random.u8(..10) {
            0..4 => {
                let ids = next_id..next_id + [1, 30, 500][random.usize(..3)];
                next_id = ids.end;
                write(&mut replica, &mut rows, ids);
                end = replica.applied();
            }
            4..6 => {
                let one_in = [1, 2, 50][random.usize(..3)];
                let is_doomed =
                    |id: &i64, _: &mut _| *id > next_id - 400 && random.u8(..one_in) == 0;
                let doomed: Rows = rows.extract_if(.., is_doomed).collect();
                listed.push((intend(&mut replica, &doomed, now), Epoch(now as u64)));
            }
            6 => _ = intend(&mut replica, &rows, now + 3),
            7..9 => {
                let (enacted, pinned_at) = (std::mem::take(&mut listed), at(now - 1));
                replica.apply(decide_entry(Decision { enacted, pinned_at }));
                end = replica.applied();
            }
            _ => replica.restart(),
        }
        let enacted = listed.iter().map(|(position, _)| *position).collect();
        epochs
            .push((Cut { epoch: Epoch(now as u64), end, enacted, ..Cut::default() }, rows.clone()));
        if random.u8(..4) == 0 {
            replica.region.flush(end, &replica.catalog).unwrap();
        }
        oldest = random.i64(0..=now).max(oldest);
        replica.region.maintain(end, &replica.catalog, pinned(at(oldest))).unwrap();
        let (cut, expected) = &epochs[random.usize(..epochs.len())];
        match rows_at(&replica, cut) {
            Ok(found) => assert_eq!(&found, expected, "seed {seed}"),
            Err(error) => assert!(error.code == Code::EPOCH_TOO_OLD && cut.epoch.0 < oldest as u64),
        }
        assert_eq!(rows_at(&replica, &epochs[now as usize].0).unwrap(), rows, "seed {seed}");
    }
    replica.apply(decide_entry(Decision { enacted: listed, pinned_at: at(200) }));
    assert!(!replica.region.has_overdue_intents(Timestamp(i64::MAX)));
    replica.flush();
    for _ in 0..100 {
        replica.region.maintain(replica.applied(), &replica.catalog, pinned(at(201))).unwrap();
    }
    assert_eq!(rows_at(&replica, &Cut::through(replica.applied())).unwrap(), rows);
    assert_eq!(replica.region.stats().segment_rows, rows.len() as u64, "seed {seed}");
}

#[test]
fn each_epoch_sees_its_own_rows_and_deleted_ones_leave_the_disk() {
    (0..8).for_each(run);
}

#[test]
fn a_large_segment_is_rewritten_for_a_few_rows_only_after_a_wait() {
    let (mut replica, mut rows) = (Replica::new(), Rows::new());
    write(&mut replica, &mut rows, 0..300_000);
    replica.flush();
    let doomed = rows.split_off(&299_990);
    let enacted = vec![(intend(&mut replica, &doomed, 0), Epoch(1))];
    replica.apply(decide_entry(Decision { enacted, pinned_at: Timestamp(0) }));
    for (oldest, stored) in [(1, 300_000), (HOUR.as_micros() as i64 + 1, 299_990)] {
        replica
            .region
            .maintain(replica.applied(), &replica.catalog, pinned(Timestamp(oldest)))
            .unwrap();
        assert_eq!(replica.region.stats().segment_rows, stored);
        assert_eq!(rows_at(&replica, &Cut::through(replica.applied())).unwrap(), rows);
    }
}
