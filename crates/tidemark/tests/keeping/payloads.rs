//! Uuids, documents and arrays come back from segments and from a backup as they were written.

use tempfile::TempDir;

use crate::backups::{succeeds, text};
use crate::harness::load::segments;
use crate::harness::{Cluster, eventually, rows};
use crate::sampler::run;

const ROWS: &str = "SELECT n, md5(n::text)::uuid AS id,
    CASE WHEN n % 7 > 0 THEN jsonb_build_object('n', n % 5 * 1.50, 'pad', repeat('é', n % 50)) END AS body,
    to_json(nullif(n % 3, 0)) AS note,
    CASE WHEN n % 4 > 0 THEN (ARRAY[n, NULL, 0.5])[:n % 5] END AS volts,
    ARRAY[n * interval '1 mon 1 us', NULL] AS spans,
    ARRAY[to_jsonb(n), NULL] AS parts
    FROM generate_series(1, 20000) n";

#[tokio::test]
async fn a_null_document_is_exported_and_loaded_as_one() {
    let (cluster, place) = (Cluster::start(&["--nodes", "1"]).await, TempDir::new().unwrap());
    let client = cluster.connect(0).await;
    let query = "SELECT * FROM (VALUES (1, 'null'::jsonb, '{NULL}'::int[]), (2, NULL, NULL)) v (n, body, volts)";
    for format in ["csv", "jsonl"] {
        let (table, file) = (format!("from_{format}"), place.path().join(format!("rows.{format}")));
        run(&client, [format!("CREATE TABLE {table} (n int, body jsonb, volts int[])")]).await;
        succeeds(cluster.command(&["export", query, text(&file)]));
        succeeds(cluster.command(&["load", &table, text(&file)]));
        let loaded = rows(&client, &format!("FLUSH; SELECT * FROM {table} ORDER BY n")).await;
        assert_eq!(loaded.unwrap(), ["1 null {NULL}", "2 NULL NULL"], "{format}");
    }
}

#[tokio::test]
async fn json_keeps_its_blanks_through_csv() {
    let (cluster, place) = (Cluster::start(&["--nodes", "1"]).await, TempDir::new().unwrap());
    let (client, file) = (cluster.connect(0).await, place.path().join("rows.csv"));
    run(&client, ["CREATE TABLE events (n int, body json)"]).await;
    succeeds(cluster.command(&["export", "SELECT 1 AS n, ' [1] '::json AS body", text(&file)]));
    succeeds(cluster.command(&["load", "events", text(&file)]));
    let loaded = rows(&client, "FLUSH; SELECT '<' || body::text || '>' FROM events").await;
    assert_eq!(loaded.unwrap(), ["< [1] >"]);
}

#[tokio::test]
async fn payloads_outlast_a_flush_and_a_restore() {
    let (size, place) = (["--nodes", "1", "--regions", "1"], TempDir::new().unwrap());
    let source = Cluster::start(&size).await;
    let columns =
        "id uuid, body jsonb, note json, volts numeric[], spans interval[], parts jsonb[]";
    let groups =
        "SELECT body -> 'n' AS part, count(*), max(volts) FROM stream WHERE n > 0 GROUP BY 1";
    let statements = [
        format!("CREATE TABLE stream (n int, {columns}) WITH (shard_by = 'id')"),
        format!("CREATE TABLE keyed (n int, {columns}, PRIMARY KEY (id))"),
        format!("CREATE MATERIALIZED VIEW parts AS {groups}"),
        format!("INSERT INTO stream {ROWS}"),
        format!("INSERT INTO keyed {ROWS}"),
        "FLUSH".into(),
    ];
    run(&source.connect(0).await, statements).await;
    let check = async |cluster: &Cluster| {
        let client = cluster.connect(0).await;
        let sorted = async |sql: &str| {
            rows(&client, &format!("SELECT * FROM ({sql}) x ORDER BY 1")).await.unwrap()
        };
        let written = sorted(ROWS).await;
        assert!(
            sorted("SELECT * FROM stream WHERE n > 0").await == written
                && sorted("TABLE keyed").await == written
        );
        assert_eq!(sorted("SELECT * FROM stream WHERE n = 12346").await, written[12345..][..1]);
        assert_eq!(sorted("TABLE parts").await, sorted(groups).await);
    };
    check(&source).await;
    // So many rows are flushed at once, with those before them.
    run(
        &source.connect(0).await,
        ["INSERT INTO stream (n) SELECT 0 FROM generate_series(1, 2200000)"],
    )
    .await;
    eventually("the rows are in segments", async || segments(&source.nodes[0].dir).pop()).await;
    check(&source).await;
    succeeds(source.command(&["backup", text(place.path())]));
    drop(source);

    let target = Cluster::start(&size).await;
    succeeds(target.command(&["restore", text(place.path())]));
    check(&target).await;
}
