//! Which certificates a client takes.

use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::client::danger::{
    HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier,
};
use tokio_rustls::rustls::client::{
    Resumption, verify_server_cert_signed_by_trust_anchor, verify_server_name,
};
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::rustls::{
    ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme, crypto,
};

use crate::{PROVIDER, Protocol, channel_binding, read_certificates};

pub type Connected<S> = tokio_rustls::client::TlsStream<S>;

/// In every case, the peer must hold its certificate's key.
#[derive(Debug)]
pub enum Trust {
    /// Something else must show who the peer is.
    Anyone,
    /// Whoever these vouch for, under any name.
    Issuer(Roots),
    /// Whoever these vouch for under the name that was dialed.
    IssuerAndName(Roots),
}

#[derive(Debug)]
pub struct Roots {
    store: RootCertStore,
    /// A server may show one of these itself, as with a self-signed certificate.
    pinned: Vec<CertificateDer<'static>>,
}

impl Roots {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let (mut store, pinned) = (RootCertStore::empty(), read_certificates(path)?);
        for certificate in &pinned {
            let added = store.add(certificate.clone());
            added.with_context(|| format!("{} holds a bad certificate", path.display()))?;
        }
        Ok(Self { store, pinned })
    }

    pub fn of_system() -> anyhow::Result<Self> {
        let mut store = RootCertStore::empty();
        store.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        ensure!(!store.is_empty(), "this system has no root certificates");
        Ok(Self { store, pinned: Vec::new() })
    }
}

#[derive(Clone)]
pub struct Connector(ClientConfig);

impl Connector {
    pub fn new(trust: Trust) -> anyhow::Result<Self> {
        let builder = ClientConfig::builder_with_provider(PROVIDER.clone());
        let builder = builder.with_safe_default_protocol_versions()?.dangerous();
        let mut config =
            builder.with_custom_certificate_verifier(Arc::new(trust)).with_no_client_auth();
        config.resumption = Resumption::disabled();
        Ok(Self(config))
    }

    pub async fn connect<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
        host: &str,
        protocol: Protocol,
    ) -> io::Result<Connected<S>> {
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let mut config = self.0.clone();
        config.alpn_protocols = protocol.names();
        TlsConnector::from(Arc::new(config)).connect(name, stream).await
    }

    pub fn channel_binding<S>(stream: &Connected<S>) -> Option<Vec<u8>> {
        channel_binding(stream.get_ref().1.peer_certificates()?.first()?)
    }
}

impl ServerCertVerifier for Trust {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        chain: &[CertificateDer],
        name: &ServerName,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if let Self::Issuer(Roots { store, pinned })
        | Self::IssuerAndName(Roots { store, pinned }) = self
        {
            let parsed = ParsedCertificate::try_from(shown)?;
            if !pinned.contains(shown) {
                let algorithms = PROVIDER.signature_verification_algorithms.all;
                verify_server_cert_signed_by_trust_anchor(&parsed, store, chain, now, algorithms)?;
            }
            if matches!(self, Self::IssuerAndName(_)) {
                verify_server_name(&parsed, name)?;
            }
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = &PROVIDER.signature_verification_algorithms;
        crypto::verify_tls12_signature(message, certificate, signed, algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = &PROVIDER.signature_verification_algorithms;
        crypto::verify_tls13_signature(message, certificate, signed, algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        PROVIDER.signature_verification_algorithms.supported_schemes()
    }
}
