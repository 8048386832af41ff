//! What an owner tells the meta group of each view: its rows, its cost and its errors.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_base::{Code, Error, RelationId, Result, Timestamp};
use tidemark_catalog::{SUSPENDED, ViewReport};

use crate::arrangement::Overlay;
use crate::import::Import;
use crate::meter::Charge;
use crate::plan::errors_of;
use crate::task::{Task, TaskId, Work};
use crate::{Plan, errors};

type ViewErrors = Vec<(RelationId, Error)>;

/// What each task did in one epoch and partition.
pub(crate) struct Tally {
    spent: Vec<Duration>,
    /// The same for each reader whose charges this partition was sent.
    spent_by_readers: Vec<Vec<Duration>>,
    /// Of the tasks that end a view.
    pub row_deltas: Vec<i64>,
    /// Of the tasks that took changes from a view with a retention: that view, and the least time.
    pub oldest: BTreeMap<TaskId, (RelationId, Timestamp)>,
    /// Why the views that rest on a task are suspended.
    faults: BTreeMap<TaskId, Error>,
}

impl Tally {
    pub fn new(tasks: usize) -> Self {
        Self {
            spent: vec![Duration::ZERO; tasks],
            row_deltas: vec![0; tasks],
            spent_by_readers: Vec::new(),
            oldest: BTreeMap::new(),
            faults: BTreeMap::new(),
        }
    }

    pub fn charge(&mut self, plan: &Plan, charges: Vec<Charge>) {
        share_out(plan, charges, &mut self.spent, &mut self.faults);
    }

    /// Takes in all of one reader's charges.
    pub fn charge_reader(&mut self, plan: &Plan, charges: Vec<Charge>) {
        let mut spent = vec![Duration::ZERO; self.spent.len()];
        share_out(plan, charges, &mut spent, &mut self.faults);
        self.spent_by_readers.push(spent);
    }

    /// Lays a bug on the views that rest on its task. Any other failure is the attempt's.
    pub fn blame(&mut self, task: TaskId, error: Error) -> Result<()> {
        if error.code != Code::INTERNAL {
            return Err(error);
        }
        self.faults.insert(task, SUSPENDED.error(error.message));
        Ok(())
    }

    /// A report for each view, and for each readable one that rests on a task with errors, the
    /// earliest such task's.
    pub fn reports(
        self,
        plan: &Plan,
        overlay: &mut Overlay,
    ) -> Result<(Vec<ViewReport>, ViewErrors)> {
        let mut sites = BTreeMap::new();
        for &cohort in &plan.cohorts {
            let errors = errors::first_of_each_site(&overlay.arrangement(errors_of(cohort)))?;
            sites.extend(errors.into_iter().map(|(site, it)| ((Some(cohort), Some(site)), it)));
        }
        let mut importing = Vec::new();
        for task in plan.tasks.iter().filter(|task| matches!(task.work, Work::SlicedImport(_))) {
            if !Import::is_done(&overlay.arrangement(task.state))? {
                importing.push(task.cohort);
            }
        }
        // Several tasks may work on one vertex. A keyed table's state is its own.
        let mut counted = BTreeSet::new();
        let size = |task: &Task| match task.cohort.is_some() && counted.insert(task.state) {
            true => overlay.stored_bytes(task.state),
            false => 0,
        };
        let sizes: Vec<_> = plan.tasks.iter().map(size).collect();
        let (mut reports, mut view_errors) = (Vec::new(), Vec::new());
        for (&last, tasks) in &plan.views {
            let (&Work::View { id, .. }, Some(cohort)) =
                (&plan.tasks[last].work, plan.tasks[last].cohort)
            else {
                continue;
            };
            let raised =
                |task: &TaskId| sites.get(&(plan.tasks[*task].cohort, plan.tasks[*task].site));
            let errors = || tasks.iter().filter_map(|task| self.faults.get(task).or(raised(task)));
            let suspension = errors().find(|error| error.code == SUSPENDED);
            if plan.relations.get(&id).is_some_and(|(served, _)| *served == last) {
                view_errors.extend(suspension.or(errors().next()).map(|error| (id, error.clone())));
            }
            let share = |spent: &Vec<Duration>| -> Duration {
                tasks.iter().map(|&task| spent[task] / plan.sharers[task]).sum()
            };
            let by_readers: Vec<_> = self.spent_by_readers.iter().map(share).collect();
            let is_own =
                |task: &TaskId| plan.tasks[*task].cohort == Some(cohort) && tasks.contains(task);
            let oldest = self.oldest.iter().filter(|(task, _)| is_own(task));
            reports.push(ViewReport {
                id,
                cohort,
                row_delta: self.row_deltas[last],
                cpu: share(&self.spent),
                readers_cpu: by_readers.iter().sum(),
                slowest_reader: by_readers.into_iter().max().unwrap_or_default(),
                state_bytes: tasks.iter().map(|&it| sizes[it] / u64::from(plan.sharers[it])).sum(),
                is_importing: importing.contains(&Some(cohort)),
                oldest: oldest.map(|(_, oldest)| *oldest).collect(),
                suspension: suspension.cloned(),
            });
        }
        Ok((reports, view_errors))
    }
}

/// Lays each charge on the tasks that read its expression, or else on its own.
fn share_out(
    plan: &Plan,
    charges: Vec<Charge>,
    spent: &mut [Duration],
    faults: &mut BTreeMap<TaskId, Error>,
) {
    for charge in charges {
        let payers = charge.expr.and_then(|expr| plan.payers.get(&(charge.task, expr)));
        let payers = payers.map_or(std::slice::from_ref(&charge.task), Vec::as_slice);
        for &payer in payers {
            spent[payer] += charge.spent / payers.len() as u32;
            faults.extend(charge.stop.clone().map(|why| (payer, why)));
        }
    }
}
