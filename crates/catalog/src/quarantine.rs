//! Cohorts that are stopped whole, because of a bug in a step whose input cannot wait in a queue.
//!
//! The attempt that met the bug does not commit, so their state is that of the last epoch. Later ones
//! queue all that their sources give them, as they do for a cohort that cannot be planned.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidemark_base::{CohortId, Error, RelationId};

use crate::{Catalog, SUSPENDED};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Quarantine {
    /// The views that rest on such a step, and what it said.
    culprits: BTreeMap<RelationId, Error>,
    /// The views that are suspended only because their cohort is stopped.
    pub bystanders: BTreeSet<RelationId>,
}

impl Catalog {
    /// Stops the cohorts that serve these views, and those that read them.
    pub fn quarantine(&mut self, culprits: BTreeMap<RelationId, Error>) {
        let names = culprits.keys().map(|id| self.relations[id].name.as_str());
        let names = names.collect::<Vec<_>>().join(", ");
        culprits.iter().for_each(|(&view, why)| self.pause(view, why.clone()));
        self.quarantine.culprits.extend(culprits);
        for view in self.quarantined() {
            if self.home(view).is_some() && !self.suspended.contains_key(&view) {
                let name = &self.relations[&view].name;
                let message = format!(
                    "materialized view {name} is suspended: it shares work with {names}, which hit \
                     a bug; it catches up once that is dropped or resumed"
                );
                self.suspended.insert(view, SUSPENDED.error(message));
                self.quarantine.bystanders.insert(view);
            }
        }
    }

    /// The bug for which a cohort must not run, if it has one of its own.
    pub fn bug_of(&self, cohort: CohortId) -> Option<&Error> {
        let mut culprits = self.quarantine.culprits.iter();
        culprits.find(|(view, _)| self.home(**view) == Some(cohort)).map(|(_, why)| why)
    }

    /// All views that a bug has stopped.
    pub fn quarantined(&self) -> BTreeSet<RelationId> {
        let mut views: BTreeSet<_> = self.quarantine.culprits.keys().copied().collect();
        let mut known = 0;
        while known < views.len() {
            known = views.len();
            let homes: BTreeSet<_> = views.iter().filter_map(|view| self.home(*view)).collect();
            views.extend(homes.into_iter().flat_map(|cohort| self.members(cohort)));
            views = self.with_dependents(views);
        }
        views
    }

    /// Lets the stopped cohorts run again. The culprits stay suspended.
    pub(crate) fn lift_quarantine(&mut self) {
        let bystanders = std::mem::take(&mut self.quarantine).bystanders;
        bystanders.into_iter().for_each(|view| self.let_go_on(view));
    }

    /// Lifts a quarantine whose culprits have all been dropped or replaced.
    pub(crate) fn forget_culprits(&mut self) {
        if self.quarantine.culprits.keys().all(|view| self.home(*view).is_none()) {
            self.lift_quarantine();
        }
    }
}
