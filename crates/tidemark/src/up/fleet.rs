//! The node processes of a local cluster.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::Context;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use super::layout::Listed;
use crate::{lock, settings};

/// How long a node has to obey each signal that stops it.
const STOP_PATIENCE: Duration = Duration::from_secs(5);
/// How much of a dead node's log is shown.
const LAST_WORDS_BYTES: u64 = 1000;

/// Stops its nodes when it is dropped.
pub struct Fleet {
    pub nodes: Vec<Listed>,
    /// One for each node that was started, until it exits.
    children: Vec<Option<Child>>,
}

impl Fleet {
    pub fn start(nodes: Vec<Listed>) -> anyhow::Result<Self> {
        let mut fleet = Self { nodes, children: Vec::new() };
        for node in &mut fleet.nodes {
            let child = spawn(node).with_context(|| format!("cannot start node {}", node.id))?;
            node.pid = child.id();
            fleet.children.push(Some(child));
        }
        Ok(fleet)
    }

    /// Describes each node that has exited since the last call.
    pub fn reap(&mut self) -> Vec<String> {
        let mut reports = Vec::new();
        for (Listed { id, pid, log, .. }, slot) in self.nodes.iter().zip(&mut self.children) {
            if let Some(Ok(Some(status))) = slot.as_mut().map(Child::try_wait) {
                *slot = None;
                let words = last_words(log).unwrap_or_default();
                reports.push(format!(
                    "node {id} (process {pid}) has exited ({status}); {log} ends:{words}"
                ));
            }
        }
        reports
    }

    pub fn is_running(&self, index: usize) -> bool {
        self.children[index].is_some()
    }

    /// The process on each node's folder: ours, or one that was started again from its `argv`.
    fn processes(&self) -> Vec<Pid> {
        let process = |(node, child): (&Listed, &Option<Child>)| match child {
            Some(child) => Some(Pid::from_raw(child.id() as i32)),
            None => lock::holder(Path::new(&node.dir)),
        };
        self.nodes.iter().zip(&self.children).filter_map(process).collect()
    }
}

impl Drop for Fleet {
    /// SIGINT skips the handover, which has nobody to go to. SIGCONT lets a frozen node hear it.
    fn drop(&mut self) {
        for signals in [&[Signal::SIGINT, Signal::SIGCONT][..], &[Signal::SIGKILL]] {
            self.reap();
            for process in self.processes() {
                signals.iter().for_each(|&signal| _ = kill(process, signal));
            }
            let deadline = Instant::now() + STOP_PATIENCE;
            while !self.processes().is_empty() && Instant::now() < deadline {
                std::thread::sleep(Duration::from_millis(10));
                self.reap();
            }
        }
    }
}

fn spawn(node: &Listed) -> std::io::Result<Child> {
    let log = File::options().create(true).append(true).open(&node.log)?;
    let mut command = Command::new(&node.argv[0]);
    command.args(&node.argv[1..]);
    // These are meant for a node that runs alone, and would belie the listed addresses.
    for variable in settings::variables().iter().filter(|it| !it.starts_with("TIDEMARK_LOG_")) {
        command.env_remove(variable);
    }
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()
}

/// The last whole lines of a log, indented.
fn last_words(log: &str) -> std::io::Result<String> {
    let (mut file, mut bytes) = (File::open(log)?, Vec::new());
    let start = file.metadata()?.len().saturating_sub(LAST_WORDS_BYTES);
    file.seek(SeekFrom::Start(start))?;
    file.take(LAST_WORDS_BYTES).read_to_end(&mut bytes)?;
    let text = String::from_utf8_lossy(&bytes);
    Ok(text.lines().skip(usize::from(start > 0)).map(|line| format!("\n  {line}")).collect())
}
