//! `kill -9` under load loses and doubles nothing, in tables or in views.

#[path = "crashes/folders.rs"]
mod folders;
mod harness;
#[path = "crashes/views.rs"]
mod views;
#[path = "crashes/writes.rs"]
mod writes;

use harness::Cluster;
use harness::ledger::Ledger;
use harness::load::Load;

async fn crash_and_restart(cluster: &mut Cluster, load: &mut Load, index: usize) {
    cluster.kill(&[index]).await;
    load.advance(&format!("while node {} is down", index + 1)).await;
    cluster.restart(index);
    cluster.await_ready().await;
    load.advance(&format!("after node {} is back", index + 1)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn killing_each_node_in_turn_loses_and_doubles_nothing() {
    let mut cluster = Cluster::start(&[]).await;
    let mut load = Load::start(&cluster).await;
    load.advance("at the start").await;
    let coordinator = cluster.coordinator().await;
    for index in (coordinator..coordinator + 3).map(|index| index % 3) {
        crash_and_restart(&mut cluster, &mut load, index).await;
    }
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn killing_all_nodes_at_once_loses_and_doubles_nothing() {
    let mut cluster = Cluster::start(&[]).await;
    let mut load = Load::start(&cluster).await;
    for _ in 0..3 {
        load.advance("between the crashes").await;
        cluster.kill(&[0, 1, 2]).await;
        (0..3).for_each(|index| cluster.restart(index));
        cluster.await_ready().await;
    }
    load.advance("after the crashes").await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_comes_back_empty_is_filled_again() {
    let mut cluster = Cluster::start(&[]).await;
    let mut load = Load::start(&cluster).await;
    cluster.kill(&[1]).await;
    std::fs::remove_dir_all(&cluster.nodes[1].dir).unwrap();
    cluster.restart(1);
    cluster.await_ready().await;
    // The refilled node is now one of the two that every write needs.
    crash_and_restart(&mut cluster, &mut load, 0).await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn kills_during_corrections_and_moves_lose_and_double_nothing() {
    let mut cluster = Cluster::start(&[]).await;
    let mut ledger = Ledger::start(&cluster).await;
    ledger.advance(&cluster, "at the start").await;
    let coordinator = cluster.coordinator().await;
    for victims in [vec![coordinator], vec![0, 1, 2]] {
        cluster.kill(&victims).await;
        if victims.len() == 1 {
            ledger.advance(&cluster, "without the coordinator").await;
        }
        victims.into_iter().for_each(|index| cluster.restart(index));
        cluster.await_ready().await;
        ledger.advance(&cluster, "after a restart").await;
    }
    ledger.finish(&cluster).await;
}
