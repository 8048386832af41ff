//! Views that are suspended or behind.
//!
//! Either keeps its cohort and its state, and its input waits in a backlog there. Suspension only
//! says that the backlog is not worked off, and that readers get an error.
//!
//! Invariant: whatever reads a suspended view is suspended.

use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Error, RelationId, Timestamp};

use crate::{Catalog, SUSPENDED};

/// The changes that a view has yet to take.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Backlog {
    pub rows: u64,
    pub bytes: u64,
    /// When the oldest of its queues was started.
    pub since: Timestamp,
}

impl Backlog {
    #[must_use]
    pub fn plus(self, more: Self) -> Self {
        let (rows, bytes) = (self.rows + more.rows, self.bytes + more.bytes);
        Self { rows, bytes, since: self.since.min(more.since) }
    }

    /// What the readers of a view that has one are told.
    pub fn error(view: &str) -> Error {
        Code::RETRY.error(format!("materialized view {view} is catching up"))
    }
}

impl Catalog {
    /// Suspends a view and those that read it. They keep their state, if they have any to serve.
    pub fn pause(&mut self, view: RelationId, why: Error) {
        let Some(name) = self.defined().find(|it| it.id == view).map(|it| it.name.clone()) else {
            return;
        };
        let error = SUSPENDED.error(format!(
            "materialized view {name} is suspended: {why}; \
             ALTER MATERIALIZED VIEW {name} RESUME catches it up"
        ));
        for id in self.with_dependents([view].into()) {
            if self.home(id).is_some() {
                self.quarantine.bystanders.remove(&id);
                self.suspended.entry(id).or_insert_with(|| error.clone());
            } else {
                self.suspend(id, why.clone());
            }
        }
    }
}
