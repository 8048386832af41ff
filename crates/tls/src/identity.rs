//! The certificate that a node shows its clients, with its key.

use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{Error, ServerConfig};
use x509_certificate::X509Certificate;

use crate::{PROVIDER, Protocol, channel_binding, read_certificates};

pub type Accepted = tokio_rustls::server::TlsStream<TcpStream>;

pub struct Identity {
    /// In the order of `Protocol`.
    acceptors: [TlsAcceptor; 3],
    binding: Option<Vec<u8>>,
    parsed: Option<X509Certificate>,
}

impl Identity {
    /// From files in PEM form. The node's certificate comes first, then any that vouch for it.
    pub fn read(certificates: &Path, key: &Path) -> anyhow::Result<Self> {
        let (chain, file) = (read_certificates(certificates)?, key.display());
        let key = match PrivateKeyDer::from_pem_file(key) {
            Err(pem::Error::NoItemsFound) => bail!("{file} holds no unencrypted key in PEM form"),
            read => read.with_context(|| format!("cannot read {file}"))?,
        };
        Self::new(chain, key)
            .with_context(|| format!("cannot use {} with {file}", certificates.display()))
    }

    pub(crate) fn new(
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> anyhow::Result<Self> {
        let binding = chain.first().and_then(channel_binding);
        let parsed = chain.first().and_then(|own| X509Certificate::from_der(own).ok());
        let builder = ServerConfig::builder_with_provider(PROVIDER.clone());
        let builder = builder.with_safe_default_protocol_versions()?.with_no_client_auth();
        let mut config = match builder.with_single_cert(chain, key) {
            Err(Error::InconsistentKeys(_)) => {
                bail!("the key is not that of the first certificate")
            }
            Err(error @ Error::InvalidCertificate(_)) => {
                bail!("the certificate must be of X.509 version 3, with a subjectAltName ({error})")
            }
            config => config?,
        };
        config.send_tls13_tickets = 0;
        let acceptors = [Protocol::Postgres, Protocol::Http, Protocol::Grpc].map(|protocol| {
            let mut config = config.clone();
            config.alpn_protocols = protocol.names();
            Arc::new(config).into()
        });
        Ok(Self { acceptors, binding, parsed })
    }

    /// Fails if clients would refuse it for its dates.
    pub fn check_dates(&self) -> anyhow::Result<()> {
        let Some(own) = self.parsed.as_ref().filter(|it| !it.time_constraints_valid(None)) else {
            return Ok(());
        };
        let (from, to) = (own.validity_not_before(), own.validity_not_after());
        bail!("the certificate is valid only from {from} to {to}")
    }

    pub async fn accept(&self, stream: TcpStream, protocol: Protocol) -> io::Result<Accepted> {
        self.acceptors[protocol as usize].accept(stream).await
    }

    pub fn channel_binding(&self) -> Option<&[u8]> {
        self.binding.as_deref()
    }
}
