//! Where byte streams come from: TCP, which is encrypted off loopback, or the simulated network.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::Duration;

use tidemark_base::{Code, Result};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::{sim, tls};

/// Every peer may dial at once when a node starts.
const BACKLOG: u32 = 4096;
const CONNECT_AGAIN_AFTER: Duration = Duration::from_millis(300);

pub type Reader<'a> = Box<dyn AsyncRead + Send + Unpin + 'a>;
pub type Writer<'a> = Box<dyn AsyncWrite + Send + Unpin + 'a>;

pub enum Stream {
    Tcp(TcpStream),
    Tls(Box<tls::Stream>),
    Simulated { reader: Reader<'static>, writer: Writer<'static> },
}

impl Stream {
    /// Takes an accepted connection into TLS, which only a dialer on loopback may do without.
    pub async fn secure(self) -> io::Result<Self> {
        let Self::Tcp(stream) = self else { return Ok(self) };
        let mut first = [0];
        if is_loopback(stream.peer_addr()?) {
            stream.peek(&mut first).await?;
            if first != [tls::FIRST_BYTE] {
                return Ok(Self::Tcp(stream));
            }
        }
        Ok(Self::Tls(tls::accept(stream).await?.into()))
    }

    /// What ties a proof to this connection, if it is encrypted.
    pub fn binding(&self) -> Result<Option<tls::Binding>> {
        let Self::Tls(stream) = self else { return Ok(None) };
        tls::binding(stream).map(Some)
    }

    pub fn halves(&mut self) -> (Reader<'_>, Writer<'_>) {
        match self {
            Self::Tcp(stream) => {
                let (reader, writer) = stream.split();
                (Box::new(reader), Box::new(writer))
            }
            Self::Tls(stream) => {
                let (reader, writer) = tokio::io::split(stream);
                (Box::new(reader), Box::new(writer))
            }
            Self::Simulated { reader, writer } => (Box::new(reader), Box::new(writer)),
        }
    }

    /// Has the current runtime watch the socket, in place of the one that accepted it.
    pub fn move_here(mut self) -> io::Result<Self> {
        let socket = match &mut self {
            Self::Tcp(stream) => stream,
            Self::Tls(stream) => stream.get_mut().0,
            Self::Simulated { .. } => return Ok(self),
        };
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        Ok(self)
    }
}

/// The kernel repeats a lost request to connect after 1 s, and then after 3. So that a partition's
/// end is seen sooner, fresh tries run beside the first, which stays in case the peer is just far.
async fn connect(to: &str) -> io::Result<TcpStream> {
    let addresses: Vec<_> = tokio::net::lookup_host(to).await?.collect();
    let fresh = async {
        sleep(CONNECT_AGAIN_AFTER).await;
        loop {
            let tried = timeout(CONNECT_AGAIN_AFTER, TcpStream::connect(&addresses[..])).await;
            if let Ok(ended) = tried {
                return ended;
            }
        }
    };
    tokio::select! {
        biased;
        first = TcpStream::connect(&addresses[..]) => first,
        later = fresh => later,
    }
}

fn tuned(stream: TcpStream) -> io::Result<TcpStream> {
    // Bytes that a partition swallowed are sent again at ever longer pauses, and hold up all that
    // follow long after it has healed. Neither end may be watching then, so the kernel must.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(Duration::from_secs(5)))?;
    #[cfg(target_os = "linux")]
    resend_sooner(&stream);
    stream.set_nodelay(true).map(|()| stream)
}

/// An epoch has thousands of messages, and waits for each one that is lost. The kernel would take
/// 200 ms to send it again. Those before Linux 6.15 refuse the option, and keep to that.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn resend_sooner(stream: &TcpStream) {
    use std::os::fd::AsRawFd;
    const TCP_RTO_MIN_US: libc::c_int = 45;
    // This is longer than a peer delays its acknowledgement.
    let least_us: libc::c_int = 50_000;
    let (value, length) = ((&raw const least_us).cast(), size_of_val(&least_us) as libc::socklen_t);
    // SAFETY: the socket is open, and the value has that length and outlives the call.
    unsafe {
        libc::setsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, length)
    };
}

fn is_loopback(address: SocketAddr) -> bool {
    address.ip().to_canonical().is_loopback()
}

pub enum Dialer {
    /// Only nodes that listen on loopback talk to each other in the clear. For any other, a port on
    /// loopback may be forwarded to another machine.
    Tcp {
        is_local: bool,
    },
    Simulated(sim::Network),
}

impl Dialer {
    pub fn beside(listener: SocketAddr) -> Self {
        Self::Tcp { is_local: is_loopback(listener) }
    }

    /// Calls `on_answer` after each round trip.
    pub async fn dial(&self, from: &str, to: &str, on_answer: impl Fn()) -> io::Result<Stream> {
        let is_local = match self {
            Self::Tcp { is_local } => *is_local,
            Self::Simulated(network) => return network.dial(from, to).await,
        };
        let stream = tuned(connect(to).await?)?;
        on_answer();
        if is_local && is_loopback(stream.peer_addr()?) {
            return Ok(Stream::Tcp(stream));
        }
        let stream = tls::connect(stream).await?;
        on_answer();
        Ok(Stream::Tls(stream.into()))
    }
}

pub enum Listener {
    Tcp(TcpListener),
    Simulated(mpsc::Receiver<Stream>),
}

impl Listener {
    /// Returns the listener and the address that it got.
    pub async fn bind_tcp(listen: &str) -> Result<(Self, SocketAddr)> {
        let bind = async {
            let address = tokio::net::lookup_host(listen).await?.next();
            let address = address.ok_or(io::ErrorKind::AddrNotAvailable)?;
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            let listener = socket.listen(BACKLOG)?;
            let bound = listener.local_addr()?;
            io::Result::Ok((Self::Tcp(listener), bound))
        };
        bind.await
            .map_err(|error| Code::IO_ERROR.error(format!("cannot listen on {listen}: {error}")))
    }

    pub async fn accept(&mut self) -> io::Result<Stream> {
        match self {
            Self::Tcp(listener) => tuned(listener.accept().await?.0).map(Stream::Tcp),
            Self::Simulated(dialed) => {
                dialed.recv().await.ok_or(io::ErrorKind::NotConnected.into())
            }
        }
    }
}
