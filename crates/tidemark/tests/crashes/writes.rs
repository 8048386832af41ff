//! A transaction is one step, on a node that has missed a definition too, and a name is kept.

use std::time::Duration;

use bytes::Bytes;
use futures::SinkExt;
use nix::sys::signal::Signal;
use tokio_postgres::Client;

use crate::harness::load::segments;
use crate::harness::{Cluster, eventually, rows};

/// The rows, or the error's code.
async fn ask(client: &Client, sql: &str) -> String {
    rows(client, sql).await.map_or_else(code, |rows| rows.join(";"))
}

fn code(error: tokio_postgres::Error) -> String {
    error.code().map_or_else(|| error.to_string(), |code| code.code().into())
}

async fn copy(client: &Client, sql: &str, data: &'static str) -> String {
    let copy = async {
        let mut sink = std::pin::pin!(client.copy_in(sql).await?);
        sink.send(Bytes::from(data)).await?;
        sink.finish().await
    };
    copy.await.map_or_else(code, |count| count.to_string())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_woken_node_runs_nothing_against_a_replaced_definition() {
    let cluster = Cluster::start(&[]).await;
    let (frozen, awake) = ((cluster.coordinator().await + 1) % 3, cluster.coordinator().await);
    let client = cluster.connect(awake).await;
    let tables = "CREATE TABLE s (price int); CREATE TABLE k (id int PRIMARY KEY, a int);
        CREATE TABLE w (a int)";
    assert_eq!(ask(&client, tables).await, "");
    let [a, b, c, d, e] = futures::future::join_all([frozen; 5].map(|it| cluster.connect(it)))
        .await
        .try_into()
        .unwrap();
    assert_eq!(ask(&a, "SELECT * FROM s, k, w").await, "");
    cluster.nodes[frozen].signal(Signal::SIGSTOP);
    for sql in [
        "DROP TABLE s; CREATE TABLE s (price numeric(10,2)); INSERT INTO s VALUES (1.75)",
        "ALTER TABLE k ADD b int; INSERT INTO k VALUES (1, 1, 42); ALTER TABLE w ADD b int",
    ] {
        eventually("the other two have taken over", async || {
            Some(ask(&client, sql).await)
                .filter(|it| it != "40001")
                .inspect(|it| assert_eq!(it, ""))
        })
        .await;
    }
    let wake = async {
        tokio::task::yield_now().await;
        cluster.nodes[frozen].signal(Signal::SIGCONT);
    };
    let (table_as, upsert, listed, narrow, insert, ()) = tokio::join!(
        ask(&a, "CREATE TABLE d AS SELECT * FROM s WHERE price < 2.1"),
        ask(&b, "INSERT INTO k VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET a = excluded.a"),
        copy(&c, "COPY w (a, b) FROM STDIN CSV", "1,2\n"),
        copy(&d, "COPY w FROM STDIN CSV", "3\n"),
        ask(&e, "INSERT INTO s VALUES (2.25)"),
        wake,
    );
    assert_eq!([table_as, upsert, listed, insert], ["", "", "1", ""]);
    assert!(["40001", "22P04"].contains(&&*narrow), "{narrow}");
    let all = "FLUSH; SELECT d.price, k.a, k.b, w.*, (SELECT sum(price) FROM s) FROM d, k, w";
    assert_eq!(ask(&client, all).await, "1.75 5 42 1 2 4.00");
}

#[tokio::test]
async fn a_prepared_upsert_keeps_a_column_that_its_table_has_gained() {
    let cluster = Cluster::start(&[]).await;
    let client = cluster.connect(0).await;
    assert_eq!(ask(&client, "CREATE TABLE k (id int PRIMARY KEY, a int)").await, "");
    let upsert =
        "INSERT INTO k (id, a) VALUES (1, $1) ON CONFLICT (id) DO UPDATE SET a = excluded.a";
    let upsert = client.prepare(upsert).await.unwrap();
    client.execute(&upsert, &[&1]).await.unwrap();
    for sql in ["ALTER TABLE k ADD b int", "UPDATE k SET b = 42"] {
        assert_eq!(ask(&client, sql).await, "");
    }
    client.execute(&upsert, &[&5]).await.unwrap();
    assert_eq!(ask(&client, "TABLE k").await, "1 5 42");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_epoch_has_a_part_of_a_block_however_it_is_cut_short() {
    let cluster = Cluster::start(&[]).await;
    let (writer, reader) = (cluster.connect(0).await, cluster.connect(1).await);
    let tables = "CREATE TABLE s (n int); CREATE TABLE p (n int); CREATE TABLE r (n int);
        CREATE TABLE k (id int PRIMARY KEY, n int); INSERT INTO k VALUES (1, 0);
        INSERT INTO s VALUES (0); INSERT INTO p VALUES (0); INSERT INTO r VALUES (0);
        CREATE MATERIALIZED VIEW v AS SELECT sum(n) AS n FROM s";
    assert_eq!(ask(&writer, tables).await, "");
    let first: u64 = ask(&writer, "SELECT current_epoch() FROM s").await.parse().unwrap();
    for (n, timeout_ms) in (1..).zip([0, 5, 10, 20, 30, 50, 80, 0]) {
        let block = format!(
            "BEGIN; TRUNCATE s, p; DROP TABLE r; CREATE TABLE r (n int); INSERT INTO s VALUES ({n});
            INSERT INTO p VALUES ({n}); INSERT INTO r VALUES ({n}); INSERT INTO k VALUES (1, {n})"
        );
        assert_eq!(ask(&writer, &block).await, "");
        let commit = format!("SET LOCAL statement_timeout = {timeout_ms}; COMMIT");
        let outcome = ask(&writer, &commit).await;
        assert!(
            outcome.is_empty() || n < 8 && ["57014", "40003", "40001"].contains(&&*outcome),
            "{outcome}"
        );
        assert_eq!(ask(&writer, "ROLLBACK; FLUSH").await, "");
    }
    let last: u64 = ask(&writer, "SELECT current_epoch() FROM s").await.parse().unwrap();
    let mut seen = String::new();
    for epoch in first..=last {
        assert_eq!(ask(&reader, &format!("SET read_epoch = {epoch}")).await, "");
        seen = ask(&reader, "SELECT s.n, p.n, v.n, k.n, r.n FROM s, p, v, k, r").await;
        // The rows of a table that has been dropped since may be gone.
        let n = seen.split(' ').next().unwrap();
        assert!(
            seen == [n; 5].join(" ") && !n.is_empty() || seen == "42P01",
            "epoch {epoch}: {seen}"
        );
    }
    assert_eq!(seen, "8 8 8 8 8");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn doubt_under_a_local_name_leaves_the_connection_to_others() {
    let cluster = Cluster::start(&[]).await;
    let client = cluster.connect(0).await;
    assert_eq!(ask(&client, "CREATE TABLE t (n int); INSERT INTO t VALUES (0)").await, "");
    assert_eq!(
        ask(&client, "BEGIN; SET LOCAL write_id = 'p:1'; INSERT INTO t VALUES (1)").await,
        ""
    );
    cluster.nodes[1..].iter().for_each(|node| node.signal(Signal::SIGSTOP));
    let outcome = ask(&client, "SET LOCAL statement_timeout = 300; COMMIT").await;
    cluster.nodes[1..].iter().for_each(|node| node.signal(Signal::SIGCONT));
    assert_eq!(outcome, "40003");
    let other = async || ask(&client, "INSERT INTO t VALUES (2)").await.is_empty().then_some(());
    eventually("an unnamed write is saved", other).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_repeats_rows_are_not_blamed_while_its_name_cannot_be_looked_up() {
    let cluster = Cluster::start(&[]).await;
    let client = cluster.connect(0).await;
    let write = |n: i32| format!("SET LOCAL write_id = 'p:1'; INSERT INTO t VALUES (1 / {n})");
    assert_eq!(ask(&client, &format!("CREATE TABLE t (n int); {}", write(1))).await, "");
    cluster.nodes[1..].iter().for_each(|node| node.signal(Signal::SIGSTOP));
    let outcome = ask(&client, &write(0)).await;
    cluster.nodes[1..].iter().for_each(|node| node.signal(Signal::SIGCONT));
    assert!(["40001", "40003", "57P03"].contains(&&*outcome), "{outcome}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_that_takes_longer_than_the_retention_keeps_its_name() {
    let cluster = Cluster::start(&[]).await;
    let client = cluster.connect(0).await;
    for sql in ["CREATE TABLE t (n int)", "ALTER SYSTEM SET write_id_retention = '1s'", "FLUSH"] {
        assert_eq!(ask(&client, sql).await, "");
    }
    // A node hears of a setting with its next heartbeat.
    tokio::time::sleep(Duration::from_secs(2)).await;
    let signal = |signal| cluster.nodes[1..].iter().for_each(|node| node.signal(signal));
    let save = async || {
        let write = "SET write_id = 'meter:1'; INSERT INTO t VALUES (1)";
        eventually("it is saved", async || ask(&client, write).await.is_empty().then_some(())).await
    };
    signal(Signal::SIGSTOP);
    let stall = async {
        tokio::time::sleep(Duration::from_secs(4)).await;
        signal(Signal::SIGCONT);
    };
    tokio::join!(save(), stall);
    save().await;
    let count = async || rows(&client, "FLUSH; SELECT count(*) FROM t").await.ok();
    assert_eq!(eventually("it is read", count).await, ["1"]);
}

/// `k` is keyed, `s` has a view to fill again, `p` has no view, and `d` and `e` must be emptied by a DELETE.
const TABLES_OF_EACH_KIND: [&str; 3] = [
    "CREATE TABLE k (n int PRIMARY KEY); CREATE TABLE s (n int); CREATE TABLE p (n int);
    CREATE TABLE d (n int); CREATE TABLE e (n int);
    CREATE TABLE old (ts timestamptz, n int) WITH (time_column = 'ts', retention = '7 days')",
    "CREATE MATERIALIZED VIEW of_s AS SELECT count(*) FROM s;
    CREATE MATERIALIZED VIEW with_history AS SELECT count(*)
        FROM (SELECT n FROM d UNION ALL SELECT n FROM e UNION ALL SELECT n FROM old) u",
    "INSERT INTO old VALUES ('1970-01-01', 0); FLUSH",
];

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_that_empties_two_tables_leaves_each_write_in_both_or_neither() {
    let cluster = Cluster::start(&[]).await;
    let (client, writer) = (cluster.connect(0).await, cluster.connect(1).await);
    for sql in TABLES_OF_EACH_KIND {
        assert_eq!(ask(&client, sql).await, "");
    }
    let cases = [
        ("k", "s", "TRUNCATE k; TRUNCATE s"),
        ("d", "e", "TRUNCATE d, e"),
        ("p", "s", "DROP TABLE p; CREATE TABLE p (n int); TRUNCATE s"),
    ];
    for (a, b, emptying) in cases {
        let (saved, last) = (std::cell::Cell::new(0), std::cell::Cell::new(u32::MAX));
        let write = async {
            while saved.get() < last.get() {
                let n = saved.get() + 1;
                let sql = format!("INSERT INTO {a} VALUES ({n}); INSERT INTO {b} VALUES ({n})");
                match ask(&writer, &sql).await.as_str() {
                    "" => saved.set(n),
                    code => assert_eq!(code, "40001"),
                }
            }
        };
        let empty = async {
            eventually("a write is saved", async || (saved.get() > 0).then_some(())).await;
            let before = saved.get();
            assert_eq!(ask(&client, emptying).await, "", "{emptying}");
            last.set(saved.get() + 2);
            before
        };
        let ((), before) = tokio::join!(write, empty);
        let left = async |table| ask(&writer, &format!("SELECT n FROM {table} ORDER BY n")).await;
        let left = [left(a).await, left(b).await];
        let first: u32 = left[0].split(';').next().unwrap().parse().unwrap();
        let later = Vec::from_iter((first..=last.get()).map(|n| n.to_string())).join(";");
        assert!(first > before && left == [&*later; 2], "{emptying}: {left:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_block_that_deletes_a_streams_rows_empties_its_other_tables_at_the_same_point() {
    let cluster = Cluster::start(&[]).await;
    let (client, writer) = (cluster.connect(0).await, cluster.connect(1).await);
    for sql in TABLES_OF_EACH_KIND {
        assert_eq!(ask(&client, sql).await, "");
    }
    for other in ["k", "p", "e"] {
        let write = |n| format!("INSERT INTO d VALUES ({n}); INSERT INTO {other} VALUES ({n})");
        for (client, sql) in [
            (&writer, write(1)),
            (&client, "BEGIN; TRUNCATE d".into()),
            (&writer, write(2)),
            (&client, format!("TRUNCATE {other}")),
            (&writer, write(3)),
            (&client, "INSERT INTO d VALUES (4); COMMIT".into()),
        ] {
            assert_eq!(ask(client, &sql).await, "", "{sql}");
        }
        let left = format!("SELECT n FROM d UNION ALL SELECT n FROM {other}");
        assert_eq!(ask(&client, &left).await, "4");
        assert_eq!(ask(&client, "SELECT * FROM with_history").await, "2");
    }
}

/// The frozen node is the coordinator, so its successor has never heard it report.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_transaction_keeps_its_epoch_while_its_node_is_frozen_for_a_minute() {
    // Among three, it would read its own replicas, which have let nothing go.
    let cluster = Cluster::start(&["--nodes", "5", "--partitions", "5"]).await;
    let frozen = cluster.coordinator().await;
    let (reader, writer) = (cluster.connect(frozen).await, cluster.connect((frozen + 1) % 5).await);
    let upsert = |n| format!("INSERT INTO k SELECT i, {n} FROM generate_series(1, 100) i");
    writer.batch_execute("ALTER SYSTEM SET epoch_history = '1s'").await.unwrap();
    writer.batch_execute("CREATE TABLE k (i int PRIMARY KEY, n int)").await.unwrap();
    writer.batch_execute(&upsert(1)).await.unwrap();
    reader.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM k").await.unwrap();
    cluster.nodes[frozen].signal(Signal::SIGSTOP);
    for n in 2..=55 {
        eventually("the rows change", async || writer.batch_execute(&upsert(n)).await.ok()).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    cluster.nodes[frozen].signal(Signal::SIGCONT);
    cluster.await_ready().await;
    assert_eq!(ask(&writer, "SELECT sum(n) FROM k").await, "5500");
    assert_eq!(ask(&reader, "SELECT sum(n) FROM k").await, "100");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dropped_stream_keeps_its_rows_until_no_readable_epoch_has_it() {
    let cluster = Cluster::start(&[]).await;
    let (reader, writer) = (cluster.connect(0).await, cluster.connect(1).await);
    // So many rows are flushed at once.
    let load = "CREATE TABLE t (n int);
        INSERT INTO t SELECT g % 2 FROM generate_series(1, 2200000) g";
    writer.batch_execute("ALTER SYSTEM SET epoch_history = '1s'").await.unwrap();
    writer.batch_execute(load).await.unwrap();
    let with_segments = || cluster.nodes.iter().filter(|it| !segments(&it.dir).is_empty()).count();
    eventually("the rows are in segments", async || (with_segments() == 3).then_some(())).await;

    let count = "SELECT count(*), sum(n) FROM t";
    reader.batch_execute(&format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {count}")).await.unwrap();
    writer.batch_execute("DROP TABLE t; CREATE TABLE t (n int)").await.unwrap();
    for _ in 0..5 {
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(rows(&reader, count).await.unwrap(), ["2200000 1100000"]);
    }
    reader.batch_execute("COMMIT").await.unwrap();
    eventually("the segments are deleted", async || (with_segments() == 0).then_some(())).await;
}
