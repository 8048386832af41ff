//! One attempt, as the coordinator drives it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{BoxFuture, try_join, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use parking_lot::Mutex;
use tidemark_base::{
    Code, Error, GroupId, NodeId, PartitionId, PartitionSplit, Pin, RegionId, SplitPhase, release,
};
use tidemark_cluster::{Cluster, LateQuotas, NodeState, Outlook, Subject, Trace};
use tidemark_meta::{
    Command, Commit, EpochRecord, Fed, MetaState, OpenAttempt, OwnerReport, Reply, Setting,
    Splitting, Topology,
};
use tidemark_net::Request;
use tokio::time::{Instant, sleep};

use crate::assign::{Squads, Suspects};
use crate::judge::Judge;
use crate::phases::{EpochPhases, Times};
use crate::protocol::{Collect, Failure, Own, OwnReply, Read, ReadReply, Source, TaskId};
use crate::throttle::{Cost, Throttle, Work};
use crate::{Job, Reading, hubs};

/// How often a running attempt checks that its nodes still report.
const WATCH_EVERY: Duration = Duration::from_millis(250);
/// A node that fails its part is passed over for this long.
pub const SUSPECT_FOR: Duration = Duration::from_secs(2);
/// Up to this many nodes, a channel between every two costs less than a second hop.
const FEW_NODES: usize = 6;
/// More nodes than that form squads while each has fewer rows than this in an epoch.
const FEW_ROWS: u64 = 10_000;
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
    topology: Arc<Topology>,
    outlook: Outlook,
    began: Instant,
    last: Arc<EpochRecord>,
    /// No epoch has run its plan yet, so a bug that a reader meets may be that cohort's.
    has_new_cohort: bool,
    has_backlogs: bool,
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

/// The tasks that count, and those of them that the owners have not been told to collect.
type Chosen = (Vec<TaskId>, Vec<(TaskId, NodeId)>);

/// The readings that have reached every owner.
#[derive(Default)]
struct Readings {
    tasks: Vec<TaskId>,
    all: Reading,
    lagging: u32,
    timing: Timing,
    /// The readers whose regions went to others.
    failed: Vec<NodeId>,
    /// Why a replica could not read, which says more than that none is left.
    cause: Option<Error>,
}

/// What the nodes say of one phase of an attempt.
#[derive(Default)]
struct Timing {
    /// The most that a node has computed, and staged.
    computing: Duration,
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

enum Progress {
    Collecting(Result<(), Setback>),
    Read(TaskId, NodeId, Vec<RegionId>, Box<Result<ReadReply, Setback>>),
}

fn deposed<T>(_: T) -> Error {
    Code::RETRY.error("this node no longer leads the meta group")
}

/// A replica that has missed the copying could be all that `recover` finds of its partition.
fn closed_if_safe(split: PartitionSplit, topology: &Topology, outlook: &Outlook) -> PartitionSplit {
    let groups = (0..split.children).map(|id| GroupId::State(PartitionId(id)));
    let has_kept_up =
        |node| matches!(outlook.nodes.get(node), Some(NodeState::Up | NodeState::Draining));
    let closes = split.phase == SplitPhase::Copied
        && groups.flat_map(|group| topology.replicas(group)).all(has_kept_up);
    if closes { PartitionSplit { phase: SplitPhase::Closing, ..split } } else { split }
}

impl<'a> Attempt<'a> {
    /// Has the meta group issue an attempt, and chooses its owners.
    pub async fn begin(
        cluster: &'a Cluster,
        suspects: &Suspects,
        judge: &'a Judge,
        throttle: &Throttle,
        (saving, has_met_bug): (Saving, bool),
    ) -> Result<Self, Error> {
        let (now, tenure) = cluster.wall_clock().await.map_err(deposed)?;
        let (began, outlook) = (Instant::now(), cluster.outlook().map_err(deposed)?);
        let read =
            |state: &MetaState| (state.topology.clone(), state.epochs.current().staged.len());
        let (topology, partitions) = cluster.read_as_leader(read).map_err(deposed)?;
        let partitions = (0..partitions as u32).map(PartitionId);
        let owner = |partition| {
            let group = GroupId::State(partition);
            let down = || Code::RETRY.error(format!("every replica of {group} is down"));
            let best = suspects.rank(&topology, &outlook, group).first().copied();
            best.filter(|node| outlook.nodes.contains_key(node)).ok_or_else(down)
        };
        let owners: Vec<_> = partitions.map(owner).collect::<Result<_, _>>()?;
        let setback = cluster.leader().trouble().map(|it| it.error);
        let begin = Command::Begin { now, setback, tenure: Some(tenure) };
        let Reply::Begun(mut open) = cluster.command_as_leader(&begin).await? else {
            return Err(Error::internal("the meta group did not issue an attempt"));
        };
        let seen = cluster.read_as_leader(|state| {
            let last = state.epochs.get(tidemark_base::Epoch(open.epoch.0 - 1))?;
            let (old, new) = (state.catalog_at(last.catalog)?, state.catalog_at(open.catalog)?);
            let has_new_cohort = new.cohorts.keys().any(|id| !old.cohorts.contains_key(id));
            Some((
                last,
                has_new_cohort,
                state.has_backlogs(),
                state.settings.get(Setting::ViewTimeLimit),
            ))
        });
        let (last, has_new_cohort, has_backlogs, view_time_limit) =
            seen.ok().flatten().ok_or_else(|| deposed(()))?;
        if last.staged.len() != owners.len() {
            return Err(Code::RETRY.error("the number of partitions has changed"));
        }
        let EpochRecord { attempt, epoch, catalog, pinned_at, skew, .. } = *last;
        let previous = OpenAttempt {
            attempt,
            epoch,
            catalog,
            pinned_at,
            skew,
            slice: None,
            paused_since: None,
        };
        let (nodes, is_large) = (topology.nodes.len(), cluster.squads().is_some());
        let (owner_nodes, is_format_6) =
            (BTreeSet::from_iter(&owners).len(), release::in_force() >= 6);
        let forwards = is_large || owner_nodes > FEW_NODES;
        let zone = |node| topology.nodes.get(&node).map(|record| &record.zone);
        // The owner of the first partition has more to do than the others.
        let load = |node| (outlook.grade(node), node == owners[0], node == cluster.id());
        let forwarder = owners.iter().rev().copied().min_by_key(|node| load(*node));
        let forwarder = forwarder.filter(|_| forwards && !is_format_6);
        let hubs = (forwards && is_format_6).then(|| hubs::choose(&owners, zone, load));
        let is_sparse = nodes > FEW_NODES && last.input_rows < FEW_ROWS * nodes as u64;
        let squads = cluster.squads().or(is_sparse.then(|| nodes.isqrt() as u32));
        open.slice.iter_mut().for_each(|it| it.rows = throttle.fill_rows(it.cohort, it.rows));
        let failures = open.attempt.0 - attempt.0 - 1;
        let late_quotas = if failures == 0 { throttle.late_quotas() } else { Default::default() };
        let job = Job {
            open,
            previous,
            queues: last.queues.clone(),
            owners,
            forwarder,
            view_time_limit,
            failing: last.failing().collect(),
            width: throttle.width(failures),
            backlog_share: throttle.backlog_share(),
            homes: last.homes(),
            lacks_room: saving == Saving::RowsAndViews,
            split: last.splitting.map(|it| closed_if_safe(it.split, &topology, &outlook)),
            // Only the attempt after a failed one can replace a reader.
            forwards_readings: hubs.is_some()
                && is_large
                && failures == 0
                && hubs::serve_readers(owner_nodes),
            hubs: hubs.unwrap_or_default(),
            sums_digests: is_format_6,
            may_shorten: is_format_6 && failures == 0 && !has_met_bug,
        };
        Ok(Self {
            cluster,
            judge,
            topology,
            outlook,
            began,
            last,
            has_new_cohort,
            has_backlogs,
            squads,
            is_empty: saving != Saving::Nothing,
            late_quotas,
            job,
            awaited: Mutex::default(),
        })
    }

    pub fn owner_nodes(&self) -> Vec<NodeId> {
        self.job.owner_nodes()
    }

    /// What was known of the nodes when it began.
    pub fn outlook(&self) -> &Outlook {
        &self.outlook
    }

    /// How many attempts have failed since the last commit.
    pub fn failures(&self) -> u64 {
        self.job.attempt().0 - self.last.attempt.0 - 1
    }

    /// Whether a node can hold it up. A source cannot, since its reader turns to another.
    pub fn waits_for(&self, node: NodeId) -> bool {
        node == self.cluster.id()
            || self.job.owners.contains(&node)
            || self.awaited.lock().contains(&node)
    }

    /// Reads, computes, stages and commits. `last_commit` is when this coordinator last did.
    pub async fn run(
        &self,
        suspects: &mut Suspects,
        last_commit: Instant,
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
            readings.timing.add_to(trace);
            let Reading { pins, has_backlog, .. } = &mut readings.all;
            pins.sort();
            let ends = pins.iter().map(|pin| pin.end).collect();
            self.cluster.admission().note_pins(ends, *has_backlog, self.late_quotas.clone());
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
            committed_at: self.job.open.now() + self.began.elapsed(),
            elapsed: last_commit.elapsed(),
        };
        self.cluster.command_as_leader(&Command::Commit(commit)).await?;
        trace.subject = Subject::Epoch(Some(epoch));
        self.log_split();
        let (begun, total) = (started - self.began, started.elapsed());
        tracing::debug!(%epoch, rows, ?begun, ?read, ?staged, ?total, "committed");
        let late = self.cluster.admission().note_commit();
        taken.extend(late.iter().map(|(stream, rows)| (Work::Late(*stream), *rows as f64)));
        let cost = Cost {
            taken,
            has_live_rows: rows > late.values().sum(),
            width: self.job.width,
            used_width: width,
            took: self.began.elapsed(),
            computing: reading.computing + owning.computing,
            staged: owning.staged,
        };
        let mut times = Times::default();
        times.note("begin", me, begun);
        [reading.times, owning.times].into_iter().for_each(|later| times.extend(later));
        times.note("commit", me, total - staged);
        let phases = EpochPhases {
            epoch,
            coordinator: me,
            started_at: self.job.open.now(),
            took: begun + total,
            rows,
            phases: times.into_phases(),
        };
        let is_restful = self.cluster.squads().is_some();
        let summary =
            Summary { has_rows: rows > 0, has_backlog, is_lagging: lagging > 0, is_restful };
        Ok((summary, cost, phases))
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
        let backlogs = self.has_backlogs.then_some((Work::Backlogs, self.job.backlog_share));
        fill.into_iter().chain(backlogs).collect()
    }

    /// Gives each region to one reader, and to another whenever that one fails. Tells `choose` of
    /// the tasks that count as soon as that is certain.
    async fn read(
        &self,
        suspects: &mut Suspects,
        choose: oneshot::Sender<Chosen>,
    ) -> Result<Readings, Setback> {
        let (mut readings, mut task_ids) = (Readings::default(), (0..).map(TaskId));
        let mut assign = |regions, readings: &mut Readings, suspects: &Suspects| {
            let shares = self.share_out(regions, readings, suspects)?;
            let tasks: Vec<_> = task_ids.by_ref().take(shares.len()).zip(shares).collect();
            let readers: Vec<_> = tasks.iter().map(|(task, (node, _))| (*task, *node)).collect();
            Ok::<_, Error>((self.start_reads(tasks), readers))
        };
        let (reads, readers) =
            assign((0..self.job.homes.regions).map(RegionId).collect(), &mut readings, suspects)?;
        let (mut running, mut choose) = (FuturesUnordered::from_iter(reads), Some(choose));
        // Owners that are told of the tasks at once save a round, but no reader can then be replaced.
        // One that is an owner too never is. A squad's reader is, once an attempt has failed.
        let is_first = self.job.attempt().0 == self.last.attempt.0 + 1;
        let is_final = is_first && self.squads.is_some()
            || readers.iter().all(|(_, node)| self.job.owners.contains(node));
        match choose.take_if(|_| is_final) {
            Some(choose) => _ = choose.send((readers.iter().map(|it| it.0).collect(), readers)),
            None => running.extend(self.start_collects(readers)),
        }
        while let Some(progress) = running.next().await {
            let (task, node, regions, reply) = match progress {
                Progress::Collecting(Ok(())) => continue,
                Progress::Collecting(Err(setback)) => return Err(setback),
                Progress::Read(task, node, regions, reply) => (task, node, regions, *reply),
            };
            match reply {
                Ok(reply) => self.accept(task, node, regions, reply, &mut readings)?,
                Err(setback) => {
                    let reader =
                        setback.node.filter(|node| !is_final && !self.job.owners.contains(node));
                    let Some(reader) = reader else { return Err(setback) };
                    tracing::warn!(%reader, error = %setback.failure.error, "reassigning regions");
                    suspects.add(reader, SUSPECT_FOR);
                    readings.failed.push(reader);
                    readings.cause =
                        Some(setback.failure.error).filter(|error| error.code == Code::INTERNAL);
                    let (reads, readers) = assign(regions, &mut readings, suspects)?;
                    running.extend(self.start_collects(readers).into_iter().chain(reads));
                }
            }
        }
        choose.map(|choose| choose.send((readings.tasks.clone(), Vec::new())));
        Ok(readings)
    }

    /// Chooses the regions' readers, and leaves out those that no replica is left for.
    fn share_out(
        &self,
        regions: Vec<RegionId>,
        readings: &mut Readings,
        suspects: &Suspects,
    ) -> Result<BTreeMap<NodeId, Vec<Source>>, Error> {
        let Self { topology, outlook, judge, .. } = self;
        let (mut alike, mut sources) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for region in regions {
            let group = GroupId::Region(region);
            let place = (outlook.leaders.get(&group).copied(), topology.replicas(group));
            alike.entry(place).or_default().push((region, self.last.ends[region.index()]));
        }
        for starts in alike.into_values() {
            let mut nodes = suspects.rank(topology, outlook, GroupId::Region(starts[0].0));
            nodes.retain(|node| !self.is_empty && !readings.failed.contains(node));
            if !nodes.is_empty() {
                sources.push(Source { starts, nodes });
                continue;
            }
            for (region, _) in starts {
                self.leave_out(region, readings, readings.cause.clone())?;
            }
        }
        let busy = &[self.owner_nodes(), vec![self.cluster.id()]].concat();
        let (count, is_large) = (self.squads, self.cluster.squads().is_some());
        let failed = &readings.failed;
        let squads = Squads { count, is_large, topology, outlook, suspects, judge, busy, failed };
        Ok(squads.share_out(sources))
    }

    /// Takes in the reply of a reader that was given `regions`.
    fn accept(
        &self,
        task: TaskId,
        node: NodeId,
        regions: Vec<RegionId>,
        reply: ReadReply,
        readings: &mut Readings,
    ) -> Result<(), Error> {
        let (ReadReply { gathering, combining, sending, .. }, timing) =
            (&reply, &mut readings.timing);
        timing.computing = timing.computing.max(*gathering + *combining);
        timing.note("read", reply.last_source, *gathering);
        timing.note("combine", node, *combining);
        timing.note("send", node, *sending);
        reply.sources.iter().for_each(|&(source, took)| timing.times.note("source", source, took));
        for (phase, took) in [("gather", gathering), ("combine", combining), ("send", sending)] {
            timing.times.note(phase, node, *took);
        }
        let pinned: BTreeSet<_> = reply.reading.pins.iter().map(|pin| pin.region).collect();
        for region in regions.into_iter().filter(|region| !pinned.contains(region)) {
            self.leave_out(region, readings, reply.cause.clone())?;
        }
        readings.tasks.push(task);
        readings.all.merge(reply.reading);
        readings.lagging += reply.lagging;
        Ok(())
    }

    /// Pins a region that no replica can read with an empty range, so that the others go on.
    fn leave_out(
        &self,
        region: RegionId,
        readings: &mut Readings,
        cause: Option<Error>,
    ) -> Result<(), Error> {
        if let Some(bug) = cause.filter(|_| self.has_new_cohort) {
            return Err(bug);
        }
        let start = self.last.ends[region.index()];
        readings.all.pins.push(Pin { region, start, end: start });
        readings.lagging += 1;
        Ok(())
    }

    fn start_collects(&self, readers: Vec<(TaskId, NodeId)>) -> Vec<BoxFuture<'_, Progress>> {
        let owners = if readers.is_empty() { Vec::new() } else { self.owner_nodes() };
        let collect = |owner| {
            let collect = Collect { attempt: self.job.attempt(), tasks: readers.clone() };
            self.call(owner, collect).map(Progress::Collecting).boxed()
        };
        owners.into_iter().map(collect).collect()
    }

    fn start_reads(
        &self,
        tasks: Vec<(TaskId, (NodeId, Vec<Source>))>,
    ) -> Vec<BoxFuture<'_, Progress>> {
        let read = |(task, (node, sources)): (_, (_, Vec<Source>))| {
            let regions = sources.iter().flat_map(|it| &it.starts).map(|it| it.0).collect();
            let reply = self.delegate(node, Read { job: self.job.clone(), task, sources });
            reply.map(move |reply| Progress::Read(task, node, regions, reply.into())).boxed()
        };
        tasks.into_iter().map(read).collect()
    }

    async fn own(&self, chosen: Chosen) -> Result<(Vec<OwnerReport>, Timing), Setback> {
        let of_node = |node| {
            let is_mine = |id: &PartitionId| self.job.owners[id.index()] == node;
            let mine: Vec<_> =
                (0..self.job.owners.len() as u32).map(PartitionId).filter(is_mine).collect();
            let bases = mine.iter().map(|id| (*id, self.last.staged[id.index()])).collect();
            let (tasks, uncollected) = chosen.clone();
            let own = Own { job: self.job.clone(), tasks, uncollected, bases };
            self.delegate(node, own).map_ok(move |reply| (node, mine, reply))
        };
        let replies = try_join_all(self.owner_nodes().into_iter().map(of_node)).await?;
        let (mut all, mut timing) = (BTreeMap::new(), Timing::default());
        // The owner that waited least was the last, and so waited only for the exchange itself.
        let least_wait = replies.iter().map(|(node, _, reply)| (reply.waiting, *node)).min();
        for (node, mine, reply) in replies {
            reply.note_times(node, &mut timing.times);
            let OwnReply { reports, computing, staging, staged, .. } = reply;
            timing.computing = timing.computing.max(computing);
            timing.staged = timing.staged.max(staged);
            timing.note("compute", node, computing);
            timing.note("stage", node, staging);
            all.extend(mine.into_iter().zip(reports));
        }
        least_wait.inspect(|&(waiting, node)| timing.note("exchange", node, waiting));
        let mut reports: Vec<_> = all.into_values().collect();
        OwnerReport::fold_views(&mut reports, self.job.open.slice);
        Ok((reports, timing))
    }

    async fn delegate<T, R>(&self, node: NodeId, request: R) -> Result<T, Setback>
    where
        R: Request<Reply = Result<T, Failure>>,
    {
        self.call(node, request).await?.map_err(|failure| Setback { failure, node: Some(node) })
    }

    /// Calls a node, for as long as it answers and reports.
    async fn call<R: Request>(&self, node: NodeId, request: R) -> Result<R::Reply, Setback> {
        self.awaited.lock().push(node);
        let outcome = tokio::select! {
            biased;
            reply = self.cluster.net().call(node, request) => reply.map_err(|e| silent(node, &e.message)),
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

fn silent(node: NodeId, why: &str) -> Setback {
    let error = Code::RETRY.error(format!("node {node} does not answer: {why}"));
    Setback { failure: Failure { unreachable: Some(node), ..error.into() }, node: Some(node) }
}
