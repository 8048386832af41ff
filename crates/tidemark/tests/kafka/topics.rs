//! What can happen to a topic.

use krafka::Compression;

use crate::broker::{BROKER, Topic, client, control, variable};
use crate::*;

#[tokio::test]
#[ignore = "needs Kafka"]
async fn only_committed_transactions_are_read_from_any_offset() {
    let _broker = BROKER.read().await;
    let (cluster, topic, mut producers) = (one_node().await, Topic::new(1).await, Vec::new());
    run(&cluster, &["CREATE TABLE t (n int)", &topic.source("format = 'json'")]).await;
    for compression in [Compression::Gzip, Compression::Snappy, Compression::Lz4, Compression::Zstd]
    {
        let builder = client().await.producer().compression(compression);
        producers.push(
            builder.build_transactional(format!("{}-{compression:?}", topic.name)).await.unwrap(),
        );
    }
    let (mut random, mut committed, mut numbers) = (fastrand::Rng::with_seed(1), Vec::new(), 0..);
    for round in 0..8 {
        let mut sent = vec![Vec::new(); producers.len()];
        producers.iter().for_each(|producer| producer.begin().unwrap());
        for (index, n) in (0..producers.len()).cycle().take(12).zip(&mut numbers) {
            sent[index].push((producers[index].send(topic.number(n)).await.unwrap().offset, n));
        }
        for (producer, sent) in producers.iter().zip(sent) {
            // The topic ends with aborted ones, which must not count as lag.
            if random.bool() && round < 7 {
                producer.commit().await.unwrap();
                committed.extend(sent);
            } else {
                producer.abort().await.unwrap();
            }
        }
    }
    committed.sort();
    for start in [0, 5, 13, 38, 70] {
        if start > 0 {
            let source = topic.source(&format!("format = 'json', start = '0:{start}'"));
            run(&cluster, &["DROP SOURCE s", "TRUNCATE t", &source]).await;
        }
        catch_up(&cluster).await;
        let expected = committed.iter().filter(|it| it.0 >= start).map(|it| it.1.to_string());
        assert_eq!(answer(&cluster, "SELECT n FROM t ORDER BY 1").await, Vec::from_iter(expected));
    }
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn dropped_offsets_and_a_topic_that_is_made_anew_are_errors() {
    let _broker = BROKER.read().await;
    let (mut cluster, topic, admin) =
        (one_node().await, Topic::new(1).await, client().await.admin());
    topic.send_numbers(0..2).await;
    run(&cluster, &["CREATE TABLE t (n int)", &topic.source("format = 'json'")]).await;
    catch_up(&cluster).await;
    cluster.kill(&[0]).await;
    topic.send_numbers(2..6).await;
    admin.delete_records([(topic.partition(0), 5)], Default::default()).await.unwrap();
    cluster.restart(0);
    await_text(&cluster, STATE, "failed Kafka has dropped offsets 2 to 4 of partition 0").await;
    assert_eq!(cluster.metric("tidemark_failed_sources").await, 1.0);
    assert_eq!(answer(&cluster, "FLUSH; SELECT count(*) FROM t").await, ["2"]);
    run(&cluster, &["ALTER SOURCE s ACCEPT"]).await;
    catch_up(&cluster).await;

    admin.delete_topics([&topic.name], Default::default()).await.unwrap();
    topic.create().await;
    topic.send_numbers(10..30).await;
    await_text(&cluster, STATE, "is another topic").await;
    cluster.kill(&[0]).await;
    cluster.restart(0);
    await_text(&cluster, STATE, "is another topic").await;
    assert_eq!(answer(&cluster, "FLUSH; SELECT n FROM t ORDER BY 1").await, ["0", "1", "5"]);
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn records_that_compress_well_fit_a_small_node() {
    let _broker = BROKER.read().await;
    let (topic, padding) = (Topic::new(4).await, "x".repeat(20_000));
    let builder = client().await.producer().compression(Compression::Zstd).batch_size(900_000);
    let producer = builder.build().await.unwrap();
    for n in 0..20_000 {
        drop(
            producer
                .enqueue(topic.number(n).value(format!(r#"{{"n":{n},"x":"{padding}"}}"#)))
                .await
                .unwrap(),
        );
    }
    producer.close().await.unwrap();
    let cluster = Cluster::start(&["--nodes", "1", "--memory", "256MiB"]).await;
    run(&cluster, &["CREATE TABLE t (n int)", &topic.source("format = 'json'")]).await;
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "SELECT count(*) FROM t").await, ["20000"]);
    assert!(cluster.metric("process_peak_resident_memory_bytes").await < f64::from(256 << 20));
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_log_that_is_cut_and_grows_again_is_an_error() {
    let _broker = BROKER.write().await;
    let (mut cluster, topic) = (one_node().await, Topic::new(1).await);
    let log = format!("data/{}-0/{:020}.log", topic.name, 0);
    let log = std::path::Path::new(&variable("_CONTROL")).with_file_name(log);
    topic.send_numbers(0..2).await;
    let synced = std::fs::read(&log).unwrap();
    topic.send_numbers(2..5).await;
    run(&cluster, &["CREATE TABLE t (n int)", &topic.source("format = 'json'")]).await;
    catch_up(&cluster).await;
    cluster.kill(&[0]).await;
    control("kill");
    std::fs::write(log, synced).unwrap();
    control("start");
    topic.send_numbers(5..10).await;
    cluster.restart(0);
    await_text(&cluster, STATE, "with 0:2 in its start").await;
    run(&cluster, &["DROP SOURCE s", &topic.source("format = 'json', start = '0:2'")]).await;
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "SELECT count(*), count(DISTINCT n) FROM t").await, ["10 10"]);
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn records_behind_an_open_transaction_are_lag_and_come_before_latest() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (one_node().await, Topic::new(1).await);
    let builder = client().await.producer().transaction_timeout(harness::PATIENCE * 5);
    let slow = builder.build_transactional(&topic.name).await.unwrap();
    slow.begin().unwrap();
    _ = slow.send(topic.number(0)).await.unwrap();
    topic.send_numbers(1..4).await;
    snapshots::read(&cluster, "whole", &topic, "earliest").await;
    await_text(&cluster, "SELECT state, lag_records FROM system.sources", "running 4").await;
    snapshots::read(&cluster, "late", &topic, "latest").await;
    slow.abort().await.unwrap();
    topic.send_numbers(4..5).await;
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "TABLE whole ORDER BY 1").await, ["1", "2", "3", "4"]);
    assert_eq!(answer(&cluster, "TABLE late").await, ["4"]);
}
