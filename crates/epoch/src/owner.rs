//! An owner's part: run the stages in lockstep with the other owners, and stage the changes.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use tidemark_base::{Code, Error, GroupId, Parcel, PartitionId, Pin, Result, codec};
use tidemark_meta::{OwnerReport, Staged, digest};
use tokio::time::Instant;

use crate::participant::Participant;
use crate::protocol::{Failure, Own, OwnReply, PING_EVERY, Ping, while_reachable};
use crate::transfer::{self, Edge, Received};
use crate::{Finished, Fragment, Job, compute_off_thread};

/// A replica that does not reach its base this soon leaves the partition to another.
const CATCH_UP_WITHIN: Duration = Duration::from_secs(1);
/// Longer than an election. An owner that finds no leader for this long leaves its work to another.
const LEADERLESS_FOR: Duration = Duration::from_secs(2);

type Fragments = Vec<(PartitionId, Box<dyn Fragment>)>;

impl Participant {
    pub(crate) async fn own(&self, Own { job, tasks, bases }: Own) -> Result<OwnReply, Failure> {
        let started = Instant::now();
        let received = self.collected(job.attempt(), &tasks).await?;
        let pins = received.trailers.iter().map(|trailer| codec::from_slice::<Vec<Pin>>(trailer));
        let consumed = digest(pins.collect::<Result<Vec<_>>>()?.concat());
        let begin = bases.into_iter().map(|(partition, base)| self.begin(&job, partition, base));
        let stages = self.run_stages(&job, try_join_all(begin).await?, received);
        let (fragments, waited) =
            while_reachable(self.cluster.net(), &job.owner_nodes(), None, stages).await?;
        let computed = started.elapsed();
        let stage = |(partition, fragment)| self.stage(partition, fragment, consumed);
        let reports = try_join_all(fragments.into_iter().map(stage)).await?;
        let took = started.elapsed();
        tracing::debug!(attempt = %job.attempt(), ?waited, ?computed, total = ?took, "staged");
        Ok(OwnReply { reports, took, worked: took - waited })
    }

    async fn begin(
        &self,
        job: &Job,
        partition: PartitionId,
        base: Staged,
    ) -> Result<(PartitionId, Box<dyn Fragment>)> {
        self.cluster.reach(GroupId::State(partition), base.position, CATCH_UP_WITHIN).await?;
        Ok((partition, self.compute.begin(job, partition, base).await?))
    }

    /// Also returns how long it waited for the other owners.
    async fn run_stages(
        &self,
        job: &Job,
        mut fragments: Fragments,
        mut received: Received,
    ) -> Result<(Fragments, Duration)> {
        let stages = fragments.first().map_or(0, |(_, fragment)| fragment.stages());
        // An input that is open early has already pulled, which saves each stage a round trip.
        let owners = job.owner_nodes();
        let open = |stage| Edge::Stage(stage).input(&self.exchange, job.attempt(), &owners);
        let mut inputs = (0..stages.saturating_sub(1)).map(open).collect::<Vec<_>>().into_iter();
        let mut waited = Duration::ZERO;
        for stage in 0..stages {
            let running = run_stage(stage, fragments, received);
            let Some(input) = inputs.next() else { return Ok((running.await?.0, waited)) };
            let sending = async {
                let (fragments, parcels) = running.await?;
                let ran_at = Instant::now();
                transfer::send(&self.exchange, job, Edge::Stage(stage), parcels, Bytes::new())
                    .await?;
                Ok((fragments, ran_at))
            };
            let ran_at;
            ((fragments, ran_at), received) = try_join(sending, Received::from(input)).await?;
            waited += ran_at.elapsed();
        }
        Ok((fragments, waited))
    }

    async fn stage(
        &self,
        partition: PartitionId,
        fragment: Box<dyn Fragment>,
        consumed: u64,
    ) -> Result<OwnerReport, Failure> {
        let Finished { entries, report } = compute_off_thread(|| fragment.finish()).await?;
        let mut staged_at = None;
        if !entries.is_empty() {
            let group = GroupId::State(partition);
            let proposed = tokio::select! {
                biased;
                proposed = self.cluster.propose(group, &entries) => proposed,
                failure = self.until_cut_off(group) => return Err(failure),
            };
            let refused = |why: Error| Code::RETRY.error(format!("cannot stage changes: {why}"));
            let applied = proposed.map_err(|why| refused(why.cause))?;
            self.compute.check_staged(&applied.reply)?;
            staged_at = Some(applied.position);
        }
        Ok(OwnerReport { consumed, staged_at, ..report })
    }

    async fn until_cut_off(&self, group: GroupId) -> Failure {
        let mut in_touch_at = Instant::now();
        while in_touch_at.elapsed() < LEADERLESS_FOR {
            tokio::time::sleep(PING_EVERY).await;
            if let Some(leader) = self.cluster.host().status(group).and_then(|status| status.leader)
                && self.cluster.net().call(leader, Ping).await.is_ok()
            {
                in_touch_at = Instant::now();
            }
        }
        Failure { is_cut_off: true, ..self.cluster.leaderless(group).into() }
    }
}

/// Runs one stage of every fragment, side by side.
async fn run_stage(
    stage: usize,
    fragments: Fragments,
    mut received: Received,
) -> Result<(Fragments, Vec<Parcel>)> {
    let run = |(partition, mut fragment): (PartitionId, Box<dyn Fragment>)| {
        let inputs = received.parcels.remove(&partition).unwrap_or_default();
        compute_off_thread(move || {
            let parcels = fragment.run_stage(stage, inputs)?;
            Ok(((partition, fragment), parcels))
        })
    };
    let runs: Vec<_> = fragments.into_iter().map(run).collect();
    if !received.parcels.is_empty() {
        return Err(Error::internal("a parcel came to a node that does not own its partition"));
    }
    let (fragments, parcels): (_, Vec<_>) = try_join_all(runs).await?.into_iter().unzip();
    Ok((fragments, parcels.into_iter().flatten().collect()))
}
