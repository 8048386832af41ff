//! All keyed tables and cohorts of one catalog, as tasks in stages, and one epoch's use of them.

pub(crate) mod demand;
pub(crate) mod graph;
pub(crate) mod lower;
pub(crate) mod task;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use datafusion::logical_expr::Expr;
use tidemark_base::{ArrangementId, Code, CohortId, Epoch, Error, RelationId, Result, Timestamp};
use tidemark_catalog::{Catalog, Kind, Relation, RetentionClock, Slice};
use tidemark_state::{Guide, KeyRange, StateRead, Visit};

use crate::operators::aggregate::Heritage;
use crate::operators::arrangement::Overlay;
use crate::operators::map::Mapper;
use crate::operators::table::Table;
use crate::plan::lower::Lowering;
use crate::plan::task::{READERS, Sender, Task, TaskId, Work, narrow_merges};
use crate::row::frame::ExprId;
use crate::row::limits::{Allowance, unlimited};
use crate::runtime::backlog::{Gate, GateId, Gates, Mode, Unplanned};
use crate::runtime::correct::Site;
use crate::runtime::deferral::{Deferral, Deferred, Source};
use crate::runtime::read::{Read, Store, Stored};
use crate::runtime::retention::Sweep;
use crate::runtime::schedule::Schedule;
use crate::{Context, Expiry, Graph, Limits, RowLayout, VertexId, Witness};

/// Tables' arrangements have this bit set. The others are `cohort << 32 | number`.
pub(crate) const TABLE_BIT: u64 = 1 << 63;
const VERTEX_ARRANGEMENTS: u64 = Context::ARRANGEMENTS as u64;

/// Corrections keep their state where a table numbered zero would.
pub(crate) const CLAIMS: ArrangementId = ArrangementId(TABLE_BIT);
pub(crate) const WATCHES: ArrangementId = ArrangementId(TABLE_BIT + 1);
/// So does a restore, for the pieces of large values.
pub(crate) const PIECES: ArrangementId = ArrangementId(TABLE_BIT + 7);

/// Where a keyed table's rows are stored.
pub fn rows_of_table(table: RelationId) -> ArrangementId {
    ArrangementId(TABLE_BIT | (u64::from(table.0) * VERTEX_ARRANGEMENTS))
}

/// Where a cohort's errors are stored.
pub(crate) fn errors_of(cohort: CohortId) -> ArrangementId {
    ArrangementId(u64::from(cohort.0) << 32)
}

/// Where a restored cohort has the remains of the rows that had expired before its backup.
pub fn legacy_of(cohort: CohortId) -> ArrangementId {
    ArrangementId(errors_of(cohort).0 + VERTEX_ARRANGEMENTS - 1)
}

pub(crate) fn cohort_of(state: ArrangementId) -> CohortId {
    CohortId((state.0 >> 32) as u32)
}

pub(crate) fn state_of(cohort: CohortId, vertex: VertexId) -> ArrangementId {
    ArrangementId(errors_of(cohort).0 + (vertex.0 as u64 + 1) * VERTEX_ARRANGEMENTS)
}

/// What every node computes under one catalog. The default is that of an empty catalog.
#[derive(Debug, Default)]
pub struct Plan {
    pub(crate) graphs: Vec<Arc<Graph>>,
    /// Worked out for the first correction.
    sites: OnceLock<Result<BTreeMap<ArrangementId, Arc<Site>>>>,
    pub(crate) tasks: Vec<Task>,
    /// The keyed tables, and the views that can be read.
    pub(crate) relations: BTreeMap<RelationId, (TaskId, Arc<Stored>)>,
    pub(crate) cohorts: BTreeSet<CohortId>,
    /// The view or keyed table that each source vertex reads, by the vertex's first arrangement.
    pub(crate) imports: BTreeMap<ArrangementId, (RelationId, Arc<Stored>)>,
    /// The keyed tables that a filling cohort gets nothing of, because they are being truncated. Each
    /// is under the queue of the gate through which it comes once the cohort has taken over.
    pub(crate) withheld: BTreeMap<ArrangementId, RelationId>,
    /// The views that are being filled to replace one under its readers, each with that one.
    pub(crate) replacing: BTreeMap<RelationId, RelationId>,
    /// By the task that gathers an heir's partial results.
    pub(crate) heritages: BTreeMap<TaskId, Heritage>,
    /// For each stored vertex whose rows expire, by its first arrangement.
    pub(crate) sweeps: BTreeMap<ArrangementId, Sweep>,
    /// The views that have a retention.
    pub(crate) expiring: BTreeMap<RelationId, Arc<Relation>>,
    /// For each stage, its tasks in order.
    pub(crate) stages: Vec<Vec<TaskId>>,
    pub(crate) schedules: Vec<Schedule>,
    /// For each stream, the readers' tasks that its rows reach, in order.
    pub(crate) routes: BTreeMap<RelationId, Vec<TaskId>>,
    /// For each task that ends a view, the tasks that it rests on, ascending.
    pub(crate) views: BTreeMap<TaskId, Vec<TaskId>>,
    /// For each task, how many views rest on it, and how many tasks take its flow.
    pub(crate) sharers: Vec<u32>,
    pub(crate) consumers: Vec<u32>,
    /// For each expression of a combine, the tasks that read what is made of it.
    pub(crate) payers: BTreeMap<(TaskId, ExprId), Vec<TaskId>>,
    /// The calls that no view reads any more, by their aggregate's first arrangement.
    pub(crate) unread_calls: BTreeSet<(ArrangementId, usize)>,
    pub(crate) gates: Gates,
    pub(crate) unplanned: BTreeMap<CohortId, Unplanned>,
    /// Where the [clocks](crate::runtime::clocks) of vertices stand still, by their first arrangements.
    pub(crate) stopped_clocks: BTreeMap<ArrangementId, Timestamp>,
    /// The operators that end the retention of a view which has stood still since an upgrade, each
    /// with the tasks that it rests on.
    pub(crate) stopped_at_upgrade: BTreeMap<TaskId, Vec<TaskId>>,
    /// For each of those, the least time that its view still shows.
    pub(crate) shown_since: BTreeMap<TaskId, Timestamp>,
    pub(crate) fenced: BTreeSet<RelationId>,
    pub(crate) streams: BTreeMap<RelationId, Arc<Relation>>,
    pub(crate) deferrals: Vec<Arc<Deferral>>,
    /// By the first arrangement of each of their targets.
    pub(crate) deferred: BTreeMap<ArrangementId, Deferred>,
}

impl Plan {
    /// `cohorts` are in ascending order. Views that `catalog` has dropped are not computed.
    pub fn new(catalog: &Catalog, cohorts: &[Arc<Graph>]) -> Result<Self> {
        Self::without(catalog, cohorts, &BTreeMap::new())
    }

    /// As [`Self::new`], but some cohorts could not be given a graph, nor could those that read them.
    pub fn without(
        catalog: &Catalog,
        cohorts: &[Arc<Graph>],
        unplanned: &BTreeMap<CohortId, Error>,
    ) -> Result<Self> {
        let mut plan = Self { graphs: cohorts.to_vec(), ..Self::default() };
        let rewirings =
            catalog.fillings().flat_map(|(id, _)| catalog.rewirings(catalog.members(id)));
        plan.replacing = rewirings.map(|[_, old, new]| (new, old)).collect();
        for relation in catalog.live() {
            if let Kind::Keyed { primary_key } = &relation.kind {
                plan.add_table(relation, primary_key)?;
            }
        }
        plan.cohorts.extend(cohorts.iter().map(|graph| graph.cohort));
        Lowering::run(&mut plan, catalog, cohorts)?;
        unplanned.iter().for_each(|(&cohort, error)| plan.add_unplanned(catalog, cohort, error));
        narrow_merges(&mut plan.tasks);
        plan.heritages = cohorts.iter().filter_map(|graph| Heritage::of(graph, &plan)).collect();
        plan.index();
        plan.index_gates(catalog);
        plan.streams =
            plan.routes.keys().map(|id| (*id, Arc::clone(&catalog.relations[id]))).collect();
        plan.fenced = catalog.fenced().map(|it| it.id).collect();
        plan.index_deferrals();
        Ok(plan)
    }

    /// How many times the readers pass on a stream's rows one by one, unless no view reads it.
    pub fn copies_of(&self, stream: RelationId) -> Option<usize> {
        let sends_rows =
            |id: &&TaskId| matches!(self.tasks[**id].work, Work::Send(Sender::Rows(_)));
        self.routes.get(&stream).map(|route| route.iter().filter(sends_rows).count())
    }

    fn add_table(&mut self, relation: &Relation, keys: &[usize]) -> Result<()> {
        let types: Vec<_> =
            relation.columns.iter().map(|column| column.data_type.arrow()).collect();
        let table = Table(RowLayout::new(&types, keys));
        let state = rows_of_table(relation.id);
        let stored = Stored {
            state,
            index: None,
            pairs: None,
            store: Store::Table(table.clone()),
            keys: keys.to_vec(),
            key_types: keys.iter().map(|&key| types[key].clone()).collect(),
            partition_keys: keys.len(),
            mapper: Mapper::identity(&types)?,
            schema: relation.schema(),
        };
        self.relations.insert(relation.id, (self.tasks.len(), Arc::new(stored)));
        let (work, placed_by) = (Work::Table(table), Some(keys.to_vec()));
        let (inputs, stage) = (Vec::new(), READERS + 1);
        self.tasks.push(Task {
            work,
            inputs,
            stage,
            types,
            placed_by,
            cohort: None,
            state,
            site: None,
        });
        Ok(())
    }

    fn index(&mut self) {
        let last_stage = self.tasks.iter().map(|task| task.stage).max().unwrap_or(READERS);
        // Guarded writes take two stages, even if no task does.
        self.stages = vec![Vec::new(); last_stage.max(READERS + 1) + 1];
        (self.sharers, self.consumers) = (vec![0; self.tasks.len()], vec![0; self.tasks.len()]);
        for (id, task) in self.tasks.iter().enumerate() {
            self.stages[task.stage].push(id);
            for &input in &task.inputs {
                self.consumers[input] += 1;
            }
            match task.work {
                Work::Stream(stream) => self.routes.entry(stream).or_default().push(id),
                Work::View { .. } => drop(self.views.insert(id, self.upstream(id))),
                _ if task.stage == READERS => {
                    let is_fed = |route: &&mut Vec<TaskId>| {
                        task.inputs.iter().any(|i| route.binary_search(i).is_ok())
                    };
                    self.routes.values_mut().filter(is_fed).for_each(|route| route.push(id));
                }
                _ => {}
            }
        }
        self.views.values().flatten().for_each(|&task| self.sharers[task] += 1);
        let schedule = |stage: &Vec<_>| Schedule::new(stage, &self.tasks, &self.sharers);
        self.schedules = self.stages.iter().map(schedule).collect();
    }

    fn index_gates(&mut self, catalog: &Catalog) {
        let (mut wanted, mut timed) = (BTreeSet::new(), BTreeSet::new());
        for (id, task) in self.tasks.iter().enumerate() {
            match &task.work {
                Work::View { id: view, .. } if !catalog.suspended.contains_key(view) => {
                    wanted.extend(&self.views[&id]);
                }
                // It reads the view's state, so it must be given none of the changes that led there.
                Work::SlicedImport(_) => drop(wanted.insert(task.inputs[0])),
                Work::Operator { operator, .. } if let Some(named) = operator.expiring_view() => {
                    let cohort = catalog.cohorts.get(&cohort_of(task.state));
                    let view = &catalog.relations[&cohort.map_or(named, |it| it.source(named))];
                    self.stopped_clocks.extend(view.clock.stopped_at().map(|it| (task.state, it)));
                    if !view.keeps_what_it_owes() {
                        timed.extend(self.upstream(id));
                    }
                    if let RetentionClock::StoppedAtUpgrade(time) = view.clock {
                        self.shown_since.extend(view.cutoff(time).map(|it| (id, it)));
                        self.stopped_at_upgrade.insert(id, self.upstream(id));
                    }
                }
                _ => {}
            }
        }
        self.gates.index(&self.tasks, &self.routes, &wanted, &timed);
    }

    /// Whether a view that is not suspended needs the work that a queue is for.
    pub fn is_running(&self, queue: &ArrangementId) -> bool {
        self.gates.find(queue).is_some_and(|gate| self.gates[gate].mode == Mode::Running)
    }

    /// Every queue in which rows may wait.
    pub fn queues(&self) -> BTreeSet<ArrangementId> {
        self.gates.iter().map(|gate| gate.queue).collect()
    }

    /// The time that a vertex has from its views, in an epoch that was pinned at `now`.
    pub(crate) fn clock(&self, state: ArrangementId, now: Timestamp) -> Timestamp {
        self.stopped_clocks.get(&state).copied().unwrap_or(now)
    }

    /// Whether a stream's corrections cannot be taken until a view is resumed or dropped, given the
    /// queues that an epoch's record lists.
    pub fn suspends_corrections(
        &self,
        stream: RelationId,
        queues: &BTreeSet<ArrangementId>,
    ) -> bool {
        let is_stuck = |gate: &&Gate| match gate.mode {
            Mode::Running => false,
            Mode::Coasting => queues.contains(&gate.queue),
            Mode::Paused => true,
        };
        self.gates.iter().filter(is_stuck).any(|gate| gate.holds_corrections_of.contains(&stream))
    }

    pub(crate) fn sites(&self) -> Result<&BTreeMap<ArrangementId, Arc<Site>>> {
        let find = || Site::all(self, &self.graphs);
        self.sites.get_or_init(find).as_ref().map_err(Clone::clone)
    }

    pub(crate) fn upstream(&self, task: TaskId) -> Vec<TaskId> {
        let (mut found, mut pending) = (BTreeSet::new(), vec![task]);
        while let Some(task) = pending.pop() {
            if found.insert(task) {
                pending.extend(&self.tasks[task].inputs);
                pending.extend(self.heritages.get(&task).map(|it| it.copy));
            }
        }
        found.into_iter().collect()
    }

    /// The first of each run of arrangements that the plan may use.
    fn states(&self) -> BTreeSet<ArrangementId> {
        self.tasks
            .iter()
            .map(|task| task.state)
            .chain(self.gates.iter().map(|gate| gate.queue))
            .chain(self.deferrals.iter().map(|it| it.queue))
            .chain(self.cohorts.iter().copied().map(errors_of))
            .collect()
    }

    /// As [`StateRead::scan`] in one of so many partitions, with the rows that are deferred.
    pub(crate) fn scan(
        &self,
        (state, partitions): (&dyn StateRead, u32),
        id: ArrangementId,
        ranges: &[KeyRange],
        visit: &mut Visit,
    ) -> Result<()> {
        match self.deferred.get(&id) {
            // An epoch cannot give up, so only the policy's limit on a queue bounds this.
            Some(deferred) => {
                deferred.scan(Source { state, partitions, memory: &unlimited() }, ranges, visit)
            }
            None => state.scan(id, ranges, visit),
        }
    }

    /// The same, but it may leave out what a guide does not want.
    pub(crate) fn search(
        &self,
        (state, partitions): (&Overlay, u32),
        id: ArrangementId,
        (ranges, guide): (&[KeyRange], &Guide),
        visit: &mut Visit,
    ) -> Result<()> {
        let stored = |visit: &mut Visit| state.arrangement(id).search(ranges, guide, visit);
        let Some(deferred) = self.deferred.get(&id) else { return stored(visit) };
        let source = Source { state, partitions, memory: &unlimited() };
        deferred.edits(source, ranges)?.0.scan_over(stored, ranges, visit)
    }

    /// For each column by which a view or keyed table is stored, the relation's own, if it has it.
    pub fn key_columns(&self, relation: RelationId) -> Vec<Option<usize>> {
        let Some((_, stored)) = self.relations.get(&relation) else { return Vec::new() };
        (0..stored.keys.len()).map(|place| stored.key_column(place)).collect()
    }

    /// Prepares to read a view or keyed table at an epoch pinned at `now`. `filters` name its columns; they prune partitions
    /// and entries, and may let extra rows pass.
    pub fn read(
        &self,
        relation: RelationId,
        projection: &[usize],
        filters: &[Expr],
        partitions: u32,
        now: Timestamp,
    ) -> Result<Read> {
        let missing = || {
            Code::UNDEFINED_TABLE.error(format!("relation {relation} is not a view or keyed table"))
        };
        let stored = &self.relations.get(&relation).ok_or_else(missing)?.1;
        Read::new(
            (relation, stored, self.deferred.get(&stored.state)),
            projection,
            filters,
            partitions,
            self.expiring.get(&relation).and_then(|view| Expiry::of(view, view.clock.at(now))),
        )
    }
}

/// What an attempt does beyond keeping the views.
#[derive(Clone, Debug, Default)]
pub struct Duties {
    pub slice: Option<Slice>,
    /// Whether a bug in an owner's task suspends the views that rest on it, and spares the attempt.
    pub isolates_bugs: bool,
    pub limits: Limits,
    /// The last epoch's [`Outcome::queues`](crate::Outcome::queues), of all partitions.
    pub queues: BTreeSet<ArrangementId>,
    pub witness: Option<Arc<dyn Witness>>,
    /// The queues whose work has killed this node. It is not done, and its views are suspended.
    pub fatal: BTreeSet<ArrangementId>,
    /// The stored vertices that are often read whole, so that deferring their rows would not pay.
    pub read_whole: BTreeSet<ArrangementId>,
    /// The views that the last epoch left failing by their own query.
    pub failing: BTreeSet<RelationId>,
    /// By how much SQL's `now()` is ahead of the last epoch's `pinned_at`, and of this one's.
    pub leaps: [Duration; 2],
}

/// One epoch's work.
#[derive(Debug)]
pub struct Step {
    pub(crate) plan: Arc<Plan>,
    pub(crate) previous: Arc<Plan>,
    pub(crate) epoch: Epoch,
    pub(crate) now: Timestamp,
    pub(crate) previous_now: Timestamp,
    pub(crate) partitions: u32,
    pub(crate) duties: Duties,
    pub(crate) allowance: Arc<Allowance>,
    /// The gates of readers' tasks that had a backlog after the last epoch.
    pub(crate) backlogs: BTreeSet<GateId>,
}

impl Step {
    /// Cohorts that are not in `previous`, the last epoch's plan, start empty.
    /// What only `previous` has is dropped.
    pub fn new(
        plan: Arc<Plan>,
        previous: Arc<Plan>,
        epoch: Epoch,
        now: Timestamp,
        previous_now: Timestamp,
        partitions: u32,
        duties: Duties,
    ) -> Arc<Self> {
        let allowance = Allowance::new(duties.limits.clone(), duties.witness.clone());
        let backlogs = duties.queues.iter().filter_map(|queue| plan.gates.find(queue)).collect();
        Arc::new(Self {
            plan,
            previous,
            epoch,
            now,
            previous_now,
            partitions,
            duties,
            allowance,
            backlogs,
        })
    }

    /// What SQL's `now()` gives. All else goes by `now`, which is the epoch's `pinned_at`.
    pub(crate) fn sql_now(&self) -> Timestamp {
        self.now + self.duties.leaps[1]
    }

    pub(crate) fn previous_sql_now(&self) -> Timestamp {
        self.previous_now + self.duties.leaps[0]
    }

    pub(crate) fn mode(&self, gate: &Gate) -> Mode {
        if self.duties.fatal.contains(&gate.queue) { Mode::Paused } else { gate.mode }
    }

    /// Whether rows of a stream wait where a correction cannot be judged or cannot follow them.
    pub(crate) fn holds_corrections(&self, stream: RelationId) -> bool {
        let is_stale = |(id, gate): (GateId, &Gate)| {
            gate.holds_corrections_of.contains(&stream)
                && (self.backlogs.contains(&id) || self.mode(gate) == Mode::Paused)
        };
        self.plan.gates.iter().enumerate().any(is_stale)
    }

    /// How many stages each owner runs. It is at least one.
    pub fn stages(&self) -> usize {
        self.plan.stages.len().max(1)
    }

    /// The cohorts whose first epoch this is.
    pub fn new_cohorts(&self) -> Vec<CohortId> {
        self.plan.cohorts.difference(&self.previous.cohorts).copied().collect()
    }

    /// How many rows of history this epoch gives a task's cohort.
    pub(crate) fn slice_rows(&self, task: &Task) -> u64 {
        self.duties.slice.filter(|slice| Some(slice.cohort) == task.cohort).map_or(0, |it| it.rows)
    }

    /// If a task's source has been replaced since the last epoch: the old view and the new one.
    pub(crate) fn rewiring(&self, task: &Task) -> Option<[&Stored; 2]> {
        let imports = &self.plan.imports;
        let (old, new) = (self.previous.imports.get(&task.state)?, imports.get(&task.state)?);
        (old.0 != new.0).then(|| [&*old.1, &*new.1])
    }

    /// The table that a gate is for, if that was [withheld](Plan::withheld) until this epoch.
    pub(crate) fn released_at(&self, gate: &Gate) -> Option<&Stored> {
        Some(&self.plan.relations.get(self.previous.withheld.get(&gate.queue)?)?.1)
    }

    pub(crate) fn keeps_plan(&self) -> bool {
        Arc::ptr_eq(&self.plan, &self.previous)
    }

    pub(crate) fn is_new(&self, task: TaskId) -> bool {
        self.plan.tasks[task].cohort.is_some_and(|cohort| !self.previous.cohorts.contains(&cohort))
    }

    /// Those of `changed` that no table or view is read from. A view that is being filled counts,
    /// because this version is still its partition's in later epochs that change nothing there.
    pub(crate) fn internal<'a>(
        &self,
        changed: impl Iterator<Item = &'a ArrangementId>,
    ) -> Vec<ArrangementId> {
        let read = self.plan.tasks.iter().flat_map(|task| match &task.work {
            Work::Table(_) => vec![task.state],
            Work::View { stored, .. } => stored.arrangements(),
            _ => Vec::new(),
        });
        let read: BTreeSet<_> = read.chain(self.plan.deferrals.iter().map(|it| it.queue)).collect();
        changed.filter(|id| !read.contains(id)).copied().collect()
    }

    pub(crate) fn dropped(&self) -> Vec<Range<ArrangementId>> {
        let mut dropped: Vec<Range<ArrangementId>> = Vec::new();
        if self.keeps_plan() {
            return dropped;
        }
        let kept = self.plan.states();
        // What a cohort without a graph stores is not known, so all of it stays or all of it goes.
        let is_unplanned = |state: &ArrangementId| {
            let has = |plan: &Plan| plan.unplanned.contains_key(&cohort_of(*state));
            state.0 < TABLE_BIT && (has(&self.plan) || has(&self.previous))
        };
        for &first in self.previous.states().difference(&kept).filter(|it| !is_unplanned(it)) {
            let end = ArrangementId(first.0 + VERTEX_ARRANGEMENTS);
            match dropped.last_mut() {
                // Within a cohort, an arrangement that is not in use now never will be.
                Some(last)
                    if first.0 < TABLE_BIT
                        && last.start.0 >> 32 == first.0 >> 32
                        && kept.range(last.end..first).next().is_none() =>
                {
                    last.end = end
                }
                _ => dropped.push(first..end),
            }
        }
        let gone = self.previous.unplanned.keys().filter(|it| !self.plan.cohorts.contains(it));
        dropped.extend(gone.map(|&cohort| errors_of(cohort)..errors_of(cohort.next())));
        dropped
    }
}
