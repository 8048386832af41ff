//! How a cluster notices that it is a copy when the store shows no sign of its original.
//!
//! A folder with claims records where it is. One that wakes elsewhere is a disk that was moved, or
//! a snapshot. It counts as moved if a replica of the meta group has stayed in its place.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidemark_base::{ClusterId, Code, GroupId, Result, codec, env, fs};
use tidemark_cluster::requests;
use tokio::time::timeout;

use super::claims;
use crate::{Node, stamp};

const FILE: &str = "place";
const ANSWER_WITHIN: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Standing {
    /// It has no claims.
    New,
    InPlace,
    Displaced,
}

#[derive(Serialize, Deserialize)]
struct Place {
    /// Tells this folder from another node's that has taken its path.
    id: u64,
    host: Vec<u8>,
    file_system: Option<u64>,
    path: String,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Identify;

#[derive(Serialize, Deserialize)]
pub(super) struct Process {
    cluster: ClusterId,
    id: u64,
    standing: Standing,
}

requests! {
    Identify => Process, 578, Control;
}

/// Empty without a machine id, as in a container, whose name changes whenever it is made anew.
fn host() -> Vec<u8> {
    let [id, name] = ["/etc/machine-id", "/proc/sys/kernel/hostname"]
        .map(|path| std::fs::read(path).unwrap_or_default());
    if id.is_empty() { id } else { [id, name].concat() }
}

/// Other kinds of file system may get a new id at each mount.
#[cfg(target_os = "linux")]
fn file_system(dir: &Path) -> Option<u64> {
    use nix::sys::statfs::{BTRFS_SUPER_MAGIC, EXT4_SUPER_MAGIC, FsType, statfs};
    const ZFS: FsType = FsType(0x2fc1_2fc1);
    let id = nix::sys::statvfs::statvfs(dir).ok()?.filesystem_id();
    let kind = statfs(dir).ok()?.filesystem_type();
    [EXT4_SUPER_MAGIC, BTRFS_SUPER_MAGIC, ZFS].contains(&kind).then_some(id)
}

#[cfg(not(target_os = "linux"))]
fn file_system(_: &Path) -> Option<u64> {
    None
}

fn read(dir: &Path) -> Option<Place> {
    codec::decode(&std::fs::read(dir.join(FILE)).ok()?).ok()
}

pub(super) fn record(dir: &Path) -> io::Result<()> {
    let id = read(dir).map_or_else(env::random, |place| place.id);
    let path = dir.canonicalize()?.to_string_lossy().into();
    let place = Place { id, host: host(), file_system: file_system(dir), path };
    fs::write_atomically(&dir.join(FILE), &codec::encode(&place))
}

pub(super) fn forget(dir: &Path) -> io::Result<()> {
    match std::fs::remove_file(dir.join(FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

/// A folder that was only renamed is in its place.
fn is_in_place(dir: &Path) -> bool {
    let inode = |dir: &Path| dir.metadata().map(|it| (it.dev(), it.ino())).ok();
    let Some(place) = read(dir) else { return false };
    let old = PathBuf::from(place.path);
    let has_twin = inode(&old) != inode(dir) && read(&old).is_some_and(|it| it.id == place.id);
    place.host == host() && place.file_system == file_system(dir) && !has_twin
}

/// Judges a folder at a start, before its stamp is renewed.
pub(super) fn standing(dir: &Path) -> io::Result<Standing> {
    let has_claims = claims::are_in(dir);
    if !has_claims && !dir.join(FILE).exists() {
        return Ok(Standing::New);
    }
    let is_whole = dir.join(claims::FILE).exists() && !stamp::is_missing(dir);
    if is_whole && !stamp::was_accepted(dir) && is_in_place(dir) {
        // Its path may be new. A full disk must not make it a copy.
        let _ = record(dir);
        return Ok(Standing::InPlace);
    }
    // The verdict must outlast the new stamp.
    std::fs::File::create(dir.join(FILE))?.sync_all()?;
    Ok(Standing::Displaced)
}

impl Node {
    pub(super) fn identify(&self) -> Result<Process> {
        let (id, standing) = (self.claims.process, self.claims.standing());
        Ok(Process { cluster: self.cluster()?.cluster_id(), id, standing })
    }

    /// Whether this node's own address leads to another process of its cluster.
    pub(super) async fn has_running_twin(&self) -> Result<bool> {
        let own = self.identify()?;
        let answer = timeout(ANSWER_WITHIN, self.net.call_address(self.net.address(), Identify));
        Ok(matches!(answer.await, Ok(Ok(it)) if it.cluster == own.cluster && it.id != own.id))
    }

    /// Whether this folder or one of the meta group's is displaced, and none of those is in place.
    pub(super) async fn is_cluster_displaced(&self) -> Result<bool> {
        let topology = self.cluster()?.topology();
        let ask = |node| timeout(ANSWER_WITHIN, self.net.call(node, Identify));
        let answers = join_all(topology.replicas(GroupId::Meta).iter().copied().map(ask)).await;
        let mut all = Vec::from_iter(answers.iter().flatten().flatten().map(|it| it.standing));
        if all.len() <= answers.len() / 2 {
            return Err(Code::RETRY.error("too few replicas of the meta group have answered"));
        }
        all.push(self.claims.standing());
        Ok(all.contains(&Standing::Displaced) && !all.contains(&Standing::InPlace))
    }
}
