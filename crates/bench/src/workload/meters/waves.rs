//! The stream of the meters' readings.
//!
//! Each producer collects from its own meters, whose ids are scattered. In each wave it goes
//! through them in a new order. Of every 100, the last stays silent, and one sends the reading
//! that it held back 1 to 64 waves earlier. A few busy meters report all the time instead, and
//! their rows come in between. No meter has two readings of one time.

use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::weighted::WeightedAliasIndex;
use serde::{Deserialize, Serialize};

use super::shuffle::{mix, place_of, shuffled};
use crate::args::{Settings, Stamps};
use crate::clock::{self, DAY, HOUR, Micros, QUARTER, SECOND};
use crate::workload::{Batch, Pace, Purpose, random};

const SILENT_ONE_IN: u32 = 100;
const LATE_ONE_IN: u32 = 100;
/// A late reading is 1, 2, 4 or more waves late, in this many steps.
const LATE_STEPS: u32 = 7;
const BUSY_ONE_IN: u32 = 1000;
const MAX_BUSY: u32 = 10_000;
/// The busy meters' rows in a wave, for each meter that there is. They follow Zipf's law.
const BUSY_ROWS: f64 = 0.1;

/// One row. Values are whole numbers of their last decimal place, so the checker's sums are exact.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Read {
    pub ts: Micros,
    pub register: i64,
    pub meter: i32,
    pub wh: i32,
    pub decivolts: i16,
    pub quality: i16,
}

/// One producer's meters. Meters have ranks, which producers take in turn, and the first are busy.
struct Collector {
    first_rank: u32,
    /// How many report once a wave.
    regular: u32,
    busy_ids: Vec<i32>,
    busy_weights: Option<WeightedAliasIndex<f64>>,
    /// In one wave.
    busy_rows: i64,
    /// In one wave, with the busy ones.
    rows: i64,
}

pub struct Waves {
    pub pace: Pace,
    collectors: Vec<Collector>,
    seed: u64,
    salt: u64,
    meters: u32,
    busy: u32,
    /// The time of the load's first wave.
    origin: Micros,
    waves_per_s: f64,
}

impl Waves {
    pub(super) fn new(settings: &Settings, now: Micros) -> Self {
        let (meters, producers, seed) = (settings.keys, settings.producers, settings.seed);
        let salt = random(seed, Purpose::Traffic, &[]).random();
        let busy = meters.div_ceil(BUSY_ONE_IN).min(MAX_BUSY);
        let zipf = |rank: u32| 1.0 / f64::from(rank + 1);
        let rows_per_weight = f64::from(meters) * BUSY_ROWS / (0..busy).map(zipf).sum::<f64>();
        let collector = |producer: u32| {
            let ranks = || (producer..busy).step_by(producers as usize);
            let first_rank = producer + ranks().len() as u32 * producers;
            let regular = meters.saturating_sub(first_rank).div_ceil(producers);
            let busy_rows = (ranks().map(zipf).sum::<f64>() * rows_per_weight) as i64;
            Collector {
                first_rank,
                regular,
                busy_ids: ranks().map(|rank| shuffled(salt, meters, rank) as i32).collect(),
                busy_weights: WeightedAliasIndex::new(ranks().map(zipf).collect()).ok(),
                busy_rows,
                rows: i64::from(regular - regular / SILENT_ONE_IN) + busy_rows,
            }
        };
        let collectors: Vec<_> = (0..producers).map(collector).collect();
        let rows = collectors.iter().map(|it| it.rows).sum::<i64>() as f64;
        let waves_per_s = settings.offered_rows_per_s as f64 / rows;
        let span = |seconds: f64| (seconds * waves_per_s) as Micros * QUARTER + 2 * DAY;
        let near = match settings.stamps {
            Stamps::Past => now - span(settings.seconds.into()),
            Stamps::Future => now + span(settings.preload_s as f64) + DAY,
        };
        Self {
            pace: Pace::new(settings, collectors.iter().map(|it| it.rows as f64 / rows)),
            collectors,
            seed,
            salt,
            meters,
            busy,
            // So even a short run sees a new hour and a new day begin.
            origin: clock::bucket(near, DAY) - HOUR,
            waves_per_s,
        }
    }

    /// The time of the readings that are sent at `offset` into the load.
    pub(super) fn time_at(&self, offset: Micros) -> Micros {
        self.origin + (offset as f64 / SECOND as f64 * self.waves_per_s * QUARTER as f64) as Micros
    }

    pub fn producer_of(&self, meter: i32) -> u32 {
        place_of(self.salt, self.meters, meter as u32) % self.collectors.len() as u32
    }

    /// The busy meter with the fewest rows.
    pub fn least_busy(&self) -> i32 {
        shuffled(self.salt, self.meters, self.busy - 1) as i32
    }

    pub fn rows(&self, batch: &Batch) -> impl ExactSizeIterator<Item = Read> {
        let &Batch { producer, number, rows, left_out, .. } = batch;
        let mut rng = random(self.seed, Purpose::Write, &[producer.into(), number as u64]);
        let first = self.pace.rows_before(producer, number);
        (0..rows - left_out).map(move |row| self.row(&mut rng, producer, first + i64::from(row)))
    }

    /// The producer's row of this number, which counts from the start of the load.
    fn row(&self, rng: &mut SmallRng, producer: u32, number: i64) -> Read {
        let own = &self.collectors[producer as usize];
        let (wave, place) = (number.div_euclid(own.rows), number.rem_euclid(own.rows));
        let busy_before = place * own.busy_rows / own.rows;
        let is_busy = (place + 1) * own.busy_rows / own.rows > busy_before;
        let (meter, ts, since_origin_wh, wh) = match &own.busy_weights {
            Some(weights) if is_busy => {
                let time = wave * QUARTER + (busy_before + 1) * QUARTER / (own.busy_rows + 1);
                let meter = own.busy_ids[rng.sample(weights)];
                (meter, time, time.div_euclid(SECOND), rng.random_range(1..20))
            }
            _ => {
                let (meter, wave) = self.regular(producer, wave, (place - busy_before) as u32);
                let luck = mix(self.salt, meter as u64);
                let usual_wh = 40 + luck % 400;
                let at =
                    |wave: i64| usual_wh as i64 * wave + (mix(luck, wave as u64) % usual_wh) as i64;
                (meter, wave * QUARTER, at(wave), (at(wave) - at(wave - 1)) as i32)
            }
        };
        Read {
            ts: self.origin + ts,
            register: (mix(!self.salt, meter as u64) % 10_u64.pow(7)) as i64 + since_origin_wh,
            meter,
            wh,
            decivolts: rng.random_range(2200..2400),
            quality: rng.random_ratio(1, 200).into(),
        }
    }

    /// The meter that sends at this place of a wave, and the wave that its reading is of.
    fn regular(&self, producer: u32, wave: i64, place: u32) -> (i32, i64) {
        let own = &self.collectors[producer as usize];
        let wave = match place % LATE_ONE_IN == LATE_ONE_IN / 2 {
            true => wave - (1 << (place / LATE_ONE_IN % LATE_STEPS)),
            false => wave,
        };
        let order = mix(mix(self.salt, producer.into()), wave as u64);
        let turn = shuffled(order, own.regular, place);
        let rank = own.first_rank + turn * self.collectors.len() as u32;
        (shuffled(self.salt, self.meters, rank) as i32, wave)
    }
}

#[cfg(test)]
mod tests {
    use hashbrown::{HashMap, HashSet};

    use super::*;
    use crate::args::Profile;

    const NOW: Micros = 20_000 * DAY;

    #[test]
    fn waves_are_scattered_skewed_and_partly_late_and_repeat_no_reading() {
        let profile = Settings::of(Profile::Meters, 10);
        let waves = Waves::new(&Settings { keys: 50_000, producers: 7, ..profile }, NOW);
        let (mut seen, mut by_meter) = (HashSet::new(), HashMap::<_, usize>::new());
        let (mut late, mut neighbours) = (0, 0);
        for producer in waves.pace.producers() {
            let batches = waves.pace.batches(producer, 0, -2..8);
            let rows: Vec<_> = batches.flat_map(|it| Vec::from_iter(waves.rows(&it))).collect();
            let mut newest = Micros::MIN;
            for row in &rows {
                assert!(seen.insert((row.meter, row.ts)), "{row:?} comes twice");
                assert!(row.ts < NOW - HOUR && row.wh > 0 && (0..50_000).contains(&row.meter));
                assert_eq!(waves.producer_of(row.meter), producer);
                *by_meter.entry(row.meter).or_default() += 1;
                newest = newest.max(clock::bucket(row.ts, QUARTER));
                late += usize::from(row.ts < newest);
            }
            let is_near =
                |pair: &&[Read]| (1..100).contains(&pair[0].meter.abs_diff(pair[1].meter));
            neighbours += rows.windows(2).filter(is_near).count();
        }
        let per_mille = |rows: usize| (rows as f64 * 1000.0 / seen.len() as f64).round();
        let busiest = by_meter.values().copied().max().unwrap();
        assert_eq!((seen.len(), by_meter.len()), (1_000_000, 50_000));
        assert_eq!([late, busiest, neighbours].map(per_mille), [9.0, 20.0, 4.0]);
    }
}
