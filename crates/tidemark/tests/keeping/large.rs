//! The larger archive of format 1, which has what only many rows make: compressed and split pages,
//! runs of several blocks, a rewritten log and a write of several chunks. It also has views whose
//! meaning has changed since, with and without expired history.
//!
//! It records what 0.1.0 answered, and what 0.1.0 answered after one more round of writes.

use std::fs;
use std::path::Path;
use std::time::Duration;

use tempfile::TempDir;
use tidemark_base::stable_hash;
use tokio_postgres::Client;

use crate::archive::{
    HOSTS, Nodes, assert_undamaged, await_checkpoints, await_upgrade, pack, section, unpack, url,
};
use crate::backups::succeeds;
use crate::harness::load::files;
use crate::harness::{Cluster, connect, eventually, rows};
use crate::sampler::{Contents, answer, run};

const ARCHIVE: &str = "format-1-large.tar.zst";
const ROUNDS: u32 = 2;
/// Longer answers are recorded as a count and a digest.
const MAX_LISTED_ROWS: usize = 200;
/// These have other values now, and lose nothing when they are filled again.
const RENEWED: [&str; 4] = ["means", "of_means", "paused", "zoned_time"];
/// These, among others, would have other values now, but keep their history.
const NAMED: [&str; 2] = ["tick_means", "tick_ratios"];
/// These have history, and are not proved sound.
const FENCED: [&str; 6] =
    ["tick_hours", "tick_means", "tick_middles", "tick_ranks", "tick_ratios", "tick_tags"];
/// These find rows by hashes and bounds, which a scan of everything does not use.
const LOOKUPS: [&str; 7] = [
    "SELECT * FROM samples WHERE id BETWEEN 40000 AND 40040",
    "SELECT * FROM readings WHERE site = 3 AND ts BETWEEN '2020-03-25Z' AND '2020-03-26Z'",
    "SELECT id FROM readings WHERE kw > 230.999",
    "SELECT * FROM meters WHERE serial IN ('M-0', 'M-3000', 'M-5999')",
    "SELECT * FROM tariffs WHERE area = 'area 1' AND day = '2020-01-03'",
    "SELECT * FROM wide WHERE site = 6 AND id > 24900",
    "SELECT count(*) FROM digests WHERE digest < '1'",
];

/// The statements of one section of `large.sql`.
fn statements(number: usize) -> impl Iterator<Item = &'static str> {
    section(include_str!("large.sql"), number)
}

async fn write(client: &Client, round: u32) {
    run(client, statements(2).map(|sql| sql.replace("{n}", &round.to_string()))).await;
}

async fn go_on(client: &Client) {
    run(client, ["ALTER MATERIALIZED VIEW paused RESUME"]).await;
    write(client, ROUNDS).await;
}

async fn contents(client: &Client) -> Contents {
    let names = "SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'
        UNION SELECT name FROM system.views";
    let scans = rows(client, names).await.unwrap().into_iter();
    let mut contents = Contents::new();
    for sql in scans.map(|name| format!("SELECT * FROM {name}")).chain(LOOKUPS.map(String::from)) {
        let mut rows = answer(client, &sql).await;
        if rows.len() > MAX_LISTED_ROWS {
            rows =
                vec![format!("{} rows, {}", rows.len(), stable_hash(rows.join("\n").as_bytes()))];
        }
        contents.insert(sql, rows);
    }
    contents
}

/// Checks that the renewed views equal their queries, and that all else is as in 0.1.0.
async fn check(client: &Client, recorded: &Contents) {
    let mut expected = recorded.clone();
    for name in RENEWED {
        let start = format!("CREATE MATERIALIZED VIEW {name} AS");
        let query = statements(1).find_map(|sql| sql.strip_prefix(&start)).unwrap();
        let answers = expected.get_mut(&format!("SELECT * FROM {name}")).unwrap();
        if *answers != ["ERROR 53400"] {
            *answers = answer(client, query).await;
        }
    }
    crate::sampler::assert_same(&contents(client).await, &expected);
}

async fn check_life(client: &Client, bob: &str, [before, after]: &[Contents; 2]) {
    let has_history = |view: &str| view.contains("tick") || view == "late";
    let named = await_upgrade(client, has_history).await;
    assert!(NAMED.iter().all(|view| named.iter().any(|it| it == view)), "{named:?}");
    assert!(!named.iter().any(|view| view == "tick_areas"), "nothing has changed for it");
    assert_eq!(answer(client, "SELECT name FROM system.fences").await, FENCED);
    run(client, FENCED.map(|view| format!("ALTER MATERIALIZED VIEW {view} ACCEPT"))).await;
    check(client, before).await;
    go_on(client).await;
    await_upgrade(client, has_history).await;
    check(client, after).await;
    let bob = connect(bob).await.unwrap();
    assert_eq!(answer(&bob, "SELECT count(*) FROM means").await, ["12"]);
    assert_eq!(answer(&bob, "SELECT count(*) FROM meters").await, ["ERROR 42501"]);
    run(&bob, ["DROP MATERIALIZED VIEW left_totals", "ALTER TABLE tariffs ADD COLUMN n int"]).await;
}

/// Fills each log's first file with rows that are then dropped, so that the rest is rewritten.
async fn have_logs_rewritten(client: &Client, dir: &Path) {
    let logs = || HOSTS.iter().map(|host| dir.join(host).join("log"));
    run(client, ["CREATE TABLE filler (digest text)"]).await;
    while logs().any(|log| files(&log, "raftlog").len() < 2) {
        // The log cannot compress these, and the archive keeps them once.
        let filler = "INSERT INTO filler SELECT md5(n::text) FROM generate_series(1, 4000) AS n";
        run(client, [filler]).await;
    }
    run(client, ["DROP TABLE filler"]).await;
    while logs().any(|log| files(&log, "raftlog").len() > 1) {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test]
#[ignore = "it replaces the archive, and needs the release whose format that has"]
async fn write_the_large_archive() {
    let (dir, copy) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let mut nodes = Nodes::found(dir.path()).await;
    let client = nodes.connect(HOSTS[0]).await;
    run(&client, statements(1)).await;
    write(&client, 0).await;
    have_logs_rewritten(&client, dir.path()).await;
    await_checkpoints(dir.path()).await;
    // These are only in the log: a cohort's creation, a write of two chunks, and a round.
    let last = [
        "CREATE MATERIALIZED VIEW late AS SELECT s.id, sum(t.n + 1) AS total
           FROM sites s LEFT JOIN ticks t ON t.site = s.id GROUP BY 1",
        "INSERT INTO digests SELECT md5(n::text) FROM generate_series(1, 36000) AS n",
    ];
    run(&client, last).await;
    write(&client, ROUNDS - 1).await;
    let before = contents(&client).await;
    nodes.back_up(dir.path());
    nodes.kill();
    drop(nodes);

    let mut copying = std::process::Command::new("cp");
    succeeds(copying.arg("-a").arg(dir.path().join(".")).arg(copy.path()).output().unwrap());
    let nodes = Nodes::start(copy.path());
    let client = nodes.connect(HOSTS[0]).await;
    go_on(&client).await;
    let answers = serde_json::to_vec_pretty(&[before, contents(&client).await]).unwrap();
    fs::write(dir.path().join("answers.json"), answers).unwrap();
    pack(dir.path(), ARCHIVE);
}

#[tokio::test]
async fn a_large_cluster_of_format_1_is_upgraded_through_kills_and_goes_on() {
    let (dir, answers) = unpack(ARCHIVE);
    let first = dir.path().join(HOSTS[0]);
    let version = || tidemark_base::codec::version_of(&fs::read(first.join("identity")).unwrap());
    assert_eq!(version(), Ok(1));
    let mut nodes = Nodes::start(dir.path());
    eventually("the folder is marked", async || {
        (version().is_ok_and(|it| it >= tidemark_base::release::OLDEST_WRITTEN)).then_some(())
    })
    .await;
    nodes.restart(dir.path());
    let client = nodes.connect(HOSTS[0]).await;
    let named = "SELECT name FROM system.views WHERE outdated IS NOT NULL";
    eventually("the views are reviewed", async || rows(&client, named).await.ok()?.pop()).await;
    nodes.restart(dir.path());
    check_life(&nodes.connect(HOSTS[0]).await, &url("bob:his", HOSTS[0]), &answers).await;
    assert_undamaged(dir.path());
}

#[tokio::test]
async fn a_large_backup_of_format_1_is_restored_and_goes_on() {
    let (dir, answers) = unpack(ARCHIVE);
    let cluster = Cluster::start(&["--nodes", "1", "--partitions", "2"]).await;
    succeeds(cluster.command(&["restore", dir.path().join("backup").to_str().unwrap()]));
    check_life(&cluster.connect(0).await, &cluster.nodes[0].url_for("bob", "his"), &answers).await;
}
