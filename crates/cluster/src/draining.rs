//! Keeping leaderships away from a node: until it restarts, or for a while.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Error, GroupId, NodeId, Result};
use tidemark_replication::Status;
use tokio::time::{Instant, sleep, timeout};

use crate::routing::PATIENCE;
use crate::{Cluster, requests};

const DRAIN_POLL: Duration = Duration::from_millis(20);
/// A coordinator that drains waits this long for its attempt, and then begins none for this long.
const ATTEMPT_ENDS_WITHIN: Duration = Duration::from_secs(1);
const LEAD_MOVES_WITHIN: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
struct Drain;

/// Only a coordinator of format 5 sends this. Later nodes judge themselves.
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
    /// It is handing its votes on too.
    pub is_stopping: bool,
    pub rests: u32,
}

impl Cluster {
    fn change_draining(&self, change: impl FnOnce(&mut Draining)) {
        let mut draining = self.draining.lock();
        change(&mut draining);
        self.host.drain(draining.is_for_good || draining.rests > 0);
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
