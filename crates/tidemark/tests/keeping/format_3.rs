//! The archive of format 3. Its cluster was given the backup of format 2, and then lost two nodes and
//! recovered. So it has all of that archive, as an upgrade leaves it, and a new sampler.
//!
//! `format_3.sql` has the rest of what that format added. When the nodes were killed, one had just
//! changed its zone, and a transaction was open.

use tempfile::TempDir;
use tokio_postgres::Client;

use crate::archive::{
    HOSTS, Nodes, assert_undamaged, await_checkpoints, pack, query_in, restored, section, unpack,
    url,
};
use crate::format_2::{self, ROUNDS, contents, kill_under_load, settle};
use crate::harness::{connect, eventually, rows};
use crate::sampler::{self, Contents, answer, run};

pub const ARCHIVE: &str = "format-3.tar.zst";
const WITHOUT_HISTORY: [&str; 4] = ["nearest", "unrounded", "near_limit", "batch_total"];
const NAMED_WRITE: [&str; 1] = ["SET write_id = 'bob:1'; INSERT INTO waves VALUES (5, 3, 0.5, 5)"];

fn statements(number: usize) -> impl Iterator<Item = &'static str> {
    section(include_str!("format_3.sql"), number)
}

/// Has the meta group log a command in pieces. Its node needs more than the usual memory.
async fn define_long_view(client: &Client) {
    let remark = "-".repeat(5 << 19);
    let create = format!("CREATE MATERIALIZED VIEW long AS SELECT /* {remark} */ n FROM stale");
    run(client, [&create, "DROP MATERIALIZED VIEW long"]).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it replaces the archive, and needs the release whose format that has"]
async fn write_the_archive_of_format_3() {
    let dir = TempDir::new().unwrap();
    let mut nodes = Nodes::found(dir.path()).await;
    nodes.restore(unpack::<Contents>(format_2::ARCHIVE).0.path(), &[]);
    let client = nodes.connect(HOSTS[0]).await;
    settle(&client).await;
    let before = contents(&client).await;
    nodes.recover(dir.path()).await;
    sampler::assert_same(&contents(&client).await, &before);
    sampler::remove(&client).await;
    sampler::create(&client).await;
    sampler::write(&client, 0).await;
    run(&client, statements(1)).await;
    run(&connect(&url("bob:his", HOSTS[0])).await.unwrap(), NAMED_WRITE).await;
    await_checkpoints(dir.path()).await;

    sampler::write(&client, ROUNDS - 1).await;
    nodes.restart_one(dir.path(), 2, &["--zone=other", "--memory=2GiB"]);
    let reader = nodes.connect(HOSTS[2]).await;
    run(&client, statements(2)).await;
    define_long_view(&reader).await;
    run(&reader, ["BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT * FROM masts"]).await;
    check_against_queries(&client).await;
    kill_under_load(nodes, client, dir.path()).await;
    pack(dir.path(), ARCHIVE);
}

async fn check_against_queries(client: &Client) {
    for view in WITHOUT_HISTORY {
        let mut expected = rows(client, query_in(statements(1), view)).await.unwrap();
        expected.sort();
        assert_eq!(answer(client, &format!("SELECT * FROM {view}")).await, expected, "{view}");
    }
}

pub async fn check_life(client: &Client, bob: &str, recorded: Contents) {
    settle(client).await;
    run(&connect(bob).await.unwrap(), NAMED_WRITE).await;
    sampler::assert_same(&contents(client).await, &recorded);
    assert_eq!(answer(client, "SHOW write_id_retention").await, ["20d"]);
    check_against_queries(client).await;

    run(client, statements(3)).await;
    check_against_queries(client).await;
    assert_eq!(
        answer(client, "SELECT * FROM stalest, first_tier, second_tier").await,
        ["5 111 110"]
    );
    // It fails on a row of its backlog, until it is given the change that was parked.
    let fences = async || rows(client, "SELECT 1 FROM system.fences WHERE name = 'shares'").await;
    eventually("that fences it", async || fences().await.ok()?.pop()).await;
    run(client, ["ALTER MATERIALIZED VIEW shares ACCEPT"]).await;
    let shares = async || rows(client, "SELECT * FROM shares ORDER BY id").await.ok();
    assert_eq!(eventually("the view heals", shares).await, ["1 25", "2 50"]);
    format_2::go_on(client).await;
}

#[tokio::test]
async fn a_cluster_of_format_3_opens_whole_and_goes_on() {
    let (dir, answers) = unpack(ARCHIVE);
    let nodes = Nodes::start(dir.path());
    check_life(&nodes.connect(HOSTS[0]).await, &url("bob:his", HOSTS[0]), answers).await;
    sampler::check_roles(|user, password| url(&format!("{user}:{password}"), HOSTS[0])).await;
    sampler::check_split(&nodes.connect(HOSTS[0]).await, ROUNDS).await;
    assert_undamaged(dir.path());
}

#[tokio::test]
async fn a_backup_of_format_3_is_restored_whole_and_goes_on() {
    let (cluster, answers) = restored(ARCHIVE).await;
    check_life(&cluster.connect(0).await, &cluster.nodes[0].url_for("bob", "his"), answers).await;
}
