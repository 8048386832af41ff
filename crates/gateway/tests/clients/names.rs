//! Statements whose names another connection gives a new meaning.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_transactions_own_definitions_do_not_overtake_its_writes() {
    let (server, client) = Server::with("CREATE SCHEMA s; CREATE TABLE t (n int)").await;
    let hides = "INSERT INTO t VALUES (1); CREATE TABLE t (n int); INSERT INTO t VALUES (2)";
    run_each(&client, &["SET search_path = s, public", hides]).await;
    assert_eq!(ask(&client, "SELECT * FROM public.t a, s.t b").await, "1|2");
    run_each(&client, &["BEGIN; DROP TABLE t; INSERT INTO t VALUES (3); COMMIT"]).await;
    assert_eq!(ask(&client, "SELECT n FROM t ORDER BY n").await, "1;3");

    run_each(&client, &["CREATE VIEW a AS SELECT 1 AS n", "ALTER VIEW a RENAME TO b"]).await;
    run_each(&client, &["BEGIN; CREATE OR REPLACE VIEW b AS SELECT 2 AS n; COMMIT"]).await;
    assert_eq!(ask(&client, "SELECT n FROM b").await, "2");
    let view = "CREATE MATERIALIZED VIEW m AS SELECT sum(n) FROM t";
    run_each(&client, &["BEGIN", view, "ALTER TABLE t RENAME TO u", "CREATE TABLE t (n int)"])
        .await;
    assert_eq!(ask(&client, "SELECT * FROM m; COMMIT; SELECT * FROM m").await, "4;4");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_epoch_is_copied_into_the_table_that_has_the_name_today() {
    let (server, client) = Server::with("CREATE TABLE t AS SELECT 1 AS n").await;
    let epoch = format!("SET read_epoch = {}", ask(&client, "SELECT current_epoch()").await);
    run_each(&client, &["SET search_path = rescue, public"]).await;
    let copy = client.prepare("INSERT INTO t SELECT n + $1 FROM public.t").await.unwrap();
    let scratch =
        ["", "CREATE SCHEMA rescue; CREATE TABLE t (n int)", "CREATE TEMP TABLE t (n int)"];
    for (step, create) in (1..).zip(scratch) {
        run_each(&client, &["RESET read_epoch", create, &epoch]).await;
        assert_eq!(client.execute(&copy, &[&step]).await.unwrap(), 1);
    }
    assert_eq!(ask(&client, "INSERT INTO t SELECT n FROM t").await, "42P01");
    let all = "RESET read_epoch; SELECT * FROM public.t a, rescue.t b, t ORDER BY 1";
    assert_eq!(ask(&client, all).await, "1|3|4;2|3|4");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prepared_statement_takes_an_epoch_once_it_needs_one() {
    let (server, client) =
        Server::with("CREATE TABLE t (n int); CREATE VIEW v AS SELECT 0 AS n").await;
    let insert = client.prepare("INSERT INTO t (n) VALUES ($1)").await.unwrap();
    let read = client.prepare("SELECT n FROM v").await.unwrap();
    client.execute(&insert, &[&1]).await.unwrap();
    let view = "CREATE OR REPLACE VIEW v AS SELECT max(n) AS n FROM t WHERE at IS NOT NULL";
    run_each(&client, &["ALTER TABLE t ADD COLUMN at timestamptz DEFAULT now()", view]).await;
    client.execute(&insert, &[&2]).await.unwrap();
    assert_eq!(client.query_one(&read, &[]).await.unwrap().get::<_, i32>(0), 2);
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn temporary_tables_have_their_place_in_the_path() {
    let (server, client) =
        Server::with("CREATE TABLE t (n int); CREATE TEMP TABLE t AS SELECT 1 AS n").await;
    let copy = "INSERT INTO t SELECT n + 1 FROM pg_temp.t";
    run_each(&client, &["SET search_path = public, pg_temp", copy]).await;
    assert_eq!(ask(&client, "SELECT * FROM public.t a, pg_temp.t b, t").await, "2|1|2");
    run_each(&client, &["DROP TABLE t"]).await;
    assert_eq!(ask(&client, "SELECT n FROM t").await, "1");

    let other = server.connect("options='-c search_path=pg_temp,public'").await.unwrap();
    run_each(&other, &["CREATE TABLE u AS SELECT 3 AS n"]).await;
    assert_eq!(ask(&other, "SELECT n FROM pg_temp.u").await, "3");
    assert_eq!(ask(&other, "CREATE VIEW v AS SELECT 1").await, "0A000");
    assert_eq!(ask(&client, "SELECT n FROM u").await, "42P01");
    server.stop().await;
}
