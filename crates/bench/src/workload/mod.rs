//! What the benchmark sends: the SQL, the dimensions, the readings and the changes.
//!
//! Nothing here does I/O or reads a clock. Every write is a pure function of the settings, the
//! start time and the write's own number, so the checker makes the input again instead of keeping
//! it, and any machine can make any producer's writes.

mod changes;
mod columns;
mod grid;
mod readings;

use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::SmallRng;

pub use changes::{Change, Correction, Scheduled};
pub use columns::{READINGS, encode_columns};
pub use grid::{
    DISTRICTS, Grid, Kind, SUBSTATIONS, State, Substation, area_name, area_of, district_name,
};
pub use readings::{Batch, COPY_READINGS, Generator, Reading, encode_copy};
use serde::{Deserialize, Serialize};

use crate::args::{Profile, Settings};
use crate::clock::Micros;

/// The whole input of one run.
pub struct Workload {
    /// The keyed tables before the first change.
    pub grid: Grid,
    pub generator: Arc<Generator>,
    seed: u64,
    seconds: u32,
    corrections: bool,
    no_changes: bool,
    substation_changes: Vec<Vec<Scheduled>>,
}

impl Workload {
    /// `now` only dates the first work orders.
    pub fn new(settings: &Settings, now: Micros) -> Self {
        let grid = Grid::new(settings.seed, now);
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

    /// The statements of a load that begins at `start`, in lanes. A lane runs in order, and no two
    /// lanes touch the same row, so the result does not depend on how lanes interleave.
    pub fn changes(&self, start: Micros) -> Vec<Vec<Scheduled>> {
        if self.no_changes {
            return Vec::new();
        }
        let mut lanes = changes::of_work_orders(self.seed, &self.grid, start, self.seconds);
        lanes.extend(self.substation_changes.clone());
        if self.corrections {
            lanes.push(changes::of_readings(self.seed, &self.generator, start, self.seconds));
        }
        lanes
    }
}

/// The uses of the seed, each with random numbers of its own.
#[derive(Clone, Copy)]
pub enum Purpose {
    Grid,
    Traffic,
    Write,
    Substations,
    WorkOrders,
    Corrections,
    Dashboard,
    Analyst,
}

/// The random numbers of one numbered thing.
pub fn random(seed: u64, purpose: Purpose, numbers: &[u64]) -> SmallRng {
    let draw = |state: u64| rand::RngCore::next_u64(&mut SmallRng::seed_from_u64(state));
    let mixed = numbers.iter().fold(draw(draw(seed) ^ purpose as u64), |state, n| draw(state ^ n));
    SmallRng::seed_from_u64(mixed)
}

pub fn tables() -> Vec<String> {
    statements(include_str!("../../halvard/schema.sql"))
}

/// The same, but an aged run keeps its readings only for as long as its history is.
pub fn tables_for(settings: &Settings) -> Vec<String> {
    let retention = format!("retention = '{} seconds'", settings.preload_s.max(86_400));
    let adapt = |sql: String| match settings.profile {
        Profile::Aged => sql.replace("retention = '90 days'", &retention),
        _ => sql,
    };
    tables().into_iter().map(adapt).collect()
}

/// Each view's name and CREATE statement, in the order of creation.
pub fn views() -> Vec<(String, String)> {
    let name = |create: &str| create.split_whitespace().nth(3).unwrap_or_default().to_owned();
    let creates = statements(include_str!("../../halvard/views.sql"));
    creates.into_iter().map(|create| (name(&create), create)).collect()
}

/// The views that a run creates.
pub fn chosen_views(settings: &Settings) -> Vec<(String, String)> {
    let mut views = views();
    views.retain(|(name, _)| settings.views.is_empty() || settings.views.contains(name));
    views
}

/// The workload's files have no semicolon or double hyphen inside a string.
fn statements(file: &str) -> Vec<String> {
    let code: Vec<_> = file.lines().filter_map(|line| line.split("--").next()).collect();
    let code = code.join("\n");
    code.split(';').map(str::trim).filter(|sql| !sql.is_empty()).map(str::to_owned).collect()
}

/// The queries of `analysts.sql`, in its order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    LoadCurve,
    VoltageSteps,
    Percentiles,
    BadReadings,
    Swings,
    Coincidences,
}

impl Query {
    pub const ALL: [Self; 6] = [
        Self::LoadCurve,
        Self::VoltageSteps,
        Self::Percentiles,
        Self::BadReadings,
        Self::Swings,
        Self::Coincidences,
    ];

    pub fn sql(self) -> String {
        statements(include_str!("../../halvard/analysts.sql")).swap_remove(self as usize)
    }

    /// The class's name, its share of the queries in percent, and the minutes that it looks back.
    pub fn class(self) -> (&'static str, u32, i64) {
        match self {
            Self::LoadCurve | Self::VoltageSteps => ("lookup", 60, 60),
            Self::Percentiles | Self::BadReadings => ("district", 30, 15),
            Self::Swings | Self::Coincidences => ("scan", 10, 2),
        }
    }
}

/// A query with its four parameters.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Question {
    pub query: Query,
    pub substation: i32,
    pub district: i32,
    pub from: Micros,
    pub to: Micros,
}
