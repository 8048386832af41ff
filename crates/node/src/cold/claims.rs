//! How a node learns that no other runs from a copy of its folder, before any object is deleted.
//!
//! Each folder has an object of its own in each store, and keeps writing new random tokens to it.
//! A token is saved in the folder first. So one that the folder lacks was written from a copy, and
//! the cluster that finds it gives up deleting. After a start a node only reads for a while, so
//! that of two it is the one already running that goes on. One that runs and is overtaken all the
//! same, as it could not reach the store, stops the other too.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, GroupId, Result, codec, env, fs};
use tidemark_catalog::ColdChange;
use tokio::time::{Instant, sleep};

use super::place::{self, Standing};
use crate::{Node, stamp};

pub(super) const FILE: &str = "claims";
const LOOK_EVERY: Duration = Duration::from_millis(500);
const RENEW_EVERY: Duration = Duration::from_secs(10);
/// After a start, a claim is read this many times before it is written.
const QUIET_ROUNDS: u32 = 2;
/// A write that has timed out may still land after later ones.
const TOKENS_KEPT: usize = 32;
/// A token that no folder has.
const CONTESTED: &[u8] = b"contested\n";

/// What a folder remembers of its object in one store.
#[derive(Clone, Serialize, Deserialize)]
struct Claim {
    name: u64,
    tokens: Vec<Vec<u8>>,
    /// A write has begun and may not have ended, so the object may be missing or empty.
    is_writing: bool,
}

type Saved = BTreeMap<String, Claim>;

pub(crate) struct Claims {
    dir: PathBuf,
    /// Tells this process from one that runs from a copy of its folder.
    pub(super) process: u64,
    standing: Mutex<Standing>,
    /// For each store in which this folder has a claim, how many rounds have found it untouched.
    rounds: Mutex<BTreeMap<String, u32>>,
}

impl Claims {
    pub(crate) fn new(dir: PathBuf) -> Self {
        let standing = Mutex::new(Standing::Displaced);
        Self { dir, process: env::random(), standing, rounds: Mutex::default() }
    }

    pub(crate) fn judge_folder(&self) -> io::Result<()> {
        place::standing(&self.dir).map(|standing| *self.standing.lock() = standing)
    }

    pub(super) fn standing(&self) -> Standing {
        *self.standing.lock()
    }

    /// Whether a copy of this folder, made from now on, would have a claim to check.
    pub(super) fn is_saved(&self, store: &str) -> bool {
        self.rounds.lock().contains_key(store)
    }

    /// Whether the claim is new, or a token of this process has stood for a whole round.
    pub(super) fn is_proven(&self, store: &str) -> bool {
        self.rounds.lock().get(store).is_some_and(|rounds| *rounds > QUIET_ROUNDS + 1)
    }
}

impl Node {
    fn claim_url(&self, store: &str, claim: &Claim) -> Result<String> {
        Ok(format!("{}claims/{:016x}", self.own_folder(store)?, claim.name))
    }

    /// Reads the claim now, for this process may have been frozen, or copied with its memory.
    pub(super) async fn is_claim_intact(&self, store: &str) -> Result<bool> {
        let dir = self.claims.dir.clone();
        let saved = env::blocking(move || load(&dir)).await?.unwrap_or_default();
        let Some(claim) = saved.get(store) else { return Ok(false) };
        let seen = self.replicas.cache.stores.get(&self.claim_url(store, claim)?).await?;
        Ok(claim.tokens.contains(&seen.into()))
    }
}

pub(super) fn are_in(dir: &Path) -> bool {
    dir.join(FILE).exists() && !matches!(load(dir), Ok(Some(saved)) if saved.is_empty())
}

/// Leaves a copied folder's claims to its original.
pub(crate) fn forget_claims(dir: &Path) -> io::Result<()> {
    place::forget(dir)?;
    save(dir, &Saved::new())
}

fn save(dir: &Path, saved: &Saved) -> io::Result<()> {
    fs::write_atomically(&dir.join(FILE), &codec::encode(saved))
}

/// Gives nothing for a folder that is known as a copy, or whose claims are damaged.
fn load(dir: &Path) -> io::Result<Option<Saved>> {
    match std::fs::read(dir.join(FILE)) {
        _ if stamp::was_accepted(dir) => Ok(None),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Some(Saved::new())),
        contents => Ok(codec::decode(&contents?).ok()),
    }
}

pub(crate) async fn keep_claiming(node: Weak<Node>, dir: PathBuf) {
    let mut claimant = Claimant { dir, saved: Saved::new(), tried_at: BTreeMap::new() };
    loop {
        sleep(LOOK_EVERY).await;
        let Some(node) = node.upgrade() else { return };
        if let Err(error) = claimant.look(&node).await {
            tracing::debug!(%error, "the claims to cold objects are put off");
        }
    }
}

struct Claimant {
    dir: PathBuf,
    saved: Saved,
    tried_at: BTreeMap<String, Instant>,
}

impl Claimant {
    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let dir = self.dir.clone();
        Ok(env::blocking(move || work(&dir)).await?)
    }

    async fn look(&mut self, node: &Arc<Node>) -> Result<()> {
        let Some(saved) = self.on_disk(load).await? else { return self.disown(node).await };
        self.saved = saved;
        let current = node.cluster()?.known().borrow().current.clone();
        let owned = current.map(|it| it.0.catalog.cold.owned.clone()).unwrap_or_default();
        match node.claims.standing() {
            Standing::InPlace => {}
            Standing::New if owned.is_empty() => return Ok(()),
            Standing::New | Standing::Displaced => return self.take_place(node).await,
        }
        for store in Vec::from_iter(owned.iter().chain(self.saved.keys()).cloned()) {
            if self.tried_at.get(&store).is_some_and(|at| at.elapsed() < RENEW_EVERY) {
                continue;
            }
            if let Err(error) = self.renew(node, &store, owned.contains(&store)).await {
                tracing::debug!(%error, store, "a claim to cold objects is put off");
            }
            self.tried_at.insert(store, Instant::now());
        }
        Ok(())
    }

    async fn take_place(&mut self, node: &Node) -> Result<()> {
        if node.is_cluster_displaced().await? {
            return self.on_disk(stamp::suspect).await;
        }
        // A displaced node answers as a new one once it has had the cluster give up deleting.
        let current = node.cluster()?.current().await?;
        if node.claims.standing() == Standing::New && current.catalog.cold.owned.is_empty() {
            return Ok(());
        }
        let saved = self.saved.clone();
        self.on_disk(move |dir| save(dir, &saved).and_then(|()| place::record(dir))).await?;
        *node.claims.standing.lock() = Standing::InPlace;
        Ok(())
    }

    async fn renew(&mut self, node: &Arc<Node>, store: &str, is_owned: bool) -> Result<()> {
        let set_rounds = |rounds| _ = node.claims.rounds.lock().insert(store.into(), rounds);
        let mut claim = match self.saved.get(store).cloned() {
            Some(mut claim) => {
                let rounds = *node.claims.rounds.lock().entry(store.into()).or_default();
                // If the store does not answer, the proof must be given again.
                let doubt = |_: &_| set_rounds(rounds.min(QUIET_ROUNDS + 1));
                let url = node.claim_url(store, &claim)?;
                let seen = read_token(node, store, &url).await.inspect_err(doubt)?;
                let is_own = claim.tokens.contains(&seen) || seen.is_empty() && claim.is_writing;
                if !is_own && rounds > QUIET_ROUNDS {
                    tokio::spawn(contest(Arc::downgrade(node), url));
                }
                if !is_own
                    || is_owned && !node.claims.is_proven(store) && node.has_running_twin().await?
                {
                    set_rounds(0);
                    return self.on_disk(stamp::suspect).await;
                }
                if !is_owned {
                    return Ok(());
                }
                let has_written = claim.tokens.last() == Some(&seen) && !claim.is_writing;
                set_rounds(rounds + u32::from(rounds <= QUIET_ROUNDS || has_written));
                if rounds < QUIET_ROUNDS {
                    return Ok(());
                }
                if claim.tokens.len() >= TOKENS_KEPT {
                    claim.tokens.remove(usize::from(claim.tokens[0] == seen));
                }
                claim
            }
            None => {
                let claim = Claim { name: env::random(), tokens: Vec::new(), is_writing: true };
                self.keep(store, &claim).await?;
                set_rounds(QUIET_ROUNDS + 2);
                // A token under a missing mount would be missed in the store, as if a copy had deleted it.
                node.check_shared(store, GroupId::Meta).await?;
                claim
            }
        };
        let token = format!("{:016x}\n", env::random()).into_bytes();
        claim.tokens.push(token.clone());
        claim.is_writing = true;
        // Without this token on the disk, the next round would take an older one for it.
        self.keep(store, &claim).await.inspect_err(|_| set_rounds(QUIET_ROUNDS))?;
        node.replicas.cache.stores.put(&node.claim_url(store, &claim)?, token.into()).await?;
        claim.is_writing = false;
        self.keep(store, &claim).await
    }

    async fn keep(&mut self, store: &str, claim: &Claim) -> Result<()> {
        self.saved.insert(store.into(), claim.clone());
        let saved = self.saved.clone();
        self.on_disk(move |dir| save(dir, &saved)).await
    }

    /// A cluster that has started from copied folders may be a clone, whose original needs its objects.
    async fn disown(&mut self, node: &Node) -> Result<()> {
        node.claims.rounds.lock().clear();
        self.tried_at.clear();
        *node.claims.standing.lock() = Standing::Displaced;
        if !node.flush().await?.catalog.cold.owned.is_empty() {
            node.change_cold(ColdChange::Disown).await?;
            tracing::warn!(
                "this cluster is a copy, and writes or deletes no object until cold_store is set again"
            );
        }
        self.on_disk(|dir| forget_claims(dir).and_then(|()| stamp::forget_acceptance(dir))).await?;
        *node.claims.standing.lock() = Standing::New;
        Ok(())
    }
}

/// Spoils a claim until the other folder no longer writes over it.
async fn contest(node: Weak<Node>, url: String) {
    while let Some(cache) = node.upgrade().map(|node| node.replicas.cache.clone()) {
        if cache.stores.get(&url).await.is_ok_and(|seen| seen == CONTESTED) {
            return;
        }
        let _ = cache.stores.put(&url, CONTESTED.into()).await;
        sleep(RENEW_EVERY).await;
    }
}

/// A missing object reads as empty, unless the whole store is missing, or is not the other nodes'.
async fn read_token(node: &Node, store: &str, url: &str) -> Result<Vec<u8>> {
    node.read_marker(store).await?;
    match node.replicas.cache.stores.get(url).await {
        Err(error) if error.code == Code::LOST_OBJECT => {
            node.check_shared(store, GroupId::Meta).await.map(|()| Vec::new())
        }
        token => Ok(token?.into()),
    }
}
