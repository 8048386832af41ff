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
const RENEW_AFTER: Duration = Duration::from_secs(12 * 3600);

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
    /// Gives a new mark to the places that have none, or an old one.
    pub async fn mark(&self, places: &mut Offsets) -> Result<()> {
        let (now, mut made) = (Timestamp::now(), None);
        for (partition, last) in
            places.iter_mut().filter_map(|it| Some((it.0, it.1.last.as_mut()?)))
        {
            if last.mark.is_none_or(|it| now.since(it.made_at) > RENEW_AFTER) {
                if made.is_none() {
                    let mark = KafkaMark { made_at: now, id: env::random() };
                    self.leave(mark, *partition).await?;
                    made = Some(mark);
                }
                last.mark = made;
            }
        }
        Ok(())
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
            Code::WRONG_STATE.error(format!(
                "Kafka may have been restored, since it has lost the group {} that marks what was \
                 read of partition {partition}; create the source again, to start where each \
                 partition was restored, or at the offsets in system.sources if the group has only \
                 expired or been deleted",
                group(mark)
            ))
        })
    }
}
