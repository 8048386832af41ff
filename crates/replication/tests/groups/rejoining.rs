//! A node that comes back.

use tidemark_base::{ClusterId, Code, NodeId, Position};
use tidemark_replication::{Host, Limits, Log, MemoryLog, Pedigree, Space};

use crate::rig::{Disk, GROUP, Rig, pass};

#[tokio::test(start_paused = true)]
async fn one_node_returns_with_any_disk() {
    let kinds =
        ["intact", "old", "empty", "damaged machine", "damaged log", "old log", "old machine"];
    for (kind, node) in kinds.into_iter().flat_map(|kind| [(kind, 1), (kind, 3)]) {
        let mut rig = Rig::found(3).await;
        let old = rig.disks[&node].copy();
        rig.write(20).await;
        rig.checkpoint().await;
        rig.write(2).await;
        rig.kill(node).await;
        let mut disk = rig.disks[&node].copy();
        match kind {
            "old" => disk = old,
            "empty" => disk = Disk::empty(),
            "damaged machine" => _ = disk.machines.0.lock().insert(GROUP, None),
            "damaged log" => disk.log.damage(GROUP),
            "old log" => disk.log = old.log,
            "old machine" => disk.machines = old.machines,
            _ => {}
        }
        rig.start_with(node, disk).await;
        rig.settle().await;
        // It counts again: the group goes on with it and one other.
        rig.kill(2).await;
        pass(2.0).await;
        rig.write(1).await;
        rig.settle().await;
    }
}

/// These machines never save by themselves, like real ones that are stopped too soon.
#[tokio::test(start_paused = true)]
async fn a_node_that_keeps_restarting_drops_the_log_that_each_start_finds() {
    for (count, node) in [(1, 1), (3, 1), (3, 3)] {
        let mut rig = Rig::found(count).await;
        let logged = |rig: &Rig| rig.disks[&node].log.stored().remove(0).positions;
        for _ in 0..3 {
            rig.write(20).await;
            rig.kill(node).await;
            let found = logged(&rig);
            assert!(found.end - found.start >= 19, "{found:?}");
            rig.start(node).await;
            rig.until("truncated", |rig| !logged(rig).contains(&(found.end - 1))).await;
            rig.settle().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_discarded_replica_is_fetched_again() {
    let mut rig = Rig::found(3).await;
    rig.checkpoint().await;
    for node in [3, 1] {
        rig.hosts[&node].discard(GROUP);
        rig.until("emptied", |rig| rig.status(node).on_probation).await;
        rig.settle().await;
        rig.write(1).await;
    }
}

/// Leaves the last write on nodes 1 and 2 only, and returns an older copy of node 2.
async fn write_past_node_3(rig: &mut Rig) -> Disk {
    let old = rig.disks[&2].copy();
    rig.isolate(3);
    rig.write(1).await;
    old
}

#[tokio::test(start_paused = true)]
async fn all_lose_power_and_one_forgets() {
    for is_empty in [false, true] {
        let mut rig = Rig::found(3).await;
        let old = write_past_node_3(&mut rig).await;
        for node in 1..=3 {
            rig.kill(node).await;
        }
        rig.network.heal();
        rig.start_with(2, if is_empty { Disk::empty() } else { old }).await;
        rig.start(3).await;
        pass(20.0).await;
        assert_eq!(rig.leaders(), []);
        rig.start(1).await;
        rig.settle().await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_empty_voter_gets_a_checkpoint_that_is_past_the_stored_commit() {
    let mut rig = Rig::found(3).await;
    rig.checkpoint().await;
    rig.write(1).await;
    rig.settle().await;
    rig.save_machines();
    for node in 1..=3 {
        rig.kill(node).await;
    }
    rig.start(1).await;
    rig.start_with(2, Disk::empty()).await;
    rig.start(3).await;
    rig.write(1).await;
    rig.settle().await;
}

/// All restart after a write that no disk knows as committed. Node 3 is empty, and gets no copy yet.
async fn restart_all_before_a_long_copy(is_changing: bool) -> Rig {
    let rig = Rig::after_outage(3, is_changing).await;
    set_busy(&rig, true);
    pass(5.0).await;
    rig
}

fn set_busy(rig: &Rig, is_busy: bool) {
    [1, 2].into_iter().for_each(|node| *rig.lister(node).unwrap().is_busy.lock() = is_busy);
}

#[tokio::test(start_paused = true)]
async fn all_restart_and_two_serve_while_the_empty_one_is_copied() {
    let mut rig = restart_all_before_a_long_copy(false).await;
    assert_eq!([1, 2, 3].map(|node| rig.status(node).on_probation), [false, false, true]);
    rig.write(3).await;
    set_busy(&rig, false);
    rig.settle().await;
}

#[tokio::test(start_paused = true)]
async fn no_probation_ends_while_an_earlier_terms_change_of_members_is_pending() {
    let rig = restart_all_before_a_long_copy(true).await;
    assert_eq!([1, 2, 3].map(|node| rig.status(node).on_probation), [false, true, true]);
    set_busy(&rig, false);
    rig.settle().await;
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_cannot_elect_a_replica_that_never_restarted() {
    let mut rig = Rig::found(3).await;
    let old = write_past_node_3(&mut rig).await;
    rig.kill(1).await;
    rig.kill(2).await;
    rig.network.heal();
    rig.start_with(2, old).await;
    pass(20.0).await;
    assert_eq!(rig.leaders(), []);
}

/// Its voters remember their votes, and have none of its entries. Some other replica may have them.
#[tokio::test(start_paused = true)]
async fn a_leader_that_forgets_its_term_does_not_lead_it_again() {
    let mut rig = Rig::found(3).await;
    for node in 1..=3 {
        rig.kill(node).await;
    }
    let old = rig.disks[&1].copy();
    let logged = |disk: &Disk| disk.log.stored().remove(0).positions.end;
    for node in 1..=3 {
        rig.start(node).await;
    }
    // The voters' disks at the last moment before an entry of the new term reaches one.
    let copies = || [2, 3].map(|node| rig.disks[&node].copy());
    let mut voters = copies();
    while copies().iter().all(|disk| logged(disk) == logged(&old)) {
        voters = copies();
        pass(0.001).await;
    }
    assert_eq!(rig.leader().await, 1);
    let term = rig.status(1).term;
    for node in 1..=3 {
        rig.kill(node).await;
    }
    for (node, disk) in (1..).zip([old].into_iter().chain(voters)) {
        rig.start_with(node, disk).await;
    }
    let leader = rig.leader().await;
    assert!(rig.status(leader).term > term, "node {leader} leads term {term} again");
    rig.settle().await;
}

/// The fifth may be a candidate that the restarted one has voted for, and forgotten.
#[tokio::test(start_paused = true)]
async fn probation_lasts_until_every_voter_has_confirmed_the_leader() {
    let (mut rig, all) = (Rig::found(5).await, [1, 2, 3, 4, 5]);
    rig.set_target(&all);
    rig.until("grown", |rig| all.iter().all(|&node| rig.voters(node) == all)).await;
    rig.settle().await;
    rig.isolate(5);
    rig.kill(4).await;
    rig.start(4).await;
    rig.write(3).await;
    pass(20.0).await;
    assert_eq!(rig.lister(4).unwrap().entries(), rig.saved);
    assert_eq!((rig.voters(1), rig.status(4).on_probation), (all.into(), true));
    rig.network.heal();
    rig.settle().await;
}

#[tokio::test(start_paused = true)]
async fn a_change_of_leader_does_not_put_off_a_demotion() {
    let mut rig = Rig::found(3).await;
    rig.kill(3).await;
    pass(3.5).await;
    rig.hosts[&1].drain(true);
    rig.until("handed over", |rig| rig.leaders() == [2]).await;
    assert!(rig.until("demoted", |rig| rig.voters(2) == [1, 2]).await < 2.0);
}

#[tokio::test(start_paused = true)]
async fn one_is_long_dead_and_a_second_restarts() {
    for (node, is_empty) in [(1, false), (2, false), (1, true), (2, true)] {
        let mut rig = Rig::found(3).await;
        rig.kill(3).await;
        rig.until("demoted", |rig| rig.voters(2) == [1, 2]).await;
        rig.write(1).await;
        rig.kill(node).await;
        let disk = if is_empty { Disk::empty() } else { rig.disks[&node].copy() };
        rig.start_with(node, disk).await;
        rig.settle().await;
        rig.write(1).await;
        rig.start(3).await;
        rig.settle().await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_die_and_an_operator_accepts_the_risk() {
    let mut rig = Rig::found(3).await;
    let refusal = rig.hosts[&3].accept_risk(GROUP, Position(0)).await.unwrap_err();
    assert_eq!(refusal.code, Code::WRONG_STATE);
    rig.kill(1).await;
    rig.kill(2).await;
    rig.start(2).await;
    pass(20.0).await;
    assert_eq!(rig.leaders(), []);
    assert!(rig.status(2).waiting.unwrap().contains("out of reach: node 1"));

    rig.hosts[&3].accept_risk(GROUP, Position(1000)).await.unwrap();
    rig.write(1).await;
    assert!(rig.status(3).applied > Position(1000));
    rig.start(1).await;
    rig.until("whole", |rig| rig.voters(3) == [1, 2, 3]).await;
    rig.settle().await;
}

#[tokio::test(start_paused = true)]
async fn two_return_empty_and_the_third_waits_for_an_operator() {
    for restarts in [false, true] {
        let mut rig = Rig::found(3).await;
        write_past_node_3(&mut rig).await;
        let lost = rig.status(1).applied;
        for node in [1, 2] {
            rig.kill(node).await;
            rig.start_with(node, Disk::empty()).await;
        }
        if restarts {
            rig.kill(3).await;
            rig.start(3).await;
        }
        rig.network.heal();
        pass(20.0).await;
        assert_eq!(rig.leaders(), []);
        let is_explained = |why: String| why.contains("come back empty");
        rig.until("explained", |rig| rig.status(3).waiting.is_some_and(is_explained)).await;

        rig.hosts[&3].accept_risk(GROUP, lost).await.unwrap();
        rig.saved.pop();
        rig.set_target(&[1, 2, 3]);
        rig.until("whole", |rig| rig.voters(3) == [1, 2, 3]).await;
        rig.write(1).await;
        rig.settle().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_survivor_that_has_stored_no_commit_waits_too() {
    let mut rig = Rig::found_idle(3).await;
    write_past_node_3(&mut rig).await;
    for node in 1..=3 {
        rig.kill(node).await;
    }
    rig.network.heal();
    for node in [1, 2] {
        rig.start_with(node, Disk::empty()).await;
    }
    rig.start(3).await;
    pass(20.0).await;
    assert_eq!(rig.leaders(), []);
}

#[tokio::test(start_paused = true)]
async fn the_only_copy_is_never_destroyed() {
    let mut rig = Rig::found(1).await;
    rig.kill(1).await;
    let disk = rig.disks[&1].copy();
    disk.machines.0.lock().insert(GROUP, None);
    rig.start_with(1, disk).await;
    assert!(rig.status(1).waiting.unwrap().contains("only replica is damaged"));
    assert!(rig.disks[&1].machines.0.lock()[&GROUP].is_none());
}

#[tokio::test(start_paused = true)]
async fn a_restarted_replica_tells_of_entries_that_it_has_not_applied_again() {
    let mut rig = Rig::found_idle(3).await;
    write_past_node_3(&mut rig).await;
    let saved = rig.status(1).applied;
    for node in 1..=3 {
        rig.kill(node).await;
    }
    rig.network.heal();
    rig.start(2).await;
    rig.start(3).await;
    pass(20.0).await;
    let (full, short) = (rig.hosts[&2].extent(GROUP).await, rig.hosts[&3].extent(GROUP).await);
    assert!(rig.status(2).applied < saved && short.unwrap().last < saved);
    assert_eq!(full.map(|it| (it.last, it.trusted)), Some((saved, saved)));
}

#[tokio::test(start_paused = true)]
async fn a_deposed_leader_does_not_trust_what_it_alone_wrote() {
    let rig = Rig::found_idle(3).await;
    let leader = rig.leader().await;
    let (host, saved) = (&rig.hosts[&leader], rig.status(leader).applied);
    rig.isolate(leader);
    host.propose(GROUP, vec!["unsaved".into()]).await.unwrap_err();
    assert_eq!(
        host.extent(GROUP).await.map(|it| (it.last, it.trusted)),
        Some((saved.next(), saved))
    );
}

fn waits_for(rig: &Rig, node: u32, why: &str) -> bool {
    rig.status(node).waiting.is_some_and(|said| said.contains(why))
}

#[tokio::test(start_paused = true)]
async fn two_old_disks_stop_when_they_meet_what_they_have_lost() {
    for (rival_writes, elections, keeps_first) in
        [(0, 0, true), (30, 0, false), (30, 1, true), (0, 1, false)]
    {
        let mut rig = Rig::found(3).await;
        rig.kill(3).await;
        rig.until("demoted", |rig| rig.voters(1) == [1, 2] && rig.voters(2) == [1, 2]).await;
        pass(1.0).await;
        let (copies, shared) = ([1, 2].map(|node| rig.disks[&node].copy()), rig.saved.clone());
        rig.start(3).await;
        rig.write(5).await;
        rig.settle().await;
        // Both histories then have the same term.
        for _ in 0..elections {
            rig.hosts[&1].drain(true);
            rig.until("handed over", |rig| rig.leaders() == [2]).await;
            rig.write(5).await;
            rig.settle().await;
        }
        for node in 1..=3 {
            rig.kill(node).await;
        }
        let first = std::mem::replace(&mut rig.saved, shared);
        for (node, copy) in (1..).zip(copies) {
            rig.start_with(node, copy).await;
        }
        rig.leader().await;
        rig.write(rival_writes).await;
        rig.start(3).await;
        let is_stopped = |rig: &Rig| (1..=3).all(|node| waits_for(rig, node, "two histories"));
        rig.until("stopped", is_stopped).await;
        for _ in 0..200 {
            pass(0.1).await;
            assert_eq!(rig.leaders(), []);
        }

        for &node in if keeps_first { &[1, 2][..] } else { &[3] } {
            rig.kill(node).await;
            rig.start_with(node, Disk::empty()).await;
        }
        if keeps_first {
            rig.saved = first;
            rig.hosts[&3].accept_risk(GROUP, Position(0)).await.unwrap();
        }
        rig.set_target(&[1, 2, 3]);
        rig.write(1).await;
        rig.until("whole", |rig| rig.voters(3) == [1, 2, 3]).await;
        rig.settle().await;
    }
}

/// A group of one that has grown to three and lost its first node, and an older copy of that.
async fn outgrow_node_1() -> (Rig, Disk) {
    let mut rig = Rig::found(1).await;
    let copy = rig.disks[&1].copy();
    for node in [2, 3] {
        rig.start_with(node, Disk::empty()).await;
    }
    rig.set_target(&[1, 2, 3]);
    rig.until("grown", |rig| rig.voters(3) == [1, 2, 3]).await;
    rig.write(3).await;
    rig.settle().await;
    rig.kill(1).await;
    rig.leader().await;
    (rig, copy)
}

#[tokio::test(start_paused = true)]
async fn a_sole_voter_that_was_outgrown_stops_at_first_contact_and_the_others_go_on() {
    let (mut rig, copy) = outgrow_node_1().await;
    rig.isolate(1);
    rig.start_with(1, copy).await;
    rig.until("forked", |rig| rig.status(1).leads).await;
    rig.hosts[&1].propose(GROUP, vec!["forked".into()]).await.unwrap();
    rig.network.heal();
    rig.until("stopped", |rig| waits_for(rig, 1, "before its cluster grew")).await;
    pass(10.0).await;
    assert!(!rig.status(1).leads);
    assert_eq!(rig.lister(1).unwrap().entries().last().unwrap(), "forked");
    rig.write(1).await;

    rig.kill(1).await;
    let disk = rig.disks[&1].copy();
    let own = Pedigree::of_sole_voters(&disk.log, NodeId(1));
    rig.disks[&2].log.set_cluster(ClusterId(7)).await.unwrap();
    let other = Pedigree::of(&rig.disks[&2].log);
    assert_eq!(own.outgrown_by(&other, ClusterId(8)).count(), 0);
    let outgrown = own.outgrown_by(&other, ClusterId(7)).collect();
    Host::clear_outgrown(&disk.log, disk.machines.clone(), &outgrown).await.unwrap();
    rig.start_with(1, disk).await;
    rig.settle().await;
}

/// Node 1 is cut off, with only the part of the log in which it was the sole voter.
async fn half_fetch_node_1() -> Rig {
    let mut rig = Rig::found(1).await;
    rig.write(200).await;
    // Followers of this leader get one entry at a time.
    let slow = Limits { append_bytes: 1, read_bytes: 1, ..Limits::default() };
    for node in [2, 3] {
        let log = MemoryLog::new(slow, std::time::Duration::from_millis(4));
        rig.start_with(node, Disk { log, ..Disk::empty() }).await;
    }
    rig.set_target(&[1, 2, 3]);
    rig.until("grown", |rig| rig.voters(3) == [1, 2, 3]).await;
    rig.settle().await;
    rig.kill(1).await;
    rig.leader().await;
    rig.start_with(1, Disk::empty()).await;
    rig.until("halfway", |rig| rig.voters(1) == [1]).await;
    rig.isolate(1);
    rig
}

#[tokio::test(start_paused = true)]
async fn a_first_node_that_fetches_its_log_again_does_not_lead_alone_halfway() {
    let rig = half_fetch_node_1().await;
    pass(20.0).await;
    assert_eq!((rig.voters(1), rig.status(1).leads), (vec![1], false));
    rig.network.heal();
    rig.settle().await;
}

#[tokio::test(start_paused = true)]
async fn a_half_fetched_first_node_takes_no_write_after_a_restart_and_votes_for_the_others() {
    let mut rig = half_fetch_node_1().await;
    pass(1.0).await;
    for node in [1, 2, 3] {
        rig.kill(node).await;
    }
    rig.network.heal();
    for _ in 0..2 {
        rig.start(1).await;
        pass(20.0).await;
        assert_eq!((rig.voters(1), rig.status(1).leads), (vec![1], false));
        assert!(rig.hosts[&1].propose(GROUP, vec!["alone".into()]).await.is_err());
        assert!(waits_for(&rig, 1, "has fetched only a part"));
        rig.kill(1).await;
    }
    for node in [1, 2, 3] {
        rig.start(node).await;
    }
    rig.write(1).await;
    rig.settle().await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_went_on_alone_leads_after_a_restart() {
    let mut rig = Rig::found(3).await;
    rig.kill(1).await;
    rig.kill(2).await;
    pass(20.0).await;
    rig.hosts[&3].accept_risk(GROUP, Position(0)).await.unwrap();
    rig.write(1).await;
    rig.kill(3).await;
    rig.start(3).await;
    rig.write(1).await;
    assert_eq!(rig.voters(3), [3]);
    assert_eq!(rig.lister(3).unwrap().entries(), rig.saved);
}

#[tokio::test(start_paused = true)]
async fn a_follower_knows_that_it_lacks_committed_entries() {
    let rig = Rig::found(3).await;
    let lacking = |rig: &Rig| [1, 2, 3].map(|node| rig.hosts[&node].lacks_entries());
    rig.disks[&3].log.set_space(Space::Exhausted);
    pass(1.0).await;
    assert_eq!(lacking(&rig), [false; 3]);
    rig.hosts[&1].propose(GROUP, vec![vec![1; 8192].into()]).await.unwrap();
    assert!(rig.until("it knows", |rig| rig.hosts[&3].lacks_entries()).await < 1.5);
    pass(30.0).await;
    assert_eq!(lacking(&rig), [false, false, true]);
    rig.disks[&3].log.set_space(Space::Plenty);
    rig.until("it has them", |rig| lacking(rig) == [false; 3]).await;
    assert_eq!(rig.status(3).applied, rig.status(1).applied);
}
