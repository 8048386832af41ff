//! Which cohorts have rows that have expired, and which streams must not let theirs expire.
//!
//! Each commit notes the least time among the rows that each cohort was given of each source with a
//! retention. Rows that are deleted later stay in that figure, so it errs towards keeping history.

use std::collections::BTreeMap;

use tidemark_base::{CohortId, RelationId, Timestamp};
use tidemark_catalog::{Catalog, Expired, Omission};

use crate::{Commit, MetaState, RelationStats};

/// What has expired at `now`, given the totals of a catalog's relations.
pub fn expired(
    catalog: &Catalog,
    stats: &BTreeMap<RelationId, RelationStats>,
    now: Timestamp,
) -> Expired {
    let mut expired = Expired::default();
    for source in catalog.defined() {
        let Some(retention) = source.retention else { continue };
        for (&id, cohort) in &catalog.cohorts {
            let oldest = match stats.get(&source.id) {
                stats if cohort.tracks_oldest => {
                    stats.and_then(|it| it.oldest_in.get(&id).copied())
                }
                _ if source.is_view() => Some(Timestamp(i64::MIN)),
                stats => stats.and_then(|it| it.intake.oldest),
            };
            if oldest.is_some_and(|oldest| now.since(oldest) >= retention) {
                expired.0.insert((id, source.id));
            }
        }
    }
    expired
}

impl MetaState {
    pub(crate) fn expired(&self, now: Timestamp) -> Expired {
        expired(self.catalog(), &self.stats, now)
    }

    /// `catalog` is the commit's, and `sliced` the cohort that it fed history to.
    pub(crate) fn note_oldest(
        &mut self,
        commit: &Commit,
        catalog: &Catalog,
        sliced: Option<CohortId>,
    ) {
        let mut note = |source, cohort, time: Timestamp| {
            let known = self.stats.entry(source).or_default().oldest_in.entry(cohort);
            known.and_modify(|known| *known = time.min(*known)).or_insert(time);
        };
        for (&stream, intake) in &commit.intake {
            let Some(time) = intake.oldest else { continue };
            catalog.cohorts.keys().for_each(|&cohort| note(stream, cohort, time));
        }
        if let Some(cohort) = sliced {
            commit.fed.oldest.iter().for_each(|&(stream, time)| note(stream, cohort, time));
        }
        for report in commit.owners.iter().flat_map(|owner| &owner.views) {
            report.oldest.iter().for_each(|&(view, time)| note(view, report.cohort, time));
        }
        // A restore brings figures for cohorts that come only at its end.
        if !catalog.is_restoring() && !self.catalog().is_restoring() {
            for stats in self.stats.values_mut() {
                stats.oldest_in.retain(|cohort, _| catalog.cohorts.contains_key(cohort));
            }
        }
    }

    /// Starts and ends retention holds, after a commit whose epoch began at these positions.
    pub(crate) fn revise_holds(&mut self, commit: &Commit) {
        let (record, catalog) = (self.epochs.current().clone(), self.catalog());
        let errors = &record.view_errors;
        if !catalog.missing_holds(errors).is_empty() || !catalog.needless_holds(errors).is_empty() {
            let ends = commit.pins.iter().map(|pin| pin.start).collect();
            let expired = Omission { expired_at: record.pinned_at, ends };
            self.amend(|catalog, _| catalog.revise_holds(errors, expired));
        }
    }
}
