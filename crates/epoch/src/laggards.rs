//! Giving each partition to the fastest of its replicas, and each squad to its fastest member.
//!
//! An epoch takes as long as its slowest reader and its slowest owner. Among many machines one is
//! always slower than the rest, though far from a [straggler](crate::stragglers). So a role that
//! keeps taking longer than its like tries its next node, and ends on the best of those tried.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_base::{NodeId, PartitionId};
use tokio::time::Instant;

use crate::stragglers::{Role, Stint};

/// With fewer owners or readers than this, every node has work already.
const MANY_NODES: usize = 12;
/// They are judged over this many epochs, and all that move then do so in the same one.
const WINDOW_EPOCHS: usize = 16;
/// A node is slow if it takes this many times as long as the median one, and this much longer.
const FACTOR: f64 = 1.4;
const OWNER_MARGIN: Duration = Duration::from_millis(15);
/// A reader keeps nothing, so it moves for a smaller gain.
const READER_MARGIN: Duration = Duration::from_millis(5);
/// A new node starts cold, so one that has been tried must have done this much better.
const STAYING_BONUS: f64 = 0.85;
const REMEMBERED_FOR: Duration = Duration::from_secs(1800);

#[derive(Default)]
pub struct Laggards {
    epochs: usize,
    window: BTreeMap<(Role, NodeId), Vec<Duration>>,
    /// Each slow node's time in hundredths of the median one's, and when it was last seen.
    slow: BTreeMap<(Role, NodeId), (u32, Instant)>,
    quick_owner: Option<NodeId>,
    /// By squad.
    last_readers: BTreeMap<u32, NodeId>,
}

impl Laggards {
    /// Zero unless it has been slow.
    pub fn slowness(&self, role: Role, node: NodeId) -> u32 {
        self.slow.get(&(role, node)).map_or(0, |(percent, _)| *percent)
    }

    /// What keeps the partitions where they are under the next coordinator.
    pub fn slow_owners(&self) -> Vec<(PartitionId, NodeId, u32)> {
        let owner = |(&(role, node), &(percent, _))| match role {
            Role::Owner(partition) => Some((partition, node, percent)),
            Role::Coordinator | Role::Reader(_) => None,
        };
        self.slow.iter().filter_map(owner).collect()
    }

    pub fn inherit(&mut self, slow_owners: Vec<(PartitionId, NodeId, u32)>) {
        for (partition, node, percent) in slow_owners {
            self.slow.insert((Role::Owner(partition), node), (percent, Instant::now()));
        }
    }

    /// The nodes that were slow as readers, with their slowness.
    pub fn slow_readers(&self) -> impl Iterator<Item = (NodeId, u32)> {
        let slow = self.slow.iter().filter(|((role, _), _)| matches!(role, Role::Reader(_)));
        slow.map(|((_, node), (percent, _))| (*node, *percent))
    }

    pub fn last_reader(&self, squad: u32) -> Option<NodeId> {
        self.last_readers.get(&squad).copied()
    }

    /// An owner that has time to spare. It stays the same while it is among the quicker half.
    pub fn quick_owner(&self) -> Option<NodeId> {
        self.quick_owner
    }

    /// Takes a committed epoch's stints.
    pub fn note(&mut self, stints: &[Stint]) {
        for &Stint { role, node, took } in stints {
            self.window.entry((role, node)).or_default().push(took);
            if let Role::Reader(squad) = role {
                self.last_readers.insert(squad, node);
            }
        }
        self.epochs += 1;
        if self.epochs.is_multiple_of(WINDOW_EPOCHS) {
            self.slow.retain(|_, (_, at)| at.elapsed() < REMEMBERED_FOR);
            let quick = self.judge(|role| matches!(role, Role::Owner(_)), OWNER_MARGIN);
            let kept = self.quick_owner.filter(|node| quick.contains(node));
            self.quick_owner = kept.or(quick.first().copied());
            self.judge(|role| matches!(role, Role::Reader(_)), READER_MARGIN);
            self.window.clear();
        }
    }

    /// Returns the quicker half, the quickest first.
    fn judge(&mut self, is_alike: fn(Role) -> bool, margin: Duration) -> Vec<NodeId> {
        let mut medians = Vec::new();
        for (&(role, node), times) in &mut self.window {
            if is_alike(role) && times.len() > WINDOW_EPOCHS / 2 {
                times.sort();
                medians.push((times[times.len() / 2], (role, node)));
            }
        }
        if medians.len() < MANY_NODES {
            return Vec::new();
        }
        medians.sort();
        let usual = medians[medians.len() / 2].0;
        for &(took, holder) in &medians {
            if took <= usual.mul_f64(FACTOR).max(usual + margin) {
                self.slow.remove(&holder);
                continue;
            }
            tracing::debug!(?holder, ?took, ?usual, "a node is slower than its like");
            let percent = 100.0 * took.div_duration_f64(usual);
            let bonus = if self.slow.contains_key(&holder) { STAYING_BONUS } else { 1.0 };
            self.slow.insert(holder, ((percent * bonus) as u32, Instant::now()));
        }
        medians[..medians.len() / 2].iter().map(|(_, (_, node))| *node).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of three nodes has the first of many roles in each window, if they take these times.
    fn choices(role: fn(u32) -> Role, roles: u32, replicas_ms: [u64; 3]) -> Vec<u32> {
        let mut laggards = Laggards::default();
        let window = |_| {
            let slowness = |replica: &u32| laggards.slowness(role(0), NodeId(*replica));
            let replica = (0..3).min_by_key(slowness).unwrap();
            let stint = |number| {
                let own = (replica, replicas_ms[replica as usize]);
                let (node, ms) = if number == 0 { own } else { (number + 2, 60) };
                let (role, took) = (role(number), Duration::from_millis(ms));
                Stint { role, node: NodeId(node), took }
            };
            let stints: Vec<_> = (0..roles).map(stint).collect();
            (0..WINDOW_EPOCHS).for_each(|_| laggards.note(&stints));
            assert!(
                replicas_ms[replica as usize] <= 60
                    || laggards.quick_owner() != Some(NodeId(replica))
            );
            replica
        };
        (0..6).map(window).collect()
    }

    #[test]
    fn a_partition_or_a_squad_ends_on_its_fastest_node() {
        for role in [|it| Role::Owner(PartitionId(it)), Role::Reader as fn(_) -> _] {
            assert_eq!(choices(role, 24, [75, 40, 40]), [0; 6]);
            assert_eq!(choices(role, 24, [130, 70, 40]), [0, 1, 1, 1, 1, 1]);
            assert_eq!(choices(role, 24, [130, 110, 200]), [0, 1, 2, 1, 1, 1]);
            assert_eq!(choices(role, 6, [130, 70, 40]), [0; 6]);
        }
    }
}
