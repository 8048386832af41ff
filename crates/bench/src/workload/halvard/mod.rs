//! Halvard Metering's workload: substations that report all the time, under 150 views.

mod changes;
mod columns;
mod grid;
mod readings;

use std::sync::{Arc, LazyLock};

pub use self::changes::{Change, Correction};
pub use self::columns::{READINGS, encode_columns, encode_copy};
pub use self::grid::{
    DISTRICTS, Grid, Kind, State, Substation, any_district, area_name, area_of, district_name,
};
pub use self::readings::{Generator, Reading};
use super::{Query, Question, queries};
use crate::args::Settings;
use crate::clock::Micros;

type Scheduled = super::Scheduled<Change>;

pub(super) static QUERIES: LazyLock<[Query; 6]> = LazyLock::new(|| {
    let (lookup, district, scan) = (("lookup", 60, 60), ("district", 30, 15), ("scan", 10, 2));
    let traits = [lookup, lookup, district, district, scan, scan];
    queries(include_str!("../../../halvard/analysts.sql"), traits)
});

/// What each query of `analysts.sql` asks about.
#[derive(Clone, Copy, Debug)]
pub enum Topic {
    LoadCurve,
    VoltageSteps,
    Percentiles,
    BadReadings,
    Swings,
    Coincidences,
}

impl Topic {
    pub fn of(question: &Question) -> Self {
        use Topic::*;
        [LoadCurve, VoltageSteps, Percentiles, BadReadings, Swings, Coincidences][question.query]
    }
}

pub struct Halvard {
    /// The keyed tables before the first change.
    pub grid: Grid,
    pub generator: Arc<Generator>,
    seed: u64,
    seconds: u32,
    corrections: bool,
    no_changes: bool,
    substation_changes: Vec<Vec<Scheduled>>,
}

impl Halvard {
    /// `now` only dates the first work orders.
    pub fn new(settings: &Settings, now: Micros) -> Self {
        let grid = Grid::new(settings.seed, settings.keys as i32, now);
        let changing_s = if settings.no_changes { 0 } else { settings.seconds };
        let substation_changes = changes::of_substations(settings.seed, &grid, changing_s);
        Self {
            generator: Generator::new(settings, &grid, &substation_changes.concat()).into(),
            grid,
            seed: settings.seed,
            seconds: settings.seconds,
            corrections: settings.corrections,
            no_changes: settings.no_changes,
            substation_changes,
        }
    }

    pub(super) fn changes(&self, start: Micros) -> Vec<Vec<Scheduled>> {
        if self.no_changes {
            return Vec::new();
        }
        let mut lanes = changes::of_work_orders(self.seed, &self.grid, start, self.seconds);
        lanes.extend(self.substation_changes.clone());
        if self.corrections {
            lanes.push(changes::of_readings(self, start));
        }
        lanes
    }
}
