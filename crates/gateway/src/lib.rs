//! Client connections: the PostgreSQL protocol, Arrow Flight SQL, and HTTP for the console.
//!
//! `postgres` and `flight` are protocols only. What SQL means for a client, with its transactions
//! and settings, is in `connection`, which turns statements into calls on the node and the engine.

mod accept;
mod admission;
mod batching;
mod cold;
mod connection;
mod definition_text;
mod flight;
mod freshness;
mod http;
mod idle;
mod interrupt;
mod lease;
mod login;
mod metrics;
mod pg_catalog;
mod places;
mod postgres;
mod role_limits;
mod statement;
mod subscription;
mod temporary;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tidemark_base::{Code, Error, Result};
use tidemark_kafka::Connectors;
use tidemark_node::Node;
use tidemark_query::Engine;
use tidemark_sql::value;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

pub use accept::Tls;
use accept::bind;

/// How long running statements and writing transactions have to finish at a shutdown.
const SHUTDOWN_GRACE: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Config {
    /// Where to listen for the PostgreSQL protocol, HTTP and Arrow Flight SQL. Port 0 picks one.
    pub sql: String,
    pub http: String,
    pub flight: String,
    pub tls: Option<Tls>,
    /// The password of the administrator, `tidemark`.
    pub password: Option<String>,
}

/// A node's listeners. Dropping it closes every connection at once.
pub struct Gateway {
    pub sql: SocketAddr,
    pub http: SocketAddr,
    pub flight: SocketAddr,
    shared: Arc<Shared>,
}

/// What all connections have in common.
struct Shared {
    node: Arc<Node>,
    engine: Arc<Engine>,
    tls: Option<Tls>,
    logins: login::Logins,
    lease: Arc<lease::Lease>,
    places: places::Ports,
    parking: connection::Parking,
    losses: connection::Losses,
    planning: connection::planning::Queue,
    binding: connection::planning::Binding,
    batcher: Arc<batching::Batcher>,
    metrics: metrics::Metrics,
    feeds: subscription::Feeds,
    connectors: Arc<Connectors>,
    temporary_schemas: temporary::InUse,
    tasks: TaskTracker,
    /// Asks the listeners and the idle connections to stop.
    closing: CancellationToken,
    /// Stops every task wherever it is.
    closed: CancellationToken,
}

impl Gateway {
    pub async fn start(node: Arc<Node>, engine: Arc<Engine>, config: Config) -> Result<Self> {
        let sql = bind(&config.sql, "SQL").await?;
        let http = bind(&config.http, "HTTP").await?;
        let flight = bind(&config.flight, "Flight SQL").await?;
        let closed = CancellationToken::new();
        let places = places::Ports::of_process(node.connection_budget());
        let batcher = batching::Batcher::start(node.batch_periods(), closed.clone())?;
        let shared = Arc::new(Shared {
            binding: connection::planning::Binding::beside(node.query_budget()),
            connectors: Connectors::new(node.clone()),
            node,
            engine,
            tls: config.tls,
            logins: login::Logins::new(config.password.as_deref())?,
            lease: lease::Lease::new(),
            places,
            parking: connection::Parking::new(),
            losses: Default::default(),
            planning: Default::default(),
            batcher,
            metrics: Default::default(),
            feeds: Default::default(),
            temporary_schemas: Default::default(),
            tasks: TaskTracker::new(),
            closing: closed.child_token(),
            closed,
        });
        let addresses = (sql.local_addr()?, http.local_addr()?, flight.local_addr()?);
        lease::hear_of_changes(&shared);
        shared.spawn(admission::keep_sweeping(shared.clone()));
        shared.spawn(temporary::keep_sweeping(shared.clone()));
        shared.spawn(postgres::listen(sql, shared.clone()));
        shared.spawn(freshness::watch(shared.clone()));
        shared.spawn(shared.connectors.clone().run());
        shared.spawn(http::listen(http, shared.clone()));
        shared.spawn(flight::listen(flight, shared.clone()));
        Ok(Self { sql: addresses.0, http: addresses.1, flight: addresses.2, shared })
    }

    /// Stops accepting connections, lets running writes finish, and closes the rest.
    pub async fn shutdown(&self) {
        let Shared { tasks, closing, closed, .. } = &*self.shared;
        closing.cancel();
        tasks.close();
        let _ = tokio::time::timeout(SHUTDOWN_GRACE, tasks.wait()).await;
        closed.cancel();
        tasks.wait().await;
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        self.shared.closed.cancel();
    }
}

impl Shared {
    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.track(task));
    }

    /// Makes a task one that a shutdown waits for, and then stops.
    fn track<F: Future>(&self, task: F) -> impl Future<Output = ()> + use<F> {
        // The wrapper has room for its future twice, and a connection's takes tens of kilobytes.
        let task = Box::pin(task);
        self.tasks.track_future(self.closed.child_token().run_until_cancelled_owned(task)).map(drop)
    }

    fn is_ready(&self) -> bool {
        self.node.is_ready() && !self.closing.is_cancelled()
    }
}

fn shutting_down() -> Error {
    Code::SHUTTING_DOWN.error("this node is shutting down; connect to another")
}
