//! Ties a session to each socket, and checks who calls on it.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use pgwire::api::auth::sasl::scram::random_nonce;
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::access::User;
use tidemark_query::Client;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tonic::Request;
use tonic::codegen::http::request::Parts;

use super::session::Session;
use crate::Shared;
use crate::accept::{Socket, tls_required};
use crate::connection::Connection;
use crate::idle::Deadline;

/// How long a terminated session's socket stays open, for the running call to report its error.
const CLOSE_AFTER: Duration = Duration::from_millis(200);

/// The client at the other end of a socket, which may not have logged in.
#[derive(Clone)]
pub struct Caller {
    shared: Arc<Shared>,
    address: SocketAddr,
    lacks_tls: bool,
    /// For its first login.
    deadline: Deadline,
    /// The first user to log in has the socket for good.
    login: Arc<OnceLock<(User, Peer)>>,
}

/// A client that has logged in.
#[derive(Clone)]
pub struct Peer {
    shared: Arc<Shared>,
    session: Arc<Mutex<Session>>,
    token: Arc<str>,
    /// Whether the current call came with the token.
    pub has_token: bool,
}

impl Caller {
    pub fn new(socket: &Socket, shared: Arc<Shared>) -> Self {
        let (address, lacks_tls) = (socket.address, socket.lacks_tls());
        Self {
            shared,
            address,
            lacks_tls,
            deadline: socket.deadline.clone(),
            login: Arc::default(),
        }
    }

    /// Lets a call in if it has its socket's token, or a login.
    pub async fn admit(call: &Parts) -> Result<Peer> {
        let caller = call.extensions.get::<Self>();
        let Self { shared, address, lacks_tls, deadline, login } =
            caller.ok_or_else(|| Error::internal("a call has no socket"))?;
        if *lacks_tls {
            return Err(tls_required("connect to grpc+tls://"));
        }
        if shared.closed.is_cancelled() {
            return Err(crate::shutting_down());
        }
        let refuse = |message| Err(Code(*b"28000").error(message));
        let header = call.headers.get("authorization").and_then(|value| value.to_str().ok());
        if let Some(token) = header.and_then(|header| header.strip_prefix("Bearer ")) {
            let Some((user, peer)) = login.get().filter(|it| token == &*it.1.token) else {
                return refuse("the token belongs to another connection; connect again");
            };
            shared.authorize(user, |_| Ok(())).await?;
            return Ok(Peer { has_token: true, ..peer.clone() });
        }
        let user = shared.log_in(header, *address).await?;
        if login.get().is_none() {
            let protocol = tidemark_query::Protocol::Flight;
            let client = Client { user: user.clone(), protocol, address: *address };
            let (admitted, settings) = shared.admit(client).await?;
            let connection = Connection::new(shared.clone(), admitted, settings);
            login.get_or_init(|| (user.clone(), Peer::new(shared, connection, deadline.clone())));
        }
        match login.get() {
            Some((first, peer)) if *first == user => Ok(peer.clone()),
            _ => refuse("another user has logged in on this connection; connect again"),
        }
    }
}

impl Peer {
    fn new(shared: &Arc<Shared>, mut connection: Connection, deadline: Deadline) -> Self {
        let own = connection.session().clone();
        connection.settle(false);
        deadline.lift();
        tokio::spawn(async move {
            own.ended().await;
            deadline.set(CLOSE_AFTER);
        });
        let session = Arc::new(Mutex::new(Session::new(connection)));
        Self { shared: shared.clone(), session, token: random_nonce().into(), has_token: false }
    }

    pub fn of<T>(request: &Request<T>) -> Result<Self> {
        let peer = request.extensions().get::<Self>().cloned();
        peer.ok_or_else(|| Error::internal("a call has no socket"))
    }

    pub fn token(&self) -> String {
        self.token.to_string()
    }

    pub fn shared(&self) -> &Shared {
        &self.shared
    }

    pub async fn session(&self) -> OwnedMutexGuard<Session> {
        self.session.clone().lock_owned().await
    }
}
