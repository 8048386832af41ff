//! One attempt, as the coordinator drives it.

mod casting;
mod early;
mod owning;
mod reading;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::try_join;
use parking_lot::Mutex;
use tidemark_base::{Code, Error, NodeId, Position, RelationId};
use tidemark_cluster::{Cluster, LateQuotas, Outlook, Subject, Trace};
use tidemark_meta::{Command, Commit, EpochRecord, Fed, Intake, OpenAttempt, Splitting};
use tidemark_net::Request;
use tokio::time::{Instant, sleep};

pub use self::casting::Terms;
use self::casting::{Cast, Premises};
use self::early::Launched;
use self::reading::Readings;
use crate::assign::Suspects;
use crate::crowding::Inflow;
use crate::judge::Judge;
use crate::phases::{EpochPhases, Times};
use crate::protocol::Failure;
use crate::throttle::{Cost, Work};
use crate::{Job, Reading};

/// How often a running attempt checks that its nodes still report.
const WATCH_EVERY: Duration = Duration::from_millis(250);
/// A node that fails its part is passed over for this long.
pub const SUSPECT_FOR: Duration = Duration::from_secs(2);
/// For so many rows that a stream had in one epoch, one late row is always admitted to the next.
const ROWS_PER_LATE_ROW: u64 = 16;
/// A slice that only imports state counts as at most this many entries, which is all that it may take.
const MAX_IMPORTED_ENTRIES: u64 = 64 << 10;

/// Why an attempt did not commit.
#[derive(Debug)]
pub struct Setback {
    pub failure: Failure,
    /// The node that reported it, or that did not answer.
    pub node: Option<NodeId>,
}

impl From<Error> for Setback {
    fn from(error: Error) -> Self {
        Self { failure: error.into(), node: None }
    }
}

/// What the coordinator paces the next epoch by.
#[derive(Clone, Copy, Debug, Default)]
pub struct Summary {
    pub has_rows: bool,
    pub has_backlog: bool,
    pub is_lagging: bool,
    /// The cluster is so large that its nodes mostly waited, and need no rest before the next.
    pub is_restful: bool,
    /// How long the readers took, and how long all the rest.
    pub reading: Duration,
    pub rest: Duration,
}

/// What an attempt goes without, so that it needs less room.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Saving {
    Nothing,
    Rows,
    /// Also what the passing of time, backlogs and fills would change of views.
    RowsAndViews,
}

impl Saving {
    /// What is left to try if this has found the disks full.
    pub fn more(self) -> Option<Self> {
        match self {
            Self::Nothing => Some(Self::Rows),
            Self::Rows => Some(Self::RowsAndViews),
            Self::RowsAndViews => None,
        }
    }
}

pub struct Attempt<'a> {
    cluster: &'a Cluster,
    judge: &'a Judge,
    cast: Cast,
    premises: Premises,
    /// When the coordinator turned to it, after the last one had ended.
    began: Instant,
    /// The newest record. Until an early attempt is issued, that is not the one which it follows.
    last: Arc<EpochRecord>,
    /// The calls of an early attempt, until it is run.
    launched: Mutex<Option<Launched>>,
    /// None if each source reads for itself.
    squads: Option<u32>,
    /// It pins no rows, so that it needs next to no room.
    is_empty: bool,
    /// What is admitted once it has pinned the regions.
    late_quotas: LateQuotas,
    job: Job,
    /// A node for each call that has not been answered.
    awaited: Mutex<Vec<NodeId>>,
}

/// What the nodes say of one phase of an attempt.
#[derive(Default)]
struct Timing {
    /// The most that a node has computed, and staged.
    computing: Duration,
    /// The longest that one has taken in all.
    longest: Duration,
    staged: f64,
    /// Each step, with the node that took longest over it.
    steps: Vec<(&'static str, NodeId, Duration)>,
    times: Times,
}

impl Timing {
    fn add_to(&self, trace: &mut Trace) {
        self.steps.iter().for_each(|&(step, node, took)| trace.split_off(step, node, took));
    }

    fn note(&mut self, step: &'static str, node: NodeId, took: Duration) {
        match self.steps.iter_mut().find(|(name, ..)| *name == step) {
            Some(longest) if longest.2 < took => *longest = (step, node, took),
            Some(_) => {}
            None => self.steps.push((step, node, took)),
        }
    }
}

fn deposed<T>(_: T) -> Error {
    Code::RETRY.error("this node no longer leads the meta group")
}

impl<'a> Attempt<'a> {
    pub fn owner_nodes(&self) -> Vec<NodeId> {
        self.job.owner_nodes()
    }

    /// What was known of the nodes when it began.
    pub fn outlook(&self) -> &Outlook {
        &self.cast.outlook
    }

    /// How many attempts have failed since the last commit.
    pub fn failures(&self) -> u64 {
        self.premises.failures()
    }

    /// Whether a node can hold it up. A source cannot, since its reader turns to another.
    pub fn waits_for(&self, node: NodeId) -> bool {
        node == self.cluster.id()
            || self.job.owners.contains(&node)
            || self.awaited.lock().contains(&node)
    }

    /// Reads, computes, stages and commits. `last_commit` is when this coordinator last did.
    /// `pinned` is told where the ranges end, if the next attempt may be read from there at once.
    pub async fn run(
        &self,
        suspects: &mut Suspects,
        last_commit: Instant,
        pinned: oneshot::Sender<Vec<Position>>,
        trace: &mut Trace<'_>,
    ) -> Result<(Summary, Cost, EpochPhases), Setback> {
        let (started, me) = (Instant::now(), self.cluster.id());
        // What the nodes do not account for is spent between them.
        trace.begin("calls", None);
        let (choose, chosen) = oneshot::channel();
        let reading = async {
            let mut readings = tokio::select! {
                biased;
                readings = self.read(suspects, choose) => readings?,
                setback = self.until_down(self.owner_nodes()) => return Err(setback),
            };
            if self.job.early.is_none() {
                readings.timing.add_to(trace);
            }
            let Reading { pins, has_backlog, intake, .. } = &mut readings.all;
            pins.sort();
            let ends = Vec::from_iter(pins.iter().map(|pin| pin.end));
            if self.is_routine() && !intake.is_empty() && !*has_backlog && readings.lagging == 0 {
                _ = pinned.send(ends.clone());
            }
            self.cluster.admission().note_pins(ends, *has_backlog, self.quotas_after(intake));
            Ok((readings, started.elapsed()))
        };
        let owning = async {
            match self.own(chosen.await.map_err(deposed)?).await {
                Err(setback) if setback.failure.unreachable == setback.node => Err(setback),
                // An owner fails when a reader does, and the reader knows better why.
                outcome => Ok(outcome),
            }
        };
        let ((readings, read), owned) = try_join(reading, owning).await?;
        let Readings { all, lagging, timing: reading, .. } = readings;
        let (owners, owning) = owned?;
        owning.add_to(trace);
        trace.begin("commit", Some(me));
        let staged = started.elapsed();
        let Reading { pins, settled, intake, fed, has_backlog, due, terms, width } = all;
        let mut taken = self.slices(&fed);
        let OpenAttempt { epoch, attempt, .. } = self.job.open;
        let rows: u64 = intake.values().map(|intake| intake.rows).sum();
        let inflow = intake.iter().map(|(table, it)| (*table, it.rows)).collect();
        let commit = Commit {
            epoch,
            attempt,
            pins: pins.into_iter().filter(|pin| pin.start != pin.end).collect(),
            lagging_regions: lagging,
            settled,
            intake,
            has_backlog,
            due,
            terms,
            fed,
            owners,
            committed_at: self.job.open.now() + self.cast.at.elapsed(),
            elapsed: last_commit.elapsed(),
        };
        self.cluster.command_as_leader(&Command::Commit(commit)).await?;
        trace.subject = Subject::Epoch(Some(epoch));
        self.log_split();
        let (begun, total) = (started - self.began, started.elapsed());
        let is_early = self.job.early.is_some();
        tracing::debug!(%epoch, rows, is_early, ?begun, ?read, ?staged, ?total, "committed");
        let (late, waited) = self.cluster.admission().note_commit();
        taken.extend(late.iter().map(|(stream, rows)| (Work::Late(*stream), *rows as f64)));
        let cost = Cost {
            taken,
            has_live_rows: rows > late.values().sum(),
            width: self.job.width,
            used_width: width,
            took: (begun + total - read + reading.longest).max(begun + total),
            computing: reading.computing + owning.computing,
            staged: owning.staged,
            inflow: Inflow { rows: inflow, admitted: late, waited, has_backlog },
        };
        let mut times = Times::default();
        times.note("begin", me, begun);
        if is_early {
            times.note("ahead", me, self.began - self.cast.at);
        }
        [reading.times, owning.times].into_iter().for_each(|later| times.extend(later));
        times.note("commit", me, total - staged);
        let phases = EpochPhases {
            epoch,
            coordinator: me,
            started_at: self.job.open.now(),
            took: self.cast.at.elapsed(),
            rows,
            phases: times.into_phases(),
        };
        let is_restful = self.cluster.squads().is_some();
        let summary = Summary {
            has_rows: rows > 0,
            has_backlog,
            is_lagging: lagging > 0,
            is_restful,
            reading: reading.longest,
            rest: total - read,
        };
        Ok((summary, cost, phases))
    }

    /// A few late rows among many add next to nothing to an epoch. Their write would be the oldest that
    /// every view lacks, for as long as it had to wait for a quota.
    fn quotas_after(&self, intake: &BTreeMap<RelationId, Intake>) -> LateQuotas {
        let is_calm = self.failures() == 0 && !self.premises.has_backlogs;
        let trickles = intake.iter().map(|(stream, it)| (*stream, it.rows / ROWS_PER_LATE_ROW));
        LateQuotas { trickles: trickles.filter(|_| is_calm).collect(), ..self.late_quotas.clone() }
    }

    fn log_split(&self) {
        let now = self.cluster.read_as_leader(|state| state.epochs.current().splitting);
        if let Some(Splitting { split, .. }) =
            now.ok().flatten().filter(|it| Some(*it) != self.last.splitting)
        {
            tracing::info!(phase = ?split.phase, split.parents, split.children, "splitting the partitions");
        }
    }

    /// What it has taken of a fill, and of backlogs.
    fn slices(&self, fed: &Fed) -> Vec<(Work, f64)> {
        let fill = self.job.open.slice.map(|slice| match fed.most_rows {
            0 => (Work::Fill(slice.cohort), slice.rows.min(MAX_IMPORTED_ENTRIES) as f64),
            rows => (Work::Fill(slice.cohort), rows as f64),
        });
        let backlogs =
            self.premises.has_backlogs.then_some((Work::Backlogs, self.job.backlog_share));
        fill.into_iter().chain(backlogs).collect()
    }

    async fn delegate<T, R>(&self, node: NodeId, request: R) -> Result<T, Setback>
    where
        R: Request<Reply = Result<T, Failure>>,
    {
        self.watch(node, self.cluster.net().call(node, request)).await?.map_err(failed(node))
    }

    /// Waits for a call to a node, for as long as that answers and reports.
    async fn watch<T>(
        &self,
        node: NodeId,
        call: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Setback> {
        self.awaited.lock().push(node);
        let outcome = tokio::select! {
            biased;
            reply = call => reply.map_err(|e| silent(node, &e.message)),
            setback = self.until_down(vec![node]) => Err(setback),
        };
        self.awaited.lock().extract_if(.., |it| *it == node).next();
        outcome
    }

    /// A node whose disk hangs still answers, but stops reporting.
    async fn until_down(&self, nodes: Vec<NodeId>) -> Setback {
        loop {
            sleep(WATCH_EVERY).await;
            match self.cluster.first_down(&nodes) {
                Ok(None) => {}
                Ok(Some(node)) => return silent(node, "it has stopped reporting"),
                Err(refusal) => return deposed(refusal).into(),
            }
        }
    }
}

fn failed(node: NodeId) -> impl Fn(Failure) -> Setback {
    move |failure| Setback { failure, node: Some(node) }
}

fn silent(node: NodeId, why: &str) -> Setback {
    let error = Code::RETRY.error(format!("node {node} does not answer: {why}"));
    Setback { failure: Failure { unreachable: Some(node), ..error.into() }, node: Some(node) }
}
