//! A cohort that has no graph, because this release cannot plan its views, or a bug has stopped it.
//!
//! Its state is left as it is, its views are suspended, and all that its sources give it waits at
//! their gates. Those have the same queues in a plan that has the graph, which so takes up where the
//! cohort stopped.

use tidemark_base::{CohortId, Error, RelationId};
use tidemark_catalog::{Catalog, Kind, Relation, SUSPENDED};

use crate::Plan;
use crate::operators::ids::errors_of;
use crate::operators::queue::Layout;
use crate::plan::gates::{Gate, Mode, Name};
use crate::plan::task::{READERS, Task, View, Work};
use crate::row::mail::TaskId;

#[derive(Debug)]
pub(crate) struct Unplanned {
    pub error: Error,
    pub views: Vec<RelationId>,
    /// Those that have its gates, ascending.
    pub tasks: Vec<TaskId>,
}

impl Gate {
    /// The gate for all that a cohort takes of a relation.
    pub fn of_source(cohort: CohortId, source: &Relation, task: TaskId) -> Self {
        let whole = Layout::whole(source.columns.iter().map(|it| it.data_type.arrow()).collect());
        // A row and its retraction differ if the table got a column in between.
        let group = match &source.kind {
            Kind::Keyed { primary_key } => Some(primary_key.clone()),
            _ => None,
        };
        let types = || source.columns.iter().map(|it| it.data_type).collect();
        let layout = Layout { group, packed: source.is_stream().then(types), ..whole };
        Self::new(cohort, Name::Source(source.id), task, vec![layout])
    }
}

impl Plan {
    /// The relations that it reads must have been lowered, unless they have no graph either.
    pub(crate) fn add_unplanned(&mut self, catalog: &Catalog, cohort: CohortId, error: &Error) {
        let (first, views) = (self.tasks.len(), Vec::from_iter(catalog.members(cohort)));
        // Its header keeps the `now()` at which the cohort's operators last ran.
        let clock = Gate::new(cohort, Name::Clock, first, Vec::new());
        self.add_paused(Gate { follows_clock: true, ..clock }, Work::Union, None);
        for id in catalog.sources_of(&views.iter().copied().collect()) {
            let gate = Gate::of_source(cohort, &catalog.relations[&id], self.tasks.len());
            if catalog.relations[&id].is_stream() {
                self.add_paused(gate, Work::Stream(id), None);
            } else if let Some(&(source, _)) = self.relations.get(&id) {
                if let Work::View(View { is_imported, .. }) = &mut self.tasks[source].work {
                    *is_imported = true;
                }
                self.add_paused(gate, Work::Union, Some(source));
            }
        }
        let (error, tasks) = (SUSPENDED.error(&error.message), (first..self.tasks.len()).collect());
        self.cohorts.insert(cohort);
        self.unplanned.insert(cohort, Unplanned { error, views, tasks });
    }

    fn add_paused(&mut self, gate: Gate, work: Work, input: Option<TaskId>) {
        let cohort = crate::operators::ids::cohort_of(gate.queue);
        let first_stage = READERS + usize::from(!matches!(work, Work::Stream(_)));
        self.tasks.push(Task {
            work,
            inputs: Vec::from_iter(input),
            stage: input.map_or(first_stage, |input| self.tasks[input].stage),
            types: gate.layouts.first().map(|it| it.types.to_vec()).unwrap_or_default(),
            placed_by: None,
            cohort: Some(cohort),
            state: errors_of(cohort),
            site: None,
            vertex: None,
        });
        self.gates.push(Gate { mode: Mode::Paused, ..gate });
    }

    /// The cohorts that read a stream and have no graph. They may keep any extremes of it.
    pub(crate) fn unplanned_readers(&self, stream: RelationId) -> impl Iterator<Item = CohortId> {
        let tasks = self.routes.get(&stream).into_iter().flatten();
        tasks
            .filter_map(|&task| self.tasks[task].cohort)
            .filter(|it| self.unplanned.contains_key(it))
    }
}
