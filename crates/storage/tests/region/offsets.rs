//! A source's writes, each of which must continue the last.

use tidemark_base::RelationId;
use tidemark_storage::{
    Advance, OffsetStep, SourceOffsets, drop_tables_entry, settle_entry, watch_names_entry,
};

use super::*;

const SOURCE: RelationId = RelationId(9);

/// Proposes the records up to an offset, and says whether they are saved.
fn read(replica: &mut Replica, from: Option<u64>, to: u64) -> bool {
    let rows = numbered(from.unwrap_or(0) as i64..to as i64);
    matches!(propose(replica, rows, from, to), Outcome::Saved(_))
}

fn propose(replica: &mut Replica, rows: WriteBuilder, from: Option<u64>, to: u64) -> Outcome {
    let mut write = rows.finish();
    let (from, to) = (from.map(Into::into), to.into());
    write.advance =
        Some(Advance { source: SOURCE, steps: vec![OffsetStep { partition: 0, from, to }] });
    let entries = entries(&write, None, 1000 + replica.log.len() as u64);
    replica.propose(&entries).unwrap()
}

#[test]
fn no_record_is_saved_twice_or_passed_over() {
    let replica = &mut Replica::new();
    assert!(!read(replica, Some(2), 4) && read(replica, None, 2));
    replica.flush();
    replica.restart();
    assert!(!read(replica, None, 3) && !read(replica, Some(3), 4) && read(replica, Some(2), 4));
    replica.apply(drop_tables_entry(&[SOURCE]));
    assert!(!read(replica, Some(4), 5));
    assert_eq!(replica.ids(), [0, 1, 2, 3]);
}

#[test]
fn a_backup_gets_the_offsets_of_its_cut() {
    let replica = &mut Replica::new();
    replica.apply(watch_names_entry());
    assert!(read(replica, None, 2) && read(replica, Some(2), 4));
    let at = |end| replica.region.offsets_at(&Cut::through(Position(end))).unwrap();
    assert_eq!(
        [1, 2, 3].map(|end| at(end)[&SOURCE].get(&0).map(|it| it.next)),
        [None, Some(2), Some(4)]
    );
}

#[test]
fn a_guarded_write_moves_the_offsets_only_while_it_stands() {
    let replica = &mut Replica::new();
    let next = |all: SourceOffsets| Some(all.get(&SOURCE)?.get(&0)?.next);
    replica.apply(watch_names_entry());
    assert_eq!(propose(replica, guarded(numbered(0..2)), None, 2), Outcome::Saved(Position(2)));
    assert_eq!(propose(replica, numbered(2..3), Some(2), 3), Outcome::Undecided);
    let accepting = Cut::through(replica.applied());
    let rejecting = Cut { rejected: vec![Position(2)], ..accepting.clone() };
    let backed_up = [accepting, rejecting].map(|it| next(replica.region.offsets_at(&it).unwrap()));
    assert_eq!(backed_up, [Some(2), None]);

    replica.apply(settle_entry(replica.applied(), &[Position(2)]));
    assert_eq!(next(replica.region.offsets().unwrap()), None);
    let mut ends = Vec::new();
    for (from, to) in [(None, 1), (Some(1), 2), (Some(2), 3)] {
        propose(replica, guarded(numbered(to as i64 - 1..to as i64)), from, to);
        replica.apply(settle_entry(replica.applied(), &[]));
        assert_eq!(next(replica.region.offsets().unwrap()), Some(to));
        ends.push(replica.applied());
    }
    replica.rewind(ends[0], &[]);
    assert_eq!((next(replica.region.offsets().unwrap()), replica.ids()), (Some(1), vec![0]));
}
