//! Parcels as blocks of the exchange. A block is a run of pieces, each followed by its length and
//! its partition. Small parcels share a block. One that is too large for a block, as one huge row
//! can make it, is cut into several.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_base::{Attempt, Code, Error, NodeId, Parcel, PartitionId, Result};
use tidemark_exchange::{Event, Exchange, ExchangeId, Flow, Input, Pool};

use crate::Job;
use crate::protocol::TaskId;

const BLOCK_BYTES: usize = 8 << 20;
/// Pieces are copied together while they come to at most this, to save messages.
const SHARED_BLOCK_BYTES: usize = 64 << 10;
/// Stands for the partition of a piece whose parcel goes on in the next.
const CONTINUED: PartitionId = PartitionId(u32::MAX);

/// What an edge of an attempt carries.
#[derive(Clone, Copy)]
pub enum Edge {
    /// A source's answer to this round of a task's requests.
    Source(TaskId, u16),
    Task(TaskId),
    /// The output of this stage.
    Stage(usize),
    /// The small part of that, on its way through a forwarder.
    ToForwarder(usize),
    FromForwarder(usize),
}

impl Edge {
    fn id(self, attempt: Attempt) -> ExchangeId {
        let (number, kind) = match self {
            Self::Source(task, round) => (task.0 << 16 | u32::from(round), 0),
            Self::Task(task) => (task.0, 1),
            Self::Stage(stage) => (stage as u32 * 3, 2),
            Self::ToForwarder(stage) => (stage as u32 * 3 + 1, 2),
            Self::FromForwarder(stage) => (stage as u32 * 3 + 2, 2),
        };
        ExchangeId { job: attempt.0, edge: number * 4 + kind }
    }

    pub fn input(self, exchange: &Exchange, attempt: Attempt, from: &[NodeId]) -> Input {
        exchange.input(Pool::Epoch, self.id(attempt), from)
    }
}

/// Has an entry for every owner.
pub fn by_owner(job: &Job, parcels: Vec<Parcel>) -> Result<BTreeMap<NodeId, Vec<Parcel>>> {
    let mut by_node: BTreeMap<_, _> = job.owners.iter().map(|node| (*node, Vec::new())).collect();
    for parcel in parcels {
        let owner = job.owners.get(parcel.partition.index());
        let stray = || Error::internal("a parcel is for a partition that does not exist");
        by_node.entry(*owner.ok_or_else(stray)?).or_default().push(parcel);
    }
    Ok(by_node)
}

/// Sends the parcels, then an End with `trailer`. Resolves once the node has taken them all.
pub async fn send_to(
    exchange: &Exchange,
    (attempt, edge): (Attempt, Edge),
    node: NodeId,
    parcels: Vec<Parcel>,
    trailer: Bytes,
) -> Result<()> {
    let mut output = exchange.output(Pool::Epoch, edge.id(attempt), node);
    for block in blocks(parcels) {
        if output.send(block, 0).await? == Flow::Closed {
            return Err(Code::RETRY.error(format!("node {node} has left the attempt")));
        }
    }
    output.finish(trailer).await
}

fn blocks(parcels: Vec<Parcel>) -> impl Iterator<Item = Bytes> {
    let mut pieces = Vec::new();
    for Parcel { partition, mut bytes } in parcels {
        while bytes.len() > BLOCK_BYTES {
            pieces.push((bytes.split_to(BLOCK_BYTES), CONTINUED));
        }
        pieces.push((bytes, partition));
    }
    let close = |block: &mut Vec<u8>, length: usize, partition: PartitionId| {
        block.extend([length as u32, partition.0].map(u32::to_le_bytes).as_flattened());
    };
    let mut pieces = pieces.into_iter().peekable();
    std::iter::from_fn(move || {
        let (first, partition) = pieces.next()?;
        let (length, mut block) = (first.len(), Vec::from(first));
        block.reserve_exact(2 * size_of::<u32>());
        close(&mut block, length, partition);
        while let Some((bytes, partition)) =
            pieces.next_if(|(bytes, _)| block.len() + bytes.len() <= SHARED_BLOCK_BYTES)
        {
            block.extend_from_slice(&bytes);
            close(&mut block, bytes.len(), partition);
        }
        Some(block.into())
    })
}

fn split_last_piece(block: &[u8]) -> Option<(&[u8], &[u8], PartitionId)> {
    let (rest, partition) = block.split_last_chunk()?;
    let (rest, length) = rest.split_last_chunk()?;
    let (rest, piece) =
        rest.split_at(rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?);
    Some((rest, piece, PartitionId(u32::from_le_bytes(*partition))))
}

/// Takes a channel's next block, and returns the parcels that it completes.
fn assemble(unfinished: &mut Vec<u8>, block: &Bytes) -> Result<Vec<Parcel>> {
    let (mut rest, mut pieces, mut parcels) = (&block[..], Vec::new(), Vec::new());
    while !rest.is_empty() {
        let malformed = || Code::PROTOCOL_VIOLATION.error("a block's pieces do not add up");
        let (before, piece, partition) = split_last_piece(rest).ok_or_else(malformed)?;
        pieces.push((piece, partition));
        rest = before;
    }
    for (piece, partition) in pieces.into_iter().rev() {
        if partition != CONTINUED && unfinished.is_empty() {
            parcels.push(Parcel { partition, bytes: block.slice_ref(piece) });
            continue;
        }
        unfinished.extend_from_slice(piece);
        if partition != CONTINUED {
            parcels.push(Parcel { partition, bytes: std::mem::take(unfinished).into() });
        }
    }
    Ok(parcels)
}

/// Everything that arrived on an edge.
#[derive(Default)]
pub struct Received {
    pub parcels: BTreeMap<PartitionId, Vec<Bytes>>,
    pub trailers: BTreeMap<NodeId, Bytes>,
}

impl Received {
    pub async fn from(mut input: Input) -> Result<Self> {
        let (mut received, mut unfinished) = (Self::default(), BTreeMap::new());
        while let Some(event) = input.next().await? {
            match event {
                Event::Block { from, payload } => {
                    for parcel in assemble(unfinished.entry(from).or_default(), &payload)? {
                        received.parcels.entry(parcel.partition).or_default().push(parcel.bytes);
                    }
                }
                Event::End { from, trailer } => drop(received.trailers.insert(from, trailer)),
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

    /// Takes the parcels of another edge.
    pub fn merge(&mut self, more: Self) {
        for (partition, parcels) in more.parcels {
            self.parcels.entry(partition).or_default().extend(parcels);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::time::Duration;

    use tidemark_exchange::Limits;
    use tidemark_net::sim::Network;

    use super::*;

    const SENDER: NodeId = NodeId(1);
    const OWNER: NodeId = NodeId(2);

    fn exchanges(network: &Network) -> [Exchange; 2] {
        [SENDER, OWNER].map(|node| Exchange::start(network.node(node), Limits::for_memory(1 << 30)))
    }

    fn parcel(text: &'static str) -> Vec<Parcel> {
        vec![Parcel { partition: PartitionId(0), bytes: text.into() }]
    }

    #[tokio::test(start_paused = true)]
    async fn a_channel_that_fails_is_not_taken_for_a_finished_one() {
        for restarts in [false, true] {
            let (network, edge) = (Network::new(0), Edge::Stage(0));
            let [sender, owner] = exchanges(&network);
            let received = tokio::spawn(Received::from(edge.input(&owner, Attempt(1), &[SENDER])));
            let mut output = sender.output(Pool::Epoch, edge.id(Attempt(1)), OWNER);
            output.send(blocks(parcel("half")).next().unwrap(), 0).await.unwrap();
            tokio::time::sleep(Duration::from_secs(1)).await;
            let _again = restarts
                .then(|| Exchange::start(network.node(SENDER), Limits::for_memory(1 << 30)));
            drop(output);
            assert!(received.await.unwrap().is_err());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_attempt_gets_nothing_that_an_earlier_one_sent() {
        let [sender, owner] = exchanges(&Network::new(0));
        let (edge, trailer) = (Edge::Stage(0), Bytes::new);
        let earlier = send_to(&sender, (Attempt(1), edge), OWNER, parcel("earlier"), trailer());
        let later = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let sending = send_to(&sender, (Attempt(2), edge), OWNER, parcel("later"), trailer());
            tokio::try_join!(sending, Received::from(edge.input(&owner, Attempt(2), &[SENDER])))
        };
        tokio::select! {
            outcome = earlier => panic!("nobody reads it, and yet it ended with {outcome:?}"),
            outcome = later => assert_eq!(outcome.unwrap().1.parcels[&PartitionId(0)], ["later"]),
        }
    }

    #[test]
    fn no_two_edges_share_an_id() {
        let mut ids = BTreeSet::new();
        for (attempt, number) in (1..4).flat_map(|attempt| (0..20).map(move |it| (attempt, it))) {
            let (task, stage) = (TaskId(number), number as usize);
            let stages = [Edge::Stage, Edge::ToForwarder, Edge::FromForwarder].map(|it| it(stage));
            let sources = (0..20).map(|round| Edge::Source(task, round));
            for edge in sources.chain(stages).chain([Edge::Task(task)]) {
                let ExchangeId { job, edge } = edge.id(Attempt(attempt));
                assert!(ids.insert((job, edge)), "attempt {attempt}, number {number}");
            }
        }
    }

    #[test]
    fn parcels_of_any_size_arrive_whole_and_in_order() {
        let sizes = [0, 1, 9, BLOCK_BYTES, BLOCK_BYTES + 1, 3, 5 * BLOCK_BYTES, 7, 0];
        let parcel = |(partition, size): (u32, usize)| Parcel {
            partition: PartitionId(partition),
            bytes: (0..size).map(|n| (n % 251) as u8).collect(),
        };
        let parcels: Vec<_> = (0..).zip(sizes).map(parcel).collect();
        let (sent, mut unfinished) = (blocks(parcels.clone()).collect::<Vec<_>>(), Vec::new());
        assert!(sent.iter().all(|block| block.len() <= tidemark_exchange::MAX_BLOCK_BYTES));
        assert_eq!(sent.len(), 10);
        let arrived = sent.iter().flat_map(|block| assemble(&mut unfinished, block).unwrap());
        let contents = |parcel: Parcel| (parcel.partition, parcel.bytes);
        assert!(arrived.map(contents).eq(parcels.into_iter().map(contents)));
    }
}
