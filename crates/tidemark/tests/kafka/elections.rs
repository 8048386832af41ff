//! Sources and sinks on three brokers, when another comes to lead their partitions.

use serde_json::json;

use crate::broker::{BROKER, Topic, client, control};
use crate::sinks::Mirror;
use crate::*;

const UNCLEAN: &[(&str, &str)] = &[("unclean.leader.election.enable", "true")];

/// Brokers 2 and 3 run until this is dropped.
struct Spares;

impl Spares {
    async fn start(cluster: &Cluster) -> Self {
        let view = "CREATE MATERIALIZED VIEW v AS SELECT n, count(*) FROM t GROUP BY n";
        run(cluster, &["CREATE TABLE t (n int)", view]).await;
        // This has Kafka make its own topics now, at the broker that stays.
        let topic = Topic::new(1).await;
        run(cluster, &[&topic.source("format = 'json'"), "DROP SOURCE s"]).await;
        client().await.producer().build_transactional(&topic.name).await.unwrap();
        let spares = Self;
        control("start 2");
        control("start 3");
        spares
    }
}

impl Drop for Spares {
    fn drop(&mut self) {
        control("stop 2");
        control("stop 3");
    }
}

/// Waits until exactly these brokers have all of each topic.
async fn await_in_sync(topics: [&Topic; 2], brokers: &[i32]) {
    eventually(&format!("{brokers:?} are in sync"), async || {
        let (admin, names) = (client().await.admin(), topics.map(|it| &it.name));
        let all = admin.describe_topics(names, Default::default()).await.ok()?.into_values();
        let is_right = |own: &Vec<i32>| {
            own.len() == brokers.len() && brokers.iter().all(|it| own.contains(it))
        };
        (all.flatten().filter(|it| is_right(&it.partitions[0].isr)).count() == 2).then_some(())
    })
    .await
}

async fn await_numbers(topic: &Topic, end: i32) {
    let rows = Vec::from_iter((0..end).map(|n| json!({"n": n, "count": 1})));
    Mirror::of(topic).await.await_rows(&rows).await
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn each_record_passes_once_though_two_leaders_die_for_good() {
    let (_broker, cluster) = (BROKER.write().await, one_node().await);
    let _spares = Spares::start(&cluster).await;
    let (input, output) = (Topic::at(&[3, 2, 1], &[]).await, Topic::at(&[3, 2, 1], &[]).await);
    run(&cluster, &[&input.source("format = 'json'"), &output.sink()]).await;
    input.send_numbers(0..3).await;
    await_numbers(&output, 3).await;
    for (leader, left, end) in [(3, &[2, 1][..], 6), (2, &[1], 9)] {
        control(&format!("kill {leader}"));
        await_in_sync([&input, &output], left).await;
        input.send_numbers(end - 3..end).await;
        await_numbers(&output, end).await;
    }
    await_text(&cluster, STATE, "running NULL").await;
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn an_unclean_election_stops_a_source_and_resets_a_sink() {
    let (_broker, cluster) = (BROKER.write().await, one_node().await);
    let _spares = Spares::start(&cluster).await;
    let (input, output) = (Topic::at(&[2, 3], UNCLEAN).await, Topic::at(&[2, 3], UNCLEAN).await);
    run(&cluster, &[&input.source("format = 'json'"), &output.sink()]).await;
    input.send_numbers(0..1).await;
    await_numbers(&output, 1).await;
    control("stop 3");
    await_in_sync([&input, &output], &[2]).await;
    input.send_numbers(1..2).await;
    await_numbers(&output, 2).await;
    control("kill 2");
    control("start 3");
    await_in_sync([&input, &output], &[3]).await;
    run(&cluster, &["INSERT INTO t VALUES (2)"]).await;
    await_numbers(&output, 3).await;
    await_text(&cluster, STATE, "with 0:1 in its start").await;
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_sink_that_was_away_during_an_unclean_election_sends_a_reset() {
    let (_broker, mut cluster) = (BROKER.write().await, one_node().await);
    let _spares = Spares::start(&cluster).await;
    let (other, output) = (Topic::at(&[2, 3], UNCLEAN).await, Topic::at(&[2, 3], UNCLEAN).await);
    run(&cluster, &[&output.sink(), "INSERT INTO t VALUES (0)"]).await;
    await_numbers(&output, 1).await;
    control("stop 3");
    await_in_sync([&other, &output], &[2]).await;
    run(&cluster, &["INSERT INTO t VALUES (1)"]).await;
    await_numbers(&output, 2).await;
    cluster.kill(&[0]).await;
    control("stop 2");
    control("start 3");
    await_in_sync([&other, &output], &[3]).await;
    cluster.restart(0);
    let mut mirror = Mirror::of(&output).await;
    mirror.await_rows(&[0, 1].map(|n| json!({"n": n, "count": 1}))).await;
    assert_eq!(mirror.resets, 2);
}
