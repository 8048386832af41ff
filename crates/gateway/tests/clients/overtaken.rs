//! Texts that create a relation which another connection creates before they commit.

use super::*;

const CREATE: &str = "CREATE TABLE IF NOT EXISTS t (id int PRIMARY KEY, n int)";
const ROWS: &str = "SELECT id, n FROM t ORDER BY id";

#[tokio::test(flavor = "multi_thread")]
async fn an_overtaken_text_has_one_table_of_each_name() {
    let (server, client) = Server::with("").await;
    let other = server.connect("").await.unwrap();
    let rival = format!(
        "{CREATE}; INSERT INTO t VALUES (1, 100);
         CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t"
    );
    let insert = "INSERT INTO t VALUES (7, 1)";
    for (before, after, answer, rows) in [
        (insert, "INSERT INTO t VALUES (7, 2)", "", "1|100;7|2"),
        (insert, "TRUNCATE t", "0A000", "1|100"),
        (insert, "UPDATE t SET n = 2", "0A000", "1|100"),
        (insert, ROWS, "0A000", "1|100"),
        (insert, "SELECT * FROM v", "0A000", "1|100"),
        ("TRUNCATE t", ROWS, "0A000", "1|100"),
        ("TRUNCATE t", insert, "", "7|1"),
        ("ALTER TABLE t ADD COLUMN c int", "UPDATE t SET c = 1, n = 2", "", "1|2"),
        ("", ROWS, "1|100", "1|100"),
        ("", "DELETE FROM t", "", ""),
        ("", "TRUNCATE t", "", ""),
        ("", "CREATE TABLE u AS SELECT * FROM t", "", "1|100"),
        ("", &format!("SAVEPOINT s; {ROWS}"), "40001", "1|100"),
    ] {
        // The text's block keeps its transaction open.
        assert_eq!(ask(&client, &format!("{CREATE}; {before}; BEGIN")).await, "");
        assert_eq!(ask(&other, &rival).await, "");
        assert_eq!(ask(&client, after).await, answer, "{before}; {after}");
        assert_eq!(ask(&client, "COMMIT").await, "", "{before}; {after}");
        assert_eq!(ask(&other, ROWS).await, rows, "{before}; {after}");
        assert_eq!(ask(&other, "DROP TABLE t CASCADE").await, "");
    }
    assert_eq!(ask(&client, "FLUSH; SELECT * FROM u").await, "1|100");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_does_not_replace_a_view_that_another_has_created_meanwhile() {
    let (server, client) = Server::with("").await;
    let other = server.connect("").await.unwrap();
    for rest in ["CREATE TABLE z (n int)", "COMMIT"] {
        let begun = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT 1 AS a; BEGIN";
        assert_eq!(ask(&client, begun).await, "");
        assert_eq!(ask(&other, "CREATE MATERIALIZED VIEW v AS SELECT 2 AS a").await, "");
        assert_eq!(ask(&client, rest).await, "40001", "{rest}");
        ask(&client, "ROLLBACK").await;
        assert_eq!(ask(&other, "SELECT * FROM v").await, "2", "{rest}");
        assert_eq!(ask(&other, "DROP MATERIALIZED VIEW v").await, "");
    }
    let explained = "CREATE MATERIALIZED VIEW v AS SELECT 1; BEGIN; EXPLAIN MATERIALIZED VIEW v";
    assert_eq!(ask(&client, explained).await, "0A000");
    server.stop().await;
}
