//! Keeping leaderships away from a node: until it restarts, or for a rest.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Error, GroupId, NodeId, Result};
use tidemark_meta::{MetaState, NodeRecord};
use tidemark_replication::Status;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::roster::Roster;
use crate::routing::PATIENCE;
use crate::{Cluster, requests};

const DRAIN_POLL: Duration = Duration::from_millis(20);
/// A coordinator that drains waits this long for its attempt, and then begins none for this long.
const ATTEMPT_ENDS_WITHIN: Duration = Duration::from_secs(1);
const LEAD_MOVES_WITHIN: Duration = Duration::from_millis(500);
const LIMPING_POLL: Duration = Duration::from_millis(100);
/// Afterwards it gets its leaderships back only once it limps no more.
pub const LIMPING_RESTS_FOR: Duration = Duration::from_secs(60);
/// No more nodes are told to rest while one in this many is unwell. The cause is then wider.
const NODES_PER_RESTING: usize = 10;

#[derive(Serialize, Deserialize)]
struct Drain;

#[derive(Serialize, Deserialize)]
struct Rest(Duration);

requests! {
    Drain => (), 322, Control;
    Rest => (), 324, Control;
}

/// Why this node drains.
#[derive(Clone, Copy, Default)]
pub(crate) struct Draining {
    pub is_for_good: bool,
    pub rests: u32,
}

impl Cluster {
    fn change_draining(&self, change: impl FnOnce(&mut Draining)) {
        let mut draining = self.draining.lock();
        change(&mut draining);
        self.host.drain(draining.is_for_good || draining.rests > 0);
    }

    /// As the meta leader, has a node drain for a while, if the others can take its work. What slows
    /// a node mostly slows its whole host, so all on it rest if they can. Returns those that will.
    pub fn rest(self: &Arc<Self>, node: NodeId, period: Duration) -> Vec<NodeId> {
        let choose = |MetaState { topology, .. }: &MetaState, roster: &mut Roster| {
            let host = topology.nodes.get(&node).map(NodeRecord::host);
            let mates = topology.nodes.iter().filter(|(_, record)| Some(record.host()) == host);
            let mates: Vec<_> = mates.map(|(id, _)| *id).collect();
            let most = topology.nodes.len().div_ceil(NODES_PER_RESTING);
            let most = most.min(topology.nodes.len() - 1);
            let fits = |nodes: &Vec<NodeId>| roster.unwell(topology, nodes) + nodes.len() <= most;
            let chosen = [mates, vec![node]].into_iter().find(fits).unwrap_or_default();
            chosen.iter().for_each(|node| roster.note_rest(*node, period));
            chosen
        };
        let resting = self.as_leader(choose).unwrap_or_default();
        for node in resting.iter().copied() {
            let (cluster, until) = (self.clone(), Instant::now() + period);
            // Its link may be what is wrong with it.
            tokio::spawn(timeout_at(until, async move {
                while cluster.net.call(node, Rest(until - Instant::now())).await.is_err() {
                    sleep(LIMPING_POLL).await;
                }
            }));
        }
        resting
    }

    /// As the meta leader, waits from `late_at` on until it can have some node rest because it limps.
    /// Limping alone is no reason: it takes an epoch that is late, too.
    pub async fn rest_the_limping(self: &Arc<Self>, late_at: Instant) -> Vec<NodeId> {
        sleep_until(late_at).await;
        loop {
            for node in self.as_leader(|_, roster| roster.limping()).unwrap_or_default() {
                let resting = self.rest(node, LIMPING_RESTS_FOR);
                if !resting.is_empty() {
                    return resting;
                }
            }
            sleep(LIMPING_POLL).await;
        }
    }

    /// Moves a node's leaderships away, and keeps them away until it restarts.
    pub async fn drain(&self, node: NodeId) -> Result<()> {
        self.topology().node(node)?;
        self.net.call(node, Drain).await
    }

    /// Hands over this node's leaderships, as far as others can take them within `patience`.
    pub async fn hand_over(&self, patience: Duration) -> Result<()> {
        let deadline = Instant::now() + patience;
        self.drain_between_attempts(|draining| draining.is_for_good = true).await;
        self.await_handovers(deadline).await
    }

    /// An attempt that loses its coordinator is lost, and with it what every owner remembers.
    async fn drain_between_attempts(&self, change: impl FnOnce(&mut Draining)) {
        let _turn = timeout(ATTEMPT_ENDS_WITHIN, self.leader.take_turn()).await;
        self.change_draining(change);
        let has_fellow = |status: Status| {
            status.leads && status.members.iter().any(|it| it.node != self.id() && it.caught_up)
        };
        let deadline = Instant::now() + LEAD_MOVES_WITHIN;
        while self.host.status(GroupId::Meta).is_some_and(has_fellow) && Instant::now() < deadline {
            sleep(DRAIN_POLL).await;
        }
    }

    async fn await_handovers(&self, deadline: Instant) -> Result<()> {
        loop {
            let statuses = self.host.statuses();
            let mut led = statuses.iter().filter(|(_, status)| status.leader == Some(self.id()));
            let Some((group, _)) = led.find(|(_, status)| status.members.len() > 1) else {
                return Ok(());
            };
            if Instant::now() >= deadline {
                return Err(Code::RETRY.error(format!("no other replica can take over {group}")));
            }
            sleep(DRAIN_POLL).await;
        }
    }

    pub(crate) fn serve_draining(self: &Arc<Self>) {
        self.net.serve_with(self, |cluster, _, _: Drain| async move {
            // A refusal leaves the node as it was.
            let drain = async move {
                let deadline = Instant::now() + PATIENCE;
                cluster.drain_between_attempts(|draining| draining.rests += 1).await;
                let outcome = cluster.await_handovers(deadline).await;
                cluster.change_draining(|draining| {
                    draining.rests -= 1;
                    draining.is_for_good |= outcome.is_ok();
                });
                outcome
            };
            tokio::spawn(drain).await.map_err(Error::internal)?
        });
        self.net.serve_with(self, |cluster, _, Rest(period)| {
            tokio::spawn(async move {
                cluster.change_draining(|draining| draining.rests += 1);
                sleep(period).await;
                cluster.change_draining(|draining| draining.rests -= 1);
            });
            async { Ok(()) }
        });
    }
}
