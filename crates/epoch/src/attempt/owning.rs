//! Having the owners compute and stage an attempt.

use std::collections::BTreeMap;

use futures::TryFutureExt;
use futures::future::try_join_all;
use tidemark_base::PartitionId;
use tidemark_meta::OwnerReport;

use super::reading::Chosen;
use super::{Attempt, Setback, Timing};
use crate::protocol::{Own, OwnReply};

impl Attempt<'_> {
    pub(super) async fn own(&self, chosen: Chosen) -> Result<(Vec<OwnerReport>, Timing), Setback> {
        let of_node = |node| {
            let is_mine = |id: &PartitionId| self.job.owners[id.index()] == node;
            let mine: Vec<_> =
                (0..self.job.owners.len() as u32).map(PartitionId).filter(is_mine).collect();
            let bases = mine.iter().map(|id| (*id, self.last.staged[id.index()])).collect();
            let (tasks, uncollected) = chosen.clone();
            let own = Own { job: self.job.clone(), tasks, uncollected, bases };
            self.delegate(node, own).map_ok(move |reply| (node, mine, reply))
        };
        let replies = try_join_all(self.owner_nodes().into_iter().map(of_node)).await?;
        let (mut all, mut timing) = (BTreeMap::new(), Timing::default());
        // The owner that waited least was the last, and so waited only for the exchange itself.
        let least_wait = replies.iter().map(|(node, _, reply)| (reply.waiting, *node)).min();
        for (node, mine, reply) in replies {
            reply.note_times(node, &mut timing.times);
            let OwnReply { reports, computing, staging, staged, .. } = reply;
            timing.computing = timing.computing.max(computing);
            timing.staged = timing.staged.max(staged);
            timing.note("compute", node, computing);
            timing.note("stage", node, staging);
            all.extend(mine.into_iter().zip(reports));
        }
        least_wait.inspect(|&(waiting, node)| timing.note("exchange", node, waiting));
        let mut reports: Vec<_> = all.into_values().collect();
        OwnerReport::fold_views(&mut reports, self.job.open.slice);
        Ok((reports, timing))
    }
}
