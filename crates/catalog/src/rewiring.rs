//! Replacing a view under readers that have history.
//!
//! Such a reader is *rewired*: it keeps its cohort and its state, and in the epoch of the change it
//! is given the old view's rows as deletions and the new one's as insertions. Rows that have expired
//! in either count for nothing, so what they gave the reader stays.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_base::{CohortId, RelationId, release};

use crate::access::RoleId;
use crate::{Catalog, Expired, Relation, RetentionClock};

impl Catalog {
    /// Whether a view may come to have history. If that is so when it is planned, it shares no operator
    /// with the views that it reads, so that they can be replaced under it.
    pub fn reads_expiring_rows(&self, view: &Relation) -> bool {
        view.sources().iter().any(|source| self.relations[source].retention.is_some())
    }

    /// The readers of a view that stay as they are when it is replaced, or why they cannot.
    pub(crate) fn readers_to_rewire(
        &self,
        old: &Relation,
        new: &Relation,
        affected: &BTreeSet<RelationId>,
        expired: &Expired,
    ) -> Result<BTreeSet<RelationId>, String> {
        let losses = self.losses(affected, &BTreeSet::new(), expired).into_iter();
        let staying =
            self.with_dependents(losses.map(|it| it.view).filter(|id| *id != old.id).collect());
        let replaced = affected - &staying;
        for (reader, source) in self.links(&replaced) {
            if source == old.id
                && (old.time_column, old.retention) != (new.time_column, new.retention)
            {
                return Err(format!("the retention of {} changes", old.name));
            }
            if expired.large_views.contains(&source) {
                return Err(self.too_large_to_rewire(source));
            }
            self.check_link(reader, source)?;
            self.check_left_sources(old, &new.sources())?;
        }
        Ok(staying)
    }

    /// Readers keep what a source gave them through a view, and rights are checked on today's sources.
    /// So the view may leave a source only while it is still allowed to read it.
    fn check_left_sources(&self, old: &Relation, kept: &[RelationId]) -> Result<(), String> {
        if release::replays_before(5) || old.sources().iter().all(|it| kept.contains(it)) {
            return Ok(());
        }
        let checked = self.rights(RoleId::TIDEMARK).and_then(|it| it.check_view_owners(old));
        checked.map_err(|_| format!("the owner of {} may no longer read its sources", old.name))
    }

    /// The same for the views that a filled cohort is about to replace.
    pub fn check_sources_left_by(&self, cohort: CohortId) -> Result<(), String> {
        let successors = self.successors_in(self.members(cohort));
        successors.iter().try_for_each(|(old, new)| {
            let mut kept = self.relations[new].sources();
            kept.extend(successors.keys());
            self.check_left_sources(&self.relations[old], &kept)
        })
    }

    pub fn too_large_to_rewire(&self, view: RelationId) -> String {
        format!("{} is too large to be exchanged in one epoch", self.relations[&view].name)
    }

    /// Each view that is not among these and reads one of them, with that one.
    fn links(&self, replaced: &BTreeSet<RelationId>) -> Vec<(RelationId, RelationId)> {
        let readers = self.live().filter(|view| !replaced.contains(&view.id));
        let links = readers.flat_map(|view| view.sources().into_iter().map(|it| (view.id, it)));
        links.filter(|(_, source)| replaced.contains(source)).collect()
    }

    /// Why a reader cannot be rewired to the successor of its source, if it cannot.
    pub fn check_link(&self, reader: RelationId, source: RelationId) -> Result<(), String> {
        let [reader, source] = [reader, source].map(|id| &self.relations[&id]);
        if self.suspended.contains_key(&reader.id) {
            return Err(format!("{} is suspended", reader.name));
        }
        self.check_has_all_rows(source.id)?;
        // Only in entries from before format 4.
        if source.hold.is_some() {
            return Err(format!("a view that reads {} fails", source.name));
        }
        if matches!(source.clock, RetentionClock::StoppedAtUpgrade(_)) {
            return Err(format!("{} or a reader has been stopped since the upgrade", source.name));
        }
        let shares = |cohort: CohortId| {
            let cohort = &self.cohorts[&cohort];
            let is_inlining = cohort.lineage.iter().any(|it| it.inlining.contains(&reader.id));
            cohort.views.contains(&source.id)
                && (is_inlining || !(cohort.layout > 1 && self.reads_expiring_rows(reader)))
        };
        let mut own = self.cohorts.keys().filter(|id| self.members(**id).any(|it| it == reader.id));
        match own.any(|id| shares(*id)) {
            true => Err(format!("{} shares its state with {}", reader.name, source.name)),
            false => Ok(()),
        }
    }

    /// The views that a filling cohort replaces, each with its successor.
    fn successors_in(
        &self,
        views: impl Iterator<Item = RelationId>,
    ) -> BTreeMap<RelationId, RelationId> {
        views.filter_map(|new| Some((self.unfilled.get(&new)?.replaces()?, new))).collect()
    }

    /// The readers that are rewired when these new views take over, each with its old source and its new one.
    pub fn rewirings(&self, views: impl Iterator<Item = RelationId>) -> Vec<[RelationId; 3]> {
        let successors = self.successors_in(views);
        let links = self.links(&successors.keys().copied().collect()).into_iter();
        links.map(|(reader, old)| [reader, old, successors[&old]]).collect()
    }

    /// Has the readers that stay read a cohort's new views. Another fill that reads the old ones starts over.
    pub(crate) fn rewire(&mut self, cohort: CohortId) {
        for [reader, old, new] in self.rewirings(self.members(cohort)) {
            let successor = [(old, new)].into();
            self.relations
                .entry(reader)
                .and_modify(|it| Arc::make_mut(it).rename_sources(&successor));
            self.cohorts.retain(|id, it| {
                *id == cohort || it.filling.is_none() || !it.views.contains(&reader)
            });
            for cohort in self.cohorts.values_mut().filter(|it| it.views.contains(&reader)) {
                cohort.rewired.values_mut().filter(|it| **it == old).for_each(|it| *it = new);
                cohort.rewired.insert(old, new);
            }
        }
    }
}
