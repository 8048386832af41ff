//! Debezium sends its last events again after a crash.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::broker::{BROKER, Topic};
use crate::events::{MARK, typed};
use crate::versions::registry;
use crate::*;

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, n int, note text)";
const OPTIONS: &str = "format = 'json', envelope = 'debezium'";

/// An operation, its row's key, and its position at the origin.
type Event = (&'static str, i32, Option<i32>);

async fn send(topic: &Topic, events: &[Event]) {
    let record = |&(op, id, lsn): &Event| {
        let note = if op == "u" { MARK.into() } else { Value::from(json!(lsn).to_string()) };
        let (side, row) =
            (if op == "d" { "before" } else { "after" }, json!({"id": id, "n": lsn, "note": note}));
        let event =
            json!({"op": op, side: row, "source": {"lsn": lsn}, "ts_ms": fastrand::u32(..)});
        topic.record(typed(&event)).key(json!({"id": id}).to_string())
    };
    topic.send(events.iter().map(record)).await
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_table_equals_its_origin_whichever_events_come_again() {
    let _broker = BROKER.read().await;
    let (mut cluster, topic) = (one_node().await, Topic::new(1).await);
    run(&cluster, &[TABLE, &topic.source(OPTIONS)]).await;
    let (mut random, mut origin, mut log) = (fastrand::Rng::with_seed(1), BTreeMap::new(), vec![]);
    for (round, (new, again)) in [(100, 40), (3000, 2500), (0, 2000), (50, 20)].iter().enumerate() {
        let first = log.len();
        for lsn in (first..first + new).map(|it| it as i32) {
            let id = random.i32(0..40);
            let (op, note) = match origin.remove(&id) {
                None => ("c", Some(lsn)),
                Some((_, note)) if random.bool() => ("u", Some(note)),
                Some(_) => ("d", None),
            };
            origin.extend(note.map(|note| (id, (lsn, note))));
            log.push((op, id, Some(lsn)));
        }
        send(&topic, &log[first..]).await;
        if round == 1 {
            catch_up(&cluster).await;
            cluster.kill(&[0]).await;
            cluster.restart(0);
        }
        for piece in log[log.len() - again..].chunks(again / 2) {
            send(&topic, piece).await;
            catch_up(&cluster).await;
        }
        let rows = origin.iter().map(|(id, (n, note))| format!("{id} {n} {note}"));
        assert_eq!(answer(&cluster, "TABLE t ORDER BY 1").await, Vec::from_iter(rows));
    }
    assert_eq!(answer(&cluster, "SELECT count(*) FROM s_rejects").await, ["0"]);
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn an_update_without_its_row_stops_a_source_that_has_not_read_it_before() {
    let (_broker, cluster) = (BROKER.read().await, one_node().await);
    for (start, lsn, last) in [
        (0, Some(2), ("u", 1, Some(4))),
        (0, Some(2), ("u", 1, Some(1))),
        (0, Some(2), ("u", 2, Some(2))),
        (0, None, ("u", 1, None)),
        (2, Some(2), ("u", 1, Some(2))),
    ] {
        let topic = Topic::new(1).await;
        send(&topic, &[("c", 1, Some(1)), ("u", 1, lsn), ("d", 1, Some(3)), last, last]).await;
        run(&cluster, &[TABLE, &topic.source(&format!("{OPTIONS}, start = '0:{start}'"))]).await;
        let error = "offset 3 of partition 0 cannot be applied: the event lacks a long value";
        await_text(&cluster, STATE, error).await;
        run(&cluster, &["DROP TABLE t CASCADE"]).await;
    }
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn an_avro_update_is_known_by_its_position_too() {
    let (_broker, cluster, topic) = (BROKER.read().await, one_node().await, Topic::new(1).await);
    let field = |name, of| json!({"name": name, "type": of});
    let record = |name, fields| json!({"type": "record", "name": name, "fields": fields});
    let row = json!([field("id", json!("int")), field("note", json!("string"))]);
    let fields = json!([
        field("before", json!(["null", record("R", row)])),
        field("after", json!(["null", "R"])),
        field("source", record("S", json!([field("lsn", json!(["null", "long"]))]))),
        field("op", json!("string")),
    ]);
    let options =
        registry(vec![record("E", fields)]).await + ", envelope = 'debezium', origin_key = 'id'";
    let event = |(op, lsn): (u8, u8)| {
        let note = if op == b'u' { MARK } else { "long" };
        let row = [&[2, 2, 2 * note.len() as u8], note.as_bytes()].concat();
        let rows = if op == b'd' { [&row[..], &[0]] } else { [&[0][..], &row] }.concat();
        topic.record([&[0, 0, 0, 0, 1], &rows[..], &[2, 2 * lsn, 2, op]].concat()).key("1")
    };
    topic.send([(b'c', 1), (b'u', 2), (b'd', 3), (b'u', 2), (b'd', 3), (b'u', 4)].map(event)).await;
    run(&cluster, &[TABLE, &topic.source(&options)]).await;
    let error = "offset 5 of partition 0 cannot be applied: the event lacks a long value";
    await_text(&cluster, STATE, error).await;
}
