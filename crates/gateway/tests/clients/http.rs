//! SQL over HTTP, and who may send it.

use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::*;

const OWN: &str = "Host: localhost:1\r\nContent-Type: application/json";

impl Server {
    async fn send(&self, headers: &str, body: &str) -> TcpStream {
        let mut socket = TcpStream::connect(self.gateway.http).await.unwrap();
        let head = format!("POST /sql HTTP/1.0\r\n{headers}\r\nContent-Length: {}", body.len());
        socket.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).await.unwrap();
        socket
    }

    async fn post(&self, headers: &str, body: Value) -> (u16, Value) {
        let mut page = String::new();
        self.send(headers, &body.to_string()).await.read_to_string(&mut page).await.unwrap();
        let (head, body) = page.split_once("\r\n\r\n").unwrap();
        (head[9..12].parse().unwrap(), serde_json::from_str(body).unwrap())
    }

    pub async fn metric(&self, name: &str) -> f64 {
        let (mut socket, mut page) =
            (TcpStream::connect(self.gateway.http).await.unwrap(), String::new());
        socket.write_all(b"GET /metrics HTTP/1.0\r\nHost: localhost:1\r\n\r\n").await.unwrap();
        socket.read_to_string(&mut page).await.unwrap();
        page.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap()
    }

    pub async fn sql(&self, sql: &str) -> Value {
        self.post(OWN, json!({"sql": sql})).await.1
    }

    /// With the password `own`.
    pub async fn sql_as_ann(&self, sql: &str) -> Value {
        let headers = format!("{OWN}\r\nAuthorization: Basic YW5uOm93bg==");
        self.post(&headers, json!({"sql": sql})).await.1
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_text_is_one_transaction_and_its_results_have_limits() {
    let (server, client) = Server::with("CREATE TABLE t (a int, b text)").await;
    let wrote = server.sql("INSERT INTO t VALUES (1, NULL), (2, 'å')").await;
    assert_eq!(wrote["results"][0]["tag"], "INSERT 0 2");
    for (sql, code) in [
        ("INSERT INTO t VALUES (3); SELECT 1 / 0", "22012"),
        ("BEGIN; INSERT INTO t VALUES (4)", "25001"),
        ("COPY t FROM STDIN", "0A000"),
        ("SELECT $1::int", "42P02"),
    ] {
        assert_eq!(server.sql(sql).await["error"]["code"], code, "{sql}");
    }
    let read = &server.sql("FLUSH; SELECT * FROM t ORDER BY a").await["results"][1];
    assert_eq!(read["rows"], json!([["1", null], ["2", "å"]]));
    assert_eq!(read["columns"][0], json!({"name": "a", "type": "integer"}));
    let (_, cut) = server.post(OWN, json!({"sql": "SELECT a FROM t", "max_rows": 1})).await;
    assert_eq!(cut["results"][0]["is_cut"], true);
    client.batch_execute(&numbers(1000)).await.unwrap();
    let wide = &server.sql("SELECT repeat('x', 20000) FROM n").await["results"][0];
    assert!(wide["is_cut"] == true && wide["rows"].as_array().unwrap().len() < 500);
    assert_eq!(server.post(OWN, json!({"query": "SELECT 1"})).await.0, 400);
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_text_saves_nothing_if_its_query_fails_beyond_the_cut() {
    let (server, client) = Server::with("CREATE TABLE t (a int)").await;
    let query = |last| format!("SELECT 1 / (100000 - g) FROM generate_series(1, {last}) g");
    let write = "INSERT INTO t VALUES (1)";
    for text in [[write, &query(100_000)], [&query(100_000), write]] {
        assert_eq!(server.sql(&text.join(";")).await["error"]["code"], "22012");
    }
    let saved = server.sql(&format!("{write}; {}", query(99_999))).await;
    assert_eq!(saved["results"][1]["is_cut"], true);
    assert_eq!(ask(&client, "FLUSH; SELECT count(*) FROM t").await, "1");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fetch_that_is_cut_moves_its_cursor_all_the_way() {
    let (server, _client) = Server::with("").await;
    let text = "BEGIN; DECLARE c CURSOR FOR SELECT n FROM generate_series(1, 100000) n ORDER BY n; \
                FETCH 50000 FROM c; FETCH 1 FROM c; COMMIT";
    assert_eq!(server.sql(text).await["results"][3]["rows"], json!([["50001"]]));
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dropped_request_ends_its_query() {
    let (server, client) = Server::with(&numbers(1000)).await;
    let running = async |count: &str| {
        let sql = "SELECT count(*) FROM system.queries WHERE sql LIKE 'SELECT count(*) FROM n%'";
        while ask(&client, sql).await != count {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let socket = server.send(OWN, &json!({"sql": ENDLESS}).to_string()).await;
    running("1").await;
    drop(socket);
    tokio::time::timeout(Duration::from_secs(60), running("0")).await.unwrap();
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn other_sites_and_wrong_passwords_are_refused() {
    let (open, locked) = (Server::start(None).await, Server::start(Some("secret")).await);
    let with = |header: &str| format!("{OWN}\r\n{header}");
    // These are `tidemark:secret` and `tidemark:wrong`.
    let right = "Authorization: Basic dGlkZW1hcms6c2VjcmV0";
    let wrong = "Authorization: Basic dGlkZW1hcms6d3Jvbmc=";
    for (server, headers, status) in [
        (&open, with("Origin: http://localhost:1"), 200),
        (&open, with("Origin: http://localhost:2"), 403),
        (&open, with("Origin: null"), 403),
        (&open, with("Sec-Fetch-Site: same-site"), 403),
        (&open, OWN.replace("localhost", "[::1]"), 200),
        (&open, OWN.replace("localhost", "rebound.test"), 403),
        (&open, OWN.replace("application/json", "text/plain"), 415),
        (&locked, OWN.into(), 401),
        (&locked, with(wrong), 401),
        (&locked, with(right).replace("localhost", "db.test"), 200),
        (&locked, with(right) + "\r\nSec-Fetch-Site: cross-site", 403),
    ] {
        let (actual, answer) = server.post(&headers, json!({"sql": "SELECT 1"})).await;
        assert_eq!(actual, status, "{headers}");
        assert_eq!(answer["results"] == json!([]), status != 200, "{headers}");
    }
    tokio::join!(open.stop(), locked.stop());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_known_password_does_not_overtake_the_guesses_before_it() {
    // Of "right", and as slow to check as any.
    let verifier = "SCRAM-SHA-256$100000:c2l4dGVlbiBieXRlcyAuLg==$\
        feGHn6lrX2CwNulNjwuw8Cr5B4hw1Rx7e4ZxkFCqBJk=:sjsUj48aRnwgRPdgN+yATxNdZfwHQYToUPByeckiCcI=";
    let (server, _sql) = Server::with(&format!("CREATE USER ann PASSWORD '{verifier}'")).await;
    let [right, wrong] = ["YW5uOnJpZ2h0", "YW5uOndyb25n"]
        .map(|login| format!("{OWN}\r\nAuthorization: Basic {login}"));
    let query = json!({"sql": "SELECT 1"});
    assert_eq!(server.post(&right, query.clone()).await.0, 200);
    let mut guesses = Vec::new();
    for _ in 0..60 {
        guesses.push(server.send(&wrong, &query.to_string()).await);
    }
    let failed = async || server.metric("tidemark_failed_logins_total").await;
    while failed().await == 0.0 {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    server.post(&right, query).await;
    assert!(failed().await >= 15.0);
    drop(guesses);
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn dropping_a_schema_is_a_change_like_any_other() {
    let (server, client) = Server::with("CREATE SCHEMA s; CREATE TABLE s.t (a int)").await;
    let late_failure = "SELECT 1 / (900000 - g) FROM generate_series(1, 900000) g";
    let failed = server.sql(&format!("{late_failure}; DROP SCHEMA s CASCADE")).await;
    assert_eq!(failed["error"]["code"], "22012");
    assert_eq!(ask(&client, "SELECT count(*) FROM s.t").await, "0");
    assert_eq!(server.sql("DROP SCHEMA s CASCADE").await["results"][0]["change"], "saved");
    server.stop().await;
}
