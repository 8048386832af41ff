//! A small archive of format 5, with two sources and a sink. Its nodes were killed while a spool was
//! being applied to a keyed table. Its transaction's other rows, for a stream, were in the commit.
//!
//! The brokers' address is stored, so it is one of the archives' own, at which each test listens.

use std::fs;
use std::path::Path;

use serde_json::json;
use tempfile::TempDir;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio_postgres::Client;

use crate::archive::{HOSTS, Nodes, assert_undamaged, await_checkpoints, pack, unpack, url};
use crate::broker::{Topic, variable};
use crate::format_4::start_copy;
use crate::harness::{connect, eventually};
use crate::infinity::await_answer;
use crate::sampler::{answer, run};

const ARCHIVE: &str = "format-5-under-way.tar.zst";
const BROKERS: &str = "127.84.77.1:19092";
const DEFINITIONS: [&str; 8] = [
    "CREATE TABLE meters (code text PRIMARY KEY, n int)",
    "CREATE TABLE mirror (id int PRIMARY KEY CHECK (id > 0))",
    "CREATE TABLE wide (n int, filler text) WITH (shard_by = 'n')",
    "CREATE TABLE wide_keys (n int PRIMARY KEY, filler text)",
    "CREATE MATERIALIZED VIEW wide_total AS SELECT count(*), sum(n) FROM (TABLE wide UNION ALL TABLE wide_keys) AS u",
    "CREATE USER dora PASSWORD 'secret'; CREATE USER emil PASSWORD 'secret'",
    "GRANT CREATE ON SCHEMA public TO dora, emil",
    "CREATE TABLE alarms (id int PRIMARY KEY); ALTER TABLE alarms OWNER TO dora",
];
const SPOOLED: &str = "SET LOCAL write_id = 'bulk:1';
    INSERT INTO wide SELECT n, repeat('x', 500) FROM generate_series(1, 40000) AS n;
    INSERT INTO wide_keys SELECT n, repeat('x', 500) FROM generate_series(1, 40000) AS n";
const SPOOLED_TOTALS: &str =
    "SELECT *, (SELECT count(*) FROM wide), (SELECT count(*) FROM wide_keys) FROM wide_total";
const QUESTIONS: [&str; 6] = [
    "SELECT name, offsets, options FROM system.sources",
    "SELECT state, error FROM system.sources WHERE name = 'changes'",
    "SELECT name, options FROM system.sinks",
    "TABLE meters",
    "TABLE mirror",
    "SELECT source, kafka_offset FROM (TABLE plain_rejects UNION ALL TABLE changes_rejects) AS u",
];

type Answers = Vec<Vec<String>>;

/// Passes calls on to a broker, or else hangs up. Only the test that has the nodes' addresses may.
async fn answer_as_brokers(_: &Nodes, broker: Option<String>) -> JoinSet<()> {
    let listener = eventually("the port is free", async || TcpListener::bind(BROKERS).await.ok());
    let (listener, mut task) = (listener.await, JoinSet::new());
    task.spawn(async move {
        while let Ok((mut caller, _)) = listener.accept().await {
            let Some(broker) = broker.clone() else { continue };
            tokio::spawn(async move {
                copy_bidirectional(&mut caller, &mut TcpStream::connect(broker).await?).await
            });
        }
    });
    task
}

async fn questions(client: &Client) -> Answers {
    let mut answers = Vec::new();
    for sql in QUESTIONS {
        answers.push(answer(client, sql).await);
    }
    answers
}

async fn await_stop(client: &Client, offset: u64) {
    let stopped = format!("SELECT name FROM system.sources WHERE error LIKE '% offset {offset} %'");
    await_answer(client, &stopped, &["changes"]).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it replaces the archive, and needs scripts/with-kafka and the release whose format that has"]
async fn write_the_archive_of_format_5_with_work_under_way() {
    let dir = TempDir::new().unwrap();
    let mut nodes = Nodes::found(dir.path()).await;
    let _brokers = answer_as_brokers(&nodes, Some(variable(""))).await;
    let (client, writer) = (nodes.connect(HOSTS[0]).await, nodes.connect(HOSTS[1]).await);
    let plain = Topic::with(2, &[("cleanup.policy", "compact")]).await;
    let (changes, alarms) = (Topic::new(1).await, Topic::new(1).await);
    let meter = |n: i32| {
        let record = plain.record(json!({"code": format!("m{n}"), "n": n}).to_string());
        record.key(format!("\"m{n}\"")).partition(n % 2)
    };
    plain.send((0..6).map(meter).chain([plain.record("no JSON").key("m0")])).await;
    let row = |id| json!({"op": "c", "after": {"id": id}});
    let events = [row(1), row(-1), row(2), json!({"op": "t"}), row(3)];
    changes.send(events.map(|event| changes.record(event.to_string()))).await;
    let kafka = |it: &Topic| format!("KAFKA (brokers = '{BROKERS}', topic = '{}'", it.name);
    let connectors = [
        format!("CREATE SOURCE plain INTO meters FROM {}", kafka(&plain)),
        format!(
            "CREATE SOURCE changes INTO mirror FROM {}, envelope = 'debezium'",
            kafka(&changes)
        ),
        format!("CREATE SINK sent FROM alarms INTO {}", kafka(&alarms)),
    ];
    run(&client, DEFINITIONS).await;
    run(&client, connectors.map(|start| start + ", format = 'json')")).await;
    run(&client, ["ALTER TABLE alarms RENAME TO old_alarms"]).await;
    await_stop(&client, 1).await;
    run(&client, ["ALTER SOURCE changes ACCEPT"]).await;
    await_stop(&client, 3).await;
    // These give every group something to keep.
    let few = "SELECT -n, '' FROM generate_series(1, 10) AS n";
    run(&client, ["wide", "wide_keys"].map(|table| format!("INSERT INTO {table} {few}"))).await;
    await_checkpoints(dir.path()).await;

    plain.send((6..10).map(meter)).await;
    await_answer(&client, "FLUSH; SELECT count(*) FROM meters", &["10"]).await;
    let answers = serde_json::to_vec_pretty(&questions(&client).await).unwrap();
    fs::write(dir.path().join("answers.json"), answers).unwrap();
    nodes.back_up(dir.path());
    run(&client, ["ALTER SYSTEM SET epoch_interval = '8s'", "SET statement_timeout = '700ms'"])
        .await;
    let write = tokio::spawn(async move { writer.batch_execute(SPOOLED).await });
    // Reads wait while it is applied.
    await_answer(&client, "SELECT count(*) FROM wide_keys", &["ERROR 57014"]).await;
    assert!(!write.is_finished());
    nodes.kill();
    pack(dir.path(), ARCHIVE);
}

async fn check_life(client: &Client, dir: &Path, recorded: Answers, is_suspended: bool) {
    run(client, ["ALTER SYSTEM RESET epoch_interval"]).await;
    let known = "SELECT count(offsets) FROM system.sources";
    await_answer(client, known, &["2"]).await;
    assert_eq!(questions(client).await, recorded);
    let suspended = answer(client, "SELECT name FROM system.sinks WHERE state = 'suspended'").await;
    assert_eq!(suspended == ["sent"], is_suspended);
    for (role, outcome) in [("emil", &["ERROR 42501"][..]), ("dora", &[])] {
        let role = connect(&url(&format!("{role}:secret"), HOSTS[0])).await.unwrap();
        assert_eq!(answer(&role, "CREATE TABLE alarms (id int PRIMARY KEY)").await, outcome);
    }
    // Where it has committed, this is a repeat.
    run(client, [SPOOLED]).await;
    assert_eq!(answer(client, SPOOLED_TOTALS).await, ["80020 1600039890 40010 40010"]);
    assert_undamaged(dir);
}

async fn check_folders(nodes: Nodes, dir: &Path, recorded: Answers, is_suspended: bool) {
    let _brokers = answer_as_brokers(&nodes, None).await;
    let client = nodes.connect(HOSTS[0]).await;
    run(&client, ["ALTER SYSTEM RESET epoch_interval"]).await;
    await_answer(&client, SPOOLED_TOTALS, &["80020 1600039890 40010 40010"]).await;
    check_life(&client, dir, recorded, is_suspended).await;
}

#[tokio::test]
async fn work_that_format_5_had_under_way_is_finished() {
    let (dir, recorded) = unpack(ARCHIVE);
    check_folders(start_copy(dir.path()), dir.path(), recorded, false).await;
}

#[tokio::test]
async fn folders_of_format_5_are_known_as_copies_by_their_stamps() {
    let (dir, recorded) = unpack(ARCHIVE);
    check_folders(Nodes::start_as_copies(dir.path()), dir.path(), recorded, true).await;
}

#[tokio::test]
async fn a_backup_of_format_5_with_sources_and_a_sink_is_restored() {
    let ((archive, recorded), dir) = (unpack(ARCHIVE), TempDir::new().unwrap());
    let nodes = Nodes::found(dir.path()).await;
    let _brokers = answer_as_brokers(&nodes, None).await;
    nodes.restore(archive.path(), &[]);
    check_life(&nodes.connect(HOSTS[0]).await, dir.path(), recorded, true).await;
}
