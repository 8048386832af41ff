//! One of the engine's batches, and where in it the payloads of view state lie.
//!
//! The entries follow the batch's header end to end, as protobuf messages that end with their payloads.

use protobuf::Message;
use raft::eraftpb::Entry;
use raft_engine::LogBatch;
use tidemark_base::GroupId;
use tidemark_base::machine::Logged;

use super::Placed;
use super::disk::{Entries, engine_id};
use super::tail::BATCH_HEADER_BYTES;
use crate::wire::Mark;

#[derive(Default)]
pub struct Batch {
    pub items: LogBatch,
    entries_bytes: usize,
    /// Each one's write, its entry, and its offset in the batch.
    payloads: Vec<(usize, Mark, usize)>,
}

impl Batch {
    pub fn add_entries(
        &mut self,
        write: usize,
        group: GroupId,
        entries: &[Entry],
    ) -> raft_engine::Result<()> {
        self.items.add_entries::<Entries>(engine_id(group), entries)?;
        for entry in entries {
            self.entries_bytes += entry.compute_size() as usize;
            if matches!(group, GroupId::State(_)) {
                let offset = BATCH_HEADER_BYTES + self.entries_bytes - entry.data.len();
                self.payloads.push((
                    write,
                    Mark { position: entry.index, term: entry.term },
                    offset,
                ));
            }
        }
        Ok(())
    }

    /// Ends a batch that the engine has written, from `start` on if that is known.
    pub fn take_places(&mut self, start: Option<Logged>) -> Vec<Placed> {
        self.entries_bytes = 0;
        let place = |(write, Mark { position, term }, offset)| {
            Some(Placed { write, position, term, at: start.as_ref()?.plus(offset) })
        };
        self.payloads.drain(..).filter_map(place).collect()
    }
}
