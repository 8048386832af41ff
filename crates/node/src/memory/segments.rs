//! Which streams are refused once the regions' lists of their segments are full.
//!
//! The lists do not spill. So that one stream cannot stop the writes of all, only the one with the
//! longest list is refused at first.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidemark_base::{Code, RelationId, Result};
use tidemark_storage::Region;

/// Beside the longest list, the others may always take one part in this many of the limit.
const OTHERS_ONE_IN: usize = 4;
/// A checkpoint copies its region's list. So many of the longest count twice for that.
const COPIED_LISTS: usize = 8;

pub(crate) struct SegmentLists {
    limit_bytes: usize,
    refused: Mutex<Refused>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Refused {
    None,
    Only(RelationId),
    All,
}

impl SegmentLists {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, refused: Mutex::new(Refused::None) }
    }

    /// Takes all the regions that this node has a replica of.
    pub fn measure(&self, regions: &[&Region]) {
        let mut streams = BTreeMap::new();
        if 2 * regions.iter().map(|region| region.list_bytes()).sum::<usize>() > self.limit_bytes {
            let mut longest = regions.to_vec();
            longest.sort_by_cached_key(|region| std::cmp::Reverse(region.list_bytes()));
            let counted = regions.iter().chain(longest.iter().take(COPIED_LISTS));
            for (id, bytes) in counted.flat_map(|region| region.list_bytes_by_stream()) {
                *streams.entry(id).or_default() += bytes;
            }
        }
        *self.refused.lock() = self.judge(&streams);
    }

    fn judge(&self, streams: &BTreeMap<RelationId, usize>) -> Refused {
        let total: usize = streams.values().sum();
        match streams.iter().max_by_key(|(_, bytes)| **bytes) {
            _ if total <= self.limit_bytes => Refused::None,
            Some((id, bytes)) if total - bytes <= self.limit_bytes / OTHERS_ONE_IN => {
                Refused::Only(*id)
            }
            _ => Refused::All,
        }
    }

    /// Fails if one transaction would fill the lists by itself, with a checkpoint's copy.
    pub fn check_growth(&self, bytes: usize) -> Result<()> {
        (2 * bytes <= self.limit_bytes).then_some(()).ok_or_else(|| {
            Code::OUT_OF_MEMORY.error(format!(
                "out of memory for the list of this node's segments, to which this transaction \
                 would add over {} bytes; add nodes, or give them more --memory",
                self.limit_bytes
            ))
        })
    }

    pub fn check_room_for(&self, stream: RelationId) -> Result<()> {
        let refused = *self.refused.lock();
        (refused != Refused::All && refused != Refused::Only(stream)).then_some(()).ok_or_else(
            || {
                Code::OUT_OF_MEMORY.error(format!(
                "out of memory for the list of this node's segments, which takes over {} bytes; \
                 remove rows, add nodes, or give them more --memory",
                self.limit_bytes
            ))
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_list_is_refused_first_and_the_others_have_a_bound_too() {
        let judge = |bytes: [usize; 3]| {
            SegmentLists::new(1000).judge(&(0..).map(RelationId).zip(bytes).collect())
        };
        assert_eq!(judge([300, 400, 300]), Refused::None);
        assert_eq!(judge([1, 1000, 0]), Refused::Only(RelationId(1)));
        assert_eq!(judge([125, 5000, 125]), Refused::Only(RelationId(1)));
        assert_eq!(judge([125, 1000, 126]), Refused::All);
        assert_eq!(judge([300, 401, 300]), Refused::All);
    }
}
