//! A source's writes, each of which must continue the last.

use tidemark_base::RelationId;
use tidemark_storage::{Advance, OffsetStep, drop_tables_entry, watch_names_entry};

use super::*;

const SOURCE: RelationId = RelationId(9);

/// Proposes the records up to an offset, and says whether they are saved.
fn read(replica: &mut Replica, from: Option<u64>, to: u64) -> bool {
    let mut write = numbered(from.unwrap_or(0) as i64..to as i64).finish();
    let (from, to) = (from.map(Into::into), to.into());
    write.advance =
        Some(Advance { source: SOURCE, steps: vec![OffsetStep { partition: 0, from, to }] });
    let entries = entries(&write, None, 1000 + replica.log.len() as u64);
    matches!(replica.propose(&entries), Ok(Outcome::Saved(_)))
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
