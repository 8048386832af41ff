//! Partitions and pauses that follow one another with no calm between them, and no restart.
//!
//! Here progress is demanded *during* each fault: every group that has a majority among the nodes
//! that reach each other must serve, as it would under plain Raft. As there, the time that a
//! replica spends copying what it missed before the fault is not counted.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::GroupId;

use crate::check::{self, ensure};
use crate::storm::recover;
use crate::world::{Scenario, World, address};
use crate::{one_in, pick, random_time};

const SERVES_WITHIN: Duration = Duration::from_secs(3);
/// After the elections, the coordinator must find who is gone, and try an epoch without them.
const COMMITS_WITHIN: Duration = Duration::from_secs(6);
const REFUSES_WITHIN: Duration = Duration::from_secs(3);
/// With `COMMITS_WITHIN`, this is the time in which views must refresh.
const DETOURS_WITHIN: Duration = Duration::from_secs(4);
const PROBE_EVERY: Duration = Duration::from_millis(100);
/// With the last fault, this is less than the default `replace_after`.
const RUN_FOR: Duration = Duration::from_secs(35);

/// What a client can ask for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Service {
    Group(GroupId),
    /// An epoch that covers every saved write. It needs all the groups.
    Epoch,
}

pub fn run<S: Scenario>(world: &mut World<S>) {
    world.scenario.keep_default_settings();
    (0..world.nodes.len()).for_each(|node| world.start(node));
    recover(world);
    let end = world.now + RUN_FOR;
    while world.now < end && !check::has_failed() {
        let side = divide(world);
        let until = world.now + random_time(500, 16_000);
        demand_refusal(world, &side, until);
        demand_service(world, &side, until);
        world.run_until(until);
    }
    reconnect(world);
    recover(world);
    world.scenario.conclude();
}

/// One node reaches all, and most of the others are cut from each other.
pub fn run_bridged<S: Scenario>(world: &mut World<S>) {
    world.scenario.keep_default_settings();
    let all: Vec<_> = (0..world.nodes.len()).collect();
    all.iter().for_each(|node| world.start(*node));
    recover(world);
    let bridge = pick(&all);
    for (&from, &to) in all.iter().flat_map(|from| all.iter().map(move |to| (from, to))) {
        if from != to && from != bridge && to != bridge && one_in(2) {
            world.network.cut(&address(from), &address(to));
        }
    }
    let until = world.now + RUN_FOR;
    world.run_until(world.now + DETOURS_WITHIN);
    while world.now < until && !check::has_failed() {
        demand_service(world, &all, world.now + COMMITS_WITHIN + 2 * PROBE_EVERY);
    }
    reconnect(world);
    recover(world);
    world.scenario.conclude();
}

pub fn reconnect<S: Scenario>(world: &mut World<S>) {
    world.network.heal();
    (0..world.nodes.len()).for_each(|node| world.resume(node, one_in(2)));
}

/// Ends the last fault and begins another. Returns the larger side, whose nodes reach each other.
fn divide<S: Scenario>(world: &mut World<S>) -> Vec<usize> {
    reconnect(world);
    let mut side: Vec<_> = (0..world.nodes.len()).collect();
    fastrand::shuffle(&mut side);
    let away = side.split_off(fastrand::usize(side.len() / 2 + 1..side.len()));
    tracing::info!(?side, "the fault moves");
    part(world, &side, away);
    side
}

/// Pauses each node that is to be `away`, or cuts it off from `side`.
pub fn part<S: Scenario>(world: &mut World<S>, side: &[usize], away: Vec<usize>) {
    for far in away {
        if one_in(3) {
            check::note("fault: pause", ());
            world.nodes[far].paused_at = Some(world.now);
            continue;
        }
        check::note("fault: split", ());
        for &near in side {
            world.network.cut(&address(near), &address(far));
            world.network.cut(&address(far), &address(near));
        }
    }
}

fn has_majority<S: Scenario>(world: &World<S>, side: &[usize], group: GroupId) -> bool {
    let placed = world.scenario.placed(group);
    2 * placed.iter().filter(|node| side.contains(node)).count() > placed.len()
}

/// Reads on the nodes that the fault parts from the meta group must end, one way or the other.
fn demand_refusal<S: Scenario>(world: &mut World<S>, side: &[usize], until: Duration) {
    let is_owed = S::HAS_EPOCHS && until > world.now + REFUSES_WITHIN;
    if !is_owed || !has_majority(world, side, GroupId::Meta) {
        return;
    }
    for node in (0..world.nodes.len()).filter(|node| !side.contains(node)) {
        if world.nodes[node].paused_at.is_none() {
            let read = world.scenario.probe(node, Service::Group(GroupId::Meta));
            world.spawn(node, async move {
                let has_ended = tokio::time::timeout(REFUSES_WITHIN, read).await.is_ok();
                ensure!(MinorityRefuses, has_ended, "a read has waited for {REFUSES_WITHIN:?}");
                check::note("refused while cut off", ());
            });
        }
    }
}

fn demand_service<S: Scenario>(world: &mut World<S>, side: &[usize], until: Duration) {
    let mut groups = world.scenario.groups();
    groups.retain(|group| has_majority(world, side, *group));
    demand(world, side, &groups, until);
}

/// Each `owed` group must serve the nodes of `side`, and epochs must commit if that is all of them.
pub fn demand<S: Scenario>(
    world: &mut World<S>,
    side: &[usize],
    owed: &[GroupId],
    until: Duration,
) {
    let groups = world.scenario.groups();
    let mut owed: BTreeSet<_> = owed.iter().copied().map(Service::Group).collect();
    if owed.len() == groups.len() && S::HAS_EPOCHS {
        owed.insert(Service::Epoch);
    }
    let owed = Arc::new(Mutex::new(owed));
    let applied = |world: &World<S>, group| -> Vec<_> {
        let statuses = side.iter().filter_map(|node| world.scenario.host(*node)?.status(group));
        statuses.map(|status| status.applied).collect()
    };
    let hindmost = |world: &World<S>, group| applied(world, group).into_iter().min();
    let goals: Vec<_> = groups.iter().map(|it| applied(world, *it).into_iter().max()).collect();
    let mut waited = Duration::ZERO;
    while world.now < until && !check::has_failed() {
        let services = owed.lock().clone();
        for service in services {
            let limit = if service == Service::Epoch { COMMITS_WITHIN } else { SERVES_WITHIN };
            ensure!(
                MajorityServes,
                waited <= limit,
                "{service:?} has not been served for {waited:?} among {side:?}{}",
                world.describe()
            );
            for &node in side {
                let (probe, owed) = (world.scenario.probe(node, service), owed.clone());
                world.spawn(node, async move {
                    if probe.await && owed.lock().remove(&service) {
                        check::note("served during a fault", ());
                    }
                });
            }
        }
        let before: Vec<_> = groups.iter().map(|group| hindmost(world, *group)).collect();
        world.run_until(world.now + PROBE_EVERY);
        let is_copying = |at: usize| before[at] < goals[at].min(hindmost(world, groups[at]));
        if !(0..groups.len()).any(is_copying) {
            waited += PROBE_EVERY;
        }
    }
}
