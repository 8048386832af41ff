//! Hosts on a simulated network and clock, each with a machine that lists what it applied.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_base::machine::{Checkpoint, StateMachine};
use tidemark_base::sync_gate::SyncGate;
use tidemark_base::{Code, GroupId, NodeId, Position, RegionId, Result, codec, env};
use tidemark_net::sim::Network;
use tidemark_replication::{Host, Limits, Log, Machines, MemoryLog, Refusal, Status};
use tokio::time::{Instant, sleep};

pub const GROUP: GroupId = GroupId::Region(RegionId(0));

type List = (Position, Vec<Bytes>);

#[derive(Default)]
pub struct Lister {
    live: Mutex<List>,
    saved: Mutex<List>,
    sync_gate: Arc<SyncGate>,
    is_rotten: Mutex<bool>,
    /// It cannot apply entries until it is restored.
    pub is_jammed: Mutex<bool>,
    /// It hands out no checkpoint, which stands for a copy that takes long.
    pub is_busy: Mutex<bool>,
}

impl Lister {
    /// Spoils the checkpoints that it hands out, without its knowing.
    pub fn rot(&self) {
        *self.is_rotten.lock() = true;
    }

    pub fn is_rotten(&self) -> bool {
        *self.is_rotten.lock()
    }

    pub fn entries(&self) -> Vec<Bytes> {
        self.live.lock().1.clone()
    }
}

impl StateMachine for Lister {
    fn apply(&self, position: Position, entry: Bytes) -> Bytes {
        let mut live = self.live.lock();
        assert_eq!(position, live.0.next());
        live.0 = position;
        live.1.extend(Some(entry.clone()).filter(|entry| !entry.is_empty()));
        entry
    }

    fn try_apply(&self, position: Position, entry: Bytes) -> Result<Bytes> {
        let is_jammed = *self.is_jammed.lock();
        if is_jammed {
            Err(Code::CORRUPTED.error("jammed"))
        } else {
            Ok(self.apply(position, entry))
        }
    }

    fn sync_gate(&self) -> Option<&Arc<SyncGate>> {
        Some(&self.sync_gate)
    }

    fn durable_position(&self) -> Position {
        self.saved.lock().0
    }

    fn checkpoint(&self) -> Result<Checkpoint> {
        if *self.is_busy.lock() {
            return Err(Code::RETRY.error("busy"));
        }
        let (position, entries) = self.live.lock().clone();
        self.sync_gate.pass(position)?;
        let manifest = codec::encode(&entries).slice(usize::from(*self.is_rotten.lock())..);
        *self.saved.lock() = (position, entries);
        Ok(Checkpoint { position, manifest, files: Vec::new(), hold: None })
    }

    fn restore(&self, checkpoint: Checkpoint) -> Result<()> {
        let list = (checkpoint.position, codec::decode(&checkpoint.manifest)?);
        (*self.live.lock(), *self.saved.lock()) = (list.clone(), list);
        (*self.is_rotten.lock(), *self.is_jammed.lock()) = (false, false);
        Ok(())
    }
}

/// `None` stands for a machine whose files are damaged.
#[derive(Default)]
pub struct Listers(pub Mutex<BTreeMap<GroupId, Option<Arc<Lister>>>>);

impl Machines for Listers {
    fn open(&self, group: GroupId) -> Result<Arc<dyn StateMachine>> {
        let lister = self.0.lock().entry(group).or_insert_with(|| Some(<_>::default())).clone();
        Ok(lister.ok_or_else(|| Code::CORRUPTED.error("damaged"))?)
    }

    fn destroy(&self, group: GroupId) {
        self.0.lock().remove(&group);
    }
}

pub struct Disk {
    pub log: MemoryLog,
    pub machines: Arc<Listers>,
}

impl Disk {
    pub fn empty() -> Self {
        Self::syncing_in(Duration::from_millis(4))
    }

    pub fn syncing_in(time: Duration) -> Self {
        let limits = Limits { retained_bytes: 256, proposed_bytes: 1 << 20, ..Limits::default() };
        Self { log: MemoryLog::new(limits, time), machines: <_>::default() }
    }

    /// What a power cut would leave.
    pub fn copy(&self) -> Self {
        let reopen = |lister: &Arc<Lister>| {
            let saved = lister.saved.lock().clone();
            Arc::new(Lister { live: saved.clone().into(), saved: saved.into(), ..<_>::default() })
        };
        let machines = self.machines.0.lock();
        let machines = machines.iter().map(|(&group, it)| (group, it.as_ref().map(reopen)));
        Self { log: self.log.copy(), machines: Arc::new(Listers(Mutex::new(machines.collect()))) }
    }
}

pub struct Rig {
    pub network: Network,
    pub hosts: BTreeMap<u32, Host>,
    pub disks: BTreeMap<u32, Disk>,
    /// Every entry that was acknowledged, in order.
    pub saved: Vec<Bytes>,
}

pub fn nodes(numbers: &[u32]) -> Vec<NodeId> {
    numbers.iter().copied().map(NodeId).collect()
}

pub fn address(node: u32) -> String {
    Network::address_of(NodeId(node))
}

pub async fn pass(seconds: f64) {
    sleep(Duration::from_secs_f64(seconds)).await;
}

impl Rig {
    /// Starts `count` nodes, and founds the group on the first three.
    pub async fn found(count: u32) -> Self {
        let mut rig = Self::found_idle(count).await;
        rig.write(5).await;
        rig.settle().await;
        rig
    }

    /// The same, without a first few writes.
    pub async fn found_idle(count: u32) -> Self {
        env::simulate(<_>::default());
        env::seed_random(1);
        let (hosts, disks, saved) = <_>::default();
        let mut rig = Self { network: Network::new(1), hosts, disks, saved };
        let founders: Vec<_> = (1..=count.min(3)).map(NodeId).collect();
        for node in 1..=count {
            rig.start_with(node, Disk::empty()).await;
            rig.hosts[&node].found(vec![(GROUP, founders.clone())]).await.unwrap();
        }
        assert_eq!(rig.leader().await, 1);
        rig.settle().await;
        rig
    }

    pub async fn start_with(&mut self, node: u32, disk: Disk) {
        let (net, log) = (self.network.node(NodeId(node)), Arc::new(disk.log.clone()));
        let host = Host::open(net, log, disk.machines.clone(), "unused".into()).await.unwrap();
        self.hosts.insert(node, host);
        self.disks.insert(node, disk);
    }

    pub async fn start(&mut self, node: u32) {
        self.start_with(node, self.disks[&node].copy()).await;
    }

    pub async fn kill(&mut self, node: u32) {
        self.network.kill(&address(node));
        self.hosts.remove(&node).unwrap().shutdown().await;
    }

    /// Three nodes that have all restarted after a write, one of them on an empty disk. If the group
    /// `is_changing`, only node 1 has logged that node 4 joins, so no probation ends before a commit.
    pub async fn after_outage(empty: u32, is_changing: bool) -> Self {
        let mut rig = Self::found(4).await;
        // A leader that has applied ahead of its own disk saves no checkpoint.
        pass(0.1).await;
        rig.checkpoint().await;
        rig.write(1).await;
        rig.settle().await;
        // Whichever is elected must then send a checkpoint.
        let is_cut = |node| rig.disks[&node].log.stored()[0].positions.start > 1;
        rig.until("cut", |_| (1..=3).all(is_cut)).await;
        if is_changing {
            [2, 3].iter().for_each(|node| rig.disks[node].log.set_hung(true));
            rig.set_target(&[1, 2, 3, 4]);
            pass(0.3).await;
        }
        for node in 1..=4 {
            rig.kill(node).await;
        }
        for node in 1..=3 {
            let disk = if node == empty { Disk::empty() } else { rig.disks[&node].copy() };
            rig.start_with(node, disk).await;
        }
        rig
    }

    /// Cuts a node off from all others, both ways.
    pub fn isolate(&self, node: u32) {
        for &other in self.disks.keys().filter(|&&other| other != node) {
            self.network.cut(&address(node), &address(other));
            self.network.cut(&address(other), &address(node));
        }
    }

    pub fn status(&self, node: u32) -> Status {
        self.hosts[&node].status(GROUP).unwrap_or_default()
    }

    pub fn lister(&self, node: u32) -> Option<Arc<Lister>> {
        self.disks[&node].machines.0.lock().get(&GROUP).cloned().flatten()
    }

    pub fn set_target(&self, target: &[u32]) {
        self.hosts.values().for_each(|host| host.set_target(GROUP, nodes(target)));
    }

    pub fn voters(&self, node: u32) -> Vec<u32> {
        let members = self.status(node).members;
        let mut voters: Vec<_> = members.iter().filter(|it| it.voter).map(|it| it.node.0).collect();
        voters.sort();
        voters
    }

    /// Returns how many seconds it took.
    pub async fn until(&self, what: &str, is_so: impl Fn(&Self) -> bool) -> f64 {
        let began = Instant::now();
        while !is_so(self) {
            let statuses =
                || self.hosts.keys().map(|&it| (it, self.status(it))).collect::<Vec<_>>();
            assert!(began.elapsed().as_secs() < 60, "never {what}: {:#?}", statuses());
            pass(0.01).await;
        }
        began.elapsed().as_secs_f64()
    }

    pub fn leaders(&self) -> Vec<u32> {
        self.hosts.keys().copied().filter(|&node| self.status(node).leads).collect()
    }

    pub async fn leader(&self) -> u32 {
        self.until("one leader", |rig| rig.leaders().len() == 1).await;
        self.leaders()[0]
    }

    pub async fn write(&mut self, count: usize) {
        for _ in 0..count {
            let entry = Bytes::from(format!("entry {:0100}", self.saved.len()));
            let applied = loop {
                match self.hosts[&self.leader().await].propose(GROUP, vec![entry.clone()]).await {
                    Err(Refusal::NotLeader { .. }) => pass(0.01).await,
                    result => break result.unwrap(),
                }
            };
            assert_eq!(applied.reply, entry);
            self.saved.push(entry);
        }
    }

    /// Has every running replica save a checkpoint, and gives it time to truncate its log.
    pub async fn checkpoint(&self) {
        self.save_machines();
        pass(1.5).await;
    }

    pub fn save_machines(&self) {
        for node in self.hosts.keys() {
            let machines = self.disks[node].machines.0.lock();
            machines.values().flatten().for_each(|lister| _ = lister.checkpoint());
        }
    }

    /// Waits until every running member votes, is off probation, and has exactly what was saved.
    pub async fn settle(&self) {
        let is_whole = |node: u32| {
            self.lister(node).is_some_and(|it| it.entries() == self.saved)
                && !self.status(node).on_probation
        };
        let is_settled = |rig: &Self| {
            let [leader] = rig.leaders()[..] else { return false };
            let members = rig.status(leader).members;
            let mut running = members.iter().filter(|it| rig.hosts.contains_key(&it.node.0));
            running.all(|it| it.voter && it.caught_up && is_whole(it.node.0))
        };
        self.until("settled", is_settled).await;
    }
}
