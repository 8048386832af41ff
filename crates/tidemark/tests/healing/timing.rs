//! The tables of where the time goes.

use nix::sys::signal::Signal;
use tokio_postgres::error::SqlState;

use crate::harness::{Cluster, connect, eventually, rows};

const VIEWS: &str = "CREATE TABLE reads (meter int, kwh float8);
    CREATE TABLE meters (id int PRIMARY KEY);
    CREATE MATERIALIZED VIEW large AS SELECT * FROM reads WHERE meter > 900;
    CREATE MATERIALIZED VIEW totals AS SELECT meter, sum(kwh) FROM reads GROUP BY 1;
    CREATE MATERIALIZED VIEW peaks AS SELECT meter, max(kwh) FROM reads GROUP BY 1";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_node_says_where_its_time_goes_unless_it_is_frozen() {
    let cluster = Cluster::start(&[]).await;
    let coordinator = cluster.coordinator().await;
    let client = cluster.connect(coordinator).await;
    let ask = async |sql: &str| rows(&client, sql).await.unwrap();
    ask(VIEWS).await;
    ask("INSERT INTO reads SELECT n, 1 FROM generate_series(1, 1000) n").await;
    ask("INSERT INTO meters VALUES (1), (2)").await;
    ask("FLUSH").await;

    let with_rows = "(SELECT min(epoch) FROM system.epochs WHERE input_rows >= 1000)";
    let phases = format!(
        "SELECT phase FROM system.epoch_phases WHERE epoch = {with_rows} AND stage IS NULL
        AND phase IN ('epoch', 'begin', 'combine', 'compute', 'sync', 'commit')
        AND half_ms <= p90_ms AND p90_ms <= last_ms
        AND last_node_id IN (SELECT node_id FROM system.nodes) ORDER BY place"
    );
    assert_eq!(ask(&phases).await, ["epoch", "begin", "combine", "compute", "sync", "commit"]);
    let epoch = &ask(&format!("SELECT {with_rows}")).await[0];
    let one = format!("SELECT DISTINCT epoch FROM system.epoch_phases WHERE epoch = {epoch}");
    assert_eq!(ask(&one).await, [epoch.as_str()]);

    let busy = "SELECT work FROM system.node_cpu WHERE cpu_seconds > 0 AND recent_cores >= 0";
    let busy = ask(busy).await;
    for work in ["clients", "replication", "log", "views", "view state", "segments", "other"] {
        assert!(busy.iter().any(|it| it == work), "{work} is not among {busy:?}");
    }
    let waits =
        "SELECT cause, count(*) FROM system.node_waits WHERE waits > 0 GROUP BY 1 ORDER BY 1";
    let all = async || (ask(waits).await == ["core 3", "log sync 3", "network 3"]).then_some(());
    eventually("every node has timed a round trip", all).await;

    assert!(cluster.metric(r#"tidemark_cpu_seconds_total{work="view_state"}"#).await > 0.0);

    // An attempt that failed has counted its rows too.
    let stored = "SELECT name, entries_written >= 2 FROM system.view_operators
        WHERE step = 'store' AND bytes_written > 0 ORDER BY 1";
    assert_eq!(ask(stored).await, ["large t", "meters t"]);
    let shared = "SELECT name, shared_by, entries_written >= 1000 FROM system.view_operators
        WHERE step = 'merge' ORDER BY 1";
    assert_eq!(ask(shared).await, ["peaks 2 t", "totals 2 t"]);
    let plan = ask("EXPLAIN MATERIALIZED VIEW totals").await;
    let (kept, added): (Vec<_>, Vec<_>) = ask("EXPLAIN ANALYZE MATERIALIZED VIEW totals")
        .await
        .into_iter()
        .partition(|line| !line.contains("ms of CPU"));
    assert_eq!(kept, plan);
    let is_merge =
        |line: &String| line.starts_with("     merge: ") && line.contains("bytes written");
    assert!(added.iter().any(is_merge), "{added:?}");

    ask("CREATE ROLE clerk LOGIN PASSWORD 'a long password'; GRANT SELECT ON totals TO clerk")
        .await;
    let clerk = connect(&cluster.nodes[0].url_for("clerk", "a long password")).await.unwrap();
    for sql in ["EXPLAIN ANALYZE MATERIALIZED VIEW totals", "TABLE system.view_operators"] {
        let refusal = rows(&clerk, sql).await.unwrap_err();
        assert_eq!(refusal.code(), Some(&SqlState::INSUFFICIENT_PRIVILEGE), "{sql}");
    }

    let frozen = &cluster.nodes[(coordinator + 1) % 3];
    frozen.signal(Signal::SIGSTOP);
    let nodes = "SELECT DISTINCT node_id FROM system.node_cpu";
    let two = async || rows(&client, nodes).await.ok().filter(|nodes| nodes.len() == 2);
    let others = eventually("the other nodes answer", two).await;
    frozen.signal(Signal::SIGCONT);
    assert!(!others.contains(&frozen.id.to_string()));
}
