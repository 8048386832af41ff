//! What callers give to a host and get from it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::machine::StateMachine;
use tidemark_base::{Error, GroupId, NodeId, Position, Result};

/// The largest entry that may be proposed.
pub const MAX_ENTRY_BYTES: usize = 8 << 20;
/// The most that the entries of one proposal may hold together.
pub const MAX_PROPOSAL_BYTES: usize = 1 << 30;

/// Makes the state machines of this node's replicas. Every call may block.
pub trait Machines: Send + Sync + 'static {
    /// Opens a group's machine at its last checkpoint, or an empty one if there is none.
    /// `CORRUPTED` makes the host do without it until another replica has sent a checkpoint.
    fn open(&self, group: GroupId) -> Result<Arc<dyn StateMachine>>;

    /// Whether there is certainly no checkpoint, so that opening would clear away what files there are.
    fn lacks_checkpoint(&self, _group: GroupId) -> bool {
        false
    }

    /// Stops using a group's machine, and leaves its files as they are.
    fn close(&self, _group: GroupId) {}

    /// Durably makes way for an empty machine. No other copy is known to be sound, so what can be
    /// salvaged should be kept until the replica has caught up.
    fn set_aside(&self, group: GroupId) {
        self.destroy(group);
    }

    /// The open machine has taken another replica's checkpoint, so its earlier damage is gone.
    fn note_restored(&self, _group: GroupId) {}

    /// Durably deletes a group's state, if there is any.
    fn destroy(&self, group: GroupId);
}

/// What is known to be wrong with a replica, the least first. Any of them votes and acknowledges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Health {
    #[default]
    Sound,
    /// Its machine runs, but cannot read all its files.
    Damaged,
    /// Its machine has stopped at an entry that cannot be read.
    Stalled,
    /// Its machine could not be opened, or does not meet its log.
    Unopened,
    /// It has no machine, and keeps only the log, in place of a replica that is away.
    Witness,
}

impl Health {
    pub fn is_damaged(self) -> bool {
        self != Self::Sound
    }

    pub fn needs_repair(self) -> bool {
        self.is_damaged() && self != Self::Witness
    }

    /// Whether its machine takes the entries that are committed.
    pub fn applies(self) -> bool {
        self < Self::Stalled
    }
}

/// Who is to take the vote of a replica that is away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StandIn {
    pub absent: NodeId,
    pub witness: NodeId,
}

/// A proposal that is committed, and applied on this node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applied {
    /// The position of its last entry.
    pub position: Position,
    /// The machine's reply to its last entry.
    pub reply: Bytes,
    pub timing: Timing,
}

/// Where a proposal's time on its leader went.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    /// Until the replica took it.
    pub queued: Duration,
    /// Until it was applied, from the same start.
    pub total: Duration,
    /// The node whose sync completed its majority. It may be the leader.
    pub waited_for: NodeId,
}

/// Why a proposal or a read did not succeed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// Certainly not saved. `hint` may be the leader.
    NotLeader { hint: Option<NodeId> },
    /// Certainly not saved: `RETRY` under overload, `DISK_FULL`, or `LIMIT_EXCEEDED` for an entry
    /// that is too large.
    Busy(Error),
    /// Leadership was lost, and any prefix of the entries may be saved, now or later.
    Unknown,
}

/// What a node knows of a group in which it has a replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub leader: Option<NodeId>,
    /// This replica is the leader, has applied an entry of its term, and hears from a majority.
    pub leads: bool,
    pub term: u64,
    pub applied: Position,
    pub on_probation: bool,
    pub health: Health,
    pub members: Vec<Member>,
    /// Why the group cannot elect a leader, if this replica can tell.
    pub waiting: Option<String>,
}

/// One replica of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub node: NodeId,
    pub voter: bool,
    /// Alive, off probation, close behind the leader and no witness. Only the leader knows this.
    pub caught_up: bool,
    /// Only the leader knows this of others.
    pub is_damaged: bool,
}

/// How far a replica's log goes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// These two are of its last entry. The greater they are, the more of what is committed it has.
    pub term: u64,
    pub last: Position,
    /// What follows is of no use to its machine, or was written by this replica as a leader and
    /// may have been overruled since.
    pub trusted: Position,
    /// The same, if there has been a later term. It may have led in its last before it restarted.
    pub trusted_if_deposed: Position,
    /// These two are of the entry just before its first.
    pub start: Position,
    #[serde(default, deserialize_with = "tidemark_base::codec::since_4")]
    pub start_term: u64,
}

/// What a replica appends to its log as it goes on alone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Revival {
    /// They are applied before anything that is proposed later.
    pub entries: Vec<Bytes>,
    /// Empty entries follow up to here, so that no position that was pinned is used again.
    pub floor: Position,
}

impl From<Position> for Revival {
    fn from(floor: Position) -> Self {
        Self { entries: Vec::new(), floor }
    }
}

/// What a node needs to know of the others, to act on its strain.
#[derive(Clone, Debug, Default)]
pub struct Company {
    /// Those that keep their work if only their link with this node is slow.
    pub seniors: std::collections::BTreeSet<NodeId>,
    /// Many nodes have time to spare, so leads go to the least strained. Otherwise only the sick give them up.
    pub is_large: bool,
}
