//! A small archive of format 3, whose nodes were killed with work under way: a view with a retention
//! was catching up, a reader of another was being filled, and a late change was parked.
//!
//! It also has the records of two loads, retentions in years and months, and a `timestamp` time column.

use std::collections::HashSet;
use std::fs;
use std::path::Path;
use std::time::Duration;

use tempfile::TempDir;
use tokio_postgres::Client;

use crate::archive::{
    HOSTS, Nodes, assert_undamaged, await_checkpoints, pack, section, unpack, url, with_secret,
};
use crate::backups::succeeds;
use crate::harness::{Cluster, eventually, rows};
use crate::retention::check_stored_retentions;
use crate::sampler::{answer, run};

const ARCHIVE: &str = "format-3-under-way.tar.zst";
const MAX_STEPS: usize = 5000;
const FILL: &str = "CREATE MATERIALIZED VIEW filled AS SELECT sum(kwh) AS kwh FROM
    (SELECT kwh FROM recent UNION ALL SELECT strpos(md5(repeat('x', size)), 'x') FROM ballast) AS parts";
const SETTLED: &str = "SELECT (SELECT sum(n) FROM yearly), (SELECT sum(n) FROM biennial),
    (SELECT sum(n) FROM monthly), (SELECT sum(n) FROM zoneless), (SELECT sum(n) FROM zoneless_hours),
    (SELECT count(*) FROM loaded), all_years.*, running.* FROM all_years, running";
const UNSETTLED: &str =
    "SELECT name, state FROM system.views WHERE state NOT IN ('running', 'fenced')";

fn statements(number: usize) -> impl Iterator<Item = &'static str> {
    section(include_str!("under_way.sql"), number)
}

pub fn load(dir: &Path, url: &str, table: &str, name: &str, ids: std::ops::Range<i32>) {
    let lines: String = ids.map(|id| format!("{id},note {}\n", id % 7)).collect();
    fs::write(dir.join(name), format!("id,note\n{lines}")).unwrap();
    let mut load = with_secret("load");
    succeeds(load.args(["--connect", url, table, name]).current_dir(dir).output().unwrap());
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it replaces the archive, and needs the release whose format that has"]
async fn write_the_archive_with_work_under_way() {
    let (dir, url) = (TempDir::new().unwrap(), url("tidemark:test", HOSTS[0]));
    let mut nodes = Nodes::found(dir.path()).await;
    let (client, creator) = (nodes.connect(HOSTS[0]).await, nodes.connect(HOSTS[1]).await);
    run(&client, statements(1)).await;
    load(dir.path(), &url, "loaded", "first.csv", 0..500);
    await_checkpoints(dir.path()).await;
    load(dir.path(), &url, "loaded", "second.csv", 500..600);
    run(&client, statements(2)).await;
    let answers = serde_json::to_vec(&answer(&client, SETTLED).await).unwrap();
    fs::write(dir.path().join("answers.json"), answers).unwrap();

    tokio::spawn(async move { creator.batch_execute(FILL).await });
    tokio::time::sleep(Duration::from_secs(2)).await;
    run(&client, ["INSERT INTO heavy SELECT min(ts), 100, 0 FROM heavy", "FLUSH"]).await;
    nodes.back_up(dir.path());
    assert_eq!(
        answer(&client, UNSETTLED).await,
        ["filled backfilling", "of_slow catching_up", "resting suspended", "slow catching_up"]
    );
    nodes.kill();
    pack(dir.path(), ARCHIVE);
}

/// The work takes a minute of CPU time, so patience is for each step to a state not seen before.
async fn await_work(client: &Client) {
    let progress = UNSETTLED.replacen("state", "state, backlog_rows, backfilled_rows", 1);
    let mut seen = HashSet::new();
    for _ in 0..MAX_STEPS {
        let step = async || rows(client, &progress).await.ok().filter(|it| seen.insert(it.clone()));
        if eventually("the work goes on", step).await.len() == 1 {
            return;
        }
    }
    panic!("the work does not end");
}

async fn check_life(client: &Client, url: &str, dir: &Path, recorded: Vec<String>) {
    await_work(client).await;
    assert_eq!(answer(client, SETTLED).await, recorded);
    assert_eq!(answer(client, "SELECT name FROM system.fences").await, ["of_slow"]);
    // It has taken changes to a row that had expired from `slow` while that was behind.
    run(client, ["ALTER MATERIALIZED VIEW of_slow ACCEPT"]).await;
    let total = answer(client, "SELECT * FROM of_slow").await;
    assert!(total == ["30000011"] || total == ["30000111"], "{total:?}");

    let write = "INSERT INTO readings VALUES ('2200-01-01', 10000)";
    run(client, [write, "ALTER MATERIALIZED VIEW resting RESUME"]).await;
    let readers = "SELECT kwh, (SELECT sum(kwh) FROM resting) FROM running";
    assert_eq!(
        answer(client, readers).await,
        ["10111 10111"],
        "a reader that does not fail drops what was parked for it"
    );

    check_stored_retentions(client).await;
    load(dir, url, "loaded", "first.csv", 0..500);
    load(dir, url, "loaded", "second.csv", 500..650);
    assert_eq!(
        answer(client, "SELECT count(*), count(DISTINCT id) FROM loaded").await,
        ["650 650"]
    );
}

#[tokio::test]
async fn work_that_format_3_had_under_way_is_finished() {
    let (dir, recorded) = unpack(ARCHIVE);
    let nodes = Nodes::start(dir.path());
    let client = nodes.connect(HOSTS[0]).await;
    check_life(&client, &url("tidemark:test", HOSTS[0]), dir.path(), recorded).await;
    assert_eq!(answer(&client, "SELECT * FROM filled").await, ["10110"]);
    assert_undamaged(dir.path());
}

#[tokio::test]
async fn a_backup_of_format_3_with_work_under_way_is_restored() {
    let (dir, recorded) = unpack(ARCHIVE);
    let cluster = Cluster::start(&["--nodes", "1", "--partitions", "2"]).await;
    succeeds(cluster.command(&["restore", dir.path().join("backup").to_str().unwrap()]));
    check_life(&cluster.connect(0).await, &cluster.nodes[0].sql, dir.path(), recorded).await;
}
