//! Encryption between nodes, with no certificate to manage.
//!
//! A listener shows a throwaway certificate, which proves nothing. The cluster's secret does: the
//! handshake's proofs cover a value that only the two ends of one TLS session share, so whoever
//! stands between two nodes can neither pass the proofs on nor make them.

use std::io;
use std::mem::MaybeUninit;
use std::sync::{Arc, LazyLock};

use rcgen::{CertificateParams, KeyPair};
use socket2::SockRef;
use tidemark_base::{Error, Result};
pub use tidemark_tls::FIRST_BYTE;
use tidemark_tls::{PROVIDER, Trust};
use tokio::net::TcpStream;
use tokio_rustls::rustls::crypto::CryptoProvider;
use tokio_rustls::rustls::crypto::ring::kx_group::X25519;
use tokio_rustls::rustls::pki_types::{PrivateKeyDer, ServerName};
use tokio_rustls::rustls::server::Acceptor;
use tokio_rustls::rustls::version::TLS13;
use tokio_rustls::rustls::{ClientConfig, ServerConfig};
use tokio_rustls::{LazyConfigAcceptor, TlsConnector};

pub type Stream = tokio_rustls::TlsStream<TcpStream>;
/// The same at both ends of a session, and in no other.
pub type Binding = [u8; 32];

const BINDING_LABEL: &[u8] = b"EXPORTER-Channel-Binding";

static LISTENER: LazyLock<Result<Arc<ServerConfig>>> = LazyLock::new(|| {
    // The default curve, P-384, signs too slowly for a leader that a whole fleet dials at once.
    let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).map_err(Error::internal)?;
    let certificate = CertificateParams::default().self_signed(&key).map_err(Error::internal)?;
    let key = PrivateKeyDer::Pkcs8(key.serialize_der().into());
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .and_then(|it| it.with_no_client_auth().with_single_cert(vec![certificate.into()], key))
        .map_err(Error::internal)?;
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config))
});

static CONNECTOR: LazyLock<Result<TlsConnector>> = LazyLock::new(|| {
    // A listener that is offered P-384 asks for it, at the price of a round trip and of milliseconds.
    let provider = CryptoProvider { kx_groups: vec![X25519], ..CryptoProvider::clone(&PROVIDER) };
    let builder = ClientConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[&TLS13])
        .map_err(Error::internal)?;
    let builder = builder.dangerous().with_custom_certificate_verifier(Arc::new(Trust::Anyone));
    Ok(Arc::new(builder.with_no_client_auth()).into())
});

pub async fn accept(stream: TcpStream) -> io::Result<Stream> {
    let start = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
    // Dialers that tire of waiting dial again. A listener that worked for those who have left
    // would keep the rest waiting just as long, and never catch up.
    if matches!(SockRef::from(&start.io).peek(&mut [MaybeUninit::uninit()]), Ok(0)) {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(start.into_stream(LISTENER.clone().map_err(io::Error::other)?).await?.into())
}

pub async fn connect(stream: TcpStream) -> io::Result<Stream> {
    let name = ServerName::from(stream.peer_addr()?.ip());
    Ok(CONNECTOR.clone().map_err(io::Error::other)?.connect(name, stream).await?.into())
}

pub fn binding(stream: &Stream) -> Result<Binding> {
    let output = Binding::default();
    match stream {
        Stream::Client(it) => it.get_ref().1.export_keying_material(output, BINDING_LABEL, None),
        Stream::Server(it) => it.get_ref().1.export_keying_material(output, BINDING_LABEL, None),
    }
    .map_err(Error::internal)
}

#[cfg(test)]
mod tests {
    use serde::{Deserialize, Serialize};
    use tidemark_base::{ClusterId, Code, NodeId};
    use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, copy_bidirectional};
    use tokio::net::TcpListener;
    use tokio_rustls::rustls::ClientConnection;

    use super::*;
    use crate::{Lane, Net, Request, Service};

    #[derive(Serialize, Deserialize)]
    struct Echo(String);

    impl Request for Echo {
        const SERVICE: Service = Service(1);
        const LANE: Lane = Lane::Raft;
        type Reply = String;
    }

    /// A node, and a listener to stand before it.
    async fn node_and_proxy() -> (Net, TcpListener, String) {
        let node = Net::bind("127.0.0.1:0", None, b"secret").await.unwrap();
        node.set_identity(ClusterId(1), NodeId(1));
        node.serve(|_, Echo(text)| async { Ok(text) });
        let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = proxy.local_addr().unwrap().to_string();
        (node, proxy, address)
    }

    #[tokio::test]
    async fn a_call_arrives_whole_and_cannot_be_read_on_the_way() {
        let ((node, proxy, address), mut seen) = (node_and_proxy().await, Vec::new());
        let tap = async {
            let (mut near_in, mut near_out) = proxy.accept().await.unwrap().0.into_split();
            let far = TcpStream::connect(node.address()).await.unwrap();
            let (mut far_in, mut far_out) = far.into_split();
            tokio::spawn(async move { copy(&mut far_in, &mut near_out).await });
            loop {
                let before = seen.len();
                near_in.read_buf(&mut seen).await.unwrap();
                far_out.write_all(&seen[before..]).await.unwrap();
            }
        };
        let (client, text) = (Net::client(b"secret"), "reading ".repeat(500_000));
        tokio::select! {
            reply = client.call_address(&address, Echo(text.clone())) => assert!(reply.unwrap() == text),
            () = tap => {}
        }
        assert!(seen.len() > text.len() && !seen.windows(8).any(|bytes| bytes == b"reading "));
    }

    #[tokio::test]
    async fn a_dialer_that_has_left_gets_no_handshake() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut dialer = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (config, mut hello) = (CONNECTOR.clone().unwrap().config().clone(), Vec::new());
        let session = ClientConnection::new(config, "node".try_into().unwrap());
        session.unwrap().write_tls(&mut hello).unwrap();
        dialer.write_all(&hello).await.unwrap();
        dialer.shutdown().await.unwrap();

        assert!(accept(listener.accept().await.unwrap().0).await.is_err());
        assert_eq!(dialer.read(&mut [0]).await.unwrap_or(0), 0);
    }

    #[tokio::test]
    async fn a_proof_cannot_be_passed_on_to_another_session() {
        let (node, proxy, address) = node_and_proxy().await;
        let far = TcpStream::connect(node.address()).await.unwrap();
        tokio::spawn(async move {
            let mut near = accept(proxy.accept().await?.0).await?;
            copy_bidirectional(&mut near, &mut connect(far).await?).await
        });
        let refusal = Net::client(b"secret").call_address(&address, Echo(String::new())).await;
        assert_eq!(refusal.unwrap_err().code, Code::INVALID_PASSWORD);
    }
}
