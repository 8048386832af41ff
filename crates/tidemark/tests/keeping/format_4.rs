//! The archives of format 4. One is of a new cluster, with the sampler and what `format_4.sql` has.
//! It has split its regions and partitions, and has cold objects and a second backup. The other is
//! the archive of format 3 as an upgrade leaves it.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;

use tempfile::TempDir;
use tokio_postgres::Client;

use crate::archive::{
    HOSTS, Nodes, assert_undamaged, await_checkpoints, pack, restored, section, unpack, url,
};
use crate::format_2::{ROUNDS, contents, kill_under_load, settle};
use crate::format_3;
use crate::harness::{connect, eventually};
use crate::sampler::{self, Contents, answer, run};

pub const ARCHIVE: &str = "format-4.tar.zst";
const UPGRADED: &str = "format-4-upgraded.tar.zst";
/// The objects' addresses are stored, so this links to the archive's folder `cold`.
const COLD_STORE: &str = "/tmp/tidemark-format-test.cold";
const NAMED_WRITE: [&str; 1] =
    ["SET write_id = 'loader:1'; INSERT INTO usage VALUES (10, '2200-01-01Z', 0)"];

fn statements(number: usize) -> impl Iterator<Item = &'static str> {
    section(include_str!("format_4.sql"), number)
}

/// Only the test that has the nodes' addresses may use the store's.
pub fn link_cold_store(dir: &Path, _: &Nodes) {
    _ = fs::remove_file(COLD_STORE);
    symlink(dir.join("cold"), COLD_STORE).unwrap();
}

/// Starts an archive's folders as an operator starts a copy of a whole cluster.
pub fn start_copy(dir: &Path) -> Nodes {
    HOSTS.iter().for_each(|host| fs::remove_file(dir.join(host).join("stamp")).unwrap());
    Nodes::start(dir)
}

async fn questions(client: &Client) -> Vec<Vec<String>> {
    let mut answers = Vec::new();
    for sql in statements(4) {
        let found = answer(client, sql).await;
        assert!(found.first().is_some_and(|row| !row.starts_with("ERROR")), "{sql}: {found:?}");
        answers.push(found);
    }
    answers
}

/// Gives a new cluster what is to reach its checkpoints.
pub async fn fill(nodes: &Nodes, client: &Client, dir: &Path) {
    fs::create_dir(dir.join("cold")).unwrap();
    link_cold_store(dir, nodes);
    run(client, statements(1).chain(NAMED_WRITE)).await;
    let settings =
        ["regions = 3", "partitions = 4", &format!("cold_store = 'file://{COLD_STORE}'")];
    run(client, settings.map(|setting| format!("ALTER SYSTEM SET {setting}"))).await;
    sampler::create(client).await;
    sampler::write(client, 0).await;
    run(client, statements(2)).await;
    let cold_rows = async || answer(client, "SELECT sum(row_count) FROM system.cold_objects").await;
    eventually("rows are cold", async || (cold_rows().await == ["300"]).then_some(())).await;
}

/// Writes what is only in the log, records the answers, takes a backup and kills the nodes.
pub async fn finish(nodes: Nodes, client: Client, dir: &Path) {
    sampler::write(&client, ROUNDS - 1).await;
    run(&client, statements(3)).await;
    sampler::check_views(&client).await;
    let answers = serde_json::to_vec_pretty(&questions(&client).await).unwrap();
    fs::write(dir.join("questions.json"), answers).unwrap();
    let visitor = nodes.connect(HOSTS[1]).await;
    run(&visitor, ["CREATE TEMP TABLE scratch AS SELECT 1 AS n"]).await;
    kill_under_load(nodes, client, dir).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it replaces the archive, and needs the release whose format that has"]
async fn write_the_archive_of_format_4() {
    let dir = TempDir::new().unwrap();
    let nodes = Nodes::found(dir.path()).await;
    let client = nodes.connect(HOSTS[0]).await;
    fill(&nodes, &client, dir.path()).await;
    await_checkpoints(dir.path()).await;
    nodes.back_up(dir.path());
    finish(nodes, client, dir.path()).await;
    pack(dir.path(), ARCHIVE);
}

pub async fn check_life(client: &Client, cleo: &str, dir: &Path, recorded: Contents) {
    run(client, NAMED_WRITE).await;
    sampler::assert_same(&contents(client).await, &recorded);
    let recorded = fs::read(dir.join("questions.json")).unwrap();
    assert_eq!(
        questions(client).await,
        serde_json::from_slice::<Vec<Vec<String>>>(&recorded).unwrap()
    );

    run(client, statements(5)).await;
    for sql in statements(6) {
        assert_eq!(answer(client, sql).await, ["t"], "{sql}");
    }
    for row in ["(23, -1, 230)", "(23, 23, 0)"] {
        assert_eq!(
            answer(client, &format!("INSERT INTO altered VALUES {row}")).await,
            ["ERROR 23514"]
        );
    }
    let cleo = connect(cleo).await.unwrap();
    assert_eq!(answer(&cleo, "SELECT count(*) FROM billing.later").await, ["0"]);
    assert_eq!(answer(&cleo, "SHOW max_statement_time").await, ["7min"]);
    sampler::check_life(client, ROUNDS).await;
}

#[tokio::test]
async fn a_cluster_of_format_4_opens_whole_and_goes_on() {
    let (dir, answers) = unpack(ARCHIVE);
    let nodes = start_copy(dir.path());
    link_cold_store(dir.path(), &nodes);
    let client = nodes.connect(HOSTS[0]).await;
    check_life(&client, &url("cleo:secret", HOSTS[0]), dir.path(), answers).await;
    sampler::check_roles(|user, password| url(&format!("{user}:{password}"), HOSTS[0])).await;
    assert_undamaged(dir.path());
}

#[tokio::test]
async fn a_backup_of_format_4_is_restored_whole_and_goes_on() {
    let (cluster, answers) = restored(ARCHIVE).await;
    let cleo = cluster.nodes[0].url_for("cleo", "secret");
    check_life(&cluster.connect(0).await, &cleo, unpack::<Contents>(ARCHIVE).0.path(), answers)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it replaces the archive, and needs the release whose format that has"]
async fn write_the_upgraded_archive_of_format_4() {
    let (dir, _) = unpack::<Contents>(format_3::ARCHIVE);
    fs::remove_dir_all(dir.path().join("backup")).unwrap();
    let nodes = Nodes::start(dir.path());
    let client = nodes.connect(HOSTS[0]).await;
    settle(&client).await;
    await_checkpoints(dir.path()).await;
    kill_under_load(nodes, client, dir.path()).await;
    pack(dir.path(), UPGRADED);
}

#[tokio::test]
async fn a_cluster_that_was_upgraded_to_format_4_opens_whole_and_goes_on() {
    let (dir, answers) = unpack(UPGRADED);
    let nodes = start_copy(dir.path());
    format_3::check_life(&nodes.connect(HOSTS[0]).await, &url("bob:his", HOSTS[0]), answers).await;
    assert_undamaged(dir.path());
}

#[tokio::test]
async fn a_backup_of_an_upgraded_cluster_is_restored_whole_and_goes_on() {
    let (cluster, answers) = restored(UPGRADED).await;
    let bob = cluster.nodes[0].url_for("bob", "his");
    format_3::check_life(&cluster.connect(0).await, &bob, answers).await;
}
