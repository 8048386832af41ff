//! Reading for the next attempt while the owners compute this one.
//!
//! The readers get a job whose [premises](Premises) are a guess, and the owners only hold their
//! parcels. Once this attempt has committed, the meta group issues the next as it always does. If
//! that gives exactly those premises the readings count, and otherwise they are dropped.
//!
//! Invariants:
//! - No owner computes, and nothing is logged, before its attempt is issued.
//! - An early job has a random id, so none of its channels or plans is taken for another job's.
//!
//! So every log means what it would if each attempt had been read in its turn, from replicas that
//! lagged. Any replica may lag, and nothing that commits rests on when a region was pinned.

use futures::FutureExt;
use futures::future::RemoteHandle;
use tidemark_base::release::Since;
use tidemark_base::{Error, NodeId, Position, RegionId, Result, env};
use tidemark_net::Request;
use tokio::time::Instant;

use super::Attempt;
use super::casting::{Cast, Premises, Terms};
use super::reading::{Readings, regions_of};
use crate::protocol::{CollectEarly, Failure, Read, ReadReply, TaskId};

/// No attempt has so high a number, which is the id of any other job.
const EARLY_BIT: u64 = 1 << 63;

/// It goes on by itself, until it is dropped.
type Call<T> = RemoteHandle<Result<T>>;
type ReadCall = (TaskId, NodeId, Vec<RegionId>, Call<Result<ReadReply, Failure>>);

pub struct Launched {
    /// It has the regions that were left out.
    pub readings: Readings,
    pub collects: Vec<(NodeId, Call<()>)>,
    pub reads: Vec<ReadCall>,
}

impl<'a> Attempt<'a> {
    /// Whether the next attempt is likely to have the same premises.
    pub(super) fn is_routine(&self) -> bool {
        let Premises { open, previous, has_backlogs, .. } = &self.premises;
        self.failures() == 0
            && open.catalog == previous.catalog
            && (open.slice, open.skew, open.paused_since, self.job.split) == Default::default()
            && !has_backlogs
    }

    /// Has the regions read from `ends` on, for the attempt that is to follow this one.
    pub async fn read_ahead(&self, terms: Terms<'a, '_>, ends: Vec<Position>) -> Result<Self> {
        let (since, cast) = (Since::require("reading early")?, Cast::choose(terms).await?);
        let premises = self.premises.guess_next(ends, cast.now);
        let mut next = Self::new(terms, cast, premises, self.last.clone());
        next.job.early = Some(env::random() | EARLY_BIT);
        let (mut readings, regions) =
            (Readings::default(), (0..next.job.homes.regions).map(RegionId));
        let shares = next.share_out(regions.collect(), &mut readings, terms.suspects)?;
        let tasks = Vec::from_iter((0..).map(TaskId).zip(shares.keys().copied()));
        let collect = |owner| {
            let (job, tasks) = (next.job.clone(), tasks.clone());
            (owner, self.launch(owner, CollectEarly { job, tasks, since }))
        };
        let collects = next.owner_nodes().into_iter().map(collect).collect();
        let read = |(&(task, node), sources): (_, Vec<_>)| {
            let job = next.job.clone();
            (task, node, regions_of(&sources), self.launch(node, Read { job, task, sources }))
        };
        let reads = tasks.iter().zip(shares.into_values()).map(read).collect();
        *next.launched.get_mut() = Some(Launched { readings, collects, reads });
        Ok(next)
    }

    /// When its time was taken, which was just before its regions were pinned.
    pub fn cast_at(&self) -> Instant {
        self.cast.at
    }

    /// Has the meta group issue an attempt that was read early.
    pub async fn issue(self, terms: Terms<'a, '_>) -> Result<Self, Error> {
        let began = Instant::now();
        let (premises, last) = self.cast.issue(self.cluster).await?;
        Ok(match premises == self.premises {
            true => Self { began, last, late_quotas: terms.throttle.late_quotas(), ..self },
            false => Self { began, ..Self::new(terms, self.cast, premises, last) },
        })
    }

    fn launch<R: Request>(&self, node: NodeId, request: R) -> Call<R::Reply> {
        let net = self.cluster.net().clone();
        let (call, handle) = async move { net.call(node, request).await }.remote_handle();
        tokio::spawn(call);
        handle
    }
}
