//! Moves of rows into a region: hidden until enacted, with their identities, and deleted like others.

use arrow::datatypes::Int32Type;
use tidemark_base::{Decision, RowSet, WriteAt};
use tidemark_storage::{
    Condition, Departure, Intent, MOVE_LIFE, Test, Value, decide_entry, guests_of, intend_entry,
};

use super::*;

const REGIONS: u32 = 4;
pub const SOURCE: RegionId = RegionId(0);

/// Each row's id, region, position and ordinal.
pub type Rows = Vec<(i64, i32, i64, i32)>;

pub fn rows(region: &Region, cut: &Cut, filter: &Filter) -> Rows {
    let (table, mut rows) = (catalog().find("events").unwrap().clone(), Rows::new());
    for piece in region.scan(&table, cut).unwrap() {
        for batch in piece.read(&table, &[2, 3, 4, 5], filter).map(Result::unwrap) {
            let long =
                |column: usize, row| batch.column(column).as_primitive::<Int64Type>().value(row);
            let int =
                |column: usize, row| batch.column(column).as_primitive::<Int32Type>().value(row);
            rows.extend(
                (0..batch.num_rows()).map(|r| (long(0, r), int(1, r), long(2, r), int(3, r))),
            );
        }
    }
    rows.sort_unstable();
    rows
}

/// The write that brings this region its rows from one write in another, and those rows.
fn arrival(ids: std::ops::Range<i64>, deadline: i64) -> (Write, Rows) {
    arrival_of(numbered(ids), Position(1), deadline)
}

pub fn arrival_of(write: WriteBuilder, at: Position, deadline: i64) -> (Write, Rows) {
    let (dir, table) = (TempDir::new().unwrap(), catalog().find("events").unwrap().clone());
    let source = Region::open(dir.path(), SOURCE, Budget::new("tails", 1 << 30)).unwrap();
    (1..at.0).for_each(|position| _ = source.apply(Position(position), Bytes::new()));
    source.apply(at, entries(&write.finish(), None, 1).remove(0));
    let cut = Cut::through(at);
    let pieces = source.scan(&table, &cut).unwrap();
    let departure = Departure::gather(
        (&table, |_, _| false),
        &pieces,
        &REGIONS.into(),
        1 << 20,
        Timestamp(deadline),
    )
    .unwrap();
    let home = |id: i64| RegionId::home_of(&(id * 31 % 17).to_string(), REGIONS);
    let (all, leaving) =
        (rows(&source, &cut, &Filter::default()), departure.rows.values().next().unwrap());
    assert!(all.iter().all(|row| leaving.contains(row.3 as u32) == (home(row.0) != SOURCE)));
    let write = departure.arrivals.into_iter().find(|(home, _)| *home == REGION).unwrap().1;
    (write, all.into_iter().filter(|row| home(row.0) == REGION).collect())
}

impl Replica {
    pub(super) fn arrive(&mut self, write: &Write) -> Position {
        self.propose(&entries(write, None, 1000 + self.log.len() as u64)).unwrap();
        self.applied()
    }

    fn decide(&mut self, enacted: &[Position], epoch: u64) {
        let enacted = enacted.iter().map(|position| (*position, Epoch(epoch))).collect();
        self.apply(decide_entry(Decision { enacted, pinned_at: Timestamp(epoch as i64) }));
    }

    fn at(&self, epoch: u64, enacted: &[Position]) -> Rows {
        let cut =
            Cut { epoch: Epoch(epoch), enacted: enacted.into(), ..Cut::through(self.applied()) };
        rows(&self.region, &cut, &Filter::default())
    }

    fn stored_rows_after(&self, oldest: Duration) -> usize {
        self.flush();
        for _ in 0..3 {
            self.region
                .maintain(
                    self.applied(),
                    &self.catalog,
                    pinned(Timestamp(oldest.as_micros() as i64)),
                )
                .unwrap();
        }
        self.region.stats().segment_rows as usize
    }
}

#[test]
fn guests_appear_with_their_epoch_and_abandoned_ones_never() {
    let mut replica = Replica::new();
    let ((first, moved), (second, _)) = (arrival(0..400, 9), arrival(400..900, 9));
    assert!(!moved.is_empty());
    let position = replica.arrive(&first);
    replica.arrive(&second);
    for step in 0..3 {
        assert_eq!((replica.at(4, &[]), replica.at(5, &[position])), (vec![], moved.clone()));
        match step {
            0 => replica.flush(),
            1 => replica.decide(&[position], 5),
            _ => replica.restart(),
        }
    }
    assert!(replica.region.has_overdue_intents(Timestamp(10)));
    replica.decide(&[], 10);
    assert_eq!(replica.stored_rows_after(Duration::from_secs(1)), moved.len());
    assert_eq!(replica.at(10, &[]), moved);

    let of_region = |region: RegionId| {
        let test = Test::OneOf(vec![Value::Int(region.0.into())]);
        let filter = Filter { conditions: vec![Condition { column: 3, test }] };
        rows(&replica.region, &Cut::through(replica.applied()), &filter)
    };
    assert_eq!((of_region(SOURCE), of_region(REGION)), (moved, vec![]));
}

#[test]
fn a_row_that_is_deleted_while_it_moves_never_appears() {
    let (mut replica, (write, mut moved)) = (Replica::new(), arrival(0..400, i64::MAX));
    let ordinals = moved.drain(..5).map(|row| row.3 as u32).collect();
    let rows =
        Arc::new(RowSet::from([(WriteAt { region: SOURCE, position: Position(1) }, ordinals)]));
    replica.apply(intend_entry(Intent {
        table: guests_of(replica.table().id),
        rows,
        read_at: Timestamp(0),
        deadline: Timestamp(9),
    }));
    replica.decide(&[replica.applied()], 3);
    assert_eq!(replica.stored_rows_after(MOVE_LIFE / 2), 0);
    let position = replica.arrive(&write);
    replica.decide(&[position], 4);
    assert_eq!(replica.at(4, &[]), moved);
    assert_eq!(replica.stored_rows_after(MOVE_LIFE * 2), moved.len());
    assert_eq!(replica.at(4, &[]), moved);
}

#[test]
fn a_rewind_hides_the_rows_that_arrived_after_its_epoch_or_were_still_to() {
    let mut replica = Replica::new();
    let arrivals = [0..50, 50..100, 100..150].map(|ids| arrival(ids, 100));
    let [kept, undone, open] = arrivals.each_ref().map(|(write, _)| replica.arrive(write));
    replica.decide(&[kept], 5);
    replica.decide(&[undone], 6);
    replica.flush();
    replica.rewind(open, &[]);
    replica.decide(&[open], 7);
    let left = rows(&replica.region, &Cut::through(replica.applied()), &Filter::default());
    assert_eq!(left, arrivals[0].1);
}
