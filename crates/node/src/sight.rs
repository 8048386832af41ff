//! Whether a reader sees the expired rows that a stream's hold keeps. Only one that asks for them does,
//! so a view that fails changes the result of no ordinary statement.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_catalog::{Omission, Relation};

use crate::Snapshot;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Sight {
    /// Held rows too, while a view fails. All reads of format 4 saw these.
    #[default]
    Correctable,
    Unexpired,
    /// Every row that a later epoch could show, as a `TRUNCATE` must.
    Held,
}

impl Snapshot {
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
