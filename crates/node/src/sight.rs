//! Whether a reader sees the expired rows that a hold keeps. Only one that asks for them does,
//! so a view that fails changes the result of no ordinary statement.
//!
//! A leap of the clocks delays hiding a table's rows, which statements could otherwise miss and later get
//! back. No statement changes a view's rows, so those are hidden by `now()`.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_base::Timestamp;
use tidemark_catalog::{Omission, Relation};

use crate::Snapshot;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Sight {
    /// Held rows too, and a stream's only while a view fails. All reads of format 4 saw these.
    #[default]
    Correctable,
    Unexpired,
    /// Every row that a later epoch could show, as a `TRUNCATE` must.
    Held,
}

impl Snapshot {
    /// The time by which the rows of a view or keyed table have expired for this reader.
    pub fn expiry_time(&self, relation: &Relation) -> Timestamp {
        match self.sight == Sight::Unexpired && self.record().hides_held_rows {
            true if relation.is_view() => self.now(),
            true => self.pinned_at,
            false => relation.clock.at(self.pinned_at),
        }
    }

    /// A stream's hold, if this reader sees the rows that it keeps.
    pub(crate) fn seen_hold<'a>(&self, stream: &'a Relation) -> Option<&'a Arc<Omission>> {
        stream.hold.as_ref().filter(|_| match self.sight {
            Sight::Held => true,
            Sight::Unexpired if self.record().hides_held_rows => false,
            Sight::Unexpired | Sight::Correctable => {
                self.catalog.shows_held_rows(stream.id, &self.record().view_errors)
            }
        })
    }
}
