//! The clients that are connected to a node, in any protocol: what each is doing, and how any node
//! stops it.
//!
//! | module | job |
//! |---|---|
//! | `directory` | a node's sessions, and the calls that reach those of others |
//! | `functions` | `pg_backend_pid`, `pg_cancel_backend` and `pg_terminate_backend` |
//! | `activity` | `pg_stat_activity` |
//! | `keeping` | the memory that a session keeps between its statements |
//! | `limits` | the time, memory and turns that its role allows |

pub(crate) mod activity;
mod directory;
pub(crate) mod functions;
mod keeping;
pub(crate) mod limits;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Error, Result, Timestamp};
use tidemark_catalog::access::User;
use tokio::sync::Notify;
use tokio::time::Instant;

pub use directory::{OpenSession, Sessions};
pub use keeping::Kept;
pub use limits::Limits;

/// What never changes about a session.
#[derive(Clone, Serialize, Deserialize)]
pub struct Client {
    pub user: User,
    pub protocol: Protocol,
    pub address: SocketAddr,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Protocol {
    Postgres,
    Flight,
    Http,
}

/// Where a session stands between its statements.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Standing {
    #[default]
    Idle,
    InTransaction,
    InFailedTransaction,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Activity {
    application_name: String,
    /// The start of its latest statement's text.
    sql: Arc<str>,
    standing: Standing,
    /// How many [`Working`] it has.
    works: usize,
    transaction_began: Option<Timestamp>,
    statement_began: Option<Timestamp>,
    changed: Timestamp,
}

/// A handle on one client's connection. It may outlive that.
#[derive(Clone)]
pub struct Session(Arc<Shared>);

struct Shared {
    pid: i32,
    /// Lets whoever knows it cancel the session's statements.
    secret: i32,
    client: Client,
    began: Timestamp,
    state: Mutex<State>,
    /// Spares each statement's many checks the lock.
    is_stopped: AtomicBool,
    stopped: Notify,
    allowance: keeping::Allowance,
    limited: Mutex<limits::Limited>,
}

struct State {
    activity: Activity,
    idle_since: Instant,
    idle_limit: Option<Duration>,
    canceled: Option<Error>,
    ended: Option<Error>,
}

/// A session counts as active for as long as it has one of these.
pub struct Working(Session);

/// What a session is doing while it waits for its client.
pub struct Rest {
    pub standing: Standing,
    pub lasted: Duration,
    pub limit: Option<Duration>,
}

impl Session {
    pub fn pid(&self) -> i32 {
        self.0.pid
    }

    pub fn secret(&self) -> i32 {
        self.0.secret
    }

    pub fn client(&self) -> &Client {
        &self.0.client
    }

    pub fn work(&self) -> Working {
        self.0.state.lock().activity.works += 1;
        Working(self.clone())
    }

    pub fn sql(&self) -> Arc<str> {
        self.0.state.lock().activity.sql.clone()
    }

    pub fn begin_statement(&self, sql: Arc<str>) {
        let (activity, now) = (&mut self.0.state.lock().activity, Timestamp::now());
        activity.transaction_began.get_or_insert(now);
        // A text that goes from being parsed to being run keeps its start, by which others know it.
        if !(Arc::ptr_eq(&activity.sql, &sql) && activity.statement_began == Some(activity.changed))
        {
            (activity.sql, activity.statement_began, activity.changed) = (sql, Some(now), now);
        }
    }

    /// Says how it will stand once it is no longer working, and for how long it may.
    pub fn settle(&self, standing: Standing, idle_limit: Option<Duration>, application_name: &str) {
        let mut state = self.0.state.lock();
        (state.activity.standing, state.idle_limit) = (standing, idle_limit);
        state.activity.transaction_began.take_if(|_| standing == Standing::Idle);
        application_name.clone_into(&mut state.activity.application_name);
    }

    /// Nothing while it is working.
    pub fn rest(&self) -> Option<Rest> {
        let State { activity, idle_since, idle_limit, .. } = &*self.0.state.lock();
        let (standing, lasted) = (activity.standing, idle_since.elapsed());
        (activity.works == 0).then_some(Rest { standing, lasted, limit: *idle_limit })
    }

    /// Fails the running statement with this error.
    pub fn cancel(&self, error: Error) {
        self.stop(|state| state.canceled = Some(error));
    }

    /// Has the connection closed, with this error if it is the first.
    pub fn terminate(&self, error: Error) {
        self.stop(|state| _ = state.ended.get_or_insert(error));
    }

    fn stop(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.0.state.lock();
        change(&mut state);
        self.0.is_stopped.store(true, SeqCst);
        drop(state);
        self.0.stopped.notify_waiters();
    }

    /// Forgets a cancel that was for an earlier statement, or came while none was running.
    pub fn forget_cancel(&self) {
        if self.0.is_stopped.load(SeqCst) {
            let mut state = self.0.state.lock();
            state.canceled = None;
            self.0.is_stopped.store(state.ended.is_some(), SeqCst);
        }
    }

    /// Fails if the statement has been cancelled, or the session terminated.
    pub fn check(&self) -> Result<()> {
        self.reason(|state| state.ended.as_ref().or(state.canceled.as_ref())).map_or(Ok(()), Err)
    }

    fn reason(&self, find: fn(&State) -> Option<&Error>) -> Option<Error> {
        self.0.is_stopped.load(SeqCst).then(|| find(&self.0.state.lock()).cloned())?
    }

    /// Resolves once [`Self::check`] fails.
    pub async fn stopped(&self) -> Error {
        self.wait_for(|| self.check().err()).await
    }

    pub fn has_ended(&self) -> bool {
        self.reason(|state| state.ended.as_ref()).is_some()
    }

    /// Resolves once it has been terminated, or has closed.
    pub async fn ended(&self) -> Error {
        self.wait_for(|| self.reason(|state| state.ended.as_ref())).await
    }

    async fn wait_for(&self, reason: impl Fn() -> Option<Error>) -> Error {
        loop {
            let stopped = self.0.stopped.notified();
            match reason() {
                Some(error) => return error,
                None => stopped.await,
            }
        }
    }
}

impl Drop for Working {
    fn drop(&mut self) {
        let mut state = self.0.0.state.lock();
        state.activity.works -= 1;
        (state.idle_since, state.activity.changed) = (Instant::now(), Timestamp::now());
    }
}

fn terminated() -> Error {
    Code::SHUTTING_DOWN.error("terminating connection due to administrator command")
}
