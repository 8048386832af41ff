//! An archive of format 3 whose views fail on the text `infinity`, which later releases read. Another
//! has what release 0.3.0 makes of it, once those rows are deleted.

use tempfile::TempDir;
use tokio_postgres::Client;

use crate::archive::{HOSTS, Nodes, pack, unpack};
use crate::harness::eventually;
use crate::sampler::{answer, run};

const ARCHIVE: &str = "format-3-infinity.tar.zst";
const UPGRADED: &str = "format-4-infinity.tar.zst";
/// All views but `open_ends` have history.
const STATEMENTS: [&str; 11] = [
    "CREATE TABLE usage (ts timestamptz, ends text, kwh int) WITH (time_column = 'ts', retention = '7 days')",
    "CREATE TABLE contracts (id int PRIMARY KEY, ends text)",
    "CREATE MATERIALIZED VIEW total AS SELECT ends::date, sum(kwh) FROM usage GROUP BY 1",
    "CREATE MATERIALIZED VIEW peak AS SELECT max(kwh), count(*) FROM usage WHERE ends::timestamp > '2020-01-01'",
    "CREATE MATERIALIZED VIEW daily AS SELECT ts::date, max(kwh) FROM usage GROUP BY 1",
    "CREATE MATERIALIZED VIEW open_ends AS SELECT id, ends::timestamptz FROM contracts",
    "INSERT INTO usage VALUES ('2000-01-01Z', '2030-01-01', 100), ('2200-01-01Z', '2030-01-01', 7)",
    "FLUSH",
    "INSERT INTO usage SELECT '2200-01-01Z', ends, 5 FROM (VALUES ('infinity'), (' -Infinity'), ('+infinity')) v (ends)",
    "INSERT INTO contracts VALUES (1, 'infinity')",
    "FLUSH",
];
const DELETE: &str = "DELETE FROM usage WHERE kwh = 5";
const FINISH: &str = "ALTER SYSTEM SET finish_upgrade_after = '1s'";

pub async fn await_answer(client: &Client, sql: &str, expected: &[&str]) {
    let is_right = async || (answer(client, sql).await == expected).then_some(());
    eventually(&format!("{sql} gives {expected:?}"), is_right).await;
}

#[tokio::test]
#[ignore = "it replaces the archive, and needs the release whose format that has"]
async fn write_the_archive_of_infinity_in_format_3() {
    let dir = TempDir::new().unwrap();
    let mut nodes = Nodes::found(dir.path()).await;
    run(&nodes.connect(HOSTS[0]).await, STATEMENTS).await;
    nodes.kill();
    std::fs::write(dir.path().join("answers.json"), "null").unwrap();
    pack(dir.path(), ARCHIVE);
}

#[tokio::test]
#[ignore = "it replaces the archive, and needs the release whose format that has"]
async fn write_the_archive_of_infinity_in_format_4() {
    let (dir, ()) = unpack(ARCHIVE);
    let mut nodes = Nodes::start(dir.path());
    run(&nodes.connect(HOSTS[0]).await, [DELETE, "FLUSH"]).await;
    nodes.kill();
    pack(dir.path(), UPGRADED);
}

#[tokio::test]
async fn a_view_of_format_3_heals_with_its_history_once_infinity_is_deleted() {
    let (dir, ()) = unpack(ARCHIVE);
    let mut nodes = Nodes::start(dir.path());
    await_answer(&nodes.connect(HOSTS[0]).await, "TABLE open_ends", &["1 infinity"]).await;
    nodes.restart(dir.path());
    let client = nodes.connect(HOSTS[0]).await;
    let insert = "INSERT INTO usage VALUES ('2200-01-01Z', 'infinity', 5)";
    run(&client, [FINISH, insert, DELETE]).await;
    assert_eq!(answer(&client, "SELECT * FROM total, peak").await, ["2030-01-01 107 100 2"]);

    // A maximum cannot pass its history on, and `daily` casts no text.
    let outdated = "SELECT name FROM system.views WHERE outdated IS NOT NULL OR state <> 'running'";
    await_answer(&client, outdated, &["peak"]).await;
    run(&client, [insert]).await;
    assert_eq!(answer(&client, "TABLE total").await, ["2030-01-01 107", "infinity 5"]);
    assert_eq!(answer(&client, "TABLE peak").await, ["ERROR 0A000"]);
    run(&client, [DELETE]).await;
    assert_eq!(answer(&client, "SELECT * FROM total, peak").await, ["2030-01-01 107 100 2"]);
}

#[tokio::test]
async fn a_view_that_format_4_has_left_failing_on_infinity_is_filled_again_or_fenced() {
    let (dir, ()) = unpack(UPGRADED);
    let nodes = crate::format_4::start_copy(dir.path());
    let client = nodes.connect(HOSTS[0]).await;
    run(&client, [FINISH]).await;
    await_answer(&client, "TABLE open_ends", &["1 infinity"]).await;
    let fenced = "SELECT name FROM system.fences WHERE reason LIKE '%infinity%'";
    await_answer(&client, fenced, &["peak", "total"]).await;
    assert_eq!(answer(&client, "TABLE daily").await, ["2000-01-01 100", "2200-01-01 7"]);
}
