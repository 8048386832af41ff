//! What is kept of the clients' password: enough to check it, in any protocol.

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use pgwire::api::auth::Password;
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, gen_salted_password, random_nonce};
use ring::hmac;
use tidemark_base::{Code, Error, Result};

pub struct Verifier {
    pub salted: Password,
    key: hmac::Key,
    tag: hmac::Tag,
}

impl Verifier {
    pub fn new(password: &str) -> Self {
        let salt = random_nonce().into_bytes();
        let salted = gen_salted_password(password, &salt, SCRAM_ITERATIONS);
        let key = hmac::Key::new(hmac::HMAC_SHA256, random_nonce().as_bytes());
        let tag = hmac::sign(&key, password.as_bytes());
        Self { salted: Password::new(Some(salt), salted), key, tag }
    }

    /// Checks a password that was sent as it is, in constant time.
    fn accepts(&self, password: &[u8]) -> bool {
        hmac::verify(&self.key, password, self.tag.as_ref()).is_ok()
    }
}

/// The login of Flight and HTTP: an `Authorization` header. Without a password, anyone gets in.
pub fn check_basic(verifier: Option<&Verifier>, header: Option<&str>) -> Result<()> {
    let Some(verifier) = verifier else { return Ok(()) };
    let encoded = header.and_then(|header| header.strip_prefix("Basic ")).unwrap_or_default();
    let pair = STANDARD_NO_PAD.decode(encoded.trim_end_matches('=')).unwrap_or_default();
    let password = pair.splitn(2, |&byte| byte == b':').nth(1);
    password.filter(|password| verifier.accepts(password)).map(drop).ok_or_else(wrong_password)
}

pub fn wrong_password() -> Error {
    Code::INVALID_PASSWORD.error("password authentication failed")
}
