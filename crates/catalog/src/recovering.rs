//! The catalog after a loss of data.

use std::sync::Arc;

use crate::Catalog;

/// More relations, cohorts or roles than a lost stretch of the meta group's log can have made.
const SKIPPED_IDS: u32 = 100_000;

impl Catalog {
    /// The first version of the next era. It has no open transaction, and gives out no id that a
    /// lost version may have used.
    pub fn recovered(&self) -> Self {
        let mut next = Self { version: self.version.next_era(), ..self.clone() };
        self.transactions.open.keys().for_each(|id| next.abort(*id));
        next.last_relation.0 += SKIPPED_IDS;
        next.last_cohort.0 += SKIPPED_IDS;
        Arc::make_mut(&mut next.access).skip_ids(SKIPPED_IDS);
        next
    }
}
