//! A statement about a source or sink is in force when it returns.

use serde_json::json;

use crate::broker::{BROKER, Topic, client};
use crate::sinks::Mirror;
use crate::*;

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_record_that_follows_an_alter_is_read_by_the_new_options() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (Cluster::start(&[]).await, Topic::new(3).await);
    let producer = client().await.producer().build().await.unwrap();
    run(&cluster, &["CREATE TABLE t (ts timestamptz)", &topic.source("format = 'json'")]).await;
    for (unit, per_second) in [("s", 1_i64), ("ms", 1000)].repeat(4) {
        run(&cluster, &[&format!("ALTER SOURCE s SET (time_unit = '{unit}')")]).await;
        for partition in 0..3 {
            let record = topic.record(json!({"ts": 1_800_000_000 * per_second}).to_string());
            _ = producer.send(record.partition(partition)).await.unwrap();
        }
        catch_up(&cluster).await;
    }
    assert_eq!(
        answer(&cluster, "SELECT ts, count(*) FROM t GROUP BY 1").await,
        ["2027-01-15 08:00:00+00 24"]
    );
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_dropped_sink_sends_no_later_change_so_that_its_successor_repeats_none() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (Cluster::start(&[]).await, Topic::new(1).await);
    run(&cluster, &["CREATE TABLE v (id int PRIMARY KEY, n int)", "INSERT INTO v VALUES (1, 0)"])
        .await;
    let (mut mirror, admin) = (Mirror::of(&topic).await, client().await.admin());
    for n in 0..10 {
        run(&cluster, &[&topic.sink()]).await;
        mirror.await_row(json!({"id": 1, "n": n})).await;
        run(&cluster, &["DROP SINK k", "UPDATE v SET n = n + 1", "FLUSH"]).await;
        let asked = [(topic.partition(0), krafka::admin::OffsetSpec::Latest)];
        let mut ends = admin.list_offsets(asked, Default::default()).await.unwrap().into_values();
        mirror.read_to(&topic, ends.next().unwrap().unwrap().offset).await;
        mirror.await_row(json!({"id": 1, "n": n})).await;
        assert_eq!(mirror.resets, n + 1);
    }
}
