//! `kill -9` under load loses and doubles nothing, in tables or in views.

#[path = "crashes/clocks.rs"]
mod clocks;
#[path = "crashes/folders.rs"]
mod folders;
mod harness;
#[path = "crashes/missed_definitions.rs"]
mod missed_definitions;
#[path = "crashes/names.rs"]
mod names;
#[path = "crashes/old_epochs.rs"]
mod old_epochs;
#[path = "crashes/sealing.rs"]
mod sealing;
#[cfg(target_os = "linux")]
#[path = "crashes/slow_disk.rs"]
mod slow_disk;
#[path = "crashes/views.rs"]
mod views;
#[path = "crashes/writes.rs"]
mod writes;

use harness::ledger::Ledger;
use harness::load::Load;
use harness::{Cluster, eventually, rows};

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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_of_an_only_copy_that_is_too_damaged_to_open_say_so() {
    let mut cluster =
        Cluster::start(&["--nodes", "1", "--regions", "1", "--partitions", "1"]).await;
    let fill = "CREATE TABLE s AS SELECT 1 AS n; CREATE TABLE k (n int PRIMARY KEY);
        INSERT INTO k VALUES (1)";
    cluster.connect(0).await.batch_execute(fill).await.unwrap();
    // A start saves what it replays.
    cluster.kill(&[0]).await;
    cluster.restart(0);
    let manifests = eventually("the region and the partition have checkpoints", async || {
        let within = |dir: &std::path::Path| dir.read_dir().into_iter().flatten().flatten();
        let mut paths = vec![cluster.nodes[0].dir.clone()];
        let mut manifests = Vec::new();
        while let Some(path) = paths.pop() {
            paths.extend(within(&path).map(|entry| entry.path()));
            let is_meta = path.iter().any(|part| part == "meta");
            manifests.extend((path.ends_with("manifest") && !is_meta).then_some(path));
        }
        (manifests.len() == 2).then_some(manifests)
    })
    .await;
    cluster.kill(&[0]).await;
    manifests.iter().for_each(|path| std::fs::write(path, "not what was written").unwrap());
    cluster.restart(0);
    let client = eventually("the node takes queries", async || {
        let client = harness::connect(&cluster.nodes[0].sql).await.ok()?;
        rows(&client, "SELECT 1").await.is_ok().then_some(client)
    })
    .await;
    for sql in ["SELECT * FROM s", "SELECT * FROM k", "SELECT * FROM k WHERE n = 1", "FLUSH"] {
        let error = rows(&client, sql).await.unwrap_err();
        assert_eq!(error.code().map(|code| code.code()), Some("XX001"), "{sql}: {error:?}");
    }
}
