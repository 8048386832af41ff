//! Disks that answer, but slowly.

use std::time::Duration;

use tidemark_base::machine::StateMachine;
use tidemark_replication::Health;
use tokio::time::Instant;

use crate::rig::{GROUP, Rig, pass};

/// Sets each node's time to sync, and proposes on every node for some seconds.
async fn load(rig: &Rig, delays_ms: [u64; 3], seconds: f64) {
    for (disk, ms) in rig.disks.values().zip(delays_ms) {
        disk.log.set_sync_delay(Duration::from_millis(ms));
    }
    for _ in 0..(seconds * 20.0) as u32 {
        for host in rig.hosts.clone().into_values() {
            tokio::spawn(async move { host.propose(GROUP, vec!["a".into()]).await });
        }
        pass(0.05).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_lead_leaves_a_slow_disk_and_returns_once_it_has_long_been_quick() {
    for delay_ms in [150, 500, 2000] {
        let rig = Rig::found(3).await;
        rig.set_target(&[1, 2, 3]);
        load(&rig, [delay_ms, 0, 0], 1.3).await;
        assert_eq!(rig.leaders(), [2], "at {delay_ms} ms");
        let term = rig.status(2).term;
        for _ in 0..3 {
            load(&rig, [0; 3], 15.0).await;
            load(&rig, [delay_ms, 0, 0], 2.0).await;
        }
        assert_eq!(rig.status(2).term, term);
        load(&rig, [0; 3], 25.0).await;
        assert_eq!(rig.leaders(), [1]);
    }
}

#[tokio::test(start_paused = true)]
async fn no_lead_moves_for_a_brief_stall_or_when_most_disks_are_slow() {
    let rig = Rig::found(3).await;
    let term = rig.status(1).term;
    for (delays_ms, seconds) in
        [([600, 0, 0], 0.1), ([50, 0, 0], 9.0), ([500, 500, 0], 9.0), ([500, 200, 200], 9.0)]
    {
        load(&rig, delays_ms, seconds).await;
        load(&rig, [0; 3], 2.0).await;
        assert_eq!((rig.leaders(), rig.status(1).term), (vec![1], term), "{delays_ms:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_has_just_recovered_takes_the_lead_from_one_that_is_slow() {
    let rig = Rig::found(3).await;
    rig.set_target(&[1, 2, 3]);
    for (delays_ms, leader) in [([500, 0, 0], 2), ([0, 500, 0], 3), ([0, 0, 500], 1)] {
        load(&rig, delays_ms, 2.0).await;
        assert_eq!(rig.leaders(), [leader]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_answers_ahead_of_its_own_disk_and_saves_no_checkpoint_that_its_log_lacks() {
    let mut rig = Rig::found(3).await;
    rig.disks[&1].log.set_hung(true);
    let began = Instant::now();
    rig.write(3).await;
    rig.hosts[&1].read_index(GROUP).await.unwrap();
    assert!(began.elapsed() < Duration::from_millis(100));
    assert_eq!((rig.leaders(), rig.lister(1).unwrap().entries()), (vec![1], rig.saved.clone()));
    rig.save_machines();
    rig.kill(1).await;
    rig.start(1).await;
    assert_eq!(rig.status(1).health, Health::Sound);
    rig.settle().await;
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_is_saved_once_the_leaders_disk_has_caught_up() {
    let mut rig = Rig::found(3).await;
    rig.disks[&1].log.set_hung(true);
    rig.write(3).await;
    assert!(rig.lister(1).unwrap().checkpoint().is_err());
    rig.disks[&1].log.set_hung(false);
    pass(0.2).await;
    assert_eq!(rig.lister(1).unwrap().checkpoint().unwrap().position, rig.status(1).applied);
    rig.settle().await;
}
