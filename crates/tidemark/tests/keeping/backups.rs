//! `backup` and `restore`, run as an administrator would.

use std::fs;
use std::io::{Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Child, Output};

use nix::sys::signal::Signal;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::RowAccessor;
use tempfile::TempDir;
use tokio_postgres::Client;

use crate::harness::ledger::Ledger;
use crate::harness::load::{files, segments};
use crate::harness::{Cluster, eventually, rows, tidemark};
use crate::sampler::{self, run};

pub fn succeeds(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
pub fn fails_with(output: Output, message: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(message), "{said}");
}

pub fn text(path: &Path) -> &str {
    path.to_str().unwrap()
}

pub async fn refusal(client: &Client, sql: &str) -> Option<String> {
    Some(rows(client, sql).await.err()?.code()?.code().to_owned())
}

pub async fn sample(arguments: &[&str]) -> (Cluster, Client) {
    let cluster = Cluster::start(arguments).await;
    let client = cluster.connect(0).await;
    sampler::create(&client).await;
    sampler::write(&client, 0).await;
    (cluster, client)
}

/// A backup that has its epoch, and has read nothing: it is stuck printing its first line.
struct Paused {
    command: Child,
    output: UnixStream,
    epoch: u64,
}

impl Paused {
    async fn start(cluster: &Cluster, place: &Path) -> Self {
        let (output, mut full) = UnixStream::pair().unwrap();
        full.set_nonblocking(true).unwrap();
        while full.write(&[b' '; 1024]).is_ok() {}
        full.set_nonblocking(false).unwrap();
        let mut command = tidemark();
        command.args(["backup", text(place), "--dir", text(cluster.dir.path())]);
        let command = command.stdout(OwnedFd::from(full)).spawn().unwrap();
        let epoch = eventually("the backup has begun", async || {
            let log = fs::read_to_string(&cluster.nodes[0].log).unwrap();
            log.split_once("a backup has begun epoch=")?.1.split_once('\n')?.0.parse().ok()
        });
        Self { epoch: epoch.await, command, output }
    }

    async fn finish(mut self) {
        let finish = move || {
            self.output.read_to_end(&mut Vec::new()).unwrap();
            assert!(self.command.wait().unwrap().success());
        };
        tokio::task::spawn_blocking(finish).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_under_load_outlasts_the_history_and_a_node_and_fits_other_clusters() {
    let (mut source, client) = sample(&["--nodes", "3"]).await;
    let mut load = Ledger::start(&source).await;
    run(&client, ["ALTER SYSTEM SET epoch_history = '10min'"]).await;
    load.advance(&source, "before the backup").await;
    let place = TempDir::new().unwrap();
    let backup = Paused::start(&source, place.path()).await;
    let past = source.connect(0).await;
    run(&past, [format!("SET read_epoch = {}", backup.epoch)]).await;
    let expected = sampler::contents(&past).await;
    assert!(expected["ledger"].len() >= 12 && expected["events"].len() > 100);

    sampler::write(&client, 1).await;
    let after = ["DROP TABLE latest CASCADE", "ALTER SYSTEM SET epoch_history = '1s'"];
    run(&client, after).await;
    let is_gone =
        async || refusal(&past, "SELECT * FROM places").await.filter(|code| code == "72000");
    eventually("the epoch has left the history", is_gone).await;
    load.advance(&source, "during the backup").await;
    source.kill(&[1]).await;
    backup.finish().await;
    source.restart(1);
    load.finish(&source).await;
    drop(source);

    let sizes: [&[&str]; 2] = [
        &["--nodes", "1", "--regions", "5"],
        &["--nodes", "5", "--regions", "17", "--partitions", "12"],
    ];
    for size in sizes {
        let target = Cluster::start(size).await;
        succeeds(target.command(&["restore", text(place.path())]));
        let client = target.connect(target.nodes.len() - 1).await;
        sampler::assert_same(&sampler::contents(&client).await, &expected);
        sampler::check_roles(|user, password| target.nodes[0].url_for(user, password)).await;
        sampler::check_life(&client, 1).await;
    }
}

#[tokio::test]
async fn narrow_keyed_rows_are_restored_in_groups_that_fit_a_small_node() {
    // A row takes 36 bytes in its epoch, and a group ends with the MiB that takes it past four.
    const MAX_GROUP_ROWS: i64 = (5 << 20) / 36;
    let (size, place) = (["--nodes", "1", "--partitions", "1"], TempDir::new().unwrap());
    let source = Cluster::start(&size).await;
    let statements = [
        "CREATE TABLE meters (id int PRIMARY KEY)",
        "INSERT INTO meters SELECT * FROM generate_series(1, 100000)",
        "INSERT INTO meters SELECT * FROM generate_series(100001, 200000)",
    ];
    run(&source.connect(0).await, statements).await;
    succeeds(source.command(&["backup", text(place.path())]));
    drop(source);

    let mut groups = Vec::new();
    for path in files(&place.path().join("tables"), "parquet") {
        let file = SerializedFileReader::new(fs::File::open(path).unwrap()).unwrap();
        groups.extend(file.metadata().row_groups().iter().map(|group| group.num_rows()));
    }
    assert_eq!(groups.iter().sum::<i64>(), 200_000);
    assert!(groups.iter().all(|rows| *rows <= MAX_GROUP_ROWS), "{groups:?}");

    let target = Cluster::start(&size).await;
    succeeds(target.command(&["restore", text(place.path())]));
    let totals = "SELECT count(*), sum(id) FROM meters";
    assert_eq!(rows(&target.connect(0).await, totals).await.unwrap(), ["200000 20000100000"]);
}

#[tokio::test]
async fn a_partial_or_damaged_backup_is_refused_and_a_restore_can_be_taken_up_again() {
    let (source, client) = sample(&["--nodes", "1"]).await;
    let (place, expected) = (TempDir::new().unwrap(), sampler::contents(&client).await);
    let (folder, manifest) = (text(place.path()), place.path().join("manifest.json"));
    let stranger = ["backup", folder, "--connect", &source.nodes[0].address];
    let stranger = tidemark().args(stranger).env("TIDEMARK_SECRET", "not the cluster's").output();
    fails_with(stranger.unwrap(), "different cluster secrets");
    succeeds(source.command(&["backup", folder]));
    fails_with(source.command(&["restore", folder]), "the cluster is not empty");
    sampler::assert_same(&sampler::contents(&client).await, &expected);

    let mut target = Cluster::start(&["--nodes", "3"]).await;
    fails_with(target.command(&["backup", folder]), "is not empty");
    let check = || tidemark().args(["restore", "--check", folder]).output().unwrap();
    let file = files(&place.path().join("views"), "parquet").into_iter().max().unwrap();
    let (listed, rows) = (fs::read_to_string(&manifest).unwrap(), fs::read(&file).unwrap());
    let mut flipped = rows.clone();
    flipped[rows.len() / 2] ^= 1;
    let damages: [(_, Option<Vec<u8>>, _); 7] = [
        (&manifest, None, "an unfinished one"),
        (&manifest, Some(listed[..listed.len() / 2].into()), "is damaged"),
        (&manifest, Some(listed.replace("events", "evens").into()), "its checksum"),
        (&manifest, Some(listed.replace("\"format\": 6", "\"format\": 7").into()), "version 7"),
        (&file, None, "is missing"),
        (&file, Some(rows[1..].into()), "is damaged"),
        (&file, Some(flipped), "its checksum"),
    ];
    for (path, contents, message) in damages {
        let whole = fs::read(path).unwrap();
        contents.map_or_else(|| fs::remove_file(path), |it| fs::write(path, it)).unwrap();
        fails_with(check(), message);
        fails_with(target.command(&["restore", folder, "--jobs", "1"]), message);
        fs::write(path, whole).unwrap();
    }
    succeeds(check());

    // The last damage was found when most files had been loaded.
    let client = target.connect(0).await;
    for sql in ["SELECT * FROM events", "INSERT INTO places VALUES (9)", "CREATE TABLE t (a int)"] {
        assert_eq!(refusal(&client, sql).await.as_deref(), Some("57P03"), "{sql}");
    }
    fails_with(target.command(&["backup", &format!("{folder}/more")]), "is being restored");
    target.kill(&[0, 1, 2]).await;
    (0..3).for_each(|node| target.restart(node));
    target.await_ready().await;
    succeeds(target.command(&["restore", folder]));
    assert!(succeeds(target.command(&["restore", folder])).contains("nothing is loaded again"));
    let client = target.connect(0).await;
    sampler::assert_same(&sampler::contents(&client).await, &expected);
    sampler::check_life(&client, 1).await;
}

#[tokio::test]
async fn views_forget_expired_rows_only_on_request() {
    let (source, client) = sample(&["--nodes", "1", "--partitions", "2"]).await;
    let (place, mut expected) = (TempDir::new().unwrap(), sampler::contents(&client).await);
    let folder = text(place.path());
    succeeds(source.command(&["backup", folder]));
    for (nodes, partitions) in [("4", "16"), ("3", "1")] {
        let mut target = Cluster::start(&["--nodes", nodes, "--partitions", partitions]).await;
        succeeds(target.command(&["restore", folder]));
        target.stop(Signal::SIGINT);
        target.reopen().await;
        let client = target.connect(0).await;
        sampler::assert_same(&sampler::contents(&client).await, &expected);
        sampler::check_life(&client, 1).await;
    }
    let target = Cluster::start(&["--nodes", "1", "--partitions", "3"]).await;
    succeeds(target.command(&["restore", folder, "--forget-expired"]));
    let live = "SELECT site, count(*), min(n) FROM ticks GROUP BY site ORDER BY site";
    let live = rows(&client, live).await.unwrap();
    assert_ne!(expected.insert("lifetime".into(), live.clone()), Some(live));
    sampler::assert_same(&sampler::contents(&target.connect(0).await).await, &expected);
}

#[tokio::test]
async fn restored_views_know_what_time_has_passed_and_which_rows_are_gone() {
    let source = Cluster::start(&["--nodes", "1"]).await;
    let setup = [
        "CREATE TABLE t (ts timestamptz, n int) WITH (time_column = 'ts', retention = '1 day')",
        "CREATE MATERIALIZED VIEW low AS SELECT min(n) FROM t",
        "CREATE MATERIALIZED VIEW due AS SELECT count(*) FROM t WHERE ts < now()",
        "INSERT INTO t VALUES (now(), 1), ('2020-01-01', 2), (now() + interval '2 s', 3)",
    ];
    let client = source.connect(0).await;
    run(&client, setup).await;
    let place = TempDir::new().unwrap();
    succeeds(source.command(&["backup", text(place.path())]));
    let are_due =
        async || (rows(&client, "SELECT * FROM due").await.unwrap() == ["3"]).then_some(());
    eventually("the last row's time has come", are_due).await;

    let target = Cluster::start(&["--nodes", "1"]).await;
    succeeds(target.command(&["restore", text(place.path())]));
    let client = target.connect(0).await;
    // A small cohort is filled again when a view joins it, unless that would lose something.
    run(&client, ["CREATE MATERIALIZED VIEW live AS SELECT count(*) FROM t"]).await;
    assert_eq!(rows(&client, "SELECT * FROM due, low, live").await.unwrap(), ["3 1 2"]);

    let (again, third) = (TempDir::new().unwrap(), Cluster::start(&["--nodes", "1"]).await);
    succeeds(target.command(&["backup", text(again.path())]));
    succeeds(third.command(&["restore", text(again.path())]));
    // The next minimum is the expired row, of which the backups have only the remains.
    for client in [client, third.connect(0).await] {
        run(&client, ["DELETE FROM t WHERE n = 1"]).await;
        assert_eq!(rows(&client, "SELECT * FROM low").await.unwrap(), ["2"]);
    }
}

#[tokio::test]
async fn of_backups_that_race_for_one_place_one_at_a_time_gets_it_and_only_its_owner_can_read_it() {
    use std::os::unix::fs::PermissionsExt;
    let cluster = Cluster::start(&["--nodes", "1"]).await;
    run(&cluster.connect(0).await, ["CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)"]).await;
    for _ in 0..5 {
        let place = TempDir::new().unwrap();
        let arguments = ["backup", text(place.path()), "--dir", text(cluster.dir.path())];
        let outputs = std::thread::scope(|threads| {
            let backups = [(); 3].map(|()| threads.spawn(|| tidemark().args(arguments).output()));
            backups.map(|backup| backup.join().unwrap().unwrap())
        });
        let refused: Vec<_> = outputs.into_iter().filter(|it| !it.status.success()).collect();
        let restore = |flags: &[&str]| {
            succeeds(tidemark().args(["restore", text(place.path())]).args(flags).output().unwrap())
        };
        assert_eq!(restore(&["--list"]).lines().count(), 3 - refused.len());
        (1..=3 - refused.len())
            .for_each(|it| _ = restore(&["--check", "--number", &it.to_string()]));
        refused
            .into_iter()
            .for_each(|output| fails_with(output, "another backup is being written"));
        let manifest = fs::metadata(place.path().join("manifest.json")).unwrap();
        assert_eq!(manifest.permissions().mode() & 0o077, 0);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_has_the_names_of_exactly_its_writes() {
    let (cluster, place) = (Cluster::start(&["--nodes", "1"]).await, TempDir::new().unwrap());
    let write = async |client: &Client, names: &[&str]| {
        for name in names {
            run(client, [format!("SET write_id = '{name}'; INSERT INTO t VALUES ('{name}')")])
                .await;
        }
    };
    let client = cluster.connect(0).await;
    run(&client, ["CREATE TABLE t (name text)"]).await;
    write(&client, &["p:1", "p:2", "other", "q:01"]).await;
    let backup = Paused::start(&cluster, place.path()).await;
    write(&client, &["p:3", "later"]).await;
    backup.finish().await;

    let restored = Cluster::start(&["--nodes", "1", "--regions", "5"]).await;
    succeeds(restored.command(&["restore", text(place.path())]));
    let client = restored.connect(0).await;
    let all = ["later", "other", "p:1", "p:2", "p:3", "q:01"];
    write(&client, &all).await;
    assert_eq!(rows(&client, "SELECT name FROM t ORDER BY name").await.unwrap(), all);
}

/// How many microseconds a producer's names have left, by a new backup.
fn time_left(cluster: &Cluster, producer: &str) -> u64 {
    let place = TempDir::new().unwrap();
    succeeds(cluster.command(&["backup", text(place.path())]));
    let open = |path| SerializedFileReader::new(fs::File::open(path).unwrap()).unwrap();
    let names = files(&place.path().join("names"), "parquet").into_iter().flat_map(open);
    let own = names.map(Result::unwrap).filter(|row| row.get_string(0).unwrap() == producer);
    own.map(|row| row.get_ulong(4).unwrap()).min().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_saved_name_follows_a_raised_retention_and_loses_no_time_in_a_restore() {
    const DAY_US: u64 = 86_400_000_000;
    let (cluster, place) = (Cluster::start(&["--nodes", "1"]).await, TempDir::new().unwrap());
    let client = cluster.connect(0).await;
    run(&client, ["CREATE TABLE t (n int)", "SET write_id = 'p:1'; INSERT INTO t VALUES (1)"])
        .await;
    run(&client, ["ALTER SYSTEM SET write_id_retention = '10 days'"]).await;
    assert!(time_left(&cluster, "p") >= 10 * DAY_US);
    run(&client, ["ALTER SYSTEM SET write_id_retention = '1 day'"]).await;
    assert!((DAY_US..2 * DAY_US).contains(&time_left(&cluster, "p")));
    succeeds(cluster.command(&["backup", text(place.path())]));

    // No two restores take the same time, to the microsecond.
    let restore = async || {
        let restored = Cluster::start(&["--nodes", "1", "--regions", "1"]).await;
        succeeds(restored.command(&["restore", text(place.path())]));
        time_left(&restored, "p")
    };
    let left = restore().await;
    assert!(left >= DAY_US);
    assert_eq!(restore().await, left);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_saved_name_follows_whichever_of_two_racing_retentions_stays() {
    let cluster = Cluster::start(&["--nodes", "1", "--regions", "1"]).await;
    let [one, other] = [cluster.connect(0).await, cluster.connect(0).await];
    run(&one, ["CREATE TABLE t (n int)", "SET write_id = 'p:1'; INSERT INTO t VALUES (1)"]).await;
    let set = |days| [format!("ALTER SYSTEM SET write_id_retention = '{days} days'")];
    for _ in 0..6 {
        run(&one, set(10)).await;
        tokio::join!(run(&one, set(2)), run(&other, set(5)));
        let shown = rows(&one, "SHOW write_id_retention").await.unwrap().remove(0);
        let days: u64 = shown[..1].parse().unwrap();
        assert!(time_left(&cluster, "p") >= days * 86_400_000_000, "{days}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_blocks_view_that_has_no_state_in_a_backup_gets_the_blocks_expired_rows_and_no_others() {
    let (cluster, place) = (Cluster::start(&["--nodes", "1"]).await, TempDir::new().unwrap());
    let client = cluster.connect(0).await;
    let before = [
        "CREATE TABLE big (ts timestamptz, n int) WITH (time_column = 'ts', retention = '1 day')",
        "CREATE MATERIALIZED VIEW holding AS SELECT count(*) FROM big",
        "ALTER MATERIALIZED VIEW holding SUSPEND",
        "INSERT INTO big SELECT now(), g FROM generate_series(1, 600000) AS g",
        "INSERT INTO big VALUES ('2000-01-01', -1)",
    ];
    run(&client, before).await;
    let block = "SET write_id = 'p:1'; BEGIN; INSERT INTO big VALUES ('2000-01-01', 0);
        CREATE MATERIALIZED VIEW copied WITH (state_limit = '64KiB') AS SELECT * FROM big; COMMIT";
    assert_eq!(refusal(&client, block).await.as_deref(), Some("40003"));
    succeeds(cluster.command(&["backup", text(place.path())]));

    let restored = Cluster::start(&["--nodes", "1", "--regions", "2"]).await;
    succeeds(restored.command(&["restore", text(place.path())]));
    let client = restored.connect(0).await;
    run(&client, ["CREATE OR REPLACE MATERIALIZED VIEW copied AS SELECT * FROM big"]).await;
    assert_eq!(rows(&client, "SELECT count(*), min(n) FROM copied").await.unwrap(), ["600001 0"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_name_ends_with_its_last_table_though_a_restore_came_between_the_drops() {
    let (cluster, place) = (Cluster::start(&["--nodes", "1"]).await, TempDir::new().unwrap());
    let tables = ["a", "b", "c"].map(|name| format!("CREATE TABLE {name} (n int)"));
    let both = "SET write_id = 'p:1'; INSERT INTO a VALUES (1); INSERT INTO b VALUES (1)";
    let client = cluster.connect(0).await;
    run(&client, tables).await;
    run(&client, [both, "DROP TABLE a"]).await;
    succeeds(cluster.command(&["backup", text(place.path())]));

    let restored = Cluster::start(&["--nodes", "1"]).await;
    succeeds(restored.command(&["restore", text(place.path())]));
    let client = restored.connect(0).await;
    let reuse = "SET write_id = 'p:1'; INSERT INTO c VALUES (7)";
    assert_eq!(refusal(&client, reuse).await.as_deref(), Some("55000"));
    run(&client, ["DROP TABLE b", reuse]).await;
    assert_eq!(rows(&client, "SELECT n FROM c").await.unwrap(), ["7"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_begins_again_once_every_replica_has_restarted() {
    let ((mut source, client), place) = (sample(&["--nodes", "1"]).await, TempDir::new().unwrap());
    let backup = Paused::start(&source, place.path()).await;
    sampler::write(&client, 1).await;
    let expected = sampler::contents(&client).await;
    source.kill(&[0]).await;
    source.restart(0);
    source.await_ready().await;
    backup.finish().await;
    let target = Cluster::start(&["--nodes", "1"]).await;
    succeeds(target.command(&["restore", text(place.path())]));
    sampler::assert_same(&sampler::contents(&target.connect(0).await).await, &expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_begins_again_once_every_replica_has_moved() {
    let source = Cluster::start(&["--nodes", "6", "--regions", "1", "--partitions", "1"]).await;
    let (client, place) = (source.connect(0).await, TempDir::new().unwrap());
    let fill = "INSERT INTO t SELECT 2 FROM generate_series(1, 3000000)";
    run(&client, ["CREATE TABLE t (n int)", fill, "FLUSH"]).await;
    let holders = || Vec::from_iter((0..6).filter(|n| !segments(&source.nodes[*n].dir).is_empty()));
    let old = eventually("each replica has a segment", async || {
        Some(holders()).filter(|holders| holders.len() == 3)
    });
    let old = old.await;
    let backup = Paused::start(&source, place.path()).await;
    let client = source.connect((0..6).find(|n| !old.contains(n)).unwrap()).await;
    for node in old.iter().map(|n| source.nodes[*n].id) {
        client.batch_execute(&format!("ALTER SYSTEM REMOVE NODE {node}")).await.unwrap();
    }
    let have_moved = async || holders().iter().all(|n| !old.contains(n)).then_some(());
    eventually("the replicas have moved", have_moved).await;
    backup.finish().await;
    let target = Cluster::start(&["--nodes", "1"]).await;
    succeeds(target.command(&["restore", text(place.path())]));
    assert_eq!(rows(&target.connect(0).await, "SELECT sum(n) FROM t").await.unwrap(), ["6000000"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_that_fails_on_a_dead_node_succeeds_once_that_is_removed() {
    let (source, client) = sample(&["--nodes", "1", "--partitions", "6"]).await;
    let (place, expected) = (TempDir::new().unwrap(), sampler::contents(&client).await);
    succeeds(source.command(&["backup", text(place.path())]));
    let mut target = Cluster::start(&["--nodes", "4", "--partitions", "2"]).await;
    target.kill(&[3]).await;
    fails_with(target.command(&["restore", text(place.path())]), "start or remove node 4");
    let client = target.connect(0).await;
    run(&client, ["ALTER SYSTEM REMOVE NODE 4"]).await;
    let has_left =
        async || (rows(&client, "SELECT 1 FROM system.nodes").await.ok()?.len() == 3).then_some(());
    eventually("the node has left", has_left).await;
    succeeds(target.command(&["restore", text(place.path())]));
    sampler::assert_same(&sampler::contents(&client).await, &expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_value_of_view_state_that_passes_a_message_is_backed_up_and_restored() {
    let size = ["--nodes", "1", "--partitions", "2", "--regions", "2", "--memory", "4GiB"];
    let (source, place) = (Cluster::start(&size).await, TempDir::new().unwrap());
    let (client, mut random) = (source.connect(0).await, fastrand::Rng::with_seed(1));
    let view = "CREATE MATERIALIZED VIEW v AS SELECT * FROM t ORDER BY n DESC LIMIT 100";
    run(&client, ["CREATE TABLE t (n int, wave text)", view]).await;
    for n in 0..100 {
        let wave = String::from_iter((0..1_000_000).map(|_| random.alphanumeric()));
        client.execute("INSERT INTO t VALUES ($1, $2)", &[&n, &wave]).await.unwrap();
    }
    succeeds(source.command(&["backup", text(place.path())]));
    let (target, digests) = (Cluster::start(&size).await, "SELECT n, md5(wave) FROM v ORDER BY n");
    succeeds(target.command(&["restore", text(place.path())]));
    let restored = rows(&target.connect(0).await, digests).await.unwrap();
    assert_eq!((restored.len(), restored), (100, rows(&client, digests).await.unwrap()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_summary_of_expired_rows_outlasts_a_split_of_partitions() {
    let flags = ["--nodes", "1", "--partitions", "3"];
    let (old, new) = (Cluster::start(&flags).await, Cluster::start(&flags).await);
    let client = old.connect(0).await;
    for sql in [
        "CREATE TABLE t (ts timestamptz, n int) WITH (time_column = 'ts', retention = '1 day')",
        "CREATE MATERIALIZED VIEW top AS SELECT n FROM t ORDER BY n DESC LIMIT 2",
        "INSERT INTO t VALUES ('2001-01-01', 1), ('2001-01-01', 2), (now(), 3), (now(), 4)",
    ] {
        client.batch_execute(sql).await.unwrap();
    }
    let backup = old.dir.path().join("backup");
    for (verb, cluster) in [("backup", &old), ("restore", &new)] {
        let arguments = [verb, text(&backup), "--dir", text(cluster.dir.path())];
        succeeds(tidemark().args(arguments).output().unwrap());
    }
    let client = new.connect(0).await;
    for sql in ["ALTER SYSTEM SET partitions = 6", "DELETE FROM t"] {
        client.batch_execute(sql).await.unwrap();
    }
    assert_eq!(rows(&client, "TABLE top ORDER BY n").await.unwrap(), ["1", "2"]);
}
