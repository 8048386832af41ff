//! A row that follows long texts to the readers of a view with a retention, and expires. Even if it
//! has to wait at the entrance of their cohort, no change to their other sources may lose it.

use tokio_postgres::Client;

use super::REFUSED;
use super::model::RETENTION;
use crate::harness::{Cluster, eventually, rows};
use crate::sampler::run;

/// `bills` reads `used`, `extra` and `active`, and shares its cohort with many views that keep the texts.
async fn start() -> (Cluster, Client) {
    let cluster = Cluster::start(&["--nodes", "1", "--regions", "2", "--memory", "2GiB"]).await;
    let client = cluster.connect(0).await;
    let keeper = |n| format!("CREATE MATERIALIZED VIEW k{n} AS SELECT max(body || {n}) FROM used");
    let keepers = Vec::from_iter((0..40).map(keeper)).join(";");
    let script = format!(
        "CREATE TABLE t (ts timestamptz, site int, body text);
         CREATE TABLE extra (ts timestamptz);
         CREATE TABLE sites (site int);
         INSERT INTO extra VALUES ('2000-01-01Z');
         INSERT INTO sites VALUES (1);
         CREATE MATERIALIZED VIEW active AS SELECT site FROM sites;
         CREATE MATERIALIZED VIEW used {RETENTION} AS SELECT * FROM t;
         BEGIN;
         CREATE MATERIALIZED VIEW bills AS
           SELECT ts FROM used JOIN active USING (site) UNION ALL SELECT ts FROM extra;
         {keepers};
         COMMIT"
    );
    run(&client, script.split(';')).await;
    (cluster, client)
}

/// Returns the row's time once it has expired. A row that came too late is followed by one with more time left.
async fn expire_row_behind_long_texts(client: &Client) -> String {
    let texts = "INSERT INTO t SELECT now() + interval '1 day', 2, g || repeat('x', 100000)
                 FROM generate_series(1, 25) g";
    run(client, [texts, texts, "FLUSH"]).await;
    let is_kept = async |time: &str| {
        let sql = format!("SELECT count(*) FROM used WHERE ts = '{time}'");
        rows(client, &sql).await.unwrap() == ["1"]
    };
    let mut seconds = 1;
    let time = eventually("a row arrives before it expires", async || {
        seconds *= 2;
        let sql = format!("SELECT now() - interval '{} seconds'", 3600 - seconds);
        let time = rows(client, &sql).await.unwrap().remove(0);
        run(client, [&format!("INSERT INTO t VALUES ('{time}', 1, 'short')"), "FLUSH"]).await;
        is_kept(&time).await.then_some(time)
    })
    .await;
    eventually("it has expired", async || (!is_kept(&time).await).then_some(())).await;
    time
}

async fn billed_at(client: &Client, time: &str) -> Vec<String> {
    rows(client, &format!("SELECT count(*) FROM bills WHERE ts = '{time}'")).await.unwrap()
}

#[tokio::test]
async fn a_row_behind_long_texts_outlasts_a_blocks_truncation_of_another_table() {
    let (cluster, client) = start().await;
    run(&client, ["BEGIN", "TRUNCATE extra"]).await;
    let time = expire_row_behind_long_texts(&cluster.connect(0).await).await;
    // The block has planned a fill, which must be refused if it would lose the row.
    if let Err(error) = rows(&client, "COMMIT").await {
        assert!(matches!(error.code().map(|it| it.code()), Some("40001" | REFUSED)), "{error:?}");
        assert_eq!(billed_at(&client, "2000-01-01Z").await, ["1"]);
        run(&client, ["TRUNCATE extra"]).await;
    }
    assert_eq!(billed_at(&client, &time).await, ["1"]);
    assert_eq!(billed_at(&client, "2000-01-01Z").await, ["0"]);
}

#[tokio::test]
async fn a_row_behind_long_texts_outlasts_a_forgetful_replacement_of_another_source() {
    let (_cluster, client) = start().await;
    let time = expire_row_behind_long_texts(&client).await;
    let replace = "CREATE OR REPLACE MATERIALIZED VIEW active WITH (forget_expired) AS
                   SELECT site FROM sites WHERE site > 0";
    run(&client, [replace]).await;
    assert_eq!(billed_at(&client, &time).await, ["1"]);
}
