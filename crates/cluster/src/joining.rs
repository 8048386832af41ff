//! How a node learns who it is.
//!
//! A node's id belongs to its address, not to its disk. A node with an empty disk asks its seeds,
//! and any member can answer from its own copy of the topology. That needs no meta leader, which
//! matters because electing one may need this node's vote. Only an unknown address needs the meta
//! group, to be given a new id. The seeds may all have been replaced since, so members also call on
//! nodes that are missing, which then ask them.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidemark_base::{ClusterId, Code, NodeId, Result, Shelf, codec, env};
use tidemark_meta::{Command, NodeRecord, Topology};
use tidemark_net::Net;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::folder::check_traceable;
use crate::founding::Lobby;
use crate::{Cluster, Config, Known, requests};

/// A waiting node asks ever less often, for hundreds may be asking the same seeds.
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A node that is still waiting after this long says so, once.
const COMPLAIN_AFTER: Duration = Duration::from_secs(10);
const CALLED_AT_ONCE: usize = 8;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub cluster: ClusterId,
    pub node: NodeId,
}

pub(crate) struct Admission {
    pub identity: Identity,
    pub topology: Arc<Topology>,
    /// Present if this node is among the founders. Told when it has created its groups.
    pub founding: Option<oneshot::Sender<()>>,
}

/// Asks a node which cluster it is in.
#[derive(Serialize, Deserialize)]
pub(crate) enum Hello {
    /// Also asks to be let in, unless a founder is about to send it the topology.
    Newcomer { node: NodeRecord, is_reserved: bool },
    /// Gives the caller's address, as one more seed for a node that has lost its disk. It is
    /// welcomed only with a newer topology than its own.
    Member { address: String, topology_version: u64 },
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Welcome {
    pub cluster: ClusterId,
    pub topology: Arc<Topology>,
}

requests! {
    Hello => Option<Welcome>, 300, Control;
}

impl Welcome {
    pub fn admit(self, address: &str) -> Option<Admission> {
        let identity = Identity { cluster: self.cluster, node: self.topology.node_at(address)? };
        Some(Admission { identity, topology: self.topology, founding: None })
    }
}

pub(crate) async fn admission(config: &Config, me: NodeRecord) -> Result<Admission> {
    if let Some(admission) = recall(config, &me)? {
        return Ok(admission);
    }
    let (lobby, mut enlisted) = Lobby::open(config, me.clone());
    let asking = async {
        let started = Instant::now();
        let mut complain_at = Some(started + COMPLAIN_AFTER);
        loop {
            let (seeds, is_reserved) = (lobby.seeds(complain_at.is_none()), lobby.is_reserved());
            let hello = |seed| {
                config.net.call_address(seed, Hello::Newcomer { node: me.clone(), is_reserved })
            };
            let answers = join_all(seeds.iter().map(|seed| hello(seed.as_str()))).await;
            let welcomes = Vec::from_iter(answers.into_iter().filter_map(|it| it.ok().flatten()));
            let are_agreed = welcomes.iter().all(|it| it.cluster == welcomes[0].cluster);
            match complain_at.take_if(|at| *at <= Instant::now()) {
                Some(_) if are_agreed => {
                    tracing::warn!(?seeds, "waiting for a node that belongs to a cluster");
                }
                Some(_) => tracing::error!(?seeds, "these nodes belong to different clusters"),
                None => {}
            }
            // A founder waits to be enlisted, for only that lets it create its groups.
            if are_agreed
                && let Some(welcome) = welcomes.into_iter().max_by_key(|it| it.topology.version)
                && let Some(admission) = welcome.admit(&me.address)
                && lobby.leave()
            {
                return admission;
            }
            tokio::time::sleep((started.elapsed() / 10).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)).await;
        }
    };
    tokio::select! {
        biased;
        Some(admission) = enlisted.recv() => Ok(admission),
        admission = asking => check_traceable(&*config.log).map(|()| admission),
    }
}

fn recall(config: &Config, me: &NodeRecord) -> Result<Option<Admission>> {
    let Some(saved) = config.identity.get()? else { return Ok(None) };
    let (identity, topology): (Identity, Arc<Topology>) = match codec::decode(&saved) {
        Err(error) if error.code == Code::CORRUPTED => {
            tracing::warn!(%error, "this node's identity is damaged; asking its seeds");
            return Ok(None);
        }
        decoded => decoded?,
    };
    let address = &topology.node(identity.node)?.address;
    if *address != me.address {
        return Err(Code::WRONG_STATE.error(format!(
            "this folder belongs to node {} at {address}, not to {}; a node cannot change its address",
            identity.node, me.address
        )));
    }
    Ok(Some(Admission { identity, topology, founding: None }))
}

pub(crate) fn introduce_peers(net: &Net, topology: &Topology) {
    for (id, node) in &topology.nodes {
        net.set_peer(*id, &node.address);
    }
}

/// Saves who this node is and the topology, so that it can find the others after a restart.
pub(crate) async fn save(shelf: Shelf, identity: Identity, topology: Arc<Topology>) -> Result<()> {
    env::blocking(move || shelf.put(codec::encode(&(identity, topology)))).await
}

impl Cluster {
    pub(crate) async fn remember(&self, topology: Arc<Topology>) -> Result<()> {
        save(self.shelf.clone(), self.identity, topology).await
    }

    /// An old copy of a disk can bring back an id that was removed, at an address that has joined
    /// again since. Groups may be waiting for the new id, which only a new process can take.
    pub(crate) fn stop_if_succeeded(&self, topology: &Topology) {
        let successor = topology.node_at(self.net.address()).filter(|id| *id != self.id());
        if let Some(id) = successor
            && self.host.statuses().is_empty()
            && self.shelf.clear().is_ok()
        {
            let old = self.id();
            env::halt(format_args!("node {old} was removed; start it again, to join as node {id}"));
        }
    }

    /// Has the topology follow the zone that this node was started with.
    pub(crate) async fn keep_in_zone(self: Arc<Self>, zone: String) {
        let is_elsewhere = |known: &Known| {
            let listed = known.topology.nodes.get(&self.id());
            known.is_in_touch() && listed.is_some_and(|node| node.zone != zone)
        };
        while self.known().wait_for(is_elsewhere).await.is_ok() {
            match self.command(&Command::Rezone(self.id(), zone.clone())).await {
                Ok(_) => tracing::info!(zone, "this node has changed its zone"),
                Err(error) => tracing::warn!(%error, "cannot change this node's zone yet"),
            }
            tokio::time::sleep(LONGEST_PAUSE).await;
        }
    }

    pub(crate) fn serve_newcomers(self: &Arc<Self>) {
        self.net.serve_with(self, |cluster, _, hello| cluster.welcome(hello));
    }

    async fn welcome(self: Arc<Self>, hello: Hello) -> Result<Option<Welcome>> {
        let topology = self.topology();
        match hello {
            Hello::Newcomer { is_reserved: true, .. } => return Ok(None),
            Hello::Newcomer { node, .. } if topology.node_at(&node.address).is_none() => {
                self.command(&Command::Join(node)).await?;
            }
            Hello::Member { topology_version, .. } if topology_version >= topology.version => {
                return Ok(None);
            }
            _ => {}
        }
        Ok(Some(Welcome { cluster: self.identity.cluster, topology }))
    }

    /// Asks some node for its topology, in case the meta group has moved while this one was away.
    pub(crate) async fn ask_around(&self) -> Option<Arc<Topology>> {
        let topology = self.topology();
        let addresses: Vec<_> =
            topology.nodes.values().map(|node| &node.address).chain(&self.seeds).collect();
        let address = addresses[env::random() as usize % addresses.len()];
        let welcome = self.greet(address).await.ok()??;
        (welcome.cluster == self.identity.cluster).then_some(welcome.topology)
    }

    pub(crate) async fn greet(&self, address: &str) -> Result<Option<Welcome>> {
        let (own, topology_version) = (self.net.address().into(), self.topology().version);
        self.net.call_address(address, Hello::Member { address: own, topology_version }).await
    }

    /// Calls on some of the nodes that are down, in case they are running but know no live seed.
    pub(crate) fn call_on_the_missing(self: &Arc<Self>) {
        let (news, topology) = (self.news(), self.topology());
        let missing =
            news.down.iter().cycle().skip(env::random() as usize % news.down.len().max(1));
        let missing = missing.take(CALLED_AT_ONCE.min(news.down.len()));
        for node in missing.filter_map(|id| topology.nodes.get(id)) {
            let (cluster, address) = (self.clone(), node.address.clone());
            tokio::spawn(async move { cluster.greet(&address).await.is_ok() });
        }
    }
}
