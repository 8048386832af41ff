//! What comes back with one table: its views, its comments and its loads.

use std::fs;

use tempfile::TempDir;
use tokio_postgres::Client;

use crate::backups::{fails_with, succeeds, text};
use crate::harness::{Cluster, rows, tidemark};
use crate::sampler::run;

struct Desk {
    cluster: Cluster,
    client: Client,
    place: TempDir,
}

impl Desk {
    async fn start(setup: &str) -> Self {
        let cluster = Cluster::start(&["--nodes", "1"]).await;
        let (client, place) = (cluster.connect(0).await, TempDir::new().unwrap());
        let desk = Self { cluster, client, place };
        desk.run(setup).await;
        desk
    }

    async fn run(&self, statements: &str) {
        run(&self.client, statements.split(';').chain(["FLUSH"])).await;
    }

    async fn rows(&self, sql: &str) -> Vec<String> {
        rows(&self.client, sql).await.unwrap()
    }

    fn back_up(&self) {
        succeeds(self.cluster.command(&["backup", text(self.place.path())]));
    }

    fn restore(&self, into: &Self, flags: &str) -> std::process::Output {
        let words = ["restore", text(self.place.path()), "--table"].into_iter();
        into.cluster.command(&Vec::from_iter(words.chain(flags.split(' '))))
    }
}

#[tokio::test]
async fn history_is_not_given_up_unasked_however_it_has_come_to_expire() {
    let desk = Desk::start(
        "CREATE TABLE held (ts timestamptz PRIMARY KEY) WITH (time_column = 'ts', retention = '5 seconds');
        CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM held;
        CREATE MATERIALIZED VIEW other AS SELECT count(ts) FROM held;
        CREATE TABLE under (ts timestamptz);
        CREATE MATERIALIZED VIEW recent WITH (time_column = 'ts', retention = '5 seconds') AS TABLE under;
        CREATE MATERIALIZED VIEW reader AS SELECT count(*) FROM recent;
        CREATE MATERIALIZED VIEW holder AS SELECT count(ts) FROM recent;
        ALTER MATERIALIZED VIEW other SUSPEND; ALTER MATERIALIZED VIEW holder SUSPEND; FLUSH;
        INSERT INTO held VALUES (now()); INSERT INTO under VALUES (now())",
    )
    .await;
    let cases = [
        ("shorter", ", retention = '1 year'", 30),
        ("first", "", 30),
        ("young", ", retention = '1 year'", 1),
    ];
    for (name, retention, days) in cases {
        desk.run(&format!(
            "CREATE TABLE {name} (n int PRIMARY KEY); INSERT INTO {name} VALUES (1);
            CREATE TABLE {name}_s (n int, ts timestamptz) WITH (time_column = 'ts'{retention});
            CREATE MATERIALIZED VIEW {name}_v AS SELECT count(*) FROM {name} JOIN {name}_s USING (n);
            INSERT INTO {name}_s VALUES (1, now() - interval '{days} days'), (1, now())"
        ))
        .await;
    }
    desk.back_up();
    for (name, ..) in cases {
        desk.run(&format!(
            "ALTER TABLE {name}_s SET (retention = '7 days'); DROP TABLE {name} CASCADE"
        ))
        .await;
    }
    tokio::time::sleep(std::time::Duration::from_secs(6)).await;
    desk.run("DROP TABLE held, under CASCADE").await;
    for name in ["held", "under", "shorter", "first"] {
        fails_with(desk.restore(&desk, &format!("{name} --with-views")), "--forget-expired");
        succeeds(desk.restore(&desk, &format!("{name} --with-views --forget-expired")));
    }
    succeeds(desk.restore(&desk, "young --with-views"));
    assert_eq!(desk.rows("TABLE shorter_v; TABLE first_v; TABLE young_v").await, ["1", "1", "2"]);
}

#[tokio::test]
async fn a_rerun_creates_the_views_that_are_missing_and_keeps_later_writes() {
    let desk = Desk::start(
        "CREATE TABLE t AS SELECT 1 AS n; CREATE MATERIALIZED VIEW a AS SELECT sum(n) FROM t;
        CREATE MATERIALIZED VIEW b AS SELECT sum * 2 FROM a",
    )
    .await;
    desk.back_up();
    desk.run("DROP MATERIALIZED VIEW b").await;
    fails_with(desk.restore(&desk, "t --with-views"), "already exists");
    desk.run("DROP TABLE t CASCADE; CREATE TABLE b (n int)").await;
    fails_with(desk.restore(&desk, "t --with-views"), "cannot create b");
    desk.run("DROP TABLE b; INSERT INTO t VALUES (10)").await;
    succeeds(desk.restore(&desk, "t --with-views"));
    assert_eq!(desk.rows("TABLE a; TABLE b").await, ["11", "22"]);
}

#[tokio::test]
async fn plain_views_and_comments_come_back() {
    let desk = Desk::start(
        "CREATE TABLE t AS SELECT 1 AS n, 50 AS o; CREATE TABLE u AS SELECT 100 AS n;
        CREATE VIEW side AS TABLE u; CREATE VIEW p AS SELECT n + 1 AS n FROM t UNION ALL TABLE side;
        CREATE MATERIALIZED VIEW m AS SELECT sum(n) FROM p; CREATE VIEW q AS SELECT -sum FROM m;
        ALTER TABLE t RENAME n TO x; ALTER TABLE t RENAME o TO n; ALTER TABLE t ALTER n TYPE bigint;
        COMMENT ON TABLE t IS 'T'; COMMENT ON COLUMN t.n IS 'N'; COMMENT ON VIEW p IS 'P';
        COMMENT ON MATERIALIZED VIEW m IS 'M'",
    )
    .await;
    desk.back_up();
    desk.run("DROP TABLE t CASCADE").await;
    succeeds(desk.restore(&desk, "t --with-views"));
    desk.run("INSERT INTO t VALUES (5, 0)").await;
    let all = "TABLE p ORDER BY 1; TABLE q; SELECT obj_description('t'::regclass),
        col_description('t'::regclass, 2), obj_description('p'::regclass), obj_description('m'::regclass)";
    assert_eq!(desk.rows(all).await, ["2", "6", "100", "-108", "T N P M"]);
    desk.run("DROP TABLE t CASCADE; CREATE OR REPLACE VIEW side AS SELECT 7 AS n").await;
    fails_with(desk.restore(&desk, "t --with-views"), "cannot create m");
}

#[tokio::test]
async fn a_restored_table_knows_just_the_loads_whose_rows_it_has() {
    let desk = Desk::start("CREATE TABLE t (n int); CREATE TABLE u (n int)").await;
    let (other, folder) = (Desk::start("SELECT 1").await, TempDir::new().unwrap());
    let load = |at: &Desk, table: &str, days: &[u32]| {
        let mut command = tidemark();
        command.args(["load", table, "--connect", &at.cluster.nodes[0].sql]);
        for day in days {
            let path = folder.path().join(format!("{day}.csv"));
            let lines = String::from_iter((0..100).map(|n| format!("{}\n", day * 100 + n)));
            fs::write(&path, format!("n\n{lines}")).unwrap();
            command.arg(path);
        }
        succeeds(command.output().unwrap());
    };
    load(&desk, "t", &[0]);
    desk.run("TRUNCATE t").await;
    load(&desk, "t", &[1]);
    load(&desk, "u", &[2]);
    desk.back_up();
    load(&desk, "t", &[3]);
    desk.run("DROP TABLE t").await;
    for (at, name) in [(&desk, "t"), (&desk, "twin"), (&other, "t")] {
        succeeds(desk.restore(at, &format!("t --as {name}")));
        load(at, name, &[0, 1, 2, 3]);
        at.run("FLUSH").await;
        let counts = format!("SELECT count(*), count(DISTINCT n) FROM {name}");
        assert_eq!(at.rows(&counts).await, ["400 400"]);
    }
}

#[tokio::test]
async fn a_backup_has_no_value_of_a_dropped_column_and_all_of_the_others() {
    let desk = Desk::start("SELECT 1").await;
    for (name, key) in [("s", ""), ("k", "PRIMARY KEY")] {
        desk.run(&format!(
            "CREATE TABLE {name} (id int {key}, a text, b text NOT NULL, c int, w int);
            CREATE MATERIALIZED VIEW {name}_v AS SELECT count(y.id) FROM {name} x LEFT JOIN {name} y ON x.id = y.id + 1;
            INSERT INTO {name} VALUES (1, '4111', '4111', 4111, 5);
            ALTER TABLE {name} ALTER c TYPE bigint; ALTER TABLE {name} ALTER w TYPE bigint;
            ALTER TABLE {name} ADD d int DEFAULT 7; INSERT INTO {name} VALUES (2, '4111', '4111', 4111, 6, 8);
            ALTER TABLE {name} DROP a, DROP b, DROP c"
        ))
        .await;
    }
    desk.back_up();
    let files = crate::harness::load::segments(&desk.place.path().join("tables"));
    assert!(files.len() >= 2);
    for file in files {
        let file = fs::File::open(file).unwrap();
        for rows in
            parquet::arrow::arrow_reader::ParquetRecordBatchReader::try_new(file, 9).unwrap()
        {
            assert!(!format!("{:?}", rows.unwrap()).contains("4111"));
        }
    }
    let other = Desk::start("SELECT 1").await;
    succeeds(other.cluster.command(&["restore", text(desk.place.path())]));
    for name in ["s", "k"] {
        assert_eq!(other.rows(&format!("TABLE {name} ORDER BY 1")).await, ["1 5 7", "2 6 8"]);
        other.run(&format!("DELETE FROM {name} WHERE id = 1")).await;
        assert_eq!(other.rows(&format!("TABLE {name}_v")).await, ["0"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_has_nothing_of_an_erased_key() {
    const ERASED: &str = "customer-4111";
    let desk = Desk::start(&format!(
        "CREATE TABLE usage (who text, ts date, kwh int) WITH (time_column = 'ts', retention = '90 days');
        CREATE MATERIALIZED VIEW by_who AS SELECT who, sum(kwh) FROM usage GROUP BY who;
        CREATE MATERIALIZED VIEW large AS SELECT who, sum FROM by_who WHERE sum > 0;
        INSERT INTO usage SELECT who, current_date - days, 1 + days
            FROM (VALUES ('{ERASED}'), ('other')) a (who), (VALUES (0), (400)) b (days)"
    ))
    .await;
    // Whether the files of tables, and those of the views' state, have the key.
    let is_in_backup = || {
        let place = TempDir::new().unwrap();
        succeeds(desk.cluster.command(&["backup", text(place.path())]));
        let mut found = [false; 2];
        for path in crate::harness::load::segments(place.path()) {
            let file = fs::File::open(&path).unwrap();
            let reader = parquet::arrow::arrow_reader::ParquetRecordBatchReader::try_new(file, 9);
            for rows in reader.unwrap() {
                let shown = format!("{:?}", rows.unwrap());
                // This is how a key spells a text.
                let as_bytes = format!("{:?}", Vec::from_iter(ERASED.bytes().map(|it| it + 1)));
                let has =
                    shown.contains(ERASED) || shown.contains(as_bytes.trim_matches(['[', ']']));
                found[usize::from(!path.starts_with(place.path().join("tables")))] |= has;
            }
        }
        found
    };
    assert_eq!(is_in_backup(), [true, true]);
    desk.run(&format!("DELETE FROM usage WHERE who = '{ERASED}'")).await;
    assert_eq!(is_in_backup(), [false, true]);
    desk.run(&format!("DELETE FROM by_who WHERE who = '{ERASED}'")).await;
    assert_eq!(is_in_backup(), [false, false]);
    desk.back_up();
    let other = Desk::start("SELECT 1").await;
    succeeds(other.cluster.command(&["restore", text(desk.place.path())]));
    assert_eq!(other.rows("TABLE large").await, ["other 402"]);
}
