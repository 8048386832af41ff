//! Seeded histories against a model: scans at any end, across flushes, merges and restarts.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use tidemark_storage::{Piece, settle_entry};

use super::*;

/// The `(id, position)` of every row that is not rejected, and the verdicts not yet in the log.
#[derive(Default)]
struct Model {
    rows: Vec<(i64, i64)>,
    next_id: i64,
    rejected: Vec<Position>,
}

impl Model {
    fn at(&self, end: Position) -> Vec<(i64, i64)> {
        self.rows.iter().copied().filter(|row| row.1 <= end.0 as i64).collect()
    }

    fn write(&mut self, replica: &mut Replica, random: &mut fastrand::Rng) {
        let ids = self.next_id..self.next_id + [1, 20, 20, 600][random.usize(..4)];
        self.next_id = ids.end;
        let is_guarded = random.u8(..8) == 0;
        let write = if is_guarded { guarded(numbered(ids.clone())) } else { numbered(ids.clone()) };
        let Outcome::Saved(position) = replica.save(write, None) else { panic!("not saved") };
        match is_guarded && random.bool() {
            true => self.rejected.push(position),
            false => self.rows.extend(ids.map(|id| (id, position.0 as i64))),
        }
    }
}

fn rows_of(pieces: &[Piece], table: &Relation) -> Vec<(i64, i64)> {
    let read = |piece: &Piece| piece.read(table, &ID_AND_POSITION, &Filter::default());
    pairs(&pieces.iter().flat_map(read).collect::<Result<Vec<_>>>().unwrap())
}

fn run(seed: u64) {
    let mut random = fastrand::Rng::with_seed(seed);
    let (mut replica, mut model) = (Replica::new(), Model::default());
    let table = replica.table();
    let mut open_scans = Vec::new();
    let mut flushes = 0;
    for _ in 0..300 {
        let somewhere = Position(random.u64(..=replica.applied().0));
        match random.u8(..40) {
            0..22 => model.write(&mut replica, &mut random),
            22..26 => {
                let rejected = std::mem::take(&mut model.rejected);
                replica.apply(settle_entry(replica.applied(), &rejected));
            }
            26..33 => {
                let before = replica.region.stats().segment_rows;
                replica.flush();
                flushes += u64::from(replica.region.stats().segment_rows > before);
            }
            33 => {
                open_scans.clear();
                replica.restart();
            }
            34 => {
                let (mut other, scratch) = (Replica::new(), TempDir::new().unwrap());
                other.region.restore(send(&replica.region, &scratch)).unwrap();
                other.log = replica.log.clone();
                other.restart();
                replica.region.restore(send(&other.region, &scratch)).unwrap();
            }
            _ => {
                let cut = Cut { rejected: model.rejected.clone(), ..Cut::through(somewhere) };
                let pieces = replica.region.scan(&table, &cut).unwrap();
                assert_eq!(rows_of(&pieces, &table), model.at(somewhere), "seed {seed}");
                open_scans.push((somewhere, pieces));
            }
        }
    }
    for (end, pieces) in open_scans {
        assert_eq!(rows_of(&pieces, &table), model.at(end), "seed {seed}, an old scan");
    }
    let segments = replica.region.stats().segments;
    assert!(segments < flushes, "seed {seed} never merged");
    assert_eq!((replica.files("parquet").len() as u64, replica.files("tail").len()), (segments, 1));
}

#[test]
fn a_scan_sees_exactly_the_writes_up_to_its_end() {
    (0..6).for_each(run);
}

#[test]
fn scans_that_race_flushes_and_merges_see_each_row_once() {
    let replica = Replica::new();
    let (region, table, is_done) = (&replica.region, replica.table(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(SeqCst) {
                let end = region.stats().applied;
                let rows = rows_of(&region.scan(&table, &Cut::through(end)).unwrap(), &table);
                assert!(rows.into_iter().eq((0..end.0 as i64 * 10).map(|id| (id, id / 10 + 1))));
            }
        });
        let flusher = scope.spawn(|| {
            for n in 0..200 {
                let entry =
                    entries(&numbered(n * 10..n * 10 + 10).finish(), None, n as u64).remove(0);
                region.apply(Position(n as u64 + 1), entry);
                if n % 3 == 2 {
                    region.flush(Position(n as u64), &replica.catalog).unwrap();
                }
            }
        });
        let flushed = flusher.join();
        is_done.store(true, SeqCst);
        flushed.unwrap();
    });
}
