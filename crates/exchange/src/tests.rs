//! Hubs joined by a seeded network that loses, repeats, reorders and damages packets.

use bytes::Bytes;
use fastrand::Rng;
use tidemark_base::{Code, NodeId, Result};

use crate::hub::{Channel, Hub, InputId};
use crate::message::{self, BLOCK_OVERHEAD_BYTES, Body, Incarnation, Message, ToSender};
use crate::recent::{GENERATION_ENTRIES, GENERATION_TICKS};
use crate::sender::Offer;
use crate::{Event, ExchangeId, Limits, Pool};

const ID: ExchangeId = ExchangeId { job: 1, edge: 0 };
const LIMITS: Limits = Limits { output_bytes: 4000, input_bytes: 16000, pool_bytes: 32000 };
const LARGEST_BLOCK_BYTES: usize = 20_000;
/// Node 1 receives from every node, itself included.
const NODES: [NodeId; 4] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4)];
const TO_RECEIVER: Channel = Channel { pool: Pool::Query, id: ID, peer: NODES[0] };

#[derive(Clone, Copy, Default)]
struct Weather {
    loss: f64,
    /// Spares blocks from `loss`.
    loses_only_control: bool,
    duplication: f64,
    reorders: bool,
    damage: f64,
}

struct Node {
    hub: Hub,
    blocks: Vec<Bytes>,
    is_open: bool,
    offered: usize,
    outcome: Option<Result<()>>,
    consumed: Vec<Bytes>,
}

struct World {
    random: Rng,
    weather: Weather,
    nodes: Vec<Node>,
    packets: Vec<(NodeId, NodeId, Bytes)>,
    input: Option<InputId>,
    ends: usize,
    blocks_lost: u64,
    outcome: Option<Result<()>>,
}

impl World {
    fn new(seed: u64, weather: Weather) -> Self {
        let mut random = Rng::with_seed(seed);
        let mut node = |id| {
            let block = |random: &mut Rng| {
                let most_bytes = random.choice([0, 50, 50, 2000, LARGEST_BLOCK_BYTES]).unwrap();
                vec![random.u8(..); random.usize(..=most_bytes)].into()
            };
            let blocks =
                (0..random.choice([0, 1, 40]).unwrap()).map(|_| block(&mut random)).collect();
            let hub = Hub::new(id, Incarnation(random.u64(..)), LIMITS);
            Node { hub, blocks, is_open: false, offered: 0, outcome: None, consumed: Vec::new() }
        };
        let nodes = NODES.map(&mut node).into();
        Self {
            random,
            weather,
            nodes,
            packets: Vec::new(),
            input: None,
            ends: 0,
            blocks_lost: 0,
            outcome: None,
        }
    }

    fn step(&mut self) {
        let node = self.random.usize(..NODES.len());
        match self.random.u8(..16) {
            0..3 => self.produce(node),
            3..6 => self.consume(),
            6 => self.nodes[node].hub.tick(),
            _ => self.deliver(),
        }
        (0..NODES.len()).for_each(|node| self.transmit(node));
    }

    fn produce(&mut self, node: usize) {
        let Node { hub, blocks, is_open, offered, outcome: outcome @ None, .. } =
            &mut self.nodes[node]
        else {
            return;
        };
        if !std::mem::replace(is_open, true) {
            return hub.open_output(TO_RECEIVER).unwrap();
        }
        *outcome = hub.with_output(TO_RECEIVER, None, |sender, stats| {
            if let Some(payload) = blocks.get(*offered).cloned() {
                let (checksum, bytes) = (crc32fast::hash(&payload), payload.len());
                *offered += usize::from(
                    sender.offer(&Offer { payload, rows: 1, checksum, bytes }, stats).is_some(),
                );
            } else if *offered == blocks.len() {
                sender.finish(format!("from {node}").into());
                *offered += 1;
            }
            sender.outcome()
        });
        if outcome.is_some() {
            hub.close_output(TO_RECEIVER);
        }
    }

    fn consume(&mut self) {
        let hub = &mut self.nodes[0].hub;
        let input = *self.input.get_or_insert_with(|| {
            hub.open_input(Pool::Query, ID, &NODES, <_>::default()).unwrap()
        });
        if self.outcome.is_some() {
            return;
        }
        match hub.with_input(input, None, |intake, _| intake.take()) {
            Some(Ok(Some(Event::Block { from, payload }))) => {
                self.nodes[from.index() - 1].consumed.push(payload)
            }
            Some(Ok(Some(Event::End { from, .. }))) => {
                let node = &self.nodes[from.index() - 1];
                assert!(node.consumed == node.blocks, "an End follows exactly its sender's blocks");
                self.ends += 1;
            }
            Some(ended) => {
                self.outcome = Some(ended.map(|_| assert_eq!(self.ends, NODES.len())));
                hub.close_input(input);
            }
            None => {}
        }
    }

    fn transmit(&mut self, node: usize) {
        let hub = &mut self.nodes[node].hub;
        while let Some((to, message)) = hub.poll_message() {
            let is_spared = self.weather.loses_only_control && message.block().is_some();
            if !is_spared && self.random.f64() < self.weather.loss {
                self.blocks_lost += u64::from(message.block().is_some());
                continue;
            }
            let mut packet = message::encode(hub.incarnation, &[message]).concat();
            if self.random.f64() < self.weather.damage {
                let from_end = self.random.usize(..packet.len().min(40));
                *packet.iter_mut().nth_back(from_end).unwrap() = self.random.u8(..);
            }
            let copies = 1 + usize::from(self.random.f64() < self.weather.duplication);
            self.packets.extend(vec![(hub.node, to, packet.into()); copies]);
        }
    }

    fn deliver(&mut self) {
        if self.packets.is_empty() {
            return;
        }
        let next = if self.weather.reorders { self.random.usize(..self.packets.len()) } else { 0 };
        let (from, to, packet) = self.packets.remove(next);
        if let Ok((incarnation, messages)) = message::decode(&packet) {
            let hub = &mut self.nodes[to.index() - 1].hub;
            messages.into_iter().for_each(|message| hub.handle(from, incarnation, message));
        }
    }

    fn is_over(&self) -> bool {
        self.outcome.is_some() && self.nodes.iter().all(|node| node.outcome.is_some())
    }

    /// Runs until every end is closed, and checks the memory at every step.
    fn run(&mut self) {
        let floor_bytes = LARGEST_BLOCK_BYTES as u64 + BLOCK_OVERHEAD_BYTES;
        for _ in 0..1_000_000 {
            self.step();
            for stats in self.nodes.iter().map(|node| node.hub.stats()) {
                assert!(stats.retained_bytes <= floor_bytes);
                assert!(stats.peak_buffered_bytes <= LIMITS.input_bytes as u64 + floor_bytes);
                assert!(
                    !self.is_over()
                        || stats.retained_bytes + stats.buffered_bytes + stats.open_channels == 0
                );
            }
            if self.is_over() {
                return;
            }
        }
        panic!("the exchange is stuck");
    }

    fn assert_succeeded(&self) {
        assert_eq!(self.outcome, Some(Ok(())));
        assert!(self.nodes.iter().all(|node| node.outcome == Some(Ok(()))));
    }
}

const STORM: Weather =
    Weather { loss: 0.3, loses_only_control: false, duplication: 0.2, reorders: true, damage: 0.0 };

#[test]
fn blocks_come_once_and_in_order_through_a_storm() {
    for seed in 0..500 {
        let mut world = World::new(seed, STORM);
        world.run();
        world.assert_succeeded();
    }
}

#[test]
fn lost_control_messages_never_resend_payload() {
    for seed in 0..300 {
        let mut world =
            World::new(seed, Weather { loss: 0.5, loses_only_control: true, ..Weather::default() });
        world.run();
        world.assert_succeeded();
        for node in &world.nodes {
            let stats = node.hub.stats();
            assert_eq!((stats.blocks_sent, stats.blocks_resent), (node.blocks.len() as u64, 0));
        }
    }
}

#[test]
fn on_ordered_links_each_lost_block_is_resent_exactly_once() {
    for seed in 0..300 {
        let mut world = World::new(seed, Weather { reorders: false, ..STORM });
        world.run();
        world.assert_succeeded();
        let resent = world.nodes.iter().map(|node| node.hub.stats().blocks_resent);
        assert_eq!(resent.sum::<u64>(), world.blocks_lost);
    }
}

#[test]
fn a_failed_sender_gives_its_cause_and_never_an_end() {
    let cause = Code::DIVISION_BY_ZERO.error("division by zero");
    for seed in 0..300 {
        let mut world = World::new(seed, STORM);
        world.nodes[2].blocks = vec![Bytes::from("block"); 400];
        (0..seed * 2).for_each(|_| world.step());
        world.produce(2);
        let node = &mut world.nodes[2];
        node.hub.with_output(TO_RECEIVER, None, |sender, _| sender.fail(cause.clone()));
        world.run();
        assert_eq!(world.outcome, Some(Err(cause.clone())));
    }
}

#[test]
fn a_sender_that_restarts_and_sends_other_blocks_is_never_mixed_with_itself() {
    for seed in 0..300 {
        let mut world = World::new(seed, STORM);
        world.nodes[2].blocks = vec![Bytes::from("before"); 400];
        while world.nodes[2].consumed.is_empty() {
            world.step();
        }
        let node = &mut world.nodes[2];
        node.hub = Hub::new(NODES[2], Incarnation(seed), LIMITS);
        (node.blocks, node.is_open, node.offered) = (vec![Bytes::from("after!"); 400], false, 0);
        world.run();
        assert_eq!(world.outcome.unwrap().unwrap_err().code, Code::CONNECTION_FAILURE);
        assert!(world.nodes[2].consumed.iter().all(|block| block == "before"));
    }
}

/// The network's checksums keep such packets out. Even so, nothing panics and no End is wrong.
#[test]
fn mutated_packets_never_panic_or_pass_for_a_complete_channel() {
    let mut failures = 0;
    for seed in 0..1000 {
        let mut world = World::new(seed, Weather { damage: 0.02, ..STORM });
        (0..3000).for_each(|_| world.step());
        failures += usize::from(matches!(world.outcome, Some(Err(_))));
    }
    assert!(failures > 100, "the damage reaches the state machines");
}

#[test]
fn what_is_kept_of_unopened_channels_is_bounded_and_reclaimed() {
    let mut hub = Hub::new(NODES[0], Incarnation(1), LIMITS);
    for job in 0..3 * GENERATION_ENTRIES as u64 {
        let body = Body::ToSender(ToSender::Pull { until: 100, round: 0, again: Vec::new() });
        let message =
            Message { pool: Pool::Query, id: ExchangeId { job, edge: 0 }, has_met: false, body };
        hub.handle(NODES[1], Incarnation(2), message);
    }
    assert_eq!(hub.known_channels(), 2 * GENERATION_ENTRIES);
    (0..2 * GENERATION_TICKS).for_each(|_| hub.tick());
    assert_eq!(hub.known_channels(), 0);
}
