//! Stored format 1 and peer protocol 1: what release 0.1.0 wrote must open whole, and what a later
//! release writes or says must be refused.
//!
//! `format-1.tar.zst` has three nodes' folders, a backup and the answers that both gave. If a test of
//! it fails, users' data would not open either, so the change is wrong and the archive is not.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::Duration;

use nix::sys::signal::Signal;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_postgres::Client;

use crate::backups::{fails_with, succeeds};
use crate::harness::load::files;
use crate::harness::{Cluster, Process, connect, eventually, rows, tidemark};
use crate::sampler::{self, Contents, run};

const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/keeping/format-1.tar.zst");
/// A node's id belongs to its address, so these never change. They are on loopback, but not on the
/// address that other programs use.
const HOSTS: [&str; 3] = ["127.84.77.1", "127.84.77.2", "127.84.77.3"];
const PEER_PORT: u16 = 17433;
const SQL_PORT: u16 = 15433;
const SECRET: &str = "the secret of a test's cluster";
const PASSWORD: &str = "test";
const NAMED_WRITE: [&str; 2] =
    ["SET write_id = 'loader:1'", "INSERT INTO events (id, site) VALUES (-100, 1)"];
/// Its segment expires, which leaves only a summary of its extremes.
const EXPIRED: [&str; 3] = [
    "CREATE TABLE stale (ts timestamptz, n int) WITH (time_column = 'ts', retention = '1 day')",
    "CREATE MATERIALIZED VIEW stalest AS SELECT min(n) FROM stale",
    "INSERT INTO stale VALUES ('2020-01-01', 5), ('2020-01-01', 6)",
];
const EXPIRY_TIME: Duration = Duration::from_secs(20);
const ROUNDS: i64 = 2;

/// Three nodes at the fixed addresses.
struct Nodes {
    processes: Vec<Process>,
    _addresses: File,
}

fn with_secret(command: &str) -> Command {
    let mut tidemark = tidemark();
    tidemark.arg(command).env("TIDEMARK_SECRET", SECRET);
    tidemark
}

fn node(dir: &Path, host: &str, join: &str) -> Command {
    let mut node = with_secret("node");
    node.env("TIDEMARK_PASSWORD", PASSWORD);
    node.arg("--dir").arg(dir).args(["--memory", "512MiB", "--join", join]);
    for (flag, port) in [("listen", PEER_PORT), ("sql", SQL_PORT), ("http", 0), ("flight", 0)] {
        let port = if HOSTS.contains(&host) { port } else { 0 };
        node.arg(format!("--{flag}={host}:{port}"));
    }
    node
}

fn url(login: &str, host: &str) -> String {
    format!("postgresql://{login}@{host}:{SQL_PORT}/tidemark")
}

impl Nodes {
    fn start(dir: &Path) -> Self {
        let addresses = File::create("/tmp/tidemark-format-test.lock").unwrap();
        addresses.lock().unwrap();
        let join = HOSTS.map(|host| format!("{host}:{PEER_PORT}")).join(",");
        let start = |host| {
            let log = dir.join(format!("{host}.log"));
            Process::spawn(&mut node(&dir.join(host), host, &join), &log)
        };
        Self { processes: HOSTS.map(start).into(), _addresses: addresses }
    }

    fn command(&self, command: &str, arguments: &[&str]) -> Output {
        let connect = format!("--connect={}:{PEER_PORT}", HOSTS[0]);
        with_secret(command).arg(connect).args(arguments).output().unwrap()
    }

    async fn connect(&self, host: &str) -> Client {
        let up =
            || String::from_utf8_lossy(&self.command("status", &[]).stdout).matches(" up ").count();
        eventually("every node has caught up", async || (up() == HOSTS.len()).then_some(())).await;
        let url = url(&format!("tidemark:{PASSWORD}"), host);
        eventually("the node takes clients", async || connect(&url).await.ok()).await
    }
}

fn unpack() -> (TempDir, Contents) {
    let (dir, archive) = (TempDir::new().unwrap(), File::open(ARCHIVE).unwrap());
    tar::Archive::new(zstd::Decoder::new(archive).unwrap()).unpack(&dir).unwrap();
    let answers = fs::read(dir.path().join("answers.json")).unwrap();
    (dir, serde_json::from_slice(&answers).unwrap())
}

/// Whether a node has a checkpoint of every group, with segments and view state on disk.
fn has_checkpoints(node: &Path) -> bool {
    let groups = || node.join("replicas").read_dir().unwrap().map(|group| group.unwrap().path());
    let has_files = |group: PathBuf| files(&group, "parquet").len() + files(&group, "runs").len();
    node.join("meta").exists() && groups().map(has_files).all(|files| files > 0)
}

#[tokio::test]
#[ignore = "it replaces the archive, which is only for a format that has not been released"]
async fn write_the_archive() {
    let dir = TempDir::new().unwrap();
    let mut nodes = Nodes::start(dir.path());
    succeeds(nodes.command("init", &["--nodes=3", "--regions=2", "--partitions=2"]));
    let client = nodes.connect(HOSTS[0]).await;
    let settings = ["compaction_delay = '1s'", "epoch_history = '1s'"];
    run(&client, settings.map(|setting| format!("ALTER SYSTEM SET {setting}"))).await;
    sampler::create(&client).await;
    sampler::write(&client, 0).await;
    run(&client, EXPIRED.into_iter().chain(NAMED_WRITE)).await;
    while !HOSTS.iter().all(|host| has_checkpoints(&dir.path().join(host))) {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    tokio::time::sleep(EXPIRY_TIME).await;
    // This round is only in the log.
    sampler::write(&client, ROUNDS - 1).await;
    sampler::check_views(&client).await;
    let answers = serde_json::to_vec_pretty(&sampler::contents(&client).await).unwrap();
    fs::write(dir.path().join("answers.json"), answers).unwrap();
    succeeds(nodes.command("backup", &[dir.path().join("backup").to_str().unwrap()]));
    nodes.processes.iter_mut().for_each(|node| _ = node.stop(Signal::SIGKILL));

    let compressed = zstd::Encoder::new(File::create(ARCHIVE).unwrap(), 19).unwrap();
    let mut archive = tar::Builder::new(compressed.auto_finish());
    archive.mode(tar::HeaderMode::Deterministic);
    HOSTS.iter().for_each(|host| fs::remove_file(dir.path().join(format!("{host}.log"))).unwrap());
    archive.append_dir_all(".", &dir).and_then(|()| archive.finish()).unwrap();
}

#[tokio::test]
async fn a_cluster_of_format_1_opens_whole_and_goes_on() {
    let (dir, answers) = unpack();
    let nodes = Nodes::start(dir.path());
    run(&nodes.connect(HOSTS[0]).await, NAMED_WRITE.into_iter().chain(["FLUSH"])).await;
    for host in HOSTS {
        sampler::assert_same(&sampler::contents(&nodes.connect(host).await).await, &answers);
    }
    sampler::check_roles(|user, password| url(&format!("{user}:{password}"), HOSTS[0])).await;
    let client = nodes.connect(HOSTS[0]).await;
    sampler::check_life(&client, ROUNDS).await;
    run(&client, ["INSERT INTO stale VALUES (now(), 1)", "FLUSH", "DELETE FROM stale"]).await;
    assert_eq!(rows(&client, "SELECT * FROM stalest").await.unwrap(), ["5"]);
    // A replica that cannot read its own files would have been made again from another.
    for host in HOSTS {
        let log = fs::read_to_string(dir.path().join(format!("{host}.log"))).unwrap();
        assert!(!log.contains("damaged") && !log.contains("ERROR"), "{log}");
    }
}

#[tokio::test]
async fn a_backup_of_format_1_is_restored_whole_and_goes_on() {
    let (dir, answers) = unpack();
    let cluster = Cluster::start(&["--nodes", "1", "--partitions", "2"]).await;
    succeeds(cluster.command(&["restore", dir.path().join("backup").to_str().unwrap()]));
    let client = cluster.connect(0).await;
    sampler::assert_same(&sampler::contents(&client).await, &answers);
    sampler::check_roles(|user, password| cluster.nodes[0].url_for(user, password)).await;
    sampler::check_life(&client, ROUNDS).await;
}

/// Everything in a folder, with the contents of the files.
fn tree(path: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let inside = path.read_dir().into_iter().flatten().flat_map(|it| tree(&it.unwrap().path()));
    inside.chain([(path.to_owned(), fs::read(path).ok())]).collect()
}

#[test]
fn a_folder_of_a_later_format_is_refused_and_left_as_it_is() {
    let (dir, _) = unpack();
    let folder = dir.path().join(HOSTS[0]);
    let mut later = b"whatever a later release keeps\x03".to_vec();
    later.extend(crc32fast::hash(&later).to_le_bytes());
    fs::write(folder.join("identity"), &later).unwrap();
    fs::write(dir.path().join("layout"), &later).unwrap();
    // This release would take such a log for a damaged one, and set it aside.
    files(&folder, "raftlog").iter().for_each(|file| fs::write(file, [2; 4096]).unwrap());
    fs::write(folder.join("scratch/kept"), "").unwrap();
    let (before, mut up) = (tree(dir.path()), tidemark());
    up.args(["up", "--port", "0", "--dir"]).arg(dir.path());
    for mut command in [node(&folder, "127.0.0.1", &format!("{}:{PEER_PORT}", HOSTS[0])), up] {
        let refused = command.output().unwrap();
        fails_with(refused, "has format version 3, and this release reads versions 1 to 2");
        assert!(tree(dir.path()) == before);
    }
}

/// An empty frame of a handshake in protocol version 3.
fn later_frame() -> Vec<u8> {
    let mut header = [&[3], &[0; 19][..]].concat();
    header.extend(crc32fast::hash(&header).to_le_bytes());
    header
}

#[tokio::test]
async fn a_peer_of_a_later_protocol_is_refused_and_told_why() {
    let refusal = "the peer speaks protocol version 3, and this release speaks version 2";
    let logs = async |log: &Path| {
        let has_refusal = async || fs::read_to_string(log).ok()?.contains(refusal).then_some(());
        eventually("the node says why", has_refusal).await
    };
    let cluster = Cluster::start(&["--nodes", "1"]).await;
    let (mut later, mut reply) =
        (TcpStream::connect(&cluster.nodes[0].address).await.unwrap(), Vec::new());
    later.write_all(&later_frame()).await.unwrap();
    later.read_to_end(&mut reply).await.unwrap();
    assert_eq!(reply.first(), Some(&2), "the reply names the node's own version");
    logs(&cluster.nodes[0].log).await;
    let nodes = rows(&cluster.connect(0).await, "SELECT count(*) FROM system.nodes").await;
    assert_eq!(nodes.unwrap(), ["1"]);

    let seed = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (dir, address) = (TempDir::new().unwrap(), seed.local_addr().unwrap().to_string());
    tokio::spawn(async move {
        while let Ok((mut dialer, _)) = seed.accept().await {
            let _ = dialer.write_all(&later_frame()).await;
            let _ = dialer.read_to_end(&mut Vec::new()).await;
        }
    });
    let (folder, log) = (dir.path().join("node"), dir.path().join("log"));
    let _newcomer = Process::spawn(&mut node(&folder, "127.0.0.1", &address), &log);
    logs(&log).await;
    assert!(!folder.join("identity").exists());
}
