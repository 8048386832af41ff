//! What a node checks before it believes its folder: that the log is of this cluster, that no
//! group is made of copied folders alone, and that a replica which needs no other's vote is not
//! from before its group grew.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidemark_base::{ClusterId, Code, GroupId, Lineage, Position, Result, Shelf, codec};
use tidemark_meta::Topology;
use tidemark_net::Net;
use tidemark_replication::{Log, Pedigree};
use tokio::time::{sleep, timeout};

use crate::joining::Identity;
use crate::requests;

/// Why a node cannot join with its folder, though it could with an empty one.
pub const UNTRACEABLE: &str = "this folder is from an earlier release and has lost its identity, so it may be another cluster's";

/// Why a node waits before it joins.
pub const COPIED: &str = "this node's folder is a copy, and may lack saved writes; it waits, in each of \
    its groups, for a node that has its original folder. If the whole cluster was copied or moved, or \
    a group has no such node, start it once with --accept-copy";

/// Fellow replicas that the folder knows nothing of dial this node several times in this while.
const LISTENING_FOR: Duration = Duration::from_secs(1);
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
const ASKED_OF_EACH_KIND: usize = 8;
/// In one round. Its fellows may be any of hundreds of nodes.
const ASKED_BY_A_COPY: usize = 64;
/// In rounds of asking.
const COMPLAIN_EVERY: u32 = 10;

/// Is answered by any node, whether or not it has joined.
#[derive(Serialize, Deserialize)]
struct FetchPedigree;

#[derive(Serialize, Deserialize)]
struct Folder {
    address: String,
    pedigree: Pedigree,
    is_copy: bool,
    /// The addresses in its saved topology.
    nodes: Vec<String>,
    #[serde(default, with = "tidemark_base::release::Added::<5>")]
    lineage: Lineage,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FetchLineage;

requests! {
    FetchLineage => Lineage, 820, Control;
    FetchPedigree => Folder, 304, Control;
}

fn saved_addresses(identity: &Shelf) -> Option<Vec<String>> {
    let (_, topology): (Identity, Topology) = codec::decode(&identity.get().ok()??).ok()?;
    Some(topology.nodes.values().map(|node| node.address.clone()).collect())
}

pub(crate) fn serve_pedigree(net: &Net, log: &Arc<dyn Log>, identity: Shelf, is_copy: bool) {
    // The log must close with its host, and the network may outlive that.
    let (address, log) = (net.address().to_owned(), Arc::downgrade(log));
    let lineage = net.lineage_reader();
    net.serve(move |_, FetchLineage| ready(Ok(lineage())));
    let lineage = net.lineage_reader();
    net.serve(move |_, FetchPedigree| {
        let lineage = lineage();
        let pedigree = log.upgrade().map(|log| Pedigree::of(&*log));
        let (address, nodes) = (address.clone(), saved_addresses(&identity).unwrap_or_default());
        let answer = pedigree.map(|pedigree| Folder { address, pedigree, is_copy, nodes, lineage });
        ready(answer.ok_or_else(|| Code::SHUTTING_DOWN.error("this node is stopping")))
    });
}

pub(crate) fn check_cluster(log: &dyn Log, cluster: ClusterId) -> Result<()> {
    match log.cluster().filter(|logged| *logged != cluster) {
        None => Ok(()),
        Some(logged) => Err(Code::WRONG_STATE.error(format!(
            "this folder holds data of cluster {logged}, but the node is to be in cluster \
             {cluster}; start it on an empty folder, or correct its --join"
        ))),
    }
}

/// Logs from before format 3 name no cluster. Without an identity nothing tells whose such a one is.
pub(crate) fn is_untraceable(log: &dyn Log) -> bool {
    let is_old = |record: &[u8]| codec::version_of(record).is_ok_and(|version| version < 3);
    log.cluster().is_none() && log.stored().iter().any(|it| is_old(&it.record))
}

/// For a folder without an identity. Another cluster's replicas could win elections here, and
/// replace the sound ones on every node.
pub(crate) fn check_traceable(log: &dyn Log) -> Result<()> {
    if is_untraceable(log) { Err(Code::WRONG_STATE.error(UNTRACEABLE)) } else { Ok(()) }
}

/// A log is named once the identity is saved, so a founding that was cut short leaves no name.
pub(crate) async fn name_cluster(log: &dyn Log, cluster: ClusterId) -> Result<()> {
    if log.cluster().is_some() {
        return Ok(());
    }
    match log.set_cluster(cluster).await {
        // The next start tries again.
        Err(error) if error.code == Code::DISK_FULL => Ok(()),
        saved => saved,
    }
}

/// The folders of those that answer, among these nodes and the one that has last dialed this one.
async fn ask_around(net: &Net, names: impl Iterator<Item = String>) -> Vec<(String, Folder)> {
    let ask = |name: String| async move {
        let answer = timeout(ANSWER_WITHIN, net.call_address(&name, FetchPedigree)).await;
        let mut folder = answer.ok()?.ok()?;
        if folder.lineage == Lineage::default() {
            let answer = timeout(ANSWER_WITHIN, net.call_address(&name, FetchLineage)).await;
            folder.lineage = answer.ok()?.unwrap_or_default();
        }
        Some((name, folder))
    };
    let asked = BTreeSet::from_iter(names.chain(net.seeker(ANSWER_WITHIN)));
    join_all(asked.into_iter().map(ask)).await.into_iter().flatten().collect()
}

/// For a folder that is a copy: waits until each of its groups has shown a replica in an original
/// folder, and returns those nodes' addresses. Copies alone would agree on a past that their group has left.
pub(crate) async fn await_originals(
    net: &Net,
    log: &dyn Log,
    identity: Identity,
    topology: &Topology,
    seeds: &[String],
) -> Vec<String> {
    let (mut awaited, mut originals) = (BTreeSet::from_iter(Pedigree::of(log).groups()), vec![]);
    let listed = topology.nodes.values().map(|node| &node.address);
    let mut known = BTreeSet::from_iter(listed.chain(seeds).cloned());
    let mut round = 0;
    while !awaited.is_empty() {
        let turn = known.iter().cycle().skip(round as usize * ASKED_BY_A_COPY % known.len());
        let turn = Vec::from_iter(turn.take(ASKED_BY_A_COPY).cloned());
        for (name, folder) in ask_around(net, turn.into_iter()).await {
            if !folder.is_copy && folder.pedigree.has_replicas_of(identity.cluster) {
                let shared = folder.pedigree.groups().filter(|group| awaited.remove(group)).count();
                originals.extend((shared > 0).then_some(name));
                // One that follows an accepted copy is such a copy too.
                net.change_lineage(|own| {
                    own.is_unchecked |= folder.lineage.is_unchecked;
                    if folder.lineage.must_fork && folder.lineage.copied_at == own.copied_at {
                        own.take_name_from(&folder.lineage);
                    }
                });
                // Its groups may have moved to nodes that have joined since.
                known.extend(folder.nodes);
            }
        }
        if awaited.is_empty() {
            break;
        }
        if round % COMPLAIN_EVERY == 0 {
            tracing::warn!("{COPIED}");
        }
        round += 1;
        sleep(LISTENING_FOR).await;
    }
    originals
}

/// For an accepted copy. If most of the meta group runs on original folders, the cluster has not gone
/// back, even if this node should win its next election. Release 0.3.0 cannot say that it does.
pub(crate) async fn follow_originals(net: &Net, identity: Identity, topology: &Topology) {
    let members = topology.replicas(GroupId::Meta);
    let others = members.iter().filter(|it| **it != identity.node);
    let addresses = others.filter_map(|it| Some(topology.nodes.get(it)?.address.clone()));
    let mut folders = ask_around(net, addresses).await;
    folders.retain(|(_, Folder { pedigree, is_copy, lineage, .. })| {
        !is_copy
            && pedigree.has_replicas_of(identity.cluster)
            && pedigree.groups().any(|group| group == GroupId::Meta)
            && *lineage != Lineage::default()
            && (!lineage.must_fork || lineage.forks_late)
    });
    let originals =
        BTreeMap::from_iter(folders.into_iter().map(|(_, it)| (it.address, it.lineage)));
    if let Some(other) = originals.values().nth(members.len() / 2) {
        net.change_lineage(|own| own.take_name_from(other));
    }
}

/// How far some of these nodes, or this one, have heard the meta group's log of this history commit.
pub(crate) async fn furthest_commit(net: &Net, topology: &Topology) -> Position {
    let listed = topology.nodes.values().map(|node| node.address.clone());
    let step = topology.nodes.len().div_ceil(ASKED_BY_A_COPY).max(1);
    let (folders, own) = (ask_around(net, listed.step_by(step)).await, net.lineage());
    let heard =
        folders.iter().map(|(_, it)| &it.lineage).filter(|it| it.history() == own.history());
    heard.map(|it| it.committed).fold(own.committed, Position::max)
}

/// The groups that this node would lead alone, though others know that they have grown since.
/// Those others are added to the seeds.
///
/// Seeds other than this node are a sign of growth, so one of them must answer. After a recovery
/// they are expected to be gone.
pub(crate) async fn find_outgrown(
    net: &Net,
    log: &dyn Log,
    identity: Identity,
    topology: &Topology,
    seeds: &mut Vec<String>,
) -> BTreeSet<GroupId> {
    let (own, mut outgrown) = (Pedigree::of_sole_voters(log, identity.node), BTreeSet::new());
    if own.groups().next().is_none() {
        return outgrown;
    }
    let is_other = |address: &&String| *address != net.address();
    let fellows = BTreeSet::from_iter(own.groups().flat_map(|group| topology.replicas(group)));
    let fellows = fellows.into_iter().filter_map(|id| Some(&topology.nodes.get(id)?.address));
    let fellows = Vec::from_iter(fellows.filter(is_other).take(ASKED_OF_EACH_KIND).cloned());
    let mut awaited = Vec::from_iter(seeds.iter().filter(is_other).cloned());
    for round in 0.. {
        sleep(LISTENING_FOR).await;
        let known = awaited.iter().take(ASKED_OF_EACH_KIND).chain(&fellows).cloned();
        let mut is_answered = false;
        for (name, Folder { address, pedigree, .. }) in ask_around(net, known).await {
            // A seed may be another name of this node.
            awaited.retain(|seed| *seed != name);
            is_answered |= address != net.address();
            let groups = Vec::from_iter(own.outgrown_by(&pedigree, identity.cluster));
            seeds.extend(Some(name).filter(|_| !groups.is_empty()));
            outgrown.extend(groups);
        }
        if is_answered || awaited.is_empty() || own.is_revived() {
            break;
        }
        if round % COMPLAIN_EVERY == 0 {
            tracing::warn!(
                ?awaited,
                "this folder is of a cluster of one node, and may be an old copy; waiting for \
                 another node of --join, or for a start without them"
            );
        }
        awaited.rotate_left(1);
    }
    if !outgrown.is_empty() {
        let groups = outgrown.len();
        tracing::error!(
            groups,
            "this folder is from before its cluster grew, and is fetched again"
        );
    }
    outgrown
}
