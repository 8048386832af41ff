//! Renewing a changed view that shows its own history, where that consists of counts and sums.
//!
//! Its successor is an *heir*. That one's cohort is filled under both the old and the new
//! expressions, and then adds the old view's groups, less what the old expressions made of the
//! same rows. So every row that the fill got counts by the new rules, and every other as it did.

use std::collections::BTreeSet;

use tidemark_base::{CohortId, RelationId};

use crate::{Catalog, Expired, Purpose};

impl Catalog {
    /// The heir that a cohort is being filled for, and the view whose history it takes.
    pub fn heir_in(&self, cohort: CohortId) -> Option<[RelationId; 2]> {
        self.filling(cohort)?.heir
    }

    /// Whether a view has history that it can pass on to a successor, in a fill with these others.
    pub(crate) fn can_bequeath(
        &self,
        view: RelationId,
        others: &BTreeSet<RelationId>,
        expired: &Expired,
    ) -> bool {
        let losses = self.losses(&[view].into(), &BTreeSet::new(), expired);
        losses.first().is_some_and(|loss| {
            self.relations[&view].adds_up
                && self.truncating.is_empty()
                // A held row may yet be corrected, and the heir could not take back what that gave.
                && self.relations[&loss.source].hold.is_none()
                // Another view of the stream could share the heir's groups.
                && !others.iter().any(|id| self.relations[id].sources().contains(&loss.source))
        })
    }

    /// As [`Self::heir_in`], for a fill of these views that is about to start. Only a renewal has
    /// one, since a user's statement may bring another query.
    pub(crate) fn heir_among(
        &self,
        views: &BTreeSet<RelationId>,
        expired: &Expired,
    ) -> Option<[RelationId; 2]> {
        views.iter().find_map(|&new| {
            let &Purpose::Create { statement, replaces: Some(old) } = self.unfilled.get(&new)?
            else {
                return None;
            };
            let is_heir = self.renewals.get(&old)?.statement == statement
                && self.can_bequeath(old, &(views - &[new].into()), expired);
            is_heir.then_some([new, old])
        })
    }
}
