//! The meters and their readings as they stood at one epoch, made again from the seed.

use std::sync::Arc;

use hashbrown::HashMap;
use rayon::prelude::*;

use crate::check::written::Written;
use crate::clock::Micros;
use crate::workload::meters::{Change, Meter, Meters, Read};
use crate::workload::{Batch, Statement};

/// About how many readings a thread has in memory at once.
const ROWS_AT_ONCE: u64 = 8_000_000;

pub struct Input {
    meters: Arc<Meters>,
    /// By producer.
    batches: Vec<Batch>,
    moved: HashMap<i32, Meter>,
    /// For a write, the new watt-hours of its readings by meter and time.
    corrected: HashMap<(u32, i64), HashMap<(i32, Micros), i32>>,
}

impl Input {
    pub fn new(meters: Arc<Meters>, Written { mut batches, statements }: Written) -> Self {
        batches.sort_by_key(|batch| batch.producer);
        let mut input = Self { meters, batches, moved: HashMap::new(), corrected: HashMap::new() };
        for (_, statement) in statements {
            match statement {
                Statement::Meters(Change::Feeder(ids, feeder)) => {
                    input.change(&ids, |old| Meter { feeder, ..old });
                }
                Statement::Meters(Change::Tariff(ids, tariff)) => {
                    input.change(&ids, |old| Meter { tariff, ..old });
                }
                Statement::Meters(Change::Correct { meter, ts, wh, write }) => {
                    input.corrected.entry(write).or_default().insert((meter, ts), wh);
                }
                Statement::Halvard(_) => {}
            }
        }
        input
    }

    fn change(&mut self, ids: &[i32], change: impl Fn(Meter) -> Meter) {
        for id in ids {
            self.moved.insert(*id, change(self.meter(*id)));
        }
    }

    pub fn meter(&self, id: i32) -> Meter {
        self.moved.get(&id).copied().unwrap_or_else(|| self.meters.meter(id))
    }

    /// The writes that can have readings of this meter, or else all.
    pub fn batches(&self, meter: Option<i32>) -> impl ParallelIterator<Item = &Batch> {
        let producer = meter.map(|id| self.meters.waves.producer_of(id));
        self.batches.par_iter().filter(move |it| producer.is_none_or(|own| own == it.producer))
    }

    pub fn rows(&self, batch: &Batch) -> impl Iterator<Item = Read> {
        let corrected = self.corrected.get(&(batch.producer, batch.number));
        self.meters.waves.rows(batch).map(move |row| {
            let wh = corrected.and_then(|all| all.get(&(row.meter, row.ts)));
            wh.map_or(row, |&wh| Read { wh, quality: 2, ..row })
        })
    }

    /// All readings, in parts that have some meters whole, in the order of meter and time.
    pub fn parts(&self) -> impl ParallelIterator<Item = Vec<Read>> {
        let by_producer = self.batches.par_chunk_by(|a, b| a.producer == b.producer);
        by_producer.flat_map(move |batches| {
            let rows: u64 = batches.iter().map(|batch| u64::from(batch.rows)).sum();
            let parts = rows.div_ceil(ROWS_AT_ONCE) as i32;
            (0..parts).into_par_iter().map(move |part| {
                let all = batches.iter().flat_map(|batch| self.rows(batch));
                let mut rows: Vec<_> = all.filter(|row| row.meter % parts == part).collect();
                rows.sort_unstable_by_key(|row| (row.meter, row.ts));
                rows
            })
        })
    }
}
