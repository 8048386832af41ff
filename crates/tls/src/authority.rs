//! A certificate authority that every holder of a cluster's secret arrives at by itself.
//!
//! Nothing is stored, handed out or renewed: a node signs a new key of its own whenever it starts.
//! What follows from the secret here must never change, or clients' copies would stop matching.

use std::num::NonZero;

use anyhow::Context;
use p256::ecdsa::signature::Signer;
use p256::ecdsa::{DerSignature, SigningKey};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use ring::{digest, pbkdf2};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};

use crate::Identity;

/// Anyone who connects can try guesses of the secret against a certificate, so each is made dear.
const ROUNDS: NonZero<u32> = NonZero::new(600_000).expect("it is not zero");
const SALT: &[u8] = b"tidemark certificate authority 1";

pub struct Authority {
    issuer: Issuer<'static, Key>,
    certificate: CertificateDer<'static>,
}

/// `ring` cannot make a key from given bytes. These signatures are also the same every time, and so
/// is the authority's certificate.
struct Key {
    private: SigningKey,
    public: Vec<u8>,
}

impl Authority {
    pub fn of(secret: &[u8]) -> anyhow::Result<Self> {
        let mut seed = [0; 32];
        pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, ROUNDS, SALT, secret, &mut seed);
        // One seed in 2^32 is beyond the curve's order.
        let private = SigningKey::from_slice(&seed).ok().context("choose another secret")?;
        let public = private.verifying_key().to_encoded_point(false).as_bytes().to_vec();

        // A client that trusts several clusters finds the right authority by its name.
        let hash = digest::digest(&digest::SHA256, &public);
        let tag: String = hash.as_ref()[..4].iter().map(|byte| format!("{byte:02x}")).collect();
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, format!("Tidemark cluster {tag}"));
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let key = Key { private, public };
        let certificate = params.self_signed(&key)?.into();
        Ok(Self { issuer: Issuer::new(params, key), certificate })
    }

    /// The certificate that clients need to check the cluster's nodes.
    pub fn pem(&self) -> String {
        let unix = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
        pem::encode_config(&pem::Pem::new("CERTIFICATE", self.certificate.to_vec()), unix)
    }

    /// Whether a certificate can be for this host name or IP address.
    pub fn can_name(host: &str) -> bool {
        ServerName::try_from(host).is_ok()
    }

    /// A new key, with a certificate for these host names and IP addresses.
    pub fn issue(&self, names: Vec<String>) -> anyhow::Result<Identity> {
        let mut params = CertificateParams::new(names)?;
        params.distinguished_name.push(DnType::CommonName, "Tidemark node");
        params.is_ca = IsCa::ExplicitNoCa;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        params.use_authority_key_identifier_extension = true;
        // With the library's own choice, P-384, a handshake would cost several times as much.
        let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let chain = vec![params.signed_by(&key, &self.issuer)?.into()];
        Identity::new(chain, PrivateKeyDer::Pkcs8(key.serialize_der().into()))
    }
}

impl rcgen::PublicKeyData for Key {
    fn der_bytes(&self) -> &[u8] {
        &self.public
    }

    fn algorithm(&self) -> &'static rcgen::SignatureAlgorithm {
        &rcgen::PKCS_ECDSA_P256_SHA256
    }
}

impl rcgen::SigningKey for Key {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        let signature: DerSignature = self.private.sign(message);
        Ok(signature.as_bytes().to_vec())
    }
}

#[cfg(test)]
mod tests {
    use x509_certificate::X509Certificate;

    use super::*;

    /// The name holds a hash of the key. The expected one comes from Python and OpenSSL.
    #[test]
    fn a_secret_gives_the_same_authority_in_every_version() {
        let [first, second] = [(); 2].map(|()| Authority::of(b"a secret that is long enough"));
        let pem = first.unwrap().pem();
        assert_eq!(pem, second.unwrap().pem());
        let name = X509Certificate::from_pem(pem).unwrap().subject_common_name();
        assert_eq!(name.unwrap(), "Tidemark cluster 65b587e8");
    }
}
