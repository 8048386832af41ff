//! A role meets the same checks in every protocol.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn every_protocol_refuses_the_same_statements() {
    let (server, admin) = Server::with(
        "CREATE TABLE pay (id int PRIMARY KEY, amount int); INSERT INTO pay VALUES (1, 10);
         CREATE TABLE log (a int); CREATE USER ann PASSWORD 'own';
         CREATE MATERIALIZED VIEW total AS SELECT sum(amount) FROM pay;
         CREATE MATERIALIZED VIEW most AS SELECT max(amount) FROM pay;
         GRANT SELECT ON total TO ann; GRANT INSERT ON log TO ann",
    )
    .await;
    let sql = server.connect_as("ann", "password=own").await.unwrap();
    let mut flight = flight::connect(&server).await;
    flight.handshake("ann", "own").await.unwrap();
    let epoch = ask(&admin, "SELECT current_epoch()").await;
    for statement in [
        "SELECT * FROM pay",
        "SELECT * FROM total, most",
        "EXPLAIN ANALYZE SELECT * FROM pay",
        "EXPLAIN MATERIALIZED VIEW most",
        &format!("SET LOCAL read_epoch = {epoch}; SELECT * FROM pay"),
        "INSERT INTO pay VALUES (1, 0)",
        "INSERT INTO log SELECT amount FROM pay",
        "UPDATE pay SET amount = 0",
        "DELETE FROM log",
        "TRUNCATE log",
        "CREATE TABLE copy AS SELECT * FROM total",
        "CREATE MATERIALIZED VIEW copy AS SELECT * FROM total",
        "CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT 1 FROM total",
        "ALTER MATERIALIZED VIEW total SUSPEND",
        "ALTER TABLE log ADD COLUMN b int",
        "DROP TABLE pay CASCADE",
        "GRANT SELECT ON pay TO ann",
        "ALTER ROLE ann SUPERUSER",
        "ALTER SYSTEM SET epoch_history = '1h'",
    ] {
        assert_eq!(ask(&sql, statement).await, "42501", "{statement}");
        assert!(flight::run(&mut flight, statement).await.contains("42501"), "{statement}");
        assert_eq!(server.sql_as_ann(statement).await["error"]["code"], "42501", "{statement}");
    }
    assert_eq!(ask(&sql, "SELECT * FROM total").await, "10");
    assert_eq!(flight::run(&mut flight, "SELECT * FROM total").await, "10");
    assert_eq!(server.sql_as_ann("SELECT * FROM total").await["results"][0]["rows"][0][0], "10");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_grant_that_changes_nothing_is_not_kept() {
    let (server, client) =
        Server::with("CREATE TABLE t (a int); GRANT SELECT ON t TO PUBLIC").await;
    let version = async || server.node.catalog().await.unwrap().version;
    let before = version().await;
    for sql in ["GRANT USAGE ON SCHEMA public TO PUBLIC", "GRANT SELECT ON t TO PUBLIC"] {
        assert_eq!(ask(&client, sql).await, "");
    }
    assert_eq!(version().await, before);
    assert_eq!(ask(&client, "REVOKE SELECT ON t FROM PUBLIC").await, "");
    assert_eq!(version().await, before.next());
    server.stop().await;
}
