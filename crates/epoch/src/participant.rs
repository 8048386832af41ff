//! A node's part in attempts, which it gives up as soon as it hears of a later one.

use std::collections::BTreeSet;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use parking_lot::Mutex;
use tidemark_base::{Attempt, Code, Result};
use tidemark_cluster::Cluster;
use tidemark_exchange::Exchange;
use tokio::sync::watch;

use crate::Compute;
use crate::collectors::Collectors;
use crate::protocol::{Collect, CollectEarly, Failure, Fetch, IsCollecting, Own, Ping, Read};
use crate::transfer::{Channels, JobId};

const IDLE_POLL: Duration = Duration::from_millis(5);

pub struct Participant {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) channels: Channels,
    pub(crate) compute: Arc<dyn Compute>,
    /// Each piece of work under way subscribes to it.
    newest: watch::Sender<Attempt>,
    pub(crate) collectors: Collectors,
    /// The stages that this node ran in next to no time, when it last owned partitions.
    pub(crate) brief_stages: Mutex<BTreeSet<usize>>,
}

impl Participant {
    pub(crate) fn start(
        cluster: Arc<Cluster>,
        exchange: Exchange,
        compute: Arc<dyn Compute>,
    ) -> Arc<Self> {
        let (net, mut known) = (cluster.net().clone(), cluster.known());
        let (newest, collectors, brief_stages) = Default::default();
        let participant = Arc::new(Self {
            cluster,
            channels: Channels::new(exchange),
            compute,
            newest,
            collectors,
            brief_stages,
        });
        net.serve(|_, _: Ping| ready(Ok(())));
        net.serve_with(&participant, |this, _, Collect { attempt, tasks }| {
            this.hear_of(attempt);
            this.collect_each((attempt, JobId::new(attempt, None)), tasks);
            ready(Ok(()))
        });
        net.serve_with(&participant, |this, _, CollectEarly { job, tasks, .. }| {
            this.collect(&job, tasks);
            ready(Ok(()))
        });
        net.serve_with(&participant, |this, _, IsCollecting { attempt, task, early }| {
            ready(Ok(this.collectors.has(JobId::new(attempt, early), task)))
        });
        net.serve_with(&participant, |this, _, read: Read| async move {
            this.hear_of(read.job.last_issued());
            Ok(this.unless_superseded(read.job.attempt(), this.read(read)).await)
        });
        net.serve_with(&participant, |this, reader, fetch: Fetch| async move {
            this.hear_of(fetch.job.last_issued());
            let attempt = fetch.job.attempt();
            Ok(this.unless_superseded(attempt, this.supply(reader, fetch).err_into()).await)
        });
        net.serve_with(&participant, |this, _, own: Own| async move {
            this.hear_of(own.job.attempt());
            Ok(this.unless_superseded(own.job.attempt(), this.own(own)).await)
        });
        // A node that has no part in later attempts hears of them only this way.
        let this = participant.clone();
        tokio::spawn(async move {
            while known.changed().await.is_ok() {
                let attempt = known.borrow_and_update().news.last_attempt;
                this.hear_of(attempt);
            }
        });
        participant
    }

    /// Waits until a node that has handed over its leaderships can stop without failing an attempt.
    pub async fn retire(&self) {
        // The second report is sure to have left after the handover. No later attempt chooses this node.
        self.cluster.next_report().await;
        self.cluster.next_report().await;
        while self.newest.receiver_count() > 0 || !self.collectors.is_empty() {
            tokio::time::sleep(IDLE_POLL).await;
        }
    }

    fn hear_of(&self, attempt: Attempt) {
        self.newest
            .send_if_modified(|newest| std::mem::replace(newest, attempt.max(*newest)) < attempt);
        self.collectors.drop_before(attempt);
    }

    pub(crate) async fn unless_superseded<T>(
        &self,
        attempt: Attempt,
        work: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let mut newest = self.newest.subscribe();
        let superseded = async { drop(newest.wait_for(|newest| *newest > attempt).await) };
        tokio::select! {
            biased;
            () = superseded => Err(Code::RETRY.error(format!("attempt {attempt} is superseded")).into()),
            outcome = work => outcome,
        }
    }
}
