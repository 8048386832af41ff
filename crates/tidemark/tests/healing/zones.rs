//! A node is lost, and then a zone, long before `replace_after`.

use crate::harness::load::Load;
use crate::harness::{Cluster, eventually};
use crate::{await_answer, await_replaced};

/// Six nodes, of which those at `n` and `n + 3` share a zone.
async fn three_zones() -> Cluster {
    let mut cluster =
        Cluster::start(&["--nodes", "6", "--regions", "6", "--partitions", "2"]).await;
    cluster.kill(&[0, 1, 2, 3, 4, 5]).await;
    for index in 0..6 {
        cluster.nodes[index].argv.extend(["--zone".into(), format!("zone-{}", index % 3)]);
        cluster.restart(index);
    }
    cluster.await_ready().await;
    await_answer(&cluster, "SELECT count(*) FROM system.nodes WHERE zone <> ''", "6").await;
    cluster
}

async fn replicas_on(cluster: &Cluster, index: usize) -> u64 {
    cluster.status().await["nodes"][index]["replicas"].as_u64().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn witnesses_carry_every_group_through_the_loss_of_a_node_and_then_a_zone() {
    let mut cluster = three_zones().await;
    let mut load = Load::start(&cluster).await;
    let client = cluster.connect(2).await;
    client.batch_execute("ALTER SYSTEM SET replace_after = '1 day'").await.unwrap();
    let folder = cluster.nodes[3].dir.join("replicas");
    let stored = || folder.read_dir().unwrap().count();
    let own = stored();

    cluster.kill(&[0]).await;
    let is_in_all = async || (replicas_on(&cluster, 3).await == 9).then_some(());
    eventually("the zone's other node is in every group", is_in_all).await;
    let votes = async || (cluster.metric("tidemark_witness_votes").await == 5.0).then_some(());
    eventually("it has all the votes of the first", votes).await;
    eventually("it has none of their state", async || (stored() == own).then_some(())).await;

    cluster.kill(&[1, 4]).await;
    load.advance("with a node and another zone lost").await;

    cluster.restart(1);
    cluster.restart(4);
    load.advance("as the zone returns").await;
    let are_back = async || {
        (cluster.status().await["nodes"].to_string().matches("down").count() == 1).then_some(())
    };
    eventually("the zone is back", are_back).await;
    client.batch_execute("ALTER SYSTEM SET replace_after = '5s'").await.unwrap();
    await_replaced(&cluster, 0).await;
    cluster.kill(&[2, 5]).await;
    load.advance("on the witnesses that have become replicas").await;
    load.finish().await;
}
