//! Fields keep their columns, whatever is altered or renamed.

use serde_json::{Value, json};

use crate::broker::{BROKER, Topic};
use crate::*;

async fn send(topic: &Topic, records: impl IntoIterator<Item = Value>) {
    topic.send(records.into_iter().map(|it| topic.record(it.to_string()))).await
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn an_alter_that_would_move_a_field_is_refused() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (one_node().await, Topic::new(1).await);
    let table = "CREATE TABLE t (id int, _id int, kwh int, net int, meter_id int)";
    run(&cluster, &[table, &topic.source("format = 'json'"), "ALTER TABLE t RENAME kwh TO gross"])
        .await;
    let alters = ["RENAME net TO kwh", "DROP _id", "ADD meterid int"]
        .map(|it| format!("ALTER TABLE t {it}"));
    for alter in &alters {
        assert!(refusal(&cluster, alter).await.starts_with("2BP01 in source s, a field like"));
    }
    run(&cluster, &["DROP SOURCE s", &alters.join(";")]).await;
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn an_altered_source_gets_the_defaults_of_a_new_one() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (one_node().await, Topic::new(1).await);
    let (zone, table) = ("SET timezone = 'Europe/Oslo'", "CREATE TABLE t (n int, ts timestamptz)");
    let alters = ["ALTER SOURCE s SET (format = 'csv')", "ALTER SOURCE s RESET (time_zone)"];
    run(&cluster, &[zone, table, &topic.source("format = 'json'"), alters[0], alters[1]]).await;
    assert!(refusal(&cluster, "ALTER TABLE t DROP n").await.starts_with("2BP01"));
    assert!(refusal(&cluster, "ALTER SOURCE s RESET (colums)").await.starts_with("22023"));
    run(&cluster, &["ALTER SOURCE s RESET (columns)", "ALTER TABLE t ADD x int"]).await;
    topic.send([topic.record("1,2027-01-08 12:00")]).await;
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "TABLE t").await, ["1 2027-01-08 11:00:00+00 NULL"]);
    run(&cluster, &["ALTER SOURCE s SET (format = 'json')", "ALTER TABLE t DROP n"]).await;
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_renamed_field_stops_a_source_and_optional_or_unneeded_ones_do_not() {
    let _broker = BROKER.read().await;
    let (mut cluster, topic) = (one_node().await, Topic::new(1).await);
    let table = "CREATE TABLE t (id int, kwh int, volts int, note text, phase int DEFAULT 1)";
    run(&cluster, &[table, &topic.source("format = 'json'")]).await;
    let varied = |id: usize| json!({"id": id, "kwh": 1, "volts": 1, "phase": 1, (["note", "debug", "trace"][id % 3]): ""});
    send(&topic, (0..100).map(varied)).await;
    send(&topic, [json!({"id": 0, "kwh": 1, "volts": 1, "new": 1}), json!({"id": 0, "kwh": 1})])
        .await;
    catch_up(&cluster).await;
    cluster.kill(&[0]).await;
    send(&topic, [json!({"id": 0, "kwh": 1}), json!({"id": 0, "energy": 1})]).await;
    cluster.restart(0);
    await_text(&cluster, STATE, "failed the record at offset 103 of partition 0 seems").await;
    assert_eq!(answer(&cluster, "FLUSH; SELECT count(*), sum(kwh) FROM t").await, ["103 103"]);
    run(&cluster, &["ALTER TABLE t RENAME kwh TO energy", "ALTER SOURCE s ACCEPT"]).await;
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "SELECT count(*), sum(energy) FROM t").await, ["104 104"]);
}
