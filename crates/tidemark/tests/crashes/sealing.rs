//! Views whose history is sealed, through late rows, corrections, a changed dimension and kills.

use tokio_postgres::Client;

use crate::harness::{Cluster, eventually, rows};

const TABLES: &str = "
    CREATE TABLE reads (ts timestamptz NOT NULL, meter int NOT NULL, kwh float8, register bigint, note text)
        WITH (shard_by = 'meter', time_column = 'ts');
    CREATE TABLE once (meter int, ts timestamptz, kwh numeric(8,3), PRIMARY KEY (meter, ts));
    CREATE TABLE meters (id int PRIMARY KEY, feeder int);
    INSERT INTO meters SELECT n, n % 3 FROM generate_series(0, 19) n";
const VIEWS: [&str; 5] = [
    "SELECT meter, date_trunc('hour', ts) AS hour, count(*) AS n, sum(kwh) AS kwh, min(kwh) AS low FROM reads GROUP BY 1, 2",
    "SELECT note, ts::date AS day, max(register) AS high FROM reads GROUP BY 1, 2",
    "SELECT meter, ts, register - lag(register) OVER (PARTITION BY meter ORDER BY ts, register) AS wh FROM reads",
    "SELECT feeder, ts, sum(kwh) AS kwh, max(kwh) AS peak FROM reads JOIN meters ON id = meter GROUP BY 1, 2",
    "SELECT meter, ts, kwh, feeder FROM once JOIN meters ON id = meter",
];

async fn write(client: &Client, quarters: &str) {
    let all = format!(
        "SELECT timestamptz '2020-01-01' + q * interval '15 minutes' AS ts, m, q
         FROM generate_series(0, 19) m, generate_series({quarters}) q"
    );
    let inserts = format!(
        "INSERT INTO reads SELECT ts, m, nullif((q * 37 + m) % 500, 7) / 1000.0, 100 * q + m, 'n' || m % 4 FROM ({all}) r;
         INSERT INTO once SELECT m, ts, q / 8.0 FROM ({all}) r"
    );
    client.batch_execute(&inserts).await.unwrap();
}

async fn assert_views_equal_queries(client: &Client) {
    for (number, query) in VIEWS.iter().enumerate() {
        let view = format!("SELECT * FROM v{number}");
        let differences =
            format!("(({view}) EXCEPT ALL ({query})) UNION ALL (({query}) EXCEPT ALL ({view}))");
        let found = eventually("a read", async || rows(client, &differences).await.ok()).await;
        assert_eq!(found, [""; 0], "{query}");
    }
    let hour = "SELECT count(*) FROM v0 WHERE hour = '2020-01-01 05:00+00'";
    assert_eq!(rows(client, hour).await.unwrap(), ["20"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sealed_views_follow_every_change_and_need_no_switch_to_be_read() {
    let mut cluster = Cluster::start_with(&[("TIDEMARK_SEAL_EVERY", "1s")], &[]).await;
    let client = cluster.connect(0).await;
    client.batch_execute(TABLES).await.unwrap();
    for (number, query) in VIEWS.iter().enumerate() {
        client
            .batch_execute(&format!("CREATE MATERIALIZED VIEW v{number} AS {query}"))
            .await
            .unwrap();
    }
    write(&client, "0, 46, 2").await;
    // Each reading is under the window and in its view, among the facts, and in the keyed table and its join.
    eventually("most is sealed", async || {
        client.batch_execute("FLUSH").await.ok()?;
        (cluster.metric("tidemark_sealed_entries_total").await >= 4.0 * 480.0).then_some(())
    })
    .await;
    assert_views_equal_queries(&client).await;

    write(&client, "1, 47, 4").await;
    let changes = "DELETE FROM reads WHERE meter = 3 AND register % 300 = 3; DELETE FROM once WHERE meter = 4;
        UPDATE meters SET feeder = feeder + 1 WHERE id % 5 = 0";
    for change in changes.split(';') {
        client.batch_execute(change).await.unwrap();
    }
    assert_views_equal_queries(&client).await;

    cluster.kill(&[0, 1, 2]).await;
    (0..3).for_each(|index| cluster.restart(index));
    cluster.await_ready().await;
    let client = cluster.connect(1).await;
    write(&client, "3, 47, 4").await;
    client.batch_execute("DELETE FROM once WHERE meter = 5").await.unwrap();
    assert_views_equal_queries(&client).await;
    assert_eq!(rows(&client, "SELECT count(*) FROM once").await.unwrap(), ["876"]);
}
