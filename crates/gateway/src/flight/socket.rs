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

use super::guard::Purpose;
use super::session::Session;
use crate::Shared;
use crate::accept::{Socket, tls_required};
use crate::idle::Deadline;
use tidemark_session::connection::Connection;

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
    /// The calls that wait for the session.
    queue: Queue,
    /// A token is this, and then its handshake's number.
    secret: Arc<str>,
    /// That of the current call's token. A caller that has made none has 0.
    pub handshake: u64,
    /// Whether the current call came with the token.
    pub has_token: bool,
    /// Whether it came from a driver that [has not been told of transactions](super::adbc).
    pub is_untold: bool,
}

/// Each call that waits holds a weak reference.
#[derive(Clone, Default)]
pub struct Queue(Arc<()>);

impl Queue {
    pub fn is_empty(&self) -> bool {
        Arc::weak_count(&self.0) == 0
    }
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

    /// Lets a call in if it has its socket's token, or a login. A driver's own calls are let in
    /// wherever that is harmless, if need be without a session.
    pub async fn admit(call: &Parts, purpose: Purpose) -> Result<Option<Peer>> {
        let caller = call.extensions.get::<Self>();
        let caller = caller.ok_or_else(|| Error::internal("a call has no socket"))?;
        if caller.lacks_tls {
            return Err(tls_required("connect to grpc+tls://"));
        }
        let header = call.headers.get("authorization").and_then(|value| value.to_str().ok());
        if let Some(token) = header.and_then(|header| header.strip_prefix("Bearer ")) {
            return caller.admit_token(token, purpose).await;
        }
        match caller.log_in(header).await {
            Ok(peer) => Ok(Some(peer)),
            Err(error) if purpose == Purpose::ServerInfo && !error.code.0.starts_with(b"28") => {
                Ok(None)
            }
            Err(error) => {
                if let Some((_, peer)) = caller.login.get().filter(|_| purpose == Purpose::Begin) {
                    peer.session().await.note_failed_begin();
                }
                Err(error)
            }
        }
    }

    async fn admit_token(&self, token: &str, purpose: Purpose) -> Result<Option<Peer>> {
        let number = |peer: &Peer| token.strip_prefix(&*peer.secret)?.parse().ok();
        let own = self.login.get().and_then(|(user, peer)| Some((user, peer, number(peer)?)));
        let Some((user, peer, handshake)) = own else {
            // Whatever the client goes on to do with this token is refused.
            return match purpose {
                Purpose::Begin => Ok(None),
                _ => Err(refusal("the token belongs to another connection; connect again")),
            };
        };
        if purpose == Purpose::Other {
            self.check_open()?;
            self.shared.sessions.authorize(user, |_| Ok(())).await?;
        }
        Ok(Some(Peer { has_token: true, handshake, ..peer.clone() }))
    }

    fn check_open(&self) -> Result<()> {
        if self.shared.sessions.closed.is_cancelled() {
            Err(tidemark_session::shutting_down())
        } else {
            Ok(())
        }
    }

    async fn log_in(&self, header: Option<&str>) -> Result<Peer> {
        let Self { shared, address, deadline, login, .. } = self;
        self.check_open()?;
        let user = shared.sessions.log_in(header, *address).await?;
        if login.get().is_none() {
            let protocol = tidemark_query::Protocol::Flight;
            let client = Client { user: user.clone(), protocol, address: *address };
            let (admitted, settings) = shared.sessions.admit(client).await?;
            let connection = Connection::new(shared.sessions.clone(), admitted, settings);
            login.get_or_init(|| (user.clone(), Peer::new(shared, connection, deadline.clone())));
        }
        match login.get() {
            Some((first, peer)) if *first == user => Ok(peer.clone()),
            _ => Err(refusal("another user has logged in on this connection; connect again")),
        }
    }
}

fn refusal(message: &str) -> Error {
    Code(*b"28000").error(message)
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
        let (queue, secret) = (Queue::default(), random_nonce().into());
        Self {
            shared: shared.clone(),
            session,
            queue,
            secret,
            handshake: 0,
            has_token: false,
            is_untold: false,
        }
    }

    pub fn of<T>(request: &Request<T>) -> Result<Self> {
        let peer = request.extensions().get::<Self>().cloned();
        peer.ok_or_else(|| Error::internal("a call has no socket"))
    }

    pub fn token(&self) -> String {
        format!("{}{}", self.secret, self.handshake)
    }

    /// The token for a handshake. It is its caller's own, as others may be other clients of a proxy.
    pub fn new_token(&self) -> String {
        Self { handshake: tidemark_base::env::random().max(1), ..self.clone() }.token()
    }

    pub fn shared(&self) -> &Shared {
        &self.shared
    }

    pub fn queue(&self) -> Queue {
        self.queue.clone()
    }

    pub async fn session(&self) -> OwnedMutexGuard<Session> {
        let _waiting = Arc::downgrade(&self.queue.0);
        self.session.clone().lock_owned().await
    }
}
