//! No one statement kills a node, or holds up the others.

use std::time::Duration;

use bytes::Bytes;
use futures::SinkExt;
use futures::future::join_all;
use tokio_postgres::Client;

use crate::harness::{Cluster, eventually, rows};
use crate::{CAP_MIB, assert_within_cap, code};

fn list(count: usize, separator: &str, item: impl Fn(usize) -> String) -> String {
    (0..count).map(item).collect::<Vec<_>>().join(separator)
}

async fn run(client: &Client, statements: &[&str]) {
    for statement in statements {
        client.batch_execute(statement).await.unwrap();
    }
}

async fn refusal(client: &Client, statement: &str) -> String {
    code(&client.simple_query(statement).await.unwrap_err()).into()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn conditions_that_would_make_too_long_a_chain_are_refused() {
    let cluster = Cluster::start(&["--nodes", "1"]).await;
    let client = cluster.connect(0).await;
    run(&client, &["CREATE TABLE t (a int, b int, name text)"]).await;
    run(&client, &["INSERT INTO t VALUES (1, 2, 'x'), (2, 2, 'a7')"]).await;
    let patterns = |count| list(count, ",", |n| format!("a{n}%"));
    let row = |count, op| {
        let [left, right] = ["a", "b"].map(|name| vec![name; count].join(","));
        format!("({left}) {op} ({right})")
    };
    let filtered = |from: &str| {
        let conditions = list(1900, " AND ", |n| format!("a > -{n}"));
        format!("SELECT * FROM {from} WHERE {conditions}")
    };
    let nested = (0..8).fold(filtered("t"), |inner, _| filtered(&format!("({inner}) t")));
    for condition in [
        format!("name NOT LIKE ALL ('{{{}}}')", patterns(20_000)),
        format!("a > ALL ('{{{}}}')", list(40_000, ",", |n| n.to_string())),
        format!("EXISTS ({nested})"),
        row(5000, "<"),
        row(30_000, "="),
    ] {
        let query = format!("SELECT count(*) FROM t WHERE {condition}");
        assert_eq!(refusal(&client, &query).await, "54001");
        let view = format!("CREATE MATERIALIZED VIEW v AS {query}");
        assert_eq!(refusal(&client, &view).await, "54001");
    }
    for (condition, count) in [
        (format!("name NOT LIKE ALL ('{{{}}}')", patterns(2000)), "1"),
        (format!("a = ANY ('{{{}}}')", list(60_000, ",", |n| n.to_string())), "2"),
        (format!("(a, b) IN ({})", list(11_000, ",", |n| format!("({n}, {n})"))), "1"),
        (format!("a > ALL ('{{{}}}')", list(9000, ",", |n| format!("-{n}"))), "2"),
        (row(1664, "<"), "1"),
        (row(1664, "="), "1"),
    ] {
        let query = format!("FLUSH; SELECT count(*) FROM t WHERE {condition}");
        assert_eq!(rows(&client, &query).await.unwrap(), [count]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_large_delete_passes_through_views_with_long_lists() {
    let cluster = Cluster::start(&["--nodes", "1"]).await;
    let client = cluster.connect(0).await;
    run(&client, &["CREATE TABLE t (site int, kind text, v int)"]).await;
    let pairs = list(3000, ", ", |site| format!("({site}, 'x')"));
    for width in 1..=4 {
        let view = format!(
            "CREATE MATERIALIZED VIEW v{width} AS SELECT site / {width} AS area, max(v) AS v
               FROM t WHERE (site, kind) IN ({pairs}) GROUP BY 1"
        );
        run(&client, &[&view]).await;
    }
    run(&client, &["INSERT INTO t SELECT g, 'x', g FROM generate_series(1, 40000) g"]).await;
    run(&client, &["DELETE FROM t WHERE v % 2 = 0"]).await;
    assert_eq!(rows(&client, "SELECT count(*), sum(v) FROM v1").await.unwrap(), ["1500 2250000"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_row_whose_expression_takes_hours_suspends_only_its_view() {
    let cluster = Cluster::start(&["--nodes", "1"]).await;
    let client = cluster.connect(0).await;
    let setup = [
        "ALTER SYSTEM SET view_time_limit = '200ms'",
        "CREATE TABLE notes (body text)",
        "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM notes",
        "CREATE MATERIALIZED VIEW plain AS SELECT regexp_replace(body, '<[^>]*>|<', '', 'g') FROM notes",
        "INSERT INTO notes VALUES (repeat('<', 4000000))",
    ];
    run(&client, &setup).await;
    eventually("the view is suspended", async || {
        let state = rows(&client, "SELECT state FROM system.views WHERE name = 'plain'").await;
        (state.unwrap() == ["suspended"]).then_some(())
    })
    .await;
    assert_eq!(refusal(&client, "SELECT * FROM plain").await, "53400");
    assert_eq!(rows(&client, "SELECT * FROM total").await.unwrap(), ["1"]);
    run(&client, &["DROP MATERIALIZED VIEW plain"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_grant_counts_each_name_once_and_has_a_limit() {
    let cluster = Cluster::start(&["--nodes", "1"]).await;
    let client = cluster.connect(0).await;
    run(&client, &["CREATE TABLE t (a int)", "CREATE USER bob PASSWORD 'pw'"]).await;
    let [tables, roles] = ["t", "bob"].map(|name| vec![name; 100_000].join(","));
    let is_granted =
        "SELECT relacl::text LIKE '%bob=r/%' IS TRUE FROM pg_class WHERE relname = 't'";
    run(&client, &[&format!("GRANT SELECT ON {tables} TO {roles}")]).await;
    assert_eq!(rows(&client, is_granted).await.unwrap(), ["t"]);
    run(&client, &[&format!("REVOKE SELECT ON {tables} FROM {roles}")]).await;
    assert_eq!(rows(&client, is_granted).await.unwrap(), ["f"]);

    let [tables, roles] = ["t", "r"].map(|name| list(400, ",", |n| format!("{name}{n}")));
    assert_eq!(refusal(&client, &format!("GRANT SELECT ON {tables} TO {roles}")).await, "54000");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_deepest_sum_and_the_longest_join_are_planned() {
    let cluster = Cluster::start(&["--nodes", "1"]).await;
    let client = cluster.connect(0).await;
    let view = format!("CREATE MATERIALIZED VIEW v AS SELECT a{} FROM t", "+1".repeat(390));
    run(&client, &["CREATE TABLE t (a int PRIMARY KEY)", "INSERT INTO t VALUES (1), (2)", &view])
        .await;
    assert_eq!(rows(&client, "SELECT * FROM v ORDER BY 1").await.unwrap(), ["391", "392"]);

    let tables = list(80, ", ", |n| format!("t t{n}"));
    let keys = list(79, " AND ", |n| format!("t{n}.a = t{}.a", n + 1));
    let join = format!("SELECT t0.a FROM {tables} WHERE {keys} ORDER BY 1");
    assert_eq!(rows(&client, &join).await.unwrap(), ["1", "2"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn a_long_join_stops_being_planned_when_it_is_cancelled() {
    let cluster = Cluster::start(&["--nodes", "1"]).await;
    let client = cluster.connect(0).await;
    let table = format!("CREATE TABLE t ({})", list(16, ", ", |n| format!("c{n} int")));
    run(&client, &[&table, "SET statement_timeout = '3s'"]).await;
    let on = |table| list(16, " AND ", |n| format!("t{table}.c{n} = t.c{n}"));
    let joins = list(390, " ", |table| format!("JOIN t t{table} ON {}", on(table)));
    let outcome = rows(&client, &format!("SELECT 1 FROM t {joins}")).await;
    assert!(outcome.map_or_else(|error| code(&error) == "57014", |rows| rows.is_empty()));

    let ticks = || {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", cluster.nodes[0].pid)).unwrap();
        stat.rsplit(')').next().unwrap().split_whitespace().nth(11).unwrap().parse::<u64>().unwrap()
    };
    eventually("the node is idle", async || {
        let before = ticks();
        tokio::time::sleep(Duration::from_secs(1)).await;
        (ticks() - before < 20).then_some(())
    })
    .await;
}

async fn small_node() -> (Cluster, Client) {
    let cluster = Cluster::start(&["--nodes", "1", "--memory", &format!("{CAP_MIB}MiB")]).await;
    let client = cluster.connect(0).await;
    (cluster, client)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stream_that_fills_the_list_of_segments_stops_no_other_table() {
    let cluster = Cluster::start(&["--nodes", "1", "--memory", "128MiB"]).await;
    let client = cluster.connect(0).await;
    let wide = format!("CREATE TABLE wide ({})", list(1600, ", ", |n| format!("c{n} bigint")));
    let others = "CREATE TABLE narrow (n int); CREATE TABLE keyed (n int PRIMARY KEY)";
    run(&client, &["ALTER SYSTEM SET epoch_history = '1s'", &wide, others]).await;
    let insert = "INSERT INTO wide (c0) SELECT n FROM generate_series(1, 200) n";
    let mut tries = 0..2000;
    let error = loop {
        tries.next().expect("the list fills");
        match client.batch_execute(insert).await {
            Err(error) if code(&error) != "40001" => break error,
            _ => {}
        }
    };
    assert!(error.as_db_error().unwrap().message().contains("list of this node's"), "{error:?}");
    run(&client, &["INSERT INTO narrow VALUES (1)", "INSERT INTO keyed VALUES (2)"]).await;
    assert_eq!(rows(&client, "SELECT * FROM narrow, keyed").await.unwrap(), ["1 2"]);
    run(&client, &["TRUNCATE wide"]).await;
    eventually("the room is back", async || client.batch_execute(insert).await.ok()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn a_write_of_one_column_of_a_wide_table_stays_within_the_cap() {
    let (cluster, client) = small_node().await;
    let table = format!("CREATE TABLE wide ({})", list(400, ", ", |n| format!("c{n} bigint")));
    let insert = format!("INSERT INTO wide (c7) VALUES {}", list(8000, ",", |n| format!("({n})")));
    run(&client, &[&table, &insert]).await;
    let mut copy = std::pin::pin!(client.copy_in("COPY wide (c7) FROM STDIN").await.unwrap());
    copy.send(Bytes::from("1\n".repeat(100_000))).await.unwrap();
    copy.finish().await.unwrap();
    let totals = rows(&client, "FLUSH; SELECT count(*), count(c0), sum(c7) FROM wide").await;
    assert_eq!(totals.unwrap(), ["108000 0 32096000"]);
    assert_within_cap(&cluster, "after writes of one column");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn a_copy_whose_segments_could_not_be_listed_is_refused_within_the_cap() {
    let (cluster, client) = small_node().await;
    let table = format!("CREATE TABLE wide ({})", list(1600, ", ", |n| format!("c{n} bigint")));
    let copy = async |count| {
        let mut sink = std::pin::pin!(client.copy_in("COPY wide (c7) FROM STDIN").await?);
        sink.send(Bytes::from("1\n".repeat(count))).await?;
        sink.finish().await
    };
    run(&client, &[&table, "BEGIN"]).await;
    // These are spooled too, in slices of which the last is shorter.
    assert_eq!(copy(2003).await.unwrap(), 2003);
    run(&client, &["SAVEPOINT s"]).await;
    let error = copy(500_000).await.unwrap_err();
    assert_eq!(code(&error), "53200");
    assert!(error.as_db_error().unwrap().message().contains("list of this node's"), "{error:?}");
    assert_within_cap(&cluster, "after the refusal");
    run(&client, &["ROLLBACK TO s", "COMMIT"]).await;
    let totals = rows(&client, "FLUSH; SELECT count(*), count(c0), sum(c7) FROM wide").await;
    assert_eq!(totals.unwrap(), ["2003 0 2003"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn clients_describe_one_of_many_tables_within_the_cap() {
    let (cluster, client) = small_node().await;
    let columns = list(400, ", ", |n| format!("c{n} int"));
    for table in 0..50 {
        run(&client, &[&format!("CREATE TABLE t{table} ({columns}, name varchar(7))")]).await;
    }
    let describe = async |_| {
        let sql = "SELECT attname, atttypid, atttypmod FROM pg_attribute
                    WHERE attrelid = 't3'::regclass AND attnum >= 400 ORDER BY attnum";
        assert_eq!(
            rows(&cluster.connect(0).await, sql).await.unwrap(),
            ["c399 23 -1", "name 1043 11"]
        );
    };
    join_all((0..8).map(describe)).await;
    assert_within_cap(&cluster, "after describing");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn long_lists_of_keys_take_turns_within_the_cap() {
    let (cluster, client) = small_node().await;
    run(
        &client,
        &["CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 1000)"],
    )
    .await;
    let keys: Vec<i32> = (0..60_000).collect();
    let look_up = async |_| {
        let client = cluster.connect(0).await;
        let row = client.query_one("SELECT count(*) FROM t WHERE id = ANY($1)", &[&keys]).await;
        row.map(|row| row.get::<_, i64>(0)).map_err(|error| code(&error).to_owned())
    };
    assert_eq!(look_up(0).await, Ok(1000));
    let answers = join_all((0..8).map(look_up)).await;
    assert!(answers.iter().all(|it| *it == Ok(1000) || *it == Err("53200".into())), "{answers:?}");
    assert!(answers.contains(&Ok(1000)));
    assert_within_cap(&cluster, "after long lists");

    let written = format!(
        "SELECT count(*) FROM t WHERE id = ANY('{{{}}}')",
        list(60_000, ",", |n| n.to_string())
    );
    let look_up = async |_| {
        let answer = rows(&cluster.connect(0).await, &written).await;
        answer.map(|it| it[0].parse::<i64>().unwrap()).map_err(|error| code(&error).to_owned())
    };
    assert_eq!(look_up(0).await, Ok(1000));
    let answers = join_all((0..8).map(look_up)).await;
    assert!(answers.iter().all(|it| *it == Ok(1000) || *it == Err("53200".into())), "{answers:?}");
    assert_within_cap(&cluster, "after long lists in the text");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn a_long_text_that_a_view_or_a_result_would_repeat_is_refused() {
    let (cluster, client) = small_node().await;
    run(
        &client,
        &["CREATE TABLE t (a int, b text)", "INSERT INTO t VALUES (1, repeat('z', 1000000))"],
    )
    .await;
    let view = |uses| {
        let uses =
            list(uses, " UNION ALL ", |n| format!("SELECT a FROM x WHERE a = {n} AND v <> ''"));
        let text = "x".repeat(70_000);
        format!(
            "CREATE MATERIALIZED VIEW v AS WITH x AS (SELECT a, b || '{text}' AS v FROM t) {uses}"
        )
    };
    assert_eq!(refusal(&client, &view(90)).await, "54001");
    run(&client, &[&view(2)]).await;
    assert_eq!(rows(&client, "SELECT * FROM v").await.unwrap(), ["1"]);

    let columns = |count| format!("SELECT {} FROM t", vec!["b"; count].join(", "));
    let joined = "SELECT string_agg('', repeat('y', 100000)) FROM generate_series(1, 8000)";
    assert_eq!(refusal(&client, joined).await, "54000");
    assert_eq!(refusal(&client, &columns(1600)).await, "53200");
    assert_eq!(rows(&client, &columns(2)).await.unwrap()[0].len(), 2_000_001);
    assert_within_cap(&cluster, "after repeated texts");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn a_long_text_that_a_window_or_a_subquery_gives_to_many_rows_stays_within_the_cap() {
    let (cluster, client) = small_node().await;
    let setup = [
        // Its days are not all alike, so their frames are found by other code.
        "SET TIME ZONE 'Europe/Oslo'",
        "CREATE TABLE t (id int, note text)",
        "INSERT INTO t SELECT g, 'n' || g FROM generate_series(1, 8000) g",
        "INSERT INTO t VALUES (0, repeat('z', 100000))",
        "FLUSH",
    ];
    run(&client, &setup).await;
    let total = |value: &str, rows: u32| {
        format!(
            "SELECT sum(length(m || id)) FROM (SELECT id, {value} AS m FROM t WHERE id < {rows}) s"
        )
    };
    for value in [
        "first_value(note) OVER (ORDER BY id)",
        "last_value(note) OVER (ORDER BY id DESC ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)",
        "max(note) OVER ()",
        "max(note) OVER (ORDER BY id)",
        "max(note) FILTER (WHERE id = 0) OVER ()",
        "max(note) OVER (ORDER BY to_timestamp(id) RANGE '1 day' PRECEDING)",
        "first_value(note) OVER (ORDER BY to_timestamp(id) RANGE '1 day' PRECEDING)",
        "first_value(repeat('z', 100000)) OVER (ORDER BY id)",
        "lag(note, 9000, repeat('z', 100000)) OVER (ORDER BY id)",
        "CASE WHEN id >= 0 THEN (SELECT max(note) FROM t) ELSE note END",
    ] {
        // Some fit in the smaller batches of a second attempt.
        match rows(&client, &total(value, 9000)).await {
            Ok(total) => assert_eq!(total, ["800130894"], "{value}"),
            Err(error) => assert_eq!(code(&error), "53200", "{value}"),
        }
        assert_eq!(rows(&client, &total(value, 10)).await.unwrap(), ["1000010"], "{value}");
        assert_within_cap(&cluster, value);
    }
    for value in ["last_value(note) OVER (ORDER BY id)", "max(note) OVER (PARTITION BY id)"] {
        assert_eq!(rows(&client, &total(value, 9000)).await.unwrap(), ["169787"], "{value}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn the_repeats_of_all_window_partitions_count_together() {
    let (cluster, client) = small_node().await;
    let setup = [
        "CREATE TABLE t (k int, note text)",
        "INSERT INTO t SELECT g % 200, 'n' FROM generate_series(1, 100000) g",
        "INSERT INTO t SELECT g, repeat('z', 5000) FROM generate_series(0, 199) g",
        "FLUSH",
    ];
    run(&client, &setup).await;
    let total = |partitions: u32| {
        let each = "max(note) OVER (PARTITION BY k) AS m, count(*) OVER (PARTITION BY k) AS n";
        format!("SELECT sum(length(m) + n) FROM (SELECT {each} FROM t WHERE k < {partitions}) s")
    };
    match rows(&client, &total(200)).await {
        Ok(answer) => assert_eq!(answer, [(200 * 501 * 5501).to_string()]),
        Err(error) => assert_eq!(code(&error), "53200"),
    }
    assert_eq!(rows(&client, &total(1)).await.unwrap(), [(501 * 5501).to_string()]);
    assert_within_cap(&cluster, "after many partitions");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn a_view_whose_window_repeats_a_long_text_is_suspended_within_the_cap() {
    let (cluster, client) = small_node().await;
    run(&client, &["SET TIME ZONE 'Europe/Oslo'"]).await;
    for (number, value) in [
        "string_agg(note, '') FILTER (WHERE id < 2) OVER (ORDER BY to_timestamp(id) RANGE '1 day' PRECEDING)",
        "first_value(note) OVER (ORDER BY to_timestamp(id) RANGE '1 day' PRECEDING)",
        "max(note) OVER ()",
        "first_value(note) OVER (ORDER BY id)",
        "max(note) OVER (ORDER BY id)",
        "nth_value(note, 1) OVER (ORDER BY id)",
        "max(note) OVER (ORDER BY to_timestamp(id) RANGE '1 day' PRECEDING)",
    ]
    .into_iter()
    .enumerate()
    {
        let setup = format!(
            "CREATE TABLE t{number} (id int, note text);
             CREATE MATERIALIZED VIEW v{number} AS SELECT id, {value} AS m FROM t{number};
             INSERT INTO t{number} SELECT g, 'n' FROM generate_series(1, 120) g; FLUSH"
        );
        run(&client, &setup.split(';').collect::<Vec<_>>()).await;
        let total = format!("SELECT sum(length(m)) FROM v{number}");
        assert_eq!(rows(&client, &total).await.unwrap(), ["120"], "{value}");
        let long = format!("INSERT INTO t{number} VALUES (0, repeat('z', 2000000))");
        run(&client, &[&long, "FLUSH"]).await;
        assert_eq!(refusal(&client, &total).await, "53400", "{value}");
        assert_within_cap(&cluster, value);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn a_view_whose_window_gives_a_text_to_thousands_of_rows_does_so_in_slices() {
    let (cluster, client) = small_node().await;
    let setup = [
        "CREATE TABLE t (id int, note text)",
        "CREATE MATERIALIZED VIEW v AS SELECT id, length(max(note) OVER (ORDER BY id)) AS n FROM t",
        "INSERT INTO t SELECT g, 'n' FROM generate_series(1, 8000) g",
        "FLUSH",
        "INSERT INTO t VALUES (0, repeat('z', 40000))",
        "FLUSH",
    ];
    run(&client, &setup).await;
    let total = async || match rows(&client, "SELECT sum(n) FROM v").await {
        Err(error) if code(&error) == "40001" => None,
        answer => Some(answer.unwrap()),
    };
    assert_eq!(eventually("the view catches up", total).await, ["320040000"]);
    assert_within_cap(&cluster, "after the window");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn a_long_constant_in_a_views_window_or_list_counts_for_each_row() {
    let (cluster, client) = small_node().await;
    let long = format!("'{}'::text", "z".repeat(60_000));
    // What 3 rows give, and 8,000 if they can be taken in slices.
    for (number, (value, few, many)) in [
        ("count(LONG) OVER (ORDER BY id)", "6", Some("32004000")),
        (
            "count(LONG) OVER (ORDER BY id ROWS BETWEEN 0 PRECEDING AND UNBOUNDED FOLLOWING)",
            "6",
            None,
        ),
        ("length(string_agg(note, LONG))", "120003", None),
        ("length(string_agg(note, ',' ORDER BY LONG))", "5", None),
        ("length(mode() WITHIN GROUP (ORDER BY LONG))", "60000", None),
    ]
    .into_iter()
    .enumerate()
    {
        let table = format!("CREATE TABLE t{number} (id int, note text)");
        let view = format!("CREATE MATERIALIZED VIEW v{number} AS SELECT {value} n FROM t{number}");
        let insert =
            |ids| format!("INSERT INTO t{number} SELECT g, 'n' FROM generate_series({ids}) g");
        let query = format!("SELECT sum(n) FROM v{number}");
        let total = async || match rows(&client, &query).await {
            Err(error) if code(&error) == "40001" => None,
            Err(error) => Some(code(&error).to_owned()),
            Ok(rows) => Some(rows.concat()),
        };
        run(&client, &[&table, &view.replace("LONG", &long), &insert("1, 3"), "FLUSH"]).await;
        assert_eq!(eventually("the view answers", total).await, few, "{value}");
        run(&client, &[&insert("4, 8000"), "FLUSH"]).await;
        assert_eq!(eventually("the view answers", total).await, many.unwrap_or("53400"), "{value}");
        assert_within_cap(&cluster, value);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn a_long_text_late_in_a_join_reaches_all_its_matches_within_the_cap() {
    let (cluster, client) = small_node().await;
    let setup = [
        "CREATE TABLE large (k int, note text)",
        "CREATE TABLE small (k int, n int)",
        "INSERT INTO small SELECT 0, 1 FROM generate_series(1, 2000)",
        "INSERT INTO small VALUES (5, 1), (99999, 1), (-1, 1)",
        "INSERT INTO large SELECT g, 'n' FROM generate_series(1, 50000) g",
        "INSERT INTO large VALUES (0, repeat('z', 200000))",
        "INSERT INTO large SELECT g, 'n' FROM generate_series(50001, 100000) g",
        "FLUSH",
    ];
    run(&client, &setup).await;
    for (join, answer) in [
        ("large l JOIN small s ON l.k = s.k", "2002 400000002"),
        ("large l LEFT JOIN small s ON l.k = s.k", "102000 400000002"),
        ("small s LEFT JOIN large l ON l.k = s.k", "2003 400000002"),
        ("small s FULL JOIN large l ON l.k = s.k", "102001 400000002"),
        ("small s LEFT JOIN large l ON l.k = s.k AND length(note) > n", "2003 400000000"),
    ] {
        let query = format!("SELECT count(*), sum(length(note) * n) FROM {join}");
        assert_eq!(rows(&client, &query).await.unwrap(), [answer], "{join}");
        assert_within_cap(&cluster, join);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn a_row_that_is_too_long_for_the_node_is_refused() {
    let (cluster, client) = small_node().await;
    run(&client, &["CREATE TABLE s (x text)", "CREATE MATERIALIZED VIEW v AS SELECT x FROM s"])
        .await;
    let insert = async |bytes| {
        client.execute("INSERT INTO s VALUES ('short'), ($1)", &[&"x".repeat(bytes)]).await
    };
    assert_eq!(code(&insert(15_000_000).await.unwrap_err()), "53200");
    insert(8 << 20).await.unwrap();
    let total = rows(&client, "FLUSH; SELECT sum(length(x)) FROM v").await;
    assert_eq!(total.unwrap(), [((8 << 20) + 5).to_string()]);
    assert_within_cap(&cluster, "after long rows");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_spooled_update_ends_though_its_rows_keep_expiring() {
    let cluster = Cluster::start(&["--nodes", "1", "--memory", "1GiB"]).await;
    let client = cluster.connect(0).await;
    let table = "CREATE TABLE t (id int, ts timestamptz, kwh int, note text, PRIMARY KEY (id, ts))
                 WITH (time_column = 'ts', retention = '1 hour')";
    let note = list(5, " || ", |n| format!("md5((g * 5 + {n})::text)"));
    let many =
        format!("INSERT INTO t SELECT g, now(), 1, {note} FROM generate_series(1, 250000) g");
    run(&client, &[table, &many]).await;
    let old = "INSERT INTO t SELECT 0, now() - interval '3595 s' + g * interval '20 ms', 1
               FROM generate_series(1, 30000) g";
    eventually("the old rows are saved", async || client.batch_execute(old).await.ok()).await;
    let count = "SELECT count(*) < 30000 FROM t WHERE id = 0";
    let has_begun = async || (rows(&client, count).await.ok()? == ["t"]).then_some(());
    eventually("they have begun to expire", has_begun).await;
    // A machine whose speed varies may outlast a hold.
    for _ in 0..4 {
        match client.batch_execute("SET statement_timeout = '5min'; UPDATE t SET kwh = 2").await {
            Ok(()) => break,
            Err(error) => assert_eq!(code(&error), "40001"),
        }
    }
    assert_eq!(rows(&client, "SELECT min(kwh) FROM t").await.unwrap(), ["2"]);
}

/// Opens a cursor that keeps one side of its join, at 8 bytes a row. It also keeps the other side,
/// in memory as far as the node was idle, and else on disk.
fn open_join(rows: usize) -> String {
    let series = format!("generate_series(1::bigint, {rows})");
    format!("BEGIN; DECLARE c CURSOR FOR SELECT a < b FROM {series} a, {series} b; FETCH 1 FROM c")
}

/// The rows of a query that must not end until `holder` has ended its transaction.
async fn rows_after(holder: &Client, client: &Client, query: &str) -> Vec<String> {
    let mut answer = std::pin::pin!(rows(client, query));
    let early = tokio::time::timeout(Duration::from_secs(2), &mut answer).await;
    assert!(early.is_err(), "it did not wait: {early:?}");
    run(holder, &["ROLLBACK"]).await;
    answer.await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_modest_query_waits_for_the_memory_that_others_hold() {
    let cluster = Cluster::start(&["--nodes", "1", "--memory", "256MiB"]).await;
    let (first, second) = (cluster.connect(0).await, cluster.connect(0).await);
    // Only the first has the node to itself, and so surely leaves no room for another.
    let open = open_join(1_000_000);
    run(&first, &[&open]).await;
    assert_eq!(refusal(&second, &open).await, "53200", "it does not wait for ever");
    run(&second, &["ROLLBACK"]).await;
    assert_eq!(rows_after(&first, &second, &open).await.len(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sort_waits_for_memory_though_another_branch_of_its_union_has_rows() {
    let cluster = Cluster::start(&["--nodes", "1", "--memory", "256MiB"]).await;
    let (first, second) = (cluster.connect(0).await, cluster.connect(0).await);
    // On an idle node this leaves less than the 2 MiB that a sort begins with.
    run(&first, &[&open_join(1_500_000)]).await;
    let fill = "INSERT INTO t SELECT generate_series(1, 300000)";
    run(&second, &["CREATE TABLE t (v int)", fill, "FLUSH"]).await;
    let query = "SELECT -1 UNION ALL
        SELECT sum(r) FROM (SELECT row_number() OVER (PARTITION BY v % 100 ORDER BY v) r FROM t) s";
    let mut answer = rows_after(&first, &second, query).await;
    answer.sort();
    assert_eq!(answer, ["-1", "450150000"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_join_waits_for_memory_though_its_query_has_sent_rows() {
    let cluster = Cluster::start(&["--nodes", "1", "--memory", "256MiB"]).await;
    let (first, second) = (cluster.connect(0).await, cluster.connect(0).await);
    let fill = "INSERT INTO t SELECT g, g FROM generate_series(1, 300000) g";
    run(&second, &["CREATE TABLE t (v int, w int)", fill, "FLUSH"]).await;
    let series = "generate_series(1::bigint, 300000)";
    // The first is joined by tasks, and the second by the gateway.
    for join in ["t a JOIN t b ON a.v = b.w", &format!("{series} a JOIN {series} b ON a = b")] {
        run(&first, &[&open_join(1_500_000)]).await;
        let query = format!(
            "SELECT generate_series(1::bigint, 20000) UNION ALL SELECT count(*) FROM {join}"
        );
        let answer = rows_after(&first, &second, &query).await;
        assert!(answer.len() == 20_001 && answer.contains(&"300000".into()), "{join}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_of_many_medians_ranks_or_joins_ends() {
    let cluster = Cluster::start(&["--nodes", "1"]).await;
    let client = cluster.connect(0).await;
    let each = |separator, text: &str| list(48, separator, |n| text.replace('#', &n.to_string()));
    let table = format!("CREATE TABLE days (day int, {})", each(", ", "h# float8"));
    let fill =
        format!("INSERT INTO days SELECT d, {} FROM generate_series(1, 3) d", each(", ", "d * #"));
    run(&client, &[&table, &fill, "SET statement_timeout = '5min'"]).await;
    let joins = each(" ", "LEFT JOIN days d# ON d#.day = d.day");
    for (terms, rest, answer) in [
        ("percentile_cont(0.5) WITHIN GROUP (ORDER BY h#)", "", &["2256"][..]),
        ("rank() OVER (ORDER BY h# + day)", "", &["48", "96", "144"]),
        ("d#.h#", &joins, &["1128", "2256", "3384"]),
    ] {
        let query = format!("SELECT {} FROM days d {rest} ORDER BY 1", each(" + ", terms));
        assert_eq!(rows(&client, &query).await.unwrap(), answer, "{terms}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_definition_that_is_refused_for_memory_takes_none() {
    let (_cluster, client) = small_node().await;
    let columns = list(1000, ", ", |n| format!("column_with_a_long_name_{n} int"));
    let create = format!("CREATE TABLE wide ({columns})");
    while client.batch_execute(&create).await.is_ok() {
        run(&client, &["DROP TABLE wide"]).await;
    }
    let bytes_taken = async |sql| {
        let error = client.batch_execute(sql).await.unwrap_err();
        assert_eq!(code(&error), "53200", "{sql}");
        let (_, rest) = error.as_db_error().unwrap().message().split_once("minutes take ").unwrap();
        rest.split(' ').next().unwrap().parse::<usize>().unwrap()
    };
    for sql in [
        "CREATE TABLE t AS SELECT 1 AS x",
        "CREATE TABLE t (x int); INSERT INTO t VALUES (1)",
        "CREATE TABLE t (x int); SELECT oid FROM pg_class WHERE relname = 't'",
    ] {
        let mut taken = Vec::new();
        for _ in 0..20 {
            taken.push(bytes_taken(sql).await);
        }
        // The last drop may still be making a version or two.
        let rises = taken.windows(2).filter(|it| it[1] > it[0]).count();
        assert!(rises <= 3, "{sql}: {taken:?}");
    }
    run(&client, &["CREATE ROLE one; CREATE ROLE two"]).await;
}
