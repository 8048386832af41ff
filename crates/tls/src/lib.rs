//! Certificates, and what each end of a TLS session believes.
//!
//! | module | job |
//! |---|---|
//! | `authority` | the certificate authority that follows from a cluster's secret |
//! | `identity` | the certificate that a node shows its clients |
//! | `largest_curve` | keys and signatures on P-521 |
//! | `trust` | which certificates a client takes |

mod authority;
mod identity;
mod largest_curve;
mod strength;
mod trust;

use std::path::Path;
use std::sync::{Arc, LazyLock};

use anyhow::{Context, ensure};
use ring::digest;
use tokio_rustls::rustls::crypto::{self, CryptoProvider};
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use x509_certificate::{DigestAlgorithm, X509Certificate};

pub use authority::Authority;
pub use identity::{Accepted, Identity};
pub use strength::is_unguessable;
pub use trust::{Connected, Connector, Roots, Trust};

/// The first byte that a TLS client sends. No message in the clear begins with it, on any port.
pub const FIRST_BYTE: u8 = 0x16;

#[expect(
    deprecated,
    reason = "ring has no post-quantum key exchange, but is the one library in use"
)]
pub static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    use crypto::ring::kx_group::{SECP256R1, SECP384R1, X25519};
    // The library would begin with P-384, which takes each end over a millisecond.
    let kx_groups = vec![X25519, SECP256R1, SECP384R1];
    largest_curve::added_to(CryptoProvider { kx_groups, ..crypto::ring::default_provider() }).into()
});

/// What is spoken inside a client's session.
#[derive(Clone, Copy)]
pub enum Protocol {
    Postgres,
    Http,
    Grpc,
}

impl Protocol {
    /// For ALPN, which keeps a session that was meant for one port from being used on another.
    fn names(self) -> Vec<Vec<u8>> {
        let name = match self {
            Self::Postgres => "postgresql",
            Self::Http => "http/1.1",
            Self::Grpc => "h2",
        };
        vec![name.into()]
    }
}

/// What SCRAM ties a login to: `tls-server-end-point` of RFC 5929. A signature that names no hash,
/// such as Ed25519's, has none.
fn channel_binding(certificate: &CertificateDer) -> Option<Vec<u8>> {
    let parsed = X509Certificate::from_der(certificate).ok()?;
    let hash = match &*parsed.signature_algorithm_oid().to_string() {
        // The library does not know ECDSA with these.
        "1.2.840.10045.4.1" => DigestAlgorithm::Sha1,
        "1.2.840.10045.4.3.4" => DigestAlgorithm::Sha512,
        _ => parsed.signature_algorithm()?.digest_algorithm()?,
    };
    let hash = match hash {
        DigestAlgorithm::Sha1 | DigestAlgorithm::Sha256 => &digest::SHA256,
        DigestAlgorithm::Sha384 => &digest::SHA384,
        DigestAlgorithm::Sha512 => &digest::SHA512,
    };
    Some(digest::digest(hash, certificate).as_ref().to_vec())
}

fn read_certificates(path: &Path) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let read = CertificateDer::pem_file_iter(path).and_then(Iterator::collect);
    let certificates: Vec<_> = read.with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(!certificates.is_empty(), "{} holds no certificate in PEM form", path.display());
    Ok(certificates)
}
