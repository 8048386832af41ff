//! Each of Debezium's change events is applied, or stops its source.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::broker::{BROKER, Topic};
use crate::*;

async fn send(topic: &Topic, events: &[Value]) {
    topic.send(events.iter().map(|it| topic.record(it.to_string()))).await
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
    let source = topic.source("format = 'json', envelope = 'debezium'");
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
    run(&cluster, &[table, &topic.source("format = 'json', envelope = 'debezium'")]).await;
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
    run(&cluster, &[table, &topic.source("format = 'json', envelope = 'debezium'")]).await;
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
    let source = topic.source("format = 'json', envelope = 'debezium'");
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
    send(&topic, &[expired, json!({"op": "c", "after": {"ts": "2020-01-01", "x": "2.5"}})]).await;
    topic.send([topic.record(r#"{"after":{"ts":"2020-01-01","x":1E+400},"op":"u"}"#)]).await;
    run(&cluster, &[table, &topic.source("format = 'json', envelope = 'debezium'")]).await;
    let first = "failed the change event at offset 1";
    await_text(&cluster, STATE, first).await;
    run(&cluster, &["ALTER SOURCE s SET (decimals = 'string')"]).await;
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
async fn an_event_that_lacks_the_old_values_of_a_wider_key_stops_the_source_if_they_matter() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (one_node().await, Topic::new(1).await);
    let table = "CREATE TABLE t (id int, ts timestamptz, n int, PRIMARY KEY (id, ts)) \
                 WITH (time_column = 'ts', retention = '1 day')";
    let row = |ts, n| json!({"id": 1, "ts": ts, "n": n});
    let events = [
        json!({"op": "c", "after": row("2200-01-01", 1)}),
        json!({"op": "u", "before": null, "after": row("2200-01-01", 2)}),
        json!({"op": "d", "before": row("2200-01-03", 0)}),
        json!({"op": "u", "before": null, "after": row("2200-01-02", 3)}),
        json!({"op": "d", "before": row("1970-01-01T00:00:00Z", 0)}),
    ];
    run(&cluster, &[table, &topic.source("format = 'json', envelope = 'debezium'")]).await;
    for some in [0..4, 4..5] {
        let error =
            format!("offset {} of partition 0 cannot be applied: the table's key", some.end - 1);
        topic
            .send(events[some].iter().map(|it| topic.record(it.to_string()).key(r#"{"id":1}"#)))
            .await;
        await_text(&cluster, STATE, &error).await;
        assert_eq!(answer(&cluster, "FLUSH; SELECT n FROM t").await, ["2"]);
        run(&cluster, &["ALTER SOURCE s ACCEPT"]).await;
    }
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn an_event_for_a_wider_key_passes_unless_another_row_has_the_origins_key() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (Cluster::start(&[]).await, Topic::new(1).await);
    let table = "CREATE TABLE t (id int, site int, PRIMARY KEY (site, id))";
    run(&cluster, &[table, &topic.source("format = 'json', envelope = 'debezium'")]).await;
    let event = |op: &str, id: i32, site: i32| {
        let event = json!({"op": op, (if op == "d" { "before" } else { "after" }): {"id": id, "site": site}});
        topic.record(event.to_string()).key(json!({"id": id}).to_string())
    };
    let (mut random, mut origin) = (fastrand::Rng::with_seed(1), BTreeMap::new());
    for _ in 0..4 {
        // Deletes come again, and updates come for rows from before the source's start.
        let sound = |_| {
            let (id, site) = (random.i32(0..20), random.i32(0..3));
            match random.bool() {
                true => event("d", id, origin.remove(&id).unwrap_or(site)),
                false => event("u", id, *origin.entry(id).or_insert(site)),
            }
        };
        topic.send(Vec::from_iter((0..100).map(sound))).await;
        catch_up(&cluster).await;
        let rows = Vec::from_iter(origin.iter().map(|(id, site)| format!("{id} {site}")));
        assert_eq!(answer(&cluster, "TABLE t ORDER BY 1").await, rows);
    }
    // The origin sends 0 for that column. First the row is in the same write, and then it is stored.
    let unlogged = || event("d", 50, 0);
    for (events, offset) in [(vec![event("c", 50, 7), unlogged()], 401), (vec![unlogged()], 402)] {
        topic.send(events).await;
        let error = format!("offset {offset} of partition 0 cannot be applied: the table's key");
        await_text(&cluster, STATE, &error).await;
        run(&cluster, &["ALTER SOURCE s ACCEPT"]).await;
    }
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
    run(&cluster, &[table, &topic.source("format = 'json', envelope = 'debezium'")]).await;
    await_text(&cluster, STATE, "failed the change event at offset 5").await;
    let sql = "FLUSH; SELECT cardinality(curve) FROM t ORDER BY id";
    assert_eq!(answer(&cluster, sql).await, ["NULL", "NULL", "2000"]);
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_table_with_any_key_equals_its_origin_or_its_source_stops() {
    let (_broker, cluster) = (BROKER.read().await, one_node().await);
    let keys: [fn(i32) -> String; _] = [
        |id| json!({"id": id}).to_string(),
        |id| json!({"id": id, "__dbz__physicalTableIdentifier": "a"}).to_string(),
        |id| id.to_string(),
        |id| json!({"schema": {"type": "int32"}, "payload": id}).to_string(),
    ];
    let row = |id, meter| json!({"id": id, "meter": meter});
    let sound = [
        (1, json!({"op": "c", "after": row(1, 0)})),
        (2, json!({"op": "c", "after": row(2, 20)})),
        (2, json!({"op": "u", "after": row(2, 20)})),
        (3, json!({"op": "u", "after": row(3, 30)})),
        (3, json!({"op": "d", "before": row(3, 30)})),
        (3, json!({"op": "d", "before": row(3, 30)})),
    ];
    let unlogged =
        [json!({"op": "d", "before": row(2, 0)}), json!({"op": "u", "after": row(2, 21)})];
    for (key, key_of, last) in itertools::iproduct!(["meter", "id, meter"], keys, &unlogged) {
        // Such an update has the bytes of a sound one in a topic that is keyed by another column.
        if key == "meter" && last["op"] == "u" {
            continue;
        }
        let topic = Topic::new(1).await;
        let record = |id, event: &Value| topic.record(event.to_string()).key(key_of(id));
        let table = format!("CREATE TABLE t (id int, meter int, PRIMARY KEY ({key}))");
        run(&cluster, &[&table, &topic.source("format = 'json', envelope = 'debezium'")]).await;
        topic.send(sound.iter().map(|(id, event)| record(*id, event))).await;
        catch_up(&cluster).await;
        // The rows so far keep that column in its old place.
        if key == "meter" {
            run(&cluster, &["ALTER TABLE t ALTER id TYPE bigint"]).await;
        }
        topic.send([record(2, last)]).await;
        await_text(&cluster, STATE, "offset 6 of partition 0 cannot be applied: the table's key")
            .await;
        assert_eq!(answer(&cluster, "FLUSH; TABLE t ORDER BY 1").await, ["1 0", "2 20"]);
        run(&cluster, &["DROP TABLE t CASCADE"]).await;
    }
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
            let mut row = json!({"id": 1, "v": v});
            (0..others).for_each(|n| row[format!("x{n}")] = array.clone());
            json!({"op": op, "after": row})
        };
        let short = json!([array[0]]);
        let events = [("c", &short), ("u", &Value::Null), ("u", &array), ("u", &Value::Null)];
        send(&topic, &events.map(|(op, v)| event(op, v))).await;
        let table = format!("CREATE TABLE t (id int PRIMARY KEY, v {of})");
        run(&cluster, &[&table, &topic.source("format = 'json', envelope = 'debezium'")]).await;
        await_text(&cluster, STATE, "failed the change event at offset 3").await;
        assert_eq!(answer(&cluster, "FLUSH; SELECT count(v) FROM t").await, ["1"]);
        run(&cluster, &["DROP TABLE t CASCADE"]).await;
    }
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_source_remembers_which_texts_are_arrays_at_its_origin() {
    let _broker = BROKER.read().await;
    let (mut cluster, topic) = (one_node().await, Topic::new(1).await);
    let array = json!(vec![0.5; 3000]);
    let event = |op, curve: &Value, note: Value| json!({"op": op, "after": {"id": 1, "curve": curve, "note": note}});
    // That text only looks like an array.
    send(&topic, &[event("c", &array, array.to_string().into()), event("u", &array, Value::Null)])
        .await;
    let table = "CREATE TABLE t (id int PRIMARY KEY, curve text, note text)";
    run(&cluster, &[table, &topic.source("format = 'json', envelope = 'debezium'")]).await;
    catch_up(&cluster).await;
    cluster.kill(&[0]).await;
    send(&topic, &[event("u", &Value::Null, "new".into())]).await;
    cluster.restart(0);
    await_text(&cluster, STATE, "failed the change event at offset 2").await;
    assert_eq!(answer(&cluster, "FLUSH; SELECT count(curve), count(note) FROM t").await, ["1 0"]);
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_delete_with_its_schemas_default_in_a_wider_key_must_find_its_row() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (one_node().await, Topic::new(1).await);
    let site = json!({"field": "site", "type": "int32", "default": 5});
    let schema = json!({"fields": [{"field": "after", "fields": [site]}]});
    let event = |(op, id, site)| {
        let event = json!({"op": op, (if op == "d" { "before" } else { "after" }): {"id": id, "site": site}});
        let value = json!({"schema": schema, "payload": event});
        topic.record(value.to_string()).key(json!({"id": id}).to_string())
    };
    let sound = [("c", 1, 5), ("d", 1, 5), ("d", 1, 5), ("c", 2, 7), ("d", 2, 6)];
    topic.send(sound.into_iter().chain([("d", 2, 5)]).map(event)).await;
    let table = "CREATE TABLE t (id int, site int, PRIMARY KEY (id, site))";
    run(&cluster, &[table, &topic.source("format = 'json', envelope = 'debezium'")]).await;
    await_text(&cluster, STATE, "offset 5 of partition 0 cannot be applied: the table's key").await;
    assert_eq!(answer(&cluster, "FLUSH; TABLE t").await, ["2 7"]);
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_table_equals_its_origin_if_the_events_are_flattened() {
    let (_broker, cluster) = (BROKER.read().await, one_node().await);
    let forms: [fn(Value) -> Value; _] = [
        |it| it,
        |it| json!({"schema": null, "payload": it}),
        |it| json!({"schema": {"type": "struct", "fields": []}, "payload": it}),
    ];
    for form in forms {
        let topic = Topic::new(1).await;
        let table = "CREATE TABLE t (id int PRIMARY KEY, n int, payload text, body jsonb)";
        run(&cluster, &[table, &topic.source("format = 'json'")]).await;
        let record = |id: i32, row| {
            topic.record(form(row).to_string()).key(form(json!({"id": id})).to_string())
        };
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
        // No row has that value, as after a change of the key. A null without a key deletes nothing.
        let moved = |n| record(50, json!({"id": 50, "n": n, "payload": MARK}));
        topic.send([moved(1), moved(2), topic.record("null")]).await;
        catch_up(&cluster).await;
        let sql = "SELECT n, payload, kafka_offset FROM t, s_rejects WHERE id = 50";
        assert_eq!(answer(&cluster, sql).await, [format!("2 {MARK} 302")]);
        run(&cluster, &["DROP TABLE t CASCADE", "DROP TABLE s_rejects"]).await;
    }
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_flattened_change_of_a_key_that_lacks_a_long_value_stops_the_source() {
    let (_broker, cluster, topic) = (BROKER.read().await, one_node().await, Topic::new(1).await);
    let key = |id: i32| json!({"id": id}).to_string();
    let row =
        |id, long| topic.record(json!({"id": id, "n": id, "long": long}).to_string()).key(key(id));
    let moved = |id: i32, long| {
        let new = row(id, long).header("__debezium.oldkey", key(id - 1));
        [topic.record("null").key(key(id - 1)), new]
    };
    topic.send([row(1, "a")].into_iter().chain(moved(2, "a")).chain(moved(3, MARK))).await;
    let source = topic.source("format = 'json'");
    run(&cluster, &["CREATE TABLE t (id int PRIMARY KEY, n int, long text)", &source]).await;
    await_text(&cluster, STATE, "failed the origin has changed a row's key at offset 4").await;
    run(&cluster, &["INSERT INTO t VALUES (3, 0, 'a')", "ALTER SOURCE s ACCEPT"]).await;
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "TABLE t").await, ["3 3 a"]);
    // The row is not lost if nobody gives the value.
    topic.send(moved(4, MARK)).await;
    await_text(&cluster, STATE, "failed the origin has changed a row's key at offset 6").await;
    run(&cluster, &["ALTER SOURCE s ACCEPT"]).await;
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "TABLE t").await, [format!("4 4 {MARK}")]);
    // No record has an earlier row in a table of history or a stream, and this one lacks that column.
    for columns in ["long text, PRIMARY KEY (id, n)", "long text", "PRIMARY KEY (id)"] {
        let table = format!("CREATE TABLE t (id int, n int, {columns})");
        run(&cluster, &["DROP TABLE t CASCADE", &table, &source]).await;
        catch_up(&cluster).await;
        assert_eq!(answer(&cluster, "SELECT max(n) FROM t").await, ["4"]);
    }
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_rewritten_delete_removes_its_row_unless_a_column_can_mark_it() {
    let (_broker, cluster, topic) = (BROKER.read().await, one_node().await, Topic::new(1).await);
    // The origin has logged only the key of row 2, and all of row 3.
    let all = [(1, 7, "c"), (2, 7, "c"), (3, 7, "c"), (2, 0, "d"), (3, 7, "d"), (4, 0, "d")];
    let record = |(id, n, op): (i32, i32, &str)| {
        let row = json!({"id": id, "n": n, "__op": op, "__deleted": (op == "d").to_string()});
        topic.record(row.to_string()).key(json!({"id": id}).to_string())
    };
    topic.send(all.map(record)).await;
    for (rest, rows, rejects) in [
        (", PRIMARY KEY (id), CHECK (n > 0)", "17", "0"),
        (", PRIMARY KEY (id, n)", "17,27", "2"),
        (", PRIMARY KEY (id), __deleted boolean", "17,20,37,40", "0"),
        (", PRIMARY KEY (id, op), op text", "17,20,27,37,37,40", "0"),
        ("", "17,20,27,37,37,40", "0"),
    ] {
        let table = format!("CREATE TABLE t (id int, n int {rest})");
        run(&cluster, &[&table, &topic.source("format = 'json'")]).await;
        catch_up(&cluster).await;
        assert_eq!(answer(&cluster, "SELECT 10 * id + n FROM t ORDER BY 1").await.join(","), rows);
        assert_eq!(answer(&cluster, "SELECT count(*) FROM s_rejects").await, [rejects], "{rest}");
        run(&cluster, &["DROP TABLE t CASCADE", "DROP TABLE s_rejects"]).await;
    }
}

/// The key `id` as JSON, from `StringConverter`, and as its bare value.
const KEY_FORMS: [fn(i32) -> String; 3] =
    [|id| json!({"id": id}).to_string(), |id| format!("Struct{{id={id}}}"), |id| id.to_string()];

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_rewritten_delete_removes_no_other_row_whatever_its_key_looks_like() {
    let (_broker, cluster) = (BROKER.read().await, one_node().await);
    for key in KEY_FORMS {
        let topic = Topic::new(1).await;
        // The origin has not logged `n` of row 2.
        let all = [(1, 0, false), (2, 7, false), (0, 8, false), (2, 0, true), (0, 8, true)];
        let record = |(id, n, is_gone): (i32, i32, bool)| {
            let row = json!({"id": id, "n": n, "__deleted": is_gone.to_string()});
            topic.record(row.to_string()).key(key(id))
        };
        topic.send(all.map(record)).await;
        for (columns, rows, rejects) in [
            ("n int PRIMARY KEY", "0,7", "3"),
            ("n int PRIMARY KEY, id int", "0,7", "3"),
            ("n int, id int, PRIMARY KEY (id, n)", "0,7", "3"),
            ("n int, id int PRIMARY KEY", "0", ""),
        ] {
            let table = format!("CREATE TABLE t ({columns})");
            run(&cluster, &[&table, &topic.source("format = 'json'")]).await;
            catch_up(&cluster).await;
            let found = answer(&cluster, "SELECT n FROM t ORDER BY 1").await.join(",");
            let rejected = answer(&cluster, "SELECT kafka_offset FROM s_rejects").await.join(",");
            assert_eq!((&*found, &*rejected), (rows, rejects), "{columns} by {}", key(0));
            run(&cluster, &["DROP TABLE t CASCADE", "DROP TABLE s_rejects"]).await;
        }
    }
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_rewritten_delete_may_have_a_boolean_and_a_printed_key_with_commas() {
    let (_broker, cluster, topic) = (BROKER.read().await, one_node().await, Topic::new(1).await);
    let record = |(key, site, is_gone): (&str, &str, bool)| {
        let row = json!({"site": site, "n": 0, "__deleted": is_gone});
        topic.record(row.to_string()).key(key.to_string())
    };
    // The last key only looks as if it had `n`.
    let (both, one) = ("Struct{site=a,b,n=0}", "Struct{site=c,n=0}");
    let all =
        [(both, "a,b", false), (both, "a,b", true), (one, "c,n=0", false), (one, "c,n=0", true)];
    topic.send(all.map(record)).await;
    let table = "CREATE TABLE t (site text, n int, PRIMARY KEY (site, n))";
    run(&cluster, &[table, &topic.source("format = 'json'")]).await;
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "SELECT site, kafka_offset FROM t, s_rejects").await, ["c,n=0 3"]);
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_flattened_change_of_a_key_stops_the_source_whatever_the_key_looks_like() {
    let (_broker, cluster) = (BROKER.read().await, one_node().await);
    for key in KEY_FORMS {
        let topic = Topic::new(1).await;
        let row = topic.record(json!({"id": 2, "n": 2, "long": MARK}).to_string());
        topic.send([row.key(key(2)).header("__debezium.oldkey", key(1))]).await;
        let table = "CREATE TABLE t (id int PRIMARY KEY, n int, long text)";
        run(&cluster, &[table, &topic.source("format = 'json'")]).await;
        await_text(&cluster, STATE, "failed the origin has changed a row's key at offset 0").await;
        run(&cluster, &["DROP TABLE t CASCADE", "DROP TABLE s_rejects"]).await;
    }
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_tombstone_with_a_printed_key_is_rejected_after_another_rows_delete() {
    let (_broker, cluster) = (BROKER.read().await, one_node().await);
    let event = |id, op| json!({"op": op, "before": {"id": id}, "after": {"id": id}});
    let flat = |id, op| json!({"id": id, "__deleted": (op == "d").to_string()});
    let forms: [(_, &dyn Fn(&'static str, &'static str) -> Value); 2] =
        [("format = 'json', envelope = 'debezium'", &event), ("format = 'json'", &flat)];
    for (options, form) in forms {
        let topic = Topic::new(1).await;
        // Compaction has taken the delete of b.
        let all = [("a", Some("c")), ("b", Some("c")), ("a", Some("d")), ("b", None)];
        let record = |(id, op): (_, Option<_>)| {
            let value = op.map_or(Value::Null, |op| form(id, op));
            topic.record(value.to_string()).key(format!("Struct{{id={id}}}"))
        };
        topic.send(all.map(record)).await;
        run(&cluster, &["CREATE TABLE t (id text PRIMARY KEY)", &topic.source(options)]).await;
        catch_up(&cluster).await;
        assert_eq!(answer(&cluster, "SELECT id, kafka_offset FROM t, s_rejects").await, ["b 3"]);
        run(&cluster, &["DROP TABLE t CASCADE", "DROP TABLE s_rejects"]).await;
    }
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn the_schema_of_a_flattened_events_key_is_fetched_only_for_a_moved_placeholder() {
    let (_broker, cluster) = (BROKER.read().await, one_node().await);
    let schema = |more: Option<(&str, &str)>| {
        let fields = [("id", "int")].into_iter().chain(more);
        let fields = Vec::from_iter(fields.map(|it| json!({"name": it.0, "type": it.1})));
        json!({"name": "r", "type": "record", "fields": fields})
    };
    let schemas = [None, Some(("__deleted", "boolean")), Some(("long", "string"))].map(schema);
    let options = versions::registry(schemas.into()).await;
    let (key, table) =
        (|id: u8| vec![0, 0, 0, 0, 1, 2 * id], "CREATE TABLE t (id int PRIMARY KEY, long text)");
    let topic = Topic::new(1).await;
    // The registry fails if it is asked for this one.
    let unreadable = |id: u8| vec![0, 0, 0, 0, 9, 2 * id];
    let row = |(id, is_gone): (u8, u8)| {
        topic.record(vec![0, 0, 0, 0, 2, 2 * id, is_gone]).key(unreadable(id))
    };
    topic.send([(1, 0), (2, 0), (2, 1)].map(row)).await;
    let whole = topic.record(vec![0, 0, 0, 0, 3, 6, 2, b'x']).key(unreadable(3));
    topic.send([whole.header("__debezium.oldkey", unreadable(2))]).await;
    run(&cluster, &[table, &topic.source(&options)]).await;
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "SELECT id FROM t ORDER BY 1").await, ["1", "3"]);
    let topic = Topic::new(1).await;
    let moved = topic.record([&[0, 0, 0, 0, 3, 4, 2 * MARK.len() as u8], MARK.as_bytes()].concat());
    topic.send([moved.key(key(2)).header("__debezium.oldkey", key(1))]).await;
    run(&cluster, &["DROP TABLE t CASCADE", table, &topic.source(&options)]).await;
    await_text(&cluster, STATE, "failed the origin has changed a row's key at offset 0").await;
}
