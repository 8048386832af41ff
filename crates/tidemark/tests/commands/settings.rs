//! A node's settings from a file and the environment, and its log.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{Process, eventually, tidemark};
use crate::{SECRET, assert_refused};

pub const PASSWORD: &str = "5f1c9e07b3d24a68c0e97d41";
const FILE: &str = r#"
dir = "data"
listen = "127.0.0.1:0"
sql = "127.0.0.1:0"
http = "127.0.0.1:0"
flight = "127.0.0.1:0"
join = []
memory = "1GiB"
threads = 2
log-format = "json"
"#;

/// A cluster of one node, which is set up by a file.
pub struct Lone {
    _process: Process,
    pub dir: TempDir,
    started: Value,
}

/// The binary, in `dir`.
pub fn command(dir: &TempDir, arguments: &[&str]) -> Command {
    let mut command = tidemark();
    command.current_dir(dir).args(arguments).env("HOME", dir.path()).env_remove("RUST_LOG");
    command.env("TIDEMARK_SECRET", SECRET).env("TIDEMARK_PASSWORD", PASSWORD);
    command
}

/// The lines of the log so far, each of which must be JSON.
pub fn events(dir: &TempDir) -> Vec<Value> {
    let log = fs::read_to_string(dir.path().join("log")).unwrap();
    let whole = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    whole.map(|line| serde_json::from_str(line).unwrap_or_else(|_| panic!("{log}"))).collect()
}

impl Lone {
    pub async fn start(dir: TempDir, flags: &[&str], variables: &[(&str, &str)]) -> Self {
        fs::write(dir.path().join("node.toml"), FILE).unwrap();
        let mut node = command(&dir, &["node"]);
        node.args(flags).env("TIDEMARK_CONFIG", "node.toml").envs(variables.iter().copied());
        let mut process = Process::spawn(&mut node, &dir.path().join("log"));
        let started = eventually("the node starts", async || {
            assert!(process.exit_status().is_none(), "{:?}", events(&dir));
            events(&dir).into_iter().find(|event| event["message"] == "started")
        });
        let started = started.await;
        let init = [
            "init",
            "--nodes",
            "1",
            "--regions",
            "2",
            "--connect",
            started["listen"].as_str().unwrap(),
        ];
        let output = command(&dir, &init).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        let node = Self { _process: process, dir, started };
        let (client, http) = (node.client("sslmode=disable"), node.address("http"));
        eventually("it is ready", async || client.get(&http, "/readyz").await.ok()).await;
        node
    }

    /// On loopback, wherever else it listens.
    pub fn address(&self, port: &str) -> String {
        format!("127.0.0.1:{}", self.started[port].as_str().unwrap().rsplit_once(':').unwrap().1)
    }

    pub fn url(&self, parameters: &str) -> String {
        format!("postgresql://tidemark:{PASSWORD}@{}/tidemark?{parameters}", self.address("sql"))
    }

    pub fn client(&self, parameters: &str) -> tidemark_client::Server {
        tidemark_client::parse(&self.url(parameters)).unwrap()
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }
}

#[tokio::test]
async fn a_flag_wins_over_a_variable_and_that_over_the_file() {
    let variables = [("TIDEMARK_DIR", "of-variable"), ("TIDEMARK_ZONE", "of-variable")];
    let node = Lone::start(TempDir::new().unwrap(), &["--zone", "of-flag"], &variables).await;
    assert!(node.path("of-variable").is_dir() && !node.path("data").exists());
    let sql = "SELECT zone FROM system.nodes";
    let export = ["export", "--connect", &node.url(""), sql, "zone.csv"];
    let output = command(&node.dir, &export).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(fs::read_to_string(node.path("zone.csv")).unwrap(), "zone\nof-flag\n");
}

#[test]
fn a_bad_setting_is_named_with_its_place() {
    let dir = TempDir::new().unwrap();
    let node = || command(&dir, &["node", "--config", "node.toml"]);
    assert_refused(node().output().unwrap(), "cannot read node.toml");
    for (file, reason) in [
        ("memroy = '1GiB'", r#"node.toml, key "memroy": no such setting; there are dir, listen"#),
        ("[node]\nzone = 'a'", r#"key "node""#),
        ("memory = 'lots'", r#"key "memory": invalid value "lots": expected a size such as"#),
        ("threads = 0", r#"key "threads": invalid value "0""#),
        ("threads = 1.5", "expected a string, a whole number or a list"),
        ("zone = ['a', 'b']", "expected one value"),
        ("tls = 'yes'", "expected one of auto, on, off"),
        ("log-level = 'inof'", "expected error, warn, info"),
        ("config = 'other.toml'", "one file cannot name another"),
        ("zone = 'a'\npassword = hunter2", "node.toml, line 2: "),
        ("password = 'hunter2'", "no such setting"),
        ("zone = 'a'", "--dir"),
    ] {
        fs::write(dir.path().join("node.toml"), file).unwrap();
        let output = node().output().unwrap();
        assert_eq!(output.status.code(), Some(2), "{file}");
        assert!(!String::from_utf8_lossy(&output.stderr).contains("hunter2"));
        assert_refused(output, reason);
    }
    let output = node().env("TIDEMARK_MEMORY", "lots").output().unwrap();
    assert_refused(output, r#"TIDEMARK_MEMORY: invalid value "lots""#);
}

#[test]
fn text_in_a_log_stays_on_its_line_in_both_formats() {
    let (dir, text) = (TempDir::new().unwrap(), "a\nERROR \"b\"\r\u{1b}[2J\u{2028}\u{202e}");
    let log = |format: &str| {
        let flags = ["node", "--dir", "data", "--log-level", "off", "--log-format", format];
        let output = command(&dir, &flags).args(["--join", text]).output().unwrap();
        let log = String::from_utf8(output.stderr).unwrap();
        assert!(
            log.trim_end_matches('\n').bytes().all(|byte| matches!(byte, b' '..=b'~')),
            "{log}"
        );
        log
    };
    assert!(log("text").contains(r#"a\nERROR "b"\u000d"#));
    let event: Value = serde_json::from_str(&log("json")).unwrap();
    assert_eq!(event["level"], "ERROR");
    assert_eq!(event["message"], format!("{text} is not a HOST:PORT"));
}

#[test]
fn bash_completes_a_flag() {
    let script = r#"source <("$0" completions bash)
        COMP_WORDS=(tidemark node --tls-c) COMP_CWORD=2
        _tidemark tidemark --tls-c node; echo "${COMPREPLY[@]}""#;
    let bash = Command::new("bash").args(["-c", script]).arg(tidemark().get_program()).output();
    assert_eq!(String::from_utf8(bash.unwrap().stdout).unwrap(), "--tls-cert\n");
}
