//! Regions are added to a running cluster.

use std::fs;

use itertools::Itertools;

use crate::harness::ledger::Ledger;
use crate::harness::load::{Load, Roaming};
use crate::harness::{self, Cluster, eventually, rows};
use crate::{await_answer, recover};

/// Saves, or sends again, one named write of each of 40 producers. Its row has the producer as key.
async fn write_round(client: &mut Roaming, table: &str, round: u32) {
    for key in 0..40 {
        let insert = format!("INSERT INTO {table} VALUES ({key}, {round})");
        client.run(&[format!("SET write_id = '{key}:{round}'; {insert}")]).await;
    }
}

pub async fn ask(client: &mut Roaming, sql: &str) -> String {
    client.run(&["FLUSH".into(), sql.into()]).await.join("\n")
}

fn create(table: &str) -> String {
    format!("CREATE TABLE {table} (key int, round int) WITH (shard_by = 'key')")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn names_hold_and_lookups_find_all_rows_across_splits() {
    let cluster = Cluster::start(&["--regions", "2"]).await;
    let client = &mut Roaming::new(&cluster, 0);
    ask(client, &create("early")).await;
    write_round(client, "early", 0).await;
    for (round, regions) in [(1, 5), (2, 20)] {
        ask(client, &format!("ALTER SYSTEM SET regions = {regions}")).await;
        for round in 0..=round {
            client.move_on();
            write_round(client, "early", round).await;
        }
    }
    assert_eq!(ask(client, "SHOW regions").await, "20");
    let rounds = "SELECT count(*), max(_region) >= 2, max(_region) >= 5 FROM early GROUP BY round ORDER BY round";
    assert_eq!(ask(client, rounds).await, "40 f f\n40 t f\n40 t t");
    ask(client, &create("late")).await;
    write_round(client, "late", 3).await;
    for key in 0..40 {
        assert_eq!(
            ask(client, &format!("SELECT count(*) FROM early WHERE key = {key}")).await,
            "3"
        );
    }
    let joined = "SELECT DISTINCT count(*) FROM early JOIN late USING (key) GROUP BY key";
    assert_eq!(ask(client, joined).await, "3");
    for regions in ["19", "100000", "many"] {
        let refusal =
            rows(&cluster.connect(0).await, &format!("ALTER SYSTEM SET regions = {regions}")).await;
        assert_eq!(refusal.unwrap_err().code().unwrap().code(), "22023");
    }

    let backup = cluster.dir.path().join("backup").display().to_string();
    assert!(cluster.command(&["backup", &backup]).status.success());
    let other = Cluster::start(&["--nodes", "1", "--regions", "1"]).await;
    let client = &mut Roaming::new(&other, 0);
    ask(client, "ALTER SYSTEM SET regions = 3").await;
    assert!(other.command(&["restore", &backup]).status.success());
    for round in 0..3 {
        write_round(client, "early", round).await;
    }
    assert_eq!(ask(client, "SELECT DISTINCT count(*) FROM early GROUP BY key").await, "3");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn regions_are_added_under_load_whatever_is_killed_at_each_step() {
    let mut cluster = Cluster::start(&["--regions", "2", "--partitions", "3"]).await;
    let (mut load, mut ledger) = (Load::start(&cluster).await, Ledger::start(&cluster).await);
    let steps = ["placing", "founding", "using", "splitting"].into_iter();
    let kills = steps.flat_map(|step| [(step, false), (step, true)]);
    for ((step, kills_all), regions) in kills.zip([3, 4, 5, 6, 8, 10, 20, 40]) {
        let logs = Vec::from_iter(cluster.nodes.iter().map(|node| node.log.clone()));
        let logged = |words: &str| -> usize {
            logs.iter().map(|log| fs::read_to_string(log).unwrap().matches(words).count()).sum()
        };
        let (placed, used) = (logged("step=Place"), logged("step=Use"));
        let newest = cluster.nodes[0].dir.join(format!("replicas/region-{}", regions - 1));
        let victims = if kills_all { vec![0, 1, 2] } else { vec![cluster.coordinator().await] };
        let (mut operator, sql) =
            (Roaming::new(&cluster, 0), format!("ALTER SYSTEM SET regions = {regions}"));
        let asking = tokio::spawn(async move { operator.run(&[sql]).await });
        let has_begun = || match step {
            "placing" => logged("step=Place") > placed,
            "founding" => newest.exists(),
            "using" => logged("step=Use") > used,
            _ => asking.is_finished(),
        };
        eventually(&format!("it is {step}"), async || has_begun().then_some(())).await;
        cluster.kill(&victims).await;
        victims.iter().for_each(|&index| cluster.restart(index));
        asking.await.unwrap();
        cluster.await_ready().await;
        load.advance(&format!("with {regions} regions")).await;
        ledger.advance(&cluster, &format!("with {regions} regions")).await;
    }
    await_answer(&cluster, "SELECT max(_region) > 1 FROM events", "t").await;
    load.finish().await;
    ledger.finish(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_keeps_one_split_and_lets_another_finish() {
    let mut cluster = Cluster::start(&["--regions", "2", "--partitions", "2"]).await;
    let client = &mut Roaming::new(&cluster, 0);
    ask(client, &create("t")).await;
    write_round(client, "t", 0).await;
    ask(client, "ALTER SYSTEM SET regions = 4").await;
    write_round(client, "t", 1).await;
    let operator = cluster.connect(0).await;
    tokio::spawn(async move { operator.batch_execute("ALTER SYSTEM SET regions = 8").await });
    let led = "SELECT count(*) FROM system.regions WHERE leader_id IS NOT NULL";
    await_answer(&cluster, led, "8").await;
    cluster.kill(&[1, 2]).await;
    let recovered = cluster.command(&["recover", "--accept-data-loss"]);
    assert!(recovered.status.success(), "{recovered:?}");
    for index in [1, 2] {
        fs::remove_dir_all(&cluster.nodes[index].dir).unwrap();
        cluster.restart(index);
    }
    await_answer(&cluster, "SHOW regions", "8").await;
    cluster.await_ready().await;
    for round in 0..3 {
        write_round(client, "t", round).await;
    }
    assert_eq!(ask(client, "SELECT count(*), max(_region) > 3 FROM t").await, "120 t");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_to_before_a_split_frees_the_names_of_only_the_lost_writes() {
    let mut cluster =
        Cluster::start(&["--nodes", "4", "--regions", "1", "--partitions", "1"]).await;
    let (client, operator) = (&mut Roaming::new(&cluster, 3), cluster.connect(3).await);
    let set = async |it| operator.batch_execute(&format!("ALTER SYSTEM SET {it}")).await.unwrap();
    set("replace_after = '1h'").await;
    set("epoch_history = '1h'").await;
    // These three have the region, so the survivor is sure to have the first round.
    let coordinator = cluster.coordinator().await;
    let (survivor, other) = ((coordinator + 1) % 3, (coordinator + 2) % 3);
    cluster.kill(&[other]).await;
    ask(client, &create("t")).await;
    write_round(client, "t", 0).await;
    ask(client, "SELECT 1").await;
    cluster.restart(other);
    cluster.await_ready().await;

    // A split begins only while that node is up, but the region takes writes until the next epoch.
    set("epoch_interval = '1h'").await;
    ask(client, "SELECT 1").await;
    let asking = cluster.connect(3).await;
    tokio::spawn(async move { asking.batch_execute("ALTER SYSTEM SET regions = 4").await });
    let has_begun = |log| fs::read_to_string(log).unwrap().contains("step=Use");
    let begun = async || cluster.nodes.iter().any(|it| has_begun(it.log.clone())).then_some(());
    eventually("the split begins", begun).await;
    cluster.kill(&[survivor]).await;
    write_round(client, "t", 1).await;
    set("epoch_interval = 'auto'").await;
    set("regions = 4").await;
    write_round(client, "t", 2).await;

    cluster.kill(&[coordinator, other]).await;
    cluster.restart(survivor);
    eventually("a login", async || harness::connect(&cluster.nodes[survivor].sql).await.ok()).await;
    recover(&cluster);
    let left =
        "SELECT count(*) FILTER (WHERE round = 0), count(*) FILTER (WHERE round = 1) < 40 FROM t";
    assert_eq!(ask(client, left).await, "40 t");
    for round in 0..3 {
        write_round(client, "t", round).await;
    }
    let rounds = "SELECT count(*), count(DISTINCT key) FROM t GROUP BY round ORDER BY round";
    assert_eq!(ask(client, rounds).await, "40 40\n40 40\n40 40");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_whose_nodes_have_doubled_adds_regions_and_partitions_by_itself() {
    let mut cluster =
        Cluster::start(&["--nodes", "6", "--regions", "1", "--partitions", "1"]).await;
    cluster.kill(&[0, 1, 2, 3, 4, 5]).await;
    let seeds = cluster.nodes[..3].iter().map(|node| &node.address).join(",");
    for node in &mut cluster.nodes {
        fs::remove_dir_all(&node.dir).unwrap();
        let flag = node.argv.iter().position(|word| word == "--join").unwrap();
        node.argv[flag + 1].clone_from(&seeds);
    }
    (0..3).for_each(|index| cluster.restart(index));
    let init = async || cluster.command(&["init", "--nodes", "3"]).status.success().then_some(());
    eventually("three nodes found a cluster", init).await;
    let client = &mut Roaming::new(&cluster, 0);
    ask(client, &create("t")).await;
    write_round(client, "t", 0).await;
    assert_eq!(ask(client, "SHOW regions").await, "12");
    (3..6).for_each(|index| cluster.restart(index));
    await_answer(&cluster, "SHOW regions", "24").await;
    await_answer(&cluster, "SHOW partitions", "24").await;
    for round in 0..2 {
        write_round(client, "t", round).await;
    }
    assert_eq!(ask(client, "SELECT count(*), max(_region) >= 12 FROM t").await, "80 t");

    // A plan counts its regions unless the gateway has them all.
    let mut counted = Vec::new();
    for key in 0..40 {
        let lookup = format!("SELECT count(DISTINCT _region) FROM t WHERE key = {key}");
        let plan = client.run(&[format!("EXPLAIN ANALYZE {lookup}")]).await.concat();
        let used = client.run(&[lookup]).await.concat();
        counted.extend(
            plan.contains("region(s)").then(|| plan.contains(&format!("over {used} region(s)"))),
        );
    }
    assert_eq!(counted.into_iter().dedup().collect_vec(), [true], "a lookup reads only its homes");
}
