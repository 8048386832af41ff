//! The stream of readings: who writes what and when.

use hashbrown::HashMap;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand_distr::weighted::WeightedAliasIndex;
use rand_distr::{Gamma, StandardNormal};

use super::{Change, Grid, Kind, Scheduled};
use crate::args::Settings;
use crate::clock::{HOUR, Micros};
use crate::workload::{Batch, Pace, Purpose, random};

const SILENT_SUBSTATIONS: usize = 20;
const ZIPF_EXPONENT: f64 = 0.8;
const BACKLOG_ONE_IN: u32 = 200;
const BACKLOG_AGE: Micros = 6 * HOUR;

/// One row. Values are whole numbers of their last decimal place, so the checker's sums are exact.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Reading {
    pub ts: Micros,
    pub substation: i32,
    pub decivolts: i32,
    pub centiamps: i32,
    pub watts: i32,
    pub millihertz: Option<u16>,
    pub feeder: u8,
    pub phase: u8,
    pub quality: u8,
}

impl Reading {
    pub fn voltage(&self) -> f64 {
        f64::from(self.decivolts) / 10.0
    }

    pub fn current_a(&self) -> f64 {
        f64::from(self.centiamps) / 100.0
    }

    pub fn power_kw(&self) -> f64 {
        f64::from(self.watts) / 1000.0
    }

    pub fn frequency_hz(&self) -> Option<f64> {
        self.millihertz.map(|millihertz| f64::from(millihertz) / 1000.0)
    }
}

/// Substations, and how to draw one by its traffic.
struct Share {
    ids: Vec<i32>,
    weights: WeightedAliasIndex<f64>,
    /// The part of all traffic.
    weight: f64,
}

impl Share {
    fn new(members: Vec<(i32, f64)>) -> Option<Self> {
        let (ids, weights): (Vec<_>, Vec<f64>) = members.into_iter().unzip();
        let weight = weights.iter().sum();
        Some(Self { ids, weights: WeightedAliasIndex::new(weights).ok()?, weight })
    }
}

pub struct Generator {
    seed: u64,
    pub pace: Pace,
    /// One for each producer, `None` if all its substations are silent. When mixed, one for all.
    shares: Vec<Option<Share>>,
    first_kinds: Vec<Kind>,
    /// For the few substations that change kind: the offsets into the load, and the new kinds.
    later_kinds: HashMap<i32, Vec<(Micros, Kind)>>,
    current: Gamma<f64>,
}

impl Generator {
    pub(super) fn new(settings: &Settings, grid: &Grid, changes: &[Scheduled]) -> Self {
        let mut by_rank: Vec<_> = grid.ids().collect();
        by_rank.shuffle(&mut random(settings.seed, Purpose::Traffic, &[]));
        by_rank.truncate(by_rank.len() - SILENT_SUBSTATIONS);
        let zipf = |rank: usize| (rank as f64).powf(-ZIPF_EXPONENT);
        let total: f64 = (1..=by_rank.len()).map(zipf).sum();
        let share_count = if settings.mixed { 1 } else { settings.producers as usize };
        let mut shares = vec![Vec::new(); share_count];
        for (rank, id) in (1..).zip(by_rank) {
            shares[(id as usize - 1) % share_count].push((id, zipf(rank) / total));
        }
        let mut later_kinds = HashMap::<_, Vec<_>>::new();
        for Scheduled { offset, change } in changes {
            if let Change::Kind(id, kind) = change {
                later_kinds.entry(*id).or_default().push((*offset, *kind));
            }
        }
        let shares: Vec<_> = shares.into_iter().map(Share::new).collect();
        let sharers = f64::from(settings.producers) / share_count as f64;
        let parts = shares.iter().map(|share| share.as_ref().map_or(0.0, |it| it.weight / sharers));
        Self {
            seed: settings.seed,
            pace: Pace::new(settings, parts.cycle().take(settings.producers as usize)),
            shares,
            first_kinds: grid.substations().map(|(_, substation)| substation.kind).collect(),
            later_kinds,
            current: Gamma::new(4.0, 15.0).expect("positive parameters"),
        }
    }

    fn share(&self, producer: u32) -> Option<&Share> {
        self.shares[producer as usize % self.shares.len()].as_ref()
    }

    /// The one producer that writes for the substation, unless any may.
    pub fn producer_of(&self, substation: i32) -> Option<u32> {
        (self.shares.len() > 1).then(|| (substation as u32 - 1) % self.pace.producers().end)
    }

    /// The batch's random numbers, and whether it is a backlog.
    fn begin(&self, batch: &Batch) -> (SmallRng, bool) {
        let numbers = [u64::from(batch.producer), batch.number as u64];
        let mut rng = random(self.seed, Purpose::Write, &numbers);
        let is_backlog = rng.random_ratio(1, BACKLOG_ONE_IN);
        (rng, is_backlog)
    }

    pub(super) fn is_backlog(&self, batch: &Batch) -> bool {
        self.begin(batch).1
    }

    /// They were measured in the period before the write is due, unless it is a backlog.
    pub fn rows(&self, batch: &Batch) -> impl ExactSizeIterator<Item = Reading> {
        let (mut rng, is_backlog) = self.begin(batch);
        let share = self.share(batch.producer).expect("a producer with rows has a share");
        let offset = self.pace.offset(batch.producer, batch.number);
        let span = if is_backlog { BACKLOG_AGE } else { self.pace.period(batch.producer) };
        let (first, step) = (batch.due - span, span as f64 / f64::from(batch.rows));
        (0..batch.rows - batch.left_out).map(move |row| {
            let ts = first + ((f64::from(row) + rng.random::<f64>()) * step) as Micros;
            let substation = share.ids[rng.sample(&share.weights)];
            self.reading(&mut rng, ts, substation, self.kind(substation, offset))
        })
    }

    fn kind(&self, substation: i32, offset: Micros) -> Kind {
        let changes = self.later_kinds.get(&substation).map_or(&[][..], Vec::as_slice);
        let latest = changes.iter().rfind(|(changed, _)| *changed <= offset);
        latest.map_or(self.first_kinds[substation as usize - 1], |(_, kind)| *kind)
    }

    fn reading(&self, rng: &mut SmallRng, ts: Micros, substation: i32, kind: Kind) -> Reading {
        // All these values are positive, and this is much cheaper than `round`.
        let nearest = |value: f64| (value + 0.5) as i32;
        let decivolts = nearest(2300.0 + 50.0 * rng.sample::<f64, _>(StandardNormal));
        let centiamps = nearest(100.0 * rng.sample(self.current));
        let millihertz = nearest(50_000.0 + 20.0 * rng.sample::<f64, _>(StandardNormal));
        let factor = 0.9 + 0.1 * rng.random::<f64>();
        let watts = nearest(f64::from(decivolts) * f64::from(centiamps) * factor / 1000.0);
        let mut below = |limit: u64| ((u64::from(rng.random::<u32>()) * limit) >> 32) as u32;
        let exports = below(100) < if kind == Kind::Solar { 50 } else { 1 };
        Reading {
            ts,
            substation,
            decivolts,
            centiamps,
            watts: if exports { -watts } else { watts },
            millihertz: (below(10) > 0).then_some(millihertz as u16),
            feeder: below(4) as u8,
            phase: below(3) as u8 + 1,
            quality: match below(1000) {
                0..970 => 0,
                970..990 => 1,
                990..997 => 2,
                _ => 3,
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::args::Profile;
    use crate::clock::DAY;
    use crate::workload::halvard::Halvard;

    const START: Micros = 20_000 * DAY;

    fn writes(settings: &Settings) -> (Halvard, Vec<(Batch, Vec<Reading>)>) {
        let workload = Halvard::new(settings, START);
        let generator = &workload.generator;
        let seconds = 0..i64::from(settings.seconds);
        let batches = generator
            .pace
            .producers()
            .flat_map(|p| generator.pace.batches(p, START, seconds.clone()));
        let writes = batches.map(|batch| (batch, generator.rows(&batch).collect())).collect();
        (workload, writes)
    }

    #[track_caller]
    fn assert_near(actual: f64, expected: f64, tolerance: f64) {
        assert!((actual / expected - 1.0).abs() < tolerance, "{actual} is not near {expected}");
    }

    #[test]
    fn the_data_has_the_stated_distributions() {
        let (workload, writes) = writes(&Settings::of(Profile::Small, 20));
        let rows: Vec<_> = writes.iter().flat_map(|(_, rows)| rows).collect();
        let mean = |of: &dyn Fn(&Reading) -> f64| {
            rows.iter().map(|row| of(row)).sum::<f64>() / rows.len() as f64
        };
        let share = |test: &dyn Fn(&Reading) -> bool| mean(&|row| f64::from(test(row)));
        assert_near(rows.len() as f64, 1e6, 1e-4);
        assert_near(mean(&Reading::voltage), 230.0, 1e-4);
        assert_near(mean(&|row| (row.voltage() - 230.0).powi(2)), 25.0, 0.01);
        assert_near(mean(&Reading::current_a), 60.0, 0.01);
        assert_near(mean(&|row| (row.current_a() - 60.0).powi(2)), 900.0, 0.01);
        assert_near(mean(&|row| row.power_kw().abs()), 230.0 * 60.0 * 0.95 / 1000.0, 0.01);
        assert_near(share(&|row| row.millihertz.is_none()), 0.1, 0.02);
        for (quality, expected) in (0..).zip([0.97, 0.02, 0.007, 0.003]) {
            assert_near(share(&|row| row.quality == quality), expected, 0.06);
        }
        let solar = |row: &Reading| workload.grid.substation(row.substation).kind == Kind::Solar;
        assert_near(share(&|row| solar(row) && row.watts < 0) / share(&solar), 0.5, 0.02);
        assert_near(share(&|row| !solar(row) && row.watts < 0), 0.01 * (1.0 - share(&solar)), 0.05);

        let mut traffic = vec![0; 48_001];
        rows.iter().for_each(|row| traffic[row.substation as usize] += 1);
        traffic.sort_unstable_by(|a, b| b.cmp(a));
        assert_near(f64::from(traffic[0]) / f64::from(traffic[9]), 10_f64.powf(0.8), 0.05);

        let backlogs = writes.iter().filter(|(batch, rows)| rows[0].ts < batch.due - HOUR);
        assert_near(backlogs.count() as f64, writes.len() as f64 / 200.0, 0.5);
        assert!(rows.iter().all(|row| row.ts >= START - BACKLOG_AGE));
    }

    #[test]
    fn a_producer_keeps_to_its_share_unless_mixed() {
        let keeps = |settings: &Settings| {
            writes(settings).1.iter().all(|(batch, rows)| {
                rows.iter().all(|row| (row.substation as u32 - 1) % 48 == batch.producer)
            })
        };
        let settings = Settings::of(Profile::Small, 1);
        assert!(keeps(&settings));
        assert!(!keeps(&Settings { mixed: true, ..settings }));
    }

    #[test]
    fn the_rate_is_kept_by_producers_with_less_than_a_row_a_write() {
        let settings = Settings { offered_rows_per_s: 10_000, ..Settings::of(Profile::Fleet, 2) };
        let rows: usize = writes(&settings).1.iter().map(|(_, rows)| rows.len()).sum();
        assert_near(rows as f64, 20_000.0, 0.02);
    }

    #[test]
    fn the_seed_alone_decides_the_rows() {
        let rows =
            |seed| writes(&Settings { seed, ..Settings::of(Profile::Small, 1) }).1.remove(7).1;
        assert_eq!(rows(1), rows(1));
        assert_ne!(rows(1), rows(2));
    }
}
