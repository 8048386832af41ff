//! TLS on the three ports for clients. `psql` stands for clients that share no code with ours.

use std::fs;
use std::process::{Command, Output};

use arrow_flight::sql::client::FlightSqlServiceClient;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tonic::transport::Endpoint;

use crate::assert_refused;
use crate::harness::{eventually, rows};
use crate::settings::{Lone, PASSWORD, command, events};

const TLS_REQUEST: &[u8] = b"\0\0\0\x08\x04\xd2\x16\x2f";

impl Lone {
    async fn with(flags: &[&str]) -> Self {
        let node = Self::start(TempDir::new().unwrap(), flags, &[]).await;
        let authority = command(&node.dir, &["authority"]).output().unwrap();
        fs::write(node.path("ca.pem"), authority.stdout).unwrap();
        node
    }

    fn verifying(&self, mode: &str, file: &str) -> String {
        format!("sslmode={mode}&sslrootcert={}", self.path(file).display())
    }

    fn psql(&self, parameters: &str) -> Output {
        let mut psql = Command::new("psql");
        psql.args(["-XAtc", "SELECT 1", &self.url(parameters)]).env("HOME", self.dir.path());
        psql.output().expect("psql is needed")
    }

    async fn ask(&self, parameters: &str, sql: &str) -> anyhow::Result<Vec<String>> {
        let (client, driver) = tidemark_client::parse(&self.url(parameters))?.connect().await?;
        tokio::spawn(driver);
        Ok(rows(&client, sql).await?)
    }
}

/// Writes `cert.pem` and `key.pem`, and returns the certificate.
fn make_certificate(dir: &TempDir, name: &str) -> String {
    let made = rcgen::generate_simple_self_signed([name.to_owned()]).unwrap();
    let certificate = pem::Pem::new("CERTIFICATE", made.cert.der().to_vec()).to_string();
    let key = pem::Pem::new("PRIVATE KEY", made.signing_key.serialize_der()).to_string();
    fs::write(dir.path().join("cert.pem"), &certificate).unwrap();
    fs::write(dir.path().join("key.pem"), key).unwrap();
    certificate
}

#[tokio::test]
async fn off_loopback_a_node_has_a_certificate_and_refuses_plain_text() {
    let node = Lone::with(&["--sql", "0.0.0.0:0"]).await;
    let verified = node.verifying("verify-full", "ca.pem");
    for parameters in ["", "sslmode=require", "channel_binding=require", &verified] {
        let output = node.psql(parameters);
        assert_eq!(output.stdout, b"1\n", "{parameters}: {output:?}");
        assert_eq!(node.ask(parameters, "SELECT 1").await.unwrap(), ["1"]);
        node.client(parameters).connect_bare().await.unwrap();
    }
    assert_refused(node.psql("sslmode=disable"), "this port requires TLS");

    // A port on loopback takes both.
    for scheme in ["http", "https"] {
        let url = format!("{scheme}://{}", node.address("http"));
        assert!(node.client(&verified).get(&url, "/metrics").await.unwrap().contains("tidemark_"));
    }

    let mut other = command(&node.dir, &["authority"]);
    let other = other.env("TIDEMARK_SECRET", "another cluster's secret").output().unwrap();
    fs::write(node.path("other.pem"), other.stdout).unwrap();
    for mode in ["require", "verify-ca", "verify-full"] {
        let parameters = node.verifying(mode, "other.pem");
        assert_refused(node.psql(&parameters), "certificate verify failed");
        let error = node.ask(&parameters, "SELECT 1").await.unwrap_err();
        assert!(format!("{error:#}").contains("UnknownIssuer"), "{error:#}");
    }
}

#[tokio::test]
async fn only_probes_are_answered_in_the_clear() {
    let node = Lone::with(&["--tls", "on"]).await;
    let (client, http) =
        (node.client(&node.verifying("verify-full", "ca.pem")), node.address("http"));
    // Clients that say nothing hold up nobody.
    let _silent = TcpStream::connect(&http).await.unwrap();
    for path in ["/", "/metrics", "/status", "/sql"] {
        let refusal = client.get(&http, path).await.unwrap_err().to_string();
        assert!(refusal.contains("this port requires TLS"), "{refusal}");
    }
    for (scheme, path) in [("http", "/healthz"), ("https", "/readyz"), ("https", "/")] {
        client.get(&format!("{scheme}://{http}"), path).await.unwrap();
    }

    let endpoint = Endpoint::from_shared(format!("http://{}", node.address("flight"))).unwrap();
    let mut flight = FlightSqlServiceClient::new(endpoint.connect().await.unwrap());
    let refusal = flight.handshake("tidemark", PASSWORD).await.unwrap_err().to_string();
    assert!(refusal.contains("this port requires TLS"), "{refusal}");

    let (mut early, mut answer) = (TcpStream::connect(node.address("sql")).await.unwrap(), vec![]);
    early.write_all(&[TLS_REQUEST, b"too soon"].concat()).await.unwrap();
    early.read_to_end(&mut answer).await.unwrap();
    assert!(answer[0] == b'E' && String::from_utf8_lossy(&answer).contains("unencrypted data"));

    // Far more than a socket's buffers hold, so that its end waits in the session's own.
    let long = node.ask("", "SELECT repeat('x', 20000000)").await.unwrap();
    assert_eq!(long[0].len(), 20_000_000);
}

#[tokio::test]
async fn a_given_certificate_is_checked_by_name_and_renewed_in_place() {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("old.pem"), make_certificate(&dir, "db.example")).unwrap();
    let node = Lone::start(dir, &["--tls-cert", "cert.pem", "--tls-key", "key.pem"], &[]).await;
    let (by_issuer, by_name) =
        ["verify-ca", "verify-full"].map(|it| node.verifying(it, "old.pem")).into();
    assert!(node.psql(&by_issuer).status.success());
    let (client, driver) = node.client(&by_issuer).connect().await.unwrap();
    tokio::spawn(driver);
    let error = node.ask(&by_name, "SELECT 1").await.unwrap_err();
    assert!(format!("{error:#}").contains("not valid for name"), "{error:#}");

    fs::write(node.path("key.pem"), "half written").unwrap();
    let is_kept = |event: &serde_json::Value| event.to_string().contains("keeping the old");
    eventually("the node looks", async || events(&node.dir).into_iter().find(is_kept)).await;
    node.ask(&by_issuer, "SELECT 1").await.unwrap();

    make_certificate(&node.dir, "127.0.0.1");
    let renewed = node.verifying("verify-full", "cert.pem") + "&channel_binding=require";
    eventually("it is renewed", async || node.ask(&renewed, "SELECT 1").await.ok()).await;
    assert_eq!(rows(&client, "SELECT 1").await.unwrap(), ["1"]);
}

#[tokio::test]
async fn any_curve_is_bound_to_logins_and_an_expired_certificate_replaces_none() {
    let dir = TempDir::new().unwrap();
    let request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-521 -sha512 -nodes -subj /CN=db \
        -addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out cert.pem";
    let made = Command::new("openssl").args(request.split(' ')).current_dir(&dir).output();
    assert!(made.expect("openssl is needed").status.success());
    fs::copy(dir.path().join("cert.pem"), dir.path().join("old.pem")).unwrap();
    let node = Lone::start(dir, &["--tls-cert", "cert.pem", "--tls-key", "key.pem"], &[]).await;
    let bound = node.verifying("verify-full", "old.pem") + "&channel_binding=require";
    assert!(node.psql(&bound).status.success());
    assert_eq!(node.ask(&bound, "SELECT 1").await.unwrap(), ["1"]);

    let mut params = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    params.not_after = rcgen::date_time_ymd(2020, 1, 1);
    let key = rcgen::KeyPair::generate().unwrap();
    let write = |name, tag, der| fs::write(node.path(name), pem::Pem::new(tag, der).to_string());
    write("cert.pem", "CERTIFICATE", params.self_signed(&key).unwrap().der().to_vec()).unwrap();
    write("key.pem", "PRIVATE KEY", key.serialize_der()).unwrap();
    let is_kept = |event: &serde_json::Value| event.to_string().contains("valid only from");
    eventually("the node looks", async || events(&node.dir).into_iter().find(is_kept)).await;
    assert!(node.psql(&bound).status.success());
}

#[test]
fn senseless_certificates_and_modes_are_refused() {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("old.pem"), make_certificate(&dir, "a")).unwrap();
    make_certificate(&dir, "b");
    for (flags, reason) in [
        ("--tls-cert cert.pem", "need each other"),
        ("--tls-cert none.pem --tls-key key.pem", "cannot read none.pem"),
        ("--tls-cert key.pem --tls-key key.pem", "key.pem holds no certificate"),
        ("--tls-cert cert.pem --tls-key cert.pem", "cert.pem holds no unencrypted key"),
        ("--tls-cert old.pem --tls-key key.pem", "not that of the first certificate"),
        ("--tls-cert cert.pem --tls-key key.pem --tls off", "no use for a certificate"),
        ("--tls-names db:5433", "without a port"),
    ] {
        // No folder can be made here, so even a node that fails to refuse listens nowhere.
        let mut node = command(&dir, &["node", "--dir", "key.pem/data"]);
        assert_refused(node.args(flags.split(' ')).output().unwrap(), reason);
    }
    for (parameters, reason) in [
        ("sslmode=always", "sslmode must be"),
        ("sslmode=verify-full", "needs sslrootcert"),
        ("sslmode=require&sslrootcert=none.pem", "cannot read none.pem"),
        ("sslmode=require&sslrootcert=system", "needs sslmode=verify-full"),
    ] {
        let url = format!("postgresql:///tidemark?{parameters}");
        let mut export = command(&dir, &["export", "--connect", &url, "SELECT 1", "out.csv"]);
        assert_refused(export.output().unwrap(), reason);
    }
}
