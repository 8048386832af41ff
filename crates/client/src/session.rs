//! TLS as the driver wants it, with the channel binding that ties a login to its session.

use std::convert::Infallible;
use std::future::{Ready, ready};
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use tidemark_tls::{Connected, Connector, Protocol};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_postgres::Socket;
use tokio_postgres::tls::{ChannelBinding, MakeTlsConnect, TlsConnect, TlsStream};

pub struct Session<S> {
    stream: S,
    binding: Option<Vec<u8>>,
}

/// Starts a session when the driver asks for one.
pub struct Handshake {
    connector: Connector,
    host: String,
}

/// Tells the driver the binding of a session that has been started for it.
pub struct Established(pub Option<Vec<u8>>);

impl Handshake {
    pub fn new(connector: Connector) -> Self {
        Self { connector, host: String::new() }
    }
}

impl MakeTlsConnect<Socket> for Handshake {
    type Stream = Session<Connected<Socket>>;
    type TlsConnect = Self;
    type Error = Infallible;

    fn make_tls_connect(&mut self, host: &str) -> Result<Self, Infallible> {
        Ok(Self { connector: self.connector.clone(), host: host.into() })
    }
}

impl TlsConnect<Socket> for Handshake {
    type Stream = Session<Connected<Socket>>;
    type Error = io::Error;
    type Future = Pin<Box<dyn Future<Output = io::Result<Self::Stream>> + Send>>;

    fn connect(self, socket: Socket) -> Self::Future {
        Box::pin(async move {
            let stream = self.connector.connect(socket, &self.host, Protocol::Postgres).await?;
            Ok(Session { binding: Connector::channel_binding(&stream), stream })
        })
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> TlsConnect<S> for Established {
    type Stream = Session<S>;
    type Error = Infallible;
    type Future = Ready<Result<Session<S>, Infallible>>;

    fn connect(self, stream: S) -> Self::Future {
        ready(Ok(Session { stream, binding: self.0 }))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> TlsStream for Session<S> {
    fn channel_binding(&self) -> ChannelBinding {
        self.binding.clone().map_or_else(ChannelBinding::none, ChannelBinding::tls_server_end_point)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Session<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Session<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
