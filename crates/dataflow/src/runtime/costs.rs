//! What each operator has cost one process, since it started or the operator was planned.
//!
//! Readers and owners add a few numbers for each task that had work, under one lock for each
//! partition's epoch. So it is always on. Attempts that do not commit count too.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_base::{ArrangementId, CohortId, Map, RelationId};
use tidemark_state::Run;

use crate::Plan;
use crate::operators::ids::VERTEX_ARRANGEMENTS;
use crate::plan::task::{Sender, Task, Work};
use crate::row::mail::TaskId;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cost {
    pub cpu: Duration,
    /// The rows or groups that it took from earlier steps in the same partition, and gave to later ones.
    pub rows_in: u64,
    pub rows_out: u64,
    /// The keys and ranges that it looked up in view state.
    pub lookups: u64,
    /// What it staged for one replica, its queues included.
    pub entries_written: u64,
    pub bytes_written: u64,
}

impl AddAssign for Cost {
    fn add_assign(&mut self, other: Self) {
        self.cpu += other.cpu;
        self.rows_in += other.rows_in;
        self.rows_out += other.rows_out;
        self.lookups += other.lookups;
        self.entries_written += other.entries_written;
        self.bytes_written += other.bytes_written;
    }
}

/// One step of one operator. It has the same name on every node, and in every later plan.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OperatorStep {
    /// Absent for a keyed table.
    pub cohort: Option<CohortId>,
    /// The operator's number in `EXPLAIN MATERIALIZED VIEW`, unless the step serves a whole cohort or table.
    pub vertex: Option<usize>,
    /// The view or keyed table that the step ends, if it does.
    pub ends: Option<RelationId>,
    /// Such as `send`, `combine` or `merge`.
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OperatorCost {
    pub step: OperatorStep,
    /// The views that rest on it, ascending. They share its cost.
    pub views: Vec<RelationId>,
    pub cost: Cost,
}

#[derive(Debug, Default)]
pub struct Costs(Mutex<Accounts>);

#[derive(Debug, Default)]
struct Accounts {
    plan: Arc<Plan>,
    by_task: Vec<Cost>,
    /// The task that writes each run of arrangements.
    writers: Map<ArrangementId, TaskId>,
    /// Under earlier plans, of the steps that this one still has.
    earlier: BTreeMap<OperatorStep, Cost>,
}

impl Costs {
    /// Every step that has had work.
    pub fn all(&self) -> Vec<OperatorCost> {
        let accounts = self.0.lock();
        let (plan, totals) = (Arc::clone(&accounts.plan), accounts.totals());
        drop(accounts);
        let mut views = BTreeMap::<OperatorStep, Vec<RelationId>>::new();
        for (&last, tasks) in &plan.views {
            let view = step_of(&plan, last).ends;
            tasks.iter().for_each(|&it| views.entry(step_of(&plan, it)).or_default().extend(view));
        }
        let with_views = |(step, cost)| {
            let mut views = views.remove(&step).unwrap_or_default();
            views.sort();
            views.dedup();
            OperatorCost { step, views, cost }
        };
        totals.into_iter().map(with_views).collect()
    }

    pub(crate) fn add(
        &self,
        plan: &Arc<Plan>,
        costs: impl IntoIterator<Item = (TaskId, Cost)>,
        staged: &BTreeMap<ArrangementId, Run>,
    ) {
        let mut accounts = self.0.lock();
        if !Arc::ptr_eq(&accounts.plan, plan) {
            accounts.take_up(plan);
        }
        let Accounts { by_task, writers, .. } = &mut *accounts;
        costs.into_iter().for_each(|(task, cost)| by_task[task] += cost);
        for (id, run) in staged {
            let Some(&task) = writers.get(&ArrangementId(id.0 - id.0 % VERTEX_ARRANGEMENTS)) else {
                continue;
            };
            by_task[task].entries_written += run.len() as u64;
            by_task[task].bytes_written += run.encoded_bytes() as u64;
        }
    }
}

impl Accounts {
    fn totals(&self) -> BTreeMap<OperatorStep, Cost> {
        let mut totals = self.earlier.clone();
        for (task, &cost) in self.by_task.iter().enumerate().filter(|it| *it.1 != Cost::default()) {
            *totals.entry(step_of(&self.plan, task)).or_default() += cost;
        }
        totals
    }

    fn take_up(&mut self, plan: &Arc<Plan>) {
        let mut earlier = self.totals();
        earlier.retain(|step, _| {
            step.cohort.is_none_or(|cohort| plan.cohorts.contains(&cohort))
                && step
                    .ends
                    .is_none_or(|id| step.cohort.is_some() || plan.relations.contains_key(&id))
        });
        // Of the tasks that share a vertex, the first is the one that stores it.
        let own = plan.tasks.iter().enumerate().rev().map(|(id, task)| (task.state, id));
        let gates = plan.gates.iter().map(|gate| (gate.queue, gate.task));
        let queues = plan.deferrals.all.iter().map(|it| (it.queue, it.task));
        *self = Self {
            plan: Arc::clone(plan),
            by_task: vec![Cost::default(); plan.tasks.len()],
            writers: own.chain(gates).chain(queues).collect(),
            earlier,
        };
    }
}

fn step_of(plan: &Plan, id: TaskId) -> OperatorStep {
    let Task { work, cohort, vertex, state, .. } = &plan.tasks[id];
    let (name, ends) = match work {
        Work::Table(_) => ("store", Some(crate::operators::ids::table_of(*state))),
        Work::View(view) => ("count", Some(view.id)),
        Work::Stream(_) | Work::Values(_) => ("read", None),
        Work::Import(_) | Work::SlicedImport(_) => ("import", None),
        Work::Map(_) => ("map", None),
        Work::Union | Work::Spool => ("pass", None),
        Work::Send(Sender::Rows(_)) => ("send", None),
        Work::Send(Sender::Combine(_)) => ("combine", None),
        Work::Receive => ("receive", None),
        Work::Operator(_) => ("apply", None),
        Work::Arrange(_) => ("store", None),
        Work::Gather(_) => ("gather", None),
        Work::Merge(_) | Work::Top(_) | Work::RollupMerge(_) => ("merge", None),
        Work::Probe(_) => ("probe", None),
        Work::Reprobe(_) => ("reprobe", None),
        Work::Rescan(_) => ("rescan", None),
        Work::RollupRepair(_) => ("repair", None),
    };
    OperatorStep { cohort: *cohort, vertex: vertex.map(|it| it.0), ends, name: name.into() }
}
