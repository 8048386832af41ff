//! An archive of format 2, in which expired rows gave something to two views whose meaning has changed.
//! That release matched a `real` with 230.5 in a list, but not with 229.9.

use std::fs;

use tempfile::TempDir;
use tokio_postgres::Client;

use crate::archive::{HOSTS, Nodes, assert_undamaged, await_upgrade, pack, unpack};
use crate::backups::succeeds;
use crate::format_2::upgrade_through_a_kill;
use crate::harness::Cluster;
use crate::sampler::{answer, run};

const ARCHIVE: &str = "format-2-heirs.tar.zst";
const STATEMENTS: [&str; 6] = [
    "CREATE TABLE aging (ts timestamptz, meter int, volts real, n int)
        WITH (time_column = 'ts', retention = '1 day')",
    "CREATE MATERIALIZED VIEW totals AS
        SELECT meter, count(*), sum(n) FROM aging WHERE volts IN (229.9, 230.5) GROUP BY 1",
    "CREATE MATERIALIZED VIEW peak AS SELECT max(n) FROM aging WHERE volts IN (229.9, 230.5)",
    "INSERT INTO aging VALUES
        ('2020-01-01', 1, 230.5, 1000), ('2020-01-01', 2, 230.5, 200), ('2020-01-01', 1, 229.9, 7)",
    "INSERT INTO aging VALUES ('2200-01-01', 1, 230.5, 30), ('2200-01-01', 1, 229.9, 4)",
    "FLUSH",
];

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it replaces the archive, and needs the release whose format that has"]
async fn write_the_archive_for_heirs() {
    let dir = TempDir::new().unwrap();
    let mut nodes = Nodes::found(dir.path()).await;
    let client = nodes.connect(HOSTS[0]).await;
    run(&client, STATEMENTS).await;
    let answers = answer(&client, "SELECT * FROM totals, peak").await;
    fs::write(dir.path().join("answers.json"), serde_json::to_vec(&answers).unwrap()).unwrap();
    nodes.back_up(dir.path());
    nodes.kill();
    pack(dir.path(), ARCHIVE);
}

async fn check_life(client: &Client) {
    await_upgrade(client, |view| view == "peak").await;
    assert_eq!(answer(client, "SELECT * FROM peak").await, ["ERROR 55000"]);
    run(client, ["ALTER MATERIALIZED VIEW peak ACCEPT"]).await;
    for (write, first_meter, peak) in [
        ("FLUSH", "1 3 1034", "1000"),
        ("INSERT INTO aging VALUES ('2200-01-01', 1, 229.9, 500)", "1 4 1534", "1000"),
        ("INSERT INTO aging VALUES ('2200-01-01', 1, 230.5, 2000)", "1 5 3534", "2000"),
        ("DELETE FROM aging WHERE n < 1000", "1 2 3000", "2000"),
    ] {
        run(client, [write]).await;
        let totals = answer(client, "SELECT * FROM totals").await;
        assert_eq!(totals, [first_meter, "2 1 200"], "{write}");
        assert_eq!(answer(client, "SELECT * FROM peak").await, [peak], "{write}");
        let listed = "SELECT name FROM system.views WHERE outdated IS NOT NULL";
        assert_eq!(answer(client, listed).await, ["peak"], "{write}");
    }
}

#[tokio::test]
async fn an_heir_keeps_its_history_and_a_view_without_one_is_fenced_until_it_is_accepted() {
    let (dir, recorded) = unpack::<Vec<String>>(ARCHIVE);
    assert_eq!(recorded, ["1 2 1030 1000", "2 1 200 1000"]);
    let cluster = Cluster::start(&["--nodes", "1", "--partitions", "2"]).await;
    succeeds(cluster.command(&["restore", dir.path().join("backup").to_str().unwrap()]));
    check_life(&cluster.connect(0).await).await;
}

#[tokio::test]
async fn both_views_keep_their_history_when_their_folders_are_upgraded_through_a_kill() {
    let (dir, _) = unpack::<Vec<String>>(ARCHIVE);
    let nodes = upgrade_through_a_kill(dir.path()).await;
    check_life(&nodes.connect(HOSTS[0]).await).await;
    assert_undamaged(dir.path());
}
