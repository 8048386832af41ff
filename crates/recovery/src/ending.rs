//! Telling the survivors where a recovery leaves the old history, so that they can know a lost node
//! that has more of it. See [`tidemark_base::Lineage`].

use std::sync::Arc;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tidemark_base::{Epoch, Result, env};
use tidemark_cluster::requests;

use super::survey::Survey;
use crate::Recoverer;

#[derive(Serialize, Deserialize)]
struct EndEra {
    last: Epoch,
    recovery: u64,
}

requests! {
    EndEra => (), 821, Control;
}

impl Recoverer {
    pub(crate) fn serve_endings(self: &Arc<Self>) {
        self.node.net().serve_with(self, |own, _, EndEra { last, recovery }| async move {
            own.node.net().change_lineage(|it| it.end_era(last, recovery));
            // A full disk must not keep a cluster from being recovered.
            if let Err(error) = env::blocking(move || own.node.stamp.renew(own.node.net())).await {
                tracing::warn!(%error, "cannot stamp the folder");
            }
            Ok(())
        });
    }

    /// `newest` is the last epoch that the halted meta group, or any saved catalog, knows.
    pub(crate) async fn end_era(
        &self,
        survey: &Survey,
        newest: Epoch,
        recovery: u64,
    ) -> Result<()> {
        let last = newest.max(survey.lineage.reached);
        let tell = |node| self.node.net().call(node, EndEra { last, recovery });
        try_join_all(Vec::from_iter(survey.nodes.keys().copied().map(tell))).await.map(drop)
    }
}
