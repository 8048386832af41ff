//! A node's part in keeping a cluster's [histories](tidemark_base::Lineage) apart.

use tidemark_base::release::Since;
use tidemark_base::{Timestamp, env};
use tidemark_meta::{AcceptCopy, Command};
use tokio::time::sleep;

use crate::Cluster;
use crate::heartbeat::REPORT_EVERY;

impl Cluster {
    /// If this node's folder is an accepted copy, has the cluster fork, and waits to hear of that.
    /// It waits for the end of an upgrade too.
    pub async fn fork_if_copied(&self) {
        while let lineage = self.net.lineage()
            && lineage.must_fork
        {
            if let Ok(since) = Since::require("a history of its own") {
                let (copied_at, id, now) = (lineage.copied_at, env::random(), Timestamp::now());
                let command = Command::AcceptCopy(AcceptCopy { copied_at, id, now }, since);
                if let Err(error) = self.command(&command).await {
                    tracing::debug!(%error, "the copies cannot be accepted yet");
                }
                self.hurried.notify_one();
            }
            sleep(REPORT_EVERY).await;
        }
    }

    /// Names the nodes that this one has turned away for their history, if there are any.
    pub fn describe_rivals(&self) -> Option<String> {
        let (topology, rivals) = (self.topology(), self.net.rivals());
        let nodes = rivals.keys().filter_map(|address| topology.node_at(address));
        let nodes = Vec::from_iter(nodes.filter(|it| *it != self.id()).map(|it| it.to_string()));
        (!nodes.is_empty()).then(|| {
            format!(
                "the cluster has two histories, since it went back to copied folders or was \
                 recovered; node {} has one, and these have another: {}",
                self.id(),
                nodes.join(", ")
            )
        })
    }

    /// The nodes that a recovery gave up must not go on confirming writes beside it.
    pub(crate) fn stop_if_given_up(&self) {
        let own = self.net.lineage();
        if let Some((address, _)) = self.net.rivals().iter().find(|it| own.was_given_up_by(it.1)) {
            env::halt(format_args!(
                "the cluster has two histories: `tidemark recover` gave this node up and went on \
                 with {address}, but this node has served since. Its folder is left as it is. Start \
                 it on an empty one, or stop the nodes of the other history first"
            ));
        }
    }
}
