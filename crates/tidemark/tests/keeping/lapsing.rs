//! An analyst's stopped view keeps another role's rows from expiring only for a while.

use tokio_postgres::Client;

use crate::harness::{Cluster, connect, eventually};
use crate::sampler::{answer, run};

const KEEP: &str = "time_column = 'ts', retention = '2 seconds'";

async fn start(script: &str) -> (Cluster, Client) {
    let cluster = Cluster::start(&["--nodes", "1", "--partitions", "2"]).await;
    let client = cluster.connect(0).await;
    run(&client, ["CREATE ROLE analyst"].into_iter().chain(script.split(';'))).await;
    (cluster, client)
}

async fn await_empty(client: &Client, relation: &str) {
    let count = format!("SET LOCAL read_held = on; SELECT count(*) FROM {relation}");
    let is_empty = async || (answer(client, &count).await == ["0"]).then_some(());
    eventually("the rows have expired", is_empty).await;
}

#[tokio::test]
async fn a_stream_expires_under_views_that_then_fail_or_are_right() {
    let (cluster, client) = start(&format!(
        "CREATE TABLE t (ts timestamptz, n int) WITH ({KEEP});
         GRANT SELECT ON t TO analyst;
         GRANT CREATE ON SCHEMA public TO analyst;
         CREATE MATERIALIZED VIEW share AS SELECT 100 / sum(n), count(*) FROM t;
         CREATE MATERIALIZED VIEW copied AS SELECT n FROM t;
         ALTER MATERIALIZED VIEW share OWNER TO analyst;
         ALTER MATERIALIZED VIEW copied OWNER TO analyst;
         ALTER MATERIALIZED VIEW copied SUSPEND"
    ))
    .await;
    run(&client, [&*format!("ALTER ROLE analyst LOGIN PASSWORD '{}'", cluster.password())]).await;
    let analyst = connect(&cluster.nodes[0].sql.replacen("tidemark", "analyst", 1)).await.unwrap();
    run(&analyst, ["CREATE MATERIALIZED VIEW ratio AS SELECT sum(1 / n) FROM t"]).await;
    run(&client, ["INSERT INTO t VALUES (now(), 0)"]).await;
    await_empty(&client, "t").await;
    let told = answer(&client, "SELECT error FROM system.views WHERE name = 'ratio'").await;
    assert!(told[0].ends_with("it no longer keeps the rows of t from expiring"), "{told:?}");
    let codes = "SELECT DISTINCT code FROM system.epoch_errors WHERE name = 'ratio' AND code < '4'";
    assert_eq!(answer(&client, codes).await, ["22012"]);
    assert_eq!(answer(&analyst, codes).await, ["ERROR 42501"]);
    run(&client, ["INSERT INTO t VALUES (now(), 5)", "ALTER MATERIALIZED VIEW copied RESUME"])
        .await;
    assert_eq!(answer(&client, "TABLE ratio").await, ["ERROR 22012"]);
    assert_eq!(answer(&client, "TABLE share").await, ["20 2"]);
    assert_eq!(answer(&client, "TABLE copied").await, ["0", "5"]);
}

#[tokio::test]
async fn a_view_expires_under_a_reader_that_is_then_fenced() {
    let (mut cluster, client) = start(&format!(
        "CREATE TABLE t (ts timestamptz, n int);
         BEGIN;
         CREATE MATERIALIZED VIEW v WITH ({KEEP}) AS SELECT ts, sum(n) AS n FROM t GROUP BY 1;
         CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM v;
         CREATE MATERIALIZED VIEW copied AS SELECT n FROM v;
         COMMIT;
         ALTER MATERIALIZED VIEW copied SUSPEND;
         INSERT INTO t VALUES (now(), 1);
         FLUSH;
         ALTER MATERIALIZED VIEW copied RESUME;
         ALTER MATERIALIZED VIEW copied SUSPEND;
         INSERT INTO t VALUES (now(), 10);
         FLUSH;
         ALTER MATERIALIZED VIEW copied OWNER TO analyst"
    ))
    .await;
    await_empty(&client, "v").await;
    cluster.kill(&[0]).await;
    cluster.restart(0);
    cluster.await_ready().await;
    let client = cluster.connect(0).await;
    assert_eq!(answer(&client, "TABLE total").await, ["11"]);
    run(&client, ["ALTER MATERIALIZED VIEW copied RESUME"]).await;
    assert_eq!(answer(&client, "TABLE copied").await, ["ERROR 55000"]);
    let later = "INSERT INTO t VALUES ('2200-01-01', 100)";
    run(&client, ["ALTER MATERIALIZED VIEW copied ACCEPT", later]).await;
    assert_eq!(answer(&client, "SELECT n FROM copied WHERE n <> 10").await, ["1", "100"]);
    assert_eq!(answer(&client, "TABLE total").await, ["111"]);
}
