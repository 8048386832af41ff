//! One node's clock is far ahead from the start, while the cluster is founded, restarted and frozen.

use std::time::Duration;

use crate::check::ensure;
use crate::cluster::Nodes;
use crate::storm::recover;
use crate::world::World;

const AHEAD: Duration = Duration::from_secs(30 * 86_400);
const OUTAGE: Duration = Duration::from_secs(20);
const TOLERANCE: Duration = Duration::from_secs(10);

pub fn run(world: &mut World<Nodes>) {
    let nodes = 0..world.nodes.len();
    // The first node tends to lead the meta group.
    world.nodes[0].skew_micros = AHEAD.as_micros() as i64;
    nodes.clone().for_each(|node| world.start(node));
    check_time(world);

    nodes.clone().for_each(|node| world.crash(node));
    world.run_until(world.now + OUTAGE);
    nodes.clone().for_each(|node| world.start(node));
    check_time(world);

    world.nodes.iter_mut().for_each(|node| node.paused_at = Some(world.now));
    world.run_until(world.now + OUTAGE);
    nodes.for_each(|node| world.resume(node, true));
    check_time(world);
}

fn check_time(world: &mut World<Nodes>) {
    recover(world);
    world.run_until(world.now + TOLERANCE / 2);
    let (pinned_at, time) = (world.scenario.last_pinned_at(), world.true_time());
    let is_near = pinned_at.since(time).max(time.since(pinned_at)) < TOLERANCE;
    ensure!(EpochsInOrder, is_near, "an epoch was pinned at {pinned_at:?}, and it is {time:?}");
}
