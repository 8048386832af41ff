//! One node's disk takes half a second for each sync.

use std::process::Command;

use crate::harness::load::Load;
use crate::harness::{Cluster, eventually, rows};

const SHIM: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/crashes/slow_sync.c");

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_with_a_slow_disk_only_follows_until_the_disk_is_quick_again() {
    let dir = tempfile::tempdir().unwrap();
    let library = dir.path().join("slow_sync.so");
    let built = Command::new("cc").args(["-shared", "-fPIC", SHIM, "-o"]).arg(&library).status();
    assert!(built.unwrap().success());
    let [library, switches] = [&library, dir.path()].map(|path| path.to_str().unwrap());
    let cluster =
        Cluster::start_with(&[("LD_PRELOAD", library), ("SLOW_DISKS", switches)], &[]).await;
    let mut load = Load::start(&cluster).await;
    let index = cluster.coordinator().await;
    let (slow, client) = (&cluster.nodes[index], cluster.connect(index).await);
    let leads = format!("SELECT count(*) > 0 FROM system.regions WHERE leader_id = {}", slow.id);
    let until_it = async |what, is_slow: bool| {
        let is_so = async || {
            let is_named = cluster.status().await["problems"].to_string().contains("slow disk");
            let follows = rows(&client, &leads).await.ok()? == ["f"];
            (is_named == is_slow && follows == is_slow).then_some(())
        };
        eventually(what, is_so).await;
    };

    let switch = dir.path().join(slow.pid.to_string());
    std::fs::write(&switch, "").unwrap();
    until_it("the node is named, and leads no region", true).await;
    load.advance("beside the slow disk").await;
    assert_ne!(cluster.coordinator().await, index);

    std::fs::remove_file(switch).unwrap();
    until_it("the node leads again", false).await;
    load.advance("afterwards").await;
    load.finish().await;
}
