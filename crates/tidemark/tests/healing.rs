//! A cluster restores its replicas by itself, and an operator can go on where it cannot.

mod harness;

use harness::load::Load;
use harness::{Cluster, eventually, rows};
use nix::sys::signal::Signal;

/// Waits until a query on the first node gives one row with this text.
async fn await_answer(cluster: &Cluster, sql: &str, expected: &str) {
    let client = cluster.connect(0).await;
    let is_right = async || (rows(&client, sql).await.ok()? == [expected]).then_some(());
    eventually(&format!("{sql} gives {expected}"), is_right).await;
}

/// Waits until no group has a replica on the node, and every group has three that are caught up.
async fn await_replaced(cluster: &Cluster, index: usize) {
    eventually("the node's replicas are rebuilt", async || {
        let (status, id) = (cluster.status().await, cluster.nodes[index].id);
        let holds_any = |node: &serde_json::Value| node["id"] == id && node["replicas"] != 0;
        let is_short = |problem: &serde_json::Value| problem.as_str().unwrap().contains("groups");
        let (nodes, problems) = (status["nodes"].as_array()?, status["problems"].as_array()?);
        (!nodes.iter().any(holds_any) && !problems.iter().any(is_short)).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dead_nodes_replicas_are_rebuilt_so_that_another_can_die() {
    let mut cluster = Cluster::start(&["--nodes", "4"]).await;
    let mut load = Load::start(&cluster).await;
    cluster.connect(0).await.batch_execute("ALTER SYSTEM SET replace_after = '2s'").await.unwrap();
    cluster.kill(&[1]).await;
    await_replaced(&cluster, 1).await;
    cluster.kill(&[2]).await;
    load.advance("with two of four nodes dead").await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_is_drained_and_removed_under_load() {
    let mut cluster = Cluster::start(&["--nodes", "4"]).await;
    let mut load = Load::start(&cluster).await;
    let client = cluster.connect(0).await;
    client.batch_execute("ALTER SYSTEM DRAIN NODE 2").await.unwrap();
    await_answer(&cluster, "SELECT count(*) FROM system.regions WHERE leader_id = 2", "0").await;
    await_answer(&cluster, "SELECT state FROM system.nodes WHERE node_id = 2", "draining").await;
    client.batch_execute("ALTER SYSTEM REMOVE NODE 2").await.unwrap();
    await_answer(&cluster, "SELECT count(*) FROM system.nodes", "3").await;
    await_replaced(&cluster, 1).await;
    let refusal = client.batch_execute("ALTER SYSTEM REMOVE NODE 3").await.unwrap_err();
    assert_eq!(refusal.code().unwrap().code(), "55000");
    cluster.kill(&[1, 3]).await;
    load.advance("without the removed node and one more").await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_is_cut_off_turns_writes_away_and_lists_whom_they_waited_for() {
    let cluster = Cluster::start(&[]).await;
    let client = cluster.connect(0).await;
    client.batch_execute("CREATE TABLE t (x int)").await.unwrap();
    cluster.nodes[1..].iter().for_each(|node| node.signal(Signal::SIGSTOP));
    eventually("a write is turned away", async || {
        let refusal = client.batch_execute("INSERT INTO t VALUES (1)").await.unwrap_err();
        let code = refusal.code().unwrap().code();
        assert!(["40003", "57P03"].contains(&code), "{refusal:?}");
        (code == "57P03").then_some(())
    })
    .await;
    cluster.nodes[1..].iter().for_each(|node| node.signal(Signal::SIGCONT));
    let explained = "SELECT bool_and(abs(steps - total_ms) < 50) FROM (
        SELECT total_ms, sum(step_ms) AS steps FROM system.slow_writes
        WHERE node_id = 1 AND error IS NOT NULL AND position IS NULL GROUP BY began_at, total_ms
        HAVING bool_or(step IN ('no answer', 'finding the leader'))) AS writes";
    await_answer(&cluster, explained, "t").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_slow_epoch_is_listed_with_the_node_that_it_waited_for() {
    let cluster = Cluster::start(&[]).await;
    let coordinator = cluster.coordinator().await;
    let (client, frozen) =
        (cluster.connect(coordinator).await, &cluster.nodes[(coordinator + 1) % 3]);
    let blamed = format!(
        "SELECT count(*) > 0 FROM system.slow_epochs WHERE epoch IS NULL AND error IS NOT NULL
        AND step = 'failure' AND step_node_id = {} AND step_ms > total_ms / 2",
        frozen.id
    );
    eventually("an attempt waits for the frozen node", async || {
        frozen.signal(Signal::SIGSTOP);
        let flushed = client.batch_execute("FLUSH").await;
        frozen.signal(Signal::SIGCONT);
        (flushed.is_ok() && rows(&client, &blamed).await.ok()? == ["t"]).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_coordinator_raises_no_false_alarm_and_stays() {
    let mut cluster = Cluster::start(&[]).await;
    let old = cluster.coordinator().await;
    let client = cluster.connect((old + 1) % 3).await;
    cluster.nodes[old].signal(Signal::SIGTERM);
    let coordinator = "SELECT node_id FROM system.nodes WHERE role = 'coordinator'";
    let new = eventually("another node coordinates", async || {
        let leaderless = "SELECT count(*) FROM system.regions WHERE leader_id IS NULL";
        assert_eq!(rows(&client, leaderless).await.unwrap(), ["0"]);
        let id = rows(&client, coordinator).await.unwrap();
        (id != [cluster.nodes[old].id.to_string()]).then_some(id)
    })
    .await;
    cluster.await_exit(old).await;
    cluster.restart(old);
    cluster.await_ready().await;
    let id = cluster.nodes[old].id;
    let leads = format!(
        "SELECT count(*) * 3 >= (SELECT count(*) FROM system.regions) FROM system.regions WHERE leader_id = {id}"
    );
    await_answer(&cluster, &leads, "t").await;
    assert_eq!(rows(&client, coordinator).await.unwrap(), new);
}

const AGREE: &str = "SELECT (SELECT count(*) FROM t), n FROM v";

/// Kills two nodes that alone have a write. Returns a query of whether epochs have passed its place.
async fn lose_a_write() -> (Cluster, String) {
    let mut cluster = Cluster::start(&[]).await;
    let client = cluster.connect(0).await;
    let run = async |sql: &str| client.batch_execute(sql).await.unwrap();
    run("CREATE TABLE t (x int)").await;
    run("CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n FROM t").await;
    run("INSERT INTO t VALUES (1), (2), (3)").await;
    await_answer(&cluster, AGREE, "3 3").await;
    // The survivor misses a write and the epochs that pin it.
    cluster.kill(&[0]).await;
    let other = cluster.connect(1).await;
    other.batch_execute("INSERT INTO t VALUES (4)").await.unwrap();
    let lost = rows(&other, "SELECT _region, _position FROM t WHERE x = 4").await.unwrap();
    let (region, position) = lost[0].split_once(' ').unwrap();
    cluster.kill(&[1, 2]).await;
    cluster.restart(0);
    let passed = format!(
        "SELECT max(end_position) > {position} FROM system.epoch_pins WHERE region_id = {region}"
    );
    (cluster, passed)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_empty_disks_do_not_stand_in_for_an_operators_word() {
    let (mut cluster, passed) = lose_a_write().await;
    for index in [1, 2] {
        std::fs::remove_dir_all(&cluster.nodes[index].dir).unwrap();
        cluster.restart(index);
    }
    eventually("the survivor says why it waits", async || {
        let status = cluster.status().await;
        assert_ne!(status["healthy"], true);
        status.to_string().contains("come back empty").then_some(())
    })
    .await;
    let recovery = cluster.command(&["recover", "--accept-data-loss"]);
    assert!(recovery.status.success(), "{recovery:?}");
    await_answer(&cluster, AGREE, "3 3").await;
    await_answer(&cluster, &passed, "t").await;
    await_answer(&cluster, "SELECT min(caught_up_replicas) FROM system.regions", "3").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lone_survivor_waits_until_an_operator_accepts_the_risk() {
    let (mut cluster, passed) = lose_a_write().await;
    let client = eventually("a login", async || harness::connect(&cluster.nodes[0].sql).await.ok());
    let refusal = rows(&client.await, AGREE).await.unwrap_err();
    assert!(refusal.as_db_error().unwrap().message().contains("has no leader"), "{refusal:?}");
    assert!(!cluster.command(&["recover"]).status.success());
    let recovery = cluster.command(&["recover", "--accept-data-loss"]);
    assert!(recovery.status.success(), "{recovery:?}");
    await_answer(&cluster, AGREE, "3 3").await;
    await_answer(&cluster, &passed, "t").await;

    cluster.connect(0).await.batch_execute("INSERT INTO t VALUES (5)").await.unwrap();
    for index in [1, 2] {
        std::fs::remove_dir_all(&cluster.nodes[index].dir).unwrap();
        cluster.restart(index);
    }
    await_answer(&cluster, "SELECT min(caught_up_replicas) FROM system.regions", "3").await;
    await_answer(&cluster, AGREE, "4 4").await;
}
