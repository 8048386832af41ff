//! Choosing nodes for replicas.
//!
//! A group's replicas differ in zone and host as far as they can. A node shares groups with few
//! others, however large the cluster is: that keeps its connections few, and makes it unlikely that
//! two dead nodes hold the same group.
//!
//! In a cluster of many nodes, regions that have the same replicas and little traffic also have the
//! same leader. Their writes then share messages and syncs, which are most of what a small write costs.

mod founding;
mod planner;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

pub(crate) use founding::initial;
pub use planner::{Health, improve};
use tidemark_base::{Map, NodeId};

use crate::Topology;

pub const REPLICAS: usize = 3;
/// From this many nodes on, light regions are gathered. Fewer nodes each have writes enough to batch.
pub const MANY_NODES: usize = 12;

/// Where a node stands. Zones and hosts are numbered.
#[derive(Clone, Copy)]
struct Site {
    zone: usize,
    host: usize,
}

struct Sites(Map<NodeId, Site>);

impl Sites {
    fn new(topology: &Topology) -> Self {
        let (mut zones, mut hosts) = (BTreeMap::new(), BTreeMap::new());
        let sites = topology.nodes.iter().enumerate().map(|(n, (id, node))| {
            let zone = *zones.entry(&node.zone).or_insert(n);
            (*id, Site { zone, host: *hosts.entry(node.host()).or_insert(n) })
        });
        Self(sites.collect())
    }

    fn of(&self, node: NodeId) -> Site {
        self.0[&node]
    }

    /// How many of `others` are in the candidate's zone, and how many on its host.
    fn overlap(&self, others: &[NodeId], candidate: NodeId) -> (usize, usize) {
        let site = self.of(candidate);
        others.iter().map(|other| self.of(*other)).fold((0, 0), |(in_zone, on_host), other| {
            (
                in_zone + usize::from(other.zone == site.zone),
                on_host + usize::from(other.host == site.host),
            )
        })
    }
}
