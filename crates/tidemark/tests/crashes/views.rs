//! Views that are filled, replaced, truncated and cancelled under load, and while nodes die.

use std::path::Path;

use tokio::task::JoinHandle;
use tokio_postgres::{Client, NoTls};

use crate::harness::load::Load;
use crate::harness::{Cluster, connect, eventually, rows};

/// With this little memory a slice has room for only one of the writes below, so that a fill takes
/// a hundred epochs or more.
const SMALL: [&str; 4] = ["--memory", "256MiB", "--regions", "2"];
const WRITES: u64 = 200;
const ROWS_PER_WRITE: u64 = 1400;
const PADDING_BYTES: usize = 800;
const TOTALS: &str =
    "SELECT n % 10 AS digit, count(*) AS rows, sum(n) AS total FROM big GROUP BY 1";

async fn load_big(client: &Client) {
    load_big_with(client, "").await;
}

async fn load_big_with(client: &Client, options: &str) {
    let table = format!("CREATE TABLE big (n bigint NOT NULL, padding text) {options}");
    client.batch_execute(&table).await.unwrap();
    let padding = "-".repeat(PADDING_BYTES);
    for write in 0..WRITES {
        let (first, last) = (write * ROWS_PER_WRITE, (write + 1) * ROWS_PER_WRITE - 1);
        let insert = format!(
            "SET write_id = 'big-{write}:1'; 
             INSERT INTO big SELECT *, '{padding}' FROM generate_series({first}, {last})"
        );
        eventually("a write is saved", async || client.batch_execute(&insert).await.ok()).await;
    }
}

/// The answer of a node that is up, once one gives it.
async fn ask(cluster: &Cluster, sql: &str) -> Vec<String> {
    let mut urls = cluster.nodes.iter().map(|node| &node.sql).cycle();
    eventually(sql, async || rows(&connect(urls.next()?).await.ok()?, sql).await.ok()).await
}

async fn await_answer(cluster: &Cluster, sql: &str, expected: &str) {
    eventually(sql, async || (ask(cluster, sql).await == [expected]).then_some(())).await;
}

/// Runs a statement on a connection of its own. The task gives its SQLSTATE, if it fails.
fn start(client: Client, sql: String) -> JoinHandle<Option<String>> {
    tokio::spawn(async move {
        let error = client.batch_execute(&sql).await.err()?;
        Some(error.code().map_or("lost", |code| code.code()).to_owned())
    })
}

/// Waits until a view has been given some of its history, and not all.
async fn await_midway(cluster: &Cluster, view: &str, state: &str) {
    let sql = format!(
        "SELECT state FROM system.views WHERE name = '{view}' AND progress > 0 AND progress < 1"
    );
    await_answer(cluster, &sql, state).await;
}

/// Checks a view against a query, at one epoch.
async fn assert_equal(cluster: &Cluster, view: &str, query: &str) {
    let differences = format!(
        "(SELECT * FROM {view} EXCEPT ({query})) UNION ALL (({query}) EXCEPT SELECT * FROM {view})"
    );
    assert_eq!(ask(cluster, &differences).await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fill_and_a_replacement_survive_the_death_of_every_node() {
    let mut cluster = Cluster::start(&SMALL).await;
    let client = cluster.connect(0).await;
    load_big(&client).await;
    start(client, format!("CREATE MATERIALIZED VIEW totals AS {TOTALS}"));
    await_midway(&cluster, "totals", "backfilling").await;
    cluster.kill(&[0, 1, 2]).await;
    (0..3).for_each(|index| cluster.restart(index));
    ask(&cluster, "SET write_id = 'late:1'; INSERT INTO big VALUES (-1)").await;
    await_answer(&cluster, "SELECT state FROM system.views", "running").await;
    assert_equal(&cluster, "totals", TOTALS).await;

    cluster.await_ready().await;
    let (coordinator, finer) = (cluster.coordinator().await, TOTALS.replace("10", "100"));
    let replace = format!("CREATE OR REPLACE MATERIALIZED VIEW totals AS {finer}");
    start(cluster.connect(coordinator).await, replace);
    await_midway(&cluster, "totals", "replacing").await;
    cluster.kill(&[coordinator]).await;
    let counts = "SELECT count(*), sum(rows) = (SELECT count(*) FROM big) FROM totals";
    let changed = async || Some(ask(&cluster, counts).await).filter(|answer| *answer != ["11 t"]);
    assert_eq!(eventually("the view is replaced", changed).await, ["101 t"]);
    assert_equal(&cluster, "totals", &finer).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fill_is_cancelled_or_dropped_and_separate_fills_end_up_sharing() {
    let cluster = Cluster::start(&SMALL).await;
    let client = cluster.connect(0).await;
    load_big(&client).await;
    let create = |name| format!("CREATE MATERIALIZED VIEW {name} AS {TOTALS}");
    let cancel = client.cancel_token();
    let creating = start(client, create("a"));
    await_midway(&cluster, "a", "backfilling").await;
    cancel.cancel_query(NoTls).await.unwrap();
    assert_eq!(creating.await.unwrap().as_deref(), Some("57014"));
    await_answer(&cluster, "SELECT count(*) FROM system.views", "0").await;

    let client = cluster.connect(2).await;
    client.batch_execute("CREATE SCHEMA s").await.unwrap();
    for drop in ["DROP MATERIALIZED VIEW s.a", "DROP SCHEMA s CASCADE"] {
        let creating = start(cluster.connect(1).await, create("s.a"));
        await_midway(&cluster, "s.a", "backfilling").await;
        client.batch_execute(drop).await.unwrap();
        assert_eq!(creating.await.unwrap().as_deref(), Some("57014"));
    }

    for name in ["a", "b", "c"] {
        client.batch_execute(&create(name)).await.unwrap();
    }
    await_answer(&cluster, "SELECT count(DISTINCT cohort) FROM system.views", "1").await;
    let plan = ask(&cluster, "EXPLAIN MATERIALIZED VIEW b").await.join("\n");
    assert!(plan.contains("Aggregate") && plan.contains("[shared with 2 views]"), "{plan}");
    assert_equal(&cluster, "b", TOTALS).await;
    assert_eq!(ask(&cluster, "SELECT sum(row_count) FROM system.views").await, ["30"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn views_that_lack_the_same_expired_rows_share_and_one_that_has_them_keeps_them() {
    let cluster = Cluster::start(&[]).await;
    let client = cluster.connect(0).await;
    let create =
        |name| format!("CREATE MATERIALIZED VIEW {name} AS SELECT count(*), max(n) FROM t");
    for sql in [
        "CREATE TABLE t (ts timestamptz, n int) WITH (time_column = 'ts', retention = '1 day')",
        &create("old"),
        "INSERT INTO t VALUES (now() - interval '2 days', 2), (now(), 1), (now(), 3)",
        &create("a"),
        &create("b"),
        &create("c"),
    ] {
        client.batch_execute(sql).await.unwrap();
    }
    await_answer(&cluster, "SELECT count(DISTINCT cohort) FROM system.views", "2").await;
    client.batch_execute("DELETE FROM t WHERE n = 3").await.unwrap();
    for (view, expected) in [("old", "2 2"), ("a", "1 1"), ("c", "1 1")] {
        let sql = format!("SELECT concat(count, ' ', max) FROM {view}");
        assert_eq!(ask(&cluster, &sql).await, [expected]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_view_plans_a_bounded_number_of_others_again() {
    let cluster = Cluster::start(&[]).await;
    let client = cluster.connect(0).await;
    client.batch_execute("CREATE TABLE t (n int)").await.unwrap();
    let create =
        |n| format!("CREATE MATERIALIZED VIEW v{n} AS SELECT sum(n) FROM t WHERE n <= {n};");
    for batch in [0..150, 150..300, 300..301] {
        client.batch_execute(&String::from_iter(batch.map(create))).await.unwrap();
    }
    let sizes = "SELECT count(*) FROM system.views GROUP BY cohort ORDER BY 1";
    assert_eq!(ask(&cluster, sizes).await, ["150", "151"]);
    client.batch_execute("INSERT INTO t SELECT * FROM generate_series(1, 400)").await.unwrap();
    let sums = "SELECT * FROM v10 UNION ALL SELECT * FROM v300 ORDER BY 1";
    assert_eq!(rows(&client, sums).await.unwrap(), ["55", "45150"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rows_that_no_epoch_has_taken_yet_are_filled_in_slices_too() {
    let cluster = Cluster::start(&SMALL).await;
    let client = cluster.connect(0).await;
    client.batch_execute("ALTER SYSTEM SET epoch_interval = '1min'").await.unwrap();
    load_big(&client).await;
    let create = format!("CREATE MATERIALIZED VIEW totals AS {TOTALS}");
    client.batch_execute(&create).await.unwrap();
    let later = "SELECT count(*) > 50 FROM system.epochs
                 WHERE epoch > (SELECT max(epoch) FROM system.epochs WHERE input_rows > 0)";
    assert_eq!(ask(&cluster, later).await, ["t"]);
    assert_equal(&cluster, "totals", TOTALS).await;
}

/// The load's reader checks every view against its table all the while, so a gap or a lost write
/// at any epoch fails it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn views_are_replaced_truncated_and_dropped_under_load() {
    let cluster = Cluster::start(&[]).await;
    let (mut load, client) = (Load::start(&cluster).await, cluster.connect(1).await);
    let statements = [
        "CREATE OR REPLACE MATERIALIZED VIEW by_team AS SELECT team, count(seq) AS n
           FROM producers JOIN events ON id = producer GROUP BY team",
        "CREATE TABLE side (n bigint)",
        "INSERT INTO side VALUES (1), (2)",
        "CREATE MATERIALIZED VIEW mixed AS SELECT count(*) AS n
           FROM (SELECT n FROM side UNION ALL SELECT id FROM history UNION ALL SELECT seq FROM events) AS u",
        "TRUNCATE side",
    ];
    for statement in statements {
        client.batch_execute(statement).await.unwrap();
        load.advance(statement).await;
    }
    let both = "SELECT (SELECT count(*) FROM history) + (SELECT count(*) FROM events)";
    assert_equal(&cluster, "mixed", both).await;
    client.batch_execute("DROP TABLE side CASCADE").await.unwrap();
    load.advance("after the drop").await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_view_that_cannot_keep_up_is_suspended_alone_and_resumed() {
    let cluster = Cluster::start(&[]).await;
    let client = cluster.connect(0).await;
    let fill =
        |first: u64| format!("INSERT INTO t SELECT * FROM generate_series({first}, {first} + 999)");
    let setup = [
        "CREATE TABLE t (n bigint)",
        "CREATE MATERIALIZED VIEW cheap AS SELECT count(*) FROM t",
        "CREATE MATERIALIZED VIEW dear AS SELECT count(*) FROM t a JOIN t b ON a.n + b.n = 1000",
        "ALTER SYSTEM SET view_time_limit = '20ms'",
    ];
    for statement in setup {
        client.batch_execute(statement).await.unwrap();
    }
    // Each epoch tests every new row against every old one, so in the end it takes too long.
    let mut written = 0;
    eventually("the view is suspended", async || {
        client.batch_execute(&fill(written)).await.unwrap();
        written += 1000;
        let state =
            rows(&client, "FLUSH; SELECT state FROM system.views WHERE name = 'dear'").await;
        (state.unwrap() == ["suspended"]).then_some(())
    })
    .await;
    let error = rows(&client, "SELECT * FROM dear").await.unwrap_err();
    assert_eq!(error.code().unwrap().code(), "53400");
    assert_eq!(rows(&client, "SELECT * FROM cheap").await.unwrap(), [written.to_string()]);
    for statement in [
        "ALTER SYSTEM RESET view_time_limit",
        "TRUNCATE t",
        &fill(0),
        "ALTER MATERIALIZED VIEW dear RESUME",
    ] {
        client.batch_execute(statement).await.unwrap();
    }
    assert_eq!(rows(&client, "SELECT * FROM dear").await.unwrap(), ["999"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn epochs_that_outlast_their_interval_widen_and_do_not_queue() {
    let cluster = Cluster::start(&[]).await;
    let client = cluster.connect(0).await;
    // Each epoch compares 2,000 rows with 2,000, which takes many times the interval.
    let setup = [
        "ALTER SYSTEM SET epoch_interval = '10ms'",
        "CREATE TABLE t (n bigint)",
        "INSERT INTO t SELECT * FROM generate_series(1, 2000)",
        "CREATE MATERIALIZED VIEW clocked AS SELECT n, now() AS at FROM (SELECT DISTINCT n FROM t) d",
        "CREATE MATERIALIZED VIEW slow AS
           SELECT count(a.at) FROM clocked a JOIN t b ON a.n + b.n = 100",
    ];
    for statement in setup {
        client.batch_execute(statement).await.unwrap();
    }
    let epoch =
        async || rows(&client, "SELECT current_epoch()").await.unwrap()[0].parse::<u64>().unwrap();
    let first = epoch().await;
    eventually("some epochs have passed", async || (epoch().await > first + 10).then_some(()))
        .await;
    // However many ticks were missed, a write is in one of the next few epochs.
    client.batch_execute("INSERT INTO t VALUES (0)").await.unwrap();
    let other = cluster.connect(1).await;
    let saved_by = rows(&other, "SELECT current_epoch()").await.unwrap()[0].parse::<u64>().unwrap();
    eventually("three more epochs have passed", async || {
        (epoch().await >= saved_by + 3).then_some(())
    })
    .await;
    let then = format!("SET read_epoch = {}; SELECT * FROM slow", saved_by + 3);
    assert_eq!(rows(&other, &then).await.unwrap(), ["101"]);
}

fn has_segments(dir: &Path) -> bool {
    let paths = dir.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
    paths
        .into_iter()
        .any(|it| it.extension().is_some_and(|it| it == "parquet") || has_segments(&it))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deleted_extreme_gives_way_to_one_that_has_left_the_disk() {
    let mut cluster = Cluster::start(&["--memory", "256MiB", "--regions", "1"]).await;
    let (client, holder) = (cluster.connect(0).await, cluster.connect(1).await);
    // The open read keeps the rows on the disk until every replica has been seen to flush them.
    let setup = "ALTER SYSTEM SET epoch_history = '1s';
        CREATE TABLE s (ts timestamptz, k int, n int, padding text)
          WITH (time_column = 'ts', retention = '1 hour');
        CREATE MATERIALIZED VIEW most AS SELECT k, max(n) FROM s GROUP BY k;
        CREATE MATERIALIZED VIEW top AS SELECT n FROM s ORDER BY n DESC LIMIT 3;
        CREATE MATERIALIZED VIEW weekly AS
          SELECT date_bin('1000 weeks', ts, '2020-01-01'), max(n) FROM s GROUP BY 1;
        CREATE MATERIALIZED VIEW best AS SELECT DISTINCT ON (1)
          date_bin('1000 weeks', ts, '2020-01-01'), n FROM s ORDER BY 1, n DESC";
    for statement in setup.split(';') {
        client.batch_execute(statement).await.unwrap();
    }
    holder
        .batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM most")
        .await
        .unwrap();
    let insert = "INSERT INTO s SELECT now() - interval '3599 s', i % 2, i, md5(random()::text)
                  FROM generate_series(1, 20000) i";
    client
        .batch_execute("INSERT INTO s VALUES (now() - interval '3599 s', 0, 30000)")
        .await
        .unwrap();
    while !cluster.nodes.iter().all(|node| has_segments(&node.dir)) {
        let _may_be_refused = client.batch_execute(&format!("{insert}; FLUSH")).await;
    }
    holder.batch_execute("COMMIT").await.unwrap();
    let are_gone = async || cluster.nodes.iter().all(|it| !has_segments(&it.dir)).then_some(());
    eventually("the segments have expired", are_gone).await;
    cluster.kill(&[0, 1, 2]).await;
    (0..3).for_each(|index| cluster.restart(index));
    cluster.await_ready().await;

    ask(&cluster, "SET write_id = 'spike:1'; INSERT INTO s VALUES (now(), 0, 99999)").await;
    let client = cluster.connect(0).await;
    client.batch_execute("DELETE FROM s WHERE n = 99999").await.unwrap();
    let all =
        "SELECT max, (SELECT sum(n) FROM top), (SELECT max FROM weekly) FROM most WHERE k = 0";
    assert_eq!(rows(&client, all).await.unwrap(), ["30000 70000 30000"]);

    // A hold makes no gap in a time bucket of which only a part has expired.
    for sql in [
        "ALTER MATERIALIZED VIEW most SUSPEND",
        "INSERT INTO s VALUES (now(), 0, 88888)",
        "FLUSH",
        "DELETE FROM s WHERE n = 88888",
    ] {
        client.batch_execute(sql).await.unwrap();
    }
    assert_eq!(holds(&cluster).await.len(), 1);
    assert_eq!(rows(&client, "SELECT n FROM best").await.unwrap(), ["30000"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backlogs_outlast_a_crash_of_all_nodes_and_are_in_backups() {
    let mut cluster = Cluster::start(&SMALL).await;
    let client = cluster.connect(0).await;
    for statement in [
        "CREATE TABLE s (ts timestamptz, k int, n int) WITH (time_column = 'ts', retention = '1 hour')",
        "CREATE TABLE d (k int PRIMARY KEY, note text)",
        "CREATE MATERIALIZED VIEW noted AS SELECT n, note FROM s JOIN d USING (k)",
        "CREATE MATERIALIZED VIEW stopped AS SELECT n FROM s WHERE n < 10",
        "INSERT INTO s VALUES (now() - interval '2 hours', 1, 1); FLUSH",
        "ALTER MATERIALIZED VIEW stopped SUSPEND",
        "INSERT INTO s SELECT now() - interval '2 hours', 1, n FROM generate_series(2, 6000) n",
        "INSERT INTO d VALUES (1, repeat('x', 20000))",
    ] {
        client.batch_execute(statement).await.unwrap();
    }
    await_answer(&cluster, "SELECT state FROM system.views WHERE name = 'noted'", "catching_up")
        .await;
    cluster.kill(&[0, 1, 2]).await;
    (0..3).for_each(|node| cluster.restart(node));
    cluster.await_ready().await;
    let place = tempfile::TempDir::new().unwrap();
    let folder = place.path().to_str().unwrap();
    let backup = cluster.command(&["backup", folder]);
    assert!(backup.status.success(), "{backup:?}");
    assert_eq!(cluster.metric("tidemark_suspended_views").await, 3.0);
    assert!(cluster.metric("tidemark_view_backlog_bytes").await > 0.0);
    let copy = Cluster::start(&["--nodes", "1"]).await;
    let restore = copy.command(&["restore", folder]);
    assert!(restore.status.success(), "{restore:?}");
    for cluster in [&cluster, &copy] {
        let backlog = "SELECT backlog_rows FROM system.views WHERE name = 'stopped'";
        await_answer(cluster, backlog, "8").await;
        ask(cluster, "ALTER MATERIALIZED VIEW stopped RESUME").await;
        assert_eq!(ask(cluster, "SELECT sum(n) FROM stopped").await, ["45"]);
        assert_eq!(ask(cluster, "SELECT sum(length(note)) FROM noted").await, ["120000000"]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rank_that_every_new_row_changes_is_read_while_rows_keep_coming() {
    const ROWS: u64 = 200_000;
    let cluster = Cluster::start(&["--nodes", "1", "--memory", "512MiB"]).await;
    let writer = cluster.connect(0).await;
    for statement in [
        "CREATE TABLE s (site int, kw bigint)",
        &format!("INSERT INTO s SELECT g, g + 1 FROM generate_series(1, {ROWS}) g"),
        "CREATE MATERIALIZED VIEW ranks AS SELECT *, rank() OVER (ORDER BY kw) FROM s",
        "CREATE MATERIALIZED VIEW sevens AS SELECT * FROM ranks WHERE site % 7 = 0",
        "ALTER TABLE s ADD COLUMN unseen int",
        "INSERT INTO s VALUES (0, 1); FLUSH",
    ] {
        writer.batch_execute(statement).await.unwrap();
    }
    let trickle = tokio::spawn(async move {
        loop {
            _ = writer.batch_execute("INSERT INTO s VALUES (0, 1)").await;
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    });
    for view in ["ranks", "sevens"] {
        let sql = format!(
            "SELECT rank - (SELECT count(*) FROM s WHERE site = 0) FROM {view} WHERE site = 7"
        );
        assert_eq!(ask(&cluster, &sql).await, ["7"]);
    }
    trickle.abort();
}

/// A stream with a retention, and a suspended view of it whose next rows wait in a backlog.
async fn with_suspended_view() -> (Cluster, Client) {
    let cluster = Cluster::start(&SMALL).await;
    let client = cluster.connect(0).await;
    for sql in [
        "CREATE TABLE s (ts timestamptz, n int) WITH (time_column = 'ts', retention = '7 days')",
        "CREATE MATERIALIZED VIEW copy AS SELECT * FROM s",
        "INSERT INTO s VALUES (now(), 1)",
        "FLUSH",
        "ALTER MATERIALIZED VIEW copy SUSPEND",
        "FLUSH",
    ] {
        client.batch_execute(sql).await.unwrap();
    }
    (cluster, client)
}

async fn holds(cluster: &Cluster) -> Vec<String> {
    serde_json::from_value(cluster.status().await["holds"].clone()).unwrap()
}

#[tokio::test]
async fn status_says_whose_rows_do_not_expire_and_why() {
    let (cluster, client) = with_suspended_view().await;
    let hold = eventually("the stream is held", async || holds(&cluster).await.pop()).await;
    assert!(
        hold.starts_with("s has kept its expired") && hold.ends_with("copy is suspended"),
        "{hold}"
    );
    let printed = String::from_utf8(cluster.command(&["status"]).stdout).unwrap();
    assert!(printed.contains("held: s has kept its expired rows"), "{printed}");
    client.batch_execute("ALTER MATERIALIZED VIEW copy RESUME").await.unwrap();
    assert_eq!(holds(&cluster).await, [""; 0]);
}

#[tokio::test]
async fn a_hold_that_ends_fails_only_a_correction_that_takes_an_expired_row() {
    for (n, refusal, left) in [(1, None, "0"), (2, Some("40001"), "1")] {
        let (cluster, client) = with_suspended_view().await;
        ask(&cluster, "CREATE MATERIALIZED VIEW ratio AS SELECT sum(1 / (n - 2)) FROM s").await;
        client.batch_execute("INSERT INTO s VALUES ('1970-01-01', 2)").await.unwrap();
        client.batch_execute("FLUSH").await.unwrap();
        let other = cluster.connect(0).await;
        for connection in [&client, &other] {
            connection.batch_execute("SET read_held = on").await.unwrap();
        }
        other.batch_execute("BEGIN").await.unwrap();
        assert_eq!(other.execute(&format!("DELETE FROM s WHERE n = {n}"), &[]).await.unwrap(), 1);
        // The hold outlasts the failure, and ends with the suspension.
        client.batch_execute("DROP MATERIALIZED VIEW ratio").await.unwrap();
        assert_eq!(holds(&cluster).await.len(), 1);
        client.batch_execute("ALTER MATERIALIZED VIEW copy RESUME").await.unwrap();
        let error = other.batch_execute("COMMIT").await.err();
        assert_eq!(error.as_ref().map(|it| it.code().unwrap().code()), refusal);
        client.batch_execute("FLUSH").await.unwrap();
        assert_eq!(rows(&client, "SELECT count(*) FROM s").await.unwrap(), [left]);
    }
}

#[tokio::test]
async fn held_rows_are_hidden_until_a_view_fails_and_leave_only_the_views_that_got_them() {
    let cluster = Cluster::start(&SMALL).await;
    let client = cluster.connect(0).await;
    let totals = "AS SELECT count(*), sum(n), min(n) FROM s";
    for sql in [
        "CREATE TABLE s (ts timestamptz, k int, n int)
         WITH (time_column = 'ts', retention = '7 days', shard_by = 'n')",
        "CREATE TABLE d (k int PRIMARY KEY, whole int)",
        "INSERT INTO d VALUES (1, 100)",
        "CREATE MATERIALIZED VIEW ratio AS SELECT sum(whole / n) FROM s JOIN d USING (k)",
        "ALTER MATERIALIZED VIEW ratio SUSPEND",
        "FLUSH",
        "INSERT INTO s VALUES ('1970-01-01', 1, 0), ('1970-01-01', 1, 50), (now(), 1, 1)",
        "FLUSH",
        &format!("CREATE MATERIALIZED VIEW early {totals}"),
        "INSERT INTO s VALUES ('1970-01-01', 1, 20)",
        "FLUSH",
        &format!("CREATE MATERIALIZED VIEW late {totals}"),
        "CREATE MATERIALIZED VIEW copy AS SELECT n FROM s",
        "INSERT INTO s VALUES ('1970-01-01', 1, 10), ('1970-01-01', 1, 25)",
        "FLUSH",
    ] {
        client.batch_execute(sql).await.unwrap();
    }
    // The third has the backup of a cluster that was itself restored.
    let mut clusters = vec![cluster];
    for source in 0..2 {
        let (place, copy) = (tempfile::tempdir().unwrap(), Cluster::start(&["--nodes", "1"]).await);
        for (cluster, command) in [(&clusters[source], "backup"), (&copy, "restore")] {
            let output = cluster.command(&[command, place.path().to_str().unwrap()]);
            assert!(output.status.success(), "{output:?}");
        }
        clusters.push(copy);
    }
    for cluster in &clusters {
        let client = cluster.connect(0).await;
        client.batch_execute("SET read_held = on").await.unwrap();
        let check = async |table: &str, early: &str, late: &str, copy: &str| {
            let listed = |name| format!("SELECT string_agg(n::text, ' ' ORDER BY n) FROM {name}");
            let totals = |name| format!("SELECT concat_ws(' ', count, sum, min) FROM {name}");
            let asked = [listed("s"), totals("early"), totals("late"), listed("copy")];
            for (sql, wanted) in asked.iter().zip([table, early, late, copy]) {
                assert_eq!(rows(&client, sql).await.unwrap(), [wanted], "{sql}");
            }
        };
        let changed = async |sql: &str| client.execute(sql, &[]).await.unwrap();
        assert_eq!(changed("DELETE FROM s WHERE n <> 1").await, 0);
        check("1", "4 56 1", "3 36 1", "1 10 25").await;
        changed("ALTER MATERIALIZED VIEW ratio RESUME").await;
        let error = client.batch_execute("SELECT * FROM ratio").await.unwrap_err();
        assert_eq!(error.code().unwrap().code(), "22012");
        check("0 1 10 20 25 50", "4 56 1", "3 36 1", "1 10 25").await;
        assert_eq!(changed("DELETE FROM s WHERE n >= 20").await, 3);
        check("0 1 10", "2 11 1", "2 11 1", "1 10").await;
        assert_eq!(changed("UPDATE s SET n = 5 WHERE n = 0").await, 1);
        check("1", "3 16 1", "3 16 1", "1 5 10").await;
        assert_eq!(rows(&client, "SELECT * FROM ratio").await.unwrap(), ["130"]);
    }
}

/// Rows that have moved home lie at other positions than their identities say.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stream_is_corrected_while_a_view_of_it_is_filled() {
    const EXTREMES: &str =
        "SELECT n % 10 AS digit, count(*), sum(n), min(n), max(n) FROM big GROUP BY 1";
    const PROGRESS: &str = "SELECT progress < 1 FROM system.views";
    let mut cluster = Cluster::start(&SMALL).await;
    let client = cluster.connect(0).await;
    load_big_with(&client, "WITH (shard_by = 'n')").await;
    client.batch_execute("ALTER SYSTEM SET compaction_delay = '1s'").await.unwrap();
    let has_moved =
        async || (cluster.metric("tidemark_moved_rows_total").await > 0.0).then_some(());
    eventually("rows move home", has_moved).await;
    start(cluster.connect(1).await, format!("CREATE MATERIALIZED VIEW extremes AS {EXTREMES}"));
    await_midway(&cluster, "extremes", "backfilling").await;
    // It takes rows of every write, and all groups' extremes, whichever writes have been read.
    let edges = format!("n % {ROWS_PER_WRITE} NOT BETWEEN 20 AND {ROWS_PER_WRITE} - 21");
    let update = format!("UPDATE big SET n = 777, padding = NULL WHERE {edges}");
    assert_eq!(client.execute(&update, &[]).await.unwrap(), 40 * WRITES);
    assert_eq!(ask(&cluster, PROGRESS).await, ["t"], "the correction has waited for the fill");

    let coordinator = cluster.coordinator().await;
    start(cluster.connect(coordinator).await, "DELETE FROM big WHERE n % 1000 = 21".into());
    ask(&cluster, "DELETE FROM big WHERE n % 1000 = 22").await;
    cluster.kill(&[coordinator]).await;
    await_answer(&cluster, "SELECT state FROM system.views", "running").await;
    assert_equal(&cluster, "extremes", EXTREMES).await;
}
