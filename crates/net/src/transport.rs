//! Where byte streams come from: TCP, or the simulated network.

use std::io;

use tidemark_base::{Code, Result};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::mpsc;

use crate::sim;

/// Every peer may dial at once when a node starts.
const BACKLOG: u32 = 4096;

pub type Reader<'a> = Box<dyn AsyncRead + Send + Unpin + 'a>;
pub type Writer<'a> = Box<dyn AsyncWrite + Send + Unpin + 'a>;

pub enum Stream {
    Tcp(TcpStream),
    Simulated { reader: Reader<'static>, writer: Writer<'static> },
}

impl Stream {
    fn tcp(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self::Tcp(stream))
    }

    pub fn halves(&mut self) -> (Reader<'_>, Writer<'_>) {
        match self {
            Self::Tcp(stream) => {
                let (reader, writer) = stream.split();
                (Box::new(reader), Box::new(writer))
            }
            Self::Simulated { reader, writer } => (Box::new(reader), Box::new(writer)),
        }
    }

    /// Has the current runtime watch the socket, in place of the one that accepted it.
    pub fn move_here(self) -> io::Result<Self> {
        match self {
            Self::Tcp(stream) => TcpStream::from_std(stream.into_std()?).map(Self::Tcp),
            simulated => Ok(simulated),
        }
    }
}

pub enum Dialer {
    Tcp,
    Simulated(sim::Network),
}

impl Dialer {
    pub async fn dial(&self, from: &str, to: &str) -> io::Result<Stream> {
        match self {
            Self::Tcp => Stream::tcp(TcpStream::connect(to).await?),
            Self::Simulated(network) => network.dial(from, to).await,
        }
    }
}

pub enum Listener {
    Tcp(TcpListener),
    Simulated(mpsc::Receiver<Stream>),
}

impl Listener {
    /// Returns the listener and the address that it got.
    pub async fn bind_tcp(listen: &str) -> Result<(Self, String)> {
        let bind = async {
            let address = tokio::net::lookup_host(listen).await?.next();
            let address = address.ok_or(io::ErrorKind::AddrNotAvailable)?;
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            let listener = socket.listen(BACKLOG)?;
            let bound = listener.local_addr()?.to_string();
            io::Result::Ok((Self::Tcp(listener), bound))
        };
        bind.await
            .map_err(|error| Code::IO_ERROR.error(format!("cannot listen on {listen}: {error}")))
    }

    pub async fn accept(&mut self) -> io::Result<Stream> {
        match self {
            Self::Tcp(listener) => Stream::tcp(listener.accept().await?.0),
            Self::Simulated(dialed) => {
                dialed.recv().await.ok_or(io::ErrorKind::NotConnected.into())
            }
        }
    }
}
