//! Segments that expire, and what remains of them.

use tidemark_base::{Decision, Ordinals, RowSet, WriteAt};
use tidemark_storage::{Intent, Piece, Remains, decide_entry, intend_entry};

use super::*;

/// When a row of this time has just expired.
fn past(time: i64) -> Timestamp {
    Timestamp(HOUR.as_micros() as i64 + time + 1)
}

impl Replica {
    /// One segment for each list of times, whose rows have its number as their id.
    fn with_segments(times: &[[Option<i64>; 2]]) -> Self {
        let mut replica = Self::new();
        for (times, id) in times.iter().zip(0..) {
            replica.save(events(times.iter().map(|at| (*at, 0, id))), None);
            replica.flush();
        }
        replica
    }

    /// Expires rows into a summary that lists their ids, and has room for so many.
    fn expire(&self, oldest: Timestamp, room: usize) {
        let table = self.table();
        let summarize = |earlier: &[u8], pieces: &[Piece], _| {
            let read = |it: &Piece| it.read(&table, &ID_AND_POSITION, &Filter::default());
            let rows: Vec<_> = pieces.iter().flat_map(read).map(Result::unwrap).collect();
            let ids = pairs(&rows).into_iter().map(|(id, _)| id as u8);
            Some(earlier.iter().copied().chain(ids).collect()).filter(|it: &Bytes| it.len() <= room)
        };
        self.region.maintain(self.applied(), &self.catalog, pinned(oldest)).unwrap();
        self.region.expire(&table, &Cut::through(self.applied()), pinned(oldest), Some(&summarize));
        self.region.maintain(self.applied(), &self.catalog, pinned(oldest)).unwrap();
    }

    fn remains(&self, read_at: Timestamp) -> (Vec<u8>, Option<i64>) {
        let Remains { summary, gap } = self.region.remains(&self.table(), read_at);
        (summary.into(), gap.map(|(newest, _)| newest))
    }

    /// Logs an intent to delete the first row of all.
    fn intend_first(&mut self, read_at: Timestamp, deadline: Timestamp) {
        let at = WriteAt { region: REGION, position: Position(1) };
        let rows = Arc::new(RowSet::from([(at, Ordinals::from_iter([0]))]));
        self.apply(intend_entry(Intent { table: self.table().id, rows, read_at, deadline }));
    }
}

#[test]
fn a_segment_expires_with_its_last_row_and_its_remains_last() {
    let mut replica =
        Replica::with_segments(&[[Some(0), Some(5)], [Some(0), Some(10)], [Some(0), None]]);
    replica.expire(past(9), 3);
    assert_eq!((replica.ids(), replica.files("parquet").len()), (vec![1, 1, 2, 2], 2));
    replica.restart();
    assert_eq!(replica.remains(past(9)), (vec![0, 0], None));
    replica.expire(past(10), 3);
    let (copy, scratch) = (Replica::new(), TempDir::new().unwrap());
    copy.region.restore(send(&replica.region, &scratch)).unwrap();
    assert_eq!((replica.ids(), copy.remains(past(10))), (vec![2, 2], (vec![0, 0], Some(10))));
}

#[test]
fn a_segment_waits_for_a_correction_that_read_its_rows() {
    let mut replica = Replica::with_segments(&[[Some(0), Some(5)]]);
    replica.intend_first(Timestamp(0), past(20));
    replica.expire(past(10), 9);
    assert_eq!(replica.ids(), [0, 0]);
    let enacted = vec![(replica.applied(), Epoch(1))];
    replica.apply(decide_entry(Decision { enacted, pinned_at: past(30) }));
    replica.expire(past(21), 9);
    assert_eq!((replica.ids(), replica.remains(past(21))), (vec![], (vec![0], None)));
}

#[test]
fn remains_that_a_late_correction_may_name_become_a_gap() {
    let mut replica = Replica::with_segments(&[[Some(0), Some(5)]]);
    replica.expire(past(10), 9);
    assert_eq!(replica.remains(past(4)), (vec![], Some(5)));
    replica.intend_first(past(5), past(20));
    assert_eq!(replica.remains(past(10)), (vec![0, 0], None));
    replica.intend_first(past(4), past(20));
    assert_eq!(replica.remains(past(10)), (vec![], Some(5)));
    replica.expire(past(21), 9);
    assert_eq!(replica.remains(past(21)), (vec![], Some(5)));
}

#[test]
fn an_epoch_whose_rows_were_deleted_is_refused_and_never_read_short() {
    let oldest = Oldest { epoch: Epoch(7), pinned_at: past(9) };
    let expire = |replica: &mut Replica| {
        replica.region.expire(&replica.table(), &Cut::through(replica.applied()), oldest, None);
    };
    let truncate = |replica: &mut Replica| {
        let ends = vec![Position(1); REGION.index() + 1];
        let change = Change::Truncate(vec![replica.table().id]);
        replica.catalog = replica.catalog.altered(change).unwrap();
        let cost = |_: &[_]| tidemark_catalog::Refill::Cheap;
        replica.catalog.start_fill(Timestamp(5), &ends, cost, &Default::default());
    };
    let rows_at = |replica: &Replica, epoch| {
        let cut = Cut { epoch: Epoch(epoch), ..Cut::through(replica.applied()) };
        let pieces = replica.region.scan(&replica.table(), &cut).map_err(|error| error.code);
        pieces.map(|pieces| pieces.iter().map(Piece::rows).sum::<u64>())
    };
    for delete in [&expire as &dyn Fn(&mut Replica), &truncate] {
        let mut replica = Replica::with_segments(&[[Some(0), Some(5)], [Some(0), Some(10)]]);
        replica.region.maintain(replica.applied(), &replica.catalog, pinned(past(0))).unwrap();
        assert_eq!(rows_at(&replica, 6), Ok(4));
        delete(&mut replica);
        replica.region.maintain(replica.applied(), &replica.catalog, oldest).unwrap();
        let (mut copy, scratch) = (Replica::new(), TempDir::new().unwrap());
        let expected = [Err(tidemark_base::Code::EPOCH_TOO_OLD), Ok(2)];
        assert_eq!([6, 7].map(|epoch| rows_at(&replica, epoch)), expected);
        replica.restart();
        copy.region.restore(send(&replica.region, &scratch)).unwrap();
        copy.log = replica.log.clone();
        for replica in [replica, copy] {
            assert_eq!([6, 7].map(|epoch| rows_at(&replica, epoch)), expected);
        }
    }
}
