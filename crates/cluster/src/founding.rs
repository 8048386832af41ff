//! Founding a cluster, which only an explicit request does.
//!
//! The node that is asked first reserves every node that it can find. That fails if any of them
//! belongs to a cluster or is reserved by another founder, so a node whose disk was emptied can
//! never found a second cluster beside its own. It then enlists them all.
//!
//! An emptied node may know of no other, as when it is the only seed. But its cluster keeps looking
//! for it, so a founder listens for that first.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_base::codec::FORMAT_VERSION;
use tidemark_base::{ClusterId, Code, Error, Result, SLOTS, env};
use tidemark_meta::{GROUPS_PER_NODE, MAX_PARTITIONS, NodeRecord, Topology, default_partitions};
use tidemark_net::Net;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::folder::is_untraceable;
use crate::joining::{Admission, Hello, Welcome};
use crate::{Config, requests};

/// A founder that falls silent keeps its nodes for this long.
const RESERVED_FOR: Duration = Duration::from_secs(20);
/// A waiting node that has not asked for this long is taken to be gone.
const WAITING_FOR: Duration = Duration::from_secs(5);
/// A node founds a cluster only once it has run for this long. Its peers, if it had any, dial it
/// several times a second, and a meta leader calls on it every second.
const LISTENING_FOR: Duration = Duration::from_secs(3);
const SEEDS_ASKED: usize = 4;
/// Each is sent the whole topology.
const ENLISTED_AT_ONCE: usize = 128;
const MIN_DEFAULT_GROUPS: u32 = 12;

/// Asks a node to found a cluster with all the waiting nodes that it can find, and to count them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Found {
    pub regions: Option<u32>,
    pub partitions: Option<u32>,
    /// Refuses with `NOT_READY` until this many nodes have found each other.
    pub nodes: Option<usize>,
    /// The caller has just chosen the nodes' addresses and secret, so no cluster can miss them.
    pub is_private: bool,
}

#[derive(Serialize, Deserialize)]
struct Reserve {
    founder: String,
}

#[derive(Serialize, Deserialize)]
struct Reserved {
    node: NodeRecord,
    /// Its seeds, then the nodes that have it as theirs.
    acquaintances: Vec<String>,
    past: Past,
    /// The latest version that its release knows.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_4")]
    newest_format: u8,
}

/// What a node's log is from, if it has lost only its identity.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Past {
    cluster: Option<ClusterId>,
    /// It is from some cluster, which it does not name.
    is_untraceable: bool,
}

#[derive(Serialize, Deserialize)]
struct Enlist {
    founder: String,
    welcome: Welcome,
}

requests! {
    Found => usize, 301, Control;
    Reserve => Reserved, 302, Control;
    Enlist => (), 303, Control;
}

fn already_founded() -> Error {
    Code::WRONG_STATE.error("the cluster is already founded")
}

pub(crate) fn refuse_founding(net: &Net) {
    net.serve(|_, _: Found| async { Err(already_founded()) });
    net.serve(|_, _: Reserve| async { Err(already_founded()) });
}

/// A node that belongs to no cluster yet.
pub(crate) struct Lobby {
    net: Net,
    me: NodeRecord,
    seeds: Vec<String>,
    past: Past,
    opened: Instant,
    state: Mutex<LobbyState>,
    enlisted: mpsc::Sender<Admission>,
}

#[derive(Default)]
struct LobbyState {
    waiting: BTreeMap<String, Instant>,
    /// The last member of a cluster that called, and when.
    member: Option<(String, Instant)>,
    reserved: Option<(String, Instant)>,
    left: bool,
}

impl LobbyState {
    fn founder(&self) -> Option<&String> {
        self.reserved.as_ref().filter(|(_, at)| at.elapsed() < RESERVED_FOR).map(|(by, _)| by)
    }
}

impl Lobby {
    pub fn open(config: &Config, me: NodeRecord) -> (Arc<Self>, mpsc::Receiver<Admission>) {
        let (enlisted, admissions) = mpsc::channel(1);
        let net = &config.net;
        let lobby = Arc::new(Self {
            net: net.clone(),
            me,
            seeds: config.seeds.clone(),
            past: Past {
                cluster: config.log.cluster(),
                is_untraceable: is_untraceable(&*config.log),
            },
            opened: Instant::now(),
            state: Mutex::default(),
            enlisted,
        });
        net.serve_with(&lobby, |lobby, _, hello| {
            lobby.note(hello);
            ready(Ok(None))
        });
        net.serve_with(&lobby, |lobby, _, Reserve { founder }| ready(lobby.reserve(founder)));
        net.serve_with(&lobby, |lobby, _, enlist| lobby.enlist(enlist));
        net.serve_with(&lobby, |lobby, _, found| lobby.found(found));
        (lobby, admissions)
    }

    fn note(&self, hello: Hello) {
        let mut state = self.state.lock();
        match hello {
            Hello::Newcomer { node, .. } => _ = state.waiting.insert(node.address, Instant::now()),
            Hello::Member { address, .. } => state.member = Some((address, Instant::now())),
        }
    }

    /// Whom to ask next. If every node asked all its seeds, a long list would connect all to all.
    pub fn seeds(&self, is_overdue: bool) -> Vec<String> {
        let (first, rest) = self.seeds.split_at(self.seeds.len().min(SEEDS_ASKED));
        let drawn = rest.get(env::random() as usize % rest.len().max(1)).filter(|_| is_overdue);
        let member = self.state.lock().member.clone().map(|(address, _)| address);
        let callers = member.into_iter().chain(self.net.seeker(WAITING_FOR));
        first.iter().chain(drawn).cloned().chain(callers).collect()
    }

    /// Whether a founder may be about to enlist this node.
    pub fn is_reserved(&self) -> bool {
        self.state.lock().founder().is_some()
    }

    /// Closes the lobby to join an existing cluster, unless a founder has reserved this node.
    pub fn leave(&self) -> bool {
        let mut state = self.state.lock();
        state.left = state.founder().is_none();
        state.left
    }

    fn reserve(&self, founder: String) -> Result<Reserved> {
        let mut state = self.state.lock();
        if state.left {
            return Err(already_founded());
        }
        let member = state.member.clone().filter(|(_, at)| at.elapsed() < WAITING_FOR);
        if let Some(member) = self.net.seeker(WAITING_FOR).or(member.map(|it| it.0)) {
            let (founded, me) = (already_founded().message, &self.me.address);
            return Err(Code::WRONG_STATE.error(format!("{founded}: its node {member} calls {me}")));
        }
        if let Some(other) = state.founder().filter(|other| **other != founder) {
            return Err(Code::NOT_READY.error(format!("{other} is founding the cluster")));
        }
        state.reserved = Some((founder, Instant::now()));
        state.waiting.retain(|_, at| at.elapsed() < WAITING_FOR);
        let acquaintances = self.seeds.iter().chain(state.waiting.keys()).cloned().collect();
        Ok(Reserved {
            node: self.me.clone(),
            acquaintances,
            past: self.past,
            newest_format: FORMAT_VERSION,
        })
    }

    async fn enlist(self: Arc<Self>, Enlist { founder, welcome }: Enlist) -> Result<()> {
        let stale = || Code::NOT_READY.error("the founding was interrupted");
        {
            let mut state = self.state.lock();
            if state.left || state.founder() != Some(&founder) {
                return Err(stale());
            }
            state.left = true;
        }
        let (founded, done) = oneshot::channel();
        let admission = welcome.admit(&self.me.address).ok_or_else(stale)?;
        let admission = Admission { founding: Some(founded), ..admission };
        self.enlisted.send(admission).await.map_err(|_| stale())?;
        done.await.map_err(|_| stale())
    }

    async fn found(self: Arc<Self>, request: Found) -> Result<usize> {
        for (name, value, max) in [
            ("regions", request.regions, SLOTS),
            ("partitions", request.partitions, MAX_PARTITIONS),
        ] {
            if value.is_some_and(|value| !(1..=max).contains(&value)) {
                return Err(Code::INVALID_PARAMETER.error(format!("{name} must be 1 to {max}")));
            }
        }
        if !request.is_private {
            sleep_until(self.opened + LISTENING_FOR).await;
        }
        let reserved = self.reserve_all().await?;
        let format = reserved.iter().map(|it| it.newest_format).fold(FORMAT_VERSION, u8::min);
        let (nodes, logged): (Vec<_>, Vec<_>) =
            reserved.into_iter().map(|it| (it.node, it.past)).unzip();
        if let Some(wanted) = request.nodes.filter(|wanted| nodes.len() < *wanted) {
            let message = format!("only {} of {wanted} nodes are running", nodes.len());
            return Err(Code::NOT_READY.error(message));
        }
        // Folders that have all lost just their identities go on as the cluster that they were.
        if let Some(odd) = logged.iter().position(|past| *past != logged[0]) {
            let (first, odd) = (&nodes[0].address, &nodes[odd].address);
            return Err(Code::WRONG_STATE.error(format!(
                "the folders of {first} and {odd} are not of one cluster; found it on empty folders"
            )));
        }
        let cluster = logged[0].cluster.unwrap_or_else(|| ClusterId(env::random()));
        let groups = (nodes.len() as u32 * GROUPS_PER_NODE).max(MIN_DEFAULT_GROUPS);
        let regions = request.regions.unwrap_or(groups);
        let partitions = request.partitions.unwrap_or(default_partitions(nodes.len() as u32));
        let mut topology = Topology::found(nodes, regions, partitions);
        topology.format = format;
        let topology = Arc::new(topology);
        let welcome = Welcome { cluster, topology: topology.clone() };
        let enlist = || Enlist { founder: self.me.address.clone(), welcome: welcome.clone() };
        let calls: Vec<_> = topology
            .nodes
            .values()
            .map(|node| self.net.call_address(&node.address, enlist()))
            .collect();
        let outcomes = stream::iter(calls).buffer_unordered(ENLISTED_AT_ONCE).collect::<Vec<_>>();
        outcomes.await.into_iter().collect::<Result<()>>().map(|()| topology.nodes.len())
    }

    /// Reserves this node's seeds, in order, then itself and whoever any of them knows.
    async fn reserve_all(&self) -> Result<Vec<Reserved>> {
        let mut next: Vec<_> = self.seeds.iter().chain([&self.me.address]).cloned().collect();
        let (mut asked, mut nodes) = (BTreeSet::new(), Vec::new());
        while !next.is_empty() {
            next.retain(|address| asked.insert(address.clone()));
            let reserve = || Reserve { founder: self.me.address.clone() };
            let calls = next.iter().map(|address| self.net.call_address(address, reserve()));
            let answers = try_join_all(calls).await?;
            next.clear();
            for mut answer in answers {
                next.append(&mut answer.acquaintances);
                if nodes.iter().all(|known: &Reserved| known.node != answer.node) {
                    nodes.push(answer);
                }
            }
        }
        Ok(nodes)
    }
}
