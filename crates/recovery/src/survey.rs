//! Finding the surviving replicas, without the meta group.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Epoch, GroupId, Lineage, NodeId, Position, Result, Timestamp};
use tidemark_cluster::{median_time, requests};
use tidemark_meta::{Settings, Topology};
use tidemark_net::Net;
use tidemark_replication::{Extent, Health, Status};
use tokio::time::{Instant, sleep, timeout};

use crate::Recoverer;
pub(crate) use tidemark_node::remembered::Known;
use tidemark_node::remembered::Remembered;

/// A group counts as stranded only if it has no leader for this long.
const ELECTION_WITHIN: Duration = Duration::from_secs(5);
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(100);

/// One replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Holding {
    pub node: NodeId,
    leads: bool,
    /// Its machine takes its log's entries. One that does not is revived only if there is no other.
    applies: bool,
    /// It has only a log, and so cannot be revived.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_4")]
    is_witness: bool,
    pub extent: Extent,
    pub members: Vec<NodeId>,
}

impl Holding {
    /// What a replica has applied tells nothing, since it starts lower after a restart.
    fn rank(&self) -> (bool, bool, u64, Position) {
        let Extent { term, last, trusted, .. } = self.extent;
        if self.applies { (self.leads, true, term, last) } else { (false, false, 0, trusted) }
    }
}

/// What one node has.
#[derive(Serialize, Deserialize)]
struct Stock {
    holdings: Vec<(GroupId, Holding)>,
    epoch: Epoch,
    settings: (Epoch, Settings),
    clock: Timestamp,
    knows_definitions: bool,
    /// Present if it is newer than the caller's.
    topology: Option<Arc<Topology>>,
    #[serde(default, with = "tidemark_base::release::Added::<5>")]
    lineage: Lineage,
}

#[derive(Serialize, Deserialize)]
struct Inventory {
    topology_version: u64,
}

#[derive(Serialize, Deserialize)]
struct FetchKnown;

requests! {
    Inventory => Stock, 503, Control;
    FetchKnown => Option<Known>, 532, Bulk;
}

#[derive(Default)]
pub(crate) struct Survey {
    /// The nodes that have answered, each with the newest epoch that it knows.
    pub nodes: BTreeMap<NodeId, Epoch>,
    /// For every placed group, its leader or else its fullest replica.
    groups: BTreeMap<GroupId, Holding>,
    /// Each group's fullest replica among those whose machines take no entries.
    stopped: BTreeMap<GroupId, Holding>,
    /// The latest that any node has heard, with their epoch.
    pub settings: (Epoch, Settings),
    clocks: Vec<Timestamp>,
    /// The furthest that any node has come.
    pub lineage: Lineage,
    /// Whether some node's catalog is not blank.
    pub knows_definitions: bool,
}

impl Survey {
    /// The time of day, as most survivors have it.
    pub fn now(&self) -> Timestamp {
        median_time(self.clocks.iter().copied()).unwrap_or_default()
    }

    pub fn best(&self, group: GroupId) -> &Holding {
        &self.groups[&group]
    }

    /// A node whose replica cannot go on, but has a longer log than the one that does.
    pub fn fuller(&self, group: GroupId) -> Option<NodeId> {
        let (best, end) = (self.best(group), |it: &Holding| (it.extent.term, it.extent.last));
        self.stopped.get(&group).filter(|it| best.applies && end(it) > end(best)).map(|it| it.node)
    }

    pub fn is_stranded(&self, group: GroupId) -> bool {
        !self.best(group).leads
    }

    pub fn stranded(&self) -> impl Iterator<Item = GroupId> {
        self.groups.keys().copied().filter(|group| self.is_stranded(*group))
    }
}

/// The nodes with replicas that answer a command, at these addresses or at any that they know of.
pub async fn running_nodes(addresses: &[String], secret: &[u8]) -> BTreeSet<NodeId> {
    let (net, mut known) = (&Net::client(secret), BTreeSet::from_iter(addresses.iter().cloned()));
    let (mut asked, mut running, mut newest) = (BTreeSet::new(), BTreeSet::new(), 0);
    while asked != known {
        let ask = |address: String| async move {
            let call = net.call_address(&address, Inventory { topology_version: newest });
            timeout(ANSWER_WITHIN, call).await.ok()?.ok()
        };
        let stocks = join_all((&known - &asked).into_iter().map(ask)).await;
        asked.clone_from(&known);
        for Stock { holdings, topology, .. } in stocks.into_iter().flatten() {
            running.extend(holdings.first().map(|(_, holding)| holding.node));
            if let Some(topology) = topology {
                newest = newest.max(topology.version);
                known.extend(topology.nodes.values().map(|node| node.address.clone()));
            }
        }
    }
    running
}

pub(crate) fn not_lost((id, address): (NodeId, &str), asked: NodeId) -> tidemark_base::Error {
    Code::WRONG_STATE.error(format!(
        "node {id} ({address}) is not lost: it answers this command, but not node {asked}; mend the \
         network between them, or stop the nodes that are to be given up"
    ))
}

impl Recoverer {
    /// A group only looks stranded from one side of a split network. The other may confirm writes.
    pub(crate) fn check_none_is_missed(
        &self,
        survey: &Survey,
        running: &BTreeSet<NodeId>,
    ) -> Result<()> {
        let topology = self.node.cluster()?.topology();
        let is_missed = |id| running.contains(id) && !survey.nodes.contains_key(id);
        match topology.nodes.iter().find(|(id, _)| is_missed(*id)) {
            Some((id, node)) if survey.stranded().next().is_some() => {
                Err(not_lost((*id, &node.address), self.node.id()))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn serve_surveys(self: &Arc<Self>) {
        self.node.net().serve_with(self, |own, _, Inventory { topology_version }| async move {
            own.stock(topology_version).await
        });
        self.node.net().serve_with(self, |own, _, _: FetchKnown| async move {
            Ok(own.newest_heard()?.map(|(known, _)| known))
        });
    }

    /// What this node has last heard, before its restart if need be.
    fn newest_heard(&self) -> Result<Option<Remembered>> {
        let (cluster, earlier) = (self.node.cluster()?, self.node.remembered.lock().clone());
        let news = cluster.news();
        let known = cluster.newest_known().map(|it| (it.record.clone(), it.catalog.clone()));
        let heard = known.map(|known| (known, (news.epoch, news.settings)));
        Ok(earlier.into_iter().chain(heard).max_by_key(|((record, _), _)| record.epoch))
    }

    async fn stock(&self, topology_version: u64) -> Result<Stock> {
        let cluster = self.node.cluster()?;
        let holding = |(group, status): (GroupId, Status)| async move {
            let extent = cluster.host().extent(group).await?;
            let (leads, applies) = (status.leads, status.health.applies());
            let members = status.members.iter().map(|member| member.node).collect();
            let is_witness = status.health == Health::Witness;
            Some((
                group,
                Holding { node: self.node.id(), leads, applies, is_witness, extent, members },
            ))
        };
        let holdings = Vec::from_iter(cluster.host().statuses().into_iter().map(holding));
        let news = cluster.news();
        let (known, settings) = self.newest_heard()?.unzip();
        Ok(Stock {
            lineage: self.node.net().lineage(),
            settings: settings
                .filter(|it| it.0 > news.epoch)
                .unwrap_or((news.epoch, news.settings)),
            clock: Timestamp::now(),
            knows_definitions: known.as_ref().is_some_and(|(_, catalog)| !catalog.is_blank()),
            holdings: join_all(holdings).await.into_iter().flatten().collect(),
            epoch: known.map(|(record, _)| record.epoch).unwrap_or_default(),
            topology: Some(cluster.topology()).filter(|it| it.version > topology_version),
        })
    }

    /// Asks every node that any node knows of, until all groups have a leader or would have had.
    pub(crate) async fn survey_all(&self) -> Result<Survey> {
        self.survey(None, |_| true).await
    }

    /// Asks the nodes of an earlier survey for the leaders of all groups.
    pub(crate) async fn survey_again(&self, earlier: &Survey) -> Result<Survey> {
        self.survey_of(earlier, |_| true).await
    }

    /// Fails unless each of the `awaited` groups has a leader.
    pub(crate) async fn survey_of(
        &self,
        earlier: &Survey,
        awaited: impl Fn(GroupId) -> bool,
    ) -> Result<Survey> {
        let survey = self.survey(Some(earlier), &awaited).await?;
        let stranded = survey.stranded().find(|group| awaited(*group));
        match stranded {
            Some(group) => Err(self.node.cluster()?.leaderless(group)),
            None => Ok(survey),
        }
    }

    async fn survey(
        &self,
        earlier: Option<&Survey>,
        awaited: impl Fn(GroupId) -> bool,
    ) -> Result<Survey> {
        let (cluster, started) = (self.node.cluster()?, Instant::now());
        loop {
            let (topology, is_last) = (cluster.topology(), started.elapsed() >= ELECTION_WITHIN);
            // A silent node costs a wait, and one that has come since may have been given a lead.
            let is_asked = |node: &NodeId| {
                earlier.is_none_or(|it| it.nodes.contains_key(node))
                    || self.node.net().has_heard(*node, ELECTION_WITHIN)
            };
            let topology_version = topology.version;
            let ask = |node| async move {
                let mut stock =
                    self.node.net().call(node, Inventory { topology_version }).await.ok()?;
                // Format 4 leaves it out, and the era must end after every survivor's epochs.
                if stock.lineage == Lineage::default() {
                    stock.lineage = cluster.lineage_of(node).await.ok()?;
                }
                Some((node, stock))
            };
            let calls = Vec::from_iter(topology.nodes.keys().copied().filter(is_asked).map(ask));
            let (mut survey, mut holdings) = (Survey::default(), Vec::new());
            for (node, stock) in join_all(calls).await.into_iter().flatten() {
                stock.topology.inspect(|newer| cluster.adopt(newer));
                survey.nodes.insert(node, stock.epoch);
                holdings.extend(stock.holdings);
                survey.lineage.follow(&stock.lineage);
                survey.clocks.push(stock.clock);
                survey.knows_definitions |= stock.knows_definitions;
                if stock.settings.0 > survey.settings.0 {
                    survey.settings = stock.settings;
                }
            }
            if cluster.topology().nodes != topology.nodes {
                continue;
            }
            let is_used = |group: &GroupId| !topology.is_unused(*group);
            holdings.retain(|(group, _)| topology.placement.contains_key(group) && is_used(group));
            holdings.sort_by_key(|(_, holding)| holding.rank());
            survey.stopped.extend(holdings.iter().filter(|(_, it)| !it.applies).cloned());
            survey.groups.extend(holdings.into_iter().filter(|(_, it)| !it.is_witness));
            match topology
                .placement
                .keys()
                .find(|group| is_used(group) && !survey.groups.contains_key(group))
            {
                Some(group) if is_last => {
                    let why =
                        format!("no running node has a replica of {group}; start one that has");
                    return Err(Code::WRONG_STATE.error(why));
                }
                None if is_last || !survey.stranded().any(&awaited) => return Ok(survey),
                _ => sleep(POLL).await,
            }
        }
    }

    /// The newest epoch that the meta group, which is halted, or any node knows.
    pub(crate) async fn newest_epoch(&self, survey: &Survey) -> Result<Known> {
        let current = self.node.cluster()?.current().await?;
        let survey = self.survey_of(survey, |_| false).await?;
        let latest = survey.nodes.into_iter().max_by_key(|(_, epoch)| *epoch);
        let later = match latest.filter(|(_, epoch)| *epoch > current.record.epoch) {
            Some((node, _)) => self.node.net().call(node, FetchKnown).await?,
            None => None,
        };
        Ok(later.unwrap_or_else(|| (current.record.clone(), current.catalog.clone())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_fullest_replica_is_the_one_whose_log_ends_latest() {
        let rank = |applies, term, last, trusted| {
            let extent = Extent {
                term,
                last: Position(last),
                trusted: Position(trusted),
                ..Extent::default()
            };
            let (leads, is_witness, members) = (false, false, Vec::new());
            Holding { node: NodeId(1), leads, applies, is_witness, extent, members }.rank()
        };
        let worst_first = [
            rank(false, 9, 99, 50),
            rank(true, 1, 90, 90),
            rank(true, 2, 7, 7),
            rank(true, 2, 8, 6),
        ];
        assert!(worst_first.is_sorted_by(|worse, better| worse < better));
    }
}
