//! A source for a keyed table with a retention.

use std::time::Duration;

use crate::broker::{BROKER, Topic};
use crate::*;

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_record_that_expires_before_its_epoch_is_a_reject() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (one_node().await, Topic::new(1).await);
    let setup = [
        "CREATE TABLE t (ts timestamptz PRIMARY KEY) WITH (time_column = 'ts', retention = '1 hour')",
        "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t",
        &topic.source("format = 'json', rejects = 'refused'"),
    ];
    run(&cluster, &setup).await;
    catch_up(&cluster).await;
    // The source checks by the last epoch's time, at which the second record is still fresh.
    run(&cluster, &["ALTER SYSTEM SET epoch_interval = '10s'", "FLUSH"]).await;
    let edge = answer(&cluster, "SELECT now() - interval '3599 s'").await.remove(0);
    tokio::time::sleep(Duration::from_secs(3)).await;
    let times = ["2000-01-01", &edge, "2999-01-01"];
    topic.send(times.map(|ts| topic.record(format!(r#"{{"ts": "{ts}"}}"#)))).await;
    await_text(&cluster, "SELECT count(*), sum(kafka_offset), max(code) FROM refused", "2 1 23514")
        .await;
    assert_eq!(answer(&cluster, "TABLE v").await, ["1"]);
}
