//! A source that reads rows back takes turns with the other writers of its table.

use std::cell::Cell;

use futures::future::{join, join_all};
use serde_json::{Value, json};

use crate::broker::{BROKER, Topic};
use crate::events::{EVENTS, FLATTENED, MARK, typed};
use crate::*;

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_source_and_clients_that_keep_changing_its_rows_all_go_on() {
    let (_broker, cluster) = (BROKER.read().await, one_node().await);
    let forms: [fn(Value) -> Value; _] = [|row| row, |row| json!({"op": "u", "after": row})];
    for (options, form) in [FLATTENED, EVENTS].iter().zip(forms) {
        let topic = Topic::new(2).await;
        let record = |id: i32| {
            topic.record(typed(&form(json!({"id": id, "n": 1, "note": MARK})))).partition(id % 2)
        };
        topic.send((0..2000).map(record)).await;
        let table = "CREATE TABLE t (id int PRIMARY KEY, n int, note text)";
        run(&cluster, &[table, "INSERT INTO t SELECT n, 0, '' FROM generate_series(0, 1999) n"])
            .await;
        let (updates, is_done) = (Cell::new(0), Cell::new(false));
        let update = async |id: i32| {
            let client = cluster.connect(0).await;
            let sql = format!("UPDATE t SET note = note || 'x' WHERE id = {id}");
            while !is_done.get() {
                client.batch_execute(&sql).await.unwrap();
                updates.set(updates.get() + 1);
            }
        };
        let read = async {
            run(&cluster, &[&topic.source(options)]).await;
            catch_up(&cluster).await;
            is_done.set(true);
        };
        join(join_all((0..4).map(update)), read).await;
        let sums = answer(&cluster, "SELECT sum(n), sum(length(note)) FROM t").await;
        assert_eq!(sums, [format!("2000 {}", updates.get())]);
        run(&cluster, &["DROP TABLE t CASCADE"]).await;
    }
}
