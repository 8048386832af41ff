//! Finding damaged replicas, and having them rebuilt from the others.
//!
//! Reads report the damage that they meet, and a slow scrub reads what nothing else does. A damaged
//! replica is discarded, which forgets its log, so at most one of a group may go at a time. It first
//! marks itself as leaving, and only then asks the others whether they are staying. Of two that do
//! so together, at least one therefore hears a no. It stays, and tries again later.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidemark_base::{GroupId, env};
use tidemark_cluster::{Cluster, requests};
use tokio::time::{Instant, sleep};

use crate::replicas::{Life, Machine, Replica, Replicas};

const POLL: Duration = Duration::from_secs(1);
/// A replica is discarded only beside this many sound ones.
const LEAST_OTHERS: usize = 2;
const SCRUB_BYTES_PER_S: f64 = (16 << 20) as f64;
/// A region's small file counts as this large, since it is the trips to the disk that cost.
const SCRUB_LEAST_BYTES: u64 = 1 << 20;
/// After a pass, the scrub rests this long, and this many times as long as the pass took.
const SCRUB_REST: Duration = Duration::from_secs(10);
const SCRUB_RESTS_PER_PASS: u32 = 3;

/// Whether this node's replica of a group counts, and is not about to be discarded.
#[derive(Serialize, Deserialize)]
struct IsStaying(GroupId);

requests! {
    IsStaying => bool, 505, Control;
}

pub(crate) fn start(cluster: Arc<Cluster>, replicas: Arc<Replicas>) {
    let (host, own) = (cluster.host().clone(), replicas.clone());
    cluster.net().serve(move |_, IsStaying(group)| {
        // In this order, so that a replica that is replaced in between is seen on probation.
        let is_staying =
            own.get(group).is_some_and(|replica| !replica.life.is_leaving.load(SeqCst))
                && host.status(group).is_some_and(|status| !status.on_probation);
        async move { Ok(is_staying) }
    });
    tokio::spawn(keep_scrubbing(replicas.clone()));
    tokio::spawn(keep_repairing(cluster, replicas));
}

/// Whether a replica is known to be damaged, and has others enough to be rebuilt from.
pub(crate) fn is_due(cluster: &Cluster, replicas: &Replicas) -> bool {
    let topology = cluster.topology();
    replicas.all().into_iter().any(|(group, Replica { life, .. })| {
        topology.replicas(group).len() > LEAST_OTHERS && is_damaged(cluster, group, &life)
    })
}

/// The host also knows of damage that another node found in this one's checkpoint.
fn is_damaged(cluster: &Cluster, group: GroupId, life: &Life) -> bool {
    life.is_damaged.load(SeqCst) || cluster.host().status(group).is_some_and(|it| it.is_damaged)
}

async fn keep_scrubbing(replicas: Arc<Replicas>) {
    let mut took = Duration::ZERO;
    loop {
        sleep(SCRUB_REST + took * SCRUB_RESTS_PER_PASS).await;
        let started = Instant::now();
        let groups: Vec<_> = replicas.all().into_iter().map(|(group, _)| group).collect();
        for replica in groups.into_iter().filter_map(|group| replicas.get(group)) {
            env::blocking(move || scrub(&replica)).await;
        }
        took = started.elapsed();
    }
}

fn scrub(replica: &Replica) {
    let pace = |bytes: u64| {
        std::thread::sleep(Duration::from_secs_f64(bytes as f64 / SCRUB_BYTES_PER_S));
    };
    let checked = match &replica.machine {
        Machine::Region(_, region) => region.scrub(&|bytes| pace(bytes.max(SCRUB_LEAST_BYTES))),
        Machine::State(_, store) => store.scrub(&pace),
    };
    if checked.is_ok() {
        // The damaged file, if there was one, has expired or been dropped.
        replica.life.is_damaged.store(false, SeqCst);
    }
    let _ = replica.watch_for_damage(checked);
}

async fn keep_repairing(cluster: Arc<Cluster>, replicas: Arc<Replicas>) {
    loop {
        // Two that keep meeting each other must come apart.
        sleep(POLL + Duration::from_millis(env::random() % 100)).await;
        for (group, Replica { life, .. }) in replicas.all() {
            if !is_damaged(&cluster, group, &life) || life.is_leaving.swap(true, SeqCst) {
                continue;
            }
            let is_the_same =
                || replicas.get(group).is_some_and(|now| Arc::ptr_eq(&now.life, &life));
            if are_others_staying(&cluster, group).await && is_the_same() {
                cluster.host().discard(group);
            } else {
                life.is_leaving.store(false, SeqCst);
                if is_the_same() {
                    cluster.host().mark_damaged(group);
                }
                tracing::debug!(%group, "a damaged replica is kept until the others are sound");
            }
        }
    }
}

async fn are_others_staying(cluster: &Cluster, group: GroupId) -> bool {
    let Ok(overview) = cluster.overview().await else { return false };
    let members = overview.groups.iter().filter(|g| g.group == group).flat_map(|g| &g.members);
    if !members.clone().all(|member| member.voter && member.caught_up) {
        return false;
    }
    let others = members.filter(|member| member.node != cluster.id());
    let answers = join_all(others.map(|it| cluster.net().call(it.node, IsStaying(group)))).await;
    answers.len() >= LEAST_OTHERS && answers.into_iter().all(|answer| answer == Ok(true))
}
