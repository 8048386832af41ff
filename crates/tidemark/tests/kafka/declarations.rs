//! A source checks its records against what it has declared, and goes on once that is mended.

use serde_json::{Value, json};

use crate::broker::{BROKER, Topic};
use crate::events::{MARK, typed};
use crate::*;

const DEBEZIUM: &str = "format = 'json', envelope = 'debezium'";
const FLATTENED: &str = "format = 'json', envelope = 'flattened'";

fn event(op: &str, before: Value, after: Value) -> String {
    typed(&json!({"op": op, "before": before, "after": after}))
}

/// Waits for a stop, and checks the table there and after the remedy, which must lose no record.
async fn mend(cluster: &Cluster, error: &str, remedy: &str, [before, after]: [&[&str]; 2]) {
    await_text(cluster, STATE, error).await;
    assert_eq!(answer(cluster, "FLUSH; TABLE t ORDER BY 1").await, before);
    run(cluster, &[&format!("ALTER SOURCE s SET ({remedy})"), "ALTER SOURCE s ACCEPT"]).await;
    catch_up(cluster).await;
    assert_eq!(answer(cluster, "TABLE t ORDER BY 1").await, after);
    assert_eq!(answer(cluster, "SELECT count(*) FROM s_rejects").await, ["0"]);
    run(cluster, &["DROP TABLE t CASCADE"]).await;
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn an_event_that_may_not_tell_its_rows_key_stops_the_source() {
    let (_broker, cluster) = (BROKER.read().await, one_node().await);
    let row = |id: i32, meter: i32| json!({"id": id, "meter": meter});
    // The origin has logged only `id`, and 5 is its default for `meter`.
    let unlogged = [
        event("d", row(2, 0), Value::Null),
        event("d", row(2, 5), Value::Null),
        event("u", Value::Null, row(2, 21)),
    ];
    let tables = ["meter int PRIMARY KEY", "meter int, id int, PRIMARY KEY (id, meter)"];
    for (columns, last) in itertools::iproduct!(tables, unlogged) {
        let topic = Topic::new(1).await;
        let created = |id, meter| (id, event("c", Value::Null, row(id, meter)));
        let record = |(id, it): (i32, String)| topic.record(it).key(json!({"id": id}).to_string());
        topic.send([created(1, 0), created(2, 20), (2, last)].map(record)).await;
        run(&cluster, &[&format!("CREATE TABLE t ({columns})"), &topic.source(DEBEZIUM)]).await;
        let error = "offset 2 of partition 0 cannot be applied: the record's key does not name";
        await_text(&cluster, STATE, error).await;
        assert_eq!(answer(&cluster, "FLUSH; SELECT meter FROM t ORDER BY 1").await, ["0", "20"]);
        let refused = refusal(&cluster, "ALTER SOURCE s SET (origin_key = 'id')").await;
        assert!(refused.contains("replica_identity = 'full'"), "{refused}");
        run(&cluster, &["DROP TABLE t CASCADE"]).await;
    }
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_declared_key_or_identity_lets_such_events_pass() {
    let (_broker, cluster) = (BROKER.read().await, one_node().await);
    let row = |id: i32, meter: i32| json!({"id": id, "meter": meter});
    for (key, remedy) in [("id", "origin_key = 'id'"), ("meter", "replica_identity = 'full'")] {
        // The topic's key is a tenant's number, which must delete no row. Each delete comes twice.
        let topic = Topic::new(1).await;
        let record = |it: String| topic.record(it).key("1");
        let created = [1, 2, 3].map(|id| event("c", Value::Null, row(id, id)));
        topic.send(created.into_iter().chain([event("u", row(3, 3), row(3, 4))]).map(record)).await;
        for _ in 0..2 {
            topic.send([event("d", row(2, 2), Value::Null), "null".into()].map(record)).await;
        }
        let table = format!("CREATE TABLE t (id int, meter int, PRIMARY KEY ({key}))");
        run(&cluster, &[&table, &topic.source(DEBEZIUM)]).await;
        mend(&cluster, "at offset 3", remedy, [&["1 1", "2 2", "3 3"], &["1 1", "3 4"]]).await;
    }
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn an_update_without_its_old_row_refutes_a_full_identity() {
    let (_broker, cluster, topic) = (BROKER.read().await, one_node().await, Topic::new(1).await);
    topic.send([topic.record(event("u", Value::Null, json!({"meter": 1})))]).await;
    let source = topic.source(&format!("{DEBEZIUM}, replica_identity = 'full'"));
    run(&cluster, &["CREATE TABLE t (meter int PRIMARY KEY)", &source]).await;
    await_text(&cluster, STATE, "the update lacks its old row").await;
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn events_without_a_schema_stop_the_source_until_it_is_given_one() {
    let (_broker, cluster) = (BROKER.read().await, one_node().await);
    let decimal = "org.apache.kafka.connect.data.Decimal";
    let row = json!({"field": "after", "fields": [
        {"field": "ts", "type": "int64", "name": "io.debezium.time.Timestamp"},
        {"field": "kwh", "type": "bytes", "name": decimal, "parameters": {"scale": "3"}},
    ]});
    let key = |hour: i64| json!({"ts": 1_801_396_800_000 + hour * 3_600_000});
    for (options, schema) in [(DEBEZIUM, json!({"fields": [row]})), (FLATTENED, row)] {
        let topic = Topic::new(1).await;
        let record = |hour| {
            let row = json!({"ts": key(hour)["ts"], "kwh": "1334"});
            let value = if options == DEBEZIUM { json!({"op": "c", "after": row}) } else { row };
            topic.record(value.to_string()).key(key(hour).to_string())
        };
        topic.send([record(0), record(1), topic.record("null").key(key(1).to_string())]).await;
        let table = "CREATE TABLE t (ts timestamptz PRIMARY KEY, kwh numeric(12,3))";
        let source = topic.source(&format!("{options}, time_zone = 'Europe/Oslo'"));
        run(&cluster, &[table, &source]).await;
        let rows = [&[][..], &["2027-01-31 11:00:00+00 -2654.728"]];
        mend(&cluster, "schemas.enable=true", &format!("schema = '{schema}'"), rows).await;
    }
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_source_without_an_envelope_stops_where_debeziums_meaning_would_differ() {
    let (_broker, cluster) = (BROKER.read().await, one_node().await);
    for (of, more, plain) in [
        ("timestamp", json!({"v": 1_801_396_800_000_i64}), "2 1970-01-21 20:23:16.8"),
        ("jsonb", json!({"v": "[1]"}), "2 \"[1]\""),
        ("numeric(12,3)", json!({"v": "1334"}), "2 1334.000"),
        ("text", json!({"v": MARK}), &format!("2 {MARK}")),
        ("int", json!({"v": 0, "__deleted": "true"}), "2 0"),
    ] {
        let (topic, mut row) = (Topic::new(1).await, more);
        row["id"] = 2.into();
        topic.send([json!({"id": 1}), row].map(|it| topic.record(it.to_string()))).await;
        let table = format!("CREATE TABLE t (id int PRIMARY KEY, v {of})");
        run(&cluster, &[&table, &topic.source("format = 'json', time_unit = 'us'")]).await;
        mend(&cluster, "at offset 1", "envelope = 'none'", [&["1 NULL"], &["1 NULL", plain]]).await;
    }
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_tombstone_that_may_mean_another_hour_deletes_nothing() {
    let (_broker, cluster, topic) = (BROKER.read().await, one_node().await, Topic::new(1).await);
    let ts = json!({"field": "ts", "type": "int64", "name": "io.debezium.time.MicroTimestamp"});
    let schema = json!({"type": "struct", "fields": [ts]});
    let key = |n: i64| json!({"ts": 1_801_396_800_000_000 + n * 3_600_000_000});
    let row = |n| {
        let value = json!({"schema": schema, "payload": key(n)});
        topic.record(value.to_string()).key(key(n).to_string())
    };
    topic.send((0..3).map(row).chain([topic.record("null").key(key(1).to_string())])).await;
    let source = topic.source("format = 'json', time_unit = 'us', time_zone = 'Europe/Oslo'");
    run(&cluster, &["CREATE TABLE t (ts timestamptz PRIMARY KEY)", &source]).await;
    await_text(&cluster, STATE, "a number for a local time").await;
    run(&cluster, &["ALTER SOURCE s SET (envelope = 'flattened')", "ALTER SOURCE s ACCEPT"]).await;
    let hours = [11, 12, 13].map(|hour| format!("2027-01-31 {hour}:00:00+00"));
    let [a, b, c] = hours.each_ref().map(|it| &**it);
    mend(&cluster, "key.converter", &format!("schema = '{schema}'"), [&[a, b, c], &[a, c]]).await;
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_printed_tombstone_passes_only_after_its_own_delete() {
    let (_broker, cluster) = (BROKER.read().await, one_node().await);
    let wrapped = |id: &str, op| json!({"op": op, "before": {"id": id}, "after": {"id": id}});
    let flat = |id: &str, op| json!({"id": id, "__deleted": (op == "d").to_string()});
    let forms: [fn(&str, &'static str) -> Value; 2] = [wrapped, flat];
    for (options, form) in [DEBEZIUM, FLATTENED].into_iter().zip(forms) {
        let topic = Topic::new(1).await;
        let record = |(id, op): (_, Option<_>)| {
            let value = op.map_or("null".into(), |op| typed(&form(id, op)));
            topic.record(value).key(format!("Struct{{id={id}}}"))
        };
        let source = topic.source(&format!("{options}, origin_key = 'id'"));
        run(&cluster, &["CREATE TABLE t (id text PRIMARY KEY)", &source]).await;
        topic.send([("a", Some("c")), ("b", Some("c")), ("a", Some("d"))].map(record)).await;
        catch_up(&cluster).await;
        // A new reader knows that delete by what was saved with the offset.
        run(&cluster, &["ALTER SOURCE s SET (time_unit = 's')"]).await;
        // Compaction has taken the delete of b.
        topic.send([("a", None), ("b", None)].map(record)).await;
        await_text(&cluster, STATE, "failed the change event at offset 4").await;
        let sql = "FLUSH; SELECT id, (SELECT count(*) FROM s_rejects) FROM t";
        assert_eq!(answer(&cluster, sql).await, ["b 0"]);
        run(&cluster, &["DROP TABLE t CASCADE"]).await;
    }
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn the_schema_of_an_avro_key_is_needed_only_if_no_key_is_declared() {
    let (_broker, cluster) = (BROKER.read().await, one_node().await);
    let schema = |more: Option<(&str, &str)>| {
        let fields = [("id", "int")].into_iter().chain(more);
        let fields = Vec::from_iter(fields.map(|it| json!({"name": it.0, "type": it.1})));
        json!({"name": "r", "type": "record", "fields": fields})
    };
    let options = versions::registry([None, Some(("__deleted", "boolean"))].map(schema).into());
    let options = options.await + ", envelope = 'flattened'";
    // The registry fails if it is asked for the schema 9.
    for (key_schema, more) in [(1, ""), (9, ", origin_key = 'id'")] {
        let topic = Topic::new(1).await;
        let row = |(id, is_gone): (u8, u8)| {
            let key = vec![0, 0, 0, 0, key_schema, 2 * id];
            topic.record(vec![0, 0, 0, 0, 2, 2 * id, is_gone]).key(key)
        };
        topic.send([(1, 0), (0, 0), (0, 1)].map(row)).await;
        let source = topic.source(&format!("{options}{more}"));
        run(&cluster, &["CREATE TABLE t (id int PRIMARY KEY)", &source]).await;
        catch_up(&cluster).await;
        assert_eq!(answer(&cluster, "TABLE t").await, ["1"]);
        run(&cluster, &["DROP TABLE t CASCADE"]).await;
    }
}
