//! The cold tier, in a folder. `scripts/clients/test_cold.py` has it in a real S3 server.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use nix::sys::signal::Signal;
use tempfile::TempDir;
use tidemark_base::codec;
use tokio_postgres::Client;

use crate::backups::{refusal, succeeds, text};
use crate::harness::load::{files, segments};
use crate::harness::{Cluster, connect, eventually, rows};

const TOTALS: &str = "SELECT count(*), sum(n), sum(kw) FROM t";
/// What that gives for the rows of [`Tiered::start`].
const ALL: [&str; 1] = ["3000 4501500 1125375"];

struct Tiered {
    cluster: Cluster,
    client: Client,
    store: TempDir,
}

fn set_store(store: &TempDir) -> String {
    format!("ALTER SYSTEM SET cold_store = 'file://{}'", text(store.path()))
}

async fn run(client: &Client, sql: &str) {
    client.batch_execute(sql).await.unwrap();
}

async fn answer(client: &Client, sql: &str) -> Vec<String> {
    eventually(sql, async || rows(client, sql).await.ok()).await
}

async fn listed(client: &Client) -> BTreeSet<PathBuf> {
    let urls =
        answer(client, "SELECT url FROM system.cold_objects WHERE NOT has_deleted_rows").await;
    urls.iter().map(|url| url.trim_start_matches("file://").into()).collect()
}

/// Waits until the objects have this many rows, and the nodes' disks none.
async fn await_cold(cluster: &Cluster, client: &Client, count: u32) {
    let sql =
        "SELECT coalesce(sum(row_count), 0) FROM system.cold_objects WHERE NOT has_deleted_rows";
    eventually(&format!("{count} rows are cold"), async || {
        let is_cold = answer(client, sql).await == [count.to_string()];
        (is_cold && segments(cluster.dir.path()).is_empty()).then_some(())
    })
    .await;
}

impl Tiered {
    async fn empty(nodes: &str) -> Self {
        let cluster =
            Cluster::start(&["--nodes", nodes, "--regions", "3", "--partitions", "2"]).await;
        let (client, store) = (cluster.connect(0).await, TempDir::new().unwrap());
        run(&client, "ALTER SYSTEM SET epoch_history = '1s'").await;
        run(&client, &set_store(&store)).await;
        Self { cluster, client, store }
    }

    async fn start(nodes: &str) -> Self {
        let tiered = Self::empty(nodes).await;
        let sql = "CREATE TABLE t (ts timestamptz, site int, n int, kw float8)
                WITH (shard_by = 'site', time_column = 'ts', cold_after = '1 second');
            INSERT INTO t SELECT timestamptz '2020-01-01' + n * interval '1 hour', n % 7, n, n / 4.0
                FROM generate_series(1, 3000) n";
        run(&tiered.client, sql).await;
        tiered.await_only(3000).await;
        tiered
    }

    fn stored(&self) -> BTreeSet<PathBuf> {
        segments(self.store.path()).into_iter().collect()
    }

    /// Waits until the store has this many rows, and nothing else.
    async fn await_only(&self, count: u32) {
        await_cold(&self.cluster, &self.client, count).await;
        let is_tidy = async || (listed(&self.client).await == self.stored()).then_some(());
        eventually("the store has only the listed objects", is_tidy).await;
    }

    /// Copies a folder as a snapshot of its disk would: its stamp matches it.
    fn snapshot(&self, to: &Path) {
        let dir = &*self.cluster.nodes[0].dir;
        succeeds(Command::new("cp").arg("-a").args([dir, to]).output().unwrap());
        fs::remove_file(to.join("stamp")).unwrap();
        let born = fs::File::create(to.join("stamp")).unwrap().metadata().unwrap().created();
        let born = born.unwrap().duration_since(std::time::UNIX_EPOCH).unwrap();
        fs::write(to.join("stamp"), tidemark_base::codec::encode(&born)).unwrap();
    }

    fn knows_it_is_a_copy(&self) -> bool {
        self.has_logged("this cluster is a copy")
    }

    fn has_logged(&self, words: &str) -> bool {
        let mut logs = self.cluster.nodes.iter().map(|it| fs::read_to_string(&it.log).unwrap());
        logs.any(|log| log.contains(words))
    }

    /// Deletes rows, whose objects are written again only once the copy has a store of its own.
    async fn correct_as_a_copy(&self) -> TempDir {
        self.ask("DELETE FROM t WHERE n > 40").await;
        let says = async || self.cluster.status().await.to_string().contains("no rows go cold");
        eventually("status names the setting", async || says().await.then_some(())).await;
        tokio::time::sleep(std::time::Duration::from_secs(4)).await;
        let other = TempDir::new().unwrap();
        self.ask(&set_store(&other)).await;
        for count in [30, 20, 10] {
            self.ask(&format!("DELETE FROM t WHERE n > {count}")).await;
            await_cold(&self.cluster, &self.client, count).await;
        }
        other
    }

    /// Drops the table, and checks that the cluster gives up deleting before any object goes.
    async fn drop_as_a_copy(&self) {
        let (objects, url) = (self.stored(), &self.cluster.nodes[0].sql);
        let client = eventually("a login", async || connect(url).await.ok()).await;
        answer(&client, "DROP TABLE IF EXISTS t").await;
        eventually("it knows that it is a copy", async || {
            let knows = self.knows_it_is_a_copy();
            assert!(self.stored().is_superset(&objects), "the original's objects are gone");
            knows.then_some(())
        })
        .await;
    }

    /// The only node's object of tokens.
    fn claim(&self) -> PathBuf {
        let claims = self.stored().first().unwrap().ancestors().nth(3).unwrap().join("claims");
        claims.read_dir().unwrap().next().unwrap().unwrap().path()
    }

    /// Moves the folder of a stopped cluster's only node away, and starts it from another.
    async fn swap_folder(&mut self, away: &Path, other: &Path) {
        fs::rename(&self.cluster.nodes[0].dir, away).unwrap();
        fs::rename(other, &self.cluster.nodes[0].dir).unwrap();
        self.cluster.reopen().await;
        self.client = self.cluster.connect(0).await;
    }

    async fn ask(&self, sql: &str) -> Vec<String> {
        rows(&self.client, sql).await.unwrap()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cold_rows_are_read_filled_from_moved_corrected_truncated_and_dropped() {
    let it = Tiered::start("3").await;
    assert_eq!(it.ask(TOTALS).await, ALL);
    let lookup = "SELECT n FROM t WHERE site = 3 AND ts = '2020-01-02'";
    assert_eq!(it.ask(lookup).await, ["24"]);
    it.ask("CREATE MATERIALIZED VIEW v AS SELECT count(*), sum(n), max(n) FROM t").await;
    assert_eq!(it.ask("TABLE v").await, ["3000 4501500 3000"]);

    it.ask("ALTER SYSTEM SET compaction_delay = '1s'").await;
    let regions = "SELECT count(DISTINCT region_id) > 1 FROM system.cold_objects";
    eventually("rows are at home", async || (it.ask(regions).await == ["t"]).then_some(())).await;
    it.await_only(3000).await;
    assert_eq!((it.ask(TOTALS).await[0].as_str(), &it.ask(lookup).await[0][..]), (ALL[0], "24"));

    it.ask("ALTER TABLE t ADD COLUMN note text").await;
    it.ask("DELETE FROM t WHERE n > 2000").await;
    it.ask("UPDATE t SET n = 0, note = 'mended' WHERE n <= 10").await;
    let both = "TABLE v; SELECT count(*), sum(n), max(n) FROM t; SELECT count(note) FROM t";
    let corrected = ["2000 2000945 2000", "2000 2000945 2000", "10"];
    assert_eq!(it.ask(both).await, corrected);
    it.await_only(2000).await;
    assert_eq!(it.ask(both).await, corrected);

    it.ask("TRUNCATE t").await;
    it.ask("INSERT INTO t VALUES (NULL, 1, 5, 1.5)").await;
    it.await_only(1).await;
    assert_eq!(it.ask(TOTALS).await, ["1 5 1.5"]);
    it.ask("DROP TABLE t CASCADE").await;
    it.await_only(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_open_read_keeps_the_objects_of_a_table_that_is_corrected_and_dropped() {
    let it = Tiered::start("1").await;
    let (reader, before) = (it.cluster.connect(0).await, it.stored());
    it.ask("ALTER SYSTEM SET cold_cache = '0'").await;
    run(&reader, &format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {TOTALS}")).await;
    it.ask("DELETE FROM t WHERE n > 5").await;
    it.ask("DROP TABLE t").await;
    // Other rows go cold meanwhile, for several times as long as the history lasts.
    it.ask("CREATE TABLE other (n int) WITH (cold_after = '1s')").await;
    for count in 1..4 {
        it.ask("INSERT INTO other VALUES (1)").await;
        await_cold(&it.cluster, &it.client, count).await;
    }
    assert_eq!(rows(&reader, &format!("{TOTALS}; COMMIT")).await.unwrap(), ALL);
    eventually("they go", async || it.stored().is_disjoint(&before).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn objects_expire_and_a_correction_still_finds_their_extremes() {
    let it = Tiered::empty("3").await;
    let sql = "CREATE TABLE t (ts timestamptz, n int)
            WITH (time_column = 'ts', retention = '3 seconds', cold_after = '1 second');
        CREATE MATERIALIZED VIEW v AS SELECT count(*), max(n) FROM t";
    it.ask(sql).await;
    // While this is open, no row leaves the disk or the store.
    let reader = it.cluster.connect(1).await;
    run(&reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE v").await;
    it.ask("INSERT INTO t SELECT now(), n FROM generate_series(1, 50) n").await;
    it.await_only(50).await;
    run(&reader, "COMMIT").await;
    it.await_only(0).await;
    for node in 0..3 {
        let client = it.cluster.connect(node).await;
        run(&client, "INSERT INTO t VALUES (now() + interval '1 day', 99)").await;
        run(&client, "DELETE FROM t WHERE n = 99").await;
        assert_eq!(rows(&client, "TABLE v; SELECT count(*) FROM t").await.unwrap(), ["50 50", "0"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_or_missing_object_is_an_error_until_it_is_put_back() {
    let it = Tiered::start("3").await;
    let path = it.stored().pop_first().unwrap();
    let sound = fs::read(&path).unwrap();
    let mut flipped = sound.clone();
    flipped[sound.len() / 2] ^= 1;
    for contents in [None, Some(&sound[..sound.len() - 1]), Some(&flipped[..])] {
        contents.map_or_else(|| fs::remove_file(&path), |it| fs::write(&path, it)).unwrap();
        for sql in [TOTALS, &format!("CREATE MATERIALIZED VIEW v (a, b, c) AS {TOTALS}")] {
            assert_eq!(refusal(&it.client, sql).await.as_deref(), Some("58P01"), "{sql}");
        }
        assert_eq!(it.ask("SELECT count(*) FROM t WHERE ts > '2021-01-01'").await, ["0"]);
    }
    fs::write(&path, sound).unwrap();
    assert_eq!(answer(&it.client, TOTALS).await, ALL);
    let logs = it.cluster.nodes.iter().map(|node| fs::read_to_string(&node.log).unwrap());
    assert!(!logs.collect::<String>().contains("a replica is damaged"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_emptied_node_copies_no_cold_row_and_can_recover_the_cluster_alone() {
    let mut it = Tiered::start("3").await;
    // A follower may flush only after its leader has uploaded, and then has a segment for a moment.
    let unflushed = async || it.cluster.metric("tidemark_unflushed_bytes").await;
    eventually("all replicas flush", async || (unflushed().await == 0.0).then_some(())).await;
    it.await_only(3000).await;
    it.cluster.kill(&[0]).await;
    fs::remove_dir_all(&it.cluster.nodes[0].dir).unwrap();
    it.cluster.restart(0);
    it.cluster.await_ready().await;
    assert!(segments(it.cluster.dir.path()).is_empty());
    it.cluster.kill(&[1, 2]).await;
    let recover = ["recover", "--accept-data-loss"];
    eventually("it recovers", async || it.cluster.command(&recover).status.success().then_some(()))
        .await;
    it.client = it.cluster.connect(0).await;
    assert_eq!(answer(&it.client, TOTALS).await, ALL);
    answer(&it.client, "DELETE FROM t WHERE n > 100").await;
    for index in [1, 2] {
        fs::remove_dir_all(&it.cluster.nodes[index].dir).unwrap();
        it.cluster.restart(index);
    }
    it.await_only(100).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_cluster_and_a_clone_leave_the_objects_of_their_original_alone() {
    let (mut it, backup) = (Tiered::start("1").await, TempDir::new().unwrap());
    let original = it.stored();
    succeeds(it.cluster.command(&["backup", text(backup.path())]));
    let restored = Cluster::start(&["--nodes", "1", "--regions", "3"]).await;
    let client = restored.connect(0).await;
    run(&client, "ALTER SYSTEM SET epoch_history = '1s'").await;
    run(&client, &set_store(&it.store)).await;
    succeeds(restored.command(&["restore", text(backup.path())]));
    await_cold(&restored, &client, 3000).await;
    assert_eq!(rows(&client, TOTALS).await.unwrap(), ALL);
    assert!(listed(&client).await.is_disjoint(&original));
    run(&client, "DROP TABLE t").await;
    eventually("its objects go", async || (it.stored() == original).then_some(())).await;

    // The folder is replaced by a copy of itself, which cannot tell whether there are others.
    it.cluster.stop(Signal::SIGTERM);
    let stamp = it.cluster.nodes[0].dir.join("stamp");
    fs::copy(&stamp, stamp.with_extension("copy")).unwrap();
    fs::rename(stamp.with_extension("copy"), stamp).unwrap();
    it.cluster.reopen().await;
    it.client = it.cluster.connect(0).await;
    let _other = it.correct_as_a_copy().await;
    assert_eq!(it.stored(), original);
    it.ask(&set_store(&it.store)).await;
    it.ask("DELETE FROM t WHERE n > 5").await;
    it.await_only(5).await;
}

#[tokio::test]
async fn a_restore_saves_older_rows_first_so_that_they_can_go_cold_again() {
    let cluster = Cluster::start(&["--nodes", "1", "--regions", "6"]).await;
    let client = cluster.connect(0).await;
    run(&client, "CREATE TABLE t (ts timestamptz) WITH (time_column = 'ts')").await;
    for n in 0..40 {
        let insert = format!("INSERT INTO t VALUES (now() - interval '{n} days')");
        run(&client, &format!("SET LOCAL write_id = 'meter{n}:1'; {insert}")).await;
    }
    let (place, copy) =
        (TempDir::new().unwrap(), Cluster::start(&["--nodes", "1", "--regions", "1"]).await);
    succeeds(cluster.command(&["backup", text(place.path())]));
    for flags in [&[][..], &["--table", "t", "--as", "alone"]] {
        succeeds(copy.command(&[&["restore", text(place.path()), "--jobs", "1"], flags].concat()));
    }
    for table in ["t", "alone"] {
        let sql = format!("SELECT max(ts) FROM {table} GROUP BY _position ORDER BY _position");
        let newest = answer(&copy.connect(0).await, &sql).await;
        assert!(newest.len() > 3 && newest.is_sorted(), "{table}: {newest:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_leaves_the_objects_of_its_original_alone() {
    let (mut it, aside) = (Tiered::start("1").await, TempDir::new().unwrap());
    let (objects, claim) = (it.stored(), it.claim());
    let [snapshot, original] = ["snapshot", "original"].map(|name| aside.path().join(name));
    it.cluster.stop(Signal::SIGTERM);
    it.snapshot(&snapshot);

    // The original only runs on. It neither writes nor deletes a row.
    let token = || fs::read(&claim).ok();
    let before = token();
    it.cluster.reopen().await;
    let is_new = |now: &Vec<u8>| !now.is_empty() && Some(now) != before.as_ref();
    eventually("it renews its claim", async || token().filter(is_new)).await;

    it.cluster.stop(Signal::SIGTERM);
    it.swap_folder(&original, &snapshot).await;
    let _other = it.correct_as_a_copy().await;
    it.drop_as_a_copy().await;
    assert_eq!(it.stored(), objects);

    it.cluster.stop(Signal::SIGTERM);
    it.swap_folder(&snapshot, &original).await;
    assert_eq!(answer(&it.client, TOTALS).await, ALL);
    it.ask("DROP TABLE t").await;
    let are_gone = async || it.stored().is_disjoint(&objects).then_some(());
    eventually("the original still deletes", are_gone).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_without_its_stamp_deletes_nothing_though_its_original_is_stopped() {
    let mut it = Tiered::start("1").await;
    it.cluster.stop(Signal::SIGTERM);
    fs::remove_file(it.cluster.nodes[0].dir.join("stamp")).unwrap();
    it.cluster.reopen().await;
    it.drop_as_a_copy().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_beside_its_stopped_original_deletes_nothing() {
    let mut it = Tiered::start("1").await;
    let snapshot = it.cluster.dir.path().join("snapshot");
    it.cluster.stop(Signal::SIGTERM);
    it.snapshot(&snapshot);
    it.cluster.set_flag(0, "--dir", text(&snapshot));
    it.cluster.restart(0);
    it.drop_as_a_copy().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_disk_may_move_to_another_host_but_a_whole_cluster_there_is_a_copy() {
    let mut it = Tiered::start("3").await;
    let change_host = |dir: &Path| {
        let (id, _, file_system, path): (u64, Vec<u8>, Option<u64>, String) =
            codec::decode(&fs::read(dir.join("place")).ok()?).unwrap();
        fs::write(dir.join("place"), codec::encode(&(id, b"other".to_vec(), file_system, path)))
            .ok()
    };
    eventually("it has a place", async || change_host(&it.cluster.nodes[1].dir)).await;
    it.cluster.kill(&[1]).await;
    it.cluster.restart(1);
    answer(&it.client, "DELETE FROM t WHERE n > 10").await;
    it.await_only(10).await;
    assert!(!it.knows_it_is_a_copy());

    it.cluster.stop(Signal::SIGTERM);
    it.cluster.nodes.iter().for_each(|node| change_host(&node.dir).unwrap());
    it.cluster.reopen().await;
    it.drop_as_a_copy().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_address_leads_to_its_twin_deletes_nothing() {
    let mut it = Tiered::start("1").await;
    let (node, twin) = (it.cluster.nodes[0].clone(), it.cluster.dir.path().join("twin"));
    it.cluster.stop(Signal::SIGTERM);
    // The twin writes no token, like an original that is cut off from the store.
    let token = fs::read(it.claim()).unwrap();
    it.snapshot(&twin);
    it.cluster.set_flag(0, "--dir", text(&twin));
    it.cluster.nodes[0].log = twin.with_extension("log");
    it.cluster.restart(0);
    it.cluster.await_ready().await;

    it.cluster.nodes[0] = node.clone();
    it.cluster.set_flag(0, "--advertise", &node.address);
    for flag in ["--listen", "--sql", "--http", "--flight"] {
        it.cluster.set_flag(0, flag, "127.0.0.1:0");
    }
    it.cluster.restart(0);
    eventually("it knows that it is a copy", async || it.knows_it_is_a_copy().then_some(())).await;
    assert_eq!(fs::read(it.claim()).unwrap(), token, "one of them has taken the claim");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_original_that_was_overtaken_while_it_ran_stops_its_copy_too() {
    let it = Tiered::start("1").await;
    let claim = it.claim();
    eventually("it spoils the claim", async || {
        let seen = fs::read_to_string(&claim).unwrap();
        if u64::from_str_radix(seen.trim(), 16).is_ok() {
            fs::write(&claim, "the token of a copy").unwrap();
        }
        (seen == "contested\n").then_some(())
    })
    .await;
    it.drop_as_a_copy().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_original_gives_an_error_for_what_an_unnoticed_snapshot_has_deleted() {
    let (mut it, aside) = (Tiered::start("1").await, TempDir::new().unwrap());
    let [snapshot, original] = ["snapshot", "original"].map(|name| aside.path().join(name));
    it.cluster.stop(Signal::SIGTERM);
    it.snapshot(&snapshot);
    it.swap_folder(&original, &snapshot).await;
    it.ask("DELETE FROM t WHERE n > 10").await;
    it.await_only(10).await;
    it.cluster.stop(Signal::SIGTERM);
    it.swap_folder(&snapshot, &original).await;
    assert_eq!(refusal(&it.client, TOTALS).await.as_deref(), Some("58P01"));
    it.drop_as_a_copy().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn segments_and_objects_with_altered_columns_are_read() {
    let it = Tiered::start("1").await;
    it.ask("ALTER TABLE t ALTER n TYPE bigint, ADD phase int DEFAULT 1").await;
    it.ask("INSERT INTO t VALUES ('2020-01-01', 1, 5000000000, 0, 3)").await;
    it.await_only(3001).await;
    assert_eq!(it.ask("SELECT sum(n), sum(phase) FROM t").await, ["5004501500 3003"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn objects_are_listed_by_their_times_and_a_replica_with_a_damaged_list_is_rebuilt() {
    let it = Tiered::empty("3").await;
    it.ask("CREATE TABLE t (day date) WITH (time_column = 'day', cold_after = '1 second')").await;
    let mut count = 0;
    // Each object is too large to be merged with the next.
    for (year, rows) in (2020..).zip([243, 81, 27, 9, 3]) {
        count += rows;
        it.ask(&format!(
            "SET write_id = 'meter:{year}';
             INSERT INTO t SELECT date '{year}-01-01' + n FROM generate_series(1, {rows}) n"
        ))
        .await;
        it.await_only(count).await;
    }
    for (condition, expected) in [
        ("table_name = 't' AND max_time >= '2022-01-28 00:00Z'", &["3", "9", "27"][..]),
        ("max_time > '2021-02-02' AND min_time < '2021-02-01' AND region_id >= 0", &["81"]),
        ("min_time > '2021-01-01' AND max_time < '2023-01-05'", &["27", "81"]),
        ("table_name IN ('s', 'u')", &[]),
    ] {
        let sql = format!("SELECT row_count FROM system.cold_objects WHERE {condition} ORDER BY 1");
        assert_eq!(it.ask(&sql).await, expected, "{condition}");
    }

    let pages = || files(&it.cluster.nodes[0].dir, "objects");
    // Only a development build has pages for so few objects.
    assert_eq!(!pages().is_empty(), cfg!(debug_assertions));
    pages().iter().for_each(|page| fs::write(page, "damaged").unwrap());
    eventually("the pages are replaced", async || {
        assert_eq!(answer(&it.client, "SELECT count(day) FROM t").await, [count.to_string()]);
        pages().iter().all(|it| fs::read(it).is_ok_and(|it| it != b"damaged")).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_reset_no_object_is_rewritten_in_a_store_without_its_marker() {
    let it = Tiered::start("1").await;
    let (before, marker) = (it.stored(), it.store.path().join("tidemark-cold-store"));
    it.ask("ALTER SYSTEM RESET cold_store").await;
    fs::rename(&marker, marker.with_extension("away")).unwrap();
    it.ask("DELETE FROM t WHERE n = 1").await;
    eventually("the rewrite is put off", async || {
        let is_put_off = it.has_logged("cannot keep the cold tier up");
        assert_eq!(it.stored(), before);
        is_put_off.then_some(())
    })
    .await;
    fs::rename(marker.with_extension("away"), &marker).unwrap();
    it.await_only(2999).await;
}

async fn mount(cluster: &mut Cluster, folders: [&TempDir; 3]) -> Client {
    cluster.kill(&[0, 1, 2]).await;
    start_in(cluster, folders).await
}

/// A node's working folder stands for what it has at a mount point.
async fn start_in(cluster: &mut Cluster, folders: [&TempDir; 3]) -> Client {
    for (index, folder) in folders.iter().enumerate() {
        let enter = ["env", "-C", text(folder.path())].map(String::from);
        cluster.nodes[index].argv.splice(..0, enter);
        cluster.restart(index);
        cluster.nodes[index].argv.drain(..3);
    }
    cluster.await_ready().await;
    cluster.connect(0).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_marker_of_a_refused_setting_does_not_pass_for_the_store() {
    let set = "ALTER SYSTEM SET cold_store = 'file:///proc/self/cwd/cold'";
    let mut cluster = Cluster::start(&["--regions", "1", "--partitions", "1"]).await;
    let [store, own @ ..] = [(); 4].map(|()| TempDir::new().unwrap());
    mount(&mut cluster, own.each_ref()).await;
    for index in 0..3 {
        let error = cluster.connect(index).await.batch_execute(set).await.unwrap_err();
        assert_eq!(error.code().unwrap().code(), "22023");
    }
    // The release before left these behind, and so may a node that is killed.
    for (index, folder) in own.iter().enumerate() {
        let marker = folder.path().join("cold/tidemark-cold-store");
        assert!(!marker.exists());
        fs::write(marker, index.to_string()).unwrap();
    }
    let client = mount(&mut cluster, [&store; 3]).await;
    run(&client, set).await;
    run(&client, "ALTER SYSTEM SET epoch_history = '1s'").await;
    run(&client, "CREATE TABLE t (n int) WITH (cold_after = '1 second')").await;
    let client = mount(&mut cluster, own.each_ref()).await;
    let mut it = Tiered { cluster, client, store };
    it.ask("INSERT INTO t SELECT generate_series(1, 100)").await;
    eventually("the upload is put off", async || {
        let is_put_off = it.has_logged("is it mounted on all?");
        assert!(own.iter().all(|folder| segments(folder.path()).is_empty()));
        is_put_off.then_some(())
    })
    .await;
    it.client = mount(&mut it.cluster, [&it.store; 3]).await;
    await_cold(&it.cluster, &it.client, 100).await;
    assert_eq!(it.ask("SELECT sum(n) FROM t").await, ["5050"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_lack_their_mount_at_their_first_claim_are_not_taken_for_a_copy() {
    let mut cluster = Cluster::start(&["--regions", "1", "--partitions", "1"]).await;
    let [store, own @ ..] = [(); 4].map(|()| TempDir::new().unwrap());
    let client = mount(&mut cluster, [&store; 3]).await;
    run(&client, "ALTER SYSTEM SET cold_store = 'file:///proc/self/cwd/cold'").await;
    run(&client, "ALTER SYSTEM SET epoch_history = '1s'").await;
    cluster.kill(&[0, 1, 2]).await;
    // It is as if they were killed before they had claimed the store.
    let claims = |folder: &TempDir| {
        let entries = |dir: PathBuf| dir.read_dir().into_iter().flatten().map(|it| it.unwrap());
        let clusters = entries(folder.path().join("cold"));
        Vec::from_iter(clusters.flat_map(|it| entries(it.path().join("claims"))))
    };
    claims(&store).iter().for_each(|claim| fs::remove_file(claim.path()).unwrap());
    for (index, folder) in own.iter().enumerate() {
        _ = ["claims", "place"].map(|file| fs::remove_file(cluster.nodes[index].dir.join(file)));
        fs::create_dir(folder.path().join("cold")).unwrap();
        fs::write(folder.path().join("cold/tidemark-cold-store"), index.to_string()).unwrap();
    }
    start_in(&mut cluster, own.each_ref()).await;
    for node in &cluster.nodes {
        let saved = || fs::read(node.dir.join("claims")).unwrap_or_default();
        let has_begun = async || String::from_utf8_lossy(&saved()).contains("/cold").then_some(());
        eventually("it begins a claim", has_begun).await;
    }
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;

    let client = mount(&mut cluster, [&store; 3]).await;
    let it = Tiered { cluster, client, store };
    eventually("all have claims in the store", async || {
        assert!(!it.knows_it_is_a_copy());
        (claims(&it.store).len() == 3).then_some(())
    })
    .await;
    assert!(own.iter().all(|folder| claims(folder).is_empty()));
    it.ask("CREATE TABLE t (n int) WITH (cold_after = '1 second')").await;
    it.ask("INSERT INTO t SELECT generate_series(1, 100)").await;
    await_cold(&it.cluster, &it.client, 100).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_missing_object_fails_no_statement_on_another_table() {
    let it = Tiered::start("1").await;
    run(&it.client, "CREATE TABLE hot (n int); INSERT INTO hot VALUES (1), (2)").await;
    run(&it.client, "CREATE MATERIALIZED VIEW hot_count AS SELECT count(*) FROM hot").await;
    run(&it.client, "CREATE MATERIALIZED VIEW cold_sum AS SELECT sum(n) FROM t").await;
    run(&it.client, "ALTER SYSTEM SET cold_cache = '0'").await;
    it.stored().iter().for_each(|path| fs::remove_file(path).unwrap());
    eventually("the cache has let go", async || refusal(&it.client, TOTALS).await).await;
    run(&it.client, "CREATE MATERIALIZED VIEW hot_sum AS SELECT sum(n) FROM hot").await;
    assert_eq!(it.ask("TABLE hot_sum").await, ["3"]);
    run(&it.client, "TRUNCATE hot").await;
    assert_eq!(it.ask("SELECT * FROM hot_count, cold_sum").await, ["0 4501500"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn all_old_rows_go_cold_again_after_a_restore_beside_recent_ones() {
    const OLD_ROWS: u32 = 60_000;
    let cluster = Cluster::start(&["--nodes", "1", "--regions", "3"]).await;
    let client = cluster.connect(0).await;
    // The shortest `cold_after` says how often regions flush.
    let sql = "CREATE TABLE quick (ts date) WITH (time_column = 'ts', cold_after = '1 second');
        CREATE TABLE t (ts timestamptz, site int)
            WITH (shard_by = 'site', time_column = 'ts', cold_after = '7 days')";
    run(&client, sql).await;
    let insert = |days, count| {
        format!(
            "INSERT INTO t SELECT now() - interval '{days} days', n FROM generate_series(1, {count}) n"
        )
    };
    let store = TempDir::new().unwrap();
    run(&client, "ALTER SYSTEM SET epoch_history = '1s'").await;
    run(&client, &set_store(&store)).await;
    run(&client, &insert(30, OLD_ROWS)).await;
    await_cold(&cluster, &client, OLD_ROWS).await;
    run(&client, &insert(0, 9)).await;
    let place = TempDir::new().unwrap();
    succeeds(cluster.command(&["backup", text(place.path())]));

    let copy = Cluster::start(&["--nodes", "1", "--regions", "1"]).await;
    let client = copy.connect(0).await;
    run(&client, &set_store(&store)).await;
    for (table, flags) in [("t", &[][..]), ("alone", &["--table", "t", "--as", "alone"])] {
        succeeds(copy.command(&[&["restore", text(place.path())], flags].concat()));
        let sql =
            format!("SELECT sum(row_count) FROM system.cold_objects WHERE table_name = '{table}'");
        let is_cold =
            async || (answer(&client, &sql).await == [OLD_ROWS.to_string()]).then_some(());
        eventually("all old rows are cold", is_cold).await;
    }
}
