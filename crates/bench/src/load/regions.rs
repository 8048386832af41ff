//! Follows `system.regions`: how often leaders move, and how many regions lack a replica.

use std::sync::Arc;

use hashbrown::HashMap;

use super::{FIRST_LIMIT, Load};
use crate::client::Select;
use crate::clock::{self, Micros, SECOND};
use crate::value::Value;

const REGIONS: &str =
    "SELECT region_id, leader_id, replica_count, caught_up_replicas FROM system.regions";
/// Two moves of one region's leadership between two looks are seen as one, or none. So looks are
/// frequent when the benchmark itself moves leaders, and rare when each has many rows.
const FAULT_INTERVAL: Micros = SECOND / 10;
const MAX_REGIONS_PER_S: Micros = 6_000;
const REPLICAS: i64 = 3;

/// One look at all regions.
#[derive(Clone, Copy, Default)]
pub struct Census {
    pub at: Micros,
    /// Since the last look.
    pub leader_moves: u64,
    pub leaderless: u64,
    pub under_replicated: u64,
}

pub(super) async fn run(load: Arc<Load>) {
    let bench = &load.bench;
    let mut client = bench.nodes.client(1, FIRST_LIMIT);
    let interval = if bench.settings.fault.is_some() { FAULT_INTERVAL } else { SECOND };
    let (mut leaders, mut tick) = (HashMap::new(), load.start);
    while tick < load.end {
        clock::sleep_until(tick).await;
        if let Ok(table) = client.attempt(&Select(REGIONS, &[])).await {
            let mut census = Census { at: clock::now(), ..Census::default() };
            for row in &table.rows {
                let [region, leader, replicas, caught_up] = row.as_slice() else { continue };
                // A region that is moving has a fourth replica for a time.
                let wanted = replicas.integer().max(bench.nodes.count() as i64).min(REPLICAS);
                census.under_replicated += u64::from(caught_up.integer() < wanted);
                if *leader == Value::Null {
                    census.leaderless += 1;
                } else if let Some(last) = leaders.insert(region.integer(), leader.integer()) {
                    census.leader_moves += u64::from(last != leader.integer());
                }
            }
            load.censuses.lock().push(census);
        }
        let for_size = leaders.len() as Micros * SECOND / MAX_REGIONS_PER_S;
        tick = (tick + interval.max(for_size)).max(clock::now());
    }
}

impl Load {
    pub fn leader_moves(&self) -> u64 {
        self.censuses.lock().iter().map(|census| census.leader_moves).sum()
    }
}
