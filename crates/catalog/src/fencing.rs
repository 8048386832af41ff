//! A *fence* keeps clients from a table or view whose rows may be wrong.
//!
//! It stops reads of the relation and of every view over it, and new views of those. Nothing else
//! changes: a fenced table takes writes, and fenced views are kept up. `ACCEPT` lifts a fence, and a
//! view's also ends when it gets new state.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_base::{CohortId, Error, RelationId, Result};

use crate::change::wrong_state;
use crate::{Catalog, Cohort, ColumnType, Relation, Standing};

impl Relation {
    /// What the readers of a fenced relation are told.
    pub fn fence_error(&self) -> Option<Error> {
        let (name, reason) = (&self.name, self.fence.as_ref()?);
        let (kind, remedy) = match self.is_view() {
            true => ("materialized view", "replace it WITH (forget_expired), or keep it with"),
            false => ("table", "correct or reload it, and lift the fence with"),
        };
        Some(wrong_state(format!(
            "{kind} {name} is fenced: {reason}; its owner can read it after SET read_fenced = on, \
             {remedy} ALTER {} {name} ACCEPT",
            kind.to_uppercase()
        )))
    }
}

impl Catalog {
    /// Fences a relation, if it exists. One that is fenced already keeps its first reason.
    pub fn fence(&mut self, id: RelationId, reason: String) {
        self.relations.entry(id).and_modify(|it| _ = Arc::make_mut(it).fence.get_or_insert(reason));
    }

    /// The views that fail with an error of format 3 which no row can take back, since format 4 has given
    /// them a cast that reads `infinity`. Their state lacks such rows, or has had them subtracted.
    pub fn failing_for_good(&self, errors: &BTreeMap<RelationId, Error>) -> Vec<RelationId> {
        let is_stale = |error: &Error| {
            let of = |to| Error::unsupported(format_args!("an infinite {to}"));
            [ColumnType::Date, ColumnType::Timestamp, ColumnType::TimestampTz]
                .map(of)
                .contains(error)
        };
        let failing =
            BTreeSet::from_iter(errors.iter().filter(|it| is_stale(it.1)).map(|it| *it.0));
        let views = failing.iter().filter_map(|id| self.get(*id).ok());
        let first = views.filter(|view| !view.sources().iter().any(|it| failing.contains(it)));
        first
            .filter(|it| it.is_judged() && it.standing == Standing::Current)
            .map(|it| it.id)
            .collect()
    }

    /// Fences a view, and has it filled again if that loses no history.
    pub fn doubt(&mut self, view: RelationId, reason: String) {
        self.fence(view, reason);
        self.relations.entry(view).and_modify(|it| Arc::make_mut(it).standing = Standing::Doubted);
    }

    pub(crate) fn lift_fence(&mut self, id: RelationId) {
        if let Some(fenced) = self.relations.get_mut(&id).filter(|it| it.fence.is_some()) {
            Arc::make_mut(fenced).fence = None;
        }
    }

    /// Lifts the fences of a cohort's views, but for those that an earlier release's rules planned.
    pub(crate) fn lift_fences_of(&mut self, filled: CohortId) {
        if self.cohorts.get(&filled).is_some_and(|it| it.layout == Cohort::LAYOUT) {
            let views: BTreeSet<_> =
                self.members(filled).filter(|it| self.refusal_to_fill(*it).is_none()).collect();
            views.into_iter().for_each(|view| self.lift_fence(view));
        }
    }

    /// The relations that have a fence of their own.
    pub fn fenced(&self) -> impl Iterator<Item = &Arc<Relation>> {
        self.live().filter(|it| it.fence.is_some())
    }

    /// Those of them that a read of this relation rests on, sources first.
    pub fn fences_under(&self, id: RelationId) -> impl Iterator<Item = &Arc<Relation>> {
        let reached = self.with_sources([id]).into_iter().map(|id| &self.relations[&id]);
        reached.filter(|it| it.fence.is_some())
    }

    /// Fails with `55000` if a relation is fenced, or rests on one that is.
    pub fn check_unfenced(&self, id: RelationId) -> Result<()> {
        self.fences_under(id).find_map(|it| it.fence_error()).map_or(Ok(()), Err)
    }
}
