//! Background work on this node's replicas: settling, flushing and merging.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Attempt, Result, Timestamp, env};
use tidemark_cluster::{Cluster, Committed, News};
use tidemark_meta::EpochRecord;
use tidemark_storage::{Decision, decide_entry, settle_entry};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use crate::compute::Dataflow;
use crate::replicas::{Machine, Replica, Replicas};

const MAINTAIN_EVERY: Duration = Duration::from_millis(500);
const MAINTAIN_WHEN_FULL_EVERY: Duration = Duration::from_millis(100);
/// At most one core in this many flushes at a time, and as many merge view state.
const CORES_PER_WORKER: usize = 4;

pub(crate) async fn run(cluster: Arc<Cluster>, replicas: Arc<Replicas>, dataflow: Arc<Dataflow>) {
    let workers = (num_cores() / CORES_PER_WORKER).min(dataflow.budgets.threads).max(2);
    // Flushes may queue for memory, and view state must not wait behind them to spill.
    let [for_regions, for_state] = [(); 2].map(|()| Arc::new(Semaphore::new(workers)));
    let busy = Arc::new(parking_lot::Mutex::new(std::collections::BTreeSet::new()));
    let (mut updates, mut maintained) = (cluster.known(), Instant::now());
    loop {
        let is_full = dataflow.budgets.tails.is_exceeded() || dataflow.budgets.state.is_exceeded();
        let period = if is_full { MAINTAIN_WHEN_FULL_EVERY } else { MAINTAIN_EVERY };
        let _ = timeout(period, updates.changed()).await;
        let known = updates.borrow_and_update().clone();
        let Some((current, _)) = known.current else { continue };
        settle(&cluster, &replicas, &current.record);
        if maintained.elapsed() < period {
            continue;
        }
        maintained = Instant::now();
        for (group, replica) in replicas.all() {
            if !busy.lock().insert(group) {
                continue;
            }
            let workers = match replica.machine {
                Machine::Region(..) => &for_regions,
                Machine::State(..) => &for_state,
            };
            let (workers, busy) = (workers.clone(), busy.clone());
            let (current, news) = (current.clone(), known.news.clone());
            tokio::spawn(async move {
                let _worker = workers.acquire().await;
                let work = move || replica.watch_for_damage(maintain(&replica, &current, &news));
                if let Err(error) = env::blocking(work).await {
                    tracing::warn!(%group, %error, "cannot flush or merge");
                }
                busy.lock().remove(&group);
            });
        }
    }
}

pub(crate) fn num_cores() -> usize {
    static CORES: std::sync::LazyLock<usize> =
        std::sync::LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
    *CORES
}

fn maintain(replica: &Replica, current: &Committed, news: &News) -> Result<()> {
    let is_open = replica.life.is_open.lock();
    let horizon = news.horizon.as_ref();
    match &replica.machine {
        _ if !*is_open => Ok(()),
        Machine::Region(id, region) => {
            // Rows expire only when both the cluster's clock and this node's say so.
            let oldest = horizon.map_or(Timestamp(0), |h| h.pinned_at.min(Timestamp::now()));
            region.maintain(current.record.ends[id.index()], &current.catalog, oldest)
        }
        Machine::State(id, store) => {
            store.maintain(horizon.map_or(Attempt(0), |horizon| horizon.versions[id.index()]))
        }
    }
}

/// Logs an epoch's verdicts in the regions that this node leads. A failure waits for the next turn.
fn settle(cluster: &Arc<Cluster>, replicas: &Replicas, record: &EpochRecord) {
    for (group, replica) in replicas.all() {
        let Machine::Region(id, region) = replica.machine else { continue };
        let end = record.ends[id.index()];
        let mut entries = Vec::new();
        if region.needs_settling(end) {
            entries.push(settle_entry(end, &record.rejected_in(id)));
        }
        let (enacted, pinned_at) = (record.enacted_in(id), record.pinned_at);
        if !enacted.is_empty() || region.has_overdue_intents(pinned_at) {
            entries.push(decide_entry(Decision { enacted, pinned_at }));
        }
        if !entries.is_empty() && cluster.host().status(group).is_some_and(|s| s.leads) {
            let host = cluster.host().clone();
            tokio::spawn(async move { host.propose(group, entries).await });
        }
    }
}
