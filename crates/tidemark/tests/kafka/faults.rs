//! Each record counts once, whatever fails while records flow.

use std::cell::Cell;
use std::time::Duration;

use nix::sys::signal::Signal;

use crate::broker::{BROKER, Topic, control};
use crate::*;

const BURST: i32 = 500;

/// Has a cluster read numbers, of which every hundredth comes with a bad record.
async fn start(arguments: &[&str], topic: &Topic) -> Cluster {
    let cluster = Cluster::start(arguments).await;
    let view = "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t";
    let table = "CREATE TABLE t (n int) WITH (shard_by = 'n')";
    run(&cluster, &[table, view, &topic.source("format = 'json'")]).await;
    cluster
}

/// Sends the numbers from `sent` on for as long as some work takes, and once after it.
async fn while_sending(topic: &Topic, sent: &mut i32, work: impl Future) {
    let is_done = Cell::new(false);
    let send = async {
        let mut is_last = false;
        while !std::mem::replace(&mut is_last, is_done.get()) {
            let bad = |n| (n % 100 == 0).then(|| topic.number(n).value("bad"));
            topic
                .send(
                    (*sent..*sent + BURST)
                        .flat_map(|n| bad(n).into_iter().chain([topic.number(n)])),
                )
                .await;
            *sent += BURST;
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::join!(send, async {
        work.await;
        is_done.set(true);
    });
}

async fn check_each_once(cluster: &Cluster, sent: i32) {
    catch_up(cluster).await;
    let sql = "SELECT (TABLE v), count(*), count(DISTINCT n), (SELECT count(*) * 100 FROM s_rejects) FROM t";
    assert_eq!(answer(cluster, sql).await, [format!("{sent} {sent} {sent} {sent}")]);
}

/// Waits until each partition has been read further.
async fn await_progress(cluster: &Cluster) {
    let offsets = async || {
        let listed = rows(&cluster.connect(0).await, "SELECT offsets FROM system.sources").await;
        listed.ok()?.pop()
    };
    let before = eventually("the offsets are listed", offsets).await;
    let have_moved =
        |now: &String| now.split(',').zip(before.split(',')).all(|(now, then)| now != then);
    eventually("each partition goes on", async || offsets().await.filter(have_moved)).await;
}

/// Runs a command of the binary without holding up the records.
async fn command(cluster: &Cluster, arguments: &[&str]) -> String {
    let mut command = tokio::process::Command::from(harness::tidemark());
    let output =
        command.args(arguments).arg("--dir").arg(cluster.dir.path()).output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn nodes_are_killed_and_frozen_and_the_topic_grows() {
    let _broker = BROKER.read().await;
    let (mut topic, mut sent) = (Topic::new(6).await, 0);
    let mut cluster = start(&[], &topic).await;
    while_sending(&topic, &mut sent, async {
        await_progress(&cluster).await;
        cluster.kill(&[1]).await;
        await_progress(&cluster).await;
        cluster.restart(1);
        cluster.await_ready().await;
        // It wakes with records that another node has saved since.
        cluster.nodes[2].signal(Signal::SIGSTOP);
        await_progress(&cluster).await;
        await_progress(&cluster).await;
        cluster.nodes[2].signal(Signal::SIGCONT);
        await_progress(&cluster).await;
    })
    .await;
    topic.grow(17).await;
    while_sending(&topic, &mut sent, async {
        await_text(&cluster, "SELECT offsets FROM system.sources", ",16:").await;
        cluster.kill(&[0, 1, 2]).await;
        (0..3).for_each(|index| cluster.restart(index));
        cluster.await_ready().await;
    })
    .await;
    check_each_once(&cluster, sent).await;
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn the_broker_is_killed() {
    let _broker = BROKER.write().await;
    let (topic, mut sent) = (Topic::new(3).await, 0);
    let cluster = start(&["--nodes", "1"], &topic).await;
    while_sending(&topic, &mut sent, await_progress(&cluster)).await;
    control("kill");
    let listed =
        rows(&cluster.connect(0).await, "SELECT state, lag_records FROM system.sources").await;
    control("start");
    assert_eq!(listed.unwrap(), ["failed NULL"]);
    while_sending(&topic, &mut sent, await_progress(&cluster)).await;
    check_each_once(&cluster, sent).await;
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_restored_cluster_of_another_size_goes_on_from_its_backup() {
    let _broker = BROKER.read().await;
    let (topic, mut sent) = (Topic::new(5).await, 0);
    let cluster = start(&[], &topic).await;
    let backup = cluster.dir.path().join("backup").display().to_string();
    while_sending(&topic, &mut sent, async {
        await_progress(&cluster).await;
        command(&cluster, &["backup", &backup]).await;
    })
    .await;
    let restored = Cluster::start(&["--nodes", "1", "--regions", "2"]).await;
    command(&restored, &["restore", &backup]).await;
    check_each_once(&restored, sent).await;
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn records_that_a_recovery_has_lost_are_read_again() {
    let _broker = BROKER.read().await;
    let (topic, mut sent) = (Topic::new(5).await, 0);
    let mut cluster = start(&[], &topic).await;
    while_sending(&topic, &mut sent, await_progress(&cluster)).await;
    cluster.kill(&[0]).await;
    cluster.nodes.swap(0, 1);
    while_sending(&topic, &mut sent, await_progress(&cluster)).await;
    check_each_once(&cluster, sent).await;
    cluster.nodes.swap(0, 1);
    cluster.kill(&[1, 2]).await;
    cluster.restart(0);
    eventually("a login", async || harness::connect(&cluster.nodes[0].sql).await.ok()).await;
    println!("{}", command(&cluster, &["recover", "--accept-data-loss"]).await);
    check_each_once(&cluster, sent).await;
}

/// As `start`, with regions that outlast the meta group.
async fn start_seven(topic: &Topic) -> Cluster {
    let mut cluster = start(&["--nodes", "7", "--regions", "7", "--partitions", "1"], topic).await;
    // The meta group is on the first three nodes, so the first is sure to know the source.
    cluster.kill(&[1]).await;
    let settings =
        ["ALTER SYSTEM SET replace_after = '1h'", "ALTER SYSTEM SET epoch_history = '1h'"];
    run(&cluster, &settings).await;
    cluster.restart(1);
    cluster.await_ready().await;
    cluster
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn records_that_a_recovery_takes_back_for_a_lost_column_are_read_again() {
    let _broker = BROKER.read().await;
    let topic = Topic::new(7).await;
    let mut cluster = start_seven(&topic).await;
    topic.send_numbers(0..3).await;
    catch_up(&cluster).await;

    cluster.kill(&[0]).await;
    cluster.nodes.swap(0, 3);
    run(&cluster, &["ALTER TABLE t ADD COLUMN kw int"]).await;
    let wider = |n| topic.number(n).value(format!(r#"{{"n": {n}, "kw": 1}}"#));
    topic.send((3..50).map(wider)).await;
    catch_up(&cluster).await;
    topic.send_numbers(50..100).await;
    catch_up(&cluster).await;
    cluster.nodes.swap(0, 3);

    cluster.kill(&[1, 2, 3, 4, 5, 6]).await;
    cluster.forget_catalogs(&[0, 3, 4, 5, 6]);
    cluster.restart_survivors(&[0, 3, 4, 5, 6]).await;
    let said = command(&cluster, &["recover", "--accept-data-loss"]).await;
    assert!(said.contains("may rest on lost writes: t\n"), "{said}");
    run(&cluster, &["ALTER TABLE t ACCEPT"]).await;
    catch_up(&cluster).await;
    let counts = answer(&cluster, "SELECT count(*), count(DISTINCT n) FROM t").await;
    assert_eq!(counts, ["100 100"], "{said}");
    await_text(&cluster, "TABLE v", "100").await;
    assert!(refusal(&cluster, "SELECT kw FROM t").await.starts_with("42703"));
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_source_stops_if_a_recovery_cannot_return_its_table_and_its_steps_mend_that() {
    let _broker = BROKER.read().await;
    let (topic, mut sent) = (Topic::new(7).await, 0);
    let mut cluster = start_seven(&topic).await;
    // A flushed write that needs a lost column cannot be taken back. `cold_after` hastens flushes.
    let store = tempfile::tempdir().unwrap();
    let statements = [
        &format!("ALTER SYSTEM SET cold_store = 'file://{}'", store.path().display()),
        "CREATE TABLE idle (ts timestamptz) WITH (time_column = 'ts', cold_after = '1s')",
        "ALTER SYSTEM SET compaction_delay = '1s'",
    ];
    run(&cluster, &statements).await;
    cluster.kill(&[0]).await;
    cluster.nodes.swap(0, 3);
    run(&cluster, &["ALTER TABLE t ADD COLUMN kw int"]).await;
    let wider = |n| topic.number(n).value(format!(r#"{{"n": {n}, "kw": 1}}"#));
    topic.send((0..100).map(wider)).await;
    let is_flushed = |at: &usize| !harness::load::segments(&cluster.nodes[*at].dir).is_empty();
    eventually("a survivor flushes", async || [0, 4, 5, 6].into_iter().find(is_flushed)).await;
    topic.send([topic.record("bad")]).await;
    sent += 100;
    while_sending(&topic, &mut sent, await_progress(&cluster)).await;
    check_each_once(&cluster, sent).await;
    cluster.nodes.swap(0, 3);

    cluster.kill(&[1, 2, 3, 4, 5, 6]).await;
    cluster.forget_catalogs(&[0, 3, 4, 5, 6]);
    cluster.restart_survivors(&[0, 3, 4, 5, 6]).await;
    let said = command(&cluster, &["recover", "--accept-data-loss"]).await;
    assert!(said.contains("missing or doubled: t"), "{said}");
    let error = answer(&cluster, "SELECT error FROM system.sources").await.remove(0);

    run(&cluster, &["ALTER TABLE t ACCEPT"]).await;
    while_sending(&topic, &mut sent, async {}).await;
    let listed = answer(&cluster, "SELECT state, lag_records FROM system.sources").await;
    assert_eq!(listed, ["failed NULL"]);
    let refused = refusal(&cluster, "ALTER SOURCE s ACCEPT").await;
    assert!(refused.starts_with("55000 source s has stopped"), "{refused}");
    // Readers that start afresh have never seen the fence, and must fail all the same.
    cluster.kill(&[0, 3, 4, 5, 6]).await;
    cluster.restart_survivors(&[0, 3, 4, 5, 6]).await;
    eventually("a reader fails", async || {
        for at in [0, 3, 4, 5, 6] {
            let page = cluster.nodes[at].response_to("/metrics").await?;
            assert_eq!(harness::metric_in(&page, "tidemark_source_records_total"), 0.0);
            if harness::metric_in(&page, "tidemark_failed_sources") > 0.0 {
                return Some(());
            }
        }
        None
    })
    .await;

    await_text(&cluster, "FLUSH; SELECT 1", "1").await;
    let (_, steps) = error.split_once("again: ").expect(&error);
    run(&cluster, &Vec::from_iter(steps.split("; "))).await;
    run(&cluster, &[&topic.source("format = 'json'")]).await;
    await_text(&cluster, "TABLE v", &sent.to_string()).await;
    check_each_once(&cluster, sent).await;
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_source_waits_for_a_transaction_that_keeps_losing_to_it() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (one_node().await, Topic::new(1).await);
    let table = "CREATE TABLE t (n int PRIMARY KEY, m int); INSERT INTO t VALUES (1)";
    run(&cluster, &[table, &topic.source("format = 'json'")]).await;
    catch_up(&cluster).await;
    let client = cluster.connect(0).await;
    for _ in 0..30 {
        client.batch_execute("BEGIN; UPDATE t SET m = 0").await.unwrap();
        for _ in 0..15 {
            topic.send_numbers(1..2).await;
            client.batch_execute("SELECT 1").await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        match client.batch_execute("COMMIT").await {
            Ok(()) => return catch_up(&cluster).await,
            Err(error) => assert_eq!(error.code().unwrap().code(), "40001"),
        }
    }
    panic!("it starves");
}
