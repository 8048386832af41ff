//! A utility's workload: millions of meters that each report every quarter of an hour, under
//! twelve views. Its time runs faster than the clock: a wave takes as long as its rows need.
//!
//! Nothing is kept for a meter. All about it is a hash of its id, so any number of them fit.

mod changes;
mod encode;
mod shuffle;
mod waves;

use std::fmt::Write;
use std::ops::Range;
use std::sync::LazyLock;

use rand::Rng;

pub use self::changes::Change;
pub use self::encode::{encode_columns, encode_copy};
use self::shuffle::mix;
pub use self::waves::{Read, Waves};
use super::{Purpose, Query, Question, queries, random};
use crate::args::Settings;
use crate::clock::{self, HOUR, Micros};

type Scheduled = super::Scheduled<Change>;

const METERS_PER_FEEDER: u32 = 500;
const TARIFFS: i32 = 20;
/// A price is a whole number of these parts of the currency.
pub const PER_CURRENCY: f64 = 64.0;

pub(super) static QUERIES: LazyLock<[Query; 7]> = LazyLock::new(|| {
    let (scan, point) = (("scan", 5, 60), ("point", 0, 0));
    let traits = [("lookup", 60, 1440), ("feeder", 30, 120), scan, scan, point, point, point];
    queries(include_str!("../../../meters/queries.sql"), traits)
});

/// What each query of `queries.sql` asks about.
#[derive(Clone, Copy, Debug)]
pub enum Topic {
    LastReads,
    LowVoltages,
    Qualities,
    Hours,
    /// One meter's rows of this view.
    Point(&'static str),
}

impl Topic {
    pub fn of(question: &Question) -> Self {
        use Topic::*;
        let [latest, day, bill] = ["meter_latest", "meter_day", "meter_bill"].map(Point);
        [LastReads, LowVoltages, Qualities, Hours, latest, day, bill][question.query]
    }
}

/// The column that a view's dashboard shows one value of.
pub fn key_of(view: &str) -> Option<&'static str> {
    ["meter", "feeder"].into_iter().find(|key| view.starts_with(key))
}

/// In parts of the currency, for a kilowatt-hour.
pub fn price(tariff: i32) -> i64 {
    i64::from(tariff) + 8
}

/// What the table `meters` says of one.
#[derive(Clone, Copy, Debug)]
pub struct Meter {
    pub feeder: i32,
    pub tariff: i32,
}

/// Meters, feeders and tariffs are numbered from 0.
pub struct Meters {
    pub waves: Waves,
    count: i32,
    feeders: i32,
    seed: u64,
    salt: u64,
    /// How long statements are sent for.
    changing_s: u32,
}

impl Meters {
    pub fn new(settings: &Settings, now: Micros) -> Self {
        Self {
            waves: Waves::new(settings, now),
            count: settings.keys as i32,
            feeders: settings.keys.div_ceil(METERS_PER_FEEDER) as i32,
            seed: settings.seed,
            salt: random(settings.seed, Purpose::Grid, &[]).random(),
            changing_s: if settings.no_changes { 0 } else { settings.seconds },
        }
    }

    /// The meter before any change. The first feeders and tariffs have far more than the last.
    pub fn meter(&self, id: i32) -> Meter {
        let luck = mix(self.salt, id as u64);
        let skewed = |bits: u32, count: i32| {
            ((f64::from(bits) / 2_f64.powi(32)).powi(2) * f64::from(count)) as i32
        };
        Meter {
            feeder: skewed(luck as u32, self.feeders),
            tariff: skewed((luck >> 32) as u32, TARIFFS),
        }
    }

    pub fn any_meter(&self, rng: &mut impl Rng) -> i32 {
        rng.random_range(0..self.count)
    }

    pub(super) fn any_feeder(&self, rng: &mut impl Rng) -> i32 {
        rng.random_range(0..self.feeders)
    }

    /// The end of the hour whose readings are sent at `offset` into the load.
    pub(super) fn hour_end(&self, offset: Micros) -> Micros {
        clock::bucket(self.waves.time_at(offset), HOUR) + HOUR
    }

    /// Each keyed table, with its ids.
    pub(super) fn tables(&self) -> [(&'static str, Range<i32>); 2] {
        [("prices", 0..TARIFFS), ("meters", 0..self.count)]
    }

    pub(super) fn csv(&self, table: &str, ids: Range<i32>) -> String {
        let mut csv = String::new();
        for id in ids {
            _ = if table == "prices" {
                writeln!(csv, "{id},{}", price(id) as f64 / PER_CURRENCY)
            } else {
                let Meter { feeder, tariff } = self.meter(id);
                let serial = mix(!self.salt, id as u64) % 10_u64.pow(11);
                writeln!(csv, "{id},{feeder},{tariff},{serial:011}")
            };
        }
        csv
    }

    pub(super) fn changes(&self) -> Vec<Vec<Scheduled>> {
        [changes::of_meters(self), changes::of_reads(self)].concat()
    }
}
