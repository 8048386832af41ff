//! What is kept with a write's name, wherever that goes: in the log, in files, and through a recovery.

use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_base::RelationId;

/// No table has this id. What follows it is a count of rows.
const ROWS_FOLLOW: RelationId = RelationId(u32::MAX);

/// The tables that a write was for, ascending. Empty where they are not known, as in format 1.
///
/// A write that may have been cut short also has its count of rows. That is stored at the end of the
/// same list, so that no other write pays a byte for it.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tables(Arc<[RelationId]>);

impl Tables {
    pub fn new(ids: impl IntoIterator<Item = RelationId>, rows: Option<u32>) -> Self {
        let rows = rows.into_iter().flat_map(|rows| [ROWS_FOLLOW, RelationId(rows)]);
        Self(ids.into_iter().chain(rows).collect())
    }

    pub fn rows(&self) -> Option<u32> {
        self.split().1
    }

    fn split(&self) -> (&[RelationId], Option<u32>) {
        match &*self.0 {
            [ids @ .., ROWS_FOLLOW, RelationId(rows)] => (ids, Some(*rows)),
            ids => (ids, None),
        }
    }
}

impl Deref for Tables {
    type Target = [RelationId];

    fn deref(&self) -> &[RelationId] {
        self.split().0
    }
}
