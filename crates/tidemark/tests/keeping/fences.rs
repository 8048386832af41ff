//! Views that an earlier release left wrong, in two small backups.
//!
//! In `format-2-swept.tar.zst` that release had lost some of the 500 rows of `online`, which copies
//! `status` under a retention, and has the reader `sightings`. In `format-1-zero.tar.zst`, `v` has a
//! sum of only -0.

use tokio_postgres::Client;

use crate::archive::{await_upgrade, unpack};
use crate::backups::succeeds;
use crate::harness::{Cluster, connect};
use crate::sampler::{answer, run};

/// As in the backups, so that their views keep their state.
const PARTITIONS: &str = "12";

async fn restored(archive: &str) -> Cluster {
    let (dir, ()) = unpack(archive);
    let cluster = Cluster::start(&["--nodes", "1", "--partitions", PARTITIONS]).await;
    succeeds(cluster.command(&["restore", dir.path().join("backup").to_str().unwrap()]));
    cluster
}

async fn assert_fenced(client: &Client) {
    for sql in [
        "SELECT count(*) FROM online",
        "SELECT * FROM sightings",
        "INSERT INTO status SELECT * FROM online",
        "CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM online",
        "COPY (SUBSCRIBE online) TO STDOUT",
    ] {
        assert_eq!(answer(client, sql).await, ["ERROR 55000"], "{sql}");
    }
}

#[tokio::test]
async fn a_view_that_may_lack_rows_is_fenced_from_its_first_read_until_its_owner_accepts_it() {
    let first = restored("format-2-swept.tar.zst").await;
    assert_fenced(&first.connect(0).await).await;
    let dir = tempfile::TempDir::new().unwrap();
    let backup = dir.path().join("backup");
    succeeds(first.command(&["backup", backup.to_str().unwrap()]));
    let cluster = Cluster::start(&["--nodes", "1"]).await;
    succeeds(cluster.command(&["restore", backup.to_str().unwrap()]));
    let client = cluster.connect(0).await;
    assert_fenced(&client).await;
    assert_eq!(answer(&client, "SELECT name FROM system.fences").await, ["online", "peak"]);
    let fenced = "SELECT name FROM system.views WHERE state = 'fenced'";
    assert_eq!(answer(&client, fenced).await, ["online", "peak", "sightings"]);
    let status = String::from_utf8(cluster.command(&["status"]).stdout).unwrap();
    assert!(status.contains("ALTER MATERIALIZED VIEW online ACCEPT"), "{status}");

    let (lacks_rows, accept) =
        ("SELECT count(*) < 500 FROM online", "ALTER MATERIALIZED VIEW online ACCEPT");
    run(&client, ["CREATE USER ann PASSWORD 'hers'; GRANT SELECT ON online TO ann"]).await;
    let ann = connect(&cluster.nodes[0].url_for("ann", "hers")).await.unwrap();
    for (user, outcome) in [(&ann, "ERROR 42501"), (&client, "t")] {
        run(user, ["SET read_fenced = on"]).await;
        assert_eq!(answer(user, lacks_rows).await, [outcome]);
        run(user, ["RESET read_fenced"]).await;
    }
    assert_eq!(answer(&ann, accept).await, ["ERROR 42501"]);
    run(&client, [accept]).await;
    assert_eq!(answer(&ann, lacks_rows).await, ["t"]);
    assert_eq!(answer(&client, fenced).await, ["peak"]);
}

#[tokio::test]
async fn a_fenced_view_that_is_replaced_gives_a_new_reader_every_row() {
    let cluster = restored("format-2-swept.tar.zst").await;
    let client = cluster.connect(0).await;
    let replace = "CREATE OR REPLACE MATERIALIZED VIEW online
        WITH (time_column = 'seen', retention = '16 seconds', forget_expired) AS SELECT * FROM status";
    run(&client, [replace, "CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM online"])
        .await;
    for (write, counts) in [("FLUSH", "500 500"), ("DELETE FROM status", "0 0")] {
        run(&client, [write]).await;
        assert_eq!(answer(&client, "SELECT * FROM counted, sightings").await, [counts]);
    }
}

#[tokio::test]
async fn a_sum_of_floats_of_format_1_gets_the_sign_of_its_zero() {
    let cluster = restored("format-1-zero.tar.zst").await;
    let client = cluster.connect(0).await;
    await_upgrade(&client, |_| false).await;
    assert_eq!(answer(&client, "SELECT * FROM v").await, ["1 -0", "2 1"]);
}
