//! The server's side of SCRAM-SHA-256, as RFC 5802 and RFC 7677 define it.
//!
//! `pgwire` has one too, but it needs the salted password, which is as good as the password itself
//! to whoever reads the catalog or a backup, and which psql's `\password` does not send.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, gen_salted_password, random_nonce};
use ring::digest::{SHA256, digest};
use ring::hmac;
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::access::Verifier;

use super::{random_key, wrong_password};

pub const MECHANISM: &str = "SCRAM-SHA-256";
/// The same, bound to the server's certificate.
pub const BOUND_MECHANISM: &str = "SCRAM-SHA-256-PLUS";
/// As in PostgreSQL, so that a made-up salt looks like one from psql.
const SALT_BYTES: usize = 16;
/// A login over HTTP or Flight costs the node this many rounds.
const MAX_ITERATIONS: u32 = 100_000;

fn sign(key: &[u8], message: &[u8]) -> [u8; 32] {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message);
    tag.as_ref().try_into().expect("SHA-256 has 32 bytes")
}

fn hash(bytes: &[u8]) -> [u8; 32] {
    digest(&SHA256, bytes).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

/// Takes the same time wherever they differ.
fn are_equal(left: &[u8; 32], right: &[u8; 32]) -> bool {
    let key = hmac::Key::new(hmac::HMAC_SHA256, &[]);
    hmac::verify(&key, left, hmac::sign(&key, right).as_ref()).is_ok()
}

fn derive(password: &str, salt: &[u8], iterations: u32) -> Verifier {
    let salted = gen_salted_password(password, salt, iterations as usize);
    let (stored_key, server_key) =
        (hash(&sign(&salted, b"Client Key")), sign(&salted, b"Server Key"));
    Verifier { iterations, salt: salt.into(), stored_key, server_key }
}

pub fn new_verifier(password: &str) -> Result<Verifier> {
    Ok(derive(password, &random_key()?[..SALT_BYTES], SCRAM_ITERATIONS as u32))
}

/// A verifier that no password matches, and that is the same for a name on every node.
pub fn decoy(key: &[u8], name: &str) -> Verifier {
    let salt = sign(key, name.as_bytes())[..SALT_BYTES].into();
    Verifier { iterations: SCRAM_ITERATIONS as u32, salt, stored_key: [0; 32], server_key: [0; 32] }
}

pub fn accepts(verifier: &Verifier, password: &str) -> bool {
    let given = derive(password, &verifier.salt, verifier.iterations);
    are_equal(&given.stored_key, &verifier.stored_key)
}

/// The verifier for what follows `PASSWORD`: a password, or a verifier in PostgreSQL's form.
pub fn verifier_for(text: &str) -> Result<Verifier> {
    let is_hex = |digits: &str| digits.bytes().all(|digit| digit.is_ascii_hexdigit());
    if text.strip_prefix("md5").is_some_and(|digits| digits.len() == 32 && is_hex(digits)) {
        return Err(Error::unsupported("a password that is hashed with MD5"));
    }
    let Some(fields) = text.strip_prefix("SCRAM-SHA-256$") else { return new_verifier(text) };
    parse_verifier(fields).ok_or_else(|| {
        let message = format!("the verifier is malformed, or has over {MAX_ITERATIONS} iterations");
        Code::INVALID_PARAMETER.error(message)
    })
}

/// Reads `iterations:salt$stored key:server key`.
fn parse_verifier(fields: &str) -> Option<Verifier> {
    let (salting, keys) = fields.split_once('$')?;
    let ((iterations, salt), (stored, server)) = (salting.split_once(':')?, keys.split_once(':')?);
    Some(Verifier {
        iterations: iterations.parse().ok().filter(|n| (1..=MAX_ITERATIONS).contains(n))?,
        salt: STANDARD.decode(salt).ok().filter(|salt| !salt.is_empty())?,
        stored_key: decode_key(stored)?,
        server_key: decode_key(server)?,
    })
}

fn decode_key(text: &str) -> Option<[u8; 32]> {
    STANDARD.decode(text).ok()?.try_into().ok()
}

/// A login between the server's challenge and the client's proof.
pub struct Exchange {
    verifier: Verifier,
    pub challenge: String,
    /// The client's first message, without its header.
    opening: String,
    /// How its last message must begin: with that header, the channel and both nonces.
    expected: String,
}

impl Exchange {
    /// `channel` is the hash of the server's certificate, if the bound mechanism was offered.
    pub fn start(
        verifier: Verifier,
        mechanism: &str,
        first: &[u8],
        channel: Option<&[u8]>,
    ) -> Result<Self> {
        let first = str::from_utf8(first).map_err(|_| malformed())?;
        let (flag, opening) = first.split_once(",,").ok_or_else(malformed)?;
        let channel = match (mechanism, flag, channel) {
            (BOUND_MECHANISM, "p=tls-server-end-point", Some(channel)) => channel,
            // "y" says that no binding was offered. If one was, someone has removed the offer.
            (MECHANISM, "n", _) | (MECHANISM, "y", None) => &[],
            _ => return Err(malformed()),
        };
        // The user's name is the one that the connection began with.
        let nonce = opening.strip_prefix("n=").and_then(|rest| rest.split(',').nth(1));
        let nonce = nonce.filter(|nonce| nonce.starts_with("r=")).ok_or_else(malformed)?;
        let (own_nonce, salt) = (random_nonce(), STANDARD.encode(&verifier.salt));
        let binding = STANDARD.encode([flag.as_bytes(), b",,", channel].concat());
        Ok(Self {
            challenge: format!("{nonce}{own_nonce},s={salt},i={}", verifier.iterations),
            expected: format!("c={binding},{nonce}{own_nonce},"),
            opening: opening.into(),
            verifier,
        })
    }

    /// Checks the client's proof, and gives the server's.
    pub fn finish(self, last: &[u8]) -> Result<String> {
        let last = str::from_utf8(last).ok().filter(|last| last.starts_with(&self.expected));
        let (answer, proof) = last.and_then(|it| it.rsplit_once(",p=")).ok_or_else(malformed)?;
        let proof = decode_key(proof).ok_or_else(malformed)?;
        let Self { verifier, opening, challenge, .. } = self;
        let transcript = format!("{opening},{challenge},{answer}").into_bytes();
        let mask = sign(&verifier.stored_key, &transcript);
        let client_key: [u8; 32] = std::array::from_fn(|index| proof[index] ^ mask[index]);
        if !are_equal(&hash(&client_key), &verifier.stored_key) {
            return Err(wrong_password());
        }
        Ok(format!("v={}", STANDARD.encode(sign(&verifier.server_key, &transcript))))
    }
}

fn malformed() -> Error {
    Code::PROTOCOL_VIOLATION.error("malformed SCRAM message, or one for another channel")
}

#[cfg(test)]
mod tests {
    use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};

    use super::*;

    /// A whole login by an independent client, which also checks the server's proof.
    fn log_in(password: &str, seen: ChannelBinding, channel: Option<&[u8]>) -> Result<()> {
        let stored = postgres_protocol::password::scram_sha_256("tïde".as_bytes());
        let mut client = ScramSha256::new(password.as_bytes(), seen);
        let mechanism =
            if client.message().starts_with(b"p") { BOUND_MECHANISM } else { MECHANISM };
        let exchange =
            Exchange::start(verifier_for(&stored)?, mechanism, client.message(), channel)?;
        client.update(exchange.challenge.as_bytes())?;
        let proof = exchange.finish(client.message())?;
        Ok(client.finish(proof.as_bytes())?)
    }

    #[test]
    fn only_the_password_on_the_same_channel_logs_in() {
        let bound = |hash: &[u8]| ChannelBinding::tls_server_end_point(hash.into());
        let (own, violation) = (Some(&b"own"[..]), Err(Code::PROTOCOL_VIOLATION));
        for (password, seen, channel, outcome) in [
            ("tïde", ChannelBinding::unsupported(), None, Ok(())),
            ("tïde", ChannelBinding::unsupported(), own, Ok(())),
            ("tïde", ChannelBinding::unrequested(), None, Ok(())),
            ("tïde", bound(b"own"), own, Ok(())),
            ("ebb", bound(b"own"), own, Err(Code::INVALID_PASSWORD)),
            ("tïde", ChannelBinding::unrequested(), own, violation),
            ("tïde", bound(b"other"), own, violation),
            ("tïde", bound(b"own"), None, violation),
        ] {
            assert_eq!(log_in(password, seen, channel).map_err(|error| error.code), outcome);
        }
    }

    #[test]
    fn a_proof_is_good_for_one_exchange() {
        let mut client = ScramSha256::new(b"tide", ChannelBinding::unsupported());
        let verifier = new_verifier("tide").unwrap();
        let start =
            || Exchange::start(verifier.clone(), MECHANISM, client.message(), None).unwrap();
        let (first, second) = (start(), start());
        client.update(first.challenge.as_bytes()).unwrap();
        assert!(first.finish(client.message()).is_ok());
        assert!(second.finish(client.message()).is_err());
    }
}
