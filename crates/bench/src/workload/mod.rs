//! What the benchmark sends: the SQL, the keyed tables, the readings and the changes.
//!
//! Nothing here does I/O or reads a clock. Every write is a pure function of the settings, the
//! start time and the write's own number, so the checker makes the input again instead of keeping
//! it, and any machine can make any producer's writes.
//!
//! There are two workloads. [`halvard`] has few keys that report all the time, and [`meters`] has
//! millions that report now and then. [`Workload`] is all that the clients know of either.

mod binary;
pub mod halvard;
pub mod meters;
mod pace;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use self::halvard::Halvard;
use self::meters::Meters;
pub use self::pace::{Batch, Pace};
use crate::args::{Profile, Settings};
use crate::clock::{MINUTE, Micros, SECOND};
use crate::value::Value;

/// A keyed table is first filled by writes of this many rows.
const ROWS_PER_FILLING: i32 = 100_000;

/// The whole input of one run.
pub enum Workload {
    Halvard(Arc<Halvard>),
    Meters(Arc<Meters>),
}

/// A statement that changes a keyed table or past readings.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Statement {
    Halvard(halvard::Change),
    Meters(meters::Change),
}

#[derive(Clone, Debug)]
pub struct Scheduled<C> {
    /// From the start of the load.
    pub offset: Micros,
    pub change: C,
}

/// Some of a keyed table's first rows.
pub struct Filling {
    pub table: &'static str,
    pub ids: Range<i32>,
}

/// A query that analysts or point readers ask.
pub struct Query {
    pub sql: String,
    pub class: &'static str,
    /// How often analysts choose it, beside the others. It is 0 for a point read.
    pub weight: u32,
    pub look_back_minutes: i64,
}

/// A query with its four parameters.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Question {
    /// Its place in [`Workload::queries`].
    pub query: usize,
    /// A substation or a meter.
    pub key: i32,
    /// A district or a feeder.
    pub group: i32,
    pub from: Micros,
    pub to: Micros,
}

impl Workload {
    /// `now` dates the first work orders, or the meters' first wave.
    pub fn new(settings: &Settings, now: Micros) -> Self {
        match settings.profile {
            Profile::Meters => Self::Meters(Meters::new(settings, now).into()),
            _ => Self::Halvard(Halvard::new(settings, now).into()),
        }
    }

    pub fn pace(&self) -> &Pace {
        match self {
            Self::Halvard(it) => &it.generator.pace,
            Self::Meters(it) => &it.waves.pace,
        }
    }

    /// The table of readings.
    pub fn stream(&self) -> &'static str {
        match self {
            Self::Halvard(_) => "readings",
            Self::Meters(_) => "reads",
        }
    }

    /// A query that costs next to nothing, and so serves to learn the current epoch.
    pub fn cheap_query(&self) -> &'static str {
        match self {
            Self::Halvard(_) => "SELECT count(*) FROM districts",
            Self::Meters(_) => "SELECT count(*) FROM prices",
        }
    }

    /// A write's rows in PostgreSQL's binary COPY format.
    pub fn copy(&self, batch: &Batch) -> Bytes {
        match self {
            Self::Halvard(it) => halvard::encode_copy(it.generator.rows(batch)),
            Self::Meters(it) => meters::encode_copy(it.waves.rows(batch)),
        }
    }

    pub fn columns(&self, batch: &Batch) -> RecordBatch {
        match self {
            Self::Halvard(it) => halvard::encode_columns(it.generator.rows(batch)),
            Self::Meters(it) => meters::encode_columns(it.waves.rows(batch)),
        }
    }

    /// The writes that fill the keyed tables before the load.
    pub fn fillings(&self) -> Vec<Filling> {
        let tables = match self {
            Self::Halvard(it) => it.grid.tables().to_vec(),
            Self::Meters(it) => it.tables().to_vec(),
        };
        let parts = |(table, ids): (&'static str, Range<i32>)| {
            let firsts = ids.clone().step_by(ROWS_PER_FILLING as usize);
            firsts.map(move |at| Filling { table, ids: at..ids.end.min(at + ROWS_PER_FILLING) })
        };
        tables.into_iter().flat_map(parts).collect()
    }

    pub fn csv(&self, Filling { table, ids }: &Filling) -> String {
        match self {
            Self::Halvard(it) => it.grid.csv(table, ids.clone()),
            Self::Meters(it) => it.csv(table, ids.clone()),
        }
    }

    /// The statements of a load that begins at `start`, in lanes. A lane runs in order, and no two
    /// lanes touch the same row, so the result does not depend on how lanes interleave.
    pub fn changes(&self, start: Micros) -> Vec<Vec<Scheduled<Statement>>> {
        fn wrap<C>(
            lanes: Vec<Vec<Scheduled<C>>>,
            kind: fn(C) -> Statement,
        ) -> Vec<Vec<Scheduled<Statement>>> {
            let one = |Scheduled { offset, change }| Scheduled { offset, change: kind(change) };
            lanes.into_iter().map(|lane| lane.into_iter().map(one).collect()).collect()
        }
        match self {
            Self::Halvard(it) => wrap(it.changes(start), Statement::Halvard),
            Self::Meters(it) => wrap(it.changes(), Statement::Meters),
        }
    }

    pub fn queries(&self) -> &'static [Query] {
        match self {
            Self::Halvard(_) => &*halvard::QUERIES,
            Self::Meters(_) => &*meters::QUERIES,
        }
    }

    /// The query about a random key and group, over its period up to the readings that are sent
    /// `offset` after `start`.
    pub fn question(
        &self,
        rng: &mut impl Rng,
        query: usize,
        start: Micros,
        offset: Micros,
    ) -> Question {
        let (key, group, to) = match self {
            Self::Halvard(it) => (it.grid.any_id(rng), halvard::any_district(rng), start + offset),
            Self::Meters(it) => (it.any_meter(rng), it.any_feeder(rng), it.hour_end(offset)),
        };
        Question {
            query,
            key,
            group,
            from: to - self.queries()[query].look_back_minutes * MINUTE,
            to,
        }
    }

    /// The view's first column, if its dashboard shows one value of that however small the view is.
    pub fn key_of(&self, view: &str) -> Option<&'static str> {
        match self {
            Self::Halvard(_) => None,
            Self::Meters(_) => meters::key_of(view),
        }
    }

    /// A random value of a column that dashboards narrow their reads by.
    pub fn draw(&self, column: &str, rng: &mut impl Rng) -> Value {
        let id = match (self, column) {
            (Self::Halvard(_), "name") => {
                return Value::Text(halvard::district_name(halvard::any_district(rng)).into());
            }
            (Self::Halvard(it), "substation_id") => it.grid.any_id(rng),
            (Self::Halvard(_), _) => halvard::any_district(rng),
            (Self::Meters(it), "meter") => it.any_meter(rng),
            (Self::Meters(it), _) => it.any_feeder(rng),
        };
        Value::Number(id.into())
    }

    /// The column that counts every reading once, if the view has one.
    pub fn counter_of(&self, view: &str) -> Option<&'static str> {
        match self {
            Self::Halvard(_) => {
                let counts = view.contains("_load_by_") || view.contains("_trust_by_");
                let filters = view.starts_with("large_") || view.starts_with("rural_");
                (counts && !filters).then_some("readings")
            }
            Self::Meters(_) => matches!(view, "grid_quarter" | "tariff_hour").then_some("n"),
        }
    }
}

impl Statement {
    pub fn sql(&self) -> String {
        match self {
            Self::Halvard(change) => change.sql(),
            Self::Meters(change) => change.sql(),
        }
    }

    pub fn may_delete_readings(&self) -> bool {
        matches!(self, Self::Halvard(halvard::Change::Correction(_)))
    }

    /// The producer and number of a write that must be saved before this is sent.
    pub fn awaits(&self) -> Option<(u32, i64)> {
        match self {
            Self::Meters(meters::Change::Correct { write, .. }) => Some(*write),
            _ => None,
        }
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
    Moves,
    PointReads,
    Sample,
}

/// The random numbers of one numbered thing.
pub fn random(seed: u64, purpose: Purpose, numbers: &[u64]) -> SmallRng {
    let draw = |state: u64| rand::RngCore::next_u64(&mut SmallRng::seed_from_u64(state));
    let mixed = numbers.iter().fold(draw(draw(seed) ^ purpose as u64), |state, n| draw(state ^ n));
    SmallRng::seed_from_u64(mixed)
}

/// The middles of the periods of `every` seconds that lie within the load.
fn offsets(every: i64, seconds: u32) -> impl Iterator<Item = Micros> {
    (every * SECOND / 2..i64::from(seconds) * SECOND).step_by((every * SECOND) as usize)
}

/// The CREATE statements. An aged run keeps its readings only for as long as its history is.
pub fn tables(settings: &Settings) -> Vec<String> {
    let schema = include_str!("../../halvard/schema.sql");
    match settings.profile {
        Profile::Meters => statements(include_str!("../../meters/schema.sql")),
        Profile::Aged => {
            let retention = format!("retention = '{} seconds'", settings.preload_s.max(86_400));
            statements(&schema.replace("retention = '90 days'", &retention))
        }
        _ => statements(schema),
    }
}

/// Each view's name and CREATE statement, in the order of creation.
pub fn views(profile: Profile) -> Vec<(String, String)> {
    let name = |create: &str| create.split_whitespace().nth(3).unwrap_or_default().to_owned();
    let creates = statements(match profile {
        Profile::Meters => include_str!("../../meters/views.sql"),
        _ => include_str!("../../halvard/views.sql"),
    });
    creates.into_iter().map(|create| (name(&create), create)).collect()
}

/// The views that a run creates.
pub fn chosen_views(settings: &Settings) -> Vec<(String, String)> {
    let mut views = views(settings.profile);
    views.retain(|(name, _)| settings.views.is_empty() || settings.views.contains(name));
    views
}

/// The places of the queries that read no view but those which a run creates.
pub fn chosen_queries(settings: &Settings, all: &[Query]) -> Vec<usize> {
    let (chosen, mut absent) = (chosen_views(settings), views(settings.profile));
    absent.retain(|view| !chosen.contains(view));
    let reads = |query: &Query, view: &str| query.sql.contains(&format!("FROM {view} "));
    (0..all.len()).filter(|at| !absent.iter().any(|(view, _)| reads(&all[*at], view))).collect()
}

/// A file's queries, each with its class, its weight and the minutes that it looks back.
fn queries<const N: usize>(file: &str, traits: [(&'static str, u32, i64); N]) -> [Query; N] {
    let mut texts = statements(file).into_iter();
    traits.map(|(class, weight, look_back_minutes)| Query {
        sql: texts.next().expect("the file has as many queries"),
        class,
        weight,
        look_back_minutes,
    })
}

/// The workload's files have no semicolon or double hyphen inside a string.
fn statements(file: &str) -> Vec<String> {
    let code: Vec<_> = file.lines().filter_map(|line| line.split("--").next()).collect();
    let code = code.join("\n");
    code.split(';').map(str::trim).filter(|sql| !sql.is_empty()).map(str::to_owned).collect()
}
