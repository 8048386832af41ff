//! A node's sessions, and the calls that reach those of others.
//!
//! A session's *pid* is its node's id and then five more digits, so any node knows where to find it.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_base::{Budget, Code, NodeId, Result, Timestamp, env};
use tidemark_catalog::access::RoleId;
use tidemark_net::{Lane, Request, Service};
use tidemark_node::Node;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::keeping::{self, Allowance};
use super::{Activity, Client, Session, Shared, State, terminated};
use crate::registry::ask_everywhere;

/// Several times the most sessions that a node takes.
const PIDS_PER_NODE: i32 = 100_000;
/// Nodes whose ids differ by a multiple of this have the same pids to choose from.
const PID_RANGES: u32 = (i32::MAX / PIDS_PER_NODE) as u32;
/// How long whoever terminates a session waits to see it gone.
const CLOSE_PATIENCE: Duration = Duration::from_secs(1);

pub struct Sessions {
    node: Arc<Node>,
    open: Mutex<Open>,
    closed: Notify,
    kept: Budget,
}

struct Open {
    by_pid: BTreeMap<i32, Session>,
    last_number: i32,
}

/// A session that is listed until this is dropped.
pub struct OpenSession(Session, Arc<Sessions>);

/// A session, as other nodes see it.
#[derive(Serialize, Deserialize)]
pub(super) struct Listed {
    pub(super) pid: i32,
    pub(super) client: Client,
    pub(super) began: Timestamp,
    pub(super) activity: Activity,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Signal {
    /// From a client that has a session's secret, and need not have logged in.
    CancelWithSecret(i32),
    Cancel(RoleId),
    Terminate(RoleId),
}

#[derive(Clone, Serialize, Deserialize)]
struct List;

#[derive(Clone, Serialize, Deserialize)]
struct Count(RoleId);

/// Answered with whether there is such a session.
#[derive(Serialize, Deserialize)]
struct Deliver(i32, Signal);

impl Request for List {
    const SERVICE: Service = Service(610);
    const LANE: Lane = Lane::Data;
    type Reply = Vec<Listed>;
}

impl Request for Count {
    const SERVICE: Service = Service(611);
    const LANE: Lane = Lane::Control;
    type Reply = usize;
}

impl Request for Deliver {
    const SERVICE: Service = Service(612);
    const LANE: Lane = Lane::Control;
    type Reply = bool;
}

impl Sessions {
    pub(crate) fn serve(node: &Arc<Node>) -> Arc<Self> {
        // A node that restarts is then unlikely to give out a pid that someone remembers.
        let last_number = (env::random() % PIDS_PER_NODE as u64) as i32;
        let sessions = Arc::new(Self {
            node: node.clone(),
            open: Mutex::new(Open { by_pid: BTreeMap::new(), last_number }),
            closed: Notify::new(),
            kept: keeping::budget(node.query_budget()),
        });
        let net = node.net();
        net.serve_with(&sessions, |sessions, _, List| async move {
            Ok(sessions.all().iter().map(Session::listed).collect())
        });
        net.serve_with(&sessions, |sessions, _, Count(role)| async move {
            Ok(sessions.count(|client| client.user.role == role))
        });
        net.serve_with(&sessions, |sessions, _, Deliver(pid, signal)| async move {
            sessions.deliver(pid, signal).await
        });
        sessions
    }

    pub fn open(self: &Arc<Self>, client: Client, secret: i32) -> OpenSession {
        let first_pid = first_pid(self.node.id());
        let Open { by_pid, last_number } = &mut *self.open.lock();
        let pid = loop {
            *last_number = *last_number % (PIDS_PER_NODE - 1) + 1;
            if !by_pid.contains_key(&(first_pid + *last_number)) {
                break first_pid + *last_number;
            }
        };
        let began = Timestamp::now();
        let activity = Activity { changed: began, ..Activity::default() };
        let (idle_limit, canceled, ended) = Default::default();
        let state = State { activity, idle_since: Instant::now(), idle_limit, canceled, ended };
        let session = Session(Arc::new(Shared {
            pid,
            secret,
            client,
            began,
            state: Mutex::new(state),
            is_stopped: false.into(),
            stopped: Notify::new(),
            limited: Mutex::default(),
            allowance: Allowance::new(&self.kept, self.node.query_budget()),
        }));
        by_pid.insert(pid, session.clone());
        OpenSession(session, self.clone())
    }

    /// Those of this node.
    pub fn all(&self) -> Vec<Session> {
        self.open.lock().by_pid.values().cloned().collect()
    }

    /// How much of the memory for queries they keep.
    pub fn kept_bytes(&self) -> usize {
        self.kept.used_bytes()
    }

    pub fn count(&self, is_counted: impl Fn(&Client) -> bool) -> usize {
        self.open.lock().by_pid.values().filter(|session| is_counted(session.client())).count()
    }

    /// How many sessions a role has on the nodes that answer.
    pub async fn count_everywhere(&self, role: RoleId) -> usize {
        ask_everywhere(&self.node, Count(role)).await.into_iter().map(|(_, count)| count).sum()
    }

    pub(super) async fn list_everywhere(&self) -> Vec<(NodeId, Vec<Listed>)> {
        ask_everywhere(&self.node, List).await
    }

    /// Obeys a request to cancel. Behind a load balancer it may be for another node's session.
    pub async fn cancel(&self, pid: i32, secret: i32) {
        let _unanswered = self.signal(pid, Signal::CancelWithSecret(secret)).await;
    }

    /// Says whether there is such a session.
    pub(crate) async fn signal(&self, pid: i32, signal: Signal) -> Result<bool> {
        if self.deliver(pid, signal).await? {
            return Ok(true);
        }
        let mut others = self.node.live_nodes();
        others.retain(|&id| id != self.node.id() && first_pid(id) == pid - pid % PIDS_PER_NODE);
        let calls = others.into_iter().map(|id| self.node.net().call(id, Deliver(pid, signal)));
        join_all(calls).await.into_iter().try_fold(false, |found, answer| Ok(found | answer?))
    }

    async fn deliver(&self, pid: i32, signal: Signal) -> Result<bool> {
        let Some(session) = self.open.lock().by_pid.get(&pid).cloned() else { return Ok(false) };
        if let Signal::Cancel(by) | Signal::Terminate(by) = signal
            && !self.node.known_catalog().rights(by)?.includes(session.client().user.role)
        {
            return Err(Code::INSUFFICIENT_PRIVILEGE.error(
                "permission denied: only an administrator, or a member of its role, \
                 may stop a connection or its statement",
            ));
        }
        match signal {
            Signal::CancelWithSecret(secret) if secret != session.secret() => {}
            Signal::CancelWithSecret(_) | Signal::Cancel(_) => {
                session.cancel(Code::CANCELED.error("canceling statement due to user request"));
            }
            Signal::Terminate(by) => {
                tracing::info!(pid, role = by.0, "a connection is terminated on request");
                session.terminate(terminated());
                let _still_closing = timeout(CLOSE_PATIENCE, self.await_closing(pid)).await;
            }
        }
        Ok(true)
    }

    async fn await_closing(&self, pid: i32) {
        loop {
            let closed = self.closed.notified();
            if !self.open.lock().by_pid.contains_key(&pid) {
                return;
            }
            closed.await;
        }
    }
}

fn first_pid(node: NodeId) -> i32 {
    (node.0 % PID_RANGES) as i32 * PIDS_PER_NODE
}

impl Session {
    fn listed(&self) -> Listed {
        let Shared { pid, client, began, state, .. } = &*self.0;
        let activity = state.lock().activity.clone();
        Listed { pid: *pid, client: client.clone(), began: *began, activity }
    }
}

impl Deref for OpenSession {
    type Target = Session;

    fn deref(&self) -> &Session {
        &self.0
    }
}

impl Drop for OpenSession {
    fn drop(&mut self) {
        let Self(session, sessions) = self;
        session.terminate(Code::CANCELED.error("the connection has closed"));
        sessions.open.lock().by_pid.remove(&session.pid());
        sessions.closed.notify_waiters();
    }
}
