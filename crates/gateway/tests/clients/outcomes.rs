//! On every protocol, any error but `40003` means that nothing was saved.

use futures::{StreamExt, TryStreamExt};
use tokio::time::Instant;

use super::*;

const SETUP: &str = "
    CREATE TABLE keyed (id int PRIMARY KEY, n int); INSERT INTO keyed VALUES (0, 0);
    CREATE TABLE flow (ts timestamptz, id int) WITH (time_column = 'ts', retention = '1 day');
    CREATE MATERIALIZED VIEW flows AS SELECT count(*) FROM flow;
    INSERT INTO flow SELECT now(), generate_series(1, 2000)";

/// Each kind of write, with a query that counts 1 if it is saved. `#` is a number of its own.
const WRITES: [(&str, &str); 7] = [
    ("INSERT INTO flow VALUES (now(), -#) RETURNING *", "count(*) FROM flow WHERE id = -#"),
    ("INSERT INTO keyed VALUES (#, 0) RETURNING id", "count(*) FROM keyed WHERE id = #"),
    ("UPDATE keyed SET n = # WHERE id = 0 RETURNING n", "count(*) FROM keyed WHERE n = #"),
    ("DELETE FROM flow WHERE id = #", "1 - count(*) FROM flow WHERE id = #"),
    ("INSERT INTO flow VALUES (now(), -#); FLUSH", "count(*) FROM flow WHERE id = -#"),
    ("CREATE TABLE t# (n int)", "count(*) FROM pg_tables WHERE tablename = 't#'"),
    ("CREATE TABLE t# AS SELECT 1 AS n", "count(*) FROM pg_tables WHERE tablename = 't#'"),
];

#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_is_cancelled_at_any_moment_is_not_denied_if_it_is_saved() {
    const TRIES: usize = 8;
    let (server, judge) = Server::with(SETUP).await;
    let (client, mut arrow) = (server.connect("").await.unwrap(), flight::connect(&server).await);
    let mut send = async |protocol, sql: &str| match protocol {
        "simple" => client.batch_execute(sql).await.err().map(code),
        "extended" => client.query(sql, &[]).await.err().map(code),
        "HTTP" => server.sql(sql).await["error"].as_object().map(|it| format!("{it:?}")),
        _ => {
            let fetch = async {
                let ticket = arrow.execute(sql.into(), None).await?.endpoint.remove(0).ticket;
                arrow.do_get(ticket.unwrap()).await?.try_collect::<Vec<_>>().await
            };
            fetch.await.err().map(|it| it.to_string())
        }
    };
    let cancel =
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid()";
    let mut numbers = (1..).map(|number: i32| number.to_string());
    for (write, is_saved) in WRITES {
        let mut delay = Duration::from_secs(60);
        let protocols = ["simple", "extended", "HTTP", "Flight"].repeat(TRIES).into_iter();
        for protocol in protocols.filter(|it| *it != "extended" || !write.contains(';')) {
            let (number, began) = (numbers.next().unwrap(), Instant::now());
            let write = write.replace('#', &number);
            let mut sent = std::pin::pin!(send(protocol, &write));
            let error = match tokio::time::timeout(delay, &mut sent).await {
                Ok(error) => error,
                Err(_) => tokio::join!(sent, ask(&judge, cancel)).0,
            };
            // This closes in on the statement's last moments.
            delay =
                if error.is_some() { delay * 5 / 4 } else { delay.min(began.elapsed()) * 2 / 3 };
            let found =
                ask(&judge, &format!("FLUSH; SELECT {}", is_saved.replace('#', &number))).await;
            match error {
                None => assert_eq!(found, "1", "{write} over {protocol}"),
                Some(error) if error.contains("40003") => {}
                Some(error) => assert_eq!(found, "0", "{write} over {protocol} got {error}"),
            }
        }
    }
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_error_after_the_commit_says_so() {
    let (server, judge) = Server::with("CREATE TABLE t (n int)").await;
    let cancel =
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid()";
    // No socket holds all these rows.
    let write = "INSERT INTO t SELECT generate_series(1, 20000) RETURNING repeat(md5(n::text), 50)";
    let client = server.connect("").await.unwrap();
    let mut rows = Box::pin(client.query_raw(write, [0; 0]).await.unwrap());
    rows.next().await.unwrap().unwrap();
    ask(&judge, cancel).await;
    assert_eq!(code(rows.try_for_each(async |_| Ok(())).await.unwrap_err()), "40003");

    let mut arrow = flight::connect(&server).await;
    let error = flight::run(&mut arrow, "INSERT INTO t VALUES (0); COMMIT; SELECT nothing").await;
    assert!(error.contains("40003: the transaction is committed"), "{error}");
    let info = arrow.execute("INSERT INTO t VALUES (0) RETURNING n".into(), None).await;
    let ticket = info.unwrap().endpoint.remove(0).ticket.unwrap();
    // After a reconnect the result is lost, and so is the token.
    let mut reconnected = flight::connect(&server).await;
    for _ in 0..2 {
        let error = reconnected.do_get(ticket.clone()).await.unwrap_err().to_string();
        assert!(error.contains("40003: the transaction is committed"), "{error}");
        reconnected.set_token("1".into());
    }
    assert_eq!(ask(&judge, "FLUSH; SELECT count(*) FROM t").await, "20002");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_whose_result_has_changed_its_type_is_refused_before_it_is_saved() {
    let (server, client) = Server::with(SETUP).await;
    let writes = [
        "INSERT INTO keyed (id, n) VALUES (1, 1)",
        "UPDATE keyed SET n = n + 1",
        "DELETE FROM keyed",
    ];
    for (number, write) in writes.iter().enumerate() {
        let prepared = client.prepare(&format!("{write} RETURNING *")).await.unwrap();
        assert_eq!(ask(&client, &format!("ALTER TABLE keyed ADD c{number} int")).await, "");
        assert_eq!(code(client.query(&prepared, &[]).await.unwrap_err()), "0A000");
        assert_eq!(ask(&client, "SELECT id, n FROM keyed").await, "0|0", "{write}");
    }
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unrelated_definition_changes_no_statements_result() {
    use tokio_postgres::types::{IsNull, ToSql, Type, to_sql_checked};
    #[derive(Debug)]
    struct Null;
    impl ToSql for Null {
        fn to_sql(
            &self,
            _: &Type,
            _: &mut bytes::BytesMut,
        ) -> Result<IsNull, Box<dyn std::error::Error + Sync + Send>> {
            Ok(IsNull::Yes)
        }
        fn accepts(_: &Type) -> bool {
            true
        }
        to_sql_checked!();
    }

    let (server, client) = Server::with("").await;
    let types = [
        "varchar(9)",
        "varchar",
        "text",
        "smallint",
        "real",
        "numeric(5,2)",
        "numeric",
        "date",
        "timestamp",
        "uuid",
        "jsonb",
        "text[]",
    ];
    let values = [
        "coalesce($1, c)",
        "coalesce(c, $1)",
        "greatest($1, c)",
        "nullif($1, c)",
        "CASE WHEN c IS NULL THEN $1 ELSE c END",
        "CASE WHEN c IS NULL THEN c ELSE $1 END",
    ];
    let mut statements = Vec::new();
    for (number, of) in types.iter().enumerate() {
        assert_eq!(ask(&client, &format!("CREATE TABLE t{number} (c {of})")).await, "", "{of}");
        for value in values {
            let sql = format!("SELECT {value} FROM t{number}");
            statements.push((client.prepare(&sql).await.expect(&sql), value, of));
        }
    }
    assert_eq!(ask(&client, "CREATE TABLE unrelated (n int)").await, "");
    for (statement, value, of) in statements {
        assert_eq!(
            client.execute(&statement, &[&Null]).await.map_err(code),
            Ok(0),
            "{value} of {of}"
        );
    }
    server.stop().await;
}
