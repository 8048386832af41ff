//! Giving each partition to the fastest of its replicas.
//!
//! Owners work in lockstep, so an epoch takes as long as the slowest. Among many machines one is
//! always slower than the rest, though far from a [straggler](crate::stragglers). So a partition that
//! keeps taking longer than the others tries its next replica, and ends on the best of those tried.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_base::{NodeId, PartitionId};
use tokio::time::Instant;

use crate::stragglers::{Role, Stint};

/// With fewer owners than this, every node has work already.
const MANY_OWNERS: usize = 12;
/// Owners are judged over this many epochs, and all that move then do so in the same one.
const WINDOW_EPOCHS: u32 = 32;
/// An owner is slow if it takes this many times as long as the median one, and this much longer.
const FACTOR: f64 = 1.4;
const MARGIN: Duration = Duration::from_millis(20);
/// A new owner starts cold, so one that has been tried must have done this much better.
const STAYING_BONUS: f64 = 0.85;
const REMEMBERED_FOR: Duration = Duration::from_secs(1800);

#[derive(Default)]
pub struct Laggards {
    epochs: u32,
    /// The sum and the number of each owner's stints in this window.
    window: BTreeMap<(PartitionId, NodeId), (Duration, u32)>,
    /// Each slow owner's time in hundredths of the median one's, and when it was last seen.
    slow: BTreeMap<(PartitionId, NodeId), (u32, Instant)>,
}

impl Laggards {
    /// Zero unless it has been slow.
    pub fn slowness(&self, partition: PartitionId, node: NodeId) -> u32 {
        self.slow.get(&(partition, node)).map_or(0, |(percent, _)| *percent)
    }

    /// Takes a committed epoch's stints.
    pub fn note(&mut self, stints: &[Stint]) {
        for &Stint { role, node, took } in stints {
            if let Role::Owner(partition) = role {
                let (sum, count) = self.window.entry((partition, node)).or_default();
                (*sum, *count) = (*sum + took, *count + 1);
            }
        }
        self.epochs += 1;
        if self.epochs.is_multiple_of(WINDOW_EPOCHS) {
            self.judge();
        }
    }

    fn judge(&mut self) {
        self.slow.retain(|_, (_, at)| at.elapsed() < REMEMBERED_FOR);
        let steady = std::mem::take(&mut self.window).into_iter();
        let steady = steady.filter(|(_, (_, count))| *count > WINDOW_EPOCHS / 2);
        let mut means: Vec<_> = steady.map(|(owner, (sum, count))| (sum / count, owner)).collect();
        if means.len() < MANY_OWNERS {
            return;
        }
        means.sort();
        let usual = means[means.len() / 2].0;
        for (mean, owner) in means {
            if mean <= usual.mul_f64(FACTOR).max(usual + MARGIN) {
                self.slow.remove(&owner);
                continue;
            }
            let percent = 100.0 * mean.div_duration_f64(usual);
            let bonus = if self.slow.contains_key(&owner) { STAYING_BONUS } else { 1.0 };
            self.slow.insert(owner, ((percent * bonus) as u32, Instant::now()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of its replicas owns the first of many partitions in each window, if they take these times.
    fn choices(partitions: u32, replicas_ms: [u64; 3]) -> Vec<u32> {
        let mut laggards = Laggards::default();
        let window = |_| {
            let slowness = |replica: &u32| laggards.slowness(PartitionId(0), NodeId(*replica));
            let replica = (0..3).min_by_key(slowness).unwrap();
            let stint = |partition| {
                let own = (replica, replicas_ms[replica as usize]);
                let (node, ms) = if partition == 0 { own } else { (partition + 2, 60) };
                let (role, took) = (Role::Owner(PartitionId(partition)), Duration::from_millis(ms));
                Stint { role, node: NodeId(node), took }
            };
            let stints: Vec<_> = (0..partitions).map(stint).collect();
            (0..WINDOW_EPOCHS).for_each(|_| laggards.note(&stints));
            replica
        };
        (0..6).map(window).collect()
    }

    #[test]
    fn a_partition_ends_on_its_fastest_replica() {
        assert_eq!(choices(24, [75, 40, 40]), [0; 6]);
        assert_eq!(choices(24, [130, 70, 40]), [0, 1, 1, 1, 1, 1]);
        assert_eq!(choices(24, [130, 110, 200]), [0, 1, 2, 1, 1, 1]);
        assert_eq!(choices(6, [130, 70, 40]), [0; 6]);
    }
}
