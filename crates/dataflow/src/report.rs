//! What an owner tells the meta group of each view: its rows, its cost and its errors.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_base::{Code, Error, RelationId, Result};
use tidemark_catalog::{SUSPENDED, ViewReport};

use crate::arrangement::Overlay;
use crate::import::Import;
use crate::plan::errors_of;
use crate::task::{Task, TaskId, Work};
use crate::{Plan, errors};

type ViewErrors = Vec<(RelationId, Error)>;

/// What each task did in one epoch and partition.
pub(crate) struct Tally {
    pub spent: Vec<Duration>,
    /// Of the tasks that end a view.
    pub row_deltas: Vec<i64>,
    bugs: BTreeMap<TaskId, Error>,
}

impl Tally {
    pub fn new(tasks: usize) -> Self {
        Self {
            spent: vec![Duration::ZERO; tasks],
            row_deltas: vec![0; tasks],
            bugs: BTreeMap::new(),
        }
    }

    /// Lays a bug on the views that rest on its task. Any other failure is the attempt's.
    pub fn blame(&mut self, task: TaskId, error: Error) -> Result<()> {
        if error.code != Code::INTERNAL {
            return Err(error);
        }
        self.bugs.insert(task, SUSPENDED.error(error.message));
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
            let errors = || tasks.iter().filter_map(|task| self.bugs.get(task).or(raised(task)));
            let suspension = errors().find(|error| error.code == SUSPENDED);
            if plan.relations.get(&id).is_some_and(|(served, _)| *served == last) {
                view_errors.extend(suspension.or(errors().next()).map(|error| (id, error.clone())));
            }
            reports.push(ViewReport {
                id,
                cohort,
                row_delta: self.row_deltas[last],
                cpu: tasks.iter().map(|&task| self.spent[task] / plan.sharers[task]).sum(),
                state_bytes: tasks.iter().map(|&it| sizes[it] / u64::from(plan.sharers[it])).sum(),
                is_importing: importing.contains(&Some(cohort)),
                suspension: suspension.cloned(),
            });
        }
        Ok((reports, view_errors))
    }
}
