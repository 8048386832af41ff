//! Each of Debezium's change events is applied, or stops its source.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::broker::{BROKER, Topic};
use crate::*;

/// For records without keys, whose origin has the key `id`.
pub const EVENTS: &str = "format = 'json', envelope = 'debezium', origin_key = 'id'";
pub const FLATTENED: &str = "format = 'json', envelope = 'flattened', origin_key = 'id'";

/// With a schema, which says only that the field `curve` is an array.
pub fn typed(payload: &Value) -> String {
    let curve = json!({"field": "curve", "type": "array"});
    let fields = json!([curve, {"field": "after", "fields": [curve]}]);
    json!({"schema": {"type": "struct", "fields": fields}, "payload": payload}).to_string()
}

async fn send(topic: &Topic, events: &[Value]) {
    topic.send(events.iter().map(|it| topic.record(typed(it)))).await
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn an_event_that_cannot_be_applied_stops_the_source_just_before_it() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (one_node().await, Topic::new(1).await);
    let (row, truncated) = (|id| json!({"op": "c", "after": {"id": id}}), || json!({"op": "t"}));
    let events = [
        row(1),
        json!("no event"),
        row(-1),
        row(2),
        row(-2),
        truncated(),
        row(3),
        truncated(),
        row(4),
    ];
    send(&topic, &events).await;
    let source = topic.source(EVENTS);
    run(&cluster, &["CREATE TABLE t (id int PRIMARY KEY CHECK (id > 0))", &source]).await;
    for (error, rows, remedy) in [
        ("the change event at offset 2 of partition 0 cannot be applied", &["1"][..], "FLUSH"),
        ("the origin was truncated at offset 5", &["1", "2"], "TRUNCATE t"),
        ("the origin was truncated at offset 7", &["3"], "TRUNCATE t"),
    ] {
        await_text(&cluster, STATE, &format!("failed {error}")).await;
        assert_eq!(answer(&cluster, "FLUSH; TABLE t ORDER BY 1").await, rows);
        run(&cluster, &[remedy, "ALTER SOURCE s ACCEPT"]).await;
    }
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "TABLE t").await, ["4"]);
    let rejects = "SELECT kafka_offset FROM s_rejects ORDER BY 1";
    assert_eq!(answer(&cluster, rejects).await, ["1", "2", "4", "5", "7"]);
    send(&topic, &[row(-3)]).await;
    await_text(&cluster, STATE, "failed the change event at offset 9").await;
}

pub const MARK: &str = "__debezium_unavailable_value";

#[tokio::test]
#[ignore = "needs Kafka"]
async fn an_update_keeps_each_long_value_that_it_lacks() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (Cluster::start(&[]).await, Topic::new(1).await);
    let (base64, id) =
        ("X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11");
    let table = "CREATE TABLE t (id int PRIMARY KEY, n int, long text NOT NULL, bytes text, \
                 tags text[], numbers bigint[], ids uuid[], pairs jsonb, body jsonb)";
    run(&cluster, &[table, &topic.source(EVENTS)]).await;
    let created = |key: i32| {
        json!({"op": "c", "after": {
            "id": key, "n": 0, "long": format!("{key:02}").repeat(200_000), "bytes": "YQ==",
            "tags": ["a"], "numbers": [1], "ids": [id], "pairs": "{}", "body": "[2]",
        }})
    };
    let updated = |key, n| {
        json!({"op": "u", "after": {
            "id": key, "n": n, "long": MARK, "bytes": base64, "tags": [MARK], "body": MARK,
            "numbers": MARK.as_bytes(), "ids": ["b68a35a7-17ad-35b3-af2a-ae46edb4545a"],
            "pairs": json!({MARK: MARK}).to_string(), "added": MARK,
        }})
    };
    // First the rows are in the same write, and then they are stored and too long for one.
    send(&topic, &Vec::from_iter((0..30).flat_map(|key| [created(key), updated(key, 1)]))).await;
    catch_up(&cluster).await;
    run(&cluster, &["ALTER TABLE t ADD added text DEFAULT 'old'"]).await;
    send(&topic, &Vec::from_iter((0..60).map(|n| updated(n % 30, 2 + n / 30)))).await;
    catch_up(&cluster).await;
    let sql = "SELECT n, long = repeat(lpad(id::text, 2, '0'), 200000), bytes, tags, numbers, ids, \
               pairs, body, added FROM t";
    assert_eq!(
        answer(&cluster, sql).await,
        vec![format!("3 t YQ== {{a}} {{1}} {{{id}}} {{}} [2] old"); 30]
    );
    send(&topic, &[json!({"op": "d", "before": {"id": 0}}), updated(0, 4)]).await;
    await_text(&cluster, STATE, "lacks a long value, and no row has it").await;
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_table_with_a_wider_key_equals_its_origin() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (one_node().await, Topic::new(1).await);
    let table = "CREATE TABLE t (id int, site int, note text, PRIMARY KEY (site, id))";
    run(&cluster, &[table, &topic.source(&format!("{EVENTS}, replica_identity = 'full'"))]).await;
    let (mut random, mut origin) = (fastrand::Rng::with_seed(1), BTreeMap::<i32, Value>::new());
    for _ in 0..4 {
        let event = |n: i32| {
            let id = random.i32(0..20);
            let mut after = json!({"id": id, "site": random.i32(0..3), "note": n.to_string()});
            match (origin.insert(id, after.clone()), random.u8(0..3)) {
                (None, _) => json!({"op": "c", "after": after}),
                (Some(before), 0) => {
                    origin.remove(&id);
                    json!({"op": "d", "before": before})
                }
                (Some(before), kind) => {
                    if kind == 1 {
                        origin.get_mut(&id).unwrap()["note"] = before["note"].clone();
                        after["note"] = MARK.into();
                    }
                    json!({"op": "u", "before": before, "after": after})
                }
            }
        };
        send(&topic, &Vec::from_iter((0..100).map(event))).await;
        catch_up(&cluster).await;
        let shown =
            |it: &Value| format!("{} {} {}", it["id"], it["site"], it["note"].as_str().unwrap());
        assert_eq!(
            answer(&cluster, "TABLE t ORDER BY 1").await,
            Vec::from_iter(origin.values().map(shown))
        );
    }
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_kept_value_undoes_no_clients_update() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (one_node().await, Topic::new(1).await);
    let table = "CREATE TABLE t (id int PRIMARY KEY, n int, note text)";
    let source = topic.source(EVENTS);
    run(&cluster, &[table, "INSERT INTO t VALUES (1, 0, '')", &source]).await;
    for n in 1..=40 {
        send(&topic, &[json!({"op": "u", "after": {"id": 1, "n": n, "note": MARK}})]).await;
        run(&cluster, &["UPDATE t SET note = note || 'x'"]).await;
    }
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "SELECT n, length(note) FROM t").await, ["40 40"]);
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn only_accept_ends_a_stop_and_an_expired_row_causes_none() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (one_node().await, Topic::new(1).await);
    let table = "CREATE TABLE t (ts timestamptz PRIMARY KEY, x float8, note text) \
                 WITH (time_column = 'ts', retention = '30000 days')";
    let expired = json!({"op": "u", "after": {"ts": "1900-01-01", "note": MARK}});
    send(&topic, &[expired, json!({"op": "c", "after": {"ts": 1_600_000_000, "x": 2.5}})]).await;
    let huge = r#"{"schema":{},"payload":{"after":{"ts":"2020-01-01","x":1E+400},"op":"u"}}"#;
    topic.send([topic.record(huge)]).await;
    run(&cluster, &[table, &topic.source(&EVENTS.replace("'id'", "'ts'"))]).await;
    let first = "failed the change event at offset 1";
    await_text(&cluster, STATE, first).await;
    run(&cluster, &["ALTER SOURCE s SET (time_unit = 's')"]).await;
    assert!(answer(&cluster, STATE).await[0].starts_with(first));
    run(&cluster, &["ALTER SOURCE s ACCEPT"]).await;
    await_text(&cluster, STATE, "failed the change event at offset 2").await;
    assert_eq!(
        answer(&cluster, "FLUSH; SELECT x, kafka_offset FROM t, s_rejects").await,
        ["2.5 0"]
    );
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn null_for_a_long_array_stops_the_source_unless_the_event_has_the_old_row() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (one_node().await, Topic::new(1).await);
    let row = |id, curve| json!({"id": id, "curve": curve, "note": "x".repeat(9000)});
    let created = |id, length| json!({"op": "c", "after": row(id, json!(vec![0.5; length]))});
    let emptied = |id, before| json!({"op": "u", "before": before, "after": row(id, Value::Null)});
    send(&topic, &[created(1, 3), created(2, 2000), created(3, 2000)]).await;
    let whole = created(2, 2000)["after"].take();
    send(&topic, &[emptied(1, Value::Null), emptied(2, whole), emptied(3, Value::Null)]).await;
    let table = "CREATE TABLE t (id int PRIMARY KEY, curve float8[], note text)";
    run(&cluster, &[table, &topic.source(EVENTS)]).await;
    await_text(&cluster, STATE, "failed the change event at offset 5").await;
    let sql = "FLUSH; SELECT cardinality(curve) FROM t ORDER BY id";
    assert_eq!(answer(&cluster, sql).await, ["NULL", "NULL", "2000"]);
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn null_stops_a_source_for_any_array_that_its_origin_may_have_moved() {
    let (_broker, cluster) = (BROKER.read().await, one_node().await);
    for (of, array, others) in [
        ("float8[]", json!(vec![0.5; 96]), 3),
        ("text[]", json!(vec!["a"; 9000]), 0),
        ("jsonb", json!(vec![0.5; 3000]), 0),
        ("text", json!(vec![0.5; 3000]), 0),
        ("varchar(20000)", json!(vec![0.5; 3000]), 0),
        ("real[]", json!(vec![0.5; 300]), 0),
        ("boolean[]", json!(vec![true; 10_000]), 0),
    ] {
        let topic = Topic::new(1).await;
        let event = |op, v: &Value| {
            let mut row = json!({"id": 1, "curve": v});
            (0..others).for_each(|n| row[format!("x{n}")] = array.clone());
            json!({"op": op, "after": row})
        };
        let short = json!([array[0]]);
        let events = [("c", &short), ("u", &Value::Null), ("u", &array), ("u", &Value::Null)];
        send(&topic, &events.map(|(op, v)| event(op, v))).await;
        let table = format!("CREATE TABLE t (id int PRIMARY KEY, curve {of})");
        run(&cluster, &[&table, &topic.source(EVENTS)]).await;
        await_text(&cluster, STATE, "failed the change event at offset 3").await;
        assert_eq!(answer(&cluster, "FLUSH; SELECT count(curve) FROM t").await, ["1"]);
        run(&cluster, &["DROP TABLE t CASCADE"]).await;
    }
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn null_for_a_long_array_stops_a_flattened_source_unless_whole_rows_are_logged() {
    let (_broker, cluster, topic) = (BROKER.read().await, one_node().await, Topic::new(1).await);
    send(&topic, &[json!({"id": 2, "curve": null}), json!({"id": 1, "curve": null})]).await;
    let older = format!("INSERT INTO t VALUES (1, '{}')", json!(vec![0.5; 3000]));
    let table = "CREATE TABLE t (id int PRIMARY KEY, curve text)";
    run(&cluster, &[table, &older, &topic.source(FLATTENED)]).await;
    await_text(&cluster, STATE, "failed the change event at offset 1").await;
    let counts = "FLUSH; SELECT count(*), count(curve) FROM t";
    assert_eq!(answer(&cluster, counts).await, ["2 1"]);
    run(&cluster, &["ALTER SOURCE s SET (replica_identity = 'full')", "ALTER SOURCE s ACCEPT"])
        .await;
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, counts).await, ["2 0"]);
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_table_equals_its_origin_if_the_events_are_flattened() {
    let (_broker, cluster) = (BROKER.read().await, one_node().await);
    let forms: [fn(Value) -> Value; _] = [|it| it, |it| json!({"schema": null, "payload": it})];
    for form in forms {
        let topic = Topic::new(1).await;
        let table = "CREATE TABLE t (id int PRIMARY KEY, n int, payload text, body jsonb)";
        run(&cluster, &[table, &topic.source("format = 'json', envelope = 'flattened'")]).await;
        let record =
            |id: i32, row| topic.record(typed(&row)).key(form(json!({"id": id})).to_string());
        let row = |id, n: i32, long: &str| json!({"id": id, "n": n, "payload": long, "body": long});
        let (mut random, mut origin) = (fastrand::Rng::with_seed(1), BTreeMap::new());
        for _ in 0..3 {
            let change = |n: i32| {
                let id = random.i32(0..20);
                match (random.u8(0..3), origin.remove(&id)) {
                    (0, _) => record(id, Value::Null),
                    (1, Some((_, long))) => {
                        origin.insert(id, (n, long));
                        record(id, row(id, n, MARK))
                    }
                    _ => {
                        origin.insert(id, (n, n));
                        record(id, row(id, n, &n.to_string()))
                    }
                }
            };
            topic.send(Vec::from_iter((0..100).map(change))).await;
            catch_up(&cluster).await;
            let rows = origin.iter().map(|(id, (n, long))| format!("{id} {n} {long} {long}"));
            let sql = "SELECT id, n, payload, body #>> '{}' FROM t ORDER BY 1";
            assert_eq!(answer(&cluster, sql).await, Vec::from_iter(rows));
        }
        // A null without a key deletes nothing.
        topic.send([topic.record("null")]).await;
        await_text(&cluster, STATE, "failed the change event at offset 300").await;
        run(&cluster, &["DROP TABLE t CASCADE", "DROP TABLE s_rejects"]).await;
    }
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_flattened_change_of_a_key_that_lacks_a_long_value_stops_the_source() {
    let (_broker, cluster, topic) = (BROKER.read().await, one_node().await, Topic::new(1).await);
    let row = |id: i32, long| topic.record(typed(&json!({"id": id, "n": id, "long": long})));
    topic.send([row(1, "a"), topic.record("null").key("1"), row(2, MARK)]).await;
    let table = "CREATE TABLE t (id int PRIMARY KEY, n int, long text)";
    run(&cluster, &[table, &topic.source(FLATTENED)]).await;
    await_text(&cluster, STATE, "offset 2 of partition 0 cannot be applied: the event lacks").await;
    run(&cluster, &["INSERT INTO t VALUES (2, 0, 'a')", "ALTER SOURCE s ACCEPT"]).await;
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "TABLE t").await, ["2 2 a"]);
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_rewritten_delete_removes_its_row_unless_a_column_can_mark_it() {
    let (_broker, cluster, topic) = (BROKER.read().await, one_node().await, Topic::new(1).await);
    // The origin has logged only the key of row 2, and all of row 3.
    let all = [(1, 7, "c"), (2, 7, "c"), (3, 7, "c"), (2, 0, "d"), (3, 7, "d"), (4, 0, "d")];
    let record = |(id, n, op): (i32, i32, &str)| {
        let row = json!({"id": id, "n": n, "__op": op, "__deleted": (op == "d").to_string()});
        topic.record(typed(&row)).key(json!({"id": id}).to_string())
    };
    topic.send(all.map(record)).await;
    for (rest, envelope, rows) in [
        (", PRIMARY KEY (id), CHECK (n > 0)", "flattened", "17"),
        (", PRIMARY KEY (id), __deleted boolean", "flattened", "17,20,37,40"),
        (", PRIMARY KEY (id, op), op text", "none", "17,20,27,37,37,40"),
        ("", "none", "17,20,27,37,37,40"),
    ] {
        let table = format!("CREATE TABLE t (id int, n int {rest})");
        let source = topic.source(&format!("format = 'json', envelope = '{envelope}'"));
        run(&cluster, &[&table, &source]).await;
        catch_up(&cluster).await;
        assert_eq!(answer(&cluster, "SELECT 10 * id + n FROM t ORDER BY 1").await.join(","), rows);
        assert_eq!(answer(&cluster, "SELECT count(*) FROM s_rejects").await, ["0"], "{rest}");
        run(&cluster, &["DROP TABLE t CASCADE", "DROP TABLE s_rejects"]).await;
    }
}
