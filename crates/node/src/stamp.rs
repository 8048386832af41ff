//! How a node's folder knows that it is a copy, and which history it has.
//!
//! The file `stamp` holds the time at which the file system created it. No copy of files can keep
//! that time, whereas a rename, a new owner or another mount does. A folder without a readable
//! stamp, or on a file system without such times, counts as an original.
//!
//! The file is made anew every few seconds and at a stop, so that an older one which is written over
//! it does not match. After the time it has the node's [`Lineage`].
//!
//! A copy from the last moment before a kill has the same stamp. So that also has the times of two
//! files which such a copy replaces: a link, as `cp` makes those anew, and the log's newest file, as
//! `rsync` does so with what has changed.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use tidemark_base::{ClusterId, Code, Lineage, Result, codec, env, fs};
use tidemark_catalog::{Sink, SinkChange};
use tidemark_net::Net;
use tokio::time::{Instant, sleep};

use crate::{LOG, Node};

const FILE: &str = "stamp";
const LINK: &str = "stamp.link";
/// There from when a copy is accepted, or found out by its claims, until its cluster has been told.
const ACCEPTED: &str = "accepted";
/// Release 0.4.0 left it beside a stamp of 0.3.0, which has no lineage, if a fork was due.
const UNFORKED: &str = "unforked";
const RENEW_EVERY: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(100);

fn birth_time(path: &Path) -> Option<Duration> {
    path.symlink_metadata().ok()?.created().ok()?.duration_since(UNIX_EPOCH).ok()
}

fn read(path: &Path) -> Option<Duration> {
    codec::decode(&std::fs::read(path).ok()?).ok().filter(|born| *born != Duration::ZERO)
}

pub(crate) fn lineage(dir: &Path) -> Lineage {
    let read = |file| std::fs::read(dir.join(file)).unwrap_or_default();
    let stamped = codec::decode::<(Duration, Lineage)>(&read(FILE)).map(|it| it.1);
    stamped.or_else(|_| codec::decode(&read(UNFORKED))).unwrap_or_default()
}

/// Whether a folder's files were copied since a node last served from it.
pub fn is_copy(dir: &Path) -> bool {
    let path = dir.join(FILE);
    let stamp = std::fs::read(&path).unwrap_or_default();
    let (.., others) = codec::decode::<(Duration, Lineage, Births)>(&stamp).unwrap_or_default();
    let mut all = others.into_iter().chain(read(&path).map(|born| (FILE.into(), born)));
    all.any(|(file, stamped)| birth_time(&dir.join(file)).is_some_and(|born| born != stamped))
}

/// By their paths within the folder.
type Births = Vec<(PathBuf, Duration)>;

fn other_births(dir: &Path) -> Births {
    // It is there already, or the file system has no links.
    _ = std::os::unix::fs::symlink(FILE, dir.join(LINK));
    let logs = dir.join(LOG).read_dir().into_iter().flatten().flatten();
    let logs = logs.map(|it| Path::new(LOG).join(it.file_name()));
    let newest = logs.filter(|it| it.extension().is_some_and(|it| it == "raftlog")).max();
    let files = newest.into_iter().chain([LINK.into()]);
    files.filter_map(|file| birth_time(&dir.join(&file)).map(|born| (file, born))).collect()
}

/// Whether a folder lacks the stamp that a node would have left in it on this file system.
pub(crate) fn is_missing(dir: &Path) -> bool {
    let path = dir.join(FILE);
    !path.exists() || read(&path) != birth_time(&path)
}

/// Makes a folder an original.
fn renew(dir: &Path, lineage: &Lineage) -> io::Result<()> {
    let path = dir.join(FILE);
    let draft = path.with_added_extension("draft");
    let mut file = File::create(&draft)?;
    let born = birth_time(&draft);
    if born.is_some() || *lineage != Lineage::default() {
        file.write_all(&codec::encode(&(born.unwrap_or_default(), lineage, other_births(dir))))?;
    }
    file.sync_all()?;
    std::fs::rename(&draft, &path)?;
    _ = std::fs::remove_file(dir.join(UNFORKED));
    fs::sync_parent(&path)
}

/// Makes a copy an original, though the original may still be in use.
pub fn accept(dir: &Path) -> io::Result<()> {
    let mut lineage = lineage(dir);
    lineage.accept_copy();
    suspect(dir)?;
    renew(dir, &lineage)
}

/// Notes that the cluster may share its cold objects with another.
pub(crate) fn suspect(dir: &Path) -> io::Result<()> {
    fs::write_atomically(&dir.join(ACCEPTED), &[])
}

pub(crate) fn was_accepted(dir: &Path) -> bool {
    dir.join(ACCEPTED).exists()
}

pub(crate) fn forget_acceptance(dir: &Path) -> io::Result<()> {
    std::fs::remove_file(dir.join(ACCEPTED))
}

/// Renews a running node's stamp. It has no folder once the node has stopped.
pub struct Keeper(Mutex<Option<PathBuf>>);

impl Keeper {
    pub fn new(dir: PathBuf) -> Self {
        Self(Mutex::new(Some(dir)))
    }

    pub fn renew(&self, net: &Net) -> io::Result<()> {
        self.0.lock().as_ref().map_or(Ok(()), |dir| renew(dir, &net.lineage()))
    }

    pub fn close(&self, net: &Net) {
        if let Some(Err(error)) = self.0.lock().take().map(|dir| renew(&dir, &net.lineage())) {
            tracing::warn!(%error, "cannot stamp the folder");
        }
    }
}

pub(crate) async fn keep_renewing(node: Weak<Node>) {
    let mut saved = node.upgrade().map(|it| it.net.lineage()).unwrap_or_default();
    let (mut tried_at, mut stood_still) = (Instant::now(), true);
    while let Some((stamp, net)) = node.upgrade().map(|it| (it.stamp.clone(), it.net.clone())) {
        let heard = net.lineage();
        // A new history does not wait, nor does the first epoch after an outage.
        let is_far = (heard.history(), heard.is_unchecked) != (saved.history(), saved.is_unchecked)
            || stood_still && heard.reached > saved.reached;
        if is_far || tried_at.elapsed() >= RENEW_EVERY {
            if let Err(error) = env::blocking(move || stamp.renew(&net)).await {
                tracing::debug!(%error, "cannot stamp the folder");
            }
            stood_still = heard.reached == saved.reached;
            (saved, tried_at) = (heard, Instant::now());
        }
        sleep(POLL).await;
    }
}

impl Node {
    /// What backups know this cluster by. A copy has another name than its original.
    pub fn name_in_backups(&self) -> Result<ClusterId> {
        let Lineage { name, must_fork, .. } = self.net.lineage();
        Ok(ClusterId(self.cluster()?.cluster_id().0 ^ (name + u64::from(must_fork))))
    }

    /// Does a part of a fork's work, for a node that has joined a copy before that has forked.
    pub(crate) async fn suspend_copied_sinks(&self) {
        let suspend = || async {
            for old in self.flush().await?.catalog.sinks.values().filter(|it| !it.is_suspended) {
                let new = Some(Arc::new(Sink { is_suspended: true, ..Sink::clone(old) }));
                let (name, old) = (old.name.clone(), Some(old.clone()));
                self.change_sink(SinkChange { name, old, new }).await?;
            }
            Result::<()>::Ok(())
        };
        let is_due =
            || matches!(self.net.lineage(), Lineage { must_fork: true, forks_late: false, .. });
        while is_due() {
            match suspend().await {
                Ok(()) => self.net.change_lineage(|own| own.forks_late = true),
                Err(_) => sleep(POLL).await,
            }
        }
    }

    /// Fails on a copy that has yet to fork, whose epochs have the numbers of its original's.
    pub fn check_own_epochs(&self) -> Result<()> {
        match self.net.lineage().must_fork {
            true => Err(Code::EPOCH_TOO_OLD.error(
                "this cluster is a copy, and cannot tell its epochs from its original's until it \
                 has begun a history of its own; subscribe without AFTER EPOCH",
            )),
            false => Ok(()),
        }
    }

    /// Fails while the current epoch is still a copy of the original's, in whose catalog sinks run.
    pub fn check_own_history(&self) -> Result<()> {
        let Lineage { copied_at, must_fork, forks_late, .. } = self.net.lineage();
        match must_fork && !forks_late || self.known_epoch() <= Some(copied_at) {
            true => {
                Err(Code::RETRY.error("this cluster is a copy, and its sinks will be suspended"))
            }
            false => Ok(()),
        }
    }
}
