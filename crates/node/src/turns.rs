//! Taking turns, so that no writer of a contended table starves.
//!
//! Conflicts are settled by epochs, and the writer that reads last or is logged last always loses.
//! So one node keeps a queue for each table. A writer that keeps losing *holds* a place in it until
//! it succeeds, and every other writer waits for the holders that came before it. An empty queue
//! costs a call. Nothing but fairness rests on this: if the call fails, the writer goes ahead.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_base::{NodeId, RelationId, env};
use tidemark_cluster::requests;
use tidemark_net::Net;
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::Node;

/// A single conflict is usually chance, and is not worth holding up a table's writers for.
pub const CONFLICTS_BEFORE_TURN: u32 = 2;
/// A place is lost if its writer does not ask again for this long.
const LEASE: Duration = Duration::from_secs(1);
const ASK_EVERY: Duration = Duration::from_millis(250);
/// A writer goes ahead if the queue's node is silent for this long.
const ANSWER_WITHIN: Duration = Duration::from_millis(500);
/// A holder keeps the others waiting for at most this long, and then queues again.
pub const LONGEST_TURN: Duration = Duration::from_secs(30);

/// Takes or renews a place, and says whether no holder is ahead of it.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Ask {
    table: RelationId,
    ticket: u64,
    holds: bool,
}

#[derive(Serialize, Deserialize)]
struct Leave(Ask);

requests! {
    Ask => bool, 542, Control;
    Leave => (), 543, Control;
}

struct Place {
    ask: Ask,
    asked: Instant,
    served: Option<Instant>,
}

/// Each queue has at most a place for each connection of the cluster.
#[derive(Default)]
struct Queues {
    places: Mutex<BTreeMap<RelationId, VecDeque<Place>>>,
    left: Notify,
}

impl Queues {
    fn is_served(&self, ask: Ask, now: Instant) -> bool {
        let mut all = self.places.lock();
        let queue = all.entry(ask.table).or_default();
        queue.retain(|it| {
            now < it.asked + LEASE && it.served.is_none_or(|at| now < at + LONGEST_TURN)
        });
        let own =
            queue.iter().position(|place| place.ask.ticket == ask.ticket).unwrap_or_else(|| {
                queue.push_back(Place { ask, asked: now, served: None });
                queue.len() - 1
            });
        let is_served = !queue.range(..own).any(|place| place.ask.holds);
        queue[own].asked = now;
        if is_served && ask.holds {
            queue[own].served.get_or_insert(now);
        } else if is_served {
            queue.remove(own);
        }
        all.retain(|_, queue| !queue.is_empty());
        is_served
    }

    async fn ask(&self, ask: Ask) -> bool {
        let left = self.left.notified();
        self.is_served(ask, Instant::now())
            || timeout(ASK_EVERY, left).await.is_ok() && self.is_served(ask, Instant::now())
    }

    fn leave(&self, ask: Ask) {
        if let Some(queue) = self.places.lock().get_mut(&ask.table) {
            queue.retain(|place| place.ask.ticket != ask.ticket);
        }
        self.left.notify_waiters();
    }
}

/// A writer's place in a table's queue, until it is dropped.
pub struct Turn {
    net: Net,
    keeper: NodeId,
    ask: Ask,
}

/// Renews a turn's lease until it is dropped.
pub struct Renewal(JoinHandle<()>);

impl Turn {
    pub async fn wait(&self) {
        while let Ok(Ok(false)) = timeout(ANSWER_WITHIN, self.net.call(self.keeper, self.ask)).await
        {
        }
    }

    /// Renews it for so long, or else for [`LONGEST_TURN`].
    pub fn keep(&self, length: Duration) -> Renewal {
        let (net, keeper, ask, began) = (self.net.clone(), self.keeper, self.ask, Instant::now());
        Renewal(tokio::spawn(async move {
            while began.elapsed() < length.min(LONGEST_TURN) {
                sleep(ASK_EVERY).await;
                let _ = net.call(keeper, ask).await;
            }
        }))
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if self.ask.holds {
            let (net, keeper, ask) = (self.net.clone(), self.keeper, self.ask);
            tokio::spawn(async move { net.call(keeper, Leave(ask)).await });
        }
    }
}

impl Drop for Renewal {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Node {
    pub(crate) fn serve_turns(&self) {
        let queues = Arc::new(Queues::default());
        self.net.serve_with(&queues, |queues, _, ask| async move { Ok(queues.ask(ask).await) });
        self.net.serve_with(&queues, |queues, _, Leave(ask)| {
            queues.leave(ask);
            async { Ok(()) }
        });
    }

    /// A place among a table's writers. Unless it `holds`, it ends when it has been waited for.
    pub fn turn(&self, table: RelationId, holds: bool) -> Turn {
        let nodes = self.live_nodes();
        let keeper = nodes.get(table.index() % nodes.len().max(1)).copied().unwrap_or(self.id());
        Turn { net: self.net.clone(), keeper, ask: Ask { table, ticket: env::random(), holds } }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writers_wait_only_for_earlier_holders_that_are_still_there() {
        let (queues, start) = (Queues::default(), Instant::now());
        let ask = |ticket, holds| Ask { table: RelationId(1), ticket, holds };
        let served = |now| {
            [(1, true), (2, false), (3, true)]
                .map(|(n, holds)| queues.is_served(ask(n, holds), now))
        };
        assert!(queues.is_served(ask(0, false), start));
        assert_eq!(served(start), [true, false, false]);
        queues.leave(ask(1, true));
        assert_eq!(served(start), [false, true, true]);
        assert_eq!(served(start + LEASE), [true, false, false]);
    }
}
