//! When epochs start, and what follows a failed attempt.
//!
//! Epochs never queue. The next starts a period after the last one started (`pacing`), or at once
//! if that time has passed.
//!
//! Room is made by epochs: those that drop or truncate, and those that let rows expire. So an attempt
//! that finds the disks full is followed by one that takes in no rows, and if need be by one that
//! also leaves views behind.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select};
use tidemark_base::{Code, Error, GroupId, NodeId};
use tidemark_cluster::{Cluster, LIMPING_RESTS_FOR, NodeState, Subject, Tuning};
use tidemark_meta::NodeRecord;
use tokio::time::{Instant, sleep, timeout};

use crate::assign::Suspects;
use crate::attempt::{Attempt, SUSPECT_FOR, Saving, Setback, Showing, Summary};
use crate::laggards::Laggards;
use crate::late_sources::{self, LateSources};
use crate::pacing::Pacer;
use crate::protocol::Ping;
use crate::stragglers::{RESTS_FOR, Stint, Stragglers};
use crate::throttle::Throttle;

const POLL: Duration = Duration::from_millis(20);
/// A new coordinator waits this long to hear who leads the state groups, and so should own them.
const FIRST_REPORTS_WITHIN: Duration = Duration::from_millis(500);
/// The pause after a failed attempt doubles up to this.
const LONGEST_BACKOFF: Duration = Duration::from_millis(320);
/// The pause after an epoch that has left views behind for want of room. Each takes a little more.
const FULL_DISKS_PAUSE: Duration = Duration::from_secs(1);
/// An attempt goes on for this long after limping nodes were sent to rest. Giving it up costs about as much.
const LIMPING_GRACE: Duration = Duration::from_millis(700);
/// Nodes that answer the coordinator, but cannot reach a peer that they need, are passed over for this long.
const ESTRANGED_FOR: Duration = Duration::from_secs(15);

pub async fn run(cluster: Arc<Cluster>) {
    loop {
        Coordinator::new(&cluster, cluster.until_meta_leader().await).lead().await;
        sleep(POLL).await;
    }
}

struct Coordinator<'a> {
    cluster: &'a Arc<Cluster>,
    term: u64,
    suspects: Suspects,
    stragglers: Stragglers,
    laggards: Laggards,
    late_sources: LateSources,
    pacer: Pacer,
    throttle: Throttle,
    last_commit: Instant,
    /// The owners of the last attempt, if it has committed. Any other starts cold.
    warm_owners: Vec<NodeId>,
    /// Why the last attempt failed, if that was for want of room, and what the next goes without.
    full_disks: Option<(Error, Saving)>,
}

impl<'a> Coordinator<'a> {
    fn new(cluster: &'a Arc<Cluster>, term: u64) -> Self {
        let (suspects, stragglers, laggards, pacer, throttle, full_disks) = Default::default();
        let last_commit = Instant::now();
        Self {
            cluster,
            term,
            suspects,
            stragglers,
            laggards,
            late_sources: LateSources::default(),
            pacer,
            throttle,
            last_commit,
            warm_owners: Vec::new(),
            full_disks,
        }
    }

    fn leads(&self) -> bool {
        self.cluster.meta_term() == Ok(self.term)
    }

    async fn lead(mut self) {
        tracing::info!(term = self.term, "coordinating epochs");
        if let Some(Tuning { width, slow_owners }) = self.cluster.tuning() {
            self.throttle.inherit(width);
            self.laggards.inherit(slow_owners);
        }
        if timeout(FIRST_REPORTS_WITHIN, self.hear_from_owners()).await.is_err() {
            self.cluster.hear_from_all().await;
        }
        let (mut backoff, mut late_at) = (Duration::ZERO, None);
        while self.leads() {
            let (started, (full_disks, saving)) = (Instant::now(), self.full_disks.take().unzip());
            let saving = saving.unwrap_or(Saving::Nothing);
            let late = *late_at.get_or_insert(started + self.pacer.late_after());
            match self.attempt(late, saving, full_disks).await {
                Ok(summary) => {
                    (self.last_commit, backoff, late_at) = (Instant::now(), Duration::ZERO, None);
                    self.pacer.note(started.elapsed(), summary);
                    if saving == Saving::RowsAndViews {
                        sleep(FULL_DISKS_PAUSE).await;
                    }
                    self.wait_until_due(started).await;
                }
                Err(()) => {
                    sleep(backoff).await;
                    backoff = (backoff * 2).clamp(POLL, LONGEST_BACKOFF);
                }
            }
        }
    }

    async fn hear_from_owners(&self) {
        loop {
            let leaders = self.cluster.outlook().unwrap_or_default().leaders;
            let topology = self.cluster.topology();
            let unled = topology.partition_ids().map(GroupId::State);
            let unled = unled.filter(|group| !leaders.contains_key(group));
            let nodes: BTreeSet<_> = unled.flat_map(|it| topology.replicas(it)).copied().collect();
            if nodes.is_empty() {
                return;
            }
            self.cluster.ask_for_reports(nodes);
            sleep(POLL).await;
        }
    }

    async fn attempt(
        &mut self,
        late_at: Instant,
        saving: Saving,
        full_disks: Option<Error>,
    ) -> Result<Summary, ()> {
        let cluster = self.cluster;
        let _turn = cluster.leader().take_turn().await;
        if !self.leads() {
            return Err(());
        }
        let mut trace = cluster.trace(Subject::Epoch(None), "begin", self.pacer.slow_from());
        let begun = Attempt::begin(cluster, &self.suspects, &self.laggards, &self.throttle, saving);
        let (outcome, owners) = match begun.await {
            Ok(attempt) => {
                let mut limping = Vec::new();
                let outcome = tokio::select! {
                    biased;
                    outcome = attempt.run(&mut self.suspects, self.last_commit, &mut trace) => outcome,
                    setback = until_held_up(cluster, &attempt, late_at, &mut limping) => Err(setback),
                };
                limping.iter().for_each(|node| self.suspects.add(*node, LIMPING_RESTS_FOR));
                (outcome, attempt.owner_nodes())
            }
            Err(error) => (Err(error.into()), Vec::new()),
        };
        if let Err(Setback { failure, node }) = &outcome {
            trace.error = Some(failure.error.code);
            failure.unreachable.or(*node).inspect(|&node| trace.rename("failure", Some(node)));
        }
        drop(trace);
        let failure = outcome.as_ref().err().map(|setback| setback.failure.error.clone());
        let needs_room = outcome.as_ref().is_err_and(|setback| setback.failure.needs_room);
        self.full_disks = failure.clone().filter(|_| needs_room).zip(saving.more());
        // Those who wait for their rows are still told why.
        self.cluster.leader().conclude(failure.or(full_disks), needs_room || outcome.is_ok());
        let is_cold = std::mem::take(&mut self.warm_owners) != owners;
        match outcome {
            Ok((summary, cost, Showing { stints, late_sources })) => {
                tracing::debug!(?cost, "an epoch has ended");
                if is_cold {
                    self.throttle.note_cold_start();
                }
                self.throttle.note(&cost);
                self.laggards.note(&stints);
                self.relieve_stragglers(&stints, is_cold);
                self.relieve_late_sources(&late_sources);
                self.warm_owners = owners;
                let (width, slow_owners) = (self.throttle.width(0), self.laggards.slow_owners());
                cluster.set_tuning(Tuning { width, slow_owners });
                Ok(summary)
            }
            Err(setback) => {
                tracing::warn!(node = ?setback.node, error = %setback.failure.error, "an attempt failed");
                self.throttle.note_failure();
                cluster.admission().note_failure();
                self.find_culprits(setback, owners).await;
                Err(())
            }
        }
    }

    fn relieve_stragglers(&mut self, stints: &[Stint], is_cold: bool) {
        for node in self.stragglers.judge(stints, is_cold) {
            for node in self.cluster.rest(node, RESTS_FOR) {
                tracing::warn!(%node, "this node keeps epochs waiting; moving its work away");
                self.suspects.add(node, RESTS_FOR);
            }
        }
    }

    /// This node's own machine is spared, since a new coordinator would cost more than it saves.
    fn relieve_late_sources(&mut self, late: &[NodeId]) {
        let (cluster, topology) = (self.cluster, self.cluster.topology());
        let host = |node| topology.nodes.get(&node).map(NodeRecord::host);
        for node in self.late_sources.judge(late) {
            let states = cluster.outlook().unwrap_or_default().nodes;
            let is_up = |node: &&NodeId| states.get(node) == Some(&NodeState::Up);
            let unwell = topology.nodes.len() - topology.nodes.keys().filter(is_up).count();
            if unwell >= topology.nodes.len() / late_sources::NODES_PER_UNWELL {
                return;
            }
            if is_up(&&node) && host(node) != host(cluster.id()) {
                let resting = cluster.rest(node, late_sources::RESTS_FOR);
                tracing::info!(%node, ?resting, "a node keeps answering late; others lead for its machine");
            }
        }
    }

    /// The node that reports a failure is often only the first to suffer from another's.
    async fn find_culprits(&mut self, setback: Setback, owners: Vec<NodeId>) {
        // Full disks are no owner's fault, and the next replica may have had no room to keep up.
        let Some(reporter) = setback.node.filter(|_| !setback.failure.needs_room) else { return };
        if setback.failure.is_cut_off {
            return self.suspects.add(reporter, ESTRANGED_FOR);
        }
        let unreachable = setback.failure.unreachable;
        let mut culprits = vec![reporter];
        if unreachable != Some(reporter) {
            let cluster = self.cluster;
            let ping = |&node| async move {
                let is_down = cluster.first_down(&[node]).is_ok_and(|it| it.is_some());
                (is_down || cluster.net().call(node, Ping).await.is_err()).then_some(node)
            };
            let silent: Vec<_> =
                join_all(owners.iter().map(ping)).await.into_iter().flatten().collect();
            if !silent.is_empty() {
                culprits = silent;
            } else if let Some(peer) = unreachable {
                for node in [reporter, peer].into_iter().filter(|node| *node != self.cluster.id()) {
                    self.suspects.add(node, ESTRANGED_FOR);
                }
                return;
            }
        }
        culprits.into_iter().for_each(|node| self.suspects.add(node, SUSPECT_FOR));
    }

    async fn wait_until_due(&self, last_started: Instant) {
        let (leader, admission) = (self.cluster.leader(), self.cluster.admission());
        while let Ok(period) = self.cluster.read_as_leader(|state| {
            let has_writes = leader.has_writes_since(last_started);
            self.pacer.period(&state.settings, leader.urgency(state), has_writes)
        }) {
            let left = period.saturating_sub(last_started.elapsed());
            if left.is_zero() || admission.needs_epoch() {
                return;
            }
            // The interval may be changed meanwhile.
            let demands = (pin!(leader.demanded()), pin!(admission.demanded()));
            let _ = timeout(left.min(LONGEST_BACKOFF), select(demands.0, demands.1)).await;
        }
    }
}

/// Sends the nodes that limp to rest once an epoch is late, and adds them to `limping`. Resolves if
/// the attempt then goes on waiting for one of them.
async fn until_held_up(
    cluster: &Arc<Cluster>,
    attempt: &Attempt<'_>,
    late_at: Instant,
    limping: &mut Vec<NodeId>,
) -> Setback {
    loop {
        let resting = cluster.rest_the_limping(late_at).await;
        let nodes = resting.iter().map(NodeId::to_string).collect::<Vec<_>>().join(", ");
        let why = format!("a machine or link is slow; moving work away from node {nodes}");
        tracing::warn!("{why}");
        limping.extend(resting);
        sleep(LIMPING_GRACE).await;
        if limping.iter().any(|node| attempt.waits_for(*node)) {
            return Code::RETRY.error(why).into();
        }
    }
}
