//! Keeping what a recovery will need while the cluster waits for its operator.

use std::sync::Arc;
use std::time::Duration;

use tidemark_cluster::Cluster;
use tokio::time::sleep;

use crate::replicas::{Machine, Replicas};

const POLL: Duration = Duration::from_secs(1);
/// Well under the least age at which a region flushes.
const STALLED_AFTER: Duration = Duration::from_secs(10);

/// Tells the regions whether epochs have stopped. The partitions' history stops with them by itself.
pub(crate) async fn keep_noting_stalls(cluster: Arc<Cluster>, replicas: Arc<Replicas>) {
    let mut was_stalled = false;
    loop {
        sleep(POLL).await;
        let overdue = cluster.news().settings.longest_interval() + STALLED_AFTER;
        let seen_at = cluster.known().borrow().current.as_ref().map(|(_, at)| *at);
        // A full disk may be the cause, and a flush frees what keyed rows take of it.
        let is_stalled =
            seen_at.is_some_and(|at| at.elapsed() > overdue) && !cluster.host().is_short_of_space();
        if std::mem::replace(&mut was_stalled, is_stalled) || is_stalled {
            for (_, replica) in replicas.all() {
                if let Machine::Region(_, region) = replica.machine {
                    region.note_stall(is_stalled);
                }
            }
        }
    }
}
