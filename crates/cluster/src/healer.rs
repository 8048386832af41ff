//! The meta leader's upkeep of the placement.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{NodeId, env};
use tidemark_meta::{Command, MetaState, Recover, Setting, Topology, placement};

use crate::roster::Roster;
use crate::{Cluster, Upgrade};

/// Long enough for the reports to show the effect of the last change.
const HEAL_EVERY: Duration = Duration::from_secs(1);
const FOUNDING_POLL: Duration = Duration::from_millis(20);

impl Cluster {
    pub(crate) async fn keep_healing(self: Arc<Self>) {
        loop {
            // The log's first command is the topology that the founders were enlisted with.
            let is_founding = self.replicas.meta().is_some_and(|m| !m.read(MetaState::is_founded));
            let command = match is_founding && self.meta_term().is_ok() {
                true => self.founding_time().await.map(|at| Command::Found {
                    topology: Arc::unwrap_or_clone(self.topology()),
                    at,
                }),
                false => self.next_change().await,
            };
            if let Some(command) = command
                && let Err(error) = self.command_as_leader(&command).await
            {
                tracing::debug!(%error, "cannot change the topology");
            }
            if self.meta_term().is_ok() {
                self.call_on_the_missing();
            }
            tokio::time::sleep(if is_founding { FOUNDING_POLL } else { HEAL_EVERY }).await;
        }
    }

    async fn next_change(&self) -> Option<Command> {
        let returned = |state: &MetaState, roster: &mut Roster| {
            state.recovering.given_up.iter().copied().find(|node| roster.is_heard(*node))
        };
        if let Some(node) = self.as_leader(returned).ok()? {
            return Some(Command::Recover(Recover::Returned(node)));
        }
        let finish = |state: &MetaState, roster: &mut Roster| {
            let Upgrade { format, .. } =
                Upgrade::of(state, roster).filter(|it| it.wait.is_zero())?;
            tracing::info!(format, "finishing the upgrade");
            Some(Command::FinishUpgrade { version: state.topology.version, format })
        };
        if let Some(command) = self.as_leader(finish).ok()? {
            return Some(command);
        }
        if let Some(step) = self.as_leader(|state, roster| self.next_growth(state, roster)).ok()? {
            tracing::info!(?step, "adding regions or partitions");
            return Some(Command::Grow(step));
        }
        let look = |state: &MetaState, roster: &mut Roster| {
            let (topology, patience) = (&state.topology, state.settings.get(Setting::ReplaceAfter));
            let mut health = roster.health(topology, patience);
            // An operator has said that these will not be back.
            health.lost.extend(&state.recovering.given_up);
            (topology.clone(), health, have_left(topology, roster))
        };
        let (topology, health, forget) = self.as_leader(look).ok()?;
        let version = topology.version;
        let groups = env::blocking(move || placement::improve(&topology, &health)).await;
        if groups.is_empty() && forget.is_empty() {
            return None;
        }
        tracing::info!(groups = groups.len(), ?forget, "changing the placement");
        Some(Command::Place { version, groups, forget })
    }
}

/// The leaving nodes that no group has any more.
fn have_left(topology: &Topology, roster: &Roster) -> Vec<NodeId> {
    let has_left = |node: &NodeId| {
        topology.nodes[node].leaving
            && topology.placement.values().all(|placed| !placed.contains(node))
            && roster.groups(topology).iter().all(|group| {
                group.leader.is_some() && group.members.iter().all(|member| member.node != *node)
            })
    };
    topology.nodes.keys().copied().filter(has_left).collect()
}
