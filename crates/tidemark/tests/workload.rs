//! The whole workload on real node processes: 150 views, dashboards and keyed changes, at a rate
//! that two cores carry. `tidemark bench` does the checking.

mod generated;
mod harness;

use std::fs;
use std::net::TcpListener;
use std::time::Duration;

use harness::{Cluster, Process, eventually, tidemark};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use tempfile::TempDir;
use tokio::sync::Mutex;
use tokio::time::sleep;

/// Two of these clusters at once would starve each other on a small machine.
static TURN: Mutex<()> = Mutex::const_new(());

/// A run of `tidemark bench`.
struct Bench {
    process: Process,
    dir: TempDir,
}

impl Bench {
    /// Returns when the load begins.
    async fn start(flags: &[&str]) -> Self {
        let dir = TempDir::new().unwrap();
        let mut command = tidemark();
        command.args(["bench", "--rate", "2000", "--producers", "8", "--json", "report.json"]);
        let process =
            Process::spawn(command.args(flags).current_dir(&dir), &dir.path().join("log"));
        let mut bench = Self { process, dir };
        bench.await_line("Streaming").await;
        bench
    }

    async fn connect(cluster: &Cluster, seconds: &str) -> Self {
        let sql: Vec<_> = cluster.nodes.iter().map(|node| node.psql.as_str()).collect();
        let http: Vec<_> = cluster.nodes.iter().map(|node| node.http.as_str()).collect();
        let (sql, http) = (sql.join(","), http.join(","));
        Self::start(&["--seconds", seconds, "--connect", &sql, "--metrics", &http]).await
    }

    fn read(&self, file: &str) -> String {
        fs::read_to_string(self.dir.path().join(file)).unwrap()
    }

    async fn await_line(&mut self, start: &str) {
        eventually(start, async || {
            let (has_exited, log) = (self.process.exit_status().is_some(), self.read("log"));
            let is_there = log.lines().any(|line| line.starts_with(start));
            assert!(is_there || !has_exited, "{log}");
            is_there.then_some(())
        })
        .await;
    }

    /// Asserts that every view was checked and that no answer was wrong. Returns the report.
    async fn finish(mut self) -> Value {
        self.await_line("Checking").await;
        let status = eventually("the check ends", async || self.process.exit_status()).await;
        eprintln!("{}", self.read("log"));
        let report: Value = serde_json::from_str(&self.read("report.json")).unwrap();
        assert_eq!(report["wrong_answers"], 0);
        assert_eq!(report["views_checked"], if report["profile"] == "meters" { 12 } else { 150 });
        assert!(report["dashboard_totals_checked"].as_u64() > Some(0));
        assert!(report["analyst_answers_checked"].as_u64() >= Some(6));
        let is_fresh = report["freshness_max_s"].as_f64() <= Some(10.0);
        assert_eq!(status.success(), report["valid"] == true && is_fresh);
        assert_eq!(report["passed"], status.success());
        report
    }
}

#[tokio::test]
async fn a_short_run_is_valid() {
    let _turn = TURN.lock().await;
    let flags = ["--seconds", "8", "--mixed", "--preload", "5s", "--substations", "30000"];
    let bench = Bench::start(&flags).await;
    let report = bench.finish().await;
    assert_eq!(report["valid"], true);
    assert_eq!(report["rows_saved"], report["rows_offered"]);
}

/// The flags of one of `count` shares on a running cluster.
fn share_flags(cluster: &Cluster, count: usize) -> impl Fn(usize) -> Vec<String> + use<> {
    let lines = cluster.nodes.iter().map(|node| format!("{} {}\n", node.sql, node.http));
    let nodes = cluster.dir.path().join("nodes.txt");
    fs::write(&nodes, lines.collect::<String>()).unwrap();
    let meet = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    move |number| {
        let (nodes, share) = (nodes.display(), format!("--share={number}/{count}"));
        vec![format!("--connect-file={nodes}"), format!("--meet={meet}"), share]
    }
}

async fn share(spread: Vec<String>, run: &str) -> Bench {
    Bench::start(&Vec::from_iter(spread.iter().map(String::as_str).chain(run.split(' ')))).await
}

#[tokio::test]
async fn the_meters_are_checked_in_shares_and_a_stalled_share_shows() {
    let _turn = TURN.lock().await;
    let cluster = Cluster::start(&[]).await;
    let flags = share_flags(&cluster, 2);
    let run = "--profile meters --meters 2000 --seconds 10 --preload 3s --point-reads 20 \
               --connection-rate 100 --think 5";
    let (first, second) = tokio::join!(share(flags(1), run), share(flags(2), run));
    let pid = Pid::from_raw(second.process.id() as i32);
    sleep(Duration::from_secs(3)).await;
    kill(pid, Signal::SIGSTOP).unwrap();
    sleep(Duration::from_secs(2)).await;
    kill(pid, Signal::SIGCONT).unwrap();
    let report = first.finish().await;
    assert_eq!(report["rows_saved"], report["rows_offered"]);
    assert!(report["dashboard_answers_checked"].as_u64() > Some(0));
    for table in ["freshness", "phases", "cpu", "waits", "operators"] {
        assert!(report["time"][table]["rows"][0][1].as_f64() > Some(0.0), "{table}");
    }
    assert_eq!(report["point_reads"], 200);
    assert_eq!(report["per_view"].as_array().unwrap().len(), 12);
    assert!(report["worst_view"]["p99_s"].as_f64() >= report["freshness_p99_s"].as_f64());
    assert!(report["per_share"][1]["stall_max_s"].as_f64() > Some(1.9));
    assert!(report["per_share"][1]["send_delay_max_s"].as_f64() > Some(0.0));
    let sql = cluster.connect(0).await;
    let corrected = sql.query_one("SELECT count(*) FROM reads WHERE quality = 2", &[]).await;
    assert_eq!(corrected.unwrap().get::<_, i64>(0), 2);
}

#[tokio::test]
async fn a_run_whose_dashboards_are_over_ten_seconds_stale_fails() {
    let _turn = TURN.lock().await;
    let cluster = Cluster::start(&["--nodes", "1"]).await;
    let flags = ["--seconds", "19", "--no-changes", "--connect", &cluster.nodes[0].psql];
    let (sql, mut bench) = (cluster.connect(0).await, Bench::start(&flags).await);
    sql.batch_execute("ALTER SYSTEM SET epoch_interval = '12s'").await.unwrap();
    sleep(Duration::from_secs(13)).await;
    sql.batch_execute("ALTER SYSTEM RESET epoch_interval").await.unwrap();
    bench.await_line("Checking").await;
    bench.await_line("FAILED: freshness reached").await;
    assert_eq!(bench.finish().await["passed"], false);
}

#[tokio::test]
async fn a_run_can_use_tls_on_all_three_ports() {
    let _turn = TURN.lock().await;
    let mut cluster = Cluster::start(&["--nodes", "1"]).await;
    cluster.kill(&[0]).await;
    cluster.nodes[0].argv.extend(["--tls".into(), "on".into()]);
    cluster.restart(0);
    cluster.await_ready().await;
    let (node, roots) = (&cluster.nodes[0], cluster.dir.path().join("ca.pem"));
    let mut authority = tidemark();
    authority.args(["authority", "--secret-file"]).arg(cluster.dir.path().join("secret"));
    fs::write(&roots, authority.output().unwrap().stdout).unwrap();

    let sql = format!("{}&sslmode=verify-full&sslrootcert={}", node.psql, roots.display());
    let (http, flight) =
        (node.http.replace("http", "https"), node.flight.replace("grpc", "grpc+tls"));
    let urls = ["--connect", &sql, "--metrics", &http, "--flight", &flight];
    let bench =
        Bench::start(&[&urls[..], &["--writer", "flight", "--seconds", "3"]].concat()).await;
    let report = bench.finish().await;
    assert_eq!(report["rows_saved"], report["rows_offered"]);
    assert!(report["cpu_s_per_million_rows"].as_f64() > Some(0.0));
}

#[tokio::test]
async fn three_shares_give_one_checked_report() {
    let _turn = TURN.lock().await;
    let (cluster, dir) = (Cluster::start(&[]).await, TempDir::new().unwrap());
    let (flags, run) = (share_flags(&cluster, 3), "--seconds 6 --preload 1min --preload-one-in 20");
    let (first, _second, _third) =
        tokio::join!(share(flags(1), run), share(flags(2), run), share(flags(3), run));
    let report = first.finish().await;
    assert_eq!(report["valid"], true);
    assert!(report["rows_saved"].as_i64().unwrap().abs_diff(12_000) <= 8);
    assert!(report["dashboard_answers_checked"].as_u64() > Some(0));
    assert!(report["per_node"]["sent_bytes_per_s"]["coordinator"].as_f64() > Some(0.0));

    fs::write(dir.path().join("run.json"), report.to_string()).unwrap();
    let review = ["bench", "review", "run.json", "--json", "--window", "a<b=1..4", "--svg", "plot"];
    let output = tidemark().args(review).current_dir(&dir).output().unwrap();
    let windows: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(windows[0]["freshness_p99_s"].as_f64() > Some(0.0));
    assert!(fs::read_to_string(dir.path().join("plot")).unwrap().contains("a&lt;b"));
}

#[tokio::test]
async fn killing_the_coordinator_and_then_all_nodes_loses_and_doubles_nothing() {
    let _turn = TURN.lock().await;
    let mut cluster = Cluster::start(&[]).await;
    let bench = Bench::connect(&cluster, "20").await;
    for victims in [vec![cluster.coordinator().await], vec![0, 1, 2]] {
        sleep(Duration::from_secs(3)).await;
        cluster.kill(&victims).await;
        sleep(Duration::from_secs(3)).await;
        victims.into_iter().for_each(|node| cluster.restart(node));
        cluster.await_ready().await;
    }
    let report = bench.finish().await;
    assert_eq!(report["faults_seen"], true);
    assert!(report["freshness_max_s"].as_f64() > Some(3.0), "the outage must show");
    assert!(report["cpu_s_per_million_rows"].as_f64() > Some(0.0));
}

#[tokio::test]
async fn a_rolling_restart_loses_and_doubles_nothing() {
    let _turn = TURN.lock().await;
    let flags = ["--seconds", "12", "--fault", "rolling-restart", "--leader-moves", "48"];
    let report = Bench::start(&flags).await.finish().await;
    assert!(report["fault"]["returns"].as_u64() > Some(0));
}

#[tokio::test]
async fn a_write_that_the_benchmark_did_not_send_makes_its_run_invalid() {
    let _turn = TURN.lock().await;
    let cluster = Cluster::start(&["--nodes", "1"]).await;
    let mut bench = Bench::connect(&cluster, "3").await;
    let stray = "INSERT INTO readings VALUES (now(), 1, 0, 1, 230, 60, 13, 50, 0)";
    cluster.connect(0).await.batch_execute(stray).await.unwrap();
    let status = eventually("the run ends", async || bench.process.exit_status()).await;
    assert!(!status.success());
    let report = bench.read("report.json");
    assert!(report.contains("substation_last_seen at epoch"), "{report}");
    assert!(report.contains("grid_load_by_minute counts"), "{report}");
}

#[tokio::test]
async fn the_demo_checks_every_view_and_leaves_nothing_behind() {
    let (_turn, dir) = (TURN.lock().await, TempDir::new().unwrap());
    let mut demo = tidemark();
    let output = demo.args(["demo", "--seconds", "4"]).env("TMPDIR", dir.path()).output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{text}{}", String::from_utf8_lossy(&output.stderr));
    for part in [
        "http://",
        "the password in",
        "psql 'postgresql://",
        "rows/s",
        "freshness",
        "work_by_state",
        "All 150 views",
    ] {
        assert!(text.contains(part), "no {part:?} in {text}");
    }
    assert!(!text.contains('\x1b'), "piped output has escapes: {text}");
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}
