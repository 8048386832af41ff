//! A reader's part: gather its regions, combine them, and send parcels to the owners.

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
        let trailer = codec::to_vec(&reply.reading.pins).into();
        let sending = transfer::send(&self.exchange, &job, Edge::Task(task), parcels, trailer);
        let task = Some(IsCollecting(job.attempt(), task));
        while_reachable(self.cluster.net(), &job.owner_nodes(), task, sending).await?;
        tracing::debug!(attempt = %job.attempt(), bytes, ?gathered, ?combined, total = ?started.elapsed(), "read");
        Ok(ReadReply { took: started.elapsed(), worked: combined - gathered, ..reply })
    }
}
