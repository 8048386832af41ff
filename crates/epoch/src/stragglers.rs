//! Noticing a node that keeps every epoch waiting.
//!
//! A slow node answers every ping and report, so only a comparison with its peers shows it. Work
//! is not always even, though. A role that stays slow on a second node is heavy by itself, and
//! moving it again would gain nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_base::{NodeId, PartitionId};
use tokio::time::Instant;

/// A straggler is relieved of its roles for this long.
pub const RESTS_FOR: Duration = Duration::from_secs(120);
/// It takes this many times as long as the median node, and this much longer.
const FACTOR: u32 = 3;
const MARGIN: Duration = Duration::from_millis(400);
/// It does so in this many epochs in a row.
const EPOCHS: u32 = 3;
/// Among this many nodes one is little missed, so a single epoch that it delays this much is enough.
const MANY_NODES: usize = 16;
const GROSS_MARGIN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Coordinator,
    /// Of this squad.
    Reader(u32),
    /// Of this partition, and maybe of later ones.
    Owner(PartitionId),
}

/// How long a node took for its own part of an epoch, without its waits for others.
#[derive(Clone, Copy, Debug)]
pub struct Stint {
    pub role: Role,
    pub node: NodeId,
    pub took: Duration,
}

#[derive(Default)]
pub struct Stragglers {
    streaks: BTreeMap<(Role, NodeId), u32>,
    /// Who was last blamed in each role, and when.
    blamed: BTreeMap<Role, (NodeId, Instant)>,
}

impl Stragglers {
    /// Takes a committed epoch's stints, and returns the nodes that have now proved slow. An epoch
    /// that `is_cold` proves little, and moving its slowest owner would only cause another.
    pub fn judge(&mut self, stints: &[Stint], is_cold: bool) -> Vec<NodeId> {
        let usual = |like: Role| {
            let is_alike =
                |it: &&Stint| std::mem::discriminant(&it.role) == std::mem::discriminant(&like);
            let mut times: Vec<_> = stints.iter().filter(is_alike).map(|it| it.took).collect();
            times.sort();
            // The coordinator has no peer to be compared with, and next to nothing to do.
            if like == Role::Coordinator { Duration::ZERO } else { times[(times.len() - 1) / 2] }
        };
        let is_slow = |it: &&Stint| {
            it.took > MARGIN && it.took > (usual(it.role) * FACTOR).max(usual(it.role) + MARGIN)
        };
        let streak = |it: &Stint| {
            let (key, is_gross) = ((it.role, it.node), it.took > usual(it.role) + GROSS_MARGIN);
            let strikes =
                if is_gross && !is_cold && stints.len() >= MANY_NODES { EPOCHS } else { 1 };
            (key, self.streaks.get(&key).copied().unwrap_or(0) + strikes)
        };
        self.streaks = stints.iter().filter(is_slow).map(streak).collect();
        self.blamed.retain(|_, (_, at)| at.elapsed() < RESTS_FOR * 2);
        let proved = self.streaks.extract_if(.., |_, streak| *streak >= EPOCHS);
        let blame = |((role, node), _)| {
            let is_heavy = self.blamed.get(&role).is_some_and(|(other, _)| *other != node);
            self.blamed.insert(role, (if is_heavy { NodeId(0) } else { node }, Instant::now()));
            (!is_heavy).then_some(node)
        };
        proved.filter_map(blame).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An epoch in which these nodes own a partition each, and take these many milliseconds.
    fn epoch(stragglers: &mut Stragglers, owners: [(u32, u64); 3]) -> Vec<u32> {
        let stint = |(partition, (node, ms))| Stint {
            role: Role::Owner(PartitionId(partition)),
            node: NodeId(node),
            took: Duration::from_millis(ms),
        };
        let stints: Vec<_> = (0..).zip(owners).map(stint).collect();
        stragglers.judge(&stints, false).into_iter().map(|node| node.0).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_node_is_blamed_but_not_a_blip_or_a_heavy_partition() {
        let it = &mut Stragglers::default();
        let (even, uneven) = ([(1, 900), (2, 800), (3, 900)], [(1, 90), (2, 80), (3, 900)]);
        for owners in [even, even, even, uneven, uneven, even, uneven, uneven] {
            assert!(epoch(it, owners).is_empty());
        }
        assert_eq!(epoch(it, uneven), [3]);
        for _ in 0..9 {
            assert!(epoch(it, [(1, 90), (2, 80), (4, 900)]).is_empty());
        }
    }
}
