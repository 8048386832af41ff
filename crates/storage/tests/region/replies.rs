//! What a region answers to repeats, verdicts, broken runs and dropped tables.

use tidemark_base::Code;
use tidemark_storage::{drop_tables_entry, settle_entry};

use super::*;

#[test]
fn repeats_are_dropped_by_name_or_token_but_never_by_content() {
    let mut replica = Replica::new();
    let write = numbered(0..1).finish();
    assert_eq!(replica.propose(&entries(&write, None, 1)), Ok(Outcome::Saved(Position(1))));
    assert_eq!(replica.propose(&entries(&write, None, 2)), Ok(Outcome::Saved(Position(2))));
    assert_eq!(replica.save(numbered(1..2), Some("p:7")), Outcome::Saved(Position(3)));
    assert_eq!(replica.save(numbered(2..3), Some("p:007")), Outcome::Saved(Position(4)));
    replica.flush();
    replica.restart();
    assert_eq!(replica.propose(&entries(&write, None, 1)), Ok(Outcome::Saved(Position(1))));
    assert_eq!(replica.save(numbered(8..9), Some("p:7")), Outcome::Duplicate);
    assert_eq!(replica.save(numbered(8..9), Some("p:007")), Outcome::Duplicate);
    assert_eq!(replica.ids(), [0, 0, 1, 2]);
}

#[test]
fn a_guarded_write_holds_its_name_and_the_flush_until_its_verdict() {
    let mut replica = Replica::new();
    replica.save(numbered(0..1), None);
    assert_eq!(replica.save(guarded(numbered(1..2)), Some("a")), Outcome::Saved(Position(2)));
    assert_eq!(replica.save(guarded(numbered(2..3)), Some("b")), Outcome::Saved(Position(3)));
    replica.flush();
    replica.restart();
    assert_eq!(replica.region.stats().segment_rows, 1);
    assert_eq!(replica.save(numbered(9..10), Some("a")), Outcome::Undecided);
    assert!(replica.region.needs_settling(Position(2)));
    assert!(!replica.region.needs_settling(Position(1)));

    replica.apply(settle_entry(Position(3), &[Position(2)]));
    replica.apply(settle_entry(Position(3), &[Position(3)]));
    assert_eq!(replica.region.pin(Position(4), 1 << 20).unwrap().settled, Some(Position(3)));
    assert_eq!(replica.region.pin(Position(6), 1 << 20).unwrap().settled, None);
    assert_eq!(replica.save(numbered(9..10), Some("b")), Outcome::Duplicate);
    assert_eq!(replica.save(numbered(3..4), Some("a")), Outcome::Saved(Position(8)));
    replica.flush();
    assert_eq!((replica.ids(), replica.region.stats().segment_rows), (vec![0, 2, 3], 3));
    assert_eq!(replica.budget.used_bytes(), 0);
}

#[test]
fn a_run_of_chunks_is_saved_whole_or_not_at_all() {
    let mut replica = Replica::new();
    let run = entries(&numbered(0..700_000).finish(), Some("big"), 1);
    let (last, chunks) = run.split_last().unwrap();
    assert!(chunks.len() >= 2);

    chunks.iter().for_each(|chunk| drop(replica.apply(chunk.clone())));
    assert!(replica.ids().is_empty() && replica.budget.used_bytes() > 0);
    replica.apply(Bytes::new());
    assert_eq!(replica.budget.used_bytes(), 0);
    assert_eq!(replica.propose(std::slice::from_ref(last)).unwrap_err().code, Code::RETRY);
    assert_eq!(replica.propose(&run[1..]).unwrap_err().code, Code::RETRY);

    replica.apply(run[0].clone());
    replica.apply(run[0].clone());
    replica.flush();
    replica.restart();
    assert_eq!(replica.propose(&run[1..]), Ok(Outcome::Saved(replica.applied())));
    replica.flush();
    assert!(replica.ids().into_iter().eq(0..700_000));
}

#[test]
fn a_pin_is_capped_and_never_returns_less_than_its_range() {
    let mut replica = Replica::new();
    (0..3).for_each(|n| _ = replica.save(numbered(n..n + 1), None));
    let positions = |start, max_bytes| {
        let range = replica.region.pin(Position(start), max_bytes).map_err(|error| error.code)?;
        Ok((range.writes.iter().map(|write| write.position.0).collect(), range.end.0))
    };
    assert_eq!(positions(1, usize::MAX), Ok((vec![2, 3], 3)));
    assert_eq!(positions(0, 0), Ok((vec![1], 1)));
    assert_eq!(positions(3, 0), Ok((vec![], 3)));
    assert_eq!(positions(4, 0), Err(Code::RETRY));
    replica.region.flush(Position(2), &replica.catalog).unwrap();
    assert_eq!(positions(1, 0), Err(Code::RETRY));
    assert_eq!(positions(2, 0), Ok((vec![3], 3)));
}

#[test]
fn a_dropped_table_refuses_writes_and_its_files_go_with_the_last_scan() {
    let mut replica = Replica::new();
    let table = replica.table();
    replica.save(numbered(0..10), None);
    replica.flush();
    let pieces = replica.region.scan(&table, &Cut::through(Position(1))).unwrap();
    replica.apply(drop_tables_entry(&[table.id]));
    assert_eq!(replica.save(numbered(0..1), None), Outcome::TableDropped);
    replica.region.maintain(Position(3), &replica.catalog, pinned(Timestamp(0))).unwrap();

    let batches = pieces[0].read(&table, &[], &Filter::default());
    assert_eq!(batches.map(|batch| batch.unwrap().num_rows()).sum::<usize>(), 10);
    drop(pieces);
    assert!(replica.files("parquet").is_empty());
    replica.restart();
    let scan = replica.region.scan(&table, &Cut::through(Position(1)));
    assert_eq!(scan.unwrap_err().code, Code::EPOCH_TOO_OLD);
}

#[test]
fn a_dropped_stream_keeps_its_segments_and_its_tail_while_it_is_readable() {
    let mut replica = Replica::new();
    let table = replica.table();
    replica.region.keep_readable(Arc::new([(table.id, table.clone())].into()));
    replica.save(numbered(0..2), None);
    replica.flush();
    replica.save(numbered(2..3), None);
    replica.apply(drop_tables_entry(&[table.id]));
    replica.flush();
    replica.region.maintain(Position(3), &replica.catalog, pinned(Timestamp(0))).unwrap();
    assert_eq!(replica.ids(), [0, 1, 2]);

    replica.region.keep_readable(Arc::default());
    replica.region.maintain(Position(3), &replica.catalog, pinned(Timestamp(0))).unwrap();
    assert!(replica.files("parquet").is_empty());
}

#[test]
fn a_catalog_from_before_the_table_deletes_nothing() {
    let mut replica = Replica::new();
    replica.save(numbered(0..1), None);
    replica.flush();
    replica.save(numbered(1..2), None);
    replica.region.maintain(Position(2), &Catalog::default(), pinned(Timestamp(i64::MAX))).unwrap();
    replica.region.flush(Position(2), &Catalog::default()).unwrap();
    replica.restart();
    assert_eq!(replica.ids(), [0, 1]);
}

#[test]
fn an_idle_region_writes_nothing_and_pressure_flushes_a_busy_one() {
    let mut replica = Replica::new();
    let pressure = replica.budget.charge(1 << 30);
    replica.region.maintain(Position(0), &replica.catalog, pinned(Timestamp(0))).unwrap();
    assert_eq!(replica.dir.path().read_dir().unwrap().count(), 0);
    replica.save(numbered(0..10), None);
    assert!(replica.region.is_over_budget());
    replica.region.maintain(Position(1), &replica.catalog, pinned(Timestamp(0))).unwrap();
    assert_eq!(replica.region.durable_position(), Position(1));
    assert_eq!(replica.budget.used_bytes(), pressure.bytes());
}

#[test]
fn the_names_at_a_cut_are_those_of_the_writes_that_it_has() {
    let mut replica = Replica::new();
    replica.save(numbered(0..1), Some("p:1"));
    replica.apply(tidemark_storage::watch_names_entry());
    replica.save(guarded(numbered(1..2)), Some("accepted"));
    replica.save(guarded(numbered(2..3)), Some("rejected"));
    replica.save(numbered(3..4), Some("p:2"));
    replica.save(numbered(4..5), Some("p:3"));
    let cut = Cut { rejected: vec![Position(4)], ..Cut::through(Position(5)) };
    for _ in 0..2 {
        let mut names = Vec::new();
        let list = |it: tidemark_storage::SavedNames| {
            names.push((it.stem, it.numbers));
            Ok(())
        };
        replica.region.names(&cut).unwrap().visit(list).unwrap();
        names.sort();
        assert_eq!(names, [("accepted".into(), None), ("p".into(), Some((1, 2)))]);
        replica.apply(settle_entry(Position(6), &[Position(4)]));
    }
    assert!(replica.region.names(&Cut::through(Position(1))).is_err());
}
