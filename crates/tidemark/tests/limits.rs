//! A node stays within its memory, and survives damaged files, a full disk and malformed frames.

#[path = "limits/crowds.rs"]
mod crowds;
#[path = "limits/documents.rs"]
mod documents;
#[path = "limits/full_disks.rs"]
mod full_disks;
#[path = "limits/growth.rs"]
mod growth;
mod harness;
#[path = "limits/history.rs"]
mod history;
#[path = "limits/last_room.rs"]
mod last_room;
#[path = "limits/spools.rs"]
mod spools;
#[path = "limits/statements.rs"]
mod statements;

use std::fmt::Write as _;
use std::fs::{self, File};
use std::io::Write as _;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt, TryStreamExt};
use harness::load::{Load, files, segments};
use harness::{Cluster, Node, PATIENCE, eventually, rows, tidemark};
use nix::sys::signal::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::{Client, Error};

const CAP_MIB: u64 = 256;
const DISK_MIB: u64 = 400;
const ROWS_PER_MIB: u64 = 1024;

/// A stream of rows that do not compress, with a view over it, and a tally of what was saved.
struct Noise {
    client: Client,
    writes: u64,
    saved_mib: u64,
}

fn code(error: &Error) -> &str {
    error.code().unwrap_or_else(|| panic!("{error:?}")).code()
}

impl Noise {
    async fn create(cluster: &Cluster) -> Self {
        let client = cluster.connect(0).await;
        client.batch_execute("CREATE TABLE noise (body text)").await.unwrap();
        let view = "CREATE MATERIALIZED VIEW tally AS SELECT count(*) AS n FROM noise";
        client.batch_execute(view).await.unwrap();
        Self { client, writes: 0, saved_mib: 0 }
    }

    /// Each write has a producer of its own, so that all regions get some. A retry keeps its name.
    async fn try_write(&mut self, mib: u64) -> Result<(), Error> {
        self.client.batch_execute(&format!("BEGIN; SET write_id = 'p{}:1'", self.writes)).await?;
        let copied = self.copy(mib).await;
        let ended = self.client.batch_execute("COMMIT").await;
        copied.and(ended)?;
        (self.writes, self.saved_mib) = (self.writes + 1, self.saved_mib + mib);
        Ok(())
    }

    async fn copy(&self, mib: u64) -> Result<u64, Error> {
        let mut copy = std::pin::pin!(self.client.copy_in("COPY noise FROM STDIN").await?);
        let mut random = fastrand::Rng::with_seed(self.writes);
        for _ in 0..mib {
            let mut text = String::new();
            for _ in 0..ROWS_PER_MIB {
                text.extend((0..1023).map(|_| random.alphanumeric()));
                writeln!(text).unwrap();
            }
            copy.send(Bytes::from(text)).await?;
        }
        copy.finish().await
    }

    /// Saves this much, a little at a time, through any of these errors.
    async fn write(&mut self, mib: u64, passing: &[&str]) {
        for _ in 0..mib.div_ceil(2) {
            eventually("a write is saved", async || match self.try_write(2).await {
                Ok(()) => Some(()),
                Err(error) if passing.contains(&code(&error)) => None,
                Err(error) => panic!("{error:?}"),
            })
            .await;
        }
    }

    /// Writes until one is refused, and returns its SQLSTATE.
    async fn write_until_refused(&mut self) -> String {
        for _ in 0..CAP_MIB / 2 {
            match self.try_write(2).await {
                Err(error) if code(&error) != "40003" => return code(&error).into(),
                _ => {}
            }
        }
        panic!("no write was refused");
    }

    /// Writes until the disks are said to be full, which must be before they hold more than they can.
    async fn write_until_full(&mut self) {
        loop {
            let is_full = eventually("a write is saved, or refused for space", async || match self
                .try_write(2)
                .await
            {
                Ok(()) => Some(false),
                Err(error) if code(&error) == "53100" => Some(true),
                Err(error) if FAULTS.contains(&code(&error)) => None,
                Err(error) => panic!("{error:?}"),
            });
            if is_full.await {
                return;
            }
            // The rows' text takes six bits a character.
            assert!(self.saved_mib < DISK_MIB * 8 / 6, "{} MiB were taken", self.saved_mib);
        }
    }

    /// Waits until the table and the view have exactly what was saved, as seen from every node.
    async fn check(&self, cluster: &Cluster) {
        let expected = format!("{0} {0}", self.saved_mib * ROWS_PER_MIB);
        for index in 0..cluster.nodes.len() {
            let client = cluster.connect(index).await;
            let both = "FLUSH; SELECT (SELECT count(*) FROM noise), n FROM tally";
            let answer = eventually("an answer", async || rows(&client, both).await.ok()).await;
            assert_eq!(answer, [expected.as_str()]);
        }
    }
}

/// What a fault may make a writer see.
const FAULTS: [&str; 2] = ["40001", "40003"];

fn assert_within_cap(cluster: &Cluster, when: &str) {
    for Node { id, pid, .. } in &cluster.nodes {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        let peak_mib = peak.split_whitespace().next().unwrap().parse::<u64>().unwrap() >> 10;
        println!("{when}: node {id} has peaked at {peak_mib} MiB");
        assert!(peak_mib <= CAP_MIB, "{when}, node {id} has reached {peak_mib} MiB");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn memory_stays_within_the_cap() {
    let mut cluster = Cluster::start(&["--memory", &format!("{CAP_MIB}MiB")]).await;
    let mut noise = Noise::create(&cluster).await;

    let admin = cluster.connect(0).await;
    admin.batch_execute("ALTER SYSTEM SET epoch_interval = '10min'").await.unwrap();
    assert_eq!(noise.write_until_refused().await, "40001");
    admin.batch_execute("ALTER SYSTEM SET epoch_interval = '100ms'").await.unwrap();
    noise.write(2, &FAULTS).await;
    noise.check(&cluster).await;
    assert_within_cap(&cluster, "with epochs stalled");

    noise.try_write(CAP_MIB).await.unwrap();
    noise.check(&cluster).await;
    assert_within_cap(&cluster, "after a huge COPY");

    cluster.nodes[1].signal(Signal::SIGSTOP);
    noise.write(CAP_MIB, &FAULTS).await;
    cluster.nodes[1].signal(Signal::SIGCONT);
    noise.check(&cluster).await;
    cluster.await_ready().await;
    assert_within_cap(&cluster, "after a freeze");

    cluster.kill(&[2]).await;
    noise.write(CAP_MIB, &FAULTS).await;
    cluster.restart(2);
    cluster.await_ready().await;
    noise.check(&cluster).await;
    assert_within_cap(&cluster, "after a restart");

    let result = noise.client.query_raw("SELECT body FROM noise", [0; 0]).await.unwrap();
    let count = result.try_fold(0, async |count, _| Ok(count + 1)).await.unwrap();
    assert_eq!(count, noise.saved_mib * ROWS_PER_MIB);
    assert_within_cap(&cluster, "after a huge result");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn rows_that_compress_to_nothing_stop_no_epoch() {
    let cluster = Cluster::start(&["--memory", &format!("{CAP_MIB}MiB")]).await;
    let client = cluster.connect(0).await;
    for statement in [
        "CREATE TABLE wide (body text)",
        "CREATE TABLE keyed (id bigint PRIMARY KEY, body text)",
        "CREATE MATERIALIZED VIEW total AS SELECT sum(octet_length(body)) AS bytes FROM wide",
    ] {
        client.batch_execute(statement).await.unwrap();
    }
    let fill = |rows: u64| {
        format!(
            "INSERT INTO keyed SELECT i, repeat('x', 1000) FROM generate_series(1, {rows}) g (i)"
        )
    };
    client.batch_execute(&fill(300_000)).await.unwrap();

    // Twice the cap once decoded.
    let row = Bytes::from("x".repeat(1 << 20) + "\n");
    let mut copy = std::pin::pin!(client.copy_in("COPY wide FROM STDIN").await.unwrap());
    for _ in 0..2 * CAP_MIB {
        copy.send(row.clone()).await.unwrap();
    }
    copy.finish().await.unwrap();
    let both = "FLUSH; SELECT bytes, (SELECT count(*) FROM keyed) FROM total";
    let answer = eventually("an answer", async || rows(&client, both).await.ok()).await;
    assert_eq!(answer, [format!("{} 300000", (2 * CAP_MIB) << 20)]);
    assert_within_cap(&cluster, "after rows that compress to nothing");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn a_restore_of_many_files_at_once_stays_within_the_cap() {
    let source = Cluster::start(&["--nodes", "1", "--memory", "4GiB"]).await;
    let mut noise = Noise::create(&source).await;
    noise.write(CAP_MIB, &FAULTS).await;
    let place = tempfile::TempDir::new().unwrap();
    let place = place.path().to_str().unwrap();
    assert!(source.command(&["backup", place]).status.success());
    drop(source);

    let target = Cluster::start(&["--nodes", "1", "--memory", &format!("{CAP_MIB}MiB")]).await;
    let restored = target.command(&["restore", place, "--jobs", "32"]);
    assert!(restored.status.success(), "{}", String::from_utf8_lossy(&restored.stderr));
    noise.check(&target).await;
    assert_within_cap(&target, "after a restore");
}

/// Overwrites a few bytes in the middle of the largest of some files, and returns that file.
fn damage_largest(paths: Vec<PathBuf>) -> PathBuf {
    let size = |path: &PathBuf| path.metadata().map_or(0, |metadata| metadata.len());
    let path = paths.into_iter().max_by_key(size).unwrap();
    let file = File::options().write(true).open(&path).unwrap();
    file.write_all_at(b"not what was written", size(&path) / 2).unwrap();
    path
}

/// Waits for files of view state that a checkpoint has finished. Each replica takes its own time.
async fn checkpointed_runs(dir: &Path) -> Vec<PathBuf> {
    eventually("a checkpoint", async || {
        let mut runs = files(dir, "runs");
        runs.retain(|path| path.with_file_name("manifest").exists());
        (runs.len() > 1).then_some(runs)
    })
    .await
}

async fn await_rebuilt(cluster: &Cluster, index: usize) {
    let log = || fs::read_to_string(&cluster.nodes[index].log).unwrap();
    let is_found = async || log().contains("is fetched again").then_some(());
    eventually("the damage is found", is_found).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_segment_is_never_served_and_is_replaced() {
    let mut cluster = Cluster::start(&[]).await;
    let mut load = Load::start(&cluster).await;
    let damaged = damage_largest(segments(&cluster.nodes[0].dir));
    await_rebuilt(&cluster, 0).await;
    let is_replaced = || !damaged.exists() && !segments(&cluster.nodes[0].dir).is_empty();
    eventually("the file is replaced", async || is_replaced().then_some(())).await;
    cluster.await_ready().await;
    cluster.kill(&[1]).await;
    load.advance("on the rebuilt replica and one more").await;
    cluster.restart(1);
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_sound_replica_rebuilds_a_damaged_leader_and_an_emptied_node() {
    let mut cluster = Cluster::start(&[]).await;
    let load = Load::start(&cluster).await;
    let leader = "SELECT leader_id FROM system.regions
                   WHERE region_id = (SELECT min(_region) FROM history)";
    let leader = rows(&cluster.connect(0).await, leader).await.unwrap();
    let leader = cluster.nodes.iter().position(|node| node.id.to_string() == leader[0]).unwrap();
    let emptied = (leader + 1) % 3;
    cluster.kill(&[emptied]).await;
    fs::remove_dir_all(&cluster.nodes[emptied].dir).unwrap();
    let damaged = damage_largest(segments(&cluster.nodes[leader].dir));
    cluster.restart(emptied);
    eventually("the file is gone", async || (!damaged.exists()).then_some(())).await;
    cluster.await_ready().await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_view_state_is_never_served_and_is_replaced() {
    const SUM: &str = "SELECT count(*), sum(id), sum(length(body)) FROM t";
    let mut cluster = Cluster::start(&[]).await;
    let client = cluster.connect(0).await;
    client.batch_execute("CREATE TABLE t (id bigint PRIMARY KEY, body text)").await.unwrap();
    let fill = "INSERT INTO t SELECT i, i::text FROM generate_series(1, 100000) AS g (i)";
    client.batch_execute(fill).await.unwrap();
    let expected = rows(&client, SUM).await.unwrap();
    let damaged = damage_largest(checkpointed_runs(&cluster.nodes[0].dir).await);

    // After a restart, only the files have the rows.
    cluster.kill(&[0]).await;
    cluster.restart(0);
    cluster.await_ready().await;
    let client = cluster.connect(0).await;
    eventually("the file is gone", async || {
        rows(&client, SUM).await.into_iter().for_each(|answer| assert_eq!(answer, expected));
        (!damaged.exists()).then_some(())
    })
    .await;
    let answer = eventually("an answer", async || rows(&client, SUM).await.ok()).await;
    assert_eq!(answer, expected);

    // Now nothing reads them, so only the scrub can tell.
    damage_largest(checkpointed_runs(&cluster.nodes[1].dir).await);
    await_rebuilt(&cluster, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_names_the_damage_of_an_only_copy_until_its_stream_is_dropped() {
    let cluster = Cluster::start(&["--nodes", "1", "--regions", "1"]).await;
    let client = cluster.connect(0).await;
    for sql in [
        "ALTER SYSTEM SET epoch_history = '30min'",
        "CREATE TABLE t AS SELECT generate_series(1, 2500000) AS n",
    ] {
        client.batch_execute(sql).await.unwrap();
    }
    let is_named =
        || String::from_utf8_lossy(&cluster.command(&["status"]).stdout).contains("damaged");
    eventually("the damage is found", async || {
        let all = Some(segments(&cluster.nodes[0].dir)).filter(|it| !it.is_empty())?;
        damage_largest(all);
        // If the read does not meet the damage, the scrub will.
        _ = rows(&client, "SELECT sum(n % 7) FROM t").await;
        is_named().then_some(())
    })
    .await;
    client.batch_execute("CREATE TABLE other (n int); DROP TABLE other").await.unwrap();
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(is_named());
    client.batch_execute("DROP TABLE t").await.unwrap();
    eventually("the damage is forgotten", async || (!is_named()).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damage_to_the_only_copy_of_a_view_suspends_only_that_view() {
    let mut cluster = Cluster::start(&["--nodes", "1"]).await;
    let client = cluster.connect(0).await;
    let fill =
        |note| format!("INSERT INTO notes SELECT g, {note} FROM generate_series(1, 200000) g");
    for sql in [
        "CREATE TABLE notes (id int, note text); CREATE TABLE alarms (id int)",
        "CREATE TABLE sites (id int PRIMARY KEY)",
        "CREATE MATERIALIZED VIEW big AS SELECT id, max(note) FROM notes GROUP BY 1",
        "CREATE MATERIALIZED VIEW alarm_count AS SELECT count(*) FROM alarms",
        &fill("md5(g::text)"),
        "SELECT count(*) FROM big",
    ] {
        client.batch_execute(sql).await.unwrap();
    }
    // The first start saves what it replays, and after the second only the files have that.
    cluster.kill(&[0]).await;
    cluster.restart(0);
    let runs = checkpointed_runs(&cluster.nodes[0].dir).await;
    cluster.kill(&[0]).await;
    cluster.restart(0);
    cluster.await_ready().await;
    runs.into_iter().filter(|path| path.exists()).for_each(|path| drop(damage_largest(vec![path])));
    let client = cluster.connect(0).await;
    for sql in ["SET statement_timeout = '2min'", &fill("'z'"), "INSERT INTO alarms VALUES (1)"] {
        client.batch_execute(sql).await.unwrap();
    }
    assert_eq!(rows(&client, "TABLE alarm_count").await.unwrap(), ["1"]);
    client.batch_execute("INSERT INTO sites VALUES (7)").await.unwrap();
    assert_eq!(rows(&client, "TABLE sites").await.unwrap(), ["7"]);
    let count = "SELECT count(*) FROM big WHERE max = 'z'";
    eventually("the view says why it is suspended", async || {
        let said = format!("{:?}", rows(&client, count).await.unwrap_err());
        (said.contains("is suspended") && said.contains("is damaged")).then_some(())
    })
    .await;
    client.batch_execute("ALTER MATERIALIZED VIEW big RESUME").await.unwrap();
    assert_eq!(rows(&client, count).await.unwrap(), ["200000"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_log_is_never_served_and_is_replaced() {
    let mut cluster = Cluster::start(&[]).await;
    let mut noise = Noise::create(&cluster).await;
    noise.write(20, &FAULTS).await;
    noise.check(&cluster).await;
    cluster.kill(&[1]).await;
    let log = files(&cluster.nodes[1].dir, "raftlog").into_iter().min().unwrap();
    let file = File::options().write(true).open(log).unwrap();
    file.write_all_at(b"not what was written", 5 << 20).unwrap();
    cluster.restart(1);
    await_rebuilt(&cluster, 1).await;
    cluster.await_ready().await;
    noise.check(&cluster).await;
    cluster.kill(&[2]).await;
    noise.write(20, &FAULTS).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_keeps_restarting_gives_up_its_old_log() {
    /// Well short of the time after which a replica would save a checkpoint anyway.
    const LIFE: Duration = Duration::from_secs(15);
    let mut cluster = Cluster::start(&[]).await;
    let mut noise = Noise::create(&cluster).await;
    noise.write(60, &FAULTS).await;
    let oldest = files(&cluster.nodes[1].dir, "raftlog").into_iter().min().unwrap();
    eventually("the oldest file of the log is purged", async || {
        cluster.kill(&[1]).await;
        cluster.restart(1);
        let purged = eventually("it is gone", async || (!oldest.exists()).then_some(()));
        tokio::time::timeout(LIFE, purged).await.ok()
    })
    .await;
    cluster.await_ready().await;
    cluster.kill(&[1]).await;
    cluster.restart(1);
    cluster.await_ready().await;
    noise.check(&cluster).await;
    assert!(!fs::read_to_string(&cluster.nodes[1].log).unwrap().contains("is fetched again"));
}

/// A small disk in place of a node's folder.
struct Disk(PathBuf);

impl Disk {
    fn mount(path: &Path) -> Self {
        let mount = ["-t", "tmpfs", "-o", &format!("size={DISK_MIB}m"), "tmpfs"];
        assert!(Command::new("mount").args(mount).arg(path).status().unwrap().success());
        Self(path.to_owned())
    }

    /// Takes every free byte, as another program might.
    fn fill(&self) {
        let ballast = File::options().create(true).append(true).open(self.0.join("ballast"));
        let mut ballast = ballast.unwrap();
        while ballast.write_all(&[0; 1 << 16]).is_ok() {}
    }

    fn free_mib(&self) -> u64 {
        let room = nix::sys::statvfs::statvfs(&self.0).unwrap();
        (room.blocks_available() * room.fragment_size()) >> 20
    }

    fn fill_but_for(&self, mib: u64) {
        let ballast = File::options().create(true).append(true).open(self.0.join("ballast"));
        let (mut ballast, zeros) = (ballast.unwrap(), vec![0; 1 << 20]);
        while self.free_mib() > mib && ballast.write_all(&zeros).is_ok() {}
    }

    fn free(&self) {
        fs::remove_file(self.0.join("ballast")).unwrap();
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

async fn start_on_small_disks() -> (Cluster, Vec<Disk>) {
    start_on_small_disks_with(&["--memory", "512MiB"]).await
}

async fn start_on_small_disks_with(arguments: &[&str]) -> (Cluster, Vec<Disk>) {
    let mut cluster = Cluster::start(arguments).await;
    let mut disks = Vec::new();
    for index in 0..3 {
        cluster.kill(&[index]).await;
        disks.push(Disk::mount(&cluster.nodes[index].dir));
        cluster.restart(index);
        cluster.await_ready().await;
    }
    (cluster, disks)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it mounts small disks, which takes root"]
async fn a_drop_commits_while_saved_rows_wait_for_room() {
    let (cluster, disks) = start_on_small_disks().await;
    let client = cluster.connect(0).await;
    for sql in [
        "CREATE TABLE old (x int)",
        "CREATE TABLE live (pad text)",
        "CREATE MATERIALIZED VIEW v AS SELECT pad, count(*) FROM live GROUP BY pad",
        "ALTER SYSTEM SET epoch_interval = '1min'",
        "FLUSH",
        "INSERT INTO live SELECT md5(g::text) FROM generate_series(1, 20000) g",
    ] {
        client.batch_execute(sql).await.unwrap();
    }
    disks.iter().for_each(|disk| disk.fill_but_for(6));
    for node in &cluster.nodes {
        let is_full = || fs::read_to_string(&node.log).unwrap().contains("space=Exhausted");
        eventually("the node has no room", async || is_full().then_some(())).await;
    }
    let client = cluster.connect(1).await;
    client.batch_execute("DROP TABLE old").await.unwrap();
    assert_eq!(code(&client.batch_execute("SELECT * FROM old").await.unwrap_err()), "42P01");
    disks.iter().for_each(Disk::free);
    eventually("an epoch has the rows", async || client.batch_execute("FLUSH").await.ok()).await;
    assert_eq!(rows(&client, "SELECT count(*) FROM v").await.unwrap(), ["20000"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it mounts small disks, which takes root"]
async fn a_drop_frees_its_segments_on_disks_without_a_free_byte() {
    let (cluster, disks) = start_on_small_disks().await;
    let client = cluster.connect(0).await;
    // So many rows are flushed at once, and these leave too little log to give any room back.
    let load = "CREATE TABLE old (x int);
        INSERT INTO old SELECT g % 2 FROM generate_series(1, 2200000) g";
    client.batch_execute(load).await.unwrap();
    for (node, disk) in cluster.nodes.iter().zip(&disks) {
        let is_flushed = async || (!segments(&node.dir).is_empty()).then_some(());
        eventually("the rows are in a segment", is_flushed).await;
        disk.fill_but_for(DISK_MIB * 3 / 10);
        let reserve = node.dir.join("log.deletions.reserve");
        let is_kept = || reserve.metadata().is_ok_and(|it| it.len() >= (DISK_MIB / 40) << 20);
        eventually("room is kept back", async || is_kept().then_some(())).await;
    }
    disks.iter().for_each(Disk::fill);
    client.batch_execute("DROP TABLE old").await.unwrap();
    let are_gone = || cluster.nodes.iter().all(|node| segments(&node.dir).is_empty());
    eventually("the segments are deleted", async || are_gone().then_some(())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it mounts small disks, which takes root"]
async fn a_query_that_spills_on_full_disks_says_so() {
    let (cluster, disks) = start_on_small_disks().await;
    disks.iter().for_each(|disk| disk.fill_but_for(6));
    let sort = "SELECT md5(g::text) FROM generate_series(1, 5000000) g ORDER BY 1 OFFSET 4999999";
    let refusal = cluster.connect(0).await.batch_execute(sort).await.unwrap_err();
    assert_eq!(code(&refusal), "53100", "{refusal:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it mounts small disks, which takes root"]
async fn status_names_full_disks_while_the_meta_group_has_no_leader() {
    let (mut cluster, disks) = start_on_small_disks().await;
    // Two nodes that have both restarted elect nobody without the third.
    cluster.kill(&[0, 1, 2]).await;
    for index in [0, 1] {
        disks[index].fill_but_for(DISK_MIB / 20);
        cluster.restart(index);
    }
    let status = eventually("status names both disks", async || {
        let status = cluster.status().await;
        let names =
            |id| status["problems"].to_string().contains(&format!("{id} has no disk space"));
        let named: Vec<_> = cluster.nodes.iter().map(|node| names(node.id)).collect();
        (named == [true, true, false]).then_some(status)
    });
    assert!(status.await["coordinator"].is_null());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it mounts small disks, which takes root"]
async fn a_node_without_room_for_saved_rows_is_not_ready() {
    let (cluster, disks) = start_on_small_disks().await;
    let (mut noise, full) = (Noise::create(&cluster).await, &cluster.nodes[2]);
    disks[2].fill_but_for(6);
    let is_full = || fs::read_to_string(&full.log).unwrap().contains("space=Exhausted");
    eventually("the node has no room", async || is_full().then_some(())).await;
    noise.write(2, &["40001", "40003", "53100"]).await;
    eventually("it is up, and not ready", async || {
        let is_up = cluster.status().await["nodes"][2]["state"] == "up";
        (is_up && full.get("/readyz").await == Some(503)).then_some(())
    })
    .await;
    disks[2].free();
    cluster.await_ready().await;
    noise.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it mounts small disks, which takes root"]
async fn a_full_disk_refuses_writes_and_recovers() {
    let (cluster, disks) = start_on_small_disks().await;
    let mut noise = Noise::create(&cluster).await;
    noise.write(20, &FAULTS).await;

    // Two of three replicas have room, so writes go on.
    disks[1].fill();
    noise.write(40, &FAULTS).await;
    disks[1].free();
    cluster.await_ready().await;
    noise.check(&cluster).await;

    disks.iter().for_each(Disk::fill);
    assert_eq!(noise.write_until_refused().await, "53100");
    let names_full = async |count: usize| {
        let problems = cluster.status().await["problems"].to_string();
        (problems.matches("has no disk space").count() == count).then_some(())
    };
    eventually("status names the full disks", async || {
        // A node that gives up its reserve and an old file of its log is no longer short of space.
        disks.iter().for_each(Disk::fill);
        names_full(3).await
    })
    .await;
    disks.iter().for_each(Disk::free);
    eventually("status names no full disk", async || names_full(0).await).await;
    noise.write(2, &["40001", "40003", "53100"]).await;
    noise.check(&cluster).await;

    // Now the rows themselves fill the disks, and only dropping them makes room.
    noise.write_until_full().await;
    println!("the disks were full after {} MiB", noise.saved_mib);
    noise.client.batch_execute("DROP TABLE noise CASCADE").await.unwrap();
    let mut noise = Noise { writes: noise.writes, ..Noise::create(&cluster).await };
    noise.write(100, &["40001", "40003", "53100"]).await;
    noise.check(&cluster).await;
    assert!(cluster.nodes.iter().all(|node| !node.is_gone()));
}

fn address<'a>(node: &'a Node, flag: &str) -> &'a str {
    &node.argv[node.argv.iter().position(|argument| argument == flag).unwrap() + 1]
}

/// Sends some bytes, and waits until the node closes the connection.
async fn assert_closed(address: &str, bytes: &[u8]) {
    let mut stream = TcpStream::connect(address).await.unwrap();
    // A reset is a way to close, too.
    let exchange = async {
        let _ = stream.write_all(bytes).await;
        let _ = stream.read_to_end(&mut Vec::new()).await;
    };
    let closed = tokio::time::timeout(PATIENCE, exchange).await;
    assert!(closed.is_ok(), "{address} stays open after {:?}", &bytes[..bytes.len().min(40)]);
}

/// A header of the nodes' protocol, with a good checksum of its own.
fn frame_header(version: u8, kind: u8, payload_bytes: u32) -> Vec<u8> {
    let fields = [&[version, kind, 0, 0][..], &payload_bytes.to_le_bytes(), &[0; 12]].concat();
    [&fields[..], &crc32fast::hash(&fields).to_le_bytes()].concat()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn malformed_frames_and_wrong_secrets_end_only_their_connection() {
    let cluster = Cluster::start(&["--nodes", "1"]).await;
    let (node, mut noise) = (&cluster.nodes[0], Noise::create(&cluster).await);
    let login = b"\0\0\0\x17\0\x03\0\0user\0tidemark\0\0";
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
    let mut cases = vec![
        ("--listen", frame_header(1, 0, u32::MAX)),
        ("--listen", frame_header(1, 2, 0)),
        ("--listen", frame_header(1, 99, 0)),
        ("--listen", frame_header(99, 0, 0)),
        ("--listen", [frame_header(1, 0, 4), vec![1; 4]].concat()),
        ("--sql", b"\x7f\xff\xff\xff\0\x03\0\0".into()),
        ("--sql", b"\0\0\0\x01\0\x03\0\0".into()),
        ("--sql", [&login[..], b"Q\x7f\xff\xff\xff"].concat()),
        ("--sql", [&login[..], b"Q\0\0\0\0"].concat()),
        ("--sql", [&login[..], b"\x01\0\0\0\x04"].concat()),
        ("--http", [&b"GET / HTTP/1.1\r\nLong: "[..], &vec![b'a'; 4 << 20]].concat()),
        ("--flight", [&preface[..], b"\xff\xff\xff\x04\0\0\0\0\0"].concat()),
    ];
    let mut random = fastrand::Rng::with_seed(1);
    for flag in ["--listen", "--sql", "--http", "--flight"] {
        cases.extend((0..20).map(|_| (flag, (0..4096).map(|_| random.u8(..)).collect())));
    }
    for (flag, bytes) in cases {
        assert_closed(address(node, flag), &bytes).await;
    }

    let mut status = tidemark();
    status.args(["status", "--connect", address(node, "--listen")]);
    let refused =
        status.env("TIDEMARK_SECRET", "this is not the cluster's secret").output().unwrap();
    let said = String::from_utf8_lossy(&refused.stderr);
    assert!(!refused.status.success() && said.contains("different cluster secrets"), "{said}");

    noise.write(2, &[]).await;
    noise.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn wide_expressions_are_refused_within_the_cap() {
    let cluster = Cluster::start(&["--memory", &format!("{CAP_MIB}MiB")]).await;
    let client = cluster.connect(0).await;
    let longest = |value: &str, rows: u32| {
        format!("SELECT max(length(s)) FROM (SELECT {value} s FROM generate_series(1, {rows}) g) z")
    };
    for value in [
        "repeat('x', 100000) || g",
        "concat_ws(repeat('x', 100000), g, g)",
        "replace(repeat('x', g), 'x', repeat('y', 1000))",
        "regexp_replace(repeat('x', g % 100), 'x', repeat('y', 2000), 'g')",
        "CASE WHEN g > 1 THEN repeat('x', 100000) END",
        "substr(repeat('x', 100000), g)",
        "lpad('', 100000, g::text)",
        "string_agg(md5(g::text), ',') OVER (ORDER BY g)",
        "string_agg(md5(g::text), ',') OVER (ORDER BY g ROWS 5000 PRECEDING)",
        "string_agg(md5(g::text), ',') OVER ()",
    ] {
        let error = client.simple_query(&longest(value, 8192)).await.unwrap_err();
        assert_eq!(code(&error), "53200", "{value}");
        client.simple_query(&longest(value, 10)).await.unwrap();
        assert_within_cap(&cluster, value);
    }
}
