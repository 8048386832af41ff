//! Noticing the machines of a large cluster that answer their readers late, epoch after epoch.
//!
//! Among hundreds of machines a few are always starved by something else. Each makes every epoch
//! wait a little, as a source, as a partition's leader, and by the writes that it leads. That is far
//! too little for a [straggler](crate::stragglers), but others can lead in its place at no cost.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_base::NodeId;

/// A late source's machine rests for this long. It is judged again only once it leads again.
pub const RESTS_FOR: Duration = Duration::from_secs(600);
/// None is sent to rest while one node in this many is unwell. That leaves room for those that limp.
pub const NODES_PER_UNWELL: usize = 20;
/// A reader with fewer sources than this cannot tell what is usual.
const FEWEST_SOURCES: usize = 5;
/// A source is late if it takes this many times as long as its squad's median one, and this much longer.
const FACTOR: u32 = 2;
const MARGIN: Duration = Duration::from_millis(5);
/// One that has this many times the median one's rows is expected to be late.
const HEAVY_FACTOR: f64 = 2.0;
/// It must be late in half of so many epochs.
const WINDOW_EPOCHS: usize = 32;

/// What a reader saw of one source.
#[derive(Clone, Copy, Debug)]
pub struct Answer {
    pub node: NodeId,
    pub took: Duration,
    /// As in [`crate::Reading::width`].
    pub width: f64,
}

/// The sources of one reader that were late in one attempt.
pub fn late_among(mut answers: Vec<Answer>) -> Vec<NodeId> {
    if answers.len() < FEWEST_SOURCES {
        return Vec::new();
    }
    let middle = answers.len() / 2;
    let usual = answers.select_nth_unstable_by_key(middle, |it| it.took).1.took;
    let width = answers.select_nth_unstable_by(middle, |a, b| a.width.total_cmp(&b.width)).1.width;
    answers.retain(|it| it.took > (usual * FACTOR).max(usual + MARGIN));
    answers.iter().filter(|it| it.width <= width * HEAVY_FACTOR).map(|it| it.node).collect()
}

#[derive(Default)]
pub struct LateSources {
    epochs: usize,
    times_late: BTreeMap<NodeId, usize>,
}

impl LateSources {
    /// Takes a committed epoch's late sources. Returns those that have now proved slow, the worst first.
    pub fn judge(&mut self, late: &[NodeId]) -> Vec<NodeId> {
        late.iter().for_each(|node| *self.times_late.entry(*node).or_default() += 1);
        self.epochs += 1;
        if self.epochs < WINDOW_EPOCHS {
            return Vec::new();
        }
        let mut slow = Vec::from_iter(std::mem::take(self).times_late);
        slow.retain(|(_, times)| *times >= WINDOW_EPOCHS / 2);
        slow.sort_by_key(|(_, times)| std::cmp::Reverse(*times));
        slow.into_iter().map(|(node, _)| node).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sources are numbered from zero, and each has its milliseconds and its width.
    fn late(sources: &[(u64, f64)]) -> Vec<u32> {
        let answer = |(node, &(ms, width))| Answer {
            node: NodeId(node),
            took: Duration::from_millis(ms),
            width,
        };
        late_among((0..).zip(sources).map(answer).collect()).iter().map(|node| node.0).collect()
    }

    #[test]
    fn a_source_is_late_only_beside_enough_others_with_as_many_rows() {
        let usual = (4, 1.0);
        assert_eq!(late(&[usual, (12, 1.0), usual, (9, 1.0), usual]), [1]);
        assert!(late(&[usual, (12, 3.0), usual, usual, usual]).is_empty());
        assert!(late(&[usual, (12, 1.0), usual]).is_empty());
        assert!(late(&[(40, 1.0), (40, 1.0), (70, 1.0), (40, 1.0), usual]).is_empty());
    }

    #[test]
    fn only_a_source_that_keeps_being_late_is_blamed() {
        let mut sources = LateSources::default();
        let every = |epoch: u32| [2, 1, 3].into_iter().filter(move |it| epoch.is_multiple_of(*it));
        let judge = |epoch| sources.judge(&Vec::from_iter(every(epoch).map(NodeId)));
        let blamed: Vec<_> = (0..2 * WINDOW_EPOCHS as u32).flat_map(judge).collect();
        assert_eq!(blamed, [1, 2, 1, 2].map(NodeId));
    }
}
