//! Sending a leader's large flushes to its followers, which then need not encode the same rows.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidemark_base::{GroupId, NodeId, Position, RegionId, Result, env};
use tidemark_cluster::{Cluster, requests};
use tidemark_replication::Loan;
use tidemark_storage::Flush;
use tokio::time::timeout;

use crate::replicas::{Machine, Replicas};

/// How long a follower that is behind waits to apply the writes that were flushed.
const CATCH_UP_WITHIN: Duration = Duration::from_secs(2);
/// The leader's files are lent for this long. It bounds the memory that a stuck follower can hold.
const SHIP_WITHIN: Duration = Duration::from_secs(20);

#[derive(Serialize, Deserialize)]
struct Flushed {
    region: RegionId,
    start: Position,
    end: Position,
    /// How far the leader had applied. The verdicts on the flushed writes are before this.
    applied: Position,
    loan: Loan,
}

requests! {
    Flushed => (), 520, Control;
}

/// Offers a flush to the followers that are caught up. The others flush by themselves.
pub(crate) async fn ship(cluster: Arc<Cluster>, region: RegionId, flush: Flush) {
    let status = cluster.host().status(GroupId::Region(region)).unwrap_or_default();
    let (start, end, applied) = (flush.start, flush.end, status.applied);
    let followers = status.members.iter().filter(|it| it.caught_up && it.node != cluster.id());
    let offer = async |node, loan| {
        let call = cluster.net().call(node, Flushed { region, start, end, applied, loan });
        if let Ok(Err(error)) = timeout(SHIP_WITHIN, call).await {
            tracing::debug!(%region, %node, %error, "a flush is not adopted");
        }
    };
    let followers: Vec<_> = followers.map(|it| it.node).collect();
    let offer_all =
        |loan: Loan| join_all(followers.into_iter().map(|node| offer(node, loan.clone())));
    cluster.host().courier().lend_shipment(flush.into_shipment(), offer_all).await;
}

pub(crate) fn serve(cluster: &Arc<Cluster>, replicas: Arc<Replicas>) {
    cluster.net().serve_with(cluster, move |cluster, from, flushed| {
        receive(cluster, replicas.clone(), from, flushed)
    });
}

async fn receive(
    cluster: Arc<Cluster>,
    replicas: Arc<Replicas>,
    from: NodeId,
    Flushed { region: id, start, end, applied, loan }: Flushed,
) -> Result<()> {
    let group = GroupId::Region(id);
    cluster.reach(group, applied, CATCH_UP_WITHIN).await?;
    let Some(replica) = replicas.get(group) else { return Ok(()) };
    let region = replicas.region(id)?;
    let memory = region.can_adopt(start, end).then(|| region.charge_shipment(loan.bytes()));
    drop(region);
    let shipment = match memory {
        Some(_) => Some(cluster.host().courier().fetch_shipment(from, loan).await?),
        None => None,
    };
    env::blocking(move || {
        let is_open = replica.life.is_open.lock();
        let current = cluster.known().borrow().current.clone();
        let (Machine::Region(_, region), true, Some((current, _))) =
            (&replica.machine, *is_open, current)
        else {
            return Ok(());
        };
        match shipment {
            Some(shipment) => region.adopt(&shipment, &current.catalog),
            None => replica.watch_for_damage(region.get_in_step(end, &current.catalog)),
        }
    })
    .await
}
