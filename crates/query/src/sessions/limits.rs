//! What an administrator allows a role's statements. They are among its settings, but no session can set them.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::{Code, Result};
use tidemark_catalog::access::RoleId;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};

use super::Session;

#[derive(Clone, Copy, Default)]
pub struct Limits {
    pub time: Option<Duration>,
    /// For one query's operators, on each node.
    pub memory_bytes: Option<usize>,
    /// For the role's sessions on each node.
    pub queries: Option<u16>,
}

#[derive(Default)]
pub(super) struct Limited {
    limits: Limits,
    /// A session's queries share a place, or one with an open cursor would wait for itself.
    place: Weak<OnceCell<Option<OwnedSemaphorePermit>>>,
}

/// The places of the roles that have running queries. A changed limit starts a new queue.
#[derive(Default)]
pub(crate) struct Queues(Mutex<BTreeMap<(RoleId, u16), Weak<Semaphore>>>);

impl Queues {
    fn of(&self, role: RoleId, places: u16) -> Arc<Semaphore> {
        let mut queues = self.0.lock();
        queues.retain(|_, queue| queue.strong_count() > 0);
        shared(queues.entry((role, places)).or_default(), || Semaphore::new(places.into()))
    }
}

fn shared<T>(known: &mut Weak<T>, make: impl FnOnce() -> T) -> Arc<T> {
    let value = known.upgrade().unwrap_or_else(|| Arc::new(make()));
    *known = Arc::downgrade(&value);
    value
}

impl Session {
    pub fn limits(&self) -> Limits {
        self.0.limited.lock().limits
    }

    pub fn set_limits(&self, limits: Limits) {
        self.0.limited.lock().limits = limits;
    }

    /// Runs a query in its role's turn. It has a deadline of its own, since a cursor's outlasts its statement.
    pub(crate) async fn within_limits(
        &self,
        queues: &Queues,
        query: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let Limits { time, queries, .. } = self.limits();
        let place =
            queries.map(|places| (places, shared(&mut self.0.limited.lock().place, OnceCell::new)));
        let in_turn = async {
            if let Some((places, place)) = &place {
                let queue = queues.of(self.client().user.role, *places);
                place.get_or_init(|| async move { queue.acquire_owned().await.ok() }).await;
            }
            query.await
        };
        let Some(time) = time else { return in_turn.await };
        let timed_out = |_| Code::CANCELED.error("canceling statement due to statement timeout");
        tokio::time::timeout(time, in_turn).await.map_err(timed_out)?
    }
}
