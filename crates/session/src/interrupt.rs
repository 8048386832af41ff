//! What can stop a running statement: its timeout, or a signal to its session.

use std::time::Duration;

use tidemark_base::{Code, Result};
use tidemark_query::Session;
use tokio::time::{Instant, timeout_at};

#[derive(Clone)]
pub struct Interrupt {
    pub session: Session,
    deadline: Option<Instant>,
}

impl Interrupt {
    pub fn new(session: Session) -> Self {
        Self { session, deadline: None }
    }

    /// Starts a statement's clock.
    pub fn arm(&mut self, timeout: Option<Duration>) {
        let timeout = timeout.into_iter().chain(self.session.limits().time).min();
        self.deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
    }

    pub fn check(&self) -> Result<()> {
        self.session.check()?;
        match self.deadline.is_some_and(|deadline| deadline <= Instant::now()) {
            true => Err(timed_out()),
            false => Ok(()),
        }
    }

    /// Runs `work` unless the statement is stopped first.
    pub async fn guard<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let stopped = async {
            match self.deadline {
                Some(at) => timeout_at(at, self.session.stopped()).await.unwrap_or(timed_out()),
                None => self.session.stopped().await,
            }
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            error = stopped => Err(error),
        }
    }
}

fn timed_out() -> tidemark_base::Error {
    Code::CANCELED.error("canceling statement due to statement timeout")
}
