//! How a reader that keeps its state gets from a view to the one that replaces it.
//!
//! While the new view is being filled, both are [imported](super::import) in slices, the old one
//! negated, into the queue of the gate through which the reader's cohort will take the new one. That
//! gate is paused until the new view takes over. The reader then has an ordinary backlog.
//!
//! Invariant: the queue holds the new view's rows before its cursor, less the old one's before its own.

use std::sync::Arc;

use tidemark_base::{CohortId, RelationId, Result};
use tidemark_catalog::Catalog;

use crate::Plan;
use crate::operators::ids::errors_of;
use crate::plan::gates::{Gate, Mode, Name};
use crate::plan::import::{Import, Use};
use crate::plan::task::{Task, Work};
use crate::row::mail::TaskId;

#[derive(Debug)]
pub(crate) struct Handover {
    /// That of the new view.
    pub cohort: CohortId,
    /// Of the old view, and of the new one.
    pub imports: [TaskId; 2],
}

impl Plan {
    pub(super) fn add_handovers(&mut self, catalog: &Catalog) -> Result<()> {
        for (cohort, _) in catalog.fillings() {
            for [reader, old, new] in catalog.rewirings(catalog.members(cohort)) {
                let home = catalog.home(reader).filter(|it| self.cohorts.contains(it));
                let ends =
                    [(old, catalog.home(old)), (new, Some(cohort))].map(|it| self.end_of(it));
                let (Some(home), [Some(old_end), Some(new_end)]) = (home, ends) else { continue };
                let queue = Name::Source(new).queue(home);
                if self.imports.handovers.contains_key(&queue) {
                    continue;
                }
                let mut import = |end, is_old| {
                    let task = self.import_of(end, Use::Handover { queue, is_old })?;
                    let state = Name::Handover { new, is_old }.queue(home);
                    self.tasks.push(Task { cohort: Some(cohort), state, ..task });
                    Result::<_>::Ok(self.tasks.len() - 1)
                };
                let imports = [import(old_end, true)?, import(new_end, false)?];
                let gate = Gate::of_source(home, &catalog.relations[&new], self.tasks.len());
                self.tasks.push(self.task_over(imports.into(), Work::Union, cohort));
                self.gates.push(Gate { mode: Mode::Paused, ..gate });
                self.imports.handovers.insert(queue, Handover { cohort, imports });
            }
        }
        Ok(())
    }

    fn end_of(&self, (view, cohort): (RelationId, Option<CohortId>)) -> Option<TaskId> {
        let ends_view = |it: &Task| matches!(&it.work, Work::View(it) if it.id == view);
        self.tasks.iter().position(|it| it.cohort == cohort && ends_view(it))
    }

    fn import_of(&self, end: TaskId, purpose: Use) -> Result<Task> {
        let Task { work: Work::View(view), inputs, cohort: Some(cohort), .. } = &self.tasks[end]
        else {
            unreachable!("the task ends a view")
        };
        let graph = self.graphs.iter().find(|it| it.cohort == *cohort);
        let output = graph.map(|it| (&**it, &it.outputs[&view.id]));
        let import = Import::new(Arc::clone(&view.stored), output, purpose)?;
        Ok(self.task_over(vec![end, inputs[0]], Work::SlicedImport(import.into()), *cohort))
    }

    fn task_over(&self, inputs: Vec<TaskId>, work: Work, cohort: CohortId) -> Task {
        Task {
            work,
            stage: inputs.iter().map(|&it| self.tasks[it].stage).max().unwrap_or_default(),
            types: self.tasks[inputs[0]].types.clone(),
            inputs,
            placed_by: None,
            cohort: Some(cohort),
            state: errors_of(cohort),
            site: None,
            vertex: None,
        }
    }
}
