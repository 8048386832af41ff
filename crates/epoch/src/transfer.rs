//! Parcels as blocks of the exchange. A block is a parcel's bytes, then its partition. A parcel
//! that is too large for a block, as one huge row can make it, is cut into several.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::try_join_all;
use tidemark_base::{Attempt, Code, Error, NodeId, PartitionId, Result};
use tidemark_exchange::{Event, Exchange, ExchangeId, Flow, Input, Output, Pool};

use crate::protocol::TaskId;
use crate::{Job, Parcel};

const BLOCK_BYTES: usize = 8 << 20;
/// Stands for the partition in a block whose parcel goes on in the next.
const CONTINUED: PartitionId = PartitionId(u32::MAX);

/// What an edge of an attempt carries.
#[derive(Clone, Copy)]
pub enum Edge {
    /// A source's answer to this round of a task's requests.
    Source(TaskId, u16),
    Task(TaskId),
    /// The output of this stage.
    Stage(usize),
}

impl Edge {
    pub fn id(self, attempt: Attempt) -> ExchangeId {
        let edge = match self {
            Self::Source(task, round) => (task.0 << 16 | u32::from(round)) * 4,
            Self::Task(task) => task.0 * 4 + 1,
            Self::Stage(stage) => stage as u32 * 4 + 2,
        };
        ExchangeId { job: attempt.0, edge }
    }

    pub fn input(self, exchange: &Exchange, attempt: Attempt, from: &[NodeId]) -> Input {
        exchange.input(Pool::Epoch, self.id(attempt), from)
    }
}

/// Sends each parcel to its owner, then an End with `trailer` to every owner.
pub async fn send(
    exchange: &Exchange,
    job: &Job,
    edge: Edge,
    parcels: Vec<Parcel>,
    trailer: Bytes,
) -> Result<()> {
    let mut by_node: BTreeMap<_, _> = job.owners.iter().map(|node| (*node, Vec::new())).collect();
    for parcel in parcels {
        let owner = job.owners.get(parcel.partition.index());
        let stray = || Error::internal("a parcel is for a partition that does not exist");
        by_node.entry(*owner.ok_or_else(stray)?).or_default().push(parcel);
    }
    let to_node = |(node, parcels): (NodeId, Vec<Parcel>)| {
        let output = exchange.output(Pool::Epoch, edge.id(job.attempt()), node);
        send_to(output, node, parcels, trailer.clone())
    };
    try_join_all(by_node.into_iter().map(to_node)).await.map(drop)
}

pub async fn send_to(
    mut output: Output,
    node: NodeId,
    parcels: Vec<Parcel>,
    trailer: Bytes,
) -> Result<()> {
    for block in parcels.into_iter().flat_map(blocks) {
        if output.send(block, 0).await? == Flow::Closed {
            return Err(Code::RETRY.error(format!("node {node} has left the attempt")));
        }
    }
    output.finish(trailer).await
}

fn blocks(Parcel { partition, mut bytes }: Parcel) -> impl Iterator<Item = Bytes> {
    let close = |bytes: Bytes, partition: PartitionId| {
        let mut block = Vec::from(bytes);
        block.reserve_exact(size_of::<u32>());
        block.extend(partition.0.to_le_bytes());
        Bytes::from(block)
    };
    let mut blocks = Vec::new();
    while bytes.len() > BLOCK_BYTES {
        blocks.push((bytes.split_to(BLOCK_BYTES), CONTINUED));
    }
    blocks.push((bytes, partition));
    blocks.into_iter().map(move |(bytes, partition)| close(bytes, partition))
}

/// Takes a channel's next block, and returns the parcel that it completes.
fn assemble(unfinished: &mut Vec<u8>, block: Bytes) -> Result<Option<Parcel>> {
    let short = || Code::PROTOCOL_VIOLATION.error("a block names no partition");
    let (bytes, partition) = block.split_last_chunk().ok_or_else(short)?;
    let partition = PartitionId(u32::from_le_bytes(*partition));
    if partition != CONTINUED && unfinished.is_empty() {
        return Ok(Some(Parcel { partition, bytes: block.slice_ref(bytes) }));
    }
    unfinished.extend_from_slice(bytes);
    Ok((partition != CONTINUED)
        .then(|| Parcel { partition, bytes: std::mem::take(unfinished).into() }))
}

/// Everything that arrived on an edge.
#[derive(Default)]
pub struct Received {
    pub parcels: BTreeMap<PartitionId, Vec<Bytes>>,
    pub trailers: Vec<Bytes>,
}

impl Received {
    pub async fn from(mut input: Input) -> Result<Self> {
        let (mut received, mut unfinished) = (Self::default(), BTreeMap::new());
        while let Some(event) = input.next().await? {
            match event {
                Event::Block { from, payload } => {
                    if let Some(parcel) = assemble(unfinished.entry(from).or_default(), payload)? {
                        received.parcels.entry(parcel.partition).or_default().push(parcel.bytes);
                    }
                }
                Event::End { trailer, .. } => received.trailers.push(trailer),
            }
        }
        Ok(received)
    }

    pub fn into_parcels(self) -> Vec<Parcel> {
        let each = |(partition, parcels): (_, Vec<_>)| {
            parcels.into_iter().map(move |bytes| Parcel { partition, bytes })
        };
        self.parcels.into_iter().flat_map(each).collect()
    }

    pub fn merge(&mut self, more: Self) {
        for (partition, parcels) in more.parcels {
            self.parcels.entry(partition).or_default().extend(parcels);
        }
        self.trailers.extend(more.trailers);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parcels_of_any_size_arrive_whole() {
        let mut unfinished = Vec::new();
        for size in [0, 1, BLOCK_BYTES, BLOCK_BYTES + 1, 5 * BLOCK_BYTES, 7] {
            let bytes: Bytes = (0..size).map(|n| (n % 251) as u8).collect();
            let arrived: Vec<_> =
                blocks(Parcel { partition: PartitionId(3), bytes: bytes.clone() })
                    .inspect(|block| assert!(block.len() <= tidemark_exchange::MAX_BLOCK_BYTES))
                    .filter_map(|block| assemble(&mut unfinished, block).unwrap())
                    .map(|parcel| (parcel.partition, parcel.bytes == bytes))
                    .collect();
            assert_eq!(arrived, [(PartitionId(3), true)]);
        }
    }
}
