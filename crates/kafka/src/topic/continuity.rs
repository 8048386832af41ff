//! Whether a partition's log is still the one that was read.
//!
//! After an unclean election or a restore of Kafka, other records take offsets that have been read.
//! A restore repeats leader epochs too, so the last record is read again and compared. If compaction
//! may have removed it, the sign is an earlier record whose timestamp is above all that were read.
//! Those signs say where the log was cut. If there is none, the place's mark decides.
//! `journal/bugs/source_skips_a_restored_log.md` has the cases.

use krafka::admin::{ConfigResource, DescribeConfigsOptions, ListOffsetsOptions};
use krafka::admin::{ListedOffset, OffsetSpec};
use tidemark_base::{Code, Error, Result, stable_hash};
use tidemark_catalog::{LastRecord, Offset};

use super::{PATIENCE, Record, Topic, failure, unlisted};

/// What to keep of a partition's last record.
pub(super) fn remember(record: &Record, max_timestamp_ms: i64) -> LastRecord {
    let headers = record.headers.iter().flat_map(|it| [Some(it.0.as_bytes()), it.1.as_deref()]);
    let parts = [record.key.as_deref(), record.value.as_deref()].into_iter().chain(headers);
    let hashes = parts.map(|it| it.map_or(0, stable_hash)).chain([record.timestamp as u64]);
    let digest = stable_hash(&Vec::from_iter(hashes.flat_map(u64::to_le_bytes)));
    let (offset, leader_epoch) = (record.offset as u64, record.leader_epoch);
    LastRecord { offset, leader_epoch, digest, max_timestamp_ms, mark: None }
}

/// `to` is the first offset that is known to be lost.
pub(super) fn was_cut(partition: u32, to: Option<u64>) -> Error {
    let start = match to {
        Some(to) => format!(", which seems to be with {partition}:{to} in its start"),
        None => String::new(),
    };
    Code::WRONG_STATE.error(format!(
        "Kafka has lost records of partition {partition} that were read, and others take their \
         offsets; create the source again, to start where each partition was cut or restored{start}"
    ))
}

impl Topic {
    /// The place of a source that has read a partition up to `next`.
    pub async fn place(&self, topic_id: [u8; 16], partition: u32, next: u64) -> Result<Offset> {
        let Some(record) = self.last_before(topic_id, (partition, next), u64::MAX).await? else {
            return Ok(next.into());
        };
        let newest = self.locate(partition, OffsetSpec::MaxTimestamp).await?.timestamp;
        Ok(Offset { next, last: Some(remember(&record, newest.unwrap_or(record.timestamp))) })
    }

    /// Fails if what a partition has before this place is not what was read.
    pub(super) async fn check_continues(
        &self,
        topic_id: [u8; 16],
        partition: u32,
        Offset { next, last }: Offset,
    ) -> Result<()> {
        let start = self.starts([partition]).await?[&partition].next;
        let end = self.ends([partition]).await?[&partition].next.min(next);
        let from = last.map_or(start, |it| it.offset.max(start));
        let found = self.find(topic_id, (partition, from..end), |_| false).await?;
        let Some(last) = last else {
            let is_whole = found.is_none() && end == next;
            return is_whole.then_some(()).ok_or_else(|| was_cut(partition, None));
        };
        let cut = self.cut_before(partition, last).await?.or((end < next).then_some(end));
        // Where records have been dropped unread, that is the error to give.
        let check_mark = async || match last.mark.filter(|_| start <= next) {
            Some(mark) => self.check_mark(partition, mark).await,
            None => Ok(()),
        };
        let unmarked = LastRecord { mark: None, ..last };
        let is_replaced = match found {
            _ if cut.is_some() => true,
            Some(record) if remember(&record, last.max_timestamp_ms) == unmarked => {
                return check_mark().await;
            }
            Some(_) => true,
            None => start <= last.offset && self.is_compacted().await == Some(false),
        };
        let later = OffsetSpec::Timestamp(last.max_timestamp_ms.saturating_add(1).max(0));
        // The broker's answer may be a transaction's marker, or an aborted record.
        let from = u64::try_from(self.locate(partition, later).await?.offset).unwrap_or(end);
        let is_new = |it: &Record| it.timestamp > last.max_timestamp_ms;
        let new = self.find(topic_id, (partition, from..end), is_new).await?.filter(is_new);
        match new.map(|it| it.offset as u64).into_iter().chain(cut).min() {
            None if !is_replaced => check_mark().await,
            to => Err(was_cut(partition, to)),
        }
    }

    /// Where a record's leader epoch ends, if that is before the record.
    pub(super) async fn cut_before(&self, partition: u32, last: LastRecord) -> Result<Option<u64>> {
        let Some(epoch) = last.leader_epoch else { return Ok(None) };
        let (admin, asked) = (self.kafka.admin(), [(self.partition(partition), epoch)]);
        let ends = admin.offset_for_leader_epoch(asked, Default::default()).await;
        let end = ends.map_err(failure)?.into_values().next().ok_or_else(unlisted)?;
        Ok(u64::try_from(end.map_err(failure)?.end_offset).ok().filter(|it| *it <= last.offset))
    }

    async fn locate(&self, partition: u32, which: OffsetSpec) -> Result<ListedOffset> {
        let (admin, asked) = (self.kafka.admin(), [(self.partition(partition), which)]);
        let all = admin.list_offsets(asked, ListOffsetsOptions::default().timeout(PATIENCE)).await;
        all.map_err(failure)?.into_values().next().ok_or_else(unlisted)?.map_err(failure)
    }

    /// Unknown if the brokers do not say. A source's login need not have the right to ask.
    async fn is_compacted(&self) -> Option<bool> {
        let (admin, asked) = (self.kafka.admin(), [ConfigResource::topic(&self.name)]);
        let options = DescribeConfigsOptions::default().timeout(PATIENCE);
        let settings = admin.describe_configs(asked, options).await.ok()?.into_values().next()?;
        let policy = settings.ok()?.into_iter().find(|it| it.name == "cleanup.policy")?;
        Some(policy.value?.contains("compact"))
    }
}
