//! Listening for clients, a bound on their sockets, and the start of TLS.
//!
//! A port that runs out of sockets closes the one that has waited longest for its client to log in or
//! to send a request, so that silent strangers cannot keep anyone out.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::RwLock;
use tidemark_base::{Code, Error, Result};
use tidemark_tls::{Accepted, FIRST_BYTE, Identity, Protocol};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::idle::Deadline;

/// How many connections may wait to be accepted. All clients of a failed node come at once.
const MAX_BACKLOG: u32 = 4096;
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);
/// A client has this long to log in, however many others are waiting.
const LEAST_TIME_TO_LOG_IN: Duration = Duration::from_secs(2);
const MAKE_ROOM_EVERY: Duration = Duration::from_millis(20);

/// Every port offers TLS, and those that are not on loopback refuse clients without it.
#[derive(Clone)]
pub struct Tls {
    identity: Arc<RwLock<Arc<Identity>>>,
    is_required_on_loopback: bool,
}

impl Tls {
    pub fn new(identity: Identity, is_required_on_loopback: bool) -> Self {
        Self { identity: Arc::new(RwLock::new(identity.into())), is_required_on_loopback }
    }

    /// Open connections go on as they are.
    pub fn replace(&self, identity: Identity) {
        *self.identity.write() = identity.into();
    }
}

pub async fn bind(address: &str, purpose: &str) -> Result<TcpListener> {
    let listen = async {
        let address = lookup_host(address).await?.next().ok_or(io::ErrorKind::NotFound)?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.set_keepalive(true)?;
        socket.bind(address)?;
        socket.listen(MAX_BACKLOG)
    };
    let explain = |error| format!("cannot listen for {purpose} on {address}: {error}");
    listen.await.map_err(|error| Code::IO_ERROR.error(explain(error)))
}

pub struct Acceptor {
    listener: TcpListener,
    places: Arc<Semaphore>,
    protocol: Protocol,
    tls: Option<Tls>,
    needs_tls: bool,
    /// Each has a task, so that a slow client holds up no other.
    starting: JoinSet<Option<Socket>>,
    /// Of every open socket, and of some that have closed.
    deadlines: Vec<Deadline>,
}

/// A client's socket.
pub struct Socket {
    stream: Stream,
    identity: Option<Arc<Identity>>,
    needs_tls: bool,
    pub address: SocketAddr,
    pub deadline: Deadline,
    _place: OwnedSemaphorePermit,
}

enum Stream {
    Plain(TcpStream),
    Tls(Box<Accepted>),
    /// A handshake has taken the socket, and not given it back.
    Lost,
}

impl Acceptor {
    pub fn new(
        listener: TcpListener,
        max_sockets: usize,
        protocol: Protocol,
        tls: Option<Tls>,
    ) -> Self {
        // The client's address does not count, as a port on loopback may be forwarded.
        let is_loopback = listener.local_addr().is_ok_and(|at| at.ip().is_loopback());
        let needs_tls = tls.as_ref().is_some_and(|tls| tls.is_required_on_loopback || !is_loopback);
        let places = Arc::new(Semaphore::new(max_sockets));
        let (starting, deadlines) = Default::default();
        Self { listener, places, protocol, tls, needs_tls, starting, deadlines }
    }

    /// The next socket, past its handshake if the client begins with one. Dropping the future loses
    /// nothing.
    pub async fn next(&mut self) -> Socket {
        loop {
            let (stream, address, _place) = tokio::select! {
                accepted = accept(&self.listener, &self.places, &self.deadlines) => accepted,
                Some(started) = self.starting.join_next() => match started {
                    Ok(Some(socket)) => return socket,
                    Ok(None) | Err(_) => continue,
                },
            };
            let identity = self.tls.as_ref().map(|tls| tls.identity.read().clone());
            let (stream, needs_tls) = (Stream::Plain(stream), self.needs_tls);
            let deadline = Deadline::new();
            if self.deadlines.len() == self.deadlines.capacity() {
                self.deadlines.retain(Deadline::is_shared);
                self.deadlines.reserve(self.deadlines.len());
            }
            self.deadlines.push(deadline.clone());
            let socket = Socket { stream, identity, needs_tls, address, deadline, _place };
            if !socket.can_start_tls() {
                return socket;
            }
            let (passed, start) = (socket.deadline.passed(), socket.follow_client(self.protocol));
            self.starting.spawn(async {
                tokio::select! {
                    started = start => started.ok(),
                    () = passed => None,
                }
            });
        }
    }
}

/// The next connection, once there is a place for it.
async fn accept(
    listener: &TcpListener,
    places: &Arc<Semaphore>,
    deadlines: &[Deadline],
) -> (TcpStream, SocketAddr, OwnedSemaphorePermit) {
    let place = loop {
        if places.available_permits() == 0 {
            make_room(deadlines);
        }
        if let Ok(place) = timeout(MAKE_ROOM_EVERY, places.clone().acquire_owned()).await {
            break place.expect("it is never closed");
        }
    };
    loop {
        match listener.accept().await {
            Ok((stream, address)) => {
                let _ = stream.set_nodelay(true);
                return (
                    stream,
                    SocketAddr::new(address.ip().to_canonical(), address.port()),
                    place,
                );
            }
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        tokio::time::sleep(PAUSE_AFTER_ERROR).await;
    }
}

fn make_room(deadlines: &[Deadline]) {
    let open = deadlines.iter().filter(|deadline| deadline.is_shared());
    let waiting = open.filter_map(|deadline| Some((deadline.used()?, deadline)));
    if let Some((used, longest)) = waiting.max_by_key(|(used, _)| *used)
        && used >= LEAST_TIME_TO_LOG_IN
    {
        longest.set(Duration::ZERO);
    }
}

impl Socket {
    async fn follow_client(mut self, protocol: Protocol) -> io::Result<Self> {
        let mut first = [0];
        if let Stream::Plain(stream) = &self.stream {
            stream.peek(&mut first).await?;
        }
        if first == [FIRST_BYTE] {
            self.start_tls(protocol).await?;
        }
        Ok(self)
    }

    pub fn can_start_tls(&self) -> bool {
        self.identity.is_some() && matches!(self.stream, Stream::Plain(_))
    }

    /// If this fails or is dropped, the socket is closed.
    pub async fn start_tls(&mut self, protocol: Protocol) -> io::Result<()> {
        let stream = std::mem::replace(&mut self.stream, Stream::Lost);
        let (Stream::Plain(stream), Some(identity)) = (stream, &self.identity) else {
            return Err(io::ErrorKind::Unsupported.into());
        };
        let accepted = identity.accept(stream, protocol).await;
        let accepted = accepted.inspect_err(|error| tracing::debug!(%error, "a handshake failed"));
        self.stream = Stream::Tls(accepted?.into());
        Ok(())
    }

    /// Whether the client speaks in the clear where it must not. It is still told why it is refused.
    pub fn lacks_tls(&self) -> bool {
        self.needs_tls && !matches!(self.stream, Stream::Tls(_))
    }

    pub fn channel_binding(&self) -> Option<&[u8]> {
        self.identity.as_ref().filter(|_| matches!(self.stream, Stream::Tls(_)))?.channel_binding()
    }

    /// Has another runtime watch the socket.
    pub fn move_to(&mut self, runtime: &Handle) -> io::Result<()> {
        let socket = match &mut self.stream {
            Stream::Plain(stream) => stream,
            Stream::Tls(stream) => stream.get_mut().0,
            Stream::Lost => return Ok(()),
        };
        let _entered = runtime.enter();
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }
}

/// The refusal of a client in the clear, with what it should do.
pub fn tls_required(advice: &str) -> Error {
    Code(*b"28000").error(format!("this port requires TLS: {advice}"))
}

trait Duplex: AsyncRead + AsyncWrite + Unpin {}

impl<T: AsyncRead + AsyncWrite + Unpin> Duplex for T {}

impl Stream {
    fn open(&mut self) -> io::Result<Pin<&mut dyn Duplex>> {
        match self {
            Self::Plain(stream) => Ok(Pin::new(stream)),
            Self::Tls(stream) => Ok(Pin::new(&mut **stream)),
            Self::Lost => Err(io::ErrorKind::NotConnected.into()),
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.stream.open()?.poll_read(cx, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.stream.open()?.poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.stream.open()?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.stream.open()?.poll_shutdown(cx)
    }
}
