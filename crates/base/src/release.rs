//! How nodes of two neighbouring releases serve together.
//!
//! One number is the version of both the stored format and the protocol. A process *writes* its
//! cluster's version, to its disk and to its peers, even if it knows the next. So until the upgrade
//! is finished, the earlier release understands every message and can open every folder.
//!
//! Invariants:
//! - The version in force only rises, and first does so by an entry of the meta group's log.
//! - Whoever hears a peer write a later version takes that up before it acts on the message. So
//!   nothing that needs the later version is ever written in the earlier one.
//! - What an entry of a log does depends on [its own version](replays_before), never on the one in force.

use std::cell::Cell;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::{self, FORMAT_VERSION};
use crate::{Code, Result};

/// The first version whose release can serve beside the next.
const FIRST_ROLLING: u8 = 4;
/// The earliest version that this release can write.
pub const OLDEST_WRITTEN: u8 = FORMAT_VERSION - (FORMAT_VERSION > FIRST_ROLLING) as u8;
/// The earliest that its peers may write. An empty node or a command of the release before
/// [holds back](hold_back) one version further, until it has heard from the cluster.
pub const OLDEST_HEARD: u8 = OLDEST_WRITTEN - (OLDEST_WRITTEN > FIRST_ROLLING) as u8;

static IN_FORCE: AtomicU8 = AtomicU8::new(FORMAT_VERSION);

thread_local! {
    /// The version of the entry that this thread is applying.
    static APPLIED: Cell<Option<u8>> = const { Cell::new(None) };
}

/// The version that this process writes.
pub fn in_force() -> u8 {
    IN_FORCE.load(SeqCst)
}

/// Has a process that has just started write the earliest version, until it learns its cluster's.
pub fn hold_back() {
    IN_FORCE.store(OLDEST_WRITTEN, SeqCst);
}

/// Takes up a version that the cluster is known to have reached, if this release has it.
pub fn adopt(version: u8) {
    if version > in_force() && version <= FORMAT_VERSION {
        IN_FORCE.fetch_max(version, SeqCst);
    }
}

/// Does the work of an entry that was written in this version, which is thereby in force.
pub fn applying<T>(version: u8, work: impl FnOnce() -> T) -> T {
    adopt(version);
    codec::with_set(&APPLIED, Some(version), work)
}

/// The version of the entry that is being applied. Elsewhere, as where a gateway tries a change on its
/// own copy of the catalog, it is that of an entry that this process would write now.
pub fn of_entry() -> u8 {
    APPLIED.get().unwrap_or_else(in_force)
}

/// Whether [the entry](of_entry) must do just what it does in the releases before a version, which
/// other replicas may run.
pub fn replays_before(version: u8) -> bool {
    of_entry() < version
}

/// Proof that a version is in force. A variant or a request that came with it has this as a field,
/// and so cannot be made while some node may not know it. It takes no bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Since<const VERSION: u8>(());

impl<const VERSION: u8> Since<VERSION> {
    pub fn require(feature: &str) -> Result<Self> {
        require(VERSION, feature).map(Self)
    }
}

/// Refuses a feature until its version is in force.
pub fn require(version: u8, feature: &str) -> Result<()> {
    if version <= in_force() {
        return Ok(());
    }
    Err(Code::WRONG_STATE.error(format!(
        "{feature} needs format version {version}, and the cluster has not finished its upgrade; \
         see `tidemark status`"
    )))
}

/// Marks a field that came with a version. Until that is in force the field is left out, and every
/// reader gets its default:
///
/// ```text
/// #[serde(default, with = "tidemark_base::release::Added::<5>")]
/// ```
pub struct Added<const VERSION: u8>;

impl<const VERSION: u8> Added<VERSION> {
    pub fn serialize<S: Serializer, T: Serialize>(field: &T, to: S) -> Result<S::Ok, S::Error> {
        if codec::version_at_hand() < VERSION { to.serialize_unit() } else { field.serialize(to) }
    }

    pub fn deserialize<'de, D, T>(from: D) -> Result<T, D::Error>
    where
        D: Deserializer<'de>,
        T: Deserialize<'de> + Default,
    {
        codec::since(VERSION, from)
    }
}
