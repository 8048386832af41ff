//! The exchange moves numbered blocks between nodes: announce, pull, acknowledge.
//!
//! A channel joins one [`Output`] to one [`Input`]. Its blocks are consumed in sequence, with no
//! gap or repeat, whatever the network loses, repeats or reorders.
//!
//! - Only a Pull moves payload, and its memory is reserved first. Timers send only control
//!   messages, so lost acknowledgements cannot cause a flood.
//! - Only an explicit finish makes an End. Every other way out is a Fail, with its first cause.
//! - Nothing waits for memory that another channel holds: an empty output may always take one
//!   block, and an input whose consumer is waiting with nothing on its way may always pull one.
//! - A silent peer is waited for, since callers have their own timeouts. One that has restarted
//!   fails the channel.
//!
//! `sender`, `receiver`, `intake` and `hub` are state machines without I/O or a clock, and
//! `driver` puts them on the network. This crate knows nothing of SQL, Arrow or Raft.

mod contact;
mod driver;
mod hub;
mod intake;
mod message;
mod receiver;
mod recent;
mod sender;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::NodeId;

pub use driver::{Exchange, Input, Output};

pub const MAX_BLOCK_BYTES: usize = 32 << 20;
/// A trailer travels without a Pull, so it must be small.
pub const MAX_TRAILER_BYTES: usize = 1 << 20;

/// Each pool has its own memory and connections, so queries cannot hold up epochs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Pool {
    Epoch,
    Query,
}

/// Names an exchange within its pool. It is never used twice between the same two nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ExchangeId {
    /// An attempt, or a query's random id.
    pub job: u64,
    pub edge: u32,
}

/// Caps on memory. An output or an input may pass them by its floor of one block.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// What one output retains before its producer parks.
    pub output_bytes: usize,
    /// What one input reserves, over all its channels.
    pub input_bytes: usize,
    /// What all of a pool's outputs retain, and likewise what all its inputs reserve.
    pub pool_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { output_bytes: 24 << 20, input_bytes: 16 << 20, pool_bytes: 128 << 20 }
    }
}

impl Limits {
    /// Limits that come to at most an eighth of a node's memory.
    pub fn for_memory(node_memory_bytes: usize) -> Self {
        let most = Self::default();
        let pool_bytes = most.pool_bytes.min(node_memory_bytes / 32);
        Self {
            output_bytes: most.output_bytes.min(pool_bytes / 2),
            input_bytes: most.input_bytes.min(pool_bytes / 2),
            pool_bytes,
        }
    }
}

/// How an input pulls before anything is announced.
#[derive(Clone, Copy, Debug, Default)]
pub struct FirstPull {
    /// What each sender is expected to send. It is pulled at once if there is memory to spare.
    pub expected_bytes: usize,
    /// The Pull waits for the next message to its sender, for up to a tick. That saves a packet where
    /// the sender cannot begin before that message.
    pub is_delayed: bool,
}

/// Whether the receiver wants more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flow {
    Open,
    Closed,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    Block {
        from: NodeId,
        payload: Bytes,
    },
    /// All of this sender's blocks have been taken, and match its counts and digest.
    End {
        from: NodeId,
        trailer: Bytes,
    },
}

/// One node's figures, over both pools.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    /// Sending and receiving ends.
    pub open_channels: u64,
    /// Held by outputs until it is acknowledged.
    pub retained_bytes: u64,
    /// Reserved by inputs, for blocks that have arrived or been pulled.
    pub buffered_bytes: u64,
    pub peak_buffered_bytes: u64,
    pub blocks_sent: u64,
    pub blocks_resent: u64,
    pub duplicates_dropped: u64,
}
