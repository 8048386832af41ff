//! `up`, `node`, `init` and `status`, as a user runs them.

#[path = "commands/files.rs"]
mod files;
#[path = "commands/guards.rs"]
mod guards;
mod harness;
#[path = "commands/settings.rs"]
mod settings;
#[path = "commands/tls.rs"]
mod tls;

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Output};

use harness::{Cluster, Process, connect, eventually, rows, tidemark};
use nix::sys::signal::Signal;
use tempfile::TempDir;

const SECRET: &str = "a secret that is long enough";

#[track_caller]
fn assert_refused(output: Output, reason: &str) {
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains(reason), "{}: {message}", output.status);
}

fn node(dir: &Path) -> Command {
    let mut command = tidemark();
    command.args(["node", "--dir"]).arg(dir).env("TIDEMARK_SECRET", SECRET);
    command
}

#[tokio::test]
async fn up_stops_its_nodes_and_reopens_the_same_data_on_the_same_ports() {
    let mut cluster = Cluster::start(&["--regions", "5", "--memory", "512MiB"]).await;
    let first_run = cluster.nodes.clone();
    assert_eq!(first_run.iter().map(|node| node.id).collect::<Vec<_>>(), [1, 2, 3]);
    assert!(cluster.output().starts_with(&format!("ready {}\n", first_run[0].psql)));
    let secret = cluster.dir.path().join("secret");
    assert_eq!(secret.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let listing = fs::read_to_string(cluster.dir.path().join("cluster.json")).unwrap();
    assert!(!listing.contains(fs::read_to_string(secret).unwrap().trim()));

    let client = cluster.connect(2).await;
    assert_eq!(rows(&client, "SELECT count(*) FROM system.regions").await.unwrap(), ["5"]);
    client.batch_execute("CREATE TABLE t (id int)").await.unwrap();
    client.batch_execute("INSERT INTO t VALUES (7)").await.unwrap();
    first_run[1].signal(Signal::SIGSTOP);
    assert!(cluster.stop(Signal::SIGTERM).success());
    assert!(first_run.iter().all(|node| node.is_gone()));

    assert_refused(cluster.command(&["up", "--nodes", "5"]), "has 3 nodes");
    assert_refused(cluster.command(&["up", "--regions", "6"]), "are fixed");
    cluster.reopen().await;
    assert!(cluster.nodes.iter().zip(&first_run).all(|(now, before)| now.argv == before.argv));
    assert_eq!(rows(&cluster.connect(0).await, "SELECT * FROM t").await.unwrap(), ["7"]);
}

#[test]
fn up_keeps_nothing_of_a_cluster_that_it_cannot_found() {
    let dir = tempfile::tempdir().unwrap();
    let up = ["up", "--port", "0", "--partitions", "513", "--dir"];
    let output = tidemark().args(up).arg(dir.path()).output().unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("512"));
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn a_drain_that_is_refused_leaves_the_node_as_it_was() {
    let cluster = Cluster::start(&[]).await;
    let client = cluster.connect(0).await;
    let drain = async |id| client.batch_execute(&format!("ALTER SYSTEM DRAIN NODE {id}")).await;
    drain(1).await.unwrap();
    drain(2).await.unwrap();
    assert_eq!(drain(3).await.unwrap_err().code().unwrap().code(), "40001");
    let draining = "SELECT node_id FROM system.nodes WHERE state = 'draining' ORDER BY 1";
    assert_eq!(rows(&client, draining).await.unwrap(), ["1", "2"]);
}

#[tokio::test]
async fn up_makes_a_password_that_only_its_owner_can_learn() {
    let cluster = Cluster::start(&["--nodes", "1"]).await;
    let (node, password) = (&cluster.nodes[0], cluster.password());
    let mode = |name| cluster.dir.path().join(name).metadata().unwrap().permissions().mode();
    let modes = ["password", "pgpass", "cluster.json", "node1"].map(|name| mode(name) & 0o777);
    assert_eq!(modes, [0o600, 0o600, 0o600, 0o700]);
    for shown in [cluster.output(), node.argv.join(" "), fs::read_to_string(&node.log).unwrap()] {
        assert!(!shown.contains(&password), "{shown}");
    }
    let refusal = connect(&node.url_for("tidemark", "guess")).await.unwrap_err();
    assert_eq!(refusal.code().map(|code| code.code()), Some("28P01"));

    let file = cluster.dir.path().join("one.csv");
    let export = ["export", "SELECT 1 AS one", file.to_str().unwrap()];
    let by_url = |url: &str| tidemark().args(export).args(["--connect", url]).output().unwrap();
    assert_refused(by_url(node.psql.split('?').next().unwrap()), "without a password");
    assert!(by_url(&node.psql).status.success());
    fs::remove_file(&file).unwrap();
    assert!(cluster.command(&export).status.success());
    assert_eq!(fs::read_to_string(&file).unwrap(), "one\n1\n");
}

#[tokio::test]
async fn a_dead_node_is_reported_and_its_argv_brings_it_back() {
    let mut cluster = Cluster::start(&[]).await;
    assert_eq!(cluster.status().await["nodes"].as_array().unwrap().len(), 3);
    cluster.nodes[0].signal(Signal::SIGTERM);
    let is_reported =
        async || cluster.output().contains("has exited (exit status: 0)").then_some(());
    eventually("up reports the exit", is_reported).await;
    let is_down = async || (cluster.status().await["nodes"][0]["state"] == "down").then_some(());
    eventually("the status shows it", is_down).await;
    assert!(cluster.command(&["status"]).stdout.starts_with(b"not healthy"));

    cluster.restart(0);
    cluster.await_ready().await;
    let is_healthy = async || (cluster.status().await["healthy"] == true).then_some(());
    eventually("the cluster is healthy", is_healthy).await;
    assert!(cluster.stop(Signal::SIGINT).success());
    cluster.await_exit(0).await;
}

#[tokio::test]
async fn a_folder_has_one_process_and_a_cluster_one_founding() {
    let cluster = Cluster::start(&["--nodes", "1"]).await;
    let twin = tidemark().args(&cluster.nodes[0].argv[1..]).output().unwrap();
    assert_refused(twin, &format!("is in use by process {}", cluster.nodes[0].pid));
    assert_refused(cluster.command(&["up"]), "is in use");
    assert_refused(cluster.command(&["init"]), "already founded");
    assert_eq!(rows(&cluster.connect(0).await, "SELECT 1").await.unwrap(), ["1"]);
}

#[tokio::test]
async fn a_node_waits_for_init_and_checks_the_secret_and_the_password() {
    // The ports of a node that is down stay claimed for as long as its `up` runs.
    let mut lender = Cluster::start(&["--nodes", "1"]).await;
    lender.kill(&[0]).await;
    let lent = &lender.nodes[0];
    let value = |flag| &lent.argv[lent.argv.iter().position(|given| given == flag).unwrap() + 1];
    let addresses = ["--listen", "--sql", "--http", "--flight"].map(|flag| [flag, value(flag)]);

    let mut command = node(&lender.dir.path().join("own"));
    command.args(addresses.concat()).env("TIDEMARK_PASSWORD", "sesame");
    let mut process = Process::spawn(&mut command, &lender.dir.path().join("own.log"));
    assert_eq!(eventually("the node is alive", async || lent.get("/healthz").await).await, 200);
    assert_eq!(lent.get("/readyz").await, Some(503));

    let init = |secret| {
        let arguments = ["init", "--nodes", "1", "--regions", "2", "--connect", value("--listen")];
        tidemark().args(arguments).env("TIDEMARK_SECRET", secret).output().unwrap()
    };
    assert_refused(init("not the secret of this cluster"), "different cluster secrets");
    for phrase in ["Tidemark-Production-2027", "12345678901234567890", "a1a1a1a1a1a1a1a1a1a1a1a1"] {
        assert_refused(init(phrase), "could be guessed");
    }
    let mut unasked = tidemark();
    unasked.args(["init", "--connect", value("--listen")]).env("TIDEMARK_SECRET", SECRET);
    assert_refused(unasked.output().unwrap(), "to found a cluster of one node, give --nodes 1");
    assert_eq!(lent.get("/readyz").await, Some(503));
    assert!(init(SECRET).status.success());
    lender.await_ready().await;
    let refusal = connect(&lent.url_for("tidemark", "wrong")).await.unwrap_err();
    assert_eq!(refusal.code().map(|code| code.code()), Some("28P01"));
    let client = connect(&lent.url_for("tidemark", "sesame")).await.unwrap();
    assert_eq!(rows(&client, "SELECT count(*) FROM system.regions").await.unwrap(), ["2"]);
    assert!(process.stop(Signal::SIGTERM).success());
}

#[test]
fn a_node_starts_with_no_secret_or_public_password_that_can_be_guessed() {
    let dir = TempDir::new().unwrap();
    // No folder can be made there, so even a node that fails to refuse listens nowhere.
    fs::write(dir.path().join("file"), "").unwrap();
    let node = || node(&dir.path().join("file/data"));
    let output = node().env("TIDEMARK_SECRET", "tidemark-production-2027").output();
    assert_refused(output.unwrap(), "this secret could be guessed");
    let output = node()
        .args(["--sql", "0.0.0.0:0"])
        .env("TIDEMARK_PASSWORD", "Harbour-lights-at-7")
        .output();
    assert_refused(output.unwrap(), "the password of tidemark could be guessed");
}

#[test]
fn unsafe_or_senseless_options_are_refused_before_anything_starts() {
    let dir = TempDir::new().unwrap();
    let file = dir.path().join("secret");
    fs::write(&file, SECRET).unwrap();
    // No folder can be made here, so even a node that fails to refuse listens nowhere.
    let data = file.join("data");
    let run = |arguments: &[&str]| node(&data).args(arguments).output().unwrap();
    for flag in ["--listen", "--sql", "--http", "--flight"] {
        assert_refused(run(&[flag, "0.0.0.0:0"]), "need a password");
    }
    assert_refused(run(&["--memory", "lots"]), "such as 512MiB");
    assert_refused(run(&["--memory", "512"]), "at least");
    assert_refused(run(&["--join", "127.0.0.1"]), "HOST:PORT");
    assert_refused(node(&data).env_remove("TIDEMARK_SECRET").output().unwrap(), "--secret-file");
    assert_refused(node(&data).env("TIDEMARK_SECRET", "short").output().unwrap(), "at least");
    assert_refused(node(&data).env("TIDEMARK_PASSWORD", "").output().unwrap(), "is empty");
    let output = node(dir.path())
        .arg("--secret-file")
        .arg(&file)
        .args(["--join", "nonsense"])
        .output()
        .unwrap();
    assert_refused(output, "outside --dir");

    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = taken.local_addr().unwrap().port().to_string();
    let output =
        tidemark().args(["up", "--port", &port, "--dir"]).arg(dir.path()).output().unwrap();
    assert_refused(output, "choose another --port");
}
