//! History that a view of an earlier release gives its readers while they are behind, or being filled again.
//!
//! None arises from a view that [keeps what it owes](tidemark_catalog::Relation::keeps_what_it_owes). So this
//! decides only the entries of format 3, and for the views that an upgrade found stopped or has yet to renew.
//!
//! A fill may take a reader's place only if no row that the reader was given has expired meanwhile. A merge
//! also gives way to its copy's history. A replacement cannot, as every later try would have that too.

use std::collections::BTreeSet;

use tidemark_base::{Code, CohortId, RelationId, Timestamp};
use tidemark_catalog::{Catalog, Change, Expired, Purpose};

use crate::{EpochRecord, MetaState};

/// Those of such views with a retention that a view names.
fn expiring_sources(catalog: &Catalog, view: RelationId) -> impl Iterator<Item = RelationId> {
    let sources = catalog.relations.get(&view).into_iter().flat_map(|view| view.sources());
    sources.filter(|id| {
        catalog
            .relations
            .get(id)
            .is_some_and(|it| it.is_view() && it.retention.is_some() && !it.keeps_what_it_owes())
    })
}

/// Each cohort with each view with a retention that it reads, and that an epoch has left behind or failing.
/// Such a view owes its readers the rows in its backlog, and those that it fails on. Nothing tells their
/// times, so they count as history that a fill would lose.
fn awaited_history(catalog: &Catalog, record: &EpochRecord) -> BTreeSet<(CohortId, RelationId)> {
    let behind = record.backlogs.keys().copied().filter(|id| catalog.get(*id).is_ok());
    let owing: BTreeSet<_> = behind.chain(catalog.failing(&record.view_errors)).collect();
    let mut awaited = readings(catalog, catalog.with_dependents(owing.clone()));
    awaited.retain(|(_, source)| owing.contains(source));
    awaited
}

/// Each cohort with each view with a retention whose rows may wait at its entrance. One reader without a
/// backlog shows that none do.
fn lagging_readings(catalog: &Catalog, record: &EpochRecord) -> BTreeSet<(CohortId, RelationId)> {
    if record.backlogs.is_empty() {
        return BTreeSet::new();
    }
    let is_behind = |view: &RelationId| record.backlogs.contains_key(view);
    let (behind, current): (Vec<_>, _) = catalog.live().map(|it| it.id).partition(is_behind);
    &readings(catalog, behind) - &readings(catalog, current)
}

/// Both of those.
pub fn waiting_history(
    catalog: &Catalog,
    record: &EpochRecord,
) -> BTreeSet<(CohortId, RelationId)> {
    &awaited_history(catalog, record) | &lagging_readings(catalog, record)
}

/// The cohort of each of these views, with each view with a retention that it names.
fn readings(
    catalog: &Catalog,
    views: impl IntoIterator<Item = RelationId>,
) -> BTreeSet<(CohortId, RelationId)> {
    let served = views.into_iter().filter_map(|view| Some((view, catalog.home(view)?)));
    served
        .flat_map(|(view, home)| expiring_sources(catalog, view).map(move |it| (home, it)))
        .collect()
}

impl MetaState {
    /// What counts as expired for a fill that starts `now`.
    pub(crate) fn expired_or_awaited(&self, now: Timestamp) -> Expired {
        let mut expired = self.expired(now);
        if !self.replays_before(3) {
            expired.sources.extend(awaited_history(self.catalog(), self.epochs.current()));
        }
        expired
    }

    /// The same, with the rows that may wait at the entrance of a reader's cohort.
    pub(crate) fn expired_or_waiting(&self, now: Timestamp) -> Expired {
        let mut expired = self.expired_or_awaited(now);
        if !self.replays_before(3) {
            expired.sources.extend(lagging_readings(self.catalog(), self.epochs.current()));
        }
        expired
    }

    /// What counts as expired for a statement.
    pub(crate) fn expired_for(&self, change: &Change) -> Expired {
        let now = self.epochs.current().pinned_at;
        match change {
            Change::Redefine { forgets_expired: false, .. } | Change::Erase { .. } => {
                self.expired_or_waiting(now)
            }
            _ => self.expired(now),
        }
    }

    /// Gives up the fills of views that have come to have history from a view.
    pub(crate) fn stop_overtaken_fills(&mut self) {
        let catalog = self.catalog().clone();
        if !catalog.is_filling() || self.replays_before(3) {
            return;
        }
        let expired = self.expired(self.epochs.current().pinned_at);
        let history = |cohort: CohortId, view: RelationId| {
            expiring_sources(&catalog, view).find(|it| expired.sources.contains(&(cohort, *it)))
        };
        let (mut failed, mut losses) = (BTreeSet::new(), catalog.forbidden_losses(&expired));
        losses.retain(|loss| catalog.relations[&loss.source].is_view());
        for (cohort, filling) in catalog.fillings() {
            let is_lossy = |view| losses.iter().any(|loss| loss.view == view);
            if !filling.truncates.is_empty() && catalog.members(cohort).any(is_lossy) {
                // The truncation is judged again as the next fill starts, and so refused.
                self.amend(|catalog, _| catalog.abandon_fill(cohort));
                continue;
            }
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
