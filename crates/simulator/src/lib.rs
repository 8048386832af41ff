//! A deterministic simulator for the shipped network, exchange, replication, meta and epoch code.
//!
//! A run is a function of its seed. Each node is a paused Tokio runtime, and one thread steps them
//! in turn (`world`). A run is one or two *rounds*: a storm of faults (`storm`), then calm, in
//! which the system must recover. Checks (`check`) are made all along. A run can instead be one
//! partition after another, through which the majority must serve (`roaming`).
//!
//! There are two scenarios. `groups` runs bare replication hosts, and moves their groups about far
//! more than a cluster would. `cluster` runs whole nodes around a toy computation.

mod check;
mod cluster;
mod disk;
mod groups;
mod refusals;
mod restarts;
mod roaming;
mod sickness;
mod storm;
mod toy;
mod world;
mod wrong_clock;
mod zones;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

pub use check::{Check, Counts, Violation};
use tidemark_base::env;
pub use world::where_and_when;

use crate::world::{Scenario, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    /// Bare replication.
    Groups,
    /// Whole nodes.
    Cluster,
}

impl Kind {
    /// Even seeds run whole nodes.
    pub fn of(seed: u64) -> Self {
        if seed.is_multiple_of(2) { Self::Cluster } else { Self::Groups }
    }
}

/// How a run went.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Report {
    /// The first check that failed.
    pub violation: Option<Violation>,
    /// A hash of everything that was observed, and when.
    pub digest: u64,
    pub counts: Counts,
    pub simulated: Duration,
    /// The longest time from the end of a storm to full recovery.
    pub slowest_recovery: Duration,
}

/// Runs one seed on this thread.
pub fn run(seed: u64) -> Report {
    run_under(seed, storm::run, storm::run)
}

/// Runs one seed under partitions and pauses alone, and demands service all along.
pub fn run_roaming(seed: u64) -> Report {
    run_under(seed, roaming::run, roaming::run)
}

/// Runs one seed under a partial partition that one node bridges, and demands service all along.
pub fn run_bridged(seed: u64) -> Report {
    run_under(seed, roaming::run_bridged, roaming::run_bridged)
}

/// Runs one seed's storm with witnesses.
pub fn run_witnessed(seed: u64) -> Report {
    run_under(seed, zones::run_storm, zones::run_storm)
}

/// Runs whole nodes, loses one and then a zone, and demands service of every group.
pub fn run_with_two_faults(seed: u64) -> Report {
    env::simulate(<_>::default());
    env::seed_random(seed);
    run_scenario(zones::run_two_faults)
}

/// Runs whole nodes, of which one has a clock that is far ahead, and demands the true time.
pub fn run_with_wrong_clock(seed: u64) -> Report {
    env::simulate(<_>::default());
    env::seed_random(seed);
    run_scenario(wrong_clock::run)
}

/// Runs whole nodes whose partitions refuse the changes of some attempts.
pub fn run_with_refusals(seed: u64) -> Report {
    env::simulate(<_>::default());
    env::seed_random(seed);
    run_scenario(refusals::run)
}

/// Runs whole nodes that hand their votes on before they stop. Even seeds have a storm, and odd ones
/// demand service through a restart beside a node that is away.
pub fn run_with_restarts(seed: u64) -> Report {
    env::simulate(<_>::default());
    env::seed_random(seed);
    run_scenario(if seed.is_multiple_of(2) {
        restarts::run_storm
    } else {
        restarts::run_beside_absence
    })
}

/// Runs twelve whole nodes, of which one is slow, and demands that the others take its work.
pub fn run_with_sick_node(seed: u64) -> Report {
    env::simulate(<_>::default());
    env::seed_random(seed);
    run_in(|| World::quick(sickness::NODES), |world| sickness::run(world, seed))
}

fn run_under(
    seed: u64,
    for_groups: fn(&mut World<groups::Groups>),
    for_nodes: fn(&mut World<cluster::Nodes>),
) -> Report {
    env::simulate(<_>::default());
    env::seed_random(seed);
    match Kind::of(seed) {
        Kind::Groups => run_scenario(for_groups),
        Kind::Cluster => run_scenario(for_nodes),
    }
}

fn run_scenario<S: Scenario>(faults: fn(&mut World<S>)) -> Report {
    run_in(World::new, faults)
}

fn run_in<S: Scenario>(world: fn() -> World<S>, faults: impl FnOnce(&mut World<S>)) -> Report {
    check::begin();
    let mut world = world();
    // A panic has been noted as a violation by the time that it gets here.
    _ = catch_unwind(AssertUnwindSafe(|| faults(&mut world)));
    let (simulated, slowest_recovery) = (world.now, world.slowest_recovery);
    drop(world);
    Report { simulated, slowest_recovery, ..check::end() }
}

/// A time between the two, as likely to be in one order of magnitude as in another.
fn random_time(low_ms: u64, high_ms: u64) -> Duration {
    let (low, high) = (low_ms.ilog2(), high_ms.ilog2());
    let magnitude = 1 << fastrand::u32(low..=high);
    Duration::from_millis(fastrand::u64(magnitude..2 * magnitude).clamp(low_ms, high_ms))
}

fn one_in(count: u32) -> bool {
    fastrand::u32(..count) == 0
}

fn pick<T: Clone>(choices: &[T]) -> T {
    choices[fastrand::usize(..choices.len())].clone()
}
