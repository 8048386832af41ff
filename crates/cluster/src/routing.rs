//! Finding a group's leader, and trying again while there is none.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Error, GroupId, NodeId, Result};
use tidemark_net::{Lane, Request, Service};
use tidemark_replication::Refusal;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{Cluster, requests};

/// How long a client's request looks for a leader: several elections' worth.
pub(crate) const PATIENCE: Duration = Duration::from_secs(15);
const FIRST_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(50);
/// While a leader has been silent for this long, its peers are asked this often whether they lead.
const SUSPECT_AFTER: Duration = Duration::from_millis(250);

#[derive(Serialize, Deserialize)]
struct Leads(GroupId);

requests! {
    Leads => bool, 325, Control;
}

/// Why no leader answered.
#[derive(Clone, Debug)]
pub struct Unanswered {
    pub cause: Error,
    /// One of the tries may have taken effect, or may yet.
    pub in_doubt: bool,
}

impl Unanswered {
    /// The error for a request that changes something.
    pub fn of_write(self) -> Error {
        match self.in_doubt {
            true => Code::OUTCOME_UNKNOWN.error(format!("it may yet be saved: {}", self.cause)),
            false => self.cause,
        }
    }
}

/// A request that only the meta leader answers.
#[derive(Serialize, Deserialize)]
struct ToLeader<R>(R);

impl<R: Request> Request for ToLeader<R> {
    const SERVICE: Service = R::SERVICE;
    const LANE: Lane = R::LANE;
    type Reply = Result<R::Reply, Refusal>;
}

impl Cluster {
    /// Tries a group's replicas until one answers as its leader. A try must be harmless to repeat.
    pub(crate) async fn on_leader<T, F>(
        &self,
        group: GroupId,
        patience: Duration,
        try_on: impl Fn(NodeId) -> F,
    ) -> Result<T, Unanswered>
    where
        F: Future<Output = Result<Result<T, Refusal>>>,
    {
        let deadline = Instant::now() + patience;
        let (mut pause, mut tried, mut in_doubt) = (FIRST_PAUSE, Vec::new(), false);
        let (mut hint, mut overload) = (None, None);
        while Instant::now() < deadline {
            let Some(node) = self.candidate(group, hint.take(), &tried) else {
                tried.clear();
                sleep(pause).await;
                pause = (pause * 2).min(LONGEST_PAUSE);
                continue;
            };
            tried.push(node);
            let answer = tokio::select! {
                biased;
                answer = timeout_at(deadline, try_on(node)) => answer,
                successor = self.successor_of(node, group) => {
                    (hint, in_doubt) = (Some(successor), true);
                    tried.retain(|node| *node != successor);
                    continue;
                }
            };
            match answer {
                Ok(Ok(Ok(answer))) => {
                    self.hints.lock().insert(group, node);
                    return Ok(answer);
                }
                Ok(Ok(Err(Refusal::NotLeader { hint: leader }))) => hint = leader,
                Ok(Ok(Err(Refusal::Busy(cause)))) if cause.code == Code::RETRY => {
                    tried.extend(self.topology().replicas(group));
                    overload = Some(cause);
                }
                Ok(Ok(Err(Refusal::Busy(cause)))) => return Err(Unanswered { cause, in_doubt }),
                Ok(Err(error)) if error.code == Code::NOT_READY => {}
                Ok(Ok(Err(Refusal::Unknown))) => in_doubt = true,
                Ok(Err(_)) | Err(_) => {
                    in_doubt = true;
                    self.pass_over(group, node);
                }
            }
        }
        Err(Unanswered { cause: overload.unwrap_or_else(|| self.leaderless(group)), in_doubt })
    }

    /// Resolves once a node has fallen silent and another leads the group. The connection would
    /// take far longer to fail.
    async fn successor_of(&self, suspect: NodeId, group: GroupId) -> NodeId {
        let mut next_look = Instant::now();
        loop {
            next_look = (next_look + SUSPECT_AFTER).max(Instant::now());
            tokio::time::sleep_until(next_look).await;
            if suspect == self.id() || self.net.has_heard(suspect, SUSPECT_AFTER) {
                continue;
            }
            let ask = |node| async move {
                let answer = timeout(4 * SUSPECT_AFTER, self.net.call(node, Leads(group))).await;
                matches!(answer, Ok(Ok(true))).then_some(node)
            };
            let peers = self.replicas_up_first(group).into_iter().filter(|node| *node != suspect);
            let mut answers: FuturesUnordered<_> = peers.map(ask).collect();
            while let Some(answer) = answers.next().await {
                if let Some(leader) = answer {
                    return leader;
                }
            }
        }
    }

    pub(crate) fn serve_routing(self: &Arc<Self>) {
        self.net.serve_with(self, |cluster, _, Leads(group)| async move {
            Ok(cluster.term_of(group).is_ok())
        });
    }

    /// Has the next request begin with another replica, which will know if this one is replaced.
    fn pass_over(&self, group: GroupId, silent: NodeId) {
        let nodes = self.replicas_up_first(group);
        let after = nodes.iter().skip_while(|node| **node != silent).nth(1).or(nodes.first());
        self.hints.lock().extend(after.map(|node| (group, *node)));
    }

    /// The node most likely to lead, of those not yet tried.
    pub(crate) fn candidate(
        &self,
        group: GroupId,
        hint: Option<NodeId>,
        tried: &[NodeId],
    ) -> Option<NodeId> {
        let local = self.host.status(group).and_then(|status| status.leader);
        let last = self.hints.lock().get(&group).copied();
        let likely = hint.into_iter().chain(local).chain(last);
        let placed = std::iter::once_with(|| self.replicas_up_first(group)).flatten();
        likely.chain(placed).find(|node| !tried.contains(node))
    }

    /// Says why a group has no leader, as far as this node can tell.
    pub fn leaderless(&self, group: GroupId) -> Error {
        let why = self.host.status(group).and_then(|status| status.waiting);
        let why = why.unwrap_or_else(|| {
            "a majority of its replicas cannot be reached, or has lost its data".into()
        });
        Code::RETRY.error(format!("group {group} has no leader: {why}"))
    }

    /// Asks the meta leader something that changes nothing.
    pub(crate) async fn ask<R: Request + Clone>(
        &self,
        request: R,
        patience: Duration,
    ) -> Result<R::Reply> {
        let try_on = |node| self.net.call(node, ToLeader(request.clone()));
        self.on_leader(GroupId::Meta, patience, try_on).await.map_err(|why| why.cause)
    }

    /// Answers [`Cluster::ask`], while this node leads the meta group.
    pub(crate) fn answer<R: Request, F>(
        self: &Arc<Self>,
        handler: impl Fn(Arc<Self>, NodeId, R) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<R::Reply, Refusal>> + Send + 'static,
    {
        self.net.serve_with(self, move |cluster, from, ToLeader(request): ToLeader<R>| {
            let answer = cluster.meta_term().map(|_| handler(cluster, from, request));
            async move { Ok(async { answer?.await }.await) }
        });
    }
}
