//! Whether compaction may have removed a tombstone before a source read it.
//!
//! Kafka keeps a tombstone for at least `delete.retention.ms`. So offsets without a record are
//! harmless if they were written more recently than that. What is unread is younger than the time
//! at which the reader last saw the partition's end, and than the last record that it has read.
//! Both times are saved with its place.

use std::time::Duration;

use tidemark_base::{Code, Result, Timestamp};
use tidemark_catalog::{Offsets, Source};
use tokio::time::Instant;

use crate::stopped::Failure;
use crate::topic::{Cleanup, Cursor, Record, Topic};

const MISSED_TOMBSTONE: Code = Code(*b"55K02");
const KEPT_BY_DEFAULT: Duration = Duration::from_secs(24 * 3600);
const ASK_EVERY: Duration = Duration::from_secs(60);
/// An idle reader saves that it is at the end this often within the time for which tombstones are kept.
const NOTES_PER_RETENTION: u32 = 8;
const LEAST_NOTE_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Gaps {
    cleanup: Option<(Instant, Cleanup)>,
}

/// The ends of the partitions in which a tombstone after a new source's start may be gone already.
pub async fn overdue(
    (topic, topic_id): (&Topic, [u8; 16]),
    starts: &Offsets,
    now: Timestamp,
) -> Result<Offsets> {
    let mut found = Vec::new();
    let keeps_tombstones = match topic.cleanup().await? {
        Cleanup::Compaction { keeps_tombstones } => Some(keeps_tombstones),
        Cleanup::Unknown => Some(KEPT_BY_DEFAULT),
        Cleanup::FromItsStart => None,
    };
    if let Some(keeps_tombstones) = keeps_tombstones {
        for (&partition, at) in starts.iter().filter(|it| it.1.next > 0) {
            let last = topic.last_before(topic_id, (partition, at.next), u64::MAX).await?;
            let sent_at = last.map(|it| Timestamp(it.timestamp.saturating_mul(1000)));
            if sent_at.is_none_or(|it| now.since(it) > keeps_tombstones) {
                found.push(partition);
            }
        }
    }
    if found.is_empty() { Ok(Offsets::new()) } else { topic.log_ends(found).await }
}

impl Gaps {
    /// Judges the fetch that began at `now`, and has moved a cursor from `before`.
    pub async fn check(
        &mut self,
        (source, cursor): (&Source, &mut Cursor),
        (before, records): (&Offsets, &[Record]),
        now: Timestamp,
    ) -> Result<(), Failure> {
        if self.cleanup.is_none_or(|(asked_at, _)| asked_at.elapsed() > ASK_EVERY) {
            self.cleanup = Some((Instant::now(), cursor.topic.cleanup().await?));
        }
        let (keeps_tombstones, must_ask) = match self.cleanup {
            Some((_, Cleanup::Compaction { keeps_tombstones })) => (keeps_tombstones, false),
            Some((_, Cleanup::Unknown)) => (KEPT_BY_DEFAULT, true),
            _ => return Ok(()),
        };
        let pause = LEAST_NOTE_PAUSE.max(keeps_tombstones / NOTES_PER_RETENTION);
        for ((&partition, from), to) in before.iter().zip(cursor.positions.values_mut()) {
            let mut age = Duration::ZERO;
            if let (Some(last), Some(new)) = (from.last, &mut to.last) {
                let until = last.read_until().unwrap_or(now);
                let sent_at = Timestamp(last.max_timestamp_ms.saturating_mul(1000));
                age = now.since(if sent_at <= now { sent_at.max(until) } else { until });
                if cursor.at_end.contains(&partition)
                    && (from.next < to.next || now.since(until) > pause)
                {
                    new.caught_up_at = Some(now.max(until));
                }
            }
            let count = records.iter().filter(|it| it.partition as u32 == partition).count();
            let has_gap = from.next + (count as u64) < to.next;
            if has_gap && must_ask {
                return Err(Failure::Passing(Code(*b"28000").error(
                    "Kafka: the login lacks the right DescribeConfigs for the topic, by which a \
                     keyed table's source tells whether it has missed a tombstone",
                )));
            } else if has_gap
                && (age > keeps_tombstones || source.overdue.contains(partition, from.next))
                && !source.accepts(MISSED_TOMBSTONE, partition, from.next)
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
