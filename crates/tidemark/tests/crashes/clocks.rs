//! A cluster that starts with all its clocks far ahead, as after an outage or by mistake.

use futures::StreamExt;
use nix::sys::signal::Signal;
use tokio_postgres::Client;

use crate::harness::{Cluster, PATIENCE, eventually, rows};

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
    assert_eq!(counts(&client).await, ["2", "0", "0"]);
    client.batch_execute("SET read_held = on").await.unwrap();
    assert_eq!(counts(&client).await, ["2", "2", "0"]);
    let epoch = rows(&client, "SELECT current_epoch()").await.unwrap().remove(0);
    let client = restart(&mut cluster, &library, 0).await;
    assert_eq!(counts(&client).await, ["2", "2", "2"]);
    let last: i64 = rows(&client, "SELECT current_epoch()").await.unwrap()[0].parse().unwrap();
    let subscribe = format!("COPY (SUBSCRIBE hourly AFTER EPOCH {epoch}) TO STDOUT");
    let mut lines = std::pin::pin!(client.copy_out(&subscribe).await.unwrap());
    let mut gained = 0;
    while gained != 2 {
        let line = tokio::time::timeout(PATIENCE, lines.next()).await.unwrap().unwrap().unwrap();
        let fields = Vec::from_iter(str::from_utf8(&line).unwrap().trim_end().split('\t'));
        let [at, diff, n] = [0, 1, 3].map(|at| fields[at].parse::<i64>().unwrap_or(0));
        assert!(at <= last, "a subscriber has not got the rows back");
        gained += diff * n;
    }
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
async fn a_leap_takes_no_history_through_a_condition_on_now_and_refuses_no_fresh_key() {
    let Some(library) = libfaketime() else { return };
    let mut cluster = Cluster::start(&["--nodes", "1", "--partitions", "2"]).await;
    let client = cluster.connect(0).await;
    for sql in [
        "CREATE TABLE k (ts timestamptz PRIMARY KEY) WITH (time_column = 'ts', retention = '1 hour')",
        "CREATE MATERIALIZED VIEW brief WITH (time_column = 'ts', retention = '15 seconds') AS \
         SELECT ts FROM k WHERE ts > now() - interval '1 day'",
        "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM brief",
        "INSERT INTO k VALUES (now()); FLUSH",
    ] {
        client.batch_execute(sql).await.unwrap();
    }
    let client = restart(&mut cluster, &library, 2).await;
    client.batch_execute("INSERT INTO k VALUES (now() - interval '2 days')").await.unwrap();
    let is_past = "FLUSH; SELECT max(trusted_at) - interval '15 seconds' > (SELECT min(ts) FROM k) \
        FROM system.epochs";
    client.batch_execute("SET read_held = on").await.unwrap();
    let has_passed = async || (rows(&client, is_past).await.unwrap() == ["t"]).then_some(());
    eventually("the first row is past the view's retention", has_passed).await;
    let client = restart(&mut cluster, &library, 0).await;
    assert_eq!(rows(&client, "TABLE total; SELECT count(*) FROM k").await.unwrap(), ["2", "2"]);
    let held = "SET LOCAL read_held = on; TABLE brief";
    let is_empty = async || rows(&client, held).await.unwrap().is_empty().then_some(());
    eventually("the view's clock runs again", is_empty).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_view_that_hides_rows_gets_no_new_reader_until_an_outage_is_accepted() {
    let Some(library) = libfaketime() else { return };
    let mut cluster = cluster_with_a_row().await;
    let client = restart(&mut cluster, &library, 30).await;
    let create = "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM hourly";
    for sql in [create, &format!("BEGIN; CREATE TABLE other (n int); {create}; COMMIT")] {
        let refusal = client.batch_execute(sql).await.unwrap_err();
        let refusal = refusal.as_db_error().unwrap();
        assert_eq!(refusal.code().code(), "55000");
        assert!(refusal.message().contains("ALTER SYSTEM ACCEPT CLOCK"), "{refusal}");
        client.batch_execute("ROLLBACK").await.unwrap();
    }
    client
        .batch_execute("CREATE MATERIALIZED VIEW of_table AS SELECT count(*) FROM r")
        .await
        .unwrap();
    client.batch_execute("ALTER SYSTEM ACCEPT CLOCK").await.unwrap();
    client.batch_execute(create).await.unwrap();
    let both = "TABLE total; SELECT count(*) FROM hourly";
    assert_eq!(rows(&client, both).await.unwrap(), ["0", "0"]);
}
