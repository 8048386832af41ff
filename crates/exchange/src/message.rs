//! What the two ends of a channel tell each other, and its form on the wire.
//!
//! A channel's blocks are numbered from zero and laid end to end on a line of bytes, each taking
//! the memory that it needs. Every number and offset is absolute, so a repeat is harmless and a
//! later message repairs a lost one.
//!
//! ```text
//! packet = payload of its last message, if that is a block | envelope | envelope length (4)
//! ```
//! The payload comes first so that it keeps its allocation's alignment.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Error, Result, codec};

use crate::{ExchangeId, Pool};

/// What a block costs beside its payload, so that empty ones are bounded too.
pub const BLOCK_OVERHEAD_BYTES: u64 = 128;
/// The most blocks that a channel has announced and not acknowledged.
pub const WINDOW_BLOCKS: u64 = 1024;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToReceiver {
    /// Where each of the blocks from `first` on ends.
    Announce {
        first: u64,
        ends: Vec<u64>,
    },
    Block(Block),
    End {
        totals: Totals,
        trailer: Bytes,
    },
    Fail(Error),
    /// The blocks before `sent`, and those asked for again up to `round`, went out before this.
    Sync {
        round: u64,
        sent: u64,
        wants_reply: bool,
    },
    /// The output is not open yet.
    Unopened,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToSender {
    /// Memory is reserved for the blocks that end by `until`. Those in `again` were lost, and are
    /// sent once more if `round` is new.
    Pull {
        until: u64,
        round: u64,
        again: Vec<u64>,
    },
    /// The consumer has taken the blocks before this one.
    Ack(u64),
    /// No more is wanted. It also acknowledges an End.
    Close,
    Fail(Error),
    Sync {
        round: u64,
    },
    /// The input is not open yet.
    Unopened,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Body {
    ToReceiver(ToReceiver),
    ToSender(ToSender),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Block {
    pub number: u64,
    pub end: u64,
    pub rows: u64,
    /// Zero within a node.
    pub checksum: u32,
    #[serde(skip)]
    pub payload: Bytes,
}

/// What each end counts for itself, to be compared at the End.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    pub blocks: u64,
    /// Where the last block ends.
    pub bytes: u64,
    rows: u64,
    digest: u64,
}

impl Totals {
    pub fn add(&mut self, block: &Block) {
        let parts = [self.digest, block.checksum.into(), block.payload.len() as u64];
        self.digest = tidemark_base::stable_hash(parts.map(u64::to_le_bytes).as_flattened());
        self.blocks += 1;
        self.bytes = block.end;
        self.rows = self.rows.wrapping_add(block.rows);
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Message {
    pub pool: Pool,
    pub id: ExchangeId,
    /// Whether its author has heard from the other end of the channel.
    pub has_met: bool,
    pub body: Body,
}

impl Message {
    pub fn block(&self) -> Option<&Block> {
        match &self.body {
            Body::ToReceiver(ToReceiver::Block(block)) => Some(block),
            _ => None,
        }
    }
}

/// Drawn at random each time a node starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// Encodes messages, of which only the last may be a block. The payload is not copied.
pub fn encode(incarnation: Incarnation, messages: &[Message]) -> Vec<Bytes> {
    let mut envelope = codec::message(&(incarnation, messages));
    envelope.extend((envelope.len() as u32).to_le_bytes());
    let payload = messages.last().and_then(Message::block).map(|block| block.payload.clone());
    payload.into_iter().chain([envelope.into()]).collect()
}

/// Decodes a packet. A block that does not match its checksum gets an error in its place.
pub fn decode(packet: &Bytes) -> Result<(Incarnation, Vec<Message>)> {
    let malformed = || violation("a packet is malformed");
    let (rest, length) = packet.split_last_chunk().ok_or_else(malformed)?;
    let start =
        rest.len().checked_sub(u32::from_le_bytes(*length) as usize).ok_or_else(malformed)?;
    let (incarnation, mut messages): (_, Vec<Message>) =
        codec::Payload::from_peer(&rest[start..])?.decode()?;
    let (last, others) = messages.split_last_mut().ok_or_else(malformed)?;
    if others.iter().any(|message| message.block().is_some()) {
        return Err(malformed());
    }
    if let Body::ToReceiver(ToReceiver::Block(block)) = &mut last.body {
        block.payload = packet.slice(..start);
        if crc32fast::hash(&block.payload) != block.checksum {
            let error = Code::CORRUPTED.error("an exchanged block does not match its checksum");
            last.body = Body::ToReceiver(ToReceiver::Fail(error));
        }
    }
    Ok((incarnation, messages))
}

pub fn violation(what: &str) -> Error {
    Code::PROTOCOL_VIOLATION.error(format!("the exchange protocol is broken: {what}"))
}
