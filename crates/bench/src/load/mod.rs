//! The clients that run against the cluster, and the record of what each sent and got.
//!
//! The clients only record. What their record means for freshness and correctness is worked out
//! from it by `measure` and `check`, once the epochs' pins are known.

mod analysts;
mod dashboards;
mod epochs;
mod ledger;
mod writers;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use tokio::task::JoinSet;

pub use analysts::{Asked, ask, question};
pub use dashboards::{Dashboard, Glance, Sample};
pub use epochs::{Epochs, Presence};
pub use ledger::{Content, Entry, Ledger};
pub use writers::{SAVE_WITHIN, preload};

use crate::args::Settings;
use crate::client::{Client, Execute, Failure, Nodes, Parameter, Read, Table};
use crate::clock::{self, Micros, SECOND};
use crate::workload::Workload;

/// How long a writer or a dashboard first waits before it tries another node.
const FIRST_LIMIT: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Micros = SECOND / 2;
/// How many wrong answers are described. All are counted.
const MAX_EXAMPLES: usize = 200;

/// The cluster under test, what is sent to it, and what has gone wrong so far.
pub struct Bench {
    pub settings: Settings,
    pub workload: Workload,
    pub nodes: Nodes,
    pub findings: Mutex<Findings>,
    newest_epoch: AtomicU64,
}

#[derive(Clone, Default)]
pub struct Findings {
    /// Reasons why the run is not valid.
    pub problems: Vec<String>,
    pub wrong_answers: u64,
    pub wrong_examples: Vec<String>,
    /// By the kind of client and of failure.
    pub failures: BTreeMap<String, Failures>,
}

#[derive(Clone, Serialize)]
pub struct Failures {
    pub count: u64,
    pub first: String,
}

impl Bench {
    pub fn new(settings: Settings, nodes: Nodes) -> Self {
        let workload = Workload::new(&settings, clock::now());
        Self { settings, workload, nodes, findings: Mutex::default(), newest_epoch: 0.into() }
    }

    pub fn note_problem(&self, problem: String) {
        let problems = &mut self.findings.lock().problems;
        if !problems.contains(&problem) && problems.len() < MAX_EXAMPLES {
            problems.push(problem);
        }
    }

    pub fn note_wrong(&self, description: String) {
        let mut findings = self.findings.lock();
        findings.wrong_answers += 1;
        if findings.wrong_examples.len() < MAX_EXAMPLES {
            findings.wrong_examples.push(description);
        }
    }

    fn note_failure(&self, client: &str, failure: &Failure) {
        let kind = match failure {
            Failure::Refused { code, .. } => code,
            Failure::Silent(_) => "no answer",
            Failure::Malformed(_) => "malformed answer",
        };
        let failures = &mut self.findings.lock().failures;
        let first = || Failures { count: 0, first: failure.to_string() };
        failures.entry(format!("{client}, {kind}")).or_insert_with(first).count += 1;
    }

    /// The newest epoch that any client has read.
    pub fn newest_epoch(&self) -> u64 {
        self.newest_epoch.load(Ordering::SeqCst)
    }

    /// Reads once, and holds the read to its promise: no epoch older than one that any client saw
    /// before it began.
    async fn read(
        &self,
        client: &mut Client,
        sql: &str,
        parameters: &[Parameter<'_>],
    ) -> Result<(Table, u64), Failure> {
        let floor = self.newest_epoch();
        let (table, epoch) = client.attempt(&Read(sql, parameters)).await?;
        self.newest_epoch.fetch_max(epoch, Ordering::SeqCst);
        if epoch < floor {
            self.note_wrong(format!(
                "a read saw epoch {epoch} after epoch {floor} was seen: {sql}"
            ));
        }
        Ok((table, epoch))
    }
}

/// The timed part of a run.
pub struct Load {
    pub bench: Arc<Bench>,
    pub start: Micros,
    pub end: Micros,
    /// The preloaded writes.
    pub history: Ledger,
    pub ledger: Ledger,
    pub epochs: Mutex<Epochs>,
    /// The views that were created.
    pub views: Vec<String>,
    pub dashboards: Vec<Dashboard>,
    pub asked: Mutex<Vec<Asked>>,
    /// The periods in which some node gave no answer.
    pub faults: Mutex<Vec<(Micros, Micros)>>,
}

impl Load {
    /// Schedules the load to start as soon as its clients can be connected.
    pub fn new(bench: Arc<Bench>, history: Ledger, views: &[String]) -> Arc<Self> {
        let to_connect = SECOND / 2 + Micros::from(bench.settings.producers) * 1000;
        let mut to_schedule = SECOND / 4;
        let (start, ledger) = loop {
            let start = clock::now() + to_schedule + to_connect;
            let ledger = Ledger::live(&bench, start);
            if clock::now() + to_connect <= start {
                break (start, ledger);
            }
            to_schedule *= 2;
        };
        Arc::new(Self {
            start,
            end: start + Micros::from(bench.settings.seconds) * SECOND,
            dashboards: Dashboard::all(if bench.settings.no_readers { &[] } else { views }, start),
            bench,
            history,
            ledger,
            epochs: Mutex::default(),
            views: views.to_vec(),
            asked: Mutex::default(),
            faults: Mutex::default(),
        })
    }

    /// Starts every client. Each ends by itself, soon after the load does.
    pub fn spawn(self: &Arc<Self>) -> JoinSet<()> {
        let mut clients = JoinSet::new();
        for lane in 0..self.ledger.lanes.len() {
            clients.spawn(writers::run(self.clone(), lane));
        }
        for number in 0..self.dashboards.len() {
            clients.spawn(dashboards::run(self.clone(), number));
        }
        for number in 0..self.bench.settings.analysts {
            clients.spawn(analysts::run(self.clone(), number));
        }
        for node in 0..self.bench.nodes.count() {
            clients.spawn(self.clone().probe(node));
        }
        clients
    }

    /// The preloaded writes and the timed ones.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.history.entries().chain(self.ledger.entries())
    }

    /// Notices faults, which nobody need announce to the benchmark.
    async fn probe(self: Arc<Self>, node: usize) {
        let mut client = self.bench.nodes.client_of(node, FIRST_LIMIT);
        while clock::now() < self.end {
            let began = clock::now();
            let answer = client.attempt(&Execute("SHOW server_version")).await;
            let has_failed = answer.is_err_and(|failure| failure.is_transient());
            // A node that refuses says so to each client itself, and may yet finish their work.
            let has_timed_out = clock::now() - began >= FIRST_LIMIT.as_micros() as Micros;
            self.bench.nodes.set_silent(node, has_failed && has_timed_out);
            if has_failed {
                self.faults.lock().push((began, clock::now()));
            }
            clock::sleep_until(began + PROBE_INTERVAL).await;
        }
        self.bench.nodes.set_silent(node, false);
    }
}
