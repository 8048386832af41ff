//! Which address leads each region, for producers that write to their leaders.

use std::sync::Arc;

use futures::future::join_all;
use hashbrown::HashMap;
use parking_lot::RwLock;

use super::{FIRST_LIMIT, Load};
use crate::client::{Select, Show};
use crate::clock::{self, Micros, SECOND};
use crate::value::Row;

const LEADERS: &str = "SELECT region_id, leader_id FROM system.regions WHERE leader_id IS NOT NULL";
const LOOK_EVERY: Micros = 5 * SECOND;

/// By region, the index of its leader's address. It stays empty without `--route`.
#[derive(Default)]
pub(super) struct Routes(RwLock<HashMap<i64, usize>>);

impl Routes {
    pub fn leader(&self, region: u32) -> Option<usize> {
        self.0.read().get(&i64::from(region)).copied()
    }
}

pub(super) async fn run(load: Arc<Load>) {
    let nodes = &load.bench.nodes;
    let ask = |index| async move {
        let id = nodes.client_of(index, FIRST_LIMIT).attempt(&Show("node_id")).await.ok()??;
        Some((id.parse::<i64>().ok()?, index))
    };
    let (mut client, mut indexes) = (nodes.client(2, FIRST_LIMIT), HashMap::new());
    while clock::now() < load.end {
        let unknown = (0..nodes.count()).filter(|index| !indexes.values().any(|it| it == index));
        let asking = Vec::from_iter(unknown.map(ask));
        indexes.extend(join_all(asking).await.into_iter().flatten());
        if let Ok(table) = client.attempt(&Select(LEADERS, &[])).await {
            let route = |row: &Row| Some((row[0].integer(), *indexes.get(&row[1].integer())?));
            *load.routes.0.write() = table.rows.iter().filter_map(route).collect();
        }
        clock::sleep_until(load.end.min(clock::now() + LOOK_EVERY)).await;
    }
}
