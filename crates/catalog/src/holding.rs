//! Retention holds. A view fails for as long as it has the row that it failed on, so that row must
//! stay within reach of `UPDATE` and `DELETE`. While a view fails, no row of its streams expires,
//! and the views with a retention that it reads pass on every change.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_base::{Code, Error, RelationId};

use crate::{Catalog, Omission, SUSPENDED};

impl Catalog {
    /// What these views read, however indirectly, that has a retention.
    fn expiring_under(&self, views: impl Iterator<Item = RelationId>) -> BTreeSet<RelationId> {
        let views = views.filter_map(|id| self.relations.get(&id));
        let mut sources = self.with_sources(views.flat_map(|view| view.sources()));
        sources.retain(|id| self.relations[id].retention.is_some());
        sources
    }

    /// The relations that need a hold and have none, given an epoch's errors.
    pub fn missing_holds(&self, errors: &BTreeMap<RelationId, Error>) -> BTreeSet<RelationId> {
        let mut sources = self.expiring_under(failing(errors).filter(|id| self.get(*id).is_ok()));
        sources.retain(|id| self.relations[id].hold.is_none());
        sources
    }

    /// The relations whose holds can end. A view that is not running may yet turn out to fail.
    pub fn needless_holds(&self, errors: &BTreeMap<RelationId, Error>) -> BTreeSet<RelationId> {
        let held = self.live().filter(|it| it.hold.is_some() && !self.is_restoring());
        let held: BTreeSet<_> = held.map(|stream| stream.id).collect();
        if held.is_empty() {
            return held;
        }
        let idle = self.suspended.keys().chain(self.unfilled.keys());
        &held - &self.expiring_under(errors.keys().chain(idle).copied())
    }

    /// Starts and ends holds. `expired` is what an epoch with these errors found expired and old.
    pub fn revise_holds(&mut self, errors: &BTreeMap<RelationId, Error>, expired: Omission) {
        let (missing, needless) = (self.missing_holds(errors), self.needless_holds(errors));
        let expired = Arc::new(expired);
        for (id, stream) in &mut self.relations {
            if missing.contains(id) {
                Arc::make_mut(stream).hold = Some(expired.clone());
            } else if needless.contains(id) {
                let stream = Arc::make_mut(stream);
                (stream.hold, stream.held_until) = (None, expired.expired_at);
            }
        }
    }
}

/// The views whose own queries fail.
fn failing(errors: &BTreeMap<RelationId, Error>) -> impl Iterator<Item = RelationId> {
    let own = errors.iter().filter(|(_, error)| ![SUSPENDED, Code::RETRY].contains(&error.code));
    own.map(|(view, _)| *view)
}
