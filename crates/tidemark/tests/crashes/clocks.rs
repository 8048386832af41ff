//! A cluster that starts with all its clocks far ahead, as after an outage or by mistake.

use nix::sys::signal::Signal;
use tokio_postgres::Client;

use crate::harness::{Cluster, eventually, rows};

const CREATE: [&str; 4] = [
    "CREATE TABLE r (ts timestamptz) WITH (time_column = 'ts', retention = '7 days')",
    "CREATE MATERIALIZED VIEW recent AS SELECT count(*) n FROM r WHERE ts > now() - interval '1 day'",
    "CREATE MATERIALIZED VIEW hourly WITH (time_column = 'hour', retention = '7 days') AS \
     SELECT date_trunc('hour', ts) AS hour, count(*) n FROM r GROUP BY 1",
    "INSERT INTO r VALUES (now()); FLUSH",
];

/// The library that gives a process another time of day. Without it these tests are skipped.
fn libfaketime() -> Option<String> {
    let dirs = std::fs::read_dir("/usr/lib").ok()?.flatten();
    let found = dirs.map(|it| it.path().join("faketime/libfaketimeMT.so.1")).find(|it| it.exists());
    if found.is_none() {
        eprintln!("skipped: faketime is not installed");
    }
    Some(found?.display().to_string())
}

async fn cluster_with_a_row() -> Cluster {
    let cluster = Cluster::start(&["--regions", "2", "--partitions", "2"]).await;
    let client = cluster.connect(0).await;
    for sql in CREATE {
        client.batch_execute(sql).await.unwrap();
    }
    cluster
}

async fn restart(cluster: &mut Cluster, library: &str, days_ahead: i64) -> Client {
    cluster.stop(Signal::SIGINT);
    let offset = format!("+{days_ahead}d");
    let clock =
        [("LD_PRELOAD", library), ("FAKETIME", &offset), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")];
    cluster.reopen_with(&clock).await;
    let (client, unix_s) =
        (cluster.connect(0).await, tidemark_base::Timestamp::now().0 / 1_000_000);
    let sql = format!("FLUSH; SELECT round((extract(epoch FROM now()) - {unix_s}) / 86400)::int");
    eventually("now() follows the clocks, or status says why not", async || {
        let follows = rows(&client, &sql).await.ok()? == [days_ahead.to_string()];
        (follows || cluster.status().await["problems"].to_string().contains("clocks")).then_some(())
    })
    .await;
    client
}

/// The rows of the table, of the view with a retention, and of the one with `now()`.
async fn counts(client: &Client) -> Vec<String> {
    let sql =
        "SELECT count(*) FROM r; SELECT coalesce(sum(n), 0) FROM hourly; SELECT n FROM recent";
    rows(client, sql).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clocks_that_were_a_month_ahead_lose_no_row_of_a_table_or_view() {
    let Some(library) = libfaketime() else { return };
    let mut cluster = cluster_with_a_row().await;
    let client = restart(&mut cluster, &library, 30).await;
    client.batch_execute("INSERT INTO r VALUES (now() - interval '30 days')").await.unwrap();
    assert_eq!(counts(&client).await, ["2", "2", "0"]);
    let client = restart(&mut cluster, &library, 0).await;
    assert_eq!(counts(&client).await, ["2", "2", "2"]);
    assert_eq!(cluster.status().await["holds"], serde_json::json!([]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rows_expire_once_an_outage_is_accepted_and_none_is_taken_that_would_never_show() {
    let Some(library) = libfaketime() else { return };
    let mut cluster = cluster_with_a_row().await;
    let client = restart(&mut cluster, &library, 30).await;
    assert!(cluster.status().await["holds"].to_string().contains("ALTER SYSTEM ACCEPT CLOCK"));
    client.batch_execute("ALTER SYSTEM ACCEPT CLOCK").await.unwrap();
    assert_eq!(counts(&client).await, ["0", "0", "0"]);
    assert_eq!(cluster.status().await["holds"], serde_json::json!([]));

    let client = restart(&mut cluster, &library, 0).await;
    let refusal = client.batch_execute("INSERT INTO r VALUES (now() - interval '30 days')").await;
    assert_eq!(refusal.unwrap_err().code().unwrap().code(), "55000");
    client.batch_execute("INSERT INTO r VALUES (now() - interval '60 days')").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leap_refuses_no_fresh_key() {
    let Some(library) = libfaketime() else { return };
    let mut cluster = Cluster::start(&["--nodes", "1", "--partitions", "2"]).await;
    let create = "CREATE TABLE k (ts timestamptz PRIMARY KEY) \
        WITH (time_column = 'ts', retention = '1 hour'); INSERT INTO k VALUES (now())";
    cluster.connect(0).await.batch_execute(create).await.unwrap();
    let client = restart(&mut cluster, &library, 2).await;
    client.batch_execute("INSERT INTO k VALUES (now() - interval '2 days')").await.unwrap();
    let client = restart(&mut cluster, &library, 0).await;
    assert_eq!(rows(&client, "SELECT count(*) FROM k").await.unwrap(), ["2"]);
}
