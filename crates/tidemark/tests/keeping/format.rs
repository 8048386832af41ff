//! The stored format and the peer protocol: what release 0.1.0 wrote must open whole, and what a later
//! release writes or says must be refused.
//!
//! `format-1.tar.zst` has three nodes' folders, a backup and the answers that both gave. If a test of
//! it fails, users' data would not open either, so the change is wrong and the archive is not.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use tempfile::TempDir;
use tidemark_base::codec::FORMAT_VERSION;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::archive::{
    HOSTS, Nodes, PEER_PORT, assert_undamaged, await_checkpoints, await_upgrade, node, pack,
    restored, unpack, url,
};
use crate::backups::fails_with;
use crate::harness::load::files;
use crate::harness::{Cluster, Process, eventually, rows, tidemark};
use crate::sampler::{self, Contents, run};

const LATER: u8 = FORMAT_VERSION + 1;
const ARCHIVE: &str = "format-1.tar.zst";
const NAMED_WRITE: [&str; 1] =
    ["SET write_id = 'loader:1'; INSERT INTO events (id, site) VALUES (-100, 1)"];
/// Its segment expires, which leaves only a summary of its extremes.
const EXPIRED: [&str; 3] = [
    "CREATE TABLE stale (ts timestamptz, n int) WITH (time_column = 'ts', retention = '1 day')",
    "CREATE MATERIALIZED VIEW stalest AS SELECT min(n) FROM stale",
    "INSERT INTO stale VALUES ('2020-01-01', 5), ('2020-01-01', 6)",
];
const ROUNDS: i64 = 2;

#[tokio::test]
#[ignore = "it replaces the archive, which is only for a format that has not been released"]
async fn write_the_archive() {
    let dir = TempDir::new().unwrap();
    let mut nodes = Nodes::found(dir.path()).await;
    let client = nodes.connect(HOSTS[0]).await;
    sampler::create(&client).await;
    sampler::write(&client, 0).await;
    run(&client, EXPIRED.into_iter().chain(NAMED_WRITE)).await;
    await_checkpoints(dir.path()).await;
    // This round is only in the log.
    sampler::write(&client, ROUNDS - 1).await;
    sampler::check_views(&client).await;
    let answers = serde_json::to_vec_pretty(&sampler::contents(&client).await).unwrap();
    fs::write(dir.path().join("answers.json"), answers).unwrap();
    nodes.back_up(dir.path());
    nodes.kill();
    pack(dir.path(), ARCHIVE);
}

#[tokio::test]
async fn a_cluster_of_format_1_opens_whole_and_goes_on() {
    let (dir, answers) = unpack::<Contents>(ARCHIVE);
    let nodes = Nodes::start(dir.path());
    run(&nodes.connect(HOSTS[0]).await, NAMED_WRITE).await;
    await_upgrade(&nodes.connect(HOSTS[0]).await, |_| false).await;
    for host in HOSTS {
        sampler::assert_same(&sampler::contents(&nodes.connect(host).await).await, &answers);
    }
    sampler::check_roles(|user, password| url(&format!("{user}:{password}"), HOSTS[0])).await;
    let client = nodes.connect(HOSTS[0]).await;
    sampler::check_life(&client, ROUNDS).await;
    run(&client, ["INSERT INTO stale VALUES (now(), 1)", "FLUSH", "DELETE FROM stale"]).await;
    assert_eq!(rows(&client, "SELECT * FROM stalest").await.unwrap(), ["5"]);
    sampler::check_split(&client, ROUNDS).await;
    assert_undamaged(dir.path());
}

#[tokio::test]
async fn a_backup_of_format_1_is_restored_whole_and_goes_on() {
    let (cluster, answers) = restored(ARCHIVE).await;
    let client = cluster.connect(0).await;
    await_upgrade(&client, |_| false).await;
    sampler::assert_same(&sampler::contents(&client).await, &answers);
    sampler::check_life(&client, ROUNDS).await;
    sampler::check_roles(|user, password| cluster.nodes[0].url_for(user, password)).await;
}

/// Everything in a folder, with the contents of the files.
fn tree(path: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let inside = path.read_dir().into_iter().flatten().flat_map(|it| tree(&it.unwrap().path()));
    inside.chain([(path.to_owned(), fs::read(path).ok())]).collect()
}

#[test]
fn a_folder_of_a_later_format_is_refused_and_left_as_it_is() {
    let (dir, _) = unpack::<Contents>(ARCHIVE);
    let folder = dir.path().join(HOSTS[0]);
    let mut later = [&b"whatever a later release keeps"[..], &[LATER]].concat();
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
        fails_with(
            refused,
            &format!(
                "has format version {LATER}, and this release reads versions 1 to {FORMAT_VERSION}"
            ),
        );
        assert!(tree(dir.path()) == before);
    }
}

/// An empty frame of a handshake in the next version of the protocol.
fn later_frame() -> Vec<u8> {
    let mut header = [&[LATER], &[0; 19][..]].concat();
    header.extend(crc32fast::hash(&header).to_le_bytes());
    header
}

#[tokio::test]
async fn a_peer_of_a_later_protocol_is_refused_and_told_why() {
    let refusal = &format!(
        "the peer speaks protocol version {LATER}, and this release speaks version {FORMAT_VERSION}"
    );
    let logs = async |log: &Path| {
        let has_refusal = async || fs::read_to_string(log).ok()?.contains(refusal).then_some(());
        eventually("the node says why", has_refusal).await
    };
    let cluster = Cluster::start(&["--nodes", "1"]).await;
    let (mut later, mut reply) =
        (TcpStream::connect(&cluster.nodes[0].address).await.unwrap(), Vec::new());
    later.write_all(&later_frame()).await.unwrap();
    later.read_to_end(&mut reply).await.unwrap();
    assert_eq!(reply.first(), Some(&FORMAT_VERSION), "the reply names the node's own version");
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
