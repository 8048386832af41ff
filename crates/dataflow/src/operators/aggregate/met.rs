//! A rollup's inputs as it has met them, while some of their changes wait in a backlog.

use arrow::array::ArrayRef;
use tidemark_base::{ArrangementId, Result};
use tidemark_state::{KeyRange, StateRead, Visit};

use crate::operators::arrangement::{Chunk, Overlay, scan_chunks};
use crate::operators::queue::Layout;
use crate::{Batch, ByteRows, codec};

/// Groups that wait no longer, with the versions that the rollup had met and those that it now meets.
#[derive(Default)]
pub(crate) struct DueFacts {
    pub keys: ByteRows,
    pub old: ByteRows,
    pub new: ByteRows,
}

/// Gives `take` the groups in some ranges as a rollup has met them, in no order. `stored` scans
/// those ranges of its facts, and `queue` is that of its probe.
pub(crate) fn facts_as_met(
    (state, queue): (&dyn StateRead, ArrangementId),
    ranges: &[KeyRange],
    stored: impl FnOnce(&mut Visit) -> Result<()>,
    mut take: impl FnMut(Chunk) -> Result<()>,
) -> Result<()> {
    let mut has_waiting = false;
    scan_chunks(
        |visit| state.scan(queue, ranges, visit),
        |chunk| {
            has_waiting = true;
            let version = |index| {
                let mut met = chunk.values.get(index);
                codec::take_varint(&mut met).map(|_| met)
            };
            take(with_values(&chunk, version)?).map(|()| true)
        },
    )?;
    scan_chunks(stored, |chunk| {
        if !has_waiting {
            return take(chunk).map(|()| true);
        }
        let (distinct, places) = chunk.keys.distinct();
        let mut waits = vec![false; distinct.len()];
        state.get_many(queue, &distinct.slices(), &mut |index, _| waits[index] = true)?;
        let version = |index: usize| match waits[places[index] as usize] {
            true => Ok(&[][..]),
            false => Ok(chunk.values.get(index)),
        };
        take(with_values(&chunk, version)?).map(|()| true)
    })
}

/// A chunk's entries with other values, but for those whose value is empty.
fn with_values<'a>(chunk: &Chunk, value: impl Fn(usize) -> Result<&'a [u8]>) -> Result<Chunk> {
    let mut kept = Chunk::default();
    for (index, (key, &range)) in chunk.keys.iter().zip(&chunk.ranges).enumerate() {
        let value = value(index)?;
        if !value.is_empty() {
            kept.keys.push(key);
            kept.values.push(value);
            kept.ranges.push(range);
        }
    }
    Ok(kept)
}

/// Where changes to a rollup's facts may wait.
pub(crate) trait WaitingFacts {
    /// Whether all facts pass.
    fn is_open(&self) -> bool;

    /// Those of some changes that pass. Each is a partial result, and its group among `keys`.
    fn admit(&self, keys: &[ArrayRef], changes: &[(u32, u32)]) -> Result<Vec<(u32, u32)>>;

    /// Takes a slice of the groups that wait.
    fn settle(&mut self) -> Result<DueFacts>;
}

/// What a task of one input has yet to take, for the tasks that must make up for that.
pub(crate) struct Untaken<'a> {
    pub overlay: &'a Overlay,
    pub layout: &'a Layout,
    /// Those of the rows that wait, that it has paused in, and that format 3 logged.
    pub queues: [ArrangementId; 3],
    pub bookmark: Option<Vec<u8>>,
}

impl Untaken<'_> {
    /// Gives `take` all of its rows, started or not, some at a time.
    pub fn for_each_chunk(&self, take: &mut dyn FnMut(Batch) -> Result<()>) -> Result<()> {
        self.queues
            .into_iter()
            .try_for_each(|queue| self.layout.for_each_chunk((self.overlay, queue), take))
    }

    /// The rows of these groups that wait.
    pub fn waiting(&self, groups: &ByteRows) -> Result<Batch> {
        let layout = self.layout;
        let rows = |queue| layout.rows_of(&self.overlay.arrangement(queue), groups);
        Ok(Batch::concat(&layout.types, vec![rows(self.queues[0])?, rows(self.queues[2])?]))
    }

    /// The same for the rows that it has paused in, with its bookmark.
    pub fn started(&self, groups: &ByteRows) -> Result<Option<(Batch, &[u8])>> {
        let Some(bookmark) = &self.bookmark else { return Ok(None) };
        let queue = self.overlay.arrangement(self.queues[1]);
        Ok(Some((self.layout.rows_of(&queue, groups)?, bookmark)))
    }
}
