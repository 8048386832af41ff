//! The archive of what format 3 stored beside its backlogs: later input, a rollup's waiting facts, the
//! times of a `now()` filter, and parked changes. All of it is long past its views' retention.

use tempfile::TempDir;
use tokio_postgres::Client;

use crate::archive::{HOSTS, Nodes, assert_undamaged, pack, query_in, section, unpack};
use crate::backups::succeeds;
use crate::harness::{Cluster, eventually};
use crate::sampler::{answer, run};

const ARCHIVE: &str = "format-3-backlogs.tar.zst";
const VIEWS: [&str; 4] = ["joined", "rolled", "sliding", "summed"];

fn statements(number: usize) -> impl Iterator<Item = &'static str> {
    section(include_str!("format_3_backlogs.sql"), number)
}

#[tokio::test]
#[ignore = "it replaces the archive, and needs the release whose format that has"]
async fn write_the_archive_of_format_3s_backlogs() {
    let dir = TempDir::new().unwrap();
    let mut nodes = Nodes::found(dir.path()).await;
    let client = nodes.connect(HOSTS[0]).await;
    run(&client, statements(1)).await;
    let is_behind = "SELECT backlog_rows > 8000 FROM system.views WHERE name = 'prices'";
    assert_eq!(answer(&client, is_behind).await, ["t"]);
    let shown = async || answer(&client, "SELECT kw FROM summed").await;
    assert_eq!(shown().await, ["13", "20"]);
    eventually("the first readings expire", async || (shown().await == ["20"]).then_some(())).await;
    run(&client, statements(2)).await;
    let readings = serde_json::to_vec(&answer(&client, "TABLE readings").await).unwrap();
    std::fs::write(dir.path().join("answers.json"), readings).unwrap();
    nodes.back_up(dir.path());
    nodes.kill();
    pack(dir.path(), ARCHIVE);
}

async fn check_life(client: &Client, readings: Vec<String>) {
    assert_eq!(answer(client, "TABLE readings").await, readings);
    run(client, statements(3)).await;
    let mut expected = Vec::new();
    for view in VIEWS {
        expected.push(answer(client, query_in(statements(1), view)).await);
        let old = format!("SELECT * FROM {view} WHERE ts < '2200-01-01'");
        let is_gone = async || answer(client, &old).await.is_empty().then_some(());
        eventually("the clock runs", is_gone).await;
    }
    run(client, ["INSERT INTO readings SELECT ts, 1, 7 FROM edge"]).await;
    for (view, expected) in VIEWS.into_iter().zip(expected) {
        let read = format!("TABLE {view}_copy");
        assert_eq!(answer(client, &read).await, ["ERROR 55000"], "{view} never showed these rows");
        run(client, [format!("ALTER MATERIALIZED VIEW {view}_copy ACCEPT")]).await;
        assert_eq!(answer(client, &read).await, expected, "{view}");
    }
}

#[tokio::test]
async fn a_cluster_of_format_3_loses_no_change_that_waited() {
    let (dir, readings) = unpack(ARCHIVE);
    let nodes = Nodes::start(dir.path());
    check_life(&nodes.connect(HOSTS[0]).await, readings).await;
    assert_undamaged(dir.path());
}

#[tokio::test]
async fn a_backup_of_format_3_loses_no_change_that_waited() {
    let (dir, readings) = unpack(ARCHIVE);
    let cluster = Cluster::start(&["--nodes", "1", "--partitions", "2"]).await;
    succeeds(cluster.command(&["restore", dir.path().join("backup").to_str().unwrap()]));
    check_life(&cluster.connect(0).await, readings).await;
}
