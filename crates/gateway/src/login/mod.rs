//! Who a client is, in any protocol.
//!
//! A name that is no role's, or that of a role which cannot log in, is given a made-up verifier.
//! Its login takes the same steps as any other, and ends as one with a wrong password does.

pub mod scram;

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use parking_lot::Mutex;
use ring::hmac;
use ring::rand::SystemRandom;
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::access::{RoleId, User, Verifier};
use tokio::sync::Semaphore;

use crate::Shared;
use crate::connection::offload;

/// So many passwords are hashed at a time, which bounds what strangers can make a node compute.
const MAX_HASHING: usize = 2;

pub struct Logins {
    /// Of `tidemark`, unless the node has no password.
    administrator: Option<Verifier>,
    /// Known only to this process.
    key: hmac::Key,
    /// A signature of each role's last right password. HTTP sends it with every request, and
    /// hashing it again would take longer than most queries.
    proven: Mutex<BTreeMap<RoleId, hmac::Tag>>,
    hashing: Semaphore,
}

/// What a client must prove to be let in under a name.
pub enum Challenge {
    None(User),
    /// Without a user, no password will do.
    Password(Verifier, Option<User>),
}

impl Logins {
    pub fn new(password: Option<&str>) -> Result<Self> {
        Ok(Self {
            administrator: password.map(scram::new_verifier).transpose()?,
            key: hmac::Key::new(hmac::HMAC_SHA256, &random_key()?),
            proven: Mutex::default(),
            hashing: Semaphore::new(MAX_HASHING),
        })
    }

    pub fn has_password(&self) -> bool {
        self.administrator.is_some()
    }

    async fn check(&self, verifier: Verifier, user: Option<User>, password: &str) -> Result<User> {
        let signed = [&verifier.stored_key, password.as_bytes()].concat();
        let known = user.as_ref().and_then(|user| self.proven.lock().get(&user.role).copied());
        if known.is_some_and(|tag| hmac::verify(&self.key, &signed, tag.as_ref()).is_ok()) {
            return user.ok_or_else(wrong_password);
        }
        let (_turn, password) = (self.hashing.acquire().await, password.to_owned());
        let is_right = offload(move || Ok(scram::accepts(&verifier, &password))).await?;
        let user = user.filter(|_| is_right).ok_or_else(wrong_password)?;
        self.proven.lock().insert(user.role, hmac::sign(&self.key, &signed));
        Ok(user)
    }
}

impl Shared {
    /// The administrator needs no catalog, and so can log in while the cluster is in trouble.
    pub async fn challenge(&self, name: &str) -> Result<Challenge> {
        let administrator = || match self.logins.administrator.clone() {
            Some(verifier) => Challenge::Password(verifier, Some(User::tidemark())),
            None => Challenge::None(User::tidemark()),
        };
        if name == User::TIDEMARK_NAME {
            return Ok(administrator());
        }
        let catalog = self.lease.catalog(&self.node).await?;
        if !self.logins.has_password() && !catalog.access.has_own_roles() {
            return Ok(administrator());
        }
        let decoy = scram::decoy(&catalog.access.decoy_key.unwrap_or_default(), name);
        let found = catalog.access.find(name).ok().filter(|(_, role)| role.can_login);
        Ok(match found.and_then(|(id, role)| Some((id, role.verifier.clone()?))) {
            Some((role, own)) => Challenge::Password(own, Some(User { role, name: name.into() })),
            None => Challenge::Password(decoy, None),
        })
    }

    /// The login of Flight and HTTP: an `Authorization` header. Its absence means `tidemark`.
    pub async fn log_in(&self, header: Option<&str>) -> Result<User> {
        let encoded = header.and_then(|header| header.strip_prefix("Basic ")).unwrap_or_default();
        let pair = STANDARD_NO_PAD.decode(encoded.trim_end_matches('=')).unwrap_or_default();
        let pair = String::from_utf8(pair).unwrap_or_default();
        let (name, password) = pair.split_once(':').unwrap_or((User::TIDEMARK_NAME, ""));
        match self.challenge(name).await? {
            Challenge::None(user) => Ok(user),
            Challenge::Password(verifier, user) => {
                self.logins.check(verifier, user, password).await
            }
        }
    }
}

pub fn random_key() -> Result<[u8; 32]> {
    Ok(ring::rand::generate(&SystemRandom::new()).map_err(Error::internal)?.expose())
}

pub fn wrong_password() -> Error {
    Code::INVALID_PASSWORD.error("password authentication failed")
}
