//! What can stop a running statement: a cancel request from another socket, or its timeout.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use ring::rand::SystemRandom;
use tidemark_base::{Code, Error, Result};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::places::Place;

/// Names a connection to whoever may cancel its statements.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Key {
    pub id: i32,
    pub secret: i32,
}

/// The open connections.
#[derive(Clone, Default)]
pub struct Registry(Arc<Mutex<HashMap<Key, Arc<Signal>>>>);

#[derive(Default)]
struct Signal {
    is_raised: AtomicBool,
    raised: Notify,
}

/// One connection's entry in the registry.
pub struct Interrupt {
    pub key: Key,
    registry: Registry,
    signal: Arc<Signal>,
    deadline: Option<Instant>,
    _place: Place,
}

impl Registry {
    pub fn count(&self) -> usize {
        self.0.lock().len()
    }

    pub fn admit(&self, _place: Place) -> Result<Interrupt> {
        let random = ring::rand::generate(&SystemRandom::new()).map_err(Error::internal)?;
        let random = i64::from_ne_bytes(random.expose());
        let key = Key { id: (random >> 32) as i32 & i32::MAX, secret: random as i32 };
        let signal = self.0.lock().entry(key).or_default().clone();
        Ok(Interrupt { key, registry: self.clone(), signal, deadline: None, _place })
    }

    pub fn cancel(&self, key: Key) {
        if let Some(signal) = self.0.lock().get(&key) {
            signal.is_raised.store(true, SeqCst);
            signal.raised.notify_waiters();
        }
    }
}

impl Interrupt {
    /// Forgets a cancel request that came while nothing was running.
    pub fn clear(&mut self) {
        self.signal.is_raised.store(false, SeqCst);
    }

    /// Starts a statement's clock.
    pub fn arm(&mut self, timeout: Option<Duration>) {
        self.deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
    }

    pub fn check(&self) -> Result<()> {
        if self.signal.is_raised.load(SeqCst) {
            return Err(Code::CANCELED.error("canceling statement due to user request"));
        }
        if self.deadline.is_some_and(|deadline| deadline <= Instant::now()) {
            return Err(crate::connection::timed_out());
        }
        Ok(())
    }

    /// Runs `work` unless the statement is stopped first.
    pub async fn guard<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let stopped = async {
            loop {
                let raised = self.signal.raised.notified();
                self.check()?;
                match self.deadline {
                    Some(deadline) => timeout_at(deadline, raised).await.unwrap_or(()),
                    None => raised.await,
                }
            }
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            outcome = stopped => outcome,
        }
    }
}

impl Drop for Interrupt {
    fn drop(&mut self) {
        self.registry.0.lock().remove(&self.key);
    }
}
