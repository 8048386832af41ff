//! How a change to the catalog reaches the gateways, which check writes and logins against the
//! catalog that they already know.
//!
//! A gateway trusts that catalog's roles only for [`TERM`] after it last asked the meta group for
//! the current one. Whoever takes a right away waits until every node has heard of it, or else for
//! that long. So once `REVOKE` has returned no node honours the right, not even one that is cut off.
//! A frozen node's clocks may stand still, so in the second case the regions are told too. A read asks
//! the meta group for its epoch in any case.
//!
//! A grant need not wait so, because a gateway asks for the current catalog before it refuses a
//! statement. A new role does: to ask only about unknown names would show which names are known.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidemark_base::{Result, Timestamp};
use tidemark_catalog::Catalog;
use tidemark_net::{Lane, Request, Service};
use tidemark_node::Node;
use tokio::time::{Instant, sleep_until, timeout};

use crate::Sessions;

/// Longer than an election in the meta group, which therefore delays no write.
pub const TERM: Duration = Duration::from_secs(5);
/// A lease that is in use is renewed this often, in the background.
const RENEW_AFTER: Duration = Duration::from_secs(1);
/// Allows for clocks that run at different rates.
const MARGIN: Duration = Duration::from_millis(100);

/// Its times count in milliseconds from `origin`.
pub struct Lease {
    origin: Instant,
    ends_ms: AtomicU64,
    renews_ms: AtomicU64,
    /// Its end by the wall clock, which goes on while a machine is suspended. A jump only ends it early.
    wall_ends_us: AtomicI64,
}

impl Lease {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            origin: Instant::now(),
            ends_ms: 0.into(),
            renews_ms: 0.into(),
            wall_ends_us: 0.into(),
        })
    }

    fn ms_after(&self, wait: Duration) -> u64 {
        (self.origin.elapsed() + wait).as_millis() as u64
    }

    /// A catalog that has every restriction whose statement has returned.
    pub async fn catalog(self: &Arc<Self>, node: &Arc<Node>) -> Result<Arc<Catalog>> {
        let (now_ms, renews_ms) = (self.ms_after(Duration::ZERO), self.renews_ms.load(SeqCst));
        if self.has_ended(Timestamp::now()) {
            return self.renew(node).await;
        }
        if now_ms >= renews_ms && self.postpone_renewal() == renews_ms {
            let (lease, node) = (self.clone(), node.clone());
            tokio::spawn(async move { lease.renew(&node).await });
        }
        Ok(node.known_catalog())
    }

    fn has_ended(&self, wall_clock: Timestamp) -> bool {
        self.ms_after(Duration::ZERO) >= self.ends_ms.load(SeqCst)
            || wall_clock.0 >= self.wall_ends_us.load(SeqCst)
    }

    /// Returns when it was due.
    fn postpone_renewal(&self) -> u64 {
        self.renews_ms.swap(self.ms_after(RENEW_AFTER), SeqCst)
    }

    async fn renew(&self, node: &Node) -> Result<Arc<Catalog>> {
        self.renew_by(node.catalog()).await
    }

    async fn renew_by<T>(&self, asking: impl Future<Output = Result<T>>) -> Result<T> {
        let (ends_ms, asked_at) = (self.ms_after(TERM), Timestamp::now());
        let answer = asking.await?;
        self.ends_ms.fetch_max(ends_ms, SeqCst);
        self.wall_ends_us.store(asked_at.0 + TERM.as_micros() as i64, SeqCst);
        Ok(answer)
    }
}

/// Asks a node to learn the current catalog, and to end the work of roles that are gone.
#[derive(Serialize, Deserialize)]
struct Changed;

impl Request for Changed {
    const SERVICE: Service = Service(701);
    const LANE: Lane = Lane::Control;
    type Reply = ();
}

pub fn hear_of_changes(shared: &Arc<Sessions>) {
    let weak = Arc::downgrade(shared);
    shared.node.net().serve(move |_, Changed| {
        let shared = weak.upgrade();
        async move {
            let shared = shared.ok_or_else(crate::shutting_down)?;
            shared.node.catalog().await.map(|_| shared.sweep())
        }
    });
}

/// Tells the nodes that are up, and says whether every node of the cluster has heard.
pub async fn announce(node: &Node, patience: Duration) -> bool {
    let calls = node.live_nodes().into_iter().map(|id| node.net().call(id, Changed));
    let answers = timeout(patience, join_all(calls)).await.unwrap_or_default();
    node.placement().is_ok_and(|all| answers.iter().flatten().count() == all.nodes())
}

/// Returns once no node can trust a catalog that is older than the current one.
pub async fn outlast(node: &Node) -> Result<()> {
    let last_end = Instant::now() + TERM + MARGIN;
    let end = match (announce(node, TERM).await, node.last_removal()) {
        (true, None) => return Ok(()),
        // A removed node is not told, and gets no lease. It may have had one.
        (true, Some(removal)) => last_end.min(removal + TERM + MARGIN),
        (false, _) => last_end,
    };
    tokio::join!(node.outdate_all(), sleep_until(end)).0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_lease_ends_by_whichever_clock_has_gone_on() {
        let (lease, before) = (Lease::new(), Timestamp::now());
        lease.renew_by(async { Ok(()) }).await.unwrap();
        assert!(!lease.has_ended(before));
        assert!(lease.has_ended(Timestamp(Timestamp::now().0 + TERM.as_micros() as i64)));
        tokio::time::advance(TERM).await;
        assert!(lease.has_ended(before));
    }
}
