//! Statements whose names another connection gives a new meaning.

use arrow::array::{Int32Array, RecordBatch};
use arrow_flight::sql::TableExistsOption::{Append, Fail, Replace};
use arrow_flight::sql::{CommandStatementIngest, TableDefinitionOptions, TableNotExistOption};
use futures::StreamExt;
use itertools::iproduct;

use super::*;

const STREAM: &str = "(n int)";
const KEYED: &str = "(n int PRIMARY KEY)";

const STATEMENTS: [(&str, &str); 12] = [
    (STREAM, "INSERT INTO t VALUES (5)"),
    (STREAM, "INSERT INTO t SELECT n + 4 FROM public.one"),
    (STREAM, "INSERT INTO t VALUES (5); ALTER TABLE t RENAME TO mine"),
    (STREAM, "UPDATE t SET n = 5"),
    (STREAM, "TRUNCATE t"),
    (STREAM, "DROP TABLE t"),
    (STREAM, "DROP TABLE IF EXISTS t; CREATE TABLE back.t (n int)"),
    (STREAM, "CREATE TABLE front.mine AS SELECT 5 AS n"),
    (STREAM, "CREATE VIEW front.mine AS SELECT 5 AS n"),
    (KEYED, "DELETE FROM t"),
    (KEYED, "TRUNCATE t"),
    (
        KEYED,
        "MERGE INTO t USING public.one o ON t.n = o.n + 4 WHEN NOT MATCHED THEN INSERT VALUES (5)",
    ),
];

/// Each takes the name `t` or the schema `front` away, and may then write what no statement has named.
const CHANGES: [&[&str]; 5] = [
    &["CREATE TABLE front.t {}", "INSERT INTO front.t VALUES (3)"],
    &["CREATE TABLE front.x {}", "ALTER TABLE x RENAME TO t", "INSERT INTO front.t VALUES (3)"],
    &["ALTER TABLE t RENAME TO theirs", "INSERT INTO theirs VALUES (3)"],
    &["ALTER TABLE t RENAME TO theirs; CREATE TABLE back.t {}", "INSERT INTO theirs VALUES (3)"],
    &["DROP SCHEMA front"],
];

/// What a transaction sends before the change, and after it.
const TRANSACTIONS: [(&str, &str); 3] = [
    ("BEGIN; {}", "COMMIT"),
    ("CREATE TABLE back.scratch (n int); {}; BEGIN", "COMMIT"),
    ("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT n FROM public.one WHERE n = 0", "{}; COMMIT"),
];

/// What a transaction was told, whether the change succeeded, and what each name then holds.
#[derive(Debug, PartialEq)]
struct Outcome(String, bool, Vec<String>);

/// Runs a change between two texts of another connection, in schemas that it drops again.
async fn outcome(
    server: &Server,
    columns: &str,
    first: &str,
    change: &[&str],
    last: &str,
) -> Outcome {
    let connect = async || server.connect("options='-c search_path=front,back'").await.unwrap();
    let (client, other) = (connect().await, connect().await);
    let setup = format!(
        "CREATE SCHEMA front; CREATE SCHEMA back; CREATE TABLE back.t {columns}; INSERT INTO t VALUES (1)"
    );
    run_each(&other, &[&setup]).await;
    let (mut told, mut is_changed) = (ask(&client, first).await, true);
    for sql in change {
        is_changed &= ask(&other, &sql.replace("{}", columns)).await.is_empty();
    }
    told += &ask(&client, last).await;
    run_each(&client, &["ROLLBACK", "FLUSH"]).await;
    let mut rows = Vec::new();
    for (schema, table) in iproduct!(["front", "back"], ["t", "mine", "theirs"]) {
        rows.push(ask(&other, &format!("SELECT n FROM {schema}.{table} ORDER BY n")).await);
    }
    run_each(&other, &["DROP SCHEMA IF EXISTS front, back CASCADE"]).await;
    assert_eq!(server.node.catalog().await.unwrap().live().count(), 1, "{first} / {change:?}");
    Outcome(told, is_changed, rows)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_and_a_change_of_its_names_have_a_serial_order() {
    let check = async |(columns, statement): (&str, &str)| {
        let (server, _) = Server::with("CREATE TABLE one AS SELECT 1 AS n").await;
        for change in CHANGES {
            let run = async |first: &str, last: &str| {
                outcome(&server, columns, first, change, last).await
            };
            for (first, last) in TRANSACTIONS {
                let got =
                    run(&first.replace("{}", statement), &last.replace("{}", statement)).await;
                let is_serial = match &*got.0 {
                    "40001" => got.2 == run("", "").await.2,
                    // A statement that is sent after the change has returned cannot come before it.
                    _ => {
                        got == run("", statement).await
                            || first.contains("{}") && got == run(statement, "").await
                    }
                };
                assert!(
                    got.1 && is_serial,
                    "{statement} in {first} / {change:?} / {last}: {got:?}"
                );
            }
        }
        server.stop().await;
    };
    futures::stream::iter(STATEMENTS).for_each_concurrent(4, check).await;
}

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

#[tokio::test(flavor = "multi_thread")]
async fn a_path_at_login_is_folded_unless_it_is_quoted() {
    let (server, _) = Server::with(
        r#"CREATE SCHEMA Ab; CREATE TABLE Ab.t AS SELECT 1;
           CREATE SCHEMA "Ab"; CREATE TABLE "Ab".t AS SELECT 2"#,
    )
    .await;
    for (path, row) in [("Ab,public", "1"), (r#""Ab",AB"#, "2"), (r#""X",AB"#, "1")] {
        let client = server.connect(&format!("options='-c search_path={path}'")).await.unwrap();
        assert_eq!(ask(&client, "SELECT * FROM t").await, row, "{path}");
        assert_eq!(ask(&client, "RESET search_path; SELECT * FROM t").await, row, "{path}");
    }
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_primary_key_is_known_by_each_of_its_names() {
    let (server, client) = Server::with(
        "CREATE SCHEMA s; CREATE TABLE s.a (n int PRIMARY KEY);
         CREATE TABLE b (n int CONSTRAINT b_key PRIMARY KEY);
         CREATE TABLE c (n int, CONSTRAINT \"Key\" PRIMARY KEY (n), CONSTRAINT odd_pkey CHECK (n > 0));
         CREATE TABLE old (n int PRIMARY KEY); ALTER TABLE old RENAME TO d",
    )
    .await;
    for (table, key) in [("s.a", "a_pkey"), ("b", "b_key"), ("c", "\"Key\""), ("d", "old_pkey")] {
        let drop = |name| format!("ALTER TABLE {table} DROP CONSTRAINT IF EXISTS {name}");
        assert_eq!(ask(&client, &drop(key)).await, "0A000", "{key}");
        let insert =
            format!("INSERT INTO {table} VALUES (1) ON CONFLICT ON CONSTRAINT {key} DO NOTHING");
        run_each(&client, &[&drop("other"), &insert]).await;
    }
    run_each(&client, &["ALTER TABLE c DROP CONSTRAINT odd_pkey"]).await;
    let keys = "SELECT conname FROM pg_constraint ORDER BY 1";
    assert_eq!(ask(&client, keys).await, "Key;a_pkey;b_key;d_pkey");
    assert!(
        ask(&client, "SHOW CREATE TABLE c").await.contains("CONSTRAINT \"Key\" PRIMARY KEY (n)")
    );
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_definition_and_a_change_of_its_names_do_not_both_succeed() {
    let (server, client) = Server::with("").await;
    let other = server.connect("").await.unwrap();
    let races = [
        ("CREATE TABLE a# (n int)", "ALTER TABLE a# RENAME TO b#", "DROP TABLE a#"),
        ("CREATE SCHEMA a#", "DROP SCHEMA a#", "CREATE TABLE a#.t (n int)"),
        ("CREATE SCHEMA a#", "DROP SCHEMA a#", "CREATE MATERIALIZED VIEW a#.v AS SELECT 1"),
    ];
    for (number, ((setup, change, lone), delay_ms)) in
        iproduct!(races, (0..40).step_by(2)).enumerate()
    {
        let [setup, change, lone] =
            [setup, change, lone].map(|it| it.replace('#', &number.to_string()));
        run_each(&client, &[&setup]).await;
        let later = async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            ask(&client, &lone).await
        };
        let answers = tokio::join!(ask(&other, &change), later);
        assert_ne!(answers.0.is_empty(), answers.1.is_empty(), "{change} / {lone}: {answers:?}");
    }
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_ingest_fills_the_table_that_it_creates_and_drops_no_other() {
    let (server, client) = Server::with("CREATE SCHEMA s").await;
    let mut flight = flight::log_in(&server).await;
    flight::run(&mut flight, "SET search_path = s, public").await;
    for (number, (other, if_exists)) in
        iproduct!(["public", "pg_temp"], [Replace, Fail, Append]).enumerate()
    {
        let table = format!("t{number}");
        flight::run(&mut flight, &format!("CREATE TABLE {other}.{table} AS SELECT 1 AS n")).await;
        let if_not_exist = TableNotExistOption::Create.into();
        let command = CommandStatementIngest {
            table: table.clone(),
            table_definition_options: Some(TableDefinitionOptions {
                if_not_exist,
                if_exists: if_exists.into(),
            }),
            options: [("rows".into(), "1".into())].into(),
            ..Default::default()
        };
        let batch = RecordBatch::try_from_iter([("n", Arc::new(Int32Array::from(vec![2])) as _)]);
        flight.execute_ingest(command, futures::stream::iter([Ok(batch.unwrap())])).await.unwrap();
        let new = ask(&client, &format!("FLUSH; SELECT sum(n) FROM s.{table}")).await;
        let old = flight::run(&mut flight, &format!("SELECT sum(n) FROM {other}.{table}")).await;
        let appends = (other, if_exists) == ("public", Append);
        assert_eq!(
            [old, new],
            if appends { ["3", "42P01"] } else { ["1", "2"] },
            "{other} {if_exists:?}"
        );
    }
    server.stop().await;
}
