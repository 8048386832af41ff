//! The three keyed tables.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::ops::Range;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde::{Deserialize, Serialize};

use crate::clock::{self, DAY, Micros};
use crate::workload::{Purpose, random};

/// Substations and districts are numbered from 1.
pub const DISTRICTS: i32 = 240;
const AREAS: i32 = 12;
pub const WORK_ORDERS: i64 = 20_000;
pub const CAPACITIES_KW: [f64; 4] = [250.0, 630.0, 1000.0, 2500.0];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Kind {
    #[default]
    Urban,
    Rural,
    Industrial,
    Solar,
}

impl Kind {
    pub const ALL: [Self; 4] = [Self::Urban, Self::Rural, Self::Industrial, Self::Solar];

    pub fn name(self) -> &'static str {
        ["urban", "rural", "industrial", "solar"][self as usize]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum State {
    Open,
    Assigned,
    Done,
}

impl State {
    pub const ALL: [Self; 3] = [Self::Open, Self::Assigned, Self::Done];

    pub fn name(self) -> &'static str {
        ["open", "assigned", "done"][self as usize]
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Substation {
    pub district: i32,
    pub kind: Kind,
    pub capacity_kw: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkOrder {
    pub substation: i32,
    pub opened_at: Micros,
    pub state: State,
    pub cost_cents: Option<i64>,
}

impl WorkOrder {
    pub(super) fn new(
        rng: &mut impl Rng,
        ids: Range<i32>,
        opened_at: Micros,
        state: State,
    ) -> Self {
        Self {
            substation: rng.random_range(ids),
            opened_at,
            state,
            cost_cents: rng.random_bool(0.9).then(|| rng.random_range(5_000..5_000_000)),
        }
    }
}

pub fn any_district(rng: &mut impl Rng) -> i32 {
    rng.random_range(1..=DISTRICTS)
}

pub fn district_name(district: i32) -> String {
    format!("district {district:03}")
}

pub fn area_of(district: i32) -> i32 {
    (district - 1) % AREAS + 1
}

pub fn area_name(area: i32) -> String {
    format!("area {area:02}")
}

pub(super) fn money(cents: i64) -> String {
    format!("{}.{:02}", cents / 100, cents % 100)
}

/// The keyed tables' contents at one moment. Districts never change, so they are functions.
#[derive(Clone)]
pub struct Grid {
    substations: Vec<Substation>,
    pub work_orders: BTreeMap<i64, WorkOrder>,
}

impl Grid {
    pub(super) fn new(seed: u64, count: i32, now: Micros) -> Self {
        let rng = &mut random(seed, Purpose::Grid, &[]);
        let mut substations: Vec<_> = (0..count)
            .map(|n| Substation {
                district: n % DISTRICTS + 1,
                kind: Kind::ALL[(n / DISTRICTS) as usize % Kind::ALL.len()],
                capacity_kw: *CAPACITIES_KW.choose(rng).expect("not empty"),
            })
            .collect();
        substations.shuffle(rng);
        let work_orders = (1..=WORK_ORDERS).map(|id| {
            let opened_at = now - rng.random_range(0..30 * DAY);
            let state = *State::ALL.choose(rng).expect("not empty");
            (id, WorkOrder::new(rng, 1..count + 1, opened_at, state))
        });
        Self { substations, work_orders: work_orders.collect() }
    }

    /// Of the substations.
    pub fn ids(&self) -> Range<i32> {
        1..self.substations.len() as i32 + 1
    }

    pub fn any_id(&self, rng: &mut impl Rng) -> i32 {
        rng.random_range(self.ids())
    }

    pub fn substation(&self, id: i32) -> &Substation {
        &self.substations[id as usize - 1]
    }

    pub(super) fn substation_mut(&mut self, id: i32) -> &mut Substation {
        &mut self.substations[id as usize - 1]
    }

    pub fn substations(&self) -> impl Iterator<Item = (i32, &Substation)> {
        (1..).zip(&self.substations)
    }

    /// The work orders that are not done.
    pub fn unfinished_work(&self) -> impl Iterator<Item = &WorkOrder> {
        self.work_orders.values().filter(|order| order.state != State::Done)
    }

    /// Each table, with its first ids.
    pub fn tables(&self) -> [(&'static str, Range<i32>); 3] {
        [
            ("districts", 1..DISTRICTS + 1),
            ("substations", self.ids()),
            ("work_orders", 1..WORK_ORDERS as i32 + 1),
        ]
    }

    pub fn csv(&self, table: &str, ids: Range<i32>) -> String {
        let mut csv = String::new();
        for id in ids {
            _ = match table {
                "districts" => {
                    writeln!(csv, "{id},{},{}", district_name(id), area_name(area_of(id)))
                }
                "substations" => {
                    let Substation { district, kind, capacity_kw } = self.substation(id);
                    writeln!(csv, "{id},{district},{},{capacity_kw}", kind.name())
                }
                _ => {
                    let order = &self.work_orders[&id.into()];
                    let opened_at = clock::date_time(order.opened_at).to_rfc3339();
                    let cost = order.cost_cents.map(money).unwrap_or_default();
                    let state = order.state.name();
                    writeln!(csv, "{id},{},{opened_at},{state},{cost}", order.substation)
                }
            };
        }
        csv
    }
}
