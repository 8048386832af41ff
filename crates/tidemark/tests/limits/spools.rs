//! Transactions that are too large for one write are whole or absent, in every epoch that can be read.

use std::cell::Cell;
use std::collections::BTreeSet;

use futures::SinkExt;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::harness::{Cluster, connect, eventually, rows};

/// Over twice what a node has for writes, even once compressed.
const WIDE_ROWS: &str = "SELECT g AS n, md5(g::text) || md5((-g)::text) || md5(g || 'a') || \
                         md5(g || 'b') AS text FROM generate_series(1, 300000) g";
const TOTALS: &str = "count(*), count(DISTINCT n), sum(length(text))";
const ALL: &str = "300000 300000 38400000";

async fn small_nodes(nodes: &str) -> Cluster {
    Cluster::start(&["--nodes", nodes, "--memory", "256MiB"]).await
}

async fn run(client: &Client, statements: &[&str]) {
    for sql in statements {
        client.batch_execute(sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"));
    }
}

async fn answer(client: &Client, sql: &str) -> String {
    rows(client, sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}")).join("; ")
}

/// The answers that a query gives while a statement runs, and once after it.
async fn answers_during(cluster: &Cluster, statement: &str, query: &str) -> Vec<String> {
    let (writer, reader) = (cluster.connect(0).await, cluster.connect(0).await);
    let (is_done, mut seen) = (Cell::new(false), BTreeSet::from([answer(&reader, query).await]));
    let read = async {
        while !is_done.get() {
            match rows(&reader, query).await {
                Ok(rows) => seen.extend(rows),
                Err(error) => assert_eq!(error.code(), Some(&SqlState::T_R_SERIALIZATION_FAILURE)),
            }
        }
        seen.insert(answer(&reader, query).await);
    };
    tokio::join!(read, async {
        run(&writer, &[statement]).await;
        is_done.set(true);
    });
    Vec::from_iter(seen)
}

#[tokio::test]
async fn streams_take_statements_that_pass_a_nodes_memory_for_writes() {
    let cluster = small_nodes("1").await;
    let client = cluster.connect(0).await;
    run(&client, &[&format!("CREATE TABLE first AS {WIDE_ROWS}")]).await;
    assert_eq!(answer(&client, &format!("SELECT {TOTALS} FROM first")).await, ALL);

    let view = "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t";
    run(&client, &["CREATE TABLE t (n int, text text)", "CREATE TABLE log (n int)", view]).await;
    let failing = "INSERT INTO t SELECT n + 0 / (n - 299999), text FROM ({WIDE_ROWS}) w";
    let failed = client.batch_execute(&failing.replace("{WIDE_ROWS}", WIDE_ROWS)).await;
    assert_eq!(failed.unwrap_err().code(), Some(&SqlState::DIVISION_BY_ZERO));

    let block = "BEGIN; SET LOCAL write_id = 'p:1'; INSERT INTO log VALUES (1); \
                 INSERT INTO t SELECT * FROM first; SAVEPOINT s; INSERT INTO t SELECT * FROM first; \
                 ROLLBACK TO s; INSERT INTO t VALUES (0, ''); COMMIT";
    let counts = "SELECT (TABLE v), count(*), (SELECT count(*) FROM log) FROM t";
    assert_eq!(answers_during(&cluster, block, counts).await, ["0 0 0", "300001 300001 1"]);
    assert_eq!(answers_during(&cluster, block, counts).await, ["300001 300001 1"]);

    run(&client, &["BEGIN", "TRUNCATE t"]).await;
    let source = cluster.connect(0).await;
    let mut copied = std::pin::pin!(source.copy_out("COPY first TO STDOUT").await.unwrap());
    let mut sink = std::pin::pin!(client.copy_in("COPY t FROM STDIN").await.unwrap());
    sink.send_all(&mut copied).await.unwrap();
    assert_eq!(sink.finish().await.unwrap(), 300_000);
    run(&client, &["COMMIT"]).await;
    let totals = answer(&client, &format!("SELECT (TABLE v), {TOTALS} FROM t")).await;
    assert_eq!(totals, format!("300000 {ALL}"));
}

#[tokio::test]
async fn a_large_keyed_table_is_filled_updated_and_emptied() {
    let cluster = small_nodes("1").await;
    let client = cluster.connect(0).await;
    let view = "CREATE MATERIALIZED VIEW v AS SELECT count(*), sum(length(text)) FROM t";
    run(&client, &["CREATE TABLE t (n int PRIMARY KEY, text text)", view]).await;
    let insert = "INSERT INTO t SELECT g, repeat('x', 100) FROM generate_series(1, 150000) g";
    let steps = [
        (&*format!("{insert}; INSERT INTO t VALUES (1, '')"), ["0 NULL", "150000 14999900"]),
        ("UPDATE t SET text = text || 'y'", ["150000 14999900", "150000 15149900"]),
        (&format!("TRUNCATE t; {insert} WHERE g > 10"), ["149990 14999000", "150000 15149900"]),
        ("DELETE FROM t WHERE n > 11", ["1 100", "149990 14999000"]),
    ];
    for (statement, states) in steps {
        assert_eq!(answers_during(&cluster, statement, "TABLE v").await, states, "{statement}");
    }

    run(&client, &[insert, "BEGIN", "UPDATE t SET text = text || 'y'"]).await;
    run(&cluster.connect(0).await, &["UPDATE t SET text = 'other' WHERE n = 149999"]).await;
    let lost = client.batch_execute("COMMIT").await.unwrap_err();
    assert_eq!(lost.code(), Some(&SqlState::T_R_SERIALIZATION_FAILURE));
    assert_eq!(answer(&client, "TABLE v").await, "150000 14999905");
}

#[tokio::test]
async fn a_large_statement_is_refused_whole_if_a_keyed_row_expires_before_its_commit() {
    let cluster = small_nodes("1").await;
    let (client, other) = (cluster.connect(0).await, cluster.connect(0).await);
    let table = "CREATE TABLE t (n int, ts timestamptz, text text, PRIMARY KEY (n, ts)) \
                 WITH (time_column = 'ts', retention = '10 seconds')";
    let view = "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t";
    let lasting =
        "INSERT INTO t SELECT g, '2999-01-01', repeat('x', 100) FROM generate_series(1, 150000) g";
    let fleeting = "INSERT INTO t VALUES (0, now(), '')";
    run(&client, &[table, view, "BEGIN", lasting, fleeting]).await;
    run(&other, &["FLUSH", fleeting]).await;
    let is_empty = async || (answer(&other, "SELECT count(*) FROM t").await == "0").then_some(());
    eventually("the row expires", is_empty).await;
    let refused = client.batch_execute("COMMIT").await.unwrap_err();
    assert_eq!(refused.code(), Some(&SqlState::T_R_SERIALIZATION_FAILURE));
    assert_eq!(answers_during(&cluster, lasting, "TABLE v").await, ["1", "150001"]);
}

#[tokio::test]
async fn a_large_statement_that_has_committed_is_applied_once_though_all_nodes_die() {
    let mut cluster = small_nodes("3").await;
    let (client, other) = (cluster.connect(0).await, cluster.connect(1).await);
    let view = "CREATE MATERIALIZED VIEW v AS SELECT n % 1000 AS k, count(*) FROM t GROUP BY 1";
    run(&client, &["CREATE TABLE t (n int)", "CREATE TABLE log (n int)", view]).await;
    let block = "INSERT INTO log VALUES (1); INSERT INTO t SELECT generate_series(1, 2000000)";
    let crash = async {
        let is_committed = async || (answer(&other, "TABLE log").await == "1").then_some(());
        eventually("the transaction commits", is_committed).await;
        cluster.kill(&[0, 1, 2]).await;
    };
    _ = tokio::join!(client.batch_execute(block), crash);
    (0..3).for_each(|index| cluster.restart(index));
    let sql = "SELECT count(*), sum(n), (SELECT sum(count) FROM v) FROM t";
    let totals = async || rows(&connect(&cluster.nodes[2].sql).await.ok()?, sql).await.ok();
    assert_eq!(eventually("it is applied", totals).await, ["2000000 2000001000000 2000000"]);
    let widest = "SELECT max(input_rows) < 2000000 FROM system.epochs";
    assert_eq!(answer(&cluster.connect(2).await, widest).await, "t");
}

#[tokio::test]
async fn a_view_that_is_created_meanwhile_has_no_part_of_a_large_statement_whose_rows_had_expired()
{
    let cluster = small_nodes("1").await;
    let (client, other) = (cluster.connect(0).await, cluster.connect(0).await);
    let table = "CREATE TABLE t (ts timestamptz) WITH (time_column = 'ts', retention = '1 day')";
    let view = |name| format!("CREATE MATERIALIZED VIEW {name} AS SELECT count(*) FROM t");
    run(&client, &[table, "CREATE TABLE log (n int)", &view("earlier")]).await;
    let block = ["INSERT INTO log VALUES (1); \
                  INSERT INTO t SELECT '2020-01-01' FROM generate_series(1, 2000000)"];
    tokio::join!(run(&client, &block), async {
        let is_committed = async || (answer(&other, "TABLE log").await == "1").then_some(());
        eventually("the transaction commits", is_committed).await;
        run(&other, &["FLUSH", "FLUSH", &view("later")]).await;
    });
    assert_eq!(answer(&other, "SELECT (TABLE earlier), (TABLE later)").await, "2000000 0");
}

#[tokio::test]
async fn a_read_that_waits_for_a_large_statement_outlasts_its_views_replacement() {
    let cluster = Cluster::start(&["--nodes", "1", "--memory", "1GiB"]).await;
    let [writer, definer, reader] =
        [cluster.connect(0).await, cluster.connect(0).await, cluster.connect(0).await];
    let view = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT count(*) FROM t";
    run(&definer, &["CREATE TABLE t (id int PRIMARY KEY)", view]).await;
    let is_saved = Cell::new(false);
    let write = async {
        run(&writer, &["INSERT INTO t SELECT generate_series(1, 1200000)"]).await;
        is_saved.set(true);
    };
    let read = async {
        while !is_saved.get()
            && answer(&reader, "SELECT state FROM system.views").await == "running"
        {}
        let replace = async { run(&definer, &[&format!("{view} WHERE id > 0")]).await };
        tokio::join!(answer(&reader, "SELECT * FROM v"), replace).0
    };
    assert_eq!(tokio::join!(read, write).0, "1200000");
}

#[tokio::test]
async fn a_block_changes_any_number_of_keyed_rows_by_their_keys() {
    let cluster = small_nodes("1").await;
    let client = cluster.connect(0).await;
    let fill = "INSERT INTO k SELECT g, 1 FROM generate_series(1, 300000) g";
    run(&client, &["CREATE TABLE k (id int PRIMARY KEY, n int)", fill]).await;
    for later in
        ["UPDATE k SET n = 5", "UPDATE k SET n = 5 WHERE id > 9; DELETE FROM k WHERE id = 10"]
    {
        let block = format!("BEGIN; UPDATE k SET n = 0 WHERE id = 9; {later}");
        let error = client.batch_execute(&block).await.unwrap_err();
        assert_eq!(error.code(), Some(&SqlState::FEATURE_NOT_SUPPORTED));
        run(&client, &["ROLLBACK"]).await;
    }
    for (change, totals) in [
        ("UPDATE k SET n = 0 WHERE id = 9; UPDATE k SET n = 2 WHERE id <> 9", "300000 599998"),
        ("DELETE FROM k WHERE id > 150000", "150000 299998"),
        ("TRUNCATE k; INSERT INTO k VALUES (1, 7)", "1 7"),
    ] {
        run(&client, &["BEGIN", change, "COMMIT"]).await;
        assert_eq!(answer(&client, "SELECT count(*), sum(n) FROM k").await, totals);
    }
}

/// As dbt does for an incremental model or a snapshot.
#[tokio::test]
async fn a_transaction_reads_its_large_temporary_table() {
    let cluster = small_nodes("1").await;
    let client = cluster.connect(0).await;
    let view = "CREATE MATERIALIZED VIEW v AS SELECT count(*), sum(length(text)) FROM t";
    run(&client, &["CREATE TABLE t AS SELECT 1 AS n, 'old' AS text", view, "BEGIN"]).await;
    run(&client, &[&format!("CREATE TEMPORARY TABLE new AS {WIDE_ROWS}")]).await;
    run(&client, &["SAVEPOINT a; INSERT INTO new SELECT * FROM new WHERE n < 9000; ROLLBACK TO a"])
        .await;
    assert_eq!(answer(&client, &format!("SELECT {TOTALS} FROM new")).await, ALL);
    let update = "UPDATE t SET n = -1, text = '' FROM new WHERE new.n = t.n";
    run(&client, &[update, "INSERT INTO t SELECT * FROM new", "COMMIT"]).await;
    assert_eq!(answer(&client, &format!("SELECT {TOTALS} FROM t WHERE n > 0")).await, ALL);
    assert_eq!(answer(&client, "TABLE v").await, "300001 38400000");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_upsert_of_any_size_is_refused_exactly_if_it_has_a_key_twice() {
    let cluster = small_nodes("1").await;
    let client = cluster.connect(0).await;
    run(&client, &["CREATE TABLE k (id int PRIMARY KEY, n int)"]).await;
    let upsert = |id: &str| {
        format!(
            "INSERT INTO k SELECT {id}, g FROM generate_series(1, 600000) g
             ON CONFLICT (id) DO UPDATE SET n = excluded.n"
        )
    };
    for (first, again) in [(1, 2), (1, 300_000), (300_000, 600_000)] {
        let twice = upsert(&format!("CASE g WHEN {again} THEN {first} ELSE g END"));
        let error = client.batch_execute(&twice).await.unwrap_err();
        assert_eq!(error.code(), Some(&SqlState::CARDINALITY_VIOLATION), "{twice}");
    }
    assert_eq!(answer(&client, "FLUSH; SELECT count(*) FROM k").await, "0");
    run(&client, &[&upsert("g")]).await;
    assert_eq!(answer(&client, "SELECT count(*) FROM k WHERE id = n").await, "600000");
}
