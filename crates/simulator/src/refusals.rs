//! Partitions refuse some attempts' changes, though no later attempt has begun.
//!
//! Under faults alone a refusal always follows a later attempt, which also has the commit refused.
//! So only here does an epoch's safety rest on the owner heeding the reply.

use std::time::Duration;

use crate::cluster::Nodes;
use crate::storm::recover;
use crate::world::World;

const LENGTH: Duration = Duration::from_secs(10);

pub fn run(world: &mut World<Nodes>) {
    world.scenario.refuse_some_changes();
    (0..world.nodes.len()).for_each(|node| world.start(node));
    recover(world);
    world.run_until(world.now + LENGTH);
    recover(world);
}
