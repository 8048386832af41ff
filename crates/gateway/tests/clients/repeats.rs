//! A name covers all of its transaction, and its repeat succeeds.

use bytes::Bytes;
use futures::SinkExt;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn named_definitions_take_effect_once() {
    let setup = "CREATE TABLE live AS SELECT 0 AS n; CREATE TABLE staged AS SELECT 1 AS n";
    let (server, client) = Server::with(setup).await;
    let swap = "ALTER TABLE live RENAME TO t; ALTER TABLE staged RENAME TO live;
                ALTER TABLE t RENAME TO staged";
    let forms = [
        "BEGIN; SET LOCAL write_id = '@'; %; COMMIT",
        "BEGIN; SET write_id = '@'; %; COMMIT",
        "SET write_id = '@'; BEGIN; %; COMMIT",
        "SET LOCAL write_id = '@'; %",
        "SET write_id = '@'; %",
    ];
    for (number, form) in (1..).zip(forms) {
        let named = |sql: &str| form.replace('@', &format!("{sql}:{number}")).replace('%', sql);
        for sql in [
            swap,
            &format!("CREATE TABLE made{number} (n int)"),
            &format!("ALTER TABLE made{number} ADD m int"),
            &format!("ALTER TABLE made{number} RENAME TO moved{number}"),
            &format!("CREATE ROLE role{number}"),
        ] {
            for was_repeat in ["off", "on"] {
                assert_eq!(ask(&client, &named(sql)).await, "", "{}", named(sql));
                assert_eq!(ask(&client, "SHOW last_write_was_repeat").await, was_repeat);
            }
        }
        assert_eq!(
            ask(&client, &named("DROP TABLE live; CREATE TABLE live (n int)")).await,
            "0A000"
        );
        assert_eq!(ask(&client, "SELECT n FROM live").await, (number % 2).to_string());
    }
    for _ in 0..2 {
        let late = format!("BEGIN; {swap}; SET LOCAL write_id = 'late:1'; COMMIT");
        assert_eq!(ask(&client, &late).await, "");
    }
    assert_eq!(ask(&client, "SELECT n FROM live").await, "0");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_succeeds_whatever_has_become_of_its_tables() {
    let (server, client) = Server::with("").await;
    let send = async |name: &str, write: &str| {
        let client = server.connect("").await.unwrap();
        client.batch_execute(&format!("BEGIN; SET LOCAL write_id = '{name}'")).await.unwrap();
        let sent = async {
            if !write.starts_with("COPY") {
                return client.execute(write, &[]).await;
            }
            let mut sink = std::pin::pin!(client.copy_in(write).await?);
            sink.send(Bytes::from("1\n")).await?;
            sink.finish().await
        };
        match sent.await {
            Ok(_) => ask(&client, "COMMIT; SHOW last_write_was_repeat").await,
            Err(error) => code(error),
        }
    };
    let refusing = "DELETE FROM t; COMMIT; ALTER TABLE t ADD CHECK (n > 1)";
    for write in ["INSERT INTO t (n) SELECT * FROM staged", "COPY t (n) FROM STDIN"] {
        for (change, error) in [
            ("DROP TABLE staged; ALTER TABLE t RENAME TO old", "42P01"),
            ("ALTER TABLE t RENAME n TO m", "42703"),
            (refusing, "23514"),
        ] {
            let setup = "DROP TABLE IF EXISTS t, old, staged; COMMIT;
                         CREATE TABLE t (n int); CREATE TABLE staged AS SELECT 1 AS n";
            assert_eq!(ask(&client, setup).await, "");
            assert_eq!(send("job:1", write).await, "off");
            assert_eq!(ask(&client, "FLUSH; SELECT n FROM t").await, "1");
            assert_eq!(ask(&client, change).await, "");
            assert_eq!(send("job:1", write).await, "on", "{write} after {change}");
            assert_eq!(send("job:2", write).await, error, "{write} after {change}");
        }
    }
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_are_no_repeat_of_definitions_with_the_same_name() {
    let (server, client) = Server::with("").await;
    let (create, insert) = ("CREATE TABLE IF NOT EXISTS t (n int)", "INSERT INTO t VALUES (1)");
    for sql in [create, insert, create, insert] {
        assert_eq!(ask(&client, &format!("SET LOCAL write_id = 'job:1'; {sql}")).await, "");
    }
    assert_eq!(ask(&client, "SELECT n FROM t").await, "1");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_does_not_describe_what_is_gone() {
    let (server, client) = Server::with("").await;
    let begin = "BEGIN; SET LOCAL write_id = 'job:2'";
    assert_eq!(
        ask(&client, &format!("{begin}; CREATE TABLE t AS SELECT 1; COMMIT; {begin}")).await,
        ""
    );
    assert_eq!(code(client.prepare("SELECT * FROM gone").await.unwrap_err()), "55000");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_write_goes_without_a_name_that_a_rollback_to_a_savepoint_has_undone() {
    let (server, client) = Server::with("CREATE TABLE t (n int)").await;
    let undone = ["", "INSERT INTO t VALUES (-1)", "INSERT INTO t VALUES (1 / 0)"];
    let earlier = ["", "SET LOCAL write_id = 'old:1'", "SAVEPOINT b"];
    let cases = itertools::iproduct!(["SET", "SET LOCAL"], earlier, undone);
    for (n, (set, earlier, undone)) in cases.enumerate() {
        let name = format!("{set} write_id = 'job:{n}'");
        let insert = format!("ROLLBACK TO a; INSERT INTO t VALUES ({n})");
        let (late, early) = ([earlier, "SAVEPOINT a", &name], [earlier, &name, "SAVEPOINT a"]);
        for (start, code) in [(late, "55000"), (early, ""), (late, "55000"), (early, "")] {
            run_each(&client, &[&["BEGIN"][..], &start[..]].concat()).await;
            ask(&client, undone).await;
            for _ in 0..2 {
                assert_eq!(ask(&client, &insert).await, code, "{start:?}: {undone}");
            }
            run_each(&client, &["COMMIT"]).await;
        }
    }
    run_each(&client, &["INSERT INTO t VALUES (18)"]).await;
    assert_eq!(ask(&client, "SELECT count(*), count(DISTINCT n), min(n) FROM t").await, "19|19|0");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_succeeds_and_makes_nothing_after_what_it_defined_is_gone() {
    let (server, client) = Server::with("CREATE TABLE done (n int)").await;
    let cases = [
        ("CREATE SCHEMA app", "DROP SCHEMA app", "DROP SCHEMA app", "3F000"),
        ("CREATE TABLE s (n int)", "DROP TABLE s", "TABLE s", "42P01"),
        ("CREATE TABLE s AS SELECT 1", "DROP TABLE s", "TABLE s", "42P01"),
        ("CREATE TABLE s AS SELECT 1", "ALTER TABLE s RENAME TO r", "TABLE s", "42P01"),
        ("ALTER TABLE r ADD m int", "ALTER TABLE r DROP m", "SELECT m FROM r", "42703"),
    ];
    for (n, (define, undo, probe, code)) in cases.into_iter().enumerate() {
        let write =
            format!("SET LOCAL write_id = 'job:{n}'; {define}; INSERT INTO done VALUES (1)");
        run_each(&client, &[&write]).await;
        assert_eq!(notices_of(&server, &write).await, ["00000"], "{define}");
        run_each(&client, &[undo]).await;
        assert_eq!(notices_of(&server, &write).await, ["00000", "01000"], "{undo}");
        run_each(&client, &[&write]).await;
        assert_eq!(ask(&client, "SHOW last_write_was_repeat").await, "on", "{undo}");
        assert_eq!(ask(&client, probe).await, code);
    }
    assert_eq!(ask(&client, "SELECT count(*) FROM done").await, "5");
    server.stop().await;
}

/// The codes of the notices and warnings of a text, which must succeed.
async fn notices_of(server: &Server, sql: &str) -> Vec<String> {
    let config = format!("host=127.0.0.1 port={} user=tidemark", server.gateway.sql.port());
    let (client, mut connection) = tokio_postgres::connect(&config, NoTls).await.unwrap();
    let mut codes = Vec::new();
    let listen = async {
        while let Some(message) = std::future::poll_fn(|cx| connection.poll_message(cx)).await {
            if let tokio_postgres::AsyncMessage::Notice(notice) = message.unwrap() {
                codes.push(notice.code().code().into());
            }
        }
    };
    tokio::join!(listen, async move { client.batch_execute(sql).await.unwrap() });
    codes
}
