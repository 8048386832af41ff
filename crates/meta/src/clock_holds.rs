//! A writer's hold on a keyed table's clock, so that no row expires between its read and its epoch.
//!
//! Invariant: a hold is never extended, and an epoch lets rows expire between any two. So writers
//! delay expiry by at most [`LONGEST_HOLD`] and an epoch, and one that dies has nothing to release.

use std::time::Duration;

use tidemark_base::RelationId;
use tidemark_catalog::RetentionClock;

use crate::MetaState;

const LONGEST_HOLD: Duration = Duration::from_secs(60);

impl MetaState {
    /// Does nothing unless the clock ran in the last epoch.
    pub(crate) fn hold_clock(&mut self, table: RelationId, length: Duration) {
        let last = self.epochs.current();
        let until = last.clock + length.min(LONGEST_HOLD);
        let clock = self.catalog_at(last.catalog).and_then(|it| Some(it.get(table).ok()?.clock));
        if clock == Some(RetentionClock::Running) {
            self.clock_holds.entry(table).or_insert(until);
        }
    }
}
