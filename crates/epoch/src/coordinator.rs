//! When epochs start, and what follows a failed attempt.
//!
//! Epochs never queue. The next starts a period after the last one started (`pacing`), or at once
//! if that time has passed. Its reading may [start earlier](Attempt::read_ahead).
//!
//! Room is made by epochs: those that drop or truncate, and those that let rows expire. So an attempt
//! that finds the disks full is followed by one that takes in no rows, and if need be by one that
//! also leaves views behind.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{pending, select};
use tidemark_base::{Code, Error, GroupId, NodeId, Position};
use tidemark_cluster::{Cluster, Subject, Trace, Tuning, Urgency};
use tidemark_meta::{Command, Grow};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::Switches;
use crate::assign::Suspects;
use crate::attempt::{Attempt, Saving, Setback, Summary, Terms};
use crate::judge::{Judge, find_culprits, until_held_up};
use crate::pacing::Pacer;
use crate::phases::{EpochPhases, PhaseLog};
use crate::spreading::{Load, Spreading};
use crate::throttle::{Cost, Throttle, Work};

const POLL: Duration = Duration::from_millis(20);
/// A new coordinator waits this long to hear who leads the state groups, and so should own them.
const FIRST_REPORTS_WITHIN: Duration = Duration::from_millis(500);
/// The pause after a failed attempt doubles up to this.
const LONGEST_BACKOFF: Duration = Duration::from_millis(320);
/// The pause after an epoch that has left views behind for want of room. Each takes a little more.
const FULL_DISKS_PAUSE: Duration = Duration::from_secs(1);
/// After a bug, which may have been the short schedule's, owners run every stage for this long.
const LONG_SCHEDULE_FOR: Duration = Duration::from_secs(60);

pub async fn run(cluster: Arc<Cluster>, phases: Arc<PhaseLog>, switches: Switches) {
    loop {
        let (term, judge) = (cluster.until_meta_leader().await, Judge::default());
        Coordinator::new((&cluster, &phases, &judge), term, switches).lead().await;
        sleep(POLL).await;
    }
}

struct Coordinator<'a> {
    cluster: &'a Arc<Cluster>,
    phases: &'a PhaseLog,
    term: u64,
    suspects: Suspects,
    judge: &'a Judge,
    pacer: Pacer,
    throttle: Throttle,
    spreading: Spreading,
    last_commit: Instant,
    /// The owners of the last attempt, if it has committed. Any other starts cold.
    warm_owners: Vec<NodeId>,
    /// Why the last attempt failed, if that was for want of room, and what the next goes without.
    full_disks: Option<(Error, Saving)>,
    /// When an attempt last failed for a bug.
    bug_met_at: Option<Instant>,
    switches: Switches,
    /// The next attempt, if its readers have been called.
    early: Option<Attempt<'a>>,
}

impl<'a> Coordinator<'a> {
    fn new(
        (cluster, phases, judge): (&'a Arc<Cluster>, &'a PhaseLog, &'a Judge),
        term: u64,
        switches: Switches,
    ) -> Self {
        let (suspects, pacer, throttle, full_disks) = Default::default();
        let last_commit = Instant::now();
        Self {
            cluster,
            phases,
            term,
            suspects,
            judge,
            pacer,
            throttle,
            spreading: Spreading::default(),
            last_commit,
            warm_owners: Vec::new(),
            full_disks,
            bug_met_at: None,
            switches,
            early: None,
        }
    }

    fn leads(&self) -> bool {
        self.cluster.meta_term() == Ok(self.term)
    }

    async fn lead(mut self) {
        tracing::info!(term = self.term, "coordinating epochs");
        if let Some(Tuning { width, .. }) = self.cluster.tuning() {
            self.throttle.inherit(width);
        }
        if timeout(FIRST_REPORTS_WITHIN, self.hear_from_owners()).await.is_err() {
            self.cluster.hear_from_all().await;
        }
        let (mut backoff, mut late_at) = (Duration::ZERO, None);
        while self.leads() {
            let (started, (full_disks, saving)) = (Instant::now(), self.full_disks.take().unzip());
            let saving = saving.unwrap_or(Saving::Nothing);
            let late = *late_at.get_or_insert(started + self.pacer.late_after());
            match self.attempt(late, saving, full_disks).await {
                Ok(summary) => {
                    (self.last_commit, backoff, late_at) = (Instant::now(), Duration::ZERO, None);
                    self.pacer.note(started.elapsed(), summary);
                    if saving == Saving::RowsAndViews {
                        sleep(FULL_DISKS_PAUSE).await;
                    }
                    if self.early.is_none() {
                        self.wait_until_due(started).await;
                    }
                }
                Err(()) => {
                    sleep(backoff).await;
                    backoff = (backoff * 2).clamp(POLL, LONGEST_BACKOFF);
                }
            }
        }
    }

    async fn hear_from_owners(&self) {
        loop {
            let leaders = self.cluster.outlook().unwrap_or_default().leaders;
            let topology = self.cluster.topology();
            let unled = topology.partition_ids().map(GroupId::State);
            let unled = unled.filter(|group| !leaders.contains_key(group));
            let nodes: BTreeSet<_> = unled.flat_map(|it| topology.replicas(it)).copied().collect();
            if nodes.is_empty() {
                return;
            }
            self.cluster.ask_for_reports(nodes);
            sleep(POLL).await;
        }
    }

    async fn attempt(
        &mut self,
        late_at: Instant,
        saving: Saving,
        full_disks: Option<Error>,
    ) -> Result<Summary, ()> {
        let cluster = self.cluster;
        let _turn = cluster.leader().take_turn().await;
        if !self.leads() {
            return Err(());
        }
        let mut trace = cluster.trace(Subject::Epoch(None), "begin", self.pacer.slow_from());
        let early =
            self.early.take().filter(|it| it.cast_at().elapsed() < self.pacer.stale_after());
        let terms = self.terms(&self.suspects, saving);
        let begun = match early {
            Some(early) => early.issue(terms).await,
            None => Attempt::begin(terms).await,
        };
        let (outcome, owners) = match begun {
            Ok(attempt) => {
                (self.see_through(&attempt, late_at, &mut trace).await, attempt.owner_nodes())
            }
            Err(error) => (Err(error.into()), Vec::new()),
        };
        if let Err(Setback { failure, node }) = &outcome {
            trace.error = Some(failure.error.code);
            failure.unreachable.or(*node).inspect(|&node| trace.rename("failure", Some(node)));
        }
        drop(trace);
        let failure = outcome.as_ref().err().map(|setback| setback.failure.error.clone());
        let needs_room = outcome.as_ref().is_err_and(|setback| setback.failure.needs_room);
        self.full_disks = failure.clone().filter(|_| needs_room).zip(saving.more());
        // Those who wait for their rows are still told why.
        self.cluster.leader().conclude(failure.or(full_disks), needs_room || outcome.is_ok());
        let is_cold = std::mem::take(&mut self.warm_owners) != owners;
        match outcome {
            Ok((summary, mut cost, phases)) => {
                tracing::trace!(?phases, "an epoch's phases");
                self.spread(&phases, &cost);
                self.phases.push(phases);
                tracing::debug!(?cost, "an epoch has ended");
                if is_cold {
                    self.throttle.note_cold_start();
                }
                crate::crowding::review(cluster, &mut self.throttle, &mut cost);
                self.throttle.note(&cost);
                self.warm_owners = owners;
                cluster.set_tuning(Tuning { width: self.throttle.width(0), ..Tuning::default() });
                Ok(summary)
            }
            Err(setback) => {
                tracing::warn!(node = ?setback.node, error = %setback.failure.error, "an attempt failed");
                if setback.failure.error.code == Code::INTERNAL {
                    self.bug_met_at = Some(Instant::now());
                }
                self.throttle.note_failure();
                cluster.admission().note_failure();
                find_culprits(cluster, setback, owners, &mut self.suspects).await;
                Err(())
            }
        }
    }

    fn spread(&mut self, epoch: &EpochPhases, cost: &Cost) {
        if !self.switches.spreads || self.cluster.squads().is_none() {
            return;
        }
        let seen = self.cluster.read_as_leader(|state| {
            let topology = &state.topology;
            let is_steady = cost.taken.iter().all(|(work, _)| matches!(work, Work::Late(_)))
                && state.settings.follows_load()
                && !topology.wants_partitions();
            let of_owners =
                epoch.phases.iter().find(|it| it.name == "compute" && it.stage.is_none());
            let computing = of_owners.filter(|_| is_steady).map(|it| it.half);
            let (nodes, partitions) = (topology.nodes.len() as u32, topology.partitions);
            Load { rows: epoch.rows, computing, nodes, partitions }
        });
        if let Some(partitions) = seen.ok().and_then(|load| self.spreading.note(load)) {
            tracing::info!(partitions, "the owners are busy; raising the number of partitions");
            let (cluster, want) = (self.cluster.clone(), Grow::WantPartitions(partitions));
            // If it is refused, it is asked for again a minute later.
            tokio::spawn(async move { cluster.command_as_leader(&Command::Grow(want)).await });
        }
    }

    fn terms<'b>(&'b self, suspects: &'b Suspects, saving: Saving) -> Terms<'a, 'b> {
        let Self { cluster, judge, throttle, .. } = self;
        let has_met_bug = self.bug_met_at.is_some_and(|at| at.elapsed() < LONG_SCHEDULE_FOR);
        Terms {
            cluster,
            judge,
            suspects,
            throttle,
            saving,
            has_met_bug,
            reader_factor: self.spreading.reader_factor(),
        }
    }

    /// Runs an attempt, and meanwhile may have the next one read.
    async fn see_through(
        &mut self,
        attempt: &Attempt<'a>,
        late_at: Instant,
        trace: &mut Trace<'_>,
    ) -> Result<(Summary, Cost, EpochPhases), Setback> {
        let (mut suspects, mut early) = (self.suspects.clone(), None);
        let (pinned, ends) = oneshot::channel();
        let reading_ahead = async {
            early = self.read_ahead(attempt, ends).await;
            pending().await
        };
        let outcome = tokio::select! {
            biased;
            outcome = attempt.run(&mut suspects, self.last_commit, pinned, trace) => outcome,
            setback = until_held_up(self.cluster, attempt, late_at) => Err(setback),
            never = reading_ahead => never,
        };
        (self.suspects, self.early) = (suspects, early.filter(|_| outcome.is_ok()));
        outcome
    }

    /// The readers of a small cluster are its owners, and have no time to spare.
    async fn read_ahead(
        &self,
        attempt: &Attempt<'a>,
        ends: oneshot::Receiver<Vec<Position>>,
    ) -> Option<Attempt<'a>> {
        self.cluster.squads().filter(|_| self.switches.reads_early)?;
        let ends = ends.await.ok()?;
        sleep(self.pacer.read_ahead_after()).await;
        let period = self.cluster.read_as_leader(|state| {
            let urgency = self.cluster.leader().urgency(state);
            let keeps_catalog = matches!(urgency, Urgency::None | Urgency::Client);
            keeps_catalog.then(|| self.pacer.period(&state.settings, urgency, true))
        });
        sleep_until(attempt.cast_at() + period.ok()??).await;
        attempt.read_ahead(self.terms(&self.suspects, Saving::Nothing), ends).await.ok()
    }

    async fn wait_until_due(&self, last_started: Instant) {
        let (leader, admission) = (self.cluster.leader(), self.cluster.admission());
        while let Ok(period) = self.cluster.read_as_leader(|state| {
            let has_writes = leader.has_writes_since(last_started);
            self.pacer.period(&state.settings, leader.urgency(state), has_writes)
        }) {
            let left = period.saturating_sub(last_started.elapsed());
            if left.is_zero() || admission.needs_epoch() {
                return;
            }
            // The interval may be changed meanwhile.
            let demands = (pin!(leader.demanded()), pin!(admission.demanded()));
            let _ = timeout(left.min(LONGEST_BACKOFF), select(demands.0, demands.1)).await;
        }
    }
}
