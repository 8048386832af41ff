//! Clients that time the service, for runs on quiet machines.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::connection::{Connection, RETRY_PAUSE, Shared, within};
use crate::record::{Action, Timing};
use crate::run::try_service;
use crate::shapes::Shape;

/// Probes overlap, so that one which is stuck does not hide that the next would succeed.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
const TIMEOUT: Duration = Duration::from_secs(20);

/// Probes for as long as the run lasts.
pub fn start(shared: &Arc<Shared>, timing: Timing) -> JoinSet<()> {
    shared.note(Action::Timed(timing));
    let mut probes = JoinSet::new();
    for place in 0..shared.nodes().len() {
        probes.spawn(probe(shared.clone(), place));
        if timing == Timing::Partitions {
            probes.spawn(listen(shared.clone(), place));
        }
    }
    probes
}

/// Goes by a node's place among those that remain, so that a new one stands in for a removed one.
async fn probe(shared: Arc<Shared>, place: usize) {
    let mut probes = JoinSet::new();
    while shared.is_running() {
        let shared = shared.clone();
        probes.spawn(async move {
            let start_us = shared.recorder.now_us();
            let is_served = try_service(&shared, shared.nodes()[place]).await.is_ok();
            shared.recorder.push(start_us, 0, place, Action::Probe(is_served));
        });
        sleep(PROBE_INTERVAL).await;
    }
    probes.join_all().await;
}

/// Stays subscribed on one node, and records each wait that is long or that ends the subscription.
async fn listen(shared: Arc<Shared>, node: usize) {
    let sql = format!("COPY (SUBSCRIBE {}) TO STDOUT (FORMAT csv)", Shape::Clock.view());
    while shared.is_running() {
        sleep(RETRY_PAUSE).await;
        let Ok(connection) = Connection::open(&shared, node, TIMEOUT).await else { continue };
        let Ok(feed) = within(TIMEOUT, connection.client.copy_out(&sql)).await else { continue };
        let (mut feed, mut is_live) = (pin!(feed), true);
        while is_live && shared.is_running() {
            let start_us = connection.now_us();
            is_live = matches!(within(TIMEOUT, feed.try_next()).await, Ok(Some(_)));
            if !is_live || connection.now_us() - start_us > 1_000_000 {
                connection.record(start_us, Action::Silence);
            }
        }
    }
}
