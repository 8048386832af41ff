//! Runs a range of seeds on many threads, or replays one with its log.

use std::fmt;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use clap::Parser;
use parking_lot::Mutex;
use tidemark_simulator::{
    Counts, Kind, Report, Violation, run, run_roaming, run_with_restarts, run_with_sick_node,
    run_with_two_faults, run_witnessed, where_and_when,
};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs Tidemark's protocols under seeded faults. Set RUST_LOG to see what happens in one seed.
#[derive(Parser)]
struct Args {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many seeds. Even ones run whole nodes, and odd ones bare replication.
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// Skips the seeds of the other scenario.
    #[arg(long)]
    only: Option<Kind>,
    /// Only partitions and pauses, one after another, through which each majority must serve.
    #[arg(long)]
    roaming: bool,
    /// Witnesses take the votes of nodes that are away.
    #[arg(long, conflicts_with = "roaming")]
    witnesses: bool,
    /// A node is lost and then a zone, through which every group must serve.
    #[arg(long, conflicts_with_all = ["roaming", "witnesses"])]
    two_faults: bool,
    /// One of twelve nodes is slow, and the others must take its work.
    #[arg(long, conflicts_with_all = ["roaming", "witnesses", "two_faults"])]
    sick: bool,
    /// Nodes hand their votes on before they stop, and operators vouch for disks.
    #[arg(long, conflicts_with_all = ["roaming", "witnesses", "two_faults", "sick"])]
    restarts: bool,
    /// Defaults to the number of cores.
    #[arg(long)]
    threads: Option<std::num::NonZeroUsize>,
    /// Stops after this many seeds have failed.
    #[arg(long, default_value_t = 1)]
    max_failures: u64,
}

#[derive(Default)]
struct Totals {
    seeds: u64,
    failures: u64,
    /// The same whenever the same seeds are run on the same code.
    digest: u64,
    counts: Counts,
    simulated: Duration,
    /// With its seed.
    slowest_recovery: (Duration, u64),
}

impl Totals {
    fn add(&mut self, seed: u64, report: Report) {
        if let Some(Violation { check, detail }) = report.violation {
            println!("seed {seed} fails {check:?} {detail}");
            self.failures += 1;
        }
        self.seeds += 1;
        self.digest ^= report.digest;
        tracing::info!(target: "digest", seed, report.digest);
        self.simulated += report.simulated;
        self.slowest_recovery = self.slowest_recovery.max((report.slowest_recovery, seed));
        for (kind, count) in report.counts {
            *self.counts.entry(kind).or_default() += count;
        }
    }
}

fn simulated_time(line: &mut Writer<'_>) -> fmt::Result {
    let (node, at) = where_and_when();
    write!(line, "{:7.3} node {node}", at.as_secs_f64())
}

fn main() -> ExitCode {
    let args = Args::parse();
    if let Ok(filter) = EnvFilter::try_from_default_env() {
        let timer: fn(&mut Writer<'_>) -> fmt::Result = simulated_time;
        tracing_subscriber::fmt().with_env_filter(filter).with_timer(timer).with_ansi(false).init();
    }
    let (began, taken, totals) = (Instant::now(), AtomicU64::new(0), Mutex::new(Totals::default()));
    let work = || {
        let offsets = std::iter::repeat_with(|| taken.fetch_add(1, Relaxed));
        let seeds = offsets.take_while(|&it| it < args.seeds).map(|it| args.from.wrapping_add(it));
        let wanted = seeds.filter(|&seed| args.only.is_none_or(|kind| kind == Kind::of(seed)));
        for seed in wanted.take_while(|_| totals.lock().failures < args.max_failures) {
            let report = match args {
                Args { roaming: true, .. } => run_roaming(seed),
                Args { witnesses: true, .. } => run_witnessed(seed),
                Args { two_faults: true, .. } => run_with_two_faults(seed),
                Args { sick: true, .. } => run_with_sick_node(seed),
                Args { restarts: true, .. } => run_with_restarts(seed),
                _ => run(seed),
            };
            totals.lock().add(seed, report);
        }
    };
    let threads = args.threads.or(std::thread::available_parallelism().ok()).map_or(1, usize::from);
    std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));

    let Totals { seeds, failures, digest, counts, simulated, slowest_recovery } =
        totals.into_inner();
    println!("digest {digest:016x}");
    counts.iter().for_each(|(kind, count)| println!("{count:>12} {kind}"));
    println!(
        "the slowest recovery took {:.1?}, in seed {}",
        slowest_recovery.0, slowest_recovery.1
    );
    println!(
        "{failures} of {seeds} seeds failed; {:.1} hours simulated in {:.1?} on {threads} threads",
        simulated.as_secs_f64() / 3600.0,
        began.elapsed()
    );
    if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
