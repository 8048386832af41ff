//! No backlog takes a node past its memory.

use krafka::{Compression, Record};

use crate::broker::{BROKER, Topic, client};
use crate::*;

const MEMORY_MIB: u32 = 512;
const LONG_RECORDS: &[(&str, &str)] = &[("max.message.bytes", "100000000")];

fn padded(topic: &Topic, n: i32, bytes: usize) -> Record {
    topic.number(n).value(format!(r#"{{"n":{n},"x":"{}"}}"#, "x".repeat(bytes)))
}

fn columns(count: usize) -> String {
    (0..count).map(|n| format!(", c{n} numeric(12,3)")).collect()
}

/// Returns the counts of rows and rejects.
async fn read(topic: &Topic, columns: &str, records: impl Iterator<Item = Record>) -> String {
    let builder = client().await.producer().compression(Compression::Zstd);
    let producer = builder.buffer_memory(100 << 20).build().await.unwrap();
    for record in records {
        drop(producer.enqueue(record).await.unwrap());
    }
    producer.close().await.unwrap();
    let cluster = Cluster::start(&["--nodes", "1", "--memory", &format!("{MEMORY_MIB}MiB")]).await;
    run(
        &cluster,
        &[&format!("CREATE TABLE t (n int {columns})"), &topic.source("format = 'json'")],
    )
    .await;
    catch_up(&cluster).await;
    let peak = cluster.metric("process_peak_resident_memory_bytes").await;
    assert!(peak < f64::from(MEMORY_MIB << 20), "{peak}");
    answer(&cluster, "SELECT count(*), (SELECT count(*) FROM s_rejects) FROM t").await.concat()
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn short_records_for_a_wide_table() {
    let (_broker, topic) = (BROKER.read().await, Topic::new(12).await);
    assert_eq!(
        read(&topic, &columns(1000), (0..100_000).map(|n| topic.number(n))).await,
        "100000 0"
    );
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn records_that_alternate_with_tombstones() {
    let (_broker, topic) = (BROKER.read().await, Topic::new(12).await);
    let tombstone = |n: i32| Record::tombstone(&topic.name, (n - 12).to_string()).partition(n % 12);
    let records = (0..30_000).flat_map(|n| [topic.number(n), tombstone(n)]);
    assert_eq!(read(&topic, &format!("PRIMARY KEY {}", columns(100)), records).await, "12 0");
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn huge_batches_in_each_partition() {
    let (_broker, topic) = (BROKER.read().await, Topic::with(12, LONG_RECORDS).await);
    assert_eq!(read(&topic, "", (0..24).map(|n| padded(&topic, n, 60_000_000))).await, "24 0");
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn large_records_after_small_ones() {
    let (_broker, topic) = (BROKER.read().await, Topic::new(1).await);
    let records = (0..1200).map(|n| padded(&topic, n, if n < 200 { 0 } else { 950_000 }));
    assert_eq!(read(&topic, "", records).await, "1200 0");
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_row_that_is_too_long_for_the_node_is_a_reject() {
    let (_broker, topic) = (BROKER.read().await, Topic::with(1, LONG_RECORDS).await);
    let records = [25_000_000, 0].into_iter().map(|bytes| padded(&topic, 0, bytes));
    assert_eq!(read(&topic, ", x text", records).await, "1 1");
}
