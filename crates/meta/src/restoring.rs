//! The steps of a restore in the meta group. Each is harmless to repeat.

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
        /// How many the state is in, if it is carried over. The cluster goes on with as many.
        #[serde(default, deserialize_with = "tidemark_base::codec::since_2")]
        partitions: Option<u32>,
    },
    Finish(BackupId),
    /// Places groups for this many partitions, so that they can be founded before `Begin`.
    Place(u32),
    /// The last epoch has all rows of this tier of the backup, and none that is loaded after it.
    EndTier(BackupId, u32),
}

impl MetaState {
    pub(crate) fn restore(&mut self, step: Restore) -> Result<Reply> {
        let old = self.catalog().clone();
        let is_from = |backup| old.origin.as_ref().is_some_and(|origin| origin.backup == backup);
        match step {
            Restore::Begin { origin, .. } if is_from(origin.backup) => {}
            Restore::Begin { .. } | Restore::Place(_) if self.topology.wants_partitions() => {
                return Err(
                    Code::WRONG_STATE.error("partitions are being added; restore once they are")
                );
            }
            Restore::Begin { catalog, origin, stats, partitions } => {
                self.adopt(old.begin_restore(&catalog, origin)?);
                self.stats = stats;
                if !tidemark_base::release::replays_before(5) {
                    self.epochs.leap(self.epochs.current().committed_at);
                }
                if let Some(count) = partitions.filter(|it| *it != self.topology.partitions) {
                    let topology = self.reshape();
                    topology.partitions = count;
                    (topology.growth.partitions, topology.growth.founded_partitions) = (0, 0);
                    self.epochs.repartition(count);
                }
            }
            Restore::Place(partitions) => {
                old.check_restorable()?;
                self.reshape().add_partition_groups(partitions);
            }
            Restore::Finish(backup) | Restore::EndTier(backup, _) if !is_from(backup) => {
                return Err(Code::WRONG_STATE.error("no restore of this backup has begun"));
            }
            Restore::Finish(_) if old.lacks_tiers() => {
                return Err(Code::WRONG_STATE.error("the backup's held rows have not been loaded"));
            }
            Restore::Finish(_) if old.is_restoring() => {
                let mut next = old.finish_restore();
                if let Some(origin) = old.origin.as_ref().filter(|_| !self.replays_before(4)) {
                    next.lengthen_old_retentions(origin.pinned_at, &self.epochs.current().ends);
                }
                self.adopt(next);
            }
            Restore::Finish(_) => {}
            Restore::EndTier(_, tier) => {
                if let Some(next) = old.end_tier(tier as usize, &self.epochs.current().ends) {
                    self.adopt(next);
                }
            }
        }
        Ok(Reply::Altered(self.catalog().version))
    }
}
