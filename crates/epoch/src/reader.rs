//! A reader's part: gather its regions, combine them, and send parcels to the owners.

use bytes::Bytes;
use futures::future::try_join_all;
use tidemark_base::{Parcel, codec};

use crate::participant::Participant;
use crate::protocol::{Failure, IsCollecting, Read, ReadReply, while_reachable};
use crate::transfer::{self, Edge};

impl Participant {
    pub(crate) async fn read(
        &self,
        Read { job, task, sources }: Read,
    ) -> Result<ReadReply, Failure> {
        let started = tokio::time::Instant::now();
        let (mut reply, mut parcels) = self.gather(&job, task, sources).await?;
        let gathered = started.elapsed();
        let ranges = parcels.extract_if(.., |parcel| parcel.partition == Parcel::UNCOMBINED);
        let ranges: Vec<_> = ranges.map(|parcel| parcel.bytes).collect();
        if !ranges.is_empty() {
            let (reading, combined) = self.compute.combine(&job, ranges).await?;
            reply.reading.merge(reading);
            parcels.extend(combined);
        }
        let (combined, bytes) =
            (started.elapsed(), parcels.iter().map(|parcel| parcel.bytes.len()).sum::<usize>());
        let pins = reply.reading.pins.iter().filter(|pin| pin.start != pin.end);
        let trailer = Bytes::from(codec::to_vec(&Vec::from_iter(pins)));
        let edge = (job.attempt(), Edge::Task(task));
        let send = |(owner, parcels)| {
            transfer::send_to(&self.exchange, edge, owner, parcels, trailer.clone())
        };
        let sends: Vec<_> = transfer::by_owner(&job, parcels)?.into_iter().map(send).collect();
        let task = Some(IsCollecting(job.attempt(), task));
        while_reachable(self.cluster.net(), &job.owner_nodes(), task, try_join_all(sends)).await?;
        let total = started.elapsed();
        tracing::debug!(attempt = %job.attempt(), bytes, ?gathered, ?combined, ?total, "read");
        let (combining, sending) = (combined - gathered, total - combined);
        Ok(ReadReply { gathering: gathered, combining, sending, ..reply })
    }
}
