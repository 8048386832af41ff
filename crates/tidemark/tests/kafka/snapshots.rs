//! A source tells a log that Kafka has restored from one that it has only thinned.

use std::path::Path;
use std::process::Command;

use krafka::consumer::AutoOffsetReset;
use nix::sys::signal::Signal;

use crate::broker::{BROKER, Topic, client, control, variable};
use crate::*;

async fn commit(topic: &Topic, records: impl Iterator<Item = krafka::Record>) {
    let producer = client().await.producer().build_transactional(&topic.name).await.unwrap();
    producer.begin().unwrap();
    for record in records {
        _ = producer.send(record).await.unwrap();
    }
    producer.commit().await.unwrap();
}

/// Has a source read a topic into a table of its own name.
async fn read(cluster: &Cluster, name: &str, topic: &Topic, start: &str) {
    let source = topic.source(&format!("format = 'json', start = '{start}'"));
    let source = source.replace("s INTO t", &format!("{name} INTO {name}"));
    run(cluster, &[&format!("CREATE TABLE {name} (n int)"), &source]).await;
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_broker_that_is_restored_and_passes_the_offset_is_an_error() {
    let _broker = BROKER.write().await;
    let (frozen, mut killed) = (one_node().await, one_node().await);
    let [plain, marked, idle] = [Topic::new(1).await, Topic::new(1).await, Topic::new(1).await];
    let compacted = Topic::with(1, &[("cleanup.policy", "compact")]).await;
    let [data, snapshot] =
        ["data", "snapshot"].map(|it| Path::new(&variable("_CONTROL")).with_file_name(it));
    for topic in [&plain, &marked, &compacted, &idle] {
        topic.send_numbers(0..5).await;
    }
    control("stop");
    assert!(Command::new("cp").arg("-a").args([&data, &snapshot]).status().unwrap().success());
    control("start");
    for topic in [&plain, &marked, &compacted] {
        topic.send_numbers(5..10).await;
    }
    for cluster in [&frozen, &killed] {
        read(cluster, "plain", &plain, "earliest").await;
        read(cluster, "late", &plain, "latest").await;
        read(cluster, "marked", &marked, "earliest").await;
        read(cluster, "compacted", &compacted, "earliest").await;
        read(cluster, "idle", &idle, "earliest").await;
        catch_up(cluster).await;
    }

    frozen.nodes[0].signal(Signal::SIGSTOP);
    killed.kill(&[0]).await;
    control("kill");
    std::fs::remove_dir_all(&data).unwrap();
    std::fs::rename(snapshot, data).unwrap();
    control("start");
    plain.send_numbers(10..15).await;
    // A marker takes the last record's offset, which looks as if that had been compacted.
    commit(&marked, (10..14).map(|n| marked.number(n).timestamp(1))).await;
    commit(&compacted, (10..14).map(|n| compacted.number(n))).await;
    for topic in [&plain, &marked, &compacted, &idle] {
        topic.send_numbers(20..25).await;
    }
    frozen.nodes[0].signal(Signal::SIGCONT);
    killed.restart(0);

    for cluster in [&frozen, &killed] {
        for (name, error, count) in [
            ("plain", "with 0:5 in its start", "10"),
            ("late", "with 0:5 in its start", "0"),
            ("marked", "Kafka has lost records of partition 0", "10"),
            ("compacted", "with 0:5 in its start", "10"),
        ] {
            let sql = format!("SELECT error FROM system.sources WHERE name = '{name}'");
            await_text(cluster, &sql, error).await;
            let sql = format!("FLUSH; SELECT count(*) FROM {name}");
            assert_eq!(answer(cluster, &sql).await, [count]);
        }
        await_text(cluster, "SELECT count(*) FROM idle", "10").await;
    }
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_source_goes_on_when_its_last_record_is_compacted_or_dropped() {
    let _broker = BROKER.read().await;
    let eager =
        &[("cleanup.policy", "compact"), ("segment.ms", "1"), ("min.cleanable.dirty.ratio", "0")];
    let (compacted, dropped) = (Topic::with(1, eager).await, Topic::new(1).await);
    let mut cluster = one_node().await;
    for (name, topic) in [("compacted", &compacted), ("dropped", &dropped)] {
        commit(topic, (0..5).map(|n| topic.number(n))).await;
        read(&cluster, name, topic, "earliest").await;
        await_text(&cluster, &format!("SELECT count(*) FROM {name}"), "5").await;
    }
    cluster.kill(&[0]).await;
    let admin = client().await.admin();
    admin.delete_records([(dropped.partition(0), 5)], Default::default()).await.unwrap();
    dropped.send_numbers(5..7).await;
    compacted.send_numbers(4..6).await;
    eventually("the last record is compacted", async || {
        // The newest segment is left alone, so this begins another.
        compacted.send_numbers(6..7).await;
        let builder = client().await.consumer_without_group().enable_auto_commit(false);
        let consumer = builder.auto_offset_reset(AutoOffsetReset::Earliest).build().await.unwrap();
        consumer.assign(&compacted.name, vec![0]).await.unwrap();
        consumer.seek(&compacted.name, 0, 4).await.unwrap();
        (consumer.recv().await.unwrap()?.offset > 4).then_some(())
    })
    .await;
    cluster.restart(0);
    catch_up(&cluster).await;
    let sql = "SELECT count(DISTINCT n), (SELECT count(*) FROM dropped) FROM compacted";
    assert_eq!(answer(&cluster, sql).await, ["7 7"]);
}
