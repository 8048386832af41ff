//! The catalog after a loss of data.

use std::sync::Arc;

use tidemark_base::{CohortId, RelationId};

use crate::{Catalog, SUSPENDED};

/// More relations, cohorts or roles than a lost stretch of the meta group's log can have made.
const SKIPPED_IDS: u32 = 100_000;

impl Catalog {
    /// The first version of the next era. It has no open transaction, and gives out no id that a
    /// lost version may have used.
    pub fn recovered(&self) -> Self {
        let mut next = Self { version: self.version.next_era(), ..self.clone() };
        self.transactions.open.keys().for_each(|id| next.abort(*id));
        next.transactions.spools.clear();
        next.last_relation.0 += SKIPPED_IDS;
        next.last_cohort.0 += SKIPPED_IDS;
        Arc::make_mut(&mut next.access).skip_ids(SKIPPED_IDS);
        next
    }

    /// The cohort of each suspended view, with each source of it that has a retention. A rebuild ends
    /// the view's backlog and its hold, so it never gets the rows that expire before its `RESUME`.
    pub fn owed_to_suspended_views(&self) -> impl Iterator<Item = (CohortId, RelationId)> {
        let served = self.suspended.keys().filter_map(|view| Some((view, self.home(*view)?)));
        let readings = served.flat_map(|(view, home)| {
            self.relations[view].sources().into_iter().map(move |source| (home, source))
        });
        readings.filter(|(_, source)| self.relations[source].retention.is_some())
    }

    /// Takes the views that waited for a `RESUME` in an earlier version, and their readers, out of a
    /// rebuild. They have no state, and that statement fills them.
    pub fn keep_suspensions_of(&mut self, earlier: &Self) {
        let ends_by_itself = |id: &_| {
            earlier.unfilled.contains_key(id) || earlier.quarantine.bystanders.contains(id)
        };
        // Sources come last, so that their readers' errors name them.
        for view in earlier.suspended.keys().rev().filter(|id| !ends_by_itself(id)) {
            self.suspend(*view, SUSPENDED.error("it was so before `tidemark recover`"));
        }
        self.stopped.clone_from(&earlier.stopped);
        self.forget_unused();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, Kind, Relation};

    #[test]
    fn a_blank_recovery_frees_only_the_ids_of_lost_versions() {
        let create = || Change::Create(Relation::new("t", vec![], Kind::Stream { shard_by: None }));
        let first = Catalog::default();
        let (lost, mut blank) = (first.altered(create()).unwrap(), first.recovered());
        assert!(!blank.is_blank());
        blank.blank_at = blank.version;
        let used = blank.altered(create()).unwrap();
        assert!(blank.is_blank() && !used.is_blank());
        let earlier = [&first, &lost, &blank, &used];
        assert_eq!(earlier.map(|it| used.frees_ids_of(it)), [false, true, false, false]);
    }
}
