//! What a cluster leaves behind when it goes on from copied folders. See [`tidemark_base::Lineage`].

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_base::{Epoch, Fork, Lineage, Timestamp};

use crate::MetaState;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AcceptCopy {
    /// As in the copy's lineage. Every node asks, and only the first is obeyed.
    pub copied_at: Epoch,
    /// Random.
    pub id: u64,
    pub now: Timestamp,
}

impl MetaState {
    pub fn lineage(&self) -> Lineage {
        let (mut lineage, current) = (self.recovering.lineage.clone(), self.epochs.current());
        lineage.reached = (current.epoch, current.committed_at);
        lineage
    }

    pub(crate) fn accept_copy(&mut self, AcceptCopy { copied_at, id, now }: AcceptCopy) {
        if copied_at != self.recovering.lineage.copied_at {
            return;
        }
        self.roll_back_trial();
        self.recovering.lineage.fork(id, Fork::Copy(self.epochs.current().epoch));
        self.epochs.leap(now);
        self.recovering.lineage.copied_at = self.epochs.current().epoch;
        // The original may still be writing to their topics.
        if self.catalog().sinks.values().any(|sink| !sink.is_suspended) {
            self.amend(|catalog, _| {
                catalog.sinks.values_mut().for_each(|sink| Arc::make_mut(sink).is_suspended = true)
            });
        }
    }
}
