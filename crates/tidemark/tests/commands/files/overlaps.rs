//! Commands that something else overtakes. A proxy stalls each at a chosen statement.

use std::process::{Output, Stdio};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use super::Desk;

struct Stalled {
    go: oneshot::Sender<()>,
    output: JoinHandle<Output>,
}

impl Desk {
    /// Runs a command until it is about to send `text` for the `nth` time, counted from 1.
    async fn stall(&self, arguments: &[&str], text: &'static str, mut nth: usize) -> Stalled {
        let (login, rest) = self.cluster.nodes[0].sql.rsplit_once('@').unwrap();
        let (address, rest) = rest.split_once('/').unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("{login}@{}/{rest}", listener.local_addr().unwrap());
        let mut command = self.command(arguments);
        command.env("TIDEMARK_URL", url).stdin(Stdio::null());
        let output = tokio::task::spawn_blocking(move || command.output().unwrap());
        let (mut from_client, mut to_client) = listener.accept().await.unwrap().0.into_split();
        let (mut from_node, mut to_node) = TcpStream::connect(address).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_node, &mut to_client).await });
        let mut buffer = vec![0; 1 << 16];
        let held = loop {
            let count = from_client.read(&mut buffer).await.unwrap();
            assert!(count > 0, "the command has ended before {text}");
            nth -= usize::from(String::from_utf8_lossy(&buffer[..count]).contains(text));
            if nth == 0 {
                break count;
            }
            to_node.write_all(&buffer[..count]).await.unwrap();
        };
        let (go, gone) = oneshot::channel();
        tokio::spawn(async move {
            if gone.await.is_ok() {
                to_node.write_all(&buffer[..held]).await.unwrap();
                _ = tokio::io::copy(&mut from_client, &mut to_node).await;
            }
        });
        Stalled { go, output }
    }

    fn write_numbers(&self, name: &str, rows: usize, filler_bytes: usize) {
        let line = |n| format!("{n},{}.\n", " ".repeat(filler_bytes));
        self.write(name, format!("n,filler\n{}", (0..rows).map(line).collect::<String>()));
    }

    async fn sizes(&self) -> String {
        self.rows("SELECT count(*), count(DISTINCT n) FROM t").await.remove(0)
    }
}

impl Stalled {
    /// What the command says, on success or on failure.
    async fn finish(self) -> Result<String, String> {
        self.go.send(()).unwrap();
        super::outcome(self.output.await.unwrap())
    }

    /// Breaks its connection.
    async fn interrupt(self) {
        drop(self.go);
        assert!(!self.output.await.unwrap().status.success());
    }
}

const CREATE: &str = "CREATE TABLE t (n int, filler text)";
const LOAD: &[&str] = &["load", "t", "t.csv"];
/// A load sends this when it has checked its file, and is about to be recorded.
const TICKET: &str = "INSERT INTO public.tidemark_loads (table_id, digest)";
/// And this once for its record, and then for each part.
const COMMIT: &str = "COMMIT";
const BEGIN: &str = "BEGIN ISOLATION";
/// This comes for each part that it checks, and then for each that it saves.
const COPY: &str = "COPY t ";

#[tokio::test(flavor = "multi_thread")]
async fn loads_that_overlap_on_a_growing_file_save_each_row_once() {
    let desk = Desk::start(CREATE).await;
    desk.write_numbers("a.csv", 100, 0);
    desk.write_numbers("t.csv", 110, 0);
    // The shorter edition is recorded after the longer was read, and neither has saved a row.
    let longer = desk.stall(LOAD, TICKET, 1).await;
    let shorter = desk.stall(&["load", "t", "a.csv"], BEGIN, 2).await;
    longer.finish().await.unwrap();
    assert!(shorter.finish().await.unwrap().contains("and 100 by another run"));
    assert_eq!(desk.sizes().await, "110 110");

    // The longer one is recorded first.
    desk.rows("TRUNCATE t").await;
    let longer = desk.stall(LOAD, BEGIN, 2).await;
    desk.run(&["load", "t", "a.csv"]).unwrap();
    assert!(longer.finish().await.unwrap_err().contains("run it again"));
    desk.run(LOAD).unwrap();
    assert_eq!(desk.sizes().await, "110 110");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_is_compared_in_every_reading_with_a_load_that_began_while_it_was_checked() {
    let desk = Desk::start("CREATE TABLE t (n int, day date, note text)").await;
    let text =
        |rows| (0..rows).fold("n;day;note\n".to_owned(), |it, n| format!("{it}{n};01/02/2027;ø\n"));
    desk.write("a.csv", text(100));
    desk.write("b.csv", text(110));
    desk.write("b.tsv", text(110).replace(';', "\t"));
    for longer in
        ["load t b.tsv --date-order=mdy", "load t b.csv --date-order=dmy --encoding=latin1"]
    {
        desk.rows("TRUNCATE t").await;
        let longer = desk.stall(&Vec::from_iter(longer.split(' ')), TICKET, 1).await;
        desk.run(&["load", "t", "a.csv", "--date-order=dmy"]).unwrap();
        assert!(longer.finish().await.unwrap_err().contains("with other flags"));
        assert_eq!(desk.sizes().await, "100 100");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn half_a_line_is_put_right_once_whichever_command_comes_first() {
    let desk = Desk::start(CREATE).await;
    let (half, whole) = (&["load", "t", "half.csv"], LOAD);
    desk.write("half.csv", "n\n1\n2");
    desk.write("t.csv", "n\n1\n23\n4\n");
    for (stalled, statement, nth, other, succeeds) in [
        (&half[..], BEGIN, 2, whole, false),
        (half, COMMIT, 2, whole, false),
        (whole, TICKET, 1, half, true),
        (whole, COMMIT, 1, whole, true),
    ] {
        desk.rows("TRUNCATE t").await;
        if stalled == other {
            desk.run(half).unwrap();
        }
        let stalled = desk.stall(stalled, statement, nth).await;
        desk.run(other).unwrap();
        assert_eq!(stalled.finish().await.is_ok(), succeeds, "{statement} {nth}");
        assert_eq!(desk.rows("SELECT n FROM t ORDER BY n").await, ["1", "4", "23"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn half_a_line_is_not_put_right_in_a_table_that_was_emptied_meanwhile() {
    let desk = Desk::start(CREATE).await;
    desk.write("half.csv", "n\n1\n2");
    desk.write("t.csv", "n\n1\n23\n");
    for statement in [TICKET, "SELECT concat_ws", COMMIT] {
        for change in ["TRUNCATE t", &format!("DROP TABLE t; {CREATE}")] {
            desk.rows("TRUNCATE t").await;
            desk.run(&["load", "t", "half.csv"]).unwrap();
            let load = desk.stall(LOAD, statement, 1).await;
            desk.rows(change).await;
            desk.rows("INSERT INTO t VALUES (2, NULL)").await;
            let said = load.finish().await.unwrap_err();
            assert_eq!(desk.rows("SELECT n FROM t").await, ["2"], "{statement}, {change}: {said}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_interrupted_load_is_remembered_when_a_longer_copy_takes_over() {
    let desk = Desk::start(CREATE).await;
    desk.write_numbers("t.csv", 20, 500_000);
    let early = std::fs::read_to_string(desk.cluster.dir.path().join("t.csv")).unwrap();
    let more: String = (20..5000).map(|n| format!("{n},\n")).collect();
    desk.write("grown.csv", early + &more);
    let grown = &["load", "t", "grown.csv"];
    desk.stall(LOAD, BEGIN, 3).await.interrupt().await;
    desk.stall(grown, BEGIN, 2).await.interrupt().await;
    assert_eq!(desk.sizes().await, "17 17");
    desk.run(LOAD).unwrap();
    assert_eq!(desk.sizes().await, "20 20");
    desk.run(grown).unwrap();
    assert!(desk.run(LOAD).unwrap().contains("are in t already"));
    assert_eq!(desk.sizes().await, "5000 5000");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_interrupted_load_is_finished_from_a_file_that_spells_its_values_otherwise() {
    let desk = Desk::start(CREATE).await;
    desk.write_numbers("t.csv", 20, 500_000);
    let plain = std::fs::read_to_string(desk.cluster.dir.path().join("t.csv")).unwrap();
    desk.write("padded.csv", plain.trim_end().replace('\n', "\n0"));
    desk.stall(LOAD, BEGIN, 3).await.interrupt().await;
    let said = desk.run(&["load", "t", "padded.csv"]).unwrap();
    assert!(said.contains("3 rows loaded into t, and 17 by another run"), "{said}");
    assert!(desk.run(LOAD).unwrap().contains("are in t already"));
    assert_eq!(desk.sizes().await, "20 20");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_saves_nothing_into_a_table_that_was_emptied_meanwhile() {
    let desk = Desk::start(CREATE).await;
    desk.write_numbers("t.csv", 10, 0);
    let changes = [
        (COMMIT, "TRUNCATE t"),
        (BEGIN, "TRUNCATE t"),
        (COPY, "TRUNCATE t"),
        (COPY, "DROP TABLE t; CREATE TABLE t (n int, filler text)"),
        (COMMIT, "BEGIN; TRUNCATE t; CREATE TABLE other (n int); COMMIT"),
        (BEGIN, "DROP TABLE t; CREATE TABLE t (filler text, n int)"),
        (COMMIT, "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t; TRUNCATE t"),
    ];
    for (statement, change) in changes {
        let load = desk.stall(LOAD, statement, 2).await;
        desk.rows(change).await;
        let said = load.finish().await.unwrap_err();
        assert!(said.contains("t was truncated or dropped during the load"), "{change}: {said}");
        desk.run(LOAD).unwrap();
        assert_eq!(desk.sizes().await, "10 10", "{change}");
        desk.rows("TRUNCATE t").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_part_is_saved_once_or_not_at_all_whichever_of_its_statements_is_overtaken() {
    let desk = Desk::start(CREATE).await;
    desk.write_numbers("t.csv", 10, 0);
    desk.write_numbers("longer.csv", 12, 0);
    let recreate = format!("DROP TABLE t; {CREATE}");
    // Under a view with another table's history, a TRUNCATE runs as a DELETE.
    let as_delete = [
        "CREATE TABLE old (at date, n int) WITH (time_column = 'at', retention = '1 day');
        CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM (SELECT n FROM t UNION ALL SELECT n FROM old) x",
        "INSERT INTO old VALUES ('1970-01-01', 100)",
        "TRUNCATE t",
    ];
    let rivals: [(&[&str], _, _); _] = [
        (&[], "t.csv", "10 10"),
        (&[], "longer.csv", "12 12"),
        (&["TRUNCATE t"], "t.csv", "10 10"),
        (&[&recreate], "t.csv", "10 10"),
        (&as_delete, "t.csv", "10 10"),
    ];
    let (check, update) = ("pg_class WHERE oid = to_regclass($1)", "UPDATE public.tidemark_loads");
    for (statement, nth) in [(COPY, 2), (check, 1), (update, 1), (COMMIT, 2)] {
        for (changes, file, sizes) in rivals {
            let load = desk.stall(LOAD, statement, nth).await;
            for change in changes {
                desk.rows(change).await;
            }
            desk.run(&["load", "t", file]).unwrap();
            let said = load.finish().await;
            let case = format!("{statement}, {changes:?}, {file}: {said:?}");
            assert_eq!(said.is_ok(), changes.is_empty(), "{case}");
            assert_eq!(desk.sizes().await, sizes, "{case}");
            desk.rows(&format!("DROP TABLE IF EXISTS t, old CASCADE; {CREATE}")).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_has_the_columns_of_the_epoch_that_its_rows_are_from() {
    let view = |columns| format!("MATERIALIZED VIEW v AS SELECT {columns} FROM k");
    let table = "CREATE TABLE k (low int PRIMARY KEY, high int); INSERT INTO k VALUES (1, 9)";
    let desk = Desk::start(table).await;
    desk.rows(&format!("CREATE {}", view("low, high"))).await;
    let export = desk.stall(&["export", "v", "v.csv"], "COPY (", 1).await;
    desk.rows(&format!("CREATE OR REPLACE {}", view("high, 5 AS mean, low"))).await;
    export.finish().await.unwrap();
    let file = std::fs::read_to_string(desk.cluster.dir.path().join("v.csv")).unwrap();
    assert_eq!(file, "low,high\n1,9\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_truncate_that_runs_as_a_delete_does_not_forget_rows_that_it_has_missed() {
    let desk = Desk::start(CREATE).await;
    let history = "CREATE TABLE old (at date, n int) WITH (time_column = 'at', retention = '1 day');
        CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM (SELECT n FROM t UNION ALL SELECT n FROM old) x;
        CREATE USER ann PASSWORD 'a'; GRANT TRUNCATE ON t TO ann";
    desk.rows(history).await;
    desk.rows("INSERT INTO old VALUES ('1970-01-01', 100)").await;
    desk.write("first.csv", "n\n-1\n");
    desk.write_numbers("t.csv", 10, 0);
    let ann = crate::harness::connect(&desk.cluster.nodes[0].url_for("ann", "a")).await.unwrap();
    // The very first load creates the table of records.
    ann.batch_execute("BEGIN; TRUNCATE t").await.unwrap();
    desk.run(LOAD).unwrap();
    assert_eq!(ann.batch_execute("COMMIT").await.unwrap_err().code().unwrap().code(), "40001");
    desk.run(LOAD).unwrap();
    assert_eq!(desk.sizes().await, "10 10");
    ann.batch_execute("TRUNCATE t").await.unwrap();
    // The load is recorded before the TRUNCATE reads, or after.
    for (statement, nth) in [(BEGIN, 2), (TICKET, 1)] {
        desk.run(&["load", "t", "first.csv"]).unwrap();
        let load = desk.stall(LOAD, statement, nth).await;
        ann.batch_execute("BEGIN; TRUNCATE t").await.unwrap();
        load.finish().await.unwrap();
        let conflict = ann.batch_execute("COMMIT").await.unwrap_err();
        assert_eq!(conflict.code().unwrap().code(), "40001");
        desk.run(LOAD).unwrap();
        assert_eq!(desk.sizes().await, "11 11");
        ann.batch_execute("TRUNCATE t").await.unwrap();
    }
    assert_eq!(desk.sizes().await, "0 0");
}

#[tokio::test]
async fn a_load_that_another_overtook_with_again_is_not_added_twice() {
    let desk = Desk::start("CREATE TABLE t (n int); CREATE TABLE u (n int)").await;
    let load = |table, name: &str, range: std::ops::Range<i32>, flags: &[&str]| {
        desk.write(name, format!("n{}", range.map(|n| format!("\n{n}")).collect::<String>()));
        desk.run(&[&["load", table, name], flags].concat())
    };
    load("t", "monday.csv", 0..50, &[]).unwrap();
    load("t", "current.csv", 0..100, &[]).unwrap();
    load("t", "current.csv", 200..300, &["--again"]).unwrap();
    load("t", "archive.csv", 0..100, &[]).unwrap();
    assert_eq!(desk.rows("SELECT count(*), count(DISTINCT n) FROM t").await, ["200 200"]);

    load("u", "rows.csv", 0..100, &[]).unwrap();
    desk.rows("DELETE FROM u WHERE n < 50").await;
    load("u", "rows.csv", 0..50, &["--again"]).unwrap();
    assert!(load("u", "rows.csv", 0..100, &[]).unwrap_err().contains("would be there twice"));
    assert_eq!(desk.rows("SELECT count(*), count(DISTINCT n) FROM u").await, ["100 100"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plain_run_finishes_all_the_files_of_an_interrupted_again() {
    let desk = Desk::start(CREATE).await;
    desk.write("a.csv", "n\n1\n2\n");
    desk.write("b.csv", "n\n3\n");
    let load = ["load", "t", "a.csv", "b.csv", "--again"];
    desk.run(&load).unwrap();
    desk.rows("DELETE FROM t").await;
    desk.stall(&load, "UPDATE public.tidemark_loads", 1).await.interrupt().await;
    desk.run(&load[..4]).unwrap();
    assert_eq!(desk.sizes().await, "3 3");
}
