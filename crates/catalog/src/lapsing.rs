//! Holds that lapse. A stopped view keeps the rows of another role's stream, or view with a retention,
//! from expiring only for a limited time, which the meta group counts.
//!
//! The view keeps its state. If it fails on a row that then expires, it fails for good. Its backlog has
//! its own copy of a stream's rows, but a change of a view is dropped if its row expires while it waits.
//!
//! Invariant: a reader that may have such changes waiting is fenced before that view's clock moves.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_base::RelationId;

use crate::holding::Errors;
use crate::{Catalog, is_of_a_row};

/// Relations with a retention, each with some of the views that read it, however indirectly.
pub type Holders = BTreeMap<RelationId, BTreeSet<RelationId>>;

impl Catalog {
    pub fn has_lapsed(&self, source: RelationId, view: RelationId) -> bool {
        self.lapsed.get(&source).is_some_and(|views| views.contains(&view))
    }

    /// These views and all that they read, but for that on which their holds have lapsed.
    pub(crate) fn held_by(&self, views: impl Iterator<Item = RelationId>) -> BTreeSet<RelationId> {
        let (lapsed, others): (Vec<_>, _) =
            views.partition(|view| self.lapsed.values().any(|it| it.contains(view)));
        let mut held = self.with_sources(others);
        for view in lapsed {
            held.extend(self.with_sources([view]).iter().filter(|id| !self.has_lapsed(**id, view)));
        }
        held
    }

    /// The stopped views over each relation with a retention, whether or not their holds have lapsed.
    pub fn holders(&self, errors: &Errors) -> Holders {
        let mut holders = Holders::new();
        for view in self.stopped(errors).filter(|id| self.get(*id).is_ok()) {
            let sources = self.with_sources([view]).into_iter();
            for source in sources.filter(|id| self.relations[id].retention.is_some()) {
                holders.entry(source).or_default().insert(view);
            }
        }
        holders
    }

    /// Each view with each of its `lapsed` readers that may now miss its changes, and has no fence.
    pub fn readers_to_fence(&self, lapsed: &Holders, errors: &Errors) -> Vec<[RelationId; 2]> {
        let pairs = lapsed.iter().flat_map(|(id, views)| views.iter().map(|view| [*id, *view]));
        let may_miss = |[source, view]: &[RelationId; 2]| {
            self.relations[source].has_clock()
                && self.names(*view, *source)
                && self.relations[view].fence.is_none()
                && (self.suspended.contains_key(view)
                    || errors.get(view).is_some_and(|error| !is_of_a_row(error)))
        };
        pairs.filter(may_miss).collect()
    }

    /// What to add to a view's error, if a hold of its has lapsed.
    pub fn describe_lapses(&self, view: RelationId) -> String {
        let sources = self.lapsed.keys().filter(|id| self.has_lapsed(**id, view));
        let names = sources.filter_map(|id| Some(&self.get(*id).ok()?.name));
        names.map(|name| format!("; it no longer keeps the rows of {name} from expiring")).collect()
    }
}
