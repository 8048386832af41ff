//! Whether the replicas of the meta group agree, whichever release has applied their entries.

use std::collections::BTreeMap;
use std::fs;

use tidemark_base::machine::StateMachine;
use tidemark_base::{GroupId, Position, Shelf};
use tidemark_meta::MetaMachine;
use tidemark_replication::{DiskLog, Log};

use crate::harness::load::Roaming;
use crate::harness::{Cluster, Node};

fn checkpoint_of(node: &Node) -> Option<Vec<u8>> {
    fs::read(node.dir.join("meta")).ok()
}

/// Waits until each node has saved all that it has applied so far. That takes a number of epochs.
pub async fn await_checkpoints(cluster: &Cluster) {
    let before = Vec::from_iter(cluster.nodes.iter().map(checkpoint_of));
    let mut client = Roaming::new(cluster, 0);
    for _ in 0..10_000 {
        if cluster.nodes.iter().zip(&before).all(|(node, before)| checkpoint_of(node) != *before) {
            return;
        }
        client.run(&["FLUSH".into()]).await;
    }
    panic!("some node saves no checkpoint");
}

/// Brings the checkpoints of a stopped cluster to the position of the latest, and compares them.
pub async fn assert_agreed(cluster: &Cluster, when: &str) {
    let mut entries = Vec::new();
    for node in &cluster.nodes {
        let log = DiskLog::open(&node.dir.join("log")).unwrap();
        let stored = log.stored().into_iter().find(|it| it.group == GroupId::Meta).unwrap();
        if !stored.positions.is_empty() {
            entries.extend(log.read(GroupId::Meta, stored.positions, 1 << 30).await.unwrap());
        }
        log.idle().await;
    }
    entries.sort_by_key(|entry| entry.term);
    let entries = BTreeMap::from_iter(entries.into_iter().map(|entry| {
        let is_command = entry.entry_type as u8 == 0;
        (entry.index, if is_command { entry.data } else { Default::default() })
    }));
    let open = |saved| MetaMachine::open(Shelf::in_memory(Some(saved))).unwrap();
    let machines = cluster.nodes.iter().map(|node| open(checkpoint_of(node).unwrap().into()));
    let machines = Vec::from_iter(machines);
    let latest = machines.iter().map(MetaMachine::durable_position).max().unwrap();
    let states = machines.iter().map(|machine| {
        for position in machine.durable_position().0 + 1..=latest.0 {
            machine.apply(Position(position), entries[&position].clone());
        }
        open(machine.checkpoint().unwrap().manifest).read(|state| format!("{state:?}"))
    });
    let states = Vec::from_iter(states);
    if let Some((node, state)) = cluster.nodes.iter().zip(&states).find(|it| *it.1 != states[0]) {
        let same = state.bytes().zip(states[0].bytes()).take_while(|(a, b)| a == b).count();
        let [first, own] = [&states[0], state]
            .map(|it| String::from_utf8_lossy(&it.as_bytes()[same.saturating_sub(600)..]));
        panic!("{when}, node 1 has\n{first:.900}\nand node {} has\n{own:.900}", node.id);
    }
}
