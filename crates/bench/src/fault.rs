//! Faults that the benchmark deals to its own local cluster while the load runs.
//!
//! It acts as an operator or an accident would: with signals, `cluster.json` and `/readyz`. Every
//! node is serving again before the views are checked.

use std::fs::File;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::process::Command;
use tokio::time::{sleep, timeout};

use crate::args::{Fault, FaultKind, Victim};
use crate::client::Select;
use crate::clock::{self, MINUTE, Micros, SECOND};
use crate::cluster::Node;
use crate::http;
use crate::load::Load;

const POLL: Duration = Duration::from_millis(50);
/// How long after a node is ready its regions' leaders are still moving back to it.
const SETTLE: Duration = Duration::from_millis(500);
const QUERY_LIMIT: Duration = Duration::from_secs(2);
/// How long a node has to exit, or to become ready.
const PATIENCE: Duration = Duration::from_secs(120);
/// A rolling restart aims this far above the rate that it must reach.
const PACE_MARGIN: f64 = 1.1;

/// What was done to the cluster.
#[derive(Default)]
pub struct Dealt {
    /// When the first signal was sent.
    pub began: Micros,
    /// For each time that a node was started again or thawed, how long it took to become ready.
    pub returns: Vec<Micros>,
    /// Of regions. The meta group's and the state groups' leaders move too, uncounted.
    pub leader_moves: u64,
}

pub async fn deal(load: Arc<Load>, fault: Fault, mut nodes: Vec<Node>) -> anyhow::Result<Dealt> {
    let dealt = match fault.kind {
        FaultKind::RollingRestart => roll(&load, &mut nodes, fault.leader_moves).await?,
        FaultKind::Kill | FaultKind::Freeze => outage(&load, &mut nodes, fault).await?,
    };
    clock::sleep_until(load.end).await;
    Ok(Dealt { leader_moves: load.leader_moves(), ..dealt })
}

/// Restarts the nodes in turn, each as soon as the moves seen fall behind `moves_per_minute`.
async fn roll(load: &Load, nodes: &mut [Node], moves_per_minute: u32) -> anyhow::Result<Dealt> {
    let mut dealt = Dealt { began: load.start + 3 * SECOND, ..Dealt::default() };
    let micros_per_move = MINUTE as f64 / (f64::from(moves_per_minute) * PACE_MARGIN);
    clock::sleep_until(dealt.began).await;
    while clock::now() < load.end {
        let earned = load.leader_moves() as f64 * micros_per_move;
        if clock::now() < load.start + earned as Micros {
            sleep(POLL).await;
            continue;
        }
        let node = &mut nodes[dealt.returns.len() % nodes.len()];
        node.end(Signal::SIGTERM).await?;
        node.restart()?;
        dealt.returns.push(node.await_ready().await?);
        // The moves back to the node belong to this restart.
        sleep(SETTLE).await;
    }
    Ok(dealt)
}

/// Takes one node away for a while, with twice as much of the run after that as before it.
async fn outage(load: &Load, nodes: &mut [Node], fault: Fault) -> anyhow::Result<Dealt> {
    let length = Micros::from(fault.seconds) * SECOND;
    clock::sleep_until(load.start + (load.end - load.start - length) / 3).await;
    let sql = "SELECT node_id FROM system.nodes WHERE role = 'coordinator'";
    let found = load.bench.nodes.client(0, QUERY_LIMIT).insist(&Select(sql, &[]), PATIENCE).await?;
    let coordinator = found.rows.concat().first().context("no node coordinates")?.integer();
    let is_victim =
        |node: &&mut Node| (node.id == coordinator) == (fault.victim == Victim::Coordinator);
    let node = nodes.iter_mut().find(is_victim).context("the cluster has no such node")?;

    let began = clock::now();
    if fault.kind == FaultKind::Freeze {
        node.signal(Signal::SIGSTOP)?;
        clock::sleep_until(began + length).await;
        node.signal(Signal::SIGCONT)?;
    } else {
        node.end(Signal::SIGKILL).await?;
        clock::sleep_until(began + length).await;
        node.restart()?;
    }
    Ok(Dealt { began, returns: vec![node.await_ready().await?], ..Dealt::default() })
}

impl Node {
    fn signal(&self, signal: impl Into<Option<Signal>>) -> anyhow::Result<()> {
        kill(Pid::from_raw(self.pid as i32), signal)
            .with_context(|| format!("node {} is gone", self.id))
    }

    /// Sends the signal, and waits for the exit.
    async fn end(&self, signal: Signal) -> anyhow::Result<()> {
        self.signal(signal)?;
        let exit = async {
            while self.signal(None).is_ok() {
                sleep(POLL).await;
            }
        };
        timeout(PATIENCE, exit).await.with_context(|| format!("node {} does not exit", self.id))
    }

    /// `tidemark up` stops the new process with the others: it finds it by its folder.
    fn restart(&mut self) -> anyhow::Result<()> {
        let log = File::options().append(true).open(&self.log)?;
        let (program, arguments) = self.argv.split_first().context("argv is empty")?;
        let mut command = Command::new(program);
        command.args(arguments).kill_on_drop(true);
        let mut child =
            command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()?;
        self.pid = child.id().context("a new process has an id")?;
        tokio::spawn(async move { child.wait().await });
        Ok(())
    }

    /// Returns how long it took.
    async fn await_ready(&self) -> anyhow::Result<Micros> {
        let began = clock::now();
        let server = tidemark_client::parse(&self.sql)?;
        while http::get(&server, &self.http, "/readyz").await.is_none() {
            self.signal(None)?;
            let waited = clock::now() - began;
            ensure!(
                waited < PATIENCE.as_micros() as Micros,
                "node {} does not become ready",
                self.id
            );
            sleep(POLL).await;
        }
        Ok(clock::now() - began)
    }
}
