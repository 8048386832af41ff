//! Bare replication: hosts with two or three groups, a client on each node, and targets that move.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_base::machine::StateMachine;
use tidemark_base::{GroupId, NodeId, PartitionId, Position, RegionId, Result};
use tidemark_net::Net;
use tidemark_net::sim::Network;
use tidemark_replication::{
    Health, Host, Log, Machines, Member, Pace, Refusal, StandIn, Status, Stored,
};
use tokio::time::sleep;

use crate::check::{self, ensure};
use crate::disk::Disk;
use crate::roaming::Service;
use crate::toy::{Histories, Toy};
use crate::world::Scenario;
use crate::{one_in, pick, random_time};

const GROUPS: [GroupId; 3] =
    [GroupId::Region(RegionId(0)), GroupId::State(PartitionId(0)), GroupId::Meta];

#[derive(Clone)]
pub struct Groups {
    histories: Histories,
    shared: Arc<Mutex<Shared>>,
}

#[derive(Default)]
struct Shared {
    hosts: Vec<Option<Host>>,
    has_booted: BTreeSet<usize>,
    targets: BTreeMap<GroupId, Vec<NodeId>>,
    leaders: BTreeMap<(GroupId, u64), NodeId>,
    acknowledged: BTreeMap<GroupId, Position>,
    /// For each replica that may be on probation, what was acknowledged before its node started.
    owed: BTreeMap<(usize, GroupId), Position>,
    uses_witnesses: bool,
    proposals: u64,
    refused: BTreeSet<Bytes>,
    /// How many storms have ended, and which groups have saved and read since the last did.
    calms: u32,
    served: BTreeSet<(GroupId, &'static str)>,
}

struct Toys(Disk, Histories);

impl Machines for Toys {
    fn open(&self, group: GroupId) -> Result<Arc<dyn StateMachine>> {
        Ok(Toy::<()>::open(group, &self.0, self.1.clone())?)
    }

    fn destroy(&self, group: GroupId) {
        self.0.shelf(group).clear().expect("it is in memory");
    }
}

fn random_target(nodes: usize) -> Vec<NodeId> {
    let mut target: Vec<_> = (1..=nodes as u32).map(NodeId).collect();
    fastrand::shuffle(&mut target);
    target.truncate(pick(&[2, 3, 3, 3, 3, 3, 4, 5]));
    target
}

impl Groups {
    async fn run_node(self, node: usize, net: Net, disk: Disk, is_founder: bool) {
        let (id, log) = (net.node_id(), Arc::new(disk.log.clone()));
        let toys = Arc::new(Toys(disk, self.histories.clone()));
        let host = Host::open(net, log, toys, "unused".into()).await.expect("a host always opens");
        if is_founder {
            let groups = self.shared.lock().targets.clone().into_iter().collect();
            host.found(groups).await.expect("the targets are valid");
        }
        self.shared.lock().hosts[node] = Some(host.clone());
        let mut requests = tokio::task::JoinSet::new();
        loop {
            sleep(random_time(8, 250)).await;
            while requests.try_join_next().is_some() {}
            let group = pick(&self.groups());
            // Nodes hear of a new target at different times.
            if one_in(2) {
                host.set_target(group, self.shared.lock().targets[&group].clone());
            }
            if host.status(group).is_some_and(|it| !it.on_probation && it.health == Health::Witness)
            {
                let owed = self.shared.lock().owed.remove(&(node, group));
                let last = host.extent(group).await.map(|extent| extent.last);
                ensure!(
                    ProbationEndsWhole,
                    last.is_none() || last >= owed,
                    "{group}'s witness lacks {owed:?}"
                );
                check::note("witnesses", ());
            }
            let leads = host.status(group).filter(|status| status.leader == Some(id));
            if let Some(status) = leads.as_ref().filter(|_| self.shared.lock().uses_witnesses) {
                host.set_stand_in(group, self.stand_in(group, status));
            }
            if let Some(Status { term, .. }) = leads {
                let first = *self.shared.lock().leaders.entry((group, term)).or_insert_with(|| {
                    check::note("terms led", term);
                    id
                });
                ensure!(OneLeader, first == id, "node {first} also led {group} in term {term}");
            }
            if leads.is_some() || one_in(8) {
                requests.spawn(self.clone().request(host.clone(), group));
            }
        }
    }

    /// Far hastier than a cluster: any member that lags gets a witness, and each term another.
    fn stand_in(&self, group: GroupId, status: &Status) -> Option<StandIn> {
        let shared = self.shared.lock();
        let target = &shared.targets[&group];
        let absent = status.members.iter().find(|it| !it.caught_up && target.contains(&it.node))?;
        let others = (1..=shared.hosts.len() as u32).map(NodeId).filter(|it| !target.contains(it));
        let witness = others.cycle().nth(status.term as usize % 2)?;
        Some(StandIn { absent: absent.node, witness })
    }

    async fn request(self, host: Host, group: GroupId) {
        let calms = self.shared.lock().calms;
        let served =
            if one_in(3) { self.read(&host, group).await } else { self.write(&host, group).await };
        if let Some((kind, position)) = served {
            check::note(kind, position);
            let shared = &mut *self.shared.lock();
            let acknowledged = shared.acknowledged.entry(group).or_default();
            *acknowledged = position.max(*acknowledged);
            shared.served.extend((calms == shared.calms).then_some((group, kind)));
        }
    }

    async fn read(&self, host: &Host, group: GroupId) -> Option<(&'static str, Position)> {
        let floor = self.shared.lock().acknowledged.get(&group).copied().unwrap_or_default();
        let position = host.read_index(group).await.ok()?;
        ensure!(ReadIsFresh, position >= floor, "{group} reads at {position}, after {floor}");
        Some(("reads", position))
    }

    async fn write(&self, host: &Host, group: GroupId) -> Option<(&'static str, Position)> {
        let number = {
            let mut shared = self.shared.lock();
            shared.proposals += 1;
            shared.proposals
        };
        let width = pick(&[1, 1, 1, 100, 5000]);
        let entry = |part| Bytes::from(format!("{number}.{part}{}", " ".repeat(width)));
        let entries: Vec<_> = (0..pick(&[1, 1, 3])).map(entry).collect();
        let pace = match number % 16 {
            0..4 => Pace::Patient,
            4..6 => Pace::Batched,
            6..8 => Pace::Scattered,
            _ => Pace::Prompt,
        };
        match host.propose_at(pace, group, entries.clone()).await {
            Ok(applied) => {
                let positions = (1..=applied.position.0).rev().map(Position);
                let is_there =
                    |(entry, at)| self.histories.entry(group, at).as_ref() == Some(entry);
                let is_true = entries.iter().rev().zip(positions).all(is_there)
                    && Some(&applied.reply) == entries.last();
                ensure!(AnswerIsTrue, is_true, "{group} lacks {number} at {}", applied.position);
                return Some(("writes", applied.position));
            }
            Err(Refusal::Unknown) => check::note("writes in doubt", number),
            Err(_) => self.shared.lock().refused.extend(entries),
        }
        None
    }
}

impl Scenario for Groups {
    const HAS_EPOCHS: bool = false;

    fn new(nodes: usize) -> Self {
        let groups = GROUPS.iter().take(fastrand::usize(1..=GROUPS.len()));
        let targets = groups.map(|&group| (group, random_target(nodes))).collect();
        let shared = Shared { hosts: vec![None; nodes], targets, ..Shared::default() };
        Self { histories: Histories::default(), shared: Arc::new(shared.into()) }
    }

    fn groups(&self) -> Vec<GroupId> {
        self.shared.lock().targets.keys().copied().collect()
    }

    fn placed(&self, group: GroupId) -> Vec<usize> {
        self.shared.lock().targets[&group].iter().map(|node| node.index() - 1).collect()
    }

    fn use_witnesses(&mut self) {
        self.shared.lock().uses_witnesses = true;
    }

    fn probe(&self, node: usize, service: Service) -> impl Future<Output = bool> + Send + use<> {
        let (groups, host) = (self.clone(), self.host(node));
        async move {
            let (Some(host), Service::Group(group)) = (host, service) else { return false };
            groups.write(&host, group).await.is_some()
        }
    }

    fn boot(&mut self, node: usize, network: &Network, disk: Disk) -> Net {
        let net = network.node(NodeId(node as u32 + 1));
        let shared = &mut *self.shared.lock();
        let is_founder = shared.has_booted.insert(node);
        shared.owed.extend(shared.acknowledged.iter().map(|(&group, &at)| ((node, group), at)));
        tokio::spawn(self.clone().run_node(node, net.clone(), disk, is_founder));
        net
    }

    fn forget(&mut self, node: usize) {
        self.shared.lock().hosts[node] = None;
    }

    fn host(&self, node: usize) -> Option<Host> {
        self.shared.lock().hosts[node].clone()
    }

    fn operate(&mut self, node: usize) {
        if let Some(host) = self.host(node).filter(|_| one_in(4)) {
            return host.drain(true);
        }
        let group = pick(&self.groups());
        let mut shared = self.shared.lock();
        let target = random_target(shared.hosts.len());
        tracing::info!(%group, ?target);
        shared.targets.insert(group, target);
    }

    fn inspect(&mut self, node: usize, disk: &Disk) {
        let Shared { hosts, owed, .. } = &mut *self.shared.lock();
        let Some(host) = &hosts[node] else { return };
        owed.retain(|&(debtor, group), &mut owed| {
            // A witness's log may begin at its end. `run_node` asks it where that is.
            let status =
                || host.status(group).filter(|it| !it.on_probation && it.health != Health::Witness);
            let Some(Status { applied, .. }) = (debtor == node).then(status).flatten() else {
                return true;
            };
            let is_logged = |it: &Stored| it.group == group && it.positions.end > owed.0;
            let is_whole = applied >= owed || disk.log.stored().iter().any(is_logged);
            ensure!(ProbationEndsWhole, is_whole, "{group} is off probation, and lacks {owed}");
            false
        });
    }

    fn calm(&mut self) {
        let mut shared = self.shared.lock();
        shared.hosts.iter().flatten().for_each(|host| host.drain(false));
        shared.calms += 1;
        shared.served.clear();
    }

    fn complaint(&self) -> Option<String> {
        let shared = self.shared.lock();
        let status = |node: usize, group| shared.hosts[node].as_ref().map(|it| it.status(group));
        let is_whole = |&(&group, target): &(&GroupId, &Vec<NodeId>)| {
            // The meta group's lead may stay on any of its nodes, but all must agree on which.
            let lead = match status(target[0].0 as usize - 1, group).flatten() {
                Some(Status { leader: Some(node), .. })
                    if group == GroupId::Meta && target.contains(&node) =>
                {
                    node
                }
                _ => target[0],
            };
            let is_in_place = |node: usize| match (status(node, group), NodeId(node as u32 + 1)) {
                (None, _) => false,
                (Some(None), id) => !target.contains(&id),
                (Some(Some(Status { leader, on_probation, members, leads, health, .. })), id) => {
                    let is_right = |it: &Member| {
                        it.voter && target.contains(&it.node) && (it.caught_up || !leads)
                    };
                    target.contains(&id)
                        && (leader, on_probation) == (Some(lead), false)
                        && !health.is_damaged()
                        && members.len() == target.len()
                        && members.iter().all(is_right)
                }
            };
            ["reads", "writes"].into_iter().all(|kind| shared.served.contains(&(group, kind)))
                && (0..shared.hosts.len()).all(is_in_place)
        };
        let (&group, target) = shared.targets.iter().find(|it| !is_whole(it))?;
        Some(format!("{group} is not serving at {target:?}"))
    }

    fn conclude(&self) {
        for group in self.groups() {
            let mut seen = BTreeSet::new();
            for (position, entry) in self.histories.entries(group, Position(u64::MAX)) {
                let is_allowed = !self.shared.lock().refused.contains(&entry) && seen.insert(entry);
                ensure!(
                    AnswerIsTrue,
                    is_allowed,
                    "{group} has a refusal or a repeat at {position}"
                );
            }
        }
    }
}
