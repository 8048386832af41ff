//! The contract between a replicated log and whatever gives its entries meaning.
//!
//! A machine saves checkpoints on its own schedule. After a restart it opens at its last one, and
//! the log replays what follows. The log is truncated only up to [`StateMachine::durable_position`].

use std::any::Any;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use bytes::Bytes;

use crate::sync_gate::SyncGate;
use crate::{Position, Result};

/// One replica's state. Every replica that applies the same entries gives the same replies.
pub trait StateMachine: Send + Sync + 'static {
    /// Applies the committed entry at `position`, and returns the reply for its proposer.
    ///
    /// Every position after the last checkpoint is applied once, in order. Raft's own entries
    /// arrive empty. This must be quick: it may read a page of a file, and must write none.
    fn apply(&self, position: Position, entry: Bytes) -> Bytes;

    /// As [`Self::apply`], for a machine that may have to read a file. After an error it has not
    /// changed, and is given no more entries until it has taken another replica's checkpoint.
    fn try_apply(&self, position: Position, entry: Bytes) -> Result<Bytes> {
        Ok(self.apply(position, entry))
    }

    /// As [`Self::try_apply`], for an entry that the log has synced at a known place.
    fn apply_logged(&self, position: Position, entry: Bytes, _at: Logged) -> Result<Bytes> {
        self.try_apply(position, entry)
    }

    /// A machine whose checkpoints all pass such a gate may be given committed entries that this
    /// node's log has yet to sync.
    fn sync_gate(&self) -> Option<&Arc<SyncGate>> {
        None
    }

    /// Whether it holds so much that a follower should take no more entries for now. It must make
    /// room by itself, without them.
    fn is_full(&self) -> bool {
        false
    }

    /// Whether no room can be made without this entry, so that full disks take it whatever its size.
    fn is_essential(&self, _entry: &Bytes) -> bool {
        false
    }

    /// The position of the last checkpoint that is safely on disk.
    fn durable_position(&self) -> Position;

    /// Saves a checkpoint of everything applied so far. Blocks.
    fn save_checkpoint(&self) -> Result<()> {
        self.checkpoint().map(drop)
    }

    /// Saves one that another replica can take, and returns it. Blocks.
    fn checkpoint(&self) -> Result<Checkpoint>;

    /// Durably replaces the whole state with another replica's checkpoint, moving its files, which
    /// are synced and keep their names, into place. It may be of an earlier position. Blocks. After
    /// an error, such as `CORRUPTED` for a damaged file, the state is as it was.
    fn restore(&self, checkpoint: Checkpoint) -> Result<()>;

    /// The files of another replica's checkpoint that can be told by their contents, so that none
    /// has to be sent twice. Blocks.
    fn recognize(&self, _manifest: &Bytes) -> Result<Vec<KnownFile>> {
        Ok(Vec::new())
    }
}

/// Where some bytes lie in the log. They stay there for as long as the file has a name, so a machine
/// may keep them by a hard link. The log deletes its own name whenever it likes.
#[derive(Clone, Debug)]
pub struct Logged {
    pub file: Arc<LogFile>,
    pub offset: u64,
}

/// A file that all groups append to.
#[derive(Debug, Default)]
pub struct LogFile {
    pub path: PathBuf,
    pub bytes: AtomicU64,
    /// How much of it the machines would like to keep. A link keeps the rest too.
    pub wanted_bytes: AtomicU64,
}

impl Logged {
    pub fn plus(&self, bytes: usize) -> Self {
        Self { file: self.file.clone(), offset: self.offset + bytes as u64 }
    }
}

/// A file of a checkpoint that is on offer.
#[derive(Clone, Debug)]
pub struct KnownFile {
    pub name: String,
    /// Files of one group that have the same fingerprint have the same contents.
    pub fingerprint: u64,
    /// Where this replica may have such a file.
    pub own: Option<PathBuf>,
}

/// A machine's whole state at one position.
#[derive(Clone)]
pub struct Checkpoint {
    pub position: Position,
    /// What the machine needs beside the files.
    pub manifest: Bytes,
    /// Files that never change, with distinct names.
    pub files: Vec<PathBuf>,
    /// Keeps the files from being deleted while they are sent.
    pub hold: Option<Arc<dyn Any + Send + Sync>>,
}

/// Files in memory, on their way from one replica's machine to another's.
#[derive(Clone)]
pub struct Shipment {
    pub position: Position,
    /// What the machine needs beside the files.
    pub manifest: Bytes,
    pub files: Vec<Bytes>,
}
