//! Passing on what every node needs and what never changes: epoch records, catalogs, topologies.
//!
//! Each grows with the cluster, so the meta leader's traffic would grow with its square if all
//! asked it. In a large cluster a node asks a relay among its neighbours, and only the relays ask
//! the leader. A node asks only those that rank before it, so requests never go in a circle.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use tidemark_base::{NodeId, Result, stable_hash};
use tidemark_net::{Lane, Request, Service};
use tokio::time::timeout;

use crate::Cluster;

/// How long each relay has before the next is asked too, or at last the leader.
const RELAY_PATIENCE: [Duration; 2] = [Duration::from_millis(100), Duration::from_millis(700)];
/// Added to a request's service when it goes to a relay.
const RELAY_SERVICES: u16 = 1 << 15;

#[derive(Serialize, Deserialize)]
struct ToRelay<R>(R);

impl<R: Request> Request for ToRelay<R> {
    const SERVICE: Service = Service(R::SERVICE.0 + RELAY_SERVICES);
    const LANE: Lane = R::LANE;
    type Reply = R::Reply;
}

impl Cluster {
    /// How many squads the nodes form, unless they are so few that all talk to all.
    pub fn squads(&self) -> Option<u32> {
        let nodes = self.topology().nodes.len();
        (nodes > self.direct_nodes).then(|| nodes.isqrt() as u32)
    }

    /// This node's relays, the best first.
    fn relays(&self) -> Vec<NodeId> {
        let Some(squads) = self.squads() else { return Vec::new() };
        let (topology, news) = (self.topology(), self.news());
        let size = topology.nodes.len() as u32 / squads;
        let first = self.id().0 / size * size;
        // Consecutive ids tend to share a host, and so to fail together.
        let rank = |node: &NodeId| stable_hash(&node.0.to_le_bytes());
        let near = topology.nodes.range(NodeId(first)..NodeId(first + size)).map(|(id, _)| *id);
        let mut relays: Vec<_> = near
            .filter(|node| rank(node) < rank(&self.id()) && !news.down.contains(node))
            .collect();
        relays.sort_by_cached_key(|node| (news.resting.contains(node), rank(node)));
        relays
    }

    /// Gets something from a relay or from the meta leader. Only the leader can say that it is gone.
    pub(crate) async fn fetch<T, R>(&self, request: R) -> Result<Option<T>>
    where
        R: Request<Reply = Option<T>> + Clone + Sync,
        T: Send,
    {
        let mut asked = FuturesUnordered::new();
        for (relay, patience) in self.relays().into_iter().zip(RELAY_PATIENCE) {
            asked.push(self.net.call(relay, ToRelay(request.clone())).map(Result::ok));
            if let Ok(Some(Some(Some(found)))) = timeout(patience, asked.next()).await {
                return Ok(Some(found));
            }
        }
        self.ask(request).await
    }

    /// Answers [`Cluster::fetch`] as a relay.
    pub(crate) fn relay<R: Request, F>(
        self: &Arc<Self>,
        handler: impl Fn(Arc<Self>, R) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<R::Reply>> + Send + 'static,
    {
        self.net.serve_with(self, move |cluster, _, ToRelay(request)| handler(cluster, request));
    }
}
