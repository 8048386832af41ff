//! Marks in Kafka, by which a source tells that Kafka has been restored.
//!
//! A restored Kafka begins a new leader epoch. If the last record that was read has an older one,
//! that epoch's end shows what is lost. Otherwise its epoch began after the snapshot. So before any
//! record of an epoch is saved, a mark is left in Kafka, and such a restore takes the mark away.
//!
//! A mark is an offset of a consumer group with a random name. None is written twice, since a
//! request that is sent again could put it back into a restored Kafka.

use std::time::Duration;

use krafka::KrafkaError;
use krafka::admin::{AlterConsumerGroupOffsetsOptions, ListConsumerGroupOffsetsOptions};
use krafka::error::ErrorCode;
use tidemark_base::env::{self, Timestamp};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::{KafkaMark, Offsets};

use super::{PATIENCE, Topic, failure, unlisted};

/// By default Kafka forgets a group after seven days.
pub(super) const RENEW_AFTER: Duration = Duration::from_secs(12 * 3600);

/// The code of the error that Kafka no longer has a mark.
pub const LOST_MARK: Code = Code(*b"55K01");

fn group(mark: KafkaMark) -> String {
    format!("tidemark-source-{:016x}", mark.id)
}

fn group_failure(error: KrafkaError) -> Error {
    match error {
        KrafkaError::Broker { code: ErrorCode::GroupAuthorizationFailed, .. } => Code(*b"28000")
            .error(
                "Kafka: the source's login must be allowed to read the groups tidemark-source-*",
            ),
        _ => failure(error),
    }
}

impl Topic {
    /// Gives a new mark to each place, unless it has one that is within an age.
    pub async fn mark(
        &self,
        places: &mut Offsets,
        now: Timestamp,
        age: Option<Duration>,
    ) -> Result<()> {
        let is_fresh = |mark: KafkaMark| age.is_some_and(|age| now.since(mark.made_at) <= age);
        let lasts = places.iter_mut().filter_map(|it| Some((*it.0, it.1.last.as_mut()?)));
        let due = Vec::from_iter(lasts.filter(|(_, last)| !last.mark.is_some_and(is_fresh)));
        let Some(&(partition, _)) = due.first() else { return Ok(()) };
        // A place counts as later only if its mark does.
        let after_each = due.iter().filter_map(|it| Some(Timestamp(it.1.mark?.made_at.0 + 1)));
        let mark = KafkaMark { made_at: after_each.fold(now, Ord::max), id: env::random() };
        self.leave(mark, partition).await?;
        for (_, last) in due {
            (last.caught_up_at, last.mark) = (last.read_until(), Some(mark));
        }
        Ok(())
    }

    /// Fails unless the login may leave marks.
    pub async fn check_may_mark(&self) -> Result<()> {
        self.leave(KafkaMark { made_at: Timestamp(0), id: env::random() }, 0).await
    }

    async fn leave(&self, mark: KafkaMark, partition: u32) -> Result<()> {
        let (admin, offsets) = (self.kafka.admin(), [(self.partition(partition), 0)]);
        let options = AlterConsumerGroupOffsetsOptions::default().timeout(PATIENCE);
        let all = admin.alter_consumer_group_offsets(group(mark), offsets, options).await;
        all.and_then(|it| it.into_values().next().transpose())
            .map_err(group_failure)?
            .ok_or_else(unlisted)
    }

    /// Fails if Kafka no longer has the mark of a partition's place.
    pub(super) async fn check_mark(&self, partition: u32, mark: KafkaMark) -> Result<()> {
        let options = ListConsumerGroupOffsetsOptions::default().timeout(PATIENCE);
        let all = self.kafka.admin().list_consumer_group_offsets(group(mark), options).await;
        let first =
            all.and_then(|it| it.into_values().next().transpose()).map_err(group_failure)?;
        first.and_then(|it| it.offset).map(drop).ok_or_else(|| {
            LOST_MARK.error(format!(
                "Kafka may have been restored, since it has lost the group {} that marks what was \
                 read of partition {partition}; create the source again, to start where each \
                 partition was restored. If the group has only expired or been deleted, ALTER \
                 SOURCE ... ACCEPT goes on from the offsets in system.sources",
                group(mark)
            ))
        })
    }
}
