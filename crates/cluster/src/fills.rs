//! Asking the meta group how far the fills have come. Epoch records do not say, to stay small.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_base::{Attempt, Code, CohortId, Position, RegionId, Result};
use tidemark_meta::{PausedFills, Progress};

use crate::{Cluster, requests};

#[derive(Clone, Serialize, Deserialize)]
struct FetchUnread(Attempt, Vec<RegionId>);

#[derive(Clone, Serialize, Deserialize)]
struct FetchProgress;

#[derive(Clone, Serialize, Deserialize)]
struct FetchPausedFills(u64);

requests! {
    FetchUnread => Option<Vec<(RegionId, Position)>>, 350, Control;
    FetchProgress => BTreeMap<CohortId, Progress>, 351, Control;
    FetchPausedFills => Option<PausedFills>, 358, Control;
}

impl Cluster {
    /// Those of the regions that have history left for an attempt's slice, and where it ends.
    pub async fn unread(
        &self,
        attempt: Attempt,
        regions: Vec<RegionId>,
    ) -> Result<Vec<(RegionId, Position)>> {
        let unread = self.ask(FetchUnread(attempt, regions)).await?;
        unread.ok_or_else(|| Code::RETRY.error(format!("attempt {attempt} is superseded")))
    }

    pub async fn fill_progress(&self) -> Result<BTreeMap<CohortId, Progress>> {
        self.ask(FetchProgress).await
    }

    /// How far the fills have come, if they are paused for this correction.
    pub async fn paused_fills(&self, correction: u64) -> Result<Option<PausedFills>> {
        self.ask(FetchPausedFills(correction)).await
    }

    pub(crate) fn serve_fills(self: &Arc<Self>) {
        self.answer(|cluster, _, FetchPausedFills(correction)| async move {
            cluster.read_as_leader(|state| state.paused_fills(correction))
        });
        self.answer(|cluster, _, FetchUnread(attempt, regions)| async move {
            cluster.read_as_leader(|state| state.unread(attempt, &regions))
        });
        self.answer(|cluster, _, _: FetchProgress| async move {
            cluster.read_as_leader(|state| state.fill_progress())
        });
    }
}
