//! Rows go to the table, the column and the file that were meant, and all of them do.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::sync::Arc;

use arrow::array::{Int32Array, RecordBatch};
use nix::sys::stat::Mode;
use parquet::arrow::ArrowWriter;
use parquet::file::metadata::KeyValue;

use super::{Desk, outcome};

#[tokio::test]
async fn a_name_means_the_table_that_it_means_in_sql() {
    let tables = ["public.t", "staging.t", "public.u", "staging.\"T.x\""];
    let create = tables.map(|it| format!("CREATE TABLE {it} (n int)")).join(";");
    let desk = Desk::start(&format!("CREATE SCHEMA staging; {create}")).await;
    let url = &desk.cluster.nodes[0].sql;
    let mark = if url.contains('?') { '&' } else { '?' };
    let url = format!("{url}{mark}options=-csearch_path%3Dstaging,public");
    for (n, name) in ["public.t", "T", "u", "staging.T.x"].into_iter().enumerate() {
        desk.write("t.csv", format!("n\n{n}\n"));
        desk.run(&["load", name, "t.csv", "--connect", &url]).unwrap();
    }
    for (n, table) in tables.into_iter().enumerate() {
        assert_eq!(desk.rows(&format!("TABLE {table}")).await, [n.to_string()]);
    }
}

#[tokio::test]
async fn a_file_that_may_be_misread_is_refused_with_the_cause() {
    let desk = Desk::start("CREATE TABLE t (id text, note text, pm10 text)").await;
    let cases = [
        ("Title\nid,note\n1,a\nid,note,pm10\n2,b,c\n", "line 2 and line 4 could be the header"),
        ("id,PM1.0,PM10.0\n1,2,3\n", "\"PM1.0\" may or may not mean the column pm10"),
        ("id,note\n1,\"a\n2,b\n3,c\"\n", "--trust-quotes"),
    ];
    for (text, cause) in cases {
        desk.write("t.csv", text);
        let refusal = desk.run(&["load", "t", "t.csv", "--skip-extra-columns"]).unwrap_err();
        assert!(refusal.contains(cause), "{refusal}");
    }
    assert_eq!(desk.rows("SELECT count(*) FROM t").await, ["0"]);
}

#[tokio::test]
async fn a_parquet_file_whose_footer_counts_no_rows_loads_whole() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    desk.run(&["export", "SELECT n FROM generate_series(1, 50) n", "t.parquet"]).unwrap();
    let mut bytes = fs::read(desk.cluster.dir.path().join("t.parquet")).unwrap();
    // In Thrift: the next field is the integer 50, and the one after it a list of one struct.
    let total = memchr::memmem::rfind(&bytes, &[0x16, 100, 0x19, 0x1c, 0x19]).unwrap();
    bytes[total + 1] = 0;
    desk.write("t.parquet", bytes);
    desk.run(&["load", "t", "t.parquet"]).unwrap();
    assert_eq!(desk.rows("SELECT count(*), sum(n) FROM t").await, ["50 1275"]);
}

#[tokio::test]
async fn a_download_that_is_resumed_from_its_start_saves_nothing() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    let store = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", store.local_addr().unwrap());
    std::thread::spawn(move || {
        for (body, mut socket) in ["1\n", "1\n2\n"].into_iter().zip(store.incoming().flatten()) {
            BufReader::new(&socket).lines().map(Result::unwrap).find(String::is_empty);
            let head = "HTTP/1.1 200 OK\r\nContent-Length: 4\r\nETag: \"a\"\r\n";
            write!(socket, "{head}Last-Modified: Tue, 05 Jan 2027 12:00:00 GMT\r\n\r\n{body}")
                .unwrap();
        }
    });
    let mut load = desk.command(&["load", "t", "s3://bucket/t.csv", "--no-header"]);
    load.env("AWS_ENDPOINT", endpoint)
        .env("AWS_ACCESS_KEY_ID", "a")
        .env("AWS_SECRET_ACCESS_KEY", "b");
    let refusal = outcome(load.env("NO_PROXY", "127.0.0.1").output().unwrap()).unwrap_err();
    assert!(refusal.contains("6 bytes for an object of 4"), "{refusal}");
    assert_eq!(desk.rows("SELECT count(*) FROM t").await, ["0"]);
}

#[tokio::test]
async fn export_writes_through_links_and_pipes_and_keeps_a_files_mode() {
    let desk = Desk::start("SELECT 1").await;
    let path = |name| desk.cluster.dir.path().join(name);
    let export = |name| desk.run(&["export", "SELECT 1 AS n", name]).unwrap();
    desk.write("private.csv", "old");
    fs::set_permissions(path("private.csv"), PermissionsExt::from_mode(0o600)).unwrap();
    symlink("private.csv", path("link.csv")).unwrap();
    export("link.csv");
    assert_eq!(fs::read_to_string(path("private.csv")).unwrap(), "n\n1\n");
    assert_eq!(path("private.csv").metadata().unwrap().permissions().mode() & 0o777, 0o600);

    let appended = fs::File::options().append(true).open(path("private.csv")).unwrap();
    let mut to_descriptor = desk.command(&["export", "SELECT 2 AS m", "/dev/fd/1", "--format=csv"]);
    assert!(to_descriptor.stdout(appended).status().unwrap().success());
    assert!(fs::read_to_string(path("private.csv")).unwrap().starts_with("n\n1\nm\n2\n"));

    let pipe = path("pipe.csv");
    nix::unistd::mkfifo(&pipe, Mode::S_IRWXU).unwrap();
    let reader = std::thread::spawn(move || fs::read_to_string(pipe).unwrap());
    export("pipe.csv");
    assert!(!path("pipe.csv").is_file());
    assert_eq!(reader.join().unwrap(), "n\n1\n");
}

#[tokio::test]
async fn an_index_of_pandas_fills_its_column_or_is_refused() {
    let desk = Desk::start("CREATE TABLE t (day date, meter int, kw int)").await;
    let batch =
        RecordBatch::try_from_iter([("kw", Arc::new(Int32Array::from(vec![5])) as _)]).unwrap();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    let index = r#"{"index_columns": [{"kind": "range", "name": "meter", "start": 1, "stop": 2, "step": 1}]}"#;
    writer.append_key_value_metadata(KeyValue::new("pandas".into(), index.to_owned()));
    writer.write(&batch).unwrap();
    desk.write("t.parquet", writer.into_inner().unwrap());
    assert!(desk.run(&["load", "t", "t.parquet"]).unwrap_err().contains("index=True"));
    desk.write("t.csv", ",kw,extra\n2027-01-05,7,x\n");
    desk.run(&["load", "t", "t.csv", "--skip-extra-columns"]).unwrap();
    assert_eq!(desk.rows("SELECT day, kw FROM t").await, ["2027-01-05 7"]);
}
