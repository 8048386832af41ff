//! A change of `write_id_retention` while regions are down.

use crate::harness::{Cluster, rows};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_retention_is_not_acknowledged_until_every_region_keeps_its_names_for_it() {
    let mut cluster =
        Cluster::start(&["--nodes", "7", "--regions", "28", "--partitions", "1"]).await;
    let index_of = |id| cluster.nodes.iter().position(|node| node.id == id).unwrap();
    let (client, lost) = (cluster.connect(index_of(1)).await, [6, 7].map(index_of));
    client.batch_execute("ALTER SYSTEM SET write_id_retention = '10 days'").await.unwrap();
    cluster.kill(&lost).await;
    // A racing change may have cut their regions' names shorter than this.
    let lower = "ALTER SYSTEM SET write_id_retention = '5 days'";
    assert_eq!(client.batch_execute(lower).await.unwrap_err().code().unwrap().code(), "40003");
    assert_eq!(rows(&client, "SHOW write_id_retention").await.unwrap(), ["5d"]);
    lost.into_iter().for_each(|index| cluster.restart(index));
    cluster.await_ready().await;
    client.batch_execute(lower).await.unwrap();
}
