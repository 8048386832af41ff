//! The time of day that the nodes agree on.
//!
//! It is the median of the clocks of all listed nodes, and not just of those that have been heard, so
//! that no minority can move it. Of two middle clocks the earlier does less harm.
//!
//! Most clocks can be wrong together, as when they share a server. The meta group sees to it that
//! nothing expires by that.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidemark_base::Timestamp;
use tokio::time::timeout;

use crate::{Cluster, requests};

/// A clock that is this far from most others has jumped.
const TOLERANCE: Duration = Duration::from_secs(5);
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct AskClock;

requests! {
    AskClock => Timestamp, 328, Control;
}

/// Where the median lies, whatever the clocks that are not known may say.
pub(crate) struct Clocks {
    at_least: Option<Timestamp>,
    at_most: Option<Timestamp>,
}

impl Clocks {
    /// Takes one item for each node, which is `None` if its clock is not known.
    pub fn new(clocks: impl IntoIterator<Item = Option<Timestamp>>) -> Self {
        let mut clocks = Vec::from_iter(clocks);
        clocks.sort();
        let middle = clocks.len().saturating_sub(1) / 2;
        let unknown = clocks.partition_point(Option::is_none);
        let at = |index: usize| clocks.get(index).copied().flatten();
        Self { at_least: at(middle), at_most: at(middle + unknown) }
    }

    /// The time that the median may have, and that is nearest to `expected`.
    pub fn nearest(&self, expected: Timestamp) -> Timestamp {
        let time = self.at_most.map_or(expected, |most| most.min(expected));
        self.at_least.map_or(time, |least| least.max(time))
    }

    /// The median, if most clocks are known.
    pub fn median(&self) -> Option<Timestamp> {
        self.at_least
    }

    /// A node's own clock runs more evenly than any estimate, so it counts unless it has jumped.
    pub fn prefer(own: Timestamp, agreed: Timestamp) -> Timestamp {
        if own.since(agreed).max(agreed.since(own)) > TOLERANCE { agreed } else { own }
    }
}

/// The time that these clocks agree on.
pub fn median_time(clocks: impl IntoIterator<Item = Timestamp>) -> Option<Timestamp> {
    Clocks::new(clocks.into_iter().map(Some)).median()
}

impl Cluster {
    /// The newest epoch's `pinned_at`, run on by the time since this node saw it. No clock here can move it.
    pub fn time_of_day(&self) -> Option<Timestamp> {
        let known = self.known.borrow();
        known.current.as_ref().map(|(seen, at)| seen.record.pinned_at + at.elapsed())
    }

    pub(crate) fn serve_clock(self: &Arc<Self>) {
        self.net.serve(|_, _: AskClock| async { Ok(Timestamp::now()) });
    }

    /// The time of day before there are any reports, if most nodes answer.
    pub(crate) async fn founding_time(&self) -> Option<Timestamp> {
        let ask =
            async |node| timeout(ANSWER_WITHIN, self.net.call(node, AskClock)).await.ok()?.ok();
        let nodes: Vec<_> = self.topology().nodes.keys().copied().collect();
        Clocks::new(join_all(nodes.into_iter().map(ask)).await).median()
    }
}
