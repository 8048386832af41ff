//! Reads the cluster's own account of where its time goes. A release without these system tables
//! leaves the account empty.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio_postgres::types::Type;

use super::Load;
use crate::client::{Client, Select};
use crate::clock::{self, MINUTE, Micros};
use crate::value::{Row, Value};

const LIMIT: Duration = Duration::from_secs(10);

/// Each has three columns that name a row, and then its counters.
const CPU: &str = "SELECT work, node_id, 0, cpu_seconds FROM system.node_cpu";
const WAITS: &str = "SELECT cause, node_id, 0, wait_seconds, waits FROM system.node_waits";
const OPERATORS: &str = "SELECT min(name), concat('#' || operator || ' ', step), max(shared_by), \
    sum(cpu_ms / shared_by), sum(lookups::float8 / shared_by), \
    sum(bytes_written::float8 / shared_by) FROM system.view_operators \
    GROUP BY cohort, operator, step, CASE WHEN shared_by = 1 THEN name END";
const PHASES: &str = "SELECT epoch, began_at, place, concat(phase, ' ' || stage), nodes, half_ms, \
    p90_ms, last_ms, last_node_id FROM system.epoch_phases WHERE epoch > $1 AND epoch <= $2";

/// How much each row's counters grew, by the columns that name it.
pub type Growth = BTreeMap<[String; 3], Vec<f64>>;

/// One phase of one epoch.
pub struct Phase {
    pub place: i64,
    pub name: String,
    pub nodes: f64,
    /// When half of the nodes were done, 90%, and the last.
    pub done_ms: [f64; 3],
    pub last_node: i64,
}

#[derive(Default)]
pub struct Timing {
    pub phases: Vec<Phase>,
    pub cpu: Growth,
    pub waits: Growth,
    pub operators: Growth,
    /// Between the two readings of the counters.
    pub seconds: f64,
}

/// Follows the cluster from the start of the load to its end. Only the first share's does anything.
pub struct Timekeeper {
    load: Arc<Load>,
    client: Client,
    /// The first reading of the counters, with its time.
    before: Option<(Micros, [Option<Growth>; 3])>,
    timing: Timing,
    /// The last epoch whose phases were read.
    through: i64,
}

impl Timekeeper {
    pub fn new(load: &Arc<Load>) -> Self {
        let (client, through) = (load.bench.nodes.client(0, LIMIT), load.epochs.lock().through);
        let (load, timing) = (load.clone(), Timing::default());
        Self { load, client, before: None, timing, through: through as i64 }
    }

    /// Returns before the load ends. The cluster keeps the phases for some minutes only.
    pub async fn follow(&mut self) {
        if self.load.bench.team.share.is_first() {
            self.before = Some((clock::now(), counters(&mut self.client).await));
            for tick in (self.load.start..self.load.end).step_by(MINUTE as usize).skip(1) {
                clock::sleep_until(tick).await;
                self.read_phases().await;
            }
        }
    }

    async fn read_phases(&mut self) {
        let (load, last) = (&self.load, self.load.epochs.lock().through as i64);
        let range = [(&self.through as _, Type::INT8), (&last as _, Type::INT8)];
        let Ok(table) = self.client.insist(&Select(PHASES, &range), LIMIT).await else { return };
        let phase = |row: &Row| {
            let [_, began, place, name, nodes, half, most, last, node] = &row[..] else {
                return None;
            };
            (load.start..load.end).contains(&began.integer()).then(|| Phase {
                place: place.integer(),
                name: name.to_string(),
                nodes: nodes.float(),
                done_ms: [half, most, last].map(Value::float),
                last_node: node.integer(),
            })
        };
        self.timing.phases.extend(table.rows.iter().filter_map(phase));
        self.through = last;
    }

    /// Reads the counters again. A node that did not answer the first time counts from its start.
    pub async fn stop(&mut self) {
        let Some((began, before)) = &self.before else { return };
        let Timing { cpu, waits, operators, seconds, .. } = &mut self.timing;
        *seconds = clock::seconds(clock::now() - began);
        let readings = before.iter().zip(counters(&mut self.client).await);
        for (grown, (before, after)) in [cpu, waits, operators].into_iter().zip(readings) {
            *grown = before.as_ref().zip(after).map(growth).unwrap_or_default();
        }
    }

    /// Once all epochs are fetched.
    pub async fn finish(mut self) -> Timing {
        if self.before.is_some() {
            self.read_phases().await;
        }
        self.timing
    }
}

async fn counters(client: &mut Client) -> [Option<Growth>; 3] {
    let mut read = async |sql| {
        let table = client.insist(&Select(sql, &[]), LIMIT).await.ok()?;
        let entry = |row: &Row| {
            let (names, counters) = row.split_first_chunk()?;
            Some((
                names.each_ref().map(Value::to_string),
                counters.iter().map(Value::float).collect(),
            ))
        };
        table.rows.iter().map(entry).collect()
    };
    [read(CPU).await, read(WAITS).await, read(OPERATORS).await]
}

/// A counter that fell is of a node that has restarted, and has lost what it had counted.
fn growth((before, mut after): (&Growth, Growth)) -> Growth {
    for (names, counters) in &mut after {
        if let Some(before) = before.get(names).filter(|before| before[0] <= counters[0]) {
            counters.iter_mut().zip(before).for_each(|(now, before)| *now -= before);
        }
    }
    after
}
