//! `DROP` and expiry go on when the disks are nearly full, whatever an epoch would like to store.

use std::time::Duration;

use crate::harness::load::segments;
use crate::harness::{Cluster, eventually, rows};
use crate::{Disk, code, start_on_small_disks_with};

const LEFT_MIB: u64 = 6;
/// By then every replica has tried to save what its log holds.
const CHECKPOINTS_WITHIN: Duration = Duration::from_secs(80);

async fn fill(cluster: &Cluster, disks: &[Disk]) {
    let knows = |log| std::fs::read_to_string(log).unwrap().contains("space=Exhausted");
    eventually("every node knows that it has no room", async || {
        disks.iter().for_each(|disk| disk.fill_but_for(LEFT_MIB));
        cluster.nodes.iter().all(|node| knows(&node.log)).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it mounts small disks, which takes root"]
async fn drop_and_expiry_free_room_while_views_of_now_have_none() {
    let (cluster, disks) = start_on_small_disks_with(&["--memory", "512MiB"]).await;
    let client = cluster.connect(0).await;
    // A thousand rows leave the views each second, and so many views make a commit of over 4 KiB.
    let view = |n| format!("CREATE MATERIALIZED VIEW v{n} AS SELECT * FROM live WHERE ts > now();");
    for sql in [
        "CREATE TABLE old (x int); CREATE TABLE older (x int)",
        "CREATE TABLE live (ts timestamptz, pad text PRIMARY KEY)",
        "CREATE TABLE brief (ts timestamptz) WITH (time_column = 'ts', retention = '1 second')",
        "ALTER SYSTEM SET epoch_history = '10min'",
        &String::from_iter((0..100).map(view)),
        "INSERT INTO brief SELECT now() FROM generate_series(1, 2200000)",
    ] {
        client.batch_execute(sql).await.unwrap();
    }
    let are_flushed = || cluster.nodes.iter().all(|node| !segments(&node.dir).is_empty());
    eventually("the rows are in segments", async || are_flushed().then_some(())).await;
    let live = "INSERT INTO live SELECT now() + g * interval '1 millisecond', md5(g::text)
        FROM generate_series(1, 200000) g";
    for sql in [live, "FLUSH", "SELECT count(*) FROM v7"] {
        client.batch_execute(sql).await.unwrap();
    }
    // One disk fills first, so that its node misses changes, and cannot own a partition any more.
    disks[2].fill_but_for(LEFT_MIB);
    let is_behind = async || (cluster.nodes[2].get("/readyz").await == Some(503)).then_some(());
    eventually("a node is behind", is_behind).await;
    let behind = "SELECT count(*) FROM system.views WHERE state = 'catching_up'";
    let stay_full = || disks.iter().for_each(|disk| disk.fill_but_for(LEFT_MIB));
    eventually("the views are behind", async || {
        stay_full();
        rows(&client, behind).await.ok().filter(|count| *count == ["100"])
    })
    .await;
    client.batch_execute("DROP TABLE older").await.unwrap();
    tokio::time::sleep(CHECKPOINTS_WITHIN).await;
    client.batch_execute("DROP TABLE old").await.unwrap();
    // Until now, readable epochs have kept the expired rows.
    client.batch_execute("ALTER SYSTEM SET epoch_history = '1s'").await.unwrap();
    eventually("the expired segments are deleted", async || {
        stay_full();
        cluster.nodes.iter().all(|node| segments(&node.dir).is_empty()).then_some(())
    })
    .await;
    disks.iter().for_each(Disk::free);
    let is_right = "SELECT (SELECT count(*) FROM v7) = count(*) FROM live WHERE ts > now()";
    assert_eq!(rows(&client, is_right).await.unwrap(), ["t"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it mounts small disks, which takes root"]
async fn a_drop_commits_after_a_windows_groups_have_all_left_it() {
    let (cluster, disks) = start_on_small_disks_with(&["--memory", "512MiB"]).await;
    let client = cluster.connect(0).await;
    let recent = "FROM live WHERE ts > now() - interval '15 seconds'";
    for sql in [
        "CREATE TABLE old (x int); CREATE TABLE live (ts timestamptz, meter int, v int)",
        &format!("CREATE MATERIALIZED VIEW recent AS SELECT meter, sum(v) {recent} GROUP BY 1"),
        "INSERT INTO live SELECT now(), g, g FROM generate_series(1, 20000) g; FLUSH",
    ] {
        client.batch_execute(sql).await.unwrap();
    }
    fill(&cluster, &disks).await;
    let count = format!("SELECT count(*) {recent}");
    let have_left = async || (rows(&client, &count).await.unwrap() == ["0"]).then_some(());
    eventually("time has passed the rows", have_left).await;
    client.batch_execute("DROP TABLE old").await.unwrap();
    disks.iter().for_each(Disk::free);
    assert_eq!(rows(&client, "SELECT count(*) FROM recent").await.unwrap(), ["0"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it mounts small disks, which takes root"]
async fn a_view_is_dropped_while_rows_are_deferred_for_it_and_another() {
    let (cluster, disks) = start_on_small_disks_with(&["--memory", "1GiB"]).await;
    let (client, writer) = (cluster.connect(0).await, cluster.connect(2).await);
    let live = "CREATE TABLE live (ts timestamptz, meter int, v int) WITH (shard_by = 'meter')";
    client.batch_execute(live).await.unwrap();
    for unit in ["minute", "hour"] {
        let view = format!(
            "CREATE MATERIALIZED VIEW by_{unit} AS
             SELECT meter, date_trunc('{unit}', ts), sum(v), max(v) FROM live GROUP BY 1, 2"
        );
        client.batch_execute(&view).await.unwrap();
    }
    let write = async {
        let insert = "INSERT INTO live SELECT now(), g, g FROM generate_series(1, 8000) g";
        loop {
            match writer.batch_execute(insert).await {
                Ok(()) => tokio::time::sleep(Duration::from_millis(80)).await,
                Err(error) => assert!(["53100", "40001"].contains(&code(&error)), "{error:?}"),
            }
        }
    };
    let defers = async || cluster.metric("tidemark_deferred_rows").await > 0.0;
    let fill_meanwhile = async {
        eventually("rows are deferred", async || defers().await.then_some(())).await;
        fill(&cluster, &disks).await;
    };
    tokio::select! {
        () = write => {}
        () = fill_meanwhile => {}
    }
    client.batch_execute("DROP MATERIALIZED VIEW by_hour").await.unwrap();
    let is_right = "SELECT (SELECT sum(sum) FROM by_minute) = sum(v) FROM live";
    assert_eq!(rows(&client, is_right).await.unwrap(), ["t"]);
    disks.iter().for_each(Disk::free);
    eventually("an epoch has the rows", async || client.batch_execute("FLUSH").await.ok()).await;
    assert_eq!(rows(&client, is_right).await.unwrap(), ["t"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it mounts small disks, which takes root"]
async fn a_drop_commits_in_a_cluster_of_a_thousand_regions() {
    let (cluster, disks) = start_on_small_disks_with(&["--regions", "1000"]).await;
    let client = cluster.connect(0).await;
    let load = "CREATE TABLE old (i int); INSERT INTO old SELECT generate_series(1, 1000)";
    for sql in [load, "FLUSH"] {
        client.batch_execute(sql).await.unwrap();
    }
    fill(&cluster, &disks).await;
    client.batch_execute("DROP TABLE old").await.unwrap();
    assert_eq!(code(&client.batch_execute("SELECT * FROM old").await.unwrap_err()), "42P01");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it mounts small disks, which takes root"]
async fn a_query_spills_on_the_nodes_that_have_room() {
    let (cluster, disks) = start_on_small_disks_with(&["--memory", "256MiB"]).await;
    let create = "CREATE TABLE t AS SELECT generate_series(1, 200000) AS n";
    for sql in [create, "FLUSH"] {
        cluster.connect(0).await.batch_execute(sql).await.unwrap();
    }
    let sort = "SELECT count(*) FILTER (WHERE text > ''), sum(place) FROM (
        SELECT text, row_number() OVER (ORDER BY text) AS place
        FROM (SELECT repeat(md5(n::text), 16) AS text FROM t) wide) ranked";
    for gateway in [0, 1] {
        disks[0].fill();
        let client = cluster.connect(gateway).await;
        assert_eq!(rows(&client, sort).await.unwrap(), ["200000 20000100000"]);
        let last = "SELECT n FROM t ORDER BY repeat(lpad(n::text, 32, '0'), 8)";
        let sorted = rows(&client, last).await.unwrap();
        assert!(sorted.into_iter().eq((1..=200_000).map(|n| n.to_string())));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it mounts small disks, which takes root"]
async fn a_write_that_waits_for_rows_without_room_is_told_so() {
    let (cluster, _disks) = start_on_small_disks_with(&["--memory", "2GiB"]).await;
    let (client, other) = (cluster.connect(0).await, cluster.connect(1).await);
    client.batch_execute("CREATE TABLE live (n int)").await.unwrap();
    // Otherwise earlier epochs give their room back after a minute, just as the write stops waiting.
    client.batch_execute("ALTER SYSTEM SET epoch_history = '10min'").await.unwrap();
    for view in 0..4 {
        let tag = Vec::from_iter((0..8).map(|it| format!("md5('{view} {it} ' || n)"))).join(" || ");
        let view = format!("CREATE MATERIALIZED VIEW v{view} AS SELECT n, {tag} AS tag FROM live");
        client.batch_execute(&view).await.unwrap();
    }
    // Rows still fit when what the views make of them does not.
    let mut saved = 0;
    let more = |saved| format!("INSERT INTO live SELECT {saved} + generate_series(1, 10000)");
    while saved < 4_000_000 && client.batch_execute(&more(saved)).await.is_ok() {
        saved += 10_000;
    }
    let copy = "INSERT INTO live SELECT -n FROM live LIMIT 1";
    let error = client.batch_execute(copy).await.unwrap_err();
    assert!(format!("{error:?}").contains("epoch is late"), "{error:?}");
    assert_eq!(code(&error), "53100");
    other.batch_execute("DROP MATERIALIZED VIEW v0, v1, v2, v3").await.unwrap();
    other.batch_execute("ALTER SYSTEM RESET epoch_history").await.unwrap();
    eventually("an epoch has the rows", async || other.batch_execute("FLUSH").await.ok()).await;
    assert_eq!(rows(&other, "SELECT count(*) FROM live").await.unwrap(), [saved.to_string()]);
}
