//! Moving a stage's parcels between the owners.
//!
//! A few owners each have a channel to every other. Many would spend their time on channels that
//! carry next to nothing, so one of them *forwards* the small parcels:
//!
//! ```text
//! owner ── small parcels; End names whom it sends to directly ──► forwarder
//! owner ◄─ small parcels; End names who sends to it directly ──── forwarder
//! owner ◄─ large parcels ── those owners
//! ```
//! The forwarder holds a bounded amount for each pair. Each End is acknowledged in the packet that
//! goes back next, so a stage costs a pair of nodes one packet each way. An owner expects large
//! parcels from those who sent them last time, so those need not wait for the forwarder's word.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::mpsc::UnboundedSender;
use futures::future::{BoxFuture, try_join_all};
use parking_lot::Mutex;
use tidemark_base::{NodeId, Parcel, Result, codec, env};
use tidemark_exchange::{Exchange, Input};

use crate::Job;
use crate::transfer::{self, Edge, Received};

/// Parcels for one owner are forwarded if they come to at most this. A channel costs about as much
/// as copying it twice more.
const FORWARDED_BYTES: usize = 16 << 10;
/// The simulator's parcels are a few bytes each.
const SIMULATED_FORWARDED_BYTES: usize = 4;

/// Work that an owner must see through, and that its next stage does not wait for.
pub type Background<'a> = UnboundedSender<BoxFuture<'a, Result<()>>>;

/// By stage, the owners that sent to this one directly in its last attempt.
pub type DirectSenders = Mutex<BTreeMap<usize, Vec<NodeId>>>;

/// One owner's part in the exchange after one stage.
pub struct Shuffle<'a> {
    exchange: &'a Exchange,
    job: &'a Job,
    me: NodeId,
    stage: usize,
    forwarder: Option<NodeId>,
    /// From the forwarder, or else from every owner.
    input: Input,
    expected: BTreeMap<NodeId, Input>,
    direct_senders: &'a DirectSenders,
    background: Background<'a>,
}

impl<'a> Shuffle<'a> {
    /// An input that is open early has already pulled, which saves its stage a round trip.
    pub fn open(
        (exchange, direct_senders): (&'a Exchange, &'a DirectSenders),
        (job, me): (&'a Job, NodeId),
        (stage, is_last): (usize, bool),
        background: Background<'a>,
    ) -> Self {
        let (owners, attempt) = (job.owner_nodes(), job.attempt());
        let forwarder = job.forwarder;
        let input = match forwarder {
            Some(forwarder) => Edge::FromForwarder(stage).input(exchange, attempt, &[forwarder]),
            None => Edge::Stage(stage).input(exchange, attempt, &owners),
        };
        let input = if is_last { input } else { input.with_delayed_closes() };
        if forwarder == Some(me) {
            let input = Edge::ToForwarder(stage).input(exchange, attempt, &owners);
            let forwarding = forward(exchange, job, stage, input.with_delayed_closes());
            _ = background.unbounded_send(forwarding.boxed());
        }
        let mut expected = direct_senders.lock().remove(&stage).unwrap_or_default();
        expected.retain(|node| forwarder.is_some() && owners.contains(node));
        let open = |node| (node, Edge::Stage(stage).input(exchange, attempt, &[node]));
        let expected = expected.into_iter().map(open).collect();
        Self { exchange, job, me, stage, forwarder, input, expected, direct_senders, background }
    }

    /// Sends the parcels that `running` gives, and takes in the other owners' from the start.
    pub async fn run<T>(
        self,
        running: impl Future<Output = Result<(T, Vec<Parcel>)>>,
    ) -> Result<(T, Received)> {
        let Self {
            exchange,
            job,
            me,
            stage,
            forwarder,
            input,
            mut expected,
            direct_senders,
            background,
        } = self;
        let sending = async {
            let (ran, parcels) = running.await?;
            let mut direct = transfer::by_owner(job, parcels)?;
            let send = |edge, to, parcels, trailer| {
                let sent = transfer::send_to(exchange, (job.attempt(), edge), to, parcels, trailer);
                _ = background.unbounded_send(sent.boxed());
            };
            if let Some(forwarder) = forwarder {
                let small = direct.extract_if(.., |to, parcels| *to != me && is_small(parcels));
                let small = small.flat_map(|(_, parcels)| parcels).collect();
                let named = codec::to_vec(&Vec::from_iter(direct.keys()));
                send(Edge::ToForwarder(stage), forwarder, small, named.into());
            }
            for (to, parcels) in direct {
                send(Edge::Stage(stage), to, parcels, Bytes::new());
            }
            Ok(ran)
        };
        let receiving = async {
            let mut received = Received::from(input).await?;
            if let Some(named) = forwarder.and_then(|forwarder| received.trailers.get(&forwarder)) {
                let mut from: Vec<NodeId> = codec::from_slice(named)?;
                direct_senders.lock().insert(stage, from.clone());
                expected.retain(|node, _| from.contains(node));
                from.retain(|node| !expected.contains_key(node));
                let others = Edge::Stage(stage).input(exchange, job.attempt(), &from);
                let direct = expected.into_values().chain([others]).map(Received::from);
                let direct = try_join_all(direct.collect::<Vec<_>>()).await?;
                direct.into_iter().for_each(|more| received.merge(more));
            }
            Ok(received)
        };
        futures::try_join!(sending, receiving)
    }
}

fn is_small(parcels: &[Parcel]) -> bool {
    let most = if env::is_simulated() { SIMULATED_FORWARDED_BYTES } else { FORWARDED_BYTES };
    parcels.iter().map(|parcel| parcel.bytes.len()).sum::<usize>() <= most
}

async fn forward(exchange: &Exchange, job: &Job, stage: usize, input: Input) -> Result<()> {
    let (received, mut senders) = (Received::from(input).await?, BTreeMap::<_, Vec<_>>::new());
    for (&from, named) in &received.trailers {
        for to in codec::from_slice::<Vec<NodeId>>(named)? {
            senders.entry(to).or_default().push(from);
        }
    }
    let send = |(to, parcels)| {
        let named = codec::to_vec(&senders.remove(&to).unwrap_or_default());
        let edge = (job.attempt(), Edge::FromForwarder(stage));
        transfer::send_to(exchange, edge, to, parcels, named.into())
    };
    let by_owner = transfer::by_owner(job, received.into_parcels())?;
    try_join_all(by_owner.into_iter().map(send).collect::<Vec<_>>()).await.map(drop)
}
