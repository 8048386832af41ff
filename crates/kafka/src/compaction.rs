//! Whether compaction may have removed a tombstone before a source read it.
//!
//! Kafka keeps a tombstone for at least `delete.retention.ms`. So offsets without a record are
//! harmless if they were written more recently than that. What is unread is younger than the time
//! at which the reader last saw the partition's end, and than the last record that it has read.
//! A reader that starts takes its mark's time for the former.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_base::{Code, Timestamp};
use tidemark_catalog::{Offsets, Source};
use tokio::time::Instant;

use crate::stopped::Failure;
use crate::topic::{Cleanup, Cursor, Record};

const MISSED_TOMBSTONE: Code = Code(*b"55K02");
const ASK_EVERY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Gaps {
    /// By partition, a time before which no unread record was written.
    read_until: BTreeMap<u32, Timestamp>,
    cleanup: Option<(Instant, Cleanup)>,
}

impl Gaps {
    /// Judges the fetch that began at `now`, and has moved a cursor from `before`.
    pub async fn check(
        &mut self,
        (source, cursor): (&Source, &Cursor),
        (before, records): (&Offsets, &[Record]),
        now: Timestamp,
    ) -> Result<(), Failure> {
        for (&partition, from) in before {
            let Some(last) = from.last else { continue };
            let marked_at = last.mark.map_or(now, |it| it.made_at);
            let until = self.read_until.entry(partition).or_insert(marked_at);
            let sent_at = Timestamp(last.max_timestamp_ms.saturating_mul(1000));
            let age = now.since(if sent_at <= now { sent_at.max(*until) } else { *until });
            if cursor.at_end.contains(&partition) {
                *until = now;
            }
            let to = cursor.positions[&partition].next;
            let count = records.iter().filter(|it| it.partition as u32 == partition).count();
            if from.next + count as u64 == to
                || source.accepts(MISSED_TOMBSTONE, partition, from.next)
            {
                continue;
            }
            if self.cleanup.is_none_or(|(asked_at, _)| asked_at.elapsed() > ASK_EVERY) {
                self.cleanup = Some((Instant::now(), cursor.topic.cleanup().await?));
            }
            if let Some((_, Cleanup::Compaction { keeps_tombstones })) = self.cleanup
                && age > keeps_tombstones
            {
                let error = MISSED_TOMBSTONE.error(format!(
                    "Kafka may have dropped tombstones from offset {} of partition {partition} on, \
                     which were not read within the topic's delete.retention.ms; drop the source, \
                     empty its table and create it again, or ALTER SOURCE ... ACCEPT goes on and \
                     may keep rows that were deleted",
                    from.next
                ));
                return Err(Failure::for_all_so_far(error, source, &cursor.topic).await?);
            }
        }
        Ok(())
    }
}
