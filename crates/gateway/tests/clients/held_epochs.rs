//! The one epoch of a REPEATABLE READ transaction.

use bytes::Bytes;
use futures::SinkExt;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_keyed_write_before_the_first_read_overwrites_no_later_change() {
    let (server, client) = Server::with("CREATE TABLE t (id int PRIMARY KEY, v int)").await;
    let other = server.connect("").await.unwrap();
    let writes = [
        "INSERT INTO t VALUES (1, 1)",
        "INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET v = excluded.v",
        "COPY t FROM STDIN",
    ];
    for write in writes {
        for (changed, outcome, rows) in [(1, "40001", "100;0"), (2, "", "1;100")] {
            assert_eq!(ask(&other, "INSERT INTO t VALUES (1, 0), (2, 0)").await, "");
            assert_eq!(ask(&client, "BEGIN ISOLATION LEVEL REPEATABLE READ").await, "");
            if write.starts_with("COPY") {
                let mut copy = Box::pin(client.copy_in(write).await.unwrap());
                copy.send(Bytes::from("1\t1\n")).await.unwrap();
                copy.as_mut().finish().await.unwrap();
            } else {
                assert_eq!(ask(&client, write).await, "");
            }
            let update = format!("UPDATE t SET v = v + 100 WHERE id = {changed}");
            assert_eq!(ask(&other, &update).await, "");
            assert_eq!(ask(&client, "COMMIT").await, outcome, "{write}; {update}");
            assert_eq!(ask(&other, "SELECT v FROM t ORDER BY id").await, rows, "{write}; {update}");
        }
    }
    server.stop().await;
}
