//! Runs in which witnesses take the votes of nodes that are away. Their operators also add regions.

use std::time::Duration;

use tidemark_replication::Health;

use crate::cluster::Nodes;
use crate::roaming::{demand, part, reconnect};
use crate::storm::{self, recover};
use crate::world::{Scenario, World};
use crate::{check, one_in, pick};

const ZONES: usize = 3;
const SECOND_FAULT_AFTER: Duration = Duration::from_secs(10);
/// A coordinator that misses most nodes suspects itself, and gives up on them this much later.
const DOUBTS_FOR: Duration = Duration::from_secs(3);
const OUTAGE: Duration = Duration::from_secs(8);

pub fn zone_of(node: usize) -> usize {
    node % ZONES
}

pub fn run_storm<S: Scenario>(world: &mut World<S>) {
    world.scenario.use_witnesses();
    storm::run(world);
}

/// A node is lost, and then a zone. Every group must serve, if that node's zone has another.
pub fn run_two_faults(world: &mut World<Nodes>) {
    world.scenario.use_witnesses();
    world.scenario.keep_default_settings();
    let all = Vec::from_iter(0..world.nodes.len());
    let has_mate = |node: &usize| *node >= ZONES || node + ZONES < all.len();
    let mated = Vec::from_iter(all.iter().copied().filter(has_mate));
    if mated.is_empty() {
        return;
    }
    all.iter().for_each(|node| world.start(*node));
    recover(world);
    let (first, zone) = (pick(&mated), fastrand::usize(..ZONES));
    let mut side = Vec::from_iter(all.iter().copied().filter(|node| *node != first));
    if one_in(3) {
        world.crash(first)
    } else {
        part(world, &side, vec![first])
    }
    world.run_until(world.now + SECOND_FAULT_AFTER);
    let statuses =
        side.iter().flat_map(|node| world.scenario.host(*node)).flat_map(|it| it.statuses());
    for _ in statuses.filter(|(_, status)| status.health == Health::Witness) {
        check::note("witnesses", ());
    }
    let away = side.extract_if(.., |node| zone_of(*node) == zone).collect();
    part(world, &side, away);
    if 2 * side.len() < all.len() {
        world.run_until(world.now + DOUBTS_FOR);
    }
    demand(world, &side, &world.scenario.groups(), world.now + OUTAGE);
    reconnect(world);
    world.start(first);
    recover(world);
    world.scenario.conclude();
}
