//! Several backups in one place, and restoring one table.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;
use std::time::SystemTime;

use nix::sys::signal::Signal;
use tempfile::TempDir;

use crate::backups::{fails_with, refusal, sample, succeeds, text};
use crate::harness::load::segments;
use crate::harness::{Cluster, eventually, rows};
use crate::sampler::{self, run};

const SMALL: [&str; 6] = ["--nodes", "1", "--regions", "1", "--partitions", "1"];

fn bytes_in(place: &Path) -> u64 {
    segments(place).iter().map(|file| file.metadata().unwrap().len()).sum()
}

/// Returns how many bytes the place has gained.
fn back_up(cluster: &Cluster, place: &TempDir) -> u64 {
    let before = bytes_in(place.path());
    succeeds(cluster.command(&["backup", text(place.path())]));
    bytes_in(place.path()) - before
}

async fn restored(place: &TempDir, number: usize) -> Cluster {
    let cluster = Cluster::start(&["--nodes", "1", "--regions", "2"]).await;
    succeeds(cluster.command(&["restore", text(place.path()), "--number", &number.to_string()]));
    cluster
}

#[tokio::test]
async fn each_backup_of_a_place_is_restored_by_itself_when_the_others_have_gone() {
    let ((source, client), place) = (sample(&["--nodes", "3"]).await, TempDir::new().unwrap());
    let (folder, mut expected) = (text(place.path()), Vec::new());
    for round in 0..3 {
        if round > 0 {
            sampler::write(&client, round).await;
        }
        expected.push(sampler::contents(&client).await);
        back_up(&source, &place);
    }
    // What a backup leaves that was killed long ago.
    let left = place.path().join("backup-0004-00000000/views/state-0-0000.parquet");
    fs::create_dir_all(left.parent().unwrap()).unwrap();
    fs::write(&left, "half").unwrap();
    let claim = File::create(place.path().join("unfinished-0")).unwrap();
    fails_with(source.command(&["backup", folder]), "another backup is being written");
    claim.set_modified(SystemTime::UNIX_EPOCH).unwrap();
    succeeds(source.command(&["backup", folder, "--keep", "3"]));
    assert!(!left.exists());
    fails_with(source.command(&["restore", folder, "--number", "1"]), "no backup 1, but 2, 3, 4");
    for (number, expected) in [(2, &expected[1]), (4, &expected[2])] {
        let target = restored(&place, number).await;
        sampler::assert_same(&sampler::contents(&target.connect(0).await).await, expected);
    }
    succeeds(source.command(&["backup", folder, "--full", "--keep", "1"]));
    assert_eq!(place.path().read_dir().unwrap().count(), 1);
    succeeds(source.command(&["restore", folder, "--check"]));
}

#[tokio::test]
async fn a_later_backup_is_whole_whichever_file_of_the_earlier_one_is_damaged() {
    let (source, place) = (Cluster::start(&SMALL).await, TempDir::new().unwrap());
    let setup = "CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE k (n int PRIMARY KEY);
        INSERT INTO k VALUES (2); CREATE MATERIALIZED VIEW v AS SELECT sum(n + 2) FROM t";
    run(&source.connect(0).await, setup.split(';')).await;
    let folder = text(place.path());
    back_up(&source, &place);
    for file in segments(place.path()).into_iter().map(Some).chain([None]) {
        let folders = place.path().read_dir().unwrap();
        let mut manifests = folders.map(|it| it.unwrap().path().join("manifest.json"));
        let file = file.or_else(|| manifests.find(|it| it.exists())).unwrap();
        // An earlier round may have replaced it.
        let Ok(mut bytes) = fs::read(&file) else { continue };
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        fs::write(&file, bytes).unwrap();
        succeeds(source.command(&["backup", folder, "--keep", "1"]));
        succeeds(source.command(&["restore", folder, "--check"]));
        assert!(!file.exists(), "{file:?}");
    }
    let target = Cluster::start(&SMALL).await;
    succeeds(target.command(&["restore", folder]));
    let all = rows(&target.connect(0).await, "TABLE t; TABLE k; TABLE v").await.unwrap();
    assert_eq!(all, ["1", "2", "3"]);
}

#[tokio::test]
async fn a_place_with_another_programs_manifest_is_left_as_it_is() {
    let (source, place) = (Cluster::start(&SMALL).await, TempDir::new().unwrap());
    let files = ["manifest.json", "tables/bills/1.parquet", "backup-2026-01/tables/1.parquet"];
    let files = files.map(|name| place.path().join(name));
    for contents in ["{\"entries\": []}", "{\"format\": 4}", ""] {
        for file in &files {
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, contents).unwrap();
        }
        fails_with(source.command(&["backup", text(place.path()), "--keep", "1"]), "is not empty");
        assert!(files.iter().all(|file| file.exists()));
    }
}

#[tokio::test]
async fn a_killed_backups_files_go_before_the_next_needs_their_room() {
    let (source, place) = (Cluster::start(&SMALL).await, TempDir::new().unwrap());
    back_up(&source, &place);
    let left = place.path().join("backup-0002-00000000/views/state-0-0000.parquet");
    fs::create_dir_all(left.parent().unwrap()).unwrap();
    fs::write(&left, "half").unwrap();
    // This one fails before it writes a file.
    let other = Cluster::start(&SMALL).await;
    fails_with(other.command(&["backup", text(place.path())]), "another cluster");
    assert!(!left.exists());
    succeeds(source.command(&["restore", text(place.path()), "--check"]));
}

#[tokio::test]
async fn a_manifest_that_arrives_late_hides_no_later_backup() {
    let (source, place) = (Cluster::start(&SMALL).await, TempDir::new().unwrap());
    let folder = text(place.path());
    back_up(&source, &place);
    back_up(&source, &place);
    let mut entries = place.path().read_dir().unwrap().map(|it| it.unwrap().path());
    let killed = entries.find(|it| it.join("manifest.json").exists()).unwrap();
    let manifest = fs::read(killed.join("manifest.json")).unwrap();
    fs::remove_dir_all(killed).unwrap();
    run(&source.connect(0).await, ["CREATE TABLE t AS SELECT 1 AS n"]).await;
    back_up(&source, &place);
    for late in ["backup-0002-00000000", "backup-0002-ffffffff"].map(|it| place.path().join(it)) {
        fs::create_dir(&late).unwrap();
        fs::write(late.join("manifest.json"), &manifest).unwrap();
        succeeds(source.command(&["backup", folder, "--full"]));
    }
    let target = restored(&place, 2).await;
    assert_eq!(rows(&target.connect(0).await, "TABLE t").await.unwrap(), ["1"]);
}

#[tokio::test]
async fn a_backup_writes_only_what_has_changed_though_the_rows_have_gone_cold() {
    let (source, [place, store]) =
        (Cluster::start(&SMALL).await, [(); 2].map(|()| TempDir::new().unwrap()));
    let client = source.connect(0).await;
    let insert = |table, first: u32, last: u32| {
        format!(
            "INSERT INTO {table} SELECT n, random() * 1e9 FROM generate_series({first}, {last}) n"
        )
    };
    let tables = [
        "CREATE TABLE t (n int, v int)",
        "ALTER TABLE t SET (cold_after = '1 second')",
        "CREATE TABLE k (n int PRIMARY KEY, v int)",
    ];
    run(&client, tables).await;
    run(&client, (0..4).map(|part| insert("k", part * 100_000 + 1, (part + 1) * 100_000))).await;
    let keyed_bytes = back_up(&source, &place);
    run(&client, [insert("k", 0, 0)]).await;
    assert!(back_up(&source, &place) < keyed_bytes / 2);

    run(&client, [insert("t", 1, 200_000)]).await;
    let stream_bytes = back_up(&source, &place);
    run(&client, [insert("t", 200_001, 202_000)]).await;
    assert!(back_up(&source, &place) < stream_bytes / 50);
    run(&client, [format!("ALTER SYSTEM SET cold_store = 'file://{}'", text(store.path()))]).await;
    let cold = "SELECT sum(row_count) FROM system.cold_objects";
    let is_cold = async || (rows(&client, cold).await.unwrap() == ["202000"]).then_some(());
    eventually("the rows are cold", is_cold).await;
    run(&client, ["UPDATE t SET v = 0 WHERE n = 201000"]).await;
    assert!(back_up(&source, &place) < stream_bytes / 50);

    let totals = "SELECT count(*), sum(v) FROM t; SELECT count(*), sum(v) FROM k";
    let target = restored(&place, 5).await;
    assert_eq!(
        rows(&target.connect(0).await, totals).await.unwrap(),
        rows(&client, totals).await.unwrap()
    );
}

#[tokio::test]
async fn a_cluster_that_has_gone_back_to_an_older_copy_trusts_no_later_backup() {
    let (mut source, [place, copy]) =
        (Cluster::start(&SMALL).await, [(); 2].map(|()| TempDir::new().unwrap()));
    run(&source.connect(0).await, ["CREATE TABLE t (n int)", "CREATE TABLE other (n int)"]).await;
    let (folder, copy) = (source.nodes[0].dir.clone(), copy.path().join("node"));
    source.stop(Signal::SIGTERM);
    assert!(Command::new("cp").arg("-a").args([&folder, &copy]).status().unwrap().success());
    source.reopen().await;
    run(&source.connect(0).await, ["INSERT INTO other VALUES (0)"; 20]).await;
    run(&source.connect(0).await, ["INSERT INTO t VALUES (1)"]).await;
    back_up(&source, &place);

    source.stop(Signal::SIGTERM);
    fs::remove_dir_all(&folder).unwrap();
    assert!(Command::new("cp").arg("-a").args([&copy, &folder]).status().unwrap().success());
    source.reopen().await;
    fails_with(source.command(&["backup", text(place.path())]), "was copied from");

    // Without its stamp it cannot tell, as on a snapshot of its disk.
    source.stop(Signal::SIGTERM);
    fs::remove_dir_all(&folder).unwrap();
    fs::remove_file(copy.join("stamp")).unwrap();
    fs::rename(copy, folder).unwrap();
    source.reopen().await;
    run(&source.connect(0).await, ["INSERT INTO t VALUES (2)"]).await;
    back_up(&source, &place);
    let target = restored(&place, 2).await;
    assert_eq!(rows(&target.connect(0).await, "TABLE t").await.unwrap(), ["2"]);
}

#[tokio::test]
async fn one_table_is_restored_into_a_running_cluster_and_is_not_read_before_it_is_whole() {
    let (cluster, place) = (Cluster::start(&["--nodes", "3"]).await, TempDir::new().unwrap());
    let client = cluster.connect(0).await;
    let setup = [
        "CREATE TABLE sites (id int PRIMARY KEY, town text)",
        "CREATE TABLE t (ts timestamptz, site int)
            WITH (shard_by = 'site', time_column = 'ts', retention = '1 day')",
        "CREATE MATERIALIZED VIEW towns AS SELECT town, count(*) FROM t JOIN sites ON site = id GROUP BY 1",
        "CREATE MATERIALIZED VIEW busiest AS SELECT max(count) FROM towns",
        "INSERT INTO sites VALUES (1, 'Ulm'), (2, 'Hof')",
        "SET write_id = 'a:1'; INSERT INTO t VALUES (now(), 1), (now(), 2), ('2020-01-01', 9)",
        "SET write_id = 'b:1'; INSERT INTO t VALUES (now(), 1)",
    ];
    run(&client, setup).await;
    back_up(&cluster, &place);
    let restore = |flags: &str| {
        let flags = Vec::from_iter(flags.split(' '));
        cluster.command(&[&["restore", text(place.path()), "--table"], &flags[..]].concat())
    };
    fails_with(restore("sites"), "already exists");
    fails_with(restore("absent"), "not in the backup");
    fails_with(restore("towns"), "is a view");
    run(&client, ["UPDATE sites SET town = 'Aue' WHERE id = 2", "DROP TABLE t CASCADE"]).await;
    succeeds(restore("sites --as earlier"));
    assert_eq!(rows(&client, "TABLE earlier ORDER BY 1").await.unwrap(), ["1 Ulm", "2 Hof"]);

    fails_with(restore("t --with-views"), "--forget-expired");
    let file =
        segments(place.path()).into_iter().filter(|it| text(it).contains("-t/")).max().unwrap();
    let whole = fs::read(&file).unwrap();
    fs::write(&file, vec![0; whole.len()]).unwrap();
    fails_with(restore("t --with-views --forget-expired"), "run it again");
    assert_eq!(refusal(&client, "TABLE t").await.as_deref(), Some("55000"));
    fs::write(&file, whole).unwrap();
    succeeds(restore("t --with-views --forget-expired"));
    succeeds(restore("t --as twin"));
    let all = "TABLE towns ORDER BY 1; TABLE busiest; SELECT count(*) FROM twin";
    assert_eq!(rows(&client, all).await.unwrap(), ["Aue 1", "Ulm 2", "2", "3"]);
}

#[tokio::test]
async fn an_unfinished_table_takes_no_write_and_a_rerun_makes_it_whole_whatever_came_between() {
    let cluster = Cluster::start(&["--nodes", "1", "--regions", "2"]).await;
    let (client, place) = (cluster.connect(0).await, TempDir::new().unwrap());
    let tables = [("t", "(n int) WITH (shard_by = 'n')"), ("k", "(n int PRIMARY KEY)")];
    for (name, columns) in tables {
        let create = format!(
            "CREATE TABLE {name} {columns}; CREATE MATERIALIZED VIEW {name}_sum AS SELECT sum(n) FROM {name}"
        );
        run(&client, create.split(';')).await;
        let insert = |part| {
            format!(
                "SET LOCAL write_id = '{name}{part}:1';
                INSERT INTO {name} SELECT {part} * 10 + n FROM generate_series(1, 10) n"
            )
        };
        run(&client, (0..10).map(insert)).await;
    }
    back_up(&cluster, &place);
    let steps = ["TRUNCATE TABLE", "ALTER SYSTEM SET regions = 4"];
    for (step, (name, _)) in itertools::iproduct!(steps, tables) {
        let restore = || {
            cluster.command(&[
                "restore",
                text(place.path()),
                "--table",
                name,
                "--with-views",
                "--jobs=1",
            ])
        };
        run(&client, [format!("DROP TABLE {name} CASCADE")]).await;
        let files = segments(place.path()).into_iter();
        let last = files.filter(|it| text(it).contains(&format!("-{name}/"))).max().unwrap();
        let whole = fs::read(&last).unwrap();
        fs::write(&last, vec![0; whole.len()]).unwrap();
        fails_with(restore(), "run it again");
        fs::write(&last, whole).unwrap();
        let insert = format!("INSERT INTO {name} VALUES (0)");
        assert_eq!(refusal(&client, &insert).await.as_deref(), Some("55000"));
        let step = step.replace("TABLE", name);
        assert_eq!(
            refusal(&client, &step).await.as_deref(),
            (step == "TRUNCATE k").then_some("55000")
        );
        run(&client, [format!("CREATE VIEW added AS TABLE {name}")]).await;
        fails_with(restore(), "added");
        run(&client, ["DROP VIEW added"]).await;
        succeeds(restore());
        run(&client, [insert.as_str(), "FLUSH"]).await;
        let all = format!("SELECT count(*), sum(n) FROM {name}; TABLE {name}_sum");
        assert_eq!(rows(&client, &all).await.unwrap(), ["101 5050", "5050"], "{step} {name}");
        fails_with(restore(), "already exists");
    }
}

#[tokio::test]
async fn a_restored_view_means_what_it_did_whatever_has_been_renamed() {
    let (cluster, place) = (Cluster::start(&SMALL).await, TempDir::new().unwrap());
    let client = cluster.connect(0).await;
    let setup = "CREATE SCHEMA s; CREATE TABLE s.t (a int, b int); INSERT INTO s.t VALUES (1, 100);
        CREATE TABLE u (n int); INSERT INTO u VALUES (2); CREATE TABLE w (m int, other int);
        CREATE MATERIALIZED VIEW total AS SELECT a FROM s.t UNION ALL SELECT n FROM u;
        CREATE MATERIALIZED VIEW every AS SELECT DISTINCT * FROM s.t;
        CREATE MATERIALIZED VIEW reader AS SELECT sum(a) FROM every;
        CREATE MATERIALIZED VIEW lost AS SELECT a FROM s.t UNION ALL SELECT m FROM w;
        ALTER TABLE s.t RENAME a TO x; ALTER TABLE s.t RENAME b TO a; ALTER TABLE s.t ADD c int;
        INSERT INTO s.t VALUES (1, 100, 5); ALTER MATERIALIZED VIEW every RENAME COLUMN a TO z";
    run(&client, setup.split(';')).await;
    back_up(&cluster, &place);
    let later = "DROP SCHEMA s CASCADE; ALTER TABLE u RENAME TO u_old; CREATE TABLE u (n int);
        ALTER TABLE w DROP m";
    run(&client, later.split(';')).await;
    let restore =
        || cluster.command(&["restore", text(place.path()), "--table", "s.t", "--with-views"]);
    fails_with(restore(), "schema \"s\" does not exist");
    run(&client, ["CREATE SCHEMA s"]).await;
    fails_with(restore(), "cannot create lost: it reads w");
    let all = "TABLE total ORDER BY 1; SELECT z, * FROM every; TABLE reader";
    assert_eq!(rows(&client, all).await.unwrap(), ["1", "1", "2", "1 1 100", "1"]);
}

#[tokio::test]
async fn a_backup_has_schemas_plain_views_and_default_privileges_but_no_temporary_table() {
    let (source, place) = (Cluster::start(&SMALL).await, TempDir::new().unwrap());
    let client = source.connect(0).await;
    let all =
        "CREATE SCHEMA s; CREATE ROLE ann; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO ann;
        CREATE TABLE s.t AS SELECT 1 AS n; CREATE VIEW s.v AS SELECT n + 1 AS n FROM s.t;
        CREATE MATERIALIZED VIEW m AS SELECT sum(n) FROM s.v; COMMENT ON VIEW s.v IS 'More';
        CREATE TEMP TABLE scratch AS SELECT 1 AS n";
    client.batch_execute(all).await.unwrap();
    back_up(&source, &place);
    let target = restored(&place, 1).await;
    let client = target.connect(0).await;
    client.batch_execute("INSERT INTO s.t VALUES (5); CREATE TABLE u (n int)").await.unwrap();
    let seen = "SELECT concat_ws(' ', (TABLE m), (SELECT max(n) FROM s.v), obj_description('s.v'::regclass),
        (SELECT count(*) FROM information_schema.role_table_grants WHERE grantee = 'ann'))";
    assert_eq!(client.query_one(seen, &[]).await.unwrap().get::<_, &str>(0), "8 6 More 4");
}
