//! An archive of format 2 with totals that it rounded below their joins. They have history, as has
//! `peak`, whose meaning has changed. Its last epoch can still be read.

use tempfile::TempDir;

use crate::archive::{HOSTS, Nodes, pack, unpack};
use crate::sampler::{answer, run};

const ARCHIVE: &str = "format-2-totals.tar.zst";
const STATEMENTS: [&str; 10] = [
    "ALTER SYSTEM SET epoch_history = '10min'",
    "CREATE TABLE meters (id int PRIMARY KEY, area text)",
    "CREATE TABLE readings (ts timestamptz, meter int, kw float8, cost numeric, volts real)
        WITH (time_column = 'ts', retention = '1 day')",
    "CREATE MATERIALIZED VIEW by_meter AS
        SELECT id, sum(kw), avg(kw) FROM meters LEFT JOIN readings ON meter = id GROUP BY 1",
    "CREATE MATERIALIZED VIEW by_area AS
        SELECT area, sum(cost) FROM meters LEFT JOIN readings ON meter = id GROUP BY 1",
    "CREATE MATERIALIZED VIEW known AS
        SELECT meter, sum(kw) FROM readings WHERE meter IN (SELECT id FROM meters) GROUP BY 1",
    "CREATE MATERIALIZED VIEW peak AS SELECT max(kw) FROM readings WHERE volts IN (229.9, 230.5)",
    "INSERT INTO meters VALUES (1, 'north')",
    "INSERT INTO readings VALUES ('2020-01-01', 1, 1.5, 0.1, 230.5), ('2200-01-01', 1, 3, 0.02, 229.9)",
    "FLUSH",
];

#[tokio::test]
#[ignore = "it replaces the archive, and needs the release whose format that has"]
async fn write_the_archive_of_totals() {
    let dir = TempDir::new().unwrap();
    let mut nodes = Nodes::found(dir.path()).await;
    let client = nodes.connect(HOSTS[0]).await;
    run(&client, STATEMENTS).await;
    let epoch = answer(&client, "SELECT current_epoch() FROM peak").await;
    nodes.kill();
    std::fs::write(dir.path().join("answers.json"), &epoch[0]).unwrap();
    pack(dir.path(), ARCHIVE);
}

#[tokio::test]
async fn totals_of_format_2_under_outer_joins_and_subqueries_need_no_step() {
    let (dir, _) = unpack::<u64>(ARCHIVE);
    let nodes = Nodes::start(dir.path());
    let client = nodes.connect(HOSTS[0]).await;
    run(&client, ["INSERT INTO readings VALUES ('2200-01-01', 1, 4.5, 3, 0)"]).await;
    let totals = answer(&client, "SELECT * FROM by_meter, by_area, known").await;
    assert_eq!(totals, ["1 9 3 north 3.12 1 9"]);
}

#[tokio::test]
async fn an_epoch_from_before_the_upgrade_has_its_fences() {
    let (dir, epoch) = unpack::<u64>(ARCHIVE);
    let nodes = Nodes::start(dir.path());
    let client = nodes.connect(HOSTS[0]).await;
    run(&client, [format!("SET read_epoch = {epoch}")]).await;
    assert_eq!(answer(&client, "TABLE peak").await, ["ERROR 55000"]);
    assert_eq!(answer(&client, "TABLE known").await, ["1 4.5"]);
}
