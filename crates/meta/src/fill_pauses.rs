//! Pausing the fills, so that a correction can tell which of its rows they have been given.
//!
//! Invariant: between the attempts that name one pause, no fill starts or takes a slice. A pause lasts
//! only for those who had asked before it began, and the fills then get a turn of their own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::{Attempt, CohortId, Position};

use crate::MetaState;

/// A writer that has not asked again for this long counts as gone.
pub const FILL_PAUSE_LEASE: Duration = Duration::from_secs(10);
/// After a pause the fills run for as long as it has lasted, up to this.
const LONGEST_TURN: Duration = Duration::from_secs(1);

/// The fills during a pause.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PausedFills {
    /// The pause's first attempt.
    pub since: Attempt,
    /// By region, the last position that each cohort has not been given.
    pub unread: BTreeMap<CohortId, Vec<Position>>,
}

/// Times are the cluster's clock's, and writers are known by their corrections' ids.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FillPauses {
    leases: BTreeMap<u64, Duration>,
    current: Option<Pause>,
    not_before: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Pause {
    since: Attempt,
    began_at: Duration,
    writers: BTreeSet<u64>,
}

impl FillPauses {
    pub fn since(&self) -> Option<Attempt> {
        self.current.as_ref().map(|pause| pause.since)
    }

    /// Whether the next attempt finds the fills paused still, unless leases run out.
    pub fn is_wanted(&self) -> bool {
        self.current.iter().flat_map(|it| &it.writers).any(|id| self.leases.contains_key(id))
    }

    pub fn ask(&mut self, writer: u64, now: Duration) {
        self.leases.insert(writer, now + FILL_PAUSE_LEASE);
    }

    pub fn release(&mut self, writer: u64) {
        self.leases.remove(&writer);
    }

    /// Begins or ends a pause, as this attempt begins.
    pub fn revise(&mut self, attempt: Attempt, now: Duration) {
        self.leases.retain(|_, until| now < *until);
        match &self.current {
            Some(pause) if !self.is_wanted() => {
                self.not_before = now + LONGEST_TURN.min(now.saturating_sub(pause.began_at));
                self.current = None;
            }
            None if now >= self.not_before && !self.leases.is_empty() => {
                let writers = self.leases.keys().copied().collect();
                self.current = Some(Pause { since: attempt, began_at: now, writers });
            }
            _ => {}
        }
    }
}

impl MetaState {
    /// How far the fills have come, if they are paused for this writer.
    pub fn paused_fills(&self, writer: u64) -> Option<PausedFills> {
        let pause = self.fill_pauses.current.as_ref().filter(|it| it.writers.contains(&writer))?;
        Some(PausedFills { since: pause.since, unread: self.views.unread() })
    }
}
