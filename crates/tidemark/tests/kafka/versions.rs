//! A source follows the versions of an Avro schema, and loses no field that one renames.

use axum::extract::Path;
use axum::routing::get;
use axum::{Json, Router};
use serde_json::{Value, json};

use crate::broker::{BROKER, Topic};
use crate::*;

const TABLE: &str = "CREATE TABLE t (id int, kwh int, volts int)";
const SUMS: &str = "FLUSH; SELECT count(*), count(kwh), count(volts) FROM t";

/// A topic and its registry, whose schemas have the ids from 1 on.
struct Producer {
    topic: Topic,
    schemas: Vec<Value>,
    source: String,
}

/// Reads `name field field=alias`, where each field is an `int`.
fn schema(words: &str) -> Value {
    let named = |word: &str| {
        let names = Vec::from_iter(word.split('='));
        json!({"name": names[0], "aliases": names[1..], "type": "int"})
    };
    let mut all = words.split(' ').map(named);
    let mut record = all.next().unwrap();
    (record["type"], record["fields"]) = ("record".into(), all.collect());
    record
}

/// Starts a registry whose schemas have the ids from 1 on, and gives a source's options for it.
pub async fn registry(known: Vec<Value>) -> String {
    let by_id = async move |Path(id): Path<usize>| {
        let schema = known.get(id - 1).ok_or(axum::http::StatusCode::FORBIDDEN);
        schema.map(|it| Json(json!({"schema": it.to_string()})))
    };
    let routes = Router::new()
        .route("/schemas/types", get(Json(["AVRO"])))
        .route("/schemas/ids/{id}", get(by_id));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let options =
        format!("format = 'avro', registry = 'http://{}'", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, routes).into_future());
    options
}

impl Producer {
    async fn new(partitions: i32, schemas: &[&str]) -> Self {
        let schemas = Vec::from_iter(schemas.iter().map(|it| schema(it)));
        let options = registry(schemas.clone()).await;
        let topic = Topic::new(partitions).await;
        Self { source: topic.source(&options), topic, schemas }
    }

    /// A record for each of these schemas, with 1 in every field.
    async fn send(&self, partition: i32, ids: &[u8]) {
        let record = |&id: &u8| {
            let fields = self.schemas[usize::from(id) - 1]["fields"].as_array().unwrap().len();
            self.topic.record([vec![0, 0, 0, 0, id], vec![2; fields]].concat()).partition(partition)
        };
        self.topic.send(ids.iter().map(record)).await
    }
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_field_that_a_schema_renames_stops_the_source_just_before_it() {
    let (_broker, mut cluster) = (BROKER.read().await, one_node().await);
    let schemas = ["a id kwh", "b id volts", "a id energy", "c=b id tension"];
    let producer = Producer::new(1, &schemas).await;
    producer.send(0, &[1, 2]).await;
    run(&cluster, &[TABLE, &producer.source]).await;
    catch_up(&cluster).await;
    run(&cluster, &["ALTER TABLE t ALTER kwh TYPE bigint, DROP id"]).await;
    cluster.kill(&[0]).await;
    producer.send(0, &[3, 1, 2, 4, 3]).await;
    cluster.restart(0);
    for (offset, old, new, count) in [(2, "kwh", "energy", "2"), (5, "volts", "tension", "5")] {
        let error = format!("failed the producer seems to have renamed a field at offset {offset}");
        await_text(&cluster, STATE, &error).await;
        await_text(&cluster, STATE, &format!("no column takes its new {new}.")).await;
        assert_eq!(answer(&cluster, "FLUSH; SELECT count(*) FROM t").await, [count]);
        run(&cluster, &[&format!("ALTER TABLE t RENAME {old} TO {new}"), "ALTER SOURCE s ACCEPT"])
            .await;
    }
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "SELECT sum(energy), sum(tension) FROM t").await, ["4 3"]);
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_schema_stops_a_source_once_whichever_partitions_have_it() {
    let (_broker, cluster) = (BROKER.read().await, Cluster::start(&[]).await);
    let producer = Producer::new(3, &["a id kwh", "a id note"]).await;
    producer.send(0, &[1]).await;
    run(&cluster, &[TABLE, &producer.source]).await;
    catch_up(&cluster).await;
    producer.send(1, &[2]).await;
    await_text(&cluster, STATE, "renamed a field at offset 0 of partition 1").await;
    assert_eq!(answer(&cluster, SUMS).await, ["1 1 0"]);
    run(&cluster, &["ALTER SOURCE s ACCEPT"]).await;
    for partition in 0..3 {
        producer.send(partition, &[2, 1, 2]).await;
    }
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, SUMS).await, ["11 4 0"]);
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn other_changes_of_a_schema_stop_nothing_and_an_alias_keeps_a_column() {
    let (_broker, cluster) = (BROKER.read().await, one_node().await);
    for (schemas, ids, sums) in [
        // Fields come and go, one at a time.
        (
            &["a id kwh", "a id kwh note", "a id note", "a id note more"][..],
            &[1, 2, 1, 2, 3, 4][..],
            "6 4 0",
        ),
        (&["a id kwh", "b id error"], &[1, 2, 1, 2], "4 2 0"),
        (&["a id kwh note", "a id kwh remark"], &[1, 2, 1], "3 3 0"),
        (&["a id kwh", "a id volts"], &[1, 2, 1], "3 2 1"),
        (&["a id kwh", "a id KWH note"], &[1, 2], "2 2 0"),
        (&["a id kwh", "a id energy=other=kwh"], &[2, 1, 2], "3 3 0"),
        // An alias takes no column from another field, and no field from its own.
        (&["a id old=kwh kwh", "a id volts=kwh"], &[1, 2], "2 1 1"),
        (&["a id x=kwh y=kwh"], &[1], "1 1 0"),
    ] {
        let producer = Producer::new(1, schemas).await;
        producer.send(0, ids).await;
        run(&cluster, &[TABLE, &producer.source]).await;
        catch_up(&cluster).await;
        assert_eq!(answer(&cluster, SUMS).await, [sums], "{schemas:?}");
        run(&cluster, &["DROP TABLE t CASCADE"]).await;
    }
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_schema_that_drops_the_alias_by_which_a_field_filled_a_column_stops_the_source() {
    let (_broker, cluster) = (BROKER.read().await, one_node().await);
    for (last, name) in [("a id energy", "energy"), ("a id work=energy", "work")] {
        let producer = Producer::new(1, &["a id kwh", "a id energy=kwh", last]).await;
        producer.send(0, &[1, 2, 3, 2, 1]).await;
        run(&cluster, &[TABLE, &producer.source]).await;
        await_text(&cluster, STATE, "renamed a field at offset 2").await;
        run(&cluster, &[&format!("ALTER TABLE t RENAME kwh TO {name}"), "ALTER SOURCE s ACCEPT"])
            .await;
        catch_up(&cluster).await;
        assert_eq!(answer(&cluster, &format!("SELECT sum({name}) FROM t")).await, ["5"]);
        run(&cluster, &["DROP TABLE t CASCADE"]).await;
    }
}
