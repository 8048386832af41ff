//! Each format, from a topic to a table and its rejects.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};

use axum::http::{HeaderMap, StatusCode, Uri};
use axum::{Json, Router};
use krafka::Record;
use serde_json::json;

use crate::broker::{BROKER, Topic};
use crate::events::{EVENTS, typed};
use crate::*;

#[tokio::test]
#[ignore = "needs Kafka"]
async fn json_fills_a_table_and_its_views_and_a_bad_record_stops_nothing() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (one_node().await, Topic::new(1).await);
    let values: [&[u8]; 4] = [
        br#"{"meterId":1,"ts":1800000000000,"kwh":1.5}"#,
        br#"{"meter_id":1.5}"#,
        b"\xff",
        br#"{"meter_id":2,"kwh":2}"#,
    ];
    topic.send(values.map(|it| topic.record(it))).await;
    let table = "CREATE TABLE t (meter_id int NOT NULL, ts timestamptz, kwh numeric(9,2))";
    let source = topic.source("format = 'json', time_unit = 'ms'");
    run(
        &cluster,
        &[table, "CREATE MATERIALIZED VIEW v AS SELECT sum(kwh), max(ts) FROM t", &source],
    )
    .await;
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "TABLE v").await, ["3.50 2027-01-15 08:00:00+00"]);
    let rejects = "SELECT source, kafka_offset, code, value FROM s_rejects ORDER BY 2";
    assert_eq!(
        answer(&cluster, rejects).await,
        [r#"s 1 22P02 {"meter_id":1.5}"#, r"s 2 22021 \xff"]
    );
    let listed = "SELECT name, state, table_name, offsets FROM system.sources";
    assert_eq!(answer(&cluster, listed).await, ["s running t 0:4"]);
    let is_counted =
        async || (cluster.metric("tidemark_source_rejects_total").await == 2.0).then_some(());
    eventually("the rejects are counted", is_counted).await;
    assert_eq!(cluster.metric("tidemark_source_records_total").await, 4.0);

    run(&cluster, &["TRUNCATE t", "ALTER TABLE t ADD note text"]).await;
    topic.send([topic.record(r#"{"meter_id":3,"note":"new"}"#)]).await;
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "TABLE t").await, ["3 NULL NULL new"]);

    assert!(refusal(&cluster, &source).await.starts_with("42710"));
    assert!(refusal(&cluster, "DROP TABLE s_rejects").await.starts_with("2BP01"));
    let resumed = topic.source("format = 'json', start = '0:3'");
    run(&cluster, &["DROP SOURCE s", "DROP SOURCE IF EXISTS s", &resumed]).await;
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "SELECT meter_id FROM t ORDER BY 1").await, ["2", "3", "3"]);
    run(&cluster, &["DROP TABLE t CASCADE"]).await;
    assert!(answer(&cluster, listed).await.is_empty());
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn csv_keeps_its_columns_and_its_creators_zone() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (one_node().await, Topic::new(1).await);
    topic.send([topic.record("0;")]).await;
    let source = topic.source("format = 'csv', delimiter = ';', start = 'latest'");
    let table = "CREATE TABLE t (n int, ts timestamptz)";
    run(&cluster, &[table, "SET timezone = 'Europe/Oslo'", &source, "ALTER TABLE t ADD x int"])
        .await;
    topic.send([topic.record("1;2027-01-08 12:00\r\n")]).await;
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "TABLE t").await, ["1 2027-01-08 11:00:00+00 NULL"]);
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn change_events_keep_a_keyed_table_in_step() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (one_node().await, Topic::new(3).await);
    let table = "CREATE TABLE t (id int PRIMARY KEY, n numeric NOT NULL, note text NOT NULL)";
    let view = "CREATE MATERIALIZED VIEW v AS SELECT id, sum(n) FROM t GROUP BY 1";
    run(&cluster, &[table, view, &topic.source(EVENTS)]).await;
    let (mut random, mut model) = (fastrand::Rng::with_seed(1), std::collections::BTreeMap::new());
    for _ in 0..4 {
        let event = |n| {
            let id = random.i32(0..40);
            let record = match random.u8(0..4) {
                0 => topic.record(typed(&json!({"op": "d", "before": {"id": id}}))),
                1 => Record::tombstone(&topic.name, json!({"id": id}).to_string()),
                _ => {
                    model.insert(id, n);
                    let event = json!({"op": "u", "after": {"id": id, "n": n, "note": ""}});
                    return topic.record(typed(&event)).partition(id % 3);
                }
            };
            model.remove(&id);
            record.partition(id % 3)
        };
        topic.send((0..200).map(event)).await;
        catch_up(&cluster).await;
        let expected = Vec::from_iter(model.iter().map(|(id, n)| format!("{id} {n}")));
        assert_eq!(answer(&cluster, "SELECT id, n FROM t ORDER BY 1").await, expected);
        assert_eq!(answer(&cluster, "SELECT * FROM v ORDER BY 1").await, expected);
    }
}

/// A schema registry that wants a login, and fails while `is_down`. At first it denies schema 3.
async fn registry(is_down: Arc<AtomicBool>) -> String {
    let denials = Arc::new(AtomicU32::new(0));
    let reply = async move |uri: Uri, headers: HeaderMap| {
        let record = |fields| json!({"type": "record", "name": "R", "fields": fields}).to_string();
        let n = json!({"name": "n", "type": "long"});
        let body = match uri.path() {
            _ if headers.get("authorization").is_none_or(|it| it != "Basic dTpw") => {
                return (StatusCode::UNAUTHORIZED, Json(json!({})));
            }
            _ if is_down.load(SeqCst) => return (StatusCode::NOT_FOUND, Json(json!({}))),
            "/schemas/types" => json!(["AVRO"]),
            "/schemas/ids/1" => json!({"schema": record(json!([n]))}),
            "/schemas/ids/2" => json!({
                "schema": record(json!([{"name": "phase", "type": ["null", "grid.Phase"]}, n])),
                "references": [{"name": "grid.Phase", "subject": "phase", "version": 3}],
            }),
            "/schemas/ids/3" if denials.fetch_add(1, SeqCst) >= 3 => {
                json!({"schema": record(json!([n]))})
            }
            "/schemas/ids/4" => json!({"schemaType": "PROTOBUF", "schema": ""}),
            "/subjects/phase/versions/3" => {
                json!({"schema": r#"{"type": "enum", "name": "grid.Phase", "symbols": ["A", "B"]}"#})
            }
            _ => return (StatusCode::NOT_FOUND, Json(json!({"error_code": 40403}))),
        };
        (StatusCode::OK, Json(body))
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().fallback(reply)).into_future());
    url
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn avro_follows_new_schemas_and_waits_for_a_registry_that_is_away() {
    let (_broker, is_down) = (BROKER.read().await, Arc::new(AtomicBool::new(false)));
    let (cluster, topic) = (one_node().await, Topic::new(1).await);
    let options = format!("format = 'avro', registry = '{}'", registry(is_down.clone()).await);
    run(&cluster, &["CREATE TABLE t (n int, phase text)"]).await;
    assert!(refusal(&cluster, &topic.source(&options)).await.contains("401 Unauthorized"));
    let source = topic.source(&format!("{options}, registry_user = 'u', registry_password = 'p'"));
    run(&cluster, &[&source]).await;
    is_down.store(true, SeqCst);
    let values: [&[u8]; 3] =
        [b"\0\0\0\0\x01\x02", b"\0\0\0\0\x07\x02", b"\0\0\0\0\x02\x02\x02\x04"];
    topic.send(values.map(|it| topic.record(it))).await;
    let listed = "SELECT state, lag_records, error FROM system.sources";
    await_text(&cluster, listed, "failed 3 the schema registry").await;
    is_down.store(false, SeqCst);
    await_text(&cluster, listed, "failed 3 the schema registry denies having the schema 7").await;
    run(&cluster, &["ALTER SOURCE s ACCEPT"]).await;
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "SELECT * FROM t ORDER BY 1").await, ["1 NULL", "2 B"]);
    assert_eq!(
        answer(&cluster, "SELECT error FROM s_rejects").await,
        ["the registry has no Avro schema 7"]
    );
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_source_follows_its_table_and_obeys_defaults_and_checks() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (one_node().await, Topic::new(1).await);
    let table = "CREATE TABLE t (id int, kwh smallint NOT NULL, junk text NOT NULL)";
    run(&cluster, &[table, &topic.source("format = 'json'")]).await;
    topic.send([topic.record(r#"{"id":1,"kwh":1,"junk":""}"#)]).await;
    catch_up(&cluster).await;
    let alter =
        "ALTER TABLE t DROP junk, ALTER kwh TYPE int, ADD CHECK (kwh > 0), ADD n int DEFAULT 7";
    run(&cluster, &[alter, "ALTER TABLE t RENAME id TO meter"]).await;
    let values =
        [r#"{"id":2,"kwh":99999}"#, r#"{"id":3,"kwh":0}"#, r#"{"meter":4,"kwh":1,"n":null}"#];
    topic.send(values.map(|it| topic.record(it))).await;
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "TABLE t ORDER BY 1").await, ["1 1 7", "2 99999 7", "4 1 NULL"]);
    assert_eq!(answer(&cluster, "SELECT code FROM s_rejects").await, ["23514"]);
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn avro_waits_for_a_registry_that_is_behind() {
    let _broker = BROKER.read().await;
    let (cluster, topic, url) =
        (one_node().await, Topic::new(1).await, registry(Arc::default()).await);
    let options = format!(
        "format = 'avro', registry = '{url}', registry_user = 'u', registry_password = 'p'"
    );
    topic.send([topic.record(b"\0\0\0\0\x03\x02")]).await;
    run(&cluster, &["CREATE TABLE t (n int)", &topic.source(&options)]).await;
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "TABLE t").await, ["1"]);
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_tombstone_removes_just_its_own_row() {
    let _broker = BROKER.read().await;
    let (cluster, texts, pairs) = (one_node().await, Topic::new(1).await, Topic::new(1).await);
    let tombstone =
        |topic: &Topic, key: &str| Record::tombstone(&topic.name, key.to_owned()).partition(0);
    let ids = ["{3F25-04E0}", "", r#""north""#, "north", "south"];
    texts.send(ids.map(|id| texts.record(json!({"id": id}).to_string()))).await;
    texts.send([ids[0], ids[1], ids[2], r#""south""#].map(|key| tombstone(&texts, key))).await;
    pairs
        .send([pairs.record("1,2"), pairs.record("1,3"), tombstone(&pairs, r#"{"a":1,"b":2}"#)])
        .await;
    let tables =
        "CREATE TABLE t (id text PRIMARY KEY); CREATE TABLE p (a int, b int, PRIMARY KEY (a, b))";
    let csv = pairs.source("format = 'csv'").replace("s INTO t", "p INTO p");
    run(&cluster, &[tables, &texts.source("format = 'json'"), &csv]).await;
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "SELECT * FROM t, p").await, ["north 1 3"]);
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn avro_waits_for_no_schema_of_another_kind_and_not_for_ever_for_an_unlikely_id() {
    let _broker = BROKER.read().await;
    let (cluster, topic, url) =
        (one_node().await, Topic::new(1).await, registry(Arc::default()).await);
    let options = format!(
        "format = 'avro', registry = '{url}', registry_user = 'u', registry_password = 'p'"
    );
    topic
        .send([b"\0\0\0\0\x04\x02", b"\0junk!", b"\0\0\0\0\x01\x02"].map(|it| topic.record(it)))
        .await;
    run(&cluster, &["CREATE TABLE t (n int)", &topic.source(&options)]).await;
    catch_up(&cluster).await;
    assert_eq!(
        answer(&cluster, "SELECT n, kafka_offset FROM t, s_rejects ORDER BY 2").await,
        ["1 0", "1 1"]
    );
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_key_in_quotes_means_what_it_did_in_earlier_records() {
    let _broker = BROKER.read().await;
    let (mut cluster, topic) = (one_node().await, Topic::new(2).await);
    // One producer sends its keys as they are, and one as JSON.
    let key = |partition, id: &str| if partition == 0 { id.into() } else { json!(id).to_string() };
    let row = |(at, id)| topic.record(json!({"id": id}).to_string()).key(key(at, id)).partition(at);
    let tombstone = |(at, id)| Record::tombstone(&topic.name, key(at, id)).partition(at);
    let ids = [(0, r#""north""#), (0, "north"), (1, r#""south""#), (1, "south")];
    topic.send(ids.map(row).into_iter().chain([ids[0], ids[0], ids[3]].map(tombstone))).await;
    run(&cluster, &["CREATE TABLE t (id text PRIMARY KEY)", &topic.source("format = 'json'")])
        .await;
    catch_up(&cluster).await;
    cluster.kill(&[0]).await;
    topic.send([ids[0], ids[3]].map(tombstone)).await;
    cluster.restart(0);
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "TABLE t ORDER BY 1").await, [r#""south""#, "north"]);
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_key_in_binary_is_not_taken_for_its_digits() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (one_node().await, Topic::new(2).await);
    // One producer sends its keys in binary, and one as text.
    let key =
        |at, id: i32| if at == 0 { id.to_be_bytes().to_vec() } else { id.to_string().into_bytes() };
    let row = |(at, id)| topic.record(json!({"id": id}).to_string()).key(key(at, id)).partition(at);
    let tombstone = |(at, id)| Record::tombstone(&topic.name, key(at, id)).partition(at);
    let ids = [(0, 1234), (0, i32::from_be_bytes(*b"1234")), (1, 5678)];
    topic.send(ids.map(row).into_iter().chain([ids[1], ids[2]].map(tombstone))).await;
    run(&cluster, &["CREATE TABLE t (id int PRIMARY KEY)", &topic.source("format = 'json'")]).await;
    catch_up(&cluster).await;
    // No integer in binary has three bytes.
    let as_text = Record::tombstone(&topic.name, "123".to_owned()).partition(0);
    topic.send([tombstone(ids[1]), row((0, 123)), as_text]).await;
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "TABLE t ORDER BY 1").await, ["1234", "825373492"]);
    assert_eq!(answer(&cluster, "SELECT kafka_offset FROM s_rejects ORDER BY 1").await, ["2", "3"]);
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_key_that_connect_has_printed_is_not_taken_for_a_text() {
    let (_broker, cluster, topic) = (BROKER.read().await, one_node().await, Topic::new(1).await);
    let row = |key, id| topic.record(json!({"id": id}).to_string()).key(key);
    let tombstone = |key| topic.record("null").key(key);
    let (own, printed) = ("Struct{id=own}", "Struct{id=a}");
    topic.send([row(own, own), tombstone(own), row("four", "four")]).await;
    topic.send([row(printed, "a"), tombstone(printed), tombstone("four")]).await;
    run(&cluster, &["CREATE TABLE t (id text PRIMARY KEY)", &topic.source("format = 'json'")])
        .await;
    catch_up(&cluster).await;
    let sql = "SELECT id, kafka_offset, error LIKE '%StringConverter%' FROM t, s_rejects";
    assert_eq!(answer(&cluster, sql).await, ["a 4 t"]);
}
