//! One attempt, as the coordinator drives it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use tidemark_base::{Code, Error, GroupId, NodeId, PartitionId, Pin, RegionId};
use tidemark_cluster::{Cluster, Outlook};
use tidemark_meta::{Command, Commit, EpochRecord, OpenAttempt, OwnerReport, Reply, Topology};
use tidemark_net::Request;
use tokio::time::{Instant, sleep};

use crate::assign::{Squads, Suspects, squad_of};
use crate::protocol::{Collect, Failure, Own, OwnReply, Read, ReadReply, Source, TaskId};
use crate::stragglers::{Role, Stint};
use crate::{Job, Reading};

/// How often a running attempt checks that its nodes still report.
const WATCH_EVERY: Duration = Duration::from_millis(250);
/// A node that fails its part is passed over for this long.
pub const SUSPECT_FOR: Duration = Duration::from_secs(2);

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
}

pub struct Attempt<'a> {
    cluster: &'a Cluster,
    topology: Arc<Topology>,
    outlook: Outlook,
    began: Instant,
    last: Arc<EpochRecord>,
    /// No epoch has run its plan yet, so a bug that a reader meets may be that cohort's.
    has_new_cohort: bool,
    job: Job,
}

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
    longest: Duration,
    stints: Vec<Stint>,
}

enum Progress {
    Collecting(Result<(), Setback>),
    Read(TaskId, NodeId, Vec<RegionId>, Box<Result<ReadReply, Setback>>),
}

fn deposed<T>(_: T) -> Error {
    Code::RETRY.error("this node no longer leads the meta group")
}

impl<'a> Attempt<'a> {
    /// Has the meta group issue an attempt, and chooses its owners.
    pub async fn begin(cluster: &'a Cluster, suspects: &Suspects) -> Result<Self, Error> {
        let (began, outlook) = (Instant::now(), cluster.outlook().map_err(deposed)?);
        let topology = cluster.read_as_leader(|state| state.topology.clone()).map_err(deposed)?;
        let owner = |partition| {
            let group = GroupId::State(partition);
            let down = || Code::RETRY.error(format!("every replica of {group} is down"));
            let best = suspects.rank(&topology, &outlook, group).first().copied();
            best.filter(|node| outlook.nodes.contains_key(node)).ok_or_else(down)
        };
        let owners = topology.partition_ids().map(owner).collect::<Result<_, _>>()?;
        let setback = cluster.leader().trouble().map(|(error, _)| error);
        let begin = Command::Begin { now: cluster.wall_clock().map_err(deposed)?, setback };
        let Reply::Begun(open) = cluster.command_as_leader(&begin).await? else {
            return Err(Error::internal("the meta group did not issue an attempt"));
        };
        let seen = cluster.read_as_leader(|state| {
            let last = state.epochs.get(tidemark_base::Epoch(open.epoch.0 - 1))?;
            let (old, new) = (state.catalog_at(last.catalog)?, state.catalog_at(open.catalog)?);
            Some((last.clone(), new.cohorts.keys().any(|id| !old.cohorts.contains_key(id))))
        });
        let (last, has_new_cohort) = seen.ok().flatten().ok_or_else(|| deposed(()))?;
        if last.staged.len() != topology.partitions as usize {
            return Err(Code::RETRY.error("a restore has changed the number of partitions"));
        }
        let EpochRecord { attempt, epoch, catalog, pinned_at, .. } = *last;
        let previous = OpenAttempt { attempt, epoch, catalog, pinned_at, slice: None };
        let job = Job { open, previous, queues: last.queues.clone(), owners };
        Ok(Self { cluster, topology, outlook, began, last, has_new_cohort, job })
    }

    pub fn owner_nodes(&self) -> Vec<NodeId> {
        self.job.owner_nodes()
    }

    /// Reads, computes, stages and commits. `last_commit` is when this coordinator last did.
    pub async fn run(
        &self,
        suspects: &mut Suspects,
        last_commit: Instant,
    ) -> Result<(Summary, Vec<Stint>), Setback> {
        let started = Instant::now();
        let Readings { tasks, all, lagging, timing: reading, failed, .. } = tokio::select! {
            biased;
            readings = self.read(suspects) => readings?,
            setback = self.until_down(self.owner_nodes()) => return Err(setback),
        };
        let read = started.elapsed();
        let (owners, owning) = self.own(tasks).await?;
        let staged = started.elapsed();
        let Reading { mut pins, settled, intake, fed, has_backlog, due } = all;
        pins.sort();
        let OpenAttempt { epoch, attempt, .. } = self.job.open;
        let rows: u64 = intake.values().map(|intake| intake.rows).sum();
        let commit = Commit {
            epoch,
            attempt,
            pins,
            lagging_regions: lagging,
            settled,
            intake,
            has_backlog,
            due,
            fed,
            owners,
            committed_at: self.cluster.wall_clock().map_err(deposed)?,
            elapsed: last_commit.elapsed(),
        };
        self.cluster.command_as_leader(&Command::Commit(commit)).await?;
        tracing::debug!(%epoch, rows, ?read, ?staged, total = ?started.elapsed(), "committed");
        let took =
            self.began.elapsed().saturating_sub(reading.longest).saturating_sub(owning.longest);
        let own = Stint { role: Role::Coordinator, node: self.cluster.id(), took };
        // A reader that failed has delayed the attempt by no fault of the coordinator's.
        let own = Vec::from_iter(failed.is_empty().then_some(own));
        let stints = [own, reading.stints, owning.stints].concat();
        Ok((Summary { has_rows: rows > 0, has_backlog, is_lagging: lagging > 0 }, stints))
    }

    /// Gives each region to one reader, and to another whenever that one fails.
    async fn read(&self, suspects: &mut Suspects) -> Result<Readings, Setback> {
        let (mut readings, mut task_ids) = (Readings::default(), (0..).map(TaskId));
        let mut assign = |regions, readings: &mut Readings, suspects: &Suspects| {
            let shares = self.share_out(regions, readings, suspects)?;
            let tasks = task_ids.by_ref().take(shares.len()).zip(shares).collect();
            Ok::<_, Error>(self.start_tasks(tasks))
        };
        let regions = self.topology.region_ids().collect();
        let mut running = FuturesUnordered::from_iter(assign(regions, &mut readings, suspects)?);
        while let Some(progress) = running.next().await {
            let (task, node, regions, reply) = match progress {
                Progress::Collecting(Ok(())) => continue,
                Progress::Collecting(Err(setback)) => return Err(setback),
                Progress::Read(task, node, regions, reply) => (task, node, regions, *reply),
            };
            match reply {
                Ok(reply) => self.accept(task, node, regions, reply, &mut readings)?,
                Err(setback) => {
                    let reader = setback.node.filter(|node| !self.job.owners.contains(node));
                    let Some(reader) = reader else { return Err(setback) };
                    tracing::warn!(%reader, error = %setback.failure.error, "reassigning regions");
                    suspects.add(reader, SUSPECT_FOR);
                    readings.failed.push(reader);
                    readings.cause =
                        Some(setback.failure.error).filter(|error| error.code == Code::INTERNAL);
                    running.extend(assign(regions, &mut readings, suspects)?);
                }
            }
        }
        Ok(readings)
    }

    /// Chooses the regions' readers, and leaves out those that no replica is left for.
    fn share_out(
        &self,
        regions: Vec<RegionId>,
        readings: &mut Readings,
        suspects: &Suspects,
    ) -> Result<BTreeMap<NodeId, Vec<Source>>, Error> {
        let Self { topology, outlook, .. } = self;
        let mut sources = Vec::new();
        for region in regions {
            let mut nodes = suspects.rank(topology, outlook, GroupId::Region(region));
            nodes.retain(|node| !readings.failed.contains(node));
            if nodes.is_empty() {
                self.leave_out(region, readings, readings.cause.clone())?;
            } else {
                sources.push(Source { region, start: self.last.ends[region.index()], nodes });
            }
        }
        let busy = &[self.owner_nodes(), vec![self.cluster.id()]].concat();
        let squads = Squads { count: self.cluster.squads(), topology, outlook, suspects, busy };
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
        let role = self.cluster.squads().map(|count| Role::Reader(squad_of(node, count)));
        readings.timing.stints.extend(role.map(|role| Stint { role, node, took: reply.worked }));
        readings.timing.longest = readings.timing.longest.max(reply.took);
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

    fn start_tasks(
        &self,
        tasks: Vec<(TaskId, (NodeId, Vec<Source>))>,
    ) -> Vec<BoxFuture<'_, Progress>> {
        let readers: Vec<_> = tasks.iter().map(|(task, (node, _))| (*task, *node)).collect();
        let owners = if tasks.is_empty() { Vec::new() } else { self.owner_nodes() };
        let collects = owners.into_iter().map(|owner| {
            let collect = Collect { attempt: self.job.attempt(), tasks: readers.clone() };
            self.call(owner, collect).map(Progress::Collecting).boxed()
        });
        let reads = tasks.into_iter().map(|(task, (node, sources))| {
            let regions = sources.iter().map(|source| source.region).collect();
            let reply = self.delegate(node, Read { job: self.job.clone(), task, sources });
            reply.map(move |reply| Progress::Read(task, node, regions, reply.into())).boxed()
        });
        collects.chain(reads).collect()
    }

    async fn own(&self, tasks: Vec<TaskId>) -> Result<(Vec<OwnerReport>, Timing), Setback> {
        let of_node = |node| {
            let is_mine = |id: &PartitionId| self.job.owners[id.index()] == node;
            let mine: Vec<_> = self.topology.partition_ids().filter(is_mine).collect();
            let bases = mine.iter().map(|id| (*id, self.last.staged[id.index()])).collect();
            let own = Own { job: self.job.clone(), tasks: tasks.clone(), bases };
            self.delegate(node, own).map_ok(move |reply| (node, mine, reply))
        };
        let (mut all, mut timing) = (BTreeMap::new(), Timing::default());
        for (node, mine, OwnReply { reports, took, worked }) in
            try_join_all(self.owner_nodes().into_iter().map(of_node)).await?
        {
            timing.longest = timing.longest.max(took);
            timing.stints.push(Stint { role: Role::Owner(mine[0]), node, took: worked });
            all.extend(mine.into_iter().zip(reports));
        }
        Ok((all.into_values().collect(), timing))
    }

    async fn delegate<T, R>(&self, node: NodeId, request: R) -> Result<T, Setback>
    where
        R: Request<Reply = Result<T, Failure>>,
    {
        self.call(node, request).await?.map_err(|failure| Setback { failure, node: Some(node) })
    }

    /// Calls a node, for as long as it answers and reports.
    async fn call<R: Request>(&self, node: NodeId, request: R) -> Result<R::Reply, Setback> {
        tokio::select! {
            biased;
            reply = self.cluster.net().call(node, request) => reply.map_err(|e| silent(node, &e.message)),
            setback = self.until_down(vec![node]) => Err(setback),
        }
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
