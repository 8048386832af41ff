//! Two faults of the exchange, on separate processes and loopback sockets.
//!
//! ```text
//! cargo run --release -p tidemark-exchange --example faults -- fan-in
//! cargo run --release -p tidemark-exchange --example faults -- frozen
//! ```
//! Each prints its figures and panics if a promise is broken. `cargo test` runs both, smaller.

mod process;
mod roles;

use std::collections::{BTreeMap, VecDeque};
use std::process::ExitCode;
use std::thread::sleep;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;

use process::Process;
use roles::{Command, Load, Report, Role};

/// The same as a node's.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MIB: u64 = 1 << 20;
const RECEIVER_LIMIT_BYTES: u64 = 64 * MIB;
/// A run that takes this long is stuck.
const PATIENCE: Duration = Duration::from_secs(300);

fn main() -> ExitCode {
    process::play_role_if_child();
    match std::env::args().nth(1).as_deref() {
        Some("fan-in") => {
            for ack_loss in [0.0, 0.5] {
                fan_in(
                    Load {
                        senders: 500,
                        blocks: 10,
                        block_bytes: 4_000_000,
                        ack_loss,
                        copies: false,
                    },
                    20,
                );
            }
        }
        Some("frozen") => {
            let load = Load {
                senders: 16,
                blocks: 8000,
                block_bytes: 64 << 10,
                ack_loss: 0.0,
                copies: true,
            };
            frozen(load, Duration::from_secs(30));
        }
        _ => {
            eprintln!("say which fault: fan-in or frozen");
            return ExitCode::FAILURE;
        }
    }
    ExitCode::SUCCESS
}

struct Cluster {
    receiver: Process,
    senders: Vec<Process>,
    /// The receiver before any sender had started.
    idle: Report,
}

impl Cluster {
    /// Returns once every sender has a block to offer. The consumer has not begun.
    fn start(load: Load, processes: u32) -> Self {
        let mut receiver = Process::spawn(load, Role::Receiver);
        let idle = receiver.ask(Command::Report);
        let each = load.senders / processes;
        let role =
            |nth| Role::Senders { first: nth * each, count: each, receiver: idle.address.clone() };
        let senders = (0..processes).map(|nth| Process::spawn(load, role(nth))).collect();
        let mut cluster = Self { receiver, senders, idle };
        cluster.wait(|cluster| cluster.sum(|report| report.started) == u64::from(load.senders));
        cluster
    }

    fn sum(&mut self, figure: impl Fn(&Report) -> u64) -> u64 {
        self.senders.iter_mut().map(|process| figure(&process.ask(Command::Report))).sum()
    }

    fn wait(&mut self, mut is_so: impl FnMut(&mut Self) -> bool) {
        let start = Instant::now();
        while !is_so(self) {
            assert!(start.elapsed() < PATIENCE, "the exchange is stuck");
            sleep(Duration::from_millis(20));
        }
    }

    /// The receiver checks each block's place as it takes it, and exits if one is wrong.
    /// Returns its last report, and how long it took from now.
    fn finish(&mut self, load: Load) -> (Report, Duration) {
        let start = Instant::now();
        self.wait(|cluster| {
            cluster.receiver.ask(Command::Report).finished == u64::from(load.senders)
        });
        let elapsed = start.elapsed();
        self.wait(|cluster| cluster.sum(|report| report.finished) == u64::from(load.senders));
        let report = self.receiver.ask(Command::Report);
        assert_eq!(report.blocks_taken, u64::from(load.senders) * load.blocks);
        (report, elapsed)
    }

    /// The most blocks that were taken, and the most time that passed, between a sender's turns.
    /// If acknowledgements are lost, it may have no block to offer until its timer asks for them,
    /// so its wait then begins with its offer.
    fn longest_wait(&mut self, load: Load) -> (u64, Duration) {
        let taken = self.receiver.ask(Command::Times).times;
        let mut offers = BTreeMap::<_, VecDeque<_>>::new();
        for (sender, at) in self.senders.iter_mut().flat_map(|it| it.ask(Command::Times).times) {
            offers.entry(sender).or_default().push_back(at);
        }
        let (mut last_turns, mut longest) = (BTreeMap::new(), (0, Duration::ZERO));
        for (place, &(sender, at)) in taken.iter().enumerate() {
            let offered = offers.get_mut(&sender).and_then(VecDeque::pop_front).unwrap();
            let after_last_turn = last_turns.insert(sender, place + 1).unwrap_or(0);
            let is_excused = |it: &(u32, _)| load.ack_loss > 0.0 && it.1 < offered;
            let first = taken[..place].partition_point(is_excused).max(after_last_turn);
            let time = at.duration_since(taken[first].1).unwrap_or_default();
            longest = (longest.0.max((place - first) as u64), longest.1.max(time));
        }
        longest
    }
}

fn fan_in(load: Load, processes: u32) {
    let mut cluster = Cluster::start(load, processes);
    cluster.receiver.ask(Command::Consume);
    let (report, elapsed) = cluster.finish(load);
    let resent = cluster.sum(|report| report.blocks_resent);
    let Load { senders, blocks, block_bytes, ack_loss, .. } = load;
    println!(
        "{senders} senders in {processes} processes, {blocks} blocks of {block_bytes} bytes each, {:.0}% of acknowledgements lost",
        ack_loss * 100.0
    );
    println!("  taken: {} blocks in {elapsed:.1?}, {resent} resent", report.blocks_taken);
    println!("  receiver's buffers: peak {} MiB", report.peak_buffered_bytes.div_ceil(MIB));
    println!(
        "  receiver's resident memory: {} MiB idle, peak {} MiB",
        cluster.idle.resident_bytes.div_ceil(MIB),
        report.peak_resident_bytes.div_ceil(MIB)
    );
    let (wait_blocks, wait) = cluster.longest_wait(load);
    println!("  longest wait of a sender for its turn: {wait_blocks} blocks, {wait:.1?}");
    assert!(report.peak_buffered_bytes.max(report.peak_resident_bytes) <= RECEIVER_LIMIT_BYTES);
    assert!(wait_blocks <= 3 * u64::from(senders), "a sender is starved");
    assert_eq!(resent, 0);
}

fn frozen(load: Load, pause: Duration) {
    let mut cluster = Cluster::start(load, load.senders);
    let blocks = u64::from(load.senders) * load.blocks;
    cluster.receiver.ask(Command::FreezeAfter(blocks / 4));
    cluster.receiver.ask(Command::Consume);
    cluster.receiver.wait_until_frozen();
    let held = |cluster: &mut Cluster| {
        (cluster.sum(|report| report.retained_bytes), cluster.sum(|report| report.resident_bytes))
    };
    // The producers fill their outputs, and then park.
    let full_bytes = u64::from(load.senders)
        * (tidemark_exchange::Limits::default().output_bytes - 2 * load.block_bytes) as u64;
    cluster.wait(|cluster| held(cluster).0 >= full_bytes);
    let before = held(&mut cluster);
    sleep(pause);
    let after = held(&mut cluster);
    cluster.receiver.signal(Signal::SIGCONT);
    let (report, elapsed) = cluster.finish(load);
    println!(
        "{} senders, {blocks} blocks of {} bytes, receiver frozen for {pause:?}",
        load.senders, load.block_bytes
    );
    println!("  outstanding while frozen: {} blocks", after.0 / load.block_bytes as u64);
    println!(
        "  senders retain: {} MiB at the start, {} MiB at the end",
        before.0 / MIB,
        after.0 / MIB
    );
    println!(
        "  senders' resident memory: {} MiB at the start, {} MiB at the end",
        before.1 / MIB,
        after.1 / MIB
    );
    println!("  every block taken once and in order, {elapsed:.1?} after waking");
    println!(
        "  {} resent, {} duplicates dropped",
        cluster.sum(|report| report.blocks_resent),
        report.duplicates_dropped
    );
    let slack_bytes = u64::from(load.senders) * MIB;
    assert!(after.0 <= before.0 + slack_bytes && after.1 <= before.1 + slack_bytes);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Child processes enter the test binary here.
    #[test]
    #[ignore = "it is not a test"]
    fn child() {
        process::play_role_if_child();
    }

    #[test]
    fn fan_in_stays_in_memory_and_resends_nothing() {
        for ack_loss in [0.0, 0.5] {
            fan_in(
                Load { senders: 40, blocks: 8, block_bytes: 4_000_000, ack_loss, copies: false },
                2,
            );
        }
    }

    /// The pause outlasts the network's patience, so the connections are made anew.
    #[test]
    fn a_frozen_receiver_is_waited_for() {
        let load =
            Load { senders: 3, blocks: 2000, block_bytes: 32 << 10, ack_loss: 0.0, copies: true };
        frozen(load, Duration::from_secs(4));
    }
}
