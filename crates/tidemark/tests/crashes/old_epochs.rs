//! Old epochs, whose view state lies in the log's files, stay readable through faults.

use std::collections::BTreeMap;

use crate::harness::load::{Roaming, files};
use crate::harness::{Cluster, eventually, rows};

const READ: &str = "SELECT count(*), sum(n), max(last) FROM v";

/// Every node gives each epoch's first answer.
async fn check(cluster: &Cluster, answers: &BTreeMap<u64, Vec<String>>) {
    for index in 0..3 {
        let mut client = Roaming::new(cluster, index);
        for (epoch, answer) in answers.iter().step_by(answers.len() / 12 + 1) {
            let statements = [format!("SET read_epoch = {epoch}"), READ.into()];
            assert_eq!(client.run(&statements).await, *answer, "epoch {epoch}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn history_in_the_logs_files_outlasts_restarts_damage_and_an_emptied_node() {
    let mut cluster = Cluster::start(&["--regions", "2", "--partitions", "2"]).await;
    let client = cluster.connect(0).await;
    for sql in [
        "ALTER SYSTEM SET epoch_history = '10min'",
        "CREATE TABLE t (k int, round int)",
        "CREATE MATERIALIZED VIEW v AS
           SELECT k, count(*) n, max(round + 1000 || md5(k::text)) AS last FROM t GROUP BY k",
    ] {
        client.batch_execute(sql).await.unwrap();
    }
    let (mut answers, mut round) = (BTreeMap::new(), 0);
    let is_saved = |link: &std::path::PathBuf| link.with_file_name("manifest").exists();
    // A checkpoint is due after about a minute.
    while !cluster.nodes.iter().all(|node| files(&node.dir, "link").iter().any(is_saved)) {
        round += 1;
        assert!(round < 900, "no checkpoint has linked to the log");
        let insert = format!("INSERT INTO t SELECT g, {round} FROM generate_series(1, 500) g");
        client.batch_execute(&insert).await.unwrap();
        let answer = rows(&client, READ).await.unwrap();
        let epoch = rows(&client, "SHOW last_read_epoch").await.unwrap();
        answers.insert(epoch[0].parse().unwrap(), answer);
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    }

    cluster.kill(&[0, 1, 2]).await;
    (0..3).for_each(|index| cluster.restart(index));
    cluster.await_ready().await;
    check(&cluster, &answers).await;

    // This spoils the node's log too.
    cluster.kill(&[0]).await;
    let damaged = files(&cluster.nodes[0].dir.join("replicas"), "link").remove(0);
    let mut contents = std::fs::read(&damaged).unwrap();
    contents.iter_mut().skip(4096).step_by(1000).for_each(|byte| *byte ^= 1);
    std::fs::write(&damaged, contents).unwrap();
    cluster.restart(0);
    eventually("the file is gone", async || (!damaged.exists()).then_some(())).await;
    cluster.await_ready().await;
    check(&cluster, &answers).await;

    for index in [1, 2] {
        cluster.kill(&[index]).await;
        std::fs::remove_dir_all(&cluster.nodes[index].dir).unwrap();
        cluster.restart(index);
        cluster.await_ready().await;
    }
    check(&cluster, &answers).await;
}
