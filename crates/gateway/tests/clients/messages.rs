//! Scripts of protocol messages, including those that no driver would send.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::*;

struct Raw(TcpStream);

fn message(tag: u8, body: &[u8]) -> Vec<u8> {
    [&[tag][..], &(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

fn query(sql: &str) -> Vec<u8> {
    message(b'Q', &[sql.as_bytes(), b"\0"].concat())
}

/// Parse and Bind, of the unnamed statement and portal.
fn bind(sql: &str) -> Vec<u8> {
    [message(b'P', &[b"\0", sql.as_bytes(), b"\0\0\0"].concat()), message(b'B', &[0; 8])].concat()
}

fn execute(limit: u8) -> Vec<u8> {
    message(b'E', &[0, 0, 0, 0, limit])
}

fn sync() -> Vec<u8> {
    message(b'S', b"")
}

impl Raw {
    async fn connect(server: &Server) -> Self {
        let mut raw = Self(TcpStream::connect(server.gateway.sql).await.unwrap());
        let greeting = raw.send(&[b"\0\0\0\x10\0\x03\0\0user\0a\0\0".to_vec()]).await;
        assert!(greeting.ends_with("Z(I)"), "{greeting}");
        raw
    }

    /// The replies up to ReadyForQuery, a request for COPY's data, or the connection's end.
    async fn send(&mut self, messages: &[Vec<u8>]) -> String {
        self.0.write_all(&messages.concat()).await.unwrap();
        let mut replies = Vec::new();
        while let Ok(tag) = self.0.read_u8().await {
            let mut body = vec![0; self.0.read_u32().await.unwrap() as usize - 4];
            self.0.read_exact(&mut body).await.unwrap();
            let text = String::from_utf8_lossy(&body);
            replies.push(match tag {
                b'E' => format!(
                    "E({})",
                    &text.split('\0').find(|field| field.starts_with('C')).unwrap()[1..]
                ),
                b'N' if text.contains("\0C01T01\0") => {
                    let message = text.split('\0').find_map(|field| field.strip_prefix('M'));
                    format!("N({} expired)", message.unwrap().split(' ').next().unwrap())
                }
                b'C' | b'Z' | b'd' => {
                    format!("{}({})", tag as char, text.trim_end_matches(['\0', '\n']))
                }
                _ => (tag as char).into(),
            });
            if matches!(tag, b'Z' | b'G') {
                return replies.join(" ");
            }
        }
        replies.join(" ") + " closed"
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pipeline_is_one_transaction_that_ends_at_sync() {
    let (server, client) = Server::with("CREATE TABLE t (a int NOT NULL)").await;
    let mut raw = Raw::connect(&server).await;
    let insert =
        |value: &str| [bind(&format!("INSERT INTO t VALUES ({value})")), execute(0)].concat();
    let replies = raw.send(&[insert("1"), bind("SELECT nothing"), insert("2"), sync()]).await;
    assert_eq!(replies, "1 2 C(INSERT 0 1) E(42703) Z(I)");
    let replies = raw.send(&[insert("3"), insert("4"), sync()]).await;
    assert_eq!(replies, "1 2 C(INSERT 0 1) 1 2 C(INSERT 0 1) Z(I)");
    assert_eq!(
        raw.send(&[query("BEGIN; INSERT INTO t VALUES (5)")]).await,
        "C(BEGIN) C(INSERT 0 1) Z(T)"
    );
    assert_eq!(raw.send(&[query("SELEC")]).await, "E(42601) Z(E)");
    assert_eq!(raw.send(&[query("COMMIT;;")]).await, "C(ROLLBACK) Z(I)");
    assert_eq!(raw.send(&[query("-- nothing")]).await, "I Z(I)");
    // A connection that is lost before COMMIT leaves nothing.
    raw.send(&[query("BEGIN; INSERT INTO t VALUES (6)")]).await;
    drop(raw);
    assert_eq!(ask(&client, "FLUSH; SELECT sum(a), count(DISTINCT _position) FROM t").await, "7|1");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_is_told_how_many_of_its_rows_had_expired() {
    let table = "CREATE TABLE t (ts timestamptz) WITH (time_column = 'ts', retention = '1 day')";
    let (server, _client) = Server::with(table).await;
    let mut raw = Raw::connect(&server).await;
    let insert = "INSERT INTO t VALUES ('1970-01-01'), (NULL), (now()), ('2000-01-01')";
    assert_eq!(raw.send(&[query(insert)]).await, "N(2 expired) C(INSERT 0 4) Z(I)");
    let update = bind("UPDATE t SET ts = '1970-01-01' WHERE ts IS NULL");
    assert_eq!(raw.send(&[update, execute(0), sync()]).await, "1 2 N(1 expired) C(UPDATE 1) Z(I)");
    assert_eq!(raw.send(&[query("COPY t FROM STDIN")]).await, "G");
    let data = message(b'd', b"1970-01-01\n9999-01-01\n");
    let replies = raw.send(&[data.clone(), data, message(b'c', b"")]).await;
    assert_eq!(replies, "N(2 expired) C(COPY 4) Z(I)");
    assert_eq!(raw.send(&[query("INSERT INTO t VALUES (now())")]).await, "C(INSERT 0 1) Z(I)");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_portal_gives_its_rows_in_portions_while_its_transaction_lasts() {
    let (server, _client) = Server::with(&numbers(5)).await;
    let mut raw = Raw::connect(&server).await;
    raw.send(&[query("BEGIN")]).await;
    let replies =
        raw.send(&[bind("SELECT * FROM n"), message(b'D', b"P\0"), execute(2), sync()]).await;
    assert_eq!(replies, "1 2 T D D s Z(T)");
    assert_eq!(raw.send(&[execute(2), execute(2), sync()]).await, "D D s D C(SELECT 1) Z(T)");
    raw.send(&[query("COMMIT")]).await;
    assert_eq!(raw.send(&[execute(2), sync()]).await, "E(34000) Z(I)");
    let open = message(b'B', b"rows\0\0\0\0\0\0\0\0");
    raw.send(&[query("BEGIN")]).await;
    assert_eq!(raw.send(&[bind("SELECT * FROM n"), open, sync()]).await, "1 2 2 Z(T)");
    raw.send(&[query("COMMIT; BEGIN")]).await;
    assert_eq!(raw.send(&[message(b'E', b"rows\0\0\0\0\0"), sync()]).await, "E(34000) Z(E)");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_takes_its_place_among_other_statements() {
    let (server, _client) = Server::with("CREATE TABLE t (a int)").await;
    let mut raw = Raw::connect(&server).await;
    let (data, done) = (|text: &str| message(b'd', text.as_bytes()), || message(b'c', b""));
    assert_eq!(raw.send(&[query("COPY t FROM STDIN; INSERT INTO t VALUES (3)")]).await, "G");
    let replies = raw.send(&[data("1"), data(""), data("0\n2"), done()]).await;
    assert_eq!(replies, "C(COPY 2) C(INSERT 0 1) Z(I)");
    raw.send(&[query("COPY t FROM STDIN")]).await;
    assert_eq!(raw.send(&[data("4\n"), message(b'f', b"no\0")]).await, "E(57014) Z(I)");
    let replies = raw
        .send(&[
            data("5\n"),
            done(),
            query("COPY (SELECT a FROM t ORDER BY a) TO STDOUT CSV HEADER"),
        ])
        .await;
    assert_eq!(replies, "H d(a) d(2) d(3) d(10) c C(COPY 3) Z(I)");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn malformed_input_costs_at_most_its_own_connection() {
    let (server, bystander) = Server::with("").await;
    let deep = format!("SELECT {}1{}", "(".repeat(50_000), ")".repeat(50_000));
    let cases = [
        (b"Q\x7f\xff\xff\xff".to_vec(), "E(54000) closed"),
        (b"Q\0\0\0\x01".to_vec(), "E(08P01) closed"),
        (b"GET / HTTP/1.1\r\n".to_vec(), "E(08P01) closed"),
        (message(b'Q', b"SELECT 1"), "E(08P01) Z(I)"),
        (message(b'Q', b"SELECT '\xff'\0"), "E(22021) Z(I)"),
        ([message(b'P', b"\0SELECT 1\0\xff\xff"), sync()].concat(), "E(08P01) Z(I)"),
        ([bind("SELECT $1"), sync()].concat(), "1 E(08P01) Z(I)"),
        (query("SET write_id = 'open"), "E(42601) Z(I)"),
        (query(&deep), "E(54001) Z(I)"),
        (query(&format!("VALUES {}(1)", "(1),".repeat(1 << 20))), "E(53200) Z(I)"),
        (query(&" ".repeat(17 << 20)), "E(54000) Z(I)"),
    ];
    for (input, replies) in cases {
        assert_eq!(Raw::connect(&server).await.send(&[input]).await, replies);
    }
    assert_eq!(ask(&bystander, "SELECT 1").await, "1");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_ends_with_its_pipeline() {
    let (server, client) = Server::with("CREATE TABLE t (a int)").await;
    let mut raw = Raw::connect(&server).await;
    let [name, insert] = ["SET write_id = 'p:1'", "INSERT INTO t VALUES (1)"]
        .map(|it| [bind(it), execute(0)].concat());
    assert_eq!(raw.send(&[name.clone(), sync()]).await, "1 2 C(SET) E(25P01) Z(I)");
    let failed = raw.send(&[name.clone(), bind("SELECT nothing"), insert.clone(), sync()]).await;
    assert!(failed.ends_with("E(42703) Z(I)"), "{failed}");
    for _ in 0..2 {
        raw.send(&[name.clone(), insert.clone(), sync()]).await;
        raw.send(&[query("INSERT INTO t VALUES (10)")]).await;
    }
    assert_eq!(ask(&client, "FLUSH; SELECT sum(a) FROM t").await, "21");
    let refusal = server.connect("options='-c write_id=p:2'").await.map(drop).unwrap_err();
    assert_eq!(code(refusal), "25P01");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_update_that_is_run_again_keeps_the_truncate_of_its_pipeline() {
    let (server, other) = Server::with("CREATE TABLE hot (id int PRIMARY KEY, n int)").await;
    let (write, mut rivals) = ("INSERT INTO hot VALUES (1, 0)", tokio::task::JoinSet::new());
    ask(&other, write).await;
    for _ in 0..3 {
        let rival = server.connect("").await.unwrap();
        rivals.spawn(async move { while ask(&rival, write).await.is_empty() {} });
    }
    let mut raw = Raw::connect(&server).await;
    for round in 0..4 {
        let create = format!("CREATE TABLE IF NOT EXISTS t{round} (id int PRIMARY KEY)");
        let truncate = bind(&format!("TRUNCATE t{round}"));
        let begun = [bind(&create), execute(0), truncate, execute(0), message(b'H', b"")];
        raw.0.write_all(&begun.concat()).await.unwrap();
        let mut replies = Vec::new();
        while !replies.ends_with(b"TRUNCATE TABLE\0") {
            replies.push(raw.0.read_u8().await.unwrap());
        }
        assert_eq!(ask(&other, &format!("{create}; INSERT INTO t{round} VALUES (1)")).await, "");
        let replies = raw.send(&[bind("UPDATE hot SET n = n + 1"), execute(0), sync()]).await;
        assert!(replies.ends_with("C(UPDATE 1) Z(I)"), "{replies}");
        assert_eq!(ask(&other, &format!("SELECT count(*) FROM t{round}")).await, "0");
    }
    rivals.shutdown().await;
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_cannot_wait_for_a_commit_needs_a_pipeline_of_its_own() {
    let (server, client) = Server::with("").await;
    let mut raw = Raw::connect(&server).await;
    let alter = [bind("ALTER SYSTEM SET epoch_history = '7min'"), execute(0)].concat();
    let replies = raw.send(&[alter.clone(), bind("SELECT nothing"), sync()]).await;
    assert_eq!(replies, "1 2 E(25001) Z(I)");
    assert_eq!(ask(&client, "SHOW epoch_history").await, "1min");
    let replies = raw.send(&[alter, message(b'H', b""), message(b'C', b"P\0"), sync()]).await;
    assert_eq!(replies, "1 2 C(ALTER SYSTEM) 3 Z(I)");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeats_query_that_was_described_is_not_passed_over() {
    let setup = "CREATE TABLE t (a int); SET write_id = 'p:1'; INSERT INTO t VALUES (0)";
    let (server, _client) = Server::with(setup).await;
    let mut raw = Raw::connect(&server).await;
    let texts = ["SET LOCAL write_id = 'p:1'", "SELECT 1 / a FROM t", "INSERT INTO t VALUES (0)"];
    let replies = raw.send(&[query(&texts.join(";"))]).await;
    assert_eq!(replies, "C(SET) N C(SELECT) N C(INSERT 0 1) Z(I)");
    let pipeline = texts.map(|sql| [bind(sql), execute(0)].concat()).concat();
    assert_eq!(raw.send(&[pipeline, sync()]).await, "1 2 C(SET) 1 2 E(55000) Z(I)");
    server.stop().await;
}
