//! A view is known by what it is made from, and not by what looks like that.

use tempfile::TempDir;
use tokio_postgres::Client;

use crate::backups::{fails_with, succeeds, text};
use crate::harness::Cluster;
use crate::sampler::{answer, run};

const KEEP: &str = "time_column = 'ts', retention = '1 day'";

/// A small cluster that has run these statements, one by one.
pub async fn start(statements: &str) -> (Cluster, Client) {
    let cluster = Cluster::start(&["--nodes", "1", "--regions", "2", "--partitions", "2"]).await;
    let client = cluster.connect(0).await;
    run(&client, statements.split(';')).await;
    (cluster, client)
}

#[tokio::test]
async fn a_view_equals_its_replacement_wherever_that_puts_tables_with_the_same_columns() {
    let (_cluster, client) = start(
        "CREATE SCHEMA s;
         CREATE TABLE t_1 (k int PRIMARY KEY, n int); INSERT INTO t_1 VALUES (1, 3), (2, 5);
         CREATE TABLE t_2 (k int PRIMARY KEY, n int); INSERT INTO t_2 VALUES (1, 10), (3, 20);
         CREATE TABLE s.t_1 (k int PRIMARY KEY, n int); INSERT INTO s.t_1 VALUES (1, 70), (4, 9);
         CREATE VIEW p_1 AS TABLE t_1; CREATE VIEW p_2 AS TABLE t_2",
    )
    .await;
    let forms = [
        "SELECT k, a.n - b.n AS n FROM @1 a JOIN @2 b USING (k)",
        "SELECT k FROM @1 EXCEPT SELECT k FROM @2",
        "SELECT k FROM @1 WHERE k NOT IN (SELECT k FROM @2)",
        "SELECT k FROM @1 a WHERE NOT EXISTS (SELECT FROM @2 b WHERE a.k = b.k)",
        "SELECT sum(n) FROM (SELECT n FROM @1 a UNION ALL SELECT -n FROM @2 b) u",
        "SELECT (SELECT sum(n) FROM @1 a) - (SELECT sum(n) FROM @2 b) AS n",
    ];
    for form in forms {
        for [one, other] in [["t_1", "t_2"], ["t_1", "s.t_1"], ["p_1", "p_2"]] {
            for [first, second] in [[one, other], [other, one]] {
                let query = form.replace("@1", first).replace("@2", second);
                run(&client, [format!("CREATE OR REPLACE MATERIALIZED VIEW v AS {query}")]).await;
                assert_eq!(
                    answer(&client, "TABLE v").await,
                    answer(&client, &query).await,
                    "{query}"
                );
            }
        }
    }
}

#[tokio::test]
async fn a_view_with_history_gains_no_column_together_with_other_tables() {
    let view = |more: &str, [first, second]: [&str; 2]| {
        format!(
            "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT a.n AS x, b.n AS y, sum(t.n){more}
             FROM t JOIN {first} a USING (k) JOIN {second} b USING (k) GROUP BY 1, 2"
        )
    };
    let (_cluster, client) = start(&format!(
        "CREATE TABLE t (ts timestamptz, k int, n int) WITH ({KEEP});
         CREATE TABLE d_1 (k int PRIMARY KEY, n int); INSERT INTO d_1 VALUES (1, 1);
         CREATE TABLE d_2 (k int PRIMARY KEY, n int); INSERT INTO d_2 VALUES (1, 2);
         {}; INSERT INTO t VALUES ('2001-01-01', 1, 100), (now(), 1, 1)",
        view("", ["d_1", "d_2"])
    ))
    .await;
    for more in ["", ", count(*)"] {
        assert_eq!(answer(&client, &view(more, ["d_2", "d_1"])).await, ["ERROR 55000"]);
    }
    run(&client, [view("", ["d_1", "d_2"])]).await;
    assert_eq!(answer(&client, "TABLE v").await, ["1 2 101"]);
}

#[tokio::test]
async fn only_the_columns_that_a_view_uses_are_kept_from_changing() {
    for join in ["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"] {
        let query = format!("SELECT used, sum(n) FROM t {join} d USING (k) GROUP BY 1");
        let (_cluster, client) = start(&format!(
            "CREATE TABLE d (k int PRIMARY KEY, wide smallint); INSERT INTO d VALUES (1), (2);
             CREATE TABLE t (k int, n int); INSERT INTO t VALUES (1, 1), (3, 10), (4, 100);
             ALTER TABLE d ADD note text DEFAULT 'none', ADD used text DEFAULT 'old';
             ALTER TABLE d ALTER wide TYPE int; CREATE MATERIALIZED VIEW v AS {query};
             ALTER TABLE d DROP note; ALTER TABLE d ALTER wide TYPE bigint;
             INSERT INTO d VALUES (3, 5000000000, 'new'); UPDATE d SET wide = 7 WHERE k = 1"
        ))
        .await;
        assert_eq!(answer(&client, "ALTER TABLE d DROP used").await, ["ERROR 2BP01"]);
        assert_eq!(answer(&client, "TABLE v").await, answer(&client, &query).await, "{join}");
    }
}

#[tokio::test]
async fn a_table_is_restored_with_the_readers_that_are_older_than_their_sources() {
    let recent = |n| {
        format!(
            "CREATE OR REPLACE MATERIALIZED VIEW recent AS SELECT k, sum({n}) AS n FROM t GROUP BY 1"
        )
    };
    let (cluster, client) = start(&format!(
        "CREATE TABLE t (k int, n int); INSERT INTO t VALUES (1, 5); {};
         CREATE TABLE s (ts timestamptz, k int) WITH ({KEEP});
         CREATE MATERIALIZED VIEW joined AS SELECT k, sum(n) FROM s JOIN recent USING (k) GROUP BY 1;
         CREATE MATERIALIZED VIEW total AS SELECT sum(sum) FROM joined;
         INSERT INTO s VALUES ('2001-01-01', 1), (now(), 1); FLUSH; {}",
        recent("n"),
        recent("2 * n")
    ))
    .await;
    let place = TempDir::new().unwrap();
    succeeds(cluster.command(&["backup", text(place.path())]));
    run(&client, ["DROP TABLE t CASCADE"]).await;
    let restore =
        ["restore", text(place.path()), "--table", "t", "--with-views", "--forget-expired"];
    fails_with(cluster.command(&restore[..5]), "views such as joined");
    succeeds(cluster.command(&restore));
    assert_eq!(answer(&client, "TABLE total").await, ["10"]);
}

#[tokio::test]
async fn a_view_is_not_swapped_from_under_a_reader_that_rests_on_history() {
    let (_cluster, client) =
        start(&format!("CREATE TABLE t (ts timestamptz, n int) WITH ({KEEP})")).await;
    let views = [
        "CREATE MATERIALIZED VIEW IF NOT EXISTS v AS SELECT n, count(*) FROM t GROUP BY n",
        "CREATE MATERIALIZED VIEW total AS SELECT sum(n * count) FROM v",
    ];
    // What dbt sends for a full refresh.
    let swap = "CREATE MATERIALIZED VIEW v_new AS SELECT n, count(*) FROM t GROUP BY n;
        ALTER MATERIALIZED VIEW v RENAME TO v_old; ALTER MATERIALIZED VIEW v_new RENAME TO v;
        DROP MATERIALIZED VIEW IF EXISTS v_old CASCADE";
    let block = format!("BEGIN; {swap}; COMMIT");
    run(&client, views).await;
    client.batch_execute(&block).await.unwrap();
    run(&client, views).await;
    run(&client, ["INSERT INTO t VALUES ('2001-01-01', 1000), (now(), 5)"]).await;
    for statements in [&block, swap] {
        assert_eq!(answer(&client, statements).await, ["ERROR 55000"]);
        assert_eq!(answer(&client, "TABLE total").await, ["1005"]);
    }
    client.batch_execute(&format!("DROP MATERIALIZED VIEW total; {swap}")).await.unwrap();
    assert_eq!(answer(&client, "TABLE v").await, ["5 1"]);
}
