//! Keeping a transaction's epoch while its node is frozen or cut off.
//!
//! A node's reports say which epochs it holds, but only while they come, and only to one meta
//! leader. So a node with such transactions also logs their oldest epoch in the meta group, and
//! renews that until they have ended. Later ones read later epochs, and so need no entry of their own.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::Epoch;
use tidemark_meta::Command;
use tokio::time::{Instant, sleep, timeout};

use crate::Cluster;

const RENEW_EVERY: Duration = Duration::from_secs(10);
/// An entry lasts a minute longer than a transaction, so one of this age still outlasts a new one.
const FRESH_FOR: Duration = Duration::from_secs(30);
/// Longer than an election. A read must not fail because the meta group can log nothing.
const PATIENCE: Duration = Duration::from_secs(3);

/// Its epoch stays readable while this lives, for up to ten minutes, even if this node falls silent.
#[derive(Debug)]
pub struct Kept(Epoch);

#[derive(Default)]
pub(crate) struct Keeping {
    open: Mutex<Vec<Weak<Kept>>>,
    /// Locked while an entry is logged.
    logged: tokio::sync::Mutex<Logged>,
}

#[derive(Clone, Copy, Default)]
enum Logged {
    #[default]
    Nothing,
    Unknown,
    From(Epoch, Instant),
}

impl Keeping {
    fn oldest(&self) -> Option<Epoch> {
        let mut open = self.open.lock();
        open.retain(|kept| kept.strong_count() > 0);
        open.iter().filter_map(Weak::upgrade).map(|kept| kept.0).min()
    }
}

impl Cluster {
    /// For an epoch that this node holds.
    pub async fn keep(&self, epoch: Epoch) -> Arc<Kept> {
        let kept = Arc::new(Kept(epoch));
        self.keeping.open.lock().push(Arc::downgrade(&kept));
        let covers = |logged| match logged {
            Logged::From(oldest, at) => oldest <= epoch && at.elapsed() < FRESH_FOR,
            Logged::Nothing | Logged::Unknown => false,
        };
        self.log_kept_unless(covers).await;
        kept
    }

    pub(crate) async fn keep_renewing(self: Arc<Self>) {
        loop {
            sleep(RENEW_EVERY).await;
            self.log_kept_unless(|logged| matches!(logged, Logged::Nothing)).await;
        }
    }

    async fn log_kept_unless(&self, is_enough: impl FnOnce(Logged) -> bool) {
        let log = async {
            let mut logged = self.keeping.logged.lock().await;
            if is_enough(*logged) {
                return;
            }
            let (oldest, at) = (self.keeping.oldest(), Instant::now());
            *logged = Logged::Unknown;
            if Box::pin(self.command(&Command::Keep(self.id(), oldest))).await.is_ok() {
                *logged = oldest.map_or(Logged::Nothing, |oldest| Logged::From(oldest, at));
            }
        };
        _ = timeout(PATIENCE, log).await;
    }
}
