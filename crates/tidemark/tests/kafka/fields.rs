//! Fields keep their columns, whatever is altered or renamed.

use serde_json::{Value, json};

use crate::broker::{BROKER, Topic};
use crate::events::{EVENTS, typed};
use crate::*;

async fn send(topic: &Topic, records: impl IntoIterator<Item = Value>) {
    topic.send(records.into_iter().map(|it| topic.record(typed(&it)))).await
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
async fn optional_and_unneeded_fields_are_taken_however_rare() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (one_node().await, Topic::new(1).await);
    send(&topic, (0..150).map(|id| json!({"id": id, "kwh": 1}))).await;
    send(&topic, [json!({"id": 150, "error": "no signal"}), json!({"kwh": 1})]).await;
    let table = "CREATE TABLE t (id int NOT NULL, kwh int)";
    run(&cluster, &[table, &topic.source("format = 'json'")]).await;
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "SELECT count(*), sum(kwh) FROM t").await, ["151 150"]);
    assert_eq!(answer(&cluster, "SELECT kafka_offset FROM s_rejects").await, ["151"]);
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_column_that_the_origin_renames_stops_a_source_and_one_that_comes_or_goes_does_not() {
    let _broker = BROKER.read().await;
    let (mut cluster, topic) = (one_node().await, Topic::new(1).await);
    let table = "CREATE TABLE t (id int PRIMARY KEY, kwh int DEFAULT 0, volts int)";
    run(&cluster, &[table, &topic.source(EVENTS)]).await;
    let event = |row| json!({"op": "c", "after": row});
    let rows = [
        json!({"id": 1, "volts": 1}),
        json!({"id": 2, "volts": 1, "kwh": 1, "note": ""}),
        json!({"id": 3, "kwh": 1, "note": ""}),
    ];
    send(&topic, rows.map(event)).await;
    send(&topic, [json!({"op": "d", "before": {"id": 1, "other": 0}})]).await;
    catch_up(&cluster).await;
    run(&cluster, &["ALTER TABLE t ADD amps int, DROP volts, ALTER kwh TYPE bigint"]).await;
    cluster.kill(&[0]).await;
    send(&topic, [event(json!({"id": 3, "energy": 5, "note": ""}))]).await;
    cluster.restart(0);
    await_text(&cluster, STATE, "failed the origin seems to have renamed a column at offset 4")
        .await;
    assert_eq!(answer(&cluster, "FLUSH; SELECT count(*), sum(kwh) FROM t").await, ["2 2"]);
    run(&cluster, &["ALTER TABLE t RENAME kwh TO energy", "ALTER SOURCE s ACCEPT"]).await;
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "SELECT count(*), sum(energy) FROM t").await, ["2 6"]);
    run(&cluster, &["ALTER TABLE t DROP energy"]).await;
    send(&topic, [event(json!({"id": 4, "energy": 5, "note": ""}))]).await;
    catch_up(&cluster).await;
}
