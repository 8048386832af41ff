//! Keeping what a recovery will need while the cluster waits for its operator.

use std::sync::Weak;
use std::time::Duration;

use tidemark_node::Node;
use tokio::time::sleep;

use tidemark_node::replicas::Machine;

const POLL: Duration = Duration::from_secs(1);
/// Well under the least age at which a region flushes.
const STALLED_AFTER: Duration = Duration::from_secs(10);

/// Tells the regions whether epochs have stopped. The partitions' history stops with them by itself.
pub(crate) async fn keep_noting_stalls(node: Weak<Node>) {
    let mut was_stalled = false;
    loop {
        sleep(POLL).await;
        let Some(node) = node.upgrade() else { return };
        let Ok(cluster) = node.cluster() else { continue };
        let overdue = cluster.news().settings.longest_interval() + STALLED_AFTER;
        let seen_at = cluster.known().borrow().current.as_ref().map(|(_, at)| *at);
        // A full disk may be the cause, and a flush frees what keyed rows take of it.
        let is_stalled =
            seen_at.is_some_and(|at| at.elapsed() > overdue) && !cluster.host().is_short_of_space();
        if std::mem::replace(&mut was_stalled, is_stalled) || is_stalled {
            for (_, replica) in node.replicas.all() {
                if let Machine::Region(_, region) = replica.machine {
                    region.note_stall(is_stalled);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;
    use tidemark_node::testing::{SECRET, start};
    use tidemark_node::{Founding, found};

    async fn await_both_regions(node: &Node, is_stalled: bool) {
        let agrees = |machine: &Machine| match machine {
            Machine::Region(_, region) => region.is_stalled() == is_stalled,
            Machine::State(..) => false,
        };
        let told = async {
            while node.replicas.all().iter().filter(|(_, it)| agrees(&it.machine)).count() != 2 {
                sleep(POLL).await;
            }
        };
        timeout(Duration::from_secs(120), told).await.unwrap();
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_node_tells_its_regions_when_epochs_stop_and_when_they_go_on() {
        let (dir, mut nodes) = (tempfile::tempdir().unwrap(), Vec::new());
        for name in ["a", "b", "c"] {
            nodes.push(start(dir.path().join(name), &nodes).await);
        }
        nodes.iter().cloned().for_each(crate::Recoverer::start);
        let founding = Founding {
            regions: Some(2),
            partitions: Some(2),
            is_private: true,
            ..Default::default()
        };
        found(nodes[2].net().address(), SECRET, founding).await.unwrap();
        futures::future::join_all(nodes.iter().map(|node| node.joined())).await;
        let survivor = &nodes[0];
        survivor.flush().await.unwrap();
        await_both_regions(survivor, false).await;

        for lost in &nodes[1..] {
            lost.cluster().unwrap().host().shutdown().await;
            lost.net().shutdown();
        }
        await_both_regions(survivor, true).await;

        crate::recover(survivor.net().address(), SECRET, [survivor.id()].into()).await.unwrap();
        await_both_regions(survivor, false).await;
        survivor.shutdown().await;
    }
}
