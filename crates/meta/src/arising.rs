//! History that a view with a retention gives its readers while they are behind, or being filled again.
//!
//! A fill counts retention from its start, and so takes the late changes that a served reader drops.
//! It may take that reader's place only if no row that the reader was given has expired meanwhile. A merge
//! also gives way to its copy's history. A replacement cannot, as every later try would have that too.

use std::collections::BTreeSet;

use tidemark_base::{Code, CohortId, RelationId};
use tidemark_catalog::{Catalog, Change, Expired, Purpose};

use crate::MetaState;

/// The views with a retention that a view names.
fn expiring_sources(catalog: &Catalog, view: RelationId) -> impl Iterator<Item = RelationId> {
    let sources = catalog.relations.get(&view).into_iter().flat_map(|view| view.sources());
    sources.filter(|id| {
        catalog.relations.get(id).is_some_and(|it| it.is_view() && it.retention.is_some())
    })
}

impl MetaState {
    /// What counts as expired for a statement. Nothing tells the times of the rows in a backlog, so a
    /// replacement, which would discard them, takes them for history.
    pub(crate) fn expired_for(&self, change: &Change) -> Expired {
        let (record, catalog) = (self.epochs.current(), self.catalog());
        let mut expired = self.expired(record.pinned_at);
        if matches!(change, Change::Redefine { forgets_expired: false, .. })
            && !self.replays_before(3)
        {
            for &view in record.backlogs.keys().filter(|id| catalog.get(**id).is_ok()) {
                let Some(home) = catalog.home(view) else { continue };
                expired.sources.extend(expiring_sources(catalog, view).map(|it| (home, it)));
            }
        }
        expired
    }

    /// Gives up the merges and replacements of views that have come to have history from a view.
    pub(crate) fn stop_overtaken_fills(&mut self) {
        let catalog = self.catalog().clone();
        if !catalog.is_filling() || self.replays_before(3) {
            return;
        }
        let expired = self.expired(self.epochs.current().pinned_at);
        let history = |cohort: CohortId, view: RelationId| {
            expiring_sources(&catalog, view).find(|it| expired.sources.contains(&(cohort, *it)))
        };
        let mut failed = BTreeSet::new();
        for (cohort, _) in catalog.fillings() {
            let mut overtaken = catalog.members(cohort).filter_map(|view| {
                let old = catalog.unfilled.get(&view).and_then(Purpose::replaces).unwrap_or(view);
                let of_copy = || history(cohort, view).filter(|_| catalog.is_merge(cohort));
                Some((view, history(catalog.home(old)?, old).or_else(of_copy)?))
            });
            if catalog.is_merge(cohort) {
                if overtaken.next().is_some() {
                    let clock = self.epochs.current().clock;
                    self.amend(|catalog, _| catalog.abandon_fill(cohort));
                    self.views.postpone_merges(clock);
                }
                continue;
            }
            for (view, source) in overtaken {
                let statement = catalog.unfilled.get(&view).and_then(Purpose::statement);
                if statement.is_some_and(|it| catalog.must_keep_history(it) && failed.insert(it)) {
                    let name = &catalog.relations[&source].name;
                    let why = format!("rows of {name} have expired meanwhile; try again");
                    self.amend(|catalog, _| catalog.suspend(view, Code::RETRY.error(why)));
                }
            }
        }
    }
}
