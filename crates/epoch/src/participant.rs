//! A node's part in attempts, which it gives up as soon as it hears of a later one.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use parking_lot::Mutex;
use tidemark_base::{Attempt, Code, NodeId, Pin, Result, codec};
use tidemark_cluster::Cluster;
use tidemark_exchange::Exchange;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::Compute;
use crate::protocol::{Collect, Failure, Fetch, IsCollecting, Own, Ping, Read, TaskId};
use crate::shuffle::DirectSenders;
use crate::transfer::{Edge, Received};

const IDLE_POLL: Duration = Duration::from_millis(5);

/// Takes in one reader's parcels, and stops when it is dropped.
type Collector = JoinSet<Result<Received>>;

pub struct Participant {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) exchange: Exchange,
    pub(crate) compute: Arc<dyn Compute>,
    /// Each piece of work under way subscribes to it.
    newest: watch::Sender<Attempt>,
    /// A collector that is being waited for has been taken out of its entry.
    collectors: Mutex<BTreeMap<(Attempt, TaskId), Option<Collector>>>,
    /// The stages that this node ran in next to no time, when it last owned partitions.
    pub(crate) brief_stages: Mutex<BTreeSet<usize>>,
    pub(crate) direct_senders: DirectSenders,
}

impl Participant {
    pub(crate) fn start(
        cluster: Arc<Cluster>,
        exchange: Exchange,
        compute: Arc<dyn Compute>,
    ) -> Arc<Self> {
        let (net, mut known) = (cluster.net().clone(), cluster.known());
        let (newest, collectors, brief_stages, direct_senders) = Default::default();
        let participant = Arc::new(Self {
            cluster,
            exchange,
            compute,
            newest,
            collectors,
            brief_stages,
            direct_senders,
        });
        net.serve(|_, _: Ping| ready(Ok(())));
        net.serve_with(&participant, |this, _, Collect { attempt, tasks }| {
            this.collect(attempt, tasks);
            ready(Ok(()))
        });
        net.serve_with(&participant, |this, _, IsCollecting(attempt, task)| {
            ready(Ok(this.collectors.lock().contains_key(&(attempt, task))))
        });
        net.serve_with(&participant, |this, _, read: Read| async move {
            Ok(this.unless_superseded(read.job.attempt(), this.read(read)).await)
        });
        net.serve_with(&participant, |this, reader, fetch: Fetch| async move {
            let attempt = fetch.job.attempt();
            Ok(this.unless_superseded(attempt, this.supply(reader, fetch).err_into()).await)
        });
        net.serve_with(&participant, |this, _, own: Own| async move {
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
        while self.newest.receiver_count() > 0 || !self.collectors.lock().is_empty() {
            tokio::time::sleep(IDLE_POLL).await;
        }
    }

    fn hear_of(&self, attempt: Attempt) {
        self.newest
            .send_if_modified(|newest| std::mem::replace(newest, attempt.max(*newest)) < attempt);
        self.collectors.lock().retain(|(other, _), _| *other >= attempt);
    }

    async fn unless_superseded<T>(
        &self,
        attempt: Attempt,
        work: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        self.hear_of(attempt);
        let mut newest = self.newest.subscribe();
        let superseded = async { drop(newest.wait_for(|newest| *newest > attempt).await) };
        tokio::select! {
            biased;
            () = superseded => Err(Code::RETRY.error(format!("attempt {attempt} is superseded")).into()),
            outcome = work => outcome,
        }
    }

    pub(crate) fn collect(&self, attempt: Attempt, tasks: Vec<(TaskId, NodeId)>) {
        self.hear_of(attempt);
        for (task, reader) in tasks {
            let input = Edge::Task(task).input(&self.exchange, attempt, &[reader]);
            let mut collector = JoinSet::new();
            collector.spawn(Received::from(input));
            self.collectors.lock().insert((attempt, task), Some(collector));
        }
    }

    /// The parcels of these tasks, and their pins. Those of the attempt's other tasks are dropped.
    pub(crate) async fn collected(
        &self,
        attempt: Attempt,
        tasks: &[TaskId],
    ) -> Result<(Received, Vec<Pin>)> {
        let chosen: Vec<_> = {
            let mut collectors = self.collectors.lock();
            collectors.retain(|(other, task), _| *other != attempt || tasks.contains(task));
            tasks.iter().map(|task| collectors.get_mut(&(attempt, *task))?.take()).collect()
        };
        let lost = || Code::RETRY.error("an owner has lost a reader's parcels");
        let (mut all, mut pins) = (Received::default(), Vec::new());
        let joining = async {
            for collector in chosen {
                let joined = collector.ok_or_else(lost)?.join_next().await;
                let received = joined.and_then(Result::ok).ok_or_else(lost)??;
                for trailer in received.trailers.values() {
                    pins.extend(codec::from_slice::<Vec<Pin>>(trailer)?);
                }
                all.merge(received);
            }
            Ok(())
        };
        let joined = joining.await;
        self.collectors.lock().retain(|(other, _), _| *other != attempt);
        joined.map(|()| (all, pins))
    }
}
