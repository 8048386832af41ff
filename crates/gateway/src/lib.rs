//! The protocols of clients: PostgreSQL's, Arrow Flight SQL, and HTTP for the console.
//!
//! What SQL means for a client, with its transactions and settings, is in the crate `session`.

mod accept;
mod batching;
mod flight;
mod freshness;
mod http;
mod idle;
mod metrics;
mod postgres;

use std::net::SocketAddr;
use std::sync::Arc;

use tidemark_base::Result;
use tidemark_node::Node;
use tidemark_query::Engine;
use tidemark_session::Sessions;

pub use accept::Tls;
use accept::bind;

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

/// What all listeners have in common.
struct Shared {
    sessions: Arc<Sessions>,
    tls: Option<Tls>,
    batcher: Arc<batching::Batcher>,
    metrics: metrics::Metrics,
}

impl Gateway {
    pub async fn start(node: Arc<Node>, engine: Arc<Engine>, config: Config) -> Result<Self> {
        let sql = bind(&config.sql, "SQL").await?;
        let http = bind(&config.http, "HTTP").await?;
        let flight = bind(&config.flight, "Flight SQL").await?;
        let addresses = (sql.local_addr()?, http.local_addr()?, flight.local_addr()?);
        let sessions = Sessions::start(node.clone(), engine, config.password.as_deref())?;
        let batcher = batching::Batcher::start(node.batch_periods(), sessions.closed.clone())?;
        let shared =
            Arc::new(Shared { sessions, tls: config.tls, batcher, metrics: Default::default() });
        shared.sessions.spawn(postgres::listen(sql, shared.clone()));
        shared.sessions.spawn(freshness::watch(shared.clone()));
        shared.sessions.spawn(http::listen(http, shared.clone()));
        shared.sessions.spawn(flight::listen(flight, shared.clone()));
        Ok(Self { sql: addresses.0, http: addresses.1, flight: addresses.2, shared })
    }

    /// Stops accepting connections, lets running writes finish, and closes the rest.
    pub async fn shutdown(&self) {
        self.shared.sessions.shutdown().await;
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        self.shared.sessions.closed.cancel();
    }
}
