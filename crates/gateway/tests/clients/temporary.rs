//! The end of temporary tables.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_temporary_table_lasts_as_long_as_its_connection_and_is_in_no_backup() {
    let create = "CREATE TEMP TABLE t AS SELECT 1 AS x";
    let (server, stays) = Server::with(create).await;
    let leaves = server.connect("").await.unwrap();
    leaves.batch_execute(create).await.unwrap();
    let catalog = server.node.catalog().await.unwrap();
    assert_eq!([catalog.live().count(), catalog.for_backup().unwrap().live().count()], [2, 0]);
    drop(leaves);
    let is_dropped = async {
        while server.node.catalog().await.unwrap().live().count() == 2 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), is_dropped).await.unwrap();
    assert_eq!(ask(&stays, "SELECT x FROM t").await, "1");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prepared_statement_follows_the_search_path() {
    let tables = "CREATE SCHEMA s; CREATE TABLE t (x int); CREATE TABLE s.t (x int)";
    let (server, client) = Server::with(tables).await;
    let insert = client.prepare("INSERT INTO t VALUES ($1)").await.unwrap();
    for (x, change) in [(1, ""), (2, "SET search_path = s"), (3, "CREATE TEMP TABLE t (x int)")] {
        client.batch_execute(change).await.unwrap();
        client.execute(&insert, &[&x]).await.unwrap();
    }
    assert_eq!(ask(&client, "SELECT * FROM public.t a, s.t b, t").await, "1|2|3");
    server.stop().await;
}
