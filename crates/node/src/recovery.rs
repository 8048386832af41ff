//! Going on after a group has lost its majority for good, on an operator's word.
//!
//! The fullest surviving replica of each such group becomes its only member, the meta group's
//! first. The survivors may then disagree: a region or a partition can lack what an epoch
//! recorded, and the meta group can lack epochs that they have seen. If so, a rebase adopts what
//! they hold and rebuilds the views from the tables, so that the two agree again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tidemark_base::{Attempt, Code, GroupId, NodeId, Position, Result, WriteAt};
use tidemark_cluster::requests;
use tidemark_meta::{Command, EpochRecord, Rebase, Staged};
use tidemark_net::Net;
use tokio::time::{Instant, sleep};

use crate::Node;
use crate::replicas::Machine;

/// A group counts as stranded only if it has no leader for this long.
const ELECTION_WITHIN: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(100);
/// A forced meta group may have lost the last pins, so a forced region skips this many positions.
const SKIPPED_POSITIONS: u64 = 20_000;

/// What a recovery did.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recovery {
    /// The groups that now go on from one replica.
    pub groups: Vec<GroupId>,
    /// Whether the survivors were seen to lack something, so that the views are being rebuilt.
    pub rebuilds_views: bool,
    /// The views that thereby lose what expired rows gave them.
    pub forgetful_views: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct Recover;

#[derive(Serialize, Deserialize)]
struct Inventory;

#[derive(Serialize, Deserialize)]
struct GoOnAlone {
    group: GroupId,
    floor: Position,
}

/// One replica.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Holding {
    node: NodeId,
    leads: bool,
    /// Its machine takes its log's entries. One that does not is revived only if there is no other.
    applies: bool,
    applied: Position,
    /// Of a region: where its tail begins.
    flushed: Position,
    /// Of a partition: the versions that it can build on, the committed one first.
    bases: Vec<Attempt>,
    highest_attempt: Attempt,
}

/// Each group's leader, or else its fullest replica that answers.
type Survey = BTreeMap<GroupId, Holding>;

requests! {
    Recover => Recovery, 502, Control;
    Inventory => Vec<(GroupId, Holding)>, 503, Control;
    GoOnAlone => (), 504, Control;
}

/// Has the node at `address` revive every group that has no leader. Saved writes may be lost.
pub async fn recover(address: &str, secret: &[u8]) -> Result<Recovery> {
    Net::client(secret).call_address(address, Recover).await
}

impl Node {
    pub(crate) fn serve_recovery(self: &Arc<Self>) {
        self.net.serve_with(self, |node, _, _: Recover| node.recover());
        self.net.serve_with(self, |node, _, _: Inventory| std::future::ready(node.inventory()));
        self.net.serve_with(self, |node, _, GoOnAlone { group, floor }| async move {
            node.cluster()?.host().accept_risk(group, floor).await
        });
    }

    fn inventory(&self) -> Result<Vec<(GroupId, Holding)>> {
        let holding = |(group, status): (GroupId, tidemark_replication::Status)| {
            let (node, leads, applied) = (self.id(), status.leads, status.applied);
            let applies = status.health.applies();
            let mut holding = Holding { node, leads, applies, applied, ..Holding::default() };
            match self.replicas.machine(group) {
                Some(Machine::Region(_, region)) => holding.flushed = region.stats().flushed,
                Some(Machine::State(_, store)) => {
                    let tip = store.tip();
                    holding.bases = [tip.committed].into_iter().chain(tip.pending).collect();
                    holding.highest_attempt = tip.highest_seen;
                }
                None => {}
            }
            (group, holding)
        };
        Ok(self.cluster()?.host().statuses().into_iter().map(holding).collect())
    }

    /// Surveys the nodes until every group that `awaited` picks has a leader, or would have had.
    async fn survey(&self, awaited: impl Fn(GroupId) -> bool) -> Result<Survey> {
        let (topology, started) = (self.cluster()?.topology(), Instant::now());
        loop {
            let calls = topology.nodes.keys().map(|node| self.net.call(*node, Inventory));
            let mut holdings: Vec<_> =
                join_all(calls).await.into_iter().flatten().flatten().collect();
            holdings.sort_by_key(|(_, holding)| (holding.leads, holding.applies, holding.applied));
            let survey: Survey = holdings.into_iter().collect();
            if let Some(group) = topology.placement.keys().find(|group| !survey.contains_key(group))
            {
                let message =
                    format!("no running node has a replica of {group}; start one that has");
                return Err(Code::WRONG_STATE.error(message));
            }
            let all_led = survey.iter().all(|(group, holding)| holding.leads || !awaited(*group));
            if all_led || started.elapsed() >= ELECTION_WITHIN {
                return Ok(survey);
            }
            sleep(POLL).await;
        }
    }

    async fn recover(self: Arc<Self>) -> Result<Recovery> {
        let cluster = self.cluster()?;
        let mut stranded = self.survey(|_| true).await?;
        stranded.retain(|_, holding| !holding.leads);
        let is_region = |group| matches!(group, GroupId::Region(_));
        self.revive(&stranded, |group| (!is_region(group)).then_some(Position(0))).await?;

        // Regions wait, so that no epoch commits over a gap in one before the views are marked.
        let (record, survey) = loop {
            let before = cluster.current().await?.record.clone();
            let survey = self.survey(|group| !is_region(group)).await?;
            if cluster.current().await?.record.epoch == before.epoch {
                break (before, survey);
            }
        };
        let rebase = compare(&record, &survey);
        let rebuilds_views = rebase.is_some();
        let mut forgetful_views = Vec::new();
        if let Some(rebase) = rebase {
            forgetful_views = self.views_with_history().await?;
            cluster.command(&Command::Rebase(rebase)).await?;
        }
        let skipped = if stranded.contains_key(&GroupId::Meta) { SKIPPED_POSITIONS } else { 0 };
        let floor = |group| match group {
            GroupId::Region(id) => {
                Some(Position(record.ends[id.index()].max(survey[&group].applied).0 + skipped))
            }
            _ => None,
        };
        self.revive(&stranded, floor).await?;
        Ok(Recovery { groups: stranded.into_keys().collect(), rebuilds_views, forgetful_views })
    }

    async fn views_with_history(&self) -> Result<Vec<String>> {
        let (catalog, stats) = (self.catalog().await?, self.cluster()?.relation_stats().await?);
        let expired = tidemark_meta::expired(&catalog, &stats, tidemark_base::Timestamp::now());
        Ok(catalog.views_with_history(&expired).map(String::from).collect())
    }

    /// Revives the groups for which `floor` gives a position.
    async fn revive(
        &self,
        groups: &Survey,
        floor: impl Fn(GroupId) -> Option<Position>,
    ) -> Result<()> {
        let call = |(&group, holding): (&GroupId, &Holding)| {
            Some(self.net.call(holding.node, GoOnAlone { group, floor: floor(group)? }))
        };
        try_join_all(groups.iter().filter_map(call).collect::<Vec<_>>()).await.map(drop)
    }
}

/// How the survivors differ from the last epoch, if they do.
fn compare(record: &EpochRecord, survey: &Survey) -> Option<Rebase> {
    let (mut rebase, mut has_gap) = (Rebase::default(), false);
    for (group, holding) in survey {
        match *group {
            GroupId::Region(region) => {
                let end = record.ends[region.index()];
                has_gap |= holding.applied < end;
                let position = holding.flushed;
                rebase.ends.extend((position > end).then_some(WriteAt { region, position }));
            }
            GroupId::State(partition) => {
                rebase.last_attempt = rebase.last_attempt.max(holding.highest_attempt);
                let staged = record.staged.get(partition.index());
                if staged.is_some_and(|staged| !holding.bases.contains(&staged.version)) {
                    let version = holding.bases.first().copied().unwrap_or_default();
                    rebase.staged.push((partition, Staged { version, position: holding.applied }));
                }
            }
            GroupId::Meta => {}
        }
    }
    (has_gap || !rebase.ends.is_empty() || !rebase.staged.is_empty()).then_some(rebase)
}
