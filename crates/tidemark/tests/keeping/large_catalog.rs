//! Definitions that take more than one entry of the meta group's log can hold.

use itertools::Itertools;
use tempfile::TempDir;

use crate::backups::{succeeds, text};
use crate::harness::Cluster;
use crate::sampler::{answer, run};

/// Each has a graph of about half a megabyte, and all of them over 8 MiB.
const VIEWS: usize = 20;

#[tokio::test]
async fn many_large_graphs_commit_in_one_epoch_and_are_restored() {
    let source = Cluster::start(&["--nodes", "1", "--partitions", "1"]).await;
    let client = source.connect(0).await;
    let create = |view| {
        let meters = (0..5000).map(|n| n * VIEWS + view).join(",");
        format!(
            "CREATE MATERIALIZED VIEW v{view} AS SELECT sum(kw) FROM t WHERE meter IN ({meters})"
        )
    };
    run(&client, ["CREATE TABLE t (meter int, kw int)"]).await;
    run(&client, [format!("BEGIN; {}; COMMIT", (0..VIEWS).map(create).join(";"))]).await;
    run(&client, ["INSERT INTO t SELECT n, 1 FROM generate_series(0, 999) AS n"]).await;
    assert_eq!(answer(&client, "SELECT * FROM v0, v19").await, ["50 50"]);

    let place = TempDir::new().unwrap();
    succeeds(source.command(&["backup", text(place.path())]));
    let target = Cluster::start(&["--nodes", "3", "--partitions", "1"]).await;
    succeeds(target.command(&["restore", text(place.path())]));
    for node in 0..3 {
        let client = target.connect(node).await;
        run(&client, ["INSERT INTO t VALUES (0, 1)"]).await;
        assert_eq!(answer(&client, "SELECT * FROM v0, v19").await, [format!("{} 50", 51 + node)]);
    }
}
