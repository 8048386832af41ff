//! A source for a keyed table with a retention.

use std::time::Duration;

use crate::broker::{BROKER, Topic};
use crate::*;

async fn start() -> (Cluster, Topic) {
    let (cluster, topic) = (one_node().await, Topic::new(1).await);
    let setup = [
        "CREATE TABLE t (ts timestamptz PRIMARY KEY) WITH (time_column = 'ts', retention = '1 hour')",
        "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t",
        &topic.source("format = 'json', rejects = 'refused'"),
    ];
    run(&cluster, &setup).await;
    catch_up(&cluster).await;
    (cluster, topic)
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_record_that_expires_before_its_epoch_is_a_reject() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = start().await;
    // The source checks by the last epoch's time, at which the second record is still fresh.
    run(&cluster, &["ALTER SYSTEM SET epoch_interval = '10s'", "FLUSH"]).await;
    let edge = answer(&cluster, "SELECT now() - interval '3599 s'").await.remove(0);
    tokio::time::sleep(Duration::from_secs(3)).await;
    let times = ["2000-01-01", &edge, "2999-01-01"];
    topic.send(times.map(|ts| topic.record(format!(r#"{{"ts": "{ts}"}}"#)))).await;
    await_text(&cluster, "TABLE v", "1").await;
    // No epoch has the write's other row without that reject.
    let refused = answer(&cluster, "SELECT count(*), sum(kafka_offset), max(code) FROM refused");
    assert_eq!(refused.await, ["2 1 23514"]);
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn records_that_expire_all_the_time_are_counted_or_rejected_through_kills() {
    let _broker = BROKER.read().await;
    let (mut cluster, topic) = start().await;
    for round in 0..3 {
        let times = format!(
            "SELECT date_trunc('second', now()) - interval '1 hour' + g * interval '20 ms' \
             + interval '{round} ms' FROM generate_series(1, 3000) g"
        );
        let times = answer(&cluster, &times).await;
        topic.send(times.iter().map(|ts| topic.record(format!(r#"{{"ts": "{ts}"}}"#)))).await;
        cluster.kill(&[0]).await;
        cluster.restart(0);
        catch_up(&cluster).await;
    }
    let sql = "SELECT (TABLE v) + count(*), count(*) - count(DISTINCT kafka_offset) FROM refused";
    assert_eq!(answer(&cluster, sql).await, ["9000 0"]);
}
