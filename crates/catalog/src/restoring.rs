//! The catalog of a backup, and of a cluster that is being restored from one.
//!
//! A restore takes two versions. The first has every relation under its old id, but no cohort, and
//! no statement can name a relation or change the catalog. So rows can be loaded without reaching
//! a view, and no client sees a part of them. The second gives the views back their cohorts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_base::{BackupId, Code, CohortId, RelationId, Result, Timestamp};

use crate::{Catalog, Cohort, Omission, Purpose};

/// The backup that a cluster started from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    pub backup: BackupId,
    /// When the backup's epoch was pinned, which is the `now()` that its view state is of.
    pub pinned_at: Timestamp,
    /// The streams in which some rows had expired by then. Only view state has what those gave.
    pub incomplete: BTreeSet<RelationId>,
    /// The cohorts whose state is the backup's. Other views are filled from the restored rows.
    pub carried: BTreeMap<CohortId, Cohort>,
    pub is_finished: bool,
}

impl Catalog {
    /// This catalog without what belongs to one cluster's logs, or to a statement still running.
    pub fn for_backup(&self) -> Result<Self> {
        self.check_open()?;
        let mut kept = Self { origin: None, failures: Default::default(), ..self.clone() };
        kept.truncating.clear();
        kept.transactions = Default::default();
        kept.cohorts.retain(|_, cohort| cohort.filling.is_none());
        // The backup has none of the rows that a cohort lacks.
        for cohort in kept.cohorts.values_mut() {
            (cohort.omits, cohort.holds) = Default::default();
        }
        self.unfilled.keys().for_each(|view| kept.withdraw(*view));
        for relation in kept.relations.values_mut() {
            Arc::make_mut(relation).truncated = None;
        }
        kept.forget_unused();
        Ok(kept)
    }

    pub fn is_restoring(&self) -> bool {
        self.origin.as_ref().is_some_and(|origin| !origin.is_finished)
    }

    /// Fails with `57P03` during a restore.
    pub fn check_open(&self) -> Result<()> {
        match self.is_restoring() {
            true => Err(Code::NOT_READY.error("the cluster is being restored from a backup")),
            false => Ok(()),
        }
    }

    /// Makes sure that no restore finishes which has lost some of what it loaded.
    pub(crate) fn spoil_restore(&mut self) {
        if let Some(origin) = self.origin.as_mut().filter(|origin| !origin.is_finished) {
            Arc::make_mut(origin).backup = BackupId::default();
        }
    }

    /// Ids are never reused, and a backup's are kept, so no relation or role may ever have been created.
    pub fn check_restorable(&self) -> Result<()> {
        let has_had_roles = self.access != Arc::default();
        if self.last_relation != RelationId(0) || has_had_roles || self.origin.is_some() {
            let why = match self.is_restoring() {
                true => "the cluster is being restored from another backup",
                false => "the cluster is not empty: it has tables or roles, or has had some",
            };
            return Err(Code::WRONG_STATE.error(format!("{why}; restore into a new cluster")));
        }
        Ok(())
    }

    /// The next version, which takes a backup's rows.
    pub fn begin_restore(&self, backup: &Self, origin: Origin) -> Result<Self> {
        self.check_restorable()?;
        let mut next = Self { version: self.version.next(), ..backup.clone() };
        for stream in next.relations.values_mut() {
            // The backup has exactly the rows that the hold kept.
            if let Some(expired_at) = stream.hold.as_ref().map(|hold| hold.expired_at) {
                Arc::make_mut(stream).hold = Some(Arc::new(Omission { expired_at, ends: vec![] }));
            }
        }
        let is_lost = |id: &CohortId| !origin.carried.contains_key(id);
        let rebuilding = Code::RETRY.error("the view is being rebuilt after a restore");
        for view in backup.cohorts.keys().copied().filter(is_lost).flat_map(|id| backup.members(id))
        {
            if !backup.suspended.contains_key(&view) {
                next.suspended.insert(view, rebuilding.clone());
                next.unfilled.insert(view, Purpose::Resume);
            }
        }
        next.cohorts.clear();
        next.origin = Some(Arc::new(origin));
        Ok(next)
    }

    /// The next version, in which the restored relations are open to clients.
    pub fn finish_restore(&self) -> Self {
        let mut next = self.successor();
        if let Some(origin) = next.origin.as_mut().map(Arc::make_mut) {
            (next.cohorts, origin.is_finished) = (origin.carried.clone(), true);
        }
        next.forget_unused();
        next
    }

    /// When a cohort's state was backed up, if it has rows of this stream that the backup lacked.
    pub fn backed_up_without_rows(
        &self,
        cohort: CohortId,
        stream: RelationId,
    ) -> Option<Timestamp> {
        let origin = self.origin.as_ref()?;
        (origin.carried.contains_key(&cohort) && origin.incomplete.contains(&stream))
            .then_some(origin.pinned_at)
    }
}
