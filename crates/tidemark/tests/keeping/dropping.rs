//! What is dropped leaves the disk.

use std::time::Duration;

use crate::harness::load::files;
use crate::harness::{Cluster, eventually};

/// Waits for the size of the partitions' files. A restart brings the next checkpoint forward.
async fn await_stored(cluster: &mut Cluster, is_right: impl Fn(u64) -> bool) {
    eventually("a checkpoint has just the live rows", async || {
        cluster.connect(0).await.batch_execute("FLUSH").await.unwrap();
        cluster.kill(&[0]).await;
        cluster.restart(0);
        cluster.await_ready().await;
        tokio::time::sleep(Duration::from_secs(3)).await;
        let runs = files(&cluster.nodes[0].dir, "runs");
        is_right(runs.iter().filter_map(|file| Some(file.metadata().ok()?.len())).sum())
            .then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_keyed_table_and_its_view_give_their_room_back_though_nothing_changes_afterwards() {
    let mut cluster =
        Cluster::start(&["--nodes", "1", "--regions", "1", "--partitions", "1"]).await;
    let client = cluster.connect(0).await;
    for sql in [
        "ALTER SYSTEM SET epoch_history = '1s'",
        "CREATE TABLE t (k int PRIMARY KEY, v text)",
        "CREATE MATERIALIZED VIEW v AS SELECT v, count(*) FROM t GROUP BY v",
        "INSERT INTO t SELECT k, md5(k::text) FROM generate_series(1, 50000) k",
    ] {
        client.batch_execute(sql).await.unwrap();
    }
    await_stored(&mut cluster, |bytes| bytes > 1_000_000).await;
    cluster.connect(0).await.batch_execute("DROP TABLE t CASCADE").await.unwrap();
    await_stored(&mut cluster, |bytes| bytes < 100_000).await;
}
