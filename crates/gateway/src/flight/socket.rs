//! Ties a session to each socket, and checks who calls on it.

use std::io;
use std::sync::Arc;

use futures::{Stream, stream};
use pgwire::api::auth::sasl::scram::random_nonce;
use tidemark_base::{Code, Error, Result};
use tidemark_tls::Protocol;
use tokio::net::TcpListener;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tonic::Request;
use tonic::transport::server::Connected;

use super::session::Session;
use crate::Shared;
use crate::accept::{Acceptor, Socket, tls_required};
use crate::password::check_basic;

/// The most Flight connections to one node.
const MAX_SOCKETS: usize = 5000;

/// The client at the other end of a socket.
#[derive(Clone)]
pub struct Peer {
    shared: Arc<Shared>,
    session: Arc<Mutex<Session>>,
    token: Arc<str>,
    /// Whether the current call came with the token.
    pub has_token: bool,
    lacks_tls: bool,
}

pub fn accept(
    listener: TcpListener,
    shared: Arc<Shared>,
) -> impl Stream<Item = io::Result<Socket<Peer>>> {
    let acceptor = Acceptor::new(listener, MAX_SOCKETS, Protocol::Grpc, shared.tls.clone());
    stream::unfold((acceptor, shared), async |(mut acceptor, shared)| {
        let socket = acceptor.next().await;
        let session = Arc::new(Mutex::new(Session::new(shared.clone())));
        let peer = Peer {
            shared: shared.clone(),
            session,
            token: random_nonce().into(),
            has_token: false,
            lacks_tls: socket.lacks_tls(),
        };
        Some((Ok(socket.with(peer)), (acceptor, shared)))
    })
}

impl Peer {
    pub fn of<T>(request: &Request<T>) -> Result<Self> {
        let peer = request.extensions().get::<Self>().cloned();
        peer.ok_or_else(|| Error::internal("a call has no socket"))
    }

    /// Lets a call in, before its body is read, if it has this socket's token or the password, or
    /// no password is set.
    pub fn admit(mut request: Request<()>) -> Result<Request<()>> {
        let mut peer = Self::of(&request)?;
        if peer.lacks_tls {
            return Err(tls_required("connect to grpc+tls://"));
        }
        if peer.shared.closed.is_cancelled() {
            return Err(crate::shutting_down());
        }
        let header = request.metadata().get("authorization").and_then(|value| value.to_str().ok());
        match header.and_then(|header| header.strip_prefix("Bearer ")) {
            Some(token) if token == &*peer.token => peer.has_token = true,
            Some(_) => {
                let message = "the token belongs to another connection; connect again";
                return Err(Code(*b"28000").error(message));
            }
            None => check_basic(peer.shared.password.as_ref(), header)?,
        }
        request.extensions_mut().insert(peer);
        Ok(request)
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

impl Connected for Socket<Peer> {
    type ConnectInfo = Peer;

    fn connect_info(&self) -> Peer {
        self.peer.clone()
    }
}
