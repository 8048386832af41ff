//! When a rolling upgrade is finished: once every node has reported a later
//! [version](tidemark_base::release) for `finish_upgrade_after`, without a break.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::{NodeId, Shelf, codec, release};
use tidemark_meta::{MetaState, Setting};
use tidemark_replication::Log;
use tokio::time::Instant;

use crate::roster::Roster;

/// An upgrade that is under way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Upgrade {
    pub format: u8,
    /// The nodes that have the earlier release, or are down and so may have.
    pub awaited: Vec<NodeId>,
    /// How long the others must yet run, once none is awaited.
    pub wait: Duration,
}

impl Upgrade {
    /// As the meta leader sees it. There is none until some node has a later release.
    pub(crate) fn of(state: &MetaState, roster: &mut Roster) -> Option<Self> {
        let nodes = || state.topology.nodes.keys().copied();
        let format = nodes().filter_map(|node| roster.newest_format(node)).max().unwrap_or(0);
        let awaited =
            Vec::from_iter(nodes().filter(|it| roster.newest_format(*it) != Some(format)));
        let is_later = format > state.topology.format.max(release::OLDEST_WRITTEN);
        let since = roster.upgraded_since.take().unwrap_or_else(Instant::now);
        roster.upgraded_since = (is_later && awaited.is_empty()).then_some(since);
        let passed = roster.upgraded_since.map(|it| it.elapsed()).unwrap_or_default();
        let wait = state.settings.get(Setting::FinishUpgradeAfter).saturating_sub(passed);
        is_later.then_some(Self { format, awaited, wait })
    }
}

/// Takes up the latest version that a folder was written in. A replica's record is written with
/// each of its entries, and so may be ahead of the identity.
pub(crate) fn adopt_stored(identity: &Shelf, log: &dyn Log) {
    let records = log.stored().into_iter().map(|stored| stored.record);
    let sealed = identity.get().ok().flatten().into_iter().chain(records);
    sealed.flat_map(|it| codec::version_of(&it)).for_each(release::adopt);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tidemark_meta::{NodeRecord, Topology};

    use super::*;
    use crate::heartbeat::Report;

    #[tokio::test(start_paused = true)]
    async fn the_wait_begins_anew_when_a_node_goes_back_or_is_down() {
        let (mut state, mut roster) = (MetaState::default(), Roster::new(1, BTreeSet::new()));
        let nodes = ["a:1", "b:1"].map(|address| NodeRecord::new(address, ""));
        state.topology = Topology::found(nodes.into(), 1, 1).into();
        let mut after = async |seconds, steps: &[u8]| {
            tokio::time::advance(Duration::from_secs(seconds)).await;
            for (node, step) in (1..).zip(steps) {
                let newest_format = release::OLDEST_WRITTEN + step;
                roster.hear(NodeId(node), Report { newest_format, ..Report::default() });
            }
            Upgrade::of(&state, &mut roster).map(|it| (it.awaited.len(), it.wait.as_secs()))
        };
        assert_eq!(after(0, &[0, 0]).await, None);
        assert_eq!(after(99, &[1, 0]).await, Some((1, 60)));
        assert_eq!(after(99, &[1, 1]).await, Some((0, 60)));
        assert_eq!(after(50, &[1, 1]).await, Some((0, 10)));
        assert_eq!(after(50, &[1]).await, Some((1, 60)));
        assert_eq!(after(50, &[1, 1]).await, Some((0, 60)));
        assert_eq!(after(60, &[1, 1]).await, Some((0, 0)));
    }
}
