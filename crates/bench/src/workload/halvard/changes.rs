//! The statements that change substations, work orders and past readings.

use hashbrown::HashSet;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use serde::{Deserialize, Serialize};

use super::grid::{CAPACITIES_KW, WORK_ORDERS, WorkOrder, money};
use super::{DISTRICTS, Grid, Halvard, Kind, Reading, Scheduled, State};
use crate::clock::{self, MINUTE, Micros, SECOND, literal};
use crate::workload::{Purpose, offsets, random};

const ORDERS_PER_STATEMENT: usize = 40;
const ORDER_STATEMENTS_PER_S: i64 = 5;
/// A keyed write is acknowledged only when its epoch commits, so one connection cannot keep the
/// rate. With this many, each has ten seconds for a statement before the next is due.
const ORDER_LANES: i64 = 50;
/// Likewise for substations. Each lane owns every fourth id.
const SUBSTATION_LANES: i32 = 4;
/// No write of a corrected minute is due this near to the correction. See [`of_readings`].
const CORRECTION_MARGIN_S: i64 = 15;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    Capacity(i32, f64),
    Kind(i32, Kind),
    District(i32, i32),
    InsertOrders(Vec<(i64, WorkOrder)>),
    /// Adds to the cost, so that a statement which is applied twice shows.
    UpdateOrders {
        ids: Vec<i64>,
        state: State,
        extra_cents: i64,
    },
    DeleteOrders(Vec<i64>),
    Correction(Correction),
}

/// Deletes one substation's readings of one minute, or marks them as suspect.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Correction {
    substation: i32,
    minute: Micros,
    deletes: bool,
}

impl Correction {
    pub fn apply(&self, row: Reading) -> Option<Reading> {
        if row.substation != self.substation || clock::bucket(row.ts, MINUTE) != self.minute {
            return Some(row);
        }
        (!self.deletes).then_some(Reading { quality: 2, ..row })
    }
}

impl Change {
    pub fn sql(&self) -> String {
        let set = |id, assignment| format!("UPDATE substations SET {assignment} WHERE id = {id}");
        let list = |ids: &[i64]| ids.iter().map(i64::to_string).collect::<Vec<_>>().join(", ");
        match self {
            Self::Capacity(id, kw) => set(id, format!("capacity_kw = {kw}")),
            Self::Kind(id, kind) => set(id, format!("kind = '{}'", kind.name())),
            Self::District(id, district) => set(id, format!("district_id = {district}")),
            Self::InsertOrders(orders) => {
                let rows = orders.iter().map(|(id, order)| {
                    let (opened_at, state) = (literal(order.opened_at), order.state.name());
                    let cost = order.cost_cents.map_or("NULL".to_owned(), money);
                    format!("({id}, {}, {opened_at}, '{state}', {cost})", order.substation)
                });
                format!("INSERT INTO work_orders VALUES {}", rows.collect::<Vec<_>>().join(", "))
            }
            Self::UpdateOrders { ids, state, extra_cents } => format!(
                "UPDATE work_orders SET state = '{}', cost = cost + {} WHERE id IN ({})",
                state.name(),
                money(*extra_cents),
                list(ids)
            ),
            Self::DeleteOrders(ids) => {
                format!("DELETE FROM work_orders WHERE id IN ({})", list(ids))
            }
            Self::Correction(Correction { substation, minute, deletes }) => format!(
                "{} WHERE substation_id = {substation} AND ts >= {} AND ts < {}",
                if *deletes { "DELETE FROM readings" } else { "UPDATE readings SET quality = 2" },
                literal(*minute),
                literal(minute + MINUTE)
            ),
        }
    }

    /// Does to `grid` what the statement does to the keyed tables.
    pub fn apply(&self, grid: &mut Grid) {
        match self {
            Self::Capacity(id, kw) => grid.substation_mut(*id).capacity_kw = *kw,
            Self::Kind(id, kind) => grid.substation_mut(*id).kind = *kind,
            Self::District(id, district) => grid.substation_mut(*id).district = *district,
            Self::InsertOrders(orders) => grid.work_orders.extend(orders.iter().copied()),
            Self::UpdateOrders { ids, state, extra_cents } => {
                for id in ids {
                    if let Some(order) = grid.work_orders.get_mut(id) {
                        order.state = *state;
                        order.cost_cents = order.cost_cents.map(|cost| cost + extra_cents);
                    }
                }
            }
            Self::DeleteOrders(ids) => ids.iter().for_each(|id| _ = grid.work_orders.remove(id)),
            Self::Correction(_) => {}
        }
    }
}

pub(super) fn of_substations(seed: u64, grid: &Grid, seconds: u32) -> Vec<Vec<Scheduled>> {
    fn other<T: PartialEq>(rng: &mut impl Rng, all: impl IntoIterator<Item = T>, old: T) -> T {
        all.into_iter().filter(|value| *value != old).choose(rng).expect("there are others")
    }
    let (rng, mut grid) = (&mut random(seed, Purpose::Substations, &[]), grid.clone());
    let mut lanes = vec![Vec::new(); SUBSTATION_LANES as usize];
    for (number, offset) in (0..).zip(offsets(5, seconds)) {
        let lane = number % SUBSTATION_LANES;
        let in_lane = grid.ids().len() as i32 / SUBSTATION_LANES;
        let id = rng.random_range(0..in_lane) * SUBSTATION_LANES + lane + 1;
        let old = *grid.substation(id);
        let change = match number % 3 {
            0 => Change::District(id, other(rng, 1..=DISTRICTS, old.district)),
            1 => Change::Kind(id, other(rng, Kind::ALL, old.kind)),
            _ => Change::Capacity(id, other(rng, CAPACITIES_KW, old.capacity_kw)),
        };
        change.apply(&mut grid);
        lanes[lane as usize].push(Scheduled { offset, change });
    }
    lanes
}

/// Lane `n` owns the ids that leave `n` when divided by the number of lanes. Each lane inserts,
/// updates and deletes in turn, which keeps the table's size.
pub(super) fn of_work_orders(
    seed: u64,
    grid: &Grid,
    start: Micros,
    seconds: u32,
) -> Vec<Vec<Scheduled>> {
    let lane = |lane: i64| {
        let rng = &mut random(seed, Purpose::WorkOrders, &[lane as u64]);
        let owned = |id: &i64| id % ORDER_LANES == lane;
        let mut live: Vec<_> = grid.work_orders.keys().copied().filter(owned).collect();
        let mut fresh = (WORK_ORDERS + 1..).filter(owned);
        let numbers =
            (lane..i64::from(seconds) * ORDER_STATEMENTS_PER_S).step_by(ORDER_LANES as usize);
        let schedule = numbers.map(|number| {
            let offset = number * SECOND / ORDER_STATEMENTS_PER_S;
            let change = match number % 3 {
                0 => {
                    let ids: Vec<_> = fresh.by_ref().take(ORDERS_PER_STATEMENT).collect();
                    live.extend(&ids);
                    let order =
                        |id| (id, WorkOrder::new(rng, grid.ids(), start + offset, State::Open));
                    Change::InsertOrders(ids.into_iter().map(order).collect())
                }
                1 => Change::UpdateOrders {
                    ids: live.choose_multiple(rng, ORDERS_PER_STATEMENT).copied().collect(),
                    state: *State::ALL.choose(rng).expect("not empty"),
                    extra_cents: rng.random_range(1..50_000),
                },
                _ => {
                    live.shuffle(rng);
                    Change::DeleteOrders(live.split_off(live.len() - ORDERS_PER_STATEMENT))
                }
            };
            Scheduled { offset, change }
        });
        schedule.collect()
    };
    (0..ORDER_LANES).map(lane).collect()
}

/// A correction acts on the writes saved before it, and a client cannot tell the order of two that
/// race. So it picks a minute and a substation that no write due near it touches: it then acts on
/// exactly the writes that were due before it.
pub(super) fn of_readings(halvard: &Halvard, start: Micros) -> Vec<Scheduled> {
    let Halvard { grid, generator, seed, seconds, .. } = halvard;
    let (pace, rng) = (&generator.pace, &mut random(*seed, Purpose::Corrections, &[]));
    let schedule = offsets(10, *seconds).enumerate().map(|(number, offset)| {
        let near = offset / SECOND - CORRECTION_MARGIN_S..offset / SECOND + CORRECTION_MARGIN_S;
        let settled = start + (near.start - 1) * SECOND;
        let minute = clock::bucket(settled, MINUTE) - MINUTE;
        let mut racing = HashSet::new();
        let batches = pace.producers().flat_map(|p| pace.batches(p, start, near.clone()));
        for batch in batches.filter(|batch| generator.is_backlog(batch)) {
            let rows = generator.rows(&batch).filter(|row| clock::bucket(row.ts, MINUTE) == minute);
            racing.extend(rows.map(|row| row.substation));
        }
        let calm = grid.ids().filter(|id| !racing.contains(id));
        let substation = calm.choose(rng).expect("some substations never report");
        let change =
            Change::Correction(Correction { substation, minute, deletes: number % 2 == 1 });
        Scheduled { offset, change }
    });
    schedule.collect()
}
