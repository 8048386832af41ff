//! A damaged replica loses nothing until a sound copy has arrived.

use tidemark_base::Position;
use tidemark_replication::{Extent, Health, Log, Revival};

use crate::rig::{Disk, GROUP, Rig, pass};

impl Rig {
    async fn restart_with_damaged_machine(&mut self, node: u32) {
        let disk = self.disks[&node].copy();
        disk.machines.0.lock().insert(GROUP, None);
        self.start_with(node, disk).await;
    }

    fn rot(&self, node: u32) {
        self.lister(node).unwrap().rot();
        self.hosts[&node].mark_damaged(GROUP);
    }

    async fn until_sound(&self) {
        let is_sound = |rig: &Rig, node| {
            rig.status(node).health == Health::Sound
                && rig.lister(node).is_some_and(|it| !it.is_rotten())
        };
        self.until("sound", |rig| rig.hosts.keys().all(|node| is_sound(rig, *node))).await;
        self.settle().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_replica_does_not_lead_until_it_is_rebuilt() {
    for is_reported in [true, false] {
        let mut rig = Rig::found(3).await;
        rig.checkpoint().await;
        rig.lister(1).unwrap().rot();
        if is_reported {
            rig.hosts[&1].mark_damaged(GROUP);
        }
        rig.kill(2).await;
        rig.start_with(2, Disk::empty()).await;
        rig.until("handed over", |rig| rig.leaders() == [3]).await;
        let term = rig.status(3).term;
        rig.until("handed back", |rig| rig.leaders() == [1]).await;
        assert_eq!(rig.status(1).term, term + 1, "the lead changed hands meanwhile");
        assert!(!rig.lister(1).unwrap().is_rotten());
        rig.until_sound().await;
    }
}

/// Nothing commits without the empty replica, and only the sound one can fill it.
#[tokio::test(start_paused = true)]
async fn a_damaged_leader_makes_way_after_all_restart_and_one_is_empty() {
    for (empty, is_changing) in [(2, false), (3, false), (2, true), (3, true)] {
        let mut rig = Rig::after_outage(empty, is_changing).await;
        let leader = loop {
            match (1..=3).find_map(|node| rig.status(node).leader) {
                Some(leader) => break leader.0,
                None => pass(0.001).await,
            }
        };
        rig.lister(leader).unwrap().rot();
        rig.until("found damaged", |rig| rig.status(leader).health == Health::Damaged).await;
        rig.until_sound().await;
        rig.write(1).await;
        rig.settle().await;
    }
}

#[tokio::test(start_paused = true)]
async fn one_sound_replica_mends_the_others_while_writes_go_on() {
    for count in [2, 3] {
        let mut rig = Rig::found(count).await;
        rig.checkpoint().await;
        (1..count).for_each(|node| rig.rot(node));
        while (1..count).any(|node| rig.lister(node).unwrap().is_rotten()) {
            assert!(rig.saved.len() < 5000, "it is never mended");
            rig.write(1).await;
        }
        rig.until_sound().await;
    }
}

#[tokio::test(start_paused = true)]
async fn replicas_that_are_all_damaged_are_all_kept() {
    for reported in [1, 3] {
        let mut rig = Rig::found(3).await;
        rig.checkpoint().await;
        (1..=3).for_each(|node| rig.lister(node).unwrap().rot());
        (1..=reported).for_each(|node| rig.hosts[&node].mark_damaged(GROUP));
        pass(30.0).await;
        rig.write(1).await;
        rig.settle().await;
        let members = rig.status(rig.leader().await).members;
        assert!(members.iter().all(|member| member.is_damaged), "{members:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_with_a_damaged_checkpoint_passes_on_the_only_copy_of_its_log() {
    for is_third_demoted in [false, true] {
        let mut rig = Rig::found(3).await;
        rig.checkpoint().await;
        rig.kill(3).await;
        if is_third_demoted {
            rig.until("demoted", |rig| rig.voters(1) == [1, 2]).await;
        }
        rig.write(3).await;
        rig.kill(1).await;
        rig.kill(2).await;
        rig.restart_with_damaged_machine(1).await;
        pass(10.0).await;
        assert!(rig.disks[&1].machines.0.lock()[&GROUP].is_none());
        rig.start_with(2, Disk::empty()).await;
        rig.start(3).await;
        if is_third_demoted {
            pass(20.0).await;
            assert!(rig.leaders().is_empty() && rig.status(3).waiting.unwrap().contains("damaged"));
            rig.hosts[&3].accept_risk(GROUP, Position(0)).await.unwrap();
            rig.set_target(&[1, 2, 3]);
            rig.until("whole", |rig| rig.voters(3) == [1, 2, 3]).await;
        }
        rig.until_sound().await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_only_copy_outlives_a_damaged_entry_that_a_newcomer_needs() {
    let mut rig = Rig::found(1).await;
    rig.disks[&1].log.damage(GROUP);
    rig.start_with(2, Disk::empty()).await;
    rig.set_target(&[1, 2]);
    rig.until("grown", |rig| rig.voters(1) == [1, 2]).await;
    rig.until_sound().await;
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_end_that_no_other_replica_has_does_not_stop_the_group() {
    let mut rig = Rig::found(3).await;
    rig.isolate(1);
    rig.hosts[&1].propose(GROUP, vec!["never saved".into()]).await.unwrap_err();
    for node in 1..=3 {
        rig.kill(node).await;
    }
    rig.network.heal();
    rig.disks[&1].log.damage(GROUP);
    for node in 1..=3 {
        rig.start(node).await;
    }
    rig.until_sound().await;
    rig.write(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_damaged_survivor_keeps_its_log_until_an_operator_has_it_go_on() {
    let mut rig = Rig::found(3).await;
    for node in 1..=3 {
        rig.kill(node).await;
    }
    let logged = rig.disks[&1].log.stored().remove(0).positions;
    rig.restart_with_damaged_machine(1).await;
    pass(60.0).await;
    assert_eq!(rig.disks[&1].log.stored().remove(0).positions, logged);
    rig.hosts[&1].accept_risk(GROUP, Position(100)).await.unwrap();
    rig.saved.clear();
    rig.write(1).await;
    rig.until_sound().await;
}

#[tokio::test(start_paused = true)]
async fn a_machine_that_cannot_apply_an_entry_is_mended() {
    for node in [1, 3] {
        let mut rig = Rig::found(3).await;
        *rig.lister(node).unwrap().is_jammed.lock() = true;
        let outcome = rig.hosts[&1].propose(GROUP, vec!["saved".into()]).await;
        assert_eq!(outcome.err(), (node == 1).then_some(tidemark_replication::Refusal::Unknown));
        rig.saved.push("saved".into());
        rig.until_sound().await;
        rig.write(1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_survivor_that_lags_goes_on_with_the_log_of_one_that_does_not_open() {
    let mut rig = Rig::found(3).await;
    rig.write(2).await;
    rig.settle().await;
    rig.kill(3).await;
    rig.write(3).await;
    rig.kill(1).await;
    rig.kill(2).await;
    rig.restart_with_damaged_machine(1).await;
    rig.start(3).await;
    pass(10.0).await;
    let own = rig.hosts[&3].extent(GROUP).await.unwrap();
    let forked = Extent { term: own.term + 1, ..own };
    assert!(rig.hosts[&1].sequel(GROUP, forked, 1 << 20).await.is_empty());
    let entries = rig.hosts[&1].sequel(GROUP, own, 1 << 20).await;
    rig.hosts[&3].accept_risk(GROUP, Revival { entries, floor: Position(0) }).await.unwrap();
    rig.set_target(&[3, 1]);
    rig.until("mended", |rig| rig.voters(3) == [1, 3]).await;
    rig.until_sound().await;
}
