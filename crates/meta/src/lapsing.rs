//! For how long views may hold a relation that their owners do not own.
//!
//! A hold ends only when no view needs it, so a limit for each view would let views that stop in turn
//! hold a relation for ever. The relation has one limit, and each view gets half of what is left of it.
//!
//! Time counts only while the cluster runs, and no view of an owner or administrator needs the hold.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::RelationId;
use tidemark_catalog::Holders;

use crate::MetaState;

/// The limit is this or the relation's retention, whichever is shorter.
const LONGEST_FOREIGN_HOLD: Duration = Duration::from_secs(7 * 86_400);

/// When the holds on one relation lapse, by the epochs' clock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HoldDeadlines {
    last: Duration,
    by_view: BTreeMap<RelationId, Duration>,
}

impl HoldDeadlines {
    /// Takes note of the views that hold the relation `now`, and returns those whose time is over.
    fn overdue(&mut self, views: &BTreeSet<RelationId>, now: Duration) -> BTreeSet<RelationId> {
        let deadline = now + self.last.saturating_sub(now) / 2;
        self.by_view.retain(|view, _| views.contains(view));
        let is_overdue = |view: &RelationId| *self.by_view.entry(*view).or_insert(deadline) <= now;
        views.iter().copied().filter(is_overdue).collect()
    }
}

impl MetaState {
    /// Lets overdue holds lapse after a commit. A view may hold again once it has run, or is the owner's.
    pub(crate) fn lapse_holds(&mut self) {
        let (record, catalog) = (self.epochs.current().clone(), self.catalog().clone());
        let mut earlier = std::mem::take(&mut self.views.hold_deadlines);
        let mut all_lapsed = Holders::new();
        for (id, views) in catalog.holders(&record.view_errors) {
            let source = &catalog.relations[&id];
            let is_foreign = |view: &RelationId| !catalog.owner_also_owns(*view, source);
            let (mut lapsed, holding): (BTreeSet<_>, _) = views
                .into_iter()
                .partition(|view| catalog.has_lapsed(id, *view) && is_foreign(view));
            if let Some(retention) = source.retention.filter(|_| holding.iter().all(is_foreign)) {
                let last = record.clock + retention.length().min(LONGEST_FOREIGN_HOLD);
                let mut deadlines =
                    earlier.remove(&id).unwrap_or(HoldDeadlines { last, by_view: BTreeMap::new() });
                lapsed.extend(deadlines.overdue(&holding, record.clock));
                if !holding.is_subset(&lapsed) {
                    self.views.hold_deadlines.insert(id, deadlines);
                }
            }
            all_lapsed.extend((!lapsed.is_empty()).then_some((id, lapsed)));
        }
        for [source, reader] in catalog.readers_to_fence(&all_lapsed, &record.view_errors) {
            self.fence_reader(source, reader);
        }
        if all_lapsed != catalog.lapsed {
            self.amend(|catalog, _| catalog.lapsed = all_lapsed);
        }
    }

    /// What the reader misses counts as its history, or a merge could lift the fence unasked.
    fn fence_reader(&mut self, source: RelationId, reader: RelationId) {
        let source = self.catalog().relations[&source].clone();
        let cutoff = source.cutoff(source.clock.at(self.epochs.current().pinned_at));
        if let Some((home, cutoff)) = self.catalog().home(reader).zip(cutoff) {
            let known = self.stats.entry(source.id).or_default().oldest_in.entry(home);
            known.and_modify(|known| *known = cutoff.min(*known)).or_insert(cutoff);
        }
        let name = &source.name;
        let reason = format!("it was stopped for so long that it may lack expired rows of {name}");
        self.amend(|catalog, _| catalog.fence(reader, reason));
    }
}
