//! Which node runs which unit. Each unit is given to exactly one.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_base::{Code, Error, GroupId, NodeId, PartitionId, RegionId, Result, env};

use super::Over;
use crate::Engine;

/// For this long after a node was silent, late or out of disk, others are given its work.
const SUSPECTED_FOR: Duration = Duration::from_secs(10);

/// Units by node.
pub(crate) type Shares = BTreeMap<NodeId, Vec<u32>>;

/// The nodes that have lately let this one's queries down, and when.
#[derive(Default)]
pub(crate) struct Suspects(Mutex<BTreeMap<NodeId, Instant>>);

impl Suspects {
    pub(crate) fn add(&self, node: NodeId) {
        self.0.lock().insert(node, Instant::now());
    }

    pub(crate) fn note(&self, node: NodeId, failure: &Error) {
        if failure.code == Code::CONNECTION_FAILURE {
            self.add(node);
        }
    }

    pub(crate) fn list(&self) -> Vec<NodeId> {
        let mut suspects = self.0.lock();
        suspects.retain(|_, since| since.elapsed() < SUSPECTED_FOR);
        suspects.keys().copied().collect()
    }
}

impl Engine {
    /// The live nodes that nothing speaks against.
    pub(crate) fn fit_nodes(&self) -> Vec<NodeId> {
        let (mut nodes, suspects) = (self.node.live_nodes(), self.suspects.list());
        nodes.retain(|node| !suspects.contains(node));
        if let Ok(placement) = self.node.placement() {
            nodes.retain(|node| !placement.is_shunned(*node));
        }
        nodes
    }

    /// Shares units out among their replicas, but for those that have been `tried`. Unless they are
    /// `spread` evenly they go to few nodes, this one first. No units are still a task, because an
    /// aggregate over nothing has a row.
    pub(crate) fn place(
        &self,
        over: &Over,
        units: &[u32],
        spread: bool,
        tried: &[NodeId],
    ) -> Result<Shares> {
        let (own, placement) = (self.node.id(), self.node.placement()?);
        let (suspects, turn) = (self.suspects.list(), env::random() as u32 as usize);
        let mut shares = Shares::new();
        for &unit in units {
            // A node lists itself first exactly if its own replica is fit to be read.
            let (replicas, turn): (Cow<[NodeId]>, _) = match over {
                Over::Regions => match placement.replicas(RegionId(unit)) {
                    all if all.contains(&own) => {
                        (self.node.replicas(GroupId::Region(RegionId(unit))).into(), 0)
                    }
                    others => (others.into(), turn),
                },
                Over::Partitions => {
                    (self.node.replicas(GroupId::State(PartitionId(unit))).into(), 0)
                }
                Over::Buckets { workers, .. } => {
                    let next = workers.iter().cycle().skip(unit as usize % workers.len().max(1));
                    (next.take(2).copied().chain([own]).collect(), 0)
                }
            };
            let cost = |&(rank, node): &(usize, &NodeId)| {
                let load = shares.get(node).map_or(0, Vec::len);
                let is_unfit = *node == own && rank > 0;
                let work = match over {
                    Over::Buckets { .. } => 0,
                    _ if spread => load,
                    _ => usize::from(load == 0 && *node != own),
                };
                let is_suspect = suspects.contains(node) || is_unfit;
                let is_shunned = *node != own && placement.is_shunned(*node);
                let trouble = (
                    placement.is_down(*node),
                    is_shunned,
                    is_suspect,
                    placement.has_slow_disk(*node),
                );
                (trouble, work, (rank + turn) % replicas.len())
            };
            let untried = replicas.iter().enumerate().filter(|(_, node)| !tried.contains(node));
            let none_left = || Code::RETRY.error("no replica is left to try");
            let (_, &best) = untried.min_by_key(cost).ok_or_else(none_left)?;
            shares.entry(best).or_default().push(unit);
        }
        if shares.is_empty() {
            if tried.contains(&own) {
                return Err(Code::RETRY.error("no node is left to try"));
            }
            shares.insert(own, Vec::new());
        }
        Ok(shares)
    }
}
