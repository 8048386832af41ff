//! Work that is too large for the disks leaves them room for a `DROP`, which gives the rest back.

use tokio_postgres::Client;

use crate::harness::{Cluster, connect, eventually, rows};
use crate::{DISK_MIB, Disk, code, start_on_small_disks_with};

async fn start() -> (Cluster, Vec<Disk>, Client) {
    let (cluster, disks) = start_on_small_disks_with(&["--memory", "2GiB"]).await;
    let client = cluster.connect(0).await;
    let small = "CREATE TABLE small (n int PRIMARY KEY); INSERT INTO small VALUES (1)";
    run(&client, &["ALTER SYSTEM SET epoch_history = '1s'", small]).await;
    (cluster, disks, client)
}

async fn run(client: &Client, statements: &[&str]) {
    for sql in statements {
        client.batch_execute(sql).await.expect(sql);
    }
}

/// A text of 32 letters for each part, which does not compress.
fn noise(seed: u32, parts: u32) -> String {
    Vec::from_iter((0..parts).map(|part| format!("md5('{seed} {part} ' || n)"))).join(" || ")
}

async fn until_epochs_lack_room(cluster: &Cluster) {
    let says = |log| std::fs::read_to_string(log).unwrap().contains("are nearly full");
    let is_said = async || cluster.nodes.iter().any(|node| says(&node.log)).then_some(());
    eventually("an attempt lacks room", is_said).await;
}

/// Checkpoints are a minute apart, and it may take two to let the log's files go.
async fn assert_room_returns(disks: &[Disk], mib: u64, client: &Client) {
    let least = || disks.iter().map(Disk::free_mib).min().unwrap();
    for _ in (0..300).take_while(|_| least() < mib) {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    }
    assert!(least() >= mib, "a disk has only {} MiB free", least());
    let write = async || client.batch_execute("INSERT INTO small VALUES (2)").await.ok();
    eventually("a write is taken", write).await;
    assert_eq!(rows(client, "SELECT sum(n) FROM small").await.unwrap(), ["3"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it mounts small disks, which takes root"]
async fn an_administrator_drops_the_views_with_which_a_reader_has_filled_the_disks() {
    let (cluster, disks, client) = start().await;
    let grants = "GRANT SELECT ON ids TO ann; GRANT CREATE ON SCHEMA public TO ann";
    let role = "CREATE ROLE ann LOGIN PASSWORD 'a-long-password'";
    run(&client, &["CREATE TABLE ids (n int)", role, grants]).await;
    let ann = connect(&cluster.nodes[0].url_for("ann", "a-long-password")).await.unwrap();
    for (view, last) in (0..).zip([200_000, i32::MAX, i32::MAX, i32::MAX]) {
        let query = format!("SELECT n, {} AS tag FROM ids WHERE n <= {last}", noise(view, 4));
        run(&ann, &[&format!("CREATE MATERIALIZED VIEW wide{view} AS {query}")]).await;
    }
    let mut saved = 0;
    let refusal = loop {
        let insert = format!("INSERT INTO ids SELECT {saved} + generate_series(1, 10000)");
        match client.batch_execute(&insert).await {
            Ok(()) => saved += 10_000,
            Err(error) if code(&error) == "40001" => {}
            Err(error) => break error,
        }
    };
    assert_eq!(code(&refusal), "53100", "{refusal:?}");
    run(&client, &["DROP MATERIALIZED VIEW wide1, wide2, wide3"]).await;
    assert_room_returns(&disks, DISK_MIB / 3, &client).await;
    let counts = rows(&client, "SELECT count(*), (SELECT count(*) FROM ids) FROM wide0").await;
    assert_eq!(counts.unwrap(), [format!("{} {saved}", saved.min(200_000))]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it mounts small disks, which takes root"]
async fn a_view_whose_backfill_does_not_fit_can_be_dropped() {
    let (cluster, disks, client) = start().await;
    run(&client, &["CREATE TABLE ids AS SELECT generate_series(1, 4000000) AS n"]).await;
    let view = format!("CREATE MATERIALIZED VIEW wide AS SELECT n, {} FROM ids", noise(0, 6));
    let creator = cluster.connect(1).await;
    let creating = tokio::spawn(async move { creator.batch_execute(&view).await });
    until_epochs_lack_room(&cluster).await;
    run(&client, &["DROP MATERIALIZED VIEW wide"]).await;
    creating.await.unwrap().unwrap_err();
    assert_room_returns(&disks, DISK_MIB / 2, &client).await;
    assert_eq!(rows(&client, "SELECT count(*) FROM ids").await.unwrap(), ["4000000"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it mounts small disks, which takes root"]
async fn a_split_that_does_not_fit_waits_until_a_table_is_dropped() {
    let (cluster, disks, client) = start().await;
    run(&client, &["CREATE TABLE big (n int PRIMARY KEY, tag text)"]).await;
    for first in (0..250_000).step_by(25_000) {
        let ids = format!("generate_series({first}, {first} + 24999) n");
        run(&client, &[&format!("INSERT INTO big SELECT n, {} FROM {ids}", noise(0, 8))]).await;
    }
    disks.iter().for_each(|disk| disk.fill_but_for(DISK_MIB / 9));
    let splitter = cluster.connect(1).await;
    tokio::spawn(async move { splitter.batch_execute("ALTER SYSTEM SET partitions = 24").await });
    until_epochs_lack_room(&cluster).await;
    assert_eq!(rows(&client, "SELECT n FROM small").await.unwrap(), ["1"]);
    run(&client, &["DROP TABLE big"]).await;
    assert_room_returns(&disks, DISK_MIB / 9, &client).await;
    run(&client, &["ALTER SYSTEM SET partitions = 24"]).await;
    assert_eq!(rows(&client, "SELECT sum(n) FROM small").await.unwrap(), ["3"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it mounts small disks, which takes root"]
async fn a_large_insert_that_is_refused_gives_its_room_back() {
    let (_cluster, disks, client) = start().await;
    let create = "CREATE TABLE notes (n int, note text); INSERT INTO notes VALUES (0, '')";
    run(&client, &[create, "SET statement_timeout = '3min'"]).await;
    let insert = format!("INSERT INTO notes SELECT n, {} FROM generate_series", noise(0, 10));
    let refusal = client.batch_execute(&format!("{insert}(1, 520000) n")).await.unwrap_err();
    assert_eq!(code(&refusal), "53100", "{refusal:?}");
    assert_eq!(rows(&client, "SELECT count(*) FROM notes").await.unwrap(), ["1"]);
    assert_room_returns(&disks, DISK_MIB * 2 / 3, &client).await;
}
