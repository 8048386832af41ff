//! Which of an epoch's stored rows a reader sees. Every read of a relation with a retention asks here.
//!
//! Holds and leaps of the clocks delay what cannot be undone: deleting rows, and making them a view's
//! history. They do not delay hiding them, which goes by the epoch's `now()`.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_base::{RelationId, Timestamp};
use tidemark_catalog::{Omission, Relation};

use crate::Snapshot;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Sight {
    /// The rows that a change can still reach. All reads of format 4 saw these.
    #[default]
    Correctable,
    Unexpired,
    /// The correctable rows of the table in which `ON CONFLICT` must find every key, and the unexpired
    /// ones of others.
    Upserting(RelationId),
    /// Every row that a later epoch could show, as a `TRUNCATE` must.
    Held,
}

impl Snapshot {
    fn sees_only_unexpired(&self, relation: RelationId) -> bool {
        self.record().hides_held_rows
            && match self.sight {
                Sight::Unexpired => true,
                Sight::Upserting(table) => table != relation,
                Sight::Correctable | Sight::Held => false,
            }
    }

    /// The time by which a relation's rows have expired for this reader, if it sees no hold.
    pub fn expiry_time(&self, relation: &Relation) -> Timestamp {
        match self.sees_only_unexpired(relation.id) {
            true => self.now(),
            false if relation.is_stream() => self.pinned_at,
            false => relation.clock.at(self.pinned_at),
        }
    }

    /// A stream's hold, if this reader sees the rows that it keeps.
    pub(crate) fn seen_hold<'a>(&self, stream: &'a Relation) -> Option<&'a Arc<Omission>> {
        let fails = || self.catalog.shows_held_rows(stream.id, &self.record().view_errors);
        let is_seen =
            || self.sight == Sight::Held || !self.sees_only_unexpired(stream.id) && fails();
        stream.hold.as_ref().filter(|_| is_seen())
    }
}
