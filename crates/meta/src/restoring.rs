//! The two steps of a restore in the meta group. Each is harmless to repeat.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_base::{BackupId, Code, RelationId, Result};
use tidemark_catalog::{Catalog, Origin};

use crate::{MetaState, RelationStats, Reply};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Restore {
    /// `stats` are what no epoch will count, because it is in the views' state.
    Begin {
        catalog: Box<Catalog>,
        origin: Origin,
        stats: BTreeMap<RelationId, RelationStats>,
    },
    Finish(BackupId),
}

impl MetaState {
    pub(crate) fn restore(&mut self, step: Restore) -> Result<Reply> {
        let old = self.catalog().clone();
        let is_from = |backup| old.origin.as_ref().is_some_and(|origin| origin.backup == backup);
        match step {
            Restore::Begin { origin, .. } if is_from(origin.backup) => {}
            Restore::Begin { catalog, origin, stats } => {
                self.adopt(old.begin_restore(&catalog, origin)?);
                self.stats = stats;
            }
            Restore::Finish(backup) if !is_from(backup) => {
                return Err(Code::WRONG_STATE.error("no restore of this backup has begun"));
            }
            Restore::Finish(_) if old.is_restoring() => self.adopt(old.finish_restore()),
            Restore::Finish(_) => {}
        }
        Ok(Reply::Altered(self.catalog().version))
    }
}
