//! A node's part in keeping a cluster's [histories](tidemark_base::Lineage) apart.

use std::sync::Arc;

use tidemark_base::release::Since;
use tidemark_base::{GroupId, Lineage, NodeId, Position, Result, Timestamp, env};
use tidemark_meta::{AcceptCopy, Command};
use tokio::time::sleep;

use crate::Cluster;
use crate::folder::{FetchLineage, furthest_commit};
use crate::heartbeat::{News, REPORT_EVERY};

impl Cluster {
    /// If this node's folder is an accepted copy, waits until the meta leader has forked or is no copy.
    pub async fn fork_if_copied(&self) {
        while let lineage = self.net.lineage()
            && lineage.must_fork
        {
            if let Ok(since) = Since::require("a history of its own")
                && self.meta_term().is_ok()
            {
                let (copied_at, id, now) = (lineage.copied_at, env::random(), Timestamp::now());
                let command = Command::AcceptCopy(
                    AcceptCopy {
                        copied_at,
                        id,
                        now,
                        late_name: lineage.forks_late.then_some(lineage.name + 1),
                    },
                    since,
                );
                if let Err(error) = self.command(&command).await {
                    tracing::debug!(%error, "the copies cannot be accepted yet");
                }
                self.hurried.notify_one();
            }
            sleep(REPORT_EVERY).await;
        }
    }

    /// Copies may be of different times. So a copied replica may lead only if it has all that the rest
    /// of the cluster knows its group to have committed. A group without one waits for a recovery.
    pub(crate) async fn check_copy(self: Arc<Self>) {
        // A recovery may go on from a later epoch than the meta group's. No fork comes until it has.
        let awaits_fork = || self.net.lineage().must_fork;
        let record = loop {
            if let Some(known) = self.newest_known().filter(|_| !awaits_fork()) {
                break known.record.clone();
            }
            let committed = furthest_commit(&self.net, &self.topology()).await;
            self.host.demand(move |group| (group == GroupId::Meta).then_some(committed));
            sleep(REPORT_EVERY).await;
        };
        self.host.demand(move |group| match group {
            GroupId::Region(id) => Some(record.cut(id).reach()),
            GroupId::State(id) if id.0 < record.partitions() => {
                Some(record.staged[id.index()].position)
            }
            _ => Some(Position(0)),
        });
        while !self.is_caught_up() {
            sleep(REPORT_EVERY).await;
        }
        self.host.demand(|_| Some(Position(0)));
        self.net.change_lineage(|own| own.is_unchecked = false);
    }

    /// Takes up the meta leader's history. A node may have connected just before that left its own.
    pub(crate) fn follow_lineage(&self, News { lineage: heard, epoch, .. }: &News) {
        if self.net.lineage().was_left_by(heard) {
            env::halt(
                "the cluster has two histories: it has gone back to copies that are older than \
                 this node's folder",
            );
        }
        self.net.change_lineage(|own| match *heard == Lineage::default() {
            // Until an upgrade is finished, the leader says nothing of it.
            true => own.reached = own.reached.max(*epoch),
            false => own.follow(heard),
        });
    }

    pub async fn lineage_of(&self, node: NodeId) -> Result<Lineage> {
        self.net.call(node, FetchLineage).await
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

    /// A node with epochs that a recovery gave up must neither serve beside it, nor lose them unasked.
    pub(crate) fn stop_if_given_up(&self) {
        let own = self.net.lineage();
        if let Some((address, _)) = self.net.rivals().iter().find(|it| own.was_given_up_by(it.1)) {
            env::halt(format_args!(
                "the cluster has two histories: `tidemark recover` gave this node up and went on \
                 with {address}, which lacks this node's last epochs. Its folder is left as it is. \
                 Start it on an empty one, or stop the nodes of the other history first"
            ));
        }
    }
}
