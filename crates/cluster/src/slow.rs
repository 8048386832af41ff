//! Which step, on which node, took the time of a slow write or epoch.
//!
//! Every write and epoch carries a [`Trace`], which reads the clock at each step. Only the slow ones
//! are kept, in the memory of the node that drove them.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Epoch, NodeId, Position, RegionId, Timestamp};
use tokio::time::Instant;

use crate::{Cluster, requests};

/// Each node keeps this many of the latest, of writes and of epochs.
const KEPT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Subject {
    /// With its position, once it is saved.
    Write(RegionId, Option<Position>),
    /// With its number, once it has committed.
    Epoch(Option<Epoch>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    pub name: Cow<'static, str>,
    /// Absent if no one node was waited for.
    pub node: Option<NodeId>,
    /// In all, if the step was taken several times.
    pub took: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Slow {
    /// The write's gateway, or the epoch's coordinator.
    pub node: NodeId,
    pub subject: Subject,
    pub started_at: Timestamp,
    pub took: Duration,
    /// Only the code, since a message may quote what its reader must not see.
    pub error: Option<Code>,
    pub steps: Vec<Step>,
}

#[derive(Serialize, Deserialize)]
struct ListSlow {
    of_epochs: bool,
}

requests! {
    ListSlow => Vec<Slow>, 327, Bulk;
}

#[derive(Default)]
pub(crate) struct SlowLog {
    writes: Mutex<VecDeque<Slow>>,
    epochs: Mutex<VecDeque<Slow>>,
}

impl SlowLog {
    fn list(&self, of_epochs: bool) -> &Mutex<VecDeque<Slow>> {
        if of_epochs { &self.epochs } else { &self.writes }
    }
}

/// It ends when it is dropped, so that what was given up is listed too.
pub struct Trace<'a> {
    log: &'a SlowLog,
    node: NodeId,
    pub subject: Subject,
    pub error: Option<Code>,
    slow_from: Duration,
    started: Instant,
    /// The step under way, and where the time that is not yet booked begins.
    current: (&'static str, Option<NodeId>, Instant),
    steps: Vec<Step>,
}

impl Trace<'_> {
    /// Ends the step under way, and begins another.
    pub fn begin(&mut self, name: &'static str, node: Option<NodeId>) {
        let (ended, on, since) = std::mem::replace(&mut self.current, (name, node, Instant::now()));
        self.book(ended, on, self.current.2.saturating_duration_since(since));
    }

    /// Says what the step under way has turned out to be.
    pub fn rename(&mut self, name: &'static str, node: Option<NodeId>) {
        self.current = (name, node, self.current.2);
    }

    /// Gives a part of the step under way, which another node has timed, a name of its own.
    pub fn split_off(&mut self, name: &'static str, node: NodeId, took: Duration) {
        self.current.2 += took;
        self.book(name, Some(node), took);
    }

    fn book(&mut self, name: &'static str, node: Option<NodeId>, took: Duration) {
        match self.steps.iter_mut().find(|step| step.node == node && step.name == name) {
            Some(step) => step.took += took,
            None => self.steps.push(Step { name: name.into(), node, took }),
        }
    }
}

impl Drop for Trace<'_> {
    fn drop(&mut self) {
        let took = self.started.elapsed();
        if took < self.slow_from {
            return;
        }
        self.begin("", None);
        let started_at = Timestamp(Timestamp::now().0 - took.as_micros() as i64);
        let (node, subject, error) = (self.node, self.subject, self.error);
        let steps = std::mem::take(&mut self.steps);
        let mut list = self.log.list(matches!(subject, Subject::Epoch(_))).lock();
        if list.len() == KEPT {
            list.pop_front();
        }
        list.push_back(Slow { node, subject, started_at, took, error, steps });
    }
}

impl Cluster {
    /// Begins a trace with a first step on this node. It is kept if it lasts for `slow_from`.
    pub fn trace(&self, subject: Subject, step: &'static str, slow_from: Duration) -> Trace<'_> {
        let (node, started) = (self.id(), Instant::now());
        let (log, current) = (&self.slow, (step, Some(node), started));
        let steps = Vec::with_capacity(4);
        Trace { log, node, subject, error: None, slow_from, started, current, steps }
    }

    /// The slow writes or epochs of those of these nodes that answer.
    pub async fn list_slow(&self, nodes: Vec<NodeId>, of_epochs: bool) -> Vec<Slow> {
        let calls = nodes.into_iter().map(|node| self.net.call(node, ListSlow { of_epochs }));
        join_all(calls).await.into_iter().flatten().flatten().collect()
    }

    pub(crate) fn serve_slow(self: &Arc<Self>) {
        self.net.serve_with(self, |cluster, _, ListSlow { of_epochs }| async move {
            Ok(cluster.slow.list(of_epochs).lock().iter().cloned().collect())
        });
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn steps_add_up_to_the_whole_and_only_slow_traces_are_kept() {
        let (log, ms, [one, two]) = (SlowLog::default(), Duration::from_millis, [1, 2].map(NodeId));
        for silence in [10, 100] {
            let (started, subject) = (Instant::now(), Subject::Write(RegionId(0), None));
            let (current, steps, slow_from) = (("call", Some(two), started), Vec::new(), ms(200));
            let mut trace = Trace {
                log: &log,
                node: one,
                subject,
                error: None,
                slow_from,
                started,
                current,
                steps,
            };
            for _ in 0..2 {
                advance(ms(silence)).await;
                trace.rename("silence", Some(two));
                trace.begin("call", Some(one));
            }
            advance(ms(30)).await;
            trace.split_off("sync", two, ms(25));
        }
        let kept = log.writes.lock();
        assert_eq!(kept.iter().map(|slow| slow.took).collect::<Vec<_>>(), [ms(230)]);
        let steps = kept[0].steps.iter().map(|it| (&*it.name, it.node.unwrap(), it.took));
        assert!(steps.eq([("silence", two, ms(200)), ("sync", two, ms(25)), ("call", one, ms(5))]));
    }
}
