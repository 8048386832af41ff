//! What a child process does: it is the one receiver, or it holds some of the senders, each a node
//! with its own sockets.

use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use nix::sys::signal::{Signal, raise};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_base::{ClusterId, NodeId};
use tidemark_exchange::{Event, Exchange, ExchangeId, Input, Limits, Output, Pool, Stats};
use tidemark_net::Net;

const ID: ExchangeId = ExchangeId { job: 1, edge: 0 };
const RECEIVER: NodeId = NodeId(u32::MAX);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Load {
    pub senders: u32,
    /// From each sender.
    pub blocks: u64,
    pub block_bytes: usize,
    pub ack_loss: f64,
    /// Whether each block has memory of its own, or is a view of one buffer.
    pub copies: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Role {
    Receiver,
    Senders { first: u32, count: u32, receiver: String },
}

#[derive(Serialize, Deserialize)]
pub enum Command {
    Report,
    /// The process stops itself when it has taken this many blocks.
    FreezeAfter(u64),
    Consume,
    /// Only its report has the times. Sending them with each would swell the memory that is measured.
    Times,
}

pub type Times = Vec<(u32, SystemTime)>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Report {
    pub address: String,
    /// Channels that have sent a block, and that have ended.
    pub started: u64,
    pub finished: u64,
    pub blocks_taken: u64,
    /// Each block's sender, and when its output or the consumer took it.
    pub times: Times,
    pub retained_bytes: u64,
    pub peak_buffered_bytes: u64,
    pub blocks_resent: u64,
    pub duplicates_dropped: u64,
    pub resident_bytes: u64,
    pub peak_resident_bytes: u64,
}

pub struct Actor {
    load: Load,
    exchanges: Vec<Exchange>,
    input: Option<Input>,
    freeze_after: Option<u64>,
    progress: Arc<Mutex<(Report, Times)>>,
}

impl Actor {
    pub async fn start(load: Load, role: Role) -> Self {
        // A list that grows would swell the memory that is measured.
        let times = Times::with_capacity(load.senders as usize * load.blocks as usize);
        let progress = Arc::new(Mutex::new((Report::default(), times)));
        let mut actor =
            Self { load, exchanges: Vec::new(), input: None, freeze_after: None, progress };
        match role {
            Role::Receiver => {
                let (net, exchange) = actor.add_node(RECEIVER).await;
                actor.progress.lock().0.address = net.address().to_owned();
                exchange.lose_acknowledgements(load.ack_loss);
                let senders: Vec<_> = (1..=load.senders).map(NodeId).collect();
                actor.input = Some(exchange.input(Pool::Query, ID, &senders));
            }
            Role::Senders { first, count, receiver } => {
                let words = first_word(load, NodeId(load.senders), load.blocks)
                    + load.block_bytes as u64 / 8;
                let ruler: Bytes = (0..words).flat_map(u64::to_le_bytes).collect();
                for node in (first + 1..=first + count).map(NodeId) {
                    let (net, exchange) = actor.add_node(node).await;
                    net.set_peer(RECEIVER, &receiver);
                    let output = exchange.output(Pool::Query, ID, RECEIVER);
                    tokio::spawn(produce(
                        load,
                        node,
                        ruler.clone(),
                        output,
                        actor.progress.clone(),
                    ));
                }
            }
        }
        actor
    }

    async fn add_node(&mut self, node: NodeId) -> (Net, Exchange) {
        let net = Net::bind("127.0.0.1:0", None, b"faults").await.unwrap();
        net.set_identity(ClusterId(1), node);
        let exchange = Exchange::start(net.clone(), Limits::default());
        self.exchanges.push(exchange.clone());
        (net, exchange)
    }

    pub fn obey(&mut self, command: Command) {
        match command {
            Command::Report | Command::Times => {}
            Command::FreezeAfter(blocks) => self.freeze_after = Some(blocks),
            Command::Consume => {
                let input = self.input.take().expect("this is the receiver");
                tokio::spawn(consume(self.load, input, self.freeze_after, self.progress.clone()));
            }
        }
    }

    pub fn report(&self, command: &Command) -> Report {
        let is_asked = matches!(command, Command::Times);
        let times = if is_asked { self.progress.lock().1.clone() } else { Times::new() };
        let sum =
            |figure: fn(Stats) -> u64| self.exchanges.iter().map(Exchange::stats).map(figure).sum();
        Report {
            retained_bytes: sum(|stats| stats.retained_bytes),
            peak_buffered_bytes: sum(|stats| stats.peak_buffered_bytes),
            blocks_resent: sum(|stats| stats.blocks_resent),
            duplicates_dropped: sum(|stats| stats.duplicates_dropped),
            resident_bytes: status_bytes("VmRSS:"),
            peak_resident_bytes: status_bytes("VmHWM:"),
            times,
            ..self.progress.lock().0.clone()
        }
    }
}

/// A block is a stretch of the numbers 0, 1, 2..., and where it starts tells which block it is.
fn first_word(load: Load, sender: NodeId, block: u64) -> u64 {
    u64::from(sender.0) * load.blocks + block
}

async fn produce(
    load: Load,
    node: NodeId,
    ruler: Bytes,
    mut output: Output,
    progress: Arc<Mutex<(Report, Times)>>,
) {
    for block in 0..load.blocks {
        let start = first_word(load, node, block) as usize * 8;
        let view = ruler.slice(start..start + load.block_bytes);
        output.send(if load.copies { view.to_vec().into() } else { view }, 1).await.unwrap();
        let (report, times) = &mut *progress.lock();
        report.started += u64::from(block == 0);
        times.push((node.0, SystemTime::now()));
    }
    output.finish(Bytes::new()).await.unwrap();
    progress.lock().0.finished += 1;
}

async fn consume(
    load: Load,
    mut input: Input,
    freeze_after: Option<u64>,
    progress: Arc<Mutex<(Report, Times)>>,
) {
    let mut counts = vec![0; load.senders as usize];
    while let Some(event) = input.next().await.unwrap() {
        let (report, times) = &mut *progress.lock();
        let Event::Block { from, payload } = event else {
            report.finished += 1;
            continue;
        };
        let blocks = &mut counts[from.index() - 1];
        let first = first_word(load, from, *blocks).to_le_bytes();
        assert!(
            payload.len() == load.block_bytes && payload.starts_with(&first),
            "a block is out of place"
        );
        *blocks += 1;
        report.blocks_taken += 1;
        times.push((from.0, SystemTime::now()));
        if Some(report.blocks_taken) == freeze_after {
            raise(Signal::SIGSTOP).unwrap();
        }
    }
}

/// A figure of this process's memory from Linux, or zero on another system.
fn status_bytes(field: &str) -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kibibytes =
        status.lines().find_map(|line| line.strip_prefix(field)?.trim().strip_suffix(" kB"));
    kibibytes.map_or(0, |kibibytes| kibibytes.parse::<u64>().unwrap() << 10)
}
