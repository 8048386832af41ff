//! Connecting to a node. What its SQL address says of TLS also holds for its other ports.

use anyhow::{Context, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use tidemark_tls::{Connected, Connector, Protocol};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::config::{Host, SslMode, SslNegotiation};
use tokio_postgres::{Client, Config, Connection, NoTls, Socket};
use tokio_util::either::Either;

use crate::DEFAULT_USER;
use crate::session::{Established, Handshake, Session};

const MAX_RESPONSE_BYTES: u64 = 16 << 20;
const DEFAULT_PORT: u16 = 5432;
/// Its length, and the code that stands where a version would.
const TLS_REQUEST: [u8; 8] = [0, 0, 0, 8, 4, 210, 22, 47];

pub type Stream = Either<TcpStream, Box<Connected<TcpStream>>>;
/// Must be polled for its client to get anything done.
pub type Driver = Connection<Socket, Session<Connected<Socket>>>;

/// A node's SQL address, with how to log in there and how to tell that it is the node.
#[derive(Clone)]
pub struct Server {
    pub(crate) config: Config,
    pub(crate) connector: Connector,
}

impl Server {
    pub fn user(&self) -> &str {
        self.config.get_user().unwrap_or(DEFAULT_USER)
    }

    pub fn password(&self) -> Option<&[u8]> {
        self.config.get_password()
    }

    /// The same node, for another user.
    pub fn with_login(mut self, user: &str, password: &str) -> Self {
        self.config.user(user).password(password);
        self
    }

    pub async fn connect(&self) -> Result<(Client, Driver), tokio_postgres::Error> {
        self.config.connect(Handshake::new(self.connector.clone())).await
    }

    /// Logs in at the first host, for a caller that goes on with messages of its own.
    pub async fn connect_bare(&self) -> anyhow::Result<Stream> {
        let Some(Host::Tcp(host)) = self.config.get_hosts().first() else {
            bail!("the URL names no TCP host");
        };
        let port = self.config.get_ports().first().copied().unwrap_or(DEFAULT_PORT);
        let (mut stream, mut config) = (dial(host, port).await?, self.config.clone());
        let mode = config.get_ssl_mode();
        if mode != SslMode::Disable {
            stream.write_all(&TLS_REQUEST).await?;
            if stream.read_u8().await? == b'S' {
                let mut stream = self.connector.connect(stream, host, Protocol::Postgres).await?;
                let established = Established(Connector::channel_binding(&stream));
                config.ssl_mode(SslMode::Require).ssl_negotiation(SslNegotiation::Direct);
                drop(config.connect_raw(&mut stream, established).await?);
                return Ok(Either::Right(stream.into()));
            }
            ensure!(mode != SslMode::Require, "the server does not support TLS");
        }
        drop(config.connect_raw(&mut stream, NoTls).await?);
        Ok(Either::Left(stream))
    }

    /// Opens a socket to a URL of `http`, `https`, `grpc` or `grpc+tls`, with this address's trust.
    pub async fn open(&self, url: &str) -> anyhow::Result<Stream> {
        let (scheme, authority) = split_url(url);
        let protocol = match scheme {
            "http" | "grpc" => None,
            "https" => Some(Protocol::Http),
            "grpc+tls" => Some(Protocol::Grpc),
            _ => bail!("{url} is not a URL of HTTP or Flight"),
        };
        let (host, port) =
            authority.rsplit_once(':').with_context(|| format!("{url} has no port"))?;
        let host = host.trim_matches(['[', ']']);
        let stream = dial(host, port.parse().with_context(|| format!("{url} has a bad port"))?);
        let stream = stream.await?;
        Ok(match protocol {
            None => Either::Left(stream),
            Some(it) => Either::Right(self.connector.connect(stream, host, it).await?.into()),
        })
    }

    /// The body of a `GET` that succeeds.
    pub async fn get(&self, url: &str, path: &str) -> anyhow::Result<String> {
        self.get_with(url, path, "").await
    }

    /// The same, for a page that needs a login. This sends the password itself.
    pub async fn get_as_user(&self, url: &str, path: &str) -> anyhow::Result<String> {
        let login = [self.user().as_bytes(), self.password().unwrap_or_default()].join(&b':');
        let header = format!("Authorization: Basic {}\r\n", BASE64_STANDARD.encode(login));
        self.get_with(url, path, &header).await
    }

    async fn get_with(&self, url: &str, path: &str, headers: &str) -> anyhow::Result<String> {
        let (mut stream, mut response) = (self.open(url).await?, String::new());
        let request = format!("GET {path} HTTP/1.0\r\nHost: {}\r\n{headers}\r\n", split_url(url).1);
        stream.write_all(request.as_bytes()).await?;
        stream.flush().await?;
        stream.take(MAX_RESPONSE_BYTES).read_to_string(&mut response).await?;
        let (head, body) = response.split_once("\r\n\r\n").context("no HTTP response")?;
        ensure!(head.split(' ').nth(1) == Some("200"), "{url} answers {path} with {body}");
        Ok(body.to_owned())
    }
}

/// A URL's scheme, which is `http` if it has none, and its `HOST:PORT`.
fn split_url(url: &str) -> (&str, &str) {
    let (scheme, rest) = url.split_once("://").unwrap_or(("http", url));
    (scheme, rest.split_once('/').map_or(rest, |(authority, _)| authority))
}

async fn dial(host: &str, port: u16) -> std::io::Result<TcpStream> {
    let stream = TcpStream::connect((host, port)).await?;
    stream.set_nodelay(true).map(|()| stream)
}
