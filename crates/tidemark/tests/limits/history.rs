//! Loaded history and backlogs come to the views a bounded amount an epoch.

use bytes::Bytes;
use futures::SinkExt;
use futures::future::join_all;
use tokio_postgres::{Client, Error};

use super::{CAP_MIB, FAULTS, assert_within_cap, code};
use crate::harness::{Cluster, connect, eventually, rows};

const VIEWS: u64 = 12;
const LOADERS: u64 = 12;
const WRITES: u64 = 8;
const WRITE_ROWS: u64 = 5000;
const ALL_ROWS: u64 = LOADERS * WRITES * WRITE_ROWS;
/// Well above the rows whose groups are as much as an epoch may stage.
const MOST_ROWS: u64 = ALL_ROWS / 2;

/// A cluster whose epochs come only when they are needed, and in which each row starts a group of every view.
async fn start() -> (Cluster, Client) {
    let cluster = Cluster::start(&["--memory", &format!("{CAP_MIB}MiB")]).await;
    let admin = cluster.connect(0).await;
    let table = "CREATE TABLE readings (ts timestamptz, id bigint) WITH (time_column = 'ts')";
    admin.batch_execute(table).await.unwrap();
    for view in 0..VIEWS {
        let view = format!(
            "CREATE MATERIALIZED VIEW v{view} AS \
             SELECT id + {view} AS k, count(*) AS n, sum(id), min(ts), max(ts) FROM readings GROUP BY 1"
        );
        admin.batch_execute(&view).await.unwrap();
    }
    admin.batch_execute("ALTER SYSTEM SET epoch_interval = '10min'").await.unwrap();
    (cluster, admin)
}

async fn copy(client: &Client, name: &str, rows: Bytes) -> Result<u64, Error> {
    client.batch_execute(&format!("BEGIN; SET write_id = '{name}'")).await?;
    let copied = async {
        let mut copy = std::pin::pin!(client.copy_in("COPY readings FROM STDIN").await?);
        copy.send(rows).await?;
        copy.finish().await
    };
    let (copied, ended) = (copied.await, client.batch_execute("COMMIT").await);
    copied.and_then(|count| ended.map(|()| count))
}

fn urls(cluster: &Cluster) -> Vec<String> {
    cluster.nodes.iter().map(|node| node.sql.clone()).collect()
}

async fn load(urls: &[String], day: &str) {
    let loader = async |loader: u64| {
        let client = connect(&urls[loader as usize % urls.len()]).await.unwrap();
        for write in loader * WRITES..(loader + 1) * WRITES {
            let ids = write * WRITE_ROWS..(write + 1) * WRITE_ROWS;
            let rows = Bytes::from(String::from_iter(ids.map(|id| format!("{day}\t{id}\n"))));
            let name = format!("p{loader}:{write}");
            eventually("a write is saved", async || {
                match copy(&client, &name, rows.clone()).await {
                    Err(error) if FAULTS.contains(&code(&error)) => None,
                    outcome => Some(outcome),
                }
            })
            .await
            .unwrap();
        }
    };
    join_all((0..LOADERS).map(loader)).await;
}

async fn number(client: &Client, sql: &str) -> u64 {
    rows(client, sql).await.unwrap()[0].parse().unwrap()
}

async fn check(cluster: &Cluster, admin: &Client) {
    eventually("the rows are flushed", async || admin.batch_execute("FLUSH").await.ok()).await;
    let widest = number(admin, "SELECT max(input_rows) FROM system.epochs").await;
    println!("the widest epoch has taken {widest} rows");
    assert!(widest <= MOST_ROWS, "one epoch has taken {widest} rows");
    assert_within_cap(cluster, "after the load");
    check_views(admin).await;
}

async fn check_views(admin: &Client) {
    for view in [0, VIEWS - 1] {
        let sql = format!("SELECT count(*) FROM v{view} WHERE n = 1 AND sum = k - {view}");
        assert_eq!(number(admin, &sql).await, ALL_ROWS);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn little_history_is_ever_logged_ahead_of_a_live_row() {
    let (cluster, admin) = start().await;
    load(&urls(&cluster), "2001-01-01").await;
    let ahead = ALL_ROWS - number(&admin, "SELECT sum(input_rows) FROM system.epochs").await;
    assert!(ahead <= MOST_ROWS, "a live row would wait for {ahead} others");
    check(&cluster, &admin).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn costly_rows_that_are_already_logged_make_narrow_epochs() {
    let (cluster, admin) = start().await;
    load(&urls(&cluster), "2999-01-01").await;
    check(&cluster, &admin).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_that_wait_for_a_coordinator_outlast_it() {
    let (mut cluster, _) = start().await;
    let (coordinator, mut others) = (cluster.coordinator().await, urls(&cluster));
    others.remove(coordinator);
    let admin = connect(&others[0]).await.unwrap();
    let kill = async {
        let has_begun = "SELECT 1 FROM system.epochs WHERE input_rows > 0";
        eventually("the load has begun", async || rows(&admin, has_begun).await.ok()?.pop()).await;
        cluster.kill(&[coordinator]).await;
    };
    tokio::join!(load(&others, "2001-01-01"), kill);
    eventually("the rows are flushed", async || admin.batch_execute("FLUSH").await.ok()).await;
    check_views(&admin).await;
}
