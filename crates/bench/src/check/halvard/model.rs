//! A summary of all readings from which every view can be told.
//!
//! It is made in one pass, for one state of the keyed tables, and knows nothing of epochs or of
//! changes. It has three parts: tallies at five grains, each substation's latest values, and the
//! rare readings (under 1%) themselves.

use hashbrown::HashMap;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::tally::Tally;
use crate::check::expected::{Cell, exact, text, time};
use crate::clock::{self, HOUR, MINUTE, Micros, QUARTER};
use crate::workload::halvard::{
    Grid, Kind, Reading, Substation, area_name, area_of, district_name,
};

/// A bucket that holds all time.
pub const EVER: Micros = Micros::MAX;

/// Substations are dealt to this many parts of the model, which are filled in parallel.
/// It is prime, so that the ids of one share of a run spread over all parts.
const SHARDS: usize = 61;

/// What a set of readings has in common. The fields that its grain does not keep are zero.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Traits {
    pub time: Micros,
    pub substation: i32,
    pub district: i32,
    pub kind: Kind,
    pub is_large: bool,
    pub feeder: u8,
    pub phase: u8,
    pub band: u8,
}

#[derive(Clone, Copy)]
pub enum Grain {
    /// A minute of a substation, with its district, kind and size.
    Substation,
    /// A quarter of an hour of a substation's feeder.
    Feeder,
    /// A minute of a feeder number, phase and kind.
    Grid,
    /// A minute of a band of current.
    Band,
    /// An hour of a district's phase.
    District,
}

impl Grain {
    const ALL: [Self; 5] = [Self::Substation, Self::Feeder, Self::Grid, Self::Band, Self::District];

    fn traits(self, row: &Reading, station: &Substation) -> Traits {
        let Reading { substation, feeder, phase, .. } = *row;
        let Substation { district, kind, capacity_kw } = *station;
        let per = |width| Traits { time: clock::bucket(row.ts, width), ..Traits::default() };
        match self {
            Self::Substation => Traits {
                substation,
                district,
                kind,
                is_large: capacity_kw >= 1000.0,
                ..per(MINUTE)
            },
            Self::Feeder => Traits { substation, feeder, ..per(QUARTER) },
            Self::Grid => Traits { feeder, phase, kind, ..per(MINUTE) },
            Self::Band => Traits { band: (row.centiamps / 2500) as u8, ..per(MINUTE) },
            Self::District => Traits { district, phase, ..per(HOUR) },
        }
    }
}

/// A column that a view groups by.
#[derive(Clone, Copy)]
pub enum Key {
    Substation,
    District,
    DistrictName,
    Area,
    Kind,
    Feeder,
    Phase,
    Band,
}

impl Key {
    fn id(self, traits: &Traits) -> i32 {
        match self {
            Self::Substation => traits.substation,
            Self::District | Self::DistrictName => traits.district,
            Self::Area => area_of(traits.district),
            Self::Kind => traits.kind as i32,
            Self::Feeder => traits.feeder.into(),
            Self::Phase => traits.phase.into(),
            Self::Band => traits.band.into(),
        }
    }

    fn cell(self, id: i32) -> Cell {
        match self {
            Self::DistrictName => text(&district_name(id)),
            Self::Area => text(&area_name(id)),
            Self::Kind => text(Kind::ALL[id as usize].name()),
            _ => exact(id),
        }
    }
}

/// `GROUP BY` a bucket of time and at most two keys.
#[derive(Clone, Copy)]
pub struct Grouping(pub Micros, pub &'static [Key]);

/// One group of a [`Grouping`]: its bucket, and its keys' ids.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Group {
    pub bucket: Micros,
    pub ids: [i32; 2],
}

impl Grouping {
    pub fn group(self, traits: &Traits) -> Group {
        let id = |index: usize| self.1.get(index).map_or(0, |key| key.id(traits));
        Group { bucket: clock::bucket(traits.time, self.0), ids: [id(0), id(1)] }
    }

    /// The group's columns, followed by `values`.
    pub fn row(self, group: &Group, values: impl IntoIterator<Item = Cell>) -> Vec<Cell> {
        let bucket = (self.0 != EVER).then(|| time(group.bucket));
        let keys = self.1.iter().zip(group.ids).map(|(key, id)| key.cell(id));
        bucket.into_iter().chain(keys).chain(values).collect()
    }
}

/// The newest value, with its time. Of two at one time, the larger counts.
pub type Newest = Option<(Micros, i32)>;

/// A substation's newest values.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Latest {
    pub readings: i64,
    pub ts: Micros,
    pub millihertz: Option<(Micros, u16)>,
    /// By feeder, of `quality <> 3`.
    pub watts: [Newest; 4],
    /// By phase less one, of `quality = 0`.
    pub decivolts: [Newest; 3],
}

impl Latest {
    fn add(&mut self, row: &Reading) {
        self.readings += 1;
        self.ts = self.ts.max(row.ts);
        self.millihertz = self.millihertz.max(row.millihertz.map(|value| (row.ts, value)));
        if row.quality != 3 {
            let watts = &mut self.watts[usize::from(row.feeder)];
            *watts = (*watts).max(Some((row.ts, row.watts)));
        }
        if row.quality == 0 {
            let decivolts = &mut self.decivolts[usize::from(row.phase) - 1];
            *decivolts = (*decivolts).max(Some((row.ts, row.decivolts)));
        }
    }
}

/// A little wider than any test that a view applies to [`Model::rare`].
fn is_rare(row: &Reading) -> bool {
    row.quality == 3
        || !(2160..=2500).contains(&row.decivolts)
        || row.centiamps > 19_000
        || row.watts > 50_000
        || row.millihertz.is_some_and(|millihertz| millihertz.abs_diff(50_000) >= 80)
}

#[derive(Default)]
struct Shard {
    tallies: [HashMap<Traits, Box<Tally>>; Grain::ALL.len()],
    latest: HashMap<i32, Latest>,
    rare: Vec<Reading>,
}

pub struct Model {
    pub grid: Grid,
    shards: Vec<Shard>,
}

impl Model {
    pub fn new(grid: Grid) -> Self {
        Self { grid, shards: (0..SHARDS).map(|_| Shard::default()).collect() }
    }

    /// Adds some writes' rows, which are all in memory for a moment.
    pub fn add(&mut self, writes: impl ParallelIterator<Item: IntoIterator<Item = Reading>>) {
        let deal = |mut hands: Vec<Vec<Reading>>, rows| {
            for row in IntoIterator::into_iter(rows) {
                let row: Reading = row;
                hands[row.substation as usize % SHARDS].push(row);
            }
            hands
        };
        let dealt: Vec<_> = writes.fold(|| vec![Vec::new(); SHARDS], deal).collect();
        let grid = &self.grid;
        self.shards.par_iter_mut().enumerate().for_each(|(number, shard)| {
            for row in dealt.iter().flat_map(|hands| &hands[number]) {
                let station = grid.substation(row.substation);
                for (grain, tallies) in Grain::ALL.iter().zip(&mut shard.tallies) {
                    tallies.entry(grain.traits(row, station)).or_default().add(row);
                }
                shard.latest.entry(row.substation).or_default().add(row);
                if is_rare(row) {
                    shard.rare.push(*row);
                }
            }
        });
    }

    pub fn tallies(&self, grain: Grain) -> impl Iterator<Item = (&Traits, &Tally)> {
        let tallies = self.shards.iter().flat_map(move |shard| &shard.tallies[grain as usize]);
        tallies.map(|(traits, tally)| (traits, &**tally))
    }

    /// Takes in the latest values of other shares' substations.
    pub fn adopt(&mut self, latest: impl Iterator<Item = (i32, Latest)>) {
        for (id, latest) in latest {
            self.shards[id as usize % SHARDS].latest.insert(id, latest);
        }
    }

    /// The substations that have reported.
    pub fn latest(&self) -> impl Iterator<Item = (i32, &Latest)> {
        self.shards.iter().flat_map(|shard| &shard.latest).map(|(id, latest)| (*id, latest))
    }

    pub fn rare(&self) -> impl Iterator<Item = &Reading> {
        self.shards.iter().flat_map(|shard| &shard.rare)
    }

    /// All the traits of one reading that views group rare readings by.
    pub fn traits_of(&self, row: &Reading) -> Traits {
        let traits = Grain::Substation.traits(row, self.grid.substation(row.substation));
        Traits { feeder: row.feeder, phase: row.phase, ..traits }
    }
}
