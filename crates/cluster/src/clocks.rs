//! The time of day that the nodes agree on.
//!
//! An epoch's time never goes back, so a clock that is ahead would hold `now()` there and expire
//! rows for good. The time is therefore the median of the clocks of all listed nodes, and not just
//! of those that have been heard. Of two middle clocks the earlier does less harm.
//!
//! Most clocks can be wrong together, as when they share a server. So each node also holds its clock
//! against the time that it has seen pass, and reports how far it has jumped ahead of that.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidemark_base::{Timestamp, env};
use tokio::time::{Instant, timeout};

use crate::{Cluster, requests};

/// A clock that is this far from most others has jumped.
pub(crate) const TOLERANCE: Duration = Duration::from_secs(5);
/// A jump ahead is believed once it has lasted this long. The clock may have been behind before, or
/// the machine paused, and nothing tells those from a mistake.
const JUMPS_DOUBTED_FOR: Duration = Duration::from_secs(3600);
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct AskClock;

requests! {
    AskClock => Timestamp, 328, Control;
}

pub(crate) fn after(time: Timestamp, span: Duration) -> Timestamp {
    Timestamp(time.0.saturating_add(span.as_micros() as i64))
}

/// Unlike an `Instant`, it counts the time for which the machine was suspended.
fn uptime() -> Option<Duration> {
    let text = (!env::is_simulated()).then(|| std::fs::read_to_string("/proc/uptime"))?.ok()?;
    Duration::try_from_secs_f64(text.split(' ').next()?.parse().ok()?).ok()
}

/// One node's time of day.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Reading {
    pub time: Timestamp,
    /// How much of that came in a jump which is still in doubt.
    pub jump: Duration,
}

impl Reading {
    pub fn without_jump(self) -> Timestamp {
        Timestamp(self.time.0.saturating_sub(self.jump.as_micros() as i64))
    }
}

/// Holds this node's clock against the time that has passed.
pub(crate) struct Witness {
    /// The time that it runs on from, when that was, and the uptime then. A clock that goes
    /// back leaves it alone, so that its return is no jump.
    believed: (Timestamp, Instant, Option<Duration>),
    jumped_at: Option<Instant>,
}

impl Default for Witness {
    fn default() -> Self {
        Self { believed: (Timestamp::now(), Instant::now(), uptime()), jumped_at: None }
    }
}

impl Witness {
    fn read(&mut self) -> Reading {
        let ((believed, at, up), time) = (self.believed, Timestamp::now());
        if time.since(after(believed, at.elapsed())) > TOLERANCE {
            let passed = uptime().zip(up).map(|(now, then)| now.saturating_sub(then));
            let jump = time.since(after(believed, at.elapsed().max(passed.unwrap_or_default())));
            let lasted = self.jumped_at.get_or_insert_with(Instant::now).elapsed();
            if jump > TOLERANCE && lasted < JUMPS_DOUBTED_FOR {
                return Reading { time, jump };
            }
            *self = Self::default();
        }
        self.jumped_at = None;
        Reading { time, jump: Duration::ZERO }
    }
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
    pub fn read_clock(&self) -> Reading {
        self.witness.lock().read()
    }

    /// The newest epoch's time, run on by the time since this node saw it. No clock here can move it.
    pub fn time_of_day(&self) -> Option<Timestamp> {
        let known = self.known.borrow();
        known.current.as_ref().map(|(seen, at)| after(seen.record.pinned_at, at.elapsed()))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_jump_ahead_is_doubted_for_an_hour_and_a_return_from_behind_is_not() {
        const DAY_S: i64 = 86_400;
        env::simulate(Timestamp(0));
        let (mut witness, started) = (Witness::default(), Instant::now());
        let mut jump_after = async |minutes: u64, offset_s: i64| {
            tokio::time::advance(Duration::from_secs(60 * minutes)).await;
            env::simulate(after(Timestamp(offset_s * 1_000_000), started.elapsed()));
            witness.read().jump.as_secs() as i64
        };
        let steps = [(999, 0), (1, -DAY_S), (99, 0), (1, DAY_S), (59, 0), (1, DAY_S), (59, DAY_S)];
        for (minutes, offset_s) in steps {
            assert_eq!(jump_after(minutes, offset_s).await, offset_s.max(0));
        }
        assert_eq!([jump_after(1, DAY_S).await, jump_after(1, DAY_S).await], [0, 0]);
    }
}
